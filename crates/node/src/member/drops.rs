//! Dropping a collection, so that no server answers from it once the drop is acknowledged.
//!
//! Searches and writes never consult the metadata, so removing a collection from it would not stop
//! a server whose copy is stale. The partitions themselves stop that server:
//!
//! 1. The metadata marks the collection as being dropped. It keeps its name.
//! 2. Each partition's leader closes its Raft group, and reports when that has settled. No replica
//!    of a closed group has a lease, and its leader takes no writes or reads.
//! 3. The metadata removes each closed partition, and with the last frees the name. That is the
//!    moment at which the drop takes effect, and only then is it acknowledged.
//!
//! No one server drives this. Every step follows from the metadata, so a drop that has begun is
//! finished through any crash, as soon as its partitions have majorities.

use trellis_cluster::MetadataCommand;
use trellis_types::{CollectionId, Moment, PartitionId};

use super::MemberContext;
use crate::{Error, Reply, RequestId};

/// The requests for drops that the metadata has decided on, and that have yet to take effect.
#[derive(Default)]
pub struct Drops(Vec<PendingDrop>);

pub struct PendingDrop {
    pub request: RequestId,
    pub collection: CollectionId,
    /// The reply to give once the collection is gone. Of several drops of one collection, only the
    /// first succeeds.
    pub reply: Reply,
    pub deadline: Moment,
}

impl Drops {
    pub fn reply_when_dropped(&mut self, cx: &mut MemberContext, drop: PendingDrop) {
        self.0.push(drop);
        self.answer(cx);
    }

    pub fn answer(&mut self, cx: &mut MemberContext) {
        let metadata = cx.metadata.clone();
        let is_gone = |drop: &mut PendingDrop| {
            metadata.collections.get(&drop.collection).is_none_or(|left| !left.is_dropping)
        };
        for PendingDrop { request, mut reply, .. } in self.0.extract_if(.., is_gone) {
            if let Reply::Changed { version, .. } = &mut reply {
                *version = metadata.version;
            }
            cx.reply(request, reply);
        }
    }

    /// Stops waiting for the drops whose time is up by `now`. The drops themselves go on.
    pub fn fail_overdue(&mut self, cx: &mut MemberContext, now: Moment) {
        for drop in self.0.extract_if(.., |drop| drop.deadline <= now) {
            let message = format!("the collection {}", progress(cx, drop.collection));
            cx.fail(drop.request, Error::TimedOut(message));
        }
    }
}

/// Does step 2 for the partitions that this server leads, and returns the report to propose.
pub fn close_partitions(cx: &mut MemberContext) -> Option<MetadataCommand> {
    let dropping = cx.metadata.dropping_collections();
    let partitions = dropping.flat_map(|(id, _)| cx.metadata.partitions_of(id));
    let closed: Vec<_> = partitions.filter(|&partition| cx.groups.close(partition)).collect();
    (!closed.is_empty()).then_some(MetadataCommand::Closed(closed))
}

pub fn warnings(cx: &MemberContext) -> impl Iterator<Item = String> {
    let dropping = cx.metadata.dropping_collections();
    dropping
        .map(|(id, collection)| format!("collection `{}` {}", collection.name, progress(cx, id)))
}

fn progress(cx: &MemberContext, collection: CollectionId) -> String {
    let is_leaderless = |&partition: &PartitionId| cx.groups.leader(partition).is_none();
    match cx.metadata.partitions_of(collection).find(is_leaderless) {
        Some(partition) => format!(
            "is being deleted, which will finish by itself, but partition {partition} has no \
             majority; start its servers, and if their disks are lost, delete with `force`"
        ),
        None => "is being deleted, which will finish by itself".into(),
    }
}
