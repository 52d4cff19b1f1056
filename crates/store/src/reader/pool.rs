//! Reads through threads that call `pread`, for hosts that forbid io_uring, as Docker does.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};

use super::{Backend, Finished, Transfer};

/// Enough for the reads of one search to overlap.
const MAX_THREADS: usize = 12;

/// The threads end when this is dropped.
pub(super) struct Pool {
    work: SyncSender<Transfer>,
    shared: Arc<Shared>,
}

struct Shared {
    work: Mutex<Receiver<Transfer>>,
    finished: Mutex<Vec<Finished>>,
    /// Readable exactly when `finished` is not empty. Both change under that lock.
    bell: OwnedFd,
}

impl Pool {
    pub fn new(depth: usize) -> io::Result<Self> {
        let (work, receiver) = sync_channel(depth);
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let shared = Shared { work: Mutex::new(receiver), finished: Mutex::default(), bell };
        let shared = Arc::new(shared);
        for _ in 0..depth.min(MAX_THREADS) {
            let shared = shared.clone();
            std::thread::Builder::new().name("pread".into()).spawn(move || shared.serve())?;
        }
        Ok(Self { work, shared })
    }
}

impl Shared {
    fn next(&self) -> Option<Transfer> {
        self.work.lock().recv().ok()
    }

    fn serve(&self) {
        while let Some(Transfer { handle, mut buffer }) = self.next() {
            let read = handle.segment.blob.file().read_at(&mut buffer, handle.offset());
            let mut finished = self.finished.lock();
            if finished.is_empty() {
                rustix::io::write(&self.bell, &1u64.to_ne_bytes()).expect("the counter is zero");
            }
            finished.push((Transfer { handle, buffer }, read));
        }
    }
}

impl Backend for Pool {
    fn start(&mut self, transfer: Transfer) {
        self.work.send(transfer).expect("the pool holds the receiver");
    }

    fn flush(&mut self) {}

    fn reap(&mut self, into: &mut Vec<Finished>) {
        let mut finished = self.shared.finished.lock();
        if !finished.is_empty() {
            rustix::io::read(&self.shared.bell, &mut [0; 8]).expect("the counter is not zero");
            into.append(&mut finished);
        }
    }
}

impl AsFd for Pool {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.shared.bell.as_fd()
    }
}
