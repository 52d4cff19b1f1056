//! A walk's *yield*: the share of its best vertices that the later half of its work has found.
//!
//! Misses fall at least about in inverse proportion to the work, so a long walk has missed no more
//! than its yield, and usually a fraction of it. That owes nothing to the model, so it can stand in
//! for the model's margin on data that the model does not know. It says little about a short walk,
//! which may not have left its first cluster.

use std::collections::VecDeque;

use crate::beam::Beam;

/// The scores of the best vertices at earlier assessments, each with the walk's work by then.
pub(crate) struct History {
    depth: usize,
    earlier: VecDeque<(f32, Vec<f32>)>,
}

impl History {
    /// Follows the best `depth` vertices of a beam that has only what earlier holders found.
    pub fn new(beam: &Beam, depth: usize) -> Self {
        let mut history = Self { depth, earlier: VecDeque::new() };
        history.record(beam, 0.0);
        history
    }

    /// Records the beam as it is after `work`, and returns the yield.
    pub fn record(&mut self, beam: &Beam, work: f32) -> f32 {
        let best = beam.live().iter().take(self.depth).map(|candidate| candidate.score);
        self.earlier.push_back((work, best.collect()));
        while self.earlier.get(1).is_some_and(|&(then, _)| then <= work / 2.0) {
            self.earlier.pop_front();
        }
        let last = beam.score_at(self.depth);
        let kept = self.earlier[0].1.partition_point(|&score| score <= last);
        1.0 - kept as f32 / self.depth as f32
    }
}
