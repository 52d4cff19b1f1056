//! Which servers are ready, and which replicas are searched, while the placement is ahead of the copies.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{Config, Input, Operation, Request, WriteOutcome};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, settings, upsert, without};

fn is_ready(cluster: &Cluster, address: &str) -> bool {
    cluster.hosts[address].api_view.as_ref().is_some_and(|view| view.ready)
}

#[track_caller]
fn stay_ready(cluster: &mut Cluster, addresses: &[&str], seconds: u64) {
    let end = cluster.now + Duration::from_secs(seconds);
    while cluster.now < end {
        assert!(addresses.iter().all(|address| is_ready(cluster, address)));
        cluster.step();
    }
}

/// A collection on a, b and c, whose copies to other servers never end.
fn with_endless_copies(others: &[&str], rebuild_after_s: u64) -> (Cluster, CollectionId) {
    let mut cluster = Cluster::default();
    let rebuild_after = Duration::from_secs(rebuild_after_s);
    let start = |cluster: &mut Cluster, address: &str| {
        let config = Config { rebuild_after, log_bytes: 16 << 10, ..config(address) };
        cluster.start(address, config, Arc::default());
        cluster.until_ready(address);
    };
    ["a", "b", "c"].iter().for_each(|address| start(&mut cluster, address));
    let collection = cluster.create();
    let writes = Operation::Write((0..500).map(upsert).collect());
    cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(5)));
    cluster.run_for(5);
    others.iter().for_each(|address| start(&mut cluster, address));
    (cluster.link_bytes_per_s, cluster.only_bulk_is_slow) = (Some(0), true);
    (cluster, collection)
}

/// Servers a, b and c are still the only voters, although the placement has given them up.
pub fn restarted_during_a_drain() -> (Cluster, CollectionId) {
    let (mut cluster, collection) = with_endless_copies(&["d", "e", "f"], 300);
    for server in (0..3).map(ServerId) {
        cluster.ask("d", Request::Change(MetadataCommand::Drain(server)));
    }
    for address in ["a", "b", "c"] {
        let disk = cluster.kill(address);
        cluster.run_for(6);
        cluster.start(address, config(address), disk);
        cluster.until_ready(address);
        let own = cluster.hosts[address].view.collections[&collection].local.len();
        assert_eq!(own, 1, "{address} is ready before its replica is");
        cluster.run_for(3);
    }
    assert_eq!(cluster.metadata("d").replicas_on(ServerId(0)), 0);
    (cluster, collection)
}

/// Restarts `c` on a host that has a cache to fill. Also returns how many servers `a` sends searches to.
fn with_a_cold_server() -> (Cluster, impl Fn(&Cluster) -> usize) {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    cluster.run_for(3);
    let disk = cluster.kill("c");
    cluster.run_for(3);
    cluster.start("c", Config { has_cache: true, ..config("c") }, disk);
    cluster.run_for(20);
    let searched = move |cluster: &Cluster| {
        cluster.hosts["a"].view.collections[&collection].layout.partitions[0].servers.len()
    };
    assert!(cluster.hosts["c"].api_view.as_ref().unwrap().is_warming);
    assert_eq!((is_ready(&cluster, "c"), searched(&cluster)), (false, 2));
    (cluster, searched)
}

#[test]
fn a_restarted_server_is_neither_ready_nor_searched_until_its_cache_is_warm() {
    let (mut cluster, searched) = with_a_cold_server();
    cluster.give("c", Input::Warm);
    cluster.run_for(1);
    assert_eq!((is_ready(&cluster, "c"), searched(&cluster)), (true, 3));
}

#[test]
fn a_cold_server_is_searched_if_another_dies() {
    let (mut cluster, searched) = with_a_cold_server();
    cluster.kill("b");
    cluster.run_for(5);
    assert_eq!(searched(&cluster), 2);
}

#[test]
fn a_server_whose_cache_never_fills_is_ready_after_two_minutes() {
    let (mut cluster, searched) = with_a_cold_server();
    (0..11).for_each(|_| cluster.run_for(10));
    assert_eq!((is_ready(&cluster, "c"), searched(&cluster)), (true, 3));
}

/// To replace the next disk too would leave one replica.
#[test]
fn a_voter_that_is_emptied_during_its_drain_is_not_ready_while_its_replica_is_missed() {
    let (mut cluster, _) = restarted_during_a_drain();
    cluster.kill("c");
    cluster.start("c", config("c"), Arc::default());
    cluster.run_for(20);
    assert!(cluster.hosts["c"].api_view.is_some() && !is_ready(&cluster, "c"));
}

#[test]
fn replicas_are_searched_and_written_through_a_rolling_restart_during_a_drain() {
    let (mut cluster, collection) = restarted_during_a_drain();
    let searched = &cluster.hosts["d"].view.collections[&collection].layout.partitions[0].servers;
    assert_eq!(searched.len(), 3);

    ["e", "f"].iter().for_each(|address| drop(cluster.kill(address)));
    cluster.run_for(5);
    assert_eq!(cluster.write("d", collection, upsert(1)), WriteOutcome::Saved);
}

#[test]
fn a_server_stays_ready_while_a_replica_is_rebuilt_on_it() {
    let (mut cluster, _) = with_endless_copies(&["d"], 3);
    cluster.kill("c");
    stay_ready(&mut cluster, &["a", "b", "d"], 20);
    assert_eq!(cluster.metadata("a").replicas_on(ServerId(3)), 1);
}

#[test]
fn servers_stay_ready_while_a_collection_is_created() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let request = trellis_node::RequestId(1000);
    cluster.give("a", trellis_node::Input::Request(request, Request::Create(settings())));
    stay_ready(&mut cluster, &["a", "b", "c"], 5);
    assert_eq!(cluster.metadata("a").collections.len(), 1);
}

#[test]
fn most_servers_are_ready_beside_a_lost_partition_even_after_a_restart() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e"]);
    cluster.create();
    cluster.run_for(5);
    ["b", "c"].iter().for_each(|address| drop(cluster.kill(address)));
    stay_ready(&mut cluster, &["a", "d", "e"], 20);
    let disk = cluster.kill("a");
    cluster.start_waiving("a", config("a"), disk, without([ServerId(1), ServerId(2)]));
    cluster.until_ready("a");
}

#[test]
fn servers_that_are_cut_off_from_the_rest_are_not_ready() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d", "e"]);
    cluster.create();
    let apart = |one| ["a", "b", "d"].into_iter().flat_map(move |rest| [(one, rest), (rest, one)]);
    cluster.cuts.extend(apart("c").chain(apart("e")));
    stay_ready(&mut cluster, &["a", "b", "d"], 6);
    assert!(!is_ready(&cluster, "c") && !is_ready(&cluster, "e"));
}

#[test]
fn an_emptied_server_gives_back_the_id_of_one_that_returns_late_among_rotated_addresses() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let [_, second, third] = ["a", "b", "c"].map(|address| cluster.kill(address));
    let listed = |at| Config { join: ["a", "b", "c"].map(Into::into).into(), ..config(at) };
    cluster.start("b", listed("b"), Arc::default());
    cluster.start("c", listed("c"), second);
    cluster.run_for(10);
    cluster.start("a", listed("a"), third);
    ["a", "b", "c"].iter().for_each(|address| cluster.until_ready(address));
    assert_eq!(cluster.stored("a", collection), [1]);
}

#[test]
fn two_servers_that_swap_addresses_get_an_id_each_whenever_the_emptied_one_joins() {
    let all = ["a", "b", "c", "d"];
    // The moved server listens for 2 s before it speaks to its peers.
    for delay_ms in (1800..2300).step_by(50) {
        let mut cluster = Cluster::of(&all);
        let collection = cluster.create();
        assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
        let [moved, _] = ["b", "c"].map(|address| cluster.kill(address));
        let listed = |at| Config { join: all.map(Into::into).into(), ..config(at) };
        cluster.start("c", listed("c"), moved);
        let joins_at = cluster.now + std::time::Duration::from_millis(delay_ms);
        cluster.until("the other is due", |cluster| cluster.now >= joins_at);
        cluster.start("b", listed("b"), Arc::default());
        cluster.run_for(30);
        assert_eq!(all.map(|address| is_ready(&cluster, address)), [true; 4], "{delay_ms} ms");
        assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
        assert_eq!(cluster.stored("b", collection), [1, 2]);
    }
}

#[test]
fn a_rebuild_does_not_stay_on_a_hung_disk() {
    let (mut cluster, _) = with_endless_copies(&["d", "e"], 3);
    cluster.link_bytes_per_s = None;
    cluster.run_for(5);
    cluster.hung_disk = Some("d");
    cluster.kill("c");
    cluster.run_for(40);
    let (_, view) = cluster.hosts["a"].view.collections.first_key_value().unwrap();
    assert!(view.layout.partitions[0].servers.contains(&ServerId(4)));
}

#[test]
fn a_server_that_can_only_send_is_rebuilt_elsewhere() {
    let (mut cluster, _) = with_endless_copies(&["d"], 3);
    let disk = cluster.kill("c");
    cluster.cuts = vec![("a", "c"), ("b", "c"), ("d", "c")];
    cluster.start("c", config("c"), disk);
    cluster.until("it is replaced", |cluster| cluster.metadata("a").replicas_on(ServerId(2)) == 0);
}
