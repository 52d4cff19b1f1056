//! Keeps the metadata's voters spread over zones, so that the metadata survives the loss of any
//! zone whose loss the partitions survive.
//!
//! Servers get their votes in the order in which they join. The planner then corrects that, one
//! vote at a time. A dead server loses its vote, since it raises the quorum and never helps to meet it.

use std::time::Duration;

use trellis_types::ServerId;

use crate::moves::{is_at_rest, is_dead};
use crate::planner::{ClusterHealth, MAX_METADATA_VOTERS, can_receive};
use crate::{METADATA_GROUP, Metadata, MetadataCommand, REPLICAS};

/// How many voters the metadata should have. They must spread over zones with the dead servers, which
/// may return, and without them.
pub(crate) fn wanted(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    rebuild_after: Duration,
) -> usize {
    let mut servers = Vec::from_iter(metadata.staying_servers());
    let with_dead = wanted_among(metadata, &servers);
    servers.retain(|&server| !is_dead(health, server, rebuild_after));
    with_dead.min(wanted_among(metadata, &servers))
}

/// That is fewer than the most, if any choice of more would put half of them in one zone.
fn wanted_among(metadata: &Metadata, servers: &[ServerId]) -> usize {
    let can_spread = |&count: &usize| {
        let most_in_a_zone = (count - 1) / 2;
        let fits = |&at: &usize| metadata.in_zone_of(servers[at], &servers[..at]) < most_in_a_zone;
        (0..servers.len()).filter(fits).take(count).count() == count
    };
    let count = (REPLICAS..=MAX_METADATA_VOTERS).rev().find(can_spread);
    count.filter(|&count| count < servers.len()).unwrap_or(MAX_METADATA_VOTERS)
}

/// Takes the vote from a dead server that no other has replaced, if three voters stay. A repair gives
/// it back when the server returns.
pub(crate) fn drop_dead(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    rebuild_after: Duration,
) -> Option<MetadataCommand> {
    let from = &metadata.voters;
    let dead = from.iter().copied().find(|&voter| is_dead(health, voter, rebuild_after))?;
    let to = Vec::from_iter(from.iter().copied().filter(|&voter| voter != dead));
    (to.len() >= REPLICAS && health.has_leader(METADATA_GROUP)).then(|| MetadataCommand::Place {
        group: METADATA_GROUP,
        from: from.clone(),
        to,
    })
}

/// The next step towards the best spread: to take a vote from the zone that has most, and to give
/// it to another zone unless there are too many. Nothing changes until the last step is complete.
pub(crate) fn spread(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    rebuild_after: Duration,
) -> Option<MetadataCommand> {
    let from = &metadata.voters;
    let is_draining = |server| metadata.draining.contains(&server);
    let crowding = |server| metadata.crowding(from, server, server);
    let old = from.iter().copied().max_by_key(|&voter| (is_draining(voter), crowding(voter)))?;
    let mut to: Vec<ServerId> = from.iter().copied().filter(|&voter| voter != old).collect();
    if from.len() <= wanted(metadata, health, rebuild_after) {
        let able = |&server: &ServerId| !from.contains(&server) && can_receive(health, server);
        let company = |server| metadata.in_zone_of(server, &to);
        let new = metadata
            .staying_servers()
            .filter(able)
            .min_by_key(|&server| (company(server), health.is_slow(server)))?;
        // A draining voter that could not be spared hands its vote over, whatever the zones.
        let must_leave = is_draining(old) && from.len() <= REPLICAS;
        if !must_leave && company(new) >= crowding(old) {
            return None;
        }
        to.push(new);
    }
    let servers = metadata.servers.keys().copied();
    is_at_rest(metadata, health, METADATA_GROUP, servers).then(|| MetadataCommand::Place {
        group: METADATA_GROUP,
        from: from.clone(),
        to,
    })
}
