//! The messages between the write paths of two servers.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_graph::LinkCandidate;
use trellis_search::LinkBaton;
use trellis_store::WholeRecord;
use trellis_types::format::Since;
use trellis_types::{CellId, PartitionId, PointKey, ServerId};

use crate::check::{CheckRequest, CheckResponse};
use crate::leader::RevivalMessage;
use crate::linker::{LinkSearch, LinkingTicket};
use crate::salvage::{Found, Wanted};
use crate::state::{BackEdge, DirectoryEntry, IdPage, OutboxAck, OutboxBatch};
use crate::{Edit, Guard, Precondition, Refusal, Versioned};

/// The messages for one server. A packet may be lost or late, but the host must not deliver it
/// twice, since a repeated request would be a second write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaPacket(pub(crate) Vec<ReplicaMessage>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaMessage {
    /// From a gateway to the leader of the id's directory. The leader refuses a request that it has
    /// not begun within `patience`.
    Request { partition: PartitionId, request: ItemRequest, patience: Duration },
    /// To a replica of the partition that stores the vector.
    Fetch { partition: PartitionId, reader: Reader, id: PointKey, dir_entry: DirectoryEntry },
    /// The answer to a directory's `Fetch`, for its leader.
    Fetched { directory: PartitionId, record: WholeRecord },
    /// To the gateway that issued the ticket with this number.
    Response { number: u64, response: ItemResponse },
    /// Outbox messages, from the leader of `from` to the leader of `to`.
    Batch { from: PartitionId, to: PartitionId, batch: OutboxBatch },
    /// The answer to a `Batch`. Here `from` is the partition that has applied the messages.
    Ack { from: PartitionId, to: PartitionId, ack: OutboxAck },
    /// The sender does not lead this partition.
    Redirect { partition: PartitionId, leader: Option<ServerId> },
    /// From a leader to every server: how far behind its linking is.
    Congestion { partition: PartitionId, backlog: BacklogLevel },
    /// From the server that runs a check to a replica. `attempt` identifies the check's attempt.
    CheckRequest { partition: PartitionId, attempt: u64, request: CheckRequest },
    /// The answer to a `CheckRequest`.
    CheckResponse { partition: PartitionId, attempt: u64, response: CheckResponse },
    /// From a damaged replica to another, since format 4: what its bad blocks held.
    SalvageRequest { partition: PartitionId, number: u64, wanted: Wanted },
    /// The answer to a `SalvageRequest`, from a replica that has applied `entries` entries.
    SalvageResponse { partition: PartitionId, number: u64, entries: u64, found: Found },
    /// From the leader of `from` to the leader of `to`, after a revival.
    Revival { from: PartitionId, to: PartitionId, message: RevivalMessage },
    /// To a partition's leader: tombstones pile up elsewhere, while a round waits for its sweep.
    Overdue { partition: PartitionId },
    /// To the leader of `to`, from one that has linked a vertex. It gets no answer.
    BackEdge { to: PartitionId, back_edge: BackEdge },
    /// A linking search, for a visit.
    Link(LinkSearch),
    /// To a linking search's origin: the edges that it chose, unless it failed.
    Linked { ticket: LinkingTicket, edges: Option<Vec<LinkCandidate>> },
    /// In place of `Fetched`, if the record is damaged. Since format 10.
    Unfetched { directory: PartitionId, record: Unfetched },
}

impl ReplicaMessage {
    /// About how large the message is once encoded.
    pub fn bytes(&self) -> usize {
        64 + match self {
            Self::Request { request, .. } => match &request.action {
                Action::SetPayload(change) => change.len(),
                Action::Edit(edit, only_if) => edit.bytes(only_if),
                Action::Versioned(write) => write.bytes(),
                Action::Guarded(new, guard) => new.vector.len() + new.payload.len() + guard.bytes(),
                other => other.upsert().map_or(0, |new| new.vector.len() + new.payload.len()),
            },
            Self::Response { response: ItemResponse::Fetched(Some(record)), .. }
            | Self::Fetched { record, .. } => record_bytes(record),
            Self::Response { response: ItemResponse::Listed(page), .. } => 16 * page.ids.len(),
            Self::Link(search) => LinkBaton::bytes(search.baton.dim()),
            Self::Linked { edges, .. } => 24 * edges.as_ref().map_or(0, Vec::len),
            Self::Batch { batch, .. } => batch.messages.iter().map(|m| m.bytes()).sum(),
            Self::SalvageResponse { found, .. } => match found {
                Found::Records(records) => {
                    records.iter().map(|(_, record)| record_bytes(record)).sum()
                }
                Found::Entries(entries) => 24 * entries.as_ref().map_or(0, Vec::len),
            },
            Self::Revival { message, .. } => match message {
                RevivalMessage::Records(_, page) | RevivalMessage::Judge(_, page) => {
                    size_of_val(page.records.as_slice())
                }
                RevivalMessage::Judged(_, verdict) => size_of_val(verdict.unlisted.as_slice()),
                _ => 0,
            },
            _ => 0,
        }
    }
}

fn record_bytes(record: &WholeRecord) -> usize {
    24 + record.vector.len() + record.payload.len()
}

/// A record that could not be read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Unfetched {
    pub id: PointKey,
    pub revision: u64,
    /// The replica is the only survivor of a revival, so no other can repair it.
    pub is_lost: bool,
}

/// Who wants a record, and what for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Reader {
    /// The gateway's item with this number, which needs exactly the revision that it names.
    Get(u64),
    /// The gateway's item with this number, which needs only the payload. A later revision of the same
    /// vector will do, or a search could never return a point whose payload changes often.
    Hit(u64),
    /// The leader of this directory, which is about to write the record again.
    Directory(PartitionId),
    /// Since format 8: as `Get`, but only the leader may answer, and only if the record is still in place.
    Contested(u64),
}

/// How far behind a partition's linking is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum BacklogLevel {
    #[default]
    Small,
    /// Reassignments to the partition are throttled, to make way for clients' upserts.
    Busy,
    /// Gateways hold back clients' upserts to the partition too.
    Congested,
}

/// Identifies one item of a client's request, throughout the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ItemTicket {
    pub gateway: ServerId,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ItemRequest {
    pub ticket: ItemTicket,
    pub id: PointKey,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    Upsert(Upsert),
    /// Write the id's own vector again, in its new home, but only if the id still has this
    /// vertex. The directory fetches the payload, if there is one or the entry has changed.
    Reassign {
        from: DirectoryEntry,
        has_payload: bool,
        upsert: Upsert,
    },
    Delete,
    /// Merge this JSON object into the id's payload.
    SetPayload(Bytes),
    /// Say where the id's vector is.
    Locate,
    /// List the directory's ids, starting at `from`. The request's own `id` is not used. The
    /// gateway sends this to every directory, and `shares` is how many it believes there are.
    List {
        from: PointKey,
        shares: usize,
    },
    /// Since format 8: edit the point, if it meets the precondition.
    Edit(Edit, Precondition),
    /// Since format 8: as `Locate`, but wait for no write.
    Peek,
    /// Since format 9: as `Upsert`, but its payload is laid over the one that the id has.
    Merge(Upsert),
    /// This and the next are since format 9 too.
    Guarded(Upsert, Box<Guard>),
    Versioned(Versioned),
    /// At a sibling: make the id match what its head has now. Since format 9.
    Sync,
    /// As `Locate`, for a sibling's read of the write that is waiting for it. Since format 10.
    Follow,
    /// Begin a [fill](crate::state::Fills). It is sent as `List` is, and answered with an empty page. Since format 10.
    BeginFill {
        fill: u64,
        shares: usize,
    },
    /// At a sibling: mark the id's copy as [doubted](trellis_types::vectors::is_doubted). Since format 10.
    Doubt,
}

impl Action {
    pub fn is_get(&self) -> bool {
        matches!(self, Self::Locate | Self::Follow)
    }

    pub fn is_delete(&self) -> bool {
        matches!(
            self,
            Self::Delete | Self::Edit(Edit::Delete, _) | Self::Versioned(Versioned::Delete(_))
        )
    }

    /// The vector to be written, if there is one.
    pub fn upsert(&self) -> Option<&Upsert> {
        if let Self::Upsert(upsert)
        | Self::Merge(upsert)
        | Self::Guarded(upsert, _)
        | Self::Reassign { upsert, .. } = self
        {
            Some(upsert)
        } else {
            None
        }
    }
}

/// A vector in its stored form, and its home cell in some generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Upsert {
    pub cell: CellId,
    pub generation: u32,
    pub vector: Bytes,
    #[serde(with = "Since::<7>")]
    pub payload: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ItemResponse {
    /// The write is saved. Its vector is in this partition, or was before it was deleted.
    Saved(PartitionId),
    Refused(Refusal),
    /// The request will never take effect, so it is safe to send again.
    NotTaken,
    /// As `NotTaken`, because this other partition owns the id.
    Elsewhere(PartitionId),
    /// The write has begun, and cannot end until a partition has its majority back.
    Stalled,
    Located(Option<DirectoryEntry>),
    Listed(IdPage),
    /// The record, or `None` if the replica does not hold the version that was asked for.
    Fetched(Option<WholeRecord>),
    /// To a `Peek`: a write is replacing this entry, and may have taken effect.
    Contested(DirectoryEntry),
}
