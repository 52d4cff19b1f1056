//! Vertices that writes cut off get an edge while the writes go on.

use std::time::Duration;

use trellis_graph::Neighbour;
use trellis_replica::Chore;
use trellis_types::PartitionId;

use crate::cluster::Cluster;
use crate::{deletes, insert, save};

fn orphans(cluster: &Cluster) -> usize {
    let count = |&id| cluster.searchable(id).next().unwrap().read().graph.orphans().len();
    cluster.placement.keys().map(count).sum()
}

/// Lets a search for orphans take `slices` a second, as if the partitions were that much larger.
fn slow_the_search(cluster: &mut Cluster, slices: f64) {
    for server in cluster.servers.values_mut() {
        let upkeep = server.partitions.upkeep();
        upkeep.limit(Chore::Orphans, Duration::from_micros(250).mul_f64(slices));
        upkeep.charge(Chore::Orphans, Duration::from_micros(250), cluster.now);
    }
}

#[test]
fn inserts_and_deletes_leave_no_orphan_for_a_search_of_the_whole_partition() {
    let mut cluster = Cluster::new(1);
    slow_the_search(&mut cluster, 1e-4);
    for first in (0..6000).step_by(500) {
        insert(&mut cluster, first..first + 500);
        save(&mut cluster, deletes(first / 2..first / 2 + 250));
    }
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(orphans(&cluster), 0);
}

fn with_two_vertices_that_lead_only_to_each_other() -> Cluster {
    let (mut cluster, partition) = (Cluster::new(1), PartitionId(1));
    insert(&mut cluster, 0..300);
    cluster.check();
    // Leaders stay in a hurry for a moment after a check.
    cluster.run_for(Duration::from_secs(2));
    for index in cluster.searchable(partition) {
        let graph = &mut index.write().graph;
        let (cell, far) = (graph.cells()[0], vec![9.0; graph.dim()]);
        let [one, other] = [0; 2].map(|_| graph.insert(cell, &far, 0));
        graph.link(one, &[Neighbour { address: other, distance: 0.0 }]);
        graph.link(other, &[Neighbour { address: one, distance: 0.0 }]);
    }
    cluster
}

#[test]
#[should_panic(expected = "known issue 5281")]
fn known_issue_5281_a_group_that_is_cut_off_gets_an_edge_at_once() {
    let mut cluster = with_two_vertices_that_lead_only_to_each_other();
    insert(&mut cluster, 300..303);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(orphans(&cluster), 0, "known issue 5281");
}

#[test]
fn the_search_for_orphans_ends_although_leaders_keep_changing() {
    let mut cluster = with_two_vertices_that_lead_only_to_each_other();
    insert(&mut cluster, 300..320);
    assert_eq!(orphans(&cluster), 2);
    for turn in 0..130 {
        cluster.move_a_leadership(turn);
        cluster.run_for(Duration::from_secs(1));
    }
    assert_eq!(orphans(&cluster), 0);
}
