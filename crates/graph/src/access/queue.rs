//! Finds the rows of a batch of vertices, as bare addresses. With slices and their bounds checks, that took
//! twice as many instructions.
//!
//! Each row is prefetched twice. A prefetch that misses the TLB holds up all that follows it, so only those that
//! are a few instructions apart overlap. The whole batch is therefore prefetched in one loop. But a processor may
//! drop those that it has no room for, and the kernel would miss their rows one by one. So it prefetches them again
//! as it goes, when their pages are in the TLB. See journal/dropped-prefetches.md.

#![allow(unsafe_code)]

use std::iter::zip;
use std::ops::Range;
use std::ptr::with_exposed_provenance;
use std::slice::from_raw_parts;

use trellis_vector::{Estimates, RoundedQuery, ScoredAnchor, prefetch_addresses, prefetch_line};
use zerocopy::FromZeros;

use super::met::{BATCH, Graphs, MetSlab, MetSlabs};
use super::rows_ahead;
use crate::cells::cards::Card;
use crate::slab::{LINE_BYTES, Row, VertexKey};

const ROOM: usize = BATCH + Estimates::GROUP;

/// Buffers for dividing one batch.
#[derive(FromZeros)]
pub(super) struct RowQueue {
    /// For each vertex that is here: its key, its row's address, and its slab's number.
    keys: [VertexKey; ROOM],
    rows: [usize; ROOM],
    slabs: [u16; ROOM],
    /// The positions in the batch of the others. In the end these are those that are elsewhere.
    others: [u16; BATCH],
}

impl Default for RowQueue {
    fn default() -> Self {
        Self::new_zeroed()
    }
}

/// A divided batch. Its first `len` vertices have rows and cards. If any has, so has a group after them.
#[derive(Clone, Copy)]
pub(super) struct Queued<'q, 'a> {
    queue: &'q RowQueue,
    slabs: &'q [MetSlab<'a>],
    len: usize,
    others: usize,
    row_bytes: usize,
}

impl RowQueue {
    /// Queues those of up to [`BATCH`] vertices that are here, and prefetches their rows. Any that has no card
    /// goes to `cardless` instead.
    ///
    /// Most are on known slabs, and are queued first. Their rows come while the new slabs' cards do.
    #[inline(never)]
    pub fn fill<'q, 'a>(
        &'q mut self,
        (met, graphs, query): (&'q mut MetSlabs<'a>, Graphs<'a>, &RoundedQuery),
        batch: &[VertexKey],
        cardless: &mut Vec<VertexKey>,
    ) -> Queued<'q, 'a> {
        let (first_new, row_bytes) = (met.begin_batch(batch.len()), met.row_bytes());
        let known = self.queue_known(met, batch);
        let (here, others) = self.divide_others(met, graphs, batch, known);
        for (&key, number) in zip(&self.keys[known..here], &mut self.slabs[known..]) {
            *number = met.number(graphs, key);
        }
        met.find_cards(first_new);
        prefetch_heads(&self.rows[..known]);
        met.read_cards(first_new);
        let len = self.find_rows(met, known..here, cardless);
        prefetch_heads(&self.rows[known..len]);
        met.score_anchors(first_new, query);
        for &row in &self.rows[..len.min(rows_ahead(row_bytes))] {
            prefetch_addresses(row..row + row_bytes);
        }
        let (row, slab) = (self.rows[0], self.slabs[0]);
        self.rows[len..][..Estimates::GROUP].fill(row);
        self.slabs[len..][..Estimates::GROUP].fill(slab);
        Queued { queue: self, slabs: met.by_number(), len, others, row_bytes }
    }

    /// Queues the vertices whose rows take no more than one lookup to find, and returns how many they are.
    #[inline(never)]
    fn queue_known(&mut self, met: &MetSlabs, batch: &[VertexKey]) -> usize {
        assert!(batch.len() <= BATCH);
        let (likely_number, slabs, row_bytes) =
            (met.likely_numbers(), met.by_number(), met.row_bytes());
        let mut len = 0;
        for (at, &key) in batch.iter().enumerate() {
            let number = likely_number(key);
            // SAFETY: that number is in use, and `len` is at most `at`.
            unsafe {
                let slab = slabs.get_unchecked(usize::from(number));
                // For another slab's vertex this is beyond any slot.
                let index = key.ordinal().wrapping_sub(slab.first);
                // Which list it is in is too random for the branch predictor, so it is written to both.
                *self.keys.get_unchecked_mut(len) = key;
                *self.slabs.get_unchecked_mut(len) = number;
                *self.rows.get_unchecked_mut(len) =
                    slab.rows.wrapping_add(row_bytes.wrapping_mul(index as usize));
                *self.others.get_unchecked_mut(at - len) = at as u16;
                len += usize::from(index < slab.slots);
            }
        }
        len
    }

    /// Puts the keys of the others that are here after the `known`. Returns where those end, and how many are elsewhere.
    #[inline(never)]
    fn divide_others<'a>(
        &mut self,
        met: &mut MetSlabs<'a>,
        graphs: Graphs<'a>,
        batch: &[VertexKey],
        known: usize,
    ) -> (usize, usize) {
        let (mut here, mut elsewhere) = (known, 0);
        for nth in 0..BATCH.min(batch.len() - known) {
            let at = self.others[nth];
            let key = batch[usize::from(at)];
            let is_here = usize::from(met.open(graphs, key.slab().cell).is_some());
            (self.keys[here % BATCH], self.others[elsewhere % BATCH]) = (key, at);
            (here, elsewhere) = (here + is_here, elsewhere + 1 - is_here);
        }
        (here, elsewhere)
    }

    /// Finds the rows of these numbered vertices, drops any that has none, and returns where they then end.
    #[inline(always)]
    fn find_rows(
        &mut self,
        met: &MetSlabs,
        numbered: Range<usize>,
        cardless: &mut Vec<VertexKey>,
    ) -> usize {
        let (slabs, row_bytes, mut len) = (met.by_number(), met.row_bytes(), numbered.start);
        for at in numbered {
            let (key, number) = (self.keys[at], self.slabs[at]);
            let slab = &slabs[usize::from(number)];
            let mut row = slab.rows + key.index() * row_bytes;
            if key.index() as u64 >= slab.slots {
                let Some(packed) = row_out_of_order(slab.card, key, cardless) else { continue };
                row = packed.0.as_ptr().expose_provenance();
            }
            (self.keys[len], self.slabs[len], self.rows[len]) = (key, number, row);
            len += 1;
        }
        len
    }
}

/// The row of a vertex on a packed slab. One whose slab has no card is added to `cardless` instead.
#[inline(never)]
fn row_out_of_order<'a>(
    card: Card<'a>,
    key: VertexKey,
    cardless: &mut Vec<VertexKey>,
) -> Option<Row<'a>> {
    cardless.extend(card.slab().is_none().then_some(key));
    card.slab().filter(|slab| key.index() < slab.slots()).map(|slab| slab.row(key.index()))
}

#[inline(always)]
fn prefetch_heads(rows: &[usize]) {
    rows.iter().for_each(|&row| prefetch_line(with_exposed_provenance(row)));
}

impl<'q, 'a> Queued<'q, 'a> {
    /// The vertices that are here.
    #[inline(always)]
    pub fn keys(self) -> &'q [VertexKey] {
        &self.queue.keys[..self.len]
    }

    /// The positions in the batch of those that are elsewhere.
    pub fn elsewhere(self) -> &'q [u16] {
        &self.queue.others[..self.others]
    }

    #[inline(always)]
    pub fn card(self, at: usize) -> Card<'a> {
        self.slabs[usize::from(self.queue.slabs[..self.len][at])].card
    }

    #[inline(always)]
    pub fn row(self, at: usize) -> Row<'a> {
        let row = with_exposed_provenance(self.queue.rows[..self.len][at]);
        // SAFETY: `fill` has found the row, in a graph that is borrowed.
        Row(unsafe { from_raw_parts(row, self.row_bytes) })
    }

    /// Gives each row of the group that begins at `first`, and its anchor.
    #[inline(always)]
    pub fn group(
        self,
        first: usize,
        row_bytes: usize,
    ) -> impl Fn(usize) -> (&'q [u8], &'q [u8], &'q ScoredAnchor) {
        assert!(first < self.len && row_bytes == self.row_bytes);
        let later = self.len.min(first + rows_ahead(row_bytes));
        let later = &self.queue.rows[later..][..Estimates::GROUP];
        prefetch_heads(later);
        let rows = &self.queue.rows[first..][..Estimates::GROUP];
        let numbers = &self.queue.slabs[first..][..Estimates::GROUP];
        // SAFETY: `fill` has found or padded each, and a card is as long as two rows.
        move |nth: usize| unsafe {
            if !LINE_BYTES.is_multiple_of(row_bytes) {
                prefetch_addresses(later[nth] + LINE_BYTES..later[nth] + row_bytes);
            }
            let slab = self.slabs.get_unchecked(usize::from(numbers[nth]));
            let row = from_raw_parts(with_exposed_provenance(rows[nth]), row_bytes);
            (row, from_raw_parts(slab.card.start(), 2 * row_bytes), &slab.anchor)
        }
    }
}
