//! Checks of a collection whose partitions keep changing their leaders, as some of hundreds always do.

use std::time::Duration;

use trellis_graph::SlotState;
use trellis_replica::{CheckSummary, WritePathReply};
use trellis_types::PartitionId;

use crate::cluster::Cluster;
use crate::insert;

/// Moves one partition's leadership after another, until the check ends or so many have moved.
fn check_beside(cluster: &mut Cluster, elections: usize) -> Option<CheckSummary> {
    let (request, placement) = (cluster.begin_check(), Vec::from_iter(cluster.placement.clone()));
    for turn in 0..elections {
        let (partition, servers) = &placement[turn % placement.len()];
        let successor = servers[(1 + turn / placement.len()) % servers.len()];
        for server in cluster.servers.values_mut() {
            server.groups.transfer_leadership(*partition, successor);
        }
        cluster.run_for(Duration::from_millis(150));
        if let Some(reply) = cluster.replies.remove(&request) {
            let Ok(WritePathReply::Report(report)) = reply else { panic!("it ended in {reply:?}") };
            return Some(report);
        }
    }
    match cluster.wait(request) {
        Ok(WritePathReply::Report(report)) if report.diverged_replicas > 0 => Some(report),
        _ => None,
    }
}

#[test]
fn a_check_ends_although_leaders_keep_changing_and_still_finds_damage() {
    for seed in 0..4 {
        let mut cluster = Cluster::new(seed);
        insert(&mut cluster, 0..300);
        let calm = cluster.check();
        assert_eq!(check_beside(&mut cluster, 60), Some(calm), "seed {seed}");

        let index = cluster.searchable(PartitionId(1)).next().unwrap().clone();
        let vertex = index.read().graph.addresses(SlotState::Linked).next().unwrap();
        index.write().graph.tombstone(vertex);
        assert!(check_beside(&mut cluster, 20).is_some_and(|report| report.diverged_replicas > 0));
    }
}
