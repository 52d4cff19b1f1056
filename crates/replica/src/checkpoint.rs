//! Saving and loading a replica's state, and deciding when a checkpoint is worth its cost.
//!
//! The store saves the index. Two attachments hold the rest: the directory's table, and the ledger.

use serde::{Deserialize, Serialize};
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph};
use trellis_store::{BlobId, Blobs, Error, Index, Manifest, Result};
use trellis_types::{Address, PartitionId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Layout;
use crate::state::{Directory, Fences, Ledger, Listing, State, Table, TableWriter, Totals};

/// The version of every record that an import writes. Later writes have higher ones.
pub const IMPORTED_VERSION: u64 = 0;

const FORMAT: u8 = 1;
/// A checkpoint rewrites the whole graph, so it waits until about this share of the vertices have
/// been inserted or deleted. Then the bytes written for each write are the same at any size.
const CHANGED_SHARE: f64 = 0.05;
/// A checkpoint also has a fixed cost, of several syncs.
const MIN_CHANGES: f64 = 4096.0;
/// These bound the RAM that unsaved records take, and the log that a restart must replay.
const MAX_TAIL_BYTES: f64 = (32 << 20) as f64;
const MAX_ENTRY_BYTES: f64 = (96 << 20) as f64;

/// The second attachment.
#[derive(Serialize, Deserialize)]
struct Annex {
    format: u8,
    ledger: Ledger,
    fences: Fences,
}

fn attach(blobs: &Blobs, table: &Table, ledger: Ledger) -> Result<Vec<BlobId>> {
    let annex = Annex { format: FORMAT, ledger, fences: table.fences.clone() };
    let annex = postcard::to_stdvec(&annex).expect("an annex is plain data");
    Ok(vec![*table.blob.id(), blobs.write(&annex)?])
}

/// Adds a directory to the checkpoint of an index that was built in bulk. `listed` holds the ids
/// whose [`directory_share`](trellis_store::directory_share) is this partition's, strictly ascending.
pub fn complete_first_checkpoint(
    blobs: &Blobs,
    manifest: Manifest,
    listed: impl IntoIterator<Item = (u64, Address)>,
) -> Result<Manifest> {
    let mut writer = TableWriter::new(blobs)?;
    for (id, address) in listed {
        writer.push(id, Listing { address, version: IMPORTED_VERSION })?;
    }
    let attachments = attach(blobs, &writer.finish(blobs)?, Ledger::default())?;
    Ok(Manifest { attachments, ..manifest })
}

/// A replica's state, read back from a checkpoint.
pub struct Stored {
    pub(crate) index: Index,
    pub(crate) directory: Directory,
    pub(crate) ledger: Ledger,
}

impl Stored {
    /// Blocks on the disk. With no manifest, the partition is empty.
    pub fn load(blobs: &Blobs, layout: &Layout, manifest: Option<&Manifest>) -> Result<Self> {
        let schema = layout.space.schema();
        let Some(manifest) = manifest else {
            let index = Index::new(schema, Graph::new(schema.dim, DEFAULT_MAX_DEGREE));
            return Ok(Self { index, directory: Directory::default(), ledger: Ledger::default() });
        };
        let unknown =
            || Error::Damaged { file: "a checkpoint".into(), reason: "unknown format".into() };
        let [table, annex] = manifest.attachments.as_slice() else { return Err(unknown()) };
        let Ok(Annex { format: FORMAT, ledger, fences }) =
            postcard::from_bytes(&blobs.read(annex)?)
        else {
            return Err(unknown());
        };
        let directory = Directory::new(Table::open(blobs, table, fences)?);
        Ok(Self { index: Index::load(blobs, schema, manifest)?, directory, ledger })
    }
}

/// A replica's state at one moment. Taking it is cheap, and writing it does not hold the replica up.
pub struct Capture {
    generation: u64,
    index: trellis_store::Capture,
    directory: Directory,
    ledger: Ledger,
}

/// A checkpoint whose blobs are durable.
pub struct Checkpoint {
    generation: u64,
    index: trellis_store::Checkpoint,
    directory: Directory,
    table: Table,
    totals: Totals,
}

impl Capture {
    /// Blocks on the disk.
    pub fn write(self, blobs: &Blobs) -> Result<Checkpoint> {
        let Self { generation, index, directory, ledger } = self;
        let mut index = index.write(blobs)?;
        let (table, totals) = (directory.write(blobs)?, ledger.totals);
        index.manifest.attachments = attach(blobs, &table, ledger)?;
        Ok(Checkpoint { generation, index, directory, table, totals })
    }
}

impl Checkpoint {
    pub fn manifest(&self) -> &Manifest {
        &self.index.manifest
    }
}

/// One replica's progress from checkpoint to checkpoint.
pub(crate) struct Saver {
    /// Tells this replica's checkpoints from those of one that it has replaced.
    generation: u64,
    saved: Totals,
    under_way: bool,
}

impl Saver {
    pub fn new(generation: u64, state: &State) -> Self {
        Self { generation, saved: state.ledger.totals, under_way: false }
    }

    pub fn is_due(&self, state: &State) -> bool {
        let (now, then, index) = (state.ledger.totals, self.saved, state.index.read());
        let changes = (now.inserts + now.deletes - then.inserts - then.deletes) as f64;
        let enough_changes = (CHANGED_SHARE * index.graph.counts().live() as f64).max(MIN_CHANGES);
        let need = (changes / enough_changes)
            .max(index.records.tail_bytes() as f64 / MAX_TAIL_BYTES)
            .max((now.entry_bytes - then.entry_bytes) as f64 / MAX_ENTRY_BYTES);
        !self.under_way && need >= self.threshold(state.partition)
    }

    /// From 0.75 to 1.25, anew for each checkpoint, so that replicas that change at the same rate
    /// do not all save at once.
    fn threshold(&self, partition: PartitionId) -> f64 {
        let seed = [self.generation, self.saved.entries, partition.0.into()].map(u64::to_le_bytes);
        0.75 + (xxh3_64(seed.as_flattened()) % 512) as f64 / 1024.0
    }

    pub fn capture(&mut self, state: &State) -> Option<Capture> {
        (!std::mem::replace(&mut self.under_way, true)).then(|| Capture {
            generation: self.generation,
            index: state.index.read().capture(),
            directory: state.directory.clone(),
            ledger: state.ledger.clone(),
        })
    }

    pub fn finish(&mut self, state: &mut State, checkpoint: Option<Checkpoint>) {
        self.under_way = false;
        if let Some(checkpoint) = checkpoint.filter(|done| done.generation == self.generation) {
            state.index.install(checkpoint.index);
            state.directory.install(&checkpoint.directory, checkpoint.table);
            self.saved = checkpoint.totals;
        }
    }
}
