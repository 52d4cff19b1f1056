//! How every server learns the longest vectors of every partition that ranks by dot product.
//!
//! A server with a current replica uses that replica's list. For all other servers, the partition's
//! leader announces the list's digest whenever it changes and again at intervals, and a server
//! whose list differs asks for the new one. A server with no list at all does not wait for an
//! announcement, but asks any replica, or any server if no replica is up. Until it has the list,
//! all of its searches visit that partition, whatever their query.
//!
//! A list also has the partition's [far groups](trellis_graph::FarGroups). Under other metrics a
//! partition has a list only once it has had such a group, and no search waits for it.
//!
//! The lists are soft state, and only hints. An outdated list stays in use until it is replaced.
//! That is safe because a search checks each listed vertex at the vertex's own partition.
//! A partition that is lost cannot give its list again, so [that one is saved](super::lost_lists).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_graph::LongVectors;
use trellis_types::format::FormatVersion;
use trellis_types::{Metric, Moment, PartitionId, ServerId};

use super::MemberContext;
use super::collections::Open;
use super::lost_lists::{LostLists, SavedLists, is_silent};
use crate::Channel;
use crate::wire::{LongVectorsMessage, Message};

/// Repeating the announcements makes up for any message that was lost.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

pub struct LongVectorLists {
    lists: BTreeMap<PartitionId, Arc<LongVectors>>,
    lost: LostLists,
    /// For each lost partition, all the lists that the live servers have of it.
    recalled: BTreeMap<PartitionId, Vec<Arc<LongVectors>>>,
    /// Whether a list has changed since the view was published.
    is_unpublished: bool,
    announce_at: Moment,
    ask_at: Moment,
    /// How often missing lists have been asked for, so that each attempt goes to another replica.
    attempts: usize,
    /// The same for the lists of far groups.
    rounds: usize,
}

impl LongVectorLists {
    pub fn new(saved: SavedLists) -> Self {
        Self {
            lists: BTreeMap::new(),
            lost: LostLists::new(saved),
            recalled: BTreeMap::new(),
            is_unpublished: false,
            announce_at: Moment::ZERO,
            ask_at: Moment::ZERO,
            attempts: 0,
            rounds: 0,
        }
    }

    /// The lists of these partitions, leaving out those that are empty.
    pub fn of(&self, partitions: &[PartitionId]) -> Vec<Arc<LongVectors>> {
        let lists = partitions.iter().flat_map(|id| match self.recalled.get(id) {
            Some(recalled) => recalled.as_slice(),
            None => self.lists.get(id).map_or(&[][..], std::slice::from_ref),
        });
        lists.filter(|list| !list.is_empty()).cloned().collect()
    }

    pub fn memory_bytes(&self) -> u64 {
        let lists = self.lists.values().chain(self.recalled.values().flatten());
        lists.map(|list| list.memory_bytes() as u64).sum()
    }

    /// Copies the local replicas' lists, and announces those of the partitions that this server
    /// leads. Returns whether any list has changed.
    pub fn poll(&mut self, cx: &mut MemberContext) -> bool {
        let is_round = cx.now >= self.announce_at;
        if is_round {
            self.announce_at = cx.now + ANNOUNCE_EVERY;
            self.lists.retain(|id, _| cx.metadata.partitions.contains_key(id));
            self.ask_for_groups_of_silent(cx);
        }
        for (id, list) in cx.partitions.long_vectors() {
            if cx.has_lease(id) && (self.keep(id, list) || is_round) && cx.leads(id) {
                let message = Message::LongVectors(id, LongVectorsMessage::Announce(list.digest()));
                for server in cx.liveness.live_peers() {
                    cx.messenger.send(server, Channel::Control, &message);
                }
            }
        }
        std::mem::take(&mut self.is_unpublished)
    }

    /// Nobody announces the far groups of a partition that is not serving, and a search needs them
    /// to know that it is partial. So a server that has no list asks the others in turn.
    fn ask_for_groups_of_silent(&mut self, cx: &mut MemberContext) {
        let peers = Vec::from_iter(cx.liveness.live_peers());
        if peers.is_empty() || cx.format < FormatVersion::SAFEGUARDS {
            return;
        }
        self.rounds += 1;
        let others = cx.collections.values().filter(|open| by_dot(open).next().is_none());
        let partitions = others.flat_map(|open| open.layout.partitions.iter().copied());
        let wanted = partitions.filter(|&id| !self.lists.contains_key(&id) && is_silent(cx, id));
        for partition in Vec::from_iter(wanted) {
            let want = Message::LongVectors(partition, LongVectorsMessage::Want);
            cx.send(peers[self.rounds % peers.len()], want);
        }
    }

    /// Saves the lists of lost partitions, and decides which saved lists are used.
    pub fn review_lost(&mut self, cx: &mut MemberContext) {
        let recall = |id| Some((id, self.lost.recall(cx, id, self.lists.get(&id))?));
        let recalled = cx.collections.values().flat_map(by_dot).filter_map(recall).collect();
        self.is_unpublished |= std::mem::replace(&mut self.recalled, recalled) != self.recalled;
        self.lost.observe(cx, &self.lists, &self.recalled);
    }

    pub fn handle_saved(&mut self, cx: &mut MemberContext, is_saved: bool) {
        self.lost.handle_saved(cx, is_saved);
    }

    pub fn ask_for_missing(&mut self, cx: &mut MemberContext) {
        if cx.now < self.ask_at {
            return;
        }
        self.attempts += 1;
        let partitions = cx.collections.values().flat_map(|open| {
            let collection = cx.metadata.collections.get(&open.layout.collection);
            let is_in_use = collection.is_some_and(|collection| collection.is_visible());
            by_dot(open).map(move |partition| (partition, is_in_use))
        });
        for (partition, is_in_use) in Vec::from_iter(partitions) {
            let mut servers = Vec::from_iter(cx.servers_serving(partition));
            if servers.is_empty() && is_in_use {
                servers = cx.liveness.live_servers();
                if cx.format >= FormatVersion::SAFEGUARDS {
                    self.ask_about_lost(cx, partition);
                }
            }
            let next = servers.get(self.attempts % servers.len().max(1));
            if let Some(&server) = next.filter(|&&to| to != cx.me && self.is_unlisted(partition)) {
                cx.send(server, Message::LongVectors(partition, LongVectorsMessage::Want));
                self.ask_at = cx.now + ASK_AGAIN_AFTER;
            }
        }
    }

    /// Asks the servers that have yet to answer, or else the next in turn. An old answer is not
    /// enough, as the partition may have come and gone while this server was cut off or paused.
    fn ask_about_lost(&mut self, cx: &mut MemberContext, partition: PartitionId) {
        let mut asked = self.lost.unheard(cx, partition);
        if asked.is_empty() {
            let peers = Vec::from_iter(cx.liveness.live_peers());
            asked.extend(peers.get((self.attempts + cx.me.0 as usize) % peers.len().max(1)));
        }
        let known = Vec::from_iter(self.lost.known(partition).into_keys());
        for server in asked {
            let recall = LongVectorsMessage::Recall(known.clone());
            cx.send(server, Message::LongVectors(partition, recall));
            self.ask_at = cx.now + ASK_AGAIN_AFTER;
        }
    }

    /// The partitions of a collection for which this server needs a list and has none.
    pub fn unlisted(&self, open: &Open) -> impl Iterator<Item = PartitionId> {
        by_dot(open).filter(|&id| self.is_unlisted(id))
    }

    fn is_unlisted(&self, partition: PartitionId) -> bool {
        !self.lists.contains_key(&partition) && !self.recalled.contains_key(&partition)
    }

    /// The [`unlisted`](Self::unlisted) partitions that have a serving replica, and whose lists can
    /// therefore be fetched.
    pub fn missing(&self, cx: &MemberContext, open: &Open) -> impl Iterator<Item = PartitionId> {
        self.unlisted(open).filter(|&id| cx.servers_serving(id).next().is_some())
    }

    pub fn handle_message(
        &mut self,
        cx: &mut MemberContext,
        from: ServerId,
        partition: PartitionId,
        message: LongVectorsMessage,
    ) {
        let own = cx.partitions.long_vectors().find(|&(id, _)| id == partition);
        let own = own.filter(|_| cx.has_lease(partition)).map(|(_, list)| list);
        let answer = match (message, own) {
            (LongVectorsMessage::Want, own) => match own.or(self.lists.get(&partition)) {
                Some(list) => LongVectorsMessage::List(list.clone()),
                None => return,
            },
            (LongVectorsMessage::Recall(known), _) => {
                LongVectorsMessage::LastSeen(self.lost.last_seen(partition, &known))
            }
            (LongVectorsMessage::LastSeen(seen), None) => {
                return self.lost.handle_answer(from, partition, seen);
            }
            (LongVectorsMessage::Announce(digest), None) if !self.has(partition, digest) => {
                LongVectorsMessage::Want
            }
            (LongVectorsMessage::List(list), None) => {
                if is_silent(cx, partition) && self.lists.contains_key(&partition) {
                    self.lost.add(partition, list);
                } else {
                    self.keep(partition, &list);
                }
                return;
            }
            _ => return,
        };
        cx.send(from, Message::LongVectors(partition, answer));
    }

    fn has(&self, partition: PartitionId, digest: u64) -> bool {
        self.lists.get(&partition).is_some_and(|list| list.digest() == digest)
    }

    /// Stores a partition's list, and returns whether it differs from the last.
    fn keep(&mut self, partition: PartitionId, list: &Arc<LongVectors>) -> bool {
        let old = self.lists.insert(partition, list.clone());
        let is_new =
            old.is_none_or(|old| !Arc::ptr_eq(&old, list) && old.digest() != list.digest());
        self.is_unpublished |= is_new;
        is_new
    }
}

/// A collection's partitions, if it ranks by dot product.
pub fn by_dot(open: &Open) -> impl Iterator<Item = PartitionId> {
    let is_dot = open.layout.space.schema().metric == Metric::Dot;
    open.layout.partitions.iter().copied().filter(move |_| is_dot)
}
