//! Which servers share the replicas, and which of those may be given more.
//!
//! A **taker** is given an even share. Any other sharer keeps what it has, up to an even share, since
//! its copies are good and it may soon recover. But no rebalancing sends it a replica, and so none waits
//! for it. Only a drain does, if the zones or the size of the cluster leave no taker.

use std::collections::BTreeMap;

use trellis_types::{PartitionId, ServerId};

use crate::ailing::is_ailing;
use crate::memory::Room;
use crate::planner::{ClusterHealth, can_receive, replica_counts};
use crate::{Metadata, disks};

/// A taker's disk has room for this many of the largest replica: one to receive, and one to compact.
/// So a disk that was full, and has been relieved, is not filled again.
const REPLICAS_OF_ROOM: u64 = 2;

#[derive(Clone, Debug, Default)]
pub struct Sharers {
    /// The servers that are up, not draining, and large enough.
    pub all: Vec<ServerId>,
    pub takers: Vec<ServerId>,
    /// The others that could receive a replica, from the best, each with the room on its disk.
    last_resorts: Vec<(ServerId, u64)>,
    /// The others that have full disks, and so give replicas away first.
    pub(crate) full: Vec<ServerId>,
    footprints: BTreeMap<PartitionId, u64>,
}

impl Sharers {
    /// Returns `None` while a server that has replicas, and is not draining, is down. That server will
    /// either return or be replaced, and moving other replicas meanwhile would only add to the risk.
    pub fn of(metadata: &Metadata, health: &impl ClusterHealth) -> Option<Self> {
        let counts = replica_counts(metadata);
        let (mut up, down): (Vec<_>, Vec<_>) =
            metadata.staying_servers().partition(|&server| health.down_for(server).is_none());
        if down.iter().any(|server| counts.contains_key(server)) {
            return None;
        }
        up.retain(|&server| counts.contains_key(&server) || can_receive(health, server));
        let all = Room::of(metadata, health).large_enough(metadata, up);

        let footprint = |&id| (id, disks::footprint_bytes(metadata, health, id));
        let footprints = BTreeMap::from_iter(metadata.partitions.keys().map(footprint));
        let largest_bytes = footprints.values().copied().max().unwrap_or(0);
        let disks = disks::rooms(metadata, health);
        let room_bytes =
            |server| disks.get(&server).map_or(u64::MAX, |it| it.free_for_data_bytes());
        let (takers, mut others): (Vec<_>, Vec<_>) = all.iter().partition(|&&server| {
            !is_ailing(health, server)
                && health.has_memory(server)
                && room_bytes(server) / REPLICAS_OF_ROOM >= largest_bytes
        });
        let full = others.iter().copied().filter(|&server| !health.has_room(server)).collect();
        others.retain(|&server| can_receive(health, server));
        others.sort_by_key(|server| (!health.has_memory(*server), counts.get(server)));
        let last_resorts = others.into_iter().map(|server| (server, room_bytes(server))).collect();
        Some(Self { all, takers, last_resorts, full, footprints })
    }

    pub fn all_taking(servers: Vec<ServerId>) -> Self {
        Self { all: servers.clone(), takers: servers, ..Self::default() }
    }

    /// The sharers that are no takers, but could receive this partition, from the best.
    pub(crate) fn last_resorts(&self, id: PartitionId) -> impl Iterator<Item = ServerId> {
        let bytes = self.footprints.get(&id).copied().unwrap_or(0);
        self.last_resorts.iter().filter(move |it| bytes <= it.1).map(|it| it.0)
    }

    pub(crate) fn can_take(&self, server: ServerId, id: PartitionId) -> bool {
        self.takers.contains(&server) || self.last_resorts(id).any(|other| other == server)
    }
}
