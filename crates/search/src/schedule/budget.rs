//! What a search has spent, and what it can still afford.
//!
//! Work is counted in *steps*: the expansion of one vertex, or whatever else takes as long. Only the
//! clock can make a search stop short of its rules, and the reply is then partial.

use std::time::Duration;

use crate::baton::Baton;

/// A search that has done no more work than this counts as an ordinary one.
const ORDINARY_STEPS: f32 = 400.0;
/// A search is late once this share of its deadline has gone.
const LATE_AFTER: f32 = 0.45;
/// A costly search ends its walks when this share of its deadline is left, and its reads when this
/// share of that is left.
const RESERVE_SHARE: f32 = 0.2;
const REPLY_SHARE: f32 = 0.35;
/// It begins no visit with less than this share of the reserve. That is time for one slice.
const VISIT_SHARE: f32 = 0.7;
/// A search is *costly* once it keeps this much time for its reply. Timers are no finer.
const COSTLY_REPLY_RESERVE: Duration = Duration::from_millis(1);
/// In its thread's backlog, a costly search counts as one more for each so many steps.
const STEPS_PER_BACKLOG: f32 = 50.0;
/// A deadline is *tight* if it is no longer than this. A search with more time can wait for others.
const TIGHT_DEADLINE: Duration = Duration::from_millis(200);
/// A first slice is lengthened to at most this time on a slow machine, and this share of the time left.
const LONGEST_FIRST_SLICE: Duration = Duration::from_millis(5);
const FIRST_SLICE_SHARE: f32 = 0.125;
/// How many steps a read counts for.
const STEPS_PER_READ: f32 = 4.0;
/// How many steps a turn of putting a filter to payloads counts for.
const STEPS_PER_FILTER_TURN: f32 = 1000.0;

/// About how many edges a step follows.
pub(crate) const EDGES_PER_STEP: f32 = 24.0;

/// How many slots are scanned in the time of one step. Much of a step is a fixed wait for memory,
/// which is worth fewer slots when codes are long.
pub(crate) fn slots_per_step(dim: usize) -> f32 {
    40.0 + 20_000.0 / (dim + 32) as f32
}

impl Baton {
    /// The work of all of the search's walks so far.
    pub fn walked(&self) -> f32 {
        let trace = &self.progress.results.trace;
        trace.steps as f32 + trace.scanned as f32 / slots_per_step(self.query.vector.len())
    }

    /// How many more ordinary searches this one counts as, in the backlog of a thread on which its walk
    /// is suspended. It is likely to go on for as long as it has taken.
    pub fn extra_backlog(&self) -> u32 {
        ((self.walked() - ORDINARY_STEPS) / STEPS_PER_BACKLOG) as u32
    }

    /// How long so many steps take on a slow machine. That is about twice the usual time.
    pub fn time_for(&self, steps: f32) -> Duration {
        Duration::from_nanos((steps * (4000.0 + 5.0 * self.query.vector.len() as f32)) as u64)
    }

    /// How many steps a visit may take before it is first suspended, if that is more than a usual slice.
    /// Resuming costs about as much as an ordinary walk, and a search that climbs a few rungs outlasts a usual
    /// slice only a little. One that has asked for much work would be suspended anyway. See journal/seats.md.
    pub fn steps_in_first_slice(&self, time_left: Duration) -> f32 {
        let (query, effort) = (&self.query, &self.progress.walk.effort);
        if query.is_shadow || query.is_exact || query.filter.is_some() || effort.is_fixed {
            return 0.0;
        }
        let time = time_left.mul_f32(FIRST_SLICE_SHARE).min(LONGEST_FIRST_SLICE);
        time.div_duration_f32(self.time_for(1.0))
    }

    /// The time that a client's search keeps back from walking, to read its records and reply. It
    /// is in proportion to the work so far, so a cheap search that has merely waited is never cut
    /// short while it could still finish.
    pub fn reserve(&self) -> Duration {
        if !self.is_for_client() {
            return Duration::ZERO;
        }
        let trace = &self.progress.results.trace;
        let reads = trace.reads as f32 + trace.cache_hits as f32;
        let filtered = STEPS_PER_FILTER_TURN * self.visit.filter_turns as f32;
        let spent = self.time_for(self.walked() + STEPS_PER_READ * reads + filtered);
        spent.min(self.deadline().mul_f32(RESERVE_SHARE))
    }

    /// Whether a walk must end now. Its reserve is enough unless its thread is so slow, or so busy,
    /// that one more slice and the last would together take `time_to_go_on`.
    pub fn must_end_walk(&self, time_left: Duration, time_to_go_on: Duration) -> bool {
        time_left <= self.reserve().max(self.time_to_reply_after(time_to_go_on))
    }

    /// A client's search keeps back no more than half of its deadline, however slow its thread is.
    fn time_to_reply_after(&self, work: Duration) -> Duration {
        if !self.is_for_client() {
            return Duration::ZERO;
        }
        (work + self.reply_reserve()).min(self.deadline() / 2)
    }

    /// The time that must be left for another visit to be worth risking the hits so far. A visit
    /// that only resolves overwrites has a reserve of its own. A search that is partial already has
    /// less to gain, so it also wants time for one `turn` as slow as this thread's.
    pub fn reserve_before_visit(&self, turn: Duration) -> Duration {
        if self.progress.resolution.is_some() {
            return Duration::ZERO;
        }
        let usual = self.reserve().mul_f32(VISIT_SHARE);
        if self.progress.results.is_partial() {
            usual.max(self.time_to_reply_after(turn))
        } else {
            usual
        }
    }

    pub fn has_tight_deadline(&self) -> bool {
        self.is_for_client() && self.deadline() <= TIGHT_DEADLINE
    }

    pub fn is_costly(&self) -> bool {
        self.reply_reserve() >= COSTLY_REPLY_RESERVE
    }

    /// Whether the search may well lose its hits to a later holder that replies too late. That is so if
    /// it is costly, or has become late by waiting.
    pub fn has_hits_at_risk(&self) -> bool {
        let is_late = self.progress.time_left < self.deadline().mul_f32(1.0 - LATE_AFTER);
        self.is_costly() || self.has_begun() && is_late
    }

    /// The part of the reserve that is kept back from reading too.
    pub fn reply_reserve(&self) -> Duration {
        self.reserve().mul_f32(REPLY_SHARE)
    }
}
