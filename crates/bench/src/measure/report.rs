//! The figures of one trial. The names of the fields are also their names in the JSON output.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;

use super::backlog::Trend;
use super::breakdown::Breakdown;
use super::bursts::{Bursts, Cause};
use super::conditions;
use super::distribution::Spread;
use super::pauses::MachinePauses;
use super::servers::{Costs, ratio};
use super::tally::{IntervalTally, MOMENT, WINDOW};
use super::thread_states::ServerStates;
use super::times::{Minute, TimesPerSearch};
use super::{Latency, Monitor, SearchTally, WriteTally};
use crate::answers::{AnswerBreaches, Grade, Radius, RecallScorer, WriteHistory};
use crate::data::Queries;
use crate::load::{Pace, Trial};
use crate::target::Target;

/// A trial that has ended and has yet to be scored.
pub struct Observed {
    pub trial: Trial,
    /// How long the trial ran after its warm-up.
    pub measured: Duration,
    pub searches: SearchTally,
    pub inserts: WriteTally,
    pub deletes: WriteTally,
    pub changes: WriteTally,
    pub monitor: Monitor,
    pub history: WriteHistory,
}

#[derive(Clone, Debug, Serialize)]
pub struct TrialReport {
    pub pace: Pace,
    pub seconds: f64,
    pub k: u32,
    pub p99_under_ms: f64,
    /// The fewest replicas that any partition has.
    pub replicas: usize,
    #[serde(flatten)]
    pub figures: Figures,
    pub servers: Costs,
    pub generator: Generator,
    pub network_round_trip_ms: Latency,
    pub times_per_search: TimesPerSearch,
    pub states_by_server: BTreeMap<u32, ServerStates>,
    pub typical_search: Breakdown,
    pub slowest_hundredth: Breakdown,
    /// Of the tenth of the scored searches whose true results lie farthest from their queries.
    pub sparsest_recall: Option<RecallFigures>,
    pub machine: MachinePauses,
    /// A search is slow if it takes `p99_under_ms` or more.
    pub bursts: Bursts,
    pub minutes: Vec<Minute>,
    pub windows: Vec<ReportWindow>,
    /// The searches of each half second. This is printed only in JSON.
    pub timeline: Vec<TimelinePoint>,
    /// The conditions of the rated load that the trial did not meet.
    pub unmet: Vec<String>,
}

/// What the conditions of the rated load are judged on.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Figures {
    /// Absent if no search was scored.
    pub recall: Option<RecallFigures>,
    pub searches: SearchFigures,
    pub writes: Writes,
    pub backlog: Trend,
    pub wrong_answers: AnswerBreaches,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RecallFigures {
    pub mean: f64,
    pub standard_error: f64,
    pub samples: usize,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct SearchFigures {
    pub sent: u64,
    pub partial: u64,
    pub errors: u64,
    pub error_reasons: BTreeMap<String, u64>,
    pub full_per_s: f64,
    pub latency_ms: Latency,
    /// How many ended at each rung.
    pub rungs: BTreeMap<u32, u64>,
    pub handoffs: Spread,
    pub steps: Spread,
    pub scanned: Spread,
    pub reads: Spread,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Writes {
    pub batch: u64,
    pub inserts_per_s: f64,
    pub deletes_per_s: f64,
    pub changes_per_s: f64,
    pub saved: u64,
    pub refused: u64,
    pub unknown: u64,
    pub latency_ms: Latency,
}

/// Shows whether the load generator, and not the cluster, was the limit.
#[derive(Clone, Debug, Serialize)]
pub struct Generator {
    /// How many generators shared the searches. The CPU figures are the principal's alone, and the
    /// lateness covers all of them.
    pub count: u64,
    pub cores: f64,
    pub cpu_us_per_search: f64,
    /// How late searches were sent, and how late their threads turned to reading replies.
    pub lateness_ms: Latency,
    pub reading_lateness_ms: Latency,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReportWindow {
    pub from_second: u64,
    pub sent: u64,
    pub partial: u64,
    pub errors: u64,
    pub p99_ms: f64,
    pub recall: Option<RecallFigures>,
}

/// The searches that were due in half a second.
#[derive(Clone, Debug, Serialize)]
pub struct TimelinePoint {
    pub from_second: f64,
    pub sent: u64,
    pub partial: u64,
    pub errors: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl TimelinePoint {
    fn of((index, interval): (usize, &IntervalTally)) -> Self {
        let IntervalTally { sent, partial, errors, .. } = *interval;
        let Latency { p50: p50_ms, p99: p99_ms, .. } = interval.latencies.in_ms();
        let from_second = index as f64 * MOMENT.as_secs_f64();
        Self { from_second, sent, partial, errors, p50_ms, p99_ms }
    }
}

impl RecallFigures {
    pub fn of<'a>(grades: impl Iterator<Item = &'a Grade> + Clone) -> Option<Self> {
        let samples = grades.clone().count();
        let mean = grades.clone().map(|grade| grade.recall).sum::<f64>() / samples as f64;
        let squares: f64 = grades.map(|grade| (grade.recall - mean).powi(2)).sum();
        let standard_error = squares.sqrt() / samples as f64;
        (samples > 0).then_some(Self { mean, standard_error, samples })
    }

    pub fn of_sparsest_tenth(grades: &[Grade], radii: &[Radius]) -> Option<Self> {
        let mut graded = Vec::from_iter(radii.iter().zip(grades));
        graded.sort_by(|(a, _), (b, _)| b.distance.total_cmp(&a.distance));
        Self::of(graded[..graded.len() / 10].iter().map(|&(_, grade)| grade))
    }
}

impl Observed {
    /// Scores the samples by exact search over the data that was live at their time, and makes the
    /// report.
    pub fn score(&self, target: &Target, queries: &Queries) -> TrialReport {
        let scorer = self.scorer(target, queries);
        self.score_within(&scorer, &scorer.radii(&self.searches.samples, &self.history))
    }

    /// Like [`Self::score`], but skips recall if the trial has already failed another condition,
    /// because exact search over 100M rows takes about as long as a full-length trial. The samples'
    /// distances are still checked.
    pub fn score_unless_failed(&self, target: &Target, queries: &Queries) -> TrialReport {
        let report = self.without_recall(target, queries);
        if report.unmet.is_empty() { self.score(target, queries) } else { report }
    }

    pub fn without_recall(&self, target: &Target, queries: &Queries) -> TrialReport {
        let anywhere =
            vec![Radius { distance: f32::INFINITY, neighbours: 0 }; self.searches.samples.len()];
        let mut report = self.score_within(&self.scorer(target, queries), &anywhere);
        (report.figures.recall, report.sparsest_recall) = (None, None);
        report.windows.iter_mut().for_each(|window| window.recall = None);
        report.unmet = conditions::unmet(&report.figures, report.p99_under_ms);
        report
    }

    pub fn scorer<'a>(&self, target: &'a Target, queries: &'a Queries) -> RecallScorer<'a> {
        let k = self.trial.asking.k as usize;
        RecallScorer {
            schema: target.schema,
            k,
            filter: self.trial.asking.filter,
            vectors: &target.vectors,
            queries,
        }
    }

    /// Makes the report, given the distance of each sample's true k-th neighbour.
    pub fn score_within(&self, scorer: &RecallScorer, radii: &[Radius]) -> TrialReport {
        let Self { trial, searches, monitor, .. } = self;
        let grades = scorer.grade_all(&searches.samples, radii);
        let seconds = self.measured.as_secs_f64();
        let mut figures = Figures {
            recall: RecallFigures::of(grades.iter()),
            searches: self.searches(seconds),
            writes: self.writes(seconds),
            backlog: Trend::of(&monitor.backlogs, trial.inserts_per_s + trial.deletes_per_s),
            wrong_answers: searches.breaches.clone(),
        };
        for breach in grades.iter().filter_map(|grade| grade.breach) {
            figures.wrong_answers.record(breach);
        }

        let Monitor { first, last, round_trips, times, .. } = monitor;
        let sent = figures.searches.sent;
        let own_cpu_s = last.own_cpu.saturating_sub(first.own_cpu).as_secs_f64();
        let per_s = ratio(sent as f64, seconds);
        TrialReport {
            pace: trial.pace,
            seconds,
            k: trial.asking.k,
            p99_under_ms: trial.p99_under_ms,
            replicas: last.cluster.partitions.iter().map(|p| p.replicas.len()).min().unwrap_or(0),
            servers: Costs::of(monitor, seconds, sent, self.inserts.saved),
            generator: Generator {
                count: trial.generators,
                cores: ratio(own_cpu_s, seconds),
                cpu_us_per_search: ratio(own_cpu_s * 1e6, (sent / trial.generators) as f64),
                lateness_ms: searches.lateness.in_ms(),
                reading_lateness_ms: searches.loop_lag.delays.in_ms(),
            },
            network_round_trip_ms: round_trips.in_ms(),
            times_per_search: TimesPerSearch::between(&times[0], &times[times.len() - 1], per_s),
            states_by_server: monitor.states.by_server(),
            typical_search: searches.parts.typical(),
            slowest_hundredth: searches.parts.slowest(),
            sparsest_recall: RecallFigures::of_sparsest_tenth(&grades, radii),
            machine: monitor.machine.clone(),
            bursts: self.bursts(per_s),
            minutes: Minute::all(&searches.windows, times, self.measured),
            windows: self.windows(&grades),
            timeline: searches.moments.iter().enumerate().map(TimelinePoint::of).collect(),
            unmet: conditions::unmet(&figures, trial.p99_under_ms),
            figures,
        }
    }

    fn bursts(&self, per_s: f64) -> Bursts {
        let mut evidence = self.monitor.evidence.clone();
        for pause in &self.monitor.machine.pauses {
            evidence.add_stall(Cause::new("machine_pause", None), pause.from_second, pause.ms);
        }
        for &(from_second, ms) in &self.searches.loop_lag.stalls {
            evidence.add_stall(Cause::new("generator_late", None), from_second, ms);
        }
        evidence.bursts(&self.searches.slow, per_s)
    }

    fn searches(&self, seconds: f64) -> SearchFigures {
        let tally = &self.searches;
        let mut all = IntervalTally::default();
        tally.windows.iter().for_each(|window| all.merge(window));
        SearchFigures {
            sent: all.sent,
            partial: all.partial,
            errors: all.errors,
            error_reasons: tally.error_reasons.clone(),
            full_per_s: ratio((all.sent - all.partial - all.errors) as f64, seconds),
            latency_ms: all.latencies.in_ms(),
            rungs: tally.rungs.clone(),
            handoffs: tally.handoffs.spread(),
            steps: tally.steps.spread(),
            scanned: tally.scanned.spread(),
            reads: tally.reads.spread(),
        }
    }

    fn writes(&self, seconds: f64) -> Writes {
        let Self { inserts, deletes, changes, .. } = self;
        let mut latencies = inserts.latencies.clone();
        latencies.merge(&deletes.latencies);
        latencies.merge(&changes.latencies);
        Writes {
            batch: self.trial.write_batch,
            inserts_per_s: ratio(inserts.saved as f64, seconds),
            deletes_per_s: ratio(deletes.saved as f64, seconds),
            changes_per_s: ratio(changes.saved as f64, seconds),
            saved: inserts.saved + deletes.saved + changes.saved,
            refused: inserts.refused + deletes.refused + changes.refused,
            unknown: inserts.unknown + deletes.unknown + changes.unknown,
            latency_ms: latencies.in_ms(),
        }
    }

    fn windows(&self, grades: &[Grade]) -> Vec<ReportWindow> {
        let tally = &self.searches;
        let window = |(index, interval): (usize, &IntervalTally)| {
            let graded = tally.samples.iter().zip(grades);
            let inside = graded.filter(|(sample, _)| tally.window_of(sample.due) == Some(index));
            ReportWindow {
                from_second: index as u64 * WINDOW.as_secs(),
                sent: interval.sent,
                partial: interval.partial,
                errors: interval.errors,
                p99_ms: interval.latencies.in_ms().p99,
                recall: RecallFigures::of(inside.map(|(_, grade)| grade)),
            }
        };
        tally.windows.iter().enumerate().map(window).collect()
    }
}
