//! Linking exact copies in a ring.
//!
//! An edge to one copy covers every edge to another, so no other vertex keeps edges to more than one
//! of them. A new copy is therefore spliced into an edge between two earlier ones. Whatever could be
//! reached still can, and no copy spends more than three edges on the others.

use trellis_types::Address;

use crate::graph::Graph;
use crate::linking::Neighbour;
use crate::radius::Radius;
use crate::slab::SlotState;

impl Graph {
    /// As [`Self::link`], but it also gives the vertex its radius, and a place in the ring of its
    /// copies. A link from a log of formats 3 to 6 has no radius, and does neither.
    pub fn link_with_radius(
        &mut self,
        vertex: Address,
        chosen: &[Neighbour],
        radius: Radius,
    ) -> bool {
        self.set_radius(vertex, radius);
        let is_copy = |nearest: &&Neighbour| {
            nearest.distance == 0.0
                && nearest.address != vertex
                && self.state(nearest.address).is_live()
        };
        match chosen.first().filter(is_copy) {
            Some(copy) if radius != Radius::UNKNOWN && self.state(vertex).is_live() => {
                let ring = self.join_ring(vertex, copy.address);
                let ring = ring.into_iter().map(|address| Neighbour { address, distance: 0.0 });
                self.link(vertex, &Vec::from_iter(ring.chain(chosen[1..].iter().copied())))
            }
            _ => self.link(vertex, chosen),
        }
    }

    /// Returns the copies to which the vertex must have edges.
    fn join_ring(&mut self, vertex: Address, copy: Address) -> Vec<Address> {
        let mut ring = Vec::from_iter(self.edges_to_copies(vertex).map(|(_, target)| target));
        if self.state(vertex) == SlotState::Linked && !ring.is_empty() {
            return ring;
        }
        if self.neighbours(copy).all(|target| target != vertex) {
            let (position, next) = self.edges_to_copies(copy).next().unzip();
            let is_full = self.neighbours(copy).count() == self.max_degree();
            let evicted = position.or(is_full.then(|| self.max_degree() - 1));
            self.add_edge(copy, vertex, evicted, 0, Radius::UNKNOWN);
            ring.extend(next);
        }
        ring.push(copy);
        ring
    }

    /// The positions and targets of a vertex's edges to its own copies.
    pub(crate) fn edges_to_copies(
        &self,
        vertex: Address,
    ) -> impl Iterator<Item = (usize, Address)> {
        let point = self.point(vertex);
        // A tombstone may be condemned, and no new edge may lead to one that is.
        let is_copy = move |target| self.state(target).is_live() && self.point(target) == point;
        self.neighbours(vertex).enumerate().filter(move |&(_, target)| is_copy(target))
    }
}
