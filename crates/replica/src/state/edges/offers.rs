//! How formats 3 to 6 linked a vertex, so that their logs have the effect that they had. Back-edges
//! were offered through the outboxes, and waited in a replicated queue for the leader to plan them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_graph::{LinkCandidate, Neighbour, Radius, Splice};
use trellis_types::{Address, PartitionId};

use crate::state::{OutboxMessage, PartitionState};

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

impl PartitionState {
    /// Gives a vertex its edges, and offers each of their targets a back-edge.
    pub(in crate::state) fn link(
        &mut self,
        vertex: Address,
        mut edges: Vec<LinkCandidate>,
        radius: Radius,
    ) {
        if !self.set_edges(vertex, &mut edges, radius) {
            return;
        }
        let mut by_owner = BTreeMap::<PartitionId, Vec<Neighbour>>::new();
        for LinkCandidate { neighbour, .. } in edges {
            by_owner.entry(self.owner(neighbour.address.cell)).or_default().push(neighbour);
        }
        for (owner, from) in by_owner {
            if owner == self.partition {
                // The vertex is no longer fresh, so scans will not find it. Its nearest neighbours
                // get their back-edges at once, so that it stays reachable.
                let (nearest, others) = from.split_at(from.len().min(BACK_EDGES_AT_ONCE));
                self.add_back_edges_at_once(nearest, vertex);
                self.offer(others, vertex);
            } else if self.protocol.mailboxes.outbox(owner).len() < MAX_UNACKED_MESSAGES {
                // The vertex is live, so this message is ahead of any `Condemn` of its slot.
                self.enqueue(owner, OutboxMessage::OfferBackEdges { from, to: vertex });
            }
        }
    }

    /// Queues back-edges for the leader to plan.
    pub(in crate::state) fn offer(&mut self, from: &[Neighbour], to: Address) {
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
    pub(in crate::state) fn place_back_edges(&mut self, plan: Vec<Option<Splice>>) {
        let mut index = self.index.write();
        for splice in plan {
            if let Some((offer, splice)) = self.protocol.offers.pop_front().flatten().zip(splice) {
                index.graph.splice_or_evict_last(offer.from, offer.to, splice);
                self.protocol.totals.edits += 1;
            }
        }
    }

    /// Cancels the waiting offers of edges to these condemned slots, which must be ascending. No
    /// more such offers can arrive: a vertex is offered only while it is live, and so ahead of the
    /// message that condemns it.
    pub(in crate::state) fn void_offers(&mut self, condemned: &[Address]) {
        for offer in &mut self.protocol.offers {
            offer.take_if(|offer| condemned.binary_search(&offer.to.address).is_ok());
        }
    }
}
