//! Records the pauses of the machine itself, with a real-time thread on each core.
//!
//! No ordinary thread can keep such a thread from running. So if it wakes late, the hypervisor or
//! the kernel had its core, and no program could have done better.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

/// How long a probe sleeps. A pause is measured short by up to this much.
const SLEEP: Duration = Duration::from_millis(2);
const MIN_PAUSE: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, Default, Serialize)]
pub struct MachinePauses {
    pub cores_watched: usize,
    /// False if real-time priority was refused. A pause may then be only a wait for a busy core.
    pub real_time: bool,
    pub pauses: Vec<Pause>,
}

/// A time during which one core or more was paused.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Pause {
    /// Counted from the end of the warm-up.
    pub from_second: f64,
    /// The longest that any one core was paused.
    pub ms: f64,
    pub cores: usize,
}

/// The running probes, which end when this is dropped.
pub struct PauseProbes {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Option<CoreRecord>>>,
}

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    cpu_ns: AtomicU64,
}

struct CoreRecord {
    real_time: bool,
    /// The start and the length of each pause.
    pauses: Vec<(Instant, Duration)>,
}

impl PauseProbes {
    /// Watches the cores that this thread may run on. A probe would disturb whatever is pinned to
    /// any other.
    pub fn start() -> Self {
        let shared = Arc::<Shared>::default();
        let allowed = sched_getaffinity(None).unwrap_or_default();
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
        let spawn = |core| {
            let shared = shared.clone();
            thread::Builder::new().name("pauses".into()).spawn(move || probe(core, &shared)).ok()
        };
        Self { threads: cores.filter_map(spawn).collect(), shared }
    }

    /// The CPU time that the probes have used, which is no cost of the client's.
    pub fn cpu(&self) -> Duration {
        Duration::from_nanos(self.shared.cpu_ns.load(Relaxed))
    }

    /// Stops the probes, and returns the pauses that began after `start`.
    pub fn finish(&mut self, start: Instant) -> MachinePauses {
        self.shared.stop.store(true, Relaxed);
        let cores = self.threads.drain(..).filter_map(|thread| thread.join().ok()?);
        let cores: Vec<_> = cores.collect();
        let pauses = cores.iter().flat_map(|core| &core.pauses);
        let pauses = pauses
            .filter_map(|&(from, length)| Some((from.checked_duration_since(start)?, length)));
        MachinePauses {
            cores_watched: cores.len(),
            real_time: !cores.is_empty() && cores.iter().all(|core| core.real_time),
            pauses: merge(pauses.collect()),
        }
    }
}

impl Drop for PauseProbes {
    fn drop(&mut self) {
        self.shared.stop.store(true, Relaxed);
    }
}

/// Returns `None` if this process may not run on the core.
fn probe(core: usize, shared: &Shared) -> Option<CoreRecord> {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only).ok()?;
    let mut record = CoreRecord { real_time: ask_for_real_time(), pauses: Vec::new() };
    let (mut woke, mut counted_ns) = (Instant::now(), 0);
    while !shared.stop.load(Relaxed) {
        for _ in 0..16 {
            let due = woke + SLEEP;
            thread::sleep(SLEEP);
            woke = Instant::now();
            if woke - due >= MIN_PAUSE {
                record.pauses.push((due, woke - due));
            }
        }
        let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()?.as_nanos() as u64;
        shared.cpu_ns.fetch_add(cpu - std::mem::replace(&mut counted_ns, cpu), Relaxed);
    }
    Some(record)
}

/// Gives the calling thread the lowest real-time priority, and returns whether that was allowed.
#[allow(unsafe_code)]
fn ask_for_real_time() -> bool {
    let priority = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call only reads `priority`, which outlives it.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &priority) == 0 }
}

/// Makes one pause of those of several cores that began while its first lasted.
fn merge(mut of_cores: Vec<(Duration, Duration)>) -> Vec<Pause> {
    of_cores.sort();
    let (mut pauses, mut first_ends) = (Vec::<Pause>::new(), Duration::ZERO);
    for (from, length) in of_cores {
        let ms = length.as_secs_f64() * 1e3;
        match pauses.last_mut().filter(|_| from < first_ends) {
            Some(pause) => (pause.ms, pause.cores) = (pause.ms.max(ms), pause.cores + 1),
            None => {
                first_ends = from + length;
                pauses.push(Pause { from_second: from.as_secs_f64(), ms, cores: 1 });
            }
        }
    }
    pauses
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pauses_of_several_cores_at_once_are_one() {
        let of_cores =
            [[3000, 500], [1000, 250], [1125, 500]].map(|ms| ms.map(Duration::from_millis).into());
        let pause = |from_second, cores| Pause { from_second, ms: 500.0, cores };
        assert_eq!(merge(of_cores.into()), [pause(1.0, 2), pause(3.0, 1)]);
    }

    #[test]
    fn a_generator_that_is_pinned_to_one_core_watches_no_other() {
        let mut one = CpuSet::new();
        one.set(rustix::thread::sched_getcpu());
        sched_setaffinity(None, &one).unwrap();
        assert_eq!(PauseProbes::start().finish(Instant::now()).cores_watched, 1);
    }

    #[test]
    fn probes_run_on_the_cores_whether_or_not_real_time_is_allowed() {
        assert!(PauseProbes::start().finish(Instant::now()).cores_watched > 0);
    }
}
