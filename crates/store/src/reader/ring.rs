//! Reads through io_uring. The kernel writes into a transfer's buffer at a time of its choosing,
//! so this module owns each transfer, untouched, from its submission to its completion.

use std::io;
use std::io::ErrorKind::{Interrupted, WouldBlock};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use io_uring::{IoUring, Probe, opcode, types};

use super::{Backend, BlockRead, Finished};
use crate::Error;

pub(super) struct Ring {
    ring: IoUring,
    /// The reads in flight, indexed by the `user_data` of the kernel's entries, each with how many of
    /// its bytes have arrived.
    transfers: Vec<Option<(BlockRead, usize)>>,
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

    /// Queues a read of what the buffer lacks after its first `filled` bytes.
    fn read_rest(&mut self, transfer: BlockRead, filled: usize) {
        let index = self.vacant.pop().expect("no more reads than the depth");
        let (BlockRead { handle, buffer }, _) = self.transfers[index].insert((transfer, filled));
        let buffer = &mut buffer[filled..];
        // A file with no descriptor is read as -1, which the kernel reports as an ordinary failed
        // read.
        let descriptor = handle.segment.blob.file().descriptor().map_or(-1, |fd| fd.as_raw_fd());
        let entry =
            opcode::Read::new(types::Fd(descriptor), buffer.as_mut_ptr(), buffer.len() as u32)
                .offset(handle.offset() + filled as u64)
                .build()
                .user_data(index as u64);
        // SAFETY: `self.transfers` keeps the buffer allocated and the file open, and nothing reads
        // or moves them, until `reap` has seen the completion. `drop` waits for that, or leaks them.
        unsafe { self.ring.submission().push(&entry) }.expect("the queue is as long as the depth");
    }

    /// A read that was cut short or interrupted goes on, as `read_exact` would. It shows no damage.
    fn handle_completion(&mut self, index: usize, result: i32) -> Option<Finished> {
        let (transfer, filled) = self.transfers[index].take().expect("a completion has a transfer");
        self.vacant.push(index);
        let filled = match result {
            0 => return Some((transfer, Err(Error::io("read", "the file is too short")))),
            bytes @ 1.. => filled + bytes as usize,
            errno => match io::Error::from_raw_os_error(-errno) {
                error if matches!(error.kind(), Interrupted | WouldBlock) => filled,
                error => return Some((transfer, Err(Error::io("read", error)))),
            },
        };
        if filled == transfer.buffer.len() {
            return Some((transfer, Ok(())));
        }
        self.read_rest(transfer, filled);
        None
    }
}

impl Backend for Ring {
    fn start(&mut self, transfer: BlockRead) {
        self.read_rest(transfer, 0);
    }

    fn flush(&mut self) {
        // The kernel stops at an entry that it rejects. If it is short of memory it takes none,
        // and they stay queued for the next call.
        while !self.ring.submission().is_empty() && self.ring.submit().is_ok_and(|n| n > 0) {}
    }

    fn reap(&mut self, finished: &mut Vec<Finished>) {
        loop {
            let Some(completion) = self.ring.completion().next() else { return };
            finished.extend(
                self.handle_completion(completion.user_data() as usize, completion.result()),
            );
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
                Err(error) if error.kind() != Interrupted => {
                    return std::mem::forget(std::mem::take(&mut self.transfers));
                }
                _ => self.reap(&mut Vec::new()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rustix::io::Errno;
    use trellis_graph::Graph;
    use trellis_types::{Datatype, Metric, PartitionId, Schema};

    use super::*;
    use crate::{
        Blobs, Located, Manifest, PAGE_BYTES, Pages, RealDisk, SegmentWriter, VectorIndex,
    };

    #[test]
    fn a_read_that_is_interrupted_or_cut_short_goes_on_until_it_has_the_whole_block() {
        // The host may forbid io_uring.
        let Ok(mut ring) = Ring::new(1) else { return };
        let schema = Schema { dim: 2048, metric: Metric::L2, datatype: Datatype::F32 };
        let directory = tempfile::tempdir().unwrap();
        let blobs = Blobs::new(Arc::new(RealDisk::open(directory.path()).unwrap()), PartitionId(1));
        let mut writer = SegmentWriter::new(&blobs, &schema).unwrap();
        let vector = Vec::from_iter((0..4 * schema.dim).map(|at| (at % 251) as u8));
        let place = writer.push(7.into(), 0, &vector).unwrap();
        let manifest =
            Manifest::first(&blobs, &Graph::new(schema.dim, 8), writer.finish().unwrap());
        let records = VectorIndex::load(&blobs, schema, &manifest.unwrap()).unwrap().records;
        let Some(Located::Disk(handle)) = records.locate(place) else { panic!("not on disk") };

        ring.start(BlockRead { buffer: Pages::zeroed(handle.block_bytes()), handle });
        for result in [-Errno::INTR.raw_os_error(), PAGE_BYTES as i32, -Errno::AGAIN.raw_os_error()]
        {
            ring.ring.submit_and_wait(1).unwrap();
            ring.ring.completion().next().unwrap();
            ring.transfers[0].as_mut().unwrap().0.buffer[PAGE_BYTES..].fill(0);
            assert!(ring.handle_completion(0, result).is_none());
        }
        ring.ring.submit_and_wait(1).unwrap();
        let mut finished = Vec::new();
        ring.reap(&mut finished);
        let (BlockRead { handle, buffer }, read) = finished.pop().unwrap();
        assert_eq!(handle.record_in(handle.verify(read, &buffer).unwrap()).vector, vector);
    }
}
