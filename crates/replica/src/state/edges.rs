//! The commands that add edges. None may add one to a slot that is being reclaimed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_graph::{Adoption, EdgeRef, Graph, Neighbour, Radius, Splice};
use trellis_types::{Address, PartitionId};

use super::{ObservedNeighbour, OutboxMessage, PartitionState, StateEvent};

/// Back-edges are not offered to a partition that has this many unacked messages. They only improve
/// the graph, and a partition that is down must not fill the memory of those that are up.
const MAX_UNACKED_MESSAGES: usize = 8192;
/// The most offers that may wait for the leader's planning, which linking can outrun. Beyond this,
/// each replica works out a back-edge's place for itself. That slows writes, whereas dropping the
/// edge would cost recall for good.
const MAX_OFFERS: usize = 4096;
/// How many of a new vertex's nearest local neighbours get a back-edge in the same command.
const BACK_EDGES_AT_ONCE: usize = 2;

/// A back-edge that waits for the leader to plan its place among the edges of `from`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub from: Address,
    pub to: Neighbour,
}

impl ObservedNeighbour {
    /// Plans the back-edges that the `Link` of these edges adds at once, so that no replica has to.
    pub fn plan_back_edges(edges: &mut [Self], graph: &Graph, vertex: Address) {
        let local = edges.iter_mut().filter(|edge| graph.state(edge.neighbour.address).is_live());
        for edge in local.take(BACK_EDGES_AT_ONCE) {
            let back = Neighbour { address: vertex, ..edge.neighbour };
            edge.back_edge = Some(graph.plan_back_edge(edge.neighbour.address, back));
        }
    }
}

impl PartitionState {
    /// Gives a vertex its edges, and offers each of their targets a back-edge.
    pub(super) fn link(&mut self, vertex: Address, edges: Vec<ObservedNeighbour>, radius: Radius) {
        self.events.push(StateEvent::Linked(vertex));
        self.index.read().graph.prefetch_back_edges(edges.iter().map(|to| to.neighbour.address));
        let admitted = edges.iter().filter(|observed| self.admits(observed));
        let chosen: Vec<_> = admitted.map(|observed| observed.neighbour).collect();
        if chosen.is_empty() && !edges.is_empty() {
            // Every neighbour may have gone since the search. The vertex stays fresh or
            // under-linked, and the leader searches again.
            return self.events.push(StateEvent::UnderLinked(vertex));
        }
        self.protocol.under_linked.remove(&vertex);
        if !self.index.write().graph.link_with_radius(vertex, &chosen, radius) {
            return;
        }
        self.protocol.totals.edits += 1;
        let mut by_owner = BTreeMap::<PartitionId, Vec<Neighbour>>::new();
        for neighbour in chosen {
            by_owner.entry(self.owner(neighbour.address.cell)).or_default().push(neighbour);
        }
        for (owner, from) in by_owner {
            if owner == self.partition {
                // The vertex is no longer fresh, so scans will not find it. Its nearest neighbours
                // get their back-edges at once, so that it stays reachable.
                let (nearest, others) = from.split_at(from.len().min(BACK_EDGES_AT_ONCE));
                for near in nearest {
                    let observed = edges.iter().find(|observed| observed.neighbour == *near);
                    match observed.and_then(|observed| observed.back_edge) {
                        Some(Some(splice)) => {
                            self.index.write().graph.splice(near.address, vertex, splice)
                        }
                        Some(None) => {}
                        None => self.add_back_edges_at_once(&[*near], vertex),
                    }
                }
                self.offer(others, vertex);
            } else if self.protocol.mailboxes.outbox(owner).len() < MAX_UNACKED_MESSAGES {
                // The vertex is live, so this message is ahead of any `Condemn` of its slot.
                self.enqueue(owner, OutboxMessage::OfferBackEdges { from, to: vertex });
            }
        }
    }

    /// Whether an edge to an observed neighbour may be added: it must not be in any `Condemn` that
    /// this partition has applied. If it is condemned later, the sweep will remove the edge.
    fn admits(&self, &ObservedNeighbour { neighbour, epoch, .. }: &ObservedNeighbour) -> bool {
        match self.owner(neighbour.address.cell) {
            owner if owner == self.partition => {
                self.index.read().graph.state(neighbour.address).is_live()
            }
            owner => epoch >= self.protocol.reclaim.epoch_of(owner),
        }
    }

    /// Queues back-edges for the leader to plan.
    pub(super) fn offer(&mut self, from: &[Neighbour], to: Address) {
        let room = MAX_OFFERS.saturating_sub(self.protocol.offers.len());
        let (queued, overflow) = from.split_at(from.len().min(room));
        self.add_back_edges_at_once(overflow, to);
        self.protocol.offers.extend(queued.iter().map(|&Neighbour { address, distance }| {
            Some(Offer { from: address, to: Neighbour { address: to, distance } })
        }));
    }

    fn add_back_edges_at_once(&mut self, from: &[Neighbour], to: Address) {
        for &Neighbour { address, distance } in from {
            self.index.write().graph.add_back_edge(address, Neighbour { address: to, distance });
        }
        self.protocol.totals.edits += from.len() as u64;
    }

    /// Carries out the leader's plan for the oldest offers.
    pub(super) fn place_back_edges(&mut self, plan: Vec<Option<Splice>>) {
        self.events.push(StateEvent::BackEdgesPlaced);
        let mut index = self.index.write();
        let planned = self.protocol.offers.iter().zip(&plan).filter(|(_, splice)| splice.is_some());
        let offers = planned.filter_map(|(offer, _)| *offer);
        index.graph.prefetch_back_edges(offers.map(|offer| offer.from));
        for splice in plan {
            if let Some((offer, splice)) = self.protocol.offers.pop_front().flatten().zip(splice) {
                index.graph.splice(offer.from, offer.to.address, splice);
                self.protocol.totals.edits += 1;
            }
        }
    }

    /// Cancels the waiting offers of edges to these condemned slots, which must be ascending. No
    /// more such offers can arrive: a vertex is offered only while it is live, and so ahead of the
    /// message that condemns it.
    pub(super) fn void_offers(&mut self, condemned: &[Address]) {
        for offer in &mut self.protocol.offers {
            offer.take_if(|offer| condemned.binary_search(&offer.to.address).is_ok());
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
