//! Promise 18: a deleted point leaves the files.

use std::sync::Arc;
use std::time::Duration;

use trellis_graph::SlotState;
use trellis_node::{Config, EraseWithin, Write, WriteOutcome};

use crate::cluster::{Cluster, config};

const SERVERS: [&str; 3] = ["a", "b", "c"];
const WITHIN_S: u64 = 30;

fn erasing(address: &str) -> Config {
    Config { erase_within: EraseWithin(Duration::from_secs(WITHIN_S)), ..config(address) }
}

fn vector(id: u64) -> Vec<f32> {
    (0..64).map(|axis| ((id * 64 + axis) as f32).powi(2).sin()).collect()
}

fn bytes(id: u64) -> Vec<u8> {
    vector(id).into_iter().flat_map(f32::to_le_bytes).collect()
}

/// Whether any file has either half, since the end of a block may cut one.
fn is_stored(cluster: &Cluster, bytes: &[u8]) -> bool {
    let has_part = |file: Vec<u8>| {
        bytes
            .chunks_exact(bytes.len() / 2)
            .any(|half| file.windows(half.len()).any(|at| at == half))
    };
    cluster.hosts.values().flat_map(|host| host.disk.files().into_values()).any(has_part)
}

fn codes_of_tombstones(cluster: &Cluster) -> Vec<Vec<u8>> {
    let collection = cluster.hosts["a"].view.collections.values().next().unwrap();
    let graph = &collection.local.values().next().unwrap().read().graph;
    let slots = graph.addresses(SlotState::Tombstone).filter_map(|address| graph.find(address));
    slots.map(|(slab, index)| slab.code(index).to_vec()).collect()
}

#[test]
fn deleted_and_overwritten_vectors_leave_every_file_in_time_and_the_others_survive_a_restart() {
    let mut cluster = Cluster::default();
    for address in SERVERS {
        cluster.start(address, erasing(address), Arc::default());
        cluster.until_ready(address);
    }
    let collection = cluster.create();
    let save = |cluster: &mut Cluster, write| {
        assert_eq!(cluster.write("a", collection, write), WriteOutcome::Saved)
    };
    (0..40).rev().for_each(|id: u64| save(&mut cluster, Write::upsert(id.into(), vector(id))));
    // The first is only in the log when it is deleted, and the others are in segments.
    for (deleted, overwritten, pause_s) in [(1u64, 2u64, 0), (3, 4, 3), (5, 6, 4)] {
        cluster.run_for(pause_s);
        assert!(is_stored(&cluster, &bytes(deleted)) && is_stored(&cluster, &bytes(overwritten)));
        save(&mut cluster, Write::Delete { id: deleted.into() });
        let mut gone = codes_of_tombstones(&cluster);
        assert!(gone.len() == 1 && (deleted == 1 || is_stored(&cluster, &gone[0])));
        save(&mut cluster, Write::upsert(overwritten.into(), vector(100 + overwritten)));
        gone.extend([deleted, overwritten].map(bytes));
        cluster.run_for(WITHIN_S);
        assert_eq!(gone.iter().position(|bytes| is_stored(&cluster, bytes)), None, "{deleted}");
    }
    for (address, disk) in SERVERS.map(|address| (address, cluster.kill(address))) {
        cluster.start(address, erasing(address), disk);
    }
    cluster.run_for(5);
    assert_eq!(cluster.stored("a", collection), [0, 2, 4, 6, 7, 8, 9]);
}
