//! What a server can tell an operator about its cluster.

use std::sync::Arc;

use trellis_cluster::Metadata;
use trellis_replica::ReplicaFigures;
use trellis_types::{CollectionId, PartitionId, ServerId};

#[derive(Clone, Debug)]
pub struct Status {
    /// The metadata from which the rest was made.
    pub metadata: Arc<Metadata>,
    /// One for each of `metadata.servers`, in the same order.
    pub metadata_has_leader: bool,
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

    pub up: bool,
    /// Whether every replica placed on it may answer searches.
    pub ready: bool,
    pub disk_full: bool,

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

    /// The servers that vote, or are about to. A partition that has no leader to replace a dead voter
    /// still lists that one.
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
    /// Whether the leader has answered. Only it is sure to know of every write that its directory has begun.
    pub leader_has_answered: bool,
    /// How many log entries the slowest replica is behind.
    /// Whether a replica has a file that it cannot read.
    pub is_damaged: bool,
    pub lag: u64,
    /// The backlogs of the replica that is furthest ahead.
    pub figures: ReplicaFigures,
    /// Set while this server checks the partition's collection.
    pub check_step: Option<trellis_replica::CheckStep>,
}
