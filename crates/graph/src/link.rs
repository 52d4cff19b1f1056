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
use crate::shelf::{DEGREE_LIMIT, Shelf, ShelfId};
use crate::wiring::Neighbour;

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
    pub fn link(&mut self, from: Address, to: Neighbour) {
        if let Some(splice) = self.plan_link(from, to) {
            self.splice(from, to.address, splice);
        }
    }

    /// Starts to load what a link from this vertex reads first. Asked for many links before the
    /// first is made, the waits for memory overlap.
    pub fn prefetch_link(&self, from: Address) {
        let (id, index) = ShelfId::of(from);
        if let Some(shelf) = self.shelf(id).filter(|shelf| index < shelf.slots()) {
            shelf.prefetch_row(index);
            shelf.prefetch_edges(index);
        }
    }

    /// The costly half of [`Self::link`], which changes nothing. `None` if the edge is not wanted.
    pub fn plan_link(&self, from: Address, to: Neighbour) -> Option<Splice> {
        let (shelf, index) = self.linkable(from, to.address)?;
        let mut targets: Overfull<Address> = shelf.neighbours(index).chain([to.address]).collect();
        let is_remote = |target: &Address| !self.holds(target.cell);
        let survey = Survey::new(self, from, &targets);
        survey.sort(&mut targets, is_remote(&to.address).then_some(to.distance));
        let is_full = targets.len() > self.max_degree();
        if is_full && survey.is_covered(to.address, REFUSAL_FACTOR) {
            return None;
        }
        let evicted = is_full.then(|| {
            // A lot decides which kind of edge gives way. If only those known to be covered did,
            // edges that cross partitions would slowly crowd out the rest.
            let lot = targets[(from.slot ^ to.address.slot) as usize % targets.len()];
            let evicted = match is_remote(&lot) {
                true => targets.iter().copied().rfind(is_remote),
                false => survey.least_useful(),
            };
            evicted.unwrap_or(lot)
        });
        targets.retain(|&mut target| Some(target) != evicted);
        let position = targets.iter().position(|&target| target == to.address)? as u8;
        Some(Splice { position, evicted })
    }

    /// Carries out a plan. If the vertex's edges have changed since, the last of them gives way.
    pub fn splice(&mut self, from: Address, to: Address, splice: Splice) {
        let Some((shelf, index)) = self.linkable(from, to) else { return };
        let degree = shelf.edges(index).len();
        let planned = || splice.evicted.and_then(|evicted| shelf.position_of_edge(index, evicted));
        let evicted = (degree == self.max_degree()).then(|| planned().unwrap_or(degree - 1));
        self.add_edge(from, to, evicted, splice.position.into());
    }

    /// A live vertex that could have an edge to `to`, and has not.
    fn linkable(&self, from: Address, to: Address) -> Option<(&Shelf, usize)> {
        self.find(from).filter(|&(shelf, index)| {
            from != to
                && shelf.state(index).is_live()
                && shelf.position_of_edge(index, to).is_none()
        })
    }
}

/// A vertex's edges within the partition, measured.
struct Survey {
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

impl Survey {
    fn new(graph: &Graph, from: Address, targets: &[Address]) -> Self {
        let mut positions = Overfull::new();
        let mut slots = Overfull::<(Address, &Shelf, usize)>::new();
        for (position, &target) in targets.iter().enumerate() {
            let (id, index) = ShelfId::of(target);
            if let Some(shelf) = graph.shelf(id).filter(|shelf| index < shelf.slots()) {
                shelf.prefetch_row(index);
                positions.push(position);
                slots.push((target, shelf, index));
            }
        }
        let dim = graph.dim();
        let centre = graph.point(from).expect("a live vertex");
        let mut points = vec![0.0; dim * slots.len()];
        let mut shortest_first = Overfull::new();
        for (row, (target, shelf, index)) in slots.into_iter().enumerate() {
            let point = &mut points[row * dim..][..dim];
            shelf.decode(index, point);
            let distance = squared_distance(&centre, point);
            let is_live = shelf.state(index).is_live();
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
