//! Work that reads the disk or the whole graph, and so must not run on the thread that applies writes.

use trellis_store::{Error, OwnedRecord, Result};
use trellis_types::{PartitionId, ServerId};

use crate::check::CheckResponse;
use crate::leader::LeaderEvent;
use crate::message::ItemTicket;

/// A piece of blocking work for one replica. It may be run on any thread, at any later time.
pub struct ReplicaJob {
    pub(crate) partition: PartitionId,
    pub(crate) lane: Lane,
    pub(crate) work: Box<dyn FnOnce() -> Product + Send>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    Quick,
    Slow,
}

/// The version that a get has located.
pub(crate) struct WantedVersion {
    pub ticket: ItemTicket,
    pub id: u64,
    pub version: u64,
}

/// The check that an audit is for.
pub(crate) struct Asker {
    pub server: ServerId,
    pub attempt: u64,
}

/// The result of a [`ReplicaJob`].
pub struct Done {
    pub(crate) partition: PartitionId,
    pub(crate) product: Product,
}

pub(crate) enum Product {
    /// For the leader with this epoch, unless it has been deposed since it began the job.
    ForLeader(u64, LeaderEvent),
    Record(WantedVersion, Result<OwnedRecord>),
    Audited(Asker, CheckResponse),
    /// A read has failed, and nothing is left to do but to report that.
    Damaged(Error),
}

impl ReplicaJob {
    /// Whether the job is a read or two that a client waits for, and so must not queue behind slow
    /// jobs.
    pub fn is_quick(&self) -> bool {
        self.lane == Lane::Quick
    }

    pub fn run(self) -> Done {
        Done { partition: self.partition, product: (self.work)() }
    }
}
