//! Scoring a batch of vertices.
//!
//! Rows are scored from their slabs' cards. The few whose codes are too fine for that are
//! then scored from their exact anchors.

use std::mem::take;

use arrayvec::ArrayVec;
use trellis_types::Address;
use trellis_vector::{Cut, Estimates, set_bits};

use super::met::BATCH;
use super::scorers::Scorers;
use super::{AccessScratch, Accessor, Buffers, Hit, Scored};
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
        scored.elsewhere.clear();
        scored.codes = 0;
        for (first, batch) in (0..).step_by(BATCH).zip(batch.chunks(BATCH)) {
            self.estimate(batch, first, cut, scored);
        }
        while let Some(key) = self.buffers.cardless.pop() {
            let Some((slab, index)) = self.locate(key.address()) else { continue };
            self.buffers.fine.push(self.buffers.scorers.fine_row(key, slab, slab.row(index)));
            scored.codes += 1;
        }
        if !self.buffers.fine.is_empty() {
            self.estimate_fine_rows(cut, scored);
        }
    }

    /// Scores the rows that their cards can, in the part of a batch that begins at `position`.
    #[inline(never)]
    fn estimate(&mut self, batch: &[VertexKey], position: u32, cut: Cut, scored: &mut Scored) {
        let AccessScratch { query, rows, estimates, .. } = &mut *self.scratch;
        let Buffers { met, scorers, fine, cardless, .. } = &mut self.buffers;
        let rows = rows.fill((met, self.graphs, query), batch, cardless);
        scored.elsewhere.extend(rows.elsewhere().iter().map(|&at| position + u32::from(at)));
        scored.codes += rows.keys().len();
        for (first, keys) in (0..).step_by(Estimates::RUN).zip(rows.keys().chunks(Estimates::RUN)) {
            let unscored = query.estimate(
                keys.len(),
                #[inline(always)]
                move |at, row_bytes| rows.group(first + at, row_bytes),
                cut,
                estimates,
            );
            scored.add(keys, estimates, |at| rows.row(first + at));
            for at in set_bits(unscored) {
                let slab = rows.card(first + at).slab().expect("it has a row");
                fine.push(scorers.fine_row(keys[at], slab, rows.row(first + at)));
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
            let keys = ArrayVec::<_, { Estimates::RUN }>::from_iter(run.iter().map(|one| one.key));
            scored.add(&keys, estimates, |at| run[at].row);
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
    /// Adds what is wanted of one run.
    #[inline(always)]
    fn add<'a>(
        &mut self,
        keys: &[VertexKey],
        estimates: &Estimates,
        row: impl Fn(usize) -> Row<'a>,
    ) {
        let (mut reached, mut free) = (estimates.reached, 0);
        for at in set_bits((reached | estimates.passed) & estimates.dead) {
            free |= u64::from(row(at).state() == SlotState::Free) << at;
        }
        reached &= !free;
        self.reachable_tombstones += (reached & estimates.dead).count_ones() as usize;
        append_chosen(&mut self.reachable.0, keys, reached);
        append_chosen(&mut self.reachable.1, &estimates.scores[..keys.len()], reached);
        let hit = |at: usize| Hit {
            address: keys[at].address(),
            score: estimates.scores[at],
            sigma: estimates.sigmas[at],
        };
        self.live.extend(each_bit(estimates.passed & !estimates.dead).map(hit));
        self.tombstones.extend(each_bit(estimates.passed & estimates.dead & !free).map(hit));
    }
}

/// As [`set_bits`], but with a known length, so that no push checks for room.
#[inline(always)]
fn each_bit(mut word: u64) -> impl Iterator<Item = usize> {
    (0..word.count_ones()).map(move |_| {
        let bit = word.trailing_zeros() as usize % Estimates::RUN;
        word &= word.wrapping_sub(1);
        bit
    })
}

/// Appends the items whose bits are set, in an order that depends only on the bits. Early in a walk that is
/// nearly all of them, and it is quicker to take the others out.
#[inline(always)]
fn append_chosen<T: Copy>(list: &mut Vec<T>, items: &[T], chosen: u64) {
    if 2 * chosen.count_ones() as usize <= items.len() {
        return list.extend(each_bit(chosen).map(|at| items[at]));
    }
    let (known, others) = (list.len(), !chosen << (u64::BITS as usize - items.len()));
    list.extend_from_slice(items);
    for from_end in set_bits(others.reverse_bits()) {
        list.swap_remove(known + items.len() - 1 - from_end);
    }
}
