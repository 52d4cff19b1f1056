//! Scoring a batch of addresses, or a whole slab.
//!
//! Nearly every row of a batch is a cache miss, and so is much of what leads to it. Each step is
//! therefore a loop of its own, in which the misses overlap, and which prefetches for the next.

use std::hint::select_unpredictable;

use trellis_types::Address;
use trellis_vector::{ScorerSet, prefetch, prefetch_beyond};

use super::table::SlabTable;
use super::{Accessor, Buffers, Hit, Presence, Scored};
use crate::slab::{Row, Slab, SlabId, SlotState};

const RUN: usize = ScorerSet::RUN;
/// How far ahead a scan prefetches. The hardware's own prefetcher stops at each page boundary.
const SCAN_AHEAD_BYTES: usize = 4096;

/// A row that is about to be scored.
#[derive(Clone, Copy)]
pub(super) struct Pending<'a> {
    row: Row<'a>,
    number: u32,
    scorer: u32,
}

impl Accessor<'_> {
    /// Estimates the query's score at each address.
    pub fn score(&mut self, addresses: &[Address], scored: &mut Scored) {
        self.meet(addresses);
        self.fetch_rows(addresses);
        self.estimate(scored);
        // A row says whether it is in a clump, which few are. Asking first would wait for every row.
        if self.read_states(scored) {
            self.choose_scorers_of_clumps();
            self.estimate(scored);
            self.read_states(scored);
        }
    }

    /// Scores a whole slab, and appends the live vertices for which `score - z * sigma < below`.
    /// Returns how many slots it read. The estimates are exactly those of [`Self::score`].
    pub fn scan(&mut self, id: SlabId, below: f32, z: f32, hits: &mut Vec<Hit>) -> usize {
        self.meet(&[id.address(0)]);
        let Buffers { table, scorers, .. } = &mut self.buffers;
        let (number, _) = table.number(id.address(0));
        let Some(slab) = table.slab(number) else { return 0 };
        let mut numbers = [0; 1 << u8::BITS];
        for (anchor, scorer) in (0..=u8::MAX).zip(&mut numbers[..slab.anchors().len()]) {
            *scorer = scorers.of(self.point, slab, number, anchor);
        }
        let (mut scores, mut sigmas) = ([0.0; RUN], [0.0; RUN]);
        for first in (0..slab.slots()).step_by(RUN) {
            let count = RUN.min(slab.slots() - first);
            let (rows, numbers) = (&*slab.rows_of(first..first + count), &numbers);
            let row = move |at: usize, row_bytes: usize| {
                let row = &rows[at * row_bytes..(at + 1) * row_bytes];
                (0..row_bytes.div_ceil(64))
                    .for_each(|line| prefetch_beyond(row, SCAN_AHEAD_BYTES + 64 * line));
                row
            };
            if slab.has_clumps() {
                let with_scorer = |row| (numbers[usize::from(Row(row).anchor_number())], row);
                scorers.set.estimate(
                    count,
                    move |at, bytes| with_scorer(row(at, bytes)),
                    &mut scores,
                    &mut sigmas,
                );
            } else {
                let main = numbers[0];
                scorers.set.estimate(
                    count,
                    move |at, bytes| (main, row(at, bytes)),
                    &mut scores,
                    &mut sigmas,
                );
            }
            let is_hit = |(&score, &sigma): (&f32, &f32)| score - z * sigma < below;
            // Most runs have no hit, and this finds that out with no branch.
            if !scores.iter().zip(&sigmas).fold(false, |any, both| any | is_hit(both)) {
                continue;
            }
            for (index, (&score, &sigma)) in (first..first + count).zip(scores.iter().zip(&sigmas))
            {
                if is_hit((&score, &sigma)) && slab.state(index).is_live() {
                    hits.push(Hit { address: id.address(index), score, sigma });
                }
            }
        }
        slab.slots()
    }

    #[inline(never)]
    fn meet(&mut self, addresses: &[Address]) {
        let Buffers { table, scorers, .. } = &mut self.buffers;
        table.meet(addresses, self.graph_of);
        scorers.of_slabs.resize(table.len(), 0);
    }

    /// Prefetches the rows, and while they come prepares the scorers of the slabs that have none.
    /// An address that is on no slab here gets a blank row.
    #[inline(never)]
    fn fetch_rows(&mut self, addresses: &[Address]) {
        let Buffers { table, scorers, pending, slabs, .. } = &mut self.buffers;
        slabs.resize(slabs.len().max(addresses.len()), None);
        let blank = Row::blank(self.point.len());
        pending.resize(addresses.len(), Pending { row: blank, number: 0, scorer: 0 });
        let first = scorers.set.next_number();
        let count =
            find_rows(table, addresses, (blank, first), &mut scorers.of_slabs, slabs, pending);
        let anchors = slabs[..count].iter().flatten().map(|slab| slab.main_anchor());
        anchors.clone().for_each(prefetch);
        match blank.0.len() {
            32 | 64 => pending.iter().for_each(|pending| prefetch_beyond(pending.row.0, 0)),
            _ => pending.iter().for_each(|pending| pending.row.prefetch()),
        }
        anchors.for_each(|anchor| _ = scorers.set.add(self.point, anchor));
    }

    #[inline(never)]
    fn estimate(&self, Scored { scores, sigmas, .. }: &mut Scored) {
        let Buffers { pending, scorers, .. } = &self.buffers;
        scores.resize(pending.len().next_multiple_of(RUN), 0.0);
        sigmas.resize(scores.len(), 0.0);
        let runs = scores.as_chunks_mut().0.iter_mut().zip(sigmas.as_chunks_mut().0);
        for (first, (scores, sigmas)) in (0..).step_by(RUN).zip(runs) {
            let run = &pending[first..pending.len().min(first + RUN)];
            let row = move |at: usize, _| (run[at].scorer, run[at].row.0);
            scorers.set.estimate(run.len(), row, scores, sigmas);
        }
        scores.truncate(pending.len());
        sigmas.truncate(pending.len());
    }

    /// Reads what each pending row holds, and voids the scores of those that hold nothing. Returns
    /// whether any is in a clump.
    #[inline(never)]
    fn read_states(&self, Scored { scores, sigmas, presence }: &mut Scored) -> bool {
        let mut anchors = 0;
        presence.resize(scores.len(), Presence::Absent);
        for (presence, Pending { row, number, .. }) in
            presence.iter_mut().zip(&self.buffers.pending)
        {
            anchors |= row.anchor_number();
            let here = match row.state() {
                SlotState::Free => Presence::Absent,
                SlotState::Fresh | SlotState::Linked => Presence::Live,
                SlotState::Tombstone => Presence::Tombstone,
            };
            let is_elsewhere = SlabTable::is_elsewhere(*number as usize);
            *presence = select_unpredictable(is_elsewhere, Presence::Elsewhere, here);
        }
        for ((score, sigma), &presence) in scores.iter_mut().zip(sigmas).zip(&*presence) {
            let is_vertex = matches!(presence, Presence::Live | Presence::Tombstone);
            *score = select_unpredictable(is_vertex, *score, f32::INFINITY);
            *sigma = select_unpredictable(is_vertex, *sigma, 0.0);
        }
        anchors != 0
    }

    fn choose_scorers_of_clumps(&mut self) {
        let Buffers { table, scorers, pending, .. } = &mut self.buffers;
        for Pending { row, number, scorer } in pending {
            if let anchor @ 1.. = row.anchor_number()
                && let Some(slab) = table.slab(*number as usize)
            {
                *scorer = scorers.of(self.point, slab, *number as usize, anchor);
            }
        }
    }
}

/// Fills `pending`, and lists in `unprepared` the slabs that it gives the scorers from `first` on.
/// Returns how many those are. As arguments, the slices are known not to overlap.
#[inline(never)]
fn find_rows<'a>(
    table: &SlabTable<'a>,
    addresses: &[Address],
    (blank, first): (Row<'a>, u32),
    scorers: &mut [u32],
    unprepared: &mut [Option<&'a Slab>],
    pending: &mut [Pending<'a>],
) -> usize {
    let mut count = 0;
    for (pending, &address) in pending.iter_mut().zip(addresses) {
        let (number, index) = table.number(address);
        let slab = table.slab(number);
        if (scorers[number] == 0) & slab.is_some() {
            (scorers[number], unprepared[count]) = (first + count as u32, slab);
            count += 1;
        }
        let row = slab.filter(|slab| index < slab.slots()).map_or(blank, |slab| slab.row(index));
        *pending = Pending { row, number: number as u32, scorer: scorers[number] };
    }
    count
}
