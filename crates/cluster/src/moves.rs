//! Moves replicas towards the metadata's target placement, one or two at a time to each receiver, and
//! removes servers once they are drained.
//!
//! A move is two changes of placement. The first adds a fourth server, whose replica has no vote.
//! The second drops an old one once the new one serves, and the vote passes in one step. So a
//! partition never has fewer replicas to search than it had before, its spread over zones depends
//! only on which server is dropped, and a move whose receiver dies is simply undone.

use std::time::Duration;

use trellis_types::{PartitionId, ServerId};

use crate::ailing::{has_arrived, has_vote, is_sidelined};
use crate::balance::TargetPlacement;
use crate::memory::Room;
use crate::planner::{
    ClusterHealth, can_receive, cannot_leave_by_itself, catching_up, replica_counts, tally,
};
use crate::{METADATA_GROUP, Metadata, MetadataCommand, REPLICAS, Sharers, stale};

/// The most moves under way among the partitions that one server is the preferred leader of. A copy
/// comes from the leader, and only its receiver paces it. Four moves cost as much as one rebuild.
const MOVES_PER_SENDER: usize = 4;

/// The commands that complete or undo moves under way, each by dropping one of the four servers.
pub(crate) fn finish(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    rebuild_after: Duration,
) -> Vec<MetadataCommand> {
    let finish = |group| {
        let from = metadata.placement(group).to_vec();
        let surplus = surplus(metadata, health, group, rebuild_after)?;
        let to = from.iter().copied().filter(|&server| server != surplus).collect();
        Some(MetadataCommand::Place { group, from, to })
    };
    metadata.moving_partitions().filter(|&id| health.has_leader(id)).filter_map(finish).collect()
}

/// Chooses which of a moving partition's four servers to drop, or `None` to keep waiting. Dropping
/// the receiver undoes the move.
fn surplus(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    group: PartitionId,
    rebuild_after: Duration,
) -> Option<ServerId> {
    let (placement, voters) = (metadata.placement(group), metadata.voters(group));
    let receiver = placement[REPLICAS];
    let keeps_spread = |&server: &ServerId| metadata.may_move(voters, server, receiver);
    let mut replaceable = voters.iter().copied().filter(keeps_spread);
    if blocks_a_replacement(metadata, health, group, receiver, rebuild_after) {
        return Some(receiver);
    }
    let is_draining = |server| metadata.draining.contains(&server);
    let wanted =
        metadata.target_placement.as_ref().and_then(|target| target.placements.get(&group));
    if !health.serves(receiver, group) {
        // A copy to a slow server may take very long, and a server may be drained for that. Only a
        // repair waits for it, or a drain that has no other server.
        let is_last_resort = wanted.is_some_and(|wanted| wanted.contains(&receiver));
        let is_given_up = (is_draining(receiver) || health.is_slow(receiver) && !is_last_resort)
            && voters.iter().all(|&server| health.down_for(server).is_none());
        if is_given_up || !can_receive(health, receiver) {
            return Some(receiver);
        }
        if !has_arrived(health, receiver, group) {
            return replaceable.find(|&server| is_gone(metadata, health, server, rebuild_after));
        }
    }
    let is_idle = |server| !health.serves(server, group);
    if voters.iter().any(|&server| is_idle(server) && !is_sidelined(health, server, group)) {
        let dead = voters.iter().copied().find(|&server| is_dead(health, server, rebuild_after));
        let is_unfit = |server| is_draining(server) || !can_receive(health, server);
        return dead.or_else(|| replaceable.find(|&server| is_idle(server) && is_unfit(server)));
    }
    let counts = replica_counts(metadata);
    replaceable.chain([receiver]).max_by_key(|&server| {
        let is_unwanted = wanted.is_some_and(|wanted| !wanted.contains(&server));
        let crowding = metadata.crowding(placement, server, server);
        (
            is_draining(server),
            is_unwanted,
            crowding,
            is_sidelined(health, server, group),
            counts[&server],
        )
    })
}

/// Whether a partition must replace a voter, and the zone rules let another server do that but not a
/// move's `receiver`. Neither the move nor the replacement could then go on.
fn blocks_a_replacement(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    group: PartitionId,
    receiver: ServerId,
    rebuild_after: Duration,
) -> bool {
    let voters = metadata.voters(group);
    let mut idle = voters.iter().copied().filter(|&server| !health.serves(server, group));
    // With two voters idle, the receiver's copy is worth more than the spread.
    let (Some(lost), None) = (idle.next(), idle.next()) else { return false };
    (metadata.draining.contains(&lost) || is_dead(health, lost, rebuild_after))
        && !metadata.may_move(voters, lost, receiver)
        && metadata.staying_servers().any(|server| {
            !voters.contains(&server)
                && can_receive(health, server)
                && metadata.may_move(voters, lost, server)
                && Room::of(metadata, health).fits(metadata, group, server)
        })
}

/// Whether a server has been down for `after`, and so is to be given up on.
pub(crate) fn is_dead(health: &impl ClusterHealth, server: ServerId, after: Duration) -> bool {
    health.down_for(server).is_some_and(|span| span >= after)
}

/// Whether a server is down and should be replaced without more waiting: it is dead or draining.
pub(crate) fn is_gone(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    server: ServerId,
    rebuild_after: Duration,
) -> bool {
    is_dead(health, server, rebuild_after)
        || (health.down_for(server).is_some() && metadata.draining.contains(&server))
}

/// The commands that begin new moves. If the target placement has been reached or is out of date,
/// this returns the command that clears it instead.
pub(crate) fn begin(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    rebuild_after: Duration,
) -> Vec<MetadataCommand> {
    let (Some(target_placement), Some(sharers)) =
        (&metadata.target_placement, Sharers::of(metadata, health))
    else {
        return Vec::new();
    };
    let is_step = |id, wanted: &[ServerId], receiver| {
        is_step_towards(metadata, id, wanted, receiver)
            && sharers.can_take(receiver, id)
            && !blocks_a_replacement(metadata, health, id, receiver, rebuild_after)
    };
    // A partition can make progress if it is being moved or repaired, or has a move that is
    // allowed. Zones, placements and disks may have changed since the target was set, and left no
    // such move.
    let can_progress = |(&id, wanted): (&PartitionId, &Vec<ServerId>)| {
        metadata.placement(id).len() != REPLICAS
            || wanted.iter().any(|&receiver| is_step(id, wanted, receiver))
    };
    if !is_current(metadata, target_placement, &sharers.takers)
        || !target_placement.placements.iter().any(can_progress)
    {
        return vec![MetadataCommand::Aim(None)];
    }
    let counts = replica_counts(metadata);
    let most = counts.values().copied().max().unwrap_or(0);
    let is_free = |&server: &ServerId| {
        // A receiver's copies share one pace, so a second costs no more and hides the first's
        // waits. That matters only while it has few replicas, and so many to receive.
        let has_few = 4 * counts.get(&server).unwrap_or(&0) < 3 * most;
        health.has_memory(server) && catching_up(metadata, health, server) <= usize::from(has_few)
    };
    let mut receivers: Vec<_> = sharers.all.iter().copied().filter(is_free).collect();
    // The emptiest servers receive first, so that fuller ones give replicas away before they get
    // more.
    receivers.sort_by_key(|server| counts.get(server));

    let mut waiting: Vec<_> = (target_placement.placements.iter())
        .filter(|&(&id, _)| metadata.placement(id).len() == REPLICAS)
        .collect();
    // Draining servers are emptied first, since an operator is waiting for that, and then full disks
    // are relieved.
    waiting.sort_by_cached_key(|&(&id, wanted)| {
        let voters = || metadata.voters(id).iter();
        let relieves = voters().any(|old| sharers.full.contains(old) && !wanted.contains(old));
        (voters().all(|server| sharers.all.contains(server)), !relieves)
    });
    let sender = |id| metadata.placement(id)[0];
    let mut sending = tally(metadata.moving_partitions().map(sender));
    let room = Room::of(metadata, health);
    let begin = |receiver| {
        let next = waiting.iter().position(|&(&id, wanted)| {
            sending.get(&sender(id)).is_none_or(|&moves| moves < MOVES_PER_SENDER)
                && is_step(id, wanted, receiver)
                && room.fits(metadata, id, receiver)
                && is_at_rest(metadata, health, id, awaited(metadata, id, receiver))
        })?;
        let group = *waiting.remove(next).0;
        *sending.entry(sender(group)).or_default() += 1;
        let from = metadata.placement(group).to_vec();
        let to = from.iter().copied().chain([receiver]).collect();
        Some(MetadataCommand::Place { group, from, to })
    };
    receivers.into_iter().filter_map(begin).collect()
}

/// The servers that must be at rest before a partition begins a move to `receiver`. A draining server
/// is not among them, since it may be drained for being too slow to serve, unless it is a voter that
/// `receiver` may not replace. That move could not finish without it, and would block its repair.
fn awaited(
    metadata: &Metadata,
    id: PartitionId,
    receiver: ServerId,
) -> impl Iterator<Item = ServerId> {
    let voters = metadata.voters(id);
    let kept = voters.iter().copied().filter(move |&old| !metadata.may_move(voters, old, receiver));
    metadata.staying_servers().chain(kept)
}

/// Whether `receiver` is one of the `wanted` servers, has no vote yet, and may replace a voter that
/// is not wanted.
pub(crate) fn is_step_towards(
    metadata: &Metadata,
    id: PartitionId,
    wanted: &[ServerId],
    receiver: ServerId,
) -> bool {
    let voters = metadata.voters(id);
    wanted.contains(&receiver)
        && !voters.contains(&receiver)
        && voters
            .iter()
            .any(|&old| !wanted.contains(&old) && metadata.may_move(voters, old, receiver))
}

fn is_current(
    metadata: &Metadata,
    target_placement: &TargetPlacement,
    servers: &[ServerId],
) -> bool {
    let is_visible = |id| metadata.collections.get(id).is_some_and(|c| c.is_visible());
    let visible = metadata.partitions.iter().filter(|(_, p)| is_visible(&p.collection));
    target_placement.servers == servers
        && target_placement.placements.keys().eq(visible.map(|(id, _)| id))
}

/// Whether a group has a leader, and matches its placement on `servers`: those in the placement
/// have their votes, and no other serves except as a read replica.
pub(crate) fn is_at_rest(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    group: PartitionId,
    mut servers: impl Iterator<Item = ServerId>,
) -> bool {
    let is_as_placed = |server| match metadata.placement(group).contains(&server) {
        true => has_vote(health, server, group),
        false => !health.serves(server, group) || metadata.read_replicas(group).contains(&server),
    };
    health.has_leader(group) && servers.all(is_as_placed)
}

/// The next step in removing a draining server: to take it out of the metadata voters, or to remove
/// it from the cluster once nothing needs it.
pub(crate) fn remove_drained(
    metadata: &Metadata,
    health: &impl ClusterHealth,
) -> Option<MetadataCommand> {
    let from = &metadata.voters;
    let without_vote = |&server: &ServerId| {
        let to: Vec<_> = from.iter().copied().filter(|&voter| voter != server).collect();
        // Another metadata voter is added afterwards, if the cluster has a server to spare.
        let is_there = |&voter: &ServerId| {
            health.serves(voter, METADATA_GROUP) || is_sidelined(health, voter, METADATA_GROUP)
        };
        let hung = to.iter().filter(|&&voter| health.disk_hung_for(voter).is_some()).count();
        // A full disk votes only until its last room is gone, so a sound one stays if most are bad.
        let able = to.iter().filter(|&&voter| can_receive(health, voter)).count();
        let is_needed = can_receive(health, server) && 2 * able <= to.len();
        let are_sound = to.iter().all(is_there) && 2 * hung < to.len() && !is_needed;
        let is_safe = to.len() >= REPLICAS && (health.down_for(server).is_some() || are_sound);
        (to.len() < from.len() && is_safe).then(|| MetadataCommand::Place {
            group: METADATA_GROUP,
            from: from.clone(),
            to,
        })
    };
    // A placement says only where replicas should be. A server is removed only when every group is
    // observed to have its voters, and to do without that server. A voter that is down is not
    // waited for, if its group is known to have the voters of its placement.
    let is_done = |&&server: &&ServerId| {
        !metadata.needs(server)
            && stale::awaited_by_drain(metadata, health, server).is_empty()
            && stale::relying_on(metadata, health, server).is_empty()
            && (cannot_leave_by_itself(health, server) || health.is_empty(server))
            && metadata.groups().all(|group| {
                let concerned = metadata.voters(group).iter().copied().chain([server]);
                let is_known = health.has_reached_placement(group);
                let is_awaited = |&s: &ServerId| !is_known || health.down_for(s).is_none();
                is_at_rest(metadata, health, group, concerned.filter(is_awaited))
            })
    };
    let removal =
        || metadata.draining.iter().find(is_done).map(|&server| MetadataCommand::Remove(server));
    metadata.draining.iter().find_map(without_vote).or_else(removal)
}
