//! Settings and counters in a shared file, for an experiment.
#![allow(unsafe_code)]
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
unsafe extern "C" {
    fn mmap(a: usize, n: usize, p: i32, f: i32, fd: i32, o: i64) -> *const AtomicU64;
}
static ALL: LazyLock<&'static [AtomicU64]> = LazyLock::new(|| {
    let Ok(path) = std::env::var("KNOBS") else {
        return Vec::from_iter((0..8192).map(|_| AtomicU64::new(0))).leak();
    };
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    unsafe { std::slice::from_raw_parts(mmap(0, 65536, 3, 1, file.as_raw_fd(), 0), 8192) }
});
pub fn k(n: usize, default: u64) -> u64 {
    ALL[n].load(Relaxed).checked_sub(1).unwrap_or(default)
}
pub fn us(n: usize, default: u64) -> Duration {
    Duration::from_micros(k(n, default))
}
pub fn time(n: usize, d: Duration) {
    ALL[128 + 16 * n].fetch_add(1, Relaxed);
    ALL[129 + 16 * n].fetch_add(d.as_nanos() as u64, Relaxed);
}
pub fn hist(n: usize, d: Duration) {
    ALL[1024 * (n + 1) + (d.as_micros() as usize / 100).min(1023)].fetch_add(1, Relaxed);
}
