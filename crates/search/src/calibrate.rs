//! Fits a collection's [`Tuning`] to its target recall, from trial searches of its own data.
//!
//! Recall is lost in two ways: to a narrow beam, and to hand-offs that were not made. So first the
//! beam is widened, with the baton passed freely, until it leaves room for the second loss. Then
//! the threshold for passing is raised until that room is used up.

use trellis_types::Tuning;

/// The share of the misses that the target allows which calibration aims to use. The rest is a
/// margin for chance in the trials, and for queries and data that differ from the sample.
const MISSES_USED: f32 = 0.76;
/// The share of the allowed misses that the beam alone may cause.
const MISSES_OF_BEAM: f32 = 0.45;

const BEAMS: [u32; 22] = [
    16, 20, 24, 28, 32, 36, 40, 46, 52, 58, 64, 72, 80, 96, 112, 128, 160, 200, 256, 384, 512, 1024,
];
const MIN_GAINS: [f32; 14] =
    [0.01, 0.02, 0.035, 0.05, 0.07, 0.09, 0.12, 0.15, 0.19, 0.24, 0.3, 0.38, 0.48, 0.6];

/// The means over one trial's searches.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measured {
    pub recall: f32,
    pub steps: f32,
    pub handoffs: f32,
}

/// Two bisections, one after the other.
pub struct Calibration {
    target_recall: f32,
    /// The narrowest beam that is good enough lies in this range, or else it is the widest.
    beams: (usize, usize),
    /// The highest threshold that is good enough lies in this range, or else it is the lowest.
    min_gains: (usize, usize),
}

impl Calibration {
    pub fn new(target_recall: f32) -> Self {
        Self { target_recall, beams: (0, BEAMS.len() - 1), min_gains: (0, MIN_GAINS.len() - 1) }
    }

    /// The settings to measure next, until there are no more.
    pub fn next_trial(&self) -> Option<Tuning> {
        let ((narrow, wide), (low, high)) = (self.beams, self.min_gains);
        if narrow < wide {
            Some(Tuning { beam: BEAMS[narrow.midpoint(wide)], min_gain: MIN_GAINS[0] })
        } else if low < high {
            Some(Tuning { beam: BEAMS[wide], min_gain: MIN_GAINS[low.midpoint(high + 1)] })
        } else {
            None
        }
    }

    /// Takes the result of the trial that [`Self::next_trial`] asked for.
    pub fn record(&mut self, measured: Measured) {
        let ((narrow, wide), (low, high)) = (self.beams, self.min_gains);
        let within = |share: f32| 1.0 - measured.recall <= share * (1.0 - self.target_recall);
        if narrow < wide {
            let tried = narrow.midpoint(wide);
            self.beams = if within(MISSES_OF_BEAM) { (narrow, tried) } else { (tried + 1, wide) };
        } else {
            let tried = low.midpoint(high + 1);
            self.min_gains = if within(MISSES_USED) { (tried, high) } else { (low, tried - 1) };
        }
    }

    /// The cheapest settings known to be good enough, or the most thorough if none were.
    pub fn best(&self) -> Tuning {
        Tuning { beam: BEAMS[self.beams.1], min_gain: MIN_GAINS[self.min_gains.0] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calibrate(target: f32, recall: impl Fn(Tuning) -> f32) -> Tuning {
        let mut calibration = Calibration::new(target);
        while let Some(tuning) = calibration.next_trial() {
            calibration.record(Measured { recall: recall(tuning), steps: 0.0, handoffs: 0.0 });
        }
        calibration.best()
    }

    #[test]
    fn the_target_is_met_with_a_margin_and_little_more() {
        let recall =
            |tuning: Tuning| 1.0 - 40.0 / (tuning.beam as f32).powi(2) - tuning.min_gain / 10.0;
        for target in [0.9, 0.95, 0.99] {
            let misses = (1.0 - recall(calibrate(target, recall))) / (1.0 - target);
            assert!((0.55..0.85).contains(&misses), "{misses} of those allowed at {target}");
        }
    }

    #[test]
    fn a_target_out_of_reach_gets_the_most_thorough_settings() {
        assert_eq!(calibrate(0.95, |_| 0.9), Tuning { beam: 1024, min_gain: 0.01 });
    }
}
