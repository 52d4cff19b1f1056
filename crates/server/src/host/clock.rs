//! The clock that a server gives to its state machines, and by which leases are measured.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use trellis_types::Moment;

/// Reads `CLOCK_BOOTTIME`. Unlike `Instant` it counts through a suspend, so a lease that ran out
/// while the machine slept is seen to have run out.
pub fn now() -> Moment {
    let time = clock_gettime(ClockId::Boottime);
    Moment::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// The CPU time that the calling thread has taken.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Names the clock of [`now`], by the kernel's boot id. If that cannot be read, the clock counts as new to each process.
pub fn identity(seed: u64) -> u64 {
    let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id");
    boot_id.map_or(seed, |id| xxhash_rust::xxh3::xxh3_64(&id))
}
