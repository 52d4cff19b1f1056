//! What a drain waits for, and what it does not.

use trellis_node::WriteOutcome;
use trellis_store::Faults;
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, upsert, without};

const ADDRESSES: [&str; 7] = ["a", "b", "c", "d", "e", "f", "g"];

/// The first three servers have every replica, until the cluster grows.
fn three_with_data() -> (Cluster, CollectionId) {
    let mut cluster = Cluster::of(&ADDRESSES[..3]);
    let collection = cluster.create();
    ["two", "three", "four"].iter().for_each(|name| cluster.create_named(name));
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    (cluster, collection)
}

/// Leaves a disk below its reserve, for good.
fn fill(cluster: &mut Cluster, address: &str) {
    let free_bytes = Some(config(address).reserved_disk_bytes * 3 / 4);
    cluster.hosts[address].disk.set_faults(Faults { free_bytes, ..Default::default() });
    cluster.run_for(3);
}

#[test]
fn servers_whose_disks_are_full_are_replaced_one_by_one() {
    for full in [&["a"][..], &["a", "c"], &["a", "b", "c"]] {
        let (mut cluster, collection) = three_with_data();
        full.iter().for_each(|address| fill(&mut cluster, address));
        for (new, old) in [("d", "c"), ("e", "a")] {
            cluster.add(&[new], config);
            cluster.drain(old);
        }
        assert_eq!(cluster.write("d", collection, upsert(2)), WriteOutcome::Saved, "{full:?}");
        assert_eq!(cluster.stored("e", collection), [1, 2]);
    }
}

#[test]
fn a_drain_does_not_wait_for_a_full_server_that_was_to_take_a_share() {
    for is_dead in [false, true] {
        let (mut cluster, collection) = three_with_data();
        cluster.add(&["d", "e"], config);
        cluster.run_for(60);
        fill(&mut cluster, "a");
        if is_dead {
            cluster.kill("c");
        }
        cluster.drain("c");
        assert_eq!(cluster.stored("e", collection), [1]);
    }
}

#[test]
fn a_drain_does_not_wait_for_a_bystander_that_has_been_full_since_the_last_join() {
    let mut cluster = Cluster::of(&["a"]);
    let mut full = config("f");
    full.reserved_disk_bytes = u64::MAX / 4;
    cluster.start("f", full, Default::default());
    cluster.add(&ADDRESSES[1..4], config);
    cluster.create();
    cluster.drain("d");
}

/// The metadata's voters are all up, so nothing but the notaries holds the drains up.
#[test]
fn drains_of_most_of_a_servers_notaries_wait_while_those_are_cut_off_and_say_why() {
    for has_waiver in [false, true] {
        let far = ["f", "g", "h", "i", "j", "k", "l"];
        let mut cluster = Cluster::of(&[&ADDRESSES[..5], &far].concat());
        cluster.run_for(10);
        let across =
            ADDRESSES[..5].iter().flat_map(|&near| far.map(|far| [(near, far), (far, near)]));
        cluster.cuts = across.flatten().collect();
        let leavers = far.map(|address| cluster.begin_drain(address));
        let are_gone =
            |cluster: &Cluster| leavers.iter().all(|&id| cluster.metadata("b").has_removed(id));
        cluster.run_for(60);
        assert!(!are_gone(&cluster));
        let warnings = cluster.warnings("b");
        assert!(
            warnings.iter().any(|text| text.contains("has replaced it as a notary")),
            "{warnings:?}"
        );

        match has_waiver {
            true => ADDRESSES[..5].iter().for_each(|near| cluster.waive(near, without(leavers))),
            false => cluster.cuts.clear(),
        }
        cluster.until("they are removed", are_gone);
        let notaries = cluster.hosts["b"].node.inspect().unwrap().0.notaries();
        assert!(notaries.iter().all(|&id| id < ServerId(5)), "{notaries:?}");
    }
}
