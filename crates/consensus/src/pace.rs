//! How quickly a peer answers, so that a slow one can be done without, like a dead one.
//!
//! Every heartbeat echoes the last one heard, which times a round trip on one clock. A disk that
//! keeps its log waiting counts as part of the trip. Slowness is relative: a member is slow only if
//! a majority of its group is far quicker, so a busy host or a long network loses nobody.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;

use crate::config::TICK;

/// Every trip in this long must have been slow, and at least two. One stall is not slowness.
const WINDOW: Duration = Duration::from_millis(400);
const MIN_TRIPS: usize = 2;
/// A heartbeat that is still being echoed this much later counts as another trip.
const REPEAT_AFTER: Duration = Duration::from_millis(150);
/// A member is slow if its trips take twice those of the majority, and this much more.
const SLACK: Duration = Duration::from_millis(30);
/// A sound disk can take this long over a sync, while it also writes a checkpoint.
const FAIR_DISK_WAIT: Duration = Duration::from_millis(100);
/// A longer trip is an outage, which need not be remembered for longer than this one would be.
const MAX_PEAK: Duration = Duration::from_secs(1);

/// How much of a wait for the disk is held against a server.
pub(crate) fn undue(disk_wait: Duration) -> Duration {
    disk_wait.saturating_sub(FAIR_DISK_WAIT)
}

#[derive(Debug, Default)]
pub(crate) struct Pace {
    /// When each of the latest trips ended, and how long it took.
    trips: VecDeque<(Moment, Duration)>,
    last_began: Moment,
    /// The longest trip, fading with each later one.
    peak: Duration,
}

impl Pace {
    /// Times the heartbeat that left at `began`, and that the peer `held` before it echoed it.
    pub fn record(&mut self, began: Moment, held: Duration, disk_wait: Duration, now: Moment) {
        let is_recent = self.trips.back().is_some_and(|&(ended, _)| now < ended + REPEAT_AFTER);
        if began <= self.last_began && is_recent {
            return;
        }
        self.last_began = began;
        // The next heartbeat left a tick later, so if this was held for longer, that one is late.
        let took = (now - began).saturating_sub(held.min(TICK)).saturating_add(undue(disk_wait));
        self.peak = took.min(MAX_PEAK).max(self.peak * 7 / 8);
        self.trips.push_back((now, took));
        while self.trips.len() > MIN_TRIPS && now - self.trips[0].0 >= WINDOW {
            self.trips.pop_front();
        }
    }

    /// How long a trip may take, or `None` if that is not known yet.
    pub fn peak(&self) -> Option<Duration> {
        (self.trips.len() >= MIN_TRIPS).then_some(self.peak)
    }

    /// Whether its best is much worse than `peak`, the worst of some others.
    pub fn is_slow_beside(&self, peak: Duration) -> bool {
        let limit = peak.saturating_mul(2).saturating_add(SLACK);
        self.trips.len() >= MIN_TRIPS && self.trips.iter().all(|&(_, took)| took > limit)
    }
}
