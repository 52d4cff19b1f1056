//! The Rust client of Trellis.
//!
//! ```no_run
//! use trellis_client::{Client, CollectionSettings, Error, Point, SearchRequest};
//!
//! # async fn example() -> Result<(), Error> {
//! let client = Client::connect("http://127.0.0.1:7700").await?;
//! client.create_collection("photos", CollectionSettings::new(2)).await?;
//! client.upsert("photos", vec![Point::new(7, vec![0.5, 1.0])]).await?;
//! let reply = client.search("photos", SearchRequest::new(vec![0.5, 0.9])).await?;
//! assert_eq!(reply.hits[0].id, 7);
//! # Ok(())
//! # }
//! ```
//!
//! From one address the client learns the whole cluster (`routes`). It sends each search straight
//! to a server that holds the query's neighbourhood, and to another if that server fails
//! (`search`). Searches to one server share a few streams (`stream`), on which a busy client
//! gathers batches (`queues`). A write is sent again only if
//! it certainly had no effect (`write`). Any other change that may have been made, as when its
//! connection breaks, fails with `DeadlineExceeded` or `Internal`.

mod access;
mod aliases;
mod backup;
mod by_filter;
mod call;
mod distance;
mod health;
mod import;
mod layouts;
mod members;
mod new_fields;
mod question;
mod queues;
mod resend;
mod routes;
mod search;
mod server;
mod slow_log;
mod stream;
mod write;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
pub use trellis_api::{
    Alias, CheckReport, ClusterSettings, ClusterStatus, Collection, CollectionSettings,
    CollectionUpdate, Datatype, DrainReport, Error, ErrorCode, FacetRequest, FacetValue, FieldType,
    FilterRequest, GetReply, Hit, Id, IdPage, IdType, Metric, Outcome, PartitionStatus,
    PayloadChange, Point, PointPage, ScrollRequest, SearchParts, SearchReply, SearchRequest,
    ServerStatus, SlowLog, Span, SparseSettings, Stall, StoredPoint, Trace, Vector, VectorSettings,
    Vectors, WaiverReport, WriteResult,
};
use trellis_api::{Result, proto};
use trellis_routing::Hedger;
use trellis_types::format::FormatVersion;
use trellis_types::timing::{CALL_TIMEOUT, READ_TIMEOUT};

pub use crate::access::Access;
pub use crate::backup::{BackedUp, BackupRequest};
pub use crate::by_filter::SearchPages;
use crate::call::{Failure, call};
pub use crate::import::*;
pub use crate::resend::{resend_refused, resend_versioned};
use crate::routes::Routes;
pub use crate::slow_log::SlowSearch;

/// A server ends a check that makes no progress, so this is never meant to pass.
const CHECK_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);
const HEDGE_BURST: u32 = 256;

/// A connection to a cluster. Clones share it. It does its background work on the Tokio runtime
/// on which it was connected, until the last clone is dropped.
#[derive(Clone)]
pub struct Client {
    routes: Arc<Routes>,
    hedger: Arc<Mutex<Hedger>>,
}

impl Client {
    /// Connects to a whole cluster through the server at a URL, or through the first that answers
    /// if it lists several with commas between.
    pub async fn connect(access: impl Into<Access>) -> Result<Self> {
        Routes::discover(access.into(), false, Arc::default()).await.map(Self::new)
    }

    /// Connects only to the server at a URL, which then coordinates every call.
    pub async fn pinned(access: impl Into<Access>) -> Result<Self> {
        Routes::discover(access.into(), true, Arc::default()).await.map(Self::new)
    }

    /// As [`connect`](Self::connect), to this client's cluster. The two clients have connections of
    /// their own, but share one copy of each router. Use it in a program with a runtime on each core.
    pub async fn connect_another(&self, access: impl Into<Access>) -> Result<Self> {
        let access = Access { cluster: self.routes.dialer.cluster(), ..access.into() };
        Routes::discover(access, false, self.routes.layouts.clone()).await.map(Self::new)
    }

    /// The id of the cluster that this client keeps to, unless its servers are too old to have told it.
    pub fn cluster_id(&self) -> Option<String> {
        self.routes.dialer.cluster()
    }

    fn new(routes: Arc<Routes>) -> Self {
        Self { routes, hedger: Arc::new(Mutex::new(Hedger::new(HEDGE_BURST))) }
    }

    /// Warms the client up, so that the first searches of `collection` are not slow: fetches its
    /// router, and connects to every search thread of every server that is up.
    pub async fn prepare(&self, collection: &str) -> Result<()> {
        self.routes.follow(collection).await?;
        self.routes.connect_all().await;
        Ok(())
    }

    /// Creates a collection. Doing so again with the same settings changes nothing.
    pub async fn create_collection(
        &self,
        name: &str,
        settings: CollectionSettings,
    ) -> Result<Collection> {
        self.require_format_9(!settings.is_plain(), "vectors can be named or optional").await?;
        let settings = Some(settings.into());
        let request = proto::CreateCollectionRequest { collection: name.to_owned(), settings };
        call!(self, create_collection(request), IfNotTaken, CALL_TIMEOUT)
            .map_err(Failure::of_change)?
            .try_into()
    }

    /// A collection's settings and count.
    pub async fn collection(&self, name: &str) -> Result<Collection> {
        call!(self, get_collection(named(name)), Always, READ_TIMEOUT)?.try_into()
    }

    /// Changes a collection's fields or its target recall.
    pub async fn update_collection(
        &self,
        name: &str,
        update: CollectionUpdate,
    ) -> Result<Collection> {
        let request = update.into_request(name);
        call!(self, update_collection(request), IfNotTaken, CALL_TIMEOUT)
            .map_err(Failure::of_change)?
            .try_into()
    }

    pub async fn collections(&self) -> Result<Vec<Collection>> {
        let list = call!(self, list_collections(proto::Empty {}), Always, READ_TIMEOUT)?;
        list.collections.into_iter().map(Collection::try_from).collect()
    }

    /// Deletes a collection with all its points, and returns what it was. If one of its partitions
    /// has no majority this times out, and the deletion finishes by itself once the majority is
    /// back. It is refused while an alias stands for the collection.
    pub async fn delete_collection(&self, name: &str) -> Result<Collection> {
        self.send_deletion(name, false).await
    }

    /// Deletes a collection even if one of its partitions has lost the disks of a majority of its
    /// replicas. Every server must be up, since a server that is merely cut off would go on
    /// answering.
    pub async fn force_delete_collection(&self, name: &str) -> Result<Collection> {
        self.send_deletion(name, true).await
    }

    async fn send_deletion(&self, name: &str, force: bool) -> Result<Collection> {
        let request = proto::DeleteCollectionRequest { collection: name.to_owned(), force };
        call!(self, delete_collection(request), IfNotTaken, CALL_TIMEOUT)
            .map_err(Failure::of_change)?
            .try_into()
    }

    /// The points with these ids. Absent ids are left out. If an operator has given a partition up for lost,
    /// no id is known to be absent, so the call fails unless it finds them all.
    pub async fn get(&self, collection: &str, ids: Vec<u64>) -> Result<Vec<StoredPoint>> {
        self.get_ids(collection, ids).await
    }

    /// As [`get`](Self::get), for ids of either type.
    pub async fn get_ids(
        &self,
        collection: &str,
        ids: impl IntoIterator<Item: Into<Id>>,
    ) -> Result<Vec<StoredPoint>> {
        let ids: Vec<Id> = ids.into_iter().map(Into::into).collect();
        let wanted = ids.len();
        self.get_surviving(collection, ids).await?.into_whole(wanted)
    }

    /// As [`get_ids`](Self::get_ids), even if the collection has lost a partition for good. The reply then
    /// says that it is partial.
    pub async fn get_surviving(
        &self,
        collection: &str,
        ids: impl IntoIterator<Item: Into<Id>>,
    ) -> Result<GetReply> {
        let request = proto::IdsRequest::new(collection, ids.into_iter().map(Into::into).collect());
        Ok(call!(self, get(request), Always, READ_TIMEOUT)?)
    }

    /// A page of ids, integers in ascending order. `from` is 0, or the last page's [`IdPage::next_from`].
    pub async fn list_ids(&self, collection: &str, from: impl Into<Id>) -> Result<IdPage> {
        self.list(collection, from.into(), false, 0).await
    }

    /// As [`list_ids`](Self::list_ids), even if the collection has lost a partition for good. The page
    /// then says that it is partial.
    pub async fn list_surviving_ids(
        &self,
        collection: &str,
        from: impl Into<Id>,
    ) -> Result<IdPage> {
        self.list(collection, from.into(), true, 0).await
    }

    /// As those, for a caller that copies the points whole. It is refused if the cluster's format is newer than
    /// this library, since points may then hold more than a get returns.
    pub async fn list_ids_to_copy(
        &self,
        collection: &str,
        from: Id,
        allow_partial: bool,
    ) -> Result<IdPage> {
        self.list(collection, from, allow_partial, FormatVersion::NEWEST.0.into()).await
    }

    /// Fails with `AlreadyExists` if that part of a run has been exported with another `attempt`.
    pub async fn note_export(&self, part: proto::ExportedPart) -> Result<()> {
        // An older server lacks the call, and its cluster could not keep the record.
        if self.cluster().await?.format >= FormatVersion::WHOLE_WRITES.0.into() {
            call!(self, note_export(part), Always, CALL_TIMEOUT)?;
        }
        Ok(())
    }

    async fn list(
        &self,
        collection: &str,
        from: Id,
        allow_partial: bool,
        copies_format: u32,
    ) -> Result<IdPage> {
        let (from, cursor) = from.into_fields();
        let cursor = cursor.or((from == 0).then(String::new));
        let request = proto::ListIdsRequest {
            collection: collection.to_owned(),
            from,
            allow_partial,
            cursor,
            copies_format: Some(copies_format),
        };
        Ok(call!(self, list_ids(request), Always, READ_TIMEOUT)?)
    }

    pub async fn cluster(&self) -> Result<ClusterStatus> {
        Ok(call!(self, get_cluster(proto::Empty {}), Always, READ_TIMEOUT)?)
    }

    /// Changes the cluster settings that are given, and returns all of the settings.
    pub async fn configure(&self, settings: ClusterSettings) -> Result<ClusterSettings> {
        call!(self, configure(settings), IfNotTaken, CALL_TIMEOUT).map_err(Failure::of_change)
    }

    /// Begins to move everything off a server, which is then removed. Call it again to see the
    /// progress.
    pub async fn drain(&self, server: u32) -> Result<DrainReport> {
        Ok(call!(self, drain(proto::DrainRequest { server: Some(server) }), Always, CALL_TIMEOUT)?)
    }

    /// Tells `server` to stop waiting for witnesses that are gone for good. The client must be
    /// [pinned](Self::pinned) to it.
    pub async fn end_wait(&self, server: u32, without: &[u32]) -> Result<WaiverReport> {
        let request = proto::WaiverRequest { server: Some(server), without: without.into() };
        call!(self, end_wait(request), IfNotTaken, CALL_TIMEOUT).map_err(Failure::of_change)
    }

    /// Lets `server` revive whatever has lost the disks of a majority. The client must be
    /// [pinned](Self::pinned) to it.
    pub async fn revive(&self, server: u32, without: &[u32]) -> Result<WaiverReport> {
        let request = proto::WaiverRequest { server: Some(server), without: without.into() };
        call!(self, revive(request), IfNotTaken, CALL_TIMEOUT).map_err(Failure::of_change)
    }

    /// Waits for backlogs to drain, then audits a collection's graph.
    pub async fn check(&self, collection: &str) -> Result<CheckReport> {
        Ok(call!(self, check(named(collection)), IfNotTaken, CHECK_TIMEOUT)?)
    }
}

fn named(collection: &str) -> proto::CollectionName {
    proto::CollectionName { collection: collection.to_owned() }
}
