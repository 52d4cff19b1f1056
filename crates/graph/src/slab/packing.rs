//! Gives back the memory of free slots.
//!
//! A vertex cannot change its slot, because edges everywhere name it. So a *packed* slab keeps its
//! rows and lists apart from its slots, with a table of where each slot's are. The free slots that
//! have been erased are *blank*: they share one row and one list of zeros. None of this shows in a
//! slab's bytes, where a blank slot is simply zeros.

use std::borrow::Cow;
use std::ops::Range;

use trellis_vector::squared_offset;
use zerocopy::{FromZeros, IntoBytes};

use super::{Aligned, CacheLine, GROWTH_SLOTS, LINE_BYTES, Slab, SlotState, lines_for};
use crate::radius::Radius;

/// The position of the row and the list that blank slots share.
const BLANK: u16 = 0;
/// Packing is worth it while one slot in so many is blank.
const SLOTS_PER_BLANK: usize = 8;

impl Slab {
    /// How many free slots still take memory.
    pub fn spare_slots(&self) -> usize {
        self.counts.free - self.blank_slots()
    }

    /// Erases the free slots, and gives back their memory.
    pub(crate) fn pack(&mut self) {
        self.repack(|slab, index| slab.state(index) == SlotState::Free);
    }

    /// Whether it is packed for so few slots that the memory is not worth the time. Finding a row in a packed
    /// slab is one more cache miss, which nothing can prefetch.
    pub fn is_needlessly_packed(&self) -> bool {
        self.is_packed && SLOTS_PER_BLANK * self.blank_slots() < self.slots()
    }

    /// Gives each blank slot a row of its own.
    pub(crate) fn unpack(&mut self) {
        self.repack(|_, _| false);
    }

    /// Turns a slot's code in a fixed direction from its anchor. It keeps its length, since zeros would
    /// stand for the anchor itself, which scans would rank above most vertices.
    pub(crate) fn erase_code(&mut self, index: usize) {
        let step =
            (squared_offset(self.code(index)).min(f32::MAX / 4.0) / self.dim() as f32).sqrt();
        let anchor = self.anchor_number(index);
        let point = Vec::from_iter(self.anchor(anchor).iter().map(|component| component + step));
        self.encode(index, &point, anchor);
    }

    /// Packs a slab that has been read, if it was packed when it was written.
    pub(super) fn pack_blanks(&mut self) {
        let is_blank = |slab: &Self, index| {
            slab.row(index).0.iter().chain(slab.list(index)).all(|&byte| byte == 0)
                && slab.radius(index) == Radius::UNKNOWN
        };
        if self.free.iter().any(|&index| is_blank(self, index.into())) {
            self.repack(is_blank);
        }
    }

    /// Where a slot's row and list are in their columns.
    #[inline]
    pub(super) fn position(&self, index: usize) -> usize {
        assert!(index < self.slots());
        if self.is_packed { self.positions[index].into() } else { index }
    }

    pub(super) fn is_blank(&self, index: usize) -> bool {
        self.is_packed && self.positions[index] == BLANK
    }

    /// As [`Self::position`], for a slot that is about to be written. A blank one gets its own row.
    pub(super) fn own_position(&mut self, index: usize) -> usize {
        if self.is_blank(index) {
            self.positions[index] = self.stored as u16;
            self.store(self.stored + 1);
            if self.blank_slots() == 0 {
                self.unpack();
            }
        }
        self.position(index)
    }

    /// The rows of these slots, in the slots' order.
    pub(crate) fn rows_of(&self, slots: Range<usize>) -> Cow<'_, [u8]> {
        self.in_order(self.rows.as_bytes(), self.row_bytes(), slots)
    }

    pub(super) fn all_lists(&self) -> Cow<'_, [u8]> {
        self.in_order(self.lists.as_bytes(), self.list_bytes(), 0..self.slots())
    }

    fn in_order<'a>(&self, column: &'a [u8], bytes: usize, slots: Range<usize>) -> Cow<'a, [u8]> {
        assert!(slots.end <= self.slots());
        if !self.is_packed {
            return column[slots.start * bytes..slots.end * bytes].into();
        }
        let pieces = slots.map(|index| &column[self.position(index) * bytes..][..bytes]);
        pieces.collect::<Vec<_>>().concat().into()
    }

    fn blank_slots(&self) -> usize {
        if self.is_packed { self.slots() + 1 - self.stored } else { 0 }
    }

    /// Makes the columns this many rows long. Any new ones are zeros.
    pub(super) fn store(&mut self, stored: usize) {
        self.reserve_columns(stored);
        self.stored = stored;
        self.radii.resize(stored, Radius::UNKNOWN);
        self.rows.resize(lines_for(stored * self.row_bytes()), CacheLine::new_zeroed());
        self.lists.resize(lines_for(stored * self.list_bytes()), CacheLine::new_zeroed());
    }

    pub(super) fn reserve_columns(&mut self, stored: usize) {
        let room = stored.next_multiple_of(GROWTH_SLOTS);
        self.radii.reserve_exact(room - self.radii.len());
        self.rows.reserve_exact(lines_for(room * self.row_bytes()) - self.rows.len());
        self.lists.reserve_exact(lines_for(room * self.list_bytes()) - self.lists.len());
    }

    fn repack(&mut self, is_blank: impl Fn(&Self, usize) -> bool) {
        let kept = (0..self.slots()).filter(|&index| !is_blank(self, index));
        let kept: Vec<_> = kept.map(|index| (index, self.position(index))).collect();
        let (rows, lists) = (std::mem::take(&mut self.rows), std::mem::take(&mut self.lists));
        let radii = std::mem::replace(&mut self.radii, Aligned::new(LINE_BYTES));
        self.is_packed = kept.len() < self.slots();
        self.positions = vec![BLANK; if self.is_packed { self.slots() } else { 0 }];
        let first = usize::from(self.is_packed);
        self.store(first + kept.len());
        let (row_bytes, list_bytes) = (self.row_bytes(), self.list_bytes());
        for (new, (index, old)) in (first..).zip(kept) {
            let copy = |to: &mut [CacheLine], from: &[CacheLine], bytes: usize| {
                to.as_mut_bytes()[new * bytes..][..bytes]
                    .copy_from_slice(&from.as_bytes()[old * bytes..][..bytes]);
            };
            copy(&mut self.rows, &rows, row_bytes);
            copy(&mut self.lists, &lists, list_bytes);
            self.radii[new] = radii[old];
            if self.is_packed {
                self.positions[index] = new as u16;
            }
        }
    }
}
