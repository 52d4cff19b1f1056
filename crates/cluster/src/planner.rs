//! Decides where replicas go: for a new collection, when servers join, and when one stays dead.
//! Repairs come first, and only when none is due do replicas move for the sake of balance.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_types::{PartitionId, ServerId};

use crate::ailing::has_arrived;
use crate::memory::{REPLICA_BYTES, Room};
use crate::read_replicas::Usage;
use crate::{
    METADATA_GROUP, Metadata, MetadataCommand, PartitionMetadata, REPLICAS, moves, stale, voters,
};

/// With five voters the metadata survives the loss of any two servers. More would only slow it
/// down.
pub(crate) const MAX_METADATA_VOTERS: usize = 5;

/// An import whose server is silent for this long is aborted, which frees its name and its files.
const ABORT_IMPORT_AFTER: Duration = Duration::from_secs(10);

/// What the planner needs to know about the current state of the servers and groups.
pub trait ClusterHealth {
    /// How long the server has been down, or `None` if it is up.
    fn down_for(&self, server: ServerId) -> Option<Duration>;
    /// Whether the server waits for a witness of its disk, and so can join no running group.
    fn awaits_witness(&self, server: ServerId) -> bool;
    /// For how long the server's disk has been known to hang, if it does.
    fn disk_hung_for(&self, _server: ServerId) -> Option<Duration> {
        None
    }
    /// Whether the server is up, but its CPU, disk or link is much slower than most servers'.
    fn is_slow(&self, server: ServerId) -> bool;
    /// The server's latest report of its replicas and its disk, if it is up.
    fn usage(&self, server: ServerId) -> Option<&Usage>;
    fn has_room(&self, server: ServerId) -> bool;
    /// Whether the server has enough free memory to take more vectors.
    fn has_memory(&self, server: ServerId) -> bool;
    /// Whether the server has been heard to have metadata that lists every present server.
    fn knows_all_servers(&self, _server: ServerId) -> bool {
        true
    }
    /// Whether the server is up, and has yet to say that it can do without this draining notary.
    fn needs_notary(&self, _server: ServerId, _notary: ServerId) -> bool {
        false
    }
    /// The memory that a replica of the partition takes, if any of its servers has reported that.
    fn replica_bytes(&self, partition: PartitionId) -> Option<u64>;
    /// Whether the server is up, and reports that it has no replica of any partition.
    fn is_empty(&self, server: ServerId) -> bool;
    /// Whether the server's replica of the group has caught up, and holds a lease. That of an
    /// [ailing](crate::ailing) server may never get one.
    fn serves(&self, server: ServerId, group: PartitionId) -> bool;
    /// Whether the server is up, and its replica of the group has long been loaded without getting a lease.
    fn is_lease_overdue(&self, server: ServerId, group: PartitionId) -> bool;
    /// Whether the server's replica has caught up, and the group has finished making it a voter.
    fn votes(&self, server: ServerId, group: PartitionId) -> bool;
    /// Whether the group has been seen with exactly the voters of its placement, since that last
    /// changed. Some of them may be down by now.
    fn has_reached_placement(&self, group: PartitionId) -> bool;
    fn has_leader(&self, group: PartitionId) -> bool;
}

/// The servers for a new partition. One that is down, draining, slow or short of memory is chosen
/// only if there is no other.
pub fn place_new(metadata: &Metadata, health: &impl ClusterHealth) -> Vec<ServerId> {
    let counts = replica_counts(metadata);
    let room = Room::of(metadata, health);
    let large = room.large_enough(metadata, metadata.staying_servers().collect());
    let mut placement = Vec::new();
    while placement.len() < REPLICAS {
        let others = metadata.servers.keys().copied().filter(|server| !placement.contains(server));
        let best = others.min_by_key(|&server| {
            let reluctance = (
                !can_receive(health, server),
                room.free_for_data_bytes(server) < REPLICA_BYTES as i64,
                !large.contains(&server),
                // The spread over zones matters more than one slow replica.
                metadata.crowding(&placement, server, server),
                health.is_slow(server),
            );
            (reluctance, preference(metadata, &counts, &placement, server))
        });
        let Some(server) = best else { break };
        placement.push(server);
    }
    placement
}

/// The changes that the cluster needs now. Call it again when they have been applied.
pub fn plan(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    rebuild_after: Duration,
) -> Vec<MetadataCommand> {
    let mut commands: Vec<_> = (metadata.collections.iter())
        .filter(|(_, c)| {
            c.reserved_by().is_some_and(|by| moves::is_dead(health, by.server, ABORT_IMPORT_AFTER))
        })
        .map(|(&id, _)| MetadataCommand::Abort(id))
        .collect();
    commands.extend(moves::finish(metadata, health, rebuild_after));
    let repairs = repairs(metadata, health, rebuild_after);
    if repairs.is_empty() {
        commands.extend(moves::begin(metadata, health, rebuild_after));
        let step = moves::remove_drained(metadata, health)
            .or_else(|| voters::drop_dead(metadata, health, rebuild_after))
            .or_else(|| voters::spread(metadata, health, rebuild_after));
        commands.extend(step);
    }
    commands.extend(stale::note_introductions(metadata, health));
    commands.extend(repairs);
    commands
}

/// The commands that replace lost replicas, and that add replicas to groups with too few.
///
/// A server receives one replica at a time, so that rebuilding never takes much of its disk or
/// network, and the work of replacing a dead server is spread over all the others.
fn repairs(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    rebuild_after: Duration,
) -> Vec<MetadataCommand> {
    let counts = replica_counts(metadata);
    let room = Room::of(metadata, health);
    let able = || metadata.servers.keys().copied().filter(|&server| can_receive(health, server));
    let mut busy: Vec<_> =
        able().filter(|&server| catching_up(metadata, health, server) > 0).collect();
    let is_draining = |server| metadata.draining.contains(&server);
    let has_all_zones = metadata.spread(&Vec::from_iter(metadata.staying_servers())) == REPLICAS;
    let mut repair = |group| {
        let from = metadata.placement(group).to_vec();
        let is_partition = group != METADATA_GROUP;
        let wanted =
            if is_partition { REPLICAS } else { voters::wanted(metadata, health, rebuild_after) };
        let is_gone = |&server: &ServerId| {
            // A hung disk is no copy, and a rebuild that went to one would never end.
            let is_hung = health.disk_hung_for(server).is_some_and(|span| span >= rebuild_after);
            moves::is_gone(metadata, health, server, rebuild_after) || is_partition && is_hung
        };
        let gone = from.iter().copied().find(is_gone).filter(|_| from.len() >= wanted);
        let mut to: Vec<_> = from.iter().copied().filter(|&server| Some(server) != gone).collect();
        if to.len() >= wanted {
            return None;
        }
        // A draining server receives a replica only as a last resort, and only if the zone rules
        // would let that replica move off it again.
        let could_leave =
            |server| has_all_zones || gone.is_some_and(|gone| metadata.share_zone(gone, server));
        let others = able().filter(|server| !from.contains(server));
        let others = others.filter(|&s| !is_draining(s) || (is_partition && could_leave(s)));
        let others = others.filter(|&s| !is_partition || room.fits(metadata, group, s));
        let weakens = |server| gone.is_some_and(|gone| !metadata.may_move(&from, gone, server));
        let best = others.min_by_key(|&server| {
            let (in_same_zone, replicas) = preference(metadata, &counts, &to, server);
            // It is better to wait for a busy server than to put two replicas in one zone.
            let delays = (health.is_slow(server), busy.contains(&server));
            (weakens(server), is_draining(server), in_same_zone, delays, replicas)
        });
        let server = best.filter(|server| !busy.contains(server))?;
        if is_partition && weakens(server) {
            // A vote may go to a zone that already has one only if its server is dead. The dead
            // server stays a voter until the copy is done, as in a move, so that the spread over
            // zones is not weakened if it returns meanwhile.
            gone.filter(|&gone| moves::is_dead(health, gone, rebuild_after))?;
            to.clone_from(&from);
        }
        busy.push(server);
        to.push(server);
        Some(MetadataCommand::Place { group, from, to })
    };
    // A group without a leader cannot change its membership, so it must wait for its old servers.
    let led = metadata.groups().filter(|&group| health.has_leader(group));
    led.filter_map(|group| repair(group).or_else(|| reinstate(metadata, health, group))).collect()
}

/// Undoes a repair that is to put two of a partition's voters in one zone, if the server that it
/// replaces is back and still has its vote.
fn reinstate(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    group: PartitionId,
) -> Option<MetadataCommand> {
    let from = metadata.placement(group);
    if group == METADATA_GROUP || from.len() != REPLICAS {
        return None;
    }
    let crowds = |&server: &ServerId| metadata.crowding(from, server, server) > 0;
    let receiver = from.iter().copied().filter(crowds).rfind(|&s| !health.votes(s, group))?;
    let returned = metadata.staying_servers().find(|&server| {
        metadata.in_zone_of(server, from) == 0
            && health.votes(server, group)
            && can_receive(health, server)
    })?;
    let to = from.iter().copied().filter(|&server| server != receiver).chain([returned]).collect();
    Some(MetadataCommand::Place { group, from: from.to_vec(), to })
}

/// Evens out the preferred leaders, which come first in each placement. It reorders placements
/// until no preferred leader leads two or more partitions more than another voter of the same
/// partition.
pub(crate) fn spread_leaders(partitions: &mut BTreeMap<PartitionId, PartitionMetadata>) {
    let mut leaderships = tally(partitions.values().map(|partition| partition.placement[0]));
    // Every swap lowers the sum of the squares of the counts, so this ends.
    let mut swapped = true;
    while std::mem::take(&mut swapped) {
        for partition in partitions.values_mut() {
            let voters = partition.voters().len();
            let placement = &mut partition.placement[..voters];
            let count =
                |position: usize| leaderships.get(&placement[position]).copied().unwrap_or(0);
            let least = (0..placement.len()).min_by_key(|&position| count(position)).unwrap_or(0);
            if count(least) + 2 <= count(0) {
                *leaderships.entry(placement[0]).or_default() -= 1;
                *leaderships.entry(placement[least]).or_default() += 1;
                placement.swap(0, least);
                swapped = true;
            }
        }
    }
}

/// Whether a copy that was sent to this server could ever finish.
pub fn can_receive(health: &impl ClusterHealth, server: ServerId) -> bool {
    health.down_for(server).is_none()
        && health.has_room(server)
        && !health.awaits_witness(server)
        && health.disk_hung_for(server).is_none()
}

/// Whether a draining server will never say that it has deleted its replicas.
pub fn cannot_leave_by_itself(health: &impl ClusterHealth, server: ServerId) -> bool {
    health.down_for(server).is_some() || health.disk_hung_for(server).is_some()
}

/// How many of a server's replicas have yet to catch up with their leaders.
pub(crate) fn catching_up(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    server: ServerId,
) -> usize {
    let placed = metadata.partitions.iter().filter(|(_, p)| p.placement.contains(&server));
    placed.filter(|&(&id, _)| health.has_leader(id) && !has_arrived(health, server, id)).count()
}

/// Ranks `server` as an addition to `chosen`; lower is better. A server in a zone that `chosen`
/// lacks comes first, and then one with fewer replicas.
fn preference(
    metadata: &Metadata,
    counts: &BTreeMap<ServerId, usize>,
    chosen: &[ServerId],
    server: ServerId,
) -> (usize, usize) {
    (metadata.crowding(chosen, server, server), counts.get(&server).copied().unwrap_or(0))
}

pub(crate) fn replica_counts(metadata: &Metadata) -> BTreeMap<ServerId, usize> {
    tally(metadata.partitions.values().flat_map(|partition| &partition.placement).copied())
}

/// How often each server occurs.
pub(crate) fn tally(servers: impl Iterator<Item = ServerId>) -> BTreeMap<ServerId, usize> {
    let mut counts = BTreeMap::new();
    for server in servers {
        *counts.entry(server).or_default() += 1;
    }
    counts
}
