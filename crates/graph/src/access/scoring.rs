//! Scoring a batch of addresses.
//!
//! Nearly every row is a cache miss. A row of a slab that the query has not met waits for three in
//! turn: the graph's entry, the slab's header, and then the row with its anchor. So such rows are put
//! last, and the others are fetched and scored during those waits.

use std::ops::Range;

use trellis_types::Address;
use trellis_vector::{Cut, Estimates, prefetch, prefetch_all, prefetch_beyond};

use super::table::{Met, UNMET};
use super::{Accessor, Buffers, Hit, Scored};
use crate::slab::{Row, SlabId, SlotState};

/// A row that is about to be scored, with its scorer's number and its position in the batch.
#[derive(Clone, Copy, Default)]
pub(super) struct Pending<'a> {
    /// It may run on into the next rows.
    row: &'a [u8],
    number: u32,
    position: u32,
}

impl Accessor<'_> {
    /// Estimates the query's score at each address, and gives the vertices that pass `cut`.
    pub fn score(&mut self, addresses: &[Address], cut: Cut, scored: &mut Scored) {
        self.score_batch(addresses, false, cut, scored);
    }

    /// As [`Self::score`], for the targets of edges. It also tells which cells they have reached.
    pub fn score_targets(&mut self, targets: &[Address], cut: Cut, scored: &mut Scored) {
        self.score_batch(targets, true, cut, scored);
    }

    fn score_batch(&mut self, batch: &[Address], are_targets: bool, cut: Cut, scored: &mut Scored) {
        scored.clear();
        let known = self.buffers.table.met.len();
        let (plain, late) = self.sort_out(batch, scored);
        let third = |nth: usize| (nth * plain / 3).next_multiple_of(16).min(plain);
        let [first, second, last] = [0, 1, 2].map(|nth| third(nth)..third(nth + 1));

        self.prefetch_rows(first.clone());
        self.meet_late(batch, late);
        self.look_up(known);
        self.prefetch_rows(second.clone());
        self.estimate(batch, first, cut, scored);
        self.prefetch_anchors(known);
        let all = self.find_late_rows(batch, (plain, late), are_targets, scored);
        self.prefetch_rows(last.start..all);
        self.estimate(batch, second, cut, scored);
        self.prepare(known);
        self.choose_scorers_of_clumps(plain..all);
        self.estimate(batch, last.start..all, cut, scored);
        scored.codes = all;
    }

    /// Sorts the addresses into those with plain rows, those elsewhere, and the *late* ones, of which
    /// neither is known yet. Returns how many are plain and how many late.
    #[inline(never)]
    fn sort_out(&mut self, batch: &[Address], scored: &mut Scored) -> (usize, usize) {
        let Buffers { table, pending, late, .. } = &mut self.buffers;
        if pending.len() < batch.len() {
            pending.resize(batch.len(), Pending::default());
            late.resize(batch.len(), (0, UNMET));
        }
        scored.elsewhere.resize(batch.len(), 0);
        let slabs = (table.guesser(), &table.met[..], self.row_bytes);
        let [plain, late] = sort_out(batch, slabs, pending, late, &mut scored.elsewhere);
        scored.elsewhere.truncate(batch.len() - plain - late);
        (plain, late)
    }

    #[inline(never)]
    fn prefetch_rows(&self, range: Range<usize>) {
        let rows = self.buffers.pending[range].iter().map(|pending| pending.row);
        match self.row_bytes {
            32 | 64 => rows.for_each(|row| prefetch_beyond(row, 0)),
            bytes => rows.for_each(|row| prefetch_all(&row[..bytes])),
        }
    }

    #[inline(never)]
    fn meet_late(&mut self, batch: &[Address], count: usize) {
        let Buffers { table, late, .. } = &mut self.buffers;
        for (position, number) in &mut late[..count] {
            *number = table.meet(batch[*position as usize]);
        }
    }

    /// Finds the slabs that have numbers from `first` on, and prefetches their headers.
    #[inline(never)]
    pub(super) fn look_up(&mut self, first: usize) {
        let Buffers { table, graphs, .. } = &mut self.buffers;
        graphs.clear();
        graphs.extend(table.met[first..].iter().map(|met| (self.graph_of)(met.id().cell)));
        // In a short loop of their own, the misses in the graphs' tables overlap.
        for (met, graph) in table.met[first..].iter_mut().zip(&*graphs) {
            met.is_elsewhere = graph.is_none();
            met.slab = graph.and_then(|graph| graph.slab(met.id()));
            met.slab.inspect(|slab| slab.prefetch_header());
        }
    }

    #[inline(never)]
    fn prefetch_anchors(&self, first: usize) {
        let slabs = self.buffers.table.met[first..].iter().filter_map(|met| met.slab);
        slabs.for_each(|slab| prefetch(slab.main_anchor()));
    }

    /// Prepares the scorers of the slabs that have numbers from `first` on.
    #[inline(never)]
    pub(super) fn prepare(&mut self, first: usize) {
        let Buffers { table, scorers, .. } = &mut self.buffers;
        for (number, met) in (first as u32..).zip(&table.met[first..]) {
            met.slab.inspect(|slab| scorers.prepare(number, self.point, slab.main_anchor()));
        }
    }

    /// Puts the rows of the late addresses after the plain ones, and returns how many there then are.
    #[inline(never)]
    fn find_late_rows(
        &mut self,
        batch: &[Address],
        (mut count, late_count): (usize, usize),
        are_targets: bool,
        scored: &mut Scored,
    ) -> usize {
        let Buffers { table, pending, late, .. } = &mut self.buffers;
        for &(position, number) in &late[..late_count] {
            let (id, index) = SlabId::of(batch[position as usize]);
            let met = &mut table.met[number as usize];
            // A slab's rows stay late until an edge has led to one, so that only this loop need tell.
            if are_targets && !std::mem::replace(&mut met.is_reached, true) {
                met.plain_rows = met.slab.map_or(&[], |slab| slab.plain_rows());
                scored.reached.push(id.cell);
            }
            match met.slab {
                Some(slab) if index < slab.slots() => {
                    pending[count] = Pending { row: slab.row(index).0, number, position };
                    count += 1;
                }
                _ => scored.elsewhere.extend(met.is_elsewhere.then_some(position)),
            }
        }
        count
    }

    #[inline(never)]
    fn choose_scorers_of_clumps(&mut self, range: Range<usize>) {
        for at in range {
            let Pending { row, number, .. } = self.buffers.pending[at];
            if let anchor @ 1.. = Row(row).anchor_number() {
                self.buffers.pending[at].number = self.scorer_of_clump(number, anchor);
            }
        }
    }

    /// The number of the scorer for a clump's anchor, on the slab with this `number`.
    pub(super) fn scorer_of_clump(&mut self, number: u32, anchor: u8) -> u32 {
        let Buffers { table, scorers, clumps, .. } = &mut self.buffers;
        *clumps.entry((number, anchor)).or_insert_with(|| {
            let slab = table.met[number as usize].slab.expect("it has a row");
            let own = table.take_number();
            scorers.prepare(own, self.point, slab.anchor(anchor));
            own
        })
    }

    #[inline(never)]
    fn estimate(&mut self, batch: &[Address], range: Range<usize>, cut: Cut, scored: &mut Scored) {
        let Buffers { pending, scorers, estimates, .. } = &mut self.buffers;
        for run in pending[range].chunks(Estimates::RUN) {
            scorers.estimate(run.len(), move |at, _| (run[at].number, run[at].row), cut, estimates);
            for (at, score, sigma) in estimates.passed() {
                let hit = Hit { address: batch[run[at].position as usize], score, sigma };
                match Row(run[at].row).state() {
                    SlotState::Fresh | SlotState::Linked => scored.live.push(hit),
                    SlotState::Tombstone => scored.tombstones.push(hit),
                    SlotState::Free => {}
                }
            }
        }
    }
}

/// Which kind an address is of is too random for the branch predictor, so each is written to all
/// three lists. As arguments, those are known not to overlap.
#[inline(never)]
fn sort_out<'a>(
    batch: &[Address],
    (guess, slabs, row_bytes): (impl Fn(Address) -> u32, &[Met<'a>], usize),
    pending: &mut [Pending<'a>],
    late: &mut [(u32, u32)],
    elsewhere: &mut [u32],
) -> [usize; 2] {
    let length = batch.len();
    let (pending, late, elsewhere) =
        (&mut pending[..length], &mut late[..length], &mut elsewhere[..length]);
    let (mut plain, mut away) = (0, 0);
    for (at, &address) in batch.iter().enumerate() {
        let (number, position) = (guess(address), at as u32);
        let met = &slabs[number as usize];
        let start = SlabId::of(address).1 * row_bytes;
        let row = &met.plain_rows[start.min(met.plain_rows.len())..];
        pending[plain] = Pending { row, number, position };
        (late[at - plain - away].0, elsewhere[away]) = (position, position);
        plain += usize::from(met.is_of(address) & !row.is_empty());
        away += usize::from(met.is_of(address) & met.is_elsewhere);
    }
    [plain, length - plain - away]
}
