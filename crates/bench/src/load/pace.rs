//! Open-loop pacing: requests leave on a schedule, whether or not earlier ones have been answered.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::oneshot;

use crate::measure::LoopLag;

/// A thread wakes to send no more often than this, so that at high rates one wake-up serves several
/// requests. The wait counts as part of their latency.
const MIN_SLEEP: Duration = Duration::from_micros(500);
/// A thread that sends this often naps, because being woken for each answer would cost more.
pub const NAP_FROM_PER_S: f64 = 3000.0;
const NAP: Duration = MIN_SLEEP;
/// The most requests that a thread sends in one burst. A thread that has fallen behind then handles
/// replies before it sends more.
const MAX_BURST: usize = 256;
const PROBE_LAG_EVERY: Duration = Duration::from_millis(2);

/// The times of Poisson arrivals until `end`. Evenly spaced arrivals would never bunch up, and so
/// would understate the tail latency. The number of arrivals is exact, so that no trial is lighter
/// than its stated rate.
pub fn poisson(per_s: f64, end: Duration, seed: u64) -> impl Iterator<Item = Duration> + Clone {
    let mut random = Random::seed_from_u64(seed);
    let end_s = end.as_secs_f64();
    let mut left_s = end_s;
    (1..=(per_s * end_s).round() as u64).rev().map(move |to_come| {
        // Draws the earliest of `to_come` uniformly distributed times in the time that is left.
        left_s *= (-random.sample::<f64, _>(Exp1) / to_come as f64).exp();
        Duration::from_secs_f64(end_s - left_s)
    })
}

/// Starts `request(due)` at each time of the schedule, counted from `began`, and hands each result
/// to `record`.
pub async fn open_loop<F: Future>(
    began: Instant,
    schedule: impl Iterator<Item = Duration>,
    mut request: impl FnMut(Duration) -> F,
    mut record: impl FnMut(F::Output),
) -> io::Result<()> {
    let alarm = Alarm::new()?;
    let mut schedule = schedule.peekable();
    let mut in_flight = FuturesUnordered::new();
    while let Some(&next) = schedule.peek() {
        alarm.set(next.saturating_sub(began.elapsed()).max(MIN_SLEEP))?;
        loop {
            tokio::select! {
                biased;
                Some(result) = in_flight.next() => record(result),
                rung = alarm.rings() => break rung?,
            }
        }
        let now = began.elapsed();
        let due = std::iter::from_fn(|| schedule.next_if(|&due| due <= now));
        in_flight.extend(due.take(MAX_BURST).map(&mut request));
    }
    while let Some(result) = in_flight.next().await {
        record(result);
    }
    Ok(())
}

/// As [`open_loop`], for requests whose connections another thread serves. Nothing wakes this thread
/// from its naps, so an answer's wait for the end of one counts as latency too.
pub async fn napping_loop<F: Future>(
    began: Instant,
    schedule: impl Iterator<Item = Duration>,
    mut request: impl FnMut(Duration) -> F,
    mut record: impl FnMut(F::Output),
) {
    let (mut schedule, mut in_flight) = (schedule.peekable(), FuturesUnordered::new());
    while schedule.peek().is_some() || !in_flight.is_empty() {
        let now = began.elapsed();
        let due = std::iter::from_fn(|| schedule.next_if(|&due| due <= now));
        in_flight.extend(due.take(MAX_BURST).map(&mut request));
        while let Some(Some(result)) = in_flight.next().now_or_never() {
            record(result);
        }
        std::thread::sleep((now + trellis_types::knobs::us(9, 500)).saturating_sub(began.elapsed()));
        // This lets the requests' timers fire.
        tokio::task::yield_now().await;
    }
}

/// Measures how late this thread reads its sockets, from `start` until `stop`'s sender is dropped.
/// The client cannot see when a reply reached its socket. But a timer's descriptor is served in the
/// same way as a socket, and it becomes readable at a known time.
pub async fn probe_lag(start: Instant, mut stop: oneshot::Receiver<()>) -> io::Result<LoopLag> {
    let (alarm, mut lag) = (Alarm::new()?, LoopLag::default());
    loop {
        let due = Instant::now() + PROBE_LAG_EVERY;
        alarm.set(PROBE_LAG_EVERY)?;
        tokio::select! {
            biased;
            rung = alarm.rings() => rung?,
            _ = &mut stop => return Ok(lag),
        }
        if let Some(measured) = due.checked_duration_since(start) {
            lag.record(measured, due.elapsed());
        }
    }
}

/// A timer on `timerfd`. Tokio's own timer rounds up to the millisecond, which is as long as a
/// whole search.
struct Alarm(AsyncFd<OwnedFd>);

impl Alarm {
    #[allow(unsafe_code)]
    fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: an `OwnedFd` stays open, and is the same descriptor, until it is dropped.
        Ok(Self(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    fn set(&self, after: Duration) -> io::Result<()> {
        let it_value = Timespec::try_from(after).map_err(io::Error::other)?;
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(self.0.get_ref(), TimerfdTimerFlags::empty(), &once)?;
        Ok(())
    }

    async fn rings(&self) -> io::Result<()> {
        // Setting the timer again resets it, so there is nothing to read.
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Barrier;

    use super::*;

    #[test]
    fn arrivals_keep_their_mean_rate_and_bunch_up() {
        let times: Vec<_> = poisson(1000.0, Duration::from_secs(100), 1).collect();
        assert_eq!(times.len(), 100_000);
        assert!((49.5..50.5).contains(&times[50_000].as_secs_f64()));
        let close = times.windows(2).filter(|t| t[1] - t[0] < Duration::from_micros(100)).count();
        assert!(close.abs_diff(9516) < 400, "{close}");
        assert_eq!(poisson(0.0, Duration::from_secs(100), 1).count(), 0);
    }

    #[tokio::test]
    async fn requests_keep_leaving_while_none_is_answered_and_none_leaves_early() {
        let schedule = poisson(20_000.0, Duration::from_millis(50), 1);
        let all_sent = &Barrier::new(schedule.clone().count());
        let began = Instant::now();
        let request = |due| async move {
            assert!(began.elapsed() >= due);
            all_sent.wait().await;
            due
        };
        let mut answered = Vec::new();
        let run = open_loop(began, schedule.clone(), request, |due| answered.push(due));
        tokio::time::timeout(Duration::from_secs(30), run).await.unwrap().unwrap();
        answered.sort();
        assert_eq!(answered, schedule.collect::<Vec<_>>());
    }
}
