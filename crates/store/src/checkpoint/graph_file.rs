//! A graph as one blob: a header and then every shelf, each with its length before it.
//! It is written and read a cell at a time, so neither takes a second copy of the graph.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_graph::{Graph, Shelf, ShelfId};
use trellis_types::CellId;

use super::Move;
use crate::blob::CHUNK_BYTES;
use crate::{Blob, BlobId, BlobWriter, Blobs, Error, Result};

#[derive(Serialize, Deserialize)]
struct Header {
    epoch: u64,
    wirings: u64,
    max_degree: u8,
    /// Each cell and its number of shelves.
    cells: Vec<(CellId, u32)>,
}

/// Writes the graph as it will be after `moves`, which are in address order.
pub(super) fn write(blobs: &Blobs, graph: &Graph, mut moves: &[Move]) -> Result<BlobId> {
    let cells = graph.cells().into_iter().map(|cell| (cell, graph.shelves(cell).len() as u32));
    let header = Header {
        epoch: graph.epoch,
        wirings: graph.wirings,
        max_degree: graph.max_degree() as u8,
        cells: cells.collect(),
    };
    let mut writer = blobs.writer()?;
    write_frame(&mut writer, &postcard::to_stdvec(&header).expect("a header is plain data"))?;
    for (cell, _) in header.cells {
        let mut moved = Graph::new(graph.dim(), graph.max_degree());
        moved.put_cell(cell, graph.shelves(cell).to_vec());
        let here;
        (here, moves) = moves.split_at(moves.partition_point(|next| next.address.cell == cell));
        here.iter().for_each(|next| moved.set_place(next.address, next.to));
        for shelf in moved.shelves(cell) {
            write_frame(&mut writer, &shelf.to_bytes())?;
        }
    }
    writer.finish()
}

pub(super) fn read(blobs: &Blobs, id: &BlobId, dim: usize) -> Result<Graph> {
    let malformed = || Error::bad_blob(id, "it is not a graph of this collection");
    let mut frames = Frames { blob: blobs.open(id)?, offset: 0, buffer: Vec::new() };
    let header: Header = postcard::from_bytes(&frames.next()?).map_err(|_| malformed())?;
    let max_degree = usize::from(header.max_degree);
    if max_degree < 2 || !header.cells.is_sorted_by(|a, b| a.0 < b.0) {
        return Err(malformed());
    }
    let mut graph = Graph::new(dim, max_degree);
    (graph.epoch, graph.wirings) = (header.epoch, header.wirings);
    for (cell, count) in header.cells {
        let mut shelves = Vec::new();
        for number in 0..count {
            let shelf = Shelf::from_bytes(&frames.next()?).map_err(|e| Error::bad_blob(id, e))?;
            let shape = (shelf.id(), shelf.anchor().len(), shelf.max_degree());
            if shape != (ShelfId { cell, number }, dim, max_degree) {
                return Err(malformed());
            }
            shelves.push(Arc::new(shelf));
        }
        graph.put_cell(cell, shelves);
    }
    Ok(graph)
}

fn write_frame(writer: &mut BlobWriter, frame: &[u8]) -> Result<()> {
    writer.write(&(frame.len() as u32).to_le_bytes())?;
    writer.write(frame)
}

struct Frames {
    blob: Blob,
    /// How far the blob has been read into the buffer.
    offset: u64,
    buffer: Vec<u8>,
}

impl Frames {
    fn next(&mut self) -> Result<Vec<u8>> {
        let length = self.take(size_of::<u32>())?.try_into().expect("four bytes were taken");
        self.take(u32::from_le_bytes(length) as usize)
    }

    fn take(&mut self, bytes: usize) -> Result<Vec<u8>> {
        while self.buffer.len() < bytes {
            let chunk = self.blob.read_range(self.offset, CHUNK_BYTES)?;
            if chunk.is_empty() {
                return Err(Error::bad_blob(self.blob.id(), "the graph is cut short"));
            }
            self.offset += chunk.len() as u64;
            self.buffer.extend(chunk);
        }
        Ok(self.buffer.drain(..bytes).collect())
    }
}
