//! The walk's inner loop: choose the best vertices, follow their edges, and score what is new.

use smallvec::SmallVec;
use trellis_graph::DEFAULT_MAX_DEGREE;
use trellis_vector::{Cut, Ranked};

use super::state::Candidate;
use super::{Notes, OutOfSlice, Walk, may_return};
use crate::request::Reason;

/// The most vertices that are expanded together. A walk spends most of its time waiting for memory,
/// and in a batch the cache misses overlap.
const STRIDE: usize = 16;
/// A round also costs in proportion to the results, so a search for many takes strides of up to this.
const LONGEST_STRIDE: usize = 128;
/// The most steps that a search may take. Only a fixed beam among almost nothing but tombstones
/// takes this many.
const MAX_STEPS: usize = 100_000;
const SEEDS_AT_ONCE: usize = 512;

impl Walk<'_, '_> {
    /// Expands vertices, best first, until none within reach is left.
    pub(super) fn expand_frontier(&mut self) -> Result<(), OutOfSlice> {
        while !self.is_out_of_steps() {
            let (reach, steps) = (self.reach(), self.steps());
            let wanted = self.baton.progress.walk.effort.width / 4;
            let longest =
                wanted.min(self.slice_edges / DEFAULT_MAX_DEGREE).clamp(STRIDE, LONGEST_STRIDE);
            // The first strides are short, because each of them finds far better vertices.
            let stride = SmallVec::<[_; STRIDE]>::from_slice(
                self.notes.beam.next(longest.min(2 + steps / 2), reach),
            );
            if stride.is_empty() {
                break;
            }
            if steps >= MAX_STEPS {
                self.baton.mark_partial(Reason::Limit);
                break;
            }
            self.check_slice()?;
            let walk = &mut self.baton.progress.walk;
            for &next in &stride {
                let vertex = self.notes.beam.take(next);
                walk.expanded.push(vertex);
                self.graph.layout.partition_of(vertex.cell).inspect(|&id| walk.mark_searched(id));
            }
            self.follow_edges(&stride, reach);
        }
        Ok(())
    }

    /// Scores the new neighbours of the vertices that have just been taken from the frontier.
    fn follow_edges(&mut self, stride: &[Ranked], reach: f32) {
        let (cut, first) = (self.cut(reach), self.steps() - stride.len());
        let Notes { visited, reached, remote, ends, batch, scored, .. } = &mut *self.notes;
        self.baton.progress.results.trace.steps += stride.len() as u32;
        self.graph.access.expand(&self.baton.progress.walk.expanded[first..], batch, ends);
        self.slice_edges = self.slice_edges.saturating_sub(batch.len().max(1));
        visited.sift(batch, ends);
        self.graph.access.score_targets(batch, cut, scored);
        let known = remote.len();
        remote.extend(scored.elsewhere.iter().map(|&at| {
            let source = stride[ends.partition_point(|&end| end <= at)];
            Candidate { address: batch[at as usize].address(), score: source.score(), sightings: 1 }
        }));
        let leaving = remote[known..].iter().map(|candidate| candidate.address);
        reached.extend(scored.reached.iter().copied());
        reached.extend(leaving.clone().map(|vertex| vertex.cell));
        visited.keep(leaving);
        let has_revoked = self.graph.replicas.has_revoked_edges() && self.drop_revoked(first);
        let Notes { visited, scored, .. } = &mut *self.notes;
        visited.keep(scored.live.iter().chain(&scored.tombstones).map(|hit| hit.address));
        if has_revoked {
            visited.forget_all_but_kept();
        }
        self.admit_scored(reach);
    }

    /// Drops the vertices to which revoked edges have led since step `first`. Returns whether any has.
    #[cold]
    fn drop_revoked(&mut self, first: usize) -> bool {
        let Notes { ends, batch, scored, counts, .. } = &mut *self.notes;
        let (mut start, mut revoked) = (0, Vec::new());
        for (source, &end) in self.baton.progress.walk.expanded[first..].iter().zip(&*ends) {
            let own = &batch[std::mem::replace(&mut start, end as usize)..end as usize];
            if let Some(from) = self.graph.layout.partition_of(source.cell) {
                revoked.extend(
                    own.iter()
                        .map(|key| key.address())
                        .filter(|&to| self.graph.is_revoked(from, to)),
                );
            }
        }
        counts.revoked += revoked.len();
        for hits in [&mut scored.live, &mut scored.tombstones] {
            hits.retain(|hit| !revoked.contains(&hit.address));
        }
        !revoked.is_empty()
    }

    /// Scores the seeds, a slice's worth at a time.
    pub(super) fn score_seeds(&mut self) -> Result<(), OutOfSlice> {
        while !self.notes.seeds.is_empty() {
            self.check_slice()?;
            let reach = self.reach();
            let (cut, Notes { seeds, scored, .. }) = (self.cut(reach), &mut *self.notes);
            let first = seeds.len().saturating_sub(SEEDS_AT_ONCE);
            self.slice_edges = self.slice_edges.saturating_sub(seeds.len() - first);
            self.graph.access.score(&seeds[first..], cut, scored);
            seeds.truncate(first);
            self.admit_scored(reach);
        }
        Ok(())
    }

    /// Lets those vertices pass that may be expanded, be among the best, or be results.
    fn cut(&self, reach: f32) -> Cut {
        let beam = &self.notes.beam;
        Cut { score: reach.max(beam.worst()), floor: self.ceiling(), sigmas: beam.sigmas }
    }

    /// Moves the vertices that have passed the cut into the beam.
    fn admit_scored(&mut self, reach: f32) {
        self.prefetch_verdicts();
        let Notes { beam, scored, counts, .. } = &mut *self.notes;
        counts.codes += scored.codes;
        counts.tombstones += scored.tombstones.iter().filter(|hit| hit.score < reach).count();
        let barred =
            scored.live.extract_if(.., |hit| !may_return(self.baton, &self.graph, hit.address));
        scored.tombstones.extend(barred);
        beam.admit_all(&scored.live, true, reach);
        beam.admit_all(&scored.tombstones, false, reach);
        beam.merge();
    }
}
