//! What clients, operators and imports ask of a node, and what it answers.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use trellis_cluster::memory::Room;
use trellis_cluster::{Metadata, MetadataCommand, Rejection, Settings};
use trellis_replica::{Chore, Error, Operation, WritePathReply};
use trellis_store::Manifest;
use trellis_types::{CollectionId, PartitionId, ServerId};

use crate::Status;

#[derive(Debug)]
pub enum Request {
    /// Anything that the write path does with a collection, and its time-out.
    Operate(CollectionId, Operation, Duration),
    /// A linearizable read of which collection has this name or alias or, with none, of all the metadata.
    Lookup { name: Option<String>, timeout: Duration },
    /// Polls every live server for the cluster's status.
    Status,
    /// How much memory each server has left for replicas.
    Room,
    /// Pays for a slice of upkeep that is done outside the node, given its cost in CPU time.
    Book(Chore, Duration),
    /// Creates an empty collection. Repeating this with the same settings succeeds.
    Create(Settings),
    /// Creates an empty collection, unless the name is taken. Since format 8.
    CreateNew(Settings),
    /// Begins an import. Unless it has been published, it is aborted once `importer` is dropped.
    Reserve { settings: Settings, importer: Weak<()> },
    /// The same for an import by upserts, whose collection takes writes at once. Since format 10.
    CreateHidden { settings: Settings, importer: Weak<()> },
    /// Gives a partition its first checkpoint, whose blobs are on this server.
    Attach(PartitionId, Manifest),
    /// Any change to the metadata that needs nothing added by the node. A drop is answered only
    /// once its collection is gone, and a switch of aliases once it has ended.
    Change(MetadataCommand),
    /// Ends this server's wait, or lets it revive groups. It needs no majority, and is soon forgotten.
    Waive(Waiver),
}

/// An operator's word about one emergency, which no server can check.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Waiver {
    /// These servers are gone for good. None of them need vouch for this one's disk, or answer a revival.
    pub without: BTreeSet<ServerId>,
    /// A group that has lost the disks of a majority may go on from its surviving replicas.
    pub revive: bool,
}

#[derive(Debug)]
pub enum Reply {
    Operated(WritePathReply),
    Status(Status),
    Room(Room),
    /// How long the slice has to wait.
    Booked(Duration),
    /// A copy of the metadata. What was looked up is as the copy shows it, at some moment between
    /// the request and the reply.
    Metadata(Arc<Metadata>),
    /// The change is committed, and this server's metadata has it.
    Changed {
        collection: Option<CollectionId>,
        version: u64,
    },
    /// The waiver is in force. More of these witnesses must answer all the same.
    Waived {
        awaited: Vec<ServerId>,
    },
    Failed(Error),
}

/// The error for a change that the metadata has rejected.
pub fn rejected(rejection: Rejection) -> Error {
    match rejection {
        Rejection::NoSuchCollection => Error::NoSuchCollection,
        Rejection::NameTaken => Error::NameTaken,
        Rejection::BeingDropped | Rejection::BeingSwitched => {
            Error::Unavailable(rejection.to_string())
        }
        _ => Error::Invalid(rejection.to_string()),
    }
}
