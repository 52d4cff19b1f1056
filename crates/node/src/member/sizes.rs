//! How much memory and disk each partition takes, as its servers report, and the requests that are
//! refused for lack of memory.

use std::collections::BTreeMap;

use trellis_cluster::memory::{
    REPLICA_BYTES, Room, all_collections_bytes, collection_bytes, exhausted_at_bytes, field_bytes,
    full_at_bytes,
};
use trellis_cluster::read_replicas::Usage;
use trellis_cluster::{Metadata, Settings};
use trellis_types::{CollectionId, FieldChanges, PartitionId, ServerId};

use super::MemberContext;
use crate::Error;

/// The creates that all servers have under way may take a server's memory divided by this.
const CREATING_DIVISOR: u64 = 32;

#[derive(Default)]
pub struct PartitionSizes {
    /// The largest size that was reported in the last round. A partition whose servers have all
    /// fallen silent keeps its size, since they may only be restarting.
    known: BTreeMap<PartitionId, u64>,
    this_round: BTreeMap<PartitionId, u64>,
    reports: BTreeMap<ServerId, Usage>,
}

impl PartitionSizes {
    pub fn get(&self, partition: PartitionId) -> Option<u64> {
        self.known.get(&partition).max(self.this_round.get(&partition)).copied()
    }

    pub fn last_report(&self, server: ServerId) -> Option<&Usage> {
        self.reports.get(&server)
    }

    pub fn record(&mut self, server: ServerId, usage: &Usage) {
        self.reports.insert(server, usage.clone());
        for (&id, replica) in &usage.replicas {
            let size = self.this_round.entry(id).or_default();
            *size = replica.memory_bytes.max(*size);
        }
    }

    pub fn end_round(&mut self, metadata: &Metadata) {
        self.known.append(&mut self.this_round);
        self.reports.retain(|server, _| metadata.servers.contains_key(server));
        self.known.retain(|id, _| metadata.partitions.contains_key(id));
    }
}

/// Whether a server whose memory is full is known to have room for overwrites.
pub fn takes_overwrites(cx: &MemberContext, server: ServerId) -> bool {
    let partitions = cx.metadata.partitions.iter();
    let held = partitions.filter(|(_, partition)| partition.holders().any(|s| s == server));
    let bytes: Option<u64> = held.map(|(&id, _)| Some(cx.sizes.get(id)? + REPLICA_BYTES)).sum();
    bytes.zip(cx.metadata.servers.get(&server)).is_some_and(|(bytes, server)| {
        bytes + all_collections_bytes(&cx.metadata) < exhausted_at_bytes(server.memory_bytes)
    })
}

fn empty_bytes(settings: &Settings) -> u64 {
    collection_bytes(settings.schema.dim, 0) + field_bytes(settings.point_schema.fields.keys())
}

/// Refuses more fields only if the collections would fill a server even with no vectors, since columns
/// take only the room that there is.
pub fn admit_fields(
    cx: &MemberContext,
    id: CollectionId,
    changes: &FieldChanges,
) -> Result<(), Error> {
    let Some(collection) = cx.metadata.collections.get(&id) else { return Ok(()) };
    let is_new = |path: &&String| {
        changes[*path].is_some() && !collection.point_schema.fields.contains_key(*path)
    };
    let more_bytes @ 1.. = field_bytes(changes.keys().filter(is_new)) else { return Ok(()) };
    let shared_bytes = all_collections_bytes(&cx.metadata) + more_bytes;
    for (&server, entry) in &cx.metadata.servers {
        let own_bytes = REPLICA_BYTES * cx.metadata.replicas_on(server) as u64;
        if shared_bytes + own_bytes > full_at_bytes(entry.memory_bytes) {
            return Err(Error::Unavailable(format!(
                "server {server} has no memory for more fields; raise its --memory, or delete \
                 fields or collections"
            )));
        }
    }
    Ok(())
}

/// Refuses a new collection that would not fit beside those that are `pending`. Every server keeps
/// its router, whether or not it is in `placement`.
pub fn admit_collection<'a>(
    cx: &MemberContext,
    new: (&'a Settings, &'a [ServerId]),
    pending: impl Iterator<Item = (&'a Settings, &'a [ServerId])>,
) -> Result<(), Error> {
    let is_new = |settings: &Settings| cx.metadata.collection_named(&settings.name).is_none();
    if !is_new(new.0) {
        return Ok(());
    }
    let all = Vec::from_iter(pending.filter(|(settings, _)| is_new(settings)).chain([new]));
    let room = Room::of(&cx.metadata, cx);
    for server in cx.liveness.live_servers() {
        let bytes = |(settings, placement): &(&Settings, &[ServerId])| {
            empty_bytes(settings) + u64::from(placement.contains(&server)) * REPLICA_BYTES
        };
        if all.iter().map(bytes).sum::<u64>() as i64 > room.free_for_data_bytes(server) {
            return Err(Error::Unavailable(format!(
                "server {server} has no memory for another collection; raise its --memory, or \
                 delete vectors or collections"
            )));
        }
    }
    Ok(())
}

/// Whether a create must wait for those that this server has `under_way`. Other servers cannot see
/// them, and may give the same room away. So each has only a small share under way, or else one.
pub fn must_wait<'a>(
    cx: &MemberContext,
    new: &'a Settings,
    under_way: impl Iterator<Item = &'a Settings>,
) -> bool {
    let bytes = |settings: &Settings| empty_bytes(settings) + REPLICA_BYTES;
    let servers = &cx.metadata.servers;
    let least_bytes = servers.values().map(|server| server.memory_bytes).min().unwrap_or(0);
    let share_bytes = least_bytes / CREATING_DIVISOR / servers.len().max(1) as u64;
    let taken_bytes: u64 = under_way.map(bytes).sum();
    taken_bytes > 0 && taken_bytes + bytes(new) > share_bytes
}

pub fn admit_drain(cx: &MemberContext, drained: ServerId) -> Result<(), Error> {
    let overfilled = Room::of(&cx.metadata, cx).overfilled_by_drain(&cx.metadata, drained);
    match overfilled.filter(|_| !cx.metadata.draining.contains(&drained)) {
        Some(server) => Err(Error::Invalid(format!(
            "its replicas would not fit in the memory of the others, such as server {server}; add \
             a server, or raise their --memory, first"
        ))),
        None => Ok(()),
    }
}
