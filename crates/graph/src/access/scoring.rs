//! Scoring a batch of vertices.
//!
//! Nearly every row is a cache miss. A row of a slab that the query has not met waits for three in
//! turn: the graph's entry, the slab's header, and then the row with its anchor. Such rows are *late*.
//! The others are fetched and scored during the first two waits, and the caller may fill the third.

use std::mem::take;

use trellis_types::Address;
use trellis_vector::{Cut, Estimates, prefetch};

use super::queue::Tag;
use super::{Accessor, Buffers, Hit, Scored};
use crate::slab::{SlotState, VertexKey};

impl Accessor<'_> {
    /// Estimates the query's score at each address, and gives the vertices that pass `cut`.
    pub fn score(&mut self, addresses: &[Address], cut: Cut, scored: &mut Scored) {
        let mut batch = take(&mut self.buffers.keys);
        batch.clear();
        batch.extend(addresses.iter().map(|&address| VertexKey::from(address)));
        scored.clear();
        self.score_early(&batch, false, cut, scored);
        self.score_late(&batch, cut, scored);
        self.buffers.keys = batch;
    }

    /// As [`Self::score`], for the targets of edges. It adds to `scored`, also tells which cells they
    /// have reached, and leaves the late rows to [`Self::score_late`].
    pub fn score_targets(&mut self, batch: &[VertexKey], cut: Cut, scored: &mut Scored) {
        self.score_early(batch, true, cut, scored);
    }

    fn score_early(
        &mut self,
        batch: &[VertexKey],
        are_targets: bool,
        cut: Cut,
        scored: &mut Scored,
    ) {
        let Buffers { table, early, late, others, .. } = &mut self.buffers;
        assert_eq!(late.len(), 0, "the last batch is unfinished");
        early.fill(batch, table, others);
        let (known, count) = (table.met.len(), early.len());
        early.prefetch(0..count / 4);
        self.meet_others(batch, scored);
        self.find_graphs(known);
        self.buffers.early.prefetch(count / 4..count);
        self.find_slabs(known);
        self.estimate(batch, false, cut, scored);
        self.fetch_late(batch, known, are_targets, scored);
    }

    /// How many of the last batch's rows have yet to be scored.
    pub fn late_rows(&self) -> usize {
        self.buffers.late.len()
    }

    /// Adds the rest of the last `batch` to `scored`.
    pub fn score_late(&mut self, batch: &[VertexKey], cut: Cut, scored: &mut Scored) {
        self.prepare();
        for at in 0..self.late_rows() {
            if let anchor @ 1.. = self.buffers.late.row(at).anchor_number() {
                let tag = self.buffers.late.tags[at];
                let scorer = self.scorer_of_clump(tag.number(), anchor);
                self.buffers.late.tags[at] = Tag::new(tag.position(), scorer);
            }
        }
        self.estimate(batch, true, cut, scored);
        self.buffers.late.clear();
    }

    /// Sets aside the vertices that are known to be elsewhere, and numbers the slabs of the rest.
    #[inline(never)]
    fn meet_others(&mut self, batch: &[VertexKey], scored: &mut Scored) {
        let Buffers { table, others, .. } = &mut self.buffers;
        let (known, mut count) = (scored.elsewhere.len(), 0);
        scored.elsewhere.resize(known + others.len(), 0);
        let (tags, elsewhere, slabs) =
            (&mut others[..], &mut scored.elsewhere[known..], &table.met[..]);
        for at in 0..tags.len() {
            let (tag, met) = (tags[at], &slabs[tags[at].number() as usize]);
            (tags[at - count], elsewhere[count]) = (tag, tag.position() as u32);
            count +=
                usize::from(met.is_elsewhere & met.is_reached & met.has(batch[tag.position()]));
        }
        scored.elsewhere.truncate(known + count);
        others.truncate(others.len() - count);
        for tag in others {
            *tag = Tag::new(tag.position(), table.meet(batch[tag.position()]));
        }
    }

    /// Locks the graphs of the slabs that have numbers from `first` on, and prefetches their entries.
    #[inline(never)]
    pub(super) fn find_graphs(&mut self, first: usize) {
        let Buffers { table, graphs, .. } = &mut self.buffers;
        let cells = table.met[first..].iter().map(|met| met.first.slab().cell);
        graphs.clear();
        graphs.extend(cells.map(|cell| (self.graph_of)(cell).inspect(|at| at.prefetch_cell(cell))));
    }

    /// Finds those slabs, and prefetches their headers.
    #[inline(never)]
    pub(super) fn find_slabs(&mut self, first: usize) {
        let Buffers { table, graphs, .. } = &mut self.buffers;
        for (met, graph) in table.met[first..].iter_mut().zip(&*graphs) {
            met.is_elsewhere = graph.is_none();
            met.slab = graph.and_then(|graph| graph.slab(met.first.slab()));
            met.slab.inspect(|slab| slab.prefetch_header());
        }
    }

    /// Prefetches those slabs' anchors, and queues and prefetches the late rows.
    #[inline(never)]
    fn fetch_late(
        &mut self,
        batch: &[VertexKey],
        first: usize,
        are_targets: bool,
        scored: &mut Scored,
    ) {
        let Buffers { table, late, others, .. } = &mut self.buffers;
        for met in &mut table.met[first..] {
            met.slab.inspect(|slab| prefetch(slab.main_anchor()));
            if are_targets {
                met.reach(late, &mut scored.reached);
            }
        }
        for &tag in &*others {
            let (met, index) =
                (&mut table.met[tag.number() as usize], batch[tag.position()].index());
            if are_targets && !met.is_reached {
                met.reach(late, &mut scored.reached);
            }
            match met.slab {
                Some(slab) if index < slab.slots() => late.push(slab.row(index), tag),
                _ if met.is_elsewhere => scored.elsewhere.push(tag.position() as u32),
                _ => {}
            }
        }
        late.prefetch(0..late.len());
    }

    /// Prepares the scorers of the slabs that have none. It needs no call, but can fill a wait.
    #[inline(never)]
    pub fn prepare(&mut self) {
        let Buffers { table, scorers, .. } = &mut self.buffers;
        let first = std::mem::replace(&mut self.prepared, table.met.len());
        for (number, met) in (first as u32..).zip(&table.met[first..]) {
            met.slab.inspect(|slab| scorers.prepare(number, self.point, slab.main_anchor()));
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
    fn estimate(&mut self, batch: &[VertexKey], is_late: bool, cut: Cut, scored: &mut Scored) {
        let Buffers { table, early, late, scorers, estimates, .. } = &mut self.buffers;
        let rows = if is_late { late } else { early };
        scored.codes += rows.len();
        for first in (0..rows.len()).step_by(Estimates::RUN) {
            rows.estimate(first..rows.len().min(first + Estimates::RUN), scorers, cut, estimates);
            for (at, score, sigma) in estimates.passed() {
                let tag = rows.tags[first + at];
                table.met[tag.number() as usize].slab.inspect(|slab| slab.prefetch_for_expanding());
                let hit = Hit { address: batch[tag.position()].address(), score, sigma };
                match rows.row(first + at).state() {
                    SlotState::Fresh | SlotState::Linked => scored.live.push(hit),
                    SlotState::Tombstone => scored.tombstones.push(hit),
                    SlotState::Free => {}
                }
            }
        }
    }
}
