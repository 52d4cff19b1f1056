//! Adding an edge to a vertex that may have no room for it.
//!
//! No edge stores its length, and a length can be computed only for an edge within the partition.
//! So a vertex keeps its edges roughly in order of length, and the length of an edge to another
//! partition is inferred from its position among the local edges.

use aligned_vec::{AVec, ConstAlign};
use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_types::format::Since;
use trellis_vector::{Ranked, prefetch, squared_distances};

use crate::graph::Graph;
use crate::linking::{Neighbour, demoted};
use crate::radius::Radius;
use crate::slab::{DEGREE_LIMIT, Slab, SlabId};

/// An edge that a shorter one covers by this factor is evicted ahead of longer edges. "Covers" is
/// meant as in [`crate::prune`].
const COVER_FACTOR: f32 = 1.1;

/// A full vertex refuses a new edge that a shorter one covers by this factor, and evicts nothing.
const REFUSAL_FACTOR: f32 = 1.2;

const COMPARED_AT_ONCE: usize = 8;
/// No load should straddle two cache lines. An alignment of just one would ask for the slabs' heap.
const POINTS_ALIGN: usize = 128;

/// A list with room for all of a vertex's edges and one new edge.
type Overfull<T> = ArrayVec<T, { DEGREE_LIMIT + 1 }>;

/// Where a new edge goes among a vertex's edges, and which edge is evicted to make room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    position: u8,
    evicted: Option<Address>,
    /// The vertex's radius with its new edge.
    #[serde(with = "Since::<7>")]
    radius: Radius,
}

#[derive(Clone, Copy, PartialEq)]
enum Rules {
    OfFormat3,
    Present,
}

impl Graph {
    /// Offers one more edge to the vertex at `from`, if that vertex is live. If its list is full,
    /// the least useful edge is dropped, which may be the new one.
    ///
    /// Replicas do this for themselves, so it keeps to the rules of format 3, which know nothing of
    /// radii and copies.
    pub fn add_back_edge(&mut self, from: Address, to: Neighbour) {
        if let Some(splice) = self.plan(from, to, Rules::OfFormat3) {
            self.splice(from, to.address, splice);
        }
    }

    /// Prefetches what planning or adding back-edges reads of their sources, so that the cache misses
    /// overlap: the rows, radii and edges, and then those edges' entries in the dictionary.
    pub fn prefetch_back_edges(&self, sources: impl Iterator<Item = Address>) {
        let sources = Vec::from_iter(sources.map(SlabId::of).filter_map(|(id, index)| {
            let slab = self.slab(id).filter(|slab| index < slab.slots())?;
            prefetch(slab);
            slab.prefetch_row(index);
            slab.prefetch_edges(index);
            slab.prefetch_details(index);
            Some((slab, index))
        }));
        for (slab, index) in sources {
            slab.each_edge(index).for_each(|edge| prefetch(&slab.dictionary()[edge.entry()].cell));
        }
    }

    /// Works out where a back-edge goes, without changing the graph.
    /// Returns `None` if the edge should not be added.
    pub fn plan_back_edge(&self, from: Address, to: Neighbour) -> Option<Splice> {
        // A copy has its edge from the ring.
        (to.distance > 0.0).then(|| self.plan(from, to, Rules::Present))?
    }

    fn plan(&self, from: Address, to: Neighbour, rules: Rules) -> Option<Splice> {
        let (slab, index) = self.slab_for_back_edge(from, to.address)?;
        let mut targets: Overfull<Address> = slab.neighbours(index).chain([to.address]).collect();
        let is_remote = |target: &Address| !self.holds(target.cell);
        let measured = MeasuredEdges::new(self, (slab, index), &targets, rules);
        measured.sort(&mut targets, is_remote(&to.address).then_some(to.distance));
        let is_full = targets.len() > self.max_degree();
        if is_full && measured.is_covered(to.address, REFUSAL_FACTOR) {
            return None;
        }
        let evicted = is_full.then(|| {
            // A pseudo-random draw among the edges decides whether a local or a remote edge is
            // evicted. Only local edges can be shown to be covered, so if only covered edges were
            // evicted, remote edges would slowly crowd out the local ones.
            let drawn = targets[(from.slot ^ to.address.slot) as usize % targets.len()];
            let evicted = match is_remote(&drawn) {
                true => targets.iter().copied().rfind(is_remote),
                false => measured.least_useful(),
            };
            evicted.unwrap_or(drawn)
        });
        targets.retain(|&mut target| Some(target) != evicted);
        let position = targets.iter().position(|&target| target == to.address)? as u8;
        let radius = if rules == Rules::Present {
            measured.radius(evicted, targets.len())
        } else {
            Radius::UNKNOWN
        };
        Some(Splice { position, evicted, radius })
    }

    /// Adds a back-edge as [`Self::plan_back_edge`] planned it. If the vertex is full and the
    /// planned eviction no longer applies, because its edges have changed since, its last edge is
    /// evicted.
    pub fn splice(&mut self, from: Address, to: Address, splice: Splice) {
        let Some((slab, index)) = self.slab_for_back_edge(from, to) else { return };
        let degree = slab.each_edge(index).len();
        let planned = || splice.evicted.and_then(|evicted| slab.position_of_edge(index, evicted));
        let evicted = (degree == self.max_degree()).then(|| planned().unwrap_or(degree - 1));
        self.set_radius(from, splice.radius);
        self.add_edge(from, to, evicted, splice.position.into());
    }

    /// The slab and index of the vertex at `from`, if it is live, is not `to`, and has no edge to
    /// `to` yet.
    fn slab_for_back_edge(&self, from: Address, to: Address) -> Option<(&Slab, usize)> {
        self.find(from).filter(|&(slab, index)| {
            from != to && slab.state(index).is_live() && slab.position_of_edge(index, to).is_none()
        })
    }
}

/// Those of a vertex's edges that stay within the partition, with their lengths.
struct MeasuredEdges {
    /// In the order of the vertex's list, as are `lengths` and `points`.
    edges: Overfull<Measured>,
    lengths: Overfull<f32>,
    points: AVec<f32, ConstAlign<POINTS_ALIGN>>,
    dim: usize,
    /// The numbers of those that may cover or be evicted, the best first.
    ranked: Overfull<Ranked>,
}

struct Measured {
    target: Address,
    /// Where it is in the vertex's list.
    position: usize,
    is_live: bool,
}

impl MeasuredEdges {
    fn new(graph: &Graph, from: (&Slab, usize), targets: &[Address], rules: Rules) -> Self {
        let mut slots = Overfull::<(usize, &Slab, usize)>::new();
        for (position, &target) in targets.iter().enumerate() {
            let (id, index) = SlabId::of(target);
            if let Some(slab) = graph.slab(id).filter(|slab| index < slab.slots()) {
                slab.prefetch_row(index);
                slab.prefetch_details(index);
                slots.push((position, slab, index));
            }
        }
        let dim = graph.dim();
        let mut points = AVec::with_capacity(POINTS_ALIGN, dim * (slots.len() + 1));
        points.resize(dim * (slots.len() + 1), 0.0);
        let (ends, centre) = points.split_at_mut(dim * slots.len());
        from.0.decode(from.1, centre);
        let (mut edges, mut radii) = (Overfull::new(), Overfull::new());
        for (&(position, slab, index), end) in slots.iter().zip(ends.chunks_exact_mut(dim)) {
            slab.decode(index, end);
            let is_live = slab.state(index).is_live();
            edges.push(Measured { target: targets[position], position, is_live });
            radii.push(slab.radius(index).get().filter(|_| rules == Rules::Present).unwrap_or(0.0));
        }
        let mut lengths = radii.clone();
        squared_distances(centre, &Overfull::from_iter(ends.chunks_exact(dim)), &mut lengths);
        let mut ranked = Overfull::from_iter(demoted(&lengths, &radii));
        if rules == Rules::Present {
            // An edge to a copy keeps their ring whole, and leads no nearer to anything else.
            ranked.retain(|edge| lengths[edge.number() as usize] > 0.0);
        }
        ranked.sort_unstable();
        Self { edges, lengths, points, dim, ranked }
    }

    /// Sorts the measured edges by length, within the positions that they occupy in `targets`. If
    /// the new edge, which is last, is remote, `stated` is its squared length, and the edge is
    /// moved to the position that suits that length.
    fn sort(&self, targets: &mut [Address], stated: Option<f32>) {
        let by_length =
            (0..).zip(&self.lengths).map(|(number, &length)| Ranked::new(length, number));
        let mut by_length = Overfull::from_iter(by_length);
        by_length.sort_unstable();
        for (edge, ranked) in self.edges.iter().zip(&by_length) {
            targets[edge.position] = self.edges[ranked.number() as usize].target;
        }
        if let Some(distance) = stated {
            let shorter = by_length.partition_point(|edge| edge.score() <= distance);
            let earliest = self.edges[..shorter].last().map_or(0, |edge| edge.position + 1);
            let latest = self.edges.get(shorter).map_or(targets.len() - 1, |edge| edge.position);
            targets[earliest.midpoint(latest)..].rotate_right(1);
        }
    }

    /// The worst edge that a better one covers, or else simply the worst.
    fn least_useful(&self) -> Option<Address> {
        let mut worst_first = (0..self.ranked.len()).rev();
        let covered = worst_first.clone().find(|&rank| self.is_covered_at(rank, COVER_FACTOR));
        covered.or(worst_first.next()).map(|rank| self.edges[self.number(rank)].target)
    }

    /// Whether the edge to `target` was measured, and a better edge ends `factor` times nearer to
    /// `target` than the vertex is, in squared distance.
    fn is_covered(&self, target: Address, factor: f32) -> bool {
        let rank =
            (0..self.ranked.len()).find(|&rank| self.edges[self.number(rank)].target == target);
        rank.is_some_and(|rank| self.is_covered_at(rank, factor))
    }

    /// An edge to a tombstone covers nothing, because a tombstone is given no new edges. Otherwise,
    /// when a vector is overwritten with a nearly equal one, edges to the old vertex would cover
    /// every edge to the new vertex, and none would be added.
    fn is_covered_at(&self, rank: usize, factor: f32) -> bool {
        let point = |number: usize| &self.points[number * self.dim..][..self.dim];
        let own = self.number(rank);
        let mut better =
            (0..rank).map(|rank| self.number(rank)).filter(|&at| self.edges[at].is_live);
        (0..rank.div_ceil(COMPARED_AT_ONCE)).any(|_| {
            let some = better.by_ref().take(COMPARED_AT_ONCE).map(point);
            let some = ArrayVec::<_, COMPARED_AT_ONCE>::from_iter(some);
            let mut gaps = [f32::INFINITY; COMPARED_AT_ONCE];
            squared_distances(point(own), &some, &mut gaps[..some.len()]);
            gaps.iter().fold(false, |any, gap| any | (factor * gap <= self.lengths[own]))
        })
    }

    fn number(&self, rank: usize) -> usize {
        self.ranked[rank].number() as usize
    }

    fn radius(&self, evicted: Option<Address>, degree: usize) -> Radius {
        let kept =
            self.edges.iter().zip(&self.lengths).filter(|(edge, _)| Some(edge.target) != evicted);
        Radius::of_sample(&Overfull::from_iter(kept.map(|(_, &length)| length)), degree)
    }
}
