//! Reads through threads that call `pread`, for hosts that forbid io_uring, as Docker does.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use rustix::event::{EventfdFlags, eventfd};

use super::{Backend, BlockRead, Finished};

/// The most threads in a pool. It is enough for the reads of one search to overlap.
const MAX_THREADS: usize = 12;

/// The threads end when this is dropped.
pub(super) struct ThreadPool(Arc<PoolState>);

struct PoolState {
    /// The reads that have not started, or `None` once the pool has been dropped.
    work: Mutex<Option<VecDeque<BlockRead>>>,
    work_arrived: Condvar,
    finished: Mutex<Vec<Finished>>,
    /// An eventfd that is signalled whenever `finished` stops being empty.
    wakeup: OwnedFd,
}

impl ThreadPool {
    pub fn new(depth: usize) -> io::Result<Self> {
        let pool = Self(Arc::new(PoolState {
            work: Mutex::new(Some(VecDeque::new())),
            work_arrived: Condvar::new(),
            finished: Mutex::default(),
            wakeup: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        }));
        for _ in 0..depth.min(MAX_THREADS) {
            let shared = pool.0.clone();
            std::thread::Builder::new().name("pread".into()).spawn(move || shared.serve())?;
        }
        Ok(pool)
    }
}

impl PoolState {
    fn next(&self) -> Option<BlockRead> {
        let mut work = self.work.lock();
        self.work_arrived.wait_while(&mut work, |work| work.as_ref().is_some_and(|w| w.is_empty()));
        work.as_mut()?.pop_front()
    }

    fn serve(&self) {
        while let Some(BlockRead { handle, mut buffer }) = self.next() {
            let read = handle.segment.blob.file().read_at(&mut buffer, handle.offset());
            let mut finished = self.finished.lock();
            let first = finished.is_empty();
            finished.push((BlockRead { handle, buffer }, read));
            drop(finished);
            if first {
                rustix::io::write(&self.wakeup, &1u64.to_ne_bytes()).expect("the counter has room");
            }
        }
    }
}

impl Backend for ThreadPool {
    fn start(&mut self, read: BlockRead) {
        self.0.work.lock().as_mut().expect("the pool is alive").push_back(read);
        self.0.work_arrived.notify_one();
    }

    fn flush(&mut self) {}

    fn reap(&mut self, finished: &mut Vec<Finished>) {
        // The eventfd is reset before the results are taken, so that no wake-up is lost. The read
        // fails only if it was not signalled.
        let _ = rustix::io::read(&self.0.wakeup, &mut [0; 8]);
        finished.append(&mut self.0.finished.lock());
    }
}

impl AsFd for ThreadPool {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.wakeup.as_fd()
    }
}

impl Drop for ThreadPool {
    fn drop(&mut self) {
        *self.0.work.lock() = None;
        self.0.work_arrived.notify_all();
    }
}
