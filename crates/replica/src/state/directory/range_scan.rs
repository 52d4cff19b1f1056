//! Reading a directory's entries in order of id, a bounded range at a time.

use std::ops::RangeInclusive;
use std::sync::Arc;

use trellis_store::Result;
use trellis_types::PointKey;

use super::{Directory, DirectoryChange, DirectoryEntry, DirectoryTable, overlay, row};

/// A range covers at most this many blocks of the table. The patch and the recent changes may each
/// add as many rows as those blocks hold.
const ID_RANGE_BLOCKS: usize = 8;
pub(super) const ID_RANGE_ROWS: usize = ID_RANGE_BLOCKS * row::per_block(false);

/// A snapshot of the directory entries for a range of ids. The entries in the table have yet to be
/// read from disk.
pub(crate) struct RangeScan {
    ids: RangeInclusive<PointKey>,
    table: Option<Arc<DirectoryTable>>,
    changes: Vec<DirectoryChange>,
}

impl Directory {
    /// The range of ids that starts at `first` and is small enough for one range scan.
    pub fn id_range_from(&self, first: PointKey) -> RangeInclusive<PointKey> {
        let in_table = self.table.as_ref().filter(|table| first <= table.fences.last_id);
        let after_table = in_table.and_then(|table| {
            let block = table.block_of(first).unwrap_or(0);
            table.fences.first_ids.get(block + ID_RANGE_BLOCKS).copied()
        });
        let after_patch = self.patch_from(first).get(ID_RANGE_ROWS).map(|&(id, _)| id);
        let after_recent = self.recent.range(first..).nth(ID_RANGE_ROWS).map(|(&id, _)| id);
        let after = [after_table, after_patch, after_recent].into_iter().flatten().min();
        first..=after.map_or(PointKey::LAST, PointKey::previous)
    }

    pub fn range_scan(&self, ids: RangeInclusive<PointKey>) -> RangeScan {
        RangeScan { changes: self.changes_in(&ids).collect(), table: self.table.clone(), ids }
    }

    /// All changes to `ids` since the table was written, in order.
    pub(super) fn changes_in(
        &self,
        ids: &RangeInclusive<PointKey>,
    ) -> impl Iterator<Item = DirectoryChange> {
        let patched = self.patch_from(*ids.start()).iter().take_while(|(id, _)| ids.contains(id));
        let recent = self.recent.range(ids.start()..).take_while(|(id, _)| ids.contains(id));
        overlay(patched.copied(), recent.map(|(&id, &new)| (id, new)))
    }

    fn patch_from(&self, first: PointKey) -> &[DirectoryChange] {
        &self.patch[self.patch.partition_point(|&(id, _)| id < first)..]
    }
}

impl RangeScan {
    /// Returns the directory entries, ascending by id. Blocks on a read of the table.
    pub fn read(self) -> Result<Vec<(PointKey, DirectoryEntry)>> {
        let Self { ids, table, changes } = self;
        let mut rows = Vec::new();
        if let Some(table) = table.filter(|table| *ids.start() <= table.fences.last_id) {
            let first = table.block_of(*ids.start()).unwrap_or(0);
            let end = table.fences.first_ids.partition_point(|id| id <= ids.end());
            if first < end {
                rows = table.read(first, end - first)?;
            }
        }
        let rows = rows.into_iter().filter(|(id, _)| ids.contains(id));
        let merged = overlay(rows.map(|(id, dir_entry)| (id, Some(dir_entry))), changes);
        Ok(merged.filter_map(|(id, dir_entry)| Some((id, dir_entry?))).collect())
    }
}
