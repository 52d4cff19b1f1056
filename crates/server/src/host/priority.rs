//! The scheduling priority of each kind of thread. No setting needs a privilege, each affects only
//! the calling thread and the threads that it starts, and a failure does no harm.
//!
//! The control thread and the log, lookup and plan threads are `Prompt`, and run ahead of searches.
//! A write passes through a dozen wake-ups in sequence, and searches wait at the gate whenever the
//! control thread is descheduled with the gate closed. See journal/control-thread.md.

use std::io;
use std::time::Duration;

/// The time slice that a prompt thread asks for. On a busy machine a woken thread may have to wait
/// out another's slice, about 3 ms, unless its own is shorter. Kernels before 6.12 ignore the
/// request.
const PROMPT_SLICE: Duration = Duration::from_micros(300);
/// Gives a search thread half of a prompt thread's share of a busy core.
const SEARCH_NICENESS: i32 = 3;
/// Gives a background thread a third of a search thread's share. With any less, a checkpoint might
/// never finish under overload.
const BACKGROUND_NICENESS: i32 = 8;

#[derive(Clone, Copy)]
pub enum Priority {
    Prompt,
    Search,
    Background,
}

impl Priority {
    pub fn assume(self) {
        match self {
            Self::Prompt => _ = ask_for_short_slices(),
            Self::Search => _ = rustix::process::nice(SEARCH_NICENESS),
            Self::Background => {
                _ = rustix::process::nice(BACKGROUND_NICENESS);
                // A thread inherits the cores of the one that started it, which may be a driver on its own core.
                super::cores::roam();
            }
        }
    }
}

fn ask_for_short_slices() -> io::Result<()> {
    let niceness = rustix::process::getpriority_process(None)?;
    let mut attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: PROMPT_SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the attributes state their own size. The kernel reads that much, and writes its own
    // size over it if it finds a field that it does not know.
    let result = unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw mut attributes, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind::{PermissionDenied, Unsupported};

    /// No sanitizer sees what the kernel reads, but the kernel rejects attributes that overrun.
    #[test]
    fn the_kernel_accepts_the_request_for_short_slices_unless_a_sandbox_forbids_it() {
        if let Err(error) = super::ask_for_short_slices() {
            assert!(matches!(error.kind(), PermissionDenied | Unsupported), "{error}");
        }
    }
}
