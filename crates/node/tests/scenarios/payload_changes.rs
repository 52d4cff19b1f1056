//! A small change of a large payload costs what writing all of it does.

use std::sync::Arc;
use std::time::Duration;

use trellis_node::{Config, Operation, Reply, Request, Write, WriteOutcome, WritePathReply};
use trellis_types::CollectionId;
use trellis_types::payload::Payload;

use crate::cluster::{Cluster, config};

const MIB: u64 = 1 << 20;
const POINTS: u64 = 400;

fn saved(cluster: &mut Cluster, to: CollectionId, write: impl Fn(u64) -> Write) -> u64 {
    let writes = Operation::Write((0..POINTS).map(write).collect());
    let request = Request::Operate(to, writes, Duration::from_secs(5));
    let Reply::Operated(WritePathReply::Written(written)) = cluster.ask("a", request) else {
        panic!("the write failed")
    };
    written.iter().filter(|one| one.outcome == WriteOutcome::Saved).count() as u64
}

#[test]
fn small_changes_of_large_payloads_leave_the_room_to_checkpoint_them() {
    let mut cluster = Cluster::default();
    let small =
        Config { growth: None, log_bytes: 4 * MIB, reserved_disk_bytes: 8 * MIB, ..config("a") };
    cluster.start("a", small, Arc::default());
    cluster.until_ready("a");
    let collection = cluster.create();
    let json = &format!(r#"{{"text":"{}"}}"#, "x".repeat(60_000));
    let upsert = |id| {
        let mut write = crate::cluster::upsert(id);
        let Write::Upsert { payload, .. } = &mut write else { unreachable!() };
        *payload = Payload { id_text: "", json }.encode().into();
        write
    };
    let change = |id: u64| Write::SetPayload { id: id.into(), change: r#"{"n":1}"#.into() };
    assert_eq!(saved(&mut cluster, collection, upsert), POINTS);
    assert_eq!(saved(&mut cluster, collection, change), POINTS);
    cluster.run_for(5);

    let disk = cluster.hosts["a"].disk.clone();
    let capacity = disk.used_bytes() + 24 * MIB;
    disk.set_capacity(capacity);
    cluster.hung_background = Some("a");
    let changed = saved(&mut cluster, collection, change);
    let free_bytes = capacity - disk.used_bytes();
    assert!(
        changed > 0 && free_bytes > changed * json.len() as u64,
        "{changed} changes left {free_bytes} bytes"
    );
    cluster.resume_disks();
    cluster.run_for(5);
    assert_eq!(saved(&mut cluster, collection, |id| Write::Delete { id: id.into() }), POINTS);
}
