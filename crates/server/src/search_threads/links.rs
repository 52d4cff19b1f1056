//! The connections that carry batons, each between a search thread and one of another server.
//! A *link* here is such a connection, and has nothing to do with linking a vertex.
//!
//! After a greeting, a connection carries frames: a length, a message and a checksum. A thread also
//! writes on the connection that its counterpart has dialled, so that TCP's acknowledgement of a
//! baton is piggybacked on the next message back. Nothing is retransmitted here. If a broken or
//! full connection loses a baton, the search's coordinator sends its copy.
//!
//! Probes of leases go beside a link as [datagrams](crate::net::probes) where those get through, and
//! else on it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use futures::StreamExt;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, WriteHalf};
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Decoder, FramedRead, LengthDelimitedCodec};
use tokio_util::sync::CancellationToken;
use trellis_search::{SearchMessage, ThreadId};
use trellis_types::format::{self, Format, FormatVersion};
use trellis_types::{ClockReading, Moment, ServerId};

use super::{Searcher, SearcherEvent};
use crate::Handle;
use crate::net::probes::{LinkKeys, ProbePort, Prober};
use crate::net::refusals;
use crate::net::transport::{Stream, adopt, socket_of};
use crate::peers::frame;

/// The first byte of a baton connection. No HTTP request begins with it.
pub const BATON_PREFIX: u8 = 0xF8;
/// The last byte is the version of the framing, which must not change. See [`frame::GREETING`].
const MAGIC: [u8; 4] = [BATON_PREFIX, b'T', b'R', 8];

const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Messages to a peer that has this much waiting are dropped.
const MAX_UNSENT_BYTES: usize = 4 << 20;
const KEPT_BUFFER_BYTES: usize = 64 << 10;
/// How long connecting, the TLS handshake or the greeting may take, and how long written data may
/// stay unacknowledged.
const STALL: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(5);

/// The magic, the cluster and the server that the connection is meant for.
fn greeting(cluster: u64, server: ServerId) -> Vec<u8> {
    [&MAGIC[..], &cluster.to_le_bytes(), &server.0.to_le_bytes()].concat()
}

/// All that a caller sends before its first message.
fn opening(cluster: u64, from: ThreadId, to: ThreadId) -> Vec<u8> {
    let mut bytes = greeting(cluster, to.server);
    bytes.extend(to.thread.to_be_bytes());
    bytes.extend(from.server.0.to_be_bytes());
    bytes.extend(from.thread.to_be_bytes());
    bytes
}

/// One thread's connections, which are dialled when they are first needed.
#[derive(Clone)]
pub(super) struct Links {
    cluster: u64,
    me: ThreadId,
    handle: Arc<Handle>,
    searcher: Searcher,
    /// For each peer thread, the link to write to.
    current: Rc<RefCell<BTreeMap<ThreadId, Rc<BatonLink>>>>,
    /// The links that have been sent something since the last flush.
    unflushed: Rc<RefCell<Vec<Rc<BatonLink>>>>,
    closing: CancellationToken,
    is_closed: Rc<Cell<bool>>,
}

/// What is to be written to one connection.
#[derive(Default)]
struct BatonLink {
    unsent: RefCell<Vec<u8>>,
    /// Whether another link to the same peer has replaced this one, which then closes once `unsent`
    /// is written.
    is_replaced: Cell<bool>,
    /// The connection while it is open, and the task that writes whatever it cannot take at once.
    writer: RefCell<Option<(WriteHalf<Stream>, Waker)>>,
    /// Why a flush failed.
    error: Cell<Option<io::Error>>,
    keys: RefCell<LinkKeys>,
}

impl Links {
    pub fn new(cluster: u64, me: ThreadId, handle: Arc<Handle>, searcher: Searcher) -> Self {
        let (current, unflushed, closing, is_closed) = Default::default();
        let links = Self { cluster, me, handle, searcher, current, unflushed, closing, is_closed };
        if let Some(port) = links.probe_port().cloned() {
            let handle = links.handle.clone();
            let serve = async move { port.serve(&*handle).await };
            spawn_local(links.closing.clone().run_until_cancelled_owned(serve));
        }
        links
    }

    fn probe_port(&self) -> Option<&Arc<ProbePort>> {
        self.handle.transport.probe_port(self.me.thread)
    }

    pub fn are_of(&self, cluster: u64, server: ServerId) -> bool {
        (self.cluster, self.me.server) == (cluster, server) && !self.are_closed()
    }

    /// Ends every connection for good, so that peers stop sending here what is for another server.
    pub fn close(&self) {
        self.is_closed.set(true);
        self.closing.cancel();
    }

    pub fn are_closed(&self) -> bool {
        self.is_closed.get()
    }

    /// Queues a message until the next [`Self::flush`].
    pub fn send(&self, to: ThreadId, message: &SearchMessage) {
        let mut current = self.current.borrow_mut();
        if !current.contains_key(&to)
            && let Ok(api_view) = self.handle.api_view()
            && let Some(address) = api_view.endpoint_of(to.server).cloned()
        {
            let links = self.clone();
            let link = current.entry(to).or_default().clone();
            spawn_local(async move {
                let stream = links.dial(&address, to).await;
                links.run(to, link, stream).await;
            });
        }
        if let Some(link) = current.get(&to)
            && !message
                .round_of_probe(self.me.server)
                .is_some_and(|round| self.probe_beside(link, to, round))
        {
            self.queue(link, message);
        }
    }

    fn queue(&self, link: &Rc<BatonLink>, message: &SearchMessage) {
        if link.unsent.borrow().is_empty() {
            self.unflushed.borrow_mut().push(link.clone());
        }
        link.push(message);
    }

    /// Returns whether a probe has left as a datagram, so that the link need not carry it.
    fn probe_beside(&self, link: &Rc<BatonLink>, to: ThreadId, round: u64) -> bool {
        let Some(port) = self.probe_port().filter(|_| link.is_open()) else {
            return false;
        };
        let endpoint = || {
            let is_understood = self.handle.view.load().format >= FormatVersion::WHOLE_WRITES;
            self.handle.api_view().ok().filter(|_| is_understood)?.endpoint_of(to.server).cloned()
        };
        let mut keys = link.keys.borrow_mut();
        if let Some(key) = port.new_key(&mut keys, [self.me, to], endpoint) {
            self.queue(link, &SearchMessage::with_probe_key(self.me.server, key));
        }
        port.probe(&keys, round)
    }

    /// Writes all that is queued, in one write for each peer, without a turn of the runtime.
    pub fn flush(&self) {
        for link in self.unflushed.borrow_mut().drain(..) {
            if let Poll::Ready(Err(error)) = link.poll_write() {
                link.error.set(Some(error));
                link.wake();
            }
        }
    }

    /// Takes an incoming connection whose greeting has been read, and may use it for writing too.
    /// If each end has dialled the other, both write to the connection that the lower server
    /// dialled. Only threads with the same number share a connection in this way, so that no third
    /// connection competes for the pair.
    pub fn accept(&self, stream: Stream, from: ThreadId) {
        let mut current = self.current.borrow_mut();
        let link = Rc::<BatonLink>::default();
        if from.thread == self.me.thread
            && (from < self.me || !current.contains_key(&from))
            && let Some(replaced) = current.insert(from, link.clone())
        {
            replaced.is_replaced.set(true);
            replaced.wake();
        }
        spawn_local(self.clone().run(from, link, adopt(stream)));
    }

    async fn dial(&self, address: &str, to: ThreadId) -> io::Result<Stream> {
        let stream = timeout(STALL, TcpStream::connect(address)).await??;
        stream.set_nodelay(true)?;
        let mut stream = timeout(STALL, self.handle.transport.protect(stream)).await??;
        stream.write_all(&opening(self.cluster, self.me, to)).await?;
        Ok(stream)
    }

    /// Runs a connection until it ends. If it was the link for writing to `peer`, batons may have
    /// been lost with it, so the engine is told.
    async fn run(self, peer: ThreadId, link: Rc<BatonLink>, stream: io::Result<Stream>) {
        let converse = async {
            let mut stream = stream?;
            // Without `TCP_USER_TIMEOUT`, a connection that was cut off would keep backing off long
            // after the network had healed.
            SockRef::from(&*socket_of(&mut stream)).set_tcp_user_timeout(Some(STALL))?;
            let revocation = self.handle.transport.revocation(&stream);
            link.keys.borrow_mut().revocation = revocation.clone();
            let (reader, writer) = tokio::io::split(stream);
            tokio::select! {
                biased;
                () = revocation.cancelled() => Ok(()),
                ended = link.transmit(writer) => ended,
                ended = self.receive(reader, &link) => ended,
                () = self.closing.cancelled() => Ok(()),
            }
        };
        let error = converse.await.err();
        link.writer.take();
        self.probe_port().iter().for_each(|port| port.forget(link.keys.take()));
        let is_current = || self.current.borrow().get(&peer).is_some_and(|l| Rc::ptr_eq(l, &link));
        if is_current() {
            tracing::debug!(server = %peer.server, ?error, "lost a baton connection");
            link.unsent.take();
            self.searcher.send(SearcherEvent::PeerLost(peer.server));
            sleep(RECONNECT_PAUSE).await;
        }
        if is_current() {
            self.current.borrow_mut().remove(&peer);
            // What was queued in the pause is lost as well.
            if !link.unsent.borrow().is_empty() {
                self.searcher.send(SearcherEvent::PeerLost(peer.server));
            }
        }
    }

    /// Delivers a connection's messages until it ends or a frame is damaged.
    async fn receive(&self, reader: impl AsyncRead + Unpin, link: &BatonLink) -> io::Result<()> {
        let mut frames = FramedRead::new(reader, Frames::new(Instant::now));
        while let Some(frame) = frames.next().await.transpose()? {
            let Some(message) = message_in(&frame)? else { continue };
            match message.probe_key().zip(self.probe_port()) {
                Some((key, port)) => port.accept_key(&mut link.keys.borrow_mut(), key),
                None => self.searcher.send(SearcherEvent::Message(message)),
            }
        }
        Ok(())
    }
}

impl Prober for Handle {
    fn boot_id(&self) -> u64 {
        self.view.load().boot_id
    }

    fn handle_reading(&self, round: u64, reading: ClockReading, now: Moment) {
        let searchers = self.searchers();
        for thread in searchers.shared.probes.handle_reading(round, reading, now) {
            searchers.drivers[usize::from(thread)].send(SearcherEvent::Probed);
        }
    }
}

impl Handle {
    /// Answers the probes that wait for a driver. Call this between pieces of work that may keep it from them.
    pub fn answer_probes(&self, driver: u16) {
        self.transport.probe_port(driver).iter().for_each(|port| port.look(self));
    }
}

impl BatonLink {
    fn is_open(&self) -> bool {
        self.writer.borrow().is_some()
    }

    fn push(&self, message: &impl Format) {
        let mut unsent = self.unsent.borrow_mut();
        let start = unsent.len();
        if start < MAX_UNSENT_BYTES {
            unsent.extend([0; 4]);
            format::append(message, &mut unsent);
            let checksum = frame::checksum(&unsent[start + 4..]);
            unsent.extend(checksum);
            match unsent.len() - start - 4 {
                // Its receiver would hang up, and lose other searches' batons too.
                length if length > MAX_MESSAGE_BYTES => unsent.truncate(start),
                length => unsent[start..][..4].copy_from_slice(&(length as u32).to_be_bytes()),
            }
        }
    }

    fn poll_write(&self) -> Poll<io::Result<()>> {
        let Some((writer, task)) = &mut *self.writer.borrow_mut() else { return Poll::Pending };
        let (cx, mut unsent) = (&mut Context::from_waker(task), self.unsent.borrow_mut());
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut *writer).poll_write(cx, &unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(unsent.drain(..written)),
            }
        }
        unsent.shrink_to(KEPT_BUFFER_BYTES);
        Pin::new(writer).poll_flush(cx)
    }

    fn wake(&self) {
        self.writer.borrow().iter().for_each(|(_, task)| task.wake_by_ref());
    }

    /// Writes what flushes leave over, until the link fails or is replaced.
    async fn transmit(&self, writer: WriteHalf<Stream>) -> io::Result<()> {
        let task = poll_fn(|cx| Poll::Ready(cx.waker().clone())).await;
        self.writer.replace(Some((writer, task)));
        poll_fn(|_| {
            self.error.take().map_or(Ok(()), Err)?;
            ready!(self.poll_write())?;
            if self.is_replaced.get() { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }
}

/// Reads a new connection's greeting, and gives the connection to the thread that it names.
pub(super) async fn greet(stream: Stream, handle: Arc<Handle>) -> io::Result<()> {
    let Some((cluster, me)) = handle.identity() else { return Ok(()) };
    let mut stream = adopt(stream)?;
    let expected = greeting(cluster, me);
    let mut received = expected.clone();
    timeout(STALL, stream.read_exact(&mut received)).await??;
    if let Err(violation) = frame::check_greeting(std::array::from_fn(|i| received[i]), MAGIC) {
        refusals::report(None, violation);
    } else if received == expected {
        let rest = async {
            let thread = stream.read_u16().await?;
            let server = ServerId(stream.read_u32().await?);
            io::Result::Ok((thread, ThreadId { server, thread: stream.read_u16().await? }))
        };
        let (thread, from) = timeout(STALL, rest).await??;
        // The thread number wraps around, because servers may differ in their numbers of threads.
        let drivers = &handle.searchers().drivers;
        let searcher = &drivers[usize::from(thread) % drivers.len()];
        searcher.send(SearcherEvent::BatonConnection(stream, from));
    }
    Ok(())
}

/// `None` if the frame is intact and cannot be decoded. The frames that follow are of other searches, and are sound.
fn message_in(frame: &[u8]) -> io::Result<Option<SearchMessage>> {
    let decoded = format::decode(frame::verify(frame).map_err(io::Error::other)?);
    let message = decoded.inspect_err(|error| refusals::report(None, error)).ok();
    Ok(message.map(|mut message: SearchMessage| {
        message.bytes = frame.len();
        message
    }))
}

/// Splits a byte stream into frames, and fails if one is overdue by the clock `now`.
struct Frames<Clock> {
    codec: LengthDelimitedCodec,
    arrival: frame::Arrival,
    now: Clock,
}

impl<Clock> Frames<Clock> {
    fn new(now: Clock) -> Self {
        let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_codec();
        Self { codec, arrival: frame::Arrival::default(), now }
    }
}

impl<Clock: Fn() -> Instant> Decoder for Frames<Clock> {
    type Item = BytesMut;
    type Error = io::Error;

    fn decode(&mut self, received: &mut BytesMut) -> io::Result<Option<BytesMut>> {
        let frame = self.codec.decode(received)?;
        if frame.is_some() {
            self.arrival = frame::Arrival::default();
        } else if !received.is_empty() {
            self.arrival.check((self.now)()).map_err(io::Error::other)?;
        }
        Ok(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_length_ends_a_connection_that_slow_frames_do_not() {
        let now = Cell::new(Instant::now());
        let (mut frames, mut received) = (Frames::new(|| now.get()), BytesMut::new());
        let mut feed_later = |bytes: &[u8]| {
            now.set(now.get() + frame::ARRIVES_WITHIN * 2 / 3);
            received.extend_from_slice(bytes);
            frames.decode(&mut received).map(|frame| frame.is_some()).ok()
        };
        for _ in 0..3 {
            assert_eq!(feed_later(&[0, 0, 0, 2, 7]), Some(false));
            assert_eq!(feed_later(&[7]), Some(true));
        }
        assert_eq!(feed_later(&[0, 1, 0, 2, 7, 7]), Some(false));
        assert_eq!(feed_later(&[0, 0, 0, 2, 7, 7]), Some(false));
        assert_eq!(feed_later(&[0, 0, 0, 2, 7, 7]), None);
    }

    #[derive(serde::Serialize, serde::Deserialize)]
    struct Text(String);

    impl Format for Text {
        const NAME: &'static str = "example";
    }

    #[test]
    fn a_message_that_cannot_be_decoded_is_skipped_and_only_damage_ends_the_connection() {
        let link = BatonLink::default();
        link.push(&Text("not a baton".into()));
        let mut frame = link.unsent.take().split_off(4);
        assert!(matches!(message_in(&frame), Ok(None)));
        frame[2] ^= 1;
        assert!(message_in(&frame).is_err());
    }

    #[test]
    fn a_message_that_would_end_the_connection_is_left_out() {
        let link = BatonLink::default();
        [1, MAX_MESSAGE_BYTES, 1].into_iter().for_each(|len| link.push(&Text("x".repeat(len))));
        let (mut frames, mut sent) = (Frames::new(Instant::now), link.unsent.take()[..].into());
        assert_eq!(std::iter::from_fn(|| frames.decode(&mut sent).unwrap()).count(), 2);
    }

    #[test]
    fn golden_bytes_are_unchanged() {
        #[derive(serde::Serialize, serde::Deserialize)]
        struct Example(u8);

        impl Format for Example {
            const NAME: &'static str = "example";
        }

        let [from, to] =
            [(1, 2), (3, 4)].map(|(id, thread)| ThreadId { server: ServerId(id), thread });
        let link = BatonLink::default();
        link.push(&Example(6));
        let samples = [("opening", opening(5, from, to)), ("frame", link.unsent.take())];
        trellis_golden::pin("search-connection", samples);
    }
}
