//! Doing without the bad blocks of a directory's table. See [`crate::salvage`].

use std::ops::RangeInclusive;
use std::sync::Arc;

use trellis_store::{BlobId, Blobs, Located, RecordHandle, Result, VectorIndex};
use trellis_types::PointKey;

use super::{
    Directory, DirectoryDelta, DirectoryEntry, DirectoryLookup, DirectorySummary, DirectoryTable,
};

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

    /// Works out each lost block's entries from the records of all partitions, blocking on the disk.
    /// It is `None` unless the records of this directory's ids have its count and its checksum, so
    /// it does not matter how far each index has got.
    pub fn derive(
        &self,
        lost: &[LostRows],
        indexes: &[VectorIndex],
        is_own: impl Fn(PointKey) -> bool,
    ) -> Option<Vec<Vec<(PointKey, DirectoryEntry)>>> {
        let (mut summary, mut entries) =
            (DirectorySummary::default(), vec![Vec::new(); lost.len()]);
        let mut add = |id, entry| {
            if is_own(id) {
                summary.add(id, entry);
                let at = lost.partition_point(|rows| *rows.ids.end() < id);
                if lost.get(at).is_some_and(|rows| rows.ids.contains(&id)) {
                    entries[at].push((id, entry));
                }
            }
        };
        indexes.iter().try_for_each(|index| for_each_record(index, &mut add)).ok()?;
        (summary == self.summary).then_some(entries)
    }

    /// Puts these entries in place of a bad block, except where later changes override it.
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

    /// Looks an id up, blocking on at most one read.
    pub fn find(&self, id: PointKey) -> Result<Option<DirectoryEntry>> {
        match self.lookup(id) {
            DirectoryLookup::Known(listed) => Ok(listed),
            DirectoryLookup::OnDisk(table) => table.find(id),
        }
    }

    /// Gives `visit` every entry that is not in a bad block, in no order. It blocks on the disk.
    pub fn for_each_readable(&self, mut visit: impl FnMut(PointKey, DirectoryEntry)) {
        let blocks = |table: &Arc<DirectoryTable>| 0..table.fences.first_ids.len();
        let rows =
            self.table.iter().flat_map(|table| blocks(table).flat_map(|at| table.read(at, 1)));
        let unchanged =
            rows.flatten().filter(|&(id, _)| matches!(self.lookup(id), DirectoryLookup::OnDisk(_)));
        let changes = self.changes_in(&(PointKey::FIRST..=PointKey::LAST));
        let changed = changes.filter_map(|(id, entry)| Some((id, entry?)));
        unchanged.chain(changed).for_each(|(id, entry)| visit(id, entry));
    }

    /// Makes the next checkpoint rewrite the table, if it is one of these blobs.
    pub fn abandon(&mut self, blobs: &[BlobId]) {
        if let Some(table) = self.table.as_mut().filter(|table| blobs.contains(table.blob.id())) {
            Arc::make_mut(table).is_abandoned = true;
        }
    }
}

impl DirectoryDelta {
    /// Whether this blob is the table that goes with the delta. It blocks on the disk.
    pub fn has_table(&self, blobs: &Blobs, id: &BlobId) -> bool {
        let Ok(blob) = blobs.open(id) else { return false };
        let mut summary = DirectorySummary::default();
        let table = DirectoryTable::new(blob, self.fences.clone());
        Directory::new(table).for_each_readable(|id, entry| summary.add(id, entry));
        summary == self.fences.summary
    }
}

/// Gives `found` each live record's id, and the entry that would list it. Blocks on the disk.
pub(crate) fn for_each_record(
    index: &VectorIndex,
    mut found: impl FnMut(PointKey, DirectoryEntry),
) -> Result<()> {
    let mut add = |address, id, version| found(id, DirectoryEntry { address, version });
    for slab in index.graph.all_slabs() {
        let mut on_disk = Vec::new();
        for address in (0..slab.slots()).map(|slot| slab.id().address(slot)) {
            match index.locate(address) {
                Some(Located::Memory(record)) => add(address, record.id, record.revision),
                Some(Located::Disk(handle)) => on_disk.push((address, handle)),
                None => {}
            }
        }
        RecordHandle::read_all(on_disk, |&at, record| add(at, record.id, record.revision))?;
    }
    Ok(())
}
