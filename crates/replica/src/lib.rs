//! The write path: how a write is saved, wired into the graph, and in the end reclaimed.
//!
//! An upsert goes through these steps, and a delete through the first three.
//!
//! 1. Any server's `gateway` sends it to the leader of the partition that its id hashes to.
//! 2. That leader's `registrar` looks the id up in the `directory`, and commits an intent.
//! 3. The intent posts `mail`: a `Put` to the partition of the vector's home cell, and then a `Drop`
//!    to that of the old vector, if any, after which a `Confirm` lets searches return the new one.
//!    The last receipt shows that every search sees the write, and the client is told so.
//! 4. The vertex is fresh, and searches find it by scanning. Its leader has it wired by a search
//!    of its own. Mail offers back-edges to other partitions, whose leaders place them (`linking`).
//! 5. A dropped vertex is a tombstone until every partition has swept its edges to it (`reclaim`).
//!
//! When a collection's cells change, each leader's `mover` sends the vectors whose homes have
//! changed through the same steps. Before that its `giver` hands new partitions their shares of
//! the directory.
//!
//! `state` is what replicas agree on, and `leader` decides which commands change it. Nothing here
//! does I/O, reads a clock or starts a thread: [`Partitions`] is told what has happened, and says
//! what to do.

mod check;
mod checkpoint;
mod context;
mod gateway;
mod job;
mod layout;
mod leader;
mod long_vectors;
mod message;
mod partitions;
mod replica;
mod request;
mod state;
mod topology;

pub use checkpoint::{Capture, Checkpoint, IMPORTED_VERSION, Stored, complete_first_checkpoint};
pub use context::Output;
pub use job::{Done, Job};
pub use layout::Layout;
pub use leader::WiringTicket;
pub use message::Message;
pub use partitions::Partitions;
pub use request::{
    Error, Figures, Found, Outcome, Progress, Refusal, Reply, Report, RequestId, Write, Written,
};
pub use state::IdPage;
pub use topology::{Placement, Topology};
