//! What a walk keeps of the vertices that it has scored.
//!
//! - The *best* live vertices, in order. They steer the walk, and travel in the baton.
//! - The *frontier*: those that may yet be expanded. Tombstones are only here, so deletes cannot
//!   crowd live vertices out of a search.
//! - The *contenders*: the live vertices on this server that may be results. Each is judged by the
//!   error of its own code, so a coarse code neither loses its place nor takes another's.

use serde::{Deserialize, Serialize};
use trellis_graph::{Hit, VertexKey};
use trellis_types::Address;
use trellis_vector::{Lowest, Ranked};

use crate::rerank::shortlist::MAX_LISTED;

/// One of the best vertices.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Found {
    pub address: Address,
    pub score: f32,
    /// Its [radius](trellis_graph::Graph::radius) and its point's length, or [`UNMEASURED`].
    pub radius: f32,
    pub length: f32,
    /// How many edges had led to it when the baton left its last holder.
    pub sightings: u8,
}

impl Found {
    #[inline]
    pub fn new(address: Address, score: f32) -> Self {
        Self { address, score, radius: UNMEASURED, length: UNMEASURED, sightings: 0 }
    }
}

pub(crate) const UNMEASURED: f32 = -1.0;
const FRONTIER_GRAIN: usize = 64;

#[derive(Default)]
pub(crate) struct Beam {
    pub best: Vec<Found>,
    /// How many of the best are kept.
    depth: usize,
    /// Their scores.
    order: Vec<Ranked>,
    /// Every vertex that has been in the frontier.
    admitted: Vec<VertexKey>,
    /// The score of each vertex that may yet be expanded, and infinity for any other.
    frontier: Vec<f32>,
    chosen: Vec<Ranked>,
    pub contenders: Vec<Hit>,
    /// The least true score that a contender may have had which there was no room for.
    pub least_dropped: f32,
    /// A true score is taken to be within so many standard deviations of its estimate.
    pub sigmas: f32,
    /// The `k` least upper bounds on true scores, in order.
    ceilings: Vec<Ranked>,
    /// How many of the last contenders have yet to be merged into those and the best.
    unmerged: usize,
    // These are only buffers.
    lowest: Lowest,
    spare: Vec<Found>,
}

impl Beam {
    /// Begins a visit, from earlier holders' best vertices and the true scores of their hits.
    pub fn reset(
        &mut self,
        (k, depth, sigmas): (usize, usize, f32),
        carried: impl Iterator<Item = Found>,
        hits: impl Iterator<Item = f32>,
    ) {
        (self.depth, self.sigmas, self.least_dropped) = (depth, sigmas, f32::INFINITY);
        self.best.clear();
        self.best.extend(carried.take(depth));
        self.order.clear();
        self.order.extend(self.best.iter().map(|found| Ranked::new(found.score, 0)));
        self.admitted.clear();
        self.frontier.clear();
        self.contenders.clear();
        self.ceilings.clear();
        let scores = hits.chain(std::iter::repeat(f32::INFINITY)).take(k);
        self.ceilings.extend(scores.map(|score| Ranked::new(score, 0)));
        self.unmerged = 0;
    }

    /// The score at a rank that counts from 1, or infinity if there are fewer vertices.
    #[inline]
    pub fn score_at(&self, rank: usize) -> f32 {
        self.best.get(rank - 1).map_or(f32::INFINITY, |found| found.score)
    }

    /// The score that a vertex must beat to be among the best.
    #[inline]
    pub fn worst(&self) -> f32 {
        self.score_at(self.depth)
    }

    /// The most that the true score of the last result can be.
    #[inline]
    pub fn ceiling(&self) -> f32 {
        self.ceilings.last().map_or(f32::INFINITY, |bound| bound.score())
    }

    /// The least that a vertex's true score can be.
    #[inline]
    pub fn floor(&self, hit: &Hit) -> f32 {
        hit.score - self.sigmas * hit.sigma
    }

    /// Takes a newly scored vertex into the frontier if it scores under `reach`. One that may be a
    /// result is also ranked by the next [`Self::merge`].
    #[inline]
    pub fn admit(&mut self, hit: Hit, may_be_result: bool, reach: f32) {
        if hit.score < reach {
            self.open(&[hit.address.into()], &[hit.score]);
        }
        if may_be_result {
            self.contend(&[hit]);
        }
    }

    /// Takes vertices into the frontier.
    #[inline]
    pub fn open(&mut self, keys: &[VertexKey], scores: &[f32]) {
        let known = self.admitted.len();
        self.admitted.extend_from_slice(keys);
        // Whole registers are searched faster than a few scores at the end.
        let padded = self.admitted.len().next_multiple_of(FRONTIER_GRAIN);
        self.frontier.resize(padded, f32::INFINITY);
        self.frontier[known..][..keys.len()].copy_from_slice(scores);
    }

    /// Has vertices ranked by the next [`Self::merge`].
    #[inline]
    pub fn contend(&mut self, hits: &[Hit]) {
        self.contenders.extend_from_slice(hits);
        self.unmerged += hits.len();
    }

    /// Merges the new vertices into the best. That costs far less than inserting each in turn.
    pub fn merge(&mut self) {
        if self.unmerged == 0 {
            return;
        }
        let (worst, ceiling, sigmas) = (self.worst(), self.ceiling(), self.sigmas);
        let new = &self.contenders[self.contenders.len() - std::mem::take(&mut self.unmerged)..];
        let scores = new.iter().map(|hit| hit.score);
        if self.lowest.merge(&mut self.order, scores, (self.depth, worst)) {
            self.best.extend(new.iter().map(|hit| Found::new(hit.address, hit.score)));
            let both = &self.best[..];
            self.spare.clear();
            self.spare.extend(self.order.iter().map(|key| both[key.number() as usize]));
            std::mem::swap(&mut self.best, &mut self.spare);
        }
        let (bounds, k) =
            (new.iter().map(|hit| hit.score + sigmas * hit.sigma), self.ceilings.len());
        self.lowest.merge(&mut self.ceilings, bounds, (k, ceiling));
        if self.contenders.len() > 2 * MAX_LISTED {
            let mut all = std::mem::take(&mut self.contenders);
            all.select_nth_unstable_by(MAX_LISTED, |a, b| self.floor(a).total_cmp(&self.floor(b)));
            self.least_dropped = self.least_dropped.min(self.floor(&all[MAX_LISTED]));
            all.truncate(MAX_LISTED);
            self.contenders = all;
        }
    }

    /// The best `count` vertices of the frontier that score at most `reach`, in order, with their scores.
    pub fn choose(&mut self, count: usize, reach: f32) -> impl Iterator<Item = (Address, f32)> {
        self.lowest.below(&self.frontier, count, reach.next_up()).clone_into(&mut self.chosen);
        self.chosen.iter().map(|at| (self.admitted[at.number() as usize].address(), at.score()))
    }

    /// Takes those out of the frontier.
    pub fn close_chosen(&mut self) {
        self.chosen.iter().for_each(|at| self.frontier[at.number() as usize] = f32::INFINITY);
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    #[test]
    fn tombstones_are_expanded_but_not_ranked_and_a_lucky_coarse_code_lowers_no_ceiling() {
        let mut beam = Beam::default();
        beam.reset((2, 3, 2.0), [].into_iter(), [3.5].into_iter());
        let batches =
            [[(3.0, 0.0, true), (-2.5, 9.0, true)], [(9.0, 0.0, true), (0.0, 0.0, false)]];
        for batch in batches.into_iter().chain([[(7.0, 0.0, true), (8.0, 0.0, true)]]) {
            for (score, sigma, is_live) in batch {
                let address = Address { cell: CellId(0), slot: 0 };
                beam.admit(Hit { address, score, sigma }, is_live, 8.0);
            }
            beam.merge();
        }
        assert_eq!([1, 2, 3, 4].map(|rank| beam.score_at(rank)), [-2.5, 3.0, 7.0, f32::INFINITY]);
        assert_eq!(beam.ceiling(), 3.5);
        assert_eq!(beam.choose(1, 5.0).count(), 1);
        beam.close_chosen();
        assert!(beam.choose(9, 5.0).map(|(_, score)| score).eq([0.0, 3.0]));
    }
}
