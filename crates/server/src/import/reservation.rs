//! The metadata changes by which an import creates a collection. Clients cannot see the collection
//! until the last step publishes it.
//!
//! The import's orchestrator holds a [`Reservation`]. The workers on every server use the methods
//! that this module adds to [`Handle`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use trellis_api::{Error, ErrorCode, Result};
use trellis_cluster::{Metadata, MetadataCommand, Settings};
use trellis_graph::Router;
use trellis_node::{ApiView, Request, ServerStatus, Status};
use trellis_replica::WriteLayout;
use trellis_store::{Blobs, Manifest};
use trellis_types::format::{self, FormatVersion};
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{CollectionId, Fields, PartitionId, ServerId};

use crate::Handle;
use crate::handle::from_node;

/// How long an import waits for all of its replicas to be copied and to start serving.
const SERVED_TIMEOUT: Duration = Duration::from_secs(1800);
const OUTSIDER_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a partition's last replica is waited for, beyond the time that writing took.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a worker waits for a new collection to reach its copy of the metadata. After that it
/// assumes that the collection was never reserved.
const GOSSIP_TIMEOUT: Duration = Duration::from_secs(20);

/// How often attaching a partition is tried. The metadata group is at its busiest when every
/// builder attaches at once, and one failure would waste the whole build.
const ATTACH_TRIES: usize = 8;
const ATTACH_PAUSE: Duration = Duration::from_secs(1);

/// A name that is held for an import. Dropping it before [`publish`](Self::publish) aborts the
/// import, as does the death of this server.
pub struct Reservation {
    handle: Arc<Handle>,
    pub collection: CollectionId,
    _alive: Arc<()>,
}

impl Handle {
    /// A collection that is to be filled `by_upserts` takes them at once. It has no fields yet, since
    /// some rows may be from before their fields were declared.
    pub async fn reserve(
        self: &Arc<Self>,
        mut settings: Settings,
        by_upserts: bool,
    ) -> Result<Reservation> {
        self.check_fields(&settings.point_schema.fields)?;
        let alive = Arc::new(());
        let importer = Arc::downgrade(&alive);
        let collection = if by_upserts {
            // Replicas are placed from the local metadata, so it should list every server.
            self.look_up(None, LOOKUP_TIMEOUT).await?;
            let what = "a collection with named, sparse or optional vectors, or with nothing but \
                        deletes, can be restored or imported anew";
            self.require_format(FormatVersion::WHOLE_WRITES, what)?;
            settings.point_schema.fields.clear();
            self.create_and_await(Request::CreateHidden { settings, importer }).await?
        } else {
            self.change(Request::Reserve { settings, importer }).await?
        };
        Ok(Reservation { handle: self.clone(), collection, _alive: alive })
    }

    /// Waits until a collection's layout and router have reached this server.
    pub async fn layout(&self, collection: CollectionId) -> Result<Arc<WriteLayout>> {
        let known = self.api_view_with(|api_view| {
            let is_listed = api_view.metadata.collections.contains_key(&collection);
            (is_listed || is_dropped(api_view, collection)).then_some(())
        });
        tokio::time::timeout(GOSSIP_TIMEOUT, known).await.map_err(|_| gone())?;
        self.api_view_with(|api_view| match api_view.layouts.get(&collection) {
            Some(layout) => Some(Ok(layout.clone())),
            None => is_dropped(api_view, collection).then_some(Err(gone())),
        })
        .await
    }

    /// Where a partition's blobs go. They are removed if its import is aborted.
    pub fn blobs(&self, partition: PartitionId) -> Blobs {
        Blobs::new(self.disk.clone(), partition)
    }

    /// Records a partition's first checkpoint, whose blobs are on this server, in the metadata. The
    /// partition's replicas then fetch the blobs and start.
    pub async fn attach(&self, partition: PartitionId, manifest: Manifest) -> Result<()> {
        let is_attached = |api_view: &ApiView| {
            api_view.metadata.partitions.get(&partition)?.origin.is_some().then_some(())
        };
        let is_transient =
            |code| matches!(code, ErrorCode::DeadlineExceeded | ErrorCode::Unavailable);
        let insist = async {
            let mut tries = 1..ATTACH_TRIES;
            loop {
                match self.change(Request::Attach(partition, manifest.clone())).await {
                    Err(error) if is_transient(error.code) && tries.next().is_some() => {
                        sleep(ATTACH_PAUSE).await
                    }
                    outcome => return outcome.map(drop),
                }
            }
        };
        // Also watch the metadata, because a try that timed out may take effect late, and the retry
        // is then rejected.
        tokio::select! {
            biased;
            () = self.api_view_with(is_attached) => Ok(()),
            outcome = insist => outcome,
        }
    }

    /// Whether any import is under way in the cluster.
    pub fn is_importing(&self) -> bool {
        let metadata = self.metadata();
        metadata.is_ok_and(|metadata| metadata.collections.values().any(|c| c.importer.is_some()))
    }

    /// Resolves when the collection has been published or aborted.
    pub async fn import_ended(&self, collection: CollectionId) {
        self.api_view_with(|api_view| has_ended(api_view, collection).then_some(())).await;
    }
}

impl Reservation {
    /// Records the collection's router and partitions in the metadata. The router's owners are indexes
    /// into `placements`. Returns once this server uses the layout.
    pub async fn lay_out(&self, router: &Router, placements: Vec<Vec<ServerId>>) -> Result<()> {
        let collection = self.collection;
        let blobs = self.handle.blobs(Metadata::router_owner(collection));
        let bytes = format::encode(router);
        let written = spawn_blocking(move || blobs.write(&bytes)).await;
        let written = written.expect("a panic aborts the server");
        let router = written.map_err(|error| Error::unavailable(error.to_string()))?;
        let command =
            MetadataCommand::LayOut { collection, router, owners: Vec::new(), placements };
        self.handle.commit(command).await?;
        self.handle.layout(collection).await.map(drop)
    }

    /// Waits until a majority of each partition has its rows, and every live server can search the
    /// collection by its id. One whose disk is full cannot store the router, and so is not waited for.
    /// One that is up but not among `members` may have a hung disk, and is waited for only briefly.
    /// A member that is slow is waited for longer, by `room_timeout`, which grows with the collection.
    /// Fails if full disks keep a partition from a majority for `room_timeout`.
    pub async fn served(&self, members: &[ServerId], room_timeout: Duration) -> Result<()> {
        let (mut had_room_at, mut had_majorities_at) = (Instant::now(), None);
        let mut started = BTreeSet::new();
        let outcome = |status: &Status| {
            // A server says so only if each partition has a leader, and a replica has no vote before it
            // has its rows. So at least one must say so.
            let serves = |server: &ServerStatus| server.served.contains(&self.collection);
            let awaited = status.servers.iter().filter(|server| server.up && !server.disk_full);
            if status.servers.iter().any(serves) && awaited.clone().all(serves) {
                return Some(Ok(()));
            }
            // No server says so while a live one lacks its replicas, or is too slow to get leases. And among
            // thousands of replicas, some are always between leaders.
            let partitions = || status.metadata.partitions_of(self.collection);
            let is_placed = |id| partitions().any(|it| status.metadata.placement(it).contains(&id));
            let is_in_the_way = |server: &ServerStatus| {
                !members.contains(&server.id)
                    && (is_placed(server.id) || status.servers.iter().any(serves))
            };
            if let Some(late) = self.late_servers(&status.metadata, &mut started) {
                let is_late = |server: &ServerStatus| late.contains(&server.id);
                let has_straggler =
                    awaited.clone().any(is_late) && !awaited.clone().any(is_in_the_way);
                let patience =
                    if has_straggler { STRAGGLER_TIMEOUT + room_timeout } else { OUTSIDER_TIMEOUT };
                if had_majorities_at.get_or_insert_with(Instant::now).elapsed() >= patience {
                    return Some(Ok(()));
                }
            }
            match self.check_room(status) {
                Ok(()) => had_room_at = Instant::now(),
                failure if had_room_at.elapsed() >= room_timeout => return Some(failure),
                Err(_) => {}
            }
            None
        };
        let too_slow = "the new replicas did not all start; see `trellis status`";
        tokio::select! {
            outcome = self.handle.poll_status(SERVED_TIMEOUT, outcome) => {
                outcome.unwrap_or_else(|| Err(Error::unavailable(too_slow)))
            }
            () = self.handle.import_ended(self.collection) => Err(gone()),
        }
    }

    /// Adds the replicas that answer searches now to `started`. Once that has a majority of each
    /// partition's voters, returns the servers of the rest.
    fn late_servers(
        &self,
        metadata: &Metadata,
        started: &mut BTreeSet<(PartitionId, ServerId)>,
    ) -> Option<BTreeSet<ServerId>> {
        let view = self.handle.view();
        let layout = &view.collections.get(&self.collection)?.layout;
        let (mut all_late, mut has_majorities) = (BTreeSet::new(), true);
        for partition in metadata.partitions_of(self.collection) {
            started.extend(layout.servers_of(partition).iter().map(|&it| (partition, it)));
            let voters = metadata.voters(partition);
            let late = voters.iter().filter(|&&voter| !started.contains(&(partition, voter)));
            has_majorities &= 2 * late.clone().count() < voters.len();
            all_late.extend(late);
        }
        has_majorities.then_some(all_late)
    }

    /// Fails unless a majority of each partition's servers have room on their disks.
    fn check_room(&self, Status { metadata, servers, .. }: &Status) -> Result<()> {
        for partition in metadata.partitions_of(self.collection) {
            let voters = metadata.voters(partition);
            let full = servers.iter().filter(|it| it.disk_full && voters.contains(&it.id));
            let full = Vec::from_iter(full.map(|server| server.id.to_string()));
            if 2 * full.len() >= voters.len() {
                let message = format!(
                    "the collection does not fit on the disks (full servers: {}); make room, add \
                     servers, or import fewer rows",
                    full.join(", ")
                );
                return Err(Error::new(ErrorCode::TooLarge, message));
            }
        }
        Ok(())
    }

    /// Declares the fields of a collection that has been filled by upserts.
    pub async fn declare(&self, fields: &Fields) -> Result<()> {
        let fields = fields.iter().map(|(path, &kind)| (path.clone(), Some(kind))).collect();
        self.handle.commit(MetadataCommand::Declare(self.collection, None, fields)).await.map(drop)
    }

    /// Makes the collection visible, and waits a while for every live server to show it.
    pub async fn publish(self) -> Result<()> {
        self.handle.change_everywhere(MetadataCommand::Publish(self.collection)).await
    }
}

fn gone() -> Error {
    from_node(trellis_node::Error::NoSuchCollection)
}

fn is_dropped(api_view: &ApiView, collection: CollectionId) -> bool {
    api_view.metadata.is_dropped(Metadata::router_owner(collection))
}

fn has_ended(api_view: &ApiView, collection: CollectionId) -> bool {
    let known = api_view.metadata.collections.get(&collection);
    is_dropped(api_view, collection)
        || known.is_some_and(|collection| collection.reserved_by().is_none())
}
