//! One holder's part in a linking search: a walk, and a new choice of edges.

use std::iter::empty;

use rustc_hash::FxHashSet;
use trellis_graph::{
    AccessScratch, Accessor, Graph, Graphs, LINKING_CANDIDATES, Linked, Points, Scored, VertexKey,
};
use trellis_types::{Address, CellId, PartitionId, ServerId};
use trellis_vector::{Cut, Scoring};

use super::{
    FIRST_EDGE_DISCOUNT, JUDGED, LinkBaton, LinkMap, is_short, last_judged, share_of_vote,
};
use crate::baton::walk_state::Candidate;
use crate::graph::beam::{Beam, Found};
use crate::graph::round::{Round, STRIDE};
use crate::graph::visited::Visited;

/// A candidate is expanded if it scores at most this share worse than the judged. Where distances differ
/// little, and edges are a poor guide, that takes in more of them.
const SLACK: f32 = 0.05;
/// A visit keeps writes out of its server, so it takes at most so many steps and scans about so many
/// slots. Only tombstones and oversized cells bring it near these.
const MOST_STEPS: usize = 6 * LINKING_CANDIDATES;
const MOST_SCANNED: usize = 16_384;
/// An edge to another server is forgotten if it has less of a vote.
const LEAST_VOTE: f32 = 0.25;

/// Buffers that a thread reuses from one visit to the next.
#[derive(Default)]
pub struct LinkScratch {
    access: AccessScratch,
    points: Points,
    walk: LinkWalk,
}

#[derive(Default)]
struct LinkWalk {
    /// The vertex itself only guides the walk, as a tombstone does. So its address can stand for those of
    /// earlier holders' vertices among the best.
    beam: Beam,
    /// The scores that the beam has had, each with whether its vertex was live. Copies score alike, and only
    /// one of them is admitted, or a clump of copies would leave no room for an edge out of it.
    scores: FxHashSet<(u32, bool)>,
    /// The far ends of the edges that leave, each with the score of its near end.
    leaving: Vec<Candidate>,
    visited: Visited,
    seen: usize,
    steps: usize,
    scanned: usize,
    seeds: Vec<Address>,
    round: Round,
    scored: Scored,
}

impl LinkBaton {
    /// Walks those of server `me`'s `graphs` that no earlier holder had, and chooses the edges anew.
    /// Returns how many slots it scanned.
    pub fn visit(
        &mut self,
        me: ServerId,
        map: &LinkMap,
        graphs: &[(PartitionId, &Graph)],
        LinkScratch { access, points, walk }: &mut LinkScratch,
    ) -> usize {
        let &mut Self { vertex, ref point, ref mut progress } = self;
        progress.holders.push(me);
        if !map.fits(point) {
            return 0;
        }
        let new = graphs.iter().filter(|(partition, _)| !progress.searched.contains(partition));
        let graphs = Vec::from_iter(new.copied());
        progress.searched.extend(graphs.iter().map(|&(partition, _)| partition));
        let graph_of = |cell| {
            let owner = map.owner(cell)?;
            Some(graphs.iter().find(|&&(partition, _)| partition == owner)?.1)
        };
        let here = Graphs { owners: &map.owners, of: &graph_of };
        let access = &mut Accessor::new(Scoring::L2, point, here, access);

        walk.begin(vertex, &progress.scores, progress.seen);
        walk.seeds.extend(progress.leads.iter().map(|&(lead, _)| lead).chain([vertex]));
        access.prefetch_cells(progress.near.iter().map(|near| near.cell));
        for near in &progress.near {
            // No edge leads to a fresh vertex, and few lead from one cluster into the next.
            access.fresh(near.cell, &mut walk.seeds);
            if near.entry.is_some() {
                access.entries(near.cell, &mut walk.seeds);
            }
        }
        walk.score_seeds(access, vertex);
        walk.follow_edges(access, vertex);
        // The scan mostly finds nothing new, but it keeps a cell in one piece whatever its edges are.
        walk.scan(access, vertex, vertex.cell);
        if is_short(walk.beam.best.len(), walk.seen) {
            for cell in graphs.iter().flat_map(|(_, graph)| graph.cells()) {
                if is_short(walk.beam.best.len(), walk.seen) {
                    walk.scan(access, vertex, cell);
                }
            }
        }
        walk.follow_edges(access, vertex);

        progress.seen = walk.seen;
        progress.scores.clear();
        progress.scores.extend(walk.beam.best.iter().map(|found| found.score));
        progress.leads.extend(walk.leads());
        progress.count_votes(map, vertex.cell);
        let linked =
            Linked { vertex, point, scoring: map.scoring, goes_on: !progress.gains.is_empty() };
        let nearby = walk.beam.best.iter().map(|found| found.address).filter(|&at| at != vertex);
        progress.choice.revise(
            linked,
            nearby,
            |at| graph_of(at.cell),
            |at| access.slab_of(at),
            points,
        );
        walk.scanned
    }
}

impl LinkWalk {
    fn begin(&mut self, vertex: Address, carried: &[f32], seen: usize) {
        let best = carried.iter().map(|&score| Found::new(vertex, score));
        self.beam.reset((1, LINKING_CANDIDATES, 0.0), best, empty());
        self.scores.clear();
        self.scores.extend(carried.iter().map(|score| (score.to_bits(), true)));
        self.leaving.clear();
        self.seeds.clear();
        self.visited.clear_for(0);
        (self.seen, self.steps, self.scanned) = (seen, 0, 0);
    }

    /// The worst score that is worth expanding.
    fn reach(&self) -> f32 {
        let judged = self.beam.score_at(JUDGED);
        (judged + SLACK * judged.abs()).min(self.beam.worst())
    }

    fn cut(&self) -> Cut {
        Cut { score: self.beam.worst(), floor: f32::NEG_INFINITY, sigmas: 0.0 }
    }

    fn score_seeds(&mut self, access: &mut Accessor, vertex: Address) {
        let (cut, keys) = (self.cut(), &mut self.round.edges);
        keys.clear();
        keys.extend(self.seeds.drain(..).map(VertexKey::from));
        access.score_targets(self.visited.sift(keys, &mut []), cut, &mut self.scored);
        self.admit_scored(vertex);
    }

    /// Expands vertices, best first, until none within reach is left.
    fn follow_edges(&mut self, access: &mut Accessor, vertex: Address) {
        while self.steps < MOST_STEPS {
            // The first strides are short, because each of them finds far better vertices.
            let (stride, reach, cut) = (STRIDE.min(4 + self.steps / 2), self.reach(), self.cut());
            let Self { round, beam, visited, scored, leaving, .. } = self;
            if !round.choose(beam, stride, reach) {
                return;
            }
            round.follow((access, beam, visited), (cut, f32::NEG_INFINITY), scored, leaving);
            self.steps += round.sources.len();
            self.admit_scored(vertex);
        }
    }

    fn scan(&mut self, access: &mut Accessor, vertex: Address, cell: CellId) {
        // The last slabs of an oversized cell have its newest vertices, to which fewest edges lead.
        for slab in access.slabs(cell).iter().rev().filter(|slab| slab.counts().live() > 0) {
            if self.scanned < MOST_SCANNED {
                self.scanned +=
                    access.scan(slab.id(), self.beam.worst(), 0.0, &mut self.scored.live);
                self.scored.live.retain(|hit| self.visited.insert(hit.address));
                self.admit_scored(vertex);
            }
        }
    }

    fn admit_scored(&mut self, vertex: Address) {
        let (reach, Scored { live, tombstones, .. }) = (self.reach().next_up(), &mut self.scored);
        for (hits, are_live) in [(live, true), (tombstones, false)] {
            for hit in hits.drain(..) {
                let is_live = are_live && hit.address != vertex;
                self.seen = self.seen.saturating_add(is_live.into());
                if self.scores.insert((hit.score.to_bits(), is_live)) || hit.address == vertex {
                    self.beam.admit(hit, is_live, reach);
                }
            }
        }
        self.beam.merge();
    }

    fn leads(&self) -> impl Iterator<Item = (Address, f32)> {
        let last = last_judged(self.beam.best.iter().map(|found| found.score));
        let by_source = self.leaving.chunk_by(|a, b| a.score == b.score);
        let voting = by_source.map(move |edges| (edges, share_of_vote(edges[0].score, last)));
        voting.filter(|&(_, vote)| vote >= LEAST_VOTE).flat_map(move |(edges, vote)| {
            let votes =
                move |lead| vote * (f32::from(self.visited.sightings(lead)) - FIRST_EDGE_DISCOUNT);
            edges
                .iter()
                .map(move |lead| (lead.address, votes(lead.address)))
                .filter(|lead| lead.1 >= LEAST_VOTE)
        })
    }
}
