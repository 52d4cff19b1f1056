//! What one thread counts as its requests end. Threads' tallies are merged after the trial.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use trellis_api::{Outcome, Trace};

use crate::answers::{Breach, Breaches, Sample};

pub const WINDOW: Duration = Duration::from_secs(10);

/// How a search ended.
pub enum Ending {
    /// In time, and with nothing wrong that a cheap check can see.
    Replied {
        partial: bool,
        trace: Trace,
    },
    Failed {
        reason: &'static str,
    },
    Wrong(Breach),
}

/// A distribution of small counts.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "Bars", into = "Bars")]
pub struct Counts(Histogram<u64>);

/// Each value that has occurred, and how often.
type Bars = Vec<(u64, u64)>;

impl From<Counts> for Bars {
    fn from(counts: Counts) -> Self {
        counts
            .0
            .iter_recorded()
            .map(|bar| (bar.value_iterated_to(), bar.count_at_value()))
            .collect()
    }
}

impl From<Bars> for Counts {
    fn from(bars: Bars) -> Self {
        let mut counts = Self::default();
        for (value, count) in bars {
            counts.0.record_n(value, count).expect("the histogram grows to fit");
        }
        counts
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub p99: u64,
}

impl Default for Counts {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three significant figures are supported"))
    }
}

impl Counts {
    fn record(&mut self, value: impl Into<u64>) {
        self.0 += value.into();
    }

    pub fn spread(&self) -> Spread {
        Spread { mean: self.0.mean(), p99: self.0.value_at_quantile(0.99) }
    }
}

/// A distribution of times, kept in microseconds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Latencies(Counts);

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Latency {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl Latencies {
    pub fn record(&mut self, time: Duration) {
        self.0.record(time.as_micros() as u64);
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.0 += &other.0.0;
    }

    pub fn in_ms(&self) -> Latency {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|share| self.0.0.value_at_quantile(share) as f64 / 1e3);
        Latency { p50, p99, p999, max }
    }
}

/// The searches that were due in some stretch of time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Stretch {
    pub sent: u64,
    pub partial: u64,
    pub errors: u64,
    pub latencies: Latencies,
}

impl Stretch {
    pub fn merge(&mut self, other: &Self) {
        self.sent += other.sent;
        self.partial += other.partial;
        self.errors += other.errors;
        self.latencies.merge(&other.latencies);
    }
}

#[derive(Serialize, Deserialize)]
pub struct SearchTally {
    warm_up: Duration,
    deadline: Duration,
    /// One for each [`WINDOW`] after the warm-up.
    pub windows: Vec<Stretch>,
    pub error_reasons: BTreeMap<String, u64>,
    /// From a search's scheduled send to its real one.
    pub lateness: Latencies,
    pub handoffs: Counts,
    pub steps: Counts,
    pub reads: Counts,
    /// The warm-up's too: it excuses slowness, but not a wrong answer.
    pub breaches: Breaches,
    /// A uniform choice from all searches, failed ones included.
    #[serde(skip)]
    pub samples: Vec<Sample>,
    max_samples: usize,
    seen: usize,
    #[serde(skip, default = "unused_random")]
    random: Random,
}

/// A tally that has been handed over is only merged.
fn unused_random() -> Random {
    Random::seed_from_u64(0)
}

impl SearchTally {
    pub fn new(warm_up: Duration, deadline: Duration, max_samples: usize, seed: u64) -> Self {
        Self {
            warm_up,
            deadline,
            windows: Vec::new(),
            error_reasons: BTreeMap::new(),
            lateness: Latencies::default(),
            handoffs: Counts::default(),
            steps: Counts::default(),
            reads: Counts::default(),
            breaches: Breaches::default(),
            samples: Vec::new(),
            max_samples,
            seen: 0,
            random: Random::seed_from_u64(!seed),
        }
    }

    /// The window in which a search that was due at this time counts, if it counts at all.
    pub fn window_of(&self, due: Duration) -> Option<usize> {
        Some((due.checked_sub(self.warm_up)?.as_secs() / WINDOW.as_secs()) as usize)
    }

    pub fn record(&mut self, sample: Sample, ending: Ending) {
        if let Ending::Wrong(breach) = ending {
            self.breaches.record(breach);
        }
        let Some(window) = self.window_of(sample.due) else { return };
        self.reach_windows(window + 1);
        let window = &mut self.windows[window];
        let mut latency = sample.span.answered.saturating_sub(sample.due);
        let failure = match ending {
            Ending::Replied { partial, trace } => {
                window.partial += u64::from(partial);
                self.handoffs.record(trace.handoffs);
                self.steps.record(trace.steps);
                self.reads.record(trace.reads);
                None
            }
            Ending::Failed { reason } => Some(reason),
            Ending::Wrong(_) => Some("wrong"),
        };
        if let Some(reason) = failure {
            window.errors += 1;
            *self.error_reasons.entry(reason.into()).or_default() += 1;
            // A quick refusal must not pass for a quick answer.
            latency = latency.max(self.deadline);
        }
        window.sent += 1;
        window.latencies.record(latency);
        self.lateness.record(sample.span.sent.saturating_sub(sample.due));
        self.keep_or_drop(sample);
    }

    /// Reservoir sampling.
    fn keep_or_drop(&mut self, sample: Sample) {
        self.seen += 1;
        if self.samples.len() < self.max_samples {
            self.samples.push(sample);
        } else if let Some(kept) = self.samples.get_mut(self.random.random_range(0..self.seen)) {
            *kept = sample;
        }
    }

    fn reach_windows(&mut self, count: usize) {
        self.windows.resize_with(self.windows.len().max(count), Stretch::default);
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.reach_windows(other.windows.len());
        self.windows.iter_mut().zip(&other.windows).for_each(|(ours, theirs)| ours.merge(theirs));
        for (reason, count) in other.error_reasons {
            *self.error_reasons.entry(reason).or_default() += count;
        }
        self.lateness.merge(&other.lateness);
        self.handoffs.0 += other.handoffs.0;
        self.steps.0 += other.steps.0;
        self.reads.0 += other.reads.0;
        self.breaches.merge(other.breaches);
        self.samples.extend(other.samples);
        self
    }
}

/// The writes of one kind that were due after the warm-up.
#[derive(Default)]
pub struct WriteTally {
    warm_up: Duration,
    pub saved: u64,
    pub refused: u64,
    pub unknown: u64,
    /// Of whole calls, from their scheduled send.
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
    use crate::answers::Span;

    fn tally(max_samples: usize) -> SearchTally {
        SearchTally::new(Duration::from_secs(2), Duration::from_millis(50), max_samples, 0)
    }

    fn search([due, sent, answered]: [u64; 3]) -> Sample {
        let [due, sent, answered] = [due, sent, answered].map(Duration::from_millis);
        Sample { due, span: Span { sent, answered }, ..Sample::default() }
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
        tally.record(search([200, 200, 201]), Ending::Wrong(Breach::Deleted { id: 1 }));
        assert_eq!((tally.windows.len(), tally.samples.len(), tally.breaches.count), (0, 0, 1));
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
