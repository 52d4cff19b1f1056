//! The process's CPU time by kind of thread, as the kernel counts it in `/proc`.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use trellis_api::proto::CpuTimes;

const OTHER: &str = "other";

/// Reads two files for each thread, so a search thread should not call this itself.
pub fn by_kind_of_thread() -> BTreeMap<String, CpuTimes> {
    let mut kinds = BTreeMap::<String, CpuTimes>::new();
    for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let read = |file| fs::read_to_string(thread.path().join(file)).unwrap_or_default();
        let stat = read("stat");
        let Some((name, used)) = parse_stat(&stat) else { continue };
        let kind = kind_of(name);
        let sum = kinds.entry(kind.unwrap_or(OTHER).to_owned()).or_default();
        sum.threads += 1;
        sum.threads_on_disk += used.threads_on_disk;
        if kind.is_some() {
            sum.user_seconds += used.user_seconds;
            sum.kernel_seconds += used.kernel_seconds;
            let runnable = runnable_time(&read("schedstat")).unwrap_or_default();
            sum.runnable_seconds += runnable.as_secs_f64();
        }
    }
    // The other threads' time is found by subtraction, so that it includes threads that have ended.
    let process = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let all = parse_stat(&process).unwrap_or_default().1;
    let rest =
        |time: fn(&CpuTimes) -> f64| (time(&all) - kinds.values().map(time).sum::<f64>()).max(0.0);
    let rest = (rest(|used| used.user_seconds), rest(|used| used.kernel_seconds));
    let other = kinds.entry(OTHER.to_owned()).or_default();
    (other.user_seconds, other.kernel_seconds) = rest;
    kinds
}

/// The kind of a thread that lasts as long as the process.
fn kind_of(name: &str) -> Option<&'static str> {
    match name {
        "control" => Some("control"),
        "recall" => Some("recall"),
        "log" | "lookup" | "transfer" | "background" | "plan" => Some("jobs"),
        _ => name.starts_with("search-").then_some("search"),
    }
}

/// The name and the CPU time in a `stat` file. See proc_pid_stat(5).
fn parse_stat(stat: &str) -> Option<(&str, CpuTimes)> {
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(')')?;
    let ticks_per_s = rustix::param::clock_ticks_per_second() as f64;
    let mut ticks = fields.split_whitespace().skip(11);
    let mut seconds = || Some(ticks.next()?.parse::<f64>().ok()? / ticks_per_s);
    let (user_seconds, kernel_seconds) = (seconds()?, seconds()?);
    let threads_on_disk = fields.starts_with(" D").into();
    Some((name, CpuTimes { user_seconds, kernel_seconds, threads_on_disk, ..CpuTimes::default() }))
}

/// How long a thread has waited for a core, from its `schedstat` file.
pub fn runnable_time(schedstat: &str) -> Option<Duration> {
    schedstat.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_times_are_found_after_a_name_with_spaces_and_parentheses() {
        let (name, used) = parse_stat("7 (a (b) c) D 1 7 7 0 -1 4 9 0 2 0 250 75 0 0 20").unwrap();
        assert_eq!((name, used.user_seconds, used.kernel_seconds), ("a (b) c", 2.5, 0.75));
        assert_eq!(used.threads_on_disk, 1);
        assert_eq!(runnable_time("91226 54912 2\n"), Some(Duration::from_nanos(54_912)));
    }
}
