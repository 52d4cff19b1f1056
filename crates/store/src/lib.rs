//! What a server keeps on disk, and how it gets it back.
//!
//! Only the [`Log`] is ever written in place. Everything else is an immutable [`Blob`], and a
//! replica's checkpoint is a [`Manifest`] that lists blobs. A [`VectorIndex`] is what a replica
//! keeps in RAM: its graph, and the [`Records`] that say where each full vector lies. Searches
//! fetch those through the [`BlockCache`] and a [`Reader`]. All of this is built on the [`Disk`]
//! trait, so that a simulator can cut the power.

mod amendments;
mod arrivals;
mod blob;
mod cache;
mod checkpoint;
mod columns;
mod directory_share;
mod directory_writes;
mod disk;
mod error;
mod forwarding_pointers;
mod gate;
mod index;
mod inline_grantors;
mod log;
mod log_positions;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "only a host makes one")]
mod reader;
mod records;
mod revoked_edges;
mod small_file;
mod tiers;

pub use arrivals::{Arrival, ArrivalWatch, Arrivals, Move, Reassignment};
pub use blob::{BLOCK_PAYLOAD_BYTES, Blob, BlobId, BlobWriter, Blobs, Verification};
pub use cache::BlockCache;
pub use checkpoint::{CheckpointOptions, Component, IndexCapture, IndexCheckpoint, Manifest};
pub use columns::{ColumnBuild, ColumnCatchUp, ColumnRoom, Columns, Matcher, SlotMask, Verdict};
pub use directory_share::directory_share;
pub use directory_writes::{DirectoryWrites, FinishedWrite, LogSpan, WriteWatch};
pub use disk::{
    Disk, Faults, File, MIN_FREE_BYTES_FOR_DELETES, Marker, MemoryDisk, PAGE_BYTES, Pages,
    ReadOnlyDisk, RealDisk, TemporaryFile, VolumeIdentity, keep_marker,
};
pub use error::{Error, Result};
pub use forwarding_pointers::{
    ForwardingPointer, ForwardingPointers, POINTERS_KEPT_FOR, PointerCursor,
};
pub use gate::{Gate, NoGate};
pub use index::{Provisional, SharedIndex, VectorIndex};
pub use inline_grantors::{InlineGrantors, InlineQuorum};
pub use log::{Log, LogRemains, Replay, Signature};
pub use log_positions::{LogPosition, LogPositions};
pub use reader::{Reader, read_depth};
pub use records::{
    BatchScan, Cut, CutReader, CutRecord, Fate, HeldRecord, Located, LostRecord, Neighbour,
    OwnedRecord, PayloadWish, Record, RecordHandle, Records, RecordsInRam, Remains, ScanQuery,
    SegmentEntry, SegmentWriter, SlabKeys, SlabMatches, SlotKey, Sought, Tally, UnlistedBlobs,
    Watch, WholeRecord, keep_nearest,
};
pub use revoked_edges::{RevokedEdges, SlotSet};
pub use small_file::{read_small_file, write_small_file};
