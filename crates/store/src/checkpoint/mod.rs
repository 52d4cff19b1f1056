//! Saving what has changed in an index while it goes on changing, in three steps:
//!
//! 1. [`SharedIndex::capture`] takes the graph's journal and the new records, on the control thread.
//! 2. [`IndexCapture::write`] writes them as a layer and a segment, in the background. It merges
//!    earlier ones with them if it is time, from the disk, so the graph in RAM is neither locked
//!    nor copied.
//! 3. [`SharedIndex::install`] points the live index at the new segment, on the control thread.
//!
//! An index has one checkpoint under way at a time. One that fails or is dropped loses nothing.

mod layer;
mod listing;
mod manifest;

use std::sync::Arc;

use trellis_graph::{Graph, Journal, SlabChanges, SlabId};
use trellis_types::{Address, Schema};

use self::layer::{LayerStack, Outline};
use self::listing::{Listing, Unlisted};
pub use self::manifest::{Component, Manifest};
use crate::records::{Merge, MovedRecord};
use crate::tiers::how_many_to_merge;
use crate::{BlobId, Blobs, Error, Records, Result, SharedIndex, VectorIndex};

/// How many records' places one call of [`SharedIndex::install`] rewrites. It bounds how long the
/// index is locked.
const MOVES_PER_HOLD: usize = 1024;
/// A graph of up to this many slots is listed at its capture, which takes a fraction of a millisecond.
/// So a server with little memory never has to copy a slab.
const MAX_LISTED: usize = 1 << 15;
/// How many bad segments a checkpoint may keep. There are only so many numbers for segments.
const MAX_SPARED: usize = 16;
/// All layers are folded into one when the upper ones together reach this share of the lowest's
/// size, or sooner with less [`CheckpointOptions::patience`]. It is halved by the time that the segments
/// have half of the garbage that they may, so that the two together waste no more than a quarter.
const MAX_UPPER_SHARE: f64 = 0.5;
/// The same, if other servers on the host share the lowest layer. A fold does not free that one, so an
/// earlier fold would take far more room than it gave back.
const MAX_UPPER_SHARE_OF_SHARED: f64 = 1.0;

/// What has been saved or captured of a graph. Replaying these layers, then these journals, and
/// then the graph's current journal gives the graph in RAM.
#[derive(Clone, Default)]
pub(crate) struct SavedLayers {
    layers: Vec<BlobId>,
    /// The journals that checkpoints have captured. They are kept until a checkpoint that holds
    /// them is installed.
    journals: Vec<Arc<Journal>>,
}

impl SavedLayers {
    pub fn journal_bytes(&self) -> usize {
        self.journals.iter().map(|journal| journal.bytes()).sum()
    }
}

/// How a checkpoint is to be taken.
#[derive(Clone, Copy)]
pub struct CheckpointOptions {
    /// Save the whole graph from RAM, because the layers on disk may be damaged.
    pub afresh: bool,
    /// From 0 to 1: how near to their limits layers and garbage may come before they are compacted.
    /// Replicas that get similar writes should be given different values, or all would compact at
    /// once. With 0 the new files hold nothing that has been deleted.
    pub patience: f64,
}

impl Default for CheckpointOptions {
    fn default() -> Self {
        Self { afresh: false, patience: 1.0 }
    }
}

/// What an index had not saved at one moment.
pub struct IndexCapture {
    options: CheckpointOptions,
    outline: Outline,
    live: usize,
    saved: SavedLayers,
    records: Records,
    /// A large graph is listed in the background.
    listing: std::result::Result<Listing, Unlisted>,
    /// A clone of the whole graph, if it is to be saved afresh.
    image: Option<Graph>,
}

/// A checkpoint whose blobs are durable.
pub struct IndexCheckpoint {
    pub manifest: Manifest,
    merge: Merge,
    installed_moves: usize,
    /// What installing replaces. It is kept so that whoever drops the checkpoint pays for freeing it.
    _replaced: (Records, SavedLayers),
}

impl IndexCheckpoint {
    /// Whether it left segments unmerged, or codes unerased, for lack of room. A checkpoint that failed for that would keep
    /// the log from being cut, which is what makes room.
    pub fn is_cramped(&self) -> bool {
        self.merge.is_cramped
    }
}

impl VectorIndex {
    /// Reads a checkpoint's graph into RAM and opens its segments. It blocks.
    pub fn load(blobs: &Blobs, schema: Schema, manifest: &Manifest) -> Result<Self> {
        let unlabelled = manifest.components.iter().map(|&(_, id)| (id, 0));
        let segments = manifest.segments.iter().map(|entry| (entry.blob, entry.label()));
        for (id, label) in unlabelled.chain(segments) {
            blobs.open(&id)?.verify_if_salt_is_weak(label)?;
        }
        let graph = read_graph(blobs, manifest, schema.dim)?;
        let records = Records::open(blobs, schema, &manifest.segments)?;
        if live_vertices(&graph).any(|(_, place)| !records.holds(place)) {
            return Err(Error::bad_blob(&manifest.layers[0], "a live vertex has no record"));
        }
        records.load_digests(&graph);
        let saved = SavedLayers { layers: manifest.layers.clone(), journals: Vec::new() };
        Ok(Self { records, saved, ..Self::new(schema, graph) })
    }

    /// The size of the graph's changes that no installed checkpoint holds.
    pub fn journal_bytes(&self) -> usize {
        self.saved.journal_bytes() + self.graph.journal_bytes()
    }

    fn seal_journal(&mut self) {
        self.saved.journals.push(Arc::new(self.graph.rotate_journal()));
    }

    /// Captures what is unsaved. The graph's current journal must be empty: call `seal_journal`
    /// first.
    fn capture(&self, mut options: CheckpointOptions) -> IndexCapture {
        options.afresh |= self.saved.layers.is_empty();
        let unlisted = Unlisted::of(&self.graph);
        let (saved, records) = (self.saved.clone(), self.records.clone());
        let listing = match self.graph.counts().slots() <= MAX_LISTED {
            true => Ok(unlisted.list(&saved, &records, options.patience)),
            false => Err(unlisted),
        };
        let image = options.afresh.then(|| self.graph.clone());
        let (outline, live) = (Outline::of(&self.graph), self.graph.counts().live());
        IndexCapture { options, outline, live, saved, records, listing, image }
    }
}

pub(crate) fn read_graph(blobs: &Blobs, manifest: &Manifest, dim: usize) -> Result<Graph> {
    manifest.layers.iter().try_for_each(|id| blobs.open(id)?.verify_if_salt_is_weak(0))?;
    layer::read(blobs, &manifest.layers, dim)
}

impl IndexCapture {
    pub fn write(self, blobs: &Blobs) -> Result<IndexCheckpoint> {
        let Self { options, outline, live, saved, records, listing, image } = self;
        let Listing { vertices, is_whole, has_equal_points, graph_bytes } =
            listing.unwrap_or_else(|unlisted| unlisted.list(&saved, &records, options.patience));
        let records = records.writing_digests(has_equal_points);
        let mut merge = match &image {
            Some(graph) => merge_afresh(blobs, &records, graph, options.patience)?,
            None if is_whole => {
                let live = || vertices.iter().copied();
                let plan = Merge::plan(&records, live, options.patience, &[], blobs.room_bytes());
                drop(vertices);
                plan.write(blobs, &records)?
            }
            None => Merge::plan_flush(&records, vertices).write(blobs, &records)?,
        };
        let layers = match image {
            Some(graph) => vec![write_image(blobs, &graph, &merge.moves)?],
            None => {
                let upper_share = options.patience
                    * match blobs
                        .open(&saved.layers[0])
                        .is_ok_and(|lowest| lowest.file().is_shared())
                    {
                        true => MAX_UPPER_SHARE_OF_SHARED,
                        false => MAX_UPPER_SHARE * (1.0 - merge.garbage_level(live)).max(0.5),
                    };
                write_changes(blobs, &outline, &saved, &mut merge, upper_share, graph_bytes)?
            }
        };
        let manifest = Manifest::new(layers, merge.entries());
        Ok(IndexCheckpoint { manifest, merge, installed_moves: 0, _replaced: (records, saved) })
    }
}

/// Merges the segments that are due. A checkpoint that is taken afresh is of a replica that knows of
/// its damage. It leaves a segment that it cannot read as it is, or the log could never be cut.
fn merge_afresh(blobs: &Blobs, records: &Records, graph: &Graph, patience: f64) -> Result<Merge> {
    let mut spared = Vec::new();
    loop {
        let live = || live_vertices(graph);
        let plan = Merge::plan(records, live, patience, &spared, blobs.room_bytes());
        match plan.write(blobs, records) {
            Err(Error::BadBlob { blob, .. }) if spared.len() < MAX_SPARED => spared.push(blob),
            merge => return merge,
        }
    }
}

/// Writes a whole graph as one layer, with its places as they will be after `moves`.
fn write_image(blobs: &Blobs, graph: &Graph, mut moves: &[MovedRecord]) -> Result<BlobId> {
    Outline::of(graph).write_layer(blobs, |id, changes| {
        changes.image(graph.slab(id).expect("a slab of the outline"));
        note_moves(id, &mut moves, changes);
        Ok(())
    })
}

/// Writes the journals and the moves of `merge` as a new layer, merging earlier layers into it if that is due
/// and the disk has the room. Returns the new stack.
fn write_changes(
    blobs: &Blobs,
    outline: &Outline,
    saved: &SavedLayers,
    merge: &mut Merge,
    upper_share: f64,
    graph_bytes: u64,
) -> Result<Vec<BlobId>> {
    let mut moves = &merge.moves[..];
    let (lowest, upper) = saved.layers.split_first().expect("the first checkpoint is an image");
    let newest_first: Vec<u64> = upper.iter().rev().map(|layer| layer.len).collect();
    let new_bytes = (saved.journal_bytes() + moves.len() * SlabChanges::PLACE_BYTES) as u64;
    let room_bytes = blobs.room_bytes();
    let upper_bytes = new_bytes + newest_first.iter().sum::<u64>();
    let is_fold_due = upper_bytes as f64 > upper_share * lowest.len as f64;
    let folds = is_fold_due && lowest.len.max(graph_bytes) < room_bytes;
    // Only a fold erases the codes of deleted vectors.
    merge.is_cramped |= is_fold_due && !folds && upper_share == 0.0;
    let mut merged_bytes = new_bytes;
    let fitting = newest_first.iter().take_while(|&&bytes| {
        merged_bytes += bytes;
        merged_bytes < room_bytes
    });
    let fitting = &newest_first[..fitting.count()];
    let kept = match folds {
        true => 0,
        false => saved.layers.len() - how_many_to_merge(new_bytes, fitting),
    };
    let (kept, merged) = saved.layers.split_at(kept);
    let mut stack = LayerStack::open(blobs, merged)?;
    let layer = outline.write_layer(blobs, |id, changes| {
        stack.read(id, changes)?;
        saved.journals.iter().for_each(|journal| changes.0.extend(journal.changes(id)));
        note_moves(id, &mut moves, changes);
        if folds {
            let slab = outline.replay(id, changes, lowest)?;
            changes.0.clear();
            changes.image(&slab);
        }
        Ok(())
    })?;
    Ok([kept, &[layer]].concat())
}

/// Removes this slab's moves from the front of `moves`, and adds the records' new places to
/// `changes`.
fn note_moves(slab: SlabId, moves: &mut &[MovedRecord], changes: &mut SlabChanges) {
    while let Some((MovedRecord { address, to, .. }, rest)) = moves.split_first()
        && let (on, index) = SlabId::of(*address)
        && on == slab
    {
        changes.set_place(index, *to);
        *moves = rest;
    }
}

impl SharedIndex {
    /// Captures what a checkpoint must save. Only the thread that writes the index may call this.
    pub fn capture(&self, options: CheckpointOptions) -> IndexCapture {
        self.begin_activity("checkpoint");
        self.write().seal_journal();
        self.open_gate();
        self.read().capture(options)
    }

    /// Takes one short step in switching to a checkpoint that was captured from this index, and
    /// returns whether that was the last step. The index may be searched and changed between steps,
    /// because a moved record's old and new places are both valid until the end.
    pub fn install(&self, checkpoint: &mut IndexCheckpoint) -> bool {
        let IndexCheckpoint { manifest, merge, installed_moves, .. } = checkpoint;
        self.begin_activity("checkpoint");
        let moves = merge.moves[*installed_moves..].iter().take(MOVES_PER_HOLD);
        // Wait for the rows' cache misses while searches still run.
        for (slab, row) in moves.clone().map(|moved| SlabId::of(moved.address)) {
            if let Some(slab) = self.read().graph.slab(slab).filter(|slab| row < slab.slots()) {
                slab.prefetch_row(row);
            }
        }
        let mut index = self.write();
        if *installed_moves == 0 {
            merge.begin(&mut index.records);
        }
        for &MovedRecord { address, from, to } in moves {
            // If the place differs, the slot has been freed since the capture, and perhaps reused.
            if index.graph.place(address) == Some(from) {
                index.graph.set_place(address, to);
            }
            *installed_moves += 1;
        }
        if *installed_moves < merge.moves.len() {
            return false;
        }
        merge.finish(&mut index.records);
        index.saved = SavedLayers { layers: manifest.layers.clone(), journals: Vec::new() };
        true
    }
}

/// The address and place of each live vertex, in address order.
pub(crate) fn live_vertices(graph: &Graph) -> impl Iterator<Item = (Address, u32)> {
    graph.all_slabs().flat_map(|slab| (0..slab.slots()).filter_map(|at| listing::if_live(slab, at)))
}
