//! Watches the servers, and this process, while a trial runs.

use std::collections::BTreeMap;
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use trellis_api::ClusterStatus;

use super::bursts::Evidence;
use super::pauses::{MachinePauses, PauseProbes};
use super::thread_states::StateWatch;
use super::times::{MINUTE, TimesReading};
use super::{Backlogs, Latencies};
use crate::load::RunningTrial;
use crate::target::{BenchClient, Target};

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Monitor {
    /// The reading at the end of the warm-up.
    pub first: Reading,
    pub last: Reading,
    pub backlogs: Vec<Backlogs>,
    pub peak_rss_bytes: BTreeMap<u32, u64>,
    /// The network's round-trip times, measured before the load starts.
    pub round_trips: Latencies,
    /// One reading at the end of the warm-up, one after each minute, and one at the end.
    pub times: Vec<TimesReading>,
    pub states: StateWatch,
    pub machine: MachinePauses,
    /// What the servers' slow-search logs have shown.
    pub evidence: Evidence,
    /// For each server, the time by its own clock up to which its log has been read.
    read_until_us: BTreeMap<u32, u64>,
    /// When the logs were last asked for, and the servers that answered.
    last_asked: (f64, Vec<u32>),
    probes: PauseProbes,
}

#[derive(Clone)]
pub struct Reading {
    pub cluster: ClusterStatus,
    pub own_cpu: Duration,
}

impl Reading {
    fn take(target: &Target, probes: &PauseProbes) -> Result<Self> {
        Ok(Self { own_cpu: own_cpu(probes), cluster: target.control.cluster()? })
    }
}

fn own_cpu(probes: &PauseProbes) -> Duration {
    let all = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    all.saturating_sub(probes.cpu())
}

impl Monitor {
    pub fn start(target: &Target) -> Result<Self> {
        let round_trips = round_trips(&target.control.cluster()?);
        let probes = PauseProbes::start();
        let first = Reading::take(target, &probes)?;
        Ok(Self {
            last: first.clone(),
            first,
            backlogs: Vec::new(),
            peak_rss_bytes: BTreeMap::new(),
            round_trips,
            times: Vec::new(),
            states: StateWatch::default(),
            machine: MachinePauses::default(),
            evidence: Evidence::default(),
            read_until_us: BTreeMap::new(),
            last_asked: Default::default(),
            probes,
        })
    }

    /// Takes readings until the trial is over, and returns the time at which it ended.
    pub fn watch(&mut self, run: &RunningTrial, is_over: impl Fn() -> bool) -> Duration {
        let RunningTrial { trial, target, began, unanswered_writes, .. } = run;
        let mut warming_up = !trial.warm_up.is_zero();
        let mut next_look = if warming_up { trial.warm_up } else { LOOK_EVERY };
        let start = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + trial.warm_up;
        let start_us = start.saturating_sub(began.elapsed()).as_micros() as u64;
        loop {
            let (over, now) = (is_over(), began.elapsed());
            let ends_minute = over || now >= trial.warm_up + MINUTE * self.times.len() as u32;
            if ends_minute || now >= next_look {
                let reading = self.read_times(&target.control, now);
                self.times.extend(ends_minute.then_some(reading));
            }
            if over || now >= next_look {
                next_look = now + LOOK_EVERY;
                let unanswered = unanswered_writes.load(Ordering::Relaxed);
                // A failed reading is skipped. A cluster that is too busy to report its status will
                // fail the trial's other conditions.
                if let Ok(reading) = Reading::take(target, &self.probes) {
                    if std::mem::take(&mut warming_up) {
                        self.first = reading.clone();
                    }
                    let backlog = Backlogs::of(&reading.cluster, &target.name);
                    self.record(reading, Backlogs { unanswered, ..backlog });
                }
                let second = began.elapsed().as_secs_f64() - trial.warm_up.as_secs_f64();
                self.read_logs(&target.control, start_us, second);
            }
            if over {
                self.machine = self.probes.finish(*began + trial.warm_up);
                return now;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    fn read_times(&mut self, control: &BenchClient, at: Duration) -> TimesReading {
        let own_cpu = own_cpu(&self.probes);
        let answers = control.runtime.block_on(control.client.times()).into_iter();
        let servers: BTreeMap<_, _> =
            answers.filter_map(|(id, times)| Some((id, times.ok()?))).collect();
        servers.iter().for_each(|(&id, times)| self.states.record(id, at.as_secs_f64(), times));
        TimesReading { at, own_cpu, servers }
    }

    /// Reads what is new in the servers' slow-search logs. They are bounded, so this cannot wait
    /// for the trial's end. `start_us` is the end of the warm-up, and `second` counts from there.
    fn read_logs(&mut self, control: &BenchClient, start_us: u64, second: f64) {
        let since_us = |id| self.read_until_us.get(&id).copied().unwrap_or(start_us);
        let answers = control.runtime.block_on(control.client.slow_logs(since_us)).into_iter();
        let (ids, logs): (Vec<_>, Vec<_>) =
            answers.filter_map(|(id, log)| Some((id, log.ok()?))).unzip();
        self.read_until_us.extend(ids.iter().zip(&logs).map(|(&id, log)| (id, log.now_us)));
        self.evidence.add_logs(&logs, start_us);
        let (before, had_answered) = &self.last_asked;
        for &silent in had_answered.iter().filter(|id| !ids.contains(id)) {
            self.evidence.add_silence(silent, *before, second);
        }
        self.last_asked = (second, ids);
    }

    fn record(&mut self, reading: Reading, backlog: Backlogs) {
        for server in &reading.cluster.servers {
            let peak = self.peak_rss_bytes.entry(server.id).or_default();
            *peak = server.rss_bytes.max(*peak);
        }
        self.backlogs.push(backlog);
        self.last = reading;
    }
}

/// Measures the network's round trip by timing TCP handshakes, which the servers' kernels answer
/// without involving Trellis.
fn round_trips(cluster: &ClusterStatus) -> Latencies {
    const EACH: usize = 5;
    let mut times = Latencies::default();
    let up = cluster.servers.iter().filter(|server| server.up);
    let addresses =
        up.filter_map(|server| server.url.rsplit("//").next()?.to_socket_addrs().ok()?.next());
    for address in addresses.flat_map(|address| [address; EACH]) {
        let started = Instant::now();
        if let Ok(_open) = TcpStream::connect_timeout(&address, Duration::from_secs(1)) {
            times.record(started.elapsed());
        }
    }
    times
}
