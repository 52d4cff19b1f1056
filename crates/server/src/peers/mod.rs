//! The control thread's connections to other servers.
//!
//! A server dials every peer that it writes to, and so learns the nonce of the process that is
//! really at that address. Once two servers have dialled each other, both write to the connection
//! that the one with the lower nonce dialled, so that TCP's acknowledgements are piggybacked on
//! messages. Blobs have connections of their own, so that a heartbeat never queues behind a blob.
//! All that a turn sends to a peer goes out in one write.

mod checks;
pub mod frame;
mod link;
mod queue;
mod socket;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::event::Event as Readiness;
use mio::{Registry, Token};
use rustc_hash::FxHashMap;
use trellis_cluster::Endpoint;
use trellis_node::{Channel, Input};

pub use self::frame::PEER_PREFIX;
use self::link::{Nonce, PeerLink};
pub use self::socket::Socket;
use crate::control::inbox::{ControlInbox, InboxEvent, WAKE_TOKEN};
use crate::net::refusals;
use crate::net::transport::Transport;

const READ_BYTES: usize = 256 << 10;
/// The limit on dialled connections, and separately on accepted ones. It allows two for each server
/// of the largest cluster, with room for connections that are closing.
const MAX_CONNECTIONS: usize = 4096;
/// An accepted connection is closed after this much silence, unless it is known to be a peer's.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(30);
const REDIAL_AFTER: Duration = Duration::from_millis(100);

/// The state of this server's connection to an address that it has dialled.
enum DialState {
    Linked(Token),
    Closed { dial_at: Instant },
}

/// When an accepted connection last brought a message, or else when it was accepted. The order is
/// that of eviction: connections that have never brought a message come first, and then those that
/// have been silent longest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Silence {
    has_spoken: bool,
    since: Instant,
}

pub struct PeerConnections {
    registry: Registry,
    inbox: ControlInbox,
    transport: Transport,
    nonce: Nonce,
    last_token: usize,
    links: FxHashMap<Token, PeerLink>,
    routes: FxHashMap<(Endpoint, Channel), DialState>,
    accepted: BTreeMap<Token, Silence>,
    /// The limit on accepted connections. Without TLS anyone can connect as a peer, so they get at
    /// most a quarter of the descriptors.
    max_accepted: usize,
    /// For each peer with a lower nonce, the latest connection that it dialled. This server writes
    /// to that connection instead of its own.
    shared: FxHashMap<Nonce, Token>,
    checks: checks::Checks,
    unflushed: BTreeSet<Token>,
    buffer: Vec<u8>,
}

impl PeerConnections {
    /// `nonce` must be random.
    pub fn new(
        registry: Registry,
        inbox: ControlInbox,
        transport: Transport,
        nonce: Nonce,
    ) -> Self {
        Self {
            registry,
            inbox,
            transport,
            nonce,
            last_token: WAKE_TOKEN.0,
            links: FxHashMap::default(),
            routes: FxHashMap::default(),
            accepted: BTreeMap::new(),
            max_accepted: (crate::descriptors() / 4).min(MAX_CONNECTIONS as u64) as usize,
            shared: FxHashMap::default(),
            checks: checks::Checks::default(),
            unflushed: BTreeSet::new(),
            buffer: vec![0; READ_BYTES],
        }
    }

    /// Queues a message for the next [`Self::flush`]. Delivery is not guaranteed.
    pub fn send(&mut self, to: Endpoint, channel: Channel, message: Bytes, is_urgent: bool) {
        let Some(own) = self.route(to, channel) else { return };
        let link = self.links.get_mut(&own).expect("a closed link is forgotten");
        link.is_used = true;
        let peer = link.peer().filter(|_| channel == Channel::Control);
        let token = *peer.and_then(|peer| self.shared.get(&peer)).unwrap_or(&own);
        self.links
            .get_mut(&token)
            .expect("a closed link is forgotten")
            .queue
            .push(message, is_urgent);
        self.unflushed.insert(token);
    }

    pub fn flush(&mut self) {
        while let Some(token) = self.unflushed.pop_first() {
            if self.links.get_mut(&token).is_some_and(|link| !link.flush()) {
                self.close(token);
            }
        }
    }

    /// This server's own link to an address. If there is none it dials one, unless the last link
    /// closed too recently.
    fn route(&mut self, to: Endpoint, channel: Channel) -> Option<Token> {
        match self.routes.get(&(to.clone(), channel)) {
            Some(&DialState::Linked(token)) => return Some(token),
            Some(&DialState::Closed { dial_at }) if Instant::now() < dial_at => return None,
            None if self.routes.len() >= MAX_CONNECTIONS => return None,
            Some(DialState::Closed { .. }) | None => {}
        }
        let token = self.dial(&to, (channel == Channel::Control).then_some(self.nonce))?;
        self.routes.insert((to, channel), DialState::Linked(token));
        Some(token)
    }

    /// Begins a link. The peer may write to it only if it is given this server's `nonce`.
    fn dial(&mut self, to: &Endpoint, nonce: Option<Nonce>) -> Option<Token> {
        let token = self.new_token();
        let (inbox, transport, address) = (self.inbox.clone(), self.transport.clone(), to.clone());
        let dial = move || inbox.push(InboxEvent::Dialed(token, link::dial(&address, &transport)));
        std::thread::Builder::new().name("dial".into()).spawn(dial).ok()?;
        self.links.insert(token, PeerLink::new(nonce));
        Some(token)
    }

    pub fn handle_dialed(&mut self, token: Token, socket: io::Result<Socket>) {
        let Some(link) = self.links.get_mut(&token) else { return };
        if let Err(error) = socket.and_then(|socket| link.open(socket, &self.registry, token)) {
            link.survives(&error);
            self.close(token);
        }
    }

    /// Takes an incoming connection. At the limit, it first closes the quietest of the
    /// [`Self::strangers`].
    pub fn accept(&mut self, socket: Socket) {
        if self.accepted.len() >= self.max_accepted {
            let quietest = self.strangers().min_by_key(|&(_, silence)| silence);
            let Some((token, _)) = quietest else { return };
            refusals::report(None, "too many connections claim to be from servers");
            self.close(token);
        }
        let token = self.new_token();
        let mut link = PeerLink::new(Some(self.nonce));
        if link.open(socket, &self.registry, token).is_ok() {
            self.accepted.insert(token, Silence { has_spoken: false, since: Instant::now() });
            self.links.insert(token, link);
        }
    }

    /// Closes the [`Self::strangers`] that have been silent for too long. That does no harm to a
    /// real peer that only sends blobs or asks to join, because it dials again for its next
    /// message.
    pub fn close_silent_strangers(&mut self, now: Instant) {
        let silent = self.strangers().filter(|(_, silence)| silence.since + STRANGER_TIMEOUT < now);
        for (token, _) in silent.collect::<Vec<_>>() {
            self.close(token);
        }
    }

    /// The accepted connections that are not known to be from a peer, because their nonce is not
    /// that of any server that this one has dialled. A known peer's connection may rightly be
    /// silent, since two servers use only one of their two connections.
    fn strangers(&self) -> impl Iterator<Item = (Token, Silence)> {
        let dialled = self.links.iter().filter(|(token, _)| !self.accepted.contains_key(token));
        let known: BTreeSet<Nonce> = dialled.filter_map(|(_, link)| link.peer()).collect();
        let accepted = self.accepted.iter().map(|(&token, &silence)| (token, silence));
        accepted.filter(move |(token, _)| {
            self.links[token].peer().is_none_or(|nonce| !known.contains(&nonce))
        })
    }

    pub fn handle_ready(&mut self, ready: &Readiness, mut deliver: impl FnMut(Bytes)) {
        let token = ready.token();
        let Some(link) = self.links.get_mut(&token) else { return };
        let mut silence = self.accepted.get_mut(&token);
        let deliver = |message| {
            if let Some(silence) = silence.take() {
                *silence = Silence { has_spoken: true, since: Instant::now() };
            }
            deliver(message);
        };
        let was_known = link.peer().is_some();
        if !link.read(ready, &mut self.buffer, deliver) || ready.is_error() || !link.flush() {
            self.close(token);
        } else if let Some(peer) = link.peer().filter(|&peer| !was_known && peer < self.nonce)
            && self.accepted.contains_key(&token)
        {
            self.shared.insert(peer, token);
        }
    }

    /// Forgets a link that has ended or was refused. If it was this server's own, tells the node.
    fn close(&mut self, token: Token) {
        let has_hung_up = self.links.remove(&token).is_some_and(|link| link.has_hung_up);
        self.accepted.remove(&token);
        self.shared.retain(|_, shared| *shared != token);
        for ((endpoint, channel), route) in &mut self.routes {
            if matches!(route, DialState::Linked(own) if *own == token) {
                *route = DialState::Closed { dial_at: Instant::now() + REDIAL_AFTER };
                if *channel == Channel::Control {
                    let endpoint = endpoint.clone();
                    self.inbox.input(Input::Disconnected { endpoint, has_hung_up });
                }
            }
        }
    }

    fn new_token(&mut self) -> Token {
        self.last_token += 1;
        Token(self.last_token)
    }
}

#[cfg(test)]
mod tests;
