//! Checks of a collection whose clients never stop writing.

use std::cell::Cell;
use std::time::Duration;

use rand::RngExt;
use trellis_graph::{Adoption, Graph, SlotState};
use trellis_replica::{CheckSummary, WritePathReply};
use trellis_types::format::FormatVersion;
use trellis_types::{Address, CellId, PartitionId};

use crate::cluster::Cluster;
use crate::{deletes, insert, upserts};

const DAMAGED: PartitionId = PartitionId(1);

/// Returns the counts of dangling edges, diverged replicas and unlisted ids, after `damage` to two
/// vertices that are never written again, on some of one partition's replicas.
fn check(seed: u64, replicas: usize, damage: impl Fn(&mut Graph, [Address; 2])) -> [u64; 3] {
    check_beside(Cluster::new(seed), |_, _| (), replicas, damage)
}

/// The same in the newest format, while some partition's leadership moves every 100 ms.
fn check_beside_elections(
    seed: u64,
    replicas: usize,
    damage: impl Fn(&mut Graph, [Address; 2]),
) -> [u64; 3] {
    let mut cluster = Cluster::new(seed);
    cluster.servers.values_mut().for_each(|it| it.partitions.set_format(FormatVersion::NEWEST));
    let elect = |cluster: &mut Cluster, round: usize| {
        if round.is_multiple_of(10) {
            cluster.move_a_leadership(round / 10);
        }
    };
    check_beside(cluster, elect, replicas, damage)
}

fn check_beside(
    mut cluster: Cluster,
    in_each_round: impl Fn(&mut Cluster, usize),
    replicas: usize,
    damage: impl Fn(&mut Graph, [Address; 2]),
) -> [u64; 3] {
    insert(&mut cluster, 1000..1200);
    cluster.check();
    for server in cluster.placement[&DAMAGED].clone() {
        cluster.servers.get_mut(&server).unwrap().checkpoint(DAMAGED);
    }
    let graph = cluster.searchable(DAMAGED).next().unwrap().read().graph.clone();
    let vertices = [0, 1].map(|n| graph.addresses(SlotState::Linked).nth(n).unwrap());
    let mut request = None;
    for round in 0..10_000 {
        let [first, second] = [0; 2].map(|_| cluster.rng.random_range(0..300));
        let mut writes = upserts(&mut cluster, [first, 300 + second]);
        writes.extend(deletes(Some(second).filter(|&id| id != first)));
        let via = cluster.any_server();
        cluster.begin_write(via, writes);
        in_each_round(&mut cluster, round);
        cluster.run_for(Duration::from_millis(10));
        if round == 50 {
            for index in cluster.searchable(DAMAGED).take(replicas) {
                damage(&mut index.write().graph, vertices);
            }
            request = Some(cluster.begin_check());
        }
        if let Some(reply) = request.and_then(|request| cluster.replies.remove(&request)) {
            let Ok(WritePathReply::Report(report)) = reply else { panic!("it ended in {reply:?}") };
            let CheckSummary { dangling, diverged_replicas, unlisted, .. } = report;
            assert!(report.awaiting_adoption.is_some() && report.edges > 2000, "{report:?}");
            return [dangling, diverged_replicas, unlisted];
        }
    }
    panic!("the check did not end");
}

#[test]
fn inserts_overwrites_and_deletes_are_not_taken_for_damage() {
    for seed in 0..6 {
        assert_eq!(check(seed, 0, |_, _| ()), [0; 3], "seed {seed}");
    }
}

#[test]
fn a_check_beside_writes_ends_although_leaders_keep_changing() {
    for seed in 0..6 {
        assert_eq!(check_beside_elections(seed, 0, |_, _| ()), [0; 3], "seed {seed}");
    }
}

#[test]
fn records_at_each_others_addresses_are_found() {
    let swap = |graph: &mut Graph, [a, b]: [Address; 2]| {
        let [place_of_a, place_of_b] = [a, b].map(|address| graph.place(address).unwrap());
        graph.set_place(a, place_of_b);
        graph.set_place(b, place_of_a);
    };
    assert_eq!(check(1, 3, swap), [0, 0, 1]);
    assert_eq!(check_beside_elections(1, 3, swap), [0, 0, 1]);
}

#[test]
fn a_replica_that_differs_is_found() {
    // No write meets this cell. A difference that writes did meet would halt the replica.
    let add_empty_slab = |graph: &mut Graph, _| {
        let address = graph.insert(CellId(9999), &vec![0.0; graph.dim()], 0);
        graph.tombstone(address);
        graph.free(address);
    };
    assert!(check(2, 1, add_empty_slab)[1] > 0);
}

#[test]
fn a_replica_that_differs_in_one_vertex_is_found() {
    let coordinate = Cell::new(1.0);
    let add_another_to_the_first = |graph: &mut Graph, _| {
        graph.insert(CellId(9999), &vec![0.0; graph.dim()], 0);
        graph.insert(CellId(9999), &vec![coordinate.replace(2.0); graph.dim()], 0);
    };
    assert!(check(2, 3, add_another_to_the_first)[1] > 0);
    assert_eq!(check(2, 3, add_another_to_the_first)[1], 0, "now all three get the same");
}

#[test]
fn an_edge_to_an_empty_slot_is_found() {
    let misdirect = |graph: &mut Graph, [vertex, _]: [Address; 2]| {
        // Back-edges can evict any other vertex's edge before a slow check gets there, but none comes this far.
        let remote = graph.insert(vertex.cell, &vec![1000.0; graph.dim()], 0);
        graph.link(remote, &[]);
        // So many slots are freed that the writes do not get to fill the middle one.
        let point = vec![0.0; graph.dim()];
        let added = Vec::from_iter((0..3000).map(|_| graph.insert(vertex.cell, &point, 0)));
        for parent in Vec::from_iter(graph.addresses(SlotState::Linked)) {
            graph.adopt(Adoption { parent, orphan: added[1500] });
        }
        for address in added {
            graph.tombstone(address);
            graph.free(address);
        }
    };
    assert!(check(3, 3, misdirect)[0] > 0);
    assert!(check_beside_elections(3, 3, misdirect)[0] > 0);
}
