//! Every server learns of the groups that lie far from their cells' centroids.

use std::time::Duration;

use trellis_node::{Operation, Request, Write, WriteOutcome};
use trellis_search::CollectionView;
use trellis_types::CollectionId;
use trellis_vector::{Scoring, dot};

use crate::cluster::{Cluster, config};

const ALL: [&str; 4] = ["a", "b", "c", "d"];

fn informed(cluster: &Cluster, collection: CollectionId) -> usize {
    let views = cluster.hosts.values().filter_map(|host| host.view.collections.get(&collection));
    views
        .filter(|view| {
            view.long.iter().any(|list| !list.far_groups.clone().without_strays().is_empty())
        })
        .count()
}

fn vector(id: u64, length: f32) -> Vec<f32> {
    (1..=64).map(|axis| length * ((id * axis) as f32).sin()).collect()
}

fn upsert(id: u64, length: f32) -> Write {
    Write::upsert(id.into(), vector(id, length).into_iter().collect())
}

fn save_ordinary_vectors(cluster: &mut Cluster, collection: CollectionId) {
    let writes = Operation::Write((1..=500).map(|id| upsert(id, 1.0)).collect());
    cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(5)));
}

#[test]
fn a_far_group_is_known_everywhere_once_it_is_saved_and_after_a_restart() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    cluster.run_for(1);
    assert_eq!(informed(&cluster, collection), 0);

    assert_eq!(cluster.write("a", collection, upsert(1000, 6.0)), WriteOutcome::Saved);
    assert_eq!(informed(&cluster, collection), ALL.len());

    for (address, disk) in ALL.map(|address| (address, cluster.kill(address))) {
        cluster.start(address, config(address), disk);
    }
    ALL.iter().for_each(|address| cluster.until_ready(address));
    cluster.run_for(1);
    assert_eq!(informed(&cluster, collection), ALL.len());

    assert_eq!(
        cluster.write("a", collection, Write::Delete { id: 1000.into() }),
        WriteOutcome::Saved
    );
    cluster.run_for(1);
    assert_eq!(informed(&cluster, collection), 0);
}

#[test]
fn a_server_that_restarts_while_a_partition_is_lost_learns_its_far_groups_from_the_others() {
    let all = ["a", "b", "c", "d", "e"];
    let mut cluster = Cluster::of(&all);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    assert_eq!(cluster.write("a", collection, upsert(1000, 6.0)), WriteOutcome::Saved);
    cluster.run_for(1);

    let holds =
        |address: &&str| !cluster.hosts[*address].view.collections[&collection].local.is_empty();
    let (holders, others): (Vec<_>, Vec<_>) = all.into_iter().partition(holds);
    holders[..2].iter().for_each(|address| drop(cluster.kill(address)));
    let disk = cluster.kill(others[0]);
    cluster.run_for(2);
    cluster.start(others[0], config(others[0]), disk);
    cluster.run_for(3);
    assert_eq!(informed(&cluster, collection), 3);
}

/// Saves a far group on seven servers, and kills so many of its holders. The others run on for some
/// `seconds`, and then all restart. Returns how many of them know of the group.
fn informed_after_all_restart(lost: usize, seconds: u64) -> usize {
    let all = ["a", "b", "c", "d", "e", "f", "g"];
    let mut cluster = Cluster::of(&all);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    assert_eq!(cluster.write("a", collection, upsert(1000, 6.0)), WriteOutcome::Saved);
    cluster.run_for(1);

    let holds =
        |address: &&str| !cluster.hosts[*address].view.collections[&collection].local.is_empty();
    let (holders, others): (Vec<_>, Vec<_>) = all.into_iter().partition(holds);
    holders[..lost].iter().for_each(|address| drop(cluster.kill(address)));
    cluster.run_for(seconds);
    let rest = holders[lost..].iter().chain(&others);
    for (address, disk) in Vec::from_iter(rest.map(|address| (address, cluster.kill(address)))) {
        cluster.start(address, config(address), disk);
    }
    cluster.run_for(5);
    informed(&cluster, collection)
}

#[test]
fn the_far_groups_of_a_lost_partition_are_known_after_all_servers_restart() {
    assert_eq!(informed_after_all_restart(3, 3), 4);
}

#[test]
fn a_lone_replica_tells_of_its_far_groups_after_a_power_cut() {
    assert_eq!(informed_after_all_restart(2, 0), 5);
}

#[test]
fn far_groups_are_known_after_a_power_cut_that_takes_all_their_replicas() {
    assert_eq!(informed_after_all_restart(3, 0), 4);
}

#[test]
fn a_server_opens_with_an_older_formats_lists_and_with_damaged_hints() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    assert_eq!(cluster.write("a", collection, upsert(1000, 6.0)), WriteOutcome::Saved);
    cluster.run_for(1);
    let disk = cluster.kill("d");
    let (_, old) = trellis_golden::released("lost-lists").pop_last().unwrap();
    trellis_store::write_small_file(&(disk.clone() as _), "lost-lists", &old).unwrap();
    let marker = disk.files().into_keys().find(|name| name.starts_with("format")).unwrap();
    trellis_store::Disk::rename(&*disk, &marker, "format-6").unwrap();
    disk.flip_bit("hints", 9);
    cluster.start("d", config("d"), disk);
    cluster.until_ready("d");
    cluster.run_for(1);
    assert_eq!(informed(&cluster, collection), ALL.len());
    assert!(!cluster.kill("d").files().contains_key("lost-lists"));
}

#[test]
fn far_groups_outlast_further_power_cuts_in_which_the_servers_lose_their_hints_in_turn() {
    let all = ["a", "b", "c", "d", "e", "f", "g"];
    let mut cluster = Cluster::of(&all);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    assert_eq!(cluster.write("a", collection, upsert(1000, 6.0)), WriteOutcome::Saved);
    cluster.run_for(6);

    let holds =
        |address: &&str| !cluster.hosts[*address].view.collections[&collection].local.is_empty();
    let (holders, others): (Vec<_>, Vec<_>) = all.into_iter().partition(holds);
    holders.iter().for_each(|address| drop(cluster.kill(address)));
    for damaged in 0..others.len() {
        let disks = Vec::from_iter(others.iter().map(|address| cluster.kill(address)));
        disks[damaged].flip_bit("hints", 9);
        for (address, disk) in others.iter().zip(disks) {
            cluster.start(address, config(address), disk);
        }
        cluster.run_for(8);
        assert_eq!(informed(&cluster, collection), others.len(), "after cut {damaged}");
    }
}

#[test]
fn the_far_groups_of_a_dropped_collection_leave_the_disk() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    assert_eq!(cluster.write("a", collection, upsert(1000, 6.0)), WriteOutcome::Saved);
    cluster.run_for(10);
    let hints = |cluster: &Cluster| cluster.hosts["d"].disk.files().remove("hints").unwrap();
    let before = hints(&cluster);
    cluster.ask("a", Request::Change(trellis_cluster::MetadataCommand::Drop(collection)));
    cluster.run_for(10);
    assert!(hints(&cluster) != before);
}

#[test]
fn after_a_power_cut_searches_know_that_a_lost_partitions_saved_list_may_be_old() {
    let all = ["a", "b", "c", "d", "e", "f", "g"];
    let mut cluster = Cluster::of(&all);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    cluster.run_for(2);
    let wary = |cluster: &Cluster| {
        let views = cluster.hosts.values().map(|host| &host.view.collections[&collection]);
        views.filter(|view| view.lost_with_their_lists().count() == 1).count()
    };
    let holds =
        |address: &&str| !cluster.hosts[*address].view.collections[&collection].local.is_empty();
    let (holders, others): (Vec<_>, Vec<_>) = all.into_iter().partition(holds);
    let lost = Vec::from_iter(holders.iter().map(|address| (address, cluster.kill(address))));
    cluster.run_for(5);
    assert_eq!(wary(&cluster), 0);

    let rest = Vec::from_iter(others.iter().map(|address| (address, cluster.kill(address))));
    for (returning, expected) in [(rest, others.len()), (lost, 0)] {
        returning.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
        cluster.run_for(5);
        assert_eq!(wary(&cluster), expected);
    }
}

/// How many servers would lead a search for this write's vector to its cell.
fn servers_that_list(cluster: &Cluster, collection: CollectionId, vector: &[f32]) -> usize {
    let views = cluster.hosts.values().map(|host| &host.view.collections[&collection]);
    let lists_it = |view: &&CollectionView| {
        let point = view.layout.space.point(vector);
        let bound = (0.1 * dot(&point, &point), 0.0);
        view.long.iter().any(|it| !it.far_groups.better_than(Scoring::L2, &point, bound).is_empty())
    };
    views.filter(lists_it).count()
}

/// Saves an outlier, and returns how long that took and how many servers list it at that moment.
fn save_outlier(cluster: &mut Cluster, collection: CollectionId, id: u64) -> (Duration, usize) {
    let began = cluster.now;
    assert_eq!(cluster.write("a", collection, upsert(id, 6.0)), WriteOutcome::Saved);
    (cluster.now - began, servers_that_list(cluster, collection, &vector(id, 6.0)))
}

const SEVEN: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];

/// Seven servers, and one of them, other than the first, that has no replica of the collection.
fn cluster_with_a_bystander() -> (Cluster, CollectionId, &'static str) {
    let mut cluster = Cluster::of(&SEVEN);
    let collection = cluster.create();
    save_ordinary_vectors(&mut cluster, collection);
    cluster.run_for(1);
    let has_none =
        |name: &&str| cluster.hosts[*name].view.collections[&collection].local.is_empty();
    let bystander = SEVEN.into_iter().skip(1).rfind(has_none).unwrap();
    (cluster, collection, bystander)
}

#[test]
fn every_server_lists_each_outlier_when_it_is_acknowledged_though_one_is_some_way_off() {
    let (mut cluster, collection, bystander) = cluster_with_a_bystander();
    cluster.slow = Some((bystander, Duration::from_millis(20)));
    for id in 1000..1020 {
        assert_eq!(save_outlier(&mut cluster, collection, id).1, SEVEN.len(), "{id}");
    }
}

#[test]
fn a_server_that_hears_nothing_holds_up_one_outlier_and_is_waited_for_again_once_it_hears() {
    let (mut cluster, collection, bystander) = cluster_with_a_bystander();
    let (usual, _) = save_outlier(&mut cluster, collection, 1000);
    cluster.cuts = Vec::from_iter(SEVEN.map(|from| (from, bystander)));
    let (first, _) = save_outlier(&mut cluster, collection, 1001);
    assert!(first <= usual + Duration::from_millis(250), "{first:?}");
    let (second, informed) = save_outlier(&mut cluster, collection, 1002);
    assert!(second <= usual + Duration::from_millis(20), "{second:?}");
    assert_eq!(informed, SEVEN.len() - 1);

    cluster.cuts.clear();
    cluster.run_for(12);
    cluster.slow = Some((bystander, Duration::from_millis(20)));
    assert_eq!(save_outlier(&mut cluster, collection, 1003).1, SEVEN.len());
}

#[test]
fn an_ordinary_insert_waits_for_no_list() {
    let (mut cluster, collection, bystander) = cluster_with_a_bystander();
    let time_insert = |cluster: &mut Cluster, id| {
        let began = cluster.now;
        assert_eq!(cluster.write("a", collection, upsert(id, 0.9)), WriteOutcome::Saved);
        cluster.now - began
    };
    let usual = time_insert(&mut cluster, 1000);
    cluster.slow = Some((bystander, Duration::from_millis(40)));
    assert!(time_insert(&mut cluster, 1001) <= usual + Duration::from_millis(20));
}
