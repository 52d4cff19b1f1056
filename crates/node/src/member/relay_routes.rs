//! Ways round a broken link.
//!
//! Two servers that cannot reach each other may both reach a third. Every partition then has its
//! majority, yet no write could pass between the leaders on those two. So every envelope says whom
//! its sender does not hear, and what would be lost goes by way of a server that hears both.
//! Search threads use the same relays for their batons.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_consensus::longest_heartbeat_period;
use trellis_types::{Moment, ServerId};

/// How long a peer may be silent and still count as heard.
fn silence(peers: usize) -> Duration {
    2 * longest_heartbeat_period(peers)
}

pub struct RelayRoutes {
    me: ServerId,
    peers: BTreeMap<ServerId, PeerRoute>,
    /// The servers from which nothing has lately come directly.
    unheard: Vec<ServerId>,
    relays: BTreeMap<ServerId, ServerId>,
}

#[derive(Default)]
struct PeerRoute {
    /// Until when it counts as heard directly, and as heard at all.
    direct_until: Moment,
    known_until: Moment,
    /// Whom it last said that it does not hear.
    unheard: Vec<ServerId>,
}

impl RelayRoutes {
    pub fn new(me: ServerId) -> Self {
        Self { me, peers: BTreeMap::new(), unheard: Vec::new(), relays: BTreeMap::new() }
    }

    pub fn unheard(&self) -> &[ServerId] {
        &self.unheard
    }

    /// The server through which to send to `to`, unless that is best done directly.
    pub fn relay_for(&self, to: ServerId) -> Option<ServerId> {
        self.relays.get(&to).copied()
    }

    /// For each server that is reached only through another, that other.
    pub fn relays(&self) -> &BTreeMap<ServerId, ServerId> {
        &self.relays
    }

    /// The servers that are reached only through another.
    pub fn indirect(&self) -> impl Iterator<Item = ServerId> {
        self.relays.keys().copied()
    }

    pub fn hear(&mut self, from: ServerId, unheard: &[ServerId], is_direct: bool, now: Moment) {
        let until = now + silence(self.peers.len());
        let Some(peer) = self.peers.get_mut(&from) else { return };
        peer.known_until = until;
        unheard.clone_into(&mut peer.unheard);
        if is_direct {
            peer.direct_until = until;
        }
    }

    /// Chooses the relays again, and says whether they have changed.
    pub fn revise(&mut self, servers: impl Iterator<Item = ServerId>, now: Moment) -> bool {
        let direct_until = now + silence(self.peers.len());
        let mut earlier = std::mem::take(&mut self.peers);
        for server in servers.filter(|&server| server != self.me) {
            // A server that is new here is given time to be heard.
            let new = || PeerRoute { direct_until, ..PeerRoute::default() };
            self.peers.insert(server, earlier.remove(&server).unwrap_or_else(new));
        }
        let silent = self.peers.iter().filter(|(_, peer)| now >= peer.direct_until);
        self.unheard = silent.map(|(&server, _)| server).collect();

        let is_known = |server| self.peers.get(&server).filter(|peer| now < peer.known_until);
        let is_deaf_to = |server, other| match is_known(server) {
            Some(peer) => peer.unheard.contains(&other),
            None => server == self.me && self.unheard.contains(&other),
        };
        let are_linked = |a, b| !is_deaf_to(a, b) && !is_deaf_to(b, a);
        let relay_for = |to| {
            let known = self.peers.keys().copied().filter(|&relay| is_known(relay).is_some());
            let mut fit =
                known.filter(|&relay| are_linked(self.me, relay) && are_linked(relay, to));
            fit.next().map(|relay| (to, relay))
        };
        let broken = self.peers.keys().copied().filter(|&to| !are_linked(self.me, to));
        let relays = broken.filter_map(relay_for).collect();
        std::mem::replace(&mut self.relays, relays) != self.relays
    }
}
