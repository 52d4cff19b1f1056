//! How quickly a peer answers, so that a slow one can be done without, like a dead one.
//!
//! Every heartbeat echoes the last one heard, which times a round trip on one clock. A disk that
//! keeps its log waiting counts as part of the trip. Slowness is relative: a member is slow only if
//! a majority of its group is far quicker, so a busy host or a long network loses nobody.
//!
//! On a starved host the servers **stumble** in turn. To do without each of them for a moment would
//! only add elections to their troubles, so there a member must be slow for much longer.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;

use crate::config::TICK;

/// A member is slow once it has made no quick trip for this long.
const QUICK_WITHIN: Duration = Duration::from_millis(400);
/// And its first slow trip must be this old. After a mere stall, a quick one would have followed.
const CONFIRMED_AFTER: Duration = Duration::from_millis(150);
/// As `QUICK_WITHIN`, while several servers keep stumbling.
const QUICK_WITHIN_IF_UNSTEADY: Duration = Duration::from_millis(2500);
/// A stumble is a trip that takes this long, and several times as long as the one before.
const STUMBLE: Duration = Duration::from_millis(150);
/// A peer keeps stumbling if it has done so this often, this lately.
const STUMBLES: usize = 3;
const STUMBLES_WITHIN: Duration = Duration::from_secs(10);
const MAX_TRIPS: usize = 32;
/// A member is slow if its trips take twice those of the majority, and this much more.
const SLACK: Duration = Duration::from_millis(30);
/// A sound disk can take this long over a sync, while it also writes a checkpoint.
const FAIR_DISK_WAIT: Duration = Duration::from_millis(100);
/// Longer trips are all alike: of two servers that are stuck, neither is the slow one.
const LONGEST_TRIP: Duration = Duration::from_secs(1);

/// How much of a wait for the disk is held against a server.
pub(crate) fn undue(disk_wait: Duration) -> Duration {
    disk_wait.saturating_sub(FAIR_DISK_WAIT)
}

#[derive(Debug, Default)]
pub(crate) struct Pace {
    /// When each of the latest trips ended, and how long it took. The newest is first.
    trips: VecDeque<(Moment, Duration)>,
    /// The longest trip, fading with each later one.
    peak: Option<Duration>,
    /// When the latest stumbles were. The newest is first.
    stumbles: VecDeque<Moment>,
}

impl Pace {
    /// Times the heartbeat that left at `began`, and that the peer `held` before it echoed it.
    pub fn record(&mut self, began: Moment, held: Duration, disk_wait: Duration, now: Moment) {
        // The next heartbeat left a tick later, so if this was held for longer, that one is late.
        let took = (now - began).saturating_sub(held.min(TICK)).saturating_add(undue(disk_wait));
        let took = took.min(LONGEST_TRIP);
        self.peak = Some(took.max(self.peak.unwrap_or_default() * 7 / 8));
        if took >= STUMBLE && self.trips.front().is_some_and(|&(_, last)| took > 4 * last) {
            self.stumbles.push_front(now);
            self.stumbles.truncate(STUMBLES);
        }
        self.trips.push_front((now, took));
        self.trips.truncate(MAX_TRIPS);
    }

    /// How long a trip may take, if that is known yet.
    pub fn peak(&self) -> Option<Duration> {
        self.peak
    }

    pub fn keeps_stumbling(&self, now: Moment) -> bool {
        self.stumbles.get(STUMBLES - 1).is_some_and(|&at| now - at < STUMBLES_WITHIN)
    }

    /// Whether its best is much worse than `peak`, the worst of some others.
    pub fn is_slow_beside(&self, peak: Duration, is_unsteady: bool, now: Moment) -> bool {
        let quick_within = if is_unsteady { QUICK_WITHIN_IF_UNSTEADY } else { QUICK_WITHIN };
        let limit = peak.saturating_mul(2).saturating_add(SLACK);
        let slow = self.trips.iter().take_while(|&&(_, took)| took > limit).count();
        let is_older = |at: usize, age| self.trips.get(at).is_none_or(|trip| now - trip.0 >= age);
        slow > 0 && is_older(slow - 1, CONFIRMED_AFTER) && is_older(slow, quick_within)
    }
}
