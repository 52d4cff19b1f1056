//! Measures round trips to a peer to within a millisecond or so. A peer that is only some milliseconds
//! farther than the rest is not [slow](crate::peer_latency), but a search has time for few such trips.

use std::time::Duration;

/// A peer is distant if its latest trips, of which so many count, all take twice the nearest peer's
/// and this much more.
const TRIPS: usize = 3;
const FARTHER: Duration = Duration::from_millis(6);

/// The latest trips, newest first.
#[derive(Debug, Default)]
pub(crate) struct PeerDistance([Option<Duration>; TRIPS]);

impl PeerDistance {
    /// Records that an echo came `elapsed` after its heartbeat left, and that the peer `held` it. Drift
    /// can change that by more than the trip takes. So the two clocks are compared over the time since
    /// the peer's last heartbeat, if that is long enough.
    pub fn record(&mut self, elapsed: Duration, held: Duration, [here, there]: [Duration; 2]) {
        if held < there {
            self.0.rotate_right(1);
            self.0[0] = Some(elapsed.saturating_sub(here.mul_f64(held.div_duration_f64(there))));
        }
    }

    /// The shortest of the latest trips, once there are enough.
    pub fn trip(&self) -> Option<Duration> {
        self.0.into_iter().min().flatten()
    }
}

pub(crate) fn is_distant(trip: Duration, nearest: Duration) -> bool {
    trip > 2 * nearest + FARTHER
}
