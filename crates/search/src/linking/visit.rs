//! One holder's part in a linking search: a walk, and a new choice of edges.

use trellis_graph::{
    AccessScratch, Accessor, Graph, Graphs, Hit, LINKING_CANDIDATES, Linked, Points, Scored,
    VertexKey,
};
use trellis_types::{Address, CellId, PartitionId, ServerId};
use trellis_vector::{Cut, Ranked, Scoring, sort_ranked};

use super::{
    FIRST_EDGE_DISCOUNT, JUDGED, LinkBaton, LinkMap, is_short, last_judged, share_of_vote,
};
use crate::graph::visited::Visited;

/// The most vertices that are expanded together, so that their cache misses overlap.
const STRIDE: usize = 16;
/// A candidate is expanded if it scores at most this share worse than the judged. Where distances differ
/// little, and edges are a poor guide, that takes in more of them.
const SLACK: f32 = 0.05;
/// A visit keeps writes out of its server, so it takes at most so many steps and scans about so many
/// slots. Only tombstones and oversized cells bring it near these.
const MOST_STEPS: usize = 6 * LINKING_CANDIDATES;
const MOST_SCANNED: usize = 16_384;
/// An edge to another server is forgotten if it has less of a vote.
const LEAST_VOTE: f32 = 0.25;
/// The number of an earlier holder's candidate.
const CARRIED: u32 = u32::MAX;

/// Buffers that a thread reuses from one visit to the next.
#[derive(Default)]
pub struct LinkScratch {
    access: AccessScratch,
    points: Points,
    walk: LinkWalk,
}

#[derive(Default)]
struct LinkWalk {
    /// The best live vertices, in order. Copies score alike, and only one of them is kept, or a clump
    /// of copies would leave no room for an edge out of it.
    best: Vec<Ranked>,
    /// Tombstones, and the vertex itself, that have yet to be expanded.
    guides: Vec<Ranked>,
    /// The vertices that those two lists number, each with whether it has been expanded.
    admitted: Vec<(Address, bool)>,
    /// The far ends of the edges that leave, each with the score of its near end.
    leaving: Vec<(Address, f32)>,
    visited: Visited,
    seen: usize,
    steps: usize,
    scanned: usize,
    sources: Vec<Address>,
    edges: Vec<VertexKey>,
    ends: Vec<u32>,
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

        walk.begin(&progress.scores, progress.seen);
        walk.sources.extend(progress.leads.iter().map(|&(lead, _)| lead).chain([vertex]));
        for near in &progress.near {
            // No edge leads to a fresh vertex, and few lead from one cluster into the next.
            access.fresh(near.cell, &mut walk.sources);
            if near.entry.is_some() {
                access.entries(near.cell, &mut walk.sources);
            }
        }
        walk.score_seeds(access, vertex);
        walk.follow_edges(access, vertex);
        // The scan mostly finds nothing new, but it keeps a cell in one piece whatever its edges are.
        walk.scan(access, vertex, vertex.cell);
        if is_short(walk.best.len(), walk.seen) {
            for cell in graphs.iter().flat_map(|(_, graph)| graph.cells()) {
                if is_short(walk.best.len(), walk.seen) {
                    walk.scan(access, vertex, cell);
                }
            }
        }
        walk.follow_edges(access, vertex);

        progress.seen = walk.seen;
        progress.scores.clear();
        progress.scores.extend(walk.best.iter().map(|found| found.score()));
        progress.leads.extend(walk.leads());
        progress.count_votes(map, vertex.cell);
        let linked =
            Linked { vertex, point, scoring: map.scoring, goes_on: !progress.gains.is_empty() };
        let nearby = walk
            .best
            .iter()
            .filter_map(|found| Some(walk.admitted.get(found.number() as usize)?.0));
        progress.choice.revise(
            linked,
            nearby,
            |at| graph_of(at.cell),
            |at| access.locate(at),
            points,
        );
        walk.scanned
    }
}

impl LinkWalk {
    fn begin(&mut self, carried: &[f32], seen: usize) {
        self.best.clear();
        self.best.extend(carried.iter().map(|&score| Ranked::new(score, CARRIED)));
        self.guides.clear();
        self.admitted.clear();
        self.leaving.clear();
        self.sources.clear();
        self.visited.clear();
        (self.seen, self.steps, self.scanned) = (seen, 0, 0);
    }

    /// The score that a vertex must beat to be among the best.
    fn worst(&self) -> f32 {
        self.best.get(LINKING_CANDIDATES - 1).map_or(f32::INFINITY, |found| found.score())
    }

    /// How many of the best vertices are worth expanding, and the score that a guide must beat to be.
    fn beam(&self) -> (usize, f32) {
        let Some(judged) = self.best.get(JUDGED - 1) else {
            return (self.best.len(), f32::INFINITY);
        };
        let limit = judged.score() + SLACK * judged.score().abs();
        let width = self.best.partition_point(|found| found.score() <= limit);
        (width, limit.min(self.worst()))
    }

    fn score_seeds(&mut self, access: &mut Accessor, vertex: Address) {
        self.edges.clear();
        self.edges.extend(self.sources.drain(..).map(VertexKey::from));
        self.ends.clear();
        self.ends.push(self.edges.len() as u32);
        self.score_new_targets(access, vertex);
    }

    /// Expands the beam, until all of it has been.
    fn follow_edges(&mut self, access: &mut Accessor, vertex: Address) {
        while self.steps < MOST_STEPS {
            let (width, worst) = self.beam();
            let beam = &self.best[..width];
            let mut scores = [0.0; STRIDE];
            let admitted = &mut self.admitted;
            self.guides
                .retain(|guide| guide.score() < worst && !admitted[guide.number() as usize].1);
            self.guides.sort_unstable();
            // The first strides are short, because each of them finds far better vertices.
            let stride = STRIDE.min(4 + self.steps / 2);
            self.sources.clear();
            for found in self.guides.iter().take(1).chain(beam).chain(&self.guides) {
                if let Some((source, is_expanded @ false)) =
                    admitted.get_mut(found.number() as usize)
                {
                    (scores[self.sources.len()], *is_expanded) = (found.score(), true);
                    self.sources.push(*source);
                    if self.sources.len() == stride {
                        break;
                    }
                }
            }
            if self.sources.is_empty() {
                return;
            }
            self.steps += self.sources.len();
            access.expand(&self.sources, &mut self.edges, &mut self.ends);
            self.score_new_targets(access, vertex);
            self.leaving.extend(self.scored.elsewhere.iter().map(|&at| {
                (
                    self.edges[at as usize].address(),
                    scores[self.ends.partition_point(|&end| end <= at)],
                )
            }));
        }
    }

    fn score_new_targets(&mut self, access: &mut Accessor, vertex: Address) {
        self.visited.sift(&mut self.edges, &mut self.ends);
        let cut = Cut { score: self.worst(), floor: f32::NEG_INFINITY, sigmas: 0.0 };
        access.score_targets(&self.edges, cut, &mut self.scored);
        self.admit_scored(vertex);
    }

    fn scan(&mut self, access: &mut Accessor, vertex: Address, cell: CellId) {
        // The last slabs of an oversized cell have its newest vertices, to which fewest edges lead.
        for slab in access.slabs(cell).iter().rev().filter(|slab| slab.counts().live() > 0) {
            if self.scanned < MOST_SCANNED {
                self.scanned += access.scan(slab.id(), self.worst(), 0.0, &mut self.scored.live);
                self.scored.live.retain(|hit| self.visited.insert(hit.address, 0));
                self.admit_scored(vertex);
            }
        }
    }

    fn admit_scored(&mut self, vertex: Address) {
        let Scored { live, tombstones, .. } = &mut self.scored;
        tombstones.extend(live.extract_if(.., |hit| hit.address == vertex));
        self.visited.keep(live.iter().chain(&*tombstones).map(|hit| hit.address));
        self.seen = self.seen.saturating_add(live.len());
        let mut admit = |hit: Hit| {
            self.admitted.push((hit.address, false));
            Ranked::new(hit.score, self.admitted.len() as u32 - 1)
        };
        self.guides.extend(tombstones.drain(..).map(&mut admit));
        let known = self.best.len();
        self.best.extend(live.drain(..).map(admit));
        // A stable sort merges two sorted runs. Of equal scores the earliest stays.
        sort_ranked(&mut self.best[known..]);
        self.best.sort();
        self.best.dedup_by_key(|found| found.score().to_bits());
        self.best.truncate(LINKING_CANDIDATES);
    }

    fn leads(&self) -> impl Iterator<Item = (Address, f32)> {
        let last = last_judged(self.best.iter().map(|found| found.score()));
        let by_source = self.leaving.chunk_by(|a, b| a.1 == b.1);
        let voting = by_source.map(move |edges| (edges, share_of_vote(edges[0].1, last)));
        voting.filter(|&(_, vote)| vote >= LEAST_VOTE).flat_map(move |(edges, vote)| {
            let votes =
                move |lead| vote * (f32::from(self.visited.sightings(lead)) - FIRST_EDGE_DISCOUNT);
            edges
                .iter()
                .map(move |&(lead, _)| (lead, votes(lead)))
                .filter(|lead| lead.1 >= LEAST_VOTE)
        })
    }
}
