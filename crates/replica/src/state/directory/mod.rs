//! The directory: where each id's vector is stored.
//!
//! The directory is one sorted table on disk, so a lookup costs at most one read. What has changed
//! since the table was written is in RAM, in two parts: a sorted *patch*, which each checkpoint
//! saves whole, and a map of the *recent* changes since the last checkpoint. The table is rewritten
//! when the patch has grown large.

mod copy;
mod page;
mod range_scan;
mod row;
mod salvage;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_store::{BLOCK_PAYLOAD_BYTES, Blob, BlobId, BlobWriter, Blobs, Error, Result};
use trellis_types::format::{Format, Since, Unreadable};
use trellis_types::{Address, PointKey};

use self::copy::TableCopy;
pub use self::page::IdPage;
use self::range_scan::RangeScan;
pub(crate) use self::salvage::{LostRows, for_each_record};

/// How much of the old table a rewrite holds in RAM.
const REWRITE_BLOCKS: usize = 64;
/// The table is rewritten, at the latest, when the patch has this share of the table's number of
/// rows.
const MAX_PATCH_SHARE: f64 = 1.0 / 16.0;

/// An id's entry in the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DirectoryEntry {
    pub address: Address,
    /// The record's revision. It rises with every write of the id, even across a delete.
    pub version: u64,
}

/// The count and checksum of a set of directory entries. They do not depend on how the entries are
/// split between disk and RAM, so replicas can compare them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DirectorySummary {
    pub count: u64,
    /// The exclusive or of the rows' hashes.
    checksum: u64,
}

impl Format for DirectorySummary {
    const NAME: &'static str = "directory summary";
}

impl DirectorySummary {
    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    /// What an entry adds to a checksum, by exclusive or.
    pub fn checksum_of(id: PointKey, dir_entry: DirectoryEntry) -> u64 {
        row::checksum(id, dir_entry)
    }

    fn add(&mut self, id: PointKey, dir_entry: DirectoryEntry) {
        self.count += 1;
        self.checksum ^= row::checksum(id, dir_entry);
    }

    fn remove(&mut self, id: PointKey, dir_entry: DirectoryEntry) {
        self.count = self.count.checked_sub(1).expect("only a listed id is removed");
        self.checksum ^= row::checksum(id, dir_entry);
    }
}

/// The part of a table that is kept in RAM: fence pointers, which say which block may hold an id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Fences {
    /// The first id of each block.
    first_ids: Vec<PointKey>,
    /// The table's highest id. Ids often rise with time, and a new one is then known to be absent
    /// without a read.
    last_id: PointKey,
    summary: DirectorySummary,
    /// Whether the rows have room for keys that are not integers.
    #[serde(with = "Since::<7>")]
    is_wide: bool,
}

/// Directory entries on disk, ascending by id.
#[derive(Clone)]
pub(crate) struct DirectoryTable {
    blob: Blob,
    fences: Fences,
    /// Bad blocks that count as empty, because a peer's entries override them.
    restored_blocks: BTreeSet<usize>,
    /// Whether the next checkpoint must rewrite the table, to be rid of its bad blocks.
    is_abandoned: bool,
    copy: Arc<TableCopy>,
}

impl PartialEq for DirectoryTable {
    fn eq(&self, other: &Self) -> bool {
        self.blob.id() == other.blob.id()
    }
}

impl std::fmt::Debug for DirectoryTable {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "the table in {}", self.blob.id())
    }
}

impl DirectoryTable {
    fn new(blob: Blob, fences: Fences) -> Self {
        let (restored_blocks, is_abandoned, copy) = Default::default();
        Self { blob, fences, restored_blocks, is_abandoned, copy }
    }

    fn block_of(&self, id: PointKey) -> Option<usize> {
        let after = self.fences.first_ids.partition_point(|&first| first <= id);
        after.checked_sub(1).filter(|_| id <= self.fences.last_id)
    }

    fn read(&self, first_block: usize, blocks: usize) -> Result<Vec<(PointKey, DirectoryEntry)>> {
        let wanted = first_block..first_block + blocks;
        if self.restored_blocks.range(wanted.clone()).next().is_some() {
            let sound = wanted.filter(|block| !self.restored_blocks.contains(block));
            return Ok(sound
                .map(|block| self.read(block, 1))
                .collect::<Result<Vec<_>>>()?
                .concat());
        }
        let offset = (first_block * BLOCK_PAYLOAD_BYTES) as u64;
        let bytes = self.blob.read_range(offset, blocks * BLOCK_PAYLOAD_BYTES)?;
        let rows = bytes
            .chunks(BLOCK_PAYLOAD_BYTES)
            .flat_map(|block| block.chunks_exact(row::bytes(self.fences.is_wide)));
        Ok(rows.map(row::decode).collect())
    }

    /// Looks an id up, blocking on at most one read.
    pub fn find(&self, id: PointKey) -> Result<Option<DirectoryEntry>> {
        let Some(block) = self.sound_block_of(id) else { return Ok(None) };
        let bytes =
            self.blob.read_range((block * BLOCK_PAYLOAD_BYTES) as u64, BLOCK_PAYLOAD_BYTES)?;
        Ok(self.find_in_block(&bytes, id))
    }

    fn sound_block_of(&self, id: PointKey) -> Option<usize> {
        self.block_of(id).filter(|block| !self.restored_blocks.contains(block))
    }

    fn find_in_block(&self, block: &[u8], id: PointKey) -> Option<DirectoryEntry> {
        fn search<const BYTES: usize>(block: &[u8], id: PointKey) -> Option<DirectoryEntry> {
            let (rows, _) = block.as_chunks::<BYTES>();
            let at = rows.binary_search_by_key(&id, |bytes| row::decode(bytes).0).ok()?;
            Some(row::decode(&rows[at]).1)
        }
        match self.fences.is_wide {
            true => search::<{ row::bytes(true) }>(block, id),
            false => search::<{ row::bytes(false) }>(block, id),
        }
    }
}

pub(crate) struct TableWriter {
    writer: BlobWriter,
    fences: Fences,
}

impl TableWriter {
    pub fn new(blobs: &Blobs, is_wide: bool) -> Result<Self> {
        Ok(Self { writer: blobs.writer()?, fences: Fences { is_wide, ..Fences::default() } })
    }

    pub fn push(&mut self, id: PointKey, dir_entry: DirectoryEntry) -> Result<()> {
        let count = self.fences.summary.count;
        assert!(count == 0 || id > self.fences.last_id, "ids must be strictly ascending");
        if count.is_multiple_of(row::per_block(self.fences.is_wide) as u64) {
            self.writer.end_block();
            self.fences.first_ids.push(id);
        }
        assert!(self.fences.is_wide || id.is_integer());
        self.fences.last_id = id;
        self.fences.summary.add(id, dir_entry);
        self.writer
            .write(&row::encode(id, dir_entry).as_flattened()[..row::bytes(self.fences.is_wide)])
    }

    pub fn finish(self, blobs: &Blobs) -> Result<DirectoryTable> {
        Ok(DirectoryTable::new(blobs.open(&self.writer.finish()?)?, self.fences))
    }
}

pub(crate) enum DirectoryLookup {
    Known(Option<DirectoryEntry>),
    /// The id must be looked up in this table.
    OnDisk(Arc<DirectoryTable>),
}

/// An id and its directory entry, or `None` if it was deleted.
type DirectoryChange = (PointKey, Option<DirectoryEntry>);

/// What a checkpoint saves of a directory, beside its table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DirectoryDelta {
    fences: Fences,
    patch: Arc<[DirectoryChange]>,
    summary: DirectorySummary,
}

#[derive(Clone, Default)]
pub(crate) struct Directory {
    table: Option<Arc<DirectoryTable>>,
    /// Changes that override the table, ascending by id.
    patch: Arc<[DirectoryChange]>,
    /// Changes that override the patch. `None` marks a deleted id. A hash table would keep searches
    /// waiting for milliseconds each time that it doubled.
    recent: BTreeMap<PointKey, Option<DirectoryEntry>>,
    summary: DirectorySummary,
}

impl Directory {
    pub fn new(table: DirectoryTable) -> Self {
        Self { summary: table.fences.summary, table: Some(Arc::new(table)), ..Self::default() }
    }

    /// The inverse of [`Self::saved_form`].
    pub fn open(blobs: &Blobs, table: &BlobId, delta: DirectoryDelta) -> Result<Self> {
        Self::of_table(blobs.open(table)?, delta)
    }

    pub fn of_table(table: Blob, delta: DirectoryDelta) -> Result<Self> {
        let DirectoryDelta { fences, patch, summary } = delta;
        if !patch.is_sorted_by(|a, b| a.0 < b.0) {
            let reason = "its patch is out of order".into();
            return Err(Error::Damaged { file: "a directory".into(), reason });
        }
        Ok(Self { patch, summary, ..Self::new(DirectoryTable::new(table, fences)) })
    }

    /// The table's blob and the delta, for a checkpoint. The directory must not have changed since
    /// [`Self::new`] or [`Self::write`] made it.
    pub fn saved_form(&self) -> (BlobId, DirectoryDelta) {
        let table = self.table.as_ref().filter(|_| self.recent.is_empty()).expect("it was written");
        let fences = table.fences.clone();
        let patch = self.patch.clone();
        (*table.blob.id(), DirectoryDelta { fences, patch, summary: self.summary })
    }

    pub fn summary(&self) -> DirectorySummary {
        self.summary
    }

    pub fn memory_bytes(&self) -> usize {
        let fences = self.table.as_ref().map_or(0, |t| size_of_val(t.fences.first_ids.as_slice()));
        fences + (self.patch.len() + 2 * self.recent.len()) * size_of::<DirectoryChange>()
    }

    pub fn lookup(&self, id: PointKey) -> DirectoryLookup {
        let patched = || {
            // Ids often rise with time, and a search of the patch misses the cache at every step.
            self.patch.last().filter(|&&(last, _)| id <= last)?;
            let found = self.patch.binary_search_by_key(&id, |&(id, _)| id);
            found.ok().map(|at| &self.patch[at].1)
        };
        match (self.recent.get(&id).or_else(patched), &self.table) {
            (Some(&dir_entry), _) => DirectoryLookup::Known(dir_entry),
            (None, Some(table)) if table.block_of(id).is_some() => {
                DirectoryLookup::OnDisk(table.clone())
            }
            (None, _) => DirectoryLookup::Known(None),
        }
    }

    /// Sets or removes an id's entry. `old` must be its present entry, which the summary needs. The
    /// leader has looked that up, so that no other replica need read the disk.
    pub fn replace(
        &mut self,
        id: PointKey,
        old: Option<DirectoryEntry>,
        new: Option<DirectoryEntry>,
    ) {
        if let Some(old) = old {
            self.summary.remove(id, old);
        }
        if let Some(new) = new {
            self.summary.add(id, new);
        }
        self.recent.insert(id, new);
    }

    /// Returns an equal directory in which the recent changes are merged into the patch. If the
    /// patch is then too large, rewrites the table, which blocks. A `patience` below 1 lowers the
    /// limit on the patch.
    pub fn write(&self, blobs: &Blobs, patience: f64) -> Result<Self> {
        let patch: Arc<[_]> = self.changes_in(&(PointKey::FIRST..=PointKey::LAST)).collect();
        let limit =
            |table: &DirectoryTable| patience * MAX_PATCH_SHARE * table.fences.summary.count as f64;
        let table = self.table.clone();
        if table
            .as_ref()
            .is_some_and(|table| patch.len() as f64 <= limit(table) && !table.is_abandoned)
        {
            return Ok(Self { table, patch, summary: self.summary, ..Self::default() });
        }
        let table = rewrite(blobs, table.as_deref(), &patch)?;
        if table.fences.summary != self.summary {
            let reason = "a write named the wrong old directory entry";
            return Err(Unreadable::misfit(DirectorySummary::NAME, reason).into());
        }
        Ok(Self::new(table))
    }

    /// Like [`Self::write`], but keeps the table however large the patch is. It needs a table.
    pub fn keeping_table(&self) -> Option<Self> {
        let (table, patch) =
            (self.table.clone()?, self.changes_in(&(PointKey::FIRST..=PointKey::LAST)).collect());
        Some(Self { table: Some(table), patch, summary: self.summary, ..Self::default() })
    }

    /// Switches to the table and patch of `written`, and keeps only the changes made since.
    /// `written` must come from writing `captured`, an earlier clone of this directory.
    pub fn install(&mut self, captured: &Directory, written: Directory) {
        let mut saved = captured.recent.iter().peekable();
        let is_new = |(id, dir_entry): &DirectoryChange| {
            while saved.next_if(|&(earlier, _)| earlier < id).is_some() {}
            saved.peek() != Some(&(id, dir_entry))
        };
        self.recent = std::mem::take(&mut self.recent).into_iter().filter(is_new).collect();
        self.table = written.table;
        self.patch = written.patch;
    }
}

/// Merges two ascending lists. Where both have an id, the newer prevails.
fn overlay(
    older: impl IntoIterator<Item = DirectoryChange>,
    newer: impl IntoIterator<Item = DirectoryChange>,
) -> impl Iterator<Item = DirectoryChange> {
    let mut older = older.into_iter().peekable();
    let mut newer = newer.into_iter().peekable();
    std::iter::from_fn(move || {
        let Some(&(next_id, _)) = newer.peek() else { return older.next() };
        older.next_if(|&(id, _)| id == next_id);
        older.next_if(|&(id, _)| id < next_id).or_else(|| newer.next())
    })
}

fn rewrite(
    blobs: &Blobs,
    table: Option<&DirectoryTable>,
    mut patch: &[DirectoryChange],
) -> Result<DirectoryTable> {
    let is_wide = table.is_some_and(|table| table.fences.is_wide)
        || patch.iter().any(|(id, _)| !id.is_integer());
    let mut writer = TableWriter::new(blobs, is_wide)?;
    let mut push =
        |(id, new): DirectoryChange| new.map_or(Ok(()), |dir_entry| writer.push(id, dir_entry));
    if let Some(table) = table {
        for block in (0..table.fences.first_ids.len()).step_by(REWRITE_BLOCKS) {
            let rows = table.read(block, REWRITE_BLOCKS)?;
            let is_here =
                |&(id, _): &DirectoryChange| rows.last().is_some_and(|&(last, _)| id <= last);
            let here;
            (here, patch) = patch.split_at(patch.partition_point(is_here));
            let rows = rows.into_iter().map(|(id, dir_entry)| (id, Some(dir_entry)));
            overlay(rows, here.iter().copied()).try_for_each(&mut push)?;
        }
    }
    patch.iter().copied().try_for_each(push)?;
    writer.finish(blobs)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::ops::RangeInclusive;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use trellis_store::MemoryDisk;
    use trellis_types::{CellId, PartitionId};

    use super::*;

    fn all_ids(directory: &Directory) -> impl Iterator<Item = PointKey> {
        let page = |from| directory.page(from, std::iter::empty()).read().unwrap();
        std::iter::successors(Some(page(0.into())), move |last| last.next.map(page))
            .flat_map(|p| p.ids)
    }

    fn in_id_ranges(directory: &Directory) -> Vec<Vec<(PointKey, DirectoryEntry)>> {
        let next =
            |ids: &RangeInclusive<PointKey>| Some(directory.id_range_from(ids.end().next()?));
        let id_ranges = std::iter::successors(Some(directory.id_range_from(0.into())), next);
        id_ranges.map(|ids| directory.range_scan(ids).read().unwrap()).collect()
    }

    #[test]
    fn an_id_range_is_short_wherever_its_dir_entries_are_kept() {
        let blobs = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1));
        let dir_entry =
            DirectoryEntry { address: Address { cell: CellId(0), slot: 0 }, version: 1 };
        let mut directory = Directory::default();
        // These end up in the table, in the patch, and among the recent changes.
        for ids in [0..100_000, 100_000..106_000, 106_000..112_000] {
            directory.install(&directory.clone(), directory.write(&blobs, 1.0).unwrap());
            ids.for_each(|id| directory.replace(id.into(), None, Some(dir_entry)));
        }
        let sizes: Vec<_> = in_id_ranges(&directory).iter().map(Vec::len).collect();
        assert_eq!((directory.patch.len(), sizes.iter().sum::<usize>()), (6000, 112_000));
        assert!(sizes.iter().all(|&size| size < 3000), "{sizes:?}");
    }

    #[test]
    fn a_table_widens_for_its_first_key_that_is_not_an_integer() {
        let blobs = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1));
        let (mut directory, mut model) = (Directory::default(), BTreeMap::new());
        for high in [0, 7, 0] {
            for slot in model.len() as u32..model.len() as u32 + 3000 {
                let id = PointKey::from_bits(high << 64 | u128::from(slot * 7919 % 10_007));
                let entry =
                    DirectoryEntry { address: Address { cell: CellId(1), slot }, version: 2 };
                directory.replace(id, model.insert(id, entry), Some(entry));
            }
            let (table, delta) = directory.write(&blobs, 1.0).unwrap().saved_form();
            directory = Directory::open(&blobs, &table, delta).unwrap();
            assert_eq!(in_id_ranges(&directory).concat(), Vec::from_iter(model.clone()));
            let table = directory.table.as_ref().unwrap();
            assert!(model.iter().all(|(&id, &entry)| table.find(id).unwrap() == Some(entry)));
            for step in [1, 4000] {
                let absent = [10_007.into(), PointKey::LAST];
                let ids = Vec::from_iter(model.keys().copied().step_by(step).chain(absent));
                let entries = Vec::from_iter(ids.iter().map(|id| model.get(id).copied()));
                assert_eq!(table.find_all(&ids).unwrap(), entries);
            }
        }
    }

    #[test]
    fn a_write_that_named_the_wrong_old_entry_fails_the_checkpoint_and_not_the_process() {
        let blobs = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1));
        let dir_entry =
            DirectoryEntry { address: Address { cell: CellId(0), slot: 0 }, version: 1 };
        let mut directory = Directory::default();
        (0..2).for_each(|_| directory.replace(7.into(), None, Some(dir_entry)));
        assert!(matches!(directory.write(&blobs, 1.0), Err(Error::Unreadable(_))));
    }

    #[test]
    fn it_agrees_with_a_map_while_tables_are_rewritten_beside_writes() {
        let blobs = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1));
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut directory, mut model) = (Directory::default(), BTreeMap::new());
        let mut captured = directory.clone();
        let mut tables = BTreeSet::new();
        for version in 0..60_000 {
            let id = rng.random_range(0..20_000);
            let old = match directory.lookup(id.into()) {
                DirectoryLookup::Known(dir_entry) => dir_entry,
                DirectoryLookup::OnDisk(table) => table.find(id.into()).unwrap(),
            };
            assert_eq!(old, model.get(&id).copied().flatten());
            let address = Address { cell: CellId(rng.random()), slot: rng.random() };
            let new = rng.random_bool(0.8).then_some(DirectoryEntry { address, version });
            directory.replace(id.into(), old, new);
            model.insert(id, new);
            if version % 2000 == 100 {
                let listed = model.iter().filter(|(_, dir_entry)| dir_entry.is_some());
                assert!(listed.map(|(&id, _)| PointKey::integer(id)).eq(all_ids(&directory)));
            }
            if version % 1009 == 0 {
                let listed = model
                    .iter()
                    .filter_map(|(&id, &dir_entry)| Some((PointKey::integer(id), dir_entry?)));
                assert_eq!(in_id_ranges(&directory).concat(), Vec::from_iter(listed));
            }
            match version % 250 {
                200 => captured = directory.clone(),
                249 => {
                    let (table, delta) = captured.write(&blobs, 1.0).unwrap().saved_form();
                    tables.insert(table);
                    let written = Directory::open(&blobs, &table, delta).unwrap();
                    directory.install(&captured, written);
                }
                _ => {}
            }
        }
        assert!((40..100).contains(&tables.len()), "most of the 240 checkpoints save a patch");
        assert_eq!(directory.summary().count, model.values().flatten().count() as u64);
        assert!(directory.recent.len() + directory.patch.len() < 1100, "the rest has left RAM");
    }
}
