//! A partition's log and its checkpoint, as one build recorded them.
//!
//! In a cluster of mixed builds, replicas of one partition run different code. So what a command
//! does is part of the format, and every build must reach the same state from the same log.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use trellis_golden::{Samples, pin, recorded};
use trellis_graph::SlotState;
use trellis_replica::{
    Edit, Guard, Partitions, Precondition, Stored, Versioned, Write, WriteLayout,
};
use trellis_store::{Blobs, Manifest, MemoryDisk};
use trellis_types::format::FormatVersion;
use trellis_types::payload::Payload;
use trellis_types::stamps::{Draft, Form};
use trellis_types::{Moment, PartitionId, ServerId, format};

use crate::cluster::Cluster;
use crate::hot_ids::{begin_upserts, vector_in};
use crate::{deletes, insert, save};

const PARTITION: PartitionId = PartitionId(1);
const SERVER: ServerId = ServerId(0);

/// Every kind of write, with all the linking and reclaiming that follow.
fn record() -> Samples {
    samples_of(written_to())
}

/// The same, followed by the writes that formats 8 and 9 added.
fn record_with_versions() -> Samples {
    let mut cluster = written_to();
    for server in cluster.servers.values_mut() {
        server.partitions.set_format(FormatVersion::EVIDENCE);
    }
    let payload = Bytes::from(Payload { id_text: "", json: r#"{"stock":3}"# }.encode());
    let edits = [
        Edit::Replace(r#"{"seller":{"id":1}}"#.into()),
        Edit::Patch(r#"[{"seller.banned":true}]"#.into()),
    ];
    for edit in edits {
        let only_if = Precondition::Exists;
        let write =
            |id: u64| Write::Edit { id: id.into(), edit: edit.clone(), only_if: only_if.clone() };
        save(&mut cluster, (20..35).map(write).collect());
    }
    for guard in [Guard::Holds(Precondition::Absent), Guard::Version(5), Guard::MergeVersion(6)] {
        let write = |id: u64| Write::Guarded {
            id: id.into(),
            vector: cluster.vector(),
            payload: payload.clone(),
            guard: guard.clone().into(),
        };
        let writes = (100..130).map(write).collect();
        save(&mut cluster, writes);
    }
    let versioned = [
        (100..130, Versioned::Change(r#"[7,{"stock":2}]"#.into())),
        (115..145, Versioned::Delete(8)),
        (145..160, Versioned::Deleted(9)),
    ];
    for (ids, write) in versioned {
        let write = |id: u64| Write::Versioned { id: id.into(), write: write.clone() };
        save(&mut cluster, ids.map(write).collect());
    }
    // Graves age once a minute.
    cluster.run_for(Duration::from_secs(61));
    cluster.check();
    samples_of(cluster)
}

/// The first, followed by the writes that format 10 added.
fn record_with_remains() -> Samples {
    let mut cluster = written_to();
    for server in cluster.servers.values_mut() {
        server.partitions.set_format(FormatVersion::WHOLE_WRITES);
    }
    let versioned = [
        (40..60, Versioned::Change(r#"[7,{"stock.n":2}]"#.into())),
        (45..70, Versioned::Delete(5)),
        (55..65, Versioned::Change(r#"[8,{"price":null}]"#.into())),
    ];
    for (ids, write) in versioned {
        let write = |id: u64| Write::Versioned { id: id.into(), write: write.clone() };
        save(&mut cluster, ids.map(write).collect());
    }
    crate::rows::begin_fill(&mut cluster, 1);
    save(&mut cluster, deletes(62..68));
    cluster.check();
    samples_of(cluster)
}

fn written_to() -> Cluster {
    let mut cluster = Cluster::new(1);
    insert(&mut cluster, 0..40);
    cluster.check();
    // The last checkpoint then has a layer of changes on top of this one.
    cluster.servers.get_mut(&SERVER).unwrap().checkpoint(PARTITION);
    insert(&mut cluster, 30..50);
    save(&mut cluster, deletes(0..15));
    cluster.check();
    insert(&mut cluster, 50..60);
    let payload = Payload { id_text: "", json: r#"{"price":1,"tag":"a"}"# }.encode();
    let with_payload = |id: u64| Write::Upsert {
        id: id.into(),
        vector: cluster.vector(),
        payload: payload.clone().into(),
    };
    let writes = (45..60).map(with_payload).collect();
    save(&mut cluster, writes);
    let change = |id: u64| Write::SetPayload { id: id.into(), change: r#"{"price":2}"#.into() };
    save(&mut cluster, (40..55).map(change).collect());
    // Upserts that are coalesced, of an id that the partition lists.
    let id = (60..).find(|&id| cluster.layout.directory_owner(id.into()) == PARTITION).unwrap();
    let vectors = [1, 2, 3].map(|partition| vector_in(&mut cluster, partition));
    begin_upserts(&mut cluster, id, &vectors).into_iter().for_each(|one| drop(cluster.wait(one)));
    cluster.check();
    cluster
}

fn samples_of(mut cluster: Cluster) -> Samples {
    let server = cluster.servers.get_mut(&SERVER).unwrap();
    server.checkpoint(PARTITION);
    let (_, checkpoint) = server.groups.checkpoints().find(|&(id, _)| id == PARTITION).unwrap();
    let manifest = Manifest::decode(&checkpoint.manifest).unwrap();
    server.blobs(PARTITION).retain(manifest.blobs()).unwrap();
    let mut samples = server.disk.files();
    samples.insert("manifest".into(), manifest.encode());
    samples.insert("router".into(), format::encode(&*cluster.layout.router));
    let entries = server.applied.iter().filter(|(id, _)| *id == PARTITION).enumerate();
    samples.extend(entries.map(|(nth, (_, entry))| (format!("entry-{nth:04}"), entry.clone())));
    samples
}

fn start(layout: &Arc<WriteLayout>, blobs: &Blobs, manifest: Option<&Manifest>) -> Partitions {
    let mut partitions = Partitions::new(SERVER, 0, Arc::new(trellis_store::NoGate));
    partitions.add_collection(layout.clone());
    partitions.start(
        layout.collection,
        PARTITION,
        1,
        Stored::load(blobs, layout, manifest, &Default::default()).unwrap(),
    );
    partitions
}

/// All that replicas must agree on.
fn state_of(partitions: &Partitions) -> Samples {
    let index = partitions.index(PARTITION).unwrap().read();
    let mut records = Vec::new();
    for address in
        index.graph.addresses(SlotState::Linked).chain(index.graph.addresses(SlotState::Fresh))
    {
        let handle = index.locate(address).unwrap();
        let record = handle.read().unwrap();
        records.extend(
            [record.id.to_integer().to_le_bytes(), record.version.to_le_bytes()].as_flattened(),
        );
        records.extend(record.vector);
        records.extend(handle.read_whole().unwrap().payload);
    }
    let graph = index.graph.digest().to_le_bytes().to_vec();
    let rest = partitions.state_beside_index(PARTITION).unwrap();
    [("graph".into(), graph), ("records".into(), records), ("rest".into(), rest)].into()
}

#[test]
fn golden_log_and_checkpoint_both_give_the_same_state_as_ever() {
    pin("partition-state-after-history", state_after(recorded("partition-history", record)));
}

#[test]
fn golden_log_and_checkpoint_of_format_7_both_give_the_same_state_as_ever() {
    let kept = recorded("partition-history-in-format-7", record);
    pin("partition-state-after-history-in-format-7", state_after(kept));
}

#[test]
fn golden_log_and_checkpoint_of_format_9_both_give_the_same_state_as_ever() {
    let kept = recorded("partition-history-in-format-9", record_with_versions);
    pin("partition-state-after-history-in-format-9", state_after(kept));
}

#[test]
fn golden_log_and_checkpoint_of_format_10_both_give_the_same_state_as_ever() {
    let kept = recorded("partition-history-with-remains", record_with_remains);
    pin("partition-state-after-history-with-remains", state_after(kept));
}

#[test]
fn golden_hashed_stamps_are_unchanged() {
    let mut draft = Draft::of(&[]).unwrap();
    draft.delete(1);
    draft.merge(40, Payload { id_text: "é", json: r#"{"a":{"b":1}}"# }).unwrap();
    draft.change(br#"[100,{"a.b":null}]"#).unwrap();
    pin("hashed-stamps", [("payload", draft.finish(Form::Hashed).unwrap())]);
}

/// The state that a history's log gives. Its checkpoint must give the same.
fn state_after(kept: Samples) -> Samples {
    let Cluster { mut layout, servers, .. } = Cluster::new(1);
    drop(servers);
    Arc::get_mut(&mut layout).unwrap().router = Arc::new(format::decode(&kept["router"]).unwrap());
    let blobs = Blobs::new(Arc::new(MemoryDisk::with_files(&kept)), PARTITION);

    let mut replayed = start(&layout, &blobs, None);
    let entries = kept.iter().filter(|(label, _)| label.starts_with("entry-"));
    // The first two entries of a group hold no command.
    for (index, (_, entry)) in (3..).zip(entries) {
        replayed.apply(PARTITION, index, entry, Moment::ZERO).unwrap();
    }
    let loaded = start(&layout, &blobs, Some(&Manifest::decode(&kept["manifest"]).unwrap()));
    assert_eq!(state_of(&replayed), state_of(&loaded));
    state_of(&replayed)
}
