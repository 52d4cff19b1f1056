//! One connection to a peer, whichever end dialled it, and its bounded queue.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use mio::event::Event as Readiness;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};

use super::Socket;
use super::frame::{self, Decoder};
use crate::refusals;
use crate::transport::Transport;

/// Beyond this, messages are dropped. The protocols above repeat what matters.
const MAX_QUEUED_BYTES: usize = 4 << 20;
/// A buffer larger than this is given back once it is empty.
const KEPT_BUFFER_BYTES: usize = 64 << 10;
/// Shorter than the kernel's second try, so that a healed network is noticed sooner than by it.
const DIAL_TIMEOUT: Duration = Duration::from_millis(800);
/// Left alone, TCP backs off for minutes across a cut, and stays silent long after it has healed.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a connection may be idle before the kernel asks whether its peer is there.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(30);

/// Names a process. Unlike an address, it cannot be claimed by two that were set up alike.
pub type Nonce = u64;

pub struct PeerLink {
    /// Absent while it is being dialled.
    socket: Option<Socket>,
    queue: BytesMut,
    decoder: Decoder,
    /// The other end's first frame, once that has come.
    introduction: Option<Option<Nonce>>,
}

impl PeerLink {
    /// Its first frame shows `nonce`, or is empty.
    pub fn new(nonce: Option<Nonce>) -> Self {
        let mut queue = BytesMut::from(&frame::GREETING[..]);
        frame::encode(nonce.map(Nonce::to_le_bytes).as_slice().as_flattened(), &mut queue);
        Self { socket: None, queue, decoder: Decoder::default(), introduction: None }
    }

    /// The nonce that the other end has shown.
    pub fn peer(&self) -> Option<Nonce> {
        self.introduction?
    }

    /// Queues a message, or drops it.
    pub fn push(&mut self, message: &[u8]) {
        if self.queue.len() < MAX_QUEUED_BYTES {
            frame::encode(message, &mut self.queue);
        }
    }

    pub fn open(&mut self, mut socket: Socket, poll: &Registry, token: Token) -> io::Result<()> {
        let options = SockRef::from(&socket.tcp);
        options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
        poll.register(&mut socket.tcp, token, Interest::READABLE | Interest::WRITABLE)?;
        self.socket = Some(socket);
        Ok(())
    }

    /// Writes as much as the socket takes. Returns whether the connection is still good.
    pub fn flush(&mut self) -> bool {
        let Some(socket) = &mut self.socket else { return true };
        let was_large = self.queue.capacity() > KEPT_BUFFER_BYTES;
        while !self.queue.is_empty() {
            match socket.write(&self.queue) {
                Ok(written) => self.queue.advance(written),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return error.kind() == ErrorKind::WouldBlock,
            }
        }
        if was_large {
            self.queue = BytesMut::new();
        }
        !socket.flush().is_err_and(|error| error.kind() != ErrorKind::WouldBlock)
    }

    /// Delivers what has arrived. Returns whether the connection is still good.
    ///
    /// It reads on any event, because TLS may hold the first messages before the socket is polled.
    pub fn read(
        &mut self,
        ready: &Readiness,
        buffer: &mut [u8],
        mut deliver: impl FnMut(Bytes),
    ) -> bool {
        let Some(socket) = &mut self.socket else { return true };
        let mut take = |frame: Bytes| match self.introduction {
            Some(_) => deliver(frame),
            None => self.introduction = Some(frame[..].try_into().ok().map(Nonce::from_le_bytes)),
        };
        loop {
            match socket.read(buffer) {
                Ok(0) => return false,
                Ok(len) => {
                    if let Err(violation) = self.decoder.feed(&buffer[..len], &mut take) {
                        refusals::report(socket.tcp.peer_addr().ok(), violation);
                        return false;
                    }
                    // A short read has emptied the socket, and saves the call that would say so.
                    let is_emptied = len < buffer.len() && socket.short_read_empties();
                    if is_emptied && !ready.is_read_closed() {
                        return true;
                    }
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return true,
                Err(error) => {
                    report_if_refused(socket.tcp.peer_addr().ok(), &error);
                    return false;
                }
            }
        }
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
    Ok(Socket::new(stream, tls.map(Into::into)))
}

/// A peer that is down is reported elsewhere. One that disagrees about certificates is not.
fn report_if_refused(peer: Option<SocketAddr>, error: &io::Error) {
    if error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>()) {
        refusals::report(peer, error);
    }
}
