//! The end of a group's log, in RAM. Raft reads entries from here and never from the disk.

use std::cell::Cell;
use std::collections::VecDeque;

use raft::eraftpb::{self, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::wire::LogEntry;

pub(super) struct LogTail {
    /// The hard state and membership that Raft starts from.
    initial: RaftState,
    /// The index and term of the entry before the first.
    before: (u64, u64),
    /// The entries, each with the log batch that holds it.
    entries: VecDeque<(LogEntry, u64)>,
    bytes: u64,
    /// How much more Raft may read in order to send it. See `flow`.
    pub sendable_bytes: Cell<u64>,
}

/// What an entry with this data costs in RAM.
pub(super) fn entry_bytes(data: &[u8]) -> u64 {
    (data.len() + size_of::<(LogEntry, u64)>()) as u64
}

/// A checksum of an entry's length and first bytes. It distinguishes two entries with the same
/// index and term, which only a forked history can have.
pub(super) fn checksum(data: &[u8]) -> u32 {
    const SAMPLE_BYTES: usize = 128;
    xxh3_64_with_seed(&data[..data.len().min(SAMPLE_BYTES)], data.len() as u64) as u32
}

impl LogTail {
    pub fn new(initial: RaftState, before: (u64, u64), entries: VecDeque<(LogEntry, u64)>) -> Self {
        let bytes = entries.iter().map(|(entry, _)| entry_bytes(&entry.data)).sum();
        Self { initial, before, entries, bytes, sendable_bytes: Cell::new(u64::MAX) }
    }

    fn first(&self) -> u64 {
        self.before.0 + 1
    }

    fn get(&self, index: u64) -> Option<&(LogEntry, u64)> {
        self.entries.get(index.checked_sub(self.first())? as usize)
    }

    pub fn batch_of(&self, index: u64) -> Option<u64> {
        self.get(index).map(|&(_, batch)| batch)
    }

    /// The index and term of the entry before the first.
    pub fn before(&self) -> (u64, u64) {
        self.before
    }

    /// Those entries after `index` that the tail still has.
    pub fn after(&self, index: u64) -> impl Iterator<Item = &LogEntry> {
        self.entries.iter().skip(index.saturating_sub(self.before.0) as usize).map(|(e, _)| e)
    }

    pub fn checksum_of(&self, index: u64, term: u64) -> Option<u32> {
        let (entry, _) = self.get(index).filter(|(entry, _)| entry.term == term)?;
        Some(checksum(&entry.data))
    }

    /// Replaces whatever is at or after `first_index`.
    pub fn append(&mut self, first_index: u64, entries: &[LogEntry], batch: u64) {
        let kept = (first_index - self.first()) as usize;
        self.bytes -= self.entries.drain(kept..).map(|(e, _)| entry_bytes(&e.data)).sum::<u64>();
        self.bytes += entries.iter().map(|entry| entry_bytes(&entry.data)).sum::<u64>();
        self.entries.extend(entries.iter().map(|entry| (entry.clone(), batch)));
    }

    /// Drops old entries, none after `last_index`, until the rest fit in `keep_bytes`.
    pub fn trim(&mut self, last_index: u64, keep_bytes: u64) {
        while self.bytes > keep_bytes && self.first() <= last_index {
            let (entry, _) = self.entries.pop_front().expect("bytes are counted for entries");
            self.bytes -= entry_bytes(&entry.data);
            self.before = (self.first(), entry.term);
        }
        if self.entries.capacity() > 4 * self.entries.len() {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }
}

impl Storage for LogTail {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low < self.first() {
            return Err(StorageError::Compacted.into());
        }
        let mut room_bytes = max_bytes.into().unwrap_or(u64::MAX);
        // Only a read for a follower may be put off.
        let is_for_follower = context.can_async();
        if is_for_follower && self.sendable_bytes.get() == 0 {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let mut entries = Vec::new();
        for index in low..high {
            let (entry, _) = self.get(index).ok_or(StorageError::Unavailable)?;
            entries.push(entry.clone().into_raft(index));
            if is_for_follower {
                self.sendable_bytes.update(|left| left.saturating_sub(entry_bytes(&entry.data)));
            }
            match room_bytes.checked_sub(entry_bytes(&entry.data)) {
                Some(left) => room_bytes = left,
                None => break,
            }
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some((entry, _)) => Ok(entry.term),
            None if index == self.before.0 => Ok(self.before.1),
            None if index < self.before.0 => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.first())
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.before.0 + self.entries.len() as u64)
    }

    /// Never gives Raft a snapshot. Snapshots take seconds to fetch, so they are sent outside Raft:
    /// see `checkpoints`.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
