//! Bounds every wait for a replica's lease.
//!
//! A group withholds leases from a member that is slow beside its other members. The cluster may still find that
//! server fit, as when half of all servers are as slow.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_cluster::planner::ClusterHealth;
use trellis_types::{Moment, PartitionId, ServerId};

use super::MemberContext;

/// A loaded replica that is going to get a lease usually has one within a second.
const PATIENCE: Duration = Duration::from_secs(10);

/// Since when each loaded replica has had no lease, although its server is up and its group has a leader.
#[derive(Default)]
pub struct Leaseless(BTreeMap<(PartitionId, ServerId), Moment>);

impl Leaseless {
    pub fn is_overdue(&self, server: ServerId, group: PartitionId, now: Moment) -> bool {
        self.0.get(&(group, server)).is_some_and(|&since| now >= since + PATIENCE)
    }
}

pub fn observe(cx: &mut MemberContext) {
    let is_leaseless = |&(group, server): &(PartitionId, ServerId)| {
        let is_loaded = || {
            let is_reported =
                || cx.usage(server).is_some_and(|it| it.replicas.contains_key(&group));
            cx.liveness.condition(server).is_some_and(|it| !it.unloaded.contains(&group))
                && (!cx.metadata.partitions.contains_key(&group) || is_reported())
        };
        !cx.serves(server, group) && cx.has_leader(group) && is_loaded()
    };
    let replicas = cx.metadata.groups().flat_map(|group| {
        let servers = cx.metadata.placement(group).iter().chain(cx.metadata.read_replicas(group));
        servers.map(move |&server| (group, server))
    });
    let since = |replica| (replica, cx.leaseless.0.get(&replica).copied().unwrap_or(cx.now));
    cx.leaseless = Leaseless(replicas.filter(is_leaseless).map(since).collect());
}
