//! A discarded replica's files are kept until its group is known to have all of its writes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Config, Input, Reply, Request, RequestId, Waiver, WriteOutcome};
use trellis_store::MemoryDisk;
use trellis_types::CollectionId;
use trellis_types::format::FormatVersion;

use crate::cluster::{Cluster, config, settings, upsert, without};

const ALL: [&str; 3] = ["a", "b", "c"];

fn start(cluster: &mut Cluster, at: &str, revive: bool, disk: Arc<MemoryDisk>) {
    let config = Config { join: ALL.map(Into::into).into(), ..config(at) };
    cluster.start_waiving(at, config, disk, Waiver { revive, ..Waiver::default() });
}

/// The files of a server's first snapshot, without their prefix.
fn kept_files(cluster: &Cluster, at: &str) -> BTreeMap<String, Vec<u8>> {
    let files = cluster.hosts[at].disk.files().into_iter();
    files.filter_map(|(name, bytes)| Some((name.strip_prefix("kept-1-")?.into(), bytes))).collect()
}

/// Follows "Replicas that were set aside" in docs/recovery.md.
fn read_kept(cluster: &mut Cluster, keeper: &str, collection: CollectionId) -> Vec<u64> {
    let warnings = cluster.warnings("c");
    assert!(warnings.iter().any(|warning| warning.contains("`kept-1-*`")), "{warnings:?}");
    let kept = Arc::new(MemoryDisk::with_files(&kept_files(cluster, keeper)));
    cluster.hosts.clear();
    for at in ALL {
        start(cluster, at, true, if at == keeper { kept.clone() } else { Arc::default() });
    }
    ALL.iter().for_each(|at| cluster.until_ready(at));
    cluster.stored("c", collection)
}

#[test]
fn a_replica_with_writes_that_its_group_has_lost_is_kept_and_can_be_read() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let (behind, old) = (cluster.kill("c"), cluster.hosts["a"].disk.image());
    assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    let intact = cluster.kill("b");
    for (at, disk) in ALL.into_iter().zip([old.into(), Arc::default(), behind]) {
        start(&mut cluster, at, false, disk);
    }
    cluster.run_for(15);

    for _ in 0..2 {
        start(&mut cluster, "b", false, intact.clone());
        cluster.run_for(15);
    }
    assert_eq!(read_kept(&mut cluster, "b", collection), [1, 2]);
}

#[test]
fn a_server_whose_volume_is_not_mounted_vouches_for_no_old_disk() {
    let mut cluster = Cluster::of(&ALL);
    let (mounted, bare) = (1, 2);
    let start_b = |cluster: &mut Cluster, volume, disk| {
        cluster.start("b", Config { volume, ..config("b") }, disk);
    };
    let disk = cluster.kill("b");
    start_b(&mut cluster, mounted, disk);
    cluster.run_for(3);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let (behind, old) = (cluster.kill("c"), cluster.hosts["a"].disk.image());
    assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    let intact = cluster.kill("b");
    start(&mut cluster, "a", false, old.into());
    start(&mut cluster, "c", false, behind);
    start_b(&mut cluster, bare, Arc::default());
    cluster.run_for(15);
    let warnings = cluster.warnings("a");
    assert!(
        warnings.iter().any(|text| text.contains("has its own volume mounted")),
        "{warnings:?}"
    );

    start_b(&mut cluster, mounted, intact);
    ALL.iter().for_each(|at| cluster.until_ready(at));
    assert_eq!(cluster.stored("a", collection), [1, 2]);

    // An operator says that the volume is lost.
    let lost = cluster.metadata("a").server_at("b").unwrap();
    let others = ["a", "c"].map(|at| (at, cluster.kill(at)));
    start_b(&mut cluster, bare, Arc::default());
    for (at, disk) in others {
        cluster.start_waiving(at, config(at), disk, without([lost]));
    }
    ALL.iter().for_each(|at| cluster.until_ready(at));
    assert_eq!(cluster.stored("b", collection), [1, 2]);
}

#[test]
fn a_create_that_waits_for_a_volume_to_be_mounted_makes_a_collection_that_works() {
    let mut cluster = Cluster::of(&ALL);
    cluster.run_for(3);
    let (behind, old) = (cluster.kill("c"), cluster.hosts["a"].disk.image());
    cluster.run_for(3);
    let mounted = cluster.kill("b");
    start(&mut cluster, "a", false, old.into());
    start(&mut cluster, "c", false, behind);
    cluster.start("b", Config { volume: 1, ..config("b") }, Arc::default());
    cluster.run_for(3);

    let id = RequestId(u64::MAX);
    cluster.give("a", Input::Request(id, Request::Create(settings())));
    cluster.start("b", config("b"), mounted);
    cluster.until("it replies", |cluster| cluster.replies.contains_key(&id));
    let Reply::Changed { collection: Some(collection), .. } = cluster.replies[&id] else {
        panic!("{:?}", cluster.replies[&id])
    };
    cluster.run_for(3);
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
}

#[test]
fn an_old_disk_that_turns_out_to_be_the_last_copy_is_kept() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let old = cluster.hosts["a"].disk.image();
    assert_eq!(cluster.write("a", collection, upsert(2)), WriteOutcome::Saved);
    cluster.kill("c");
    start(&mut cluster, "a", false, old.into());
    cluster.step();
    cluster.until("it is found old", |c| !kept_files(c, "a").is_empty());
    ["b", "c"].iter().for_each(|at| start(&mut cluster, at, false, Arc::default()));
    cluster.run_for(15);
    assert_eq!(read_kept(&mut cluster, "a", collection), [1]);
}

#[test]
fn an_old_disk_is_not_kept_once_its_groups_have_shown_that_they_have_its_writes() {
    let mut cluster = Cluster::of(&ALL);
    let collection = cluster.create();
    let old = cluster.hosts["a"].disk.image();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    start(&mut cluster, "a", false, old.into());
    cluster.until("it is kept", |c| !kept_files(c, "a").is_empty());
    cluster.until("it is removed", |c| kept_files(c, "a").is_empty());
    cluster.run_for(15);
    assert_eq!(cluster.warnings("b"), [""; 0]);
}

#[test]
fn a_replica_that_was_rebuilt_elsewhere_is_not_kept_though_an_upgrade_is_not_finalized() {
    let servers = ["a", "b", "c", "d"];
    let reading = |at, newest| {
        let mut config = config(at);
        config.rebuild_after = Duration::from_secs(3);
        config.finalize_after = Duration::from_secs(3600);
        config.server.build.formats = FormatVersion(8)..=FormatVersion(newest);
        config
    };
    let mut cluster = Cluster::default();
    for newest in [8, 9] {
        for at in servers {
            let disk = if newest == 8 { Arc::default() } else { cluster.kill(at) };
            cluster.start(at, reading(at, newest), disk);
            cluster.until_ready(at);
        }
    }
    let collection = cluster.create();
    assert_eq!(cluster.write("a", collection, upsert(1)), WriteOutcome::Saved);
    let metadata = cluster.metadata("a");
    let holders = metadata.voters(metadata.partitions_of(collection).next().unwrap());
    let holds = |at: &&str| holders.contains(&metadata.server_at(at).unwrap());
    let away = servers.into_iter().rfind(holds).unwrap();
    let disk = cluster.kill(away);
    cluster.run_for(30);

    cluster.start(away, reading(away, 9), disk);
    cluster.until("it is kept", |c| !kept_files(c, away).is_empty());
    cluster.until("it is removed", |c| kept_files(c, away).is_empty());
    assert_eq!(cluster.metadata("a").format(), FormatVersion(8));
}
