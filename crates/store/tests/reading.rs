//! Both kinds of reader, and the cache that they fill, on a real disk.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tempfile::TempDir;
use trellis_graph::Graph;
use trellis_store::{
    Blobs, BlockCache, Error, Index, Located, Manifest, PAGE_BYTES, Reader, RealDisk, RecordHandle,
    Result, SegmentWriter,
};
use trellis_types::{Datatype, Metric, PartitionId, Schema};

const SCHEMA: Schema = Schema { dim: 96, metric: Metric::L2, datatype: Datatype::F32 };
const ROWS: usize = 1000;
const BLOCK_ROWS: usize = 10;
const DEPTH: usize = 8;

/// A segment in which each record's id is its row.
fn segment() -> (TempDir, Vec<RecordHandle>) {
    let directory = tempfile::tempdir().unwrap();
    let blobs = Blobs::new(Arc::new(RealDisk::open(directory.path()).unwrap()), PartitionId(1));
    let mut writer = SegmentWriter::new(&blobs, &SCHEMA).unwrap();
    let places: Vec<_> =
        (0..ROWS as u64).map(|id| writer.push(id, 0, &[1; 384]).unwrap()).collect();
    let manifest = Manifest::first(&blobs, &Graph::new(96, 8), writer.finish().unwrap()).unwrap();
    let records = Index::load(&blobs, SCHEMA, &manifest).unwrap().records;
    let handle = |place| match records.locate(place) {
        Some(Located::Disk(handle)) => handle,
        _ => panic!("place {place} is not on disk"),
    };
    (directory, places.into_iter().map(handle).collect())
}

fn readers(cache: &Arc<BlockCache>) -> [Reader<usize>; 2] {
    [Reader::new, Reader::with_threads].map(|new| new(cache.clone(), DEPTH).unwrap())
}

/// Reads the ids of some rows as an event loop would.
fn read(
    reader: &mut Reader<usize>,
    handles: &[RecordHandle],
    rows: impl IntoIterator<Item = usize>,
) -> BTreeMap<usize, Result<u64>> {
    rows.into_iter().for_each(|row| reader.request(handles[row].clone(), row));
    reader.submit();
    let mut ids = BTreeMap::new();
    while reader.pending() > 0 {
        let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
        let ready = poll(&mut [PollFd::new(reader, PollFlags::IN)], Some(&patience));
        assert_ne!(ready, Ok(0), "the descriptor never became readable");
        reader.complete(|row, record| assert!(ids.insert(row, record.map(|r| r.id)).is_none()));
    }
    ids
}

#[test]
fn every_request_is_answered_once_and_those_for_one_block_share_a_read() {
    let (_directory, handles) = segment();
    for mut reader in readers(&Arc::new(BlockCache::new(0))) {
        let ids = read(&mut reader, &handles, 0..ROWS);
        assert_eq!(ids, (0..ROWS).map(|row| (row, Ok(row as u64))).collect());
        assert_eq!(reader.reads(), (ROWS / BLOCK_ROWS) as u64);
    }
}

#[test]
fn a_bad_block_is_neither_served_nor_cached() {
    let (directory, handles) = segment();
    let blob = *handles[0].blob();
    let file = std::fs::File::options().write(true).open(directory.path().join(blob.file_name()));
    let file = file.unwrap();
    file.write_all_at(b"rot", 100).unwrap();
    file.set_len(50 * PAGE_BYTES as u64).unwrap();

    let cache = Arc::new(BlockCache::new(1 << 20));
    for mut reader in readers(&cache) {
        let ids = read(&mut reader, &handles, [0, BLOCK_ROWS, ROWS - 1]);
        assert_eq!(ids[&BLOCK_ROWS], Ok(BLOCK_ROWS as u64));
        for row in [0, ROWS - 1] {
            assert!(matches!(ids[&row], Err(Error::BadBlob { blob: named, .. }) if named == blob));
            assert_eq!(cache.with(&handles[row], |record| record.id), None);
        }
    }
}

#[test]
fn the_cache_keeps_a_hot_block_through_a_scan_and_obeys_its_budget() {
    let (_directory, handles) = segment();
    let cache = Arc::new(BlockCache::new(10 * PAGE_BYTES));
    let cached_rows =
        || handles.iter().filter(|handle| cache.with(handle, |_| ()).is_some()).count();
    let [mut reader, _] = readers(&cache);
    for row in (0..ROWS).step_by(BLOCK_ROWS) {
        read(&mut reader, &handles, [row]);
        assert_eq!(cache.with(&handles[3], |record| record.id), Some(3));
    }
    assert_eq!(cached_rows(), 9 * BLOCK_ROWS);
    cache.set_budget(3 * PAGE_BYTES);
    assert_eq!(cached_rows(), 2 * BLOCK_ROWS);
}
