//! A server's slow-search log: bounded lists of the slow spans and the stalls that its search
//! threads report. Only those take its lock, so a search that is not slow never does.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use trellis_api::{SlowLog, Span, Stall};

/// A list keeps only the [`KEPT_PER_PERIOD`] worst entries of each period of this length. In an
/// overload every search is slow, and the start of the overload would otherwise be pushed out
/// within milliseconds.
const PERIOD_US: u64 = 100_000;
const KEPT_PER_PERIOD: usize = 16;
const MAX_ENTRIES: usize = 1024;

#[derive(Default)]
pub struct SlowLogger(Mutex<Lists>);

#[derive(Default)]
struct Lists {
    searches: Worst<Span>,
    visits: Worst<Span>,
    stalls: Worst<Stall>,
    /// The length of all stalls so far, kept or not, by cause.
    stalled: BTreeMap<&'static str, Duration>,
}

/// The clock is read under the lock. So whatever a reader has not seen is logged no earlier than
/// the `now_us` that it was given.
impl SlowLogger {
    /// Logs a search that this server coordinated. A failure ranks above any success.
    pub fn log_search(&self, took: Duration, has_failed: bool, span: impl FnOnce(u64) -> Span) {
        self.0.lock().searches.offer(wall_clock_us(), (has_failed, took), span);
    }

    pub fn log_visit(&self, took: Duration, span: impl FnOnce(u64) -> Span) {
        self.0.lock().visits.offer(wall_clock_us(), (false, took), span);
    }

    pub fn log_stall(&self, cause: &'static str, took: Duration, stall: impl FnOnce(u64) -> Stall) {
        let mut lists = self.0.lock();
        *lists.stalled.entry(cause).or_default() += took;
        lists.stalls.offer(wall_clock_us(), (false, took), stall);
    }

    pub fn read(&self, since_us: u64) -> SlowLog {
        let lists = self.0.lock();
        let now_us = wall_clock_us();
        let period = since_us..now_us;
        SlowLog {
            now_us,
            searches: lists.searches.logged_in(&period),
            visits: lists.visits.logged_in(&period),
            stalls: lists.stalls.logged_in(&period),
        }
    }

    pub fn stalled(&self) -> BTreeMap<&'static str, Duration> {
        self.0.lock().stalled.clone()
    }
}

fn wall_clock_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// How bad an entry is: whether it is a failure, and then how long it took.
type Rank = (bool, Duration);

/// The worst entries of each recent period, each with the time of its logging, oldest first.
#[derive(Default)]
struct Worst<T>(VecDeque<(u64, Rank, T)>);

impl<T: Clone> Worst<T> {
    /// `entry` is given the time, and is called only if the entry is kept.
    fn offer(&mut self, now_us: u64, rank: Rank, entry: impl FnOnce(u64) -> T) {
        let newest_first = self.0.iter().enumerate().rev();
        let rivals = newest_first.take_while(|(_, (at, ..))| at / PERIOD_US == now_us / PERIOD_US);
        let rivals = rivals.map(|(index, &(_, rank, _))| (rank, index));
        match rivals.clone().min().filter(|_| rivals.count() >= KEPT_PER_PERIOD) {
            Some((least, _)) if least >= rank => return,
            Some((_, index)) => drop(self.0.remove(index)),
            None if self.0.len() == MAX_ENTRIES => drop(self.0.pop_front()),
            None => {}
        }
        self.0.push_back((now_us, rank, entry(now_us)));
    }

    fn logged_in(&self, period_us: &std::ops::Range<u64>) -> Vec<T> {
        let logged = self.0.iter().filter(|(at, ..)| period_us.contains(at));
        logged.map(|(.., entry)| entry.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_keeps_its_longest_and_its_failures_and_leaves_earlier_entries_alone() {
        let mut worst = Worst::default();
        let mut offer = |at_us, has_failed, ms| {
            worst.offer(at_us, (has_failed, Duration::from_millis(ms)), |_| ms);
        };
        offer(0, false, 11);
        offer(PERIOD_US, true, 1);
        (100..5000).chain(20..30).for_each(|ms| offer(PERIOD_US + 1, false, ms));
        let expected: Vec<_> = [11, 1].into_iter().chain(4985..5000).collect();
        assert_eq!(worst.logged_in(&(0..u64::MAX)), expected);
        assert_eq!(worst.logged_in(&(1..PERIOD_US + 1)), [1]);
    }

    #[test]
    fn the_oldest_entries_make_room() {
        let mut worst = Worst::default();
        (0..2000).for_each(|n| worst.offer(n * PERIOD_US, Rank::default(), |_| n));
        assert_eq!(worst.logged_in(&(0..u64::MAX)), Vec::from_iter(976..2000));
    }
}
