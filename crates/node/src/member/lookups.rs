//! Linearizable reads of the metadata, for the replies that no partition takes part in: that there
//! is no such collection, that a vector does not fit its schema, or what its settings are.
//!
//! A server's own copy may be any way behind, so another must confirm it. Either of two can:
//!
//! - The metadata's leader, by a Raft read, names a version that the copy must reach.
//! - A replica with a lease shows that its collection still has its name, since a name is freed
//!   only after every lease has ended (see `drops`). This needs no majority of the metadata.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_consensus::ReadId;
use trellis_types::{CollectionId, Moment, ServerId};

use super::Member;
use crate::wire::MetadataMessage;
use crate::{Error, Reply, RequestId};

/// Bounds both this server's lookups, and the reads that it makes for others. It is well below the
/// requests that a server takes at once, so lookups that cannot end leave room for writes.
const MAX_LOOKUPS: usize = 1024;
const UNCONFIRMED: &str = "this server cannot make sure which collections exist, because it is \
                           cut off or the metadata has no majority; try again, or try another";

pub struct Lookups {
    /// Starts from a random number, so that no answer to an earlier run of the server is mistaken.
    next_number: u64,
    waiting: BTreeMap<u64, Lookup>,
    /// As the metadata's leader: the reads under way, each with who asked and the lookup's number.
    reads: VecDeque<(ReadId, ServerId, u64)>,
}

struct Lookup {
    request: RequestId,
    name: Option<String>,
    deadline: Moment,
    /// Once it has been confirmed, the version that this server's copy must reach.
    version: Option<u64>,
}

impl Lookups {
    pub fn new(seed: u64) -> Self {
        Self { next_number: seed, waiting: BTreeMap::new(), reads: VecDeque::new() }
    }

    pub fn next_timeout(&self) -> Moment {
        self.waiting.values().map(|lookup| lookup.deadline).min().unwrap_or(Moment::NEVER)
    }

    /// This server no longer leads the metadata. Those who asked will ask its successor.
    pub fn forget_reads(&mut self) {
        self.reads.clear();
    }
}

/// The side of the server that asks.
impl Member {
    pub(super) fn look_up(&mut self, request: RequestId, name: Option<String>, timeout: Duration) {
        let collection = self.known_as(name.as_deref());
        if collection.is_some_and(|collection| self.holds_lease_in(collection)) {
            return self.cx.reply(request, Reply::Metadata(self.cx.metadata.clone()));
        }
        if self.lookups.waiting.len() >= MAX_LOOKUPS {
            return self.cx.reply(request, Reply::Failed(Error::Overloaded));
        }
        let number = self.lookups.next_number;
        self.lookups.next_number = number.wrapping_add(1);
        let lookup = Lookup { request, name, deadline: self.cx.now + timeout, version: None };
        self.lookups.waiting.insert(number, lookup);
        self.ask_to_confirm(number, collection);
    }

    /// What a name stands for in this server's copy.
    fn known_as(&self, name: Option<&str>) -> Option<CollectionId> {
        Some(self.cx.metadata.published_as(name?)?.0)
    }

    /// Asks again, since a message may have been lost, a leader replaced, or the copy updated.
    pub(super) fn repeat_lookups(&mut self) {
        let unconfirmed = self.lookups.waiting.iter().filter(|(_, l)| l.version.is_none());
        let due: Vec<_> =
            unconfirmed.map(|(&number, l)| (number, self.known_as(l.name.as_deref()))).collect();
        due.into_iter().for_each(|(number, collection)| self.ask_to_confirm(number, collection));
    }

    /// Asks the metadata's leader, and the replicas of one partition that is being served.
    fn ask_to_confirm(&mut self, lookup: u64, collection: Option<CollectionId>) {
        let partitions = collection.into_iter().flat_map(|id| self.cx.metadata.partitions_of(id));
        let replicas = partitions
            .map(|partition| Vec::from_iter(self.cx.servers_serving(partition)))
            .find(|servers| !servers.is_empty())
            .unwrap_or_default();
        for server in replicas.into_iter().chain(self.cx.groups.leader(METADATA_GROUP)) {
            self.tell(server, MetadataMessage::Confirm { lookup, collection });
        }
    }

    pub(super) fn handle_confirmed(&mut self, number: u64, version: u64) {
        let Some(lookup) = self.lookups.waiting.get_mut(&number) else { return };
        lookup.version = Some(lookup.version.map_or(version, |earlier| earlier.min(version)));
        if version <= self.cx.metadata.version {
            self.cx.reply(lookup.request, Reply::Metadata(self.cx.metadata.clone()));
            self.lookups.waiting.remove(&number);
        }
    }

    /// Answers the lookups that were waiting for the version that this server has just adopted.
    pub(super) fn answer_lookups(&mut self) {
        let reached = self.cx.metadata.version;
        let is_reached =
            |_: &u64, lookup: &mut Lookup| lookup.version.is_some_and(|version| version <= reached);
        for (_, lookup) in self.lookups.waiting.extract_if(.., is_reached) {
            self.cx.reply(lookup.request, Reply::Metadata(self.cx.metadata.clone()));
        }
    }

    /// Fails the lookups whose time is up by `now`.
    pub(super) fn fail_lookups(&mut self, now: Moment) {
        for (_, lookup) in self.lookups.waiting.extract_if(.., |_, lookup| lookup.deadline <= now) {
            self.cx.reply(lookup.request, Reply::Failed(Error::Unavailable(UNCONFIRMED.into())));
        }
    }
}

/// The side of the server that confirms.
impl Member {
    pub(super) fn handle_confirm(
        &mut self,
        from: ServerId,
        lookup: u64,
        collection: Option<CollectionId>,
    ) {
        if collection.is_some_and(|collection| self.holds_lease_in(collection)) {
            // The asker's copy is right about the name as it is, so any version will do.
            self.tell(from, MetadataMessage::Confirmed { lookup, version: 0 });
        } else if self.lookups.reads.len() < MAX_LOOKUPS
            && let Ok(read) = self.cx.groups.read(METADATA_GROUP)
        {
            self.lookups.reads.push_back((read, from, lookup));
        }
    }

    /// The reads up to `read` may be answered, and `version` is the newest that is committed.
    pub(super) fn confirm_version(&mut self, read: ReadId, version: u64) {
        while let Some((_, asker, lookup)) = self.lookups.reads.pop_front_if(|r| r.0 <= read) {
            self.tell(asker, MetadataMessage::Confirmed { lookup, version });
        }
    }

    fn holds_lease_in(&self, collection: CollectionId) -> bool {
        self.cx.metadata.partitions_of(collection).any(|partition| self.cx.has_lease(partition))
    }
}
