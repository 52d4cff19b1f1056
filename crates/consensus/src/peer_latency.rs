//! Measures round trips to a peer, so that its groups can stop waiting for it if it is slow, as
//! they would if it were dead.
//!
//! Every heartbeat echoes the last one received, so a round trip is timed on one clock. Time that
//! the peer's log spends waiting for its disk counts as part of the trip. Slowness is relative: a
//! member is slow only if a majority of its group is far quicker, so an overloaded host or a
//! high-latency network makes no member slow.
//!
//! Under packet loss most trips are quick, but TCP keeps stalling to retransmit. Each such stall is
//! a **spike**. A server that two others find to keep spiking, while the rest do not, is slow
//! too, whatever its best trips take. So is one that keeps pausing. If only the two ends of one link
//! find each other spiking, the link is **lossy**, and the host goes round it.
//!
//! On a host that is short of CPU, all servers spike in turn. Excluding each of them for a moment
//! would only add elections. So while most peers keep spiking, the cluster is **unsteady**:
//! spikes are ignored, and a member must be slow for much longer before it is excluded.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;
use trellis_types::timing::{LAG_TICKS, LEASE, SILENCE_TICKS, TICK, ticks};

/// A member is slow once it has made no quick trip for this long.
const QUICK_WITHIN: Duration = ticks(LAG_TICKS);
/// A member's first slow trip must also be this old. After a single stall, a quick trip would have
/// followed by then.
const CONFIRMED_AFTER: Duration = ticks(3).checked_div(2).unwrap();
/// Replaces `QUICK_WITHIN` while several servers keep spiking. It leaves time to recall a slow
/// member's grants within the grace period.
const QUICK_WITHIN_IF_UNSTEADY: Duration = ticks(3 * LAG_TICKS);
/// A spike begins when a trip takes this much longer than the best of the recent ones, or up to a
/// tick longer on a slow network. A lost heartbeat is sent again when the next one reveals the gap,
/// a tick later, or else after 200 ms.
const SPIKE: Duration = ticks(3).checked_div(4).unwrap();
/// A peer keeps spiking once two spikes have begun this close together.
const SPIKES_WITHIN: Duration = Duration::from_secs(2);
/// Once a peer keeps spiking, each spike adds this much to the time until it counts as steady
/// again, up to `MAX_PENALTY`. So a false alarm is soon over, and a lull in a long fault is not
/// mistaken for its end.
const PENALTY: Duration = Duration::from_secs(4);
/// A server has no leases meanwhile, and must have them again 10 s after a fault has ended. TCP may
/// go on stalling for a moment after that end.
const MAX_PENALTY: Duration = Duration::from_secs(8);
/// A silence of `LAG_TICKS` is a pause. Two this close together earn `PAUSES_PENALTY`.
const PAUSES_WITHIN: Duration = Duration::from_secs(10);
const PAUSES_PENALTY: Duration = Duration::from_secs(9);
const MAX_TRIPS: usize = 32;
/// A member is slow if its trips take twice those of the majority, and this much more.
const SLACK: Duration = Duration::from_millis(30);
/// The wait for a sync that is not counted as slowness. A healthy disk can take this long while it
/// also writes a checkpoint.
const FAIR_DISK_WAIT: Duration = Duration::from_millis(100);
/// Trips are capped at this length, so that of two servers that are both stuck, neither counts as
/// slower than the other.
const LONGEST_TRIP: Duration = LEASE;

/// The part of a wait for the disk that counts towards a server's slowness.
pub(crate) fn undue(disk_wait: Duration) -> Duration {
    disk_wait.saturating_sub(FAIR_DISK_WAIT)
}

#[derive(Debug, Default)]
pub(crate) struct PeerLatency {
    /// When each of the latest trips ended, and how long it took. The newest is first.
    trips: VecDeque<(Moment, Duration)>,
    /// The latest trip and the one before, without the wait for the disk.
    on_network: [Duration; 2],
    /// The longest recent trip. It decays by an eighth with each new trip.
    peak: Option<Duration>,
    /// When the latest spike began.
    spiked_at: Option<Moment>,
    /// When the latest pause ended.
    paused_at: Option<Moment>,
    /// The peer counts as one that keeps spiking until this moment.
    steady_at: Moment,
    /// The latest trip was part of a spike, so a late trip that follows it does not begin a new
    /// one.
    is_spiking: bool,
    /// How long the peer's log had been waiting for its disk at the latest trip.
    disk_wait: Duration,
}

impl PeerLatency {
    /// Records a round trip, which does not include the time for which the peer held the heartbeat.
    pub fn record(&mut self, trip: Duration, disk_wait: Duration, now: Moment) {
        self.on_network = [trip, self.on_network[0]];
        let took = trip.saturating_add(undue(disk_wait)).min(LONGEST_TRIP);
        self.peak = Some(took.max(self.peak.unwrap_or_default() * 7 / 8));
        self.disk_wait = disk_wait;
        self.trips.push_front((now, took));
        self.trips.truncate(MAX_TRIPS);
    }

    /// Detects the start of a spike. During one stall, trips grow longer or stay alike, and when it
    /// ends they shrink. So a new spike begins when they grow again, even if they were never quick
    /// in between. Call this before the trip is recorded. The wait for the disk is no part of a spike,
    /// because searches do not wait for the log.
    pub fn watch_for_spike(&mut self, trip: Duration, now: Moment) {
        let mut earlier = self.trips.iter().map(|&(_, took)| took);
        let Some(last) = earlier.next() else { return };
        let best = earlier.fold(last, Duration::min);
        // A longer path jitters more, and takes longer to make good a loss.
        let is_late = trip >= best + (SPIKE + 2 * best).min(TICK);
        if self.is_spiking {
            self.is_spiking = is_late && trip + SLACK >= last;
        } else if is_late && trip > last + SLACK {
            self.is_spiking = true;
            let previous = self.spiked_at.replace(now);
            if self.keeps_spiking(now) || previous.is_some_and(|at| now - at < SPIKES_WITHIN) {
                let later = (self.steady_at.max(now) + PENALTY).min(now + MAX_PENALTY);
                self.steady_at = self.steady_at.max(later);
            }
        }
    }

    /// Records that a peer which should send a heartbeat at every tick has been silent for so many.
    /// Trips may not show a pause, since a server that wakes echoes the newest heartbeat. A peer that
    /// was taken for dead is doubted at once, because its next pause would stall writes again.
    pub fn record_silence(&mut self, silent_ticks: u32, now: Moment) {
        if silent_ticks < LAG_TICKS {
            return;
        }
        let previous = self.paused_at.replace(now);
        let penalty = match previous.filter(|&at| now - at < PAUSES_WITHIN) {
            Some(_) => PAUSES_PENALTY,
            None if (SILENCE_TICKS..=2 * SILENCE_TICKS).contains(&silent_ticks) => PENALTY,
            None => return,
        };
        self.steady_at = self.steady_at.max(now + penalty);
        self.spiked_at = Some(now);
    }

    /// The trip beside which another peer is slow if it takes twice as long, or `None` if none has been
    /// timed. That is the longest recent one. Amid stalls it is halfway to the shortest, since a stall
    /// adds to a trip only once.
    pub fn yardstick(&self, is_unsteady: bool) -> Option<Duration> {
        if is_unsteady { Some((self.peak? + self.best()?) / 2) } else { self.peak }
    }

    /// The shortest recent trip, or `None` if none has been timed.
    pub fn best(&self) -> Option<Duration> {
        self.trips.iter().map(|&(_, took)| took).min()
    }

    /// Whether messages take much longer just now than `best`, the shortest recent trip to any peer.
    /// That takes two slow trips, or one that is slower by a spike.
    pub fn is_delayed_beside(&self, best: Duration) -> bool {
        let ([latest, earlier], limit) = (self.on_network, 2 * best + SLACK);
        latest.min(earlier) > limit || latest > limit + SPIKE
    }

    /// How much longer than the shortest recent trip both of the last two took.
    pub fn queueing_delay(&self) -> Duration {
        self.on_network[0].min(self.on_network[1]).saturating_sub(self.best().unwrap_or_default())
    }

    pub fn keeps_spiking(&self, now: Moment) -> bool {
        now < self.steady_at
    }

    /// Whether the peer began a spike shortly before `moment`, or at any time since.
    pub fn has_spiked_since(&self, moment: Moment) -> bool {
        self.spiked_at.is_some_and(|at| at + SPIKES_WITHIN > moment)
    }

    /// Whether the peer has just spiked, and a trip was twice as late as a spike has to be.
    pub fn has_stalled(&self, now: Moment) -> bool {
        if !self.has_spiked_since(now) {
            return false;
        }
        let best = self.best().unwrap_or_default();
        let is_long =
            |&(at, took): &(Moment, _)| now - at < SPIKES_WITHIN && took >= best + 2 * SPIKE;
        self.trips.iter().any(is_long)
    }

    /// Whether all of this peer's recent trips took much longer than `peak`, which is the longest
    /// [yardstick](Self::yardstick) among a majority of its group.
    pub fn is_slow_beside(&self, peak: Duration, is_unsteady: bool, now: Moment) -> bool {
        let quick_within = if is_unsteady { QUICK_WITHIN_IF_UNSTEADY } else { QUICK_WITHIN };
        let limit = peak.saturating_mul(2).saturating_add(SLACK);
        let slow = self.trips.iter().take_while(|&&(_, took)| took > limit).count();
        let is_older = |at: usize, age| self.trips.get(at).is_none_or(|trip| now - trip.0 >= age);
        // The first trips of a stall of the disk pass for quick, so such a stall is timed from its
        // start. The latest report of it is up to a tick old.
        let has_lasted =
            is_older(slow, quick_within) || self.disk_wait.saturating_add(TICK) >= quick_within;
        slow > 0 && is_older(slow - 1, CONFIRMED_AFTER) && has_lasted
    }
}
