//! Sealing, the stage after every row has reached its builder: gives each row a slot, and makes
//! each cell's codes.

use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use trellis_store::SegmentWriter;
use trellis_types::format::{Format, FormatVersion};
use trellis_types::{Address, CellId, PointKey};
use trellis_vector::compact_runs;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::{FromBytes, Immutable, IntoBytes, LE, U32, Unaligned};

use crate::builder::{BackEdgeOffer, Builder, CellBuild, DirectoryRow, PartitionBuild, split_row};
use crate::codes::{code_bytes, set_block};
use crate::dense::BLOCK;
use crate::duplicates::{self, CellRows};
use crate::error::{Error, Result};
use crate::pack::pack;
use crate::peers::{BuilderPeers, Payload, Pending};
use crate::spool::records;

/// How many cells are sealed before their ids are sent to the directories.
const CELLS_PER_SEND: usize = 128;
/// Sending holds several copies of the entries, and one cell may have any number.
const ENTRIES_PER_SEND: usize = 1 << 17;

/// The result of sealing, for one builder or merged from several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealed {
    pub rows: u64,
    /// For each cell of the collection, its number of distinct vertices, or zero if another builder
    /// has it.
    pub sizes: Vec<u32>,
    /// A hash of every row's address. Processors of another kind may order a cell differently.
    pub digest: u64,
}

impl Format for Sealed {
    const NAME: &'static str = "import seal reply";
    const READ_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

impl Sealed {
    pub fn merge(&mut self, other: Self) {
        self.rows = self.rows.saturating_add(other.rows);
        self.digest ^= other.digest;
        self.sizes.resize(other.sizes.len(), 0);
        self.sizes.iter_mut().zip(other.sizes).for_each(|(size, other)| *size = other.max(*size));
    }
}

/// A slot of a sealed cell. Distinct vertices come first, and then each one's duplicates together.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct SealedSlot {
    /// The row's position in the cell's bucket.
    pub arrival: U32<LE>,
    /// The slot of the vertex that this is a duplicate of, or else its own.
    pub original: U32<LE>,
}

/// A partition's directory, which is complete once all builders have sealed.
pub struct SpooledDirectory(pub(crate) Arc<PartitionBuild>);

impl SpooledDirectory {
    /// The ids that it lists, ascending.
    pub fn read(self) -> Result<Vec<(PointKey, Address)>> {
        let entry = |&DirectoryRow { key, cell, slot }: &DirectoryRow| {
            (PointKey::from_bits(key.get()), Address { cell: CellId(cell.get()), slot: slot.get() })
        };
        let read = |bytes: &[u8]| records(bytes).iter().map(entry).collect();
        let mut entries: Vec<_> = self.0.directory.with(0, read)?;
        entries.par_sort_unstable_by_key(|&(id, _)| id);
        match entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            Some(pair) => Err(Error::RepeatedId(pair[0].0)),
            None => Ok(entries),
        }
    }
}

impl Builder {
    /// Seals this builder's cells. Call this once every [`Self::route`], on every builder, has
    /// returned.
    pub fn seal(&self, peers: &dyn BuilderPeers) -> Result<Sealed> {
        self.seal_within(peers, usize::MAX)
    }

    /// As [`Self::seal`], but fails if one cell would take more than `cell_bytes`.
    pub fn seal_within(&self, peers: &dyn BuilderPeers, cell_bytes: usize) -> Result<Sealed> {
        let builds: Vec<_> = self.builds.lock().values().cloned().collect();
        let cells: Vec<_> = builds.iter().flat_map(|build| self.cells_of(build)).collect();
        let rows: usize = cells.iter().map(|cell| cell.rows).sum();

        // Other builders fetch codes repeatedly, so as many as fit in a third of the memory are
        // kept there.
        let size = code_bytes(self.space.schema().dim);
        let cells_in_memory = cells.len() * (self.memory_bytes / 3 / size) / rows.max(1);
        let (spool, mut sizes) = (self.code_spool()?, vec![0; self.positions.len()]);
        let seal = |(number, &unsealed): (usize, &CellBuild)| {
            let (codes, entries) = self.seal_cell(unsealed, cell_bytes)?;
            let cell = unsealed.cell.0 as usize;
            let buffer_bytes = if number < cells_in_memory { codes.len() } else { 0 };
            spool.append(cell, &codes, buffer_bytes)?;
            self.advance(entries.len())?;
            Ok((cell, codes.len() / size, entries))
        };
        let (mut digest, mut sent) = (0, Pending::from(Ok(())));
        for (first, cells) in (0..).step_by(CELLS_PER_SEND).zip(cells.chunks(CELLS_PER_SEND)) {
            let numbered = (first..first + cells.len()).into_par_iter().zip(cells);
            let mut entries = Vec::new();
            for (cell, distinct, more) in numbered.map(seal).collect::<Result<Vec<_>>>()? {
                sizes[cell] = distinct as u32;
                digest ^= xxh3_64_with_seed(more.as_bytes(), distinct as u64);
                entries.extend(more);
            }
            for some in entries.chunks(ENTRIES_PER_SEND) {
                sent.wait()?;
                sent = self.send_dir_entries(some, peers);
            }
        }
        sent.wait()?;
        Ok(Sealed { rows: rows as u64, sizes, digest })
    }

    /// Returns the codes of the cell's distinct vertices, and the addresses of all its rows.
    fn seal_cell(
        &self,
        unsealed: CellBuild,
        most_bytes: usize,
    ) -> Result<(Vec<u8>, Vec<DirectoryRow>)> {
        let CellBuild { build, cell, position, first_row, .. } = unsealed;
        let centroid = self.plan.router.centroid(cell);
        let mut rows = CellRows::default();
        // Each kind is held as a point, in several copies of its code, and with its nearest others.
        let most_kinds = (most_bytes / (7 * centroid.len() + 300)).min(BackEdgeOffer::MOST_SLOTS);
        build.rows.for_each(position, |piece| {
            for (id, stored) in piece.chunks_exact(self.record_bytes(Payload::Rows)).map(split_row)
            {
                if rows.kinds() <= most_kinds {
                    rows.add(id, self.space.point_of_stored(stored), centroid);
                }
            }
            Ok::<_, Error>(())
        })?;
        if rows.kinds() > most_kinds {
            return Err(Error::CellTooLarge(most_kinds));
        }
        let groups = duplicates::group(&rows, centroid);
        let arrivals: Vec<u32> = groups.iter().map(|group| group.original).collect();
        let codes_of =
            |arrivals: &[u32]| arrivals.iter().map(|&a| rows.code(a)).collect::<Vec<_>>().concat();
        let block_rows = SegmentWriter::rows_per_block(&self.space.schema(), build.is_extended());
        let order = pack(&codes_of(&arrivals), centroid, first_row, block_rows);
        let originals: Vec<u32> = order.iter().map(|&at| arrivals[at as usize]).collect();
        let (mut codes, size) = (codes_of(&originals), code_bytes(centroid.len()));
        let points = Vec::from_iter(originals.iter().map(|&row| rows.point(row)));
        for (block, slots) in compact_runs(&points, BLOCK).chunks(BLOCK).enumerate() {
            for &slot in slots {
                let code = &mut codes[slot as usize * size..][..size];
                set_block(code, block.try_into().unwrap_or(u16::MAX));
            }
        }

        let slot = |arrival: u32, original: u32| SealedSlot {
            arrival: arrival.into(),
            original: original.into(),
        };
        let mut slots: Vec<_> = (0..).zip(&originals).map(|(own, &row)| slot(row, own)).collect();
        for (original, &at) in (0..).zip(&order) {
            let duplicates = &groups[at as usize].duplicates;
            slots.extend(duplicates.iter().map(|&duplicate| slot(duplicate, original)));
        }
        build.slots.append(position, slots.as_bytes(), 0)?;

        let entry = |(slot, SealedSlot { arrival, .. }): (u32, &SealedSlot)| DirectoryRow {
            key: rows.ids[arrival.get() as usize].bits().into(),
            cell: cell.0.into(),
            slot: slot.into(),
        };
        Ok((codes, (0..).zip(&slots).map(entry).collect()))
    }
}
