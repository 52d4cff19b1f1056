//! How hard a search tries. Everything is measured in one currency: the share of the true results
//! that the search expects to miss. The collection's target recall sets an allowance of those, and
//! the walk, the reads and the hand-offs each go on until what they leave undone fits their part of it.

use serde::{Deserialize, Serialize};

use crate::request::EngineRequest;

/// The widest beam. One that is asked to be wider gets this.
pub(crate) const MAX_BEAM: usize = 10_000;
/// The narrowest beam that a search chooses for itself, and the fewest results that it judges itself
/// by. Fewer vertices say too little.
pub(crate) const FEWEST_JUDGED: usize = 10;

/// The share of the misses that the target permits which a search allows itself.
const MARGIN: f32 = 0.9;
/// No estimate ever falls to zero, so a target of 1 is taken to permit this share of misses.
const FEWEST_MISSES: f32 = 1e-4;
/// The parts of the allowance for vertices that walks do not reach, and for records that are not
/// read. Hand-offs cost the most, so they get all that those two have not used, and at least their part.
const WALK_PART: f32 = 0.45;
const READS_PART: f32 = 0.2;
const HANDOFFS_PART: f32 = 0.4;
/// A search for one result scores all or nothing, so it allows itself this many times fewer misses.
const STRICTER_FOR_ONE: f32 = 12.0;
/// A shadow search allows itself this many times fewer.
const STRICTER_FOR_SHADOW: f32 = 10.0;
/// Linking can do without this share of its nearest candidates.
const LINKING_ALLOWANCE: f32 = 0.05;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    /// How many of the best vertices are expanded. Unless it is fixed, each holder may widen it.
    pub width: usize,
    pub is_fixed: bool,
    /// How many vertices make up the results, if near duplicates count as one.
    pub distinct_results: usize,
    /// The share of its results that the search may expect to miss.
    allowance: f32,
    /// How much of that its holders' walks have used so far.
    used: f32,
}

impl Effort {
    pub fn for_hits(request: &EngineRequest, target_recall: f32) -> Self {
        let strictness = if request.is_shadow { STRICTER_FOR_SHADOW } else { request.strictness };
        Self {
            width: request
                .beam
                .map_or(FEWEST_JUDGED, |beam| beam as usize)
                .clamp(request.k, MAX_BEAM),
            is_fixed: request.beam.is_some(),
            distinct_results: request.k,
            allowance: MARGIN * (1.0 - target_recall).max(FEWEST_MISSES) / strictness,
            used: 0.0,
        }
    }

    pub fn for_linking(count: usize) -> Self {
        let allowance = LINKING_ALLOWANCE;
        Self { width: count, is_fixed: true, distinct_results: count, allowance, used: 0.0 }
    }

    /// What a holder's walk may miss, if the holder answers for `share` of the search.
    pub fn for_walk(&self, share: f32) -> f32 {
        WALK_PART * self.allowance * share
    }

    /// What such a holder's unread records may cost a search for `k` results.
    pub fn for_reads(&self, k: usize, share: f32) -> f32 {
        READS_PART * self.allowance * share / all_or_nothing(k)
    }

    /// What the partitions that are never searched may cost.
    pub fn for_handoffs(&self) -> f32 {
        (self.allowance - self.used).max(HANDOFFS_PART * self.allowance)
    }

    /// Records what a holder's walk is expected to have missed.
    ///
    /// Whoever fixes a wide beam wants recall, and must not lose it to reads and hand-offs. So such a
    /// search allows itself no more than is in proportion to what its walk has missed.
    pub fn end_walk(&mut self, missed: f32, share: f32) {
        if self.is_fixed {
            self.allowance = self.allowance.min(missed / (WALK_PART * share));
        }
        self.used += missed;
    }
}

/// How many times worse a miss is when there are so few results that one miss spoils the reply.
pub(crate) fn all_or_nothing(results: usize) -> f32 {
    (STRICTER_FOR_ONE / (results * results) as f32).max(1.0)
}
