//! What a trial cost the servers, from their own counters at its start and its end.

use serde::Serialize;
use trellis_api::ServerStatus;

use super::Monitor;

/// The ssd profile is a limit on memory: a server may use a quarter of its index's bytes, plus this
/// much.
const SSD_PROFILE_BASE_BYTES: u64 = 256 << 20;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Costs {
    /// All of the servers' CPU time, including writes and background work, divided by the number of
    /// searches.
    pub cpu_us_per_search: f64,
    pub cores: f64,
    pub reads_per_search: f64,
    pub cache_hit_rate: f64,
    pub busiest_over_mean_expansions: f64,
    pub busiest_over_mean_cpu: f64,
    /// Each replica of a vector counts as a stored vector.
    pub ram_bytes_per_stored_vector: f64,
    pub disk_bytes_per_stored_vector: f64,
    /// The bytes that all replicas together wrote to disk, for each insert.
    pub written_bytes_per_insert: f64,
    pub within_ssd_profile: bool,
    pub each: Vec<ServerCosts>,
}

/// One server. Counters cover the trial; sizes are as at its end.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ServerCosts {
    pub id: u32,
    pub cpu_seconds: f64,
    pub expansions: u64,
    pub reads: u64,
    pub cache_hits: u64,
    pub written_bytes: u64,
    pub stored_vectors: u64,
    pub index_bytes: u64,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub memory_budget_bytes: u64,
    pub ssd_profile_bytes: u64,
}

impl ServerCosts {
    fn between(first: &ServerStatus, last: &ServerStatus, peak_rss_bytes: u64) -> Self {
        Self {
            id: last.id,
            cpu_seconds: (last.cpu_seconds - first.cpu_seconds).max(0.0),
            expansions: last.expansions.saturating_sub(first.expansions),
            reads: last.reads.saturating_sub(first.reads),
            cache_hits: last.cache_hits.saturating_sub(first.cache_hits),
            written_bytes: last.written_bytes.saturating_sub(first.written_bytes),
            stored_vectors: last.stored_vectors,
            index_bytes: last.index_bytes,
            rss_bytes: last.rss_bytes,
            peak_rss_bytes,
            memory_budget_bytes: last.memory_budget_bytes,
            ssd_profile_bytes: last.index_bytes / 4 + SSD_PROFILE_BASE_BYTES,
        }
    }
}

impl Costs {
    pub fn of(monitor: &Monitor, seconds: f64, searches: u64, inserts: u64) -> Self {
        // A server that did not answer has no counters to compare.
        let answered = |server: &&ServerStatus| server.rss_bytes > 0;
        let each = monitor.last.cluster.servers.iter().filter(answered).filter_map(|last| {
            let mut before = monitor.first.cluster.servers.iter().filter(answered);
            let first = before.find(|first| first.id == last.id)?;
            Some(ServerCosts::between(first, last, *monitor.peak_rss_bytes.get(&last.id)?))
        });
        Self::over(each.collect(), seconds, searches as f64, inserts as f64)
    }

    fn over(each: Vec<ServerCosts>, seconds: f64, searches: f64, inserts: f64) -> Self {
        let total = |field: fn(&ServerCosts) -> u64| each.iter().map(field).sum::<u64>() as f64;
        let imbalance = |work: fn(&ServerCosts) -> f64| {
            let busiest = each.iter().map(work).fold(0.0, f64::max);
            ratio(busiest * each.len() as f64, each.iter().map(work).sum())
        };
        let cpu_seconds: f64 = each.iter().map(|server| server.cpu_seconds).sum();
        let reads = total(|s| s.reads);
        let hits = total(|s| s.cache_hits);
        let stored = total(|s| s.stored_vectors);
        Self {
            cpu_us_per_search: ratio(cpu_seconds * 1e6, searches),
            cores: ratio(cpu_seconds, seconds),
            reads_per_search: ratio(reads, searches),
            cache_hit_rate: ratio(hits, hits + reads),
            busiest_over_mean_expansions: imbalance(|s| s.expansions as f64),
            busiest_over_mean_cpu: imbalance(|s| s.cpu_seconds),
            ram_bytes_per_stored_vector: ratio(total(|s| s.rss_bytes), stored),
            disk_bytes_per_stored_vector: ratio(total(|s| s.index_bytes), stored),
            written_bytes_per_insert: ratio(total(|s| s.written_bytes), inserts),
            within_ssd_profile: !each.is_empty()
                && each.iter().all(|s| s.peak_rss_bytes <= s.ssd_profile_bytes),
            each,
        }
    }
}

/// `part / whole`, or zero if `whole` is zero, since JSON has no NaN.
pub fn ratio(part: f64, whole: f64) -> f64 {
    if whole > 0.0 { part / whole } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn costs(peaks_mib: [u64; 2]) -> Costs {
        let first = ServerStatus { cpu_seconds: 100.0, expansions: 1000, ..Default::default() };
        let each = [(101.0, 1100), (103.0, 1300)].into_iter().zip(peaks_mib).map(
            |((cpu_seconds, expansions), peak_mib)| {
                let index_bytes = 1024 << 20;
                let last = ServerStatus { cpu_seconds, expansions, index_bytes, ..first.clone() };
                ServerCosts::between(&first, &last, peak_mib << 20)
            },
        );
        Costs::over(each.collect(), 2.0, 8000.0, 0.0)
    }

    #[test]
    fn only_work_done_during_the_trial_counts() {
        let costs = costs([0, 0]);
        assert_eq!((costs.cpu_us_per_search, costs.cores), (500.0, 2.0));
        assert_eq!(costs.busiest_over_mean_expansions, 1.5);
    }

    #[test]
    fn one_server_over_a_quarter_of_its_index_and_256_mib_leaves_the_ssd_profile() {
        assert!(costs([512, 512]).within_ssd_profile);
        assert!(!costs([100, 513]).within_ssd_profile);
    }
}
