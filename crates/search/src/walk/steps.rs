//! The walk's inner loop: choose the best vertices, follow their edges, and score what is new.
//!
//! A round waits for memory at each stage. So the few rows that come late in one round are scored
//! while the next waits for its edges, and join the beam with that round's.

use trellis_graph::VertexKey;
use trellis_vector::{Cut, Ranked};

use super::state::Candidate;
use super::{Notes, OutOfSlice, Walk, may_return};
use crate::request::Reason;

/// The most vertices that are expanded together. A walk spends most of its time waiting for memory,
/// and in a batch the cache misses overlap.
const STRIDE: usize = 16;
/// The most steps that a search may take. Only a fixed beam among almost nothing but tombstones
/// takes this many.
const MAX_STEPS: usize = 100_000;
/// At most one row in this many is left to the next round.
const MOST_LATE: usize = 3;
const SEEDS_AT_ONCE: usize = 512;

impl Walk<'_, '_> {
    /// Expands vertices, best first, until none within reach is left.
    pub(super) fn expand_frontier(&mut self) -> Result<(), OutOfSlice> {
        loop {
            let (reach, steps) = (self.reach(), self.steps());
            // The first strides are short, because each of them finds far better vertices.
            let stride = self.notes.beam.next(STRIDE.min(2 + steps / 2), reach);
            let is_over = stride.is_empty() || self.is_out_of_steps();
            let stops = is_over || steps >= MAX_STEPS || self.check_slice().is_err();
            if stops && self.graph.access.late_rows() > 0 {
                self.notes.scored.clear();
                self.graph.access.score_late(
                    &self.notes.batch,
                    self.cut(reach),
                    &mut self.notes.scored,
                );
                self.admit_scored(reach);
                continue;
            }
            if is_over {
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
        let Notes { visited, reached, remote, targets: edges, ends, batch, scored, .. } =
            &mut *self.notes;
        self.baton.progress.results.trace.steps += stride.len() as u32;
        let access = &mut self.graph.access;
        access.fetch_lists(&self.baton.progress.walk.expanded[first..]);
        access.prepare();
        access.fetch_entries();
        scored.clear();
        access.score_late(batch, cut, scored);
        access.read_edges(edges, ends);
        self.slice_edges = self.slice_edges.saturating_sub(edges.len().max(1));

        // From here on, `ends` says where each source's edges end in the batch.
        batch.resize(edges.len(), VertexKey::default());
        let (mut start, mut new) = (0, 0);
        for end in ends.iter_mut() {
            new += visited.follow(&edges[start..*end as usize], &mut batch[new..]);
            (start, *end) = (*end as usize, new as u32);
        }
        batch.truncate(new);
        access.score_targets(batch, cut, scored);
        reached.extend(&scored.reached);
        remote.extend(scored.elsewhere.iter().map(|&at| {
            let source = stride[ends.partition_point(|&end| end <= at)];
            Candidate { address: batch[at as usize].address(), score: source.score() }
        }));
        // Where many rows are late, the next vertices cannot be chosen without them.
        let may_be_revoked = self.graph.replicas.has_revoked_edges();
        if may_be_revoked || access.late_rows() * MOST_LATE > batch.len() {
            access.score_late(batch, cut, scored);
        }
        if may_be_revoked {
            self.undo_revoked_edges(first);
        }
        self.admit_scored(reach);
    }

    /// Forgets the vertices to which revoked edges have led, from the steps since the `first`.
    #[cold]
    fn undo_revoked_edges(&mut self, first: usize) {
        let Notes { visited, ends, batch, scored, counts, .. } = &mut *self.notes;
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
        revoked.iter().for_each(|&vertex| visited.forget(vertex));
        counts.revoked += revoked.len();
        for hits in [&mut scored.live, &mut scored.tombstones] {
            hits.retain(|hit| !revoked.contains(&hit.address));
        }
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
        let Notes { beam, scored, counts, .. } = &mut *self.notes;
        counts.codes += scored.codes;
        counts.tombstones += scored.tombstones.iter().filter(|hit| hit.score < reach).count();
        let barred = scored.live.extract_if(.., |hit| !may_return(self.baton, hit.address));
        scored.tombstones.extend(barred);
        beam.admit_all(&scored.live, true, reach);
        beam.admit_all(&scored.tombstones, false, reach);
        beam.merge();
    }
}
