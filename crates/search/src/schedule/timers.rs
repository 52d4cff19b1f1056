//! All of a search thread's timers, in one table. So none can be forgotten when the thread asks how
//! long it may sleep.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use trellis_types::Moment;

use crate::baton::message::SearchTicket;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Timer {
    /// The [visit](crate::schedule::scheduler) with this number has waited for long enough.
    Visit(u64),
    /// A search that this thread coordinates is overdue, or has reached its deadline.
    Search(SearchTicket),
    /// A round of probes is due, or the answers to one are.
    Leases,
}

#[derive(Default)]
pub(crate) struct Timers {
    by_time: BTreeSet<(Moment, Timer)>,
    times: FxHashMap<Timer, Moment>,
}

impl Timers {
    /// Starts a timer, or moves it.
    pub fn set(&mut self, timer: Timer, at: Moment) {
        if let Some(old) = self.times.insert(timer, at) {
            self.by_time.remove(&(old, timer));
        }
        self.by_time.insert((at, timer));
    }

    /// Makes a timer run out no later than `at`.
    pub fn hasten(&mut self, timer: Timer, at: Moment) {
        if self.get(timer).is_none_or(|old| at < old) {
            self.set(timer, at);
        }
    }

    pub fn stop(&mut self, timer: Timer) {
        if let Some(at) = self.times.remove(&timer) {
            self.by_time.remove(&(at, timer));
        }
    }

    pub fn get(&self, timer: Timer) -> Option<Moment> {
        self.times.get(&timer).copied()
    }

    pub fn next(&self) -> Moment {
        self.by_time.first().map_or(Moment::NEVER, |&(at, _)| at)
    }

    /// Stops and returns the earliest timer that has run out.
    pub fn pop_due(&mut self, now: Moment) -> Option<Timer> {
        let &(_, timer) = self.by_time.first().filter(|&&(at, _)| at <= now)?;
        self.stop(timer);
        Some(timer)
    }
}
