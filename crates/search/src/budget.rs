//! What a search has spent, and what it can still afford.
//!
//! Work is counted in *steps*: the expansion of one vertex, or whatever else takes as long. A search
//! that has done little work is cheap to make safer, so it aims well past its target. One that has
//! done much gives that margin up, which is its *thrift*. Only the clock can make it stop short of
//! its target, and the reply is then partial. See journal/bug-W3-deadline.md.

use std::time::Duration;

use crate::baton::{Baton, Purpose};
use crate::effort::FEWEST_JUDGED;

/// [`Thrift::of_search`] rises from 0 to 1 between these amounts of work. An ordinary search does
/// a quarter of the first.
const SEARCH_STEPS: (f32, f32) = (400.0, 2000.0);
/// The same for [`Thrift::of_walk`].
const WALK_STEPS: (f32, f32) = (1500.0, 5000.0);
/// A search is in a hurry once this share of its deadline has gone. Its work then counts this many
/// times towards its thrift. Time alone gives no thrift, because a search that has only waited has
/// seen too little to do without its margin.
const HURRY_AFTER: f32 = 0.3;
const HURRY_FACTOR: f32 = 2.0;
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
/// How many steps a read counts for.
const STEPS_PER_READ: f32 = 4.0;

/// A walk's work is expected to grow by the excess of its misses raised to this power, and by at
/// most this many times itself. One that has done less than `YOUNG` often ends soon, whatever its
/// estimate, so it is expected to double its work at most.
const EXCESS_POWER: f32 = 0.7;
const MOST_TIMES_MORE: f32 = 4.0;
const YOUNG: f32 = 200.0;
/// The estimate alone foretells no more steps than these, or than the search has taken, since by then
/// thrift has lowered it. Beyond that it takes a yield, which foretells this many times its share
/// of the work so far.
const FORESEEN_STEPS: f32 = 1500.0;
const WORK_PER_YIELD: f32 = 9.0;

/// How far a search has given up each of its margins, from 0 to 1.
#[derive(Clone, Copy, Default)]
pub(crate) struct Thrift {
    /// Rises with the whole search's work. It removes the margins for data that the model does not
    /// know, and for a search for very few results.
    pub of_search: f32,
    /// Rises with one walk's work. The longer a walk has found nothing new, the more that counts
    /// against the model's word.
    pub of_walk: f32,
    /// A costly search that is late lets its walk use the whole allowance, and not just a part.
    /// One for only a few results does not, since its misses are whole replies.
    pub lateness: f32,
}

/// How many slots are scanned in the time of one step. Much of a step is a fixed wait for memory,
/// which is worth fewer slots when codes are long.
pub(crate) fn slots_per_step(dim: usize) -> f32 {
    40.0 + 20_000.0 / (dim + 32) as f32
}

/// About how many more steps a walk will take, if its search has `walked` so many and it expects
/// `excess` times the misses that it is allowed.
pub(crate) fn work_to_come(walked: f32, excess: f32, recent_yield: f32) -> f32 {
    let most_times = if walked < YOUNG { 1.0 } else { MOST_TIMES_MORE };
    let by_estimate = walked * (excess.powf(EXCESS_POWER) - 1.0).min(most_times);
    let by_yield = walked * (WORK_PER_YIELD * recent_yield).max(1.0);
    by_estimate.min(by_yield.max(FORESEEN_STEPS))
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
        ((self.walked() - SEARCH_STEPS.0) / STEPS_PER_BACKLOG) as u32
    }

    /// How long so many steps take on a slow machine. That is about twice the usual time.
    pub fn time_for(&self, steps: f32) -> Duration {
        Duration::from_nanos((steps * (4000.0 + 5.0 * self.query.vector.len() as f32)) as u64)
    }

    /// The search's thrift, when its present holder has done `work`. A search that was told how
    /// hard to try has none, and one with a higher target keeps its margin for longer.
    pub fn thrift(&self, work: f32, time_left: Duration) -> Thrift {
        if !self.is_for_client() || self.progress.walk.effort.is_fixed {
            return Thrift::default();
        }
        let has_used = |share: f32| time_left < self.deadline().mul_f32(1.0 - share);
        let hurry = if has_used(HURRY_AFTER) { HURRY_FACTOR } else { 1.0 };
        let rise = |work: f32, (least, most): (f32, f32)| {
            let work = work * hurry * self.progress.walk.effort.leniency();
            ((work / least).max(1.0).ln() / (most / least).ln()).min(1.0)
        };
        let of_search = rise(self.walked(), SEARCH_STEPS);
        let lateness =
            if has_used(LATE_AFTER) && self.query.k >= FEWEST_JUDGED { of_search } else { 0.0 };
        Thrift { of_search, of_walk: rise(work, WALK_STEPS), lateness }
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
        let spent = self.time_for(self.walked() + STEPS_PER_READ * reads);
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
        self.is_costly() || self.query.purpose == Purpose::Hits && self.has_begun() && is_late
    }

    /// The part of the reserve that is kept back from reading too.
    pub fn reply_reserve(&self) -> Duration {
        self.reserve().mul_f32(REPLY_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::effort::Effort;
    use crate::request::EngineRequest;

    #[test]
    fn a_late_search_for_one_result_gets_no_more_of_the_allowance() {
        let deadline = Duration::from_millis(50);
        let lateness = |k| {
            let request = EngineRequest::new(Default::default(), vec![0.0], k, deadline);
            let effort = Effort::for_hits(&request, 0.95);
            let mut baton = Baton::default();
            (baton.query.k, baton.query.lifetime) = (k, deadline * 9 / 8);
            baton.progress.walk.effort = effort;
            baton.progress.results.trace.steps = 2000;
            baton.thrift(2000.0, deadline / 4).lateness
        };
        assert_eq!([lateness(1), lateness(10)], [0.0, 1.0]);
    }
}
