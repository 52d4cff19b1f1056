//! The end of a holder's walk: what it takes out of the beam, and what it leaves in the baton.
//!
//! This runs under the same locks as the walk's last slice, so the results reflect one state of each
//! replica however long their reads take.

use trellis_types::Address;
use trellis_vector::Space;

use super::{Walk, WalkProgress};
use crate::baton::{Purpose, RemoteCandidate, Scored};
use crate::beam::{Candidate, Origin};
use crate::local_graph::WalkVertex;
use crate::neighbours::PackedNeighbours;
use crate::shortlist::shortlist_sigmas;
use crate::stopping::{Assessment, depth_for};

/// How many copies a linking search may return. Copies are kept out of the beam, but a vertex that
/// is one of them needs edges to a few of the others.
const COPIES_FOR_LINKING: usize = 12;
/// A code counts as coarse if its error is this many times that of the finest code among the best
/// vertices. The first vertices of a clump have such codes, and all of them err in the same
/// direction.
const COARSE: f32 = 1.5;
/// In [`Walk::score_to_beat`], a coarse code's score is raised by this many times its excess error.
const COARSE_SIGMAS: f32 = 5.0;

impl Walk<'_> {
    pub(super) fn finish(&mut self, assessment: &Assessment) {
        match self.baton.purpose {
            Purpose::Hits => {
                self.baton.effort.end_walk(assessment.missed, assessment.share);
                self.progress.shortlist.allowance =
                    self.baton.effort.for_reads(self.baton.k, assessment.share);
                self.baton.effort.distinct_results = self.distinct_results();
                self.shortlist(&self.local_graph.layout().space);
            }
            Purpose::Linking => self.gather_neighbours(self.local_graph.point()),
        }
        self.pack();
    }

    /// Shortlists the vertices that could be among the results, given the errors of their codes.
    fn shortlist(&mut self, space: &Space) {
        let listed = self.baton.ranks_to_list();
        let mut contenders = self.contenders(listed, space);
        if !self.progress.copies.all.is_empty() {
            contenders.sort_by(|a, b| a.1.total_cmp(&b.1));
        }
        let sigmas: Vec<_> =
            contenders.iter().map(|&(at, score)| self.local_graph.sigma(at, score)).collect();
        let to_beat = self.score_to_beat(&contenders, &sigmas, space);
        // An id can have two vertices, so a few more than k are listed whatever their scores.
        let last_listed =
            self.still_live().nth(listed - 1).map_or(f32::INFINITY, |last| last.score);
        let mut ties = 0;
        for (rank, (&(vertex, score), sigma)) in contenders.iter().zip(sigmas).enumerate() {
            // Any number of exact duplicates may tie, and a few of them are as good as all.
            ties += usize::from(score == to_beat);
            let is_wanted = rank < listed && score <= last_listed
                || score - shortlist_sigmas(self.baton.k) * sigma < to_beat
                || score == to_beat && ties <= listed;
            if is_wanted && !self.progress.duplicates.contains(&vertex) {
                let record = self.local_graph.record(vertex);
                self.progress.shortlist.add(self.baton, space, score, sigma, record);
            }
        }
    }

    /// The best `count` vertices on this server, and after them all others whose true scores may be
    /// as good.
    fn contenders(&mut self, count: usize, space: &Space) -> Vec<(WalkVertex, f32)> {
        let mut found: Vec<_> =
            self.still_live().filter_map(|c| Some((c.here()?, c.score))).collect();
        let mut best = found[..count.min(found.len())].to_vec();
        let listed = best.len();
        // The score to beat comes from earlier holders' exact hits, and not from their part of the
        // beam. Coarse codes may have scored so well by luck that nothing here got into the beam.
        if best.is_empty() {
            best.extend(self.progress.beam.pool().min_by(|a, b| a.1.total_cmp(&b.1)));
        }
        let sigma =
            best.iter().map(|&(at, score)| self.local_graph.sigma(at, score)).fold(0.0, f32::max);
        let kth = self.kth_with_hits(best.iter().map(|&(_, score)| score), space);
        let limit = kth + shortlist_sigmas(self.baton.k) * sigma;
        // The first vertices of a clump have far coarser codes than the rest, and so do those that
        // lie on another slab. Either sort may score far worse than `limit`. So if one of the best
        // is among clumps, every vertex is kept here, and is later judged by its own error.
        let has_clumps =
            best.iter().any(|&(at, _)| self.local_graph.local_slab(at).slab.has_clumps());
        let may_be_result = |&(_, score): &(WalkVertex, f32)| score <= limit || has_clumps;

        let rest = found.split_off(listed);
        found.extend(rest.into_iter().filter(may_be_result));
        let WalkProgress { beam, copies, .. } = &self.progress;
        let pool = (beam.bound() < limit || has_clumps).then(|| beam.pool());
        let others =
            copies.all.iter().copied().chain(pool.into_iter().flatten()).filter(may_be_result);
        found.extend(others.filter(|&(at, _)| self.local_graph.state(at).is_live()));
        found
    }

    /// The expected score of the k-th result, from the hits so far and from this server's best
    /// vertices with their errors. A code that is coarser than the others may have scored well by
    /// luck, so its score is raised.
    fn score_to_beat(&self, found: &[(WalkVertex, f32)], sigmas: &[f32], space: &Space) -> f32 {
        let finest = sigmas.iter().copied().fold(f32::INFINITY, f32::min);
        let cautious = found
            .iter()
            .zip(sigmas)
            .map(|(&(_, score), sigma)| score + COARSE_SIGMAS * (sigma - COARSE * finest).max(0.0));
        self.kth_with_hits(cautious, space)
    }

    /// The k-th lowest of these scores and those of the hits so far.
    fn kth_with_hits(&self, scores: impl Iterator<Item = f32>, space: &Space) -> f32 {
        let exact =
            self.baton.result_set.hits.iter().map(|found| space.to_score(found.hit.distance));
        let mut scores: Vec<f32> = scores.chain(exact).collect();
        if scores.len() < self.baton.k {
            return f32::INFINITY;
        }
        *scores.select_nth_unstable_by(self.baton.k - 1, f32::total_cmp).1
    }

    /// Keeps the decoded points of the best `k` vertices, wherever they were found.
    fn gather_neighbours(&mut self, point: &[f32]) {
        let mut nearby = PackedNeighbours::with_capacity(self.baton.k, point.len());
        let mut decoded = vec![0.0; point.len()];
        let mut copies = self.progress.copies.all.clone();
        copies.retain(|&(vertex, _)| self.local_graph.state(vertex).is_live());
        copies.sort_by(|a, b| a.1.total_cmp(&b.1));
        let copies = copies.into_iter().take(COPIES_FOR_LINKING);
        let copy =
            |(vertex, score)| Candidate { score, origin: Origin::Here(vertex), expanded: false };
        let mut best: Vec<_> =
            self.still_live().take(self.baton.k).copied().chain(copies.map(copy)).collect();
        best.sort_by(|a, b| a.score.total_cmp(&b.score));
        for candidate in best.iter().take(self.baton.k) {
            let address = self.address(candidate);
            match candidate.origin {
                Origin::Here(vertex) => {
                    let local_slab = self.local_graph.local_slab(vertex);
                    local_slab.slab.decode(vertex.index(), &mut decoded);
                    nearby.push(address, local_slab.index.graph.epoch, &decoded, point);
                }
                Origin::Carried(_) => {
                    nearby.carry(address, &self.baton.result_set.neighbours, point.len());
                }
            }
        }
        self.baton.result_set.neighbours = nearby;
    }

    /// The beam's candidates, except those that were removed after an earlier slice had admitted
    /// them. Removed ones stay in the beam itself. If they leave the search with too few hits, it
    /// then sees that it found more vertices than hits, and begins again.
    fn still_live(&self) -> impl Iterator<Item = &Candidate> {
        let is_live = |vertex| self.local_graph.state(vertex).is_live();
        self.progress.beam.live().iter().filter(move |found| found.here().is_none_or(is_live))
    }

    /// Puts the beam and the remote candidates into the baton, for the next holder.
    fn pack(&mut self) {
        let beam = &self.progress.beam;
        let scored = |candidate: &Candidate| Scored {
            address: self.address(candidate),
            score: candidate.score,
        };
        let carried = beam.live().iter().take(depth_for(self.baton.judged()).max(beam.width()));
        self.baton.beam = carried.map(scored).collect();
        self.baton.effort.width = beam.width();
        self.baton.copies = self.baton.copies.max(self.progress.copies.all.len());
        // A remote candidate from a vertex that has fallen off the beam no longer matters.
        let worst = self.baton.beam.last().map_or(f32::INFINITY, |last| last.score);
        let remote_candidates = self
            .progress
            .remote_candidates
            .iter()
            .filter(|&&(_, parent_score)| parent_score <= worst);
        let remote_candidate = |&(vertex, parent_score)| RemoteCandidate {
            address: self.local_graph.address(vertex),
            parent_score,
        };
        self.baton.remote_candidates.reserve(self.progress.remote_candidates.len());
        self.baton.remote_candidates.extend(remote_candidates.map(remote_candidate));
    }

    fn address(&self, candidate: &Candidate) -> Address {
        match candidate.origin {
            Origin::Here(vertex) => self.local_graph.address(vertex),
            Origin::Carried(position) => self.baton.beam[position as usize].address,
        }
    }
}
