//! Notices a disk that stalls while the log is idle.
//!
//! Peers judge a disk by how long its log waits for a sync. But a write reaches the log only after
//! its directory lookup, so a stalled disk can keep its own log idle. A quick job that is overdue
//! therefore makes the log sync an empty batch. The job's own wait is not reported, because it may
//! only be queued behind others on a sound disk.

use std::collections::BTreeMap;

use trellis_types::Moment;
use trellis_types::timing::PROBE_DISK_AFTER;

#[derive(Default)]
pub struct DiskWatch {
    /// How many of the quick jobs that were given out at each moment have not ended.
    running: BTreeMap<Moment, usize>,
}

impl DiskWatch {
    pub fn begin_job(&mut self, now: Moment) {
        *self.running.entry(now).or_default() += 1;
    }

    pub fn end_job(&mut self, began: Moment) {
        if let Some(count) = self.running.remove(&began).filter(|&count| count > 1) {
            self.running.insert(began, count - 1);
        }
    }

    pub fn has_overdue_job(&self, now: Moment) -> bool {
        self.running.first_key_value().is_some_and(|(&began, _)| now - began >= PROBE_DISK_AFTER)
    }
}
