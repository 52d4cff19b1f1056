//! The sending end of one connection to a peer, and its bounded queue.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use bytes::{Buf, BytesMut};
use socket2::SockRef;

use super::{Socket, frame};
use crate::refusals;
use crate::transport::Transport;

/// Beyond this, messages are dropped. The protocols above repeat what matters.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// A buffer larger than this is given back once it is empty.
const KEPT_BUFFER_BYTES: usize = 64 << 10;
const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// Shorter than the kernel's second try, so that a healed network is noticed sooner than by it.
const DIAL_TIMEOUT: Duration = Duration::from_millis(800);
/// Left alone, TCP backs off for minutes across a cut, and stays silent long after it has healed.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(1500);

enum State {
    Closed { dial_at: Instant },
    Dialing,
    Open(Socket),
}

pub struct Link {
    state: State,
    queue: BytesMut,
}

impl Link {
    pub fn new() -> Self {
        Self { state: State::Closed { dial_at: Instant::now() }, queue: BytesMut::new() }
    }

    /// Queues a message or drops it. Returns whether the caller must now [`dial`].
    pub fn push(&mut self, message: &[u8]) -> bool {
        let must_dial = match self.state {
            State::Closed { dial_at } if Instant::now() < dial_at => return false,
            State::Closed { .. } => true,
            State::Dialing | State::Open(_) => false,
        };
        if must_dial {
            self.state = State::Dialing;
            self.queue.extend_from_slice(&frame::GREETING);
        }
        if self.queue.len() < MAX_QUEUED_BYTES {
            frame::encode(message, &mut self.queue);
        }
        must_dial
    }

    pub fn open(&mut self, stream: Socket) {
        self.state = State::Open(stream);
    }

    pub fn close(&mut self) {
        self.state = State::Closed { dial_at: Instant::now() + REDIAL_AFTER };
        self.queue = BytesMut::new();
    }

    /// Writes as much as the socket takes.
    pub fn flush(&mut self) {
        let State::Open(stream) = &mut self.state else { return };
        let was_large = self.queue.capacity() > KEPT_BUFFER_BYTES;
        while !self.queue.is_empty() {
            match stream.write(&self.queue) {
                Ok(written) => self.queue.advance(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => return self.close(),
            }
        }
        if stream.flush().is_err_and(|error| error.kind() != ErrorKind::WouldBlock) {
            self.close();
        } else if was_large {
            self.queue = BytesMut::new();
        }
    }

    /// A peer sends no data on a connection that it accepted, so a read finds only how it ended.
    pub fn has_ended(&mut self) -> bool {
        let State::Open(stream) = &mut self.state else { return true };
        match stream.read(&mut [0]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return false,
            Err(error) => report_if_refused(stream.tcp.peer_addr().ok(), &error),
            Ok(_) => {}
        }
        true
    }
}

/// Resolves and connects. It blocks, so it needs a thread of its own.
pub fn dial(endpoint: &str, transport: &Transport) -> io::Result<Socket> {
    let mut addresses = endpoint.to_socket_addrs()?;
    let mut stream = addresses
        .find_map(|address| std::net::TcpStream::connect_timeout(&address, DIAL_TIMEOUT).ok())
        .ok_or(ErrorKind::NotConnected)?;
    // Dialling a local port that nobody listens on can connect a socket to itself, which would
    // keep the port from the server that is about to come back.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(ErrorKind::NotConnected.into());
    }
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(DIAL_TIMEOUT))?;
    let peer = stream.peer_addr().ok();
    let tls = transport.protect_blocking(&mut stream);
    let tls = tls.inspect_err(|error| report_if_refused(peer, error))?;
    stream.set_nonblocking(true)?;
    SockRef::from(&stream).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    Ok(Socket::new(stream, tls.map(Into::into)))
}

/// A peer that is down is reported elsewhere. One that disagrees about certificates is not.
fn report_if_refused(peer: Option<SocketAddr>, error: &io::Error) {
    if error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>()) {
        refusals::report(peer, error);
    }
}
