//! A revival goes on from the best survivor, in whichever order the servers start.

use std::collections::BTreeMap;
use std::sync::Arc;

use trellis_cluster::{METADATA_GROUP, Metadata};
use trellis_node::{Config, WriteOutcome};
use trellis_store::{Disk, MemoryDisk};
use trellis_types::{CollectionId, PartitionId, ServerId};

use crate::cluster::{Cluster, config, reviving, upsert};

const ALL: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

fn revive(cluster: &mut Cluster, at: &str, join: &[&str], disk: Arc<MemoryDisk>) {
    let join = join.iter().map(|&name| name.into()).collect();
    cluster.start_waiving(at, Config { join, ..config(at) }, disk, reviving());
}

fn partition(metadata: &Metadata) -> PartitionId {
    *metadata.partitions.keys().next().unwrap()
}

fn holders(cluster: &Cluster, at: &str) -> Vec<&'static str> {
    let metadata = cluster.metadata(at);
    metadata.placement(partition(metadata)).iter().map(|id| ALL[id.0 as usize]).collect()
}

fn start_rebuilding(cluster: &mut Cluster, at: &str, join: &str) {
    let rebuild_after = std::time::Duration::from_secs(3);
    let config = Config { rebuild_after, join: vec![join.into()], ..config(at) };
    cluster.start(at, config, Arc::default());
    cluster.until_ready(at);
}

fn kill_all(cluster: &mut Cluster) -> BTreeMap<String, Arc<MemoryDisk>> {
    std::mem::take(&mut cluster.hosts).into_iter().map(|(at, host)| (at, host.disk)).collect()
}

#[test]
fn a_replica_that_was_replaced_waits_for_its_successor() {
    let mut cluster = Cluster::default();
    ALL[..4].iter().for_each(|at| start_rebuilding(&mut cluster, at, "a"));
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let [replaced, b, c] = holders(&cluster, "a")[..] else { panic!() };
    let successor = ALL.into_iter().find(|at| ![replaced, b, c].contains(at)).unwrap();
    let stale = cluster.kill(replaced);
    cluster.run_for(30);
    assert!(holders(&cluster, b).contains(&successor));
    assert_eq!(cluster.write(b, collection, upsert(2)), WriteOutcome::Saved);
    cluster.run_for(2);

    let best = kill_all(&mut cluster).remove(successor).unwrap();
    [b, c].iter().for_each(|at| revive(&mut cluster, at, &ALL[..4], Arc::default()));
    revive(&mut cluster, replaced, &ALL[..4], stale);
    cluster.run_for(15);
    revive(&mut cluster, successor, &ALL[..4], best);
    ALL[..4].iter().for_each(|at| cluster.until_ready(at));
    assert_eq!(cluster.stored(b, collection), [1, 2]);
}

/// Server `a` misses the cluster's growth and its collection, and `b` and `c` lose their disks. Those three
/// are started with `join`, and long after them the others.
fn revive_after_growth(join: &[&str]) -> (Cluster, CollectionId) {
    let mut cluster = Cluster::default();
    ALL[..3].iter().for_each(|at| start_rebuilding(&mut cluster, at, "a"));
    cluster.run_for(5);
    let stale = cluster.kill("a");
    ALL[3..].iter().for_each(|at| start_rebuilding(&mut cluster, at, "b"));
    cluster.run_for(30);
    let collection = crate::revival::create(&mut cluster, "b", "c");
    assert_eq!(cluster.write("b", collection, upsert(1)), WriteOutcome::Saved);
    cluster.run_for(2);
    assert!(!cluster.metadata("b").voters(METADATA_GROUP).contains(&ServerId(0)));

    let disks = kill_all(&mut cluster);
    ["b", "c"].iter().for_each(|at| revive(&mut cluster, at, join, Arc::default()));
    revive(&mut cluster, "a", join, stale);
    cluster.run_for(15);
    ALL[3..].iter().for_each(|&at| revive(&mut cluster, at, &ALL, disks[at].clone()));
    cluster.run_for(15);
    (cluster, collection)
}

#[test]
fn a_server_that_missed_the_clusters_growth_waits_for_its_join_list() {
    let (mut cluster, collection) = revive_after_growth(&ALL);
    ALL.iter().for_each(|at| cluster.until_ready(at));
    assert_eq!(cluster.stored("a", collection), [1]);
    assert_eq!(cluster.metadata("a").revivals(), 0);
}

#[test]
fn a_revival_that_could_not_know_of_the_majority_does_not_overrule_it() {
    let (mut cluster, collection) = revive_after_growth(&ALL[..3]);
    let warnings = cluster.warnings("a");
    assert!(warnings.iter().any(|text| text.contains("another history")), "{warnings:?}");
    // This follows "Two histories" in docs/recovery.md.
    ALL[..3].iter().for_each(|at| revive(&mut cluster, at, &ALL, Arc::default()));
    ALL.iter().for_each(|at| cluster.until_ready(at));
    assert_eq!(cluster.stored("a", collection), [1]);
}

#[test]
fn a_revival_takes_another_name_of_a_known_server_for_an_answer() {
    let mut cluster = Cluster::of(&ALL[..3]);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    cluster.run_for(2);
    let survivor = kill_all(&mut cluster).remove("a").unwrap();
    cluster.alias = Some(("alias", "b"));
    ["b", "c"].iter().for_each(|at| revive(&mut cluster, at, &["a"], Arc::default()));
    revive(&mut cluster, "a", &["alias"], survivor);
    ALL[..3].iter().for_each(|at| cluster.until_ready(at));
    // A cluster with no majority cannot finish an upgrade, so older builds must be able to answer.
    const ENVELOPES_OF_FORMAT_7: u8 = 14;
    assert!(cluster.sent.iter().all(|message| message[1] < ENVELOPES_OF_FORMAT_7));
    assert_eq!(cluster.stored("b", collection), [1]);
}

#[test]
fn a_partition_whose_last_replica_has_no_files_is_given_up() {
    let mut cluster = Cluster::of(&ALL[..3]);
    let collection = cluster.create();
    let has_blob = |c: &Cluster| c.hosts["a"].disk.files().keys().any(|f| f.contains("blob-"));
    (1..3)
        .for_each(|id| assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved));
    let disk = cluster.kill("a");
    let erase_within = trellis_node::EraseWithin(std::time::Duration::from_secs(9));
    cluster.start("a", Config { erase_within, ..config("a") }, disk);
    cluster.until_ready("a");
    assert_eq!(
        cluster.write("b", collection, trellis_node::Write::Delete { id: 1.into() }),
        WriteOutcome::Saved
    );
    cluster.run_for(15);
    assert!(has_blob(&cluster));

    let survivor = kill_all(&mut cluster).remove("a").unwrap();
    let files = survivor.files().into_keys();
    files
        .filter(|name| name.starts_with("blob-") && !name.starts_with("blob-0-"))
        .for_each(|name| survivor.remove(&name).unwrap());
    ["b", "c"].iter().for_each(|at| revive(&mut cluster, at, &["a"], Arc::default()));
    revive(&mut cluster, "a", &["b"], survivor);
    cluster.run_for(30);
    assert_eq!(cluster.metadata("b").losses(partition(cluster.metadata("b"))), 1);
    ALL[..3].iter().for_each(|at| cluster.until_ready(at));
}
