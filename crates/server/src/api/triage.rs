//! Shares overload between searches and writes.
//!
//! A search that cannot be afforded is turned away, but a write would merely wait, and then take
//! its time from searches. Twice the usual traffic would leave them less than the usual. So while
//! a server goes on turning many searches away, it refuses about the same share of writes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use trellis_types::Moment;

/// Searches must have been turned away in two of these in a row, so a stall costs no write.
const PERIOD: Duration = Duration::from_secs(1);
/// Up to this share of searches are turned away before any write is.
const TOLERATED_SHARE: f32 = 0.1;
/// Counted as if they had been admitted. If searches are few, they are not what fills the server,
/// and writers are slowed as usual and not refused.
const IMAGINED_SEARCHES_PER_S: f32 = 500.0;

#[derive(Default)]
pub struct Triage {
    searches: AtomicU64,
    turned_away: AtomicU64,
    policy: Mutex<Policy>,
}

#[derive(Default)]
struct Policy {
    revised: Moment,
    /// The shares of searches that were turned away in the last two periods.
    shares: [f32; 2],
    /// The part of a refusal that is owed.
    owed: f32,
}

impl Triage {
    pub fn count_search(&self, was_turned_away: bool) {
        self.searches.fetch_add(1, Relaxed);
        if was_turned_away {
            self.turned_away.fetch_add(1, Relaxed);
        }
    }

    /// Whether to take a request to write.
    pub fn admits_write(&self, now: Moment) -> bool {
        let mut policy = self.policy.lock();
        let span = now - policy.revised;
        if span >= PERIOD {
            let take = |count: &AtomicU64| count.swap(0, Relaxed) as f32;
            let searches = take(&self.searches) + IMAGINED_SEARCHES_PER_S * span.as_secs_f32();
            // Nothing has been written for a while, so what was known is out of date.
            let earlier = if span < 2 * PERIOD { policy.shares[0] } else { 0.0 };
            policy.revised = now;
            policy.shares = [take(&self.turned_away) / searches, earlier];
        }
        policy.owed += (policy.shares[0].min(policy.shares[1]) - TOLERATED_SHARE).max(0.0);
        let admits = policy.owed < 1.0;
        policy.owed = policy.owed.fract();
        admits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 writes are refused in each second, after so many searches and refusals.
    fn refusals<const N: usize>(seconds: [(u32, u32); N]) -> [usize; N] {
        let (triage, mut now) = (Triage::default(), Moment::ZERO);
        seconds.map(|(searches, turned_away)| {
            (0..searches).for_each(|search| triage.count_search(search < turned_away));
            now += PERIOD;
            (0..100).filter(|_| !triage.admits_write(now)).count()
        })
    }

    #[test]
    fn writes_share_a_lasting_overload_and_nothing_less() {
        let (calm, overloaded) = ((10_000, 0), (10_000, 5000));
        assert_eq!(refusals([calm, overloaded, overloaded, calm]), [0, 0, 37, 0]);
        assert_eq!(refusals([calm, (10_000, 10_000), calm]), [0; 3], "a stall");
        assert_eq!(refusals([(10_000, 500); 3]), [0; 3], "a slight overload");
        assert_eq!(refusals([(20, 20); 3]), [0; 3], "a bulk load, and few searches");
    }
}
