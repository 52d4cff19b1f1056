//! When a leader reclaims slots and looks for strays.
//!
//! Each costs a pass over the whole partition, so each is paced by how much has changed: its cost
//! per write is then the same at any size and any rate. A slow timer mops up after the last write.

use std::time::Duration;

use trellis_graph::Adoption;
use trellis_types::Moment;

use super::Proposals;
use crate::Output;
use crate::context::Context;
use crate::job::{Job, Work};
use crate::state::{Command, State};

/// A round begins when this share of the vertices are tombstones, and a sweep takes no longer than
/// it takes to delete that share again.
const RECLAIM_SHARE: f64 = 0.02;
const MIN_ROUND_SLOTS: f64 = 8.0;
/// With no deletes to pace it, a sweep still passes this many shelves a second.
const IDLE_SHELVES_PER_SECOND: f64 = 5.0;
/// Sweeping one shelf takes a fraction of a millisecond, on the thread that applies writes.
const MAX_SHELVES_PER_ENTRY: f64 = 12.0;
/// Strays are looked for after this many edits for each live vertex. An insert makes about thirty.
const EDITS_PER_SURVEY: u64 = 2;
const MAX_ADOPTIONS_PER_COMMAND: usize = 256;
/// What is too little to be worth a pass is done anyway after this long.
const MOP_UP_AFTER: Duration = Duration::from_secs(120);
const INTERVAL: Duration = Duration::from_millis(100);
/// How long one request to hurry lasts.
const HURRY: Duration = Duration::from_secs(1);

pub(super) struct Upkeep {
    next_visit: Moment,
    hurry_until: Moment,
    last_round: Moment,
    /// How many shelves may be swept, and the count of deletes when that was reckoned.
    sweep_credit: f64,
    credited_deletes: u64,
    survey: Survey,
}

/// The last search for strays.
struct Survey {
    at: Moment,
    /// The count of edits that it saw.
    edits: u64,
    running: bool,
    found_none: bool,
}

impl Upkeep {
    pub fn new(state: &State, now: Moment) -> Self {
        let totals = state.ledger.totals;
        Self {
            next_visit: now,
            hurry_until: Moment::ZERO,
            last_round: now,
            sweep_credit: 0.0,
            credited_deletes: totals.deletes,
            survey: Survey { at: now, edits: totals.edits, running: false, found_none: false },
        }
    }

    /// Does everything now, however little it is, because `check` is waiting.
    pub fn hurry(&mut self, now: Moment) {
        self.hurry_until = now + HURRY;
    }

    pub fn has_no_strays(&self, state: &State) -> bool {
        self.survey.found_none && self.survey.edits == state.ledger.totals.edits
    }

    pub fn handle_strays(&mut self, cx: &Context, proposals: &mut Proposals, plan: &[Adoption]) {
        self.survey.running = false;
        self.survey.found_none = plan.is_empty();
        for adoptions in plan.chunks(MAX_ADOPTIONS_PER_COMMAND) {
            proposals.push_lazily(Command::Adopt(adoptions.to_vec()), cx.now);
        }
    }

    pub fn poll(&mut self, cx: &mut Context, state: &State, proposals: &mut Proposals, reign: u64) {
        let hurried = cx.now < self.hurry_until;
        if hurried && proposals.is_idle() {
            self.reclaim_now(state, proposals);
            if proposals.is_idle() && state.is_at_rest() {
                self.look_for_strays(cx, state, reign);
            }
        }
        if !cx.due(self.next_visit) {
            return;
        }
        self.next_visit = cx.now + INTERVAL;
        cx.due(self.next_visit);
        if !hurried && !proposals.is_backed_up() {
            self.reclaim_in_time(cx, state, proposals);
        }
        let edits = state.ledger.totals.edits - self.survey.edits;
        let live = state.index.read().graph.counts().live() as u64;
        if edits > EDITS_PER_SURVEY * live || edits > 0 && cx.now >= self.survey.at + MOP_UP_AFTER {
            self.look_for_strays(cx, state, reign);
        }
    }

    fn reclaim_now(&mut self, state: &State, proposals: &mut Proposals) {
        let reclaim = &state.ledger.reclaim;
        if !reclaim.is_in_round() && state.index.read().graph.counts().tombstones > 0 {
            proposals.push(Command::Condemn);
        }
        if reclaim.is_sweeping() {
            proposals.push(Command::Sweep { shelves: MAX_SHELVES_PER_ENTRY as u32 });
        }
    }

    fn reclaim_in_time(&mut self, cx: &Context, state: &State, proposals: &mut Proposals) {
        let (graph, reclaim) = (&state.index.read().graph, &state.ledger.reclaim);
        let counts = graph.counts();
        let round_slots = (RECLAIM_SHARE * counts.live() as f64).max(MIN_ROUND_SLOTS);
        let overdue = counts.tombstones > 0 && cx.now >= self.last_round + MOP_UP_AFTER;
        if reclaim.is_in_round() {
            self.last_round = cx.now;
        } else if counts.tombstones as f64 >= round_slots || overdue {
            proposals.push_lazily(Command::Condemn, cx.now);
        }

        let deletes = state.ledger.totals.deletes;
        let deleted = deletes - std::mem::replace(&mut self.credited_deletes, deletes);
        if !reclaim.is_sweeping() {
            return self.sweep_credit = 0.0;
        }
        let for_deletes = graph.all_shelves().count() as f64 * deleted as f64 / round_slots;
        self.sweep_credit += for_deletes.max(IDLE_SHELVES_PER_SECOND * INTERVAL.as_secs_f64());
        let shelves = self.sweep_credit.min(MAX_SHELVES_PER_ENTRY).floor();
        if shelves >= 1.0 {
            self.sweep_credit -= shelves;
            proposals.push_lazily(Command::Sweep { shelves: shelves as u32 }, cx.now);
        }
    }

    fn look_for_strays(&mut self, cx: &mut Context, state: &State, reign: u64) {
        if self.survey.running || self.has_no_strays(state) {
            return;
        }
        let edits = state.ledger.totals.edits;
        self.survey = Survey { at: cx.now, edits, running: true, found_none: false };
        let work = Work::FindStrays { reign, graph: state.index.read().graph.clone() };
        cx.output(Output::Job(Job::new(state.partition, work)));
    }
}
