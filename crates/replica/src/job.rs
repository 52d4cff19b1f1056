//! Work that reads the disk or the whole graph, and so must not run on the thread that applies writes.

use std::sync::Arc;

use trellis_graph::Graph;
use trellis_store::{OwnedRecord, RecordHandle, Result};
use trellis_types::{Address, PartitionId, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::check::{self, CheckResponse, CheckResult, Occupancy};
use crate::leader::{Inspection, Misplaced};
use crate::message::ItemTicket;
use crate::state::{DirectoryEntry, DirectoryTable, IdPage, RangeScan, UnreadPage};

/// A piece of blocking work for one replica. It may be run on any thread, at any later time.
pub struct ReplicaJob {
    partition: PartitionId,
    work: JobWork,
}

pub(crate) enum JobWork {
    LookUp { leader_epoch: u64, lookups: Vec<(u64, Arc<DirectoryTable>)> },
    List { leader_epoch: u64, ticket: ItemTicket, page: UnreadPage },
    RangeScan { leader_epoch: u64, range_scan: RangeScan },
    Fetch { wanted: WantedVersion, record: RecordHandle },
    Inspect { leader_epoch: u64, inspection: Inspection },
    Audit { asker: Asker, entries: u64, graph: Graph, audit: Audit },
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

pub(crate) enum Audit {
    /// `rest` is the encoded state apart from the graph. `listed` is the number of ids in the
    /// directory, and is set only if a census is wanted.
    Inventory {
        rest: Vec<u8>,
        listed: Option<u64>,
    },
    Tally {
        targets: Vec<(Address, Occupancy)>,
    },
}

/// The result of a [`ReplicaJob`].
pub struct Done {
    pub(crate) partition: PartitionId,
    pub(crate) product: Product,
}

pub(crate) enum Product {
    DirEntries { leader_epoch: u64, dir_entries: Vec<(u64, Result<Option<DirectoryEntry>>)> },
    Page { leader_epoch: u64, ticket: ItemTicket, page: Result<IdPage> },
    RangeScan { leader_epoch: u64, dir_entries: Result<Vec<(u64, DirectoryEntry)>> },
    Record { wanted: WantedVersion, record: Result<OwnedRecord> },
    Misplaced { leader_epoch: u64, found: Result<Vec<Misplaced>> },
    CheckResponse { asker: Asker, response: CheckResponse },
}

impl ReplicaJob {
    pub(crate) fn new(partition: PartitionId, work: JobWork) -> Self {
        Self { partition, work }
    }

    /// Whether the job is a read or two that a client waits for, and so must not queue behind slow
    /// jobs.
    pub fn is_quick(&self) -> bool {
        matches!(
            self.work,
            JobWork::LookUp { .. }
                | JobWork::RangeScan { .. }
                | JobWork::List { .. }
                | JobWork::Fetch { .. }
        )
    }

    pub fn run(self) -> Done {
        let product = match self.work {
            JobWork::LookUp { leader_epoch, lookups } => {
                let dir_entries = lookups.into_iter().map(|(id, table)| (id, table.find(id)));
                Product::DirEntries { leader_epoch, dir_entries: dir_entries.collect() }
            }
            JobWork::List { leader_epoch, ticket, page } => {
                Product::Page { leader_epoch, ticket, page: page.read() }
            }
            JobWork::RangeScan { leader_epoch, range_scan } => {
                Product::RangeScan { leader_epoch, dir_entries: range_scan.read() }
            }
            JobWork::Fetch { wanted, record } => Product::Record { wanted, record: record.read() },
            JobWork::Inspect { leader_epoch, inspection } => {
                Product::Misplaced { leader_epoch, found: inspection.run() }
            }
            JobWork::Audit { asker, entries, graph, audit } => Product::CheckResponse {
                asker,
                response: CheckResponse { entries, answer: audit.run(&graph) },
            },
        };
        Done { partition: self.partition, product }
    }
}

impl Audit {
    fn run(self, graph: &Graph) -> CheckResult {
        match self {
            Self::Inventory { rest, listed } => CheckResult::Inventoried {
                digest: xxh3_64_with_seed(&rest, graph.digest()),
                census: listed.map(|listed| check::census(graph, listed)),
            },
            Self::Tally { targets } => CheckResult::Tallied(check::tally(graph, &targets)),
        }
    }
}
