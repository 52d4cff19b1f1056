//! Holds a collection's recall at its target for the queries that it really gets.
//!
//! Calibration has only stored rows to try. So now and then a live search is repeated far more
//! thoroughly, and what it missed nudges the effort of later searches up or down. Each server
//! watches the searches that it coordinates, so this needs no agreement, and a server whose part
//! of the data is harder tries harder.

use std::ops::RangeInclusive;
use std::time::Duration;

use trellis_types::{Moment, Tuning};

use crate::request::{Answer, Hit, Request, Trace};
use crate::view::Collection;

/// A trial costs about five searches, so at most one search in this many has one, and few a second.
/// On a busy server only the second limit matters. An idle one can afford to learn as quickly.
const SEARCHES_PER_TRIAL: u32 = 5;
const TRIAL_INTERVAL: Duration = Duration::from_millis(100);
/// In a large cluster a trial goes to dozens of servers, and costs far more. So there must also be
/// this many searches, and this long, for each holder that the last one had.
const SEARCHES_PER_HOLDER: u32 = 2;
const INTERVAL_PER_HOLDER: Duration = Duration::from_millis(20);
const THOROUGH_EFFORT: f32 = 4.0;
const THOROUGH_DEADLINE: Duration = Duration::from_secs(1);

/// The share of the allowed misses to aim at. Even a thorough search misses a little, so the truth
/// is nearer to three quarters.
const MISSES_AIMED_AT: f32 = 0.68;
/// Missing one whole allowance too many for this many trials multiplies the effort by e. The first
/// trials count for more, as in any mean. With fewer, chance would carry recall below its target.
const TRIALS_PER_FOLD: RangeInclusive<u32> = 150..=600;
/// Little is taken off, because the next minute's queries may be harder than the last one's.
const EFFORTS: RangeInclusive<f32> = 0.7..=8.0;
/// Where every record is cached, reranking misses nothing, and the same recall takes this much less
/// of a walk (journal/reranking.md). The least effort is lower by up to that share.
const SAVED_BY_CACHE: f32 = 0.3;
/// The cache's share of the records is a mean over about this many trials.
const TRIALS_OF_CACHE: f32 = 20.0;
/// Lowering the effort never makes the beam narrower than this.
const NARROWEST_BEAM: f32 = 22.0;
/// The recall that is reported is a mean over about this many trials, once there have been a few.
const TRIALS_REMEMBERED: u32 = 300;
const TRIALS_TO_REPORT: u32 = 20;

pub struct RecallWatch {
    /// What the trials have asked for, as a multiple of `tuning`, the collection's settings.
    effort: f32,
    tuning: Tuning,
    searches_since_trial: u32,
    last_trial: Moment,
    /// How many times the last trial's baton was held.
    holders: u32,
    trials: u32,
    recall: f32,
    /// The share of their records that searches have lately found in the cache.
    cached: f32,
}

impl Default for RecallWatch {
    fn default() -> Self {
        let (tuning, searches_since_trial, last_trial, holders) = Default::default();
        let (effort, trials, recall, cached) = (1.0, 0, 0.0, 0.0);
        Self { effort, tuning, searches_since_trial, last_trial, holders, trials, recall, cached }
    }
}

impl RecallWatch {
    /// Gives a search its settings. If it is to have a trial, returns the thorough search.
    pub fn tune(
        &mut self,
        request: &mut Request,
        collection: &Collection,
        now: Moment,
    ) -> Option<Request> {
        if request.tuning.is_some() {
            return None;
        }
        // The room that other settings had to spare may be just what these have taken away.
        if std::mem::replace(&mut self.tuning, collection.tuning) != collection.tuning {
            self.effort = self.effort.max(1.0);
        }
        // What the cache saves is taken from the walk alone, and not from hand-offs.
        let min_gain = self.tuning.scaled(self.effort.max(*EFFORTS.start())).min_gain;
        let tuning = Tuning { min_gain, ..self.tuning.scaled(self.effort) };
        request.tuning = Some(tuning);

        self.searches_since_trial = self.searches_since_trial.saturating_add(1);
        if !self.is_trial_due(now) || request.k != 10 || request.beam.is_some() {
            return None;
        }
        (self.searches_since_trial, self.last_trial) = (0, now);
        let tuning = Some(thorough(tuning));
        Some(Request { tuning, deadline: THOROUGH_DEADLINE, ..request.clone() })
    }

    fn is_trial_due(&self, now: Moment) -> bool {
        self.searches_since_trial >= SEARCHES_PER_TRIAL.max(SEARCHES_PER_HOLDER * self.holders)
            && now - self.last_trial >= TRIAL_INTERVAL.max(INTERVAL_PER_HOLDER * self.holders)
    }

    /// Takes the two answers of a trial.
    pub fn record(&mut self, usual: &Answer, thorough: &Answer, collection: &Collection) {
        self.holders = thorough.trace.servers.len() as u32;
        if usual.partial || thorough.partial {
            return;
        }
        let truth: Vec<f32> = thorough.hits.iter().map(|hit| hit.distance).collect();
        let recall = recall(&usual.hits, &truth);
        self.trials = self.trials.saturating_add(1);
        self.recall += (recall - self.recall) / self.trials.min(TRIALS_REMEMBERED) as f32;

        let misses = (1.0 - recall) / (1.0 - collection.target_recall).max(1e-3);
        let per_fold = self.trials.clamp(*TRIALS_PER_FOLD.start(), *TRIALS_PER_FOLD.end());
        let effort = self.effort * ((misses - MISSES_AIMED_AT) / per_fold as f32).exp();
        let Trace { reads, cache_hits, .. } = usual.trace;
        let cached = cache_hits as f32 / (reads as f32 + cache_hits as f32).max(1.0);
        self.cached += (cached - self.cached) / TRIALS_OF_CACHE;
        self.effort = effort.clamp(self.least_effort(), *EFFORTS.end());
    }

    fn least_effort(&self) -> f32 {
        let with_cache = EFFORTS.start() * (1.0 - SAVED_BY_CACHE * self.cached);
        with_cache.max(NARROWEST_BEAM / self.tuning.beam as f32).min(*EFFORTS.start())
    }

    /// The recall of recent trials, against the thorough searches.
    pub fn recall(&self) -> Option<f32> {
        (self.trials >= TRIALS_TO_REPORT).then_some(self.recall)
    }

    pub fn effort(&self) -> f32 {
        self.effort
    }
}

/// Settings that find nearly all that `usual` would miss.
pub fn thorough(usual: Tuning) -> Tuning {
    Tuning { slack: None, min_gain: 0.002, ..usual.scaled(THOROUGH_EFFORT) }
}

/// The recall of `found`, given the true distances in ascending order. Ties count as hits.
///
/// The truth may be older than the answer. A near vector that was saved in between must not make
/// up for one that was missed, so each true distance is looked for and hits are not just counted.
pub fn recall(found: &[Hit], truth: &[f32]) -> f32 {
    let is_cut_short = found.len() < truth.len();
    let mut found = found.iter().map(|hit| hit.distance).peekable();
    let is_missed = |&&distance: &&f32| {
        let rounding = 1e-6 * distance.abs();
        while found.next_if(|&other| other < distance - rounding).is_some() {}
        match found.next_if(|&other| other <= distance + rounding) {
            Some(_) => false,
            // With nothing farther in the answer, it has been pushed out of the results.
            None => found.peek().is_some() || is_cut_short,
        }
    };
    1.0 - truth.iter().filter(is_missed).count() as f32 / truth.len().max(1) as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recall_of(found: &[f32], truth: &[f32]) -> f32 {
        let found: Vec<_> = (0..).zip(found).map(|(id, &distance)| Hit { id, distance }).collect();
        recall(&found, truth)
    }

    #[test]
    fn a_trial_that_went_to_many_servers_puts_off_the_next() {
        let is_due = |holders, searches_since_trial, after_ms| {
            let watch = RecallWatch { holders, searches_since_trial, ..RecallWatch::default() };
            watch.is_trial_due(Moment::ZERO + Duration::from_millis(after_ms))
        };
        assert!(is_due(2, 5, 100) && is_due(50, 100, 1000));
        assert!(!is_due(50, 99, 1000) && !is_due(50, 100, 999));
    }

    #[test]
    fn ties_count_as_hits_but_each_only_once() {
        assert_eq!(recall_of(&[1.0, 2.0, 2.0, 2.0], &[1.0, 2.0, 2.0, 2.0]), 1.0);
        assert_eq!(recall_of(&[1.0, 2.0, 3.0, 3.0], &[1.0, 2.0, 2.0, 2.0]), 0.5);
        assert_eq!(recall_of(&[1.0], &[1.0, 2.0, 2.0, 2.0]), 0.25);
    }

    #[test]
    fn a_newer_vector_neither_hides_a_miss_nor_causes_one() {
        let truth = [1.0, 2.0, 3.0, 4.0];
        assert_eq!(recall_of(&[0.5, 1.0, 3.0, 4.0], &truth), 0.75);
        assert_eq!(recall_of(&[0.5, 1.0, 2.0, 3.0], &truth), 1.0);
    }
}
