//! The connections that carry batons, each from one search thread to one of another server.
//!
//! After a greeting a connection carries messages one way, each between its length and its
//! checksum. Nothing is sent twice: what a broken or clogged connection loses, the coordinator
//! starts again.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_util::codec::LengthDelimitedCodec;
use trellis_search::{Endpoint, Message};
use trellis_types::ServerId;

use super::{Event, Searcher, Setup};
use crate::peers::frame;
use crate::refusals;
use crate::transport::{Stream, Transport, adopt};

/// No HTTP request begins with this byte.
pub const BATON_PREFIX: u8 = 0xF8;
/// The last byte is the protocol's version.
const MAGIC: [u8; 4] = [BATON_PREFIX, b'T', b'R', 5];

const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// Messages to a peer that has this much waiting are dropped.
const MAX_UNSENT_BYTES: usize = 4 << 20;
const KEPT_BUFFER_BYTES: usize = 64 << 10;
/// How long connecting, greeting or one write may take.
const STALL: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(5);

/// The magic, the cluster and the server that the connection is meant for. Its thread follows.
fn greeting(cluster: u64, server: ServerId) -> Vec<u8> {
    [&MAGIC[..], &cluster.to_le_bytes(), &server.0.to_le_bytes()].concat()
}

/// One thread's outgoing connections, made when they are first needed.
pub(super) struct Links {
    cluster: u64,
    setup: Arc<Setup>,
    searcher: Searcher,
    links: BTreeMap<Endpoint, Rc<Link>>,
}

#[derive(Default)]
struct Link {
    unsent: RefCell<Vec<u8>>,
    has_unsent: Notify,
}

impl Links {
    pub fn new(cluster: u64, setup: Arc<Setup>, searcher: Searcher) -> Self {
        Self { cluster, setup, searcher, links: BTreeMap::new() }
    }

    /// Queues a message. All that one turn queues for a peer leaves in one write.
    pub fn send(&mut self, to: Endpoint, message: &Message) {
        if !self.links.contains_key(&to) && (self.setup.address_of)(to.server).is_some() {
            let link = Rc::<Link>::default();
            self.links.insert(to, link.clone());
            let (setup, searcher) = (self.setup.clone(), self.searcher.clone());
            tokio::task::spawn_local(link.run(to, self.cluster, setup, searcher));
        }
        let Some(link) = self.links.get(&to) else { return };
        let mut unsent = link.unsent.borrow_mut();
        let start = unsent.len();
        if start < MAX_UNSENT_BYTES {
            unsent.extend([0; 4]);
            *unsent =
                postcard::to_extend(message, std::mem::take(&mut *unsent)).expect("plain data");
            let checksum = frame::checksum(&unsent[start + 4..]);
            unsent.extend(checksum);
            let length = (unsent.len() - start - 4) as u32;
            unsent[start..][..4].copy_from_slice(&length.to_be_bytes());
            link.has_unsent.notify_one();
        }
    }
}

impl Link {
    async fn run(
        self: Rc<Self>,
        to: Endpoint,
        cluster: u64,
        setup: Arc<Setup>,
        searcher: Searcher,
    ) {
        loop {
            while self.unsent.borrow().is_empty() {
                self.has_unsent.notified().await;
            }
            let address = (setup.address_of)(to.server).unwrap_or_default();
            let Err(error) = self.transmit(&setup.transport, &address, to, cluster).await;
            tracing::debug!(server = %to.server, %error, "lost a baton connection");
            self.unsent.take();
            searcher.send(Event::PeerLost(to.server));
            sleep(RECONNECT_PAUSE).await;
        }
    }

    async fn transmit(
        &self,
        transport: &Transport,
        address: &str,
        to: Endpoint,
        cluster: u64,
    ) -> io::Result<std::convert::Infallible> {
        let stream = timeout(STALL, TcpStream::connect(address)).await??;
        stream.set_nodelay(true)?;
        // Without this, a connection that was cut off would back off for long after it had healed.
        socket2::SockRef::from(&stream).set_tcp_user_timeout(Some(STALL))?;
        let mut stream = timeout(STALL, transport.protect(stream)).await??;
        let mut batch = greeting(cluster, to.server);
        batch.extend(to.thread.to_be_bytes());
        loop {
            stream.write_all(&batch).await?;
            stream.flush().await?;
            batch.clear();
            batch.shrink_to(KEPT_BUFFER_BYTES);
            if self.unsent.borrow().is_empty() {
                tokio::select! {
                    biased;
                    () = self.has_unsent.notified() => {}
                    // The peer never writes, so this ends only when the connection does.
                    _ = stream.read_u8() => return Err(io::ErrorKind::ConnectionReset.into()),
                }
            }
            std::mem::swap(&mut batch, &mut self.unsent.borrow_mut());
        }
    }
}

/// Reads a new connection's greeting, and gives the connection to the thread that it names.
pub(super) async fn greet(
    stream: Stream,
    identity: Option<(u64, ServerId)>,
    searchers: Vec<Searcher>,
) -> io::Result<()> {
    let Some((cluster, me)) = identity else { return Ok(()) };
    let mut stream = adopt(stream)?;
    let expected = greeting(cluster, me);
    let mut received = expected.clone();
    timeout(STALL, stream.read_exact(&mut received)).await??;
    if let Err(violation) = frame::check_greeting(std::array::from_fn(|i| received[i]), MAGIC) {
        refusals::report(None, violation);
    } else if received == expected {
        // Servers may differ in their numbers of threads.
        let thread = usize::from(timeout(STALL, stream.read_u16()).await??) % searchers.len();
        searchers[thread].send(Event::BatonConnection { stream, greeted: true });
    }
    Ok(())
}

/// Delivers a connection's messages until it ends or sends nonsense.
pub(super) async fn receive(stream: Stream, searcher: Searcher) -> io::Result<()> {
    let mut codec = LengthDelimitedCodec::builder();
    let mut frames = codec.max_frame_length(MAX_MESSAGE_BYTES).new_read(adopt(stream)?);
    while let Some(frame) = frames.next().await.transpose()? {
        let message = frame::verify(&frame).map_err(io::Error::other)?;
        searcher.send(Event::Message(postcard::from_bytes(message).map_err(io::Error::other)?));
    }
    Ok(())
}
