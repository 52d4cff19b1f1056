//! Writes that reach a server just after it has restarted.

use std::time::Duration;

use trellis_node::{Refusal, WriteOutcome};
use trellis_types::timing::LEASE;

use crate::cluster::{Cluster, config, upsert};

/// Restarts a server, and returns as soon as it has opened the collection.
fn restart(cluster: &mut Cluster, address: &str) {
    let disk = cluster.kill(address);
    cluster.run_for(1);
    cluster.start(address, config(address), disk);
    cluster.until("it has a layout", |cluster| {
        cluster.hosts[address].api_view.as_ref().is_some_and(|view| !view.layouts.is_empty())
    });
}

#[test]
fn a_write_is_saved_though_its_server_has_yet_to_hear_from_its_peers() {
    let servers = ["a", "b", "c", "d"];
    for address in servers {
        let mut cluster = Cluster::of(&servers);
        let collection = cluster.create();
        cluster.slow = Some((address, Duration::from_millis(30)));
        restart(&mut cluster, address);
        assert_eq!(cluster.write(address, collection, upsert(0)), WriteOutcome::Saved, "{address}");
    }
}

#[test]
fn a_server_whose_peers_are_dead_refuses_writes_soon_after_it_starts() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    cluster.kill("a");
    cluster.kill("b");
    restart(&mut cluster, "c");
    let began = cluster.now;
    let outcome = cluster.write("c", collection, upsert(0));
    assert!(matches!(outcome, WriteOutcome::Refused(Refusal::NoMajority(_))), "{outcome:?}");
    assert!(cluster.now - began < LEASE);
}
