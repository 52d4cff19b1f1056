//! How long a server's log usually waits for its disk.
//!
//! Where every disk is slow, each is at times several times slower than the others. Deposing its
//! leaders then only adds elections, which such disks make long. But one disk that is steadily slower than
//! the rest sets the pace of nearly all writes, though none of its waits is long. It *drags*.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;

use crate::peer_latency::undue;

const SAMPLES: usize = 32;
/// A wait is ordinary up to this many times the median.
const SPREAD: u32 = 10;
/// A disk drags if its median wait is this many times the upper quartile of others', and this much more, which is a beat of writes.
const DRAG_FACTOR: u32 = 4;
const DRAG_SLACK: Duration = Duration::from_millis(15);

#[derive(Debug, Default)]
pub(crate) struct DiskWaits {
    /// About one for each tick. The newest is first.
    waits: VecDeque<Duration>,
    median: Duration,
    upper_quartile: Duration,
}

impl DiskWaits {
    pub fn record(&mut self, wait: Duration) {
        // A full disk reports an endless wait, which says nothing of its speed.
        self.waits.push_front(if wait == Duration::MAX { Duration::ZERO } else { wait });
        self.waits.truncate(SAMPLES);
        let mut all = [Duration::ZERO; SAMPLES];
        all.iter_mut().zip(&self.waits).for_each(|(slot, &wait)| *slot = wait);
        all.sort_unstable();
        (self.median, self.upper_quartile) = (all[SAMPLES / 2], all[SAMPLES * 3 / 4]);
    }

    /// Whether any recent wait was longer than a healthy disk's.
    pub fn has_been_slow(&self) -> bool {
        self.waits.iter().any(|&wait| !undue(wait).is_zero())
    }

    /// The longest wait that is ordinary for this disk. One short stall does not raise it.
    pub fn ordinary(&self) -> Duration {
        self.median.saturating_mul(SPREAD)
    }

    pub fn median(&self) -> Duration {
        self.median
    }

    /// When all disks turn slow together, this rises before any median does.
    pub fn upper_quartile(&self) -> Duration {
        self.upper_quartile
    }

    /// Whether it drags beside disks with this upper quartile.
    pub fn drags_beside(&self, quartile: Duration) -> bool {
        self.median > quartile.saturating_mul(DRAG_FACTOR).saturating_add(DRAG_SLACK)
    }
}

/// When a disk last finished a sync. A wait says more than that, since a batch also waits for the sync that is ahead of it.
#[derive(Debug, Default)]
pub(crate) struct DiskProgress {
    /// The last reading: the time on the disk's server, and the wait of its oldest batch.
    last: (Moment, Duration),
    /// A sync has ended after this.
    moved_after: Moment,
}

impl DiskProgress {
    pub fn record(&mut self, at: Moment, wait: Duration) {
        let (last_at, last_wait) = std::mem::replace(&mut self.last, (at, wait));
        if at < last_at {
            // The server has another clock.
            self.moved_after = Moment::ZERO;
        } else if wait < last_wait.saturating_add(at - last_at) {
            self.moved_after = last_at;
        }
    }

    /// How much of this wait has passed without any sync's ending. A full disk's endless wait is no stall.
    pub fn stall(&self, at: Moment, wait: Duration) -> Duration {
        if wait == Duration::MAX { Duration::ZERO } else { wait.min(at - self.moved_after) }
    }
}
