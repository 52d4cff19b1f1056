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
use trellis_types::{CollectionId, PartitionId};

use super::MemberContext;

/// Does step 2 for the partitions that this server leads, and returns the report to propose.
pub fn close_partitions(cx: &mut MemberContext) -> Option<MetadataCommand> {
    let dropping = cx.metadata.dropping_collections();
    let partitions = dropping.flat_map(|(id, _)| cx.metadata.partitions_of(id));
    let closed: Vec<_> = partitions.filter(|&partition| cx.groups.close(partition)).collect();
    (!closed.is_empty()).then_some(MetadataCommand::Closed(closed))
}

pub fn warnings(cx: &MemberContext) -> impl Iterator<Item = String> {
    let dropping = cx.metadata.dropping_collections().filter(|(_, it)| it.head.is_none());
    dropping
        .map(|(id, collection)| format!("collection `{}` {}", collection.name, progress(cx, id)))
}

pub fn progress(cx: &MemberContext, collection: CollectionId) -> String {
    let is_leaderless = |&partition: &PartitionId| cx.groups.leader(partition).is_none();
    match cx.metadata.partitions_of_family(collection).find(is_leaderless) {
        Some(partition) => format!(
            "is being deleted, which will finish by itself, but partition {partition} has no \
             majority; start its servers, and if their disks are lost, delete with `force`"
        ),
        None => "is being deleted, which will finish by itself".into(),
    }
}
