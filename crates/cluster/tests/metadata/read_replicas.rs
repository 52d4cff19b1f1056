//! Read replicas for a partition that is hot.

use std::time::Duration;

use trellis_cluster::read_replicas::{Heat, Policy, ReplicaUsage, Usage};
use trellis_cluster::standing::REACH;
use trellis_cluster::{MetadataCommand, Rejection};
use trellis_types::{PartitionId, ServerId};

use super::Cluster;

pub const POLICY: Policy =
    Policy { reach: REACH, rebuild_after: Duration::from_secs(300), is_at_rest: true };

/// Twelve servers with a dozen small replicas each.
struct Scene {
    cluster: Cluster,
    heat: Heat,
    hot: PartitionId,
    replica_bytes: u64,
}

impl Scene {
    fn new() -> Self {
        let mut cluster = Cluster::in_zones("aaaaaaaaaaaa");
        let ids: Vec<_> = (0..48).map(|number| cluster.create(&format!("c{number}"))).collect();
        Self { cluster, heat: Heat::default(), hot: ids[0], replica_bytes: 1 << 20 }
    }

    /// Every partition takes 6% of a server, and the hot one `extra` whole servers more.
    fn usage(&self, server: ServerId, extra: f32) -> Usage {
        let mut usage = Usage::default();
        for (&id, partition) in &self.cluster.metadata().partitions {
            if partition.holders().any(|holder| holder == server) {
                let percent = 6.0 + if id == self.hot { 100.0 * extra } else { 0.0 };
                let visits = (percent / partition.holders().count() as f32).round() as u32;
                usage.replicas.insert(
                    id,
                    ReplicaUsage { visits, memory_bytes: self.replica_bytes, record_bytes: 0 },
                );
                usage.load_percent = (usage.load_percent + visits as u8).min(100);
            }
        }
        usage
    }

    /// Returns the hot partition's read replicas afterwards. No other may get one.
    fn run(&mut self, seconds: u32, extra: f32) -> Vec<ServerId> {
        for _ in 0..seconds {
            for &server in self.cluster.metadata().servers.keys() {
                self.heat.record(server, self.usage(server, extra));
            }
            for command in self.heat.plan(
                self.cluster.metadata(),
                &self.cluster,
                Duration::from_secs(1),
                POLICY,
            ) {
                assert!(
                    !matches!(command, MetadataCommand::AddReadReplica(id, _) if id != self.hot)
                );
                self.cluster.apply(command).unwrap();
            }
        }
        self.cluster.metadata().read_replicas(self.hot).to_vec()
    }
}

#[test]
fn a_hot_partition_gets_read_replicas_until_its_servers_are_not_busy_and_loses_them_when_it_cools()
{
    let mut scene = Scene::new();
    assert_eq!(scene.run(60, 0.0), []);
    let read_replicas = scene.run(60, 2.0);
    assert!((3..=5).contains(&read_replicas.len()), "{read_replicas:?}");
    assert_eq!(scene.run(600, 2.0), read_replicas);
    assert_eq!(scene.run(200, 0.0), read_replicas);
    assert_eq!(scene.run(200, 0.0), []);
}

#[test]
fn heat_that_passes_sooner_than_a_copy_would_pay_gets_no_read_replica() {
    let mut scene = Scene { replica_bytes: 60 << 20, ..Scene::new() };
    for _ in 0..3 {
        assert_eq!(scene.run(30, 2.0), []);
        assert_eq!(scene.run(30, 0.0), []);
    }
    assert_ne!(scene.run(60, 2.0), []);
}

#[test]
fn no_read_replica_goes_where_memory_is_short_nor_while_the_last_is_on_its_way() {
    let memory_bytes = Scene::new().cluster.metadata().servers[&ServerId(0)].memory_bytes;
    assert_eq!(Scene { replica_bytes: memory_bytes / 14, ..Scene::new() }.run(200, 2.0), []);

    let mut scene = Scene::new();
    let first = scene.run(21, 2.0);
    assert_eq!(first.len(), 1);
    scene.cluster.catching_up.insert(first[0]);
    assert_eq!(scene.run(60, 2.0), first);
}

#[test]
fn a_read_replica_is_retired_if_its_server_is_dead_or_drained_and_replaced_by_a_voter_placed_there()
{
    let mut scene = Scene::new();
    let [dead, drained, placed, ..] = scene.run(60, 2.0)[..] else {
        panic!("too few read replicas")
    };
    scene.cluster.down.insert(dead, Duration::from_secs(10));
    scene.cluster.apply(MetadataCommand::Drain(drained)).unwrap();
    let group = scene.hot;
    let from = scene.cluster.metadata().placement(scene.hot).to_vec();
    let to = from.iter().copied().chain([placed]).collect();
    scene.cluster.apply(MetadataCommand::Place { group, from, to }).unwrap();

    let read_replicas = scene.run(2, 2.0);
    assert!([dead, drained, placed].iter().all(|server| !read_replicas.contains(server)));
    let twice = scene.cluster.apply(MetadataCommand::AddReadReplica(group, placed));
    assert_eq!(twice, Err(Rejection::BadPlacement));
}
