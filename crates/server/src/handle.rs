//! How the API reaches the control thread, and reads the views that the control thread publishes.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwap;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};
use trellis_api::{Error, ErrorCode, Result, limits};
use trellis_cluster::memory::Room;
use trellis_cluster::{ClusterSettings, Metadata, MetadataCommand, ServerMetadata, Settings};
use trellis_node::{
    ApiView, Error as NodeError, Operation, Reply, Request, ServerStatus, Status, WritePathReply,
};
use trellis_replica::Chore;
use trellis_search::View;
use trellis_store::{Disk, Marker};
use trellis_types::format::FormatVersion;
use trellis_types::timing::{LOOKUP_TIMEOUT, REQUEST_TIMEOUT};
use trellis_types::{CollectionId, FieldType, Fields, ServerId};

use crate::control::inbox::{Caller, ControlInbox, InboxEvent};
use crate::gateway::Call;
use crate::host::memory::Memory;
use crate::import::ImportPace;
use crate::net::transport::Transport;
use crate::permits::Permits;
use crate::reads::scan_threads::ScanThreads;
use crate::recall::RecallMonitor;
use crate::reports::slow_log::SlowLogger;
use crate::search_threads::Searchers;
use crate::writes::throttle::Throttle;

const CHECK_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a committed metadata change is given to reach every live server. After that it is
/// reported as successful anyway.
pub const SPREAD_TIMEOUT: Duration = Duration::from_secs(5);
const SHORTEST_POLL: Duration = Duration::from_millis(10);
const LONGEST_POLL: Duration = Duration::from_millis(200);

/// What all of a server's threads share.
pub struct Handle {
    pub server: ServerMetadata,
    /// See [`trellis_node::Config::reach`].
    pub reach: f32,
    pub disk: Arc<dyn Disk>,
    /// See [`trellis_node::Config::reserved_disk_bytes`].
    pub reserved_disk_bytes: u64,
    pub marker: Arc<Marker>,
    pub transport: Transport,
    pub memory: Arc<Memory>,
    pub inbox: ControlInbox,
    pub view: ArcSwap<View>,
    pub recall: RecallMonitor,
    pub import_pace: ImportPace,
    pub slow_log: Arc<SlowLogger>,
    pub scan_threads: Arc<ScanThreads>,
    pub throttle: parking_lot::Mutex<Throttle>,
    /// Set after construction, because the search threads need a handle to start, but before any
    /// connection is accepted.
    searchers: OnceLock<Searchers>,
    permits: Permits,
    api_view: watch::Sender<Option<Arc<ApiView>>>,
}

/// Sends a request, and unwraps the one kind of reply that it can have.
macro_rules! ask {
    ($handle:expr, $request:expr, $reply:pat => $value:expr) => {
        match $handle.request($request).await? {
            $reply => Ok::<_, Error>($value),
            other => unreachable!("the wrong kind of reply: {other:?}"),
        }
    };
}

/// The server's settings, and the views that the control thread has published.
impl Handle {
    pub fn new(
        server: ServerMetadata,
        reach: f32,
        (disk, reserved_disk_bytes): (Arc<dyn Disk>, u64),
        marker: Arc<Marker>,
        transport: Transport,
        inbox: ControlInbox,
    ) -> Self {
        Self {
            memory: Arc::new(Memory::new(server.memory_bytes)),
            permits: Permits::default(),
            view: ArcSwap::default(),
            recall: RecallMonitor::default(),
            import_pace: ImportPace::default(),
            slow_log: Arc::default(),
            scan_threads: Arc::new(ScanThreads::new(server.threads as usize)),
            throttle: Default::default(),
            searchers: OnceLock::new(),
            api_view: watch::Sender::new(None),
            server,
            reach,
            disk,
            reserved_disk_bytes,
            marker,
            transport,
            inbox,
        }
    }

    pub fn threads(&self) -> usize {
        self.server.threads as usize
    }

    pub fn searchers(&self) -> &Searchers {
        self.searchers.wait()
    }

    pub fn set_searchers(&self, searchers: Searchers) {
        self.searchers.get_or_init(|| searchers);
    }

    pub fn id(&self) -> Result<ServerId> {
        Ok(self.api_view()?.server)
    }

    /// The cluster's id and this server's, once it has joined.
    pub fn identity(&self) -> Option<(u64, ServerId)> {
        self.api_view().ok().map(|api_view| (api_view.metadata.cluster.0, api_view.server))
    }

    pub fn metadata(&self) -> Result<Arc<Metadata>> {
        Ok(self.api_view()?.metadata.clone())
    }

    pub fn view(&self) -> Arc<View> {
        self.view.load_full()
    }

    /// Gives the view a moment to show something, as it needs after a pause or a change of the metadata.
    pub async fn await_view(&self, shows_it: impl Fn(&View) -> bool) {
        let started = Instant::now();
        while !shows_it(&self.view()) && started.elapsed() < trellis_types::timing::LEASE {
            sleep(SHORTEST_POLL).await;
        }
    }

    /// Whether this server has joined, every replica placed on it may answer searches, and its cache is warm.
    pub fn is_ready(&self) -> bool {
        self.api_view().is_ok_and(|api_view| api_view.ready)
    }

    pub fn api_view(&self) -> Result<Arc<ApiView>> {
        self.api_view.borrow().clone().ok_or_else(|| from_node(NodeError::not_a_member()))
    }

    /// Waits until `find` returns `Some` for the current API view.
    pub async fn api_view_with<T>(&self, mut find: impl FnMut(&ApiView) -> Option<T>) -> T {
        let mut changes = self.api_view.subscribe();
        loop {
            if let Some(found) = changes.borrow_and_update().as_deref().and_then(&mut find) {
                return found;
            }
            changes.changed().await.expect("this handle keeps the sender");
        }
    }

    pub fn set_api_view(&self, api_view: Option<Arc<ApiView>>) {
        self.api_view.send_replace(api_view);
    }
}

/// Requests to the control thread.
impl Handle {
    /// A linearizable lookup. The metadata that it returns is current for the collection `name`, or
    /// with no name, for everything. This server's own copy may be arbitrarily stale.
    pub async fn look_up(&self, name: Option<&str>, timeout: Duration) -> Result<Arc<Metadata>> {
        let request = Request::Lookup { name: name.map(str::to_owned), timeout };
        ask!(self, request, Reply::Metadata(metadata) => metadata)
    }

    /// Creates a collection, and waits a while for every live server to serve it. Repeating the
    /// call with the same settings succeeds, unless the collection `must_be_new`.
    pub async fn create_collection(
        &self,
        settings: Settings,
        must_be_new: bool,
    ) -> Result<CollectionId> {
        // Bring the local metadata up to date first. Replicas are placed from it, so it should list
        // every server.
        let metadata = self.look_up(None, LOOKUP_TIMEOUT).await?;
        self.check_fields(&settings.point_schema.fields)?;
        let request = match must_be_new {
            true if metadata.meaning_of(&settings.name).is_some() => {
                return Err(from_node(NodeError::NameTaken));
            }
            true => Request::CreateNew(settings),
            false => Request::Create(settings),
        };
        self.create_and_await(request).await
    }

    /// Makes a request that creates a collection, and waits a while for every live server to serve it.
    pub async fn create_and_await(&self, request: Request) -> Result<CollectionId> {
        let id = self.change(request).await?;
        let family = self.metadata().map_or(vec![id], |metadata| metadata.family(id));
        self.everywhere(SPREAD_TIMEOUT, |server| {
            family.iter().all(|id| server.served.contains(id))
        })
        .await;
        Ok(id)
    }

    /// Refuses fields that some server of the cluster may not understand.
    pub fn check_fields(&self, fields: &Fields) -> Result<()> {
        let is_new = |&(path, &kind): &(&String, _)| {
            kind as u8 >= FieldType::Uuid as u8 || path.contains('[')
        };
        fields.iter().find(is_new).map_or(Ok(()), |(path, _)| {
            self.require_format(
                FormatVersion::EVIDENCE,
                &format!("`{path}` can be declared with this type, or with `[]`,"),
            )
        })
    }

    /// Refuses `what` until the cluster runs in `format`, so that every server understands it.
    pub fn require_format(&self, format: FormatVersion, what: &str) -> Result<()> {
        match self.metadata()?.format() < format {
            true => Err(Error::invalid(format!("{what} only once the upgrade is finalized"))),
            false => Ok(()),
        }
    }

    /// Drops a collection by `command`. Returns once no server can answer from it, and no live server shows it.
    /// With `force`, partitions that cannot be closed in time are abandoned, provided that every
    /// server has learned of the drop.
    pub async fn drop_collection(&self, command: MetadataCommand, force: bool) -> Result<()> {
        let id = command.dropped().expect("the command is a drop");
        let has_begun = |metadata: Arc<Metadata>| {
            metadata.collections.get(&id).is_some_and(|collection| collection.is_dropping)
        };
        match self.change_everywhere(command).await {
            Err(Error { code: ErrorCode::DeadlineExceeded, .. })
                if force && self.metadata().is_ok_and(has_begun) =>
            {
                // The drop has begun and may still finish, so any failure here is reported as a
                // time-out, whose outcome is unknown.
                self.forget_collection(id).await.or_else(|error| match error.code {
                    ErrorCode::NotFound => Ok(()),
                    _ => Err(Error::timed_out(error.message)),
                })
            }
            outcome => outcome,
        }
    }

    /// Finishes a drop without closing its partitions, which is safe only if every server has saved
    /// the drop. A server that has saved it serves no client from those partitions, but any other
    /// may be merely cut off, and still serving.
    async fn forget_collection(&self, id: CollectionId) -> Result<()> {
        match self.server_that_lacks(self.metadata()?.version).await? {
            None => self.change_everywhere(MetadataCommand::Forget(id)).await,
            Some(server) => Err(Error::timed_out(format!(
                "the collection is being deleted, but server {server} has not heard so; start it, \
                 with an empty directory if its disk is lost, and repeat this call"
            ))),
        }
    }

    /// Marks a server to be emptied and removed, and returns without waiting for that to happen.
    pub async fn drain(&self, server: ServerId) -> Result<()> {
        let metadata = self.metadata()?;
        if metadata.draining.contains(&server) || metadata.has_removed(server) {
            return Ok(());
        }
        self.commit(MetadataCommand::Drain(server)).await.map(drop)
    }

    /// Gives this server an operator's waiver. Returns the witnesses that it still waits for.
    pub async fn waive(&self, waiver: trellis_node::Waiver) -> Result<Vec<ServerId>> {
        ask!(self, Request::Waive(waiver), Reply::Waived { awaited } => awaited)
    }

    /// Changes the cluster's settings. Turning `require_witness` on succeeds only once every server
    /// has saved it, since a witness without the setting could not tell a server with an old disk
    /// to wait.
    pub async fn configure(&self, settings: ClusterSettings) -> Result<()> {
        let version = self.commit(MetadataCommand::Configure(settings)).await?;
        match self.server_that_lacks(version).await.map_err(Error::in_doubt)? {
            Some(id) if settings.require_witness => Err(Error::timed_out(format!(
                "the setting is on, but old disks may still go unnoticed until server {id} has \
                 saved it; start or drain that server, and repeat this call"
            ))),
            _ => Ok(()),
        }
    }

    /// Forbids or allows raising the cluster's format version. Once a hold has succeeded, the
    /// version cannot rise.
    pub async fn hold_format(&self, is_held: bool) -> Result<()> {
        self.change_everywhere(MetadataCommand::HoldFormat(is_held)).await
    }

    /// Has the write path carry out an operation, and returns its reply, which is of the same kind.
    /// An error means that nothing was changed, unless it is a time-out.
    pub async fn operate(
        &self,
        collection: CollectionId,
        operation: Operation,
    ) -> Result<WritePathReply> {
        self.operate_after(Duration::ZERO, collection, operation).await
    }

    /// The same for a caller that has already `spent` some of the operation's time.
    pub async fn operate_after(
        &self,
        spent: Duration,
        collection: CollectionId,
        operation: Operation,
    ) -> Result<WritePathReply> {
        let timeout = match &operation {
            Operation::Write(writes) => limits::write_timeout(writes.len()),
            Operation::Get(_) | Operation::Read { .. } | Operation::List(_) => REQUEST_TIMEOUT,
            Operation::Graves(_) | Operation::Inserts(_) | Operation::BeginFill(_) => {
                REQUEST_TIMEOUT
            }
            Operation::Locate(_) => REQUEST_TIMEOUT,
            Operation::Check => CHECK_TIMEOUT,
        };
        let timeout = timeout.saturating_sub(spent);
        ask!(self, Request::Operate(collection, operation, timeout), Reply::Operated(reply) => reply)
    }

    pub async fn status(&self) -> Result<Status> {
        ask!(self, Request::Status, Reply::Status(status) => status)
    }

    pub async fn room(&self) -> Result<Room> {
        ask!(self, Request::Room, Reply::Room(room) => room)
    }

    /// Pays for a slice of upkeep, and returns how long it has to wait.
    pub async fn book(&self, chore: Chore, cost: Duration) -> Result<Duration> {
        ask!(self, Request::Book(chore, cost), Reply::Booked(wait) => wait)
    }

    /// Makes a request that creates or changes a collection, and returns the collection's id.
    pub async fn change(&self, request: Request) -> Result<CollectionId> {
        ask!(self, request, Reply::Changed { collection: Some(id), .. } => id)
    }

    /// Changes the metadata, and returns a version that includes the change.
    pub async fn commit(&self, command: MetadataCommand) -> Result<u64> {
        ask!(self, Request::Change(command), Reply::Changed { version, .. } => version)
    }

    pub async fn change_everywhere(&self, command: MetadataCommand) -> Result<()> {
        let version = self.commit(command).await?;
        self.everywhere(SPREAD_TIMEOUT, |server| server.metadata_version >= version).await;
        Ok(())
    }

    /// Waits for the live servers to save this version of the metadata. Returns a server, live or
    /// not, that is not known to have done so.
    async fn server_that_lacks(&self, version: u64) -> Result<Option<ServerId>> {
        let has_saved =
            |server: &ServerStatus| server.metadata_version >= version && !server.disk_full;
        self.everywhere(SPREAD_TIMEOUT, has_saved).await;
        let servers = self.status().await?.servers;
        Ok(servers.iter().find(|server| !has_saved(server)).map(|server| server.id))
    }

    /// Waits until `is_so` holds for every live server, and returns whether that happened within
    /// `patience`.
    pub async fn everywhere(
        &self,
        patience: Duration,
        is_so: impl Fn(&ServerStatus) -> bool,
    ) -> bool {
        let holds =
            |status: &Status| status.servers.iter().filter(|s| s.up).all(&is_so).then_some(());
        self.poll_status(patience, holds).await.is_some()
    }

    /// Polls the cluster's status at least once, and until `outcome` gives something, or `patience` runs out.
    pub async fn poll_status<T>(
        &self,
        patience: Duration,
        mut outcome: impl FnMut(&Status) -> Option<T>,
    ) -> Option<T> {
        let started = Instant::now();
        loop {
            if let Some(outcome) = self.status().await.ok().and_then(|status| outcome(&status)) {
                return Some(outcome);
            }
            if started.elapsed() >= patience {
                return None;
            }
            sleep((started.elapsed() / 4).clamp(SHORTEST_POLL, LONGEST_POLL)).await;
        }
    }

    async fn request(&self, request: Request) -> Result<Reply> {
        let call = Call::current();
        let key = call.as_ref().map(|call| call.searcher().key()).unwrap_or_default();
        let Some(permit) = self.permits.take(&request, key) else {
            return Err(from_node(NodeError::Overloaded));
        };
        let (reply, answer) = oneshot::channel();
        let caller = Caller { reply, permit, call };
        self.inbox.push(InboxEvent::Request(request, caller));
        match answer.await {
            Ok(Reply::Failed(error)) => Err(from_node(error)),
            Ok(reply) => Ok(reply),
            // The control thread has stopped. It may already have forwarded the request, so the
            // outcome is unknown.
            Err(_) => Err(Error::timed_out("the server stopped before it knew the outcome")),
        }
    }
}

/// The API's form of an error from the node.
pub fn from_node(error: NodeError) -> Error {
    let code = match error {
        NodeError::NoSuchCollection => ErrorCode::NotFound,
        NodeError::NameTaken => ErrorCode::AlreadyExists,
        NodeError::Invalid(_) => ErrorCode::InvalidArgument,
        NodeError::Unavailable(_) | NodeError::Damaged(_) => ErrorCode::Unavailable,
        NodeError::Overloaded => ErrorCode::Overloaded,
        NodeError::TooLarge => ErrorCode::TooLarge,
        NodeError::TimedOut(_) => ErrorCode::DeadlineExceeded,
    };
    Error::new(code, error.to_string())
}
