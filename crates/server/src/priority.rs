//! What each kind of thread asks of the kernel's scheduler. None of it needs a privilege, all of it
//! concerns only the calling thread and those that it starts, and a refusal does no harm.
//!
//! A write passes through a dozen wake-ups in a row, and searches wait at the gate while the control
//! thread is kept from running. So those few threads go first. See journal/control-thread.md.

use std::io;
use std::time::Duration;

/// On a busy machine a woken thread may wait out another's time slice, about 3 ms, unless it has
/// asked for a shorter one. Kernels before 6.12 ignore that.
const PROMPT_SLICE: Duration = Duration::from_micros(300);
/// Half of a prompt thread's share of a busy core.
const SEARCH_NICENESS: i32 = 3;
/// A third of a search thread's. Any less, and a checkpoint might never end under overload.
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
            Self::Background => _ = rustix::process::nice(BACKGROUND_NICENESS),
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
