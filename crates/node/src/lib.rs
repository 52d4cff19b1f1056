//! The whole control plane of one server, as a state machine with no I/O of its own.
//!
//! A host gives a [`Node`] its [`Input`]s, and then calls [`Node::poll`] for the [`Output`]s that
//! they call for: messages, blocking [`Job`]s, replies, and the view that searches work from. The
//! real server and the simulator are both such hosts.

mod config;
mod enrolment;
mod founding;
mod io;
mod job;
mod joiner;
mod kept;
mod member;
mod migration;
mod mover;
mod node;
mod old_envelope;
mod request;
mod salvage;
mod status;
mod unread_log;
mod wire;

pub use config::{Config, Growth, drivers_among};
pub use enrolment::OpenError;
pub use founding::{InitError, init};
pub use io::{ApiView, Channel, Input, Output, Vitals};
pub use job::{Done, Job};
pub use migration::{Incompatible, UntrustedLog};
pub use node::{Failure, Node};
pub use request::{Reply, Request, Waiver, rejected};
pub use salvage::{DataDirectories, SalvageError};
pub use status::{PartitionStatus, ServerStatus, Status};
pub use trellis_consensus::MAX_PROMPT_SERVERS;
pub use trellis_replica::{
    Beat, CheckSummary, EraseWithin, Error, Lane, Operation, Refusal, RequestId, StoredVector,
    Write, WriteOutcome, WritePathReply, Written,
};
