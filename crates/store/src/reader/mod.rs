//! Reads records for one search thread without blocking it.
//!
//! The thread calls [`Reader::request`] for each cache miss and [`Reader::submit`] before it goes
//! to sleep. When the reader's descriptor is readable it calls [`Reader::complete`].

mod pool;
#[allow(unsafe_code)]
mod ring;

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Once};

use rustc_hash::FxHashMap;
use rustix::event::{PollFd, PollFlags, poll};
use trellis_types::Moment;

use self::pool::ThreadPool;
use self::ring::Ring;
use crate::{BlockCache, Pages, PayloadWish, Record, RecordHandle, Result};

/// How many reads each of the threads that share a disk should keep in flight. Reads beyond the
/// device's queue depth, often 128, wait in the kernel, which lowers the disk's throughput. See
/// journal/bursts.md.
pub fn read_depth(threads: usize) -> usize {
    const READS_PER_DISK: usize = 120;
    (READS_PER_DISK / threads.max(1)).clamp(3, 8)
}

/// A thread that will not look at its reads for a while keeps this many times as many in flight.
const AHEAD: usize = 4;

/// The most requests that gather payloads at once, each of which may hold 64 KiB.
const MOST_GATHERING: usize = 32;

/// One read, which a backend owns until it has finished.
struct BlockRead {
    handle: RecordHandle,
    buffer: Pages,
}

type Finished = (BlockRead, Result<()>);

trait Backend: AsFd + Send {
    /// Starts a read. A ring may have no more in flight than the depth that it was made with.
    fn start(&mut self, transfer: BlockRead);
    /// Hands what was started to the kernel.
    fn flush(&mut self);
    fn reap(&mut self, finished: &mut Vec<Finished>);
}

/// Identifies a block by its segment's address in memory and its number. The address cannot be
/// reused while a handle to the segment exists.
type BlockKey = (usize, u32);

fn key_of(handle: &RecordHandle) -> BlockKey {
    (Arc::as_ptr(&handle.segment).addr(), handle.block)
}

struct Waiters<T> {
    /// The block's key in the queue, for as long as it is there.
    place: (Moment, u64),
    requests: Vec<Request<T>>,
}

struct Request<T> {
    handle: RecordHandle,
    /// The parts that have been read so far, of a record whose payload is wished for.
    gathered: Vec<u8>,
    tag: T,
}

/// One search thread's queue of disk reads. `T` is the tag by which the caller identifies a
/// request.
pub struct Reader<T> {
    backend: Box<dyn Backend>,
    cache: Arc<BlockCache>,
    depth: usize,
    in_flight: usize,
    /// The blocks whose reads have not started, ordered by their requests' `since` and then by
    /// arrival.
    queue: BTreeMap<(Moment, u64), RecordHandle>,
    queued: u64,
    gathering: usize,
    /// The requests that wait to gather payloads, in the order of the queue. They hold no bytes.
    parked: BTreeMap<(Moment, u64), (RecordHandle, T)>,
    /// The requests for each block that is queued or in flight. They share one read.
    waiters: FxHashMap<BlockKey, Waiters<T>>,
    spare_waiters: Vec<Vec<Request<T>>>,
    spare_buffers: Vec<Pages>,
    finished: Vec<Finished>,
    reads: u64,
}

impl<T> Reader<T> {
    /// Keeps up to `depth` reads in flight, through io_uring unless the host forbids it.
    pub fn new(cache: Arc<BlockCache>, depth: usize) -> io::Result<Self> {
        match Ring::new(AHEAD * depth) {
            Ok(ring) => Ok(Self::over(Box::new(ring), cache, depth)),
            Err(error) => {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| {
                    tracing::warn!(
                        "io_uring is not available, so reads from disk are slower: {error}"
                    )
                });
                Self::with_threads(cache, depth)
            }
        }
    }

    /// Uses a few threads that call `pread`. This works with any [`crate::Disk`].
    pub fn with_threads(cache: Arc<BlockCache>, depth: usize) -> io::Result<Self> {
        Ok(Self::over(Box::new(ThreadPool::new(depth)?), cache, depth))
    }

    fn over(backend: Box<dyn Backend>, cache: Arc<BlockCache>, depth: usize) -> Self {
        Self {
            backend,
            cache,
            depth,
            in_flight: 0,
            queue: BTreeMap::new(),
            queued: 0,
            gathering: 0,
            parked: BTreeMap::new(),
            waiters: FxHashMap::default(),
            spare_waiters: Vec::new(),
            spare_buffers: Vec::new(),
            finished: Vec::new(),
            reads: 0,
        }
    }

    /// Whether the record's block is queued or in flight, so that a request would cost no read.
    pub fn is_reading(&self, handle: &RecordHandle) -> bool {
        self.waiters.contains_key(&key_of(handle))
    }

    /// Queues a read that the cache could not answer. The caller bounds [`Self::pending`].
    ///
    /// The request with the earliest `since` is read first, so that an old search's later reads go
    /// ahead of newer searches'. A search reads in three or four rounds, and after a stall its
    /// deadline leaves time to wait through the whole queue only once.
    pub fn request(&mut self, handle: RecordHandle, since: Moment, tag: T) {
        let (mut gathered, mut block) = (Vec::new(), handle.block);
        if handle.wish != PayloadWish::None {
            if self.gathering == MOST_GATHERING {
                self.queued += 1;
                self.parked.insert((since, self.queued), (handle, tag));
                return;
            }
            self.gathering += 1;
            match self.cache.gather(&handle, &mut gathered) {
                Some(missing) => block = missing,
                None => gathered.clear(),
            }
        }
        self.await_block(block, since, Request { handle, gathered, tag });
    }

    fn await_block(&mut self, block: u32, since: Moment, request: Request<T>) {
        let key = (key_of(&request.handle).0, block);
        let waiters = self.waiters.entry(key).or_insert_with(|| {
            self.queued += 1;
            let place = (since, self.queued);
            self.queue.insert(place, RecordHandle { block, ..request.handle.clone() });
            Waiters { place, requests: self.spare_waiters.pop().unwrap_or_default() }
        });
        // A block that two searches want must not wait as long as the less urgent would.
        if since < waiters.place.0
            && let Some(queued) = self.queue.remove(&waiters.place)
        {
            waiters.place.0 = since;
            self.queue.insert(waiters.place, queued);
        }
        waiters.requests.push(request);
    }

    /// Starts as many queued reads as the depth allows, in one system call.
    pub fn submit(&mut self) {
        self.submit_up_to(self.depth);
    }

    /// Starts more than that, to keep the disk busy while the thread does a long piece of work.
    pub fn submit_ahead(&mut self) {
        self.submit_up_to(AHEAD * self.depth);
    }

    fn submit_up_to(&mut self, depth: usize) {
        while self.in_flight < depth
            && let Some((_, handle)) = self.queue.pop_first()
        {
            let mut buffer = self.spare_buffers.pop().unwrap_or_default();
            buffer.resize(handle.block_bytes());
            self.backend.start(BlockRead { handle, buffer });
            self.in_flight += 1;
            self.reads += 1;
        }
        self.backend.flush();
    }

    /// Answers every request whose read has finished, caches the blocks, and submits more.
    /// It never waits. An error names the blob that needs repair.
    pub fn complete(&mut self, mut answer: impl FnMut(T, Result<Record<'_>>)) {
        let mut finished = std::mem::take(&mut self.finished);
        self.backend.reap(&mut finished);
        for (BlockRead { handle, buffer }, read) in finished.drain(..) {
            self.in_flight -= 1;
            let payload = handle.verify(read, &buffer);
            if let Ok(payload) = payload {
                self.cache.offer(&handle, payload);
            }
            let waiters = self.waiters.remove(&key_of(&handle)).expect("a read has waiters");
            let Waiters { place: (since, _), requests: mut waiters } = waiters;
            for Request { handle, mut gathered, tag } in waiters.drain(..) {
                match payload.clone() {
                    Ok(contents) if handle.wish != PayloadWish::None => {
                        let (_, part) = handle.next_part(&gathered).expect("it waited for a part");
                        gathered.extend(&contents[part]);
                        match self.cache.gather(&handle, &mut gathered) {
                            Some(next) => {
                                self.await_block(next, since, Request { handle, gathered, tag });
                                continue;
                            }
                            None => answer(tag, Ok(handle.assemble(&gathered))),
                        }
                    }
                    payload => answer(tag, payload.map(|payload| handle.record_in(payload))),
                }
                self.gathering -= usize::from(handle.wish != PayloadWish::None);
            }
            if self.spare_waiters.len() < self.depth {
                self.spare_waiters.push(waiters);
            }
            self.spare_buffers.push(buffer);
        }
        self.finished = finished;
        while self.gathering < MOST_GATHERING
            && let Some(((since, _), (handle, tag))) = self.parked.pop_first()
        {
            self.request(handle, since, tag);
        }
        self.submit();
    }

    /// As [`Self::complete`], but it blocks until every request has been answered.
    pub fn complete_all(&mut self, mut answer: impl FnMut(T, Result<Record<'_>>)) {
        self.submit();
        while self.pending() > 0 {
            // If the wait is interrupted, the next turn waits again.
            _ = poll(&mut [PollFd::new(&self.as_fd(), PollFlags::IN)], None);
            self.complete(&mut answer);
        }
    }

    /// How many blocks are queued or in flight.
    pub fn pending(&self) -> usize {
        self.waiters.len()
    }

    /// How many reads have gone to the disk.
    pub fn reads(&self) -> u64 {
        self.reads
    }
}

/// The descriptor becomes readable whenever a read finishes, so edge-triggered polling works.
impl<T> AsFd for Reader<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.backend.as_fd()
    }
}
