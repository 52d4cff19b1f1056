//! Saving and loading a replica's state, and deciding when a checkpoint is worth its cost.
//!
//! The store saves the index. Two attachments hold the rest: the directory's table, and an annex.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph};
use trellis_store::{BlobId, Blobs, Index, Manifest, Manner, Result};
use trellis_types::format::{self, Format, FormatVersion, Unreadable};
use trellis_types::{Address, Moment};
use xxhash_rust::xxh3::xxh3_64;

use crate::Layout;
use crate::context::Context;
use crate::state::{Directory, Ledger, Listing, State, Supplement, TableWriter, Totals};

/// The version of every record that an import writes. Later writes have higher ones.
pub const IMPORTED_VERSION: u64 = 0;

/// Only a checkpoint gives back the disk of deleted vectors, so one is taken when this share of the
/// vertices have been inserted or deleted, even if the log has room.
const CHANGED_SHARE: f64 = 0.05;
/// A checkpoint has a fixed cost, of several syncs.
const MIN_CHANGES: f64 = 4096.0;
/// Between two steps of switching to a checkpoint. Each keeps searches out of the replica.
const INSTALL_PAUSE: Duration = Duration::from_millis(5);

/// The second attachment.
#[derive(Serialize, Deserialize)]
struct Annex {
    ledger: Ledger,
    supplement: Supplement,
}

impl Format for Annex {
    const NAME: &'static str = "checkpoint annex";
}

fn attach(blobs: &Blobs, directory: &Directory, ledger: Ledger) -> Result<Vec<BlobId>> {
    let (table, supplement) = directory.saved_form();
    let annex = format::encode(&Annex { ledger, supplement });
    Ok(vec![table, blobs.write(&annex)?])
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
    let attachments = attach(blobs, &Directory::new(writer.finish(blobs)?), Ledger::default())?;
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
        let [table, annex] = manifest.attachments.as_slice() else {
            return Err(Unreadable::new(Manifest::NAME, "it has unknown attachments").into());
        };
        let Annex { ledger, supplement } = format::decode(&blobs.read(annex)?)?;
        let directory = Directory::open(blobs, table, supplement)?;
        Ok(Self { index: Index::load(blobs, schema, manifest)?, directory, ledger })
    }
}

/// What a replica had not saved at one moment. Writing it does not hold the replica up.
pub struct Capture {
    incarnation: u64,
    patience: f64,
    index: trellis_store::Capture,
    directory: Directory,
    ledger: Ledger,
}

/// A checkpoint whose blobs are durable.
pub struct Checkpoint {
    incarnation: u64,
    index: trellis_store::Checkpoint,
    captured: Directory,
    written: Directory,
    totals: Totals,
}

impl Capture {
    /// Blocks on the disk.
    pub fn write(self, blobs: &Blobs) -> Result<Checkpoint> {
        let Self { incarnation, patience, index, directory: captured, ledger } = self;
        let mut index = index.write(blobs)?;
        let written = captured.write(blobs, patience)?;
        let totals = ledger.totals;
        index.manifest.attachments = attach(blobs, &written, ledger)?;
        Ok(Checkpoint { incarnation, index, captured, written, totals })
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
    incarnation: u64,
    saved: Totals,
    step: Step,
}

enum Step {
    Idle,
    Writing,
    Installing { index: Box<trellis_store::Checkpoint>, at: Moment },
}

impl Saver {
    pub fn new(incarnation: u64, state: &State) -> Self {
        Self { incarnation, saved: state.ledger.totals, step: Step::Idle }
    }

    pub fn is_due(&self, state: &State) -> bool {
        let (now, then) = (state.ledger.totals, self.saved);
        let changes = (now.inserts + now.deletes - then.inserts - then.deletes) as f64;
        let live = state.index.read().graph.counts().live();
        self.is_idle() && changes >= (CHANGED_SHARE * live as f64).max(MIN_CHANGES)
    }

    /// The entries that a restart would apply, and what they did to the graph: a sweep does much in
    /// a few bytes. The RAM that a checkpoint would free is less than this.
    pub fn unsaved_bytes(&self, state: &State) -> u64 {
        let entry_bytes = state.ledger.totals.entry_bytes - self.saved.entry_bytes;
        if self.is_idle() { entry_bytes + state.index.read().journal_bytes() as u64 } else { 0 }
    }

    pub fn capture(
        &mut self,
        state: &State,
        afresh: bool,
        format: FormatVersion,
    ) -> Option<Capture> {
        if !self.is_idle() {
            return None;
        }
        self.step = Step::Writing;
        // Replicas that change alike would otherwise all come to their rewrites at once.
        let seed = [self.incarnation, state.partition.0.into()].map(u64::to_le_bytes);
        let patience = 1.0 - (xxh3_64(seed.as_flattened()) % 400) as f64 / 1000.0;
        Some(Capture {
            incarnation: self.incarnation,
            patience,
            index: state.index.capture(Manner { afresh, patience, format }),
            directory: state.directory.clone(),
            ledger: state.ledger.clone(),
        })
    }

    pub fn finish(&mut self, state: &mut State, checkpoint: Option<Checkpoint>) {
        self.step = Step::Idle;
        if let Some(checkpoint) = checkpoint.filter(|done| done.incarnation == self.incarnation) {
            state.directory.install(&checkpoint.captured, checkpoint.written);
            self.saved = checkpoint.totals;
            self.step = Step::Installing { index: Box::new(checkpoint.index), at: Moment::ZERO };
        }
    }

    pub fn poll(&mut self, cx: &mut Context, state: &State) {
        if let Step::Installing { index, at } = &mut self.step
            && cx.due(*at)
        {
            if state.index.install(index) {
                self.step = Step::Idle;
            } else {
                *at = cx.now + INSTALL_PAUSE;
                cx.wake_at(*at);
            }
            cx.gate.open();
        }
    }

    fn is_idle(&self) -> bool {
        matches!(self.step, Step::Idle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Annex>();
    }
}
