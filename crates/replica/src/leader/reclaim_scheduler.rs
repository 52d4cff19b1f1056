//! Decides when a leader reclaims the slots of tombstones.
//!
//! Reclaiming costs a pass over the whole partition, so it is paced by how much has been deleted.
//! Its cost per write is then the same at any size and any rate. A slow timer reclaims what is left
//! after the last write. While memory is full, all of it goes as fast as it can without stalling
//! writes.

use std::collections::BTreeMap;
use std::f64::consts::GOLDEN_RATIO;
use std::time::Duration;

use trellis_graph::Slab;
use trellis_types::{Moment, PartitionId};

use super::{LeaderTurn, Proposals};
use crate::context::ROUND;
use crate::state::{PartitionCommand, PartitionState};

/// A round begins when tombstones amount to this share of the live vertices. A sweep is paced to
/// finish by the time that as many again have been deleted.
const RECLAIM_SHARE: f64 = 0.02;
const MIN_ROUND_SLOTS: f64 = 8.0;
/// With no deletes to pace it, a sweep still passes this many slabs a second.
const IDLE_SLABS_PER_SECOND: f64 = 5.0;
/// The most slabs that one command sweeps. Each takes a fraction of a millisecond, on the thread
/// that applies writes.
const MAX_SLABS_PER_ENTRY: f64 = 12.0;
/// Tombstones that are too few to begin a round are reclaimed anyway after about this long.
const MOP_UP_AFTER: Duration = Duration::from_secs(120);
const MOP_UP_WHEN_FULL_AFTER: Duration = Duration::from_secs(1);
/// A round stops waiting for a partition that has been unable to commit for this long.
const EXCUSE_AFTER: Duration = Duration::from_secs(30);
/// A slab is packed once its free slots take this share of its memory. Steady churn frees fewer,
/// and soon reuses them, while a packed slab is a little slower to search.
const PACK_SHARE: f64 = 0.25;
const PACK_SHARE_WHEN_FULL: f64 = 0.01;
const MIN_PACKED_SLOTS: usize = 8;
/// How often a partition looks for slabs to pack, unless it found one the last time.
const PACK_EVERY: Duration = Duration::from_millis(500);
/// How long a call of `hurry` stays in effect.
const HURRY: Duration = Duration::from_secs(1);

pub(super) struct ReclaimScheduler {
    visit: Moment,
    hurry_until: Moment,
    last_round: Moment,
    /// How many slabs may be swept now. `credited_deletes` is the count of deletes when this was
    /// last topped up.
    sweep_credit: f64,
    credited_deletes: u64,
    pack_at: Moment,
    /// The partitions that the round waits for and that cannot commit, and since when.
    unable: BTreeMap<PartitionId, Moment>,
}

impl ReclaimScheduler {
    pub fn new(state: &PartitionState, now: Moment) -> Self {
        Self {
            visit: Moment::ZERO,
            hurry_until: Moment::ZERO,
            last_round: now,
            sweep_credit: 0.0,
            credited_deletes: state.protocol.totals.deletes,
            pack_at: now,
            unable: BTreeMap::new(),
        }
    }

    /// Reclaims at full speed for a while, however few tombstones there are, because `check` is
    /// waiting.
    pub fn hurry(&mut self, now: Moment) {
        self.hurry_until = now + HURRY;
    }

    pub fn is_hurried(&self, now: Moment) -> bool {
        now < self.hurry_until
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let hurried = self.is_hurried(turn.cx.now);
        if hurried && turn.proposals.is_idle() {
            self.reclaim_now(turn.state, turn.proposals);
        }
        if !turn.cx.is_new_round(&mut self.visit) || turn.proposals.is_backed_up() {
            return;
        }
        if !hurried {
            self.reclaim_in_time(turn);
        }
        self.excuse_lost_partitions(turn);
        self.pack(turn);
    }

    fn excuse_lost_partitions(&mut self, turn: &mut LeaderTurn) {
        let (state, now) = (turn.state, turn.cx.now);
        let others = state.protocol.reclaim.unanswered().filter(|&other| other != state.partition);
        let unable = others.filter(|&other| turn.cx.topology.writable(other).is_err());
        let since = |other| (other, self.unable.get(&other).copied().unwrap_or(now));
        self.unable = unable.map(since).collect();
        for (other, _) in self.unable.extract_if(.., |_, since| now - *since >= EXCUSE_AFTER) {
            turn.propose_lazily(PartitionCommand::Excuse(other));
        }
    }

    /// Packs the slab that would give back the most memory, if any is worth it.
    fn pack(&mut self, turn: &mut LeaderTurn) {
        let (state, now) = (turn.state, turn.cx.now);
        if now < self.pack_at {
            return;
        }
        let is_full = turn.cx.topology.has_memory(state.partition).is_err();
        let share = if is_full { PACK_SHARE_WHEN_FULL } else { PACK_SHARE };
        let is_worth = |slab: &&Slab| {
            let (spare, counts) = (slab.spare_slots(), slab.counts());
            let stored = spare + counts.live() + counts.tombstones;
            spare >= MIN_PACKED_SLOTS && spare as f64 >= share * stored as f64
        };
        let graph = &state.index.read().graph;
        let slabs = graph.all_slabs().map(|slab| &**slab);
        match slabs.filter(is_worth).max_by_key(|slab| slab.spare_slots()) {
            Some(slab) => turn.propose_lazily(PartitionCommand::Pack(slab.id().address(0))),
            None => self.pack_at = now + PACK_EVERY,
        }
    }

    fn reclaim_now(&mut self, state: &PartitionState, proposals: &mut Proposals) {
        let reclaim = &state.protocol.reclaim;
        let has_tombstones = state.index.read().graph.counts().tombstones > 0;
        if !reclaim.is_in_round() && (has_tombstones || reclaim.has_arrears_to_send()) {
            proposals.push(PartitionCommand::Condemn);
        }
        if reclaim.is_freeing() {
            proposals.push(PartitionCommand::Free);
        }
        if reclaim.is_sweeping() {
            proposals.push(PartitionCommand::Sweep { slabs: MAX_SLABS_PER_ENTRY as u32 });
        }
    }

    fn reclaim_in_time(&mut self, turn: &mut LeaderTurn) {
        let (state, now) = (turn.state, turn.cx.now);
        let graph = &state.index.read().graph;
        let reclaim = &state.protocol.reclaim;
        let counts = graph.counts();
        let round_slots = (RECLAIM_SHARE * counts.live() as f64).max(MIN_ROUND_SLOTS);
        // Partitions have staggered thresholds so that their rounds do not all begin at once, since
        // each round sends messages to every partition.
        let stagger = 0.75 + (f64::from(state.partition.0) * GOLDEN_RATIO).fract() / 2.0;
        let is_full = turn.cx.topology.has_memory(state.partition).is_err();
        let mop_up_after = if is_full { MOP_UP_WHEN_FULL_AFTER } else { MOP_UP_AFTER };
        let mop_up_at = self.last_round + mop_up_after.mul_f64(stagger);
        let overdue = counts.tombstones > 0 && now >= mop_up_at || reclaim.has_arrears_to_send();
        if reclaim.is_in_round() {
            self.last_round = now;
        } else if counts.tombstones as f64 >= stagger * round_slots || overdue {
            turn.propose_lazily(PartitionCommand::Condemn);
        }

        if reclaim.is_freeing() {
            turn.propose_lazily(PartitionCommand::Free);
        }

        let deletes = state.protocol.totals.deletes;
        let deleted = deletes - std::mem::replace(&mut self.credited_deletes, deletes);
        if !reclaim.is_sweeping() {
            self.sweep_credit = 0.0;
            return;
        }
        let for_deletes = graph.all_slabs().count() as f64 * deleted as f64 / round_slots;
        self.sweep_credit += for_deletes.max(IDLE_SLABS_PER_SECOND * ROUND.as_secs_f64());
        if turn.cx.topology.is_any_memory_full() {
            self.sweep_credit = self.sweep_credit.max(MAX_SLABS_PER_ENTRY);
        }
        let slabs = self.sweep_credit.min(MAX_SLABS_PER_ENTRY).floor();
        if slabs >= 1.0 {
            self.sweep_credit -= slabs;
            turn.propose_lazily(PartitionCommand::Sweep { slabs: slabs as u32 });
        }
    }
}
