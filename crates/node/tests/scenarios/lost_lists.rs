//! What searches know of a lost partition's long vectors, after restarts and broken links.

use trellis_cluster::Settings;
use trellis_node::{Reply, Request, Write, WriteOutcome};
use trellis_types::{CollectionId, Metric};

use crate::cluster::{Cluster, LONG_DEAD_S, config, settings};

/// The collection's one partition is on a, b and c.
fn cluster() -> (Cluster, CollectionId) {
    let (mut cluster, mut settings) = (Cluster::of(&["a", "b", "c"]), settings());
    settings.schema.metric = Metric::Dot;
    let create = Request::Create(Settings { name: "dot".into(), ..settings });
    let Reply::Changed { collection: Some(collection), .. } = cluster.ask("a", create) else {
        panic!("not created")
    };
    for address in ["d", "e"] {
        cluster.start(address, config(address), Default::default());
        cluster.until_ready(address);
    }
    cluster.run_for(3);
    save(&mut cluster, collection, 1.0);
    cluster.run_for(1);
    (cluster, collection)
}

fn save(cluster: &mut Cluster, collection: CollectionId, size: f32) {
    let write = Write::Upsert { id: size as u64, vector: vec![size; settings().schema.dim] };
    assert_eq!(cluster.write("b", collection, write), WriteOutcome::Saved);
}

fn restart(cluster: &mut Cluster, addresses: &[&str]) {
    for (address, disk) in Vec::from_iter(addresses.iter().map(|at| (at, cluster.kill(at)))) {
        cluster.start(address, config(address), disk);
    }
    cluster.run_for(5);
}

fn lose_majority(cluster: &mut Cluster) {
    ["b", "c"].iter().for_each(|address| _ = cluster.kill(address));
}

fn cut_off(cluster: &mut Cluster, address: &'static str) {
    let others = ["a", "b", "c", "d", "e"].into_iter().filter(|&other| other != address);
    cluster.cuts = others.flat_map(|other| [(address, other), (other, address)]).collect();
    cluster.run_for(LONG_DEAD_S);
}

/// The size of the components of the longest vector that a server's searches know of, or `None` if
/// they do without a list, and so are partial.
fn longest(cluster: &Cluster, address: &str, collection: CollectionId) -> Option<f32> {
    let view = &cluster.hosts[address].view.collections[&collection];
    let point = view.layout.space.query_point(&vec![1.0; settings().schema.dim]);
    let scores = view.long.iter().flat_map(|list| list.scores(&point));
    let best = scores.map(|(_, score)| -score / point.len() as f32).fold(0.0, f32::max);
    view.unlisted.is_empty().then_some(best.round())
}

#[test]
fn a_lost_partitions_list_outlasts_restarts_of_all_with_the_last_vector_that_was_saved() {
    let (mut cluster, collection) = cluster();
    save(&mut cluster, collection, 5.0);
    lose_majority(&mut cluster);
    cluster.run_for(2);
    for _ in 0..2 {
        restart(&mut cluster, &["a", "d", "e"]);
        assert_eq!(["a", "d", "e"].map(|at| longest(&cluster, at, collection)), [Some(5.0); 3]);
    }
}

#[test]
fn a_server_that_was_cut_off_learns_of_a_lost_partitions_later_vectors_from_the_others() {
    for address in ["a", "d"] {
        let (mut cluster, collection) = cluster();
        cut_off(&mut cluster, address);
        save(&mut cluster, collection, 5.0);
        cluster.run_for(1);
        lose_majority(&mut cluster);
        cluster.run_for(2);
        cluster.cuts.clear();
        cluster.run_for(2);
        assert_eq!(longest(&cluster, address, collection), Some(5.0));
        restart(&mut cluster, &["a", "d", "e"]);
        assert_eq!(longest(&cluster, address, collection), Some(5.0));
    }
}

#[test]
fn an_outdated_list_does_not_displace_a_later_one_in_rolling_restarts() {
    for outdated in ["a", "d", "e"] {
        let (mut cluster, collection) = cluster();
        cut_off(&mut cluster, outdated);
        save(&mut cluster, collection, 5.0);
        cluster.run_for(1);
        lose_majority(&mut cluster);
        cluster.run_for(2);
        cluster.cuts.clear();
        cluster.run_for(2);
        let others = ["a", "d", "e"].into_iter().filter(|&at| at != outdated);
        for address in others.cycle().take(4).chain([outdated]) {
            restart(&mut cluster, &[address]);
            assert_eq!(longest(&cluster, address, collection), Some(5.0), "{outdated}, {address}");
        }
    }
}

#[test]
fn a_server_that_missed_a_lost_partitions_return_and_second_loss_asks_for_its_list_again() {
    for is_frozen in [false, true] {
        let (mut cluster, collection) = cluster();
        let disks = ["b", "c"].map(|address| (address, cluster.kill(address)));
        cluster.run_for(3);
        let frozen = is_frozen.then(|| cluster.hosts.remove_entry("d").unwrap());
        cut_off(&mut cluster, "d");
        disks.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
        cluster.until_ready("b");
        save(&mut cluster, collection, 5.0);
        cluster.run_for(1);
        lose_majority(&mut cluster);
        cluster.run_for(2);
        cluster.cuts.clear();
        cluster.hosts.extend(frozen);
        cluster.run_for(2);
        assert_eq!(longest(&cluster, "d", collection), Some(5.0), "frozen: {is_frozen}");
    }
}

#[test]
fn a_saved_list_is_not_used_if_a_server_last_saw_its_partition_serving() {
    let (mut cluster, collection) = cluster();
    cut_off(&mut cluster, "a");
    save(&mut cluster, collection, 5.0);
    lose_majority(&mut cluster);
    cluster.cuts.clear();
    restart(&mut cluster, &["a", "d", "e"]);
    assert_eq!(["a", "d", "e"].map(|at| longest(&cluster, at, collection)), [None; 3]);
}

#[test]
fn a_saved_list_is_struck_out_when_its_partition_returns() {
    let (mut cluster, collection) = cluster();
    let disks = ["b", "c"].map(|address| (address, cluster.kill(address)));
    cluster.run_for(3);
    disks.into_iter().for_each(|(address, disk)| cluster.start(address, config(address), disk));
    cluster.until_ready("b");
    save(&mut cluster, collection, 5.0);
    lose_majority(&mut cluster);
    restart(&mut cluster, &["a", "d", "e"]);
    assert_eq!(["a", "d", "e"].map(|at| longest(&cluster, at, collection)), [None; 3]);
}

#[test]
#[should_panic(expected = "known issue A3")]
fn known_issue_a3_a_list_outlasts_a_failure_of_all_from_which_a_majority_does_not_return() {
    let (mut cluster, collection) = cluster();
    lose_majority(&mut cluster);
    restart(&mut cluster, &["a", "d", "e"]);
    assert!(longest(&cluster, "d", collection).is_some(), "known issue A3");
}

#[test]
fn a_surviving_replica_adds_its_list_to_that_of_a_server_that_was_cut_off() {
    let (mut cluster, collection) = cluster();
    cut_off(&mut cluster, "d");
    save(&mut cluster, collection, 5.0);
    cluster.run_for(1);
    lose_majority(&mut cluster);
    cluster.cuts.clear();
    restart(&mut cluster, &["a", "e"]);
    assert_eq!(["a", "d", "e"].map(|at| longest(&cluster, at, collection)), [Some(5.0); 3]);
}

#[test]
#[should_panic(expected = "known issue A3")]
fn known_issue_a3_an_outdated_list_is_not_used_after_all_who_knew_a_later_one_have_failed() {
    let (mut cluster, collection) = cluster();
    cut_off(&mut cluster, "d");
    save(&mut cluster, collection, 5.0);
    cluster.run_for(1);
    cluster.kill("a");
    lose_majority(&mut cluster);
    cluster.cuts.clear();
    restart(&mut cluster, &["e"]);
    assert_ne!(longest(&cluster, "d", collection), Some(1.0), "known issue A3");
}

#[test]
#[should_panic(expected = "known issue A3")]
fn known_issue_a3_a_list_outlasts_a_restart_of_all_with_a_server_that_was_down_at_the_loss() {
    let (mut cluster, collection) = cluster();
    let disk = cluster.kill("e");
    cluster.run_for(LONG_DEAD_S);
    lose_majority(&mut cluster);
    cluster.run_for(3);
    let disks = ["a", "d"].map(|address| (address, cluster.kill(address)));
    disks
        .into_iter()
        .chain([("e", disk)])
        .for_each(|(at, disk)| cluster.start(at, config(at), disk));
    cluster.run_for(5);
    assert!(longest(&cluster, "d", collection).is_some(), "known issue A3");
}
