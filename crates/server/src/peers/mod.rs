//! The control thread's connections to other servers.
//!
//! Each carries messages one way. Blobs have a connection of their own, so that a heartbeat never
//! queues behind one. All that a turn sends to a peer goes out in one write.

pub mod frame;
mod link;
mod socket;

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use bytes::Bytes;
use mio::event::Event as Readiness;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};
use trellis_cluster::Endpoint;
use trellis_node::{Channel, Input};

use self::frame::Decoder;
pub use self::frame::PEER_PREFIX;
use self::link::Link;
pub use self::socket::Socket;
use crate::inbox::{Event, Inbox, WAKE_TOKEN};
use crate::transport::Transport;
use crate::{Handle, refusals};

const READ_BYTES: usize = 256 << 10;
/// Two for each server of the largest cluster, and room for those that are dying.
const MAX_CONNECTIONS: usize = 4096;
/// How long an incoming connection may be idle before the kernel asks whether its peer is there.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(30);

pub struct Peers {
    registry: Registry,
    inbox: Inbox,
    transport: Transport,
    last_token: usize,
    tokens: HashMap<(Endpoint, Channel), Token>,
    outgoing: HashMap<Token, Link>,
    unflushed: Vec<Token>,
    incoming: HashMap<Token, (Socket, Decoder)>,
    buffer: Vec<u8>,
}

impl Peers {
    pub fn new(registry: Registry, handle: &Handle) -> Self {
        Self {
            registry,
            inbox: handle.inbox().clone(),
            transport: handle.transport().clone(),
            last_token: WAKE_TOKEN.0,
            tokens: HashMap::new(),
            outgoing: HashMap::new(),
            unflushed: Vec::new(),
            incoming: HashMap::new(),
            buffer: vec![0; READ_BYTES],
        }
    }

    /// Queues a message for the next [`Self::flush`]. It may be lost.
    pub fn send(&mut self, to: Endpoint, channel: Channel, message: &[u8]) {
        let token = match self.tokens.get(&(to.clone(), channel)) {
            Some(&token) => token,
            None if self.tokens.len() >= MAX_CONNECTIONS => return,
            None => {
                let token = self.new_token();
                self.tokens.insert((to.clone(), channel), token);
                token
            }
        };
        let link = self.outgoing.entry(token).or_insert_with(Link::new);
        if link.push(message) {
            let (inbox, transport) = (self.inbox.clone(), self.transport.clone());
            let dial = move || inbox.push(Event::Dialed(token, link::dial(&to, &transport)));
            if std::thread::Builder::new().name("dial".into()).spawn(dial).is_err() {
                link.close();
            }
        }
        self.unflushed.push(token);
    }

    pub fn flush(&mut self) {
        for token in self.unflushed.drain(..) {
            self.outgoing.entry(token).and_modify(Link::flush);
        }
    }

    pub fn handle_dialed(&mut self, token: Token, stream: io::Result<Socket>) {
        let Some(link) = self.outgoing.get_mut(&token) else { return };
        let registered = stream.and_then(|mut stream| {
            let interest = Interest::READABLE | Interest::WRITABLE;
            self.registry.register(&mut stream.tcp, token, interest).map(|()| stream)
        });
        match registered {
            Ok(stream) => link.open(stream),
            Err(_) => self.close(token),
        }
    }

    /// Closes a link that the peer has closed or refused, and tells the node.
    fn close(&mut self, token: Token) {
        self.outgoing.entry(token).and_modify(Link::close);
        let link = self.tokens.iter().find(|(_, of)| **of == token);
        if let Some(((endpoint, Channel::Control), _)) = link {
            self.inbox.push(Event::Input(Input::Disconnected(endpoint.clone())));
        }
    }

    pub fn accept(&mut self, mut stream: Socket) {
        // TLS may already hold the first messages. Being writable gives the event that reads them.
        let (token, interest) = (self.new_token(), Interest::READABLE | Interest::WRITABLE);
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_AFTER);
        if self.incoming.len() < MAX_CONNECTIONS
            && SockRef::from(&stream.tcp).set_tcp_keepalive(&keepalive).is_ok()
            && self.registry.register(&mut stream.tcp, token, interest).is_ok()
        {
            self.incoming.insert(token, (stream, Decoder::default()));
        }
    }

    pub fn handle_ready(&mut self, ready: &Readiness, mut deliver: impl FnMut(Bytes)) {
        let token = ready.token();
        if let Some(link) = self.outgoing.get_mut(&token) {
            let has_ended = ready.is_error() || ready.is_readable() && link.has_ended();
            if has_ended { self.close(token) } else { link.flush() }
        } else if let Some((stream, decoder)) = self.incoming.get_mut(&token) {
            // Nothing flows back to carry acknowledgements, so the kernel would spend a packet on
            // each message. This makes it wait for a second, but lapses whenever none comes.
            let _ = SockRef::from(&stream.tcp).set_tcp_quickack(false);
            let is_open = loop {
                match stream.read(&mut self.buffer) {
                    Ok(0) => break false,
                    Ok(len) => {
                        if let Err(violation) = decoder.feed(&self.buffer[..len], &mut deliver) {
                            refusals::report(stream.tcp.peer_addr().ok(), violation);
                            break false;
                        }
                        // A short read has emptied the socket, and saves the call that would say so.
                        if len < READ_BYTES
                            && stream.short_read_empties()
                            && !ready.is_read_closed()
                        {
                            break true;
                        }
                    }
                    Err(error) if error.kind() == ErrorKind::Interrupted => {}
                    Err(error) => break error.kind() == ErrorKind::WouldBlock,
                }
            };
            if !is_open {
                self.incoming.remove(&token);
            }
        }
    }

    fn new_token(&mut self) -> Token {
        self.last_token += 1;
        Token(self.last_token)
    }
}
