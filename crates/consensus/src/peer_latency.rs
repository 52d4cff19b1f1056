//! How quickly a peer answers, so that a slow one can be done without, like a dead one.
//!
//! Every heartbeat echoes the last one heard, which times a round trip on one clock. A disk that
//! keeps its log waiting counts as part of the trip. Slowness is relative: a member is slow only if
//! a majority of its group is far quicker, so a busy host or a long network loses nobody.
//!
//! Under packet loss most trips are quick, but TCP keeps stalling to retransmit. Each such stall is
//! a **spike**. A server that two others find to keep spiking, while the rest do not, is slow
//! too, whatever its best trips take.
//!
//! On a starved host all servers spike in turn. To do without each of them for a moment would
//! only add elections to their troubles, so there spikes count against nobody, and a member must
//! be slow for much longer.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;
use trellis_types::timing::{LAG_TICKS, LEASE, TICK, ticks};

/// A member is slow once it has made no quick trip for this long.
const QUICK_WITHIN: Duration = ticks(LAG_TICKS);
/// And its first slow trip must be this old. After a mere stall, a quick one would have followed.
const CONFIRMED_AFTER: Duration = ticks(3).checked_div(2).unwrap();
/// As `QUICK_WITHIN`, while several servers keep spiking.
const QUICK_WITHIN_IF_UNSTEADY: Duration = Duration::from_millis(2500);
/// A spike begins when a trip takes this much longer than the best of the recent ones. A lost
/// heartbeat is sent again when the next one reveals the gap, a tick later, or else after 200 ms.
const SPIKE: Duration = ticks(3).checked_div(4).unwrap();
/// A peer keeps spiking once two spikes have begun this close together.
const SPIKES_WITHIN: Duration = Duration::from_secs(2);
/// From then on each spike adds this much to the time until it counts as steady again, up to a
/// limit. So a false alarm is soon over, and a lull in a long fault is not taken for its end.
const PENALTY: Duration = Duration::from_secs(4);
const MAX_PENALTY: Duration = Duration::from_secs(12);
const MAX_TRIPS: usize = 32;
/// A member is slow if its trips take twice those of the majority, and this much more.
const SLACK: Duration = Duration::from_millis(30);
/// A sound disk can take this long over a sync, while it also writes a checkpoint.
const FAIR_DISK_WAIT: Duration = Duration::from_millis(100);
/// Longer trips are all alike: of two servers that are stuck, neither is the slow one.
const LONGEST_TRIP: Duration = LEASE;

/// How much of a wait for the disk is held against a server.
pub(crate) fn undue(disk_wait: Duration) -> Duration {
    disk_wait.saturating_sub(FAIR_DISK_WAIT)
}

#[derive(Debug, Default)]
pub(crate) struct PeerLatency {
    /// When each of the latest trips ended, and how long it took. The newest is first.
    trips: VecDeque<(Moment, Duration)>,
    /// The longest trip, fading with each later one.
    peak: Option<Duration>,
    /// When the latest spike began.
    spiked_at: Option<Moment>,
    /// Until when it counts as one that keeps spiking.
    steady_at: Moment,
    /// The latest trip was part of a spike, so one that is late next does not begin another.
    is_spiking: bool,
}

impl PeerLatency {
    /// Times the heartbeat that left at `began`, and that the peer `held` before it echoed it.
    pub fn record(&mut self, began: Moment, held: Duration, disk_wait: Duration, now: Moment) {
        // The next heartbeat left a tick later, so if this was held for longer, that one is late.
        let trip = (now - began).saturating_sub(held.min(TICK));
        // The wait for the disk is no part of a spike, because searches do not wait for the log.
        self.watch_for_spike(trip, now);
        let took = trip.saturating_add(undue(disk_wait)).min(LONGEST_TRIP);
        self.peak = Some(took.max(self.peak.unwrap_or_default() * 7 / 8));
        self.trips.push_front((now, took));
        self.trips.truncate(MAX_TRIPS);
    }

    /// During one stall, trips grow longer or stay alike, and when it ends they shrink. So a new
    /// spike begins when they grow again, even if they were never quick in between.
    fn watch_for_spike(&mut self, trip: Duration, now: Moment) {
        let mut earlier = self.trips.iter().map(|&(_, took)| took);
        let Some(last) = earlier.next() else { return };
        let is_late = trip >= earlier.fold(last, Duration::min) + SPIKE;
        if self.is_spiking {
            self.is_spiking = is_late && trip + SLACK >= last;
        } else if is_late && trip > last + SLACK {
            self.is_spiking = true;
            let previous = self.spiked_at.replace(now);
            if self.keeps_spiking(now) || previous.is_some_and(|at| now - at < SPIKES_WITHIN) {
                self.steady_at = (self.steady_at.max(now) + PENALTY).min(now + MAX_PENALTY);
            }
        }
    }

    /// How long a trip may take, if that is known yet.
    pub fn peak(&self) -> Option<Duration> {
        self.peak
    }

    pub fn keeps_spiking(&self, now: Moment) -> bool {
        now < self.steady_at
    }

    /// Whether it was still spiking at `moment`, or has since.
    pub fn has_spiked_since(&self, moment: Moment) -> bool {
        self.spiked_at.is_some_and(|at| at + SPIKES_WITHIN > moment)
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
