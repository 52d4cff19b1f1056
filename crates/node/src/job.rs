//! Blocking work, which a node hands to its host instead of doing.

use std::sync::Arc;

use trellis_cluster::Metadata;
use trellis_cluster::balance::TargetPlacement;
use trellis_cluster::standing::{Basis, Choice};
use trellis_store::BlobId;
use trellis_types::{CollectionId, Moment, PartitionId};

use crate::Lane;
use crate::enrolment::{OpenError, Recovered};
use crate::member::{collections, growth, log_writer, replicas, scrub, transfer};

pub struct Job {
    lane: Lane,
    work: Box<dyn FnOnce() -> JobResult + Send>,
}

/// A job's result, for the node that gave it out.
pub struct Done(pub(crate) Box<JobResult>);

/// What a job has found or done. Each variant but the first two is for one part of a `Member`.
#[expect(clippy::large_enum_variant, reason = "it travels in a box")]
pub(crate) enum JobResult {
    /// The disk has been read, and the node can start from it.
    Recovered(Result<Option<Recovered>, OpenError>),
    /// Wraps the result of a job in [`Lane::Quick`], with the moment at which it was given out.
    Quick(Moment, Box<JobResult>),
    Appended(log_writer::Appended),
    LogRead(Option<trellis_consensus::Recovery>),
    MetadataSaved {
        metadata: Arc<Metadata>,
        is_saved: bool,
    },
    /// How long the server had run, before this boot, since its last whole erasure began.
    ErasureAgeRead(Option<std::time::Duration>),
    ErasureAgeSaved,
    HintsSaved {
        is_saved: bool,
    },
    Kept {
        number: u32,
        is_gone: bool,
    },
    Partitions(trellis_replica::Done),
    Transfer(PartitionId, transfer::Done),
    Collection(CollectionId, collections::Done),
    Replica(PartitionId, replicas::Done),
    FreeBytes(Option<u64>),
    BlobOwners(Vec<PartitionId>),
    /// How far the scrub has got, and the blobs that it has found to be bad.
    Scrubbed(scrub::ScrubPosition, Vec<BlobId>),
    TargetPlacement(TargetPlacement),
    StandingReplicas(Basis, Choice),
    Growth(growth::Done),
}

impl Job {
    pub(crate) fn new(lane: Lane, work: impl FnOnce() -> JobResult + Send + 'static) -> Self {
        Self { lane, work: Box::new(work) }
    }

    pub fn lane(&self) -> Lane {
        self.lane
    }

    pub fn run(self) -> Done {
        Done(Box::new((self.work)()))
    }
}
