//! Where the time of the typical search went, and that of the slowest, as their clients saw it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use trellis_api::Trace;

use super::bursts::PartsMs;
use super::servers::ratio;

const BUCKETS_PER_DOUBLING: f64 = 16.0;
/// The shares of all searches, in the order of their latency, that count as typical and as slowest.
const TYPICAL: Range<f64> = 0.45..0.55;
const SLOWEST: Range<f64> = 0.99..1.0;
/// `client` is the delay in sending. `network` is what the coordinator does not account for, and
/// includes waiting in a socket at either end. A search that `failed` has no trace to divide it by.
const PARTS: [&str; 9] =
    ["client", "network", "failed", "queue", "gate", "walk", "disk", "handoff", "lease"];

/// The sums over some searches.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sums {
    searches: f64,
    handoffs: f64,
    steps: f64,
    parts_ms: [f64; PARTS.len()],
}

impl Sums {
    fn add(&mut self, other: &Self, weight: f64) {
        self.searches += weight * other.searches;
        self.handoffs += weight * other.handoffs;
        self.steps += weight * other.steps;
        self.parts_ms.iter_mut().zip(other.parts_ms).for_each(|(sum, ms)| *sum += weight * ms);
    }
}

/// All searches, in buckets by their latency.
#[derive(Default, Serialize, Deserialize)]
pub struct PartsByLatency(BTreeMap<i32, Sums>);

/// The means of some searches.
#[derive(Clone, Debug, Serialize)]
pub struct Breakdown {
    pub ms: f64,
    pub handoffs: f64,
    pub steps: f64,
    /// These add up to `ms`. The servers' parts are the coordinator's, so `handoff` includes all
    /// that later holders did.
    pub parts_ms: PartsMs,
}

impl PartsByLatency {
    pub fn record(&mut self, latency_ms: f64, unsent_ms: f64, trace: Option<&Trace>) {
        let parts = trace.and_then(|trace| trace.parts).unwrap_or_default();
        let rest_ms = (latency_ms - unsent_ms - parts.total_ms()).max(0.0);
        let (network_ms, failed_ms) = if trace.is_some() { (rest_ms, 0.0) } else { (0.0, rest_ms) };
        let mut parts_ms = [0.0; PARTS.len()];
        parts_ms[..3].copy_from_slice(&[unsent_ms, network_ms, failed_ms]);
        parts_ms[3..].copy_from_slice(&parts.with_leases_apart().map(|(_, ms)| ms));
        let (handoffs, steps) =
            trace.map_or((0.0, 0.0), |it| (it.handoffs.into(), it.steps.into()));
        let bucket = (latency_ms.log2() * BUCKETS_PER_DOUBLING).floor() as i32;
        let search = Sums { searches: 1.0, handoffs, steps, parts_ms };
        self.0.entry(bucket).or_default().add(&search, 1.0);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&bucket, sums)| self.0.entry(bucket).or_default().add(sums, 1.0));
    }

    pub fn typical(&self) -> Breakdown {
        self.among(TYPICAL)
    }

    pub fn slowest(&self) -> Breakdown {
        self.among(SLOWEST)
    }

    /// A bucket that lies across an end of `shares` counts in proportion.
    fn among(&self, shares: Range<f64>) -> Breakdown {
        let all: f64 = self.0.values().map(|sums| sums.searches).sum();
        let (mut quicker, mut total) = (0.0, Sums::default());
        for sums in self.0.values() {
            let last = (quicker + sums.searches).min(shares.end * all);
            total.add(sums, (last - quicker.max(shares.start * all)).max(0.0) / sums.searches);
            quicker += sums.searches;
        }
        let mean = |sum| ratio(sum, total.searches);
        Breakdown {
            ms: mean(total.parts_ms.iter().sum()),
            handoffs: mean(total.handoffs),
            steps: mean(total.steps),
            parts_ms: PARTS.into_iter().zip(total.parts_ms.map(mean)).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::SearchParts;

    use super::*;

    fn shown(breakdown: Breakdown) -> Vec<(&'static str, f64)> {
        let parts = breakdown.parts_ms.into_iter().map(|(part, ms)| (part, ms.round()));
        parts.filter(|&(_, ms)| ms > 0.0).collect()
    }

    #[test]
    fn the_slowest_hundredth_has_its_own_parts_and_leases_are_not_counted_twice() {
        let trace = |parts| Trace { parts: Some(parts), ..Trace::default() };
        let usual = SearchParts { walk_ms: 1.0, ..SearchParts::default() };
        let held = SearchParts { gate_ms: 4.0, handoff_ms: 10.0, lease_ms: 8.0, ..usual };
        let (mut one, mut other) = (PartsByLatency::default(), PartsByLatency::default());
        (0..198).for_each(|_| one.record(4.0, 1.0, Some(&trace(usual))));
        other.record(
            17.0,
            0.0,
            Some(&trace(SearchParts { walk_ms: 0.0, handoff_ms: 13.0, ..held })),
        );
        other.record(50.0, 2.0, None);
        one.merge(&other);
        assert_eq!(shown(one.typical()), [("client", 1.0), ("network", 2.0), ("walk", 1.0)]);
        assert_eq!(
            shown(one.slowest()),
            [("client", 1.0), ("failed", 24.0), ("gate", 2.0), ("handoff", 3.0), ("lease", 4.0)]
        );
    }
}
