//! Adding an edge to a vertex that may have no room for it.
//!
//! Only edges within the partition can be measured, and no edge stores its length. So a vertex
//! keeps its edges roughly in order of length, and one that leads elsewhere is judged by its
//! position among those that can be measured.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::squared_distance;

use crate::graph::Graph;
use crate::linking::Neighbour;
use crate::slab::{DEGREE_LIMIT, Slab, SlabId};

/// How well an edge must be covered to be evicted ahead of longer ones, as in [`crate::prune`].
const COVER_FACTOR: f32 = 1.1;

/// How well a new edge must be covered to be refused, rather than take the place of another.
const REFUSAL_FACTOR: f32 = 1.2;

/// A vertex's edges, and the one that is on offer.
type Overfull<T> = ArrayVec<T, { DEGREE_LIMIT + 1 }>;

/// Where a new edge goes among a vertex's edges, and which of them makes room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    position: u8,
    evicted: Option<Address>,
}

impl Graph {
    /// Offers the vertex at `from`, if that is live, one more edge. If it has no room, the least
    /// useful edge goes, which may be the new one.
    pub fn add_back_edge(&mut self, from: Address, to: Neighbour) {
        if let Some(splice) = self.plan_back_edge(from, to) {
            self.splice(from, to.address, splice);
        }
    }

    /// Starts to load what a back-edge from this vertex reads first. Asked for many back-edges
    /// before the first is made, the waits for memory overlap.
    pub fn prefetch_back_edge(&self, from: Address) {
        let (id, index) = SlabId::of(from);
        if let Some(slab) = self.slab(id).filter(|slab| index < slab.slots()) {
            slab.prefetch_row(index);
            slab.prefetch_edges(index);
        }
    }

    /// The costly half of [`Self::add_back_edge`], which changes nothing. `None` if the edge is not
    /// wanted.
    pub fn plan_back_edge(&self, from: Address, to: Neighbour) -> Option<Splice> {
        let (slab, index) = self.slab_for_back_edge(from, to.address)?;
        let mut targets: Overfull<Address> = slab.neighbours(index).chain([to.address]).collect();
        let is_remote = |target: &Address| !self.holds(target.cell);
        let measure_edges = MeasuredEdges::new(self, from, &targets);
        measure_edges.sort(&mut targets, is_remote(&to.address).then_some(to.distance));
        let is_full = targets.len() > self.max_degree();
        if is_full && measure_edges.is_covered(to.address, REFUSAL_FACTOR) {
            return None;
        }
        let evicted = is_full.then(|| {
            // A lot decides which kind of edge gives way. If only those known to be covered did,
            // edges that cross partitions would slowly crowd out the rest.
            let lot = targets[(from.slot ^ to.address.slot) as usize % targets.len()];
            let evicted = match is_remote(&lot) {
                true => targets.iter().copied().rfind(is_remote),
                false => measure_edges.least_useful(),
            };
            evicted.unwrap_or(lot)
        });
        targets.retain(|&mut target| Some(target) != evicted);
        let position = targets.iter().position(|&target| target == to.address)? as u8;
        Some(Splice { position, evicted })
    }

    /// Carries out a plan. If the vertex's edges have changed since, the last of them gives way.
    pub fn splice(&mut self, from: Address, to: Address, splice: Splice) {
        let Some((slab, index)) = self.slab_for_back_edge(from, to) else { return };
        let degree = slab.edges(index).len();
        let planned = || splice.evicted.and_then(|evicted| slab.position_of_edge(index, evicted));
        let evicted = (degree == self.max_degree()).then(|| planned().unwrap_or(degree - 1));
        self.add_edge(from, to, evicted, splice.position.into());
    }

    /// A live vertex that could have an edge to `to`, and has not.
    fn slab_for_back_edge(&self, from: Address, to: Address) -> Option<(&Slab, usize)> {
        self.find(from).filter(|&(slab, index)| {
            from != to && slab.state(index).is_live() && slab.position_of_edge(index, to).is_none()
        })
    }
}

/// A vertex's edges within the partition, measured.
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

    /// Sorts the measured edges among their own positions. If the last edge is remote but has a
    /// `stated` squared length, it moves to where that puts it.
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

    /// Whether the edge was measured, and a shorter one leads `factor` times nearer to its target.
    ///
    /// An edge to a tombstone covers nothing, because a tombstone is given no new edges. Otherwise
    /// a vector that is overwritten with one beside it would keep all edges from reaching the new one.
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
