//! Holds a collection's recall at its target after calibration, as its data and its queries change.
//!
//! Now and then a live search is repeated far more thoroughly, and the two answers are compared.
//! Each server watches the searches that it coordinates, so this needs no agreement, and a server
//! whose part of the data is harder tries harder.

use std::time::Duration;

use trellis_types::{Moment, Tuning};

use crate::request::{Answer, Request};
use crate::view::Collection;

/// A trial costs about five searches, so at most one search in this many has one, and few a second.
const SEARCHES_PER_TRIAL: u32 = 50;
const TRIAL_INTERVAL: Duration = Duration::from_millis(200);
const TRIALS_PER_VERDICT: u32 = 200;
const THOROUGH_EFFORT: f32 = 4.0;
const THOROUGH_DEADLINE: Duration = Duration::from_secs(1);

/// The shares of the allowed misses between which nothing is changed. They leave room for chance,
/// and for what even a thorough search misses.
const TOO_FEW_MISSES: f32 = 0.45;
const TOO_MANY_MISSES: f32 = 0.75;
const MAX_EFFORT: f32 = 8.0;
/// The default settings are generous. Calibrated ones are never cut.
const LEAST_UNCALIBRATED_EFFORT: f32 = 0.4;
/// A graph wired one vertex at a time gets this much more effort than one built in bulk. It needs
/// a little more still for the same recall, which the margin of calibration covers.
const WORN_EFFORT: f32 = 0.15;

pub struct RecallWatch {
    /// What the verdicts have asked for, as a multiple of the collection's settings.
    effort: f32,
    /// The share of the graph that was not built in bulk, and when that was looked up.
    wear: Option<(f32, Moment)>,
    searches_since_trial: u32,
    next_trial: Moment,
    trials: u32,
    misses: f32,
    recall: Option<f32>,
}

impl Default for RecallWatch {
    fn default() -> Self {
        let (wear, searches_since_trial, next_trial, trials, misses, recall) = Default::default();
        Self { effort: 1.0, wear, searches_since_trial, next_trial, trials, misses, recall }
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
        let worn = 1.0 + WORN_EFFORT * self.wear(collection, now);
        let tuning = collection.tuning.scaled(self.effort * worn);
        request.tuning = Some(tuning);

        self.searches_since_trial = self.searches_since_trial.saturating_add(1);
        let is_due = self.searches_since_trial >= SEARCHES_PER_TRIAL && now >= self.next_trial;
        if !is_due || request.k != 10 || request.beam.is_some() {
            return None;
        }
        (self.searches_since_trial, self.next_trial) = (0, now + TRIAL_INTERVAL);
        let thorough = Tuning { slack: None, min_gain: 0.002, ..tuning.scaled(THOROUGH_EFFORT) };
        Some(Request { tuning: Some(thorough), deadline: THOROUGH_DEADLINE, ..request.clone() })
    }

    /// Takes the two answers of a trial.
    pub fn record(&mut self, usual: &Answer, thorough: &Answer, collection: &Collection) {
        let Some(last) = thorough.hits.last().filter(|_| !usual.partial && !thorough.partial)
        else {
            return;
        };
        let found = usual.hits.iter().filter(|hit| hit.distance <= last.distance).count();
        self.misses += (1.0 - found as f32 / thorough.hits.len() as f32).max(0.0);
        self.trials += 1;
        if self.trials == TRIALS_PER_VERDICT {
            let misses = std::mem::take(&mut self.misses) / std::mem::take(&mut self.trials) as f32;
            self.recall = Some(1.0 - misses);
            self.adjust(misses / (1.0 - collection.target_recall).max(1e-4), collection.tuning);
        }
    }

    /// The recall of the last batch of trials, against the thorough searches.
    pub fn recall(&self) -> Option<f32> {
        self.recall
    }

    pub fn effort(&self) -> f32 {
        self.effort
    }

    /// Effort goes up at once and comes down slowly, since too much costs only time.
    fn adjust(&mut self, share_of_allowed: f32, tuning: Tuning) {
        if share_of_allowed > TOO_MANY_MISSES {
            let aim = TOO_FEW_MISSES.midpoint(TOO_MANY_MISSES);
            self.effort *= (share_of_allowed / aim).powf(0.7).min(2.0);
        } else if share_of_allowed < TOO_FEW_MISSES {
            self.effort *= if share_of_allowed < TOO_FEW_MISSES / 2.0 { 0.8 } else { 0.92 };
        }
        let least = if tuning == Tuning::default() { LEAST_UNCALIBRATED_EFFORT } else { 1.0 };
        self.effort = self.effort.clamp(least, MAX_EFFORT);
    }

    /// Wear is allowed for outright, because it can build up while there are no searches to try.
    fn wear(&mut self, collection: &Collection, now: Moment) -> f32 {
        self.wear.take_if(|(_, looked_up)| now - *looked_up > Duration::from_secs(1));
        let look_up = || {
            let wears = collection.local.values().map(|shared| shared.read().graph.wear());
            (wears.reduce(f32::max).unwrap_or(1.0), now)
        };
        self.wear.get_or_insert_with(look_up).0
    }
}
