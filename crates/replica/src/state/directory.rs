//! The directory: where each id's vector is stored.
//!
//! It is one sorted table on disk, and the changes since the last checkpoint in RAM. Every
//! checkpoint rewrites the table, which is small beside the graph, so a lookup costs one read.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_store::{BLOCK_PAYLOAD_BYTES, Blob, BlobId, BlobWriter, Blobs, Result};
use trellis_types::{Address, CellId};
use xxhash_rust::xxh3::xxh3_64;

const ROW_BYTES: usize = 24;
const ROWS_PER_BLOCK: usize = BLOCK_PAYLOAD_BYTES / ROW_BYTES;
/// How much of the old table a rewrite holds in RAM.
const REWRITE_BLOCKS: usize = 64;

/// An id's entry in the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Listing {
    pub address: Address,
    /// Rises with every write of the id, even across a delete.
    pub version: u64,
}

type Row = [u8; ROW_BYTES];

fn encode_row(id: u64, Listing { address, version }: Listing) -> Row {
    let address = u64::from(address.cell.0) << 32 | u64::from(address.slot);
    let words = [id, address, version].map(u64::to_le_bytes);
    words.as_flattened().try_into().expect("a row is three words")
}

fn decode_row(row: &Row) -> (u64, Listing) {
    let word = |at: usize| u64::from_le_bytes(row.as_chunks().0[at]);
    let address = Address { cell: CellId((word(1) >> 32) as u32), slot: word(1) as u32 };
    (word(0), Listing { address, version: word(2) })
}

/// Describes a set of listings, however they are split between disk and RAM.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub count: u64,
    /// The exclusive or of the rows' hashes.
    checksum: u64,
}

impl Summary {
    fn add(&mut self, row: &Row) {
        self.count += 1;
        self.checksum ^= xxh3_64(row);
    }

    fn remove(&mut self, row: &Row) {
        self.count -= 1;
        self.checksum ^= xxh3_64(row);
    }
}

/// The part of a table that is kept in RAM.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fences {
    /// The first id of each block.
    first_ids: Vec<u64>,
    /// Ids often rise with time, and then a new one is known to be absent without a read.
    last_id: u64,
    summary: Summary,
}

/// Listings on disk, ascending by id.
pub(crate) struct Table {
    pub blob: Blob,
    pub fences: Fences,
}

impl Table {
    pub fn open(blobs: &Blobs, id: &BlobId, fences: Fences) -> Result<Self> {
        Ok(Self { blob: blobs.open(id)?, fences })
    }

    fn block_of(&self, id: u64) -> Option<usize> {
        let after = self.fences.first_ids.partition_point(|&first| first <= id);
        after.checked_sub(1).filter(|_| id <= self.fences.last_id)
    }

    fn read(&self, first_block: usize, blocks: usize) -> Result<Vec<(u64, Listing)>> {
        let offset = (first_block * BLOCK_PAYLOAD_BYTES) as u64;
        let bytes = self.blob.read_range(offset, blocks * BLOCK_PAYLOAD_BYTES)?;
        let rows = bytes.chunks(BLOCK_PAYLOAD_BYTES).flat_map(|block| block.as_chunks().0);
        Ok(rows.map(decode_row).collect())
    }

    /// Blocks on a read.
    pub fn find(&self, id: u64) -> Result<Option<Listing>> {
        let Some(block) = self.block_of(id) else { return Ok(None) };
        let mut rows = self.read(block, 1)?.into_iter();
        Ok(rows.find(|&(listed, _)| listed == id).map(|(_, listing)| listing))
    }
}

pub(crate) struct TableWriter {
    writer: BlobWriter,
    fences: Fences,
}

impl TableWriter {
    pub fn new(blobs: &Blobs) -> Result<Self> {
        Ok(Self { writer: blobs.writer()?, fences: Fences::default() })
    }

    pub fn push(&mut self, id: u64, listing: Listing) -> Result<()> {
        let count = self.fences.summary.count;
        assert!(count == 0 || id > self.fences.last_id, "ids must be strictly ascending");
        if count.is_multiple_of(ROWS_PER_BLOCK as u64) {
            self.writer.end_block();
            self.fences.first_ids.push(id);
        }
        let row = encode_row(id, listing);
        self.fences.last_id = id;
        self.fences.summary.add(&row);
        self.writer.write(&row)
    }

    pub fn finish(self, blobs: &Blobs) -> Result<Table> {
        Table::open(blobs, &self.writer.finish()?, self.fences)
    }
}

pub(crate) enum Lookup {
    Known(Option<Listing>),
    /// The answer is in this table, if anywhere.
    OnDisk(Arc<Table>),
}

#[derive(Clone, Default)]
pub(crate) struct Directory {
    table: Option<Arc<Table>>,
    /// Overrides the table. `None` is a deleted id.
    recent: FxHashMap<u64, Option<Listing>>,
    summary: Summary,
}

impl Directory {
    pub fn new(table: Table) -> Self {
        Self { summary: table.fences.summary, table: Some(Arc::new(table)), ..Self::default() }
    }

    pub fn summary(&self) -> Summary {
        self.summary
    }

    pub fn memory_bytes(&self) -> usize {
        let fences = self.table.as_ref().map_or(0, |t| size_of_val(t.fences.first_ids.as_slice()));
        fences + self.recent.capacity() * size_of::<(u64, Option<Listing>)>()
    }

    pub fn lookup(&self, id: u64) -> Lookup {
        match (self.recent.get(&id), &self.table) {
            (Some(&listing), _) => Lookup::Known(listing),
            (None, Some(table)) if table.block_of(id).is_some() => Lookup::OnDisk(table.clone()),
            (None, _) => Lookup::Known(None),
        }
    }

    /// `old` must be the id's present listing. The leader has looked it up, so that no other
    /// replica need read the disk.
    pub fn replace(&mut self, id: u64, old: Option<Listing>, new: Option<Listing>) {
        if let Some(old) = old {
            self.summary.remove(&encode_row(id, old));
        }
        if let Some(new) = new {
            self.summary.add(&encode_row(id, new));
        }
        self.recent.insert(id, new);
    }

    /// Writes all the listings as one new table. It blocks.
    pub fn write(&self, blobs: &Blobs) -> Result<Table> {
        let mut added: Vec<_> = self.recent.iter().filter_map(|(&id, &l)| Some((id, l?))).collect();
        added.sort_unstable_by_key(|&(id, _)| id);
        let mut added = added.into_iter().peekable();
        let mut writer = TableWriter::new(blobs)?;
        if let Some(table) = &self.table {
            for block in (0..table.fences.first_ids.len()).step_by(REWRITE_BLOCKS) {
                for (id, listing) in table.read(block, REWRITE_BLOCKS)? {
                    while let Some((new_id, new)) = added.next_if(|&(new_id, _)| new_id < id) {
                        writer.push(new_id, new)?;
                    }
                    if !self.recent.contains_key(&id) {
                        writer.push(id, listing)?;
                    }
                }
            }
        }
        added.try_for_each(|(id, listing)| writer.push(id, listing))?;
        let table = writer.finish(blobs)?;
        assert_eq!(table.fences.summary, self.summary, "a write named the wrong old listing");
        Ok(table)
    }

    /// Switches to `table`, which `written`, an earlier clone of this directory, wrote.
    pub fn install(&mut self, written: &Directory, table: Table) {
        self.recent.retain(|id, listing| written.recent.get(id) != Some(listing));
        self.recent.shrink_to_fit();
        self.table = Some(Arc::new(table));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use trellis_store::MemoryDisk;
    use trellis_types::PartitionId;

    use super::*;

    #[test]
    fn it_agrees_with_a_map_while_tables_are_rewritten_beside_writes() {
        let blobs = Blobs::new(Arc::new(MemoryDisk::new()), PartitionId(1));
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut directory, mut model) = (Directory::default(), BTreeMap::new());
        let mut captured = directory.clone();
        for version in 0..60_000 {
            let id = rng.random_range(0..20_000);
            let old = match directory.lookup(id) {
                Lookup::Known(listing) => listing,
                Lookup::OnDisk(table) => table.find(id).unwrap(),
            };
            assert_eq!(old, model.get(&id).copied().flatten());
            let address = Address { cell: CellId(rng.random()), slot: rng.random() };
            let new = rng.random_bool(0.8).then_some(Listing { address, version });
            directory.replace(id, old, new);
            model.insert(id, new);
            match version % 5000 {
                4000 => captured = directory.clone(),
                4999 => directory.install(&captured, captured.write(&blobs).unwrap()),
                _ => {}
            }
        }
        assert_eq!(directory.summary().count, model.values().flatten().count() as u64);
        assert!(directory.recent.len() < 1000, "what a table holds leaves RAM");
    }
}
