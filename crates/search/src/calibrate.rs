//! Fits a collection's [`Tuning`] to its target recall, from trial searches of its own data.
//!
//! Recall is lost in two ways: to a narrow beam, and to hand-offs that were not made. So first the
//! beam is fitted, with the baton passed freely, to leave room for the second loss. That part
//! describes the graph, and stays true when servers come and go. Then the threshold for passing is
//! raised until the room is used up.

use trellis_types::Tuning;

/// The share of the misses that the target allows which calibration aims to use. The rest is a
/// margin for chance in the trials, and for queries and data that differ from the sample.
const MISSES_USED: f32 = 0.8;
/// The share of the allowed misses that the beam alone may cause.
const MISSES_OF_BEAM: f32 = 0.45;
/// The threshold at which the baton is passed freely.
const LEAST_GAIN: f32 = 0.002;
/// Cheaper settings than these save next to nothing, and put the misses all in a few regions, whose
/// own searches then fall short of the target.
const NARROWEST_BEAM: f32 = 32.0;
const MOST_GAIN: f32 = 0.4;

/// A query is familiar if its neighbours are no more than a little farther than this share of the
/// trials' were. The others cost several times as much, so they must be rare.
const FAMILIAR_SHARE: f32 = 0.995;
const FAMILIAR_MARGIN: f32 = 0.1;
/// Outliers among the trials must not make every query familiar. So the limit lies no farther above
/// their 95th percentile than this many times the rise to that from their median.
const FAMILIAR_FENCE: f32 = 3.0;

/// The means over one trial's searches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measured {
    pub recall: f32,
    pub steps: f32,
    pub handoffs: f32,
}

/// The settings, in the order in which they are fitted.
#[derive(Clone, Copy, PartialEq)]
enum Setting {
    Beam,
    Slack,
    MinGain,
}

impl Setting {
    /// The cheapest value to try, the most thorough, and how many trials to bisect between them.
    fn range(self) -> (f32, f32, u32) {
        match self {
            Self::Beam => (NARROWEST_BEAM, 1024.0, 6),
            Self::Slack => (0.004, 4.0, 8),
            Self::MinGain => (MOST_GAIN, LEAST_GAIN, 6),
        }
    }

    fn with(self, tuning: Tuning, value: f32) -> Tuning {
        match self {
            Self::Beam => Tuning { beam: value.ceil() as u32, ..tuning },
            Self::Slack => Tuning { slack: Some(value), ..tuning },
            Self::MinGain => Tuning { min_gain: value, ..tuning },
        }
    }
}

/// Three bisections, one after another.
pub struct Calibration {
    target_recall: f32,
    best: Tuning,
    best_steps: f32,
    /// The setting that is being fitted, what is left of its range, and how many trials.
    fitting: Option<(Setting, (f32, f32, u32))>,
}

impl Calibration {
    /// `tenths` holds the distance of each trial query's tenth neighbour.
    pub fn new(target_recall: f32, mut tenths: Vec<f32>) -> Self {
        tenths.sort_by(f32::total_cmp);
        let [median, high, far] = [0.5, 0.95, FAMILIAR_SHARE]
            .map(|share| tenths[(share * (tenths.len() - 1) as f32) as usize]);
        let far = far.min(high + FAMILIAR_FENCE * (high - median));
        let familiar_distance = far + FAMILIAR_MARGIN * far.abs();
        let range = Setting::Beam.range();
        let best =
            Tuning { beam: range.1 as u32, slack: None, min_gain: LEAST_GAIN, familiar_distance };
        let fitting = Some((Setting::Beam, range));
        Self { target_recall, best, best_steps: f32::INFINITY, fitting }
    }

    /// The settings to measure next, until there are no more.
    pub fn next_trial(&self) -> Option<Tuning> {
        let (setting, (cheap, thorough, _)) = self.fitting?;
        Some(setting.with(self.best, (cheap * thorough).sqrt()))
    }

    /// Takes the result of the trial that [`Self::next_trial`] asked for.
    pub fn record(&mut self, measured: Measured) {
        let (setting, (cheap, thorough, trials)) = self.fitting.expect("a trial was asked for");
        let tried = (cheap * thorough).sqrt();
        let share = if setting == Setting::MinGain { MISSES_USED } else { MISSES_OF_BEAM };
        let suffices = 1.0 - measured.recall <= share * (1.0 - self.target_recall);
        // On some data no slack beats a fixed beam.
        if suffices && (setting != Setting::Slack || measured.steps < self.best_steps) {
            self.best = setting.with(self.best, tried);
            self.best_steps = measured.steps;
        }
        let (cheap, thorough) = if suffices { (cheap, tried) } else { (tried, thorough) };
        let start = |setting: Setting| Some((setting, setting.range()));
        self.fitting = match (setting, trials - 1) {
            (Setting::Beam, 0) => start(Setting::Slack),
            (Setting::Slack, 0) => start(Setting::MinGain),
            (Setting::MinGain, 0) => None,
            (_, left) => Some((setting, (cheap, thorough, left))),
        };
    }

    /// The cheapest settings known to be good enough, or the most thorough if none were.
    pub fn best(&self) -> Tuning {
        self.best
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calibrate(target: f32, measure: impl Fn(Tuning) -> Measured) -> Tuning {
        let mut calibration = Calibration::new(target, vec![1.0]);
        while let Some(tuning) = calibration.next_trial() {
            calibration.record(measure(tuning));
        }
        calibration.best()
    }

    /// Data on which a step taken under slack is worth `worth` steps of a fixed beam.
    fn data(worth: f32) -> impl Fn(Tuning) -> Measured {
        move |tuning| {
            let fixed = tuning.beam as f32;
            let (steps, worth) = tuning.slack.map_or((fixed, 1.0), |slack| (300.0 * slack, worth));
            let recall = 1.0 - 40.0 / (steps * worth).powi(2) - tuning.min_gain / 10.0;
            Measured { recall, steps, handoffs: 0.0 }
        }
    }

    #[test]
    fn the_target_is_met_with_a_margin_and_little_more() {
        for target in [0.9, 0.95, 0.99] {
            let misses = (1.0 - data(1.3)(calibrate(target, data(1.3))).recall) / (1.0 - target);
            assert!((0.7..0.81).contains(&misses), "{misses} of those allowed at {target}");
        }
    }

    #[test]
    fn a_few_outliers_among_the_trials_do_not_make_far_queries_familiar() {
        let tenths = (0..1000).map(|i| if i % 50 == 0 { 1e4 } else { 1.0 + i as f32 / 1000.0 });
        let limit = Calibration::new(0.95, tenths.collect()).best().familiar_distance;
        assert!((2.0..5.0).contains(&limit), "{limit}");
    }

    #[test]
    fn slack_is_used_only_where_it_saves_steps() {
        assert!(calibrate(0.95, data(1.3)).slack.is_some());
        assert!(calibrate(0.95, data(0.8)).slack.is_none());
    }

    #[test]
    fn a_target_out_of_reach_gets_the_most_thorough_settings() {
        let tuning = calibrate(0.95, |_| Measured { recall: 0.9, steps: 1.0, handoffs: 0.0 });
        assert_eq!((tuning.beam, tuning.slack, tuning.min_gain), (1024, None, LEAST_GAIN));
    }
}
