//! The most memory that a server has taken, as the kernel counts it.

pub fn peak_mib_of(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// Prints the margin too. The peak includes the program's own pages, so the margin shrinks as the
/// program grows, and the log of scripts/test shows that before a test fails.
#[track_caller]
pub fn assert_within(peak_mib: u64, limit_mib: u64) {
    let place = std::panic::Location::caller();
    println!("margin: the server took {peak_mib} of {limit_mib} MiB, at {place}");
    assert!(peak_mib <= limit_mib, "the server took {peak_mib} MiB, of {limit_mib} allowed");
}
