//! Measures log syncs, reads and cache hits on a real disk: `disk_costs <empty directory>`.

use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::time::{ClockId, clock_gettime};
use trellis_graph::Graph;
use trellis_store::{
    Blobs, BlockCache, Disk, Located, Log, Manifest, Reader, RealDisk, RecordHandle, Records,
    SegmentWriter, VectorIndex,
};
use trellis_types::{Datatype, Metric, Moment, PartitionId, Schema};
use xxhash_rust::xxh3::xxh3_64;

const SCHEMA: Schema = Schema { dim: 96, metric: Metric::L2, datatype: Datatype::F32 };
const ROWS: u32 = 1_000_000;
const READS_PER_SEARCH: u64 = 12;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

fn main() -> Result {
    let directory = PathBuf::from(std::env::args().nth(1).ok_or("name a directory")?);
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(&directory)?);
    let blobs = Blobs::new(disk.clone(), PartitionId(1));

    let (mut log, _) = Log::open(disk, Log::FILE_BYTES)?;
    syncs("append, growing file", &mut log)?;
    syncs("append, growing file", &mut log)?;
    syncs("append, reused file", &mut log)?;

    let start = Instant::now();
    let manifest = write_segment(&blobs)?;
    println!("segment of {ROWS} rows written in {:.2?}", start.elapsed());
    let records = VectorIndex::load(&blobs, SCHEMA, &manifest)?.records;

    let cache = Arc::new(BlockCache::new(1 << 30));
    let mut reader = Reader::new(cache.clone(), 64)?;
    searches("12 reads, io_uring", &records, &mut reader)?;
    searches("12 reads, pread", &records, &mut Reader::with_threads(cache.clone(), 64)?)?;

    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                write_segment(&blobs).expect("the disk has room");
            }
        });
        let measured = syncs("append, beside a checkpoint", &mut log)
            .and_then(|()| searches("12 reads, beside a checkpoint", &records, &mut reader));
        done.store(true, Ordering::Relaxed);
        measured
    })?;

    let start = Instant::now();
    cache.set_budget(usize::MAX);
    while cache.preload() {}
    println!("preloaded in {:.2?}", start.elapsed());
    let (mut handles, mut buffer) = (Vec::new(), Vec::new());
    time("12 cache hits", 100_000, |round| {
        handles.extend(random_handles(&records, round));
        cache.prefetch(&handles);
        for handle in handles.drain(..) {
            black_box(cache.get(&handle, &mut buffer).ok_or("a block is not cached")?);
        }
        Ok(())
    })
}

fn write_segment(blobs: &Blobs) -> Result<Manifest> {
    let mut writer = SegmentWriter::new(blobs, &SCHEMA)?;
    for id in 0..ROWS {
        writer.push(u64::from(id).into(), 0, &[id as u8; 384])?;
    }
    Ok(Manifest::first(blobs, &Graph::new(SCHEMA.dim, 2), writer.finish()?)?)
}

/// Fills one file of the log.
fn syncs(label: &str, log: &mut Log) -> Result {
    time(label, 4096, |_| {
        log.release_before(log.next_position());
        Ok(log.append(&[[7; 2000]]).map(drop)?)
    })
}

fn searches(label: &str, records: &Records, reader: &mut Reader<()>) -> Result {
    time(label, 5000, |round| {
        random_handles(records, round).for_each(|handle| reader.request(handle, Moment::ZERO, ()));
        drain(reader)
    })
}

fn drain(reader: &mut Reader<()>) -> Result {
    reader.submit();
    while reader.pending() > 0 {
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(reader, PollFlags::IN)], None))?;
        reader.complete(|(), record| assert!(record.is_ok()));
    }
    Ok(())
}

fn handle(records: &Records, row: u32) -> RecordHandle {
    match records.locate(SegmentWriter::place_of_row(row)) {
        Some(Located::Disk(handle)) => handle,
        _ => panic!("row {row} is not on disk"),
    }
}

fn random_handles(records: &Records, round: u64) -> impl Iterator<Item = RecordHandle> {
    let draws = round * READS_PER_SEARCH..(round + 1) * READS_PER_SEARCH;
    draws.map(|draw| handle(records, xxh3_64(&draw.to_le_bytes()) as u32 % ROWS))
}

fn time(label: &str, rounds: usize, mut action: impl FnMut(u64) -> Result) -> Result {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let cpu_before = cpu()?;
    let mut times = Vec::new();
    for round in 0..rounds {
        let start = Instant::now();
        action(round as u64)?;
        times.push(start.elapsed());
    }
    let cpu = (cpu()? - cpu_before) / rounds as u32;
    times.sort();
    let (p50, p99, max) = (times[rounds / 2], times[rounds * 99 / 100], times[rounds - 1]);
    println!("{label:30} p50 {p50:9.1?}  p99 {p99:9.1?}  max {max:9.1?}  CPU {cpu:9.1?}");
    Ok(())
}
