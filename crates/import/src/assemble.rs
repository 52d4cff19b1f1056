//! The last stage of an import: merges each vertex's own edges with the back-edges offered to it,
//! and writes a partition's records in slot order.

use std::sync::Arc;

use rayon::prelude::*;
use trellis_graph::{BuiltVertex, DEFAULT_MAX_DEGREE, Graph, SLAB_SLOTS, Slab, SlabId, build_slab};
use trellis_store::{Blobs, SegmentEntry, SegmentWriter};
use trellis_types::Address;

use crate::builder::{BackEdgeOffer, Builder, CellBuild, Payload, split_row};
use crate::error::{Error, Result, expect};
use crate::link::{Edges, NO_EDGE};
use crate::seal::SealedSlot;
use crate::spool::Spool;

/// How many of its own edges a vertex keeps, however many back-edges it is offered.
const EDGES_KEPT: usize = 11;
/// Each duplicate has edges to this many of the duplicates that follow it in its group.
const DUPLICATE_EDGES: usize = 4;

/// All that a partition's first checkpoint is made from.
pub struct Assembled {
    pub graph: Graph,
    pub segment: SegmentEntry,
    /// The ids that this partition's directory lists, ascending.
    pub directory: Vec<(u64, Address)>,
}

/// A cell that is being assembled. That is done a slab at a time, because equal rows all share one
/// cell, which may then be far larger than memory.
struct LinkedCell<'a> {
    cell: CellBuild<'a>,
    slots: Vec<SealedSlot>,
    /// The final edges of the distinct vertices, before any duplicates are chained to them.
    neighbours: Vec<Vec<Address>>,
    /// The rows in a bucket for each slab, if there are several.
    rows_by_slab: Option<Spool>,
}

/// A slab, and its rows in the order of its slots.
type AssembledSlab = (Arc<Slab>, Vec<u8>);

impl Builder {
    /// Builds one partition's graph, records and directory. Call this for each of
    /// [`Self::partitions`], once every builder has linked.
    pub fn assemble(&self, partition: u32, blobs: &Blobs) -> Result<Assembled> {
        // The codes are dropped now, and this partition's spools on return, to free disk and memory
        // for the results.
        let build = self.partition_build(partition)?;
        self.builds.lock().remove(&partition);
        self.codes.lock().take();

        let schema = self.space.schema();
        let row_bytes = self.record_bytes(Payload::Rows);
        let cells = self.cells_of(&build);
        let mut graph = Graph::new(schema.dim, DEFAULT_MAX_DEGREE);
        let mut writer = SegmentWriter::new(blobs, &schema)?;
        for cells in cells.chunks(2 * rayon::current_num_threads()) {
            let begin = |&cell| {
                let linked = self.open_cell(cell)?;
                let first = (cell.rows > 0).then(|| self.assemble_slab(&linked, 0)).transpose()?;
                Ok((linked, first))
            };
            for (linked, first) in cells.par_iter().map(begin).collect::<Result<Vec<_>>>()? {
                let rest = 1..linked.slots.len().div_ceil(SLAB_SLOTS);
                let rest = rest.map(|number| self.assemble_slab(&linked, number));
                let mut slabs = Vec::new();
                for assembled in first.map(Ok).into_iter().chain(rest) {
                    let (slab, rows) = assembled?;
                    for (id, stored) in rows.chunks_exact(row_bytes).map(split_row) {
                        writer.push(id, 0, stored)?;
                    }
                    self.advance(slab.slots())?;
                    slabs.push(slab);
                }
                graph.put_cell(linked.cell.cell, slabs);
            }
        }
        let adopted = graph.adopt_orphans().len();
        let rows: usize = cells.iter().map(|cell| cell.rows).sum();
        tracing::debug!(partition, rows, adopted, "assembled a partition");
        Ok(Assembled { graph, segment: writer.finish()?, directory: self.directory(&build)? })
    }

    fn open_cell<'a>(&self, cell: CellBuild<'a>) -> Result<LinkedCell<'a>> {
        let slots: Vec<SealedSlot> = cell.build.slots.read(cell.position)?;
        expect(cell.rows == slots.len(), "rows came after sealing")?;
        let is_large = slots.len() > SLAB_SLOTS;
        let rows_by_slab = is_large.then(|| self.divide_rows(cell, &slots)).transpose()?;
        Ok(LinkedCell { cell, slots, neighbours: self.neighbours(cell)?, rows_by_slab })
    }

    /// Copies a cell's rows to a bucket for each slab, where they stay in their order of arrival.
    fn divide_rows(&self, cell: CellBuild, slots: &[SealedSlot]) -> Result<Spool> {
        let mut slab_of_row = vec![0; slots.len()];
        for (number, slots) in (0u32..).zip(slots.chunks(SLAB_SLOTS)) {
            slots.iter().for_each(|slot| slab_of_row[slot.arrival.get() as usize] = number);
        }
        let slabs = slots.len().div_ceil(SLAB_SLOTS);
        let (spool, mut numbers) = (Spool::new(&self.disk, slabs)?, slab_of_row.into_iter());
        let buffer_bytes = (self.memory_bytes / 16 / slabs).clamp(8 << 10, 256 << 10);
        cell.build.rows.for_each(cell.position, |piece| {
            let mut rows = piece.chunks_exact(self.record_bytes(Payload::Rows)).zip(&mut numbers);
            rows.try_for_each(|(row, number)| spool.append(number as usize, row, buffer_bytes))
        })?;
        Ok(spool)
    }

    fn assemble_slab(&self, linked: &LinkedCell, number: usize) -> Result<AssembledSlab> {
        let CellBuild { build, cell, position, first_row, .. } = linked.cell;
        let first = number * SLAB_SLOTS;
        let slots = first..linked.slots.len().min(first + SLAB_SLOTS);
        let row_bytes = self.record_bytes(Payload::Rows);
        let mut by_arrival = Vec::from_iter(slots.clone());
        by_arrival.sort_unstable_by_key(|&slot| linked.slots[slot].arrival.get());
        let (mut rows, mut by_arrival) = (vec![0; slots.len() * row_bytes], by_arrival.into_iter());
        let (spool, bucket) =
            linked.rows_by_slab.as_ref().map_or((&build.rows, position), |spool| (spool, number));
        spool.for_each(bucket, |piece| {
            for (row, slot) in piece.chunks_exact(row_bytes).zip(&mut by_arrival) {
                rows[(slot - first) * row_bytes..][..row_bytes].copy_from_slice(row);
            }
            Ok(())
        })?;

        let point = |row| self.space.point_of_stored(split_row(row).1);
        let points: Vec<Vec<f32>> = rows.chunks_exact(row_bytes).map(point).collect();
        let neighbours: Vec<_> = slots.clone().map(|slot| linked.edges(slot)).collect();
        let mut vertices = Vec::with_capacity(slots.len());
        for (slot, (point, neighbours)) in slots.zip(points.iter().zip(&neighbours)) {
            let place = SegmentWriter::place_of_row((first_row + slot) as u32);
            vertices.push(BuiltVertex { point, neighbours, place });
        }
        let id = SlabId { cell, number: number as u32 };
        Ok((Arc::new(build_slab(id, DEFAULT_MAX_DEGREE, &vertices)), rows))
    }

    /// The final edges of each of a cell's distinct vertices.
    fn neighbours(&self, linked: CellBuild) -> Result<Vec<Vec<Address>>> {
        let CellBuild { build, cell, position, .. } = linked;
        let numbering = self.numbering.get().ok_or(Error::Malformed("linking has not begun"))?;
        let edges: Vec<Edges> = build.edges.read(position)?;
        expect(edges.len() == numbering.of(cell).len(), "linking has not ended")?;
        let mut offers: Vec<BackEdgeOffer> = build.offers.read(position)?;
        expect(offers.iter().all(|offer| offer.from.get() < numbering.total()), "an offer")?;
        offers.sort_unstable_by_key(|offer| (offer.slot.get(), offer.rank, offer.from.get()));

        let mut offers = &offers[..];
        let mut neighbours = Vec::with_capacity(edges.len());
        for (slot, own) in (0..).zip(&edges) {
            let offered;
            (offered, offers) = offers.split_at(offers.partition_point(|offer| offer.slot == slot));
            let addresses = merge(own, offered).into_iter().map(|number| numbering.address(number));
            neighbours.push(addresses.collect::<Vec<_>>());
        }
        Ok(neighbours)
    }
}

impl LinkedCell<'_> {
    /// Duplicates form a chain that starts at their original. Each also gets the original's edges,
    /// which lead out of the group.
    fn edges(&self, slot: usize) -> Vec<Address> {
        let (original, distinct) = (self.slots[slot].original, self.neighbours.len());
        let is_earlier = |other: &SealedSlot| other.original.get() < original.get();
        let next = match slot < distinct {
            true => distinct + self.slots[distinct..].partition_point(is_earlier),
            false => slot + 1,
        };
        let chain = (next..self.slots.len()).take(DUPLICATE_EDGES);
        let chain = chain.take_while(|&slot| self.slots[slot].original == original);
        let chain = chain.map(|slot| Address { cell: self.cell.cell, slot: slot as u32 });
        let outside = self.neighbours[original.get() as usize].iter().copied();
        chain.chain(outside).take(DEFAULT_MAX_DEGREE).collect()
    }
}

/// A vertex's final edges: its own best, then back-edges to the vertices that ranked it highest,
/// and then the rest of its own. The back-edges keep a vertex reachable when it is not a near
/// neighbour of any other.
fn merge(own: &Edges, offers: &[BackEdgeOffer]) -> Vec<u32> {
    let own = own.iter().take_while(|&&edge| edge != NO_EDGE).map(|edge| edge.get());
    let back = offers.iter().map(|offer| offer.from.get());
    let mut merged = Vec::with_capacity(DEFAULT_MAX_DEGREE);
    for number in own.clone().take(EDGES_KEPT).chain(back).chain(own) {
        if merged.len() < DEFAULT_MAX_DEGREE && !merged.contains(&number) {
            merged.push(number);
        }
    }
    merged
}
