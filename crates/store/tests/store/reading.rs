//! Both kinds of reader, and the cache that they fill, on a real disk.

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tempfile::TempDir;
use trellis_graph::Graph;
use trellis_store::{
    Blobs, BlockCache, Error, Located, Manifest, OwnedRecord, PAGE_BYTES, Pages, Reader, RealDisk,
    RecordHandle, Records, Result, SegmentWriter, VectorIndex,
};
use trellis_types::{Datatype, Metric, Moment, PartitionId, Schema};

const ROWS: usize = 1000;
const BLOCK_ROWS: usize = 10;
const DEPTH: usize = 8;
/// The least that a cache can take, and how many blocks of one page that is.
const SMALL_CACHE_BYTES: usize = 2 << 20;
const SMALL_CACHE_BLOCKS: usize = SMALL_CACHE_BYTES / PAGE_BYTES;

fn vector(dim: usize, id: u64) -> Vec<u8> {
    (0..4 * dim as u64).map(|at| ((id + at) % 251) as u8).collect()
}

/// A segment in which each record's id is its row.
fn segment_of(dim: usize, rows: usize) -> (TempDir, Vec<RecordHandle>) {
    let (directory, _, handles) = records_of(dim, rows);
    (directory, handles)
}

fn records_of(dim: usize, rows: usize) -> (TempDir, Records, Vec<RecordHandle>) {
    let schema = Schema { dim, metric: Metric::L2, datatype: Datatype::F32 };
    let directory = tempfile::tempdir().unwrap();
    let blobs = Blobs::new(Arc::new(RealDisk::open(directory.path()).unwrap()), PartitionId(1));
    let mut writer = SegmentWriter::new(&blobs, &schema).unwrap();
    let places: Vec<_> =
        (0..rows as u64).map(|id| writer.push(id.into(), 0, &vector(dim, id)).unwrap()).collect();
    let manifest = Manifest::first(&blobs, &Graph::new(dim, 8), writer.finish().unwrap()).unwrap();
    let records = VectorIndex::load(&blobs, schema, &manifest).unwrap().records;
    let handle = |place| match records.locate(place) {
        Some(Located::Disk(handle)) => handle,
        _ => panic!("place {place} is not on disk"),
    };
    let handles = places.into_iter().map(handle).collect();
    (directory, records, handles)
}

fn segment() -> (TempDir, Vec<RecordHandle>) {
    segment_of(96, ROWS)
}

fn cache_of(bytes: usize) -> Arc<BlockCache> {
    let cache = BlockCache::new(bytes);
    cache.set_budget(bytes);
    Arc::new(cache)
}

fn cached_id(cache: &BlockCache, handle: &RecordHandle) -> Option<u64> {
    cache.get(handle, &mut Vec::new()).map(|record| record.id.to_integer())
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
    rows.into_iter().for_each(|row| reader.request(handles[row].clone(), Moment::ZERO, row));
    reader.submit();
    let mut ids = BTreeMap::new();
    while reader.pending() > 0 {
        let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
        let ready = poll(&mut [PollFd::new(reader, PollFlags::IN)], Some(&patience));
        assert_ne!(ready, Ok(0), "the descriptor never became readable");
        reader.complete(|row, record| {
            assert!(ids.insert(row, record.map(|r| r.id.to_integer())).is_none())
        });
    }
    ids
}

#[test]
fn whoever_has_waited_longest_is_read_for_first() {
    let (_directory, handles) = segment();
    let mut reader = Reader::new(cache_of(0), 1).unwrap();
    for since in [3, 1, 4, 2] {
        reader.request(
            handles[since * BLOCK_ROWS].clone(),
            Moment::from_nanos(since as u64),
            since,
        );
    }
    reader.submit();
    let mut order = Vec::new();
    while reader.pending() > 0 {
        let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
        assert_ne!(poll(&mut [PollFd::new(&reader, PollFlags::IN)], Some(&patience)), Ok(0));
        reader.complete(|since, _| order.push(since));
    }
    assert_eq!(order, [1, 2, 3, 4]);
}

#[test]
fn more_reads_are_started_ahead_of_long_work() {
    let (_directory, handles) = segment();
    for mut reader in readers(&cache_of(0)) {
        let rows = (0..5 * DEPTH).map(|block| block * BLOCK_ROWS);
        rows.for_each(|row| reader.request(handles[row].clone(), Moment::ZERO, row));
        reader.submit_ahead();
        assert_eq!(reader.reads(), 4 * DEPTH as u64);
        assert!(read(&mut reader, &handles, []).into_iter().all(|(row, id)| id == Ok(row as u64)));
    }
}

#[test]
fn a_block_that_two_want_is_read_as_soon_as_the_more_urgent_wants_it() {
    let (_directory, handles) = segment();
    let mut reader = Reader::new(cache_of(0), 1).unwrap();
    for (block, since) in [(1, 9), (2, 5), (1, 3)] {
        reader.request(handles[block * BLOCK_ROWS].clone(), Moment::from_nanos(since), since);
    }
    reader.submit();
    let mut order = Vec::new();
    while reader.pending() > 0 {
        let patience = Timespec { tv_sec: 60, tv_nsec: 0 };
        assert_ne!(poll(&mut [PollFd::new(&reader, PollFlags::IN)], Some(&patience)), Ok(0));
        reader.complete(|since, _| order.push(since));
    }
    assert_eq!(order, [9, 3, 5]);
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

/// Sanitizers cannot see the kernel's writes. So this test allocates zeroed buffers in the memory
/// that the reader has just freed, and checks that they stay zero.
#[test]
fn a_reader_that_is_dropped_with_reads_in_flight_leaves_the_kernel_no_freed_buffer_to_fill() {
    let (_directory, handles) = segment();
    let (cache, rows) = (cache_of(0), (0..ROWS).step_by(BLOCK_ROWS));
    let mut later_reader = Reader::new(cache.clone(), DEPTH).unwrap();
    for _ in 0..20 {
        let mut reader = Reader::new(cache.clone(), 64).unwrap();
        rows.clone().for_each(|row| reader.request(handles[row].clone(), Moment::ZERO, row));
        reader.submit();
        drop(reader);
        let successors = vec![Pages::zeroed(PAGE_BYTES); 128];
        // By the end of these reads, any that were left behind have ended too.
        read(&mut later_reader, &handles, rows.clone());
        assert!(successors.iter().all(|pages| **pages == [0; PAGE_BYTES]));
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

    let cache = cache_of(SMALL_CACHE_BYTES);
    for mut reader in readers(&cache) {
        let ids = read(&mut reader, &handles, [0, BLOCK_ROWS, ROWS - 1]);
        assert_eq!(ids[&BLOCK_ROWS], Ok(BLOCK_ROWS as u64));
        cache.tend();
        while cache.preload() {}
        for row in [0, ROWS - 1] {
            assert!(matches!(ids[&row], Err(Error::BadBlob { blob: named, .. }) if named == blob));
            assert_eq!(cached_id(&cache, &handles[row]), None);
        }
    }
    assert_eq!(cached_id(&cache, &handles[BLOCK_ROWS]), Some(BLOCK_ROWS as u64));
}

/// Asks for one record of each block as a search would, and returns how many had to be read.
fn misses(cache: &Arc<BlockCache>, handles: &[RecordHandle], blocks: Range<usize>) -> usize {
    let rows = blocks.map(|block| block * BLOCK_ROWS);
    let missed: Vec<_> = rows.filter(|&row| cached_id(cache, &handles[row]).is_none()).collect();
    let count = read(&mut Reader::new(cache.clone(), 64).unwrap(), handles, missed).len();
    cache.tend();
    count
}

#[test]
fn hot_blocks_outlast_a_scan_and_give_way_when_the_heat_moves() {
    const FULL: usize = SMALL_CACHE_BLOCKS;
    let (_directory, handles) = segment_of(96, 4 * FULL * BLOCK_ROWS);
    let cache = cache_of(SMALL_CACHE_BYTES);
    for _ in 0..20 {
        misses(&cache, &handles, 0..FULL);
    }
    assert_eq!(misses(&cache, &handles, FULL..4 * FULL), 3 * FULL);
    assert_eq!(misses(&cache, &handles, 0..FULL), 0);
    assert!((0..20).any(|_| misses(&cache, &handles, FULL..2 * FULL) == 0));
    assert!(!cache.preload(), "too little of the segment fits");
}

#[test]
fn the_cache_takes_memory_only_on_demand_and_obeys_its_budget() {
    const BLOCKS: usize = 3 * SMALL_CACHE_BLOCKS;
    let (_directory, handles) = segment_of(96, BLOCKS * BLOCK_ROWS);
    let cache = cache_of(8 * SMALL_CACHE_BYTES);
    cache.tend();
    assert_eq!(cache.used_bytes(), 0);
    let passes = [(); 3].map(|()| misses(&cache, &handles, 0..BLOCKS));
    assert_eq!((passes, cache.used_bytes()), ([BLOCKS, BLOCKS, 0], 3 * SMALL_CACHE_BYTES));

    cache.set_budget(SMALL_CACHE_BYTES + PAGE_BYTES);
    assert_eq!(misses(&cache, &handles, 0..BLOCKS), BLOCKS - SMALL_CACHE_BLOCKS);
    assert_eq!(cache.used_bytes(), SMALL_CACHE_BYTES);
}

#[test]
fn a_segment_that_fits_is_preloaded_into_the_frames_of_one_that_is_gone() {
    let cache = cache_of(SMALL_CACHE_BYTES);
    // The larger records lie across pages.
    for (dim, rows) in [(96, 4000), (600, 600), (1536, 200), (4096, 80)] {
        let (_directory, handles) = segment_of(dim, rows);
        read(&mut Reader::new(cache.clone(), DEPTH).unwrap(), &handles, [0]);
        cache.tend();
        while cache.preload() {}
        for (id, handle) in (0..).zip(&handles) {
            let cached = cache.get(handle, &mut Vec::new()).map(|record| record.into_owned());
            assert_eq!(
                cached,
                Some(OwnedRecord {
                    id: id.into(),
                    version: 0,
                    revision: 0,
                    vector: vector(dim, id)
                })
            );
        }
    }
}

#[test]
fn expected_records_are_preloaded_only_if_they_fit_in_their_share() {
    let (_directory, records, handles) = records_of(96, SMALL_CACHE_BLOCKS * BLOCK_ROWS);
    let misses_with = |share| {
        let cache = cache_of(2 * SMALL_CACHE_BYTES);
        cache.expect(std::slice::from_ref(&records), share);
        while cache.preload() {}
        handles.iter().filter(|handle| cached_id(&cache, handle).is_none()).count()
    };
    assert_eq!([0.4, 0.6].map(misses_with), [handles.len(), 0]);
}

#[test]
fn records_count_as_warming_only_while_a_preload_that_fits_is_under_way() {
    let (_directory, records, _) = records_of(96, 3 * SMALL_CACHE_BLOCKS * BLOCK_ROWS);
    let warming_with = |budget_bytes| {
        let cache = cache_of(budget_bytes);
        let unasked = cache.is_warming(&records);
        cache.expect(std::slice::from_ref(&records), 2.0);
        let expected = cache.is_warming(&records);
        while cache.preload() {}
        [unasked, expected, cache.is_warming(&records)]
    };
    assert_eq!(warming_with(4 * SMALL_CACHE_BYTES), [false, true, false]);
    assert_eq!(warming_with(2 * SMALL_CACHE_BYTES), [false; 3]);
}

#[test]
fn expected_records_that_were_evicted_are_preloaded_again_for_their_first_search() {
    let (_directory, records, handles) = records_of(96, ROWS);
    let cache = cache_of(SMALL_CACHE_BYTES);
    cache.expect(&[records], 1.0);
    let reloads = || {
        while cache.preload() {}
        // An import borrows all of the cache's memory.
        [0, SMALL_CACHE_BYTES].into_iter().for_each(|bytes| cache.set_budget(bytes));
        misses(&cache, &handles, 0..1);
        while cache.preload() {}
        cached_id(&cache, &handles[ROWS - 1]).is_some()
    };
    assert_eq!([reloads(), reloads()], [true, false]);
}

#[test]
fn a_lookup_never_sees_another_block_while_frames_change_hands() {
    const BLOCKS: usize = 2 * SMALL_CACHE_BLOCKS;
    let (_directory, handles) = segment_of(96, BLOCKS * BLOCK_ROWS);
    let cache = cache_of(SMALL_CACHE_BYTES);
    std::thread::scope(|scope| {
        let churn = scope.spawn(|| {
            for turn in 0..40 {
                cache.set_budget(if turn % 4 == 3 { 0 } else { SMALL_CACHE_BYTES });
                misses(&cache, &handles, turn % 2 * SMALL_CACHE_BLOCKS..BLOCKS);
            }
        });
        let rows = (0..).zip(&handles).step_by(BLOCK_ROWS).cycle();
        let lookups = rows.take_while(|_| !churn.is_finished());
        let hits = lookups.filter_map(|(id, handle)| Some((id, cached_id(&cache, handle)?)));
        hits.for_each(|(id, cached)| assert_eq!(id, cached));
    });
}
