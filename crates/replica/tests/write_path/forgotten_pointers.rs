//! What a replica can tell a search about forwarding pointers that it no longer has.

use std::time::Duration;

use trellis_replica::Write;
use trellis_store::{LogPosition, LogPositions};
use trellis_types::PartitionId;

use crate::cluster::Cluster;
use crate::hot_ids::{begin_upserts, vector_in};
use crate::save;

const OLD: PartitionId = PartitionId(1);

/// What a search remembers that reads a partition now, at the replica that is furthest behind.
fn read(cluster: &Cluster, partition: PartitionId) -> LogPositions {
    let index = cluster.searchable(partition).map(|replica| replica.applied()).min().unwrap();
    let mut read = LogPositions::default();
    read.lower(LogPosition { partition, index });
    read
}

fn would_be_partial(cluster: &Cluster, read: &LogPositions) -> Vec<bool> {
    let replicas = cluster.searchable(OLD);
    replicas.map(|replica| replica.forwarding_pointers.has_forgotten_since(read)).collect()
}

fn upsert_in(cluster: &mut Cluster, partition: PartitionId) {
    let vector = vector_in(cluster, partition.0);
    save(cluster, vec![Write::upsert(7.into(), vector)]);
}

/// Among the new places are the old one itself, the id's directory, and others.
fn assert_only_earlier_searches_are_partial_after(forget: impl Fn(&mut Cluster)) {
    for new in (1..=5).map(PartitionId) {
        let mut cluster = Cluster::new(1);
        upsert_in(&mut cluster, OLD);
        let before = [OLD, new].map(|partition| read(&cluster, partition));
        upsert_in(&mut cluster, new);
        assert!(before.iter().all(|read| would_be_partial(&cluster, read) == [false; 3]));

        forget(&mut cluster);
        for (partition, before) in [OLD, new].into_iter().zip(before) {
            assert_eq!(would_be_partial(&cluster, &before), [true; 3], "{partition} of {new}");
            assert_eq!(would_be_partial(&cluster, &read(&cluster, partition)), [false; 3]);
        }
    }
}

#[test]
fn an_expired_pointer_matters_only_to_a_search_that_read_either_place_before_the_move() {
    assert_only_earlier_searches_are_partial_after(|cluster| {
        cluster.run_for(Duration::from_secs(2));
    });
}

#[test]
fn a_replica_that_starts_from_a_checkpoint_knows_which_pointers_it_lacks() {
    assert_only_earlier_searches_are_partial_after(|cluster| {
        for server in cluster.placement[&OLD].clone() {
            cluster.servers.get_mut(&server).unwrap().checkpoint(OLD);
            cluster.run_for(Duration::from_millis(100));
            cluster.crash(server);
            cluster.restart(server);
            cluster.run_for(Duration::from_secs(4));
        }
    });
}

#[test]
fn the_pointer_of_a_coalesced_upsert_is_remembered_too() {
    let mut cluster = Cluster::new(2);
    let before = read(&cluster, PartitionId(3));
    let vectors = [2, 1, 3].map(|partition| vector_in(&mut cluster, partition));
    begin_upserts(&mut cluster, 7, &vectors).into_iter().for_each(|one| drop(cluster.wait(one)));
    cluster.run_for(Duration::from_secs(2));
    assert!(cluster.searchable(OLD).all(|replica| replica.read().graph.cells().is_empty()));
    assert_eq!(would_be_partial(&cluster, &before), [true; 3]);
}
