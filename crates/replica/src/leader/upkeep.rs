//! When a leader reclaims slots.
//!
//! That costs a pass over the whole partition, so it is paced by how much has been deleted: its cost
//! per write is then the same at any size and any rate. A slow timer mops up after the last write.

use std::f64::consts::GOLDEN_RATIO;
use std::time::Duration;

use trellis_types::Moment;

use super::Proposals;
use crate::context::{Context, ROUND};
use crate::state::{Command, State};

/// A round begins when this share of the vertices are tombstones, and a sweep takes no longer than
/// it takes to delete that share again.
const RECLAIM_SHARE: f64 = 0.02;
const MIN_ROUND_SLOTS: f64 = 8.0;
/// With no deletes to pace it, a sweep still passes this many shelves a second.
const IDLE_SHELVES_PER_SECOND: f64 = 5.0;
/// Sweeping one shelf takes a fraction of a millisecond, on the thread that applies writes.
const MAX_SHELVES_PER_ENTRY: f64 = 12.0;
/// What is too little to be worth a pass is done anyway after this long.
const MOP_UP_AFTER: Duration = Duration::from_secs(120);
/// How long one request to hurry lasts.
const HURRY: Duration = Duration::from_secs(1);

pub(super) struct Upkeep {
    visit: Moment,
    hurry_until: Moment,
    last_round: Moment,
    /// How many shelves may be swept, and the count of deletes when that was reckoned.
    sweep_credit: f64,
    credited_deletes: u64,
}

impl Upkeep {
    pub fn new(state: &State, now: Moment) -> Self {
        Self {
            visit: Moment::ZERO,
            hurry_until: Moment::ZERO,
            last_round: now,
            sweep_credit: 0.0,
            credited_deletes: state.ledger.totals.deletes,
        }
    }

    /// Does everything now, however little it is, because `check` is waiting.
    pub fn hurry(&mut self, now: Moment) {
        self.hurry_until = now + HURRY;
    }

    pub fn is_hurried(&self, now: Moment) -> bool {
        now < self.hurry_until
    }

    pub fn poll(&mut self, cx: &mut Context, state: &State, proposals: &mut Proposals) {
        let hurried = self.is_hurried(cx.now);
        if hurried && proposals.is_idle() {
            self.reclaim_now(state, proposals);
        }
        if cx.is_new_round(&mut self.visit) && !hurried && !proposals.is_backed_up() {
            self.reclaim_in_time(cx, state, proposals);
        }
    }

    fn reclaim_now(&mut self, state: &State, proposals: &mut Proposals) {
        let reclaim = &state.ledger.reclaim;
        if !reclaim.is_in_round() && state.index.read().graph.counts().tombstones > 0 {
            proposals.push(Command::Condemn);
        }
        if reclaim.is_freeing() {
            proposals.push(Command::Free);
        }
        if reclaim.is_sweeping() {
            proposals.push(Command::Sweep { shelves: MAX_SHELVES_PER_ENTRY as u32 });
        }
    }

    fn reclaim_in_time(&mut self, cx: &Context, state: &State, proposals: &mut Proposals) {
        let graph = &state.index.read().graph;
        let reclaim = &state.ledger.reclaim;
        let counts = graph.counts();
        let round_slots = (RECLAIM_SHARE * counts.live() as f64).max(MIN_ROUND_SLOTS);
        // Each round sends letters to every partition, so they must not all begin at once.
        let stagger = 0.75 + (f64::from(state.partition.0) * GOLDEN_RATIO).fract() / 2.0;
        let mop_up_at = self.last_round + MOP_UP_AFTER.mul_f64(stagger);
        let overdue = counts.tombstones > 0 && cx.now >= mop_up_at;
        if reclaim.is_in_round() {
            self.last_round = cx.now;
        } else if counts.tombstones as f64 >= stagger * round_slots || overdue {
            proposals.push_lazily(Command::Condemn, cx.now);
        }

        if reclaim.is_freeing() {
            proposals.push_lazily(Command::Free, cx.now);
        }

        let deletes = state.ledger.totals.deletes;
        let deleted = deletes - std::mem::replace(&mut self.credited_deletes, deletes);
        if !reclaim.is_sweeping() {
            self.sweep_credit = 0.0;
            return;
        }
        let for_deletes = graph.all_shelves().count() as f64 * deleted as f64 / round_slots;
        self.sweep_credit += for_deletes.max(IDLE_SHELVES_PER_SECOND * ROUND.as_secs_f64());
        let shelves = self.sweep_credit.min(MAX_SHELVES_PER_ENTRY).floor();
        if shelves >= 1.0 {
            self.sweep_credit -= shelves;
            proposals.push_lazily(Command::Sweep { shelves: shelves as u32 }, cx.now);
        }
    }
}
