//! One connection to a peer, whichever end dialled it.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use mio::event::Event as Readiness;
use mio::{Interest, Registry, Token};
use socket2::{SockRef, TcpKeepalive};

use super::Socket;
use super::frame::{self, Decoder};
use super::queue::SendQueue;
use crate::net::refusals;
use crate::net::transport::Transport;

/// `TCP_NOTSENT_LOWAT`: how much the kernel may hold that it has yet to send. By default it holds
/// megabytes, which no heartbeat could overtake.
const UNSENT_BYTES: u32 = 128 << 10;
/// Shorter than the second after which the kernel first retransmits a SYN, so that redialling
/// notices a healed network sooner than the kernel would.
const DIAL_TIMEOUT: Duration = Duration::from_millis(800);
/// `TCP_USER_TIMEOUT`: a connection is closed if data stays unacknowledged for this long. Otherwise
/// TCP backs off for minutes while the network is cut, and stays silent long after it has healed.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long a connection may be idle before the kernel asks whether its peer is there.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(30);

/// A random number that identifies a server's process. Unlike an address, it differs even between
/// two processes with the same configuration.
pub type Nonce = u64;

pub struct PeerLink {
    /// `None` while the connection is being dialled.
    socket: Option<Socket>,
    pub queue: SendQueue,
    pub began: Instant,
    /// Whether its address has been written to since the link was last due for a check.
    pub is_used: bool,
    /// The other end has closed or refused the connection, which a broken network does not do.
    pub has_hung_up: bool,
    decoder: Decoder,
    /// `None` until the other end's first frame has arrived, and then the nonce in that frame, if
    /// it had one.
    introduction: Option<Option<Nonce>>,
}

impl PeerLink {
    /// A link with the greeting and the first frame already queued. That frame holds `nonce`, or is
    /// empty if there is none.
    pub fn new(nonce: Option<Nonce>) -> Self {
        let mut queue = BytesMut::from(&frame::GREETING[..]);
        frame::encode(nonce.map(Nonce::to_le_bytes).as_slice().as_flattened(), &mut queue);
        Self {
            socket: None,
            queue: SendQueue::new(queue),
            began: Instant::now(),
            is_used: false,
            has_hung_up: false,
            decoder: Decoder::default(),
            introduction: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.socket.is_some()
    }

    /// The nonce that the other end has sent.
    pub fn peer(&self) -> Option<Nonce> {
        self.introduction?
    }

    pub fn open(&mut self, mut socket: Socket, poll: &Registry, token: Token) -> io::Result<()> {
        let options = SockRef::from(&socket.tcp);
        options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        options.set_tcp_notsent_lowat(UNSENT_BYTES)?;
        options.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE_AFTER))?;
        poll.register(&mut socket.tcp, token, Interest::READABLE | Interest::WRITABLE)?;
        self.socket = Some(socket);
        Ok(())
    }

    /// Writes as much as the socket takes. Returns whether the connection is still good.
    pub fn flush(&mut self) -> bool {
        let Some(socket) = &mut self.socket else { return true };
        while let bytes @ [_, ..] = self.queue.front(Instant::now) {
            match socket.write(bytes) {
                Ok(written) => self.queue.advance(written),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return self.survives(&error),
            }
        }
        socket.flush().err().is_none_or(|error| self.survives(&error))
    }

    /// Notes an error of the connection or its dial. Returns whether the connection is still good.
    pub fn survives(&mut self, error: &io::Error) -> bool {
        use ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset, UnexpectedEof};
        self.has_hung_up |= matches!(
            error.kind(),
            BrokenPipe | ConnectionRefused | ConnectionReset | UnexpectedEof
        );
        error.kind() == ErrorKind::WouldBlock
    }

    /// Delivers what has arrived. Returns whether the connection is still good.
    ///
    /// It reads on any readiness event, because the TLS session may have buffered the first
    /// messages before the socket was registered for polling.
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
                Ok(0) => return self.survives(&ErrorKind::UnexpectedEof.into()),
                Ok(len) => {
                    if let Err(violation) =
                        self.decoder.feed(&buffer[..len], Instant::now, &mut take)
                    {
                        refusals::report(socket.tcp.peer_addr().ok(), violation);
                        return false;
                    }
                    // A short read shows that the socket is empty, which saves a further read that
                    // would only return `WouldBlock`.
                    let is_emptied = len < buffer.len() && socket.short_read_empties();
                    if is_emptied && !ready.is_read_closed() {
                        return true;
                    }
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return true,
                Err(error) => {
                    report_if_refused(socket.tcp.peer_addr().ok(), &error);
                    return self.survives(&error);
                }
            }
        }
    }
}

/// Resolves and connects. It blocks, so it needs a thread of its own.
pub fn dial(endpoint: &str, transport: &Transport) -> io::Result<Socket> {
    let mut stream = Err(io::Error::from(ErrorKind::NotConnected));
    for address in endpoint.to_socket_addrs()? {
        stream = stream.or_else(|_| std::net::TcpStream::connect_timeout(&address, DIAL_TIMEOUT));
    }
    let mut stream = stream?;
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
    Ok(Socket::new(stream, tls.map(Into::into), transport))
}

/// Reports TLS errors, such as a rejected certificate. Other errors mean that the peer is down,
/// which is reported elsewhere.
fn report_if_refused(peer: Option<SocketAddr>, error: &io::Error) {
    if error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>()) {
        refusals::report(peer, error);
    }
}
