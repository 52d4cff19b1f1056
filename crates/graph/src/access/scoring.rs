//! Scoring a batch of vertices.
//!
//! Nearly every row is a cache miss, and so is the card of every new slab. So a batch waits twice: for
//! its cards, and then for its rows. New slabs' scorers are prepared during the second wait.
//!
//! Prefetches are always in loops of their own. One that misses the TLB holds up all that follows it,
//! so only those that are a few instructions apart overlap.

use std::mem::take;

use trellis_types::Address;
use trellis_vector::{Cut, Estimates, prefetch_all};

use super::partitions::Sought;
use super::{Accessor, Buffers, Hit, Scored};
use crate::slab::{Row, SlotState, VertexKey};

impl Accessor<'_> {
    /// Estimates the query's score at each address, and gives the vertices that pass `cut`.
    pub fn score(&mut self, addresses: &[Address], cut: Cut, scored: &mut Scored) {
        let mut batch = take(&mut self.buffers.keys);
        batch.clear();
        batch.extend(addresses.iter().map(|&address| VertexKey::from(address)));
        self.score_batch(&batch, false, cut, scored);
        self.buffers.keys = batch;
    }

    /// As [`Self::score`], for the targets of edges. It also tells which cells they have reached.
    pub fn score_targets(&mut self, batch: &[VertexKey], cut: Cut, scored: &mut Scored) {
        self.score_batch(batch, true, cut, scored);
    }

    fn score_batch(&mut self, batch: &[VertexKey], by_edges: bool, cut: Cut, scored: &mut Scored) {
        scored.clear();
        self.fetch_rows(batch, by_edges, scored);
        self.queue_odd_rows();
        self.buffers.scorers.finish();
        self.estimate(batch, cut, scored);
    }

    #[inline(never)]
    fn fetch_rows(&mut self, batch: &[VertexKey], by_edges: bool, scored: &mut Scored) {
        let Buffers { partitions, sought, scorers, rows, odd, .. } = &mut self.buffers;
        rows.fill(batch, &mut scored.elsewhere);
        let sought = partitions.seek(self.graphs, batch, &mut scored.elsewhere, sought);
        let row_bytes = Row::bytes(self.point.len());
        scorers.allow_for(partitions.cards);
        for &Sought { card, number, position } in sought {
            let key = batch[position as usize];
            let Some(slab) = card.slab(key) else { continue };
            let ((scorer, was_reached), plain) =
                (scorers.open(number, card, slab, by_edges), card.plain_rows());
            // A slab is remembered only once an edge has led into it, so that this loop sees that edge.
            if by_edges {
                rows.remember(key, plain, scorer);
                scored.reached.extend((!was_reached).then_some(key.slab().cell));
            }
            match key.index() < plain.1 {
                true => rows.push(Row(&plain.0[key.index() * row_bytes..]), scorer, position),
                false => odd.push((slab, key.index(), scorer, position)),
            }
        }
        rows.prefetch();
    }

    /// Queues the rows that are not plain. Only their slabs know where they are, and only they know
    /// their anchors.
    #[inline(never)]
    fn queue_odd_rows(&mut self) {
        let Buffers { scorers, rows, odd, .. } = &mut self.buffers;
        odd.retain(|&(slab, index, ..)| index < slab.slots());
        odd.iter().for_each(|&(slab, index, ..)| prefetch_all(slab.row(index).0));
        for (slab, index, main, position) in odd.drain(..) {
            let row = slab.row(index);
            rows.push(row, scorers.of_anchor(main, row.anchor_number()), position);
        }
    }

    #[inline(never)]
    fn estimate(&mut self, batch: &[VertexKey], cut: Cut, scored: &mut Scored) {
        let (Buffers { rows, scorers, .. }, estimates) = (&mut self.buffers, &mut *self.scratch.1);
        scored.codes = rows.len();
        rows.pad();
        for first in (0..scored.codes).step_by(Estimates::RUN) {
            rows.estimate(
                first..scored.codes.min(first + Estimates::RUN),
                &scorers.set,
                cut,
                estimates,
            );
            for (at, score, sigma) in estimates.passed() {
                let (row, queued) = rows.get(first + at);
                let hit = Hit { address: batch[queued.position as usize].address(), score, sigma };
                match row.state() {
                    SlotState::Fresh | SlotState::Linked => scored.live.push(hit),
                    SlotState::Tombstone => scored.tombstones.push(hit),
                    SlotState::Free => {}
                }
            }
        }
    }
}
