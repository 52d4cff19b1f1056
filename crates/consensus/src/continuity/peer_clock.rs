//! How far a peer's clock is ahead of this server's, and whether that has changed at a stroke.

use std::time::Duration;

use trellis_types::Moment;
use trellis_types::timing::despite_drift;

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
}

impl PeerClock {
    pub fn of(beat: &ServerHeartbeat, now: Moment) -> Option<Self> {
        let lead_ns = i128::from(beat.sent.at.as_nanos()) - i128::from(now.as_nanos());
        Some(Self { id: beat.clock?, reading: beat.sent, lead_ns, heard_at: now })
    }

    /// Takes in a later heartbeat, unless it shows another clock or a jump.
    pub fn follow(&mut self, later: Self) -> bool {
        let (silence, gain_ns) = (later.heard_at - self.heard_at, later.lead_ns - self.lead_ns);
        if later.id != self.id || silence > LONGEST_SILENCE || gain_ns > JUMP.as_nanos() as i128 {
            return false;
        }
        if later.reading.boot_id != self.reading.boot_id {
            if gain_ns < -(JUMP.as_nanos() as i128) {
                return false;
            }
            *self = later;
        } else if later.reading.at > self.reading.at {
            // The lead changes no faster than clocks drift. Otherwise a backlog of heartbeats, which a
            // connection delivers all at once, would pass for small steps.
            let most_ns = (despite_drift(silence) - silence).as_nanos() as i128;
            *self = Self { lead_ns: self.lead_ns + gain_ns.clamp(-most_ns, most_ns), ..later };
        }
        true
    }
}
