//! Slabs that are full of equal vectors.
//!
//! Equal vectors share one cell however many they are, and each of its slabs looks crowded with
//! good vertices. But a few of them are as good as all. So once the results could be filled with
//! them, such a slab is left to the stopping rule like any other. If its cell must be scanned, its
//! other vertices are scored.

use trellis_vector::Scoring;

use super::Walk;
use super::start::sampled;
use crate::local_graph::WalkVertex;
use crate::stopping::SAMPLES_PER_SLAB;

/// A slab with fewer slots than this is cheap to scan anyway.
const LEAST_SLOTS: usize = 1024;
/// A slab with more vertices than this besides its equal ones is cheaper to scan whole.
const MOST_OTHERS: usize = 512;
/// How many fingerprints are compared in the time that it takes to follow an edge.
const FINGERPRINTS_PER_EDGE: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Equals {
    score: f32,
    pub best_sample: f32,
}

impl Walk<'_> {
    /// The score of the last vertex that is shortlisted for its rank, if copies count.
    pub(super) fn last_listed_score(&self) -> f32 {
        let listed = self.baton.ranks_to_list();
        let best = self.progress.beam.live().iter().take(listed).map(|found| found.score);
        let mut scores = Vec::from_iter(best.chain(self.progress.copies.all.iter().map(|c| c.1)));
        if scores.len() < listed {
            return f32::INFINITY;
        }
        *scores.select_nth_unstable_by(listed - 1, f32::total_cmp).1
    }

    /// Gives an infinite score to a scanned slab's equal vectors, if they cannot improve the
    /// results. Each would otherwise be decoded, only to be found a copy.
    pub(super) fn drop_surplus_equals(&mut self, slab_number: usize, scores: &mut [f32]) {
        if !self.progress.copies.all.is_empty()
            && let Some(Equals { score, .. }) = self.equals_on(slab_number)
            && score >= self.last_listed_score()
            && !self.may_be_blurred(slab_number, scores, score)
        {
            scores.iter_mut().filter(|each| **each == score).for_each(|each| *each = f32::INFINITY);
        }
    }

    /// Scores the few other vertices on a slab of equal vectors that score no better than
    /// `last_listed`. Returns false, and does nothing, if it is not such a slab.
    pub(super) fn score_all_but_equals(&mut self, slab_number: usize, last_listed: f32) -> bool {
        if self.equals_on(slab_number).is_none_or(|equals| equals.score < last_listed) {
            return false;
        }
        let slab = self.local_graph.local_slab(WalkVertex::new(slab_number, 0)).slab;
        let points = sampled(slab.slots()).map(|index| slab.fingerprint(index));
        let count = |point: &u16| points.iter().filter(|&other| other == point).count();
        let usual = points.iter().copied().max_by_key(count).expect("a sample");
        let others = Vec::from_iter(slab.without_fingerprint(usual).take(MOST_OTHERS + 1));
        if others.len() > MOST_OTHERS {
            return false;
        }
        self.slice_edges = self.slice_edges.saturating_sub(slab.slots() / FINGERPRINTS_PER_EDGE);
        self.edges.extend(others.into_iter().map(|at| (WalkVertex::new(slab_number, at), 0.0)));
        self.score_unseen();
        true
    }

    /// Under the dot product, whether the vertices of a slab that have `score` may owe it to rounding.
    /// Their vectors may then differ, and any of them may be a result.
    fn may_be_blurred(&self, slab_number: usize, scores: &[f32], score: f32) -> bool {
        let is_lost = |index| {
            let slab = self.local_graph.local_slab(WalkVertex::new(slab_number, index)).slab;
            self.is_lost(&slab.point(index), score, self.last_listed_score())
        };
        self.local_graph.scoring() == Scoring::Dot
            && scores.iter().position(|&each| each == score).is_some_and(is_lost)
    }

    /// Whether at least half of a slab's samples have exactly the same score.
    pub(super) fn equals_on(&mut self, slab_number: usize) -> Option<Equals> {
        let Self { local_graph, progress, scores, .. } = self;
        let slots = Some(local_graph.slots(slab_number)).filter(|&slots| slots >= LEAST_SLOTS)?;
        *progress.equals.entry(slab_number).or_insert_with(|| {
            let samples = sampled(slots).map(|at| (WalkVertex::new(slab_number, at), 0.0));
            local_graph.score_each(&samples, scores);
            scores.sort_by(f32::total_cmp);
            let tie = scores.windows(SAMPLES_PER_SLAB / 2).find(|run| run.first() == run.last())?;
            Some(Equals { score: tie[0], best_sample: scores[0] })
        })
    }
}
