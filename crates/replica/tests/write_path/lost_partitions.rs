//! What goes on in the other partitions while one has no majority.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_graph::SlotState;
use trellis_replica::{Refusal, Write, WriteOutcome};
use trellis_types::format::FormatVersion;
use trellis_types::{Address, PartitionId, ServerId};

use crate::cluster::Cluster;
use crate::{assert_sound, deletes, insert, upserts};

pub fn finalize(cluster: &mut Cluster) {
    cluster.servers.values_mut().for_each(|s| s.partitions.set_format(FormatVersion::NEWEST));
}

#[test]
fn slots_level_off_while_a_partition_is_lost_and_no_edge_dangles_after_it_returns() {
    let mut cluster = Cluster::new(4);
    finalize(&mut cluster);
    insert(&mut cluster, 0..600);
    assert_sound(&mut cluster, 600);
    // Partitions 1 and 5 lose their majorities.
    let dead = [0, 1].map(ServerId);
    dead.into_iter().for_each(|server| cluster.crash(server));
    cluster.run_for(Duration::from_secs(3));
    let overwrite = |cluster: &mut Cluster| {
        let mut saved = 0;
        for first in (0..600).step_by(100) {
            let writes = upserts(cluster, first..first + 100);
            let written = cluster.write(writes);
            saved += written.iter().filter(|one| one.outcome == WriteOutcome::Saved).count();
            cluster.run_for(Duration::from_millis(200));
        }
        saved
    };
    let slots = |cluster: &Cluster| -> usize {
        let index = |id| cluster.searchable(PartitionId(id)).next().unwrap();
        (2..=4).map(|id| index(id).read().graph.counts().slots()).sum()
    };
    overwrite(&mut cluster);
    cluster.run_for(Duration::from_secs(35));
    let before = slots(&cluster);
    let saved: usize = (0..8).map(|_| overwrite(&mut cluster)).sum();
    let added = slots(&cluster).saturating_sub(before);
    assert!(saved > 400 && added < saved / 4, "{saved} overwrites took {added} more slots");

    // These leave free slots, which only the lost partitions still point at.
    cluster.write(deletes(0..300));
    cluster.run_for(Duration::from_secs(5));
    dead.into_iter().for_each(|server| cluster.restart(server));
    finalize(&mut cluster);
    cluster.run_for(Duration::from_secs(10));
    let live = cluster.list().unwrap().len();
    assert_sound(&mut cluster, live);
}

#[test]
#[should_panic(expected = "known issue A4")]
fn known_issue_a4_inserts_that_are_stored_outside_a_lost_partition_are_saved() {
    let (mut cluster, lost) = (Cluster::new(8), PartitionId(1));
    [0, 2].map(ServerId).into_iter().for_each(|server| cluster.crash(server));
    cluster.run_for(Duration::from_secs(4));
    let mut writes = upserts(&mut cluster, 0..500);
    writes.retain(|w| matches!(w, Write::Upsert { vector, .. } if cluster.owner(vector) != lost));
    let (far, mut refused) = (writes.len(), cluster.write(writes));
    refused.retain(|one| one.outcome != WriteOutcome::Saved);
    for one in &refused {
        assert_eq!(one.outcome, WriteOutcome::Refused(Refusal::NoMajority(lost)));
        assert_eq!(cluster.layout.directory_owner(one.id), lost);
    }
    assert!(refused.is_empty(), "known issue A4: {} of {far} inserts are refused", refused.len());
}

/// Whether the slot has been freed, without a revocation of the edges of `from`, on every replica
/// that may answer. One that lags may have yet to fill it.
fn dangles(cluster: &Cluster, from: PartitionId, to: Address) -> bool {
    let far_ends = || cluster.searchable(cluster.layout.owner(to.cell)).map(|index| index.read());
    far_ends().count() == 3
        && far_ends().all(|index| index.graph.state(to) == SlotState::Free)
        && far_ends().any(|index| !index.revoked.contains(from, to))
}

/// The far ends of the edges of all replicas of a partition that may answer.
fn targets(cluster: &Cluster, partition: PartitionId) -> BTreeSet<Address> {
    let mut targets = BTreeSet::new();
    for index in cluster.searchable(partition) {
        let graph = &index.read().graph;
        targets.extend(graph.addresses(SlotState::Linked).flat_map(|from| graph.neighbours(from)));
    }
    targets
}

pub fn assert_no_edge_dangles(cluster: &Cluster) {
    for &from in cluster.placement.keys() {
        let dangling = targets(cluster, from).into_iter().find(|&to| dangles(cluster, from, to));
        assert_eq!(dangling, None, "an edge of {from:?}");
    }
}

#[test]
fn a_partition_that_returns_after_long_answers_with_no_dangling_edge() {
    for (is_refilled, other_restarts) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, lost, other) = (Cluster::new(4), PartitionId(1), PartitionId(3));
        finalize(&mut cluster);
        insert(&mut cluster, 0..600);
        assert_sound(&mut cluster, 600);
        let dead = [0, 1].map(ServerId);
        dead.into_iter().for_each(|server| cluster.crash(server));
        cluster.run_for(Duration::from_secs(3));
        cluster.write(deletes(0..600));
        cluster.run_for(Duration::from_secs(100));
        let freed = cluster.searchable(other).next().unwrap().read().graph.clone();
        if is_refilled {
            let writes = upserts(&mut cluster, 600..1200);
            cluster.write(writes);
        }
        if other_restarts {
            cluster.servers.get_mut(&ServerId(3)).unwrap().checkpoint(other);
            cluster.run_for(Duration::from_secs(1));
            cluster.crash(ServerId(3));
            cluster.restart(ServerId(3));
            let loaded = cluster.servers[&ServerId(3)].partitions.index(other).unwrap();
            assert!(loaded.read().revoked.sources().any(|source| source == lost));
        }

        dead.into_iter().for_each(|server| cluster.restart(server));
        finalize(&mut cluster);
        let owners = cluster.layout.owners.clone();
        let is_freed = |&to: &Address| {
            owners[to.cell.0 as usize] == other && freed.state(to) == SlotState::Free
        };
        // Otherwise good edges to the slots' new tenants would be made, and look like the old ones.
        cluster.searches_stall = is_refilled;
        let mut revoked = 0;
        for _ in 0..1000 {
            cluster.run_for(Duration::from_millis(10));
            for to in targets(&cluster, lost).into_iter().filter(is_freed) {
                for index in cluster.searchable(other) {
                    assert!(index.read().revoked.contains(lost, to), "{to:?} would be followed");
                    revoked += 1;
                }
            }
        }
        assert!(revoked > 0 && !targets(&cluster, lost).iter().any(is_freed));
        cluster.searches_stall = false;
        let live = cluster.list().unwrap().len();
        assert_sound(&mut cluster, live);
        assert!(cluster.searchable(other).all(|index| index.read().revoked.sources().count() == 0));
    }
}

/// How many edges to freed slots a partition stores, at each look after it has returned.
fn edges_to_freed_slots_after_a_long_absence() -> Vec<usize> {
    let (mut cluster, lost, other) = (Cluster::new(4), PartitionId(1), PartitionId(3));
    finalize(&mut cluster);
    insert(&mut cluster, 0..600);
    assert_sound(&mut cluster, 600);
    let dead = [0, 1].map(ServerId);
    dead.into_iter().for_each(|server| cluster.crash(server));
    cluster.run_for(Duration::from_secs(3));
    cluster.write(deletes(0..600));
    cluster.run_for(Duration::from_secs(100));
    let freed = cluster.searchable(other).next().unwrap().read().graph.clone();

    dead.into_iter().for_each(|server| cluster.restart(server));
    finalize(&mut cluster);
    let owners = cluster.layout.owners.clone();
    let is_freed =
        |&to: &Address| owners[to.cell.0 as usize] == other && freed.state(to) == SlotState::Free;
    let mut stored = Vec::new();
    for _ in 0..100 {
        cluster.run_for(Duration::from_millis(100));
        for index in cluster.searchable(lost) {
            let graph = &index.read().graph;
            let edges = graph.addresses(SlotState::Linked).flat_map(|from| graph.neighbours(from));
            stored.push(edges.filter(is_freed).count());
        }
    }
    stored
}

#[test]
#[should_panic(expected = "known issue W12")]
fn known_issue_w12_a_partition_that_returns_after_long_stores_no_edge_to_a_freed_slot() {
    let stored = edges_to_freed_slots_after_a_long_absence();
    assert!(stored.ends_with(&[0; 3]), "they are never erased: {stored:?}");
    assert!(stored.iter().all(|&edges| edges == 0), "known issue W12: {stored:?}");
}
