//! What clients and operators ask of the write path, and what it answers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_search::KeyTag;
use trellis_types::format::Since;
use trellis_types::patch::PatchError;
use trellis_types::payload::PayloadRef;
use trellis_types::{LayoutVersion, Moment, PartitionId, PointKey, ServerId};

use crate::{Edit, Graves, Guard, IdPage, Precondition, Versioned, WriteLayout};

/// Gives the write path's own requests a share of the windows. Clients' writes may fill the rest, and wait for those.
pub(crate) const OWN_KEY: KeyTag = KeyTag(u16::MAX);

/// The caller's identifier for a request. The [`WritePathReply`] comes with the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

impl RequestId {
    const KEY_SHIFT: u32 = u64::BITS - u16::BITS;

    /// An id whose top bits say whose request it is, so that the keys' reads can take turns.
    pub fn new(key: KeyTag, number: u64) -> Self {
        Self(u64::from(key.0) << Self::KEY_SHIFT | number)
    }

    /// One for the write path's own request, given a number that is drawn at random.
    pub(crate) fn own(number: u64) -> Self {
        Self::new(OWN_KEY, number & ((1 << Self::KEY_SHIFT) - 1))
    }

    pub(crate) fn key(self) -> KeyTag {
        KeyTag((self.0 >> Self::KEY_SHIFT) as u16)
    }
}

/// What a request asks of its collection.
#[derive(Debug)]
pub enum Operation {
    /// Writes, each of which has an outcome of its own. Those of one id end as they would one by one.
    Write(Vec<Write>),
    /// Reads the vectors of these ids. Each id is read linearizably.
    Get(Vec<PointKey>),
    /// Reads points, and fails as too large as soon as their payloads come to more than this.
    Read { wanted: Wanted, most_payload_bytes: usize },
    /// Lists a page of ids, starting at this one. The page has every id in its range that exists
    /// from the request until the reply, and none that is absent for all that time.
    List(PointKey),
    /// Has every directory remember deletes, for the rows with this number in their [`Guard::Fill`]. The reply is an empty page.
    BeginFill(u64),
    /// Waits for the collection's backlogs to drain, and audits its graph.
    Check,
    /// Copies the graves of this server's replica of a partition.
    Graves(PartitionId),
    /// Lists the absent ids of which a write has begun, as this server's replica of a partition has them.
    Inserts(PartitionId),
    /// Looks ids up in this server's replicas of their directories.
    Locate(crate::IdsByDirectory),
}

/// The points that a read is for.
#[derive(Clone, Debug)]
pub enum Wanted {
    /// As in [`Operation::Get`].
    Points(Vec<PointKey>),
    /// The same, but after this long it gives up on the ids that are left, and does not fail. It is for a
    /// search, so it waits for no write, and may lack an insert that has not been acknowledged.
    PointsWithin(Vec<PointKey>, Duration),
    /// The payloads of a search's hits, without their vectors. A hit is left out if its vector has been
    /// deleted, overwritten or moved since.
    Payloads(Vec<(PointKey, PayloadRef)>),
}

impl Wanted {
    pub fn count(&self) -> usize {
        match self {
            Self::Points(ids) | Self::PointsWithin(ids, _) => ids.len(),
            Self::Payloads(hits) => hits.len(),
        }
    }
}

/// A request for a collection that this server has.
pub(crate) struct AcceptedRequest {
    pub id: RequestId,
    pub layout: Arc<WriteLayout>,
    pub deadline: Moment,
    /// For a write to a head: its siblings' layouts, and the names of their vectors.
    pub siblings: Vec<(Arc<WriteLayout>, String)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Write {
    /// `payload` is in [its stored form](trellis_types::payload), and replaces the id's whole payload.
    Upsert {
        id: PointKey,
        vector: Vec<f32>,
        payload: Bytes,
    },
    /// Removes the id, if it exists.
    Delete {
        id: PointKey,
    },
    /// [Merges](trellis_types::payload::merge) a JSON object into the id's payload.
    SetPayload {
        id: PointKey,
        change: Bytes,
    },
    /// Edits the point if it meets the precondition. Since format 8.
    Edit {
        id: PointKey,
        edit: Edit,
        only_if: Precondition,
    },
    /// An upsert that keeps whatever of the id's payload `payload` does not replace. Since format 9.
    Merge {
        id: PointKey,
        vector: Vec<f32>,
        payload: Bytes,
    },
    /// An upsert that depends on what the id has. This and the next are since format 9.
    Guarded {
        id: PointKey,
        vector: Vec<f32>,
        payload: Bytes,
        guard: Box<Guard>,
    },
    Versioned {
        id: PointKey,
        write: Versioned,
    },
    /// Makes a sibling's point match its head's. Only a head's leader asks for it.
    Sync {
        id: PointKey,
    },
    /// Has a sibling [doubt](trellis_types::vectors::is_doubted) its copy of a point. The same holds. Since format 10.
    Doubt {
        id: PointKey,
    },
}

impl Write {
    /// An upsert with no payload.
    pub fn upsert(id: PointKey, vector: Vec<f32>) -> Self {
        Self::Upsert { id, vector, payload: Bytes::new() }
    }

    pub fn id(&self) -> PointKey {
        match *self {
            Self::Upsert { id, .. }
            | Self::Delete { id }
            | Self::Sync { id }
            | Self::Doubt { id }
            | Self::SetPayload { id, .. }
            | Self::Edit { id, .. }
            | Self::Merge { id, .. }
            | Self::Guarded { id, .. }
            | Self::Versioned { id, .. } => id,
        }
    }
}

/// How one write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written {
    pub id: PointKey,
    pub outcome: WriteOutcome,
    /// The partition that stores the vector, or stored the deleted one. If a delete found no vector
    /// or ended before looking, this is the partition whose directory would list the id. If one
    /// partition caused a refusal, it is that partition.
    pub partition: PartitionId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteOutcome {
    Saved,
    /// The write will never take effect.
    Refused(Refusal),
    /// The write may have taken effect or may do so later, but at most once.
    Unknown,
}

/// Why a write was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "partition {0} has no live majority, or too few notaries are up to vouch for it; try again \
         when the servers that `trellis status` names are back"
    )]
    NoMajority(PartitionId),
    #[error("the disks of partition {0} are full; free some space or add servers")]
    DiskFull(PartitionId),
    #[error("server {0} has no memory for more vectors; restart it with a larger --memory")]
    MemoryFull(ServerId),
    #[error("writes are arriving faster than they can be indexed; send fewer, or add servers")]
    Overloaded,
    #[error(
        "the directory of partition {0} cannot be read, or the point's record there; try again when \
         it has been repaired, or upsert the whole point"
    )]
    Unreadable(PartitionId),
    #[error(
        "the collection is read-only, because a partition was revived from a replica that had \
         missed writes, or from none; export the collection, and import it again"
    )]
    Sealed,
    #[error("there is no point with this id; upsert it first")]
    NoSuchPoint,
    #[error(
        "the merged payload would be larger than 64 KiB; remove members by setting them to null"
    )]
    PayloadTooLarge,
    #[error("the point has changed since it was chosen")]
    PreconditionFailed,
    #[error("it would give a declared field a value of another type")]
    WrongFieldType,
    /// Since format 9.
    #[error("a path leads through a member that is not an object; set that member as a whole")]
    NotAnObject,
    #[error("the point has been written or deleted with a version that is at least as new")]
    Stale,
    /// Only a gateway gives this, so no server is sent it.
    #[error("it was not sent, since an earlier write of its id was not confirmed in time")]
    AfterUnknown,
    /// This and the next are for an import's rows, and since format 10.
    #[error(
        "its point has been given a member that the row would remove; give --keep-payloads or --drop-payloads"
    )]
    LosesMember,
    #[error("the import paused for too long, so it is not known which ids clients have deleted")]
    FillEnded,
}

impl Refusal {
    /// Whether it is owed to the write and its point, so that the write would be refused again.
    pub fn is_lasting(self) -> bool {
        matches!(
            self,
            Self::NoSuchPoint
                | Self::PayloadTooLarge
                | Self::PreconditionFailed
                | Self::WrongFieldType
                | Self::NotAnObject
                | Self::Stale
                | Self::LosesMember
                | Self::FillEnded
        )
    }

    /// The partition that caused the refusal, if any did.
    pub fn partition(self) -> Option<PartitionId> {
        match self {
            Self::NoMajority(id) | Self::DiskFull(id) | Self::Unreadable(id) => Some(id),
            Self::MemoryFull(_) | Self::Overloaded | Self::Sealed => None,
            Self::NoSuchPoint | Self::PayloadTooLarge | Self::Stale | Self::AfterUnknown => None,
            Self::LosesMember | Self::FillEnded => None,
            Self::PreconditionFailed | Self::WrongFieldType | Self::NotAnObject => None,
        }
    }
}

impl From<PatchError> for Refusal {
    fn from(error: PatchError) -> Self {
        match error {
            PatchError::NotAnObject => Self::NotAnObject,
            PatchError::TooLarge => Self::PayloadTooLarge,
        }
    }
}

/// A stored vector.
#[derive(Clone, Debug, PartialEq)]
pub struct StoredVector {
    pub id: PointKey,
    pub vector: Vec<f32>,
    /// In [its stored form](trellis_types::payload).
    pub payload: Bytes,
    pub partition: PartitionId,
}

/// How far a `check` has got with one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CheckStep {
    Draining,
    /// Its replicas are compared, and its records read.
    Reading,
    /// Its edges are counted.
    Counting,
    Done,
}

impl CheckStep {
    pub fn name(self) -> &'static str {
        match self {
            Self::Draining => "draining",
            Self::Reading => "reading",
            Self::Counting => "counting",
            Self::Done => "done",
        }
    }
}

/// What `check` found in one collection.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CheckSummary {
    pub live: u64,
    pub edges: u64,
    /// Edges from one partition to another.
    pub cross_edges: u64,
    /// Edges to a slot that stores no vertex.
    pub dangling: u64,
    /// Live vertices that no walk within their partition leads to.
    pub unreachable: u64,
    /// Replicas whose state differs from their leader's after the same commands.
    pub diverged_replicas: u64,
    /// The difference between the number of ids in the directories and of live vertices.
    pub unlisted: u64,
    /// Set, in place of `unreachable`, if clients kept writing. Leaders adopt such vertices in time.
    pub awaiting_adoption: Option<u64>,
    /// Replicas that were up, but too slow to be compared with their leaders.
    pub uncompared_replicas: u64,
}

/// The reply to a request that has not failed.
#[derive(Clone, Debug, PartialEq)]
pub enum WritePathReply {
    /// One for each write, in the order given.
    Written(Vec<Written>),
    /// The vectors in the order asked for, with absent ids left out.
    Found(Vec<StoredVector>),
    /// The same, without the ids that were waiting for these partitions.
    FoundSome(Vec<StoredVector>, Vec<PartitionId>),
    Listed(IdPage),
    Report(CheckSummary),
    /// They come with the version of the replica's layout, and the partitions that share the directory in it.
    Graves(Graves, LayoutVersion, Vec<PartitionId>),
    Inserts(Vec<PointKey>),
    /// One for each directory that was named, which is `None` if there is no replica with a lease.
    Located(Vec<Option<crate::Lookups>>),
}

/// Why a request failed, in words that say what to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("there is no such collection; create it first")]
    NoSuchCollection,
    #[error(
        "an alias or a collection of that name exists or is being imported; delete it or use another name"
    )]
    NameTaken,
    /// The request is wrong, and changed nothing.
    #[error("{0}")]
    Invalid(String),
    /// The request was not taken, and changed nothing.
    #[error("{0}")]
    Unavailable(String),
    #[error("the server has too many requests waiting; send fewer at once")]
    Overloaded,
    #[error("the reply would have over 8 MiB of payloads; ask for fewer points in one call")]
    TooLarge,
    /// The request may yet take effect.
    #[error("{0}")]
    TimedOut(String),
    /// Only a sibling's read ends so. A client's waits for the repair.
    #[error("partition {0} has a damaged block")]
    Damaged(PartitionId),
}

impl Error {
    pub fn not_a_member() -> Self {
        Self::Unavailable("this server is joining or leaving its cluster; try another".into())
    }

    pub fn unanswered(partition: PartitionId) -> Self {
        let advice = "try again when its servers are back";
        Self::Unavailable(format!("partition {partition} did not answer in time; {advice}"))
    }

    /// That this server lacks a collection does not prove that it does not exist, since the
    /// server's metadata may be stale.
    pub fn not_served() -> Self {
        let reason = "this server is starting or stopping, is still loading the collection, or \
                      has just dropped it; try again, or try another";
        Self::Unavailable(reason.into())
    }
}

/// One replica's size and backlogs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaFigures {
    pub live: u64,
    /// Vertices that wait to be linked, for the first time or again.
    pub unlinked: u64,
    /// Outbox messages that wait for an ack, plus one for each vertex's worth of back-edges that
    /// wait to be placed.
    pub outbox_messages: u64,
    /// Deleted vertices whose slots are not yet free.
    pub tombstones: u64,
    /// How many reassignments of vectors to new cells the partition's directory has begun.
    pub reassignments: u64,
    pub memory_bytes: u64,
    /// Whether a revival has left the partition read-only.
    pub is_sealed: bool,
    /// How many ids its directory has. Unlike its vector, an id that is being overwritten is in one partition.
    #[serde(with = "Since::<8>")]
    pub ids: Option<u64>,
    /// For each declared field in order, how many vertices have a value of it. Empty until the columns are built.
    #[serde(with = "Since::<9>")]
    pub field_counts: Vec<u64>,
}

/// What a partition's leader reports about its part in the collection's growth.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GrowthProgress {
    /// The partition's layout version, if it has done all that the version asks of it.
    pub finished: Option<LayoutVersion>,
    /// How many writes by clients the partition's directory has taken since the generation was
    /// announced.
    pub writes: u64,
    pub writes_ever: u64,
    pub rows: u64,
}
