//! How hard a search tries. Everything is measured in one unit: the share of the true results that
//! the search expects to miss. The collection's target recall sets an *allowance* of such misses.
//! The walk, the reads and the hand-offs each get a part of the allowance, and go on until their
//! expected misses fit it.

use serde::{Deserialize, Serialize};

use crate::budget::Thrift;
use crate::request::EngineRequest;

/// The widest beam. A request for a wider one is clamped to this.
pub(crate) const MAX_BEAM: usize = 10_000;
/// The narrowest beam that a search chooses for itself, and the fewest results on which the
/// stopping rule bases its estimate. Fewer vertices are too small a sample.
pub(crate) const FEWEST_JUDGED: usize = 10;

/// A search's allowance is this share of the misses that the target permits, to leave a margin.
const MARGIN: f32 = 0.9;
/// No estimate ever falls to zero, so a target of 1 is taken to permit this share of misses.
const FEWEST_MISSES: f32 = 1e-4;
/// The parts of the allowance for vertices that walks do not reach, for records that are not read,
/// and for partitions that are not searched. They add up to more than one, since each is an upper
/// limit on an estimate, and a search usually stops well below it.
const WALK_PART: f32 = 0.45;
const READS_PART: f32 = 0.2;
const HANDOFFS_PART: f32 = 0.65;
/// The walks' part in a search for which walking has become far dearer than the rest.
const THRIFTY_WALK_PART: f32 = 0.7;
/// A search for one result scores all or nothing, so it allows its reads this many times fewer
/// misses. The stopping rule's model has learnt the like for walks and hand-offs.
const STRICTER_FOR_ONE: f32 = 30.0;
/// A shadow search allows itself this many times fewer misses than an ordinary one.
const STRICTER_FOR_SHADOW: f32 = 10.0;
/// The allowance at the default target.
const USUAL_ALLOWANCE: f32 = MARGIN * 0.05;
/// The allowance of a linking search: the share of its nearest candidates that it may miss.
const LINKING_ALLOWANCE: f32 = 0.05;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    /// How many of the best vertices are expanded. Unless it is fixed, each holder may widen it.
    pub width: usize,
    /// Whether the width was given, by a request's `beam` or for linking.
    pub is_fixed: bool,
    /// How many vertices make up the results, if near duplicates count as one.
    pub distinct_results: usize,
    /// The share of its results that the search may expect to miss.
    allowance: f32,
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
        }
    }

    pub fn for_linking(count: usize) -> Self {
        let allowance = LINKING_ALLOWANCE;
        Self { width: count, is_fixed: true, distinct_results: count, allowance }
    }

    /// The allowance as a share of the usual one, and at most 1.
    pub fn leniency(&self) -> f32 {
        (self.allowance / USUAL_ALLOWANCE).min(1.0)
    }

    /// The share of the results that a holder's walk may miss, if the holder is responsible for
    /// `share` of the search. A [thrifty](crate::budget) walk gets a larger part, as far as it has
    /// the results to itself, since little is then lost to hand-offs.
    pub fn for_walk(&self, share: f32, thrift: Thrift) -> f32 {
        let alone = (2.5 * share - 1.5).max(0.0);
        let part = WALK_PART + thrift.of_search * alone * (THRIFTY_WALK_PART - WALK_PART);
        (part + thrift.lateness * (1.0 - part)) * self.allowance * share
    }

    /// The share of the `k` results that a holder may lose by leaving records unread, if the holder
    /// is responsible for `share` of the search.
    pub fn for_reads(&self, k: usize, share: f32) -> f32 {
        READS_PART * self.allowance * share / all_or_nothing(k)
    }

    /// The share of the results that may be left in partitions that are never searched.
    pub fn for_handoffs(&self) -> f32 {
        HANDOFFS_PART * self.allowance
    }

    /// Records what a holder's walk is expected to have missed.
    ///
    /// A caller who fixes a wide beam wants high recall, and must not lose it to skipped reads and
    /// hand-offs. So with a fixed beam the allowance shrinks until the walk's part is no more than
    /// the walk has actually missed.
    pub fn end_walk(&mut self, missed: f32, share: f32) {
        if self.is_fixed {
            self.allowance = self.allowance.min(missed / (WALK_PART * share));
        }
    }
}

/// How many times worse a miss is when there are so few results that one miss spoils the reply.
fn all_or_nothing(results: usize) -> f32 {
    (STRICTER_FOR_ONE / (results * results) as f32).max(1.0)
}
