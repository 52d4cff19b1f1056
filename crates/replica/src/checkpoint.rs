//! Saving and loading a replica's state, and deciding when a checkpoint is worth its cost.
//!
//! `trellis_store` saves the index. Two components of its manifest hold the rest: the directory's
//! table, and a [`Sidecar`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph};
use trellis_store::{
    BlobId, Blobs, CheckpointOptions, ColumnRoom, Component, Error, Manifest, Result, VectorIndex,
};
use trellis_types::format::{self, Format, FormatVersion};
use trellis_types::{Address, PointKey};
use xxhash_rust::xxh3::xxh3_64;

use crate::WriteLayout;
use crate::context::WriteContext;
use crate::erasure::ErasureReason;
use crate::job::{Lane, Product};
use crate::state::{
    Directory, DirectoryDelta, DirectoryEntry, PartitionState, ProtocolState, TableWriter, Totals,
};
use crate::upkeep::{Booking, Chore};

/// The version of every record that an import writes. Later writes have higher ones.
pub const IMPORTED_VERSION: u64 = 0;

/// A checkpoint is taken once this share of the vertices have been inserted or deleted, even if the
/// log has room, because only a checkpoint frees the disk space of deleted vectors.
const CHANGED_SHARE: f64 = 0.05;
/// The fewest inserts and deletes that make a checkpoint due, since each costs several syncs
/// however little it saves.
const MIN_CHANGES: f64 = 4096.0;
/// What one step of switching to a checkpoint's files takes. It keeps searches out.
const INSTALL_STEP_COST: Duration = Duration::from_micros(100);

/// The protocol state, and all of the directory that is not in its table.
#[derive(Serialize, Deserialize)]
pub(crate) struct Sidecar {
    pub protocol: ProtocolState,
    pub delta: DirectoryDelta,
}

impl Sidecar {
    pub fn read(blobs: &Blobs, manifest: &Manifest) -> Result<Self> {
        Ok(format::decode(&blobs.read(manifest.component(Component::Sidecar)?)?)?)
    }

    pub fn open(self, blobs: &Blobs, manifest: &Manifest) -> Result<(Directory, ProtocolState)> {
        let table = manifest.component(Component::DirectoryTable)?;
        Ok((Directory::open(blobs, table, self.delta)?, self.protocol))
    }
}

impl Format for Sidecar {
    const NAME: &'static str = "checkpoint sidecar";
    const WRITTEN_FROM: FormatVersion = FormatVersion::PAYLOADS;
}

fn write_components(
    blobs: &Blobs,
    directory: &Directory,
    protocol: ProtocolState,
) -> Result<[(Component, BlobId); 2]> {
    let (table, delta) = directory.saved_form();
    let sidecar = format::encode(&Sidecar { protocol, delta });
    Ok([(Component::DirectoryTable, table), (Component::Sidecar, blobs.write(&sidecar)?)])
}

/// Adds a directory to the checkpoint of an index that was built in bulk. `listed` holds the ids
/// whose [`directory_share`](trellis_store::directory_share) is this partition's, strictly ascending.
pub fn complete_first_checkpoint(
    blobs: &Blobs,
    mut manifest: Manifest,
    listed: impl IntoIterator<Item = (impl Into<PointKey>, Address)>,
) -> Result<Manifest> {
    let listed = Vec::from_iter(listed.into_iter().map(|(id, address)| (id.into(), address)));
    let mut writer = TableWriter::new(blobs, listed.iter().any(|(id, _)| !id.is_integer()))?;
    for (id, address) in listed {
        writer.push(id, DirectoryEntry { address, version: IMPORTED_VERSION })?;
    }
    let directory = Directory::new(writer.finish(blobs)?);
    manifest.components.extend(write_components(blobs, &directory, ProtocolState::default())?);
    Ok(manifest)
}

/// A replica's state, read back from a checkpoint.
pub struct Stored {
    pub(crate) index: VectorIndex,
    pub(crate) directory: Directory,
    pub(crate) protocol: ProtocolState,
}

impl Stored {
    /// Reads a checkpoint, blocking on the disk. With no manifest, returns an empty partition.
    pub fn load(
        blobs: &Blobs,
        layout: &WriteLayout,
        manifest: Option<&Manifest>,
        room: &ColumnRoom,
    ) -> Result<Self> {
        let schema = layout.space.schema();
        let with_columns = |mut index: VectorIndex| {
            index.reset_columns(room);
            index.with_columns(&layout.fields)
        };
        let Some(manifest) = manifest else {
            let index = VectorIndex::new(schema, Graph::new(schema.dim, DEFAULT_MAX_DEGREE));
            let (directory, protocol) = Default::default();
            return Ok(Self { index: with_columns(index), directory, protocol });
        };
        let (directory, protocol) = Sidecar::read(blobs, manifest)?.open(blobs, manifest)?;
        let index = with_columns(VectorIndex::load(blobs, schema, manifest)?);
        Ok(Self { index, directory, protocol })
    }
}

/// A snapshot of a replica's unsaved state. It is written in a background job, while the replica
/// goes on applying entries.
pub struct ReplicaCapture {
    saver_id: u64,
    patience: f64,
    afresh: bool,
    index: trellis_store::IndexCapture,
    directory: Directory,
    protocol: ProtocolState,
}

/// A checkpoint whose blobs are durable.
pub struct ReplicaCheckpoint {
    saver_id: u64,
    index: trellis_store::IndexCheckpoint,
    captured: Directory,
    written: Directory,
    totals: Totals,
    has_erased: bool,
}

impl ReplicaCapture {
    /// Blocks on the disk.
    pub fn write(self, blobs: &Blobs) -> Result<ReplicaCheckpoint> {
        let Self { saver_id, patience, afresh, index, directory: captured, protocol } = self;
        let mut index = index.write(blobs)?;
        let written = match captured.write(blobs, patience) {
            // The damage is known. If it stopped every checkpoint, the log could never be cut.
            Err(error @ Error::BadBlob { .. }) if afresh => {
                captured.keeping_table().ok_or(error)?
            }
            written => written?,
        };
        let totals = protocol.totals;
        index.manifest.components.extend(write_components(blobs, &written, protocol)?);
        Ok(ReplicaCheckpoint {
            saver_id,
            index,
            captured,
            written,
            totals,
            has_erased: patience == 0.0,
        })
    }
}

impl ReplicaCheckpoint {
    pub fn manifest(&self) -> &Manifest {
        &self.index.manifest
    }

    /// Whether it was taken to leave out all that has been deleted.
    pub fn has_erased(&self) -> bool {
        self.has_erased
    }

    /// Whether the disk had no room for a merge, so that another checkpoint should follow.
    pub fn is_cramped(&self) -> bool {
        self.index.is_cramped()
    }
}

/// One replica's progress from checkpoint to checkpoint.
pub(crate) struct Saver {
    /// Distinguishes this replica's checkpoints from those of an earlier replica that it replaced.
    saver_id: u64,
    saved: Totals,
    step: SaveStep,
    /// Whether a salvage has changed what only a checkpoint that is taken afresh would save.
    is_salvaged: bool,
    /// Whether the files may hold anything that was deleted, so that a checkpoint with no patience for garbage is due.
    must_erase: bool,
    /// The totals at the last such checkpoint.
    erased: Option<Totals>,
    /// How many records had been replaced when one was last made due.
    erased_replacements: u64,
}

enum SaveStep {
    Idle,
    Writing,
    /// It has the captured directory too, which holds what the checkpoint has replaced.
    Installing(Box<(trellis_store::IndexCheckpoint, Directory)>, Booking),
}

impl Saver {
    pub fn new(saver_id: u64, state: &PartitionState) -> Self {
        Self {
            saver_id,
            saved: state.protocol.totals,
            step: SaveStep::Idle,
            is_salvaged: false,
            must_erase: false,
            erased: None,
            erased_replacements: 0,
        }
    }

    /// Makes a checkpoint due, and has it taken afresh. None may be under way.
    pub fn save_afresh(&mut self) {
        self.is_salvaged = true;
    }

    pub fn is_due(&self, state: &PartitionState) -> bool {
        let (now, then) = (state.protocol.totals, self.saved);
        let changes = (now.inserts + now.deletes - then.inserts - then.deletes) as f64;
        let live = state.index.read().graph.counts().live();
        self.is_idle()
            && (self.is_salvaged
                || self.must_erase
                || changes >= (CHANGED_SHARE * live as f64).max(MIN_CHANGES))
    }

    /// The size of the entries that a restart would apply, plus that of the graph's journal. The
    /// journal is counted because a short entry, such as a sweep, can change much of the graph. A
    /// checkpoint would free less RAM than this. It is zero while a checkpoint is under way.
    pub fn unsaved_bytes(&self, state: &PartitionState) -> u64 {
        let entry_bytes = self.unsaved_entry_bytes(state);
        if self.is_idle() { entry_bytes + state.index.read().journal_bytes() as u64 } else { 0 }
    }

    pub fn unsaved_entry_bytes(&self, state: &PartitionState) -> u64 {
        state.protocol.totals.entry_bytes - self.saved.entry_bytes
    }

    pub fn capture(&mut self, state: &PartitionState, afresh: bool) -> Option<ReplicaCapture> {
        if !self.is_idle() {
            return None;
        }
        self.step = SaveStep::Writing;
        let afresh = afresh || self.is_salvaged;
        let patience = if self.must_erase { 0.0 } else { self.patience(state) };
        Some(ReplicaCapture {
            saver_id: self.saver_id,
            patience,
            afresh,
            index: state.index.capture(CheckpointOptions { afresh, patience }),
            directory: state.directory.clone(),
            protocol: state.protocol.clone(),
        })
    }

    /// Each replica compacts at a slightly different threshold. Replicas that change at the same rate
    /// would otherwise all rewrite their files at once.
    fn patience(&self, state: &PartitionState) -> f64 {
        let seed = [self.saver_id, state.partition.0.into()].map(u64::to_le_bytes);
        1.0 - (xxh3_64(seed.as_flattened()) % 400) as f64 / 1000.0
    }

    /// Makes a checkpoint due that leaves out all garbage, if there may be any. Returns `false` if one is
    /// under way, which may be from before a delete.
    pub fn begin_erasure(&mut self, state: &PartitionState, why: ErasureReason) -> bool {
        let Totals { deletes, entries, .. } = state.protocol.totals;
        let replacements = state.index.read().records.replacements;
        let may_have_garbage = match why {
            // A change of payload leaves the old one behind too.
            ErasureReason::Due => {
                (deletes > 0
                    || state.index.read().records.are_extended()
                    || state.protocol.graves.have_kept_remains())
                    && self.erased.is_none_or(|then| then.entries != entries)
            }
            ErasureReason::FullDisk => {
                deletes > self.erased.map_or(0, |then| then.deletes)
                    || replacements > self.erased_replacements
            }
        };
        if may_have_garbage && self.is_idle() {
            (self.must_erase, self.erased_replacements) = (true, replacements);
        }
        self.is_idle()
    }

    /// Whether the next checkpoint may take less room than the last.
    pub fn may_shrink(&self, state: &PartitionState) -> bool {
        self.must_erase || state.protocol.totals.deletes > self.saved.deletes
    }

    pub fn is_erasing(&self) -> bool {
        self.must_erase
    }

    pub fn finish(&mut self, state: &mut PartitionState, checkpoint: Option<ReplicaCheckpoint>) {
        self.step = SaveStep::Idle;
        if let Some(checkpoint) = checkpoint.filter(|done| done.saver_id == self.saver_id) {
            state.directory.install(&checkpoint.captured, checkpoint.written);
            (self.saved, self.is_salvaged) = (checkpoint.totals, false);
            if checkpoint.has_erased {
                self.must_erase = false;
                self.erased = (!checkpoint.index.is_cramped()).then_some(self.saved);
            }
            let parts = Box::new((checkpoint.index, checkpoint.captured));
            self.step = SaveStep::Installing(parts, Booking::default());
        }
    }

    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        if let SaveStep::Installing(parts, booking) = &mut self.step
            && cx.may_do(booking, Chore::Install, INSTALL_STEP_COST)
        {
            if state.index.install(&mut parts.0) {
                // Freeing all that the checkpoint has replaced can take milliseconds.
                let replaced = std::mem::replace(&mut self.step, SaveStep::Idle);
                cx.spawn(state.partition, Lane::Transfer, move || {
                    drop(replaced);
                    Product::Nothing
                });
            }
            cx.gate.open();
            cx.resume_soon();
        }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.step, SaveStep::Idle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_are_unchanged() {
        trellis_golden::check::<Sidecar>();
    }
}
