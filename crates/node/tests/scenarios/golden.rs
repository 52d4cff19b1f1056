//! Checks that a whole data directory, recorded by an earlier build, can still be served.

use std::sync::Arc;

use trellis_golden::{Samples, recorded};
use trellis_node::{Config, Write, WriteOutcome};
use trellis_store::{MemoryDisk, PAGE_BYTES};

use crate::cluster::{Cluster, alone, config, upsert};

/// Some of the writes are in a checkpoint, and the last only in the log.
fn record() -> Samples {
    let mut cluster = Cluster::default();
    let small = Config { log_bytes: 16 << 10, log_file_bytes: 4 * PAGE_BYTES, ..config("a") };
    cluster.start("a", small, Arc::default());
    cluster.until_ready("a");
    let collection = cluster.create();
    for write in (0..9).map(upsert).chain([Write::Delete { id: 3.into() }]) {
        assert_eq!(cluster.write("a", collection, write), WriteOutcome::Saved);
    }
    cluster.run_for(3);
    for write in [upsert(9), Write::Delete { id: 5.into() }] {
        assert_eq!(cluster.write("a", collection, write), WriteOutcome::Saved);
    }
    let files = cluster.kill("a").files();
    assert!(files.keys().any(|name| name.starts_with("blob-")));
    files
}

#[test]
fn golden_data_directory_still_serves_what_was_saved_in_it() {
    let trusting = Config { trust_old_log: true, ..alone("a") };
    assert_serves(&recorded("data-directory", record), trusting);
}

#[test]
fn golden_data_directory_of_format_7_still_serves_what_was_saved_in_it() {
    assert_serves(&recorded("data-directory-in-format-7", record), alone("a"));
}

#[test]
fn golden_data_directory_of_format_9_still_serves_what_was_saved_in_it() {
    assert_serves(&recorded("data-directory-in-format-9", record), alone("a"));
}

fn assert_serves(files: &Samples, config: Config) {
    let mut cluster = Cluster { counter: 100, ..Cluster::default() };
    cluster.start("a", config, Arc::new(MemoryDisk::with_files(files)));
    cluster.until_ready("a");
    let (collection, _) = cluster.metadata("a").collection_named("c").unwrap();
    assert_eq!(cluster.stored("a", collection), [0, 1, 2, 4, 6, 7, 8, 9]);
    assert_eq!(cluster.write("a", collection, upsert(3)), WriteOutcome::Saved);
}
