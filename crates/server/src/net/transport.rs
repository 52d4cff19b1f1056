//! Connections, in the clear or under TLS, and how far the other end is trusted.
//!
//! Every connection to or from this server gets its TLS here, so that none can be left unprotected.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::server::Acceptor;
use rustls::{ClientConnection, CommonState};
use socket2::SockRef;
use tokio::io::AsyncBufReadExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tonic::transport::Endpoint;
use trellis_security::{Certificate, Identity, PublicKey};

use super::age;
use super::probes::ProbePort;
use crate::gateway::connections::{ConnectionPermit, Stage};

/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;
/// Where the client's random bytes are in the first message of TLS.
const HELLO_RANDOM: Range<usize> = 11..43;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// The client's random bytes, if they have arrived and its first record holds all of them.
fn hello_random(first: &[u8]) -> Option<&[u8]> {
    let [_, _, _, high, low, ..] = *first else { return None };
    let record_end = 5 + usize::from(u16::from_be_bytes([high, low]));
    first.get(HELLO_RANDOM).filter(|_| record_end >= HELLO_RANDOM.end)
}

/// Whether the first record is known to be long enough for the whole hello.
fn is_one_record(first: &[u8]) -> bool {
    let [_, _, _, high, low, _, a, b, c, ..] = *first else { return false };
    u32::from_be_bytes([0, 0, high, low]) >= 4 + u32::from_be_bytes([0, a, b, c])
}

pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// How far a caller is trusted. Each level may do all that the levels before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trust {
    /// The caller uses plain text, although this server has TLS.
    Exposed,
    Anonymous,
    Reader,
    Writer,
    /// It may also delete collections, and change the cluster.
    Admin,
    /// A server of this cluster. Without TLS, anyone is taken for one.
    Peer,
}

pub struct Accepted {
    pub stream: Stream,
    pub trust: Trust,
    /// The first byte of the stream, after decryption if there is TLS. It has been peeked at, and
    /// not consumed.
    pub first_byte: u8,
}

#[derive(Clone)]
pub struct Transport {
    identity: Option<Arc<Identity>>,
    /// For the key of each server that has had a connection, or has been revoked.
    revocations: Arc<Mutex<BTreeMap<PublicKey, CancellationToken>>>,
    next_revocation: Arc<Mutex<CancellationToken>>,
    probe_ports: Arc<[Arc<ProbePort>]>,
}

impl Transport {
    pub fn new(identity: Option<Identity>) -> Self {
        Self {
            identity: identity.map(Arc::new),
            revocations: Arc::default(),
            next_revocation: Arc::default(),
            probe_ports: Arc::default(),
        }
    }

    /// Opens the UDP port for so many drivers, if it can. A server works without it.
    pub fn with_udp(self, address: SocketAddr, drivers: usize) -> Self {
        let warn = |error: &_| tracing::warn!(%error, "no UDP port, so searches take more CPU");
        let ports = ProbePort::bind_all(address, drivers).inspect_err(warn).unwrap_or_default();
        Self { probe_ports: ports.into(), ..self }
    }

    pub fn probe_port(&self, driver: u16) -> Option<&Arc<ProbePort>> {
        self.probe_ports.get(usize::from(driver))
    }

    pub fn certificate(&self) -> Option<Arc<[u8]>> {
        self.identity.as_ref().map(|identity| identity.certificate.clone())
    }

    /// Stops trusting a server's key, also on the connections that it has open. Returns whether that is news.
    pub fn revoke(&self, key: &PublicKey) -> bool {
        let revocation = self.revocation_of(key);
        let identity = self.identity.as_ref().filter(|_| !revocation.is_cancelled());
        let Some(identity) = identity else { return false };
        identity.revoke(key);
        revocation.cancel();
        std::mem::take(&mut *self.next_revocation.lock()).cancel();
        true
    }

    /// Revokes what `revoked.pem` lists now, blocking. Returns how many keys that adds.
    pub fn revoke_listed(&self) -> anyhow::Result<usize> {
        let Some(identity) = &self.identity else { return Ok(0) };
        Ok(identity.listed_as_revoked()?.iter().filter(|key| self.revoke(key)).count())
    }

    /// For a connection with another server: what is cancelled when it must end.
    pub fn revocation(&self, stream: &Stream) -> CancellationToken {
        let Either::Right(tls) = stream else { return CancellationToken::new() };
        self.revocation_of_session(tls.get_ref().1)
    }

    pub fn revocation_of_session(&self, session: &CommonState) -> CancellationToken {
        let shown = session.peer_certificates().and_then(<[_]>::first);
        let peer = shown.and_then(|der| Certificate::parse(der));
        // A child has its own lock, so the threads that poll it do not contend.
        peer.map(|peer| self.revocation_of(peer.key()).child_token()).unwrap_or_default()
    }

    /// What the next revocation cancels. It is for a gRPC channel, which does not tell its peer's key.
    pub fn next_revocation(&self) -> CancellationToken {
        self.next_revocation.lock().clone()
    }

    fn revocation_of(&self, key: &PublicKey) -> CancellationToken {
        self.revocations.lock().entry(key.clone()).or_default().clone()
    }

    /// The Unix time at which this server's certificate expires, if it has one.
    pub fn expires_at_s(&self) -> Option<u64> {
        self.identity.as_ref().map(|identity| identity.expires_at_s)
    }

    /// The URL of the server at `endpoint`.
    pub fn url(&self, endpoint: &str) -> String {
        format!("{}://{endpoint}", if self.identity.is_some() { "https" } else { "http" })
    }

    /// Completes the TLS handshake, if any, and waits for the caller's first byte. Returns `None`
    /// if the caller disconnects first.
    pub async fn accept(
        &self,
        socket: TcpStream,
        permit: &ConnectionPermit,
    ) -> io::Result<Option<Accepted>> {
        socket.set_nodelay(true)?;
        // Under TLS, no request is sent before the handshake has been answered.
        if let Some(age) = self.identity.is_none().then(|| age::of_early_bytes(&socket)).flatten() {
            permit.connection.note_early_bytes(age);
        }
        let mut first = [0; HELLO_RANDOM.end];
        let Ok(peeked @ 1..) = socket.peek(&mut first).await else { return Ok(None) };
        let (stream, trust, first_byte) = match (&self.identity, [first[0]]) {
            (None, [TLS_HANDSHAKE]) => {
                return Err(io::Error::other("it speaks TLS, and this server has no --tls"));
            }
            (None, [byte]) => (Either::Left(socket), Trust::Peer, byte),
            (Some(identity), [TLS_HANDSHAKE]) => {
                if hello_random(&first[..peeked]).is_some_and(|bytes| permit.is_replay(bytes)) {
                    return Err(io::Error::other("it replays another connection's TLS hello"));
                }
                let handshake = async {
                    // Joining thousands of tiny records costs more than answering a hello does.
                    if !is_one_record(&first[..peeked]) {
                        permit.await_handshake().await;
                        permit.note_stage(Stage::Connected);
                    }
                    let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
                    permit.await_handshake().await;
                    // Spend nothing on a caller that has already left.
                    if has_left(&hello.io) {
                        return Err(ErrorKind::UnexpectedEof.into());
                    }
                    hello.into_stream(identity.accepting.clone()).await
                };
                let mut tls = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
                permit.note_stage(Stage::Secured);
                let Ok(&[byte, ..]) = tls.fill_buf().await else { return Ok(None) };
                let is_peer = identity.is_peer(tls.get_ref().1);
                let trust = if is_peer { Trust::Peer } else { Trust::Anonymous };
                (Either::Right(Box::new(tls.into())), trust, byte)
            }
            (Some(_), [byte]) => {
                permit.note_stage(Stage::Plain);
                (Either::Left(socket), Trust::Exposed, byte)
            }
        };
        Ok(Some(Accepted { stream, trust, first_byte }))
    }

    /// Wraps a new connection to a peer in TLS, if this server has TLS.
    pub async fn protect(&self, socket: TcpStream) -> io::Result<Stream> {
        let Some(identity) = &self.identity else { return Ok(Either::Left(socket)) };
        let connector = TlsConnector::from(identity.dialing.clone());
        let tls = connector.connect(Identity::peer_name(), socket).await?;
        Ok(Either::Right(Box::new(tls.into())))
    }

    /// Like [`Self::protect`], for a blocking socket.
    pub fn protect_blocking(
        &self,
        socket: &mut std::net::TcpStream,
    ) -> io::Result<Option<ClientConnection>> {
        let Some(identity) = &self.identity else { return Ok(None) };
        let mut tls = ClientConnection::new(identity.dialing.clone(), Identity::peer_name())
            .map_err(io::Error::other)?;
        tls.complete_io(socket)?;
        if tls.is_handshaking() { Err(ErrorKind::TimedOut.into()) } else { Ok(Some(tls)) }
    }

    /// A gRPC endpoint for a peer, with TLS if this server has TLS.
    pub fn grpc(&self, url: &str) -> Result<Endpoint, tonic::transport::Error> {
        let endpoint = Endpoint::from_shared(url.to_owned())?;
        let Some(identity) = &self.identity else { return Ok(endpoint) };
        identity.protect_grpc(endpoint, HANDSHAKE_TIMEOUT)
    }
}

/// Whether the other end has closed a socket that has nothing left to read. It asks the kernel,
/// since the runtime may not have heard yet.
fn has_left(socket: &TcpStream) -> bool {
    match SockRef::from(socket).peek(&mut [MaybeUninit::uninit()]) {
        Ok(bytes) => bytes == 0,
        Err(error) => error.kind() != ErrorKind::WouldBlock,
    }
}

/// Whether the runtime knows of nothing to read, and will wake the task when there is something.
pub fn is_drained(stream: &mut Stream, context: &mut Context) -> bool {
    // A task that has used up its turn is told that no socket is ready.
    tokio::task::coop::has_budget_remaining()
        && !matches!(stream, Either::Right(tls) if !tls.get_ref().1.wants_read())
        && socket_of(stream).poll_read_ready(context).is_pending()
}

/// Moves a connection to this thread's runtime, so that no other thread wakes for it.
pub fn adopt(mut stream: Stream) -> io::Result<Stream> {
    let socket = socket_of(&mut stream);
    // A socket cannot be taken out of its TLS session, but it can be replaced by its duplicate.
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(stream)
}

pub fn socket_of(stream: &mut Stream) -> &mut TcpStream {
    match stream {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.get_mut().0,
    }
}
