//! Bytes whose checksums hold but that cannot be decoded, as if another build had written them.
//! They are never skipped, and never erased as damage.

use std::sync::Arc;

use trellis_cluster::{METADATA_GROUP, Settings};
use trellis_consensus::{Groups, Recovery};
use trellis_node::{Config, Input, Node, Reply, Request, WriteOutcome};
use trellis_store::{Disk, Log, MemoryDisk, Replay, read_small_file, write_small_file};
use trellis_types::{Moment, PartitionId, ServerId};

use crate::cluster::{Cluster, config, settings, upsert};

const THIRD: ServerId = ServerId(2);

#[test]
fn a_replica_that_cannot_decode_a_committed_entry_stops_serving_until_it_can() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    (6..9)
        .for_each(|id| assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved));
    cluster.run_for(1);
    // The vector of id 7 comes after its length, which is made to point beyond the entry.
    let vector = [7.0f32.to_le_bytes(); 8].concat();
    let [sound, garbled] = [[0x80, 2], [0xff, 0x7f]].map(|length| [&length, &vector[..]].concat());

    let disk = cluster.kill("c");
    replace_in_log(&disk, &sound, &garbled);
    cluster.start("c", config("c"), disk);
    cluster.run_for(5);
    assert!(!serving(&mut cluster).contains(&THIRD));
    assert_warns(&mut cluster, "server 2 has stopped its replica of partition 2: log entry");
    assert_eq!(cluster.write("c", collection, upsert(9)), WriteOutcome::Saved);

    let disk = cluster.kill("c");
    replace_in_log(&disk, &garbled, &sound);
    cluster.start("c", config("c"), disk);
    cluster.until_ready("c");
    cluster.run_for(1);
    assert_eq!(cluster.warnings("a"), [""; 0]);
    cluster.kill("a");
    cluster.run_for(2);
    assert_eq!(cluster.stored("c", collection), [6, 7, 8, 9]);
}

#[test]
fn a_committed_entry_that_does_not_fit_halts_its_replica_and_no_other() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let collection = cluster.create();
    let other = Request::Create(Settings { name: "other".into(), ..settings() });
    let Reply::Changed { collection: Some(other), .. } = cluster.ask("a", other) else { panic!() };
    (6..9)
        .for_each(|id| assert_eq!(cluster.write("a", collection, upsert(id)), WriteOutcome::Saved));
    cluster.run_for(1);
    // The vector of id 7 comes after its cell and its length. There is no cell 5.
    let vector = [7.0f32.to_le_bytes(); 8].concat();
    let [sound, misfit] = [0, 5].map(|cell| [&[cell, 0x80, 2], &vector[..]].concat());

    let disk = cluster.kill("c");
    replace_in_log(&disk, &sound, &misfit);
    cluster.start("c", config("c"), disk);
    cluster.run_for(5);
    assert!(!serving(&mut cluster).contains(&THIRD));
    assert_warns(&mut cluster, "server 2 has stopped its replica of partition 2: log entry");
    assert_warns(&mut cluster, "does not fit the replica's state");
    assert_eq!(cluster.stored("c", collection), [6, 7, 8]);
    cluster.kill("b");
    cluster.run_for(3);
    assert_eq!(cluster.write("c", other, upsert(9)), WriteOutcome::Saved);
}

#[test]
fn a_metadata_voter_that_cannot_decode_a_change_to_the_metadata_stops_voting_on_it() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let named = |name: &str| Request::Create(Settings { name: name.into(), ..settings() });
    for name in ["first", "second", "third"] {
        assert!(matches!(cluster.ask("a", named(name)), Reply::Changed { .. }));
    }
    cluster.run_for(1);
    let disk = cluster.kill("c");
    replace_in_log(&disk, b"\x05first", b"\x7ffirst");
    cluster.start("c", config("c"), disk);
    cluster.run_for(5);
    assert_warns(&mut cluster, "server 2 has stopped its replica of the metadata: log entry");
    // Otherwise a rolling restart would go on to the next metadata voter.
    assert!(!cluster.hosts["c"].api_view.as_ref().unwrap().ready);

    cluster.kill("b");
    assert!(matches!(cluster.ask("a", named("fourth")), Reply::Failed(_)));
}

#[test]
fn a_checkpoint_that_cannot_be_decoded_is_kept_and_not_replaced() {
    for (group, name) in [(PartitionId(2), "partition 2"), (METADATA_GROUP, "the metadata")] {
        let mut cluster = Cluster::of(&["a", "b"]);
        // With so short a log, c takes checkpoints that its peers do not have.
        cluster.start("c", Config { log_bytes: 16 << 10, ..config("c") }, Arc::default());
        cluster.until_ready("c");
        let collection = cluster.create();
        (0..100).for_each(|id| _ = cluster.write("a", collection, upsert(id)));
        cluster.run_for(5);

        let disk = cluster.kill("c");
        let manifest = manifest_in_log(&disk, group);
        replace_in_log(&disk, &manifest, &[&[0x7f], &manifest[1..]].concat());
        let blobs_before = blobs(&disk);
        cluster.start("c", config("c"), disk);
        cluster.run_for(20);
        assert_warns(&mut cluster, &format!("server 2 has stopped its replica of {name}"));
        let disk = cluster.kill("c");
        assert_eq!(manifest_in_log(&disk, group)[1..], manifest[1..]);
        assert_eq!(blobs(&disk), blobs_before);
    }
}

#[test]
fn a_server_whose_enrolment_has_bytes_that_it_does_not_know_refuses_to_start() {
    let changes: [fn(&mut Vec<u8>); 2] = [|bytes| bytes.truncate(9), |bytes| bytes.push(0)];
    for change in changes {
        let mut cluster = Cluster::of(&["a", "b", "c"]);
        let disk: Arc<dyn Disk> = cluster.kill("c");
        for name in ["enrolment-a", "enrolment-b"] {
            let mut bytes = read_small_file(&disk, name).unwrap().unwrap();
            change(&mut bytes);
            write_small_file(&disk, name, &bytes).unwrap();
        }
        let error = Node::open(config("c"), disk, 0, Moment::ZERO).err().expect("a refusal");
        assert!(error.to_string().contains("cannot be decoded"), "{error}");
    }
}

#[test]
fn a_message_that_cannot_be_decoded_is_reported_for_a_while() {
    let mut cluster = Cluster::of(&["a", "b"]);
    cluster.sent.clear();
    cluster.run_for(1);
    for message in cluster.sent.clone() {
        cluster.give("b", Input::Message([&message[..], &[0x7f; 4]].concat().into()));
    }
    assert_warns(&mut cluster, "server 1 could not read a message from server 0");
    cluster.run_for(59);
    cluster.run_for(2);
    assert!(!cluster.warnings("a").concat().contains("could not read"));
}

#[track_caller]
fn assert_warns(cluster: &mut Cluster, expected: &str) {
    let warnings = cluster.warnings("a");
    assert!(warnings.iter().any(|warning| warning.contains(expected)), "{warnings:#?}");
}

fn serving(cluster: &mut Cluster) -> Vec<ServerId> {
    let Reply::Status(status) = cluster.ask("a", Request::Status) else { panic!("no status") };
    status.partitions[0].serving.clone()
}

fn blobs(disk: &MemoryDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with("blob-")).collect()
}

fn open_log(disk: &Arc<MemoryDisk>) -> (Log, Replay) {
    Log::open(disk.clone(), config("").log_file_bytes).unwrap()
}

fn manifest_in_log(disk: &Arc<MemoryDisk>, group: PartitionId) -> Vec<u8> {
    let mut recovery = Recovery::default();
    open_log(disk).1.records.iter().for_each(|record| _ = recovery.replay(record).unwrap());
    let config = trellis_consensus::Config::new(THIRD, 0);
    let groups = Groups::new(config, recovery, Moment::ZERO).unwrap();
    groups.checkpoints().find(|&(of, _)| of == group).unwrap().1.manifest.to_vec()
}

/// Writes the log again, with sound checksums and with `new` wherever it had `old`.
pub fn replace_in_log(disk: &Arc<MemoryDisk>, old: &[u8], new: &[u8]) {
    let Replay { first_position, records } = open_log(disk).1;
    let mut edited = Vec::from_iter(records.iter().map(|record| record.to_vec()));
    for record in &mut edited {
        while let Some(at) = record.windows(old.len()).position(|window| window == old) {
            record[at..][..old.len()].copy_from_slice(new);
        }
    }
    assert_ne!(edited, records, "the log does not hold those bytes");
    Log::erase(&**disk).unwrap();
    let (mut log, _) = open_log(disk);
    log.append(&vec![b""; first_position as usize]).unwrap();
    log.release_before(first_position);
    log.append(&edited).unwrap();
}
