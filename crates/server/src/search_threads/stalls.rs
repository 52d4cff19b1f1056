//! Notices when a search thread has been kept from its connections, and by what.
//!
//! Spans cannot show that. A request that arrives during a stall waits in its socket, and its span
//! begins only once the stall is over. So a thread that is serving searches samples its own clocks
//! at short intervals, and compares each sample with the last.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use trellis_api::Stall;
use trellis_search::ThreadId;
use trellis_types::Moment;

use super::spans::Mark;
use crate::host::cpu_times::runnable_time;
use crate::reports::slow_log::SlowLogger;

/// A sample is taken in the first turn that ends this long after the last sample.
const SAMPLE_EVERY: Duration = Duration::from_millis(5);
/// A pause shows only as a timer that fires late. A busy thread nearly always has one set, for a
/// hedge. Otherwise it sets one this far ahead, and no nearer because a wake-up costs far more than
/// a sample.
const WAKE_EVERY: Duration = Duration::from_millis(50);
/// How long after its last search a thread still takes samples.
const WATCH_FOR: Duration = Duration::from_secs(1);
/// The shortest stall that is logged. The runtime's timer may fire up to 2 ms late by itself.
const MIN_STALL: Duration = Duration::from_millis(4);

/// A thread's clocks, each of which counts from the thread's start.
#[derive(Clone, Copy, Default)]
struct Sample {
    mark: Mark,
    running: Duration,
    /// The time for which the thread could have run, but had no core.
    runnable: Duration,
}

impl Sample {
    /// The time that was lost to each cause since the sample `last`. `due` is when the thread's
    /// timer was to fire.
    fn losses_since(&self, last: &Self, due: Moment) -> [(&'static str, Duration); 4] {
        let gated = self.mark.gated.saturating_sub(last.mark.gated);
        let runnable = self.runnable.saturating_sub(last.runnable);
        // A thread that ran in short turns would have taken this sample as soon as it could.
        let long_turn = self.running.saturating_sub(last.running + SAMPLE_EVERY);
        let late = self.mark.at - due.max(last.mark.at + SAMPLE_EVERY);
        let paused = late.saturating_sub(gated + runnable + long_turn);
        [("gate", gated), ("no_core", runnable), ("long_turn", long_turn), ("paused", paused)]
    }
}

pub struct StallWatch {
    log: Arc<SlowLogger>,
    /// Absent if the kernel keeps no statistics of scheduling. Waits for a core then count as
    /// pauses.
    schedstat: Option<File>,
    gated: Duration,
    gated_until: Moment,
    /// The longest wait at the gate since the last sample, and what the control thread was doing.
    longest_wait: (Duration, &'static str),
    watch_until: Moment,
    /// Absent while the thread is idle.
    last: Option<Sample>,
}

impl StallWatch {
    /// Watches the calling thread.
    pub fn new(log: Arc<SlowLogger>) -> Self {
        let schedstat = File::open("/proc/thread-self/schedstat").ok();
        let (gated, gated_until, longest_wait, watch_until, last) = Default::default();
        Self { log, schedstat, gated, gated_until, longest_wait, watch_until, last }
    }

    pub fn mark(&self, at: Moment) -> Mark {
        Mark { at, gated: self.gated }
    }

    /// Records a job's wait at the gate, which lasted `until` then. Waits that overlap count once.
    pub fn record_gated(&mut self, wait: (Duration, &'static str), until: Moment) {
        if !wait.0.is_zero() {
            self.gated += wait.0.min(until - self.gated_until);
            self.gated_until = self.gated_until.max(until);
            self.longest_wait = self.longest_wait.max(wait);
        }
    }

    /// Records that a client's search has arrived.
    pub fn record_search(&mut self, arrived: Moment) {
        self.watch_until = arrived + WATCH_FOR;
        if self.last.is_none() {
            self.last = Some(self.sample(arrived));
        }
    }

    /// Takes a sample if one is due, and returns when the thread must next wake. `due` is when its
    /// timer was set for as this turn began.
    pub fn poll(&mut self, me: ThreadId, due: Moment, now: Moment) -> Moment {
        if let Some(last) = self.last.filter(|last| now >= last.mark.at + SAMPLE_EVERY) {
            let (_, activity) = self.longest_wait;
            let sample = self.sample(now);
            for (cause, lost) in sample.losses_since(&last, due) {
                if lost >= MIN_STALL {
                    self.log.log_stall(cause, lost, |end_us| Stall {
                        server: me.server.0,
                        thread: me.thread.into(),
                        end_us,
                        ms: lost.as_secs_f64() * 1e3,
                        cause: cause.to_owned(),
                        activity: if cause == "gate" { activity } else { "" }.to_owned(),
                    });
                }
            }
            self.last = (last.mark.at < self.watch_until).then_some(sample);
        }
        self.last.map_or(Moment::NEVER, |last| last.mark.at + WAKE_EVERY)
    }

    fn sample(&mut self, now: Moment) -> Sample {
        self.longest_wait = Default::default();
        let mut text = [0; 64];
        let length = self.schedstat.as_ref().and_then(|file| file.read_at(&mut text, 0).ok());
        let schedstat = str::from_utf8(&text[..length.unwrap_or(0)]).unwrap_or_default();
        Sample {
            mark: self.mark(now),
            running: clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
            runnable: runnable_time(schedstat).unwrap_or_default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stalls(times_ms: [u64; 5]) -> Vec<(&'static str, u128)> {
        let [at, due, gated, runnable, running] = times_ms.map(Duration::from_millis);
        let sample = Sample { mark: Mark { at: Moment::ZERO + at, gated }, running, runnable };
        let losses = sample.losses_since(&Sample::default(), Moment::ZERO + due);
        let stalls = losses.into_iter().filter(|&(_, lost)| lost >= MIN_STALL);
        stalls.map(|(cause, lost)| (cause, lost.as_millis())).collect()
    }

    #[test]
    fn a_late_sample_is_put_down_to_the_clock_that_ran_meanwhile() {
        assert_eq!(stalls([7, 1, 0, 0, 7]), []);
        assert_eq!(stalls([52, 50, 0, 0, 1]), []);
        assert_eq!(stalls([25, 6, 20, 0, 2]), [("gate", 20)]);
        assert_eq!(stalls([25, 6, 0, 20, 2]), [("no_core", 20)]);
        assert_eq!(stalls([25, 6, 0, 0, 25]), [("long_turn", 20)]);
        assert_eq!(stalls([25, 6, 0, 0, 2]), [("paused", 19)]);
    }
}
