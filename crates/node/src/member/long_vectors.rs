//! How every server learns the longest vectors of every partition that ranks by dot product.
//!
//! A server with a current replica uses that replica's list. To all others the partition's leader
//! announces the list's digest, whenever it changes and again at intervals, and a server that has
//! another list asks for this one. A server with no list at all asks any replica without waiting.
//!
//! The lists are soft state, and only hints. One that is out of date stays in use until it is
//! replaced, since a search checks every vertex that it names at that vertex's own partition.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_graph::LongVectors;
use trellis_types::{CollectionId, Metric, Moment, PartitionId, ServerId};

use super::Member;
use crate::Channel;
use crate::wire::{LongVectorsMessage, Message};

/// Repeating the announcements makes up for any message that was lost.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct LongVectorLists {
    lists: BTreeMap<PartitionId, Arc<LongVectors>>,
    /// A list has changed since the view was published.
    is_unpublished: bool,
    announce_at: Moment,
    ask_at: Moment,
    /// How often missing lists have been asked for, so that each attempt goes to another replica.
    attempts: usize,
}

impl LongVectorLists {
    /// Those of these partitions' lists that name any vector.
    pub fn of(&self, partitions: &[PartitionId]) -> Vec<Arc<LongVectors>> {
        let lists = partitions.iter().filter_map(|partition| self.lists.get(partition));
        lists.filter(|list| !list.is_empty()).cloned().collect()
    }

    fn has(&self, partition: PartitionId, digest: u64) -> bool {
        self.lists.get(&partition).is_some_and(|list| list.digest() == digest)
    }

    /// Returns whether the list is a new one.
    fn keep(&mut self, partition: PartitionId, list: &Arc<LongVectors>) -> bool {
        let is_new = !self.has(partition, list.digest());
        if is_new {
            self.lists.insert(partition, list.clone());
            self.is_unpublished = true;
        }
        is_new
    }
}

impl Member {
    /// Takes up and announces the local replicas' lists, and publishes whatever has changed.
    pub(super) fn poll_long_vectors(&mut self) {
        let (me, is_round) = (self.cx.me, self.cx.now >= self.long_vectors.announce_at);
        if is_round {
            self.long_vectors.announce_at = self.cx.now + ANNOUNCE_EVERY;
            self.long_vectors.lists.retain(|id, _| self.cx.metadata.partitions.contains_key(id));
        }
        for (partition, list) in self.cx.partitions.long_vectors() {
            if !self.cx.has_lease(partition) {
                continue;
            }
            let is_new = self.long_vectors.keep(partition, list);
            if (is_new || is_round) && self.cx.leads(partition) {
                for (server, _) in self.cx.roster.pulses().filter(|&(server, _)| server != me) {
                    let announcement = LongVectorsMessage::Announce(list.digest());
                    self.cx.post.send(
                        server,
                        Channel::Control,
                        &Message::LongVectors(partition, announcement),
                    );
                }
            }
        }
        if std::mem::take(&mut self.long_vectors.is_unpublished) {
            self.publish_long_vectors();
            self.publish_standing();
        }
    }

    pub(super) fn ask_for_missing_long_vectors(&mut self) {
        if self.cx.now < self.long_vectors.ask_at {
            return;
        }
        self.long_vectors.attempts += 1;
        let collections = self.collections.open().keys();
        for partition in Vec::from_iter(collections.flat_map(|&id| self.missing_long_vectors(id))) {
            let servers = Vec::from_iter(self.cx.servers_serving(partition));
            let server = servers[self.long_vectors.attempts % servers.len()];
            if server != self.cx.me {
                self.cx.send(server, Message::LongVectors(partition, LongVectorsMessage::Want));
                self.long_vectors.ask_at = self.cx.now + ASK_AGAIN_AFTER;
            }
        }
    }

    /// The partitions of a collection for which this server has no list, though it could get one.
    pub(super) fn missing_long_vectors(
        &self,
        collection: CollectionId,
    ) -> impl Iterator<Item = PartitionId> {
        let open = self.collections.open().get(&collection);
        let by_dot = open.filter(|open| open.space.schema().metric == Metric::Dot);
        by_dot.into_iter().flat_map(|open| open.layout.partitions.iter().copied()).filter(|&id| {
            !self.long_vectors.lists.contains_key(&id)
                && self.cx.servers_serving(id).next().is_some()
        })
    }

    pub(super) fn handle_long_vectors_message(
        &mut self,
        from: ServerId,
        partition: PartitionId,
        message: LongVectorsMessage,
    ) {
        let own = self.cx.partitions.long_vectors().find(|&(id, _)| id == partition);
        let own = own.filter(|_| self.cx.has_lease(partition)).map(|(_, list)| list.clone());
        let answer = match (message, own) {
            (LongVectorsMessage::Want, Some(list)) => LongVectorsMessage::List(list),
            (LongVectorsMessage::Announce(digest), None)
                if !self.long_vectors.has(partition, digest) =>
            {
                LongVectorsMessage::Want
            }
            (LongVectorsMessage::List(list), None) => {
                self.long_vectors.keep(partition, &list);
                return;
            }
            _ => return,
        };
        self.cx.send(from, Message::LongVectors(partition, answer));
    }
}
