//! The write path: how a write is saved, linked into the graph, and in the end reclaimed.
//!
//! Every write goes through the first three steps. A new vertex then goes through the fourth, and
//! the vertex that a delete or an overwrite has removed goes through the fifth.
//!
//! 1. Any server's `gateway` sends it to the leader of the partition that its id hashes to.
//! 2. That leader's `directory_owner` looks the id up in the `directory`, and commits an intent.
//! 3. The intent sends messages through an `outbox`, each after the ack of the one before. A `Put`
//!    goes to the partition of the vector's home cell. An overwrite then sends a `Supersede` to the
//!    old vector's partition, if that is another, and a `Confirm` to the new one's. A delete sends
//!    only a `Remove`. The last ack shows that every search sees the write, and the client is told.
//! 4. The vertex is fresh, and searches find it by scanning. Its leader links it, with a search of
//!    its own. The search also plans the edges back, which the leader sends to their partitions
//!    (`back_edges`).
//! 5. A removed vertex is a tombstone until every partition has swept its edges to it (`reclaim`).
//!
//! When a collection's cells change, each leader's `reassigner` sends the vectors whose homes have
//! changed through the same steps. Before that its `donor` hands new partitions their shares of
//! the directory.
//!
//! After a revival, a `custodian` makes sure that the partition still agrees with the others.
//!
//! `state` is what replicas agree on, and `leader` decides which commands change it. Nothing here
//! does I/O, reads a clock or starts a thread: [`Partitions`] is told what has happened, and says
//! what to do.

mod beat;
mod by_partition;
mod check;
mod checkpoint;
mod column_refill;
mod context;
mod declared_fields;
mod edit;
mod erasure;
mod fetch;
mod gateway;
mod job;
mod layout;
mod leader;
mod linker;
mod locate;
mod long_vectors;
mod memory_gauge;
mod message;
mod offline;
mod partitions;
mod replica;
mod request;
mod rescue;
mod salvage;
mod state;
mod topology;
mod unpacker;
mod upkeep;
mod window;

pub use beat::Beat;
pub use checkpoint::{
    IMPORTED_VERSION, ReplicaCapture, ReplicaCheckpoint, Stored, complete_first_checkpoint,
};
pub use context::Output;
pub use declared_fields::DeclaredFields;
pub use edit::{Edit, Guard, Precondition, Versioned};
pub use erasure::{EraseWithin, ErasureReason};
pub use job::{Done, Lane, ReplicaJob};
pub use layout::{Family, WriteLayout};
pub use locate::{IdsByDirectory, Locations, Lookups};
pub use long_vectors::PartitionSummary;
pub use message::ReplicaPacket;
pub use offline::{Doubt, ReplicaFiles, Salvage, SalvageLayout, SalvageReport};
pub use partitions::Partitions;
pub use request::{
    CheckStep, CheckSummary, Error, GrowthProgress, Operation, Refusal, ReplicaFigures, RequestId,
    StoredVector, Wanted, Write, WriteOutcome, WritePathReply, Written,
};
pub use rescue::Wreck;
pub use state::{Graves, IdPage, may_begin_a_write};
pub use topology::{KnownPlacement, Topology};
pub use upkeep::{Booking, COPY_COST_PER_MIB, Chore, Loads, REASSIGNMENT_COST, UpkeepBudget};
