//! Finds connections that no longer lead where their address does.
//!
//! A name may have been resolved from a stale record, or a proxy may have been pointed elsewhere.
//! The connection then stays healthy, but the wrong process is at its end. So while the node is not
//! known to be heard at an address that it writes to, that address is dialled afresh every second. If
//! another process answers, the old connections are closed. A check never disturbs one that is right.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use mio::Token;
use trellis_cluster::Endpoint;
use trellis_node::Channel;

use super::link::{Nonce, PeerLink};
use super::{DialState, PeerConnections};

/// A check that has had no answer for this long is given up.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Checks {
    /// The addresses at which the node is known to be heard.
    reached: BTreeSet<Endpoint>,
    /// The connection of each check that is under way, and when it began.
    pending: BTreeMap<Endpoint, (Token, Instant)>,
}

impl PeerConnections {
    pub fn set_reached(&mut self, reached: BTreeSet<Endpoint>) {
        self.checks.reached = reached;
    }

    /// Ends the checks that have been answered, and begins new ones.
    pub fn check_routes(&mut self, now: Instant) {
        for (address, (check, began)) in std::mem::take(&mut self.checks.pending) {
            match self.links.get(&check).map(PeerLink::peer) {
                Some(None) if now < began + ANSWER_WITHIN => {
                    self.checks.pending.insert(address, (check, began));
                    continue;
                }
                Some(Some(peer)) if !self.checks.reached.contains(&address) => {
                    for channel in [Channel::Control, Channel::Bulk] {
                        self.close_unless_to(&address, channel, peer, began);
                    }
                }
                _ => {}
            }
            self.close(check);
        }
        for address in self.checks.reached.clone() {
            // Heartbeats show only where the control connection leads.
            let control = self.own_link(&address, Channel::Control);
            if let Some(peer) = control.and_then(|token| self.links[&token].peer()) {
                self.close_unless_to(&address, Channel::Bulk, peer, now);
            }
        }
        for address in Vec::from_iter(self.routes.keys().map(|(address, _)| address.clone())) {
            let own = self.own_link(&address, Channel::Control);
            let own = own.and_then(|token| self.links.get_mut(&token));
            if own.is_some_and(|own| own.is_open() && std::mem::take(&mut own.is_used))
                && !self.checks.reached.contains(&address)
                && !self.checks.pending.contains_key(&address)
                && let Some(check) = self.dial(&address, None)
            {
                self.checks.pending.insert(address, (check, now));
            }
        }
    }

    fn own_link(&self, address: &Endpoint, channel: Channel) -> Option<Token> {
        match self.routes.get(&(address.clone(), channel))? {
            DialState::Linked(token) => Some(*token),
            DialState::Closed { .. } => None,
        }
    }

    /// Closes the connection to an address if another process than `peer` has answered it, or if none
    /// had answered it in time by `at`.
    fn close_unless_to(&mut self, address: &Endpoint, channel: Channel, peer: Nonce, at: Instant) {
        let Some(token) = self.own_link(address, channel) else { return };
        let link = &self.links[&token];
        if link.peer().map_or(link.began + ANSWER_WITHIN <= at, |other| other != peer) {
            tracing::info!("a connection to {address} leads elsewhere, and is dialled again");
            self.close(token);
        }
    }
}
