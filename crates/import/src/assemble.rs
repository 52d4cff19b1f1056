//! The last stage of an import: merges each vertex's own edges with the back-edges offered to it,
//! and writes a partition's records in slot order.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph, Radius, SLAB_SLOTS, Slab, SlabId, build_slab};
use trellis_store::{Blobs, SegmentEntry, SegmentWriter};
use trellis_types::{Address, PointKey};
use zerocopy::IntoBytes;

use crate::builder::{BackEdgeOffer, Builder, CellBuild, split_row};
use crate::error::{Error, Result, expect};
use crate::link::Edges;
use crate::payloads;
use crate::peers::Payload;
use crate::seal::{SealedSlot, SpooledDirectory};
use crate::spool::Spool;

/// How many of its own edges a vertex keeps, however many back-edges it is offered.
const EDGES_KEPT: usize = 11;
/// Each member of a group of duplicates has edges to this many of those that follow it.
const DUPLICATE_EDGES: usize = 4;
/// Cells are assembled several at once only if each can have this much memory.
const MIN_BYTES_PER_CELL: usize = 4 << 20;

/// All that a partition's first checkpoint is made from.
pub struct Assembled<Directory = Vec<(PointKey, Address)>> {
    pub graph: Graph,
    pub segment: SegmentEntry,
    /// The ids that this partition's directory lists, ascending.
    pub directory: Directory,
}

/// A cell that is being assembled. Its rows are read a *piece* of consecutive slots at a time, because
/// a cell of long or equal rows may be far larger than memory.
struct LinkedCell<'a> {
    cell: CellBuild<'a>,
    /// The slot at which each distinct vertex's duplicates begin, and then that at which the last ones end.
    duplicates: Vec<usize>,
    /// The final edges of the distinct vertices, without those to duplicates, and their radii.
    neighbours: Vec<(Vec<Address>, Radius)>,
    rows: Pieces,
}

enum Pieces {
    /// The rows of a cell that is one piece, in the order of its slots.
    One(Vec<u8>),
    /// A bucket for each piece. Its `slots` are a power of two, so a slab is whole pieces. `order` has
    /// each piece's [`SealedSlot`]s, for which there may be no room beside the graph.
    Several { spool: Spool, order: Spool, slots: usize },
}

impl Builder {
    /// Builds one partition's graph, records and directory. Call this for each of
    /// [`Self::partitions`], once every builder has linked.
    pub fn assemble(&self, partition: u32, blobs: &Blobs) -> Result<Assembled> {
        let Assembled { graph, segment, directory } =
            self.assemble_within(partition, blobs, self.memory_bytes)?;
        Ok(Assembled { graph, segment, directory: directory.read()? })
    }

    /// As [`Self::assemble`], on a server where only `spare_bytes` will be left once it has loaded its
    /// replicas. There may be no room for the directory until the graph has been saved and dropped.
    pub fn assemble_within(
        &self,
        partition: u32,
        blobs: &Blobs,
        spare_bytes: usize,
    ) -> Result<Assembled<SpooledDirectory>> {
        // The codes are dropped now, and this partition's spools on return, to free disk and memory
        // for the results.
        let build = self.partition_build(partition)?;
        self.builds.lock().remove(&partition);
        self.codes.lock().take();

        let schema = self.space.schema();
        let cells = self.cells_of(&build);
        let mut graph = Graph::new(schema.dim, DEFAULT_MAX_DEGREE);
        let mut writer = SegmentWriter::first(blobs, &schema, build.is_extended())?;
        let ordered = Spool::new(&self.disk, 1)?;
        let memory_bytes = self.memory_bytes.min(spare_bytes).max(MIN_BYTES_PER_CELL);
        let at_once = (memory_bytes / MIN_BYTES_PER_CELL).min(2 * rayon::current_num_threads());
        for cells in cells.chunks(at_once) {
            let assemble = |&cell| {
                let linked = self.open_cell(cell, memory_bytes / at_once)?;
                let slabs = 0..cell.rows.div_ceil(SLAB_SLOTS);
                let slabs = slabs.map(|number| self.assemble_slab(&linked, number));
                Ok((slabs.collect::<Result<Vec<_>>>()?, linked))
            };
            for (slabs, linked) in cells.par_iter().map(assemble).collect::<Result<Vec<_>>>()? {
                self.write_records(&linked, &mut writer, &ordered, memory_bytes / at_once)?;
                graph.put_cell(linked.cell.cell, slabs);
            }
        }
        if writer.begin_payloads() {
            ordered.for_each(0, |payloads| writer.push_payload(payloads))?;
        }
        let adopted = graph.adopt_orphans().len();
        let rows: usize = cells.iter().map(|cell| cell.rows).sum();
        tracing::debug!(partition, rows, adopted, "assembled a partition");
        Ok(Assembled {
            graph,
            segment: writer.finish()?,
            directory: SpooledDirectory(build.clone()),
        })
    }

    /// Writes a cell's records, and puts their payloads in `ordered` until all records are written.
    fn write_records(
        &self,
        linked: &LinkedCell,
        writer: &mut SegmentWriter,
        ordered: &Spool,
        memory_bytes: usize,
    ) -> Result<()> {
        let CellBuild { build, cell, position, rows, .. } = linked.cell;
        let row_bytes = self.record_bytes(Payload::Rows);
        let mut lengths = vec![0; rows];
        if build.payloads.len(position) > 0 {
            let mut keys = Vec::with_capacity(rows);
            for piece in self.pieces(linked, 0..rows) {
                keys.extend(piece?.chunks_exact(row_bytes).map(|row| split_row(row).0));
            }
            lengths =
                payloads::put_in_order((&build.payloads, position), &keys, ordered, memory_bytes)?;
        }
        let mut slots = (0..).zip(lengths);
        for piece in self.pieces(linked, 0..rows) {
            for (row, (slot, payload_len)) in piece?.chunks_exact(row_bytes).zip(&mut slots) {
                let (key, stored) = split_row(row);
                expect(key.is_integer() || build.is_extended(), "a wide key has no payload")?;
                writer.push_imported(key, Address { cell, slot }, stored, payload_len)?;
            }
        }
        Ok(())
    }

    fn open_cell<'a>(&self, cell: CellBuild<'a>, memory_bytes: usize) -> Result<LinkedCell<'a>> {
        let slots: Vec<SealedSlot> = cell.build.slots.read(cell.position)?;
        expect(cell.rows == slots.len(), "rows came after sealing")?;
        // A piece is held both as rows and as points.
        let slot_bytes = self.record_bytes(Payload::Rows) + 4 * self.space.schema().dim;
        let fitting = (memory_bytes / slot_bytes).clamp(1, SLAB_SLOTS);
        let rows = match slots.len() <= fitting {
            true => Pieces::One(self.read_piece(&cell.build.rows, cell.position, &slots)?),
            false => self.divide_rows(cell, &slots, 1 << fitting.ilog2(), memory_bytes)?,
        };
        let neighbours = self.neighbours(cell)?;
        let distinct = neighbours.len();
        let start_of = |original| {
            distinct + slots[distinct..].partition_point(|other| other.original.get() < original)
        };
        Ok(LinkedCell {
            cell,
            duplicates: (0..=distinct as u32).map(start_of).collect(),
            neighbours,
            rows,
        })
    }

    /// Copies a cell's rows to a bucket for each piece, where they stay in their order of arrival.
    fn divide_rows(
        &self,
        cell: CellBuild,
        slots: &[SealedSlot],
        piece_slots: usize,
        memory_bytes: usize,
    ) -> Result<Pieces> {
        let pieces = slots.len().div_ceil(piece_slots);
        let order = Spool::new(&self.disk, pieces)?;
        let mut piece_of_row = vec![0; slots.len()];
        for (number, slots) in (0u32..).zip(slots.chunks(piece_slots)) {
            slots.iter().for_each(|slot| piece_of_row[slot.arrival.get() as usize] = number);
            order.append(number as usize, slots.as_bytes(), 0)?;
        }
        let (spool, mut numbers) = (Spool::new(&self.disk, pieces)?, piece_of_row.into_iter());
        let buffer_bytes = (memory_bytes / 4 / pieces).clamp(8 << 10, 256 << 10);
        cell.build.rows.for_each(cell.position, |some| {
            let mut rows = some.chunks_exact(self.record_bytes(Payload::Rows)).zip(&mut numbers);
            rows.try_for_each(|(row, number)| spool.append(number as usize, row, buffer_bytes))
        })?;
        Ok(Pieces::Several { spool, order, slots: piece_slots })
    }

    /// Reads a bucket that holds just the rows of `slots`, into the order of those.
    fn read_piece(&self, spool: &Spool, bucket: usize, slots: &[SealedSlot]) -> Result<Vec<u8>> {
        let row_bytes = self.record_bytes(Payload::Rows);
        let mut by_arrival = Vec::from_iter(0..slots.len());
        by_arrival.sort_unstable_by_key(|&slot| slots[slot].arrival.get());
        let (mut rows, mut by_arrival) = (vec![0; slots.len() * row_bytes], by_arrival.into_iter());
        spool.for_each(bucket, |some| {
            for (row, slot) in some.chunks_exact(row_bytes).zip(&mut by_arrival) {
                rows[slot * row_bytes..][..row_bytes].copy_from_slice(row);
            }
            Ok::<_, Error>(())
        })?;
        Ok(rows)
    }

    /// The rows of `slots`, which must be whole slabs.
    fn pieces<'a>(
        &'a self,
        linked: &'a LinkedCell,
        slots: Range<usize>,
    ) -> impl Iterator<Item = Result<Cow<'a, [u8]>>> {
        let step = match linked.rows {
            Pieces::One(_) => SLAB_SLOTS,
            Pieces::Several { slots, .. } => slots,
        };
        slots.step_by(step).map(move |first| match &linked.rows {
            Pieces::One(rows) => Ok(rows.into()),
            Pieces::Several { spool, order, .. } => {
                self.carry_on()?;
                let slots = &order.read(first / step)?;
                self.read_piece(spool, first / step, slots).map(Cow::Owned)
            }
        })
    }

    fn assemble_slab(&self, linked: &LinkedCell, number: usize) -> Result<Arc<Slab>> {
        let CellBuild { cell, first_row, .. } = linked.cell;
        let first = number * SLAB_SLOTS;
        let slots = first..linked.cell.rows.min(first + SLAB_SLOTS);
        let neighbours: Vec<_> = slots.clone().map(|slot| linked.edges(slot)).collect();
        let places =
            slots.clone().map(|slot| SegmentWriter::place_of_row((first_row + slot) as u32));
        let vertices = Vec::from_iter(neighbours.iter().map(Vec::as_slice).zip(places));
        let (id, dim) = (SlabId { cell, number: number as u32 }, self.space.schema().dim);

        let points_of = |rows: &[u8]| {
            let rows = rows.chunks_exact(self.record_bytes(Payload::Rows));
            Vec::from_iter(rows.map(|row| self.space.point_of_stored(split_row(row).1)))
        };
        let failure = OnceCell::new();
        let mut slab = if let Pieces::One(rows) = &linked.rows {
            let points = points_of(rows);
            build_slab(id, dim, DEFAULT_MAX_DEGREE, &vertices, || points.iter())
        } else {
            let read = |rows: Result<Cow<[u8]>>| {
                rows.map(|rows| points_of(&rows)).map_err(|error| failure.set(error)).ok()
            };
            let points = || self.pieces(linked, slots.clone()).map_while(read).flatten();
            build_slab(id, dim, DEFAULT_MAX_DEGREE, &vertices, points)
        };
        failure.into_inner().map_or(Ok(()), Err)?;
        for (index, slot) in slots.enumerate() {
            slab.set_radius(index, linked.neighbours[linked.original(slot)].1);
        }
        self.advance(slab.slots())?;
        Ok(Arc::new(slab))
    }

    /// The final edges and the radius of each of a cell's distinct vertices.
    fn neighbours(&self, linked: CellBuild) -> Result<Vec<(Vec<Address>, Radius)>> {
        let CellBuild { build, cell, position, .. } = linked;
        let numbering = self.numbering()?;
        let edges: Vec<Edges> = build.edges.read(position)?;
        expect(edges.len() == numbering.size(cell), "linking has not ended")?;
        let mut offers: Vec<BackEdgeOffer> = build.offers.read(position)?;
        expect(offers.iter().all(|offer| numbering.all().contains(&offer.from.get())), "an offer")?;
        offers.sort_unstable_by_key(|offer| (offer.slot_and_rank.get(), offer.from.get()));

        let mut offers = &offers[..];
        let mut neighbours = Vec::with_capacity(edges.len());
        for (slot, own) in (0..).zip(&edges) {
            let offered;
            (offered, offers) =
                offers.split_at(offers.partition_point(|offer| offer.slot() == slot));
            let addresses = merge(own, offered).into_iter().map(|number| numbering.address(number));
            neighbours.push((addresses.collect(), own.radius.get()));
        }
        Ok(neighbours)
    }
}

impl LinkedCell<'_> {
    fn original(&self, slot: usize) -> usize {
        self.duplicates.partition_point(|&start| start <= slot).checked_sub(1).unwrap_or(slot)
    }

    /// An original and its duplicates form a ring, so any of them leads to all. Each also gets the
    /// original's edges, which lead out of the group.
    fn edges(&self, slot: usize) -> Vec<Address> {
        let original = self.original(slot);
        let (start, end) = (self.duplicates[original], self.duplicates[original + 1]);
        let ring = (start.max(slot + 1)..end).chain([original]).chain(start..end);
        let ring = ring.take_while(|&other| other != slot).take(DUPLICATE_EDGES);
        let ring = ring.map(|slot| Address { cell: self.cell.cell, slot: slot as u32 });
        let outside = self.neighbours[original].0.iter().copied();
        ring.chain(outside).take(DEFAULT_MAX_DEGREE).collect()
    }
}

/// A vertex's final edges: its own best, then back-edges to the vertices that ranked it highest,
/// and then the rest of its own. The back-edges keep a vertex reachable when it is not a near
/// neighbour of any other. Since they go by rank and not by length, they also demote hubs.
fn merge(own: &Edges, offers: &[BackEdgeOffer]) -> Vec<u64> {
    let own = own.targets();
    let back = offers.iter().map(|offer| offer.from.get());
    let mut merged = Vec::with_capacity(DEFAULT_MAX_DEGREE);
    for number in own.clone().take(EDGES_KEPT).chain(back).chain(own) {
        if merged.len() < DEFAULT_MAX_DEGREE && !merged.contains(&number) {
            merged.push(number);
        }
    }
    merged
}
