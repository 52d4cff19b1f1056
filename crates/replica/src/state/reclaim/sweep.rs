//! A partition's side of the rounds of others: finding and removing its edges to their condemned slots.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_graph::{EdgeRef, SlabId};
use trellis_types::{Address, CellId, PartitionId};

use super::Reclaim;
use crate::state::{OutboxMessage, PartitionState, StateEvent};

/// A sweep that this partition owes for one `Condemn`. It is done when the cursor reaches `until`,
/// a full lap after it began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Sweep {
    slots: Arc<[Address]>,
    until: SweepCursor,
    /// Which of the `slots` are on each slab. A slab's sweep looks up a thousand others.
    #[serde(skip)]
    by_slab: Arc<OnceLock<FxHashMap<SlabId, Range<u32>>>>,
}

impl Sweep {
    fn slots_on(&self, slab: SlabId) -> &[Address] {
        let by_slab = self.by_slab.get_or_init(|| {
            let mut end = 0;
            let runs = self.slots.chunk_by(|&a, &b| SlabId::of(a).0 == SlabId::of(b).0);
            FxHashMap::from_iter(runs.map(|run| {
                end += run.len() as u32;
                (SlabId::of(run[0]).0, end - run.len() as u32..end)
            }))
        });
        by_slab.get(&slab).map_or(&[], |run| &self.slots[run.start as usize..run.end as usize])
    }
}

/// The next slab to sweep, and how many laps of the partition's slabs came before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SweepCursor {
    lap: u64,
    cell: CellId,
    slab: u32,
}

/// The slab at the cursor, and its edges to condemned slots.
pub(in crate::state) struct SweptSlab(SlabId, Vec<EdgeRef>);

impl PartitionState {
    /// Tells `owner` which of its `cells` this partition may have condemned edges into. No more can
    /// come about, now that its epoch is known.
    pub(in crate::state) fn report_references(
        &mut self,
        owner: PartitionId,
        epoch: u64,
        cells: &[CellId],
    ) {
        self.protocol.reclaim.epochs.insert(owner, epoch);
        self.index.open_gate();
        let offers = self.protocol.offers.iter().flatten();
        let offered = BTreeSet::from_iter(offers.map(|offer| offer.to.address.cell));
        let cells = {
            let graph = &self.index.read().graph;
            let is_near = |cell: &CellId| graph.refers_to(*cell) || offered.contains(cell);
            cells.iter().copied().filter(is_near).collect()
        };
        self.enqueue(owner, OutboxMessage::RefersTo { epoch, cells });
    }

    pub(in crate::state) fn begin_sweep(
        &mut self,
        owner: PartitionId,
        epoch: u64,
        slots: &[Address],
    ) {
        self.protocol.reclaim.epochs.insert(owner, epoch);
        self.index.open_gate();
        self.void_offers(slots);
        // Keep only the slots in cells that this partition has edges into. Most partitions are far
        // away, and keeping all their slots would take memory in proportion to the whole
        // collection.
        let slots: Arc<[_]> = {
            let (index, cells) = (self.index.read(), self.cell_count());
            let is_near = |cell: CellId| (cell.0 as usize) < cells && index.graph.refers_to(cell);
            let by_cell = slots.chunk_by(|a, b| a.cell == b.cell);
            by_cell.filter(|slots| is_near(slots[0].cell)).flatten().copied().collect()
        };
        if slots.is_empty() {
            return self.enqueue(owner, OutboxMessage::Swept { epoch });
        }
        let cursor = self.protocol.reclaim.cursor;
        let until = SweepCursor { lap: cursor.lap + 1, ..cursor };
        self.protocol.reclaim.sweeps.insert(owner, Sweep { slots, until, by_slab: Arc::default() });
    }

    /// `first` may be what [`Self::next_to_sweep`] gave in the present state.
    pub(in crate::state) fn sweep(&mut self, slabs: u32, mut first: Option<SweptSlab>) {
        for _ in 0..slabs {
            if !self.protocol.reclaim.is_sweeping() {
                return;
            }
            let slab = first.take().or_else(|| {
                self.index.open_gate();
                self.next_to_sweep()
            });
            self.pass(slab);
            let Reclaim { sweeps, epochs, cursor, .. } = &mut self.protocol.reclaim;
            for (owner, _) in sweeps.extract_if(.., |_, sweep| sweep.until <= *cursor) {
                let swept = OutboxMessage::Swept { epoch: epochs[&owner] };
                self.protocol.mailboxes.outbox(owner).enqueue(swept);
            }
        }
    }

    /// It is `None` at the end of a lap.
    pub(in crate::state) fn next_to_sweep(&self) -> Option<SweptSlab> {
        let SweepCursor { cell, slab: number, .. } = self.protocol.reclaim.cursor;
        let index = self.index.read();
        let slab = index.graph.first_slab_from(SlabId { cell, number })?;
        Some(SweptSlab(slab.id(), slab.edges_to(|target| self.condemned_on(target))))
    }

    fn pass(&mut self, slab: Option<SweptSlab>) {
        let lap = self.protocol.reclaim.cursor.lap;
        let Some(SweptSlab(SlabId { cell, number }, edge_refs)) = slab else {
            self.protocol.reclaim.cursor = SweepCursor { lap: lap + 1, ..SweepCursor::default() };
            return;
        };
        self.protocol.reclaim.cursor = SweepCursor { lap, cell, slab: number + 1 };
        self.remove_edges(&edge_refs);
    }

    pub(in crate::state) fn remove_edges(&mut self, edge_refs: &[EdgeRef]) {
        if edge_refs.is_empty() {
            return;
        }
        self.protocol.totals.edits += edge_refs.len() as u64;
        let under_linked = self.index.write().graph.remove_edges(edge_refs);
        for vertex in under_linked {
            if self.protocol.under_linked.insert(vertex) {
                self.events.push(StateEvent::UnderLinked(vertex));
            }
        }
    }

    pub(in crate::state) fn is_condemned(&self, address: Address) -> bool {
        self.condemned_on(SlabId::of(address).0).contains(&address)
    }

    fn condemned_on(&self, slab: SlabId) -> &[Address] {
        let sweep = self.protocol.reclaim.sweeps.get(&self.owner(slab.cell));
        sweep.map_or(&[], |sweep| sweep.slots_on(slab))
    }
}
