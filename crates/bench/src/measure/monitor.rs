//! Watches the servers, and this process, while a trial runs.

use std::collections::BTreeMap;
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use trellis_api::ClusterStatus;

use super::{Backlogs, Latencies};
use crate::load::RunningTrial;
use crate::target::Target;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub struct Monitor {
    /// The reading at the end of the warm-up.
    pub first: Reading,
    pub last: Reading,
    pub backlogs: Vec<Backlogs>,
    pub peak_rss_bytes: BTreeMap<u32, u64>,
    /// The network's round-trip times, measured before the load starts.
    pub round_trips: Latencies,
}

#[derive(Clone)]
pub struct Reading {
    pub cluster: ClusterStatus,
    pub own_cpu: Duration,
}

impl Reading {
    fn take(target: &Target) -> Result<Self> {
        let own_cpu = clock_gettime(ClockId::ProcessCPUTime).try_into()?;
        Ok(Self { cluster: target.control.cluster()?, own_cpu })
    }
}

impl Monitor {
    pub fn start(target: &Target) -> Result<Self> {
        let round_trips = round_trips(&target.control.cluster()?);
        let first = Reading::take(target)?;
        Ok(Self {
            last: first.clone(),
            first,
            backlogs: Vec::new(),
            peak_rss_bytes: BTreeMap::new(),
            round_trips,
        })
    }

    /// Takes readings until the trial is over, and returns the time at which it ended.
    pub fn watch(&mut self, run: &RunningTrial, is_over: impl Fn() -> bool) -> Duration {
        let RunningTrial { trial, target, began, unanswered_writes, .. } = run;
        let mut warming_up = !trial.warm_up.is_zero();
        let mut next_look = if warming_up { trial.warm_up } else { LOOK_EVERY };
        loop {
            let (over, now) = (is_over(), began.elapsed());
            if over || now >= next_look {
                next_look = now + LOOK_EVERY;
                let unanswered = unanswered_writes.load(Ordering::Relaxed);
                // A failed reading is skipped. A cluster that is too busy to report its status will
                // fail the trial's other conditions.
                if let Ok(reading) = Reading::take(target) {
                    if std::mem::take(&mut warming_up) {
                        self.first = reading.clone();
                    }
                    let backlog = Backlogs::of(&reading.cluster, &target.name);
                    self.record(reading, Backlogs { unanswered, ..backlog });
                }
            }
            if over {
                return now;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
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
