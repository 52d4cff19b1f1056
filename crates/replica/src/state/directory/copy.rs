//! Keeps a replica's table of ids in memory, while it is much used and the server has plenty.
//!
//! Every delete, overwrite and get of an older id looks it up, and so does a search for each id that it lists. A read
//! from the disk, with the threads that it wakes, costs more than the rest of a delete. See journal/write-roofline.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use arc_swap::ArcSwapOption;
use trellis_store::{BLOCK_PAYLOAD_BYTES, Result};
use trellis_types::{PartitionId, PointKey};

use super::{Directory, DirectoryEntry, DirectoryLookup, DirectoryTable};
use crate::context::WriteContext;
use crate::job::{Lane, Product};

/// A table is read whole once single reads have cost as much: one for so many blocks, and at least so many.
const BLOCKS_PER_READ: usize = 8;
const FEWEST_READS: usize = 256;
/// It may take one of so many parts of the spare memory, and is dropped if it comes to take two.
const PARTS_OF_SPARE: u64 = 64;
/// A lookup of many ids reads at most so many blocks at a time.
const MOST_BLOCKS: usize = 256;

#[derive(Default)]
pub(super) struct TableCopy {
    contents: ArcSwapOption<Vec<u8>>,
    /// How many lookups have had to do without it.
    misses: AtomicU64,
    is_ordered: AtomicBool,
}

impl DirectoryLookup {
    /// This lookup of `id`, which is left to the disk only if its table has no copy.
    pub fn or_in_copy(self, id: PointKey) -> Self {
        let Self::OnDisk(table) = &self else { return self };
        let contents = table.copy.contents.load();
        match &*contents {
            Some(contents) => Self::Known(table.find_in(contents, 0, id)),
            None => {
                table.copy.misses.fetch_add(1, Relaxed);
                self
            }
        }
    }
}

impl DirectoryTable {
    pub fn has_copy(&self) -> bool {
        self.copy.contents.load().is_some()
    }

    /// Looks up ids, which should ascend. Without a copy it blocks, and reads blocks that lie near each other at once.
    pub fn find_all(&self, mut ids: &[PointKey]) -> Result<Vec<Option<DirectoryEntry>>> {
        if let Some(contents) = self.copy.contents.load_full() {
            return Ok(ids.iter().map(|&id| self.find_in(&contents, 0, id)).collect());
        }
        self.copy.misses.fetch_add(ids.len() as u64, Relaxed);
        let mut found = Vec::with_capacity(ids.len());
        while let Some(&id) = ids.first() {
            let Some(first) = self.sound_block_of(id) else {
                found.push(None);
                ids = &ids[1..];
                continue;
            };
            let mut last = first;
            let is_near = |&&id: &&PointKey| {
                let near = last..(last + BLOCKS_PER_READ).min(first + MOST_BLOCKS);
                let block = self.sound_block_of(id).filter(|block| near.contains(block));
                block.inspect(|&block| last = block).is_some()
            };
            let together;
            (together, ids) = ids.split_at(ids.iter().take_while(is_near).count());
            let [start, end] = [first, last + 1].map(|block| block * BLOCK_PAYLOAD_BYTES);
            let blocks = self.blob.read_range(start as u64, end - start)?;
            found.extend(together.iter().map(|&id| self.find_in(&blocks, first, id)));
        }
        Ok(found)
    }

    /// Looks an id up in a copy of the blob's contents that begins at the block `first`.
    fn find_in(&self, contents: &[u8], first: usize, id: PointKey) -> Option<DirectoryEntry> {
        let block = contents.chunks(BLOCK_PAYLOAD_BYTES).nth(self.sound_block_of(id)? - first)?;
        self.find_in_block(block, id)
    }
}

impl Directory {
    /// Has the table copied if that has come to pay, or drops a copy whose memory is needed.
    pub fn tend_copy(&self, cx: &mut WriteContext, partition: PartitionId) {
        let Some(table) = &self.table else { return };
        let (TableCopy { contents, misses, is_ordered }, bytes) =
            (&*table.copy, table.blob.id().len);
        let worth = FEWEST_READS.max(table.fences.first_ids.len() / BLOCKS_PER_READ) as u64;
        let room = cx.spare_bytes / PARTS_OF_SPARE;
        if bytes / 2 > room && table.has_copy() {
            contents.store(None);
            misses.store(0, Relaxed);
            is_ordered.store(false, Relaxed);
        } else if misses.load(Relaxed) >= worth && bytes <= room && !is_ordered.swap(true, Relaxed)
        {
            let table = table.clone();
            cx.spawn(partition, Lane::Slow, move || {
                // A bad block is left for the lookup that will report it.
                table
                    .copy
                    .contents
                    .store(table.blob.read_range(0, bytes as usize).ok().map(Arc::new));
                Product::Nothing
            });
        }
    }
}
