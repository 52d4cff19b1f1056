//! Every replica of a partition has bad blocks at once, or the last one has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Config, Operation, Reply, Request, Write, WriteOutcome, WritePathReply};
use trellis_store::{Disk, MemoryDisk, PAGE_BYTES};
use trellis_types::{CollectionId, PointKey};

use crate::cluster::{Cluster, config, reviving, settings, upsert};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const IDS: u64 = 15_000;

fn operate(cluster: &mut Cluster, collection: CollectionId, what: Operation) -> WritePathReply {
    match cluster.ask("a", Request::Operate(collection, what, Duration::from_secs(50))) {
        Reply::Operated(reply) => reply,
        other => panic!("{other:?}"),
    }
}

fn blobs(cluster: &Cluster, server: &str) -> Vec<String> {
    let names = cluster.hosts[server].disk.list().unwrap();
    // The router is not a part of any checkpoint.
    let partitions = &cluster.metadata(server).partitions;
    let is_replicas = |name: &String| partitions.keys().any(|id| name.contains(&format!("-{id}-")));
    names.into_iter().filter(is_replicas).collect()
}

#[test]
fn three_replicas_with_different_bad_blocks_repair_each_other_under_writes() {
    let mut cluster = Cluster::of(&SERVERS);
    let collection = cluster.create();
    for batch in Vec::from_iter(0..IDS).chunks(5000) {
        let writes = batch.iter().copied().map(upsert).collect();
        operate(&mut cluster, collection, Operation::Write(writes));
        cluster.run_for(5);
    }
    for (first, server) in SERVERS.into_iter().enumerate() {
        let disk = &cluster.hosts[server].disk;
        for blob in blobs(&cluster, server) {
            let offsets = (0..disk.open(&blob).unwrap().size_bytes().unwrap()).step_by(PAGE_BYTES);
            offsets.skip(3 * first).step_by(11).for_each(|offset| disk.spoil(&blob, 8 * offset));
        }
    }

    // Each id's possible first components, where `None` is absence.
    let mut expected: BTreeMap<_, _> = (0..IDS).map(|id| (id, vec![Some(id as f32)])).collect();
    for id in (0..IDS).step_by(251) {
        let (write, value) = match id % 2 {
            0 => (Write::Delete { id: id.into() }, None),
            _ => (Write::upsert(id.into(), vec![-1.0; settings().schema.dim]), Some(-1.0)),
        };
        match cluster.write("b", collection, write) {
            WriteOutcome::Saved => _ = expected.insert(id, vec![value]),
            WriteOutcome::Refused(_) => {}
            _ => expected.get_mut(&id).unwrap().push(value),
        }
        cluster.run_for(1);
    }
    cluster.run_for(60);
    assert_eq!(cluster.warnings("a"), [""; 0]);

    for server in SERVERS {
        let disk = cluster.kill(server);
        cluster.start(server, config(server), disk);
    }
    SERVERS.iter().for_each(|server| cluster.until_ready(server));
    let got = operate(
        &mut cluster,
        collection,
        Operation::Get((0..IDS).map(PointKey::integer).collect()),
    );
    let WritePathReply::Found(found) = got else { panic!("{got:?}") };
    let found: BTreeMap<_, _> = found.iter().map(|found| (found.id, found.vector[0])).collect();
    for (id, possible) in expected {
        assert!(possible.contains(&found.get(&id.into()).copied()), "id {id}");
    }
    let checked = operate(&mut cluster, collection, Operation::Check);
    let WritePathReply::Report(report) = checked else { panic!("{checked:?}") };
    assert_eq!((report.unlisted, report.diverged_replicas), (0, 0));
    assert_eq!(cluster.warnings("a"), [""; 0]);
}

/// Revives from one replica, one of whose files is damaged. They are ranked from the largest down.
/// Returns how many points are missing, or `None` if there is no such file.
fn lost_in_revival(rank: usize, damage: fn(&MemoryDisk, &str, u64)) -> Option<usize> {
    let mut cluster = Cluster::of(&SERVERS);
    let collection = cluster.create();
    let mut expected = BTreeMap::new();
    // The second round's checkpoint has rows that the first deleted. The third stays in the log.
    for (round, ids) in [0..5000, 5000..10_000, 10_000..10_100].into_iter().enumerate() {
        expected.extend(ids.clone().map(|id| (PointKey::integer(id), id as f32)));
        operate(&mut cluster, collection, Operation::Write(ids.clone().map(upsert).collect()));
        cluster.run_for(5);
        let change = |id: u64| {
            let (deleted, overwritten) = (id.into(), (id + 10).into());
            expected.remove(&deleted);
            expected.insert(overwritten, -1.0);
            let vector = vec![-1.0; settings().schema.dim];
            [Write::Delete { id: deleted }, Write::upsert(overwritten, vector)]
        };
        let changes = (round as u64..ids.end).step_by(100).flat_map(change).collect();
        operate(&mut cluster, collection, Operation::Write(changes));
    }
    cluster.run_for(2);
    let mut names = blobs(&cluster, "a");
    let [survivor, ..] = SERVERS.map(|server| cluster.kill(server));
    let files = survivor.files();
    names.sort_by_key(|name| std::cmp::Reverse(files[name].len()));
    let name = names.get(rank)?;
    damage(&survivor, name, 4 * files[name].len() as u64);
    let damaged = survivor.files().remove(name).unwrap();
    for (at, disk) in SERVERS.into_iter().zip([survivor.clone(), Arc::default(), Arc::default()]) {
        let join = SERVERS.map(Into::into).into();
        cluster.start_waiving(at, Config { join, ..config(at) }, disk, reviving());
    }
    cluster.run_for(60);
    SERVERS.iter().for_each(|server| cluster.until_ready(server));

    let get = Operation::Get((0..10_100).map(PointKey::integer).collect());
    let got = operate(&mut cluster, collection, get);
    let WritePathReply::Found(found) = got else { panic!("{got:?}") };
    found.iter().for_each(|point| assert_eq!(expected.remove(&point.id), Some(point.vector[0])));
    let metadata = cluster.metadata("a");
    match metadata.partitions.keys().any(|&id| metadata.losses(id) > 0) {
        true => assert!(survivor.files()[&format!("kept-1-{name}")] == damaged),
        false => assert!(expected.is_empty() && cluster.warnings("a").is_empty()),
    }
    Some(expected.len())
}

/// A replica with a file of the wrong size cannot be loaded.
fn resize(disk: &MemoryDisk, name: &str, bytes: usize) {
    let (old, mut new) = (&disk.files()[name], trellis_store::Pages::zeroed(bytes));
    new.iter_mut().zip(old.iter()).for_each(|(new, old)| *new = *old);
    let (draft, file) = disk.create_temporary().unwrap();
    file.write_at(&new, 0).unwrap();
    disk.rename(&draft, name).unwrap();
}

#[test]
fn a_flipped_bit_in_the_last_replica_costs_nothing() {
    assert_eq!(lost_in_revival(0, MemoryDisk::flip_bit), Some(0));
}

#[test]
fn a_segment_that_is_cut_short_keeps_the_records_before_the_cut() {
    let cut = |disk: &MemoryDisk, name: &str, bit: u64| resize(disk, name, bit as usize / 8);
    let lost = (1..).map_while(|rank| lost_in_revival(rank, cut)).find(|&points| points > 0);
    assert!(matches!(lost, Some(1..=5000)), "{lost:?}");
}

#[test]
fn a_bad_block_in_any_file_of_an_unloadable_survivor_costs_only_its_own_records() {
    let damage = |disk: &MemoryDisk, name: &str, bit: u64| {
        disk.spoil(name, bit);
        resize(disk, name, disk.files()[name].len() + PAGE_BYTES);
    };
    let lost = Vec::from_iter((0..).map_while(|rank| lost_in_revival(rank, damage)));
    let in_block = trellis_store::SegmentWriter::rows_per_block(&settings().schema, false);
    assert!(lost.len() >= 4 && lost.iter().all(|&points| points <= in_block), "{lost:?}");
    let segments = lost.iter().filter(|&&points| points > 0).count();
    assert!((1..=2).contains(&segments), "{lost:?}");
}
