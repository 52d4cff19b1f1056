//! Servers that get only a part of their CPU, and the verdict on them and on other slow ones.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Input, Reply, Request, Vitals, WriteOutcome};
use trellis_store::BlockCache;
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, settings, upsert};

const ALL: [&str; 3] = ["a", "b", "c"];

fn withhold(cluster: &mut Cluster, address: &str, withheld: f32) {
    let cache = Arc::new(BlockCache::new(1 << 20));
    cluster.give(address, Input::Vitals(Vitals { strain: 0.0, withheld, cold: Vec::new(), cache }));
}

/// The address of the server that leads the collection's one partition.
fn leader(cluster: &mut Cluster, collection: CollectionId) -> String {
    let partition = cluster.metadata("a").partitions_of(collection).next().unwrap();
    let Reply::Status(status) = cluster.ask("a", Request::Status) else { panic!() };
    let leader = status.partitions.iter().find(|one| one.id == partition).unwrap().leader.unwrap();
    let is_leader =
        |address: &&str| cluster.hosts[*address].api_view.as_ref().unwrap().server == leader;
    ALL.into_iter().find(is_leader).unwrap().into()
}

#[test]
fn a_starved_server_gives_up_its_leaderships_for_longer_each_time() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    cluster.run_for(5);
    let first = leader(&mut cluster, collection);
    for quiet_s in [5, 10, 20] {
        withhold(&mut cluster, &first, 0.9);
        cluster.run_for(1);
        assert_ne!(leader(&mut cluster, collection), first);
        assert_eq!(cluster.write(&first, collection, upsert(quiet_s)), WriteOutcome::Saved);
        cluster.run_for(30);
        assert_ne!(leader(&mut cluster, collection), first);

        withhold(&mut cluster, &first, 0.0);
        cluster.run_for(quiet_s - 1);
        assert_ne!(leader(&mut cluster, collection), first);
        cluster.run_for(4);
        assert_eq!(leader(&mut cluster, collection), first);
    }
}

#[test]
fn servers_that_are_all_short_of_cpu_keep_their_leaderships() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    cluster.run_for(5);
    let first = leader(&mut cluster, collection);
    for step in 1..=9 {
        for address in ALL {
            let more = if address == first { 0.1 } else { 0.0 };
            withhold(&mut cluster, address, 0.1 * step as f32 + more);
        }
        cluster.run_for(1);
        assert_eq!(leader(&mut cluster, collection), first);
    }
}

fn id(cluster: &Cluster, address: &str) -> ServerId {
    cluster.hosts[address].api_view.as_ref().unwrap().server
}

fn serves(cluster: &Cluster, address: &str, collection: CollectionId) -> bool {
    let layout = &cluster.hosts["a"].view.collections[&collection].layout;
    layout.partitions[0].servers.contains(&id(cluster, address))
}

/// Every server tells its searches and its clients to go round just these.
#[track_caller]
fn assert_all_avoid(cluster: &Cluster, slow: &[&str]) {
    let slow = Vec::from_iter(slow.iter().map(|address| id(cluster, address)));
    for (address, host) in &cluster.hosts {
        let told = [&host.view.slow, &host.api_view.as_ref().unwrap().slow];
        assert_eq!(told, [&slow; 2], "on {address}");
    }
}

#[test]
fn a_starved_server_holds_a_lease_only_while_its_group_needs_it() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    cluster.run_for(5);
    withhold(&mut cluster, "c", 0.9);
    cluster.run_for(1);
    assert!(!serves(&cluster, "c", collection));
    assert_all_avoid(&cluster, &["c"]);
    assert!(cluster.warnings("a").iter().any(|text| text.contains("(c) is short of CPU")));
    let another = Request::Create(trellis_cluster::Settings { name: "d".into(), ..settings() });
    assert!(matches!(cluster.ask("a", another), Reply::Changed { .. }));

    cluster.kill("b");
    cluster.run_for(2);
    assert!(serves(&cluster, "c", collection));
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
}

/// Under a quota, a server is starved whenever it has work.
#[test]
fn a_server_that_starves_as_soon_as_it_serves_is_tried_ever_less_often_but_is_ready() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    cluster.run_for(5);
    for spared_s in [4, 8, 16, 24, 24] {
        withhold(&mut cluster, "c", 0.9);
        cluster.run_for(1);
        withhold(&mut cluster, "c", 0.0);
        cluster.run_for(spared_s - 1);
        assert!(!serves(&cluster, "c", collection));
        assert!(spared_s == 4 || cluster.hosts["c"].api_view.as_ref().unwrap().ready);
        cluster.run_for(2);
        assert!(serves(&cluster, "c", collection));
    }
}

#[test]
fn a_server_is_not_starved_beside_others_that_have_yet_to_measure_the_same_host() {
    let mut cluster = Cluster::of(&["a"]);
    withhold(&mut cluster, "a", 0.8);
    for address in ["b", "c"] {
        cluster.start(address, config(address), Arc::default());
    }
    cluster.run_for(2);
    assert_all_avoid(&cluster, &[]);
}

#[test]
fn all_servers_agree_on_one_with_a_slow_link_though_it_has_no_replica() {
    let mut cluster = Cluster::of(&ALL);
    cluster.create();
    cluster.start("d", config("d"), Arc::default());
    cluster.run_for(5);
    cluster.slow = Some(("d", Duration::from_millis(100)));
    cluster.run_for(3);
    assert_all_avoid(&cluster, &["d"]);
    cluster.slow = None;
    cluster.run_for(2);
    assert_all_avoid(&cluster, &[]);
}

#[test]
fn a_leadership_returns_ever_later_to_a_server_whose_disk_keeps_stalling() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    cluster.run_for(5);
    let first = leader(&mut cluster, collection);
    for quiet_s in [5, 10] {
        cluster.hung_disk = ALL.into_iter().find(|&address| address == first);
        cluster.run_for(2);
        cluster.resume_disks();
        cluster.run_for(quiet_s - 1);
        assert!(serves(&cluster, &first, collection));
        assert_ne!(leader(&mut cluster, collection), first);
        cluster.run_for(3);
        assert_eq!(leader(&mut cluster, collection), first);
    }
}
