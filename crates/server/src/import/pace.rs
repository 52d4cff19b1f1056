//! Keeps imports to the CPU time that clients' searches leave.
//!
//! A low priority is not enough for that. Busy threads also take a search's caches, its half of a core, and
//! its container's quota. See journal/imports-beside-searches.md.

use std::cell::Cell;
use std::time::Duration;

use parking_lot::Mutex;
use trellis_types::Moment;

use crate::host::clock::{now, thread_time};

/// Searches that take less than this share of the search threads are not worth slowing an import for.
const QUIET_LOAD: f32 = 0.03;
/// Imports and searches together take no more than this share of the search threads' cores.
const TARGET_LOAD: f32 = 0.7;
/// But imports always get this share, so that they end.
const LEAST_SHARE: f32 = 0.08;
/// A thread that waits looks this often whether the searches have stopped.
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// One budget for all of a server's imports.
#[derive(Default)]
pub struct ImportPace(Mutex<Account>);

#[derive(Default)]
struct Account {
    cores: Option<f32>,
    paid_until: Moment,
}

impl ImportPace {
    /// `load` is the share of the search threads' time that clients' searches take.
    pub fn follow_searches(&self, load: f32, search_threads: usize) {
        let share = (load >= QUIET_LOAD).then(|| (TARGET_LOAD - load).max(LEAST_SHARE));
        self.0.lock().cores = share.map(|share| share * search_threads as f32);
    }

    /// How many cores imports may use, or `None` if there are no searches to yield to.
    pub fn cores(&self) -> Option<f32> {
        self.0.lock().cores
    }

    /// Blocks until the CPU time that this thread has taken since its last call has been paid for.
    pub fn pause(&self) {
        thread_local!(static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) });
        let taken = thread_time();
        let paid_at = self.charge(taken - CHARGED.replace(taken), now());
        while now() < paid_at && self.cores().is_some() {
            std::thread::sleep((paid_at - now()).min(LOOK_EVERY));
        }
    }

    /// Returns when work that has just taken so much CPU time will have been paid for.
    pub fn charge(&self, cost: Duration, now: Moment) -> Moment {
        let Account { cores, paid_until } = &mut *self.0.lock();
        *paid_until = cores.map_or(now, |cores| now.max(*paid_until) + cost.div_f32(cores));
        *paid_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many milliseconds ten threads must wait in all, once each has worked for 40.
    fn wait_ms(pace: &ImportPace, load: f32) -> u32 {
        pace.follow_searches(load, 4);
        let paid = (0..10).map(|_| pace.charge(Duration::from_millis(40), Moment::ZERO));
        (1000.0 * (paid.last().unwrap() - Moment::ZERO).as_secs_f32()).round() as u32
    }

    #[test]
    fn imports_share_what_searches_leave_and_never_stop() {
        let waits = [0.0, 0.2, 0.6, 1.0].map(|load| wait_ms(&ImportPace::default(), load));
        assert_eq!(waits, [0, 200, 1000, 1250]);
    }

    #[test]
    fn a_debt_is_forgiven_once_searches_have_stopped() {
        let pace = ImportPace::default();
        assert_eq!([1.0, 0.0, 0.2].map(|load| wait_ms(&pace, load)), [1250, 0, 200]);
    }
}
