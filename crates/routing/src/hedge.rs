//! Whether to hedge: to send a second copy of an overdue request to another server, and take
//! whichever answer comes first. A client hedges searches, and a coordinator hedges batons.
//!
//! A hedge for a silent server replaces work that is not being done, so it is free. Any other adds
//! work to a cluster that may have too much already, and is paid for from a token bucket.

use std::time::Duration;

use crate::{Diagnosis, LatencyEstimate};

/// If a hedge's timer fires more than this late, the caller itself was kept from running. The
/// server may then not be to blame: its answer may be waiting unread in the caller's socket.
pub const OWN_PAUSE: Duration = Duration::from_millis(3);
/// The shortest wait after which a coordinator's request is overdue, however quick others have been.
pub const MIN_HEDGE_DELAY: Duration = OWN_PAUSE.saturating_mul(2);
/// The longest, however slow they have become.
pub const MAX_HEDGE_DELAY: Duration = Duration::from_millis(400);
const COORDINATORS_BURST: u32 = 24;
/// In the long run, one request in this many may be hedged.
const REQUESTS_PER_HEDGE: u32 = 20;
/// Under congestion a hedge seldom helps and always costs, so the burst shrinks to this.
const CONGESTED_BURST: u32 = 2;

/// How long a coordinator waits before it hedges an ordinary request, if others have had this `latency`.
pub fn usual_hedge_delay(latency: &LatencyEstimate) -> Duration {
    latency.bound(1.5, 5.0).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
}

pub struct Hedger {
    /// How many hedges may be sent at once.
    burst: u32,
    /// How many more requests it takes to pay for the hedges so far.
    debt: u32,
}

impl Hedger {
    pub fn new(burst: u32) -> Self {
        Self { burst, debt: 0 }
    }

    pub fn of_coordinator() -> Self {
        Self::new(COORDINATORS_BURST)
    }

    /// Counts a new request, whether or not it will ever finish.
    pub fn record_request(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    /// Counts a request that a server has refused for overload. If over a tenth are, none is hedged.
    pub fn record_refusal(&mut self) {
        self.debt = (self.debt + REQUESTS_PER_HEDGE / 2).min(self.burst * REQUESTS_PER_HEDGE);
    }

    /// Whether to hedge an overdue request. If so, the hedge has been paid for.
    pub fn try_hedge(&mut self, diagnosis: Diagnosis) -> bool {
        let burst = match diagnosis {
            Diagnosis::Silent => return true,
            Diagnosis::Slow => self.burst,
            Diagnosis::Congested => CONGESTED_BURST,
        };
        let is_affordable = self.debt + REQUESTS_PER_HEDGE <= burst * REQUESTS_PER_HEDGE;
        self.debt += REQUESTS_PER_HEDGE * u32::from(is_affordable);
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hedges(hedger: &mut Hedger, diagnosis: Diagnosis) -> usize {
        (0..1000).filter(|_| hedger.try_hedge(diagnosis)).count()
    }

    #[test]
    fn a_spent_budget_comes_back_even_if_no_request_finishes() {
        let mut hedger = Hedger::new(24);
        assert_eq!(hedges(&mut hedger, Diagnosis::Slow), 24);
        (0..400).for_each(|_| hedger.record_request());
        assert_eq!(hedges(&mut hedger, Diagnosis::Slow), 20);
    }

    #[test]
    fn few_refusals_are_retried_and_many_are_not() {
        let retried = |one_in: u32| {
            let mut hedger = Hedger::new(2);
            let is_retried = |&n: &u32| {
                hedger.record_request();
                n % one_in == 0 && {
                    hedger.record_refusal();
                    hedger.try_hedge(Diagnosis::Slow)
                }
            };
            (0..10_000).filter(is_retried).count()
        };
        assert_eq!([50, 5].map(retried), [200, 1]);
    }

    #[test]
    fn congestion_gets_hardly_any_hedges_and_a_silent_server_gets_all() {
        let mut hedger = Hedger::new(24);
        assert_eq!(hedges(&mut hedger, Diagnosis::Congested), 2);
        assert_eq!(hedges(&mut hedger, Diagnosis::Silent), 1000);
        assert_eq!(hedges(&mut hedger, Diagnosis::Slow), 22);
    }
}
