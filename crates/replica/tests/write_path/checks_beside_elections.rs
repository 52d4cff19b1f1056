//! Checks of a collection whose partitions keep changing their leaders, as some of hundreds always do.

use std::time::Duration;

use trellis_graph::SlotState;
use trellis_replica::{CheckStep, CheckSummary, Chore, Write, WritePathReply};
use trellis_types::PartitionId;

use crate::cluster::Cluster;
use crate::{deletes, insert, upserts};

/// Moves one partition's leadership after another, until the check ends or so many have moved.
fn check_beside(cluster: &mut Cluster, elections: usize) -> Option<CheckSummary> {
    let request = cluster.begin_check();
    for turn in 0..elections {
        cluster.move_a_leadership(turn);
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

/// Begins a check after `writes`, on servers that have spent their budget for it. Returns one partition's step and
/// tombstones two seconds later, and then lets the check end.
fn held_up_after(writes: impl Fn(&mut Cluster) -> Vec<Write>) -> (CheckStep, u64) {
    let mut cluster = Cluster::new(1);
    insert(&mut cluster, 0..300);
    cluster.check();
    cluster.run_for(Duration::from_secs(2));
    let (via, writes) = (cluster.any_server(), writes(&mut cluster));
    cluster.begin_write(via, writes);
    cluster.run_for(Duration::from_secs(1));
    for server in cluster.servers.values_mut() {
        server.partitions.upkeep().charge(Chore::Check, Duration::from_secs(2), cluster.now);
    }
    let request = cluster.begin_check();
    cluster.run_for(Duration::from_secs(2));
    let servers = || cluster.servers.values().map(|server| &server.partitions);
    let step = servers().find_map(|it| it.check_step(PartitionId(1))).expect("it has ended");
    let tombstones = servers().find_map(|it| it.figures(PartitionId(1))).unwrap().tombstones;
    assert!(matches!(cluster.wait(request), Ok(WritePathReply::Report(_))));
    (step, tombstones)
}

/// Unpaced work made the control thread's turns so long that its server was taken for slow, and lost its leaderships.
#[test]
fn sweeps_orphans_and_tallies_wait_for_a_checks_budget_and_it_says_how_far_it_has_got() {
    assert!(matches!(held_up_after(|_| deletes(0..20)), (CheckStep::Draining, 1..)));
    assert_eq!(held_up_after(|cluster| upserts(cluster, 300..350)), (CheckStep::Draining, 0));
    assert_eq!(held_up_after(|_| deletes([999])), (CheckStep::Counting, 0));
}
