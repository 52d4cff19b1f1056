//! Scoring a batch of addresses, or a whole slab.
//!
//! Nearly every row of a batch is a cache miss, and so is much of what leads to it. Each step is
//! therefore a loop of its own, in which the misses overlap, and which prefetches for the next.

use std::hint::select_unpredictable;

use trellis_types::Address;
use trellis_vector::{Scorer, prefetch};

use super::table::SlabTable;
use super::{Accessor, Buffers, Hit, Presence, Scored};
use crate::slab::{Row, SlabId, SlotState};

/// How many rows a scan scores before it picks the hits among them.
const SCAN_RUN: usize = 64;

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
        self.read_states(&mut scored.presence);
        let (pending, scorers) = (&self.buffers.pending[..], &self.buffers.scorers.all[..]);
        let Scored { scores, sigmas, presence } = scored;
        scores.resize(addresses.len(), 0.0);
        sigmas.resize(addresses.len(), 0.0);
        Scorer::estimate(
            #[inline(always)]
            |at| (&scorers[pending[at].scorer as usize], pending[at].row.code()),
            scores,
            sigmas,
        );
        for ((score, sigma), &presence) in scores.iter_mut().zip(sigmas).zip(&*presence) {
            let is_vertex = matches!(presence, Presence::Live | Presence::Tombstone);
            *score = select_unpredictable(is_vertex, *score, f32::INFINITY);
            *sigma = select_unpredictable(is_vertex, *sigma, 0.0);
        }
    }

    /// Scores a whole slab, and appends the live vertices for which `score - z * sigma < below`.
    /// Returns how many slots it read. The estimates are exactly those of [`Self::score`].
    pub fn scan(&mut self, id: SlabId, below: f32, z: f32, hits: &mut Vec<Hit>) -> usize {
        self.meet(&[id.address(0)]);
        let Buffers { table, scorers, .. } = &mut self.buffers;
        let (number, _) = table.number(id.address(0));
        let Some(slab) = table.slab(number) else { return 0 };
        let mut positions = [0; 1 << u8::BITS];
        for (anchor, position) in (0..=u8::MAX).zip(&mut positions[..slab.anchors().len()]) {
            *position = scorers.of(self.point, slab, number, anchor);
        }
        let scorer = |anchor: u8| &scorers.all[positions[usize::from(anchor)] as usize];
        let (mut scores, mut sigmas) = ([0.0; SCAN_RUN], [0.0; SCAN_RUN]);
        for first in (0..slab.slots()).step_by(SCAN_RUN) {
            let count = SCAN_RUN.min(slab.slots() - first);
            Scorer::estimate(
                #[inline(always)]
                |at| {
                    let row = slab.row(first + at);
                    row.prefetch_for_scan();
                    (scorer(row.anchor_number()), row.code())
                },
                &mut scores[..count],
                &mut sigmas[..count],
            );
            for (index, (&score, &sigma)) in (first..first + count).zip(scores.iter().zip(&sigmas))
            {
                if score - z * sigma < below && slab.state(index).is_live() {
                    hits.push(Hit { address: id.address(index), score, sigma });
                }
            }
        }
        slab.slots()
    }

    #[inline(never)]
    fn meet(&mut self, addresses: &[Address]) {
        let Buffers { table, scorers, is_scored, .. } = &mut self.buffers;
        table.meet(addresses, self.graph_of);
        scorers.of_slabs.resize(table.len(), 0);
        is_scored.resize(table.len(), false);
    }

    /// Prefetches the rows, and while they come prepares the scorers of the slabs that have none.
    /// An address that is on no slab here gets a blank row.
    #[inline(never)]
    fn fetch_rows(&mut self, addresses: &[Address]) {
        let Buffers { table, scorers, is_scored, pending, slabs, .. } = &mut self.buffers;
        slabs.resize(slabs.len().max(addresses.len()), None);
        let (of_slabs, is_scored) = (&mut scorers.of_slabs[..], &mut is_scored[..]);
        let (unprepared, mut count, prepared) = (&mut slabs[..], 0, scorers.prepared);
        let blank = Row::blank(self.point.len());
        pending.clear();
        pending.extend(addresses.iter().map(|&address| {
            let (number, index) = table.number(address);
            let slab = table.slab(number);
            let row =
                slab.filter(|slab| index < slab.slots()).map_or(blank, |slab| slab.row(index));
            row.prefetch();
            let is_new = (of_slabs[number] == 0) & slab.is_some();
            let scorer = select_unpredictable(is_new, prepared + count, of_slabs[number]);
            (of_slabs[number], is_scored[number], unprepared[count as usize]) =
                (scorer, true, slab);
            count += u32::from(is_new);
            Pending { row, number: number as u32, scorer }
        }));
        let anchors = unprepared[..count as usize].iter().flatten().map(|slab| slab.main_anchor());
        anchors.clone().for_each(prefetch);
        anchors.for_each(|anchor| _ = scorers.add(self.point, anchor));
    }

    /// Reads what each pending row holds, and gives one that is in a clump that clump's scorer.
    #[inline(never)]
    fn read_states(&mut self, presence: &mut Vec<Presence>) {
        let Buffers { table, scorers, pending, .. } = &mut self.buffers;
        presence.clear();
        presence.extend(pending.iter_mut().map(|Pending { row, number, scorer }| {
            let number = *number as usize;
            if let anchor @ 1.. = row.anchor_number()
                && let Some(slab) = table.slab(number)
            {
                *scorer = scorers.of(self.point, slab, number, anchor);
            }
            let is_elsewhere = SlabTable::is_elsewhere(number);
            let here = match row.state() {
                SlotState::Free => Presence::Absent,
                SlotState::Fresh | SlotState::Linked => Presence::Live,
                SlotState::Tombstone => Presence::Tombstone,
            };
            select_unpredictable(is_elsewhere, Presence::Elsewhere, here)
        }));
    }
}
