//! Measures what the search threads' own load leaves out, so that upkeep yields to that too.
//!
//! Upkeep hardly runs on search threads. It takes the control thread, the link threads, and cores
//! that search threads then have to wait for, as they do beside other servers on the same host.

use std::fs;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// Search threads that wait for a core for this share of the time that they run are fully strained.
const MOST_WAITING: f32 = 0.6;
/// Threads count as running for at least this share of a core, so that a few late wake-ups are no strain.
const LEAST_RUNNING: f32 = 0.2;

/// Heartbeats and beats take about this share of a core however few writes there are, so it does not count as theirs.
const FIXED_CORES: f32 = 0.1;

/// What a server's threads have taken since they began.
#[derive(Clone, Copy, Default)]
struct Taken {
    control: Duration,
    linking: Duration,
    searching: Duration,
    searches_waiting: Duration,
    /// How long the control thread and the link threads have waited for a core.
    writes_waiting: Duration,
    /// The CPU time of the whole process.
    all: Duration,
}

/// Each of these is from 0 to 1.
#[derive(Default)]
pub struct Measured {
    /// How near the server has been to its tightest limit.
    pub strain: f32,
    /// The share of its busy time that writes have taken.
    pub writes_share: f32,
    /// The share of the time that its threads wanted for which other programs had their cores.
    pub crowding: f32,
}

pub struct StrainMeter {
    search_threads: usize,
    last: (Instant, Taken),
}

impl StrainMeter {
    pub fn new(search_threads: usize) -> Self {
        Self { search_threads, last: (Instant::now(), Taken::read()) }
    }

    /// Measures the time since the last call. This reads two files for each thread.
    pub fn measure(&mut self) -> Measured {
        let (since, before) = std::mem::replace(&mut self.last, (Instant::now(), Taken::read()));
        let (taken, span) = (&self.last.1, since.elapsed());
        Measured {
            strain: taken.strain_since(&before, span, self.search_threads),
            writes_share: taken.writes_share(&before, span),
            crowding: taken.crowding_since(&before, span, self.search_threads),
        }
    }
}

impl Taken {
    fn read() -> Self {
        let all = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        let mut taken = Self { all, ..Self::default() };
        for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let read = |file| fs::read_to_string(thread.path().join(file)).unwrap_or_default();
            let sums = match read("comm").trim_end() {
                "control" => [&mut taken.control, &mut taken.writes_waiting],
                "link" => [&mut taken.linking, &mut taken.writes_waiting],
                name if name.starts_with("search-") => {
                    [&mut taken.searching, &mut taken.searches_waiting]
                }
                _ => continue,
            };
            // The file begins with the nanoseconds that the thread has run, and has waited to.
            for (sum, nanos) in sums.into_iter().zip(read("schedstat").split(' ')) {
                *sum += Duration::from_nanos(nanos.parse().unwrap_or(0));
            }
        }
        taken
    }

    fn writes_share(&self, before: &Self, span: Duration) -> f32 {
        let earlier = before.control + before.linking + span.mul_f32(FIXED_CORES);
        let writing = (self.control + self.linking).saturating_sub(earlier);
        let busy = writing + self.searching.saturating_sub(before.searching);
        writing.div_duration_f32(busy.max(Duration::from_nanos(1)))
    }

    fn crowding_since(&self, before: &Self, span: Duration, search_threads: usize) -> f32 {
        let cores = |part: fn(&Self) -> Duration| {
            part(self).saturating_sub(part(before)).div_duration_f32(span)
        };
        let running = cores(|it| it.control + it.linking + it.searching);
        let waiting = cores(|it| it.searches_waiting + it.writes_waiting);
        // The threads of a server that has all its cores wait only for each other.
        let unused = 1.0 - cores(|it| it.all) / search_threads as f32;
        (waiting / (running.max(LEAST_RUNNING) + waiting)).min(unused).max(0.0)
    }

    fn strain_since(&self, before: &Self, span: Duration, search_threads: usize) -> f32 {
        let cores = |part: fn(&Self) -> Duration| {
            part(self).saturating_sub(part(before)).div_duration_f32(span)
        };
        let searching = cores(|it| it.searching);
        let walking = (searching + cores(|it| it.linking)) / search_threads as f32;
        let waiting = cores(|it| it.searches_waiting) / searching.max(LEAST_RUNNING);
        cores(|it| it.control).max(walking).max(waiting / MOST_WAITING).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_is_crowded_by_other_programs_and_not_by_its_own_threads() {
        let percent = |ms: [u64; 3]| {
            let [linking, writes_waiting, all] = ms.map(Duration::from_millis);
            let taken = Taken { linking, writes_waiting, all, ..Taken::default() };
            (100.0 * taken.crowding_since(&Taken::default(), Duration::from_secs(1), 4)).round()
        };
        assert_eq!([[0; 3], [400, 1600, 400], [4000, 8000, 4000]].map(percent), [0.0, 80.0, 0.0]);
        assert_eq!(percent([400, 1600, 4000]), 0.0, "beside its own import");
        assert_eq!(percent([5, 50, 5]), 20.0, "late wake-ups of an idle server");
    }

    #[test]
    fn writes_are_not_blamed_for_what_an_idle_control_thread_takes() {
        let percent = |ms: [u64; 3]| {
            let [control, linking, searching] = ms.map(Duration::from_millis);
            let taken = Taken { control, linking, searching, ..Taken::default() };
            (100.0 * taken.writes_share(&Taken::default(), Duration::from_secs(1))).round()
        };
        assert_eq!([[80, 10, 20], [400, 200, 500]].map(percent), [0.0, 50.0]);
    }

    #[test]
    fn the_strain_is_that_of_the_tightest_limit() {
        let percent = |ms: [u64; 4]| {
            let [control, linking, searching, searches_waiting] = ms.map(Duration::from_millis);
            let taken = Taken { control, linking, searching, searches_waiting, ..Taken::default() };
            (100.0 * taken.strain_since(&Taken::default(), Duration::from_secs(1), 4)).round()
        };
        assert_eq!(percent([700, 0, 400, 0]), 70.0, "the control thread");
        assert_eq!(percent([100, 2000, 400, 0]), 60.0, "linking");
        assert_eq!(percent([100, 0, 400, 180]), 75.0, "too few cores");
        assert_eq!(percent([10, 0, 2, 6]), 5.0, "late wake-ups of an idle server");
    }
}
