//! Every replica of a partition has bad blocks at once.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_node::{Operation, Reply, Request, Write, WriteOutcome, WritePathReply};
use trellis_store::{Disk, PAGE_BYTES};
use trellis_types::{CollectionId, PointKey};

use crate::cluster::{Cluster, config, settings, upsert};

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
