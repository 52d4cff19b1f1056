//! Scoring a batch of vertices.
//!
//! Nearly every row is a cache miss, and so is the card of every new slab. The first loop prefetches
//! the cards. The second prefetches the rows, and prepares scorers while memory is busy. The third
//! scores.

use std::mem::take;

use trellis_types::Address;
use trellis_vector::{Cut, Estimates, prefetch_all, prefetch_beyond};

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
        match Row::bytes(self.point.len()) {
            32 | 64 => self.fetch_rows(batch, by_edges, |row| prefetch_beyond(row, 0), scored),
            _ => self.fetch_rows(batch, by_edges, prefetch_all, scored),
        }
        self.queue_odd_rows();
        self.buffers.scorers.finish();
        self.estimate(batch, cut, scored);
    }

    #[inline(never)]
    fn fetch_rows(
        &mut self,
        batch: &[VertexKey],
        by_edges: bool,
        fetch: impl Fn(&[u8]),
        scored: &mut Scored,
    ) {
        let Buffers { partitions, sought, scorers, rows, odd, .. } = &mut self.buffers;
        let sought = partitions.seek(self.graphs, batch, sought, &mut scored.elsewhere);
        scorers.allow_for(partitions.cards);
        rows.clear();
        for &Sought { card, number, position } in sought {
            let key = batch[position as usize];
            let row = card.row(key).inspect(|row| fetch(row.0));
            let Some(scorer) = scorers.of_reached(number).or_else(|| {
                let slab = card.slab(key)?;
                scored.reached.extend(by_edges.then_some(key.slab().cell));
                Some(scorers.open(number, card, slab, by_edges))
            }) else {
                continue;
            };
            match row {
                Some(row) => rows.push(row, scorer, position),
                None => {
                    odd.extend(card.slab(key).map(|slab| (slab, key.index(), scorer, position)))
                }
            }
        }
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
                scorers.slab(queued.scorer).prefetch_header();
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
