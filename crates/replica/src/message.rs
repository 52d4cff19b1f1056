//! What the write paths of two servers say to each other.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_types::{CellId, PartitionId, ServerId};

use crate::Refusal;
use crate::check::{Finding, Question};
use crate::state::{IdPage, Listing, Parcel, Receipt};

/// It may be lost or late, but must not arrive twice: a repeated order would be a second write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(pub(crate) Vec<Note>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// From a gateway to the leader of the id's directory, who has `patience` to take it.
    Order {
        partition: PartitionId,
        order: Order,
        patience: Duration,
    },
    /// From a gateway to a replica of the partition that stores the vector.
    Fetch {
        partition: PartitionId,
        number: u64,
        id: u64,
        listing: Listing,
    },
    /// To the gateway that issued the ticket with this number.
    Verdict {
        number: u64,
        verdict: Verdict,
    },
    Parcel {
        from: PartitionId,
        to: PartitionId,
        parcel: Parcel,
    },
    Receipt {
        from: PartitionId,
        to: PartitionId,
        receipt: Receipt,
    },
    /// The sender does not lead this partition.
    Redirect {
        partition: PartitionId,
        leader: Option<ServerId>,
    },
    /// From a leader to every server: how far behind its wiring is.
    Congestion {
        partition: PartitionId,
        backlog: Backlog,
    },
    Question {
        partition: PartitionId,
        attempt: u64,
        question: Question,
    },
    Finding {
        partition: PartitionId,
        attempt: u64,
        finding: Finding,
    },
}

impl Note {
    /// About how large it is once encoded.
    pub fn bytes(&self) -> usize {
        64 + match self {
            Self::Order {
                order: Order { action: Action::Upsert(upsert) | Action::Move(_, upsert), .. },
                ..
            } => upsert.vector.len(),
            Self::Verdict { verdict: Verdict::Fetched(Some(vector)), .. } => vector.len(),
            Self::Verdict { verdict: Verdict::Listed(page), .. } => 8 * page.ids.len(),
            Self::Parcel { parcel, .. } => parcel.letters.iter().map(|l| l.bytes()).sum(),
            _ => 0,
        }
    }
}

/// What a partition's unwired vertices call for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Backlog {
    #[default]
    Small,
    /// Moves to it must make way for clients' upserts.
    Busy,
    /// Gateways must hold those back too.
    Congested,
}

/// Names one item of a client's request, throughout the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub gateway: ServerId,
    pub number: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    pub ticket: Ticket,
    pub id: u64,
    pub action: Action,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Action {
    Upsert(Upsert),
    /// Write the id's own vector again, in its new home, unless it has a listing other than this.
    Move(Listing, Upsert),
    Delete,
    /// Say where the id's vector is.
    Locate,
    /// List the directory from this id on. The order is for no id of its own. It has gone to all of
    /// the directories, of which the gateway takes there to be `shares`.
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
pub(crate) enum Verdict {
    /// The vector is, or was, in this partition.
    Saved(PartitionId),
    Refused(Refusal),
    /// The order will never take effect, so it is safe to send again.
    NotTaken,
    /// Likewise, and the id is in the custody of this other partition.
    Elsewhere(PartitionId),
    /// The write has begun, and cannot end until a partition has its majority back.
    Stalled,
    Located(Option<Listing>),
    Listed(IdPage),
    /// `None` if this replica does not hold that version.
    Fetched(Option<Bytes>),
}
