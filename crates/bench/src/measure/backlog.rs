//! The backlogs of background work that writes cause, and whether they are growing.

use serde::Serialize;
use trellis_api::ClusterStatus;

/// A queue is growing if, during a trial, it gains more than this many seconds' worth of writes,
/// and more than [`NOISE_SHARE`] of its own length.
const SLACK_S: f64 = 0.25;
const NOISE_SHARE: f64 = 0.5;
/// The least gain that counts as growth. At low rates a single batch would otherwise look like
/// growth.
const MIN_SLACK: f64 = 200.0;
/// Tombstones are reclaimed in rounds that may outlast a trial. So they are judged not by their
/// growth but against this share of the live vectors.
const MAX_TOMBSTONE_SHARE: f64 = 0.1;
const MIN_TOMBSTONE_CEILING: f64 = 10_000.0;

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Backlogs {
    /// Writes that have been sent and not yet answered. This is where the cluster's backpressure
    /// shows.
    pub unanswered: u64,
    pub unlinked: u64,
    pub outbox_messages: u64,
    /// Log entries that replicas have yet to apply.
    pub lag: u64,
    pub tombstones: u64,
    pub live: u64,
}

impl Backlogs {
    pub fn of(cluster: &ClusterStatus, collection: &str) -> Self {
        let mut backlog = Self::default();
        for partition in cluster.partitions.iter().filter(|p| p.collection == collection) {
            backlog.unlinked += partition.linking_backlog;
            backlog.outbox_messages += partition.outbox_backlog;
            backlog.lag += partition.lag;
            backlog.tombstones += partition.tombstones;
            backlog.live += partition.count;
        }
        backlog
    }
}

/// The median backlogs in the first third of a trial and in the last, and the names of those that
/// are growing.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Trend {
    pub early: Backlogs,
    pub late: Backlogs,
    pub growing: Vec<&'static str>,
}

impl Trend {
    pub fn of(series: &[Backlogs], writes_per_s: f64) -> Self {
        let third = series.len().div_ceil(3);
        let early = median(&series[..third]);
        let late = median(&series[series.len() - third..]);
        let slack = (SLACK_S * writes_per_s).max(MIN_SLACK);
        let grew =
            |from: u64, to: u64| to as f64 - from as f64 > slack.max(NOISE_SHARE * from as f64);
        let ceiling = (MAX_TOMBSTONE_SHARE * late.live as f64).max(MIN_TOMBSTONE_CEILING);
        let verdicts = [
            ("unanswered writes", grew(early.unanswered, late.unanswered)),
            ("unlinked vectors", grew(early.unlinked, late.unlinked)),
            ("outbox messages", grew(early.outbox_messages, late.outbox_messages)),
            ("replica lag", grew(early.lag, late.lag)),
            ("tombstones", late.tombstones as f64 > ceiling),
        ];
        let growing =
            verdicts.into_iter().filter_map(|(name, grew)| grew.then_some(name)).collect();
        Self { early, late, growing }
    }
}

/// The median of each backlog. It is not the mean, because batches and checkpoints make every queue
/// spike now and then.
fn median(series: &[Backlogs]) -> Backlogs {
    let of = |field: fn(&Backlogs) -> u64| {
        let mut values: Vec<u64> = series.iter().map(field).collect();
        values.sort_unstable();
        values.get(values.len() / 2).copied().unwrap_or(0)
    };
    Backlogs {
        unanswered: of(|backlog| backlog.unanswered),
        unlinked: of(|backlog| backlog.unlinked),
        outbox_messages: of(|backlog| backlog.outbox_messages),
        lag: of(|backlog| backlog.lag),
        tombstones: of(|backlog| backlog.tombstones),
        live: of(|backlog| backlog.live),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What grows in a minute of 1,000 writes a second, given the backlog at each second.
    fn growing(backlog_at: impl Fn(u64) -> Backlogs) -> Vec<&'static str> {
        Trend::of(&(0..60).map(backlog_at).collect::<Vec<_>>(), 1000.0).growing
    }

    #[test]
    fn a_queue_that_falls_one_percent_behind_is_growing() {
        let linking = |second| Backlogs { unlinked: 50 + 10 * second, ..Backlogs::default() };
        assert_eq!(growing(linking), ["unlinked vectors"]);
        let push_back = |second| Backlogs { unanswered: 10 * second, ..Backlogs::default() };
        assert_eq!(growing(push_back), ["unanswered writes"]);
    }

    #[test]
    fn a_sawtooth_with_a_spike_at_the_end_is_not() {
        let outbox_messages = |second| if second > 56 { 50_000 } else { 2000 + second % 4 * 500 };
        assert!(
            growing(|s| Backlogs { outbox_messages: outbox_messages(s), ..Backlogs::default() })
                .is_empty()
        );
    }

    #[test]
    fn tombstones_may_rise_but_only_to_a_ceiling() {
        let rising = |per_s: u64| {
            move |s| Backlogs { tombstones: per_s * s, live: 1_000_000, ..Backlogs::default() }
        };
        assert!(growing(rising(500)).is_empty());
        assert_eq!(growing(rising(3000)), ["tombstones"]);
    }
}
