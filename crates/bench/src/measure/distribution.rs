//! Histograms of counts and of times, which can be merged across threads and sent between
//! generators.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A histogram of whole numbers, precise to three significant figures by default.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Bars", into = "Bars")]
pub struct Counts(Histogram<u64>);

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub p99: u64,
}

impl Default for Counts {
    fn default() -> Self {
        Self::to_figures(3)
    }
}

impl Counts {
    fn to_figures(significant: u8) -> Self {
        Self(Histogram::new(significant).expect("up to five figures are supported"))
    }

    pub fn record(&mut self, value: impl Into<u64>) {
        self.0 += value.into();
    }

    pub fn merge(&mut self, other: &Self) {
        self.0 += &other.0;
    }

    pub fn spread(&self) -> Spread {
        Spread { mean: self.0.mean(), p99: self.0.value_at_quantile(0.99) }
    }
}

/// Each value that has occurred, and how often.
type Bars = Vec<(u64, u64)>;

impl From<Counts> for Bars {
    fn from(Counts(histogram): Counts) -> Self {
        let bars = histogram.iter_recorded();
        bars.map(|bar| (bar.value_iterated_to(), bar.count_at_value())).collect()
    }
}

impl From<Bars> for Counts {
    fn from(bars: Bars) -> Self {
        let mut counts = Self::default();
        for (value, count) in bars {
            counts.0.record_n(value, count).expect("the histogram grows to fit");
        }
        counts
    }
}

/// A distribution of times.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Latencies {
    micros: Counts,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    /// The share that took longer than the usual deadline.
    pub over_50_ms: f64,
}

impl Latencies {
    /// A histogram that is precise to 1%, and small enough that a thread can keep a thousand.
    pub fn coarse() -> Self {
        Self { micros: Counts::to_figures(2) }
    }

    pub fn record(&mut self, time: Duration) {
        self.micros.record(time.as_micros() as u64);
    }

    pub fn merge(&mut self, other: &Self) {
        self.micros.merge(&other.micros);
    }

    pub fn in_ms(&self) -> Latency {
        let at = |share| self.micros.0.value_at_quantile(share) as f64 / 1e3;
        let over_50_ms = 1.0 - self.micros.0.quantile_below(50_000);
        Latency { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0), over_50_ms }
    }
}
