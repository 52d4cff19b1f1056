//! Keeps a leader's table of ids in memory, while it is much used and the server has plenty.
//!
//! Every delete, overwrite and get of an older id looks it up. A read from the disk, with the threads that it
//! wakes, costs more than the rest of a delete. See journal/write-roofline.md.

use trellis_store::{BLOCK_PAYLOAD_BYTES, BlobId};
use trellis_types::PointKey;

use super::{LeaderEvent, LeaderTurn};
use crate::job::Lane;
use crate::state::{DirectoryLookup, DirectoryTable};

/// A table is read whole once single reads have cost as much: one for so many blocks, and at least so many.
const BLOCKS_PER_READ: u64 = 8;
const FEWEST_READS: u64 = 256;
/// It may take one of so many parts of the spare memory, and is dropped if it comes to take two.
const PARTS_OF_SPARE: u64 = 64;

#[derive(Default)]
pub(super) struct TableCache {
    table: Option<BlobId>,
    reads: u64,
    contents: Option<Vec<u8>>,
}

impl TableCache {
    /// As [`Directory::lookup`](crate::state::Directory::lookup), but it seldom leaves an id to the disk.
    pub fn lookup(&mut self, turn: &mut LeaderTurn, id: PointKey) -> DirectoryLookup {
        let lookup = turn.state.directory.lookup(id);
        let DirectoryLookup::OnDisk(table) = &lookup else { return lookup };
        match self.contents.as_ref().filter(|_| self.table == Some(*table.blob().id())) {
            Some(contents) => DirectoryLookup::Known(table.find_in(contents, id)),
            None => {
                self.count_read(turn, table);
                lookup
            }
        }
    }

    fn count_read(&mut self, turn: &mut LeaderTurn, table: &DirectoryTable) {
        let id = *table.blob().id();
        if self.table != Some(id) {
            *self = Self { table: Some(id), ..Self::default() };
        }
        self.reads += 1;
        let blocks = id.len / BLOCK_PAYLOAD_BYTES as u64;
        if self.reads == FEWEST_READS.max(blocks / BLOCKS_PER_READ) {
            if id.len > turn.cx.spare_bytes / PARTS_OF_SPARE {
                return self.reads = 0;
            }
            let blob = table.blob().clone();
            // A bad block is left for the lookup that will report it.
            let read = move || LeaderEvent::TableRead(id, blob.read_range(0, id.len as usize).ok());
            turn.spawn(Lane::Slow, read);
        }
    }

    pub fn handle_read(&mut self, table: BlobId, contents: Option<Vec<u8>>) {
        if self.table == Some(table) {
            self.contents = contents;
        }
    }

    /// Drops a table that has been replaced, or whose memory is needed.
    pub fn poll(&mut self, turn: &LeaderTurn) {
        let is_wanted = |table: BlobId| {
            table.len / 2 <= turn.cx.spare_bytes / PARTS_OF_SPARE
                && turn.state.directory.has_table(&table)
        };
        if self.contents.is_some() && !self.table.is_some_and(is_wanted) {
            *self = Self::default();
        }
    }
}
