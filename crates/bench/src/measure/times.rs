//! Where the servers' and the generator's time went, over a whole trial and in each minute of it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use trellis_api::proto::Times;

use super::servers::ratio;
use super::tally::{IntervalTally, WINDOW};

pub const MINUTE: Duration = Duration::from_secs(60);

pub struct TimesReading {
    /// Since the trial began.
    pub at: Duration,
    pub own_cpu: Duration,
    /// Those that answered, by id.
    pub servers: BTreeMap<u32, Times>,
}

/// Times in microseconds, each divided by the number of searches that were sent.
#[derive(Clone, Debug, Default, Serialize)]
pub struct TimesPerSearch {
    pub generator_cpu_us: f64,
    /// How many servers the other figures cover.
    pub servers_counted: usize,
    pub server_cpu_us: f64,
    /// The servers' CPU by kind of thread.
    pub threads: BTreeMap<String, ThreadsUs>,
    /// Elapsed time on the servers, by part of a search. `handoff` is the coordinators' wait for
    /// other holders, whose visits are also counted in the other parts.
    pub parts_us: BTreeMap<&'static str, f64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ThreadsUs {
    pub user_us: f64,
    pub kernel_us: f64,
    /// Waiting for a core, which is not CPU time.
    pub runnable_us: f64,
}

impl TimesPerSearch {
    /// It goes by the rate of searches and not by their number, since a reading may come late. A
    /// server that did not answer both readings is left out.
    pub fn between(first: &TimesReading, last: &TimesReading, searches_per_s: f64) -> Self {
        let searches = searches_per_s * (last.at - first.at).as_secs_f64();
        let us = |from_s: f64, to_s: f64| ratio((to_s - from_s).max(0.0) * 1e6, searches);
        let generator_cpu_us = us(first.own_cpu.as_secs_f64(), last.own_cpu.as_secs_f64());
        let mut times = Self { generator_cpu_us, ..Self::default() };
        for (id, to) in &last.servers {
            let Some(from) = first.servers.get(id) else { continue };
            times.servers_counted += 1;
            for (kind, to) in &to.threads {
                let from = from.threads.get(kind).copied().unwrap_or_default();
                let sum = times.threads.entry(kind.clone()).or_default();
                sum.user_us += us(from.user_seconds, to.user_seconds);
                sum.kernel_us += us(from.kernel_seconds, to.kernel_seconds);
                sum.runnable_us += us(from.runnable_seconds, to.runnable_seconds);
            }
            let [from, to] =
                [from, to].map(|times| times.searches.unwrap_or_default().with_leases_apart());
            for ((part, from_ms), (_, to_ms)) in from.into_iter().zip(to) {
                *times.parts_us.entry(part).or_default() += us(from_ms / 1e3, to_ms / 1e3);
            }
        }
        times.server_cpu_us = times.threads.values().map(|of| of.user_us + of.kernel_us).sum();
        times
    }
}

/// One minute of a trial. Minutes show whether a cluster ages.
#[derive(Clone, Debug, Serialize)]
pub struct Minute {
    pub from_second: u64,
    pub sent: u64,
    /// Partial replies and errors.
    pub failed: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    #[serde(flatten)]
    pub times: TimesPerSearch,
}

impl Minute {
    /// `readings` has one for the start of each minute, and one for the end of the trial.
    pub fn all(
        windows: &[IntervalTally],
        readings: &[TimesReading],
        measured: Duration,
    ) -> Vec<Self> {
        let minutes = windows.chunks((MINUTE.as_secs() / WINDOW.as_secs()) as usize);
        let minute = |(number, (windows, readings)): (u32, (&[IntervalTally], &[TimesReading]))| {
            let mut all = IntervalTally::default();
            windows.iter().for_each(|window| all.merge(window));
            let (from, latency) = (MINUTE * number, all.latencies.in_ms());
            let per_s =
                ratio(all.sent as f64, measured.saturating_sub(from).min(MINUTE).as_secs_f64());
            Self {
                from_second: from.as_secs(),
                sent: all.sent,
                failed: all.partial + all.errors,
                p50_ms: latency.p50,
                p99_ms: latency.p99,
                times: TimesPerSearch::between(&readings[0], &readings[1], per_s),
            }
        };
        (0..).zip(minutes.zip(readings.windows(2))).map(minute).collect()
    }
}

#[cfg(test)]
mod tests {
    use trellis_api::proto::CpuTimes;

    use super::*;

    fn reading(at_s: u64, user_seconds: f64) -> TimesReading {
        let used = CpuTimes { user_seconds, kernel_seconds: at_s as f64, ..Default::default() };
        let times = Times { threads: [("search".to_owned(), used)].into(), ..Times::default() };
        let at = Duration::from_secs(at_s);
        TimesReading { at, own_cpu: at / 2, servers: [(1, times)].into() }
    }

    #[test]
    fn each_minute_has_its_own_cpu_a_search_even_if_it_is_short_or_was_read_late() {
        let windows = vec![IntervalTally { sent: 10_000, errors: 1, ..Default::default() }; 8];
        let readings = [reading(0, 0.0), reading(62, 62.0), reading(80, 62.0 + 36.0)];
        let minutes = Minute::all(&windows, &readings, Duration::from_secs(80));
        let seen =
            minutes.iter().map(|m| (m.failed, m.times.server_cpu_us, m.times.generator_cpu_us));
        assert_eq!(Vec::from_iter(seen), [(6, 2000.0, 500.0), (2, 3000.0, 500.0)]);
    }
}
