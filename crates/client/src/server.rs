//! The client's connections to one server.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};
use trellis_api::Result;
use trellis_api::proto::trellis_client::TrellisClient;
use trellis_api::proto::{Routes, RoutesRequest};
use trellis_routing::{Diagnosis, Stalls};
use trellis_types::timing::ROUTES_TIMEOUT;
use trellis_types::{Moment, ServerId};

use crate::access::{Dialer, GrpcChannel};
use crate::call::Failure;
use crate::health::{ServerHealth, SharedDetector, now};
use crate::stream::SearchStreams;

pub type Stub = TrellisClient<GrpcChannel>;

const MAX_CONNECTIONS: usize = 64;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub const PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// Most stalls end sooner than this, with an answer to a search, and so need no probe.
const PROBE_STALL_AFTER: Duration = Duration::from_millis(25);
const PING_TIMEOUT: Duration = Duration::from_secs(8);

pub struct Server {
    pub id: ServerId,
    pub url: String,
    pub health: Arc<ServerHealth>,
    pub streams: SearchStreams,
    turn: AtomicUsize,
    /// Probes run where the connections do, since the runtime of a search may not last.
    pub runtime: Handle,
}

impl Server {
    pub fn new(
        dialer: &Dialer,
        detector: &SharedDetector,
        id: u32,
        url: &str,
        threads: u32,
    ) -> Result<Arc<Self>> {
        let id = ServerId(id);
        let health = Arc::new(ServerHealth::new(id, detector.clone()));
        let stubs = (0..(threads as usize).clamp(1, MAX_CONNECTIONS)).map(|_| dial(dialer, url));
        let streams = SearchStreams::new(stubs.collect::<Result<_>>()?, health.clone());
        let (turn, runtime) = (0.into(), Handle::current());
        Ok(Arc::new(Self { id, url: url.to_owned(), health, streams, turn, runtime }))
    }

    /// One of the connections, round robin.
    pub fn stub(&self) -> Stub {
        let stubs = &self.streams.stubs;
        stubs[self.turn.fetch_add(1, Relaxed) % stubs.len()].clone()
    }

    pub async fn routes(
        self: &Arc<Self>,
        timeout: Duration,
        request: RoutesRequest,
    ) -> Result<Routes, Failure> {
        self.call(timeout, |mut stub| async move { stub.get_routes(request).await }).await
    }

    /// Opens every connection. The server is ejected if it does not answer.
    pub async fn connect(self: &Arc<Self>) {
        let calls =
            self.streams.stubs.iter().map(|_| self.routes(CONNECT_TIMEOUT, Default::default()));
        futures::future::join_all(calls).await;
    }

    /// Returns once the server is reported down by its peers and also fails a probe from this
    /// client. A host that freezes or loses power closes no connection, so calls to it would
    /// otherwise wait out their whole time-outs.
    pub async fn until_gone(&self) {
        loop {
            sleep(PROBE_INTERVAL).await;
            if self.health.is_reported_down()
                && !answers_within(self.stub(), ROUTES_TIMEOUT / 2).await
            {
                return;
            }
        }
    }

    /// Avoids this server, at least until it answers a probe.
    pub fn eject(self: &Arc<Self>) {
        if self.health.detector.lock().eject(self.id, now()) {
            self.runtime.spawn(probe(Arc::downgrade(self)));
        }
    }

    pub fn record_search(self: &Arc<Self>) {
        let stalls = &mut self.health.detector.lock().stalls;
        stalls.record_request(self.id);
        self.review(stalls);
    }

    /// Whether the server has fallen silent while others answer. It is then avoided until it is heard.
    pub fn has_stalled(self: &Arc<Self>) -> bool {
        let stalls = &mut self.health.detector.lock().stalls;
        self.review(stalls);
        stalls.has(self.id)
    }

    pub fn was_heard(&self, within: Duration) -> bool {
        self.health.detector.lock().last_heard(self.id).is_some_and(|heard| now() < heard + within)
    }

    /// See [`Paces::is_usual`](trellis_routing::Paces::is_usual).
    pub fn is_usual(&self, waited: f32) -> bool {
        self.health.detector.lock().paces.is_usual(self.id, waited)
    }

    fn review(self: &Arc<Self>, stalls: &mut Stalls) {
        if stalls.review(self.id) {
            let server = Arc::downgrade(self);
            self.runtime.spawn(async move {
                sleep(PROBE_STALL_AFTER).await;
                if server.upgrade().is_some_and(|it| it.health.detector.lock().stalls.has(it.id)) {
                    probe(server).await;
                }
            });
        }
    }

    /// Records that a search, sent to this server at `sent`, is overdue, and diagnoses why.
    /// `servers` is the size of the cluster. If this ejects the server, probing begins.
    pub fn record_overdue(self: &Arc<Self>, sent: Moment, servers: usize) -> Diagnosis {
        let (mut detector, now) = (self.health.detector.lock(), now());
        let diagnosis = detector.diagnose(self.id, sent, servers, now);
        if detector.record_overdue(self.id, diagnosis, now) {
            self.runtime.spawn(probe(Arc::downgrade(self)));
        }
        diagnosis
    }
}

/// A new connection, which is made when it is first used.
pub fn dial(dialer: &Dialer, url: &str) -> Result<Stub> {
    // Replies get no size limit. The request already bounds them, and a large collection's router is
    // tens of MB.
    Ok(Stub::new(dialer.channel(url, PING_TIMEOUT)?).max_decoding_message_size(usize::MAX))
}

pub async fn answers_within(mut stub: Stub, patience: Duration) -> bool {
    matches!(timeout(patience, stub.get_routes(RoutesRequest::default())).await, Ok(Ok(_)))
}

/// Does not hold the server while it waits, or two probes would keep a former address alive for ever.
async fn probe(server: Weak<Server>) {
    while let Some(stub) = server.upgrade().map(|server| server.stub()) {
        if answers_within(stub, ROUTES_TIMEOUT).await
            && let Some(server) = server.upgrade()
        {
            return server.health.hear();
        }
        sleep(PROBE_INTERVAL).await;
    }
}
