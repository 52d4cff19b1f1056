//! A report as a table for people.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::backlog::Backlogs;
use super::breakdown::Breakdown;
use super::bursts::{Burst, Bursts, Cause, PartsMs};
use super::distribution::{Latency, Spread};
use super::pauses::MachinePauses;
use super::report::{Figures, Generator, RecallFigures, ReportWindow, TrialReport};
use super::servers::Costs;
use super::thread_states::{ServerStates, ThreadStates};
use super::times::{Minute, ThreadsUs, TimesPerSearch};
use crate::answers::AnswerBreaches;
use crate::load::Pace;

/// One line of a table: a label, then the arguments of `format!`.
macro_rules! row {
    ($f:expr, $label:expr, $($value:tt)+) => {
        writeln!($f, "{:<22}{}", $label, format_args!($($value)+))
    };
}
pub(crate) use row;

pub fn mebibytes(bytes: u64) -> u64 {
    bytes >> 20
}

pub fn verdict(unmet: &[String]) -> String {
    if unmet.is_empty() { "met".into() } else { format!("NOT met: {}", unmet.join(", ")) }
}

impl Display for TrialReport {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { pace, seconds, k, replicas, figures, servers, generator, .. } = self;
        let Figures { recall, searches, writes, backlog, wrong_answers } = figures;
        row!(f, "load", "{pace} for {seconds:.1} s")?;
        let (count, live) = (servers.each.len(), backlog.late.live);
        row!(f, "cluster", "{count} servers, {replicas} replicas of {live} vectors")?;
        row!(f, "full replies", "{:.0}/s", searches.full_per_s)?;
        let (partial, errors, sent) = (searches.partial, searches.errors, searches.sent);
        row!(f, "partial, errors", "{partial}, {errors} of {sent}")?;
        for (reason, count) in &searches.error_reasons {
            row!(f, "", "{count} {reason}")?;
        }
        if let Some(recall) = recall {
            row!(f, format!("recall@{k}"), "{recall} over {} searches", recall.samples)?;
        }
        if let Some(recall) = self.sparsest_recall {
            row!(f, "  sparsest tenth", "{recall}")?;
        }
        row!(f, "wrong answers", "{wrong_answers}")?;
        row!(f, "search latency", "{}", searches.latency_ms)?;
        row!(f, "  typical search", "{}", self.typical_search)?;
        row!(f, "  slowest 1%", "{}", self.slowest_hundredth)?;
        let rung = |(rung, &count)| format!("{rung}: {:.1}%", 100.0 * count as f64 / sent as f64);
        row!(f, "rungs", "{}", Vec::from_iter(searches.rungs.iter().map(rung)).join(", "))?;
        row!(f, "hand-offs", "{}", searches.handoffs)?;
        row!(f, "vertices expanded", "{}", searches.steps)?;
        row!(f, "codes scanned", "{}", searches.scanned)?;
        row!(f, "SSD reads", "{}", searches.reads)?;
        if writes.saved + writes.refused + writes.unknown > 0 {
            let (inserts, deletes) = (writes.inserts_per_s, writes.deletes_per_s);
            row!(f, "saved writes", "{inserts:.0} inserts/s, {deletes:.0} deletes/s")?;
            if writes.changes_per_s > 0.0 {
                row!(f, "changes of payload", "{:.0}/s", writes.changes_per_s)?;
            }
            row!(f, "refused, unknown", "{}, {}", writes.refused, writes.unknown)?;
            row!(f, "write latency", "{} (batches of {})", writes.latency_ms, writes.batch)?;
            row!(f, "written to disk", "{:.0} B an insert", servers.written_bytes_per_insert)?;
            row!(f, "backlog, early", "{}", backlog.early)?;
            row!(f, "backlog, late", "{}", backlog.late)?;
        }
        let (cpu_us, cores) = (servers.cpu_us_per_search, servers.cores);
        row!(f, "server CPU", "{cpu_us:.0} µs a search, {cores:.1} cores")?;
        self.times_per_search.fmt(f)?;
        servers.fmt(f)?;
        let Generator { count, cores, cpu_us_per_search: cpu_us, lateness_ms, .. } = generator;
        row!(f, "generator CPU", "{cpu_us:.0} µs a search, {cores:.1} cores (1 of {count})")?;
        row!(f, "generator lateness", "{lateness_ms}")?;
        row!(f, "  in reading replies", "{}", generator.reading_lateness_ms)?;
        row!(f, "network round trip", "{}", self.network_round_trip_ms)?;
        row!(f, "machine pauses", "{}", self.machine)?;
        self.bursts.fmt(f)?;
        if let Pace::Open { .. } = pace {
            row!(f, "conditions", "{}", verdict(&self.unmet))?;
        }
        write_states(f, &self.states_by_server)?;
        if self.windows.len() > 1 {
            writeln!(f, "\nsecond  searches  partial   errors  p99 ms  recall")?;
            self.windows.iter().try_for_each(|window| writeln!(f, "{window}"))?;
        }
        if self.minutes.len() > 1 {
            writeln!(
                f,
                "\nminute  searches   failed  p50 ms  p99 ms  generator µs  server µs  servers"
            )?;
            self.minutes.iter().try_for_each(|minute| writeln!(f, "{minute}"))?;
        }
        if !self.bursts.each.is_empty() {
            writeln!(
                f,
                "\n burst at s      ms     slow   failed  worst ms  cause; mean ms in each part"
            )?;
            self.bursts.each.iter().try_for_each(|burst| writeln!(f, "{burst}"))?;
        }
        Ok(())
    }
}

impl TrialReport {
    /// The trial on one line.
    pub fn summary(&self) -> String {
        let Figures { recall, searches, writes, .. } = &self.figures;
        format!(
            "{} for {:.0} s: p50 {:.2} ms, p99 {:.2} ms, write p99 {:.1} ms, \
             sent late p99 {:.1} ms, {:.1} cores, {}{}",
            self.pace,
            self.seconds,
            searches.latency_ms.p50,
            searches.latency_ms.p99,
            writes.latency_ms.p99,
            self.generator.lateness_ms.p99,
            self.servers.cores,
            recall.map(|recall| format!("recall {:.4}, ", recall.mean)).unwrap_or_default(),
            verdict(&self.unmet),
        )
    }
}

impl Display for Costs {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let reads = self.reads_per_search;
        let hit_rate = 100.0 * self.cache_hit_rate;
        row!(f, "server reads", "{reads:.1} a search, {hit_rate:.1}% of blocks cached")?;
        let (expansions, cpu) = (self.busiest_over_mean_expansions, self.busiest_over_mean_cpu);
        row!(f, "busiest / mean server", "{expansions:.2} by expansions, {cpu:.2} by CPU")?;
        let (ram, disk) = (self.ram_bytes_per_stored_vector, self.disk_bytes_per_stored_vector);
        row!(f, "a stored vector", "{ram:.0} B of RAM, {disk:.0} B of disk")?;
        let tightest =
            self.each.iter().max_by_key(|s| s.peak_rss_bytes as i64 - s.ssd_profile_bytes as i64);
        let Some(server) = tightest else { return Ok(()) };
        let standing = if self.within_ssd_profile { "within" } else { "OUTSIDE" };
        let [peak, allowed] = [server.peak_rss_bytes, server.ssd_profile_bytes].map(mebibytes);
        let id = server.id;
        row!(f, "ssd profile", "{standing}: server {id} peaked at {peak} MiB, of {allowed} allowed")
    }
}

impl Display for TimesPerSearch {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        for (kind, ThreadsUs { user_us, kernel_us, runnable_us }) in &self.threads {
            let cpu = format!("{user_us:.0} µs user, {kernel_us:.0} kernel");
            row!(f, format!("  {kind} threads"), "{cpu}; {runnable_us:.0} waiting for a core")?;
        }
        row!(f, "a search on servers", "{} µs", by_size(&self.parts_us, 0))
    }
}

impl Display for Breakdown {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { ms, handoffs, steps, parts_ms } = self;
        let parts = by_size(parts_ms, 2);
        write!(f, "{ms:.2} ms: {parts}; {handoffs:.2} hand-offs, {steps:.0} steps")
    }
}

/// A row for each kind of thread over all servers, and then one for each server.
fn write_states(f: &mut Formatter, servers: &BTreeMap<u32, ServerStates>) -> fmt::Result {
    writeln!(f, "\nthreads that are   user  kernel  runnable  on disk  asleep  machine sends")?;
    let mut kinds = BTreeMap::<&str, ThreadStates>::new();
    for (kind, states) in servers.values().flat_map(|server| &server.threads) {
        kinds.entry(kind).and_modify(|sum| *sum = sum.plus(*states)).or_insert(*states);
    }
    kinds.iter().try_for_each(|(kind, states)| writeln!(f, "{kind:<16}{states}"))?;
    servers.iter().try_for_each(|(id, server)| {
        let all = server.threads.values().copied().fold(Default::default(), ThreadStates::plus);
        let (mb, packets) = (server.sent_bytes_per_s / 1e6, server.sent_packets_per_s);
        writeln!(f, "server {id:<9}{all}  {mb:.1} MB/s in {packets:.0} packets/s")
    })
}

impl Display for ThreadStates {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { user, kernel, runnable, on_disk, asleep } = self;
        write!(f, "{user:>7.2}{kernel:>8.2}{runnable:>10.2}{on_disk:>9.2}{asleep:>8.2}")
    }
}

/// Lists the parts from the largest down, without those that round to nothing.
fn by_size(parts: &PartsMs, decimals: usize) -> String {
    let mut parts = Vec::from_iter(parts);
    parts.retain(|&(_, time)| time * 10f64.powi(decimals as i32) >= 0.5);
    parts.sort_by(|a, b| b.1.total_cmp(a.1));
    Vec::from_iter(parts.iter().map(|(part, time)| format!("{part} {time:.decimals$}"))).join(", ")
}

impl Display for MachinePauses {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let longest = self.pauses.iter().map(|pause| pause.ms).fold(0.0, f64::max);
        let (count, cores) = (self.pauses.len(), self.cores_watched);
        write!(f, "{count} on {cores} cores, the longest {longest:.1} ms")?;
        if !self.real_time {
            write!(f, "; real-time priority was REFUSED, so waits for a busy core count too")?;
        }
        Ok(())
    }
}

/// The totals, by cause.
impl Display for Bursts {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        if self.slow_searches == 0 {
            return row!(f, "slow or failed", "none");
        }
        let parts = by_size(&self.parts_ms, 1);
        row!(f, "slow or failed", "{}, with a mean of {parts} ms", self.slow_searches)?;
        let mut totals = BTreeMap::<&str, [u64; 3]>::new();
        for burst in &self.each {
            let [bursts, searches, failed] = totals.entry(&burst.cause.kind).or_default();
            *bursts += 1;
            *searches += burst.searches;
            *failed += burst.failed;
        }
        totals.into_iter().try_for_each(|(kind, [bursts, searches, failed])| {
            let cause = Cause::new(kind, None);
            row!(f, "", "{cause}: {searches} in {bursts} bursts, of which {failed} failed")
        })
    }
}

impl Display for Burst {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { from_second, ms, searches, failed, worst_ms, cause, .. } = self;
        write!(f, "{from_second:>11.3}{ms:>8.0}{searches:>9}{failed:>9}{worst_ms:>10.1}  {cause}")?;
        if let Some(stall_ms) = self.stall_ms {
            write!(f, " for {stall_ms:.0} ms")?;
        }
        write!(f, "; {}", by_size(&self.parts_ms, 1))
    }
}

impl Display for Cause {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        f.write_str(&self.kind.replace('_', " "))?;
        self.server.map_or(Ok(()), |server| write!(f, " on server {server}"))?;
        self.activity.as_ref().map_or(Ok(()), |activity| write!(f, " ({activity})"))
    }
}

impl Display for Minute {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { from_second, sent, failed, p50_ms, p99_ms, times } = self;
        write!(f, "{:>6}{sent:>10}{failed:>9}{p50_ms:>8.2}{p99_ms:>8.2}", from_second / 60)?;
        let TimesPerSearch { generator_cpu_us, server_cpu_us, servers_counted, .. } = times;
        write!(f, "{generator_cpu_us:>14.0}{server_cpu_us:>11.0}{servers_counted:>9}")
    }
}

impl Display for Backlogs {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { unanswered, unlinked, outbox_messages, lag, tombstones, .. } = self;
        write!(f, "{unanswered} unanswered, {unlinked} unlinked, ")?;
        write!(f, "{outbox_messages} outbox messages, lag {lag}, {tombstones} tombstones")
    }
}

impl Display for ReportWindow {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { from_second, sent, partial, errors, p99_ms, recall } = self;
        write!(f, "{from_second:>6}{sent:>10}{partial:>9}{errors:>9}{p99_ms:>8.2}")?;
        recall.map_or(Ok(()), |recall| write!(f, "  {recall}"))
    }
}

impl Display for Pace {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            Self::Open { per_s } => write!(f, "{per_s:.0} searches/s"),
            Self::Closed { in_flight } => write!(f, "{in_flight} searches in flight"),
        }
    }
}

impl Display for RecallFigures {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{:.4} ± {:.4}", self.mean, self.standard_error)
    }
}

impl Display for Latency {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { p50, p99, p999, max, .. } = self;
        write!(f, "p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2}, max {max:.2} ms")
    }
}

impl Display for Spread {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "mean {:.2}, p99 {}", self.mean, self.p99)
    }
}

impl Display for AnswerBreaches {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self.count {
            0 => f.write_str("none"),
            count => write!(f, "{count}, such as {:?}", self.examples),
        }
    }
}
