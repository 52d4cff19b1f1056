//! Scoring a batch of vertices.
//!
//! Rows are scored from their cards, and nothing is kept for the next batch. The few whose codes are too
//! fine for that are then scored from their exact anchors.

use std::mem::take;

use trellis_types::Address;
use trellis_vector::{Cut, Estimates, set_bits};

use super::scorers::Scorers;
use super::{Accessor, Buffers, Hit, Scored};
use crate::slab::{Row, Slab, SlotState, VertexKey};

/// A row that is scored from its exact anchor.
#[derive(Clone, Copy)]
pub(super) struct FineRow<'a> {
    row: Row<'a>,
    key: VertexKey,
    scorer: u32,
}

impl Accessor<'_> {
    /// Estimates the query's score at each address, and gives the vertices that pass `cut`.
    pub fn score(&mut self, addresses: &[Address], cut: Cut, scored: &mut Scored) {
        let mut batch = take(&mut self.buffers.keys);
        batch.clear();
        batch.extend(addresses.iter().map(|&address| VertexKey::from(address)));
        self.score_targets(&batch, cut, scored);
        self.buffers.keys = batch;
    }

    /// As [`Self::score`], for the targets of edges.
    pub fn score_targets(&mut self, batch: &[VertexKey], cut: Cut, scored: &mut Scored) {
        self.score_within(batch, cut, f32::NEG_INFINITY, scored);
    }

    /// As [`Self::score_targets`], and also gives the vertices that score under `reach`.
    pub fn score_within(&mut self, batch: &[VertexKey], cut: Cut, reach: f32, scored: &mut Scored) {
        (self.scratch.estimates.reach, scored.reachable_tombstones) = (reach, 0);
        scored.reachable.0.clear();
        scored.reachable.1.clear();
        scored.live.clear();
        scored.tombstones.clear();
        let Buffers { rows, cardless, .. } = &mut self.buffers;
        rows.fill(self.graphs, batch, &mut scored.elsewhere, cardless);
        while let Some(key) = self.buffers.cardless.pop() {
            let Some((slab, index)) = self.locate(key.address()) else { continue };
            self.buffers.fine.push(self.buffers.scorers.fine_row(key, slab, slab.row(index)));
        }
        scored.codes = self.buffers.rows.len() + self.buffers.fine.len();
        self.estimate(cut, scored);
        if !self.buffers.fine.is_empty() {
            self.estimate_fine_rows(cut, scored);
        }
    }

    #[inline(never)]
    fn estimate(&mut self, cut: Cut, scored: &mut Scored) {
        let (query, estimates) = (&self.scratch.query, &mut *self.scratch.estimates);
        for first in (0..self.buffers.rows.len()).step_by(Estimates::RUN) {
            let Buffers { ref rows, ref mut scorers, ref mut fine, .. } = self.buffers;
            let unscored = query.estimate(
                Estimates::RUN.min(rows.len() - first),
                #[inline(always)]
                move |at, row_bytes| rows.group(first + at, row_bytes),
                cut,
                estimates,
            );
            let run = rows.run(first);
            scored.add_reachable(estimates, |at| (run(at).0, run(at).2));
            scored.add_passed(estimates, |at| (run(at).0, run(at).2));
            for at in set_bits(unscored) {
                let (key, card, row) = run(at);
                fine.push(scorers.fine_row(key, card.slab().expect("it has a row"), row));
            }
        }
    }

    #[inline(never)]
    fn estimate_fine_rows(&mut self, cut: Cut, scored: &mut Scored) {
        let (Buffers { scorers, fine, .. }, estimates) =
            (&mut self.buffers, &mut *self.scratch.estimates);
        scorers.finish(self.scoring, self.point);
        for run in fine.chunks(Estimates::RUN) {
            let rows = |first: usize, _| {
                move |nth: usize| {
                    let one = &run[(first + nth).min(run.len() - 1)];
                    (one.scorer, one.row.0)
                }
            };
            scorers.set.estimate(run.len(), rows, cut, estimates);
            scored.add_reachable(estimates, |at| (run[at].key, run[at].row));
            scored.add_passed(estimates, |at| (run[at].key, run[at].row));
        }
        fine.clear();
    }
}

impl<'a> Scorers<'a> {
    #[inline]
    fn fine_row(&mut self, key: VertexKey, slab: &'a Slab, row: Row<'a>) -> FineRow<'a> {
        FineRow { row, key, scorer: self.open(slab, row.anchor_number()) }
    }
}

impl Scored {
    #[inline(always)]
    fn add_reachable<'a>(
        &mut self,
        estimates: &Estimates,
        vertex: impl Fn(usize) -> (VertexKey, Row<'a>),
    ) {
        let mut reached = estimates.reached;
        for at in set_bits(reached & estimates.dead) {
            match vertex(at).1.state() {
                SlotState::Free => reached ^= 1 << at,
                _ => self.reachable_tombstones += 1,
            }
        }
        // With a known length, no push checks for room.
        self.reachable.extend((0..reached.count_ones()).map(move |_| {
            let at = reached.trailing_zeros() as usize % Estimates::RUN;
            reached &= reached.wrapping_sub(1);
            (vertex(at).0, estimates.scores[at])
        }));
    }

    #[inline(always)]
    fn add_passed<'a>(
        &mut self,
        estimates: &Estimates,
        vertex: impl Fn(usize) -> (VertexKey, Row<'a>),
    ) {
        for (at, score, sigma) in estimates.passed() {
            let (key, row) = vertex(at);
            let hit = Hit { address: key.address(), score, sigma };
            if row.state().is_live() {
                self.live.push(hit);
            } else if row.state() == SlotState::Tombstone {
                self.tombstones.push(hit);
            }
        }
    }
}
