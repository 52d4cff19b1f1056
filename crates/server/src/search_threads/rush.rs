//! Lets work that no client waits for give way while searches queue.
//!
//! A backlog drains only as fast as the CPU that is spare, and near the rated load that is about a tenth.
//! Linking and trials take about as much, and priorities do not get it back: they often run on a core that
//! looks idle, and is a busy one's twin, and each new edge closes the gate. So they wait during a *rush*.
//!
//! They wait for no longer than the server has been calm before, so a standing overload cannot starve them.
//! See journal/recovery-from-stalls.md.

use std::time::Duration;

use parking_lot::Mutex;
use trellis_types::Moment;

use crate::host::clock::now;

/// A rush begins when a search has waited this long for room in the pool.
const LONG_WAIT: Duration = Duration::from_millis(2);
/// It ends this long after the last such wait, since a backlog moves from server to server as it drains.
const ENDS_AFTER: Duration = Duration::from_millis(20);
/// The longest that work gives way at a time. A leader takes twice as long for a sign that linking is overloaded.
const MOST_CREDIT: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub struct Rush(Mutex<Latest>);

#[derive(Debug, Default)]
struct Latest {
    began: Moment,
    ends: Moment,
    /// For how long from its beginning work gives way. Calm time earns it, and giving way spends it.
    credit: Duration,
}

impl Rush {
    /// Takes note of how long a driver's next search has waited.
    pub fn note(&self, wait: Duration, now: Moment) {
        if wait < LONG_WAIT {
            return;
        }
        let mut rush = self.0.lock();
        if now > rush.ends {
            let left = rush.credit.saturating_sub(rush.ends - rush.began);
            (rush.began, rush.credit) = (now, MOST_CREDIT.min(left + (now - rush.ends)));
        }
        rush.ends = rush.ends.max(now + ENDS_AFTER);
    }

    /// How long to give way before asking again.
    fn pause(&self, now: Moment) -> Duration {
        let rush = self.0.lock();
        rush.ends.min(rush.began + rush.credit) - now
    }

    /// Sleeps while searches are to go first.
    pub fn give_way(&self) {
        while let Some(pause) = Some(self.pause(now())).filter(|pause| !pause.is_zero()) {
            std::thread::sleep(pause);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds of ten seconds in which work gives way, if searches wait long in those that `queues` picks.
    fn given_way(queues: impl Fn(u64) -> bool) -> Vec<u64> {
        let rush = Rush::default();
        let gives_way = |&ms: &u64| {
            let now = Moment::ZERO + Duration::from_millis(60_000 + ms);
            rush.note(if queues(ms) { LONG_WAIT } else { LONG_WAIT / 2 }, now);
            !rush.pause(now).is_zero()
        };
        (0..10_000).filter(gives_way).collect()
    }

    #[test]
    fn work_gives_way_to_each_backlog_until_it_has_drained() {
        let expected = (0..10_000).filter(|ms| (500..620).contains(&(ms % 1000)));
        assert_eq!(given_way(|ms| (500..=600).contains(&(ms % 1000))), Vec::from_iter(expected));
    }

    #[test]
    fn a_standing_overload_holds_work_up_once_and_one_with_gaps_for_half_of_the_time_at_most() {
        assert_eq!(given_way(|_| true), Vec::from_iter(0..250));
        for queued_ms in [1, 30, 60, 75] {
            let held_up_ms = given_way(|ms| ms % 100 < queued_ms).len();
            assert!((500..=5125).contains(&held_up_ms), "{held_up_ms} of {queued_ms}");
        }
    }
}
