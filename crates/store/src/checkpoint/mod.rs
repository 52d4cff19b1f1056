//! Saving an index while it goes on changing, in three steps:
//!
//! 1. [`Index::capture`] takes a copy-on-write clone, on the control thread.
//! 2. [`Capture::write`] writes a segment and the graph, in the background.
//! 3. [`SharedIndex::install`] points the live index at the new segment, on the control thread.
//!
//! An index has one checkpoint under way at a time. One that fails or is dropped changes nothing.

mod graph_file;
mod manifest;

use trellis_graph::Graph;
use trellis_types::{Address, Schema};

pub use self::manifest::Manifest;
use crate::records::Merge;
use crate::{Blobs, Error, Index, Records, Result, SharedIndex};

/// How many places are rewritten under one hold of the lock.
const MOVES_PER_HOLD: usize = 4096;

/// An index as it was at one moment.
pub struct Capture(Index);

/// A checkpoint whose blobs are durable.
pub struct Checkpoint {
    pub manifest: Manifest,
    merge: Merge,
    moves: Vec<Move>,
}

/// A record that the checkpoint has put in a new place.
struct Move {
    address: Address,
    from: u32,
    to: u32,
}

impl Index {
    /// Reads a checkpoint's graph into RAM and opens its segments. It blocks.
    pub fn load(blobs: &Blobs, schema: Schema, manifest: &Manifest) -> Result<Self> {
        let graph = graph_file::read(blobs, &manifest.graph, schema.dim)?;
        let records = Records::open(blobs, schema, &manifest.segments)?;
        if live_vertices(&graph).any(|(_, place)| records.locate(place).is_none()) {
            return Err(Error::bad_blob(&manifest.graph, "a live vertex has no record"));
        }
        Ok(Self { graph, records, generation: 0 })
    }

    pub fn capture(&self) -> Capture {
        Capture(self.clone())
    }
}

impl Capture {
    pub fn write(self, blobs: &Blobs) -> Result<Checkpoint> {
        let Index { graph, records, .. } = &self.0;
        let merge = Merge::write(blobs, records, || live_vertices(graph).map(|(_, place)| place))?;
        let mut vertices = live_vertices(graph);
        let moves: Vec<Move> = (merge.moves())
            .map(|(from, to)| {
                let found = vertices.find(|&(_, place)| place == from);
                Move { address: found.expect("records move in address order").0, from, to }
            })
            .collect();
        let graph = graph_file::write(blobs, graph, &moves)?;
        let manifest = Manifest { graph, segments: merge.entries(), attachments: Vec::new() };
        Ok(Checkpoint { manifest, merge, moves })
    }
}

impl SharedIndex {
    /// Frees the tail and the segments that a checkpoint of this very index has replaced.
    /// Searches go on meanwhile: both places of a record are valid until the end.
    pub fn install(&self, checkpoint: Checkpoint) -> Manifest {
        let Checkpoint { manifest, merge, moves } = checkpoint;
        merge.begin(&mut self.write().records);
        for moves in moves.chunks(MOVES_PER_HOLD) {
            let mut index = self.write();
            for &Move { address, from, to } in moves {
                // Otherwise the slot has been freed since the capture, and perhaps reused.
                if index.graph.place(address) == Some(from) {
                    index.graph.set_place(address, to);
                }
            }
            parking_lot::RwLockWriteGuard::unlock_fair(index);
        }
        // Dropping a segment frees its cached blocks, which must not happen under the lock.
        let former_segments = merge.finish(&mut self.write().records);
        drop(former_segments);
        manifest
    }
}

/// The address and place of each live vertex, in address order.
fn live_vertices(graph: &Graph) -> impl Iterator<Item = (Address, u32)> {
    graph.all_shelves().flat_map(|shelf| {
        let live = (0..shelf.slots()).filter(|&index| shelf.state(index).is_live());
        live.map(|index| (shelf.id().address(index), shelf.place(index)))
    })
}
