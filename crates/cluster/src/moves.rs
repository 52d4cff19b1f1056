//! Takes replicas towards the metadata's target placement a few at a time, and sees drained servers
//! out.
//!
//! A move is two changes of placement. The first adds a fourth server, whose replica has no vote.
//! The second drops an old one once the new one serves, and the vote passes in one step. So a
//! partition never has fewer replicas to search than it had before, its spread over zones depends
//! only on which server is dropped, and a move whose receiver dies is simply undone.

use std::time::Duration;

use trellis_types::{PartitionId, ServerId};

use crate::balance::{TargetPlacement, sharers};
use crate::planner::{ClusterHealth, can_receive, is_catching_up, replica_counts};
use crate::{METADATA_GROUP, Metadata, MetadataCommand, REPLICAS};

/// One replica may be on its way for every so many servers, and always two.
const SERVERS_PER_MOVE: usize = 4;
const MIN_MOVES: usize = 2;

pub(crate) fn most_arrivals(servers: usize) -> usize {
    (servers / SERVERS_PER_MOVE).max(MIN_MOVES)
}

/// The second halves of the moves that are under way.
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

/// The server that a partition with too many can do without, if that is clear yet.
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
    if !health.serves(receiver, group) {
        return match can_receive(health, receiver) {
            true => replaceable.find(|&server| is_gone(metadata, health, server, rebuild_after)),
            false => Some(receiver),
        };
    }
    let is_idle = |server| !health.serves(server, group);
    if voters.iter().any(|&server| is_idle(server)) {
        let dead = voters.iter().copied().find(|&server| is_dead(health, server, rebuild_after));
        return dead.or_else(|| replaceable.find(|&s| is_idle(s) && !can_receive(health, s)));
    }
    let counts = replica_counts(metadata);
    let wanted = metadata
        .target_placement
        .as_ref()
        .and_then(|target_placement| target_placement.placements.get(&group));
    replaceable.chain([receiver]).max_by_key(|&server| {
        let is_unwanted = wanted.is_some_and(|wanted| !wanted.contains(&server));
        let crowding = metadata.crowding(placement, server, server);
        (metadata.draining.contains(&server), is_unwanted, crowding, counts[&server])
    })
}

/// Whether a server has been down for so long that its replicas are to be rebuilt.
pub(crate) fn is_dead(
    health: &impl ClusterHealth,
    server: ServerId,
    rebuild_after: Duration,
) -> bool {
    health.down_for(server).is_some_and(|span| span >= rebuild_after)
}

/// Whether a server is down, and is not to be waited for.
pub(crate) fn is_gone(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    server: ServerId,
    rebuild_after: Duration,
) -> bool {
    is_dead(health, server, rebuild_after)
        || (health.down_for(server).is_some() && metadata.draining.contains(&server))
}

/// The moves that may begin now, or else the end of a target placement that is reached or out of
/// date.
pub(crate) fn begin(metadata: &Metadata, health: &impl ClusterHealth) -> Vec<MetadataCommand> {
    let (Some(target_placement), Some(servers)) =
        (&metadata.target_placement, sharers(metadata, health))
    else {
        return Vec::new();
    };
    // Zones and placements may have changed since the target placement was set, and bar the rest of
    // the way.
    let has_way_on = |(&id, wanted): (&PartitionId, &Vec<ServerId>)| {
        metadata.placement(id).len() != REPLICAS
            || servers.iter().any(|&receiver| is_step_towards(metadata, id, wanted, receiver))
    };
    if !is_current(metadata, target_placement, &servers)
        || !target_placement.placements.iter().any(has_way_on)
    {
        return vec![MetadataCommand::Aim(None)];
    }
    let is_free = |&server: &ServerId| {
        can_receive(health, server)
            && health.has_memory(server)
            && !is_catching_up(metadata, health, server)
    };
    let mut receivers: Vec<_> = servers.iter().copied().filter(is_free).collect();
    // The emptiest go first, which gives the others time to shrink before they grow.
    let counts = replica_counts(metadata);
    receivers.sort_by_key(|server| counts.get(server));

    let mut waiting: Vec<_> = (target_placement.placements.iter())
        .filter(|&(&id, _)| metadata.placement(id).len() == REPLICAS)
        .collect();
    let begin = |receiver| {
        let next = waiting.iter().position(|&(&id, wanted)| {
            is_step_towards(metadata, id, wanted, receiver) && is_at_rest(metadata, health, id)
        })?;
        let group = *waiting.remove(next).0;
        let from = metadata.placement(group).to_vec();
        let to = from.iter().copied().chain([receiver]).collect();
        Some(MetadataCommand::Place { group, from, to })
    };
    let room = most_arrivals(servers.len()).saturating_sub(metadata.moving_partitions().count());
    receivers.into_iter().filter_map(begin).take(room).collect()
}

/// Whether `receiver` is wanted, and may take the place of a voter that is not.
fn is_step_towards(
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

/// Whether a group has a leader, all the servers of its placement vote and serve, and no other
/// serves but its read replicas.
fn is_at_rest(metadata: &Metadata, health: &impl ClusterHealth, group: PartitionId) -> bool {
    let is_as_placed = |server| match metadata.placement(group).contains(&server) {
        true => health.votes(server, group),
        false => !health.serves(server, group) || metadata.read_replicas(group).contains(&server),
    };
    health.has_leader(group) && metadata.servers.keys().copied().all(is_as_placed)
}

/// Takes the metadata's vote from a draining server, and removes one that nothing needs any more.
pub(crate) fn see_out(metadata: &Metadata, health: &impl ClusterHealth) -> Option<MetadataCommand> {
    let from = &metadata.voters;
    let without_vote = |&server: &ServerId| {
        let to: Vec<_> =
            from.iter().copied().filter(|&metadata_voter| metadata_voter != server).collect();
        // Another metadata voter is added afterwards, if the cluster has a server to spare.
        let is_safe = to.len() >= REPLICAS
            && (health.down_for(server).is_some()
                || to.iter().all(|&metadata_voter| health.serves(metadata_voter, METADATA_GROUP)));
        (to.len() < from.len() && is_safe).then(|| MetadataCommand::Place {
            group: METADATA_GROUP,
            from: from.clone(),
            to,
        })
    };
    // A placement is only a wish. The groups must be seen to have carried it out.
    let is_done = |&&server: &&ServerId| {
        !metadata.needs(server)
            && (health.down_for(server).is_some() || health.is_empty(server))
            && metadata.groups().all(|group| is_at_rest(metadata, health, group))
    };
    let removal =
        || metadata.draining.iter().find(is_done).map(|&server| MetadataCommand::Remove(server));
    metadata.draining.iter().find_map(without_vote).or_else(removal)
}
