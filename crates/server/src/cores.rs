//! The size of the machine, which several servers may share.

/// How many cores the machine has, including those that this process may not use.
pub fn of_machine() -> usize {
    // SAFETY: `sysconf` takes no pointer.
    unsafe { libc::sysconf(libc::_SC_NPROCESSORS_ONLN) }.max(1) as usize
}
