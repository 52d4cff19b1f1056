//! Standing read replicas.

use trellis_cluster::read_replicas::{Heat, ReplicaUsage, Usage};
use trellis_cluster::standing::Choice;

use super::read_replicas::POLICY;
use super::*;

/// Servers of 1 GiB, and a collection of 40 partitions.
struct Scene {
    cluster: Cluster,
    heat: Heat,
    replica_mib: u64,
    free_disk_mib: u64,
    /// If set, the free disk is what the replicas leave of this.
    disk_mib: Option<u64>,
    reserved_disk_mib: u64,
    /// How many of its replicas each server has loaded.
    loaded: usize,
    copies: usize,
}

impl Scene {
    fn new(servers: usize) -> Self {
        let mut cluster = Cluster::in_zones(&"a".repeat(servers));
        cluster.import("c", 40);
        Self {
            cluster,
            heat: Heat::default(),
            replica_mib: 10,
            free_disk_mib: 1 << 20,
            disk_mib: None,
            reserved_disk_mib: 0,
            loaded: usize::MAX,
            copies: 0,
        }
    }

    /// Returns how many read replicas each server has afterwards.
    fn run(&mut self, seconds: u32) -> BTreeSet<usize> {
        for _ in 0..seconds {
            let metadata = self.cluster.metadata().clone();
            let held = |server| {
                let partitions = metadata.partitions.iter();
                partitions.filter(move |it| it.1.holders().any(|at| at == server)).map(|it| *it.0)
            };
            for &server in metadata.servers.keys() {
                let record_bytes = self.replica_mib << 20;
                let replica = ReplicaUsage { record_bytes, ..ReplicaUsage::default() };
                let replicas = held(server).take(self.loaded).map(|id| (id, replica)).collect();
                let reserved_disk_bytes = self.reserved_disk_mib << 20;
                let taken_mib = held(server).count() as u64 * self.replica_mib;
                let left_mib = self.disk_mib.map(|mib| mib - taken_mib);
                let free_disk_bytes = left_mib.unwrap_or(self.free_disk_mib) << 20;
                let usage =
                    Usage { replicas, free_disk_bytes, reserved_disk_bytes, load_percent: 0 };
                self.cluster.usage.insert(server, usage.clone());
                self.heat.record(server, usage);
            }
            let mut commands =
                self.heat.plan(&metadata, &self.cluster, Duration::from_secs(1), POLICY);
            if let Some(basis) = self.heat.standing.outdated().cloned() {
                let former = metadata.standing(basis.collection);
                let choose = |(&server, &quota): (&ServerId, &usize)| {
                    let new =
                        metadata.partitions.keys().filter(|&&id| held(server).all(|it| it != id));
                    let all = former.get(&server).into_iter().flatten().chain(new);
                    (server, all.copied().take(quota).collect())
                };
                let choice = Choice::from_iter(basis.quotas.iter().map(choose));
                commands.extend(self.heat.standing.choose(basis, choice));
            }
            for command in commands {
                self.copies += usize::from(matches!(command, MetadataCommand::AddReadReplica(..)));
                self.cluster.apply(command).unwrap();
            }
        }
        let metadata = self.cluster.metadata();
        let reads = |server| {
            metadata.partitions.values().filter(|it| it.read_replicas.contains(server)).count()
        };
        metadata.servers.keys().map(reads).collect()
    }
}

#[test]
fn twenty_servers_each_keep_as_much_as_ten_did_however_cold_it_is_and_whoever_leads() {
    assert_eq!(Scene::new(10).run(100), [0].into());
    let mut scene = Scene::new(20);
    assert_eq!(scene.run(400), [6].into());
    scene.heat = Heat::default();
    assert_eq!((scene.run(400), scene.copies), ([6].into(), 120));
}

#[test]
fn standing_replicas_give_way_to_data_and_do_not_come_and_go_at_the_margin() {
    let mut scene = Scene::new(20);
    let mut with_size = |replica_mib| {
        scene.replica_mib = replica_mib;
        Vec::from_iter(scene.run(100))
    };
    assert_eq!([50, 59, 70, 62, 120, 50].map(&mut with_size), [[6], [6], [4], [4], [0], [6]]);
    scene.free_disk_mib = 0;
    assert_eq!(scene.run(2), [0].into());
}

#[test]
fn standing_replicas_give_way_before_a_disk_is_down_to_its_reserve_and_later_take_half_its_room() {
    let mut scene = Scene { disk_mib: Some(1000), reserved_disk_mib: 500, ..Scene::new(20) };
    assert_eq!(scene.run(100), [6].into());
    // The voters take 60 MiB, and so leave 65.
    scene.disk_mib = Some(625);
    assert_eq!(scene.run(10).last(), Some(&5));
    assert_eq!((scene.run(280).first(), scene.copies), (Some(&0), 120));
    assert_eq!(scene.run(1000).first(), Some(&3));
}

#[test]
fn a_slow_server_is_sent_no_standing_replica_and_holds_up_no_other_servers() {
    let mut scene = Scene::new(20);
    scene.cluster.ailing.insert(ServerId(3), Ailment::Slow);
    assert_eq!((scene.run(100), scene.copies), ([0, 6].into(), 114));
}

#[test]
fn a_restart_costs_no_standing_replica_and_none_is_added_meanwhile() {
    let mut scene = Scene::new(20);
    scene.cluster.down.insert(ServerId(3), Duration::from_secs(30));
    assert_eq!(scene.run(100), [0].into());
    scene.cluster.down.clear();
    assert_eq!(scene.run(100), [6].into());
    scene.cluster.down.insert(ServerId(3), Duration::from_secs(30));
    assert_eq!(scene.run(100), [6].into());
    scene.cluster.down.insert(ServerId(3), POLICY.rebuild_after);
    assert_eq!(scene.run(10), [0, 6].into());
}

#[test]
fn servers_that_are_still_loading_keep_their_standing_replicas() {
    let mut scene = Scene { replica_mib: 50, ..Scene::new(20) };
    let partitions = scene.cluster.metadata().partitions.keys();
    let graphs = partitions.map(|&id| (id, 18 << 20)).collect();
    scene.cluster.apply(MetadataCommand::Expect(graphs)).unwrap();
    assert_eq!(scene.run(100), [6].into());
    scene.free_disk_mib = 1000;
    for loaded in 0..=12 {
        scene.loaded = loaded;
        assert_eq!((scene.run(3), scene.copies), ([6].into(), 120), "with {loaded} loaded");
    }
}

#[test]
fn a_drained_server_gives_up_its_standing_replicas() {
    let mut scene = Scene::new(20);
    scene.run(100);
    scene.cluster.apply(MetadataCommand::Drain(ServerId(3))).unwrap();
    assert_eq!(scene.run(10), [0, 5].into());
    scene.cluster.settle();
    assert!(scene.cluster.metadata().has_removed(ServerId(3)));
}
