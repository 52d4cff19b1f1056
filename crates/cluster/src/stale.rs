//! Keeps a drain from taking away witnesses that other servers still need.
//!
//! A server that missed a join is **stale**. An old disk that starts beside it waits only for the servers that
//! those two know, and excuses any that are empty. So a drain, after which a disk may be emptied, must leave two
//! that the stale server knows and that know all. If one of them goes back, the other still tells of the rest.

use trellis_types::ServerId;

use crate::planner::ClusterHealth;
use crate::{Metadata, MetadataCommand, REPLICAS};

/// Records that every server knows all others, so that this outlasts restarts and changes of leader.
pub(crate) fn note_introductions(
    metadata: &Metadata,
    health: &impl ClusterHealth,
) -> Option<MetadataCommand> {
    let is_due = metadata.may_have_stale_servers()
        && metadata.servers.len() >= REPLICAS
        && metadata.servers.keys().all(|&server| health.knows_all_servers(server));
    is_due.then_some(MetadataCommand::Introduced(metadata.next_server))
}

/// The stale servers that must return, or be drained, before `leaver` may be removed.
pub fn awaited_by_drain(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    leaver: ServerId,
) -> Vec<ServerId> {
    let known_to_all = metadata.servers.range(..metadata.introduced_below).map(|(&id, _)| id);
    let witnesses = known_to_all.filter(|&id| id != leaver && health.knows_all_servers(id));
    if !metadata.may_have_stale_servers() || witnesses.count() >= 2 {
        return Vec::new();
    }
    metadata.staying_servers().filter(|&server| !health.knows_all_servers(server)).collect()
}

/// The servers that must replace `leaver` as their notary before it may be removed. That takes a quorum of their
/// present notaries, because one that is removed while it is cut off would go on vouching for old disks.
pub fn relying_on(
    metadata: &Metadata,
    health: &impl ClusterHealth,
    leaver: ServerId,
) -> Vec<ServerId> {
    // A server whose disk hangs never learns of the drain.
    let relies = |&server: &ServerId| {
        health.needs_notary(server, leaver) && health.disk_hung_for(server).is_none()
    };
    metadata.staying_servers().filter(relies).collect()
}

impl Metadata {
    /// Whether a server has joined since all were last found to know each other.
    pub fn may_have_stale_servers(&self) -> bool {
        self.introduced_below < self.next_server
    }
}
