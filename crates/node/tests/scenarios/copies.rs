//! Copies of a snapshot that are slow, or that keep failing, while its partition takes writes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::{Config, EraseWithin, Input, Lane, Operation, Request};
use trellis_store::{Disk, Faults};
use trellis_types::{CollectionId, ServerId};

use crate::cluster::{Cluster, config, upsert};

const IDS: u64 = 6000;

fn start(cluster: &mut Cluster, config_of: impl Fn(&str) -> Config) -> CollectionId {
    for address in ["a", "b", "c"] {
        cluster.start(address, config_of(address), Arc::default());
        cluster.until_ready(address);
    }
    cluster.create()
}

fn write(cluster: &mut Cluster, collection: CollectionId, ids: Range<u64>) {
    let writes = Operation::Write(ids.map(|id| upsert(id % IDS)).collect());
    cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(50)));
    cluster.run_for(1);
}

fn blob_bytes(cluster: &Cluster, address: &str) -> u64 {
    let disk = &cluster.hosts[address].disk;
    let blobs = disk.list().unwrap().into_iter().filter(|name| name.starts_with("blob-"));
    blobs.map(|name| disk.open(&name).unwrap().size_bytes().unwrap()).sum()
}

#[test]
fn a_copy_that_keeps_failing_fills_no_disk() {
    let short_log = |address: &str| Config {
        log_bytes: 1 << 20,
        tail_bytes: 32 << 10,
        growth: None,
        ..config(address)
    };
    let mut cluster = Cluster::default();
    let collection = start(&mut cluster, short_log);
    let disk = cluster.kill("c");
    write(&mut cluster, collection, 0..IDS);
    let data_bytes = blob_bytes(&cluster, "a");
    disk.set_faults(Faults { max_file_bytes: Some(700 << 10), ..Faults::default() });
    cluster.start("c", short_log("c"), disk.clone());
    for round in 0..40 {
        write(&mut cluster, collection, 1000 * round..1000 * (round + 1));
        for address in ["a", "b", "c"] {
            assert!(blob_bytes(&cluster, address) < 5 * data_bytes, "{address} in round {round}");
        }
    }

    disk.set_faults(Faults::default());
    cluster.until_ready("c");
}

#[test]
fn a_move_ends_although_its_rate_makes_it_wait_long_between_chunks() {
    let slow = |address: &str| Config {
        log_bytes: 256 << 10,
        rebuild_bytes_per_s: 200 << 10,
        growth: None,
        ..config(address)
    };
    let mut cluster = Cluster::default();
    let collection = start(&mut cluster, slow);
    write(&mut cluster, collection, 0..IDS);
    cluster.start("d", slow("d"), Arc::default());
    cluster.until_ready("d");
    cluster.ask("a", Request::Change(MetadataCommand::Drain(ServerId(2))));
    let mut rounds = 0..120;
    while cluster.metadata("a").replicas_on(ServerId(2)) > 0 {
        let round = rounds.next().expect("the move never ended");
        write(&mut cluster, collection, 100 * round..100 * (round + 1));
    }
}

/// Offers come once a second, and routine work on the same files can fall into step with them.
#[test]
fn a_replica_catches_up_although_its_files_are_busy_whenever_a_snapshot_is_offered() {
    let tidy = |address: &str| Config {
        tail_bytes: 8 << 10,
        erase_within: EraseWithin(Duration::from_secs(27)),
        growth: None,
        ..config(address)
    };
    let mut cluster = Cluster::default();
    let collection = start(&mut cluster, tidy);
    let disk = cluster.kill("c");
    write(&mut cluster, collection, 0..500);
    cluster.run_for(2);
    cluster.start("c", tidy("c"), disk);
    cluster.hung_disk = Some("c");
    let mut steps = 0..6000;
    while cluster.hosts["c"].api_view.as_ref().is_none_or(|view| !view.ready) {
        let step = steps.next().expect("it never caught up");
        cluster.step();
        // Each collection of garbage lasts until just before the tick that begins the next.
        let next_tick = cluster.hosts["c"].node.inspect().map(|(groups, ..)| groups.next_tick());
        let is_due = step % 100 < 10 && next_tick <= Some(cluster.now + Duration::from_millis(10));
        let ended =
            cluster.hung_jobs.extract_if(.., |(_, job)| is_due || job.lane() != Lane::Transfer);
        for (_, job) in Vec::from_iter(ended) {
            cluster.give("c", Input::Done(job.run()));
        }
    }
}
