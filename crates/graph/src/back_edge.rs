//! Adding an edge to a vertex that may have no room for it.
//!
//! No edge stores its length, and a length can be computed only for an edge within the partition.
//! So a vertex keeps its edges roughly in order of length, and the length of an edge to another
//! partition is inferred from its position among the local edges.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::squared_distance;

use crate::graph::Graph;
use crate::linking::Neighbour;
use crate::slab::{DEGREE_LIMIT, Slab, SlabId};

/// An edge that a shorter one covers by this factor is evicted ahead of longer edges. "Covers" is
/// meant as in [`crate::prune`].
const COVER_FACTOR: f32 = 1.1;

/// A full vertex refuses a new edge that a shorter one covers by this factor, and evicts nothing.
const REFUSAL_FACTOR: f32 = 1.2;

/// A list with room for all of a vertex's edges and one new edge.
type Overfull<T> = ArrayVec<T, { DEGREE_LIMIT + 1 }>;

/// Where a new edge goes among a vertex's edges, and which edge is evicted to make room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    position: u8,
    evicted: Option<Address>,
}

impl Graph {
    /// Offers one more edge to the vertex at `from`, if that vertex is live. If its list is full,
    /// the least useful edge is dropped, which may be the new one.
    pub fn add_back_edge(&mut self, from: Address, to: Neighbour) {
        if let Some(splice) = self.plan_back_edge(from, to) {
            self.splice(from, to.address, splice);
        }
    }

    /// Prefetches the row and the edges of the vertex at `from`. Calling this for many back-edges
    /// before adding the first lets their cache misses overlap.
    pub fn prefetch_back_edge(&self, from: Address) {
        let (id, index) = SlabId::of(from);
        if let Some(slab) = self.slab(id).filter(|slab| index < slab.slots()) {
            slab.prefetch_row(index);
            slab.prefetch_edges(index);
        }
    }

    /// Works out where a back-edge goes, without changing the graph. This is the costly half of
    /// [`Self::add_back_edge`]. Returns `None` if the edge should not be added.
    pub fn plan_back_edge(&self, from: Address, to: Neighbour) -> Option<Splice> {
        let (slab, index) = self.slab_for_back_edge(from, to.address)?;
        let mut targets: Overfull<Address> = slab.neighbours(index).chain([to.address]).collect();
        let is_remote = |target: &Address| !self.holds(target.cell);
        let measured = MeasuredEdges::new(self, from, &targets);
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
        Some(Splice { position, evicted })
    }

    /// Adds a back-edge as [`Self::plan_back_edge`] planned it. If the vertex is full and the
    /// planned eviction no longer applies, because its edges have changed since, its last edge is
    /// evicted.
    pub fn splice(&mut self, from: Address, to: Address, splice: Splice) {
        let Some((slab, index)) = self.slab_for_back_edge(from, to) else { return };
        let degree = slab.each_edge(index).len();
        let planned = || splice.evicted.and_then(|evicted| slab.position_of_edge(index, evicted));
        let evicted = (degree == self.max_degree()).then(|| planned().unwrap_or(degree - 1));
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
    shortest_first: Overfull<Measured>,
    /// Where these edges are in the vertex's list, in ascending order.
    positions: Overfull<usize>,
    points: Vec<f32>,
    dim: usize,
}

struct Measured {
    target: Address,
    distance: f32,
    /// Which row of `points` is the target's.
    row: usize,
    is_live: bool,
}

impl MeasuredEdges {
    fn new(graph: &Graph, from: Address, targets: &[Address]) -> Self {
        let mut positions = Overfull::new();
        let mut slots = Overfull::<(Address, &Slab, usize)>::new();
        for (position, &target) in targets.iter().enumerate() {
            let (id, index) = SlabId::of(target);
            if let Some(slab) = graph.slab(id).filter(|slab| index < slab.slots()) {
                slab.prefetch_row(index);
                positions.push(position);
                slots.push((target, slab, index));
            }
        }
        let dim = graph.dim();
        let centre = graph.point(from).expect("a live vertex");
        let mut points = vec![0.0; dim * slots.len()];
        let mut shortest_first = Overfull::new();
        for (row, (target, slab, index)) in slots.into_iter().enumerate() {
            let point = &mut points[row * dim..][..dim];
            slab.decode(index, point);
            let distance = squared_distance(&centre, point);
            let is_live = slab.state(index).is_live();
            shortest_first.push(Measured { target, distance, row, is_live });
        }
        shortest_first.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        Self { shortest_first, positions, points, dim }
    }

    /// Sorts the measured edges by length, within the positions that they occupy in `targets`. If
    /// the new edge, which is last, is remote, `stated` is its squared length, and the edge is
    /// moved to the position that suits that length.
    fn sort(&self, targets: &mut [Address], stated: Option<f32>) {
        for (&position, edge) in self.positions.iter().zip(&self.shortest_first) {
            targets[position] = edge.target;
        }
        if let Some(distance) = stated {
            let shorter = self.shortest_first.partition_point(|edge| edge.distance <= distance);
            let earliest = self.positions[..shorter].last().map_or(0, |position| position + 1);
            let latest = self.positions.get(shorter).copied().unwrap_or(targets.len() - 1);
            targets[earliest.midpoint(latest)..].rotate_right(1);
        }
    }

    /// The longest edge that a shorter one covers, or else simply the longest.
    fn least_useful(&self) -> Option<Address> {
        let mut longest_first = self.shortest_first.iter().rev().map(|edge| edge.target);
        let covered = longest_first.clone().find(|&target| self.is_covered(target, COVER_FACTOR));
        covered.or(longest_first.next())
    }

    /// Whether the edge to `target` was measured, and a shorter edge ends `factor` times nearer to
    /// `target` than the vertex is, in squared distance.
    ///
    /// An edge to a tombstone covers nothing, because a tombstone is given no new edges. Otherwise,
    /// when a vector is overwritten with a nearly equal one, edges to the old vertex would cover
    /// every edge to the new vertex, and none would be added.
    fn is_covered(&self, target: Address, factor: f32) -> bool {
        let edges = &self.shortest_first;
        let point = |edge: &Measured| &self.points[edge.row * self.dim..][..self.dim];
        edges.iter().position(|edge| edge.target == target).is_some_and(|rank| {
            let gap = |near| squared_distance(point(near), point(&edges[rank]));
            let mut shorter = edges[..rank].iter().filter(|near| near.is_live);
            shorter.any(|near| factor * gap(near) <= edges[rank].distance)
        })
    }
}
