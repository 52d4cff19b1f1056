//! Bounds in bytes the batons that wait for a search thread. Each coordinator bounds only its own, and
//! all of a cluster's may be sent to one server.

use trellis_search::has_room;

/// Each of the two queues of all threads together may hold the server's memory divided by this.
const MEMORY_DIVISOR: u64 = 32;
const MIN_BYTES: usize = 2 << 20;

/// What is left of one queue's share of the memory.
pub(super) struct QueueQuota {
    used_bytes: usize,
    limit_bytes: usize,
}

impl QueueQuota {
    pub fn new(memory_bytes: u64, threads: usize) -> Self {
        let limit_bytes = ((memory_bytes / MEMORY_DIVISOR) as usize / threads).max(MIN_BYTES);
        Self { used_bytes: 0, limit_bytes }
    }

    /// Charges for a baton, unless the queue is full. The last one may overfill it, so that no baton
    /// is too large for an empty queue. Those of this thread's own searches count as no bytes.
    pub fn admit(&mut self, bytes: usize) -> bool {
        self.admit_beside(bytes, self.used_bytes)
    }

    /// The same, for a key that has `held_bytes` in the queue. If those are few, it has a reserve.
    pub fn admit_beside(&mut self, bytes: usize, held_bytes: usize) -> bool {
        let has_room =
            bytes == 0 || has_room(self.used_bytes, self.limit_bytes, |much| held_bytes >= much);
        self.used_bytes += if has_room { bytes } else { 0 };
        has_room
    }

    pub fn release(&mut self, bytes: usize) {
        self.used_bytes -= bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batons_of_long_vectors_fill_a_queue_by_their_bytes_until_one_leaves() {
        const BATON_BYTES: usize = 16 << 10;
        let mut quota = QueueQuota::new(256 << 20, 2);
        assert_eq!((0..32_768).filter(|_| quota.admit(BATON_BYTES)).count(), 256);
        assert!(quota.admit(0));
        quota.release(BATON_BYTES);
        assert!(quota.admit(8 << 20) && !quota.admit(1));
    }
}
