//! What a server can tell an operator about its cluster.

use trellis_cluster::{ClusterSettings, ServerMetadata};
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, PartitionId, ServerId};

#[derive(Clone, Debug)]
pub struct Status {
    pub format: FormatVersion,
    pub is_format_held: bool,
    pub settings: ClusterSettings,
    pub metadata_leader: Option<ServerId>,
    pub servers: Vec<ServerStatus>,
    /// The partitions of the collections that clients can see.
    pub partitions: Vec<PartitionStatus>,
    /// What an operator should know, in plain sentences.
    pub warnings: Vec<String>,
}

/// One server's status. Fields that only the server itself can report are zero, empty or false if
/// it did not answer.
#[derive(Clone, Debug)]
pub struct ServerStatus {
    pub id: ServerId,
    /// What the server has said of itself or, if it is down, what it last said.
    pub metadata: ServerMetadata,
    pub up: bool,
    /// Whether every replica placed on it may answer searches.
    pub ready: bool,
    pub disk_full: bool,
    pub memory_full: bool,

    /// The size on disk of its replicas' checkpoints.
    pub index_bytes: u64,
    /// Live vectors, over all of its replicas.
    pub stored_vectors: u64,
    pub metadata_version: u64,
    /// The collections in which, as this server sees it, every partition has a leader and every
    /// live replica is serving.
    pub served: Vec<CollectionId>,
}

#[derive(Clone, Debug)]
pub struct PartitionStatus {
    pub id: PartitionId,
    pub collection: CollectionId,
    pub collection_name: String,
    /// The servers that vote, or are about to.
    pub replicas: Vec<ServerId>,
    /// The servers with an extra replica that has no vote: one that is moving there, or that a hot
    /// partition was given.
    pub read_replicas: Vec<ServerId>,
    /// The members of `replicas` that may answer searches now, plus any moving replica that may.
    pub serving: Vec<ServerId>,
    pub leader: Option<ServerId>,
    /// Live vectors. Unless `count_is_current`, this is the last figure that this server heard, or
    /// zero.
    pub count: u64,
    pub count_is_current: bool,
    /// How many log entries the slowest replica is behind.
    pub lag: u64,
    /// Vectors that are saved and wait to be linked.
    pub unlinked: u64,
    /// Outbox messages that wait for an ack, plus one for each vertex's worth of back-edges that
    /// wait to be placed.
    pub outbox_messages: u64,
    /// Deleted vectors whose slots are not yet free.
    pub tombstones: u64,
    /// How many reassignments of vectors to new cells the partition's directory has begun.
    pub reassignments: u64,
}
