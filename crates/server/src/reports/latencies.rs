//! A histogram of search times that both Prometheus and `/v1/cluster` can read. The Prometheus
//! library's histogram does not expose its counts to other code.

use std::f64::consts::SQRT_2;
use std::fmt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::{MetricType, TypedMetric};

const BUCKETS: usize = 28;

/// Each bucket's upper bound, from 125 µs to a second. These are part of the API: see
/// `ServerStatus.latency_counts`.
static BOUNDS_SECONDS: LazyLock<[f64; BUCKETS]> = LazyLock::new(|| {
    let bound = |bucket: usize| 125e-6 * f64::from(1 << (bucket / 2)) * [1.0, SQRT_2][bucket % 2];
    std::array::from_fn(|bucket| if bucket + 1 < BUCKETS { bound(bucket) } else { f64::INFINITY })
});

#[derive(Clone, Debug, Default)]
pub struct LatencyHistogram(Arc<BucketCounts>);

#[derive(Debug, Default)]
struct BucketCounts {
    buckets: [AtomicU64; BUCKETS],
    total_us: AtomicU64,
}

impl LatencyHistogram {
    pub fn record(&self, took: Duration) {
        let seconds = took.as_secs_f64();
        let bucket = BOUNDS_SECONDS.partition_point(|&bound| bound < seconds);
        self.0.buckets[bucket].fetch_add(1, Relaxed);
        self.0.total_us.fetch_add(took.as_micros() as u64, Relaxed);
    }

    pub fn add(&self, other: &Self) {
        for (own, count) in self.0.buckets.iter().zip(other.counts()) {
            own.fetch_add(count, Relaxed);
        }
        self.0.total_us.fetch_add(other.0.total_us.load(Relaxed), Relaxed);
    }

    pub fn counts(&self) -> Vec<u64> {
        self.0.buckets.iter().map(|count| count.load(Relaxed)).collect()
    }
}

impl TypedMetric for LatencyHistogram {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for LatencyHistogram {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let buckets: Vec<_> = BOUNDS_SECONDS.iter().copied().zip(self.counts()).collect();
        let count = buckets.iter().map(|(_, count)| count).sum();
        let total_seconds = self.0.total_us.load(Relaxed) as f64 / 1e6;
        encoder.encode_histogram::<NoLabelSet>(total_seconds, count, &buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        Self::TYPE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_counted_under_the_first_bound_that_it_does_not_pass() {
        for (micros, bucket) in [(0, 0), (124, 0), (126, 1), (999, 6), (1001, 7), (u64::MAX, 27)] {
            let latencies = LatencyHistogram::default();
            latencies.record(Duration::from_micros(micros));
            assert_eq!(latencies.counts()[bucket], 1, "{micros} µs");
        }
    }
}
