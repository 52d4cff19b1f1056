//! The cores of the machine, which several servers may share.
//!
//! A server may keep its *busy* threads, those that pass the gate, to a few *own* cores. Their caches
//! stay warm, and a thread that waits at the gate frees a core for the one that it waits for. All
//! other threads, such as an import's, use any core. See journal/waits-in-series.md.

use std::num::NonZero;
use std::sync::{LazyLock, OnceLock};
use std::thread::available_parallelism;

use anyhow::{Result, ensure};
use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

static OWN: OnceLock<CpuSet> = OnceLock::new();
/// How many cores the whole process may use.
pub static OF_PROCESS: LazyLock<usize> =
    LazyLock::new(|| available_parallelism().map_or(1, NonZero::get));

/// Chooses the process's own cores, if any are listed. Call this before any busy thread starts.
pub fn set_own(cores: &[usize]) -> Result<()> {
    if !cores.is_empty() {
        let (allowed, mut own) = (sched_getaffinity(None)?, CpuSet::new());
        for &core in cores {
            let is_allowed = core < CpuSet::MAX_CPU && allowed.is_set(core);
            ensure!(is_allowed, "--cores lists core {core}, which this process may not use");
            own.set(core);
        }
        LazyLock::force(&OF_PROCESS);
        OWN.get_or_init(|| own);
    }
    Ok(())
}

/// Keeps the calling thread to the own cores, and with it any that it starts and that does not [`roam`].
pub fn keep_to_own() {
    OWN.get().inspect(|own| _ = sched_setaffinity(None, own));
}

/// Lets the calling thread use all of the process's cores again.
pub fn roam() {
    if OWN.get().is_some() {
        _ = sched_getaffinity(Some(getpid())).and_then(|all| sched_setaffinity(None, &all));
    }
}

/// How many cores the machine has, including those that this process may not use.
pub fn of_machine() -> usize {
    // SAFETY: `sysconf` takes no pointer.
    unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as usize
}

#[cfg(test)]
mod tests {
    use std::thread::spawn;

    use super::*;

    #[test]
    fn a_busy_thread_keeps_to_its_cores_and_one_that_it_starts_can_roam() {
        let mine = || sched_getaffinity(None).unwrap();
        let all = mine();
        assert!(set_own(&[usize::MAX]).unwrap_err().to_string().contains("may not use"));
        set_own(&[(0..CpuSet::MAX_CPU).find(|&core| all.is_set(core)).unwrap()]).unwrap();
        let started = move || {
            roam();
            mine().count()
        };
        let busy = move || {
            keep_to_own();
            (mine().count(), spawn(started).join().unwrap(), *OF_PROCESS)
        };
        let of_process = available_parallelism().unwrap().get();
        assert_eq!(spawn(busy).join().unwrap(), (1, all.count(), of_process));
    }
}
