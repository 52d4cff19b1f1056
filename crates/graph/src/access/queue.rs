//! Finds the rows of a batch of vertices, as bare addresses. With slices and their bounds checks, that took
//! twice as many instructions.
//!
//! The rows are prefetched in a loop of their own. A prefetch that misses the TLB holds up all that follows it,
//! so only those that are a few instructions apart overlap.

#![allow(unsafe_code)]

use std::hint::select_unpredictable;
use std::iter::zip;
use std::ops::Range;
use std::ptr::with_exposed_provenance;
use std::slice::from_raw_parts;

use trellis_vector::{Estimates, RoundedQuery, ScoredAnchor, prefetch_addresses, prefetch_line};
use zerocopy::FromZeros;

use super::met::{BATCH, Graphs, MetSlab, MetSlabs};
use crate::cells::cards::Card;
use crate::slab::{Row, VertexKey};

/// A batch of rows this wide would not fit in the L1 cache. They are prefetched only so many ahead.
const WIDE_BYTES: usize = 144;
const AHEAD: usize = 16;
const ROOM: usize = BATCH + Estimates::GROUP;

/// Buffers for dividing one batch.
#[derive(FromZeros)]
pub(super) struct RowQueue {
    /// For each vertex that is here: its key, its row's address, and its slab's number.
    keys: [VertexKey; ROOM],
    rows: [usize; ROOM],
    slabs: [u16; ROOM],
    /// The positions in the batch of the others, and their slabs' numbers. In the end these are those that are elsewhere.
    others: [u16; BATCH],
    others_slabs: [u16; BATCH],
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
    /// Most are on known slabs, and are queued first. Their rows come while the new slabs' cards do, and they
    /// are scored while the new slabs' rows come.
    #[inline(never)]
    pub fn fill<'q, 'a>(
        &'q mut self,
        (met, graphs, query): (&'q mut MetSlabs<'a>, Graphs<'a>, &RoundedQuery),
        batch: &[VertexKey],
        cardless: &mut Vec<VertexKey>,
    ) -> Queued<'q, 'a> {
        let (first_new, row_bytes) = (met.begin_batch(batch.len()), met.row_bytes());
        let known = self.queue_known(met, batch);
        let rest = batch.len() - known;
        for (&at, number) in zip(&self.others[..rest], &mut self.others_slabs) {
            *number = met.number(graphs, batch[usize::from(at)]);
        }
        self.prefetch(0..known, row_bytes);
        met.read_cards(first_new);
        let (len, others) = self.queue_rest(met, (batch, known), cardless);
        self.prefetch(known..len, row_bytes);
        met.score_anchors(first_new, query);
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

    /// Queues those of the others that are here. Returns how many are then queued, and how many are elsewhere.
    #[inline(never)]
    fn queue_rest(
        &mut self,
        met: &MetSlabs,
        (batch, known): (&[VertexKey], usize),
        cardless: &mut Vec<VertexKey>,
    ) -> (usize, usize) {
        let (slabs, row_bytes, mut len, mut others) = (met.by_number(), met.row_bytes(), known, 0);
        for nth in 0..BATCH.min(batch.len() - known) {
            let (at, number) = (self.others[nth], self.others_slabs[nth]);
            let (key, slab) = (batch[usize::from(at)], &slabs[usize::from(number)]);
            let is_here = slab.partition.is_some();
            let mut row = slab.rows + key.index() * row_bytes;
            if key.index() as u64 >= select_unpredictable(is_here, slab.slots, u64::MAX) {
                let Some(packed) = row_out_of_order(slab.card, key, cardless) else { continue };
                row = packed.0.as_ptr().expose_provenance();
            }
            let to = len % BATCH;
            (self.keys[to], self.slabs[to], self.rows[to]) = (key, number, row);
            self.others[others % BATCH] = at;
            (len, others) = (len + usize::from(is_here), others + usize::from(!is_here));
        }
        (len, others)
    }

    #[inline(always)]
    fn prefetch(&self, queued: Range<usize>, row_bytes: usize) {
        let ahead = AHEAD.saturating_sub(queued.start);
        let rows = self.rows[queued].iter().copied();
        match row_bytes {
            32 | 64 => rows.for_each(|row| prefetch_line(with_exposed_provenance(row))),
            ..WIDE_BYTES => rows.for_each(|row| prefetch_addresses(row..row + row_bytes)),
            _ => rows.take(ahead).for_each(|row| prefetch_addresses(row..row + row_bytes)),
        }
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
        if row_bytes >= WIDE_BYTES {
            let later = self.queue.rows[..self.len].iter().skip(first + AHEAD);
            later.take(Estimates::GROUP).for_each(|&row| prefetch_addresses(row..row + row_bytes));
        }
        let rows = &self.queue.rows[first..][..Estimates::GROUP];
        let numbers = &self.queue.slabs[first..][..Estimates::GROUP];
        // SAFETY: `fill` has found or padded each, and a card is as long as two rows.
        move |nth: usize| unsafe {
            let slab = self.slabs.get_unchecked(usize::from(numbers[nth]));
            let row = from_raw_parts(with_exposed_provenance(rows[nth]), row_bytes);
            (row, from_raw_parts(slab.card.start(), 2 * row_bytes), &slab.anchor)
        }
    }
}
