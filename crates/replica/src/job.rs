//! Work that reads the disk or the whole graph, and so must not run on the thread that applies writes.

use serde::{Deserialize, Serialize};
use trellis_search::LinkScratch;
use trellis_store::{Columns, Error, Result, WholeRecord};
use trellis_types::{PartitionId, ServerId};

use crate::CheckSummary;
use crate::check::CheckResponse;
use crate::fetch::Fetch;
use crate::leader::{Holdings, LeaderEvent};
use crate::linker::LinkSearch;
use crate::message::ReplicaMessage;
use crate::salvage::Survey;

/// A piece of blocking work for one replica. It may be run on any thread, at any later time.
pub struct ReplicaJob {
    pub(crate) partition: PartitionId,
    pub lane: Lane,
    pub(crate) work: Box<dyn FnOnce() -> Product + Send>,
}

/// The kind of a job. A host should not let one lane's jobs hold up another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// Appending to the log. There is one such job at a time.
    Log,
    /// A few reads or a small write, for which somebody waits.
    Quick,
    /// A few walks that find edges for new vertices. Each goes through the gate.
    Link,
    /// Reading or writing one chunk of a blob that is being copied.
    Transfer,
    /// Loads, checkpoints and audits, which may take seconds.
    Slow,
    /// Planning, which can keep several cores busy for minutes.
    Plan,
}

/// The check that an audit is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    Record(Fetch, Result<WholeRecord>),
    Audited(Asker, trellis_store::Result<CheckResponse>),
    /// For the salvage with this number.
    Surveyed(u64, Survey),
    /// For the build with this number.
    Columns(u64, Columns),
    /// Linking searches whose visits are over. They are for no replica in particular.
    Visited(Vec<LinkSearch>, Box<LinkScratch>),
    /// The report of a check's attempt. It is for no replica in particular.
    Reported(u64, CheckSummary),
    /// The results of small jobs that were run as one.
    Several(Vec<Done>),
    /// An answer to send.
    Message(ServerId, ReplicaMessage),
    /// For the custodian whose job has this number.
    Holdings(u64, Result<Holdings>),
    /// A read has failed, and nothing is left to do but to report that.
    Damaged(Error),
    Nothing,
}

impl Done {
    /// For each walk that the job has made, how many its search has had. A simulation takes the job's
    /// time from that.
    pub fn walks(&self) -> Vec<usize> {
        let Product::Visited(searches, _) = &self.product else { return Vec::new() };
        searches.iter().map(|search| search.baton.visits()).collect()
    }
}

impl ReplicaJob {
    pub fn run(self) -> Done {
        Done { partition: self.partition, product: (self.work)() }
    }
}
