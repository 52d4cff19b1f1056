//! Reclaiming the slots of deleted vertices, so that no edge ever points at a reused one.
//!
//! A partition reclaims in rounds. It condemns its tombstones, raises its epoch, and tells every
//! partition, itself included (`Reclaiming`). From then on, each of those admits an edge into that
//! partition only if its target was seen alive in the new epoch. Each answers with the cells that it
//! has edges into (`RefersTo`), and is sent the condemned slots of just those (`Condemn`). It sweeps its
//! slabs once, to remove its edges to them, and answers with `Swept`. After the last answer the slots
//! are freed, a few at a time. One cursor serves all sweeps, so a pass costs the same however many
//! partitions are waiting for it.
//!
//! A partition that has long been unable to answer is *excused*, since tombstones would otherwise
//! fill the memory. Rounds go on without it, and record the slots that it has missed as its
//! *arrears*. Once it answers, those are added to its next `Condemn`s. Until it has swept them, its
//! edges to them are *revoked*: every replica that frees such a slot first tells its walks that no
//! edge of that partition leads there. That needs no message, so it holds whoever is up.

mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_graph::{Graph, SlabId};
use trellis_store::{RevokedEdges, SlotSet};
use trellis_types::format::Since;
use trellis_types::{Address, CellId, PartitionId};

pub(super) use self::sweep::SweptSlab;
use self::sweep::{Sweep, SweepCursor};
use super::{OutboxMessage, PartitionState};

/// The most slots in one round, which bounds the size of a `Condemn` message.
pub(crate) const MAX_ROUND_SLOTS: usize = 1 << 15;
/// A round asks only so many partitions at a time that their `Condemn`s have at most this many slots.
/// Otherwise the answers would come together, and making the messages would hold up writes.
const MAX_ASKED_SLOTS: usize = 4 * MAX_ROUND_SLOTS;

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
    /// Those of the `unanswered` that have yet to be asked which cells they refer to, and those that
    /// have yet to say.
    #[serde(with = "Since::<7>")]
    unasked: BTreeSet<PartitionId>,
    #[serde(with = "Since::<7>")]
    asked: BTreeSet<PartitionId>,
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
    /// Unless it `asks` first, every partition is sent every slot, as in the logs of formats 3 to 6.
    pub(super) fn begin_round(&mut self, asks: bool) {
        if self.protocol.reclaim.is_in_round() {
            return;
        }
        let slots: Arc<[_]> = self.index.read().graph.tombstones().take(MAX_ROUND_SLOTS).collect();
        let epoch = {
            let graph = &mut self.index.write().graph;
            graph.epoch += 1;
            graph.epoch
        };
        let (mut unanswered, mut unasked) = (BTreeSet::new(), BTreeSet::new());
        for partition in BTreeSet::from_iter(self.partitions().iter().copied()) {
            let slots = match self.protocol.reclaim.arrears.get_mut(&partition) {
                Some(arrears) if arrears.is_excused => {
                    arrears.unsent.add(&slots);
                    continue;
                }
                Some(arrears) => Some(arrears.send_with(&slots)),
                None => (!asks).then(|| slots.clone()),
            };
            unanswered.insert(partition);
            match slots {
                Some(slots) => self.enqueue(partition, OutboxMessage::Condemn { epoch, slots }),
                None => _ = unasked.insert(partition),
            }
        }
        let round = ReclaimRound { slots, unanswered, freed: 0, unasked, asked: BTreeSet::new() };
        self.protocol.reclaim.round = Some(round);
        self.ask_more();
        if self.protocol.reclaim.has_arrears() {
            self.revoke_edges();
        }
    }

    fn ask_more(&mut self) {
        while let Some(round) = &self.protocol.reclaim.round
            && round.asked.len() * round.slots.len() < MAX_ASKED_SLOTS
            && let Some(&next) = round.unasked.first()
        {
            self.ask(next);
        }
    }

    /// Asks a partition which cells it refers to, if the round has yet to do so.
    fn ask(&mut self, partition: PartitionId) {
        if let Some(round) = &mut self.protocol.reclaim.round
            && round.unasked.remove(&partition)
        {
            round.asked.insert(partition);
            let by_cell = round.slots.chunk_by(|a, b| a.cell == b.cell);
            let cells = by_cell.map(|slots| slots[0].cell).collect();
            let epoch = self.index.read().graph.epoch;
            self.enqueue(partition, OutboxMessage::Reclaiming { epoch, cells });
        }
    }

    pub(super) fn excuse(&mut self, partition: PartitionId) {
        // Its answer will show that it is back.
        self.ask(partition);
        let Reclaim { round, arrears, .. } = &mut self.protocol.reclaim;
        if let Some(round) = round
            && round.unanswered.remove(&partition)
        {
            let arrears = arrears.entry(partition).or_default();
            arrears.is_excused = true;
            match round.asked.remove(&partition) {
                true => arrears.unsent.add(&round.slots),
                false => arrears.sent.add(&round.slots),
            }
            self.ask_more();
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

    /// Sends a partition the round's slots in the `cells` that it refers to, which are ascending.
    pub(super) fn condemn_in(&mut self, by: PartitionId, epoch: u64, cells: &[CellId]) {
        self.index.open_gate();
        let mut slots = Vec::new();
        // One that was excused meanwhile is sent the slots with its arrears.
        if let Some(round) = &mut self.protocol.reclaim.round
            && round.asked.remove(&by)
        {
            let by_cell = round.slots.chunk_by(|a, b| a.cell == b.cell);
            slots.extend(by_cell.filter(|run| cells.binary_search(&run[0].cell).is_ok()).flatten());
        }
        match slots.is_empty() {
            true => self.count_swept(by, epoch),
            false => self.enqueue(by, OutboxMessage::Condemn { epoch, slots: slots.into() }),
        }
        self.ask_more();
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

    pub(super) fn free(&mut self, most: u32, free: fn(&mut Graph, Address)) {
        let under_way = &mut self.protocol.reclaim.round;
        let Some(round) = under_way.as_mut().filter(|round| round.unanswered.is_empty()) else {
            return;
        };
        let left = &round.slots[round.freed..];
        let slots = &left[..left.len().min(most as usize)];
        for in_cell in slots.chunk_by(|a, b| a.cell == b.cell) {
            let graph = &mut self.index.write().graph;
            in_cell.iter().for_each(|&slot| free(graph, slot));
            graph.release_if_empty(in_cell[0].cell);
        }
        self.protocol.totals.edits += slots.len() as u64;
        round.freed += slots.len();
        under_way.take_if(|round| round.freed == round.slots.len());
    }
}
