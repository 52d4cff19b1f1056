//! The end of a holder's walk: what it takes out of the beam, and what it leaves in the baton.
//!
//! This runs under the same locks as the walk's last slice, so the results reflect one state of each
//! replica however long their reads take.

use rustc_hash::FxHashSet;
use trellis_types::{Address, CellId};
use trellis_vector::{Scoring, Space};

use super::{Walk, WalkProgress};
use crate::baton::Purpose;
use crate::beam::{Candidate, Origin};
use crate::effort::FEWEST_JUDGED;
use crate::local_graph::WalkVertex;
use crate::neighbours::PackedNeighbours;
use crate::request::Reason;
use crate::shortlist::{MAX_LISTED, chance_below, shortlist_sigmas, usual_length};
use crate::stopping::{Assessment, depth_for};
use crate::walk::state::{RemoteCandidate, Scored};

/// How many copies a linking search may return. Copies are kept out of the beam, but a vertex that
/// is one of them needs edges to a few of the others.
const COPIES_FOR_LINKING: usize = 12;
/// A code counts as coarse if its error is this many times that of the finest code among the best
/// vertices. The first vertices of a clump have such codes, and all of them err in the same
/// direction.
const COARSE: f32 = 1.5;
/// In [`Walk::score_to_beat`], a coarse code's score is raised by this many times its excess error.
pub(super) const COARSE_SIGMAS: f32 = 5.0;
/// No code near the query is taken to err more than this many times as much as the coarsest of the
/// best.
const SIGMA_SPREAD: f32 = 2.0;
/// A slab's vertices are all judged by their own errors if its worst score is within this many standard
/// deviations of the last result's. At most so many slabs are, since that work is done in no slices.
const WORST_SIGMAS: f32 = 12.0;
const MOST_COARSE_SLABS: usize = 16;
/// How many vertices a stub of a shortlist has, beyond twice those that are listed for their rank.
const STUB: usize = 32;
/// How many steps it takes to list a vertex and measure its distance, if its record is in memory.
const STEPS_PER_LISTED: f32 = 0.35;
/// Vectors have a large common mean if this many arbitrary centroids all score within this share of the
/// best vertex's score.
const ARBITRARY_CELLS: usize = 4;
const COMMON_SHARE: f32 = 0.25;
/// A query is dominated if its two largest components have this share of its squared length.
const DOMINANT_SHARE: f64 = 0.99;
/// So many results then count as one trial.
const RESULTS_PER_TRIAL: usize = 10;

impl Walk<'_> {
    pub(super) fn finish(&mut self, assessment: &Assessment, shortlist_room: usize) {
        match self.baton.query.purpose {
            Purpose::Hits => {
                self.baton.progress.walk.effort.end_walk(assessment.missed, assessment.share);
                self.progress.shortlist.allowance =
                    self.baton.progress.walk.effort.for_reads(self.trials(), assessment.share);
                self.baton.progress.walk.effort.distinct_results = self.distinct_results();
                self.doubt_ties();
                self.shortlist(&self.local_graph.layout().space, shortlist_room);
            }
            Purpose::Linking => self.gather_neighbours(self.local_graph.point()),
        }
        self.pack();
    }

    /// How many results the search's margins are set for, which is usually `k`. Under the dot product,
    /// queries that share a large mean with the vectors all have nearly the same results, and so do
    /// those that the same axes dominate. A code errs alike for them all. Its miss is then not made up
    /// for by other searches.
    pub(super) fn trials(&self) -> usize {
        let (router, point) =
            (self.local_graph.layout().starting_router(), self.local_graph.point());
        let best = self.progress.beam.score_at(1);
        let is_as_good = |nth| {
            let cell = CellId((nth * router.cell_count() / ARBITRARY_CELLS) as u32);
            Scoring::Dot.score(point, router.centroid(cell)) - best < COMMON_SHARE * best.abs()
        };
        let are_alike =
            || (0..ARBITRARY_CELLS).all(is_as_good) || is_dominated(&self.baton.query.vector);
        match self.local_graph.scoring() == Scoring::Dot && are_alike() {
            true => self.baton.query.k.div_ceil(RESULTS_PER_TRIAL),
            false => self.baton.query.k,
        }
    }

    /// Shortlists the vertices that could be among the results, given the errors of their codes.
    fn shortlist(&mut self, space: &Space, room: usize) {
        let listed = self.baton.ranks_to_list();
        let mut contenders = self.contenders(listed, space);
        if !self.progress.copies.all.is_empty() {
            contenders.sort_by(|a, b| a.1.total_cmp(&b.1));
        }
        let sigmas: Vec<_> =
            contenders.iter().map(|&(at, score)| self.local_graph.sigma(at, score)).collect();
        let to_beat = self.score_to_beat(&contenders, &sigmas, space);
        // An id can have two vertices, so a few more than k are listed whatever their scores.
        let last_listed = self.last_listed_vertex(listed);
        let (mut ties, mut wanted, margin) = (0, Vec::new(), shortlist_sigmas(self.trials()));
        for (rank, (&(vertex, score), sigma)) in contenders.iter().zip(sigmas).enumerate() {
            // Any number of exact duplicates may tie, and a few of them are as good as all.
            ties += usize::from(score == to_beat);
            let is_wanted = rank < listed && score <= last_listed
                || score - margin * sigma < to_beat
                || score == to_beat && ties <= listed;
            if is_wanted && !self.progress.duplicates.contains(&vertex) {
                wanted.push((vertex, score, sigma));
            }
        }
        self.cut_to_fit(&mut wanted, to_beat, room);
        for (vertex, score, sigma) in wanted {
            let record = self.local_graph.record(vertex);
            self.progress.shortlist.add(self.baton, space, score, sigma, record);
        }
    }

    /// Keeps only as many vertices, with their scores and errors, as there is time to read and
    /// `room` to list. The best-ranked and the likeliest stay. The chances of the others come out
    /// of the allowance, and the reply is partial if they exceed it.
    fn cut_to_fit(&mut self, wanted: &mut Vec<(WalkVertex, f32, f32)>, to_beat: f32, room: usize) {
        let (listed, usual) = (self.baton.ranks_to_list(), usual_length(self.baton.query.k));
        let in_time = self.time_left.div_duration_f32(self.baton.time_for(STEPS_PER_LISTED));
        let length = wanted.len().min(in_time as usize).min(MAX_LISTED);
        // A list that does not fit is cut to a stub, which leaves the room to those that do.
        let length = if length <= room.max(usual) { length.max(usual) } else { 2 * listed + STUB };
        if wanted.len() <= length {
            return;
        }
        let margin = |&(_, score, sigma): &(_, f32, f32)| (score - to_beat) / sigma.max(1e-30);
        wanted[listed..]
            .select_nth_unstable_by(length - listed, |a, b| margin(a).total_cmp(&margin(b)));
        let chances = wanted.drain(length..).map(|(_, at, sigma)| chance_below(at, sigma, to_beat));
        let left =
            self.progress.shortlist.allowance - chances.sum::<f32>() / self.baton.query.k as f32;
        if left < 0.0 {
            self.baton.mark_partial(Reason::Limit);
        }
        self.progress.shortlist.allowance = left.max(0.0);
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
        let mut errors =
            Vec::from_iter(best.iter().map(|&(at, to)| self.local_graph.sigma(at, to)));
        let (sigma, sigmas) =
            (errors.iter().copied().fold(0.0, f32::max), shortlist_sigmas(self.trials()));
        let kth = self.kth_with_hits(best.iter().map(|&(_, score)| score), space);
        let limit = kth + sigmas * sigma;
        // The score to beat is raised no further than this, even if the best have coarse codes.
        let raised = best.iter().zip(&errors).map(|(found, error)| found.1 + COARSE_SIGMAS * error);
        let raised = self.kth_with_hits(raised, space);
        // The first vertices of a clump have far coarser codes than the rest, and so do those that
        // lie on another slab. Either sort may score far worse than `limit`.
        let has_clumps =
            best.iter().any(|&(at, _)| self.local_graph.local_slab(at).slab.has_clumps());
        let hopeless =
            if has_clumps { limit.max(raised + sigmas * self.largest_sigma()) } else { limit };
        // This work is done in no slices. So a vertex that has tens of thousands ahead of it is
        // examined only if an ordinary code's error could make it a result.
        errors.sort_by(f32::total_cmp);
        let ordinary = kth + sigmas * errors.get(errors.len() / 2).unwrap_or(&0.0);
        let hopeless = hopeless.min(ordinary.max(self.progress.beam.pool_cut()));
        // Under the dot product, rounding changes a far longer vector's score by more than any of that.
        let is_dot = self.local_graph.scoring() == Scoring::Dot;
        let longest = is_dot.then(|| self.local_graph.longest_anchor()).flatten();
        let hidden = |(_, anchor)| space.hidden_score(self.local_graph.point(), anchor) as f32;
        let rounding = longest.map(hidden).filter(|&rounding| rounding > sigma);
        let hopeless = rounding.map_or(hopeless, |hidden| hopeless.max(raised + sigmas * hidden));
        // A dominated query gives a long vector's code a large error, though its score may be small.
        let is_dominated = is_dot && is_dominated(&self.baton.query.vector);
        let hopeless =
            if is_dominated { hopeless.max(self.progress.beam.pool_cut()) } else { hopeless };
        // Each vertex is judged by its own error. One long vector among the best can have an error
        // so large that `limit` rules out nothing.
        let surely_listed = self.last_listed_vertex(count).min(limit);
        let local_graph = &mut self.local_graph;
        let mut may_be_result = |&(at, score): &(WalkVertex, f32)| {
            score <= surely_listed
                || score <= hopeless && score - sigmas * local_graph.sigma(at, score) <= raised
        };

        let rest = found.split_off(listed);
        found.extend(rest.into_iter().filter(&mut may_be_result));
        let WalkProgress { beam, copies, .. } = &self.progress;
        let pool = (beam.bound() < limit || has_clumps || rounding.is_some() || is_dominated)
            .then(|| beam.pool());
        let others = copies.all.iter().copied().chain(pool.into_iter().flatten());
        let spent = beam.spent.iter().copied().filter(|_| is_dominated);
        let others = Vec::from_iter(others.chain(spent).filter(may_be_result));
        found.extend(others.into_iter().filter(|&(at, _)| self.local_graph.state(at).is_live()));
        self.add_far_coarser(&mut found, hopeless.min(beam.thinned_at()), kth, raised);
        found
    }

    /// Under the dot product, a vector that is far longer than the others can be a result although its
    /// code scores worse than the `cut` beyond which no vertex was examined. A slab has such codes if even
    /// its worst score is within their error of the `kth`. This adds all on those slabs that may beat
    /// `to_beat`.
    fn add_far_coarser(
        &mut self,
        found: &mut Vec<(WalkVertex, f32)>,
        cut: f32,
        kth: f32,
        to_beat: f32,
    ) {
        let (sigmas, graph) = (shortlist_sigmas(self.trials()), &mut self.local_graph);
        let worst = self.progress.worst_scanned.iter().filter(|worst| worst.1 > cut);
        let mut slabs = Vec::from_iter(worst.filter_map(|&(vertex, score)| {
            let sigma = graph.sigma(vertex, score);
            (score - WORST_SIGMAS * sigma < kth).then_some((sigma, vertex.slab_number()))
        }));
        if slabs.is_empty() {
            return;
        }
        slabs.sort_by(|a, b| b.0.total_cmp(&a.0));
        let known = FxHashSet::from_iter(found.iter().map(|&(vertex, _)| vertex));
        for &(_, number) in slabs.iter().take(MOST_COARSE_SLABS) {
            let all = (0..graph.slots(number)).map(|index| WalkVertex::new(number, index));
            let others = all.filter(|at| graph.state(*at).is_live() && !known.contains(at));
            let others = Vec::from_iter(others.map(|at| (at, 0.0)));
            graph.score_each(&others, &mut self.scores);
            let scored = others.iter().zip(&self.scores).map(|(&(at, _), &score)| (at, score));
            found.extend(scored.filter(|&(at, score)| {
                score >= cut && score - sigmas * graph.sigma(at, score) <= to_beat
            }));
        }
    }

    /// The score of the last of the beam's best `count` vertices.
    fn last_listed_vertex(&self, count: usize) -> f32 {
        self.still_live().nth(count - 1).map_or(f32::INFINITY, |last| last.score)
    }

    /// A bound on the error of any code near the query. It spares a long walk from working out the
    /// error of every vertex that it has scored. There is none if nearly all of the best have the
    /// fine codes of clumps, which say nothing of how coarse the others are.
    fn largest_sigma(&mut self) -> f32 {
        let best = self.progress.beam.live().iter().take(depth_for(self.baton.judged()));
        let best = Vec::from_iter(best.filter_map(|found| Some((found.here()?, found.score))));
        let is_coarse = |&&(at, _): &&(WalkVertex, f32)| {
            self.local_graph.local_slab(at).slab.anchor_number(at.index()) == 0
        };
        if 4 * best.iter().filter(is_coarse).count() < best.len().max(FEWEST_JUDGED) {
            return f32::INFINITY;
        }
        let sigmas = best.iter().map(|&(at, score)| self.local_graph.sigma(at, score));
        SIGMA_SPREAD * sigmas.fold(0.0, f32::max)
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
            self.baton.progress.results.hits.iter().map(|found| space.to_score(found.hit.distance));
        let mut scores: Vec<f32> = scores.chain(exact).collect();
        if scores.len() < self.baton.query.k {
            return f32::INFINITY;
        }
        *scores.select_nth_unstable_by(self.baton.query.k - 1, f32::total_cmp).1
    }

    /// Keeps the decoded points of the best `k` vertices, wherever they were found.
    fn gather_neighbours(&mut self, point: &[f32]) {
        let mut nearby = PackedNeighbours::with_capacity(self.baton.query.k, point.len());
        let mut decoded = vec![0.0; point.len()];
        let mut copies = self.progress.copies.all.clone();
        copies.retain(|&(vertex, _)| self.local_graph.state(vertex).is_live());
        copies.sort_by(|a, b| a.1.total_cmp(&b.1));
        let copies = copies.into_iter().take(COPIES_FOR_LINKING);
        let copy =
            |(vertex, score)| Candidate { score, origin: Origin::Here(vertex), expanded: false };
        let mut best: Vec<_> =
            self.still_live().take(self.baton.query.k).copied().chain(copies.map(copy)).collect();
        best.sort_by(|a, b| a.score.total_cmp(&b.score));
        for candidate in best.iter().take(self.baton.query.k) {
            let address = self.address(candidate);
            match candidate.origin {
                Origin::Here(vertex) => {
                    let local_slab = self.local_graph.local_slab(vertex);
                    local_slab.slab.decode(vertex.index(), &mut decoded);
                    nearby.push(address, local_slab.index.graph.epoch, &decoded, point);
                }
                Origin::Carried(_) => {
                    nearby.carry(address, &self.baton.progress.results.neighbours, point.len());
                }
            }
        }
        self.baton.progress.results.neighbours = nearby;
    }

    /// The beam's candidates, except those that were removed after an earlier slice had admitted
    /// them. Removed ones stay in the beam itself. If they leave the search with too few hits, it
    /// then sees that it found more vertices than hits, and begins again.
    fn still_live(&self) -> impl Iterator<Item = &Candidate> {
        let is_live = |vertex| self.local_graph.state(vertex).is_live();
        self.progress.beam.live().iter().filter(move |found| found.here().is_none_or(is_live))
    }

    /// Puts the beam and the remote candidates into the baton, for the next holder.
    pub(super) fn pack(&mut self) {
        let beam = &self.progress.beam;
        let scored = |candidate: &Candidate| Scored {
            address: self.address(candidate),
            score: candidate.score,
        };
        let carried = beam.live().iter().take(depth_for(self.baton.judged()).max(beam.width()));
        self.baton.progress.walk.beam = carried.map(scored).collect();
        self.baton.progress.walk.effort.width = beam.width();
        self.baton.progress.walk.copies =
            self.baton.progress.walk.copies.max(self.progress.copies.all.len());
        // A remote candidate from a vertex that has fallen off the beam no longer matters.
        let worst = self.baton.progress.walk.beam.last().map_or(f32::INFINITY, |last| last.score);
        let remote_candidates = self
            .progress
            .remote_candidates
            .iter()
            .filter(|&&(_, parent_score)| parent_score <= worst);
        let remote_candidate = |&(vertex, parent_score)| RemoteCandidate {
            address: self.local_graph.address(vertex),
            parent_score,
        };
        self.baton.progress.walk.remote_candidates.reserve(self.progress.remote_candidates.len());
        self.baton.progress.walk.remote_candidates.extend(remote_candidates.map(remote_candidate));
    }

    fn address(&self, candidate: &Candidate) -> Address {
        match candidate.origin {
            Origin::Here(vertex) => self.local_graph.address(vertex),
            Origin::Carried(position) => self.baton.progress.walk.beam[position as usize].address,
        }
    }
}

/// Whether two components have nearly all of a query's length.
fn is_dominated(query: &[f32]) -> bool {
    let (mut first, mut second, mut all) = (0f64, 0f64, 0.0);
    for square in query.iter().map(|&x| f64::from(x).powi(2)) {
        (first, second) = (first.max(square), second.max(first.min(square)));
        all += square;
    }
    first + second > DOMINANT_SHARE * all
}
