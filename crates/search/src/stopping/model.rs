//! Turns [`Evidence`] into the share of the results that is still missing. Each of two questions is
//! put to a bagged ensemble of Poisson regressions with one hidden layer. Their weights ship with
//! Trellis, and no collection changes them. `python -m hard.fit` makes them, from searches of some 200
//! data sets.
//!
//! Each member of an ensemble was fitted to a different sample of those data sets. So the members agree
//! on evidence that many data sets have given, and differ on evidence that is new. The estimate rises
//! with their disagreement, which makes a search of unfamiliar data work harder.

use super::evidence::Evidence;
use super::weights::{ELSEWHERE, HERE};

/// The estimate's logarithm is this many standard deviations above the mean of the members'.
const CAUTION: f32 = 1.5;
/// This is added to each member's estimate before its logarithm is taken. Otherwise estimates of a
/// thousandth and a millionth, which are both negligible, would count as strong disagreement.
const NEGLIGIBLE: f32 = 0.004;

pub(super) const MEMBERS: usize = 8;
pub(super) const UNITS: usize = 16;
pub(super) const INPUTS_HERE: usize = 25;
pub(super) const INPUTS_ELSEWHERE: usize = INPUTS_HERE + 3;

pub(super) struct Network<const INPUTS: usize> {
    /// For each input, its weight in every hidden unit.
    pub inputs: [[f32; UNITS]; INPUTS],
    pub biases: [f32; UNITS],
    pub outputs: [f32; UNITS],
    pub intercept: f32,
}

impl<const INPUTS: usize> Network<INPUTS> {
    fn predict(&self, inputs: &[f32; INPUTS]) -> f32 {
        let mut units = self.biases;
        for (weights, input) in self.inputs.iter().zip(inputs) {
            units.iter_mut().zip(weights).for_each(|(unit, weight)| *unit += weight * input);
        }
        let terms = units.iter().zip(self.outputs).map(|(unit, weight)| unit.max(0.0) * weight);
        (self.intercept + terms.sum::<f32>()).exp().min(1.0)
    }
}

fn predict<const INPUTS: usize>(
    members: &[Network<INPUTS>; MEMBERS],
    inputs: [f32; INPUTS],
) -> f32 {
    let logarithms = members.each_ref().map(|member| (member.predict(&inputs) + NEGLIGIBLE).ln());
    let mean = logarithms.iter().sum::<f32>() / MEMBERS as f32;
    let variance = logarithms.iter().map(|log| (log - mean).powi(2)).sum::<f32>() / MEMBERS as f32;
    ((mean + CAUTION * variance.sqrt()).exp() - NEGLIGIBLE).clamp(0.0, 1.0)
}

/// The share of the results that is in this holder's partitions, and that its walk has not scored.
pub(crate) fn missed_here(evidence: &Evidence) -> f32 {
    predict(&HERE, inputs_here(evidence))
}

/// The share of the results that is in partitions that no holder has searched. `guesses` are three
/// rougher estimates of that share: from the remote candidates, and the prior's bold and cautious
/// guesses.
pub(crate) fn missed_elsewhere(evidence: &Evidence, guesses: [f32; 3]) -> f32 {
    predict(&ELSEWHERE, inputs_elsewhere(evidence, guesses))
}

/// The model's inputs. Ratios become logarithms, and every input is clamped to the range that the
/// model was fitted to.
pub(crate) fn inputs_here(evidence: &Evidence) -> [f32; INPUTS_HERE] {
    // Unlike `clamp`, `max` and `min` also turn a NaN into a limit.
    let within = |value: f32, least: f32, most: f32| value.max(least).min(most);
    let log = |value: f32, least: f32, most: f32| (within(value, 0.0, most) + least).ln();
    [
        log(evidence.k, 0.0, 100.0),
        log(evidence.width, 0.01, 200.0),
        evidence.sightings_of_results,
        evidence.sightings_of_best,
        log(evidence.sighted_once, 0.01, 1.0),
        log(evidence.open_results, 0.03, 1.0),
        within(evidence.near_here, 0.0, 1.0),
        log(evidence.near_and_open, 0.01, 1.0),
        log(evidence.unreached, 0.01, 1.0),
        log(evidence.beyond, 0.003, 3.0),
        log(evidence.own, 0.02, 1.0),
        evidence.local_edges,
        log(evidence.spread_of_results, 0.3, 30.0),
        within(evidence.to_home, -30.0, 30.0).asinh(),
        log(evidence.spread_of_cells, 0.1, 150.0),
        log(evidence.contrast, 0.001, 1.0),
        log(evidence.outlier, 0.1, 20.0),
        log(evidence.recent_results, 0.03, 1.0),
        log(evidence.recent_best, 0.01, 1.0),
        log(evidence.missed_by_edges, 0.01, 1.0),
        log(evidence.near_slabs, 1.0, 300.0),
        evidence.open_slabs,
        within(evidence.rise_in_deviations, -1.0, 30.0).asinh(),
        within(evidence.rise_in_scales, -3.0, 300.0).asinh(),
        log(evidence.to_farthest, 1.0, 100.0),
    ]
}

pub(crate) fn inputs_elsewhere(evidence: &Evidence, guesses: [f32; 3]) -> [f32; INPUTS_ELSEWHERE] {
    let mut inputs = [0.0; INPUTS_ELSEWHERE];
    inputs[..INPUTS_HERE].copy_from_slice(&inputs_here(evidence));
    inputs[INPUTS_HERE..].copy_from_slice(&guesses.map(|guess| (guess.min(3.0) + 0.001).ln()));
    inputs
}
