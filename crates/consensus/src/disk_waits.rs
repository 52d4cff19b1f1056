//! How long a server's log usually waits for its disk.
//!
//! Where every disk is slow, each is at times several times slower than the others. Deposing its
//! leaders then only adds elections, which such disks make long.

use std::collections::VecDeque;
use std::time::Duration;

use crate::peer_latency::undue;

const SAMPLES: usize = 32;
/// A wait is ordinary up to this many times the median.
const SPREAD: u32 = 10;

#[derive(Debug, Default)]
pub(crate) struct DiskWaits {
    /// About one for each tick. The newest is first.
    waits: VecDeque<Duration>,
    ordinary: Duration,
}

impl DiskWaits {
    pub fn record(&mut self, wait: Duration) {
        // A full disk reports an endless wait, which says nothing of its speed.
        self.waits.push_front(if wait == Duration::MAX { Duration::ZERO } else { wait });
        self.waits.truncate(SAMPLES);
        let mut all = [Duration::ZERO; SAMPLES];
        all.iter_mut().zip(&self.waits).for_each(|(slot, &wait)| *slot = wait);
        self.ordinary = all.select_nth_unstable(SAMPLES / 2).1.saturating_mul(SPREAD);
    }

    /// Whether any recent wait was longer than a healthy disk's.
    pub fn has_been_slow(&self) -> bool {
        self.waits.iter().any(|&wait| !undue(wait).is_zero())
    }

    /// The longest wait that is ordinary for this disk. One short stall does not raise it.
    pub fn ordinary(&self) -> Duration {
        self.ordinary
    }
}
