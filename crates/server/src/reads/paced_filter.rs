//! Puts a filter to many payloads on a thread that has other calls to serve.

use std::time::Instant;

use trellis_filter::{COST_PER_TURN, Filter};
use trellis_types::PointKey;

/// Gives the thread up after each turn's worth of work, and stops at a deadline.
pub struct PacedFilter<'a> {
    filter: Option<&'a Filter>,
    ends_at: Instant,
    spent: usize,
}

impl<'a> PacedFilter<'a> {
    pub fn new(filter: Option<&'a Filter>, ends_at: Instant) -> Self {
        Self { filter, ends_at, spent: 0 }
    }

    /// `None` if time has run out.
    pub async fn matches(&mut self, id: PointKey, stored: &[u8]) -> Option<bool> {
        self.pay_for(stored).await?;
        Some(self.filter.is_none_or(|filter| filter.matches(id, stored)))
    }

    /// Waits until work on this payload may begin. `None` if time has run out.
    pub async fn pay_for(&mut self, stored: &[u8]) -> Option<()> {
        if self.spent >= COST_PER_TURN {
            tokio::task::yield_now().await;
            if Instant::now() >= self.ends_at {
                return None;
            }
            self.spent = 0;
        }
        self.spent += self.filter.map_or(0, |filter| filter.cost(stored));
        Some(())
    }
}
