//! What one thread counts as its requests end. Threads' tallies are merged after the trial.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use trellis_api::{Outcome, Trace};

use super::breakdown::PartsByLatency;
use super::bursts::{MIN_STALL_MS, SlowGroup, SlowTally};
use super::distribution::{Counts, Latencies};
use crate::answers::{AnswerBreach, AnswerBreaches, Sample};

/// The interval for which recall is reported. It is long enough to hold a useful number of samples.
pub const WINDOW: Duration = Duration::from_secs(10);
/// The interval of the timeline. It is short enough to show how a stall or a fault begins and ends.
pub const MOMENT: Duration = Duration::from_millis(500);

/// How a search ended.
pub enum Ending {
    /// The reply came in time, and passed the cheap checks.
    Replied { partial: bool, trace: Trace },
    /// There was an error, or no reply in time.
    Failed { reason: &'static str },
    /// The reply failed a cheap check.
    Wrong(AnswerBreach),
}

/// The searches that were due in one interval of time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct IntervalTally {
    pub sent: u64,
    pub partial: u64,
    pub errors: u64,
    pub latencies: Latencies,
}

impl IntervalTally {
    fn coarse() -> Self {
        Self { sent: 0, partial: 0, errors: 0, latencies: Latencies::coarse() }
    }

    fn record(&mut self, latency: Duration, ending: &Ending) {
        self.sent += 1;
        match ending {
            Ending::Replied { partial, .. } => self.partial += u64::from(*partial),
            Ending::Failed { .. } | Ending::Wrong(_) => self.errors += 1,
        }
        self.latencies.record(latency);
    }

    pub fn merge(&mut self, other: &Self) {
        self.sent += other.sent;
        self.partial += other.partial;
        self.errors += other.errors;
        self.latencies.merge(&other.latencies);
    }
}

/// How late the generator's threads have been in turning to their sockets. A reply that has arrived
/// waits that long to be read.
#[derive(Default, Serialize, Deserialize)]
pub struct LoopLag {
    pub delays: Latencies,
    /// The longer delays: when each began, in seconds after the warm-up, and its milliseconds.
    pub stalls: Vec<(f64, f64)>,
}

impl LoopLag {
    /// `due` counts from the end of the warm-up.
    pub fn record(&mut self, due: Duration, delay: Duration) {
        self.delays.record(delay);
        if in_ms(delay) >= MIN_STALL_MS {
            self.stalls.push((due.as_secs_f64(), in_ms(delay)));
        }
    }
}

fn in_ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}

#[derive(Default, Serialize, Deserialize)]
pub struct SearchTally {
    warm_up: Duration,
    deadline: Duration,
    /// A search that takes this long is slow.
    slow_ms: f64,
    /// One tally for each [`WINDOW`] after the warm-up.
    pub windows: Vec<IntervalTally>,
    /// The same searches, in one tally for each [`MOMENT`].
    pub moments: Vec<IntervalTally>,
    pub error_reasons: BTreeMap<String, u64>,
    /// The delay from each search's scheduled send to its real one.
    pub lateness: Latencies,
    pub loop_lag: LoopLag,
    pub slow: SlowTally,
    pub parts: PartsByLatency,
    /// How many searches ended at each rung.
    pub rungs: BTreeMap<u32, u64>,
    pub handoffs: Counts,
    pub steps: Counts,
    pub scanned: Counts,
    pub reads: Counts,
    /// The wrong answers, including any in the warm-up, which excuses slowness but not a wrong
    /// answer.
    pub breaches: AnswerBreaches,
    /// A uniform random sample of all searches, failed ones included.
    #[serde(skip)]
    pub samples: Vec<Sample>,
    max_samples: usize,
    seen: usize,
    /// Absent in a deserialised tally, which is only merged and so draws no more samples.
    #[serde(skip)]
    random: Option<Random>,
}

impl SearchTally {
    pub fn new(
        warm_up: Duration,
        deadline: Duration,
        slow_ms: f64,
        max_samples: usize,
        seed: u64,
    ) -> Self {
        let random = Some(Random::seed_from_u64(!seed));
        Self { warm_up, deadline, slow_ms, max_samples, random, ..Self::default() }
    }

    /// The window of a search that was due at this time, or `None` during the warm-up.
    pub fn window_of(&self, due: Duration) -> Option<usize> {
        Some(periods_in(due.checked_sub(self.warm_up)?, WINDOW))
    }

    pub fn record(&mut self, sample: Sample, ending: Ending) {
        if let Ending::Wrong(breach) = ending {
            self.breaches.record(breach);
        }
        let Some(measured) = sample.due.checked_sub(self.warm_up) else { return };
        let mut latency = sample.span.answered.saturating_sub(sample.due);
        let unsent = sample.span.sent.saturating_sub(sample.due);
        let has_failed = !matches!(ending, Ending::Replied { partial: false, .. });
        if has_failed || in_ms(latency) >= self.slow_ms {
            self.slow.record(SlowGroup {
                searches: 1,
                failed: has_failed.into(),
                first_due: measured.as_secs_f64(),
                last_answered: (measured + latency).as_secs_f64(),
                worst_ms: in_ms(latency),
                total_ms: in_ms(latency),
                unsent_ms: in_ms(unsent),
            });
        }
        let failure = match &ending {
            Ending::Replied { trace, .. } => {
                self.parts.record(in_ms(latency), in_ms(unsent), Some(trace));
                trace.rung.iter().for_each(|&rung| *self.rungs.entry(rung).or_default() += 1);
                self.handoffs.record(trace.handoffs);
                self.steps.record(trace.steps);
                self.scanned.record(trace.scanned);
                self.reads.record(trace.reads);
                None
            }
            Ending::Failed { reason } => Some(*reason),
            Ending::Wrong(_) => Some("wrong"),
        };
        if let Some(reason) = failure {
            *self.error_reasons.entry(reason.into()).or_default() += 1;
            // A failure counts as taking the whole deadline, so that quick refusals cannot improve
            // the latency.
            latency = latency.max(self.deadline);
            self.parts.record(in_ms(latency), in_ms(unsent), None);
        }
        self.window(periods_in(measured, WINDOW)).record(latency, &ending);
        self.moment(periods_in(measured, MOMENT)).record(latency, &ending);
        self.lateness.record(unsent);
        self.keep_or_drop(sample);
    }

    /// Reservoir sampling.
    fn keep_or_drop(&mut self, sample: Sample) {
        self.seen += 1;
        if self.samples.len() < self.max_samples {
            self.samples.push(sample);
        } else if let Some(random) = &mut self.random
            && let Some(kept) = self.samples.get_mut(random.random_range(0..self.seen))
        {
            *kept = sample;
        }
    }

    fn window(&mut self, index: usize) -> &mut IntervalTally {
        self.windows.resize_with(self.windows.len().max(index + 1), IntervalTally::default);
        &mut self.windows[index]
    }

    fn moment(&mut self, index: usize) -> &mut IntervalTally {
        self.moments.resize_with(self.moments.len().max(index + 1), IntervalTally::coarse);
        &mut self.moments[index]
    }

    pub fn merge(mut self, other: Self) -> Self {
        for (index, theirs) in other.windows.iter().enumerate() {
            self.window(index).merge(theirs);
        }
        for (index, theirs) in other.moments.iter().enumerate() {
            self.moment(index).merge(theirs);
        }
        for (reason, count) in other.error_reasons {
            *self.error_reasons.entry(reason).or_default() += count;
        }
        self.lateness.merge(&other.lateness);
        self.loop_lag.delays.merge(&other.loop_lag.delays);
        self.loop_lag.stalls.extend(other.loop_lag.stalls);
        self.slow.merge(other.slow);
        self.parts.merge(&other.parts);
        for (rung, count) in other.rungs {
            *self.rungs.entry(rung).or_default() += count;
        }
        self.handoffs.merge(&other.handoffs);
        self.steps.merge(&other.steps);
        self.scanned.merge(&other.scanned);
        self.reads.merge(&other.reads);
        self.breaches.merge(other.breaches);
        self.samples.extend(other.samples);
        self
    }
}

fn periods_in(time: Duration, period: Duration) -> usize {
    (time.as_millis() / period.as_millis()) as usize
}

/// The writes of one kind that were due after the warm-up.
#[derive(Default)]
pub struct WriteTally {
    warm_up: Duration,
    pub saved: u64,
    pub refused: u64,
    pub unknown: u64,
    /// The latencies of whole calls, from their scheduled send.
    pub latencies: Latencies,
}

impl WriteTally {
    pub fn new(warm_up: Duration) -> Self {
        Self { warm_up, ..Self::default() }
    }

    pub fn record(&mut self, due: Duration, answered: Duration, outcomes: &[Outcome]) {
        if due < self.warm_up {
            return;
        }
        self.latencies.record(answered.saturating_sub(due));
        for outcome in outcomes {
            match outcome {
                Outcome::Saved => self.saved += 1,
                Outcome::Refused => self.refused += 1,
                Outcome::Unknown => self.unknown += 1,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::answers::SearchSpan;

    fn tally(max_samples: usize) -> SearchTally {
        SearchTally::new(Duration::from_secs(2), Duration::from_millis(50), 15.0, max_samples, 0)
    }

    fn search([due, sent, answered]: [u64; 3]) -> Sample {
        let [due, sent, answered] = [due, sent, answered].map(Duration::from_millis);
        Sample { due, span: SearchSpan { sent, answered }, ..Sample::default() }
    }

    fn full() -> Ending {
        Ending::Replied { partial: false, trace: Trace::default() }
    }

    #[test]
    fn latency_runs_from_the_scheduled_send_so_a_stalled_generator_hides_nothing() {
        let mut tally = tally(0);
        tally.record(search([3000, 3020, 3021]), full());
        assert_eq!(tally.windows[0].latencies.in_ms().max.round(), 21.0);
        assert_eq!(tally.lateness.in_ms().max.round(), 20.0);
    }

    #[test]
    fn a_quick_refusal_counts_as_slow_and_is_scored() {
        let mut tally = tally(5);
        tally.record(search([3000, 3000, 3001]), Ending::Failed { reason: "overloaded" });
        assert_eq!(tally.windows[0].latencies.in_ms().p50.round(), 50.0);
        assert_eq!((tally.windows[0].errors, tally.samples.len()), (1, 1));
    }

    #[test]
    fn the_warm_up_excuses_errors_but_not_wrong_answers() {
        let mut tally = tally(5);
        tally.record(search([100, 100, 900]), Ending::Failed { reason: "late" });
        tally.record(search([200, 200, 201]), Ending::Wrong(AnswerBreach::Deleted { id: 1 }));
        assert_eq!((tally.windows.len(), tally.samples.len(), tally.breaches.count), (0, 0, 1));
    }

    #[test]
    fn a_failure_shows_in_the_half_second_in_which_its_search_was_due() {
        let (mut one, mut other) = (tally(0), tally(0));
        one.record(search([2100, 2100, 2101]), full());
        other.record(search([2200, 2200, 2202]), full());
        other.record(search([3490, 3490, 3560]), Ending::Failed { reason: "late" });
        let moments = one.merge(other).moments;
        let seen = moments.iter().map(|m| (m.sent, m.errors, m.latencies.in_ms().p99.round()));
        assert_eq!(seen.collect::<Vec<_>>(), [(2, 0, 2.0), (0, 0, 0.0), (1, 1, 70.0)]);
    }

    #[test]
    fn samples_come_evenly_from_every_window_of_every_thread() {
        let thread = || {
            let mut tally = tally(1500);
            (2000..32_000).for_each(|ms| tally.record(search([ms; 3]), full()));
            tally
        };
        let all = thread().merge(thread());
        assert_eq!(all.windows.iter().map(|w| w.sent).collect::<Vec<_>>(), [20_000; 3]);
        for window in 0..3 {
            let kept = all.samples.iter().filter(|s| all.window_of(s.due) == Some(window)).count();
            assert!(kept.abs_diff(1000) < 120, "{kept} in window {window}");
        }
    }
}
