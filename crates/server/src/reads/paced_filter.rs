//! Works on many payloads, as by putting a filter to them, on a thread that has other calls to serve.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use trellis_filter::{COST_PER_TURN, Filter};
use trellis_types::PointKey;

/// The cost of the work that has been done since the thread was last given up.
#[derive(Default)]
pub struct Pace(AtomicUsize);

impl Pace {
    /// Counts work that is about to be done, and first gives the thread up if a turn's worth has been. Returns
    /// whether it did.
    pub async fn pay(&self, cost: usize) -> bool {
        let is_due = self.0.load(Relaxed) >= COST_PER_TURN;
        if is_due {
            tokio::task::yield_now().await;
            self.0.store(0, Relaxed);
        }
        self.0.fetch_add(cost, Relaxed);
        is_due
    }
}

/// Gives the thread up after each turn's worth of work, and stops at a deadline.
pub struct PacedFilter<'a> {
    filter: Option<&'a Filter>,
    ends_at: Instant,
    pace: Pace,
}

impl<'a> PacedFilter<'a> {
    pub fn new(filter: Option<&'a Filter>, ends_at: Instant) -> Self {
        Self { filter, ends_at, pace: Pace::default() }
    }

    /// `None` if time has run out.
    pub async fn matches(&mut self, id: PointKey, stored: &[u8]) -> Option<bool> {
        self.pay_for(stored).await?;
        Some(self.filter.is_none_or(|filter| filter.matches(id, stored)))
    }

    /// Waits until work on this payload may begin. `None` if time has run out.
    pub async fn pay_for(&mut self, stored: &[u8]) -> Option<()> {
        let cost = self.filter.map_or(0, |filter| filter.cost(stored));
        (!self.pace.pay(cost).await || Instant::now() < self.ends_at).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[tokio::test]
    async fn other_tasks_run_after_each_turns_worth_of_work() {
        let done = Arc::new(AtomicUsize::new(0));
        let work = async |done: Arc<AtomicUsize>| {
            let pace = Pace::default();
            for _ in 0..100 {
                pace.pay(COST_PER_TURN / 2).await;
                done.fetch_add(1, Relaxed);
            }
        };
        let (worker, mut seen) = (tokio::spawn(work(done.clone())), 0);
        while !worker.is_finished() {
            tokio::task::yield_now().await;
            assert!(done.load(Relaxed) - std::mem::replace(&mut seen, done.load(Relaxed)) <= 4);
        }
    }
}
