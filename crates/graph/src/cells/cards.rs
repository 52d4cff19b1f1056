//! A *card* has all that a walk needs to score a slab's codes: where the rows are, and the main anchor
//! rounded to bytes. It is as long as two rows, which at 96 dimensions is two cache lines.
//!
//! A walk meets hundreds of slabs, most for a code or two. Through a hash table, the slab's header and
//! its anchor, each would cost nine lines and four waits. Cards lie in the order of their slabs' ids
//! instead. Near cells have near ids, so a walk's cards share a few pages, and a few lines of the index.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ptr::with_exposed_provenance;
use std::slice::from_raw_parts;

use trellis_types::CellId;
use trellis_vector::{ROUNDED_TERMS_BYTES, prefetch_beyond, round_point};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::slab::{Aligned, CacheLine, Row, Slab, SlabId, lines_for};

/// The index has two bytes for each cell up to a graph's last, so higher cells get no cards. That is
/// beyond ten billion vectors, and costs only time.
const MOST_CELLS: usize = 1 << 23;
/// Room is made for this share of more cards at a time.
const GROWTH_DIVISOR: usize = 8;

/// Where a slab and its rows are in memory.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Whereabouts(Sizes, Addresses);

/// These follow the rounded anchor's terms, in a card's first head.
#[derive(Clone, Copy, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Sizes {
    /// How many [rows are in order](Slab::rows_in_order).
    slots: u16,
    row_bytes: u16,
}

/// A card's second head.
#[derive(Clone, Copy, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Addresses {
    slab: usize,
    rows: usize,
}

impl Whereabouts {
    pub fn of(slab: &Slab) -> Self {
        let rows = slab.rows_in_order();
        let slots = if rows.is_empty() { 0 } else { slab.slots() as u16 };
        let addresses = Addresses {
            slab: std::ptr::from_ref(slab).expose_provenance(),
            rows: rows.as_ptr().expose_provenance(),
        };
        Self(Sizes { slots, row_bytes: Row::bytes(slab.dim()) as u16 }, addresses)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Cards {
    /// By cell, and for two beyond the last, how many cards come before its own.
    starts: Aligned<u16>,
    lines: Vec<CacheLine>,
    card_lines: usize,
    has_all: bool,
}

#[inline]
fn card_lines(dim: usize) -> usize {
    lines_for(2 * Row::bytes(dim))
}

impl Cards {
    pub(super) fn new(dim: usize) -> Self {
        let starts = Aligned::from_slice(size_of::<CacheLine>(), &[0; 2]);
        Self { starts, lines: Vec::new(), card_lines: card_lines(dim), has_all: true }
    }

    /// Whether every slab has a card.
    #[inline]
    pub fn has_all(&self) -> bool {
        self.has_all
    }

    /// Prefetches a cell's part of the index.
    #[inline]
    pub fn prefetch(&self, cell: CellId) {
        prefetch_beyond(&self.starts, cell.0 as usize);
    }

    /// A slab's card, or a blank one.
    #[inline]
    pub fn of(&self, id: SlabId) -> Card<'_> {
        let card = |position| &self.lines[position * self.card_lines..][..self.card_lines];
        self.position(id).map_or(Card::BLANK, |position| Card(card(position).as_ptr(), PhantomData))
    }

    #[inline]
    fn position(&self, id: SlabId) -> Option<usize> {
        let &[start, end] = self.starts.get(id.cell.0 as usize..)?.first_chunk()?;
        Some(usize::from(start) + id.number as usize).filter(|&position| position < end.into())
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&*self.starts) + self.lines.capacity() * size_of::<CacheLine>()
    }

    /// Adds the card of a cell's next slab.
    pub(super) fn add(&mut self, slab: &Slab) {
        let (cell, count) = (slab.id().cell.0 as usize, self.starts[self.starts.len() - 1]);
        self.has_all &= cell < MOST_CELLS && count < u16::MAX;
        if !self.has_all {
            return;
        }
        self.starts.resize(self.starts.len().max(cell + 3), count);
        if self.lines.len() + self.card_lines > self.lines.capacity() {
            self.lines.reserve_exact(self.card_lines + self.lines.len() / GROWTH_DIVISOR);
        }
        let start = usize::from(self.starts[cell + 1]) * self.card_lines;
        self.lines
            .splice(start..start, std::iter::repeat_n(CacheLine::new_zeroed(), self.card_lines));
        self.starts[cell + 1..].iter_mut().for_each(|start| *start += 1);
        self.fill(slab);
    }

    /// Writes the whole of a slab's card.
    pub(super) fn fill(&mut self, slab: &Slab) {
        let Some(position) = self.position(slab.id()) else { return };
        let card = self.lines[position * self.card_lines..][..self.card_lines].as_mut_bytes();
        card.fill(0);
        round_point(slab.main_anchor(), &mut card[..2 * Row::bytes(slab.dim())]);
        self.follow(slab);
    }

    /// Removes the card of a cell's last slab.
    pub(super) fn remove(&mut self, id: SlabId) {
        let Some(position) = self.position(id) else { return };
        self.lines.drain(position * self.card_lines..(position + 1) * self.card_lines);
        self.starts[id.cell.0 as usize + 1..].iter_mut().for_each(|start| *start -= 1);
    }

    pub(super) fn follow(&mut self, slab: &Slab) {
        let Some(position) = self.position(slab.id()) else { return };
        let Whereabouts(sizes, addresses) = Whereabouts::of(slab);
        let card = self.lines[position * self.card_lines..][..self.card_lines].as_mut_bytes();
        sizes.write_to_prefix(&mut card[ROUNDED_TERMS_BYTES..]).expect("a head");
        addresses.write_to_prefix(&mut card[sizes.row_bytes.into()..]).expect("a head");
    }
}

/// A card of a borrowed graph. That holds the card's slab, which therefore cannot change or move.
#[derive(Clone, Copy)]
pub(crate) struct Card<'a>(*const CacheLine, PhantomData<&'a Slab>);

// SAFETY: it stands for a shared reference into a graph.
unsafe impl Send for Card<'_> {}

impl<'a> Card<'a> {
    /// Has no slab, no rows and no anchor.
    pub const BLANK: Self = Self(&CacheLine([0; _]), PhantomData);

    #[inline(always)]
    pub fn start(self) -> *const u8 {
        self.0.cast()
    }

    /// Its rounded anchor, unless it is blank.
    #[inline(always)]
    pub fn bytes(self) -> Option<&'a [u8]> {
        let length = 2 * usize::from(self.sizes().row_bytes);
        // SAFETY: a card is as long as two of its rows.
        (length > 0).then(|| unsafe { from_raw_parts(self.start(), length) })
    }

    #[inline(always)]
    fn sizes(self) -> Sizes {
        // SAFETY: the card begins with a whole line, and any bytes are sizes.
        unsafe { self.0.byte_add(ROUNDED_TERMS_BYTES).cast::<Sizes>().read() }
    }

    #[inline(always)]
    fn addresses(self) -> Addresses {
        // SAFETY: a card is as long as two of its rows, whose length is a multiple of 16. A blank one's is zero.
        unsafe { self.0.byte_add(self.sizes().row_bytes.into()).cast::<Addresses>().read() }
    }

    /// Prefetches its two heads.
    #[inline(always)]
    pub fn prefetch(self, row_bytes: usize) {
        // SAFETY: the card begins with a whole line.
        let start = unsafe { &(*self.0).0 };
        prefetch_beyond(start, 0);
        prefetch_beyond(start, row_bytes);
    }

    /// The address of the slab's rows, and how many of them are at their slots' indexes.
    #[inline(always)]
    pub fn rows(self) -> (usize, u64) {
        (self.addresses().rows, self.sizes().slots.into())
    }

    #[inline(always)]
    pub fn slab(self) -> Option<&'a Slab> {
        // SAFETY: the address is that of the slab, or zero.
        unsafe { with_exposed_provenance::<Slab>(self.addresses().slab).as_ref() }
    }
}
