//! A report as a table for people.

use std::fmt::{self, Display, Formatter};

use super::backlog::Backlogs;
use super::distribution::{Latency, Spread};
use super::report::{Figures, Generator, RecallFigures, ReportWindow, TrialReport};
use super::servers::Costs;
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
        row!(f, "wrong answers", "{wrong_answers}")?;
        row!(f, "search latency", "{}", searches.latency_ms)?;
        row!(f, "hand-offs", "{}", searches.handoffs)?;
        row!(f, "vertices expanded", "{}", searches.steps)?;
        row!(f, "codes scanned", "{}", searches.scanned)?;
        row!(f, "SSD reads", "{}", searches.reads)?;
        if writes.saved + writes.refused + writes.unknown > 0 {
            let (inserts, deletes) = (writes.inserts_per_s, writes.deletes_per_s);
            row!(f, "saved writes", "{inserts:.0} inserts/s, {deletes:.0} deletes/s")?;
            row!(f, "refused, unknown", "{}, {}", writes.refused, writes.unknown)?;
            row!(f, "write latency", "{} (batches of {})", writes.latency_ms, writes.batch)?;
            row!(f, "written to disk", "{:.0} B an insert", servers.written_bytes_per_insert)?;
            row!(f, "backlog, early", "{}", backlog.early)?;
            row!(f, "backlog, late", "{}", backlog.late)?;
        }
        servers.fmt(f)?;
        let Generator { count, cores, cpu_us_per_search: cpu_us, lateness_ms } = generator;
        row!(f, "generator CPU", "{cpu_us:.0} µs a search, {cores:.1} cores (1 of {count})")?;
        row!(f, "generator lateness", "{lateness_ms}")?;
        row!(f, "network round trip", "{}", self.network_round_trip_ms)?;
        if let Pace::Open { .. } = pace {
            row!(f, "conditions", "{}", verdict(&self.unmet))?;
        }
        if self.windows.len() > 1 {
            writeln!(f, "\nsecond  searches  partial   errors  p99 ms  recall")?;
            self.windows.iter().try_for_each(|window| writeln!(f, "{window}"))?;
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
        let (cpu_us, cores) = (self.cpu_us_per_search, self.cores);
        row!(f, "server CPU", "{cpu_us:.0} µs a search, {cores:.1} cores")?;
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
        let Self { p50, p99, p999, max } = self;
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
