//! A cluster is never mistaken for another, nor a copy of a server for the server.

use std::sync::Arc;

use trellis_cluster::{ClusterId, MetadataCommand};
use trellis_consensus::Incarnation;
use trellis_node::{Config, InitError, Request, WriteOutcome};
use trellis_store::{Disk, MemoryDisk};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, upsert};

fn joining(endpoint: &str, join: &[&str]) -> Config {
    Config { join: join.iter().map(|&other| other.into()).collect(), ..config(endpoint) }
}

fn marked_disk() -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::default());
    trellis_node::init(&(disk.clone() as _)).unwrap();
    disk
}

impl Cluster {
    /// Starts a second cluster, of one server.
    fn found_another(&mut self, address: &str) -> ClusterId {
        self.start(address, joining(address, &[]), marked_disk());
        self.until_ready(address);
        self.metadata(address).cluster
    }

    fn cluster_of(&self, address: &str) -> Option<ClusterId> {
        Some(self.hosts[address].api_view.as_ref()?.metadata.cluster)
    }
}

#[test]
fn emptied_servers_found_no_second_cluster_however_long_their_peers_stay_away() {
    let list = &["a", "b", "c"][..];
    for (emptied, join) in [(1, &[][..]), (1, &["a"]), (2, list), (3, list)] {
        let addresses = ["a", "b", "c", "d"];
        let mut cluster = Cluster::of(&addresses);
        let id = cluster.cluster_of("a");
        let disks = addresses.map(|address| cluster.kill(address));
        let config = |address| joining(address, join);
        for address in &addresses[..emptied] {
            cluster.start(address, config(address), Arc::default());
        }
        cluster.run_for(50);
        assert!(cluster.hosts.values().all(|host| host.api_view.is_none()), "{join:?}");

        for (address, disk) in addresses.into_iter().zip(disks).skip(emptied) {
            cluster.start(address, config(address), disk);
        }
        cluster.until("all are back", |all| addresses.iter().all(|a| all.cluster_of(a) == id));
    }
}

#[test]
fn the_mark_for_a_new_cluster_is_used_up_and_is_refused_to_a_disk_with_data() {
    let mut cluster = Cluster::of(&["a"]);
    let disk = cluster.kill("a");
    assert!(!disk.list().unwrap().contains(&"new-cluster".into()));
    assert!(matches!(trellis_node::init(&(disk as _)), Err(InitError::InUse)));
}

#[test]
fn a_snapshot_or_a_copy_of_a_marked_disk_founds_nothing_and_is_taken_back() {
    for restore in [MemoryDisk::image, MemoryDisk::copy] {
        let (mut cluster, disk) = (Cluster::default(), marked_disk());
        let snapshot = restore(&disk);
        for (address, disk) in [("a", disk), ("b", Arc::default()), ("c", Arc::default())] {
            cluster.start(address, config(address), disk);
            cluster.until_ready(address);
        }
        let (id, collection) = (cluster.cluster_of("a"), cluster.create());
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        let others = ["b", "c"].map(|address| (address, cluster.kill(address)));
        cluster.start("a", joining("a", &[]), snapshot.into());
        cluster.run_for(10);
        assert_eq!(cluster.cluster_of("a"), None);

        others.into_iter().for_each(|(at, disk)| cluster.start(at, config(at), disk));
        cluster.until_ready("a");
        assert_eq!(cluster.cluster_of("a"), id);
        assert_eq!(cluster.stored("a", collection), [1]);
    }
}

#[test]
fn a_server_that_is_to_found_a_cluster_stops_if_another_expects_a_member_at_its_address() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    cluster.kill("c");
    cluster.start("c", joining("c", &[]), marked_disk());
    cluster.until("it stops", |cluster| cluster.hosts["c"].node.failure().is_some());
    assert_eq!(cluster.cluster_of("c"), None);
}

#[test]
fn a_new_cluster_at_a_dead_servers_address_is_not_absorbed() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let id = cluster.found_another("x");
    cluster.kill("c");
    let disk = cluster.kill("x");
    cluster.start("c", joining("c", &[]), disk);
    cluster.run_for(10);
    assert_eq!(cluster.cluster_of("c"), Some(id));
}

#[test]
fn a_new_server_at_a_dead_servers_address_waits_for_the_cluster_that_it_was_told_to_join() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let id = cluster.found_another("x");
    cluster.kill("c");
    cluster.cuts = vec![("c", "x")];
    cluster.start("c", joining("c", &["x"]), Arc::default());
    cluster.run_for(30);
    assert_eq!(cluster.cluster_of("c"), None);
    cluster.cuts.clear();
    cluster.until_ready("c");
    assert_eq!(cluster.cluster_of("c"), Some(id));
}

#[test]
fn an_emptied_server_whose_join_list_is_dead_is_taken_back_by_the_rest_of_their_cluster() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e"]);
    cluster.kill("a");
    cluster.kill("e");
    cluster.start("e", joining("e", &["a"]), Arc::default());
    cluster.until("it is back", |cluster| cluster.cluster_of("e").is_some());
    assert_eq!(cluster.cluster_of("e"), cluster.cluster_of("b"));
}

#[test]
fn a_join_list_that_leads_to_two_clusters_is_followed_only_once_the_cluster_is_named() {
    let mut cluster = Cluster::of(&["a", "b"]);
    cluster.found_another("x");
    let list = ["x", "a", "b"];
    // The stranger is the first to answer.
    cluster.cuts = vec![("d", "a"), ("d", "b")];
    cluster.start("d", joining("d", &list), Arc::default());
    cluster.run_for(1);
    cluster.cuts.clear();
    cluster.run_for(10);
    assert_eq!(cluster.cluster_of("d"), None);

    let (disk, wanted) = (cluster.kill("d"), cluster.cluster_of("a"));
    cluster.cuts = vec![("d", "a"), ("d", "b")];
    cluster.start("d", Config { cluster: wanted, ..joining("d", &list) }, disk);
    cluster.run_for(10);
    cluster.cuts.clear();
    cluster.until_ready("d");
    assert_eq!(cluster.cluster_of("d"), wanted);
    assert_eq!(cluster.metadata("x").servers.len(), 1);
}

#[test]
fn an_emptied_server_returns_to_its_cluster_though_a_stranger_has_an_address_of_its_list() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    cluster.found_another("x");
    let (_, _, stranger) = (cluster.kill("b"), cluster.kill("c"), cluster.kill("x"));
    cluster.start("b", joining("b", &[]), stranger);
    cluster.run_for(5);
    cluster.cuts = vec![("c", "a")];
    cluster.start("c", joining("c", &["a", "b", "c"]), Arc::default());
    cluster.run_for(1);
    cluster.cuts.clear();
    cluster.until("it has a cluster", |cluster| cluster.cluster_of("c").is_some());
    assert_eq!(cluster.cluster_of("c"), cluster.cluster_of("a"));
    assert_eq!(cluster.metadata("b").servers.len(), 1);
}

const ADDRESSES: [&str; 3] = ["a", "b", "c"];

impl Cluster {
    fn incarnations(&self) -> [Incarnation; 3] {
        ADDRESSES.map(|address| self.hosts[address].node.inspect().unwrap().0.incarnation())
    }

    fn save(&mut self, address: &str, collection: CollectionId, id: u64) {
        assert_eq!(self.write(address, collection, upsert(id)), WriteOutcome::Saved);
    }

    /// Checks that the three servers have kept their disks and their addresses, and take writes.
    fn assert_unharmed(&mut self, collection: CollectionId, incarnations: [Incarnation; 3]) {
        assert_eq!(self.incarnations(), incarnations);
        assert_eq!(self.warnings("a"), [""; 0]);
        for address in ADDRESSES {
            let listed = self.metadata(address).servers.values().map(|server| &*server.endpoint);
            assert!(listed.eq(ADDRESSES));
            self.save(address, collection, 9);
        }
    }
}

#[test]
fn copies_that_are_started_beside_a_running_cluster_stop_and_harm_nothing() {
    for copy in [MemoryDisk::copy, MemoryDisk::image] {
        for moved in [false, true] {
            let mut cluster = Cluster::of(&ADDRESSES);
            let collection = cluster.create();
            let copies = ADDRESSES.map(|address| copy(&cluster.hosts[address].disk));
            cluster.save("a", collection, 1);
            let (incarnations, others) = (cluster.incarnations(), ["x", "y", "z"]);
            // One of them cannot reach its original directly.
            cluster.cuts = vec![("x", "a")];
            for (address, disk) in others.into_iter().zip(copies) {
                cluster.start(address, Config { moved, ..joining(address, &others) }, disk.into());
            }
            cluster.run_for(20);
            assert!(others.iter().all(|&copy| cluster.hosts[copy].node.failure().is_some()));
            cluster.assert_unharmed(collection, incarnations);
        }
    }
}

#[test]
fn a_copy_that_its_original_cannot_stop_is_ignored() {
    // The second claims its original's address, as it would with a copy of its settings.
    for claimed in ["x", "b"] {
        let mut cluster = Cluster::of(&ADDRESSES);
        let collection = cluster.create();
        cluster.run_for(5);
        let incarnations = cluster.incarnations();
        cluster.cuts = vec![("b", "x")];
        cluster.start("x", config(claimed), cluster.hosts["b"].disk.image().into());
        cluster.run_for(5);
        (0..30).for_each(|id| cluster.save(ADDRESSES[id as usize % 3], collection, id));
        cluster.run_for(10);
        cluster.assert_unharmed(collection, incarnations);
    }
}

#[test]
fn an_old_copy_does_not_take_the_place_of_a_server_that_is_down() {
    for copy in [MemoryDisk::copy, MemoryDisk::image] {
        let mut cluster = Cluster::of(&ADDRESSES);
        let collection = cluster.create();
        let old = Arc::new(copy(&cluster.hosts["b"].disk));
        cluster.save("a", collection, 1);
        cluster.run_for(3);
        let (incarnations, disk) = (cluster.incarnations(), cluster.kill("b"));
        for _ in 0..2 {
            cluster.start("x", config("x"), old.clone());
            cluster.run_for(10);
            let failure = cluster.hosts["x"].node.failure().expect("it stops").to_string();
            assert!(failure.contains("--moved"), "{failure}");
        }
        cluster.start("b", config("b"), disk);
        cluster.until_ready("b");
        cluster.run_for(3);
        cluster.assert_unharmed(collection, incarnations);

        cluster.kill("b");
        cluster.start("x", Config { moved: true, ..config("x") }, old);
        cluster.until_ready("x");
        assert_eq!(cluster.stored("x", collection), [1, 9]);
    }
}

#[test]
fn a_cluster_finds_itself_when_all_of_its_addresses_change() {
    let old = ["a", "b", "c", "d", "e"];
    let (new, swapped) = (["v", "w", "x", "y", "z"], ["b", "c", "d", "e", "a"]);
    for (new, listed, moved) in
        [(new, 3, false), (new, 1, false), (new, 3, true), (swapped, 0, false)]
    {
        let mut cluster = Cluster::of(&old);
        let collection = cluster.create();
        cluster.save("a", collection, 1);
        let disks = old.map(|address| cluster.kill(address));
        for (address, disk) in new.into_iter().zip(disks) {
            let disk = if moved { Arc::new(disk.copy()) } else { disk };
            cluster.start(address, Config { moved, ..joining(address, &new[..listed]) }, disk);
        }
        new.iter().for_each(|address| cluster.until_ready(address));
        cluster.until("all are listed", |cluster| {
            cluster.metadata(new[4]).servers.values().map(|server| &*server.endpoint).eq(new)
        });
        cluster.save(new[4], collection, 2);
        assert_eq!(cluster.stored(new[0], collection), [1, 2]);
    }
}

#[test]
fn copies_with_their_originals_settings_are_ignored_even_while_the_originals_restart() {
    for copy in [MemoryDisk::copy, MemoryDisk::image] {
        for stopped in [&["b"][..], &["b", "c"], &ADDRESSES] {
            let mut cluster = Cluster::of(&ADDRESSES);
            let collection = cluster.create();
            cluster.run_for(5);
            let copies = ADDRESSES.map(|address| copy(&cluster.hosts[address].disk));
            cluster.save("a", collection, 1);
            let incarnations = cluster.incarnations();
            for ((host, claimed), disk) in ["x", "y", "z"].into_iter().zip(ADDRESSES).zip(copies) {
                cluster.start(host, joining(claimed, &ADDRESSES), disk.into());
            }
            cluster.run_for(5);
            let disks = Vec::from_iter(stopped.iter().map(|address| cluster.kill(address)));
            cluster.run_for(5);
            for (address, disk) in stopped.iter().zip(disks) {
                cluster.start(address, joining(address, &ADDRESSES), disk);
            }
            cluster.run_for(20);
            cluster.assert_unharmed(collection, incarnations);
            assert_eq!(cluster.stored("b", collection), [1, 9]);
        }
    }
}

#[test]
fn servers_that_were_all_prepared_by_init_found_one_cluster() {
    let list = ["a", "b", "c", "d", "e"];
    // Until the late ones start, the others may be too few to found a cluster.
    for early in 0..list.len() {
        for order in [list, ["e", "d", "c", "b", "a"]] {
            let mut cluster = Cluster::default();
            for (index, address) in order.into_iter().enumerate() {
                if index == early {
                    cluster.run_for(20);
                }
                cluster.start(address, joining(address, &list), marked_disk());
            }
            cluster.run_for(30);
            assert_eq!(cluster.metadata("a").servers.len(), list.len(), "{order:?}, {early}");
        }
    }
}

#[test]
fn a_cluster_is_founded_although_its_join_list_has_other_names_for_its_servers() {
    for (named, list, started) in [
        ("a", &["name"][..], &["a"][..]),
        ("a", &["name", "b", "c"], &["a", "b"]),
        ("b", &["a", "name", "c"], &["a", "b"]),
    ] {
        let mut cluster = Cluster { alias: Some(("name", named)), ..Cluster::default() };
        for address in started {
            cluster.run_for(10);
            assert!(cluster.hosts.values().all(|host| host.api_view.is_none()));
            cluster.start(address, joining(address, list), Arc::default());
        }
        started.iter().for_each(|address| cluster.until_ready(address));
        assert_eq!(cluster.metadata("a").servers.len(), started.len());
    }
}

#[test]
fn an_emptied_server_and_a_sound_one_may_swap_addresses_whichever_starts_first() {
    let all = ["a", "b", "c", "d", "e"];
    for (servers, is_a_behind) in [(3, false), (3, true), (4, false), (5, false)] {
        for (is_empty_first, pause_s) in [(true, 0), (true, 2), (true, 20), (false, 5)] {
            let case = format!("{servers}, {is_a_behind}, {is_empty_first}, {pause_s}");
            let mut cluster = Cluster::of(&all[..3]);
            let collection = cluster.create();
            for address in &all[3..servers] {
                cluster.start(address, config(address), Arc::default());
                cluster.until_ready(address);
            }
            cluster.run_for(5);
            let behind = is_a_behind.then(|| cluster.kill("a"));
            cluster.run_for(3);
            cluster.save("b", collection, 1);
            let (sound, _) = (cluster.kill("b"), cluster.kill("c"));
            behind.into_iter().for_each(|disk| cluster.start("a", config("a"), disk));
            let mut starts = [("c", sound), ("b", Arc::default())];
            starts.rotate_left(is_empty_first.into());
            for (address, disk) in starts {
                cluster.start(address, config(address), disk);
                cluster.run_for(pause_s);
            }
            cluster.run_for(40);
            assert!(cluster.hosts["c"].node.failure().is_none(), "{case}");
            assert_eq!(cluster.warnings("a"), [""; 0], "{case}");
            let ids = ["c", "b"].map(|address| cluster.metadata("a").server_at(address).unwrap().0);
            assert_eq!(ids, [1, 2], "{case}");
            cluster.save("b", collection, 2);
            assert_eq!(cluster.stored("c", collection), [1, 2], "{case}");
        }
    }
}

#[test]
fn a_rebuilt_server_does_not_give_way_to_its_former_disk() {
    for is_c_down in [false, true] {
        let mut cluster = Cluster::of(&ADDRESSES);
        let collection = cluster.create();
        let former = cluster.kill("b");
        cluster.start("b", config("b"), Arc::default());
        cluster.until_ready("b");
        if is_c_down {
            cluster.kill("c");
        }
        cluster.run_for(3);
        cluster.start("x", config("x"), former);
        cluster.run_for(10);
        assert!(cluster.hosts["x"].node.failure().is_some());
        cluster.save("b", collection, 1);
    }
}

#[test]
fn a_server_that_awaits_a_new_replica_does_not_give_way_to_a_clone_of_its_own_disk() {
    let mut cluster = Cluster::of(&ADDRESSES);
    let collection = cluster.create();
    cluster.save("a", collection, 1);
    for address in ["d", "e", "f", "g"] {
        cluster.start(address, config(address), Arc::default());
        cluster.until_ready(address);
    }
    let (&partition, _) = cluster.metadata("a").partitions.first_key_value().unwrap();
    cluster.kill("c");
    cluster.run_for(3);
    cluster.ask("a", Request::Change(MetadataCommand::Drain(ServerId(2))));
    cluster.until("its replica has another place", |cluster| {
        !cluster.metadata("a").placement(partition).contains(&ServerId(2))
    });
    let metadata = cluster.metadata("a");
    let heir = metadata.placement(partition).iter().max().unwrap();
    let heir = metadata.servers[heir].endpoint.to_string();
    let absent = cluster.kill("b");
    cluster.run_for(5);
    let (groups, _) = cluster.hosts[&heir].node.inspect().unwrap();
    assert!(groups.status(partition).is_none());
    let incarnation = groups.incarnation();

    let clone = Arc::new(cluster.hosts[&heir].disk.image());
    cluster.start("x", config("x"), clone);
    cluster.run_for(10);
    let sound = cluster.hosts[&heir].node.inspect().map(|(groups, _)| groups.incarnation());
    assert_eq!(sound, Some(incarnation), "it gave way");
    assert!(cluster.hosts["x"].node.failure().is_some());
    cluster.start("b", config("b"), absent);
    cluster.run_for(10);
    assert_eq!(cluster.stored(&heir, collection), [1]);
}

#[test]
fn a_server_that_gave_way_to_an_old_copy_gets_its_id_back() {
    let mut cluster = Cluster::of(&ADDRESSES);
    let collection = cluster.create();
    let old = Arc::new(cluster.hosts["b"].disk.image());
    cluster.save("a", collection, 1);
    cluster.run_for(3);
    let (_, absent) = (cluster.kill("b"), cluster.kill("c"));
    cluster.start("b", config("b"), Arc::default());
    cluster.run_for(5);
    cluster.start("x", config("x"), old);
    cluster.until("the copy stops", |cluster| cluster.hosts["x"].node.failure().is_some());
    cluster.start("c", config("c"), absent);
    cluster.until_ready("b");
    assert_eq!(cluster.metadata("b").servers.len(), 3);
    assert_eq!(cluster.stored("b", collection), [1]);
}

#[test]
fn two_prepared_servers_found_one_cluster_although_one_is_listed_by_another_name() {
    for (named, list) in [("a", ["name", "b", "c"]), ("b", ["a", "name", "c"])] {
        let mut cluster = Cluster { alias: Some(("name", named)), ..Cluster::default() };
        for address in ["a", "b"] {
            cluster.start(address, joining(address, &list), marked_disk());
        }
        cluster.run_for(30);
        assert_eq!(cluster.metadata("a").servers.len(), 2, "{named}");
    }
}

#[test]
fn three_prepared_servers_found_one_cluster_although_one_is_listed_by_another_name() {
    for named in ADDRESSES {
        let list = ADDRESSES.map(|address| if address == named { "name" } else { address });
        let mut cluster = Cluster { alias: Some(("name", named)), ..Cluster::default() };
        for address in ADDRESSES {
            cluster.start(address, joining(address, &list), marked_disk());
        }
        cluster.run_for(30);
        assert_eq!(cluster.metadata("a").servers.len(), 3, "{named}");
    }
}
