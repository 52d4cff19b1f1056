//! What each server's threads were doing during a trial, and what its machine sent.

use std::collections::BTreeMap;

use serde::Serialize;
use trellis_api::proto::{CpuTimes, Times};

use super::servers::ratio;

/// How many threads of one kind were in each state, on average. The five add up to their number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct ThreadStates {
    pub user: f64,
    pub kernel: f64,
    /// Waiting for a core.
    pub runnable: f64,
    /// From samples, where the others are from the kernel's counters.
    pub on_disk: f64,
    pub asleep: f64,
}

impl ThreadStates {
    pub fn plus(self, other: Self) -> Self {
        Self {
            user: self.user + other.user,
            kernel: self.kernel + other.kernel,
            runnable: self.runnable + other.runnable,
            on_disk: self.on_disk + other.on_disk,
            asleep: self.asleep + other.asleep,
        }
    }
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ServerStates {
    /// By kind of thread.
    pub threads: BTreeMap<String, ThreadStates>,
    /// By the server's whole machine, so servers that share one show the same figures.
    pub sent_bytes_per_s: f64,
    pub sent_packets_per_s: f64,
}

/// The readings of one server, each with its second.
struct Watch {
    first: (f64, Times),
    last: (f64, Times),
    readings: f64,
    /// For each kind, the sums over all readings of its threads, and of those on disk.
    seen: BTreeMap<String, (f64, f64)>,
}

#[derive(Default)]
pub struct StateWatch(BTreeMap<u32, Watch>);

impl StateWatch {
    pub fn record(&mut self, server: u32, second: f64, times: &Times) {
        let reading = || (second, times.clone());
        let watch = self.0.entry(server).or_insert_with(|| Watch {
            first: reading(),
            last: reading(),
            readings: 0.0,
            seen: BTreeMap::new(),
        });
        (watch.last, watch.readings) = (reading(), watch.readings + 1.0);
        for (kind, now) in &times.threads {
            let (threads, on_disk) = watch.seen.entry(kind.clone()).or_default();
            *threads += f64::from(now.threads);
            *on_disk += f64::from(now.threads_on_disk);
        }
    }

    pub fn by_server(&self) -> BTreeMap<u32, ServerStates> {
        self.0.iter().map(|(&id, watch)| (id, watch.states())).collect()
    }
}

impl Watch {
    fn states(&self) -> ServerStates {
        let ((began, first), (ended, last)) = (&self.first, &self.last);
        let per_s = |from: f64, to: f64| ratio((to - from).max(0.0), ended - began);
        let of_kind = |(kind, &(threads, on_disk)): (&String, &(f64, f64))| {
            let [from, to]: [CpuTimes; 2] =
                [first, last].map(|times| times.threads.get(kind).copied().unwrap_or_default());
            let user = per_s(from.user_seconds, to.user_seconds);
            let kernel = per_s(from.kernel_seconds, to.kernel_seconds);
            let runnable = per_s(from.runnable_seconds, to.runnable_seconds);
            let on_disk = on_disk / self.readings;
            let asleep = (threads / self.readings - user - kernel - runnable - on_disk).max(0.0);
            (kind.clone(), ThreadStates { user, kernel, runnable, on_disk, asleep })
        };
        let sent = |count: fn(&Times) -> u64| per_s(count(first) as f64, count(last) as f64);
        ServerStates {
            threads: self.seen.iter().map(of_kind).collect(),
            sent_bytes_per_s: sent(|times| times.machine_sent_bytes),
            sent_packets_per_s: sent(|times| times.machine_sent_packets),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_is_asleep_for_whatever_time_is_left() {
        let mut watch = StateWatch::default();
        for (second, threads_on_disk) in [(10.0, 0), (12.0, 1)] {
            let used = CpuTimes {
                user_seconds: second,
                kernel_seconds: second / 2.0,
                runnable_seconds: second / 4.0,
                threads: 4,
                threads_on_disk,
            };
            let (threads, machine_sent_bytes) = ([("jobs".into(), used)].into(), 7 * second as u64);
            watch.record(3, second, &Times { threads, machine_sent_bytes, ..Times::default() });
        }
        let server = &watch.by_server()[&3];
        let states =
            ThreadStates { user: 1.0, kernel: 0.5, runnable: 0.25, on_disk: 0.5, asleep: 1.75 };
        assert_eq!((server.threads["jobs"], server.sent_bytes_per_s), (states, 7.0));
    }
}
