//! When a stream's ready answers wait for more.
//!
//! A packet costs the two ends more than a search's way through the API does, and the answers to one
//! batch are ready at different times. Only quick answers wait, so the slowest get no slower.

use std::pin::Pin;
use std::task::Context;
use std::time::{Duration, Instant};

use tokio::time::{Sleep, sleep};

/// How far apart a busy stream's messages are. Tokio's timer can add a millisecond.
const SPACING: Duration = Duration::from_micros(800);
/// A search that has taken this long does not wait, nor one that has used an eighth of its time.
const QUICK: Duration = Duration::from_millis(5);
const TIME_DIVISOR: u32 = 8;
/// Answers wait only while this many times as many are still to come. So a closed loop keeps going.
const TO_COME: usize = 4;

pub struct Linger {
    next_message: Instant,
    timer: Pin<Box<Sleep>>,
}

/// Until when the answer to a search may wait.
pub fn patient_until(began: Instant, time_left: Duration) -> Instant {
    let patience = time_left / TIME_DIVISOR;
    if patience < 2 * SPACING { began } else { began + patience.min(QUICK) }
}

impl Linger {
    pub fn new() -> Self {
        Self { next_message: Instant::now(), timer: Box::pin(sleep(Duration::ZERO)) }
    }

    /// Whether the answers that are `ready`, each [patient until](patient_until) then, should wait for the
    /// others of the `unanswered`. If so, the task is woken in time.
    pub fn holds(
        &mut self,
        mut ready: impl ExactSizeIterator<Item = Instant>,
        unanswered: usize,
        now: Instant,
        context: &mut Context,
    ) -> bool {
        let holds = now < self.next_message
            && unanswered >= (1 + TO_COME) * ready.len()
            && ready.all(|until| self.next_message < until);
        if holds {
            self.timer.as_mut().reset(self.next_message.into());
            if self.timer.as_mut().poll(context).is_pending() {
                return true;
            }
        }
        self.next_message = now + SPACING;
        false
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test]
    async fn only_a_quick_answer_waits_and_only_among_many_just_after_a_message() {
        let (us, context) = (Duration::from_micros, &mut Context::from_waker(Waker::noop()));
        let mut holds = |[after_us, age_us, time_left_us, unanswered]: [u64; 4]| {
            let (mut linger, sent) = (Linger::new(), Instant::now() + Duration::from_secs(60));
            assert!(!linger.holds([sent].into_iter(), 50, sent, context));
            let now = sent + us(after_us);
            let ready = [patient_until(now - us(age_us), us(time_left_us))];
            linger.holds(ready.into_iter(), unanswered as usize, now, context)
        };
        assert!(holds([100, 1000, 45_000, 20]));
        assert!(!holds([900, 1000, 45_000, 20]), "a message is due");
        assert!(!holds([100, 4500, 45_000, 20]), "a slow search");
        assert!(!holds([100, 100, 10_000, 20]), "a short deadline");
        assert!(!holds([100, 1000, 45_000, 4]), "few in flight");
    }
}
