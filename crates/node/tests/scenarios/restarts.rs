//! Writes that reach a server just after it has restarted.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{
    Input, Operation, Refusal, Reply, Request, RequestId, Write, WriteOutcome, WritePathReply,
};
use trellis_store::MemoryDisk;
use trellis_types::timing::LEASE;

use crate::cluster::{Cluster, config, upsert};

fn restart(cluster: &mut Cluster, address: &str) {
    let disk = cluster.kill(address);
    cluster.run_for(1);
    start(cluster, address, disk);
}

/// Returns as soon as the server has opened the collection.
fn start(cluster: &mut Cluster, address: &str, disk: Arc<MemoryDisk>) {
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

/// A scan of matches waits for that, and a lone voter's lease is never renewed to tell it again.
#[test]
fn a_lone_server_shows_scans_its_log_as_applied_whenever_its_first_sync_is_slow() {
    for steps in 0..40 {
        let mut cluster = Cluster::of(&["a"]);
        let collection = cluster.create();
        assert_eq!(cluster.write("a", collection, upsert(0)), WriteOutcome::Saved);
        let disk = cluster.kill("a");
        cluster.start("a", config("a"), disk);
        (0..steps).for_each(|_| cluster.step());
        cluster.hung_log = Some("a");
        (0..20).for_each(|_| cluster.step());
        cluster.resume_disks();
        cluster.run_for(3);
        let replicas = &cluster.hosts["a"].view.collections[&collection].local;
        let log = replicas.values().next().unwrap().directory_writes.log();
        assert!(log.votes && log.applied >= log.last, "{log:?} after {steps} steps");
    }
}

/// A node cannot be copied, so the snapshot is a second cluster that was run only up to that moment.
#[test]
fn a_write_in_a_snapshot_of_a_starting_server_is_not_made_twice() {
    const WAITING: RequestId = RequestId(u64::MAX);
    let servers = ["a", "b", "c", "d", "e"];
    for (address, log_hangs) in servers.into_iter().flat_map(|at| [(at, false), (at, true)]) {
        let other = if address == "a" { "b" } else { "a" };
        let [(mut cluster, collection), (mut snapshot, _)] = [(); 2].map(|()| {
            let mut cluster = Cluster::of(&servers);
            let collection = cluster.create();
            cluster.run_for(10);
            let disk = cluster.kill(address);
            cluster.run_for(3);
            cluster.slow = Some((address, Duration::from_millis(100)));
            start(&mut cluster, address, disk);
            let write = Operation::Write(vec![upsert(0)]);
            let request = Request::Operate(collection, write, Duration::from_secs(5));
            cluster.give(address, Input::Request(WAITING, request));
            (cluster, collection)
        });
        // With a log that hangs, no witness learns of anything that the snapshot lacks.
        (cluster.slow, cluster.hung_log) = (None, log_hangs.then_some(address));
        cluster.until("it replies", |cluster| cluster.replies.contains_key(&WAITING));
        let Some(Reply::Operated(WritePathReply::Written(written))) =
            cluster.replies.remove(&WAITING)
        else {
            assert!(log_hangs && cluster.stored(other, collection).is_empty(), "{address}");
            continue;
        };
        assert_eq!(written[0].outcome, WriteOutcome::Saved, "{address}");

        let disk = cluster.kill(address);
        start(&mut cluster, address, disk);
        cluster.run_for(3);
        assert_eq!(
            cluster.write(other, collection, Write::Delete { id: 0.into() }),
            WriteOutcome::Saved
        );

        let mut reverted = snapshot.hosts.remove(address).unwrap();
        reverted.clock_lag = cluster.now - snapshot.now;
        cluster.hosts.insert(address.into(), reverted);
        cluster.hung_jobs.clear();
        cluster.hung_log = None;
        cluster.run_for(10);
        assert_eq!(cluster.stored(other, collection), [0; 0], "{address}, {log_hangs}");
    }
}
