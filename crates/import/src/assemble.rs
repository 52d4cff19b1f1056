//! The last stage of an import: merges each vertex's own edges with the back-edges offered to it,
//! and writes a partition's records in slot order.

use std::sync::Arc;

use rayon::prelude::*;
use trellis_graph::{BuiltVertex, DEFAULT_MAX_DEGREE, Graph, Slab, build_cell};
use trellis_store::{Blobs, SegmentEntry, SegmentWriter};
use trellis_types::{Address, CellId};

use crate::builder::{BackEdgeOffer, Builder, CellBuild, Payload};
use crate::error::{Error, Result, expect};
use crate::link::{Edges, NO_EDGE};
use crate::seal::SealedSlot;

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

/// A cell's slabs, and its rows with the order in which to write them.
struct AssembledCell {
    id: CellId,
    slabs: Vec<Arc<Slab>>,
    rows: Vec<u8>,
    slots: Vec<SealedSlot>,
}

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
            let assembled = cells.par_iter().map(|&cell| self.assemble_cell(cell));
            for cell in assembled.collect::<Result<Vec<_>>>()? {
                for slot in &cell.slots {
                    let (id, stored) = slot.row_in(&cell.rows, row_bytes);
                    writer.push(id, 0, stored)?;
                }
                graph.put_cell(cell.id, cell.slabs);
                self.advance(cell.slots.len())?;
            }
        }
        let adopted = graph.adopt_orphans().len();
        let rows: usize = cells.iter().map(|cell| cell.rows).sum();
        tracing::debug!(partition, rows, adopted, "assembled a partition");
        Ok(Assembled { graph, segment: writer.finish()?, directory: self.directory(&build)? })
    }

    fn assemble_cell(&self, linked: CellBuild) -> Result<AssembledCell> {
        let CellBuild { build, cell, position, first_row, .. } = linked;
        let slots: Vec<SealedSlot> = build.slots.read(position)?;
        let rows = build.rows.read(position)?;
        let row_bytes = self.record_bytes(Payload::Rows);
        expect(rows.len() == slots.len() * row_bytes, "rows came after sealing")?;
        let point = |slot: &SealedSlot| self.space.point_of_stored(slot.row_in(&rows, row_bytes).1);
        let points: Vec<Vec<f32>> = slots.iter().map(point).collect();
        let neighbours = self.neighbours(linked, &slots)?;
        let mut vertices = Vec::with_capacity(slots.len());
        for (row, (point, neighbours)) in (first_row as u32..).zip(points.iter().zip(&neighbours)) {
            let place = SegmentWriter::place_of_row(row);
            vertices.push(BuiltVertex { point, neighbours, place });
        }
        let slabs = build_cell(cell, DEFAULT_MAX_DEGREE, &vertices);
        Ok(AssembledCell { id: cell, slabs, rows, slots })
    }

    /// The final edges of each of a cell's slots.
    fn neighbours(&self, linked: CellBuild, slots: &[SealedSlot]) -> Result<Vec<Vec<Address>>> {
        let CellBuild { build, cell, position, .. } = linked;
        let numbering = self.numbering.get().ok_or(Error::Malformed("linking has not begun"))?;
        let edges: Vec<Edges> = build.edges.read(position)?;
        expect(edges.len() == numbering.of(cell).len(), "linking has not ended")?;
        let mut offers: Vec<BackEdgeOffer> = build.offers.read(position)?;
        expect(offers.iter().all(|offer| offer.from.get() < numbering.total()), "an offer")?;
        offers.sort_unstable_by_key(|offer| (offer.slot.get(), offer.rank, offer.from.get()));

        let mut offers = &offers[..];
        let mut neighbours = Vec::with_capacity(slots.len());
        for (slot, own) in (0..).zip(&edges) {
            let offered;
            (offered, offers) = offers.split_at(offers.partition_point(|offer| offer.slot == slot));
            let addresses = merge(own, offered).into_iter().map(|number| numbering.address(number));
            neighbours.push(addresses.collect::<Vec<_>>());
        }

        // Duplicates form a chain that starts at their original. Each also gets the original's
        // edges, which lead out of the group.
        let mut first = edges.len();
        for duplicates in slots[first..].chunk_by(|a, b| a.original == b.original) {
            let original = duplicates[0].original.get() as usize;
            let end = first + duplicates.len();
            let outside = neighbours[original].clone();
            let chained = |next: usize| {
                let chain = (next as u32..end as u32).take(DUPLICATE_EDGES);
                let chain = chain.map(|slot| Address { cell, slot });
                chain.chain(outside.iter().copied()).take(DEFAULT_MAX_DEGREE).collect()
            };
            let mut chain = (first..=end).map(chained);
            neighbours[original] = chain.next().expect("the range is inclusive");
            neighbours.extend(chain);
            first = end;
        }
        Ok(neighbours)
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
