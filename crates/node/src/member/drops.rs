//! Dropping a collection, so that no server answers from it once the drop is acknowledged.
//!
//! Searches and writes never ask the metadata, so removing a collection from it would not stop a
//! server that has not heard. What stops that server is the partitions themselves:
//!
//! 1. The metadata marks the collection as being dropped. It keeps its name.
//! 2. Each partition's leader closes its Raft group, and reports when that has settled. No replica
//!    of a closed group has a lease, and its leader takes no writes or reads.
//! 3. The metadata removes each closed partition, and with the last frees the name. That is the
//!    moment at which the drop takes effect, and only then is it acknowledged.
//!
//! No one server drives this. Every step follows from the metadata, so a drop that has begun is
//! finished through any crash, as soon as its partitions have majorities.

use trellis_cluster::Command;
use trellis_types::{CollectionId, Moment, PartitionId};

use super::Member;
use crate::{Error, Reply, RequestId};

/// A request for a drop that the metadata has decided on, and that has yet to take effect.
pub struct PendingDrop {
    request: RequestId,
    collection: CollectionId,
    /// To be given once the collection is gone. Of several drops only the first is a success.
    reply: Reply,
    deadline: Moment,
}

impl Member {
    /// Does step 2 for the partitions that this server leads.
    pub(super) fn close_dropped_partitions(&mut self) {
        let dropping = self.cx.metadata.dropping_collections();
        let partitions = dropping.flat_map(|(id, _)| self.cx.metadata.partitions_of(id));
        let closed: Vec<_> =
            partitions.filter(|&partition| self.cx.groups.close(partition)).collect();
        if !closed.is_empty() {
            self.propose_unasked(Command::Closed(closed));
        }
    }

    pub(super) fn reply_when_dropped(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        reply: Reply,
        deadline: Moment,
    ) {
        self.drops.push(PendingDrop { request, collection, reply, deadline });
        self.answer_drops();
    }

    pub(super) fn answer_drops(&mut self) {
        let metadata = self.cx.metadata.clone();
        let is_gone = |drop: &mut PendingDrop| {
            metadata.collections.get(&drop.collection).is_none_or(|left| !left.is_dropping)
        };
        for PendingDrop { request, mut reply, .. } in self.drops.extract_if(.., is_gone) {
            if let Reply::Changed { version, .. } = &mut reply {
                *version = self.cx.metadata.version;
            }
            self.cx.reply(request, reply);
        }
    }

    /// Stops waiting for the drops whose time is up by `now`. The drops themselves go on.
    pub(super) fn fail_drops(&mut self, now: Moment) {
        let overdue: Vec<_> = self.drops.extract_if(.., |drop| drop.deadline <= now).collect();
        for PendingDrop { request, collection, .. } in overdue {
            let message = format!("the collection {}", self.progress_of_drop(collection));
            self.cx.reply(request, Reply::Failed(Error::TimedOut(message)));
        }
    }

    pub(super) fn drop_warnings(&self) -> impl Iterator<Item = String> {
        self.cx.metadata.dropping_collections().map(|(id, collection)| {
            format!("collection `{}` {}", collection.name, self.progress_of_drop(id))
        })
    }

    fn progress_of_drop(&self, collection: CollectionId) -> String {
        let is_leaderless = |&partition: &PartitionId| self.cx.groups.leader(partition).is_none();
        match self.cx.metadata.partitions_of(collection).find(is_leaderless) {
            Some(partition) => format!(
                "is being deleted, which will finish by itself, but partition {partition} has no \
                 majority; start its servers, or if they are gone for good, delete with `force`"
            ),
            None => "is being deleted, which will finish by itself".into(),
        }
    }
}
