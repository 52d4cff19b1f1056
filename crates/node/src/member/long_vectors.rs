//! How every server learns the longest vectors of every partition that ranks by dot product.
//!
//! A server with a current replica uses that replica's list. For all other servers, each serving
//! replica announces the list's digest whenever it changes, and the leader again at intervals. A server
//! whose list differs asks for the new one. A server with no list at all does not wait for an
//! announcement, but asks any replica. Until it has the list, all of its searches visit that
//! partition, whatever their query.
//!
//! A list also has the partition's [far groups](trellis_graph::FarGroups). Under other metrics a
//! partition has a list only once it has had such a group, and no search waits for it.
//!
//! A list that names too much is safe, because a search checks each listed vertex at the vertex's own
//! partition. One that names too little is not. So a server forgets its lists at every **absence**: when
//! it restarts, is paused, or loses touch with most of the servers at once. A partition that is lost
//! cannot give its list again, so [the servers vouch for it to each other](super::lost_lists).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use trellis_graph::LongVectors;
use trellis_types::format::FormatVersion;
use trellis_types::timing::{SILENCE_TICKS, ticks};
use trellis_types::{Metric, Moment, PartitionId, ServerId};

use super::MemberContext;
use super::collections::Open;
use super::list_receipts::ListReceipts;
use super::lost_lists::{LostLists, SavedLists, is_silent};
use crate::Channel;
use crate::wire::{LongVectorsMessage, Message};

/// Repeating the announcements makes up for any message that was lost.
const ANNOUNCE_EVERY: Duration = Duration::from_millis(500);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// After a longer pause, the others may have taken this server for dead, and sent it no announcements.
const LONGEST_PAUSE: Duration = ticks(SILENCE_TICKS - 1);
/// Servers that go down within this time may have been cut off by one fault.
const AT_ONCE: Duration = Duration::from_secs(10);
/// For this long a list is not displaced by an earlier one from another replica. It must not be for
/// good, since a revival can shorten the log.
const KEEP_LATER_FOR: Duration = Duration::from_secs(1);
/// A server's own copy of a lost partition's far groups may be old, so it first asks this many others.
const ASKED_IN_VAIN: usize = 2;

pub struct LongVectorLists {
    lists: BTreeMap<PartitionId, Arc<LongVectors>>,
    /// The partitions that have announced a list which has yet to come.
    outdated: BTreeSet<PartitionId>,
    /// The log index of the latest list that was fetched of each partition, and when it came.
    fetched: BTreeMap<PartitionId, (u64, Moment)>,
    receipts: ListReceipts,
    last_ran: Moment,
    /// When this server noticed its last absence.
    back_at: Moment,
    /// When each server was last up, if that was within `AT_ONCE`.
    last_up: BTreeMap<ServerId, Moment>,
    is_in_touch: bool,
    lost: LostLists,
    /// For each lost partition whose lists are vouched for, all that the live servers have.
    recalled: BTreeMap<PartitionId, Vec<Arc<LongVectors>>>,
    /// Whether a list has changed since the view was published.
    is_unpublished: bool,
    announce_at: Moment,
    ask_at: Moment,
    /// How often missing lists have been asked for, so that each attempt goes to another replica.
    attempts: usize,
    /// The same for the lists of far groups.
    rounds: usize,
    /// How often in a row each such list has been asked for.
    asked_for_groups: BTreeMap<PartitionId, usize>,
}

impl LongVectorLists {
    pub fn new(saved: SavedLists) -> Self {
        Self {
            lists: BTreeMap::new(),
            outdated: BTreeSet::new(),
            fetched: BTreeMap::new(),
            receipts: ListReceipts::default(),
            last_ran: Moment::ZERO,
            back_at: Moment::ZERO,
            last_up: BTreeMap::new(),
            is_in_touch: false,
            lost: LostLists::new(saved),
            recalled: BTreeMap::new(),
            is_unpublished: false,
            announce_at: Moment::ZERO,
            ask_at: Moment::ZERO,
            attempts: 0,
            rounds: 0,
            asked_for_groups: BTreeMap::new(),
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

    /// Copies the local replicas' lists, and announces them. Returns whether any list has changed.
    pub fn poll(&mut self, cx: &mut MemberContext) -> bool {
        let is_round = cx.now >= self.announce_at;
        if is_round {
            self.announce_at = cx.now + ANNOUNCE_EVERY;
            self.lists.retain(|id, _| cx.metadata.partitions.contains_key(id));
            self.outdated.retain(|id| cx.metadata.partitions.contains_key(id));
            self.fetched.retain(|_, &mut (_, at)| cx.now - at < KEEP_LATER_FOR);
            self.ask_for_groups_of_silent(cx);
        }
        let told = self.receipts.poll(cx);
        for (id, list) in cx.partitions.long_vectors() {
            let is_new = cx.has_lease(id) && self.keep(id, list);
            let is_due = (is_new || is_round) && cx.has_lease(id) && cx.leads(id);
            if (is_due || is_new && is_needed(cx, id)) && !told.contains(&id) {
                let message = Message::LongVectors(id, LongVectorsMessage::Announce(list.digest()));
                for server in cx.liveness.live_peers() {
                    cx.messenger.send(server, Channel::Control, &message);
                }
            }
        }
        std::mem::take(&mut self.is_unpublished)
    }

    /// Nobody announces the far groups of a partition that is not serving, and a search needs them
    /// to know that it is partial. So a server that has the list saves it, and one that has none asks
    /// the others in turn. If the first few have none either, it takes its saved one or its replica's.
    fn ask_for_groups_of_silent(&mut self, cx: &mut MemberContext) {
        if cx.format < FormatVersion::SAFEGUARDS {
            return;
        }
        self.rounds += 1;
        let peers = Vec::from_iter(cx.liveness.live_peers());
        let others = cx.collections.values().filter(|open| by_dot(open).next().is_none());
        let asked = std::mem::take(&mut self.asked_for_groups);
        for id in Vec::from_iter(others.flat_map(|open| open.layout.partitions.iter().copied())) {
            if !is_silent(cx, id) {
                self.lost.forget_groups(id);
            } else if let Some(list) = self.lists.get(&id) {
                self.lost.save_groups(id, list);
            } else if asked.get(&id) >= Some(&ASKED_IN_VAIN)
                && let Some(list) = self.lost.own_groups(cx, id)
            {
                self.keep(id, &list);
            } else {
                self.asked_for_groups.insert(id, asked.get(&id).map_or(1, |count| count + 1));
                let want = Message::LongVectors(id, LongVectorsMessage::Want);
                if let Some(&peer) = peers.get(self.rounds % peers.len().max(1)) {
                    cx.send(peer, want);
                }
            }
        }
    }

    /// Forgets the lists that may be stale, and decides which stand for lost partitions.
    pub fn review(&mut self, cx: &mut MemberContext) {
        self.notice_pause(cx);
        self.notice_cut(cx);
        let is_doubtful =
            |id| (!self.is_in_touch || self.outdated.contains(&id)) && is_needed(cx, id);
        let stale = self.lists.extract_if(.., |&id, _| is_doubtful(id) && is_silent(cx, id));
        self.is_unpublished |= stale.count() > 0;
        if cx.format >= FormatVersion::SAFEGUARDS {
            let recalled = self.lost.review(cx, &self.lists, self.is_in_touch);
            self.is_unpublished |= std::mem::replace(&mut self.recalled, recalled) != self.recalled;
        }
    }

    fn notice_pause(&mut self, cx: &MemberContext) {
        if cx.now - std::mem::replace(&mut self.last_ran, cx.now) > LONGEST_PAUSE {
            self.handle_absence(cx);
        }
    }

    /// Half of the servers must do, since two of four are all that is left when a partition is lost.
    fn notice_cut(&mut self, cx: &MemberContext) {
        self.last_up.retain(|&id, at| cx.now - *at < AT_ONCE && !cx.metadata.has_removed(id));
        self.last_up.extend(cx.liveness.heartbeats().map(|(id, _)| (id, cx.now)));
        let up = cx.liveness.heartbeats().count();
        let is_in_touch = 2 * up >= self.last_up.len() && up >= cx.metadata.servers.len().min(2);
        if std::mem::replace(&mut self.is_in_touch, is_in_touch) && !is_in_touch {
            self.handle_absence(cx);
        }
    }

    fn handle_absence(&mut self, cx: &MemberContext) {
        self.is_unpublished |= !self.lists.is_empty() || !self.recalled.is_empty();
        self.lists.retain(|&id, _| !is_needed(cx, id));
        self.recalled.clear();
        self.back_at = cx.now;
        self.lost.handle_absence();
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
            // Before format 4 nobody vouches, and any server's list has to do.
            if servers.is_empty() && is_in_use && cx.format < FormatVersion::SAFEGUARDS {
                servers = cx.liveness.live_servers();
            }
            if is_in_use {
                self.ask_about_lost(cx, partition);
            }
            let next = servers.get(self.attempts % servers.len().max(1));
            let is_wanted = self.is_unlisted(partition) || self.outdated.contains(&partition);
            if let Some(&server) = next.filter(|&&to| to != cx.me && is_wanted) {
                cx.send(server, Message::LongVectors(partition, request(cx, partition)));
                self.ask_at = cx.now + ASK_AGAIN_AFTER;
            }
        }
    }

    fn ask_about_lost(&mut self, cx: &mut MemberContext, partition: PartitionId) {
        for server in self.lost.to_ask(cx, partition, self.attempts) {
            let known = self.lost.known(cx, partition, self.lists.get(&partition));
            let known = known.iter().map(|list| list.digest()).collect();
            let recall = LongVectorsMessage::Recall { asked: cx.now, known };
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
        self.notice_pause(cx);
        let watched = self.lists.get(&partition);
        let own = cx.partitions.long_vectors().find(|&(id, _)| id == partition);
        let own = own.filter(|_| cx.has_lease(partition)).map(|(_, list)| list);
        let answer = match (message, own) {
            (LongVectorsMessage::Want, own) => match own.or(watched) {
                Some(list) => LongVectorsMessage::List(list.clone()),
                None => return,
            },
            (LongVectorsMessage::Recall { asked, known }, _) => {
                let mut lists = self.lost.known(cx, partition, watched);
                lists.retain(|list| !known.contains(&list.digest()));
                let seen = self.lost.last_seen(cx, partition, watched.is_some());
                LongVectorsMessage::LastSeen { asked, seen, lists }
            }
            (LongVectorsMessage::LastSeen { asked, seen, lists }, _) => {
                let answer = (asked, seen, lists);
                return self.lost.handle_answer(from, partition, answer, watched.is_some());
            }
            (LongVectorsMessage::Announce(digest), None) if !self.has(partition, digest) => {
                self.outdated.insert(partition);
                request(cx, partition)
            }
            (LongVectorsMessage::List(list), None) if !must_be_fresh(cx, partition) => {
                self.keep(partition, &list);
                return;
            }
            (LongVectorsMessage::Fetch { asked }, Some(list)) => {
                let index = cx.partitions.listed_to(partition);
                LongVectorsMessage::Fetched { asked, list: list.clone(), index }
            }
            // A list may have waited in a socket while this server was paused, and so may the
            // heartbeats that say that its partition is serving.
            (LongVectorsMessage::Fetched { asked, list, index }, None)
                if (self.back_at..=cx.now).contains(&asked) && !is_silent(cx, partition) =>
            {
                let later = self.fetched.get(&partition).filter(|fetched| fetched.0 > index);
                if later.is_some() && watched.is_some() {
                    self.outdated.remove(&partition);
                } else {
                    self.fetched.insert(partition, (index, cx.now));
                    self.keep(partition, &list);
                }
                LongVectorsMessage::Receipt(index)
            }
            (LongVectorsMessage::Demand(index), Some(_)) => {
                return self.receipts.owe(from, partition, index);
            }
            (LongVectorsMessage::Demand(_), None) => {
                self.outdated.insert(partition);
                request(cx, partition)
            }
            (LongVectorsMessage::Receipt(index), _) => {
                return self.receipts.handle_receipt(from, partition, index);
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
        self.outdated.remove(&partition);
        let old = self.lists.insert(partition, list.clone());
        let is_new =
            old.is_none_or(|old| !Arc::ptr_eq(&old, list) && old.digest() != list.digest());
        self.is_unpublished |= is_new;
        is_new
    }
}

fn request(cx: &MemberContext, partition: PartitionId) -> LongVectorsMessage {
    match must_be_fresh(cx, partition) {
        true => LongVectorsMessage::Fetch { asked: cx.now },
        false => LongVectorsMessage::Want,
    }
}

/// Whether a list must come from a serving replica, and have been asked for since the last absence.
fn must_be_fresh(cx: &MemberContext, partition: PartitionId) -> bool {
    cx.format >= FormatVersion::SAFEGUARDS && is_needed(cx, partition)
}

/// Whether searches are partial without a partition's list. Under other metrics they are not, so an old
/// list is better than none.
fn is_needed(cx: &MemberContext, partition: PartitionId) -> bool {
    let mut others = cx.collections.values().filter(|open| by_dot(open).next().is_none());
    !others.any(|open| open.layout.partitions.contains(&partition))
}

/// A collection's partitions, if it ranks by dot product.
pub fn by_dot(open: &Open) -> impl Iterator<Item = PartitionId> {
    let is_dot = open.layout.space.schema().metric == Metric::Dot;
    open.layout.partitions.iter().copied().filter(move |_| is_dot)
}
