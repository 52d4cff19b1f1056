//! One request in flight: what it may send, and the memory that it holds.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{Method, Request};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use trellis_api::limits::{MAX_BODY_BYTES, MAX_QUERY_BYTES, MAX_STREAM_MESSAGE_BYTES};
use trellis_api::{Error, ErrorCode, Result};
use trellis_cluster::Metadata;
use trellis_qdrant::Route;
use trellis_security::Key;
use trellis_types::{CollectionId, IdType, Moment};

use super::access;
use super::connections::{CallGuard, Charge, Connection, OpenWrite, OpenWrites, Side, WorkGuard};
use crate::host::clock::now;
use crate::host::memory::Claim;
use crate::host::panics::{contain, contained};
use crate::host::pauses::Arrival;
use crate::net::transport::Trust;
use crate::permits::offload_permit;
use crate::reads::paced_filter::Pace;
use crate::search_threads::Searcher;

/// The memory that every call is charged apart from its body: for its headers, its task and its
/// buffers.
const CALL_BYTES: usize = 8 << 10;
/// The base charge of every route that may hold a copy of the cluster's status.
const REPORT_BYTES: usize = 48 << 10;
/// In a large cluster those routes are charged more: for the status, its copy in the API's types,
/// and that copy's JSON.
const STATUS_BYTES_PER_PARTITION: usize = 768;
const STATUS_BYTES_PER_SERVER: usize = 4 << 10;
/// What a header takes beyond its text. HTTP/2 can name one in a single byte.
const HEADER_BYTES: usize = 128;
/// How long a call whose request has arrived waits for the memory for its reply.
pub const REPLY_PATIENCE: Duration = Duration::from_secs(3);
/// Even the smallest pool has this much for large requests, so a call may allocate it with no claim.
pub const UNCLAIMED_BYTES: usize = 6 << 20;
const CLAIM_PAUSE: Duration = Duration::from_millis(50);

tokio::task_local! {
    static CURRENT: Call;
}

/// How a call's request arrives.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallShape {
    /// One body, which is read whole before the call is handled.
    Unary,
    /// A stream of messages that lasts as long as the client likes. The call counts as idle between
    /// them.
    SearchStream,
    /// A stream of messages that lasts as long as an import, a backup or a scan of replicas.
    ImportStream,
    /// A request from another server of an import. It is not charged, because its memory was set
    /// aside when the import began.
    Build,
}

/// The limits on one route's calls, and the memory pool that they draw on.
#[derive(Clone, Copy)]
pub struct Terms {
    pub shape: CallShape,
    /// The largest body, or the largest message of a stream.
    pub max_bytes: usize,
    side: Side,
    base_bytes: usize,
    may_hold_status: bool,
    is_batch: bool,
}

impl Terms {
    /// The terms of a route. One that is not listed gets the small body limit, so a new route is
    /// bounded by default.
    pub fn of(method: &Method, path: &str, trust: Trust, is_importing: impl Fn() -> bool) -> Self {
        // A caller that may not write gets only a refusal, but that too holds memory until it is read.
        let is_read = trust < Trust::Writer || access::is_read(method, path);
        let side = if is_read { Side::Reads } else { Side::Writes };
        let (parent, last) = path.rsplit_once('/').unwrap_or_default();
        // A collection or an alias may be named like a call.
        let last = if matches!(parent, "/v1/collections" | "/v1/aliases") { "" } else { last };
        let last = Route::of(method.as_str(), path).map_or(last, |route| route.limited_like());
        let is_batch = matches!(last, "batch" | "BatchSearch");
        let (shape, max_bytes, base_bytes) = match (parent, last) {
            ("/trellis.v1.Trellis", "SearchStream") => {
                (CallShape::SearchStream, MAX_STREAM_MESSAGE_BYTES, 2 * CALL_BYTES)
            }
            ("/trellis.v1.Import", "Run") => (CallShape::ImportStream, MAX_BODY_BYTES, CALL_BYTES),
            ("/trellis.v1.Trellis", "ScanReplicas") | ("/trellis.v1.Recall", _) => {
                (CallShape::ImportStream, MAX_STREAM_MESSAGE_BYTES, CALL_BYTES)
            }
            ("/trellis.v1.Backup", _) => (CallShape::ImportStream, MAX_QUERY_BYTES, CALL_BYTES),
            ("/trellis.v1.Import", "Build") if is_importing() => {
                (CallShape::Build, MAX_BODY_BYTES, CALL_BYTES)
            }
            (
                _,
                "upsert" | "Upsert" | "Merge" | "payload" | "SetPayload" | "SendRows" | "Build",
            ) if side == Side::Writes => (CallShape::Unary, MAX_BODY_BYTES, CALL_BYTES),
            _ if is_batch => (CallShape::Unary, MAX_STREAM_MESSAGE_BYTES, CALL_BYTES),
            (_, "search" | "Search" | "get" | "Get" | "delete" | "Delete") => {
                (CallShape::Unary, MAX_QUERY_BYTES, CALL_BYTES)
            }
            _ => (CallShape::Unary, MAX_QUERY_BYTES, REPORT_BYTES),
        };
        let may_hold_status = base_bytes == REPORT_BYTES
            && !matches!(last, "healthz" | "readyz" | "ids" | "ListIds" | "GetRoutes" | "GetUsage");
        Self { shape, max_bytes, side, base_bytes, may_hold_status, is_batch }
    }
}

/// One request's claim on the memory budget. Handlers find it among the request's extensions. The
/// memory stays charged until the last clone is dropped, so work that goes on after the client has
/// left must keep a clone.
#[derive(Clone)]
pub struct Call(Arc<CallState>);

struct CallState {
    key: Option<Arc<Key>>,
    searcher: Searcher,
    is_batch: bool,
    base: Charge,
    /// The charges for the request's body at first, and later for the work on it and for its reply.
    data: Mutex<Vec<Charge>>,
    claim: Mutex<Option<Claim>>,
    pace: Pace,
    target: Mutex<Option<(CollectionId, IdType)>>,
    _work: Option<WorkGuard>,
    _call: CallGuard,
    /// A write has no arrival if it had waited too long before it was parsed.
    write: Option<(OpenWrite, Option<Arrival>)>,
}

impl Call {
    /// Charges a call's base memory. If even that is not available, no refusal can be sent, so this
    /// fails and closes the connection.
    pub fn begin(
        connection: &Arc<Connection>,
        writes: &OpenWrites,
        searcher: Searcher,
        terms: Terms,
        key: Option<Arc<Key>>,
    ) -> Result<Self> {
        let mut base = Charge::new(connection.clone(), terms.side);
        base.resize_or_close(CALL_BYTES)?;
        let _work = (terms.shape != CallShape::SearchStream).then(|| connection.begin_work());
        let _call = connection.begin_call();
        let is_write = terms.side == Side::Writes && terms.shape == CallShape::Unary;
        let arrival = || connection.backlog.lock().timely_arrival(now());
        let write = is_write.then(|| (writes.begin(), arrival()));
        let (data, claim, pace, target) = Default::default();
        Ok(Self(Arc::new(CallState {
            key,
            searcher,
            is_batch: terms.is_batch,
            base,
            data,
            claim,
            pace,
            target,
            _work,
            _call,
            write,
        })))
    }

    /// Charges the rest of the route's base memory, and the headers if they are large. The body is
    /// charged separately.
    pub fn admit<B>(
        &self,
        terms: Terms,
        request: &Request<B>,
        metadata: impl FnOnce() -> Result<Arc<Metadata>>,
    ) -> Result<()> {
        let headers = request.headers().iter();
        let headers = headers.map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
        let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len());
        let head_bytes = headers.sum::<usize>() + target;
        let metadata = terms.may_hold_status.then(metadata).and_then(Result::ok);
        let status_bytes = metadata.map_or(0, |metadata| {
            metadata.partitions.len() * STATUS_BYTES_PER_PARTITION
                + metadata.servers.len() * STATUS_BYTES_PER_SERVER
        });
        // `begin` has already charged `CALL_BYTES`, which covers headers of up to a quarter of
        // that.
        let covered = CALL_BYTES + CALL_BYTES / 4;
        self.reserve_now((terms.base_bytes.max(status_bytes) + head_bytes).saturating_sub(covered))
    }

    /// Runs a handler, for which this is then the [`current`](Self::current) call.
    pub fn scope<F: Future>(&self, handler: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), handler)
    }

    /// The call that the running task is handling, if any. Whatever passes work to another thread
    /// sends this along, since that work goes on if the client hangs up.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// The API key that it showed.
    pub fn key(&self) -> Option<&Key> {
        self.0.key.as_deref()
    }

    /// The same, for work that outlasts the call's own task.
    pub fn current_key() -> Option<Arc<Key>> {
        Self::current()?.0.key.clone()
    }

    pub fn connection(&self) -> &Arc<Connection> {
        &self.0.base.connection
    }

    /// The collection that the call has found, for [its reply's headers](super::target).
    pub fn target(&self) -> &Mutex<Option<(CollectionId, IdType)>> {
        &self.0.target
    }

    /// The search thread that serves this call's connection.
    pub fn searcher(&self) -> &Searcher {
        &self.0.searcher
    }

    /// Whether this is a write that may have waited long unseen, or through [a pause](crate::host::pauses).
    pub fn is_stale_write(&self, now: Moment) -> bool {
        let Some((_, arrival)) = &self.0.write else { return false };
        arrival.as_ref().is_none_or(|arrival| arrival.may_be_stale(now))
    }

    /// Whether this is a batch of searches.
    pub fn is_batch(&self) -> bool {
        self.0.is_batch
    }

    /// An empty charge on this call's connection and pool.
    pub fn new_charge(&self) -> Charge {
        self.0.base.sibling()
    }

    /// Keeps a charge for as long as the call.
    pub fn keep(&self, charge: Charge) {
        if charge.bytes() > 0 {
            self.0.data.lock().push(charge);
        }
    }

    /// Releases all of the call's charges but the largest, which it returns. The reply reuses that
    /// charge, so that no other call can take the memory that was reserved for the reply.
    pub fn take_charge(&self) -> Charge {
        self.0.claim.lock().take();
        let largest = self.0.data.lock().drain(..).max_by_key(Charge::bytes);
        largest.unwrap_or_else(|| self.new_charge())
    }

    /// Charges `bytes` more, or fails without waiting.
    pub fn reserve_now(&self, bytes: usize) -> Result<()> {
        if bytes == 0 {
            return Ok(());
        }
        let mut charge = self.new_charge();
        charge.resize(bytes)?;
        self.keep(charge);
        Ok(())
    }

    /// Once the body has been parsed, replaces its charge with one of `bytes` for the work and the
    /// reply. Waits briefly for the memory if need be.
    pub async fn reserve(&self, bytes: usize) -> Result<()> {
        let mut charge = self.take_charge();
        charge.resize_waiting(bytes, REPLY_PATIENCE).await?;
        self.keep(charge);
        Ok(())
    }

    /// Waits briefly until the process can grow by `bytes`, which the call is about to allocate. A
    /// charge does not show that, since the largest are counted as less than they take. The claim
    /// lasts until the next, or until the call's charge is replaced.
    pub async fn claim(&self, bytes: usize) -> Result<()> {
        self.claim_within(bytes, REPLY_PATIENCE).await
    }

    pub async fn claim_within(&self, bytes: usize, patience: Duration) -> Result<()> {
        self.0.claim.lock().take();
        if bytes <= UNCLAIMED_BYTES {
            return Ok(());
        }
        let give_up_at = Instant::now() + patience;
        let claim = loop {
            match self.0.base.memory().claim(bytes as u64) {
                Ok(claim) => break claim,
                Err(_) if Instant::now() < give_up_at => sleep(CLAIM_PAUSE).await,
                Err(spare_bytes) => return Err(no_room(bytes, spare_bytes)),
            }
        };
        self.keep_claim(claim);
        Ok(())
    }

    pub fn keep_claim(&self, claim: Claim) {
        *self.0.claim.lock() = Some(claim);
    }

    /// [Pays](Pace::pay) for work that the call is about to do on its own thread.
    pub async fn pay(&self, cost: usize) {
        self.0.pace.pay(cost).await;
    }

    /// Runs `work` on another thread.
    pub async fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let held = (self.clone(), offload_permit(self.searcher().key()).await);
        let done = tokio::task::spawn_blocking(move || {
            let _held = held;
            contain(work)
        });
        done.await.map_err(Error::internal)?
    }

    /// Runs `work` to its end even if the client leaves, and keeps the call's memory charged until
    /// then. Use it for work that cannot be cancelled.
    pub async fn detach<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T> {
        tokio::spawn(self.scope(contained(work))).await.map_err(Error::internal)?
    }
}

pub fn no_room(bytes: usize, spare_bytes: u64) -> Error {
    let (mib, spare_mib) = (bytes.div_ceil(1 << 20), spare_bytes >> 20);
    let message = format!(
        "this request needs {mib} MiB more of memory, and the server has {spare_mib} to spare; \
         send smaller batches, try again, or raise --memory"
    );
    Error::new(ErrorCode::Overloaded, message)
}
