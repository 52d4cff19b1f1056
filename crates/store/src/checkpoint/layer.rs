//! A graph on disk is a stack of layers. The lowest holds an image of every slab, and each of the
//! others holds what changed between two checkpoints.
//!
//! A layer is an outline of the graph, and then the changes of each of its slabs, each with its
//! length before it. All layers list their slabs in the same order, so a stack can be read one slab
//! at a time.

use std::fmt::Display;
use std::iter::Peekable;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_graph::{Graph, Slab, SlabChanges, SlabId};
use trellis_types::CellId;
use trellis_types::format::{self, Format, Unreadable};

use crate::blob::BlobStream;
use crate::{BlobId, BlobWriter, Blobs, Error, Result};

/// A graph's settings and its list of cells: everything but the contents of its slabs.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Outline {
    epoch: u64,
    dim: usize,
    max_degree: u8,
    /// Each cell and its number of slabs.
    cells: Vec<(CellId, u32)>,
}

impl Format for Outline {
    const NAME: &'static str = "graph outline";
}

impl Outline {
    pub fn of(graph: &Graph) -> Self {
        let cells = graph.cells().into_iter().map(|cell| (cell, graph.slabs(cell).len() as u32));
        let max_degree = graph.max_degree() as u8;
        Self { epoch: graph.epoch, dim: graph.dim(), max_degree, cells: cells.collect() }
    }

    /// Writes a layer. `fill` is called for each slab in order, to give its changes.
    pub fn write_layer(
        &self,
        blobs: &Blobs,
        mut fill: impl FnMut(SlabId, &mut SlabChanges) -> Result<()>,
    ) -> Result<BlobId> {
        let (mut writer, mut changes) = (blobs.writer()?, SlabChanges::default());
        write_frame(&mut writer, &format::encode(self))?;
        for slab in self.cells.iter().copied().flat_map(slabs_of) {
            changes.0.clear();
            fill(slab, &mut changes)?;
            write_frame(&mut writer, &changes.0)?;
        }
        writer.finish()
    }

    /// Builds a slab by replaying its changes. If they are invalid, the error names the blob
    /// `blamed`.
    pub fn replay(&self, id: SlabId, changes: &SlabChanges, blamed: &BlobId) -> Result<Slab> {
        let slab = Slab::replay(&changes.0).map_err(|error| unreadable(blamed, error))?;
        let shape = (slab.id(), slab.dim(), slab.max_degree());
        let fits = shape == (id, self.dim, self.max_degree.into());
        fits.then_some(slab).ok_or_else(|| malformed(blamed))
    }
}

/// Reads a whole stack of layers into a graph in RAM. An empty stack is an error.
pub(super) fn read(blobs: &Blobs, layers: &[BlobId], dim: usize) -> Result<Graph> {
    let top = layers.last().ok_or_else(|| Error::damaged("a manifest", "it lists no graph"))?;
    let (outline, _) = open_layer(blobs, top)?;
    if outline.dim != dim {
        return Err(malformed(top));
    }
    let (mut stack, mut changes) = (LayerStack::open(blobs, layers)?, SlabChanges::default());
    let mut graph = Graph::new(dim, outline.max_degree.into());
    graph.epoch = outline.epoch;
    for &cell in &outline.cells {
        let slabs = slabs_of(cell).map(|id| {
            changes.0.clear();
            stack.read(id, &mut changes)?;
            outline.replay(id, &changes, top).map(Arc::new)
        });
        graph.put_cell(cell.0, slabs.collect::<Result<_>>()?);
    }
    Ok(graph)
}

type Slabs = Peekable<Box<dyn Iterator<Item = SlabId>>>;

/// Consecutive layers, each with the slabs that have yet to be read from it.
pub(super) struct LayerStack(Vec<(BlobStream, Slabs)>);

impl LayerStack {
    pub fn open(blobs: &Blobs, layers: &[BlobId]) -> Result<Self> {
        let open = |id| {
            let (outline, stream) = open_layer(blobs, id)?;
            let slabs = outline.cells.into_iter().flat_map(slabs_of);
            Ok((stream, (Box::new(slabs) as Box<dyn Iterator<Item = _>>).peekable()))
        };
        layers.iter().map(open).collect::<Result<_>>().map(Self)
    }

    /// Appends every layer's changes to slab `wanted`, lowest layer first. Slabs must be requested
    /// in ascending order.
    pub fn read(&mut self, wanted: SlabId, changes: &mut SlabChanges) -> Result<()> {
        for (stream, slabs) in &mut self.0 {
            let start = changes.0.len();
            while let Some(slab) = slabs.next_if(|&slab| slab <= wanted) {
                read_frame(stream, &mut changes.0)?;
                if slab != wanted {
                    // The caller skipped this slab, because its cell has been emptied since the
                    // layer was written.
                    changes.0.truncate(start);
                }
            }
        }
        Ok(())
    }
}

fn slabs_of((cell, count): (CellId, u32)) -> impl Iterator<Item = SlabId> {
    (0..count).map(move |number| SlabId { cell, number })
}

/// Reads a layer's outline, and returns it with the rest of the layer.
fn open_layer(blobs: &Blobs, id: &BlobId) -> Result<(Outline, BlobStream)> {
    let (mut stream, mut bytes) = (blobs.open(id)?.stream(0..id.len), Vec::new());
    read_frame(&mut stream, &mut bytes)?;
    let outline: Outline = format::decode(&bytes)?;
    let is_sound = Graph::DEGREES.contains(&outline.max_degree.into())
        && outline.cells.is_sorted_by(|a, b| a.0 < b.0);
    is_sound.then_some((outline, stream)).ok_or_else(|| malformed(id))
}

fn malformed(id: &BlobId) -> Error {
    unreadable(id, "it is not a graph of this collection")
}

fn unreadable(id: &BlobId, reason: impl Display) -> Error {
    Unreadable::new("graph layer", format!("{id}: {reason}")).into()
}

fn write_frame(writer: &mut BlobWriter, frame: &[u8]) -> Result<()> {
    writer.write(&(frame.len() as u32).to_le_bytes())?;
    writer.write(frame)
}

fn read_frame(stream: &mut BlobStream, into: &mut Vec<u8>) -> Result<()> {
    let start = into.len();
    stream.append(size_of::<u32>(), into)?;
    let length = u32::from_le_bytes(into[start..].try_into().expect("four bytes were appended"));
    into.truncate(start);
    stream.append(length as usize, into)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Outline>();
    }
}
