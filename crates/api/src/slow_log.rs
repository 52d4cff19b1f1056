//! Arithmetic on the entries of a [`SlowLog`](crate::SlowLog).

use crate::{SearchParts, Span, Stall};

impl SearchParts {
    /// Each part's name and its milliseconds.
    pub fn named(&self) -> [(&'static str, f64); 5] {
        let Self { queue_ms, gate_ms, walk_ms, disk_ms, handoff_ms, .. } = *self;
        [
            ("queue", queue_ms),
            ("gate", gate_ms),
            ("walk", walk_ms),
            ("disk", disk_ms),
            ("handoff", handoff_ms),
        ]
    }

    /// As [`Self::named`], but with the wait for leases taken out of `handoff`.
    pub fn with_leases_apart(&self) -> [(&'static str, f64); 6] {
        let [queue, gate, walk, disk, (handoff, ms)] = self.named();
        [queue, gate, walk, disk, (handoff, ms - self.lease_ms), ("lease", self.lease_ms)]
    }

    pub fn total_ms(&self) -> f64 {
        self.named().iter().map(|(_, ms)| ms).sum()
    }
}

impl Span {
    pub fn ms(&self) -> f64 {
        self.parts.unwrap_or_default().total_ms()
    }

    pub fn start_us(&self) -> u64 {
        self.end_us.saturating_sub((self.ms() * 1e3) as u64)
    }
}

impl Stall {
    pub fn start_us(&self) -> u64 {
        self.end_us.saturating_sub((self.ms * 1e3) as u64)
    }
}
