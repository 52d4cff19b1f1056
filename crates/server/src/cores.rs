//! Lets a thread that is about to sleep give its core to one that it is waiting for.
//!
//! On a nearly busy machine the kernel leaves a preempted thread queued on its own core for a
//! millisecond or more, although others fall idle meanwhile. See journal/lending-cores.md.

use parking_lot::Mutex;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// One of this process's threads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KernelThread(Pid);

impl KernelThread {
    pub fn current() -> Self {
        thread_local!(static ID: Pid = gettid());
        Self(ID.with(|id| *id))
    }

    /// Whether it has a core at this moment, which shows in that its CPU time advances.
    fn is_running(self) -> bool {
        self.cpu_time() != self.cpu_time()
    }

    fn cpu_time(self) -> (libc::time_t, libc::c_long) {
        // This is how the kernel numbers a thread's clock, as in `pthread_getcpuclockid`.
        let clock = !self.0.as_raw_pid() << 3 | 6;
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the call writes only `time`, which outlives it.
        unsafe { libc::clock_gettime(clock, &raw mut time) };
        (time.tv_sec, time.tv_nsec)
    }

    /// Moves it to the caller's core, if it may run there. It is free to move on afterwards.
    fn move_here(self) -> Option<()> {
        // A second mover would take the one core for all that the thread is allowed.
        static MOVING: Mutex<()> = Mutex::new(());
        let _moving = MOVING.try_lock()?;
        let (core, mut here) = (sched_getcpu(), CpuSet::new());
        let allowed = sched_getaffinity(Some(self.0)).ok().filter(|cores| cores.is_set(core))?;
        here.set(core);
        sched_setaffinity(Some(self.0), &here).ok()?;
        sched_setaffinity(Some(self.0), &allowed).ok()
    }
}

/// Moves the first of these threads that has no core to the caller's.
pub fn lend_core(threads: impl IntoIterator<Item = KernelThread>) {
    threads.into_iter().find(|thread| !thread.is_running()).and_then(KernelThread::move_here);
}

/// How many cores the machine has, including those that this process may not use.
pub fn of_machine() -> usize {
    // SAFETY: `sysconf` takes no pointer.
    unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as usize
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn the_kernel_accepts_a_threads_clock_and_a_moved_thread_keeps_its_cores() {
        let ((report, reports), (_end, ended)) = (channel(), channel::<()>());
        std::thread::spawn(move || (report.send(KernelThread::current()), ended.recv()));
        let sleeper = reports.recv().unwrap();
        while sleeper.is_running() {}
        assert!((0..1000).any(|_| KernelThread::current().is_running()));
        lend_core([KernelThread::current(), sleeper]);
        assert_eq!(sched_getaffinity(Some(sleeper.0)), sched_getaffinity(None));
    }
}
