//! A running estimate of how long something takes, as TCP keeps of its round trips.

use std::time::Duration;

/// The weight of each new measurement.
const WEIGHT: f32 = 1.0 / 64.0;

#[derive(Clone, Copy, Default)]
pub struct LatencyEstimate {
    mean_s: f32,
    deviation_s: f32,
}

impl LatencyEstimate {
    #[inline]
    pub fn record(&mut self, took: Duration) {
        let error = took.as_secs_f32() - self.mean_s;
        self.mean_s += WEIGHT * error;
        self.deviation_s += WEIGHT * (error.abs() - self.deviation_s);
    }

    /// So many times the mean, plus so many times the mean deviation from it.
    #[inline]
    pub fn bound(&self, means: f32, deviations: f32) -> Duration {
        Duration::from_nanos((1e9 * (means * self.mean_s + deviations * self.deviation_s)) as u64)
    }
}
