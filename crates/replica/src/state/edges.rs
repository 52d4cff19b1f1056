//! The commands that add edges. None may add one to a slot that is being reclaimed.

mod offers;

use serde::{Deserialize, Serialize};
use trellis_graph::{Adoption, EdgeRef, Graph, LinkCandidate, Neighbour, Radius, Splice};
use trellis_types::Address;

pub(super) use self::offers::Offer;
use super::{PartitionState, StateEvent};

/// An edge to a vertex that has just been linked, and that was alive in its partition's reclaim
/// epoch `epoch`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct BackEdge {
    pub from: Address,
    pub to: Neighbour,
    epoch: u64,
    planned: Option<Splice>,
}

impl BackEdge {
    /// The edge back along one of a vertex's own, unless its target has declined that.
    pub fn along(edge: &LinkCandidate, vertex: Address, epoch: u64) -> Option<Self> {
        let (from, to) = (edge.neighbour.address, Neighbour { address: vertex, ..edge.neighbour });
        let planned = edge.back_edge.flatten();
        (edge.back_edge != Some(None)).then_some(Self { from, to, epoch, planned })
    }

    fn place(self, graph: &mut Graph) -> Option<StateEvent> {
        let evicted = graph.place_back_edge(self.from, self.to, self.planned)?;
        graph.holds(evicted.cell).then_some(StateEvent::LostEdge(evicted))
    }
}

impl PartitionState {
    /// Gives a vertex its edges. It is then no longer fresh, so scans will not find it, and it gets
    /// its edges from within the partition at once.
    pub(super) fn connect(&mut self, vertex: Address, mut edges: Vec<LinkCandidate>) {
        self.index.write().graph.prefetch_again(edges.iter().map(|edge| edge.neighbour.address));
        let radius = Radius::of(edges.iter().map(|edge| edge.neighbour.distance));
        if self.set_edges(vertex, &mut edges, radius) {
            let graph = &mut self.index.write().graph;
            edges.retain(|edge| graph.holds(edge.neighbour.address.cell));
            for back in edges.iter().filter_map(|edge| BackEdge::along(edge, vertex, 0)) {
                self.events.extend(back.place(graph));
                self.protocol.totals.edits += 1;
            }
        }
    }

    pub(super) fn add_back_edges(&mut self, mut edges: Vec<BackEdge>) {
        self.index.write().graph.prefetch_again(edges.iter().map(|back| back.from));
        let index = self.index.read();
        edges.retain(|back| self.admits(&index.graph, back.to.address, back.epoch));
        drop(index);
        self.protocol.totals.edits += edges.len() as u64;
        let graph = &mut self.index.write().graph;
        self.events.extend(edges.iter().filter_map(|back| back.place(graph)));
    }

    /// Drops the edges that are not admitted, and gives the vertex the rest. Returns whether it did.
    fn set_edges(
        &mut self,
        vertex: Address,
        edges: &mut Vec<LinkCandidate>,
        radius: Radius,
    ) -> bool {
        self.events.push(StateEvent::Linked(vertex));
        let (index, is_alone) = (self.index.read(), edges.is_empty());
        edges.retain(|edge| self.admits(&index.graph, edge.neighbour.address, edge.epoch));
        let former = index.graph.neighbours(vertex).filter(|it| index.graph.holds(it.cell));
        self.events.extend(former.map(StateEvent::LostEdge));
        drop(index);
        if edges.is_empty() && !is_alone {
            // Every neighbour may have gone since the search. The vertex stays fresh or
            // under-linked, and the leader searches again.
            self.events.push(StateEvent::UnderLinked(vertex));
            return false;
        }
        self.protocol.under_linked.remove(&vertex);
        let chosen = Vec::from_iter(edges.iter().map(|edge| edge.neighbour));
        let is_live = self.index.write().graph.link_with_radius(vertex, &chosen, radius);
        self.protocol.totals.edits += u64::from(is_live);
        is_live
    }

    /// Whether an edge may be added to a vertex that was seen alive in `epoch`: it must not be in any
    /// `Condemn` that this partition has applied. If it is condemned later, the sweep will remove the edge.
    fn admits(&self, graph: &Graph, target: Address, epoch: u64) -> bool {
        match self.owner(target.cell) {
            owner if owner == self.partition => graph.state(target).is_live(),
            owner => epoch >= self.protocol.reclaim.epoch_of(owner),
        }
    }

    pub(super) fn adopt(&mut self, adoption: Adoption) {
        self.index.write().graph.adopt(adoption);
        self.protocol.totals.edits += 1;
        // The orphan may have taken over an edge to a condemned slot, from a slab that the sweep
        // has yet to reach. The sweep may have passed the orphan's own slab, so remove it here.
        let from = adoption.orphan;
        let targets: Vec<_> = self.index.read().graph.neighbours(from).collect();
        let condemned = targets.into_iter().filter(|&to| self.is_condemned(to));
        self.remove_edges(&condemned.map(|to| EdgeRef { from, to }).collect::<Vec<_>>());
    }
}
