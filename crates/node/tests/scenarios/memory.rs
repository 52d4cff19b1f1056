//! Servers keep within their memory, and deleting makes room.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use trellis_node::{
    Config, Growth, Operation, Reply, Request, Write, WriteOutcome, WritePathReply,
};
use trellis_types::CollectionId;

use crate::cluster::{Cluster, config, settings};

const MIB: u64 = 1 << 20;

fn sized(address: &str, memory_bytes: u64) -> Config {
    let mut config = Config { growth: None, log_bytes: 1 << 18, ..config(address) };
    config.server.memory_bytes = memory_bytes;
    config.rebuild_after = Duration::from_secs(3);
    config
}

fn start(cluster: &mut Cluster, address: &str, config: Config) {
    cluster.start(address, config, Arc::default());
    cluster.until_ready(address);
}

/// Returns how many of the writes were saved.
fn write(cluster: &mut Cluster, to: CollectionId, writes: impl Iterator<Item = Write>) -> usize {
    let request = Request::Operate(to, Operation::Write(writes.collect()), Duration::from_secs(5));
    let Reply::Operated(WritePathReply::Written(written)) = cluster.ask("a", request) else {
        panic!("the write failed")
    };
    written.iter().filter(|one| one.outcome == WriteOutcome::Saved).count()
}

fn insert(cluster: &mut Cluster, to: CollectionId, ids: Range<u64>) -> usize {
    let upsert = |id| {
        let vector = trellis_golden::floats(id as u32).take(settings().schema.dim).collect();
        Write::Upsert { id, vector }
    };
    write(cluster, to, ids.map(upsert))
}

/// Inserts until that is refused, and returns how many ids were tried.
fn fill(cluster: &mut Cluster, collection: CollectionId) -> u64 {
    let mut next = 0;
    while insert(cluster, collection, next..next + 200) == 200 {
        next += 200;
        cluster.step();
    }
    next + 200
}

#[test]
fn deleting_makes_room_on_a_server_whose_memory_is_full() {
    let mut cluster = Cluster::default();
    start(&mut cluster, "a", sized("a", MIB));
    let collection = cluster.create();
    let tried = fill(&mut cluster, collection);
    cluster.run_for(5);
    assert_eq!(insert(&mut cluster, collection, tried..tried + 1), 0);
    write(
        &mut cluster,
        collection,
        (0..tried).filter(|id| id % 20 != 0).map(|id| Write::Delete { id }),
    );
    cluster.run_for(10);
    assert_eq!(insert(&mut cluster, collection, tried..tried + 200), 200);
}

#[test]
fn a_change_of_cells_ends_even_though_memory_is_full() {
    let mut cluster = Cluster::default();
    start(&mut cluster, "a", sized("a", 1 << 30));
    let collection = cluster.create();
    assert_eq!(insert(&mut cluster, collection, 0..2000), 2000);
    let disk = cluster.kill("a");
    let growth = Some(Growth { min_writes: 1000, ..Growth::default() });
    cluster.start("a", Config { growth, ..sized("a", 100_000) }, disk);
    cluster.until_ready("a");
    cluster.until("the cells have changed", |cluster| {
        let layout = cluster.metadata("a").collections[&collection].layout.as_ref().unwrap();
        layout.version.generation > 0 && layout.version.is_stable()
    });
}
