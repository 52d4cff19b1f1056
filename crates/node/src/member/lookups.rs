//! Linearizable reads of the metadata, for the replies that no partition takes part in: that there
//! is no such collection, that a vector does not fit its schema, or what its settings are.
//!
//! A server's own copy may be arbitrarily stale, so it must be confirmed, in either of two ways:
//!
//! - The metadata's leader makes a Raft read, and names a version that the copy must reach.
//! - A replica with a lease proves that its collection still has its name, since a name is freed
//!   only after every lease has ended (see `drops`). This needs no majority of the metadata.
//!   The lease must have been renewed since the lookup came. An older one may have run out while the
//!   machine was paused with its clock.
//!   The copy must also be as new as the partition's fence. That proves its fields, and the same of an alias of
//!   which it shows no switch (see `trellis_cluster::aliases`).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::{METADATA_GROUP, Metadata};
use trellis_consensus::ReadId;
use trellis_types::timing::LEASE;
use trellis_types::{CollectionId, Fence, Moment, PartitionId, ServerId};

use super::MemberContext;
use crate::wire::{Message, MetadataMessage};
use crate::{Error, Reply, RequestId};

/// Bounds both this server's lookups and the Raft reads that it makes for others. It is well below
/// the number of requests that a server takes at once, so that stuck lookups leave room for writes.
const MAX_LOOKUPS: usize = 1024;
const UNCONFIRMED: &str = "this server cannot make sure which collections exist, because it is \
                           cut off or the metadata has no majority; try again, or try another";

pub struct Lookups {
    /// Starts from a random number, so that an answer to an earlier boot is not mistaken for one to
    /// this boot.
    next_number: u64,
    waiting: BTreeMap<u64, MetadataLookup>,
    /// As the metadata's leader: the reads under way, each with who asked and the lookup's number.
    reads: VecDeque<(ReadId, ServerId, u64)>,
    /// As a replica: the lookups that wait for its lease to be renewed, by asker and number, each
    /// with the partition and the time when it came.
    renewals: BTreeMap<(ServerId, u64), (PartitionId, Moment)>,
}

struct MetadataLookup {
    request: RequestId,
    name: Option<String>,
    deadline: Moment,
    /// Once the lookup has been confirmed, the version that this server's copy must reach.
    version: Option<u64>,
}

/// The side of the server that asks.
impl Lookups {
    pub fn new(seed: u64) -> Self {
        let (waiting, reads, renewals) = Default::default();
        Self { next_number: seed, waiting, reads, renewals }
    }

    /// Has the lookups under way confirmed anew, under numbers that cannot have been used. See `passes`.
    pub fn begin_boot(&mut self, seed: u64) {
        self.next_number = seed;
        for lookup in std::mem::take(&mut self.waiting).into_values() {
            self.waiting.insert(self.next_number, MetadataLookup { version: None, ..lookup });
            self.next_number = self.next_number.wrapping_add(1);
        }
    }

    pub fn next_timeout(&self) -> Moment {
        self.waiting.values().map(|lookup| lookup.deadline).min().unwrap_or(Moment::NEVER)
    }

    pub fn begin(
        &mut self,
        cx: &mut MemberContext,
        id: RequestId,
        name: Option<String>,
        timeout: Duration,
    ) {
        let collection = known_as(cx, name.as_deref());
        let leased = leased_partition(cx, collection);
        if leased.is_some_and(|partition| vouches_alone(cx, name.as_deref(), partition)) {
            return cx.reply(id, Reply::Metadata(cx.metadata.clone()));
        }
        if self.waiting.len() >= MAX_LOOKUPS {
            return cx.fail(id, Error::Overloaded);
        }
        let is_alias =
            name.as_ref().is_some_and(|name| cx.metadata.aliases.targets.contains_key(name));
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        let lookup =
            MetadataLookup { request: id, name, deadline: cx.now + timeout, version: None };
        self.waiting.insert(number, lookup);
        // No lease proves an alias that is being switched, and a slow server's is not even renewed.
        match leased.filter(|_| !is_alias) {
            Some(_) => self.handle_confirm(cx, cx.me, number, collection),
            None => self.ask(cx, number, collection),
        }
    }

    /// Repeats the unconfirmed lookups, since a message may have been lost, the leader replaced, or
    /// this server's copy updated.
    pub fn repeat(&self, cx: &mut MemberContext) {
        for (&number, lookup) in self.waiting.iter().filter(|(_, lookup)| lookup.version.is_none())
        {
            self.ask(cx, number, known_as(cx, lookup.name.as_deref()));
        }
    }

    /// Asks the metadata's leader, and the replicas of one partition that is being served.
    fn ask(&self, cx: &mut MemberContext, lookup: u64, collection: Option<CollectionId>) {
        let partitions = collection.into_iter().flat_map(|id| cx.metadata.partitions_of(id));
        let replicas = partitions
            .map(|partition| Vec::from_iter(cx.servers_serving(partition)))
            .find(|servers| !servers.is_empty())
            .unwrap_or_default();
        for server in replicas.into_iter().chain(cx.groups.leader(METADATA_GROUP)) {
            cx.send(server, Message::Metadata(MetadataMessage::Confirm { lookup, collection }));
        }
    }

    pub fn handle_confirmed(&mut self, cx: &mut MemberContext, number: u64, version: u64) {
        let Some(lookup) = self.waiting.get_mut(&number) else { return };
        lookup.version = Some(lookup.version.map_or(version, |earlier| earlier.min(version)));
        if version <= cx.metadata.version {
            cx.reply(lookup.request, Reply::Metadata(cx.metadata.clone()));
            self.waiting.remove(&number);
        }
    }

    pub fn handle_vouched(
        &mut self,
        cx: &mut MemberContext,
        number: u64,
        partition: PartitionId,
        fence: u64,
    ) {
        if let Some(lookup) = self.waiting.get(&number)
            && vouches_for(cx, lookup.name.as_deref(), partition, fence)
        {
            cx.reply(lookup.request, Reply::Metadata(cx.metadata.clone()));
            self.waiting.remove(&number);
        }
    }

    /// Answers the lookups that were waiting for the version that this server has just adopted.
    /// It repeats the others, since the former version may have been below a fence.
    pub fn handle_new_version(&mut self, cx: &mut MemberContext) {
        let adopted = cx.metadata.version;
        let is_reached =
            |_: &u64, lookup: &mut MetadataLookup| lookup.version.is_some_and(|v| v <= adopted);
        for (_, lookup) in self.waiting.extract_if(.., is_reached) {
            cx.reply(lookup.request, Reply::Metadata(cx.metadata.clone()));
        }
        self.repeat(cx);
    }

    /// Answers confirmed lookups of aliases from a copy that has yet to be saved, so that no search waits
    /// for a disk during a switch. All else about the collection must be as in the copy that is in use.
    pub fn answer_unsaved(&mut self, cx: &mut MemberContext, newest: &Arc<Metadata>) {
        let in_use = cx.metadata.clone();
        let is_answered = |_: &u64, lookup: &mut MetadataLookup| {
            let target = lookup.name.as_ref().and_then(|name| newest.aliases.targets.get(name));
            lookup.version.is_some_and(|version| version <= newest.version)
                && target.is_some_and(|id| newest.collections.get(id) == in_use.collections.get(id))
        };
        for (_, lookup) in self.waiting.extract_if(.., is_answered) {
            cx.reply(lookup.request, Reply::Metadata(newest.clone()));
        }
    }

    /// Fails the lookups whose time is up by `now`.
    pub fn fail_overdue(&mut self, cx: &mut MemberContext, now: Moment) {
        for (_, lookup) in self.waiting.extract_if(.., |_, lookup| lookup.deadline <= now) {
            cx.fail(lookup.request, Error::Unavailable(UNCONFIRMED.into()));
        }
    }
}

/// The side of the server that confirms.
impl Lookups {
    pub fn handle_confirm(
        &mut self,
        cx: &mut MemberContext,
        from: ServerId,
        lookup: u64,
        collection: Option<CollectionId>,
    ) {
        match leased_partition(cx, collection) {
            Some(partition) if needs_no_grantor(cx, partition) => {
                return vouch(cx, from, lookup, partition);
            }
            Some(partition) if self.renewals.len() < MAX_LOOKUPS => {
                self.renewals.entry((from, lookup)).or_insert((partition, cx.now));
                cx.groups.renew_lease(partition);
            }
            _ => {}
        }
        if self.reads.len() < MAX_LOOKUPS
            && let Ok(read) = cx.groups.read(METADATA_GROUP)
        {
            self.reads.push_back((read, from, lookup));
        }
    }

    /// Confirms the lookups for which a lease has been renewed, and forgets those whose lease has
    /// ended.
    pub fn confirm_renewed(&mut self, cx: &mut MemberContext) {
        self.renewals.retain(|&(asker, lookup), &mut (partition, since)| {
            let index = cx.partitions.index(partition);
            let is_renewed = index.is_some_and(|index| index.lease_until() >= since + LEASE);
            if is_renewed {
                vouch(cx, asker, lookup, partition);
            }
            !is_renewed && cx.has_lease(partition)
        });
    }

    /// Confirms the lookups whose Raft reads, up to `read`, have completed. `version` is the newest
    /// committed version of the metadata.
    pub fn handle_readable(&mut self, cx: &mut MemberContext, read: ReadId, version: u64) {
        while let Some((_, asker, lookup)) = self.reads.pop_front_if(|r| r.0 <= read) {
            cx.send(asker, Message::Metadata(MetadataMessage::Confirmed { lookup, version }));
        }
    }

    /// This server no longer leads the metadata. Those who asked will ask its successor.
    pub fn handle_deposed(&mut self) {
        self.reads.clear();
    }
}

fn vouch(cx: &mut MemberContext, asker: ServerId, lookup: u64, partition: PartitionId) {
    if let Some(fence) = cx.groups.fence(partition) {
        cx.send(asker, Message::Metadata(MetadataMessage::Vouched { lookup, partition, fence }));
    }
}

/// Whether a lease of `partition`, held with this fence, proves that this server's copy is right about `name`.
fn vouches_for(cx: &MemberContext, name: Option<&str>, partition: PartitionId, fence: u64) -> bool {
    name.is_some_and(|name| cx.metadata.is_vouched_for(name, Fence { partition, version: fence }))
}

fn vouches_alone(cx: &MemberContext, name: Option<&str>, partition: PartitionId) -> bool {
    needs_no_grantor(cx, partition)
        && cx.groups.fence(partition).is_some_and(|fence| vouches_for(cx, name, partition, fence))
}

fn known_as(cx: &MemberContext, name: Option<&str>) -> Option<CollectionId> {
    Some(cx.metadata.known_as(name?)?.0)
}

fn leased_partition(cx: &MemberContext, collection: Option<CollectionId>) -> Option<PartitionId> {
    cx.metadata.partitions_of(collection?).find(|&partition| cx.has_lease(partition))
}

fn needs_no_grantor(cx: &MemberContext, partition: PartitionId) -> bool {
    cx.partitions.index(partition).is_some_and(|index| index.grantors().are_confirmed_by(&[]))
}
