//! What the write paths of two servers say to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_types::{CellId, PartitionId, ServerId};

use crate::Refusal;
use crate::check::{CheckRequest, CheckResponse};
use crate::state::{DirectoryEntry, IdPage, OutboxAck, OutboxBatch};

/// It may be lost or late, but must not arrive twice: a repeated request would be a second write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaPacket(pub(crate) Vec<ReplicaMessage>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaMessage {
    /// From a gateway to the leader of the id's directory, who has `patience` to take it.
    Request {
        partition: PartitionId,
        request: ItemRequest,
        patience: Duration,
    },
    /// From a gateway to a replica of the partition that stores the vector.
    Fetch {
        partition: PartitionId,
        number: u64,
        id: u64,
        dir_entry: DirectoryEntry,
    },
    /// To the gateway that issued the ticket with this number.
    Response {
        number: u64,
        response: ItemResponse,
    },
    Batch {
        from: PartitionId,
        to: PartitionId,
        batch: OutboxBatch,
    },
    Ack {
        from: PartitionId,
        to: PartitionId,
        ack: OutboxAck,
    },
    /// The sender does not lead this partition.
    Redirect {
        partition: PartitionId,
        leader: Option<ServerId>,
    },
    /// From a leader to every server: how far behind its linking is.
    Congestion {
        partition: PartitionId,
        backlog: BacklogLevel,
    },
    CheckRequest {
        partition: PartitionId,
        attempt: u64,
        request: CheckRequest,
    },
    CheckResponse {
        partition: PartitionId,
        attempt: u64,
        response: CheckResponse,
    },
}

impl ReplicaMessage {
    /// About how large it is once encoded.
    pub fn bytes(&self) -> usize {
        64 + match self {
            Self::Request {
                request:
                    ItemRequest { action: Action::Upsert(upsert) | Action::Move(_, upsert), .. },
                ..
            } => upsert.vector.len(),
            Self::Response { response: ItemResponse::Fetched(Some(vector)), .. } => vector.len(),
            Self::Response { response: ItemResponse::Listed(page), .. } => 8 * page.ids.len(),
            Self::Batch { batch, .. } => batch.messages.iter().map(|l| l.bytes()).sum(),
            _ => 0,
        }
    }
}

/// What a partition's unlinked vertices call for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum BacklogLevel {
    #[default]
    Small,
    /// Moves to it must make way for clients' upserts.
    Busy,
    /// Gateways must hold those back too.
    Congested,
}

/// Names one item of a client's request, throughout the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ItemTicket {
    pub gateway: ServerId,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ItemRequest {
    pub ticket: ItemTicket,
    pub id: u64,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    Upsert(Upsert),
    /// Write the id's own vector again, in its new home, unless it has a directory entry other than
    /// this.
    Move(DirectoryEntry, Upsert),
    Delete,
    /// Say where the id's vector is.
    Locate,
    /// List the directory from this id on. The request is for no id of its own. It has gone to all
    /// of the directories, of which the gateway takes there to be `shares`.
    List {
        from: u64,
        shares: usize,
    },
}

/// A vector in its stored form, and its home cell in some generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Upsert {
    pub cell: CellId,
    pub generation: u32,
    pub vector: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ItemResponse {
    /// The vector is, or was, in this partition.
    Saved(PartitionId),
    Refused(Refusal),
    /// The request will never take effect, so it is safe to send again.
    NotTaken,
    /// Likewise, and the id is owned by this other partition.
    Elsewhere(PartitionId),
    /// The write has begun, and cannot end until a partition has its majority back.
    Stalled,
    Located(Option<DirectoryEntry>),
    Listed(IdPage),
    /// `None` if this replica does not hold that version.
    Fetched(Option<Bytes>),
}
