//! The clock that a server gives to its state machines, and by which leases are measured.

use rustix::time::{ClockId, clock_gettime};
use trellis_types::Moment;

/// Reads `CLOCK_BOOTTIME`. Unlike `Instant` it counts through a suspend, so a lease that ran out
/// while the machine slept is seen to have run out.
pub fn now() -> Moment {
    let time = clock_gettime(ClockId::Boottime);
    Moment::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
