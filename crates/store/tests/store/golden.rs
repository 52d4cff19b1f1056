//! The names and the bytes of the store's files, and the hash that assigns ids to partitions.

use std::sync::Arc;

use trellis_golden::pin;
use trellis_store::{
    Blobs, Disk, Log, MemoryDisk, PAGE_BYTES, SegmentWriter, directory_share, read_small_file,
    write_small_file,
};
use trellis_types::{Datatype, Metric, PartitionId, Schema};

/// Pins all the files that `write` leaves on an empty disk, and returns the disk.
fn pin_files(name: &str, write: impl FnOnce(&Arc<dyn Disk>)) -> Arc<dyn Disk> {
    let memory = MemoryDisk::new();
    let disk: Arc<dyn Disk> = Arc::new(memory.clone());
    write(&disk);
    pin(name, memory.files());
    disk
}

#[test]
fn golden_small_file_is_unchanged() {
    let disk = pin_files("small-file", |disk| write_small_file(disk, "name", b"contents").unwrap());
    assert_eq!(read_small_file(&disk, "name").unwrap().unwrap(), b"contents");
}

#[test]
fn golden_log_file_is_unchanged() {
    let open = |disk: &Arc<dyn Disk>| Log::open(disk.clone(), 4 * PAGE_BYTES).unwrap();
    let disk = pin_files("log-file", |disk| {
        let (mut log, _) = open(disk);
        log.append(&["one", "two"]).unwrap();
        log.release_before(1);
        log.append(&["three"]).unwrap();
    });
    assert_eq!(open(&disk).1.records, ["two", "three"]);
}

#[test]
fn golden_blob_file_is_unchanged() {
    pin_files("blob-file", |disk| {
        let contents = [&b"first block"[..], &[0; PAGE_BYTES], b"second block"].concat();
        let blobs = Blobs::new(disk.clone(), PartitionId(7));
        assert_eq!(blobs.read(&blobs.write(&contents).unwrap()).unwrap(), contents);
    });
}

#[test]
fn golden_segment_files_are_unchanged() {
    pin_files("segment-files", |disk| {
        // Many records to a block, two to a block, and blocks of several pages.
        for (owner, dim) in [(1, 3), (2, 400), (3, 1100)] {
            let schema = Schema { dim, metric: Metric::L2, datatype: Datatype::F32 };
            let blobs = Blobs::new(disk.clone(), PartitionId(owner));
            let mut segment = SegmentWriter::new(&blobs, &schema).unwrap();
            let mut vector = vec![0; schema.vector_bytes()];
            for row in 1..=3 {
                vector[0] = row as u8;
                segment.push((10 * row).into(), 100 * row, &vector).unwrap();
            }
            segment.finish().unwrap();
        }
    });
}

#[test]
fn golden_hash_of_ids_is_unchanged() {
    let ids = || (0..40).chain([1 << 32, u64::MAX]);
    let shares_of = |count| {
        ids().flat_map(|id| (directory_share(id.into(), count) as u16).to_le_bytes()).collect()
    };
    pin("id-hash", [2, 12, 1000].map(|count| (count, shares_of(count))));
}
