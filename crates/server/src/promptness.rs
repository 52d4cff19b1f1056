//! Has the kernel run a thread soon after it wakes, without giving it more of the processor.
//!
//! A write passes through a dozen wake-ups in a row. On a busy machine each may wait out the time
//! slice of a search thread, about 3 ms, unless the woken thread has asked for a shorter one.

use std::time::Duration;

const SLICE: Duration = Duration::from_micros(300);

/// Concerns the calling thread, and those that it starts. It needs no privilege, and kernels before
/// 6.12 ignore it.
pub fn ask_for_short_slices() {
    let Ok(niceness) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: SLICE.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads the attributes, which state their own size. A refusal does no harm.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
