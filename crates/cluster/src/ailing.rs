//! What the planner may expect of an **ailing** server: one that is up, but is slow, or has a disk
//! that is full or hangs, or waits for a witness.
//!
//! Its groups give it no leases while they can do without it, and that may last for ever. So nothing
//! may wait for it to serve. Other evidence shows that it has a replica, or a vote.

use trellis_types::{PartitionId, ServerId};

use crate::planner::{ClusterHealth, can_receive};

pub fn is_ailing(health: &impl ClusterHealth, server: ServerId) -> bool {
    health.down_for(server).is_none() && (health.is_slow(server) || !can_receive(health, server))
}

/// Whether a replica is **sidelined**: its server is up, but it cannot be expected to get a lease.
pub fn is_sidelined(health: &impl ClusterHealth, server: ServerId, group: PartitionId) -> bool {
    is_ailing(health, server) || health.is_lease_overdue(server, group)
}

/// Whether a server's copy of a partition is complete. A sidelined one may still lag. Its group
/// then puts off passing it the vote, so the voter that it replaces stays until it has caught up.
pub(crate) fn has_arrived(health: &impl ClusterHealth, server: ServerId, id: PartitionId) -> bool {
    let is_loaded = || health.usage(server).is_some_and(|usage| usage.replicas.contains_key(&id));
    health.serves(server, id) || is_sidelined(health, server, id) && is_loaded()
}

/// Whether a server that the placement names as a voter is up, and is known to have its vote.
pub fn has_vote(health: &impl ClusterHealth, server: ServerId, group: PartitionId) -> bool {
    health.votes(server, group)
        || is_sidelined(health, server, group) && health.has_reached_placement(group)
}
