//! Sealing, the stage after every row has reached its builder: gives each row a slot, and makes
//! each cell's codes.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use trellis_store::SegmentWriter;
use trellis_types::format::Format;
use trellis_types::{Address, CellId};
use zerocopy::{FromBytes, Immutable, IntoBytes, LE, U32, Unaligned};

use crate::builder::{
    Builder, BuilderPeers, DirectoryRow, PartitionBuild, Payload, records, split_row,
};
use crate::codes::{code_bytes, encode};
use crate::duplicates;
use crate::error::{Error, Result};
use crate::pack::pack;

/// How many cells are sealed before their ids are sent to the directories.
const CELLS_PER_SEND: usize = 128;

/// The result of sealing, for one builder or merged from several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sealed {
    pub rows: u64,
    /// For each cell of the collection, its number of distinct vertices, or zero if another builder
    /// has it.
    pub sizes: Vec<u32>,
}

impl Format for Sealed {
    const NAME: &'static str = "import seal reply";
}

impl Sealed {
    pub fn merge(&mut self, other: Self) {
        self.rows = self.rows.saturating_add(other.rows);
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

/// A cell whose rows have all arrived.
struct Unsealed<'a> {
    partition_build: &'a PartitionBuild,
    /// The cell's position in `partition_build.cells`.
    position: usize,
    /// The row number of the cell's first record, in the partition's segment.
    first_row: usize,
}

impl Builder {
    /// Seals this builder's cells. Call this once every [`Self::route`], on every builder, has
    /// returned.
    pub fn seal(&self, peers: &dyn BuilderPeers) -> Result<Sealed> {
        let partition_builds: Vec<_> = self.partition_builds.lock().values().cloned().collect();
        let mut cells = Vec::new();
        let mut rows = 0;
        for partition_build in &partition_builds {
            let mut first_row = 0;
            for position in 0..partition_build.cells.len() {
                cells.push(Unsealed { partition_build, position, first_row });
                first_row += partition_build.rows.len(position) / self.record_bytes(Payload::Rows);
            }
            rows += first_row;
        }

        // Other builders fetch codes repeatedly, so as many as fit in a third of the memory are
        // kept there.
        let size = code_bytes(self.space.schema().dim);
        let cells_in_memory = cells.len() * (self.memory_bytes / 3 / size) / rows.max(1);
        let (spool, mut sizes) = (self.code_spool()?, vec![0; self.positions.len()]);
        let seal = |(number, unsealed): (usize, &Unsealed)| {
            let (codes, dir_entries) = self.seal_cell(unsealed)?;
            let cell = unsealed.partition_build.cells[unsealed.position].0 as usize;
            let buffer_bytes = if number < cells_in_memory { codes.len() } else { 0 };
            spool.append(cell, &codes, buffer_bytes)?;
            self.advance(dir_entries.len())?;
            Ok((cell, codes.len() / size, dir_entries))
        };
        for (first, cells) in (0..).step_by(CELLS_PER_SEND).zip(cells.chunks(CELLS_PER_SEND)) {
            let numbered = (first..first + cells.len()).into_par_iter().zip(cells);
            let mut dir_entries = Vec::new();
            for (cell, distinct, more) in numbered.map(seal).collect::<Result<Vec<_>>>()? {
                sizes[cell] = distinct as u32;
                dir_entries.extend(more);
            }
            self.send_dir_entries(&dir_entries, peers)?;
        }
        Ok(Sealed { rows: rows as u64, sizes })
    }

    /// The ids that a partition's directory lists, ascending. Complete once all builders have sealed.
    pub(crate) fn directory(
        &self,
        partition_build: &PartitionBuild,
    ) -> Result<Vec<(u64, Address)>> {
        let entry = |dir_entry: &DirectoryRow| {
            let address =
                Address { cell: CellId(dir_entry.cell.get()), slot: dir_entry.slot.get() };
            (dir_entry.id.get(), address)
        };
        let mut entries: Vec<_> = partition_build
            .directory
            .with(0, |bytes| records(bytes).iter().map(entry).collect())?;
        entries.par_sort_unstable_by_key(|&(id, _)| id);
        match entries.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            Some(pair) => Err(Error::RepeatedId(pair[0].0)),
            None => Ok(entries),
        }
    }

    /// Returns the codes of the cell's distinct vertices, and the addresses of all its rows.
    fn seal_cell(&self, unsealed: &Unsealed) -> Result<(Vec<u8>, Vec<DirectoryRow>)> {
        let Unsealed { partition_build, position, first_row } = *unsealed;
        let cell = partition_build.cells[position];
        let centroid = self.plan.router.centroid(cell);
        let (dim, size) = (centroid.len(), code_bytes(centroid.len()));
        let bytes = partition_build.rows.read(position)?;
        let rows: Vec<_> =
            bytes.chunks_exact(self.record_bytes(Payload::Rows)).map(split_row).collect();
        let mut points = Vec::with_capacity(rows.len() * dim);
        let mut codes = Vec::with_capacity(rows.len() * size);
        for (_, stored) in &rows {
            let point = self.space.point_of_stored(stored);
            encode(&point, centroid, &mut codes);
            points.extend(point);
        }
        let code = |arrival: u32| &codes[arrival as usize * size..][..size];

        // Sorting by id makes the result the same in whatever order the rows arrived.
        let mut arrivals: Vec<u32> = (0..rows.len() as u32).collect();
        arrivals.sort_unstable_by_key(|&arrival| rows[arrival as usize].0);
        let groups = duplicates::group(&arrivals, &points, &codes, centroid);
        let arrivals: Vec<u32> = groups.iter().map(|group| group.original).collect();
        let codes_of =
            |arrivals: &[u32]| arrivals.iter().map(|&a| code(a)).collect::<Vec<_>>().concat();
        let block_rows = SegmentWriter::rows_per_block(&self.space.schema());
        let order = pack(&codes_of(&arrivals), centroid, first_row, block_rows);
        let originals: Vec<u32> = order.iter().map(|&at| arrivals[at as usize]).collect();

        let slot = |arrival: u32, original: u32| SealedSlot {
            arrival: arrival.into(),
            original: original.into(),
        };
        let mut slots: Vec<SealedSlot> =
            (0..).zip(&originals).map(|(own, &arrival)| slot(arrival, own)).collect();
        for (original, &at) in (0..).zip(&order) {
            slots.extend(
                groups[at as usize].duplicates.iter().map(|&duplicate| slot(duplicate, original)),
            );
        }
        partition_build.slots.append(position, slots.as_bytes(), 0)?;

        let dir_entry = |(slot, SealedSlot { arrival, .. }): (u32, &SealedSlot)| DirectoryRow {
            id: rows[arrival.get() as usize].0.into(),
            cell: cell.0.into(),
            slot: slot.into(),
        };
        Ok((codes_of(&originals), (0..).zip(&slots).map(dir_entry).collect()))
    }
}
