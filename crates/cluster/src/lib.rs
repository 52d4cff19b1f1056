//! What a cluster agrees on, and how it decides where replicas go. There is no I/O here.
//!
//! [`Metadata`] changes only by [`Command`]s, which a [`Registry`] applies in the order of one Raft
//! group's log. It says where each partition's replicas *should* be. Who votes in a partition is
//! that partition's own business, so searches and writes never wait for the metadata.

pub mod balance;
mod command;
mod generation;
mod metadata;
mod moves;
pub mod planner;
pub mod readers;
mod registry;
mod upgrade;
mod zones;

pub use command::{Command, Outcome, Rejection, Ticket};
pub use generation::Generation;
pub use metadata::{
    ClusterId, ClusterSettings, Collection, Endpoint, Former, Layout, METADATA_GROUP, Metadata,
    Origin, Partition, REPLICAS, Server, Settings,
};
pub use registry::Registry;
pub use upgrade::Build;
