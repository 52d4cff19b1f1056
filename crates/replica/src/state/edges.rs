//! The commands that add edges. None may add one to a slot that is being reclaimed.

use std::collections::BTreeMap;

use trellis_graph::{Adoption, Link, Neighbour};
use trellis_types::{Address, PartitionId};

use super::{Event, Letter, Sighting, State};

/// Back-edges are not posted to a partition that is this many letters behind. They only improve
/// the graph, and a partition that is down must not fill the memory of those that are up.
const MAX_OWED_LETTERS: usize = 8192;

impl State {
    pub(super) fn wire(&mut self, vertex: Address, edges: Vec<Sighting>) {
        self.events.push(Event::Wired(vertex));
        self.ledger.frayed.remove(&vertex);
        let admitted = edges.into_iter().filter(|sighting| self.admits(sighting));
        let chosen: Vec<_> = admitted.map(|sighting| sighting.neighbour).collect();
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
                self.link(&from, vertex);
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

    pub(super) fn link(&mut self, from: &[Neighbour], to: Address) {
        for &Neighbour { address, distance } in from {
            self.index.write().graph.link(address, Neighbour { address: to, distance });
        }
        self.ledger.totals.edits += from.len() as u64;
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
