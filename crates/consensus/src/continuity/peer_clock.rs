//! How far a peer's clock is ahead of this server's, and whether that has changed at a stroke.

use std::time::Duration;

use trellis_types::Moment;
use trellis_types::timing::{TICK, despite_drift};

use super::JUMP;
use crate::lease::Stamp;
use crate::wire::ServerHeartbeat;

/// Over a longer silence, drift could hide a jump.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) struct PeerClock {
    id: u64,
    pub reading: Stamp,
    /// The peer's clock less this server's. A delayed heartbeat makes it seem less.
    lead_ns: i128,
    heard_at: Moment,
    /// When this server sent a heartbeat, and when that arrived by the peer's clock.
    trip: Option<(Moment, Moment)>,
}

impl PeerClock {
    /// `echoed` is when this boot sent the heartbeat that `beat` echoes, if it did.
    pub fn of(beat: &ServerHeartbeat, echoed: Option<Moment>, now: Moment) -> Option<Self> {
        let lead_ns = i128::from(beat.sent.at.as_nanos()) - i128::from(now.as_nanos());
        let held_ns = beat.echo.map(|echo| echo.held.as_nanos() as u64);
        let arrived =
            held_ns.map(|ns| Moment::from_nanos(beat.sent.at.as_nanos().saturating_sub(ns)));
        let trip = echoed.zip(arrived);
        Some(Self { id: beat.clock?, reading: beat.sent, lead_ns, heard_at: now, trip })
    }

    /// Whether, by a later heartbeat, more time has passed for the peer since a heartbeat reached it than has passed here since
    /// that was sent. Delays and drift cannot feign this. Either the peer's clock has leapt, or this server's has lost time.
    pub fn is_outrun_by(&self, later: Self) -> bool {
        later.id == self.id
            && self.trip.is_some_and(|(sent, arrived)| {
                later.reading.at - arrived > despite_drift(later.heard_at - sent) + TICK
            })
    }

    /// Whether a later heartbeat is of the same boot, and shows no jump.
    pub fn keeps_step_with(&self, later: Self) -> bool {
        later.reading.boot_id == self.reading.boot_id
            && later.lead_ns - self.lead_ns <= JUMP.as_nanos() as i128
    }

    /// Takes in a later heartbeat, unless it shows another clock or a jump.
    pub fn follow(&mut self, later: Self) -> bool {
        let (silence, gain_ns) = (later.heard_at - self.heard_at, later.lead_ns - self.lead_ns);
        if later.id != self.id || silence > LONGEST_SILENCE || gain_ns > JUMP.as_nanos() as i128 {
            return false;
        }
        let trip = later.trip.or(self.trip);
        if later.reading.boot_id != self.reading.boot_id {
            if gain_ns < -(JUMP.as_nanos() as i128) {
                return false;
            }
            *self = Self { trip, ..later };
        } else if later.reading.at > self.reading.at {
            // The lead changes no faster than clocks drift. Otherwise a backlog of heartbeats, which a
            // connection delivers all at once, would pass for small steps.
            let most_ns = (despite_drift(silence) - silence).as_nanos() as i128;
            *self =
                Self { lead_ns: self.lead_ns + gain_ns.clamp(-most_ns, most_ns), trip, ..later };
        }
        true
    }
}
