//! All of one server's Raft groups, over one log, with read leases. No I/O, clock or thread.
//!
//! The host feeds [`Groups`] packets, ticks and news of syncs, and carries out its [`Output`]s.
//! Entries and checkpoint manifests are opaque here, and only the host interprets them.
//!
//! Four things are added to plain Raft:
//!
//! - **Read leases** (`lease`) let every replica answer searches without asking anyone. In return
//!   a write is acknowledged only once it is *settled*: applied by every replica that may answer.
//! - **Notaries** (`witness`, `notaries`, `probation`) notice a server that comes back with an old
//!   disk. An entry or a vote that some voter lacks counts only once it is notarised. A server
//!   that may have gone back with its memory is treated like one that has restarted (`continuity`).
//! - **Shared heartbeats** (`peers`): one packet for each pair of servers, whatever the number of
//!   groups, which also tells every server who leads each group and who may answer for it.
//! - **Pace** (`pace`, `peers::slowness`): a member whose CPU, disk or link is much slower than a
//!   majority's gets no grants and cannot lead.

mod config;
mod continuity;
mod disk_waits;
mod effects;
mod group;
mod groups;
mod lease;
mod log;
mod membership;
mod notaries;
mod outages;
mod output;
mod pace;
mod peer_distance;
mod peer_latency;
mod peers;
mod probation;
mod terms;
#[cfg(test)]
mod tests;
mod wire;
mod witness;

pub use config::{Config, MAX_PROMPT_SERVERS, longest_heartbeat_period};
pub use continuity::{HeldBack, Pass};
pub use group::LogTip;
pub use groups::{FIRST_ENTRY, Groups};
pub use log::{BadLog, LoggedReplica, Recovery};
pub use membership::Refounded;
pub use output::{
    Checkpoint, GroupEvent, GroupStatus, Mark, NotTaken, Output, ReadId, Removal, ReplicaStatus,
    Snapshot, Urgency,
};
pub use pace::Pace;
pub use peers::PeerStatus;
pub use probation::RequiredWitnesses;
pub use wire::Packet;
pub use witness::Incarnation;

/// Names a Raft group. An id is never used again for another.
pub type GroupId = trellis_types::PartitionId;
