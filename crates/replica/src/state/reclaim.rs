//! Reclaiming the slots of deleted vertices, so that no edge ever points at a reused one.
//!
//! A partition reclaims in rounds. It raises its epoch, and sends a `Condemn` that lists its
//! tombstones to every partition, itself included. From then on, each of those admits an edge into
//! that partition only if its target was seen alive in the new epoch. Each also sweeps its slabs
//! once, to remove the edges that it already has to the condemned slots, and answers with `Swept`.
//! After the last answer the slots are freed, a few at a time. One cursor serves all sweeps, so a
//! pass costs the same however many partitions are waiting for it.
//!
//! A partition that has long been unable to answer is *excused*, since tombstones would otherwise
//! fill the memory. Rounds go on without it, and record the slots that it has missed as its
//! *arrears*. Once it answers, those are added to its next `Condemn`s. Until it has swept them, its
//! edges to them are *revoked*: every replica that frees such a slot first tells its walks that no
//! edge of that partition leads there. That needs no message, so it holds whoever is up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_graph::{EdgeRef, SlabId};
use trellis_store::{RevokedEdges, SlotSet};
use trellis_types::format::Since;
use trellis_types::{Address, CellId, PartitionId};

use super::{OutboxMessage, PartitionState, StateEvent};

/// The most slots in one round, which bounds the size of a `Condemn` message.
const MAX_ROUND_SLOTS: usize = 1 << 15;
const SLOTS_FREED_AT_ONCE: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Reclaim {
    round: Option<ReclaimRound>,
    /// The latest epoch that each partition has announced.
    epochs: BTreeMap<PartitionId, u64>,
    sweeps: BTreeMap<PartitionId, Sweep>,
    cursor: SweepCursor,
    #[serde(with = "Since::<4>")]
    arrears: BTreeMap<PartitionId, Arrears>,
}

/// The slots that were freed without waiting for one partition, and that it has not swept. Slots
/// are reused, so this stays small however long the partition is away.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Arrears {
    unsent: SlotSet,
    /// Those in the `Condemn` that it has yet to answer.
    sent: SlotSet,
    /// The partition has yet to answer the `Condemn` of a round that went on without it. It is sent
    /// no other meanwhile, because it keeps only one sweep for each owner.
    is_excused: bool,
}

impl Arrears {
    /// Counts about a round's worth of slots as sent, and returns them with `others`, ascending.
    fn send_with(&mut self, others: &[Address]) -> Arc<[Address]> {
        let mut slots = self.unsent.take(MAX_ROUND_SLOTS);
        self.sent.add(&slots);
        slots.extend(others);
        slots.sort_unstable();
        slots.dedup();
        slots.into()
    }
}

/// This partition's own round: the slots that it has condemned, and the partitions that have yet to
/// sweep.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReclaimRound {
    slots: Arc<[Address]>,
    unanswered: BTreeSet<PartitionId>,
    freed: usize,
}

/// A sweep that this partition owes for one `Condemn`. It is done when the cursor reaches `until`,
/// a full lap after it began.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Sweep {
    slots: Arc<[Address]>,
    until: SweepCursor,
}

/// The next slab to sweep, and how many laps of the partition's slabs came before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SweepCursor {
    lap: u64,
    cell: CellId,
    slab: u32,
}

impl Reclaim {
    pub fn epoch_of(&self, partition: PartitionId) -> u64 {
        self.epochs.get(&partition).copied().unwrap_or(0)
    }

    pub fn is_in_round(&self) -> bool {
        self.round.is_some()
    }

    pub fn is_freeing(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.unanswered.is_empty())
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweeps.is_empty()
    }

    /// The partitions that the present round waits for.
    pub fn unanswered(&self) -> impl Iterator<Item = PartitionId> {
        self.round.iter().flat_map(|round| &round.unanswered).copied()
    }

    pub fn revoked_edges(&self) -> RevokedEdges {
        let unswept = |arrears: &Arrears| arrears.unsent.union(&arrears.sent);
        self.arrears.iter().map(|(&partition, arrears)| (partition, unswept(arrears))).collect()
    }

    pub fn has_arrears(&self) -> bool {
        !self.arrears.is_empty()
    }

    /// Whether a partition is back, and needs a round to be sent what it has missed.
    pub fn has_arrears_to_send(&self) -> bool {
        self.arrears.values().any(|arrears| !arrears.is_excused)
    }
}

impl PartitionState {
    pub(super) fn condemn(&mut self) {
        if self.protocol.reclaim.is_in_round() {
            return;
        }
        let slots: Arc<[_]> = self.index.read().graph.tombstones().take(MAX_ROUND_SLOTS).collect();
        let epoch = {
            let graph = &mut self.index.write().graph;
            graph.epoch += 1;
            graph.epoch
        };
        let mut unanswered = BTreeSet::new();
        for partition in BTreeSet::from_iter(self.partitions().iter().copied()) {
            let slots = match self.protocol.reclaim.arrears.get_mut(&partition) {
                Some(arrears) if arrears.is_excused => {
                    arrears.unsent.add(&slots);
                    continue;
                }
                Some(arrears) => arrears.send_with(&slots),
                None => slots.clone(),
            };
            unanswered.insert(partition);
            self.enqueue(partition, OutboxMessage::Condemn { epoch, slots });
        }
        self.protocol.reclaim.round = Some(ReclaimRound { slots, unanswered, freed: 0 });
        if self.protocol.reclaim.has_arrears() {
            self.revoke_edges();
        }
    }

    pub(super) fn excuse(&mut self, partition: PartitionId) {
        let Reclaim { round, arrears, .. } = &mut self.protocol.reclaim;
        if let Some(round) = round
            && round.unanswered.remove(&partition)
        {
            let arrears = arrears.entry(partition).or_default();
            arrears.is_excused = true;
            arrears.sent.add(&round.slots);
            self.revoke_edges();
        }
    }

    /// Shows the walks the arrears as they are now.
    fn revoke_edges(&mut self) {
        self.index.open_gate();
        let revoked = self.protocol.reclaim.revoked_edges();
        self.index.write().revoked = revoked;
    }

    pub(super) fn pack(&mut self, slab: Address) {
        self.index.write().graph.pack(SlabId::of(slab).0);
    }

    pub(super) fn begin_sweep(&mut self, owner: PartitionId, epoch: u64, slots: &[Address]) {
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
        self.protocol.reclaim.sweeps.insert(owner, Sweep { slots, until });
    }

    pub(super) fn sweep(&mut self, slabs: u32) {
        for _ in 0..slabs {
            if !self.protocol.reclaim.is_sweeping() {
                return;
            }
            self.index.open_gate();
            self.sweep_next_slab();
            let Reclaim { sweeps, epochs, cursor, .. } = &mut self.protocol.reclaim;
            for (owner, _) in sweeps.extract_if(.., |_, sweep| sweep.until <= *cursor) {
                let swept = OutboxMessage::Swept { epoch: epochs[&owner] };
                self.protocol.mailboxes.outbox(owner).enqueue(swept);
            }
        }
    }

    fn sweep_next_slab(&mut self) {
        let SweepCursor { lap, cell, slab: number } = self.protocol.reclaim.cursor;
        let index = self.index.read();
        let next = index.graph.all_slabs().find(|slab| slab.id() >= SlabId { cell, number });
        let Some(slab) = next else {
            self.protocol.reclaim.cursor = SweepCursor { lap: lap + 1, ..SweepCursor::default() };
            return;
        };
        let edge_refs = slab.edges_to(|target| self.condemned_on(target));
        let SlabId { cell, number } = slab.id();
        drop(index);
        self.protocol.reclaim.cursor = SweepCursor { lap, cell, slab: number + 1 };
        self.remove_edges(&edge_refs);
    }

    pub(super) fn remove_edges(&mut self, edge_refs: &[EdgeRef]) {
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

    pub(super) fn is_condemned(&self, address: Address) -> bool {
        self.condemned_on(SlabId::of(address).0).contains(&address)
    }

    fn condemned_on(&self, slab: SlabId) -> &[Address] {
        let sweep = self.protocol.reclaim.sweeps.get(&self.owner(slab.cell));
        let slots = sweep.map_or(&[][..], |sweep| &sweep.slots);
        let slots = &slots[slots.partition_point(|&slot| SlabId::of(slot).0 < slab)..];
        &slots[..slots.iter().take_while(|&&slot| SlabId::of(slot).0 == slab).count()]
    }

    pub(super) fn count_swept(&mut self, by: PartitionId, epoch: u64) {
        let arrears = &mut self.protocol.reclaim.arrears;
        if let Some(Arrears { unsent, is_excused, .. }) = arrears.remove(&by) {
            if unsent != SlotSet::default() {
                arrears.insert(by, Arrears { unsent, ..Arrears::default() });
            }
            self.revoke_edges();
            if is_excused {
                return;
            }
        }
        assert_eq!(epoch, self.index.read().graph.epoch, "a round ends before the next begins");
        if let Some(round) = &mut self.protocol.reclaim.round {
            round.unanswered.remove(&by);
        }
    }

    pub(super) fn free(&mut self) {
        let under_way = &mut self.protocol.reclaim.round;
        let Some(round) = under_way.as_mut().filter(|round| round.unanswered.is_empty()) else {
            return;
        };
        let left = &round.slots[round.freed..];
        let slots = &left[..left.len().min(SLOTS_FREED_AT_ONCE)];
        for in_cell in slots.chunk_by(|a, b| a.cell == b.cell) {
            let graph = &mut self.index.write().graph;
            in_cell.iter().for_each(|&slot| graph.free(slot));
            graph.release_if_empty(in_cell[0].cell);
        }
        self.protocol.totals.edits += slots.len() as u64;
        round.freed += slots.len();
        under_way.take_if(|round| round.freed == round.slots.len());
    }
}
