//! The commands that add edges. None may add one to a slot that is being reclaimed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trellis_graph::{Adoption, Link, Neighbour, Splice};
use trellis_types::{Address, PartitionId};

use super::{Event, Letter, Sighting, State};

/// Back-edges are not posted to a partition that is this many letters behind. They only improve
/// the graph, and a partition that is down must not fill the memory of those that are up.
const MAX_OWED_LETTERS: usize = 8192;
/// Wiring can outrun the leader's planning. Beyond this many offers, each replica measures a
/// back-edge for itself: that slows writes, whereas dropping it would cost recall for good.
const MAX_OFFERS: usize = 4096;
const LINKED_AT_ONCE: usize = 2;

/// A back-edge that waits for the leader to find it a place.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub from: Address,
    pub to: Neighbour,
}

impl State {
    /// Gives a vertex its edges, and offers each of their targets one back.
    pub(super) fn wire(&mut self, vertex: Address, edges: Vec<Sighting>) {
        self.events.push(Event::Wired(vertex));
        for sighting in &edges {
            self.index.read().graph.prefetch_link(sighting.neighbour.address);
        }
        let admitted = edges.iter().filter(|sighting| self.admits(sighting));
        let chosen: Vec<_> = admitted.map(|sighting| sighting.neighbour).collect();
        if chosen.is_empty() && !edges.is_empty() {
            // Every neighbour may have gone since the search. The vertex stays fresh or frayed, and
            // the leader searches again.
            return self.events.push(Event::Frayed(vertex));
        }
        self.ledger.frayed.remove(&vertex);
        if !self.index.write().graph.wire(vertex, &chosen) {
            return;
        }
        self.ledger.totals.edits += 1;
        let mut by_owner = BTreeMap::<PartitionId, Vec<Neighbour>>::new();
        for neighbour in chosen {
            by_owner.entry(self.owner(neighbour.address.cell)).or_default().push(neighbour);
        }
        for (owner, from) in by_owner {
            if owner == self.partition {
                // The vertex is no longer fresh, so some edge must lead to it from now on.
                let (nearest, others) = from.split_at(from.len().min(LINKED_AT_ONCE));
                self.link_at_once(nearest, vertex);
                self.offer(others, vertex);
            } else if self.ledger.mail.outbox(owner).len() < MAX_OWED_LETTERS {
                // The vertex is live, so this letter goes ahead of any that condemns it.
                self.post(owner, Letter::Link { from, to: vertex });
            }
        }
    }

    /// Whether the vertex that was seen is sure not to have been condemned, as far as this
    /// partition has heard. If it is condemned later, the sweep will find the edge.
    fn admits(&self, &Sighting { neighbour, epoch }: &Sighting) -> bool {
        match self.owner(neighbour.address.cell) {
            owner if owner == self.partition => {
                self.index.read().graph.state(neighbour.address).is_live()
            }
            owner => epoch >= self.ledger.reclaim.epoch_of(owner),
        }
    }

    /// Queues back-edges for the leader to plan.
    pub(super) fn offer(&mut self, from: &[Neighbour], to: Address) {
        let room = MAX_OFFERS.saturating_sub(self.ledger.offers.len());
        let (queued, overflow) = from.split_at(from.len().min(room));
        self.link_at_once(overflow, to);
        self.ledger.offers.extend(queued.iter().map(|&Neighbour { address, distance }| {
            Some(Offer { from: address, to: Neighbour { address: to, distance } })
        }));
    }

    fn link_at_once(&mut self, from: &[Neighbour], to: Address) {
        for &Neighbour { address, distance } in from {
            self.index.write().graph.link(address, Neighbour { address: to, distance });
        }
        self.ledger.totals.edits += from.len() as u64;
    }

    /// Carries out the leader's plan for the oldest offers.
    pub(super) fn link(&mut self, plan: Vec<Option<Splice>>) {
        self.events.push(Event::Linked);
        let mut index = self.index.write();
        let planned = self.ledger.offers.iter().zip(&plan).filter(|(_, splice)| splice.is_some());
        planned
            .filter_map(|(offer, _)| *offer)
            .for_each(|offer| index.graph.prefetch_link(offer.from));
        for splice in plan {
            if let Some((offer, splice)) = self.ledger.offers.pop_front().flatten().zip(splice) {
                index.graph.splice(offer.from, offer.to.address, splice);
                self.ledger.totals.edits += 1;
            }
        }
    }

    /// Voids the offers of edges to these slots, which are in order. No more can come: a vertex is
    /// offered only while it is live, and so ahead of the letter that condemns it.
    pub(super) fn void_offers(&mut self, condemned: &[Address]) {
        for offer in &mut self.ledger.offers {
            offer.take_if(|offer| condemned.binary_search(&offer.to.address).is_ok());
        }
    }

    pub(super) fn adopt(&mut self, adoption: Adoption) {
        self.index.write().graph.adopt(adoption);
        self.ledger.totals.edits += 1;
        // The stray may have taken over an edge from a shelf that the sweep has yet to reach.
        let from = adoption.stray;
        let targets: Vec<_> = self.index.read().graph.neighbours(from).collect();
        let condemned = targets.into_iter().filter(|&to| self.is_condemned(to));
        self.unlink(&condemned.map(|to| Link { from, to }).collect::<Vec<_>>());
    }
}
