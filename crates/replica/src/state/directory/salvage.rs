//! Doing without the bad blocks of a directory's table. See [`crate::salvage`].

use std::ops::RangeInclusive;
use std::sync::Arc;

use trellis_store::BlobId;
use trellis_types::PointKey;

use super::{Directory, DirectoryEntry, DirectoryLookup, DirectoryTable};

/// A block of a table that cannot be read, and the ids that it may have listed.
pub(crate) struct LostRows {
    table: BlobId,
    block: usize,
    pub ids: RangeInclusive<PointKey>,
}

impl Directory {
    /// Reads the whole table. Returns its blob if that is bad, and up to `most` of the bad blocks
    /// that have yet to be restored.
    pub fn survey(&self, most: usize) -> (Option<BlobId>, Vec<LostRows>) {
        let is_bad = |table: &&DirectoryTable| table.blob.verify().is_err();
        let Some(table) = self.table.as_deref().filter(is_bad) else { return (None, Vec::new()) };
        let (id, first_ids) = (*table.blob.id(), &table.fences.first_ids);
        let lost = (0..first_ids.len()).filter(|&block| table.read(block, 1).is_err());
        let rows = lost.take(most).map(|block| {
            let last =
                first_ids.get(block + 1).map_or(table.fences.last_id, |next| next.previous());
            LostRows { table: id, block, ids: first_ids[block]..=last }
        });
        let rows: Vec<_> = rows.collect();
        // If only the hash is wrong, nobody knows which block is, and a rewrite would copy it.
        ((!rows.is_empty() || !table.restored_blocks.is_empty()).then_some(id), rows)
    }

    /// Puts a peer's entries in place of a bad block, except where later changes override it.
    pub fn restore(&mut self, lost: &LostRows, entries: Vec<(PointKey, DirectoryEntry)>) {
        let Some(table) = self.table.clone().filter(|table| *table.blob.id() == lost.table) else {
            return;
        };
        for (id, dir_entry) in entries.into_iter().filter(|(id, _)| lost.ids.contains(id)) {
            if matches!(self.lookup(id), DirectoryLookup::OnDisk(_)) {
                self.recent.insert(id, Some(dir_entry));
            }
        }
        let mut table = Arc::unwrap_or_clone(table);
        table.restored_blocks.insert(lost.block);
        self.table = Some(Arc::new(table));
    }

    /// Makes the next checkpoint rewrite the table, if it is one of these blobs.
    pub fn abandon(&mut self, blobs: &[BlobId]) {
        if let Some(table) = self.table.as_mut().filter(|table| blobs.contains(table.blob.id())) {
            Arc::make_mut(table).is_abandoned = true;
        }
    }
}
