//! The order in which a server's replicas take their checkpoints, and servers that need one.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::Settings;
use trellis_node::{Config, Input, Operation, Reply, Request, RequestId};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, settings, upsert};

fn short_log(address: &str) -> Config {
    Config { log_bytes: 48 << 10, tail_bytes: 8 << 10, ..config(address) }
}

/// The tail in RAM has room for the writes of several seconds, or no server could catch up after a snapshot.
fn short_log_and_long_tail(address: &str) -> Config {
    Config { tail_bytes: 512 << 10, ..short_log(address) }
}

fn three_with(config: fn(&str) -> Config) -> Cluster {
    let mut cluster = Cluster::default();
    for address in ["a", "b", "c"] {
        cluster.start(address, config(address), Arc::default());
        cluster.until_ready(address);
    }
    cluster
}

/// With a short log and many busy replicas, every replica is always due a routine checkpoint.
#[test]
fn a_replica_that_is_moving_does_not_wait_for_the_routine_checkpoints_of_all_others() {
    let mut cluster = three_with(short_log);
    let mut create = |number: u32| {
        let request = Request::Create(Settings { name: number.to_string(), ..settings() });
        let Reply::Changed { collection, .. } = cluster.ask("a", request) else { panic!() };
        collection.unwrap()
    };
    let collections: Vec<_> = (0..24).map(&mut create).collect();
    cluster.run_for(2);

    cluster.start("d", short_log("d"), Arc::default());
    let mut steps_with_a_move = 0;
    for (id, &collection) in (0..).zip(collections.iter().cycle()) {
        let metadata = cluster.metadata("a");
        steps_with_a_move += metadata.moving_partitions().count().min(1);
        if metadata.replicas_on(ServerId(3)) >= 12 {
            break;
        }
        assert!(id < 10_000, "the replicas did not move");
        let writes = (0..4).map(|n| upsert(4 * id + n)).collect();
        let write = Request::Operate(collection, Operation::Write(writes), Duration::from_secs(5));
        cluster.give("a", Input::Request(RequestId(1 << 32 | id), write));
        cluster.step();
    }
    // A step is 10 ms, so this is under a second for each move.
    assert!(steps_with_a_move < 1200, "{steps_with_a_move}");
}

/// Overwrites the next `size` of 320 points, and takes a step.
fn write_batch(cluster: &mut Cluster, collection: CollectionId, id: u64, size: u64) {
    let writes = Operation::Write((0..size).map(|n| upsert((id * size + n) % 320)).collect());
    let write = Request::Operate(collection, writes, Duration::from_secs(5));
    cluster.give("a", Input::Request(RequestId(1 << 32 | id), write));
    cluster.step();
}

/// Whether a restarted server, whose background jobs take so many steps each, catches up within 20 s.
/// Its peers take several checkpoints a second.
fn catches_up(job_steps: usize, delay: Duration) -> bool {
    let mut cluster = three_with(short_log_and_long_tail);
    let collection = cluster.create();
    cluster.run_for(2);
    let mut ids = 0..;
    let mut write_for = |cluster: &mut Cluster, steps| {
        for id in ids.by_ref().take(steps) {
            write_batch(cluster, collection, id, 16);
        }
    };
    let disk = cluster.kill("c");
    write_for(&mut cluster, 300);
    cluster.start("c", short_log_and_long_tail("c"), disk);
    cluster.slow = Some(("c", delay)).filter(|_| !delay.is_zero());
    let partition = cluster.metadata("a").partitions_of(collection).next().unwrap();
    let applied = |cluster: &Cluster, at: &str| {
        Some(cluster.hosts[at].node.inspect()?.0.status(partition)?.applied)
    };
    let missed = applied(&cluster, "a");
    (0..2000 / job_steps).any(|_| {
        cluster.hung_background = Some("c");
        write_for(&mut cluster, job_steps);
        cluster.resume_disks();
        let is_ready = cluster.hosts["c"].api_view.as_ref().is_some_and(|view| view.ready);
        // A server that is far away gets no lease, and so is never ready.
        applied(&cluster, "c") >= missed && (is_ready || !delay.is_zero())
    })
}

/// Bug 841.
#[test]
fn a_restarted_server_catches_up_while_its_peers_keep_taking_checkpoints() {
    assert!(catches_up(50, Duration::ZERO));
    assert!(catches_up(300, Duration::ZERO), "its own disk is busy for longer than an offer lasts");
    assert!(catches_up(50, Duration::from_millis(200)), "it is far away");
}

/// Whether a restarted server, whose background jobs take half a second each, is ready within 20 s.
/// While writes go on, its peers' tails hold much less than is written during one snapshot.
fn outruns_short_tails(do_writes_go_on: bool) -> bool {
    let mut cluster = three_with(short_log);
    let collection = cluster.create();
    cluster.run_for(2);
    let mut ids = 0..;
    let mut write_for = |cluster: &mut Cluster, steps| {
        for id in ids.by_ref().take(steps) {
            write_batch(cluster, collection, id, 40);
        }
    };
    let disk = cluster.kill("c");
    write_for(&mut cluster, 300);
    cluster.start("c", short_log("c"), disk);
    (0..40).any(|_| {
        cluster.hung_background = Some("c");
        if do_writes_go_on {
            write_for(&mut cluster, 50);
        } else {
            (0..50).for_each(|_| cluster.step());
        }
        cluster.resume_disks();
        cluster.hosts["c"].api_view.as_ref().is_some_and(|view| view.ready)
    })
}

#[test]
#[should_panic(expected = "known issue 841")]
fn known_issue_841_a_restarted_server_catches_up_while_writes_outrun_the_tail() {
    assert!(outruns_short_tails(false));
    assert!(outruns_short_tails(true), "known issue 841");
}
