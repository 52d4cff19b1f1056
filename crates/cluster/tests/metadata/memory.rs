//! What fits in the servers' memory is placed, however little is left beside it.

use std::time::Duration;

use trellis_cluster::memory::{self, Room};
use trellis_cluster::read_replicas::Heat;
use trellis_cluster::{MetadataCommand, Sharers};
use trellis_types::{PartitionId, ServerId};

use super::{Cluster, REBUILD_AFTER, server};

/// Servers with `count` partitions, each of which takes `percent` of a server's memory.
fn filled(zones: &str, count: usize, percent: u64) -> (Cluster, Vec<PartitionId>) {
    let mut cluster = Cluster::in_zones(zones);
    let partitions = (0..count).map(|number| cluster.create(&format!("c{number}"))).collect();
    cluster.replica_bytes = (1 << 30) * percent / 100;
    (cluster, partitions)
}

fn add(cluster: &mut Cluster, memory_bytes: u64) -> ServerId {
    let number = cluster.metadata().servers.len();
    let mut new = server(number, 'a');
    new.memory_bytes = memory_bytes;
    cluster.apply(MetadataCommand::Admit(new)).unwrap();
    ServerId(number as u32)
}

/// Machines of one kind differ a little in the memory that they report.
const ABOUT_THE_SAME: u64 = (1 << 30) - (1 << 20);

#[test]
fn a_dead_server_is_replaced_in_full_by_one_of_its_size_even_if_the_others_are_nearly_full() {
    for (memory_bytes, replicas) in [(ABOUT_THE_SAME, 8), (900 << 20, 6)] {
        let (mut cluster, _) = filled("aaa", 8, 11);
        cluster.down.insert(ServerId(2), REBUILD_AFTER);
        let new = add(&mut cluster, memory_bytes);
        cluster.follow_plans();
        assert_eq!(cluster.metadata().replicas_on(new), replicas);
        assert_eq!(memory::warnings(cluster.metadata(), &cluster).is_empty(), replicas == 8);
    }
}

/// Upserts of such vectors stop at 137 MiB on a server of 256, and at 58 on one of 64. The routers
/// take 10 MiB.
#[test]
fn a_rebuild_of_long_vectors_stops_no_upserts() {
    for (memory_mib, replicas) in [(256, 6), (64, 2)] {
        let mut cluster = Cluster::in_zones("aaa");
        for number in 0..8 {
            let mut creation = cluster.creation(&format!("c{number}"));
            let MetadataCommand::Create { settings, .. } = &mut creation else { unreachable!() };
            settings.schema.dim = 4096;
            cluster.apply(creation).unwrap();
        }
        cluster.replica_bytes = 19 << 20;
        cluster.down.insert(ServerId(2), REBUILD_AFTER);
        let new = add(&mut cluster, memory_mib << 20);
        cluster.follow_plans();
        assert_eq!(cluster.metadata().replicas_on(new), replicas);
    }
}

#[test]
fn a_nearly_full_server_may_be_drained_to_one_of_its_size() {
    for (memory_bytes, fits) in [(ABOUT_THE_SAME, true), (900 << 20, false)] {
        let (mut cluster, _) = filled("aaa", 8, 11);
        add(&mut cluster, memory_bytes);
        let room = Room::of(cluster.metadata(), &cluster);
        assert_eq!(room.overfilled_by_drain(cluster.metadata(), ServerId(2)).is_none(), fits);
    }
}

#[test]
fn a_server_as_large_as_the_others_is_given_a_share_however_full_they_are() {
    for percent in 1..=22 {
        let (mut cluster, _) = filled("aaa", 4, percent);
        let new = add(&mut cluster, ABOUT_THE_SAME);
        let sharers = Sharers::of(cluster.metadata(), &cluster).unwrap();
        assert!(sharers.takers.contains(&new), "at {}%", 4 * percent);
    }
}

#[test]
fn read_replicas_make_way_for_a_rebuild() {
    let (mut cluster, partitions) = filled("aaaaa", 5, 20);
    let dead = ServerId(4);
    for server in (0..4).map(ServerId) {
        let is_elsewhere =
            |&&id: &&PartitionId| !cluster.metadata().placement(id).contains(&server);
        let id = *partitions.iter().find(is_elsewhere).unwrap();
        cluster.apply(MetadataCommand::AddReadReplica(id, server)).unwrap();
    }
    cluster.down.insert(dead, REBUILD_AFTER);
    cluster.follow_plans();
    assert_eq!(cluster.metadata().replicas_on(dead), 0);
    for _ in 0..4 {
        for command in Heat::default().plan(
            cluster.metadata(),
            &cluster,
            Duration::from_secs(1),
            super::read_replicas::POLICY,
        ) {
            cluster.apply(command).unwrap();
        }
    }
    let room = Room::of(cluster.metadata(), &cluster);
    assert!((0..4).all(|server| room.free_bytes(ServerId(server)) >= 0), "{room:?}");
}
