//! A server catches up though its disk has no room for both its old files and the new ones.

use std::sync::Arc;
use std::time::Duration;

use trellis_cluster::Settings;
use trellis_node::{Config, Operation, Reply, Request, Write};
use trellis_store::{Disk, Faults};
use trellis_types::{CollectionId, Schema};

use crate::cluster::{Cluster, settings};
use crate::long_logs::{short_log, start};

const DIM: usize = 1024;
const POINTS: u64 = 1200;

fn config(address: &str) -> Config {
    Config { reserved_disk_bytes: 512 << 10, ..short_log(address) }
}

fn fill(cluster: &mut Cluster, collections: &[CollectionId], points: u64) {
    let upsert = |id: u64| Write::upsert(id.into(), vec![id as f32; DIM]);
    for &collection in collections {
        for first in (0..points).step_by(20) {
            let writes = Operation::Write((first..points.min(first + 20)).map(upsert).collect());
            cluster.ask("a", Request::Operate(collection, writes, Duration::from_secs(5)));
        }
    }
    cluster.run_for(5);
}

/// Starts "c" on a volume that is 70% full, and all of whose points have since been overwritten.
fn outdated(collections: u64, is_rolled_back: bool) -> (Cluster, Vec<CollectionId>) {
    let mut cluster = start(&["a", "b", "c"], config);
    let schema = Schema { dim: DIM, ..settings().schema };
    let ids = Vec::from_iter((0..collections).map(|number| {
        let settings = Settings { name: format!("c{number}"), schema, ..settings() };
        match cluster.ask("a", Request::Create(settings)) {
            Reply::Changed { collection: Some(id), .. } => id,
            reply => panic!("{reply:?}"),
        }
    }));
    cluster.run_for(3);
    fill(&mut cluster, &ids, POINTS / collections);
    let old = match is_rolled_back {
        true => Arc::new(cluster.hosts["c"].disk.image()),
        false => cluster.kill("c"),
    };
    cluster.run_for(3);
    fill(&mut cluster, &ids, POINTS / collections + 1);
    old.set_capacity(old.used_bytes() * 10 / 7);
    cluster.start("c", config("c"), old);
    (cluster, ids)
}

fn catches_up(collections: u64, is_rolled_back: bool) {
    let (mut cluster, ids) = outdated(collections, is_rolled_back);
    let end = cluster.now + Duration::from_secs(30);
    while cluster.now < end {
        cluster.step();
        assert_ne!(cluster.hosts["c"].disk.free_bytes(), Ok(0), "a real disk would have refused");
    }
    assert_eq!(cluster.warnings("a"), [""; 0]);
    cluster.until_ready("c");
    cluster.kill("a");
    cluster.run_for(3);
    for id in ids {
        assert_eq!(cluster.stored("c", id), Vec::from_iter(0..10));
    }
}

#[test]
fn a_server_that_was_away_replaces_a_replica_that_takes_most_of_its_disk() {
    catches_up(1, false);
}

#[test]
fn a_rolled_back_volume_replaces_a_replica_that_takes_most_of_it() {
    catches_up(1, true);
}

#[test]
fn a_server_that_was_away_replaces_in_turn_the_replicas_that_do_not_fit_at_once() {
    catches_up(4, false);
}

#[test]
fn a_rolled_back_volume_replaces_in_turn_the_replicas_that_do_not_fit_at_once() {
    catches_up(4, true);
}

#[test]
fn an_outdated_replica_keeps_its_files_while_only_one_other_is_up() {
    let (mut cluster, _) = outdated(1, false);
    // The capacity itself refuses no write.
    let faults = Faults { fail_blobs: true, ..Faults::default() };
    cluster.hosts["c"].disk.set_faults(faults);
    let (before, away) = (cluster.hosts["c"].disk.files(), cluster.kill("b"));
    let largest = before.iter().max_by_key(|(_, bytes)| bytes.len()).unwrap().0;
    cluster.run_for(15);
    assert!(cluster.hosts["c"].disk.files().contains_key(largest));
    cluster.hosts["c"].disk.set_faults(Faults::default());
    cluster.start("b", config("b"), away);
    cluster.run_for(30);
    assert_eq!(cluster.warnings("a"), [""; 0]);
}

#[test]
fn a_replica_whose_files_have_just_made_room_outlasts_a_restart_or_the_loss_of_its_leader() {
    for restarts in [false, true] {
        let (mut cluster, ids) = outdated(1, false);
        let disk = cluster.hosts["c"].disk.clone();
        let half_bytes = disk.used_bytes() / 2;
        cluster.until("the files are removed", |_| disk.used_bytes() < half_bytes);
        if restarts {
            cluster.kill("c");
            cluster.start("c", config("c"), disk);
        } else {
            cluster.kill("a");
        }
        cluster.run_for(30);
        cluster.until_ready("c");
        assert_eq!(cluster.stored("c", ids[0]), Vec::from_iter(0..10));
        assert!(!cluster.warnings("c").concat().contains("damaged"));
    }
}
