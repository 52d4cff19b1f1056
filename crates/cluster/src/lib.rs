//! What a cluster agrees on, and how it decides where replicas go. There is no I/O here.
//!
//! [`Metadata`] changes only by [`MetadataCommand`]s, which a [`Registry`] applies in the order of
//! one Raft group's log. It says where each partition's replicas *should* be. Each partition's own
//! Raft group decides who actually votes in it, so searches and writes never wait for the metadata.

pub mod ailing;
mod aliases;
pub mod balance;
mod command;
pub mod disks;
mod families;
mod generation;
pub mod memory;
mod metadata;
mod moves;
pub mod planner;
pub mod read_replicas;
mod registry;
mod revival;
mod sharers;
pub mod stale;
pub mod standing;
mod upgrade;
mod voters;
mod zones;

pub use aliases::{AliasChanges, AliasSwitch, Aliases};
pub use command::{CommandOutcome, MetadataCommand, ProposalTicket, Rejection};
pub use families::head_name;
pub use generation::Generation;
pub use metadata::{
    ClusterId, ClusterSettings, CollectionMetadata, Endpoint, FIRST_SERVER, HistoryMark,
    METADATA_GROUP, Metadata, PartitionMetadata, PartitionOrigin, REPLICAS, ServerMetadata,
    Settings, StoredFormerLayout, StoredLayout,
};
pub use registry::Registry;
pub use revival::Resumption;
pub use sharers::Sharers;
pub use upgrade::Build;
