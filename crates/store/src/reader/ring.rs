//! Reads through io_uring. The kernel writes into a transfer's buffer at a time of its choosing,
//! so this module owns each transfer, untouched, from its submission to its completion.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use io_uring::{IoUring, Probe, opcode, types};

use super::{Backend, BlockRead, Finished};
use crate::Error;

pub(super) struct Ring {
    ring: IoUring,
    /// The reads in flight, indexed by the `user_data` of the kernel's entries.
    transfers: Vec<Option<BlockRead>>,
    vacant: Vec<usize>,
}

impl Ring {
    pub fn new(depth: usize) -> io::Result<Self> {
        // Cooperative task work spares the thread an interrupt for each read. It needs Linux 5.19.
        let ring = IoUring::builder().setup_coop_taskrun().build(depth as u32);
        let ring = ring.or_else(|_| IoUring::new(depth as u32))?;
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Read::CODE) {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let transfers = std::iter::repeat_with(|| None).take(depth).collect();
        Ok(Self { ring, transfers, vacant: (0..depth).collect() })
    }
}

impl Backend for Ring {
    fn start(&mut self, transfer: BlockRead) {
        let index = self.vacant.pop().expect("no more reads than the depth");
        let BlockRead { handle, buffer } = self.transfers[index].insert(transfer);
        // A file with no descriptor is read as -1, which the kernel reports as an ordinary failed
        // read.
        let descriptor = handle.segment.blob.file().descriptor().map_or(-1, |fd| fd.as_raw_fd());
        let entry =
            opcode::Read::new(types::Fd(descriptor), buffer.as_mut_ptr(), buffer.len() as u32)
                .offset(handle.offset())
                .build()
                .user_data(index as u64);
        // SAFETY: `self.transfers` keeps the buffer allocated and the file open, and nothing reads
        // or moves them, until `reap` has seen the completion. `drop` waits for that, or leaks them.
        unsafe { self.ring.submission().push(&entry) }.expect("the queue is as long as the depth");
    }

    fn flush(&mut self) {
        // The kernel stops at an entry that it rejects. If it is short of memory it takes none,
        // and they stay queued for the next call.
        while !self.ring.submission().is_empty() && self.ring.submit().is_ok_and(|n| n > 0) {}
    }

    fn reap(&mut self, finished: &mut Vec<Finished>) {
        for completion in self.ring.completion() {
            let index = completion.user_data() as usize;
            let transfer = self.transfers[index].take().expect("a completion has a transfer");
            self.vacant.push(index);
            let read = match completion.result() {
                errno @ ..0 => Err(Error::io("read", io::Error::from_raw_os_error(-errno))),
                bytes if bytes as usize == transfer.buffer.len() => Ok(()),
                _ => Err(Error::io("read", "the file is too short")),
            };
            finished.push((transfer, read));
        }
    }
}

impl AsFd for Ring {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the ring owns this descriptor, and outlives the borrow.
        unsafe { BorrowedFd::borrow_raw(self.ring.as_raw_fd()) }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while self.vacant.len() < self.transfers.len() {
            match self.ring.submit_and_wait(1) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    return std::mem::forget(std::mem::take(&mut self.transfers));
                }
                _ => self.reap(&mut Vec::new()),
            }
        }
    }
}
