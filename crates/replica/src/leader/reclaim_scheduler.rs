//! Decides when a leader reclaims the slots of tombstones.
//!
//! A sweep is a pass over the whole partition, which all rounds that are under way share. So it is
//! slow on purpose: one lap for each round's worth of deletes. Its cost per delete is then the same
//! at any rate. A partition whose tombstones pile up all the same tells those that it waits for, and
//! they sweep as fast as their budgets allow. So do all while any memory is full. What is left after
//! the last delete is mopped up with a sliver of the budget.

use std::collections::BTreeMap;
use std::f64::consts::GOLDEN_RATIO;
use std::time::Duration;

use trellis_graph::Slab;
use trellis_types::{Moment, PartitionId};

use super::LeaderTurn;
use crate::message::ReplicaMessage;
use crate::state::{MAX_ROUND_SLOTS, PartitionCommand, PartitionState};
use crate::upkeep::{Booking, Chore};

/// A round begins when tombstones amount to this share of the live vertices. A sweep is paced to
/// finish by the time that as many again have been deleted.
const RECLAIM_SHARE: f64 = 0.02;
const MIN_ROUND_SLOTS: f64 = 8.0;
/// A round is overdue once there are tombstones for this many. Even pacing leaves up to two and a half.
const OVERDUE_ROUNDS: f64 = 3.0;
/// Mopping up sweeps at most this many slabs in a round of the leader's, so that it shares its entries.
const MOPPED_SLABS_PER_ROUND: f64 = 0.5;
/// What sweeping costs for each slot, over three replicas.
const SWEEP_COST_PER_SLOT: Duration = Duration::from_nanos(500);
/// One command sweeps about this many slots, or one slab. It holds up writes meanwhile.
const SLOTS_PER_SWEEP: usize = 2048;
/// The most slabs that it sweeps, however small they are, or if `check` is waiting.
const MAX_SLABS_PER_SWEEP: usize = 12;
/// How many slots one command frees, and what that costs three replicas. It holds up searches.
const SLOTS_PER_FREE: u32 = 256;
const FREE_COST: Duration = Duration::from_micros(500);
/// A check has rounds begin however few the tombstones are, so each slot may be on another slab.
const SCATTERED_FREE_COST: Duration = Duration::from_millis(2);
/// Tombstones that are too few to begin a round are reclaimed anyway after about this long, plus a
/// time for each vertex, since larger partitions cost more to sweep.
const MOP_UP_AFTER: Duration = Duration::from_secs(120);
const MOP_UP_AFTER_PER_VERTEX: Duration = Duration::from_millis(1);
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
const PACK_EVERY_PER_SLAB: Duration = Duration::from_millis(3);
/// How long a call of `hurry` or `handle_overdue` stays in effect.
const HURRY: Duration = Duration::from_secs(1);

pub(super) struct ReclaimScheduler {
    visit: Moment,
    hurry_until: Moment,
    /// When the partition was last seen in a round, and when between two.
    last_round: Moment,
    last_rest: Moment,
    /// Until when another partition's round is overdue, and when to tell others that this one's is.
    overdue_until: Moment,
    remind_at: Moment,
    /// How many slabs the deletes so far call for. `credited_deletes` is the count of deletes when
    /// this was last topped up.
    sweep_credit: f64,
    credited_deletes: u64,
    /// How many slabs may be swept for the time that has passed.
    mop_up_credit: f64,
    /// How many slabs there were when they were last looked at for packing.
    slabs: usize,
    sweep_booking: Booking,
    mop_up_booking: Booking,
    free_booking: Booking,
    hurried_booking: Booking,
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
            last_rest: now,
            overdue_until: Moment::ZERO,
            remind_at: Moment::ZERO,
            sweep_credit: 0.0,
            mop_up_credit: 0.0,
            slabs: state.index.read().graph.all_slabs().count(),
            sweep_booking: Booking::default(),
            mop_up_booking: Booking::default(),
            free_booking: Booking::default(),
            hurried_booking: Booking::default(),
            credited_deletes: state.protocol.totals.deletes,
            pack_at: now,
            unable: BTreeMap::new(),
        }
    }

    /// Reclaims quickly for a while, however few tombstones there are, because `check` is
    /// waiting.
    pub fn hurry(&mut self, now: Moment) {
        self.hurry_until = now + HURRY;
    }

    pub fn is_hurried(&self, now: Moment) -> bool {
        now < self.hurry_until
    }

    pub fn handle_overdue(&mut self, now: Moment) {
        self.overdue_until = now + HURRY;
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let hurried = self.is_hurried(turn.cx.now);
        if hurried && turn.proposals.is_idle() {
            self.reclaim_now(turn);
        }
        let is_new_round = turn.cx.is_new_round(&mut self.visit);
        if turn.proposals.is_backed_up() {
            return;
        }
        if is_new_round {
            if !hurried {
                self.pace_rounds(turn);
            }
            self.excuse_lost_partitions(turn);
            self.pack(turn);
        }
        // Commands that shared an entry would be applied in one go.
        if !hurried && !turn.proposals.has(is_slice) {
            self.free(turn);
            self.sweep(turn);
        }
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
        self.slabs = graph.all_slabs().count();
        let slabs = graph.all_slabs().map(|slab| &**slab);
        match slabs.filter(is_worth).max_by_key(|slab| slab.spare_slots()) {
            Some(slab) => turn.propose_lazily(PartitionCommand::Pack(slab.id().address(0))),
            None => self.pack_at = now + PACK_EVERY + PACK_EVERY_PER_SLAB * self.slabs as u32,
        }
    }

    fn reclaim_now(&mut self, turn: &mut LeaderTurn) {
        let LeaderTurn { cx, state, proposals, .. } = turn;
        let reclaim = &state.protocol.reclaim;
        let has_tombstones = state.index.read().graph.counts().tombstones > 0;
        if !reclaim.is_in_round() && (has_tombstones || reclaim.has_arrears_to_send()) {
            proposals.push(PartitionCommand::BeginRound);
        }
        let (slice, cost) = if reclaim.is_freeing() {
            (PartitionCommand::FreeSlots(SLOTS_PER_FREE), SCATTERED_FREE_COST)
        } else if reclaim.is_sweeping() {
            let slots = MAX_SLABS_PER_SWEEP * self.slots_per_slab(state);
            let slabs = MAX_SLABS_PER_SWEEP as u32;
            (PartitionCommand::Sweep { slabs }, SWEEP_COST_PER_SLOT * slots as u32)
        } else {
            return;
        };
        if cx.may_do(&mut self.hurried_booking, Chore::Check, cost) {
            proposals.push(slice);
        }
    }

    fn slots_per_slab(&self, state: &PartitionState) -> usize {
        state.index.read().graph.counts().slots() / self.slabs.max(1) + 1
    }

    fn pace_rounds(&mut self, turn: &mut LeaderTurn) {
        let (state, now) = (turn.state, turn.cx.now);
        let graph = &state.index.read().graph;
        let reclaim = &state.protocol.reclaim;
        let counts = graph.counts();
        let round_slots = (RECLAIM_SHARE * counts.live() as f64)
            .clamp(MIN_ROUND_SLOTS, 0.8 * MAX_ROUND_SLOTS as f64);
        // Partitions have staggered thresholds so that their rounds do not all begin at once, since
        // each round sends messages to every partition.
        let stagger = 0.75 + (f64::from(state.partition.0) * GOLDEN_RATIO).fract() / 2.0;
        let mop_up_after = match turn.cx.topology.has_memory(state.partition) {
            Ok(()) => MOP_UP_AFTER + MOP_UP_AFTER_PER_VERTEX * counts.live() as u32,
            Err(_) => MOP_UP_WHEN_FULL_AFTER,
        };
        let round_period = turn.cx.erase_within.round_period();
        let mop_up_at = self.last_round + mop_up_after.mul_f64(stagger).min(round_period);
        let mops_up = counts.tombstones > 0 && now >= mop_up_at || reclaim.has_arrears_to_send();
        if reclaim.is_in_round() {
            self.last_round = now;
            if counts.tombstones as f64 >= OVERDUE_ROUNDS * round_slots
                || now >= self.last_rest + round_period
            {
                self.remind(turn);
            }
        } else {
            self.last_rest = now;
            if counts.tombstones as f64 >= stagger * round_slots || mops_up {
                turn.propose_lazily(PartitionCommand::BeginRound);
            }
        }

        let deletes = state.protocol.totals.deletes;
        let deleted = deletes - std::mem::replace(&mut self.credited_deletes, deletes);
        if !reclaim.is_sweeping() {
            (self.sweep_credit, self.mop_up_credit) = (0.0, 0.0);
            return;
        }
        self.sweep_credit += self.slabs as f64 * deleted as f64 / round_slots;
        self.mop_up_credit = (self.mop_up_credit + MOPPED_SLABS_PER_ROUND).min(1.0);
        if turn.cx.topology.is_any_memory_full() {
            self.handle_overdue(now);
        }
    }

    /// Tells the partitions that the round waits for that it is overdue.
    fn remind(&mut self, turn: &mut LeaderTurn) {
        if turn.cx.now >= self.remind_at {
            self.remind_at = turn.cx.now + HURRY;
            for partition in turn.state.protocol.reclaim.unanswered() {
                if let Some(leader) = turn.cx.topology.leader(partition) {
                    turn.cx.send(leader, ReplicaMessage::Overdue { partition });
                }
            }
        }
    }

    fn free(&mut self, turn: &mut LeaderTurn) {
        if turn.state.protocol.reclaim.is_freeing()
            && turn.cx.may_do(&mut self.free_booking, Chore::Sweep, FREE_COST)
        {
            turn.propose_lazily(PartitionCommand::FreeSlots(SLOTS_PER_FREE));
        }
    }

    fn sweep(&mut self, turn: &mut LeaderTurn) {
        let is_overdue = turn.cx.now < self.overdue_until;
        let slab_slots = self.slots_per_slab(turn.state);
        let (chore, booking, wanted) = match self.sweep_credit as usize {
            _ if !turn.state.protocol.reclaim.is_sweeping() => return,
            _ if is_overdue => (Chore::Sweep, &mut self.sweep_booking, usize::MAX),
            0 if self.mop_up_credit < 1.0 => return,
            0 => (Chore::MopUp, &mut self.mop_up_booking, 1),
            credit => (Chore::Sweep, &mut self.sweep_booking, credit),
        };
        let slabs = (SLOTS_PER_SWEEP / slab_slots).clamp(1, MAX_SLABS_PER_SWEEP).min(wanted);
        if turn.cx.may_do(booking, chore, SWEEP_COST_PER_SLOT * (slabs * slab_slots) as u32) {
            self.sweep_credit = (self.sweep_credit - slabs as f64).max(0.0);
            self.mop_up_credit = 0.0;
            turn.proposals.push_sweep(slabs as u32, turn.cx.now);
        }
    }
}

fn is_slice(command: &PartitionCommand) -> bool {
    matches!(command, PartitionCommand::Sweep { .. } | PartitionCommand::FreeSlots(_))
}
