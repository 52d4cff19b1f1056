//! How much disk the replicas take, and how much each server has for more, as the servers report.

use std::collections::BTreeMap;

use trellis_types::{PartitionId, ServerId};

use crate::Metadata;
use crate::planner::ClusterHealth;
use crate::read_replicas::Usage;

/// One server's disk, leaving out its reserve and other programs' files.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DiskRoom {
    pub free_bytes: u64,
    pub voters_bytes: u64,
    /// What read replicas take. They make way for voters.
    pub lent_bytes: u64,
}

impl DiskRoom {
    /// `None` in format 8, whose reports say nothing of disks.
    pub fn of(metadata: &Metadata, server: ServerId, usage: &Usage) -> Option<Self> {
        let held_bytes = |is_voter: bool| {
            let replicas = usage.replicas.iter();
            let those =
                replicas.filter(|it| metadata.placement(*it.0).contains(&server) == is_voter);
            those.map(|it| it.1.footprint_bytes()).fold(0, u64::saturating_add)
        };
        (usage.free_disk_bytes > 0).then(|| Self {
            free_bytes: usage.free_disk_bytes.saturating_sub(usage.reserved_disk_bytes),
            voters_bytes: held_bytes(true),
            lent_bytes: held_bytes(false),
        })
    }

    /// What it has for more data, once its read replicas have made way.
    pub fn free_for_data_bytes(&self) -> u64 {
        self.free_bytes.saturating_add(self.lent_bytes)
    }

    /// Whether its read replicas, with `more_bytes`, stay within this share of what the voters leave.
    pub fn may_lend(&self, more_bytes: u64, share: f64) -> bool {
        self.lent_bytes.saturating_add(more_bytes) as f64
            <= share * self.free_for_data_bytes() as f64
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.free_for_data_bytes().saturating_add(self.voters_bytes)
    }
}

/// The disks of the servers that have reported.
pub(crate) fn rooms(
    metadata: &Metadata,
    health: &impl ClusterHealth,
) -> BTreeMap<ServerId, DiskRoom> {
    let room = |&server| Some((server, DiskRoom::of(metadata, server, health.usage(server)?)?));
    metadata.servers.keys().filter_map(room).collect()
}

/// About how much disk a replica of the partition takes. It is zero until one has been reported.
pub fn footprint_bytes(metadata: &Metadata, health: &impl ClusterHealth, id: PartitionId) -> u64 {
    let replicas =
        metadata.placement(id).iter().filter_map(|&at| health.usage(at)?.replicas.get(&id));
    replicas.map(|replica| replica.footprint_bytes()).max().unwrap_or(0)
}
