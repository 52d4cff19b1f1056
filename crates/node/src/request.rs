//! What clients, operators and imports ask of a node, and what it answers.

use std::sync::{Arc, Weak};
use std::time::Duration;

use trellis_cluster::{Metadata, MetadataCommand, Rejection, Settings};
use trellis_replica::{CheckSummary, IdPage, StoredVector, Write, Written};
use trellis_store::Manifest;
use trellis_types::{CollectionId, PartitionId};

use crate::Status;

#[derive(Debug)]
pub enum Request {
    /// Upserts and deletes, each of which has an outcome of its own.
    Write { collection: CollectionId, writes: Vec<Write>, timeout: Duration },
    /// Reads the vectors of these ids.
    Get { collection: CollectionId, ids: Vec<u64>, timeout: Duration },
    /// Lists a page of ids, starting at `from`.
    List { collection: CollectionId, from: u64, timeout: Duration },
    /// Waits for the collection's backlogs to drain, and audits its graph.
    Check { collection: CollectionId, timeout: Duration },
    /// A linearizable read of which collection has this name or, with no name, of all the metadata.
    Lookup { name: Option<String>, timeout: Duration },
    /// Polls every live server for the cluster's status.
    Status,
    /// Creates an empty collection. Repeating this with the same settings succeeds.
    Create(Settings),
    /// Begins an import. Unless it has been published, it is aborted once `importer` is dropped.
    Reserve { settings: Settings, importer: Weak<()> },
    /// Gives a partition its first checkpoint, whose blobs are on this server.
    Attach(PartitionId, Manifest),
    /// Any change to the metadata that needs nothing added by the node. A drop is answered only
    /// once its collection is gone.
    Change(MetadataCommand),
}

#[derive(Debug)]
pub enum Reply {
    /// One for each write, in the order given.
    Written(Vec<Written>),
    /// The vectors in the order asked for, with absent ids left out.
    Found(Vec<StoredVector>),
    Listed(IdPage),
    Report(CheckSummary),
    Status(Status),
    /// A copy of the metadata. What was looked up is as the copy shows it, at some moment between
    /// the request and the reply.
    Metadata(Arc<Metadata>),
    /// The change is committed, and this server's metadata has it.
    Changed {
        collection: Option<CollectionId>,
        version: u64,
    },
    Failed(Error),
}

/// Why a request failed, in words that say what to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("there is no such collection; create it first")]
    NoSuchCollection,
    #[error("a collection of that name exists or is being imported; delete it or use another name")]
    NameTaken,
    /// The request is wrong, and changed nothing.
    #[error("{0}")]
    Invalid(String),
    /// The request was not taken, and changed nothing.
    #[error("{0}")]
    Unavailable(String),
    #[error("the server has too many requests waiting; send fewer at once")]
    Overloaded,
    /// The request may yet take effect.
    #[error("{0}")]
    TimedOut(String),
}

impl Error {
    pub fn not_a_member() -> Self {
        Self::Unavailable("this server is joining or leaving its cluster; try another".into())
    }

    pub fn not_served() -> Self {
        let reason = "this server is starting or stopping, is still loading the collection, or \
                      has just dropped it; try again, or try another";
        Self::Unavailable(reason.into())
    }
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::NoSuchCollection => Self::NoSuchCollection,
            Rejection::NameTaken => Self::NameTaken,
            Rejection::BeingDropped => Self::Unavailable(rejection.to_string()),
            Rejection::OutOfOrder
            | Rejection::BadPlacement
            | Rejection::NoSuchServer
            | Rejection::TooFewServers
            | Rejection::TooFewZones => Self::Invalid(rejection.to_string()),
        }
    }
}

impl From<trellis_replica::WritePathReply> for Reply {
    fn from(reply: trellis_replica::WritePathReply) -> Self {
        use trellis_replica::{Error as Failure, WritePathReply as Answer};
        match reply {
            Answer::Written(written) => Self::Written(written),
            Answer::Found(found) => Self::Found(found),
            Answer::Listed(page) => Self::Listed(page),
            Answer::Report(report) => Self::Report(report),
            Answer::Failed(failure) => Self::Failed(match failure {
                // That this server lacks the collection does not prove that it does not exist,
                // since the server's metadata may be stale.
                Failure::NoSuchCollection => Error::not_served(),
                Failure::Invalid(reason) => Error::Invalid(reason),
                Failure::Overloaded => Error::Overloaded,
                Failure::Unavailable(_) | Failure::NoMajority(_) | Failure::NotDrained => {
                    Error::Unavailable(failure.to_string())
                }
            }),
        }
    }
}
