//! Work that reads the disk or the whole graph, and so must not run on the thread that applies writes.

use std::sync::Arc;

use trellis_graph::Graph;
use trellis_store::{OwnedRecord, RecordHandle, Result};
use trellis_types::{Address, PartitionId, ServerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::check::{self, Answer, Finding, Occupancy};
use crate::leader::{Inspection, Misplaced};
use crate::message::Ticket;
use crate::state::{Excerpt, IdPage, Listing, Table, UnreadPage};

/// It may be run on any thread, at any later time.
pub struct Job {
    partition: PartitionId,
    work: Work,
}

pub(crate) enum Work {
    LookUp { reign: u64, lookups: Vec<(u64, Arc<Table>)> },
    List { reign: u64, ticket: Ticket, page: UnreadPage },
    Excerpt { reign: u64, excerpt: Excerpt },
    Fetch { wanted: Wanted, record: RecordHandle },
    Inspect { reign: u64, inspection: Inspection },
    Audit { asker: Asker, entries: u64, graph: Graph, audit: Audit },
}

/// The version that a get has located.
pub(crate) struct Wanted {
    pub ticket: Ticket,
    pub id: u64,
    pub version: u64,
}

/// The check that an audit is for.
pub(crate) struct Asker {
    pub server: ServerId,
    pub attempt: u64,
}

pub(crate) enum Audit {
    /// `rest` is the state apart from the graph, encoded. `listed` is set if a census is wanted.
    Survey {
        rest: Vec<u8>,
        listed: Option<u64>,
    },
    Tally {
        targets: Vec<(Address, Occupancy)>,
    },
}

/// What a [`Job`] came to.
pub struct Done {
    pub(crate) partition: PartitionId,
    pub(crate) product: Product,
}

pub(crate) enum Product {
    Listings { reign: u64, listings: Vec<(u64, Result<Option<Listing>>)> },
    Page { reign: u64, ticket: Ticket, page: Result<IdPage> },
    Excerpt { reign: u64, listings: Result<Vec<(u64, Listing)>> },
    Record { wanted: Wanted, record: Result<OwnedRecord> },
    Misplaced { reign: u64, found: Result<Vec<Misplaced>> },
    Finding { asker: Asker, finding: Finding },
}

impl Job {
    pub(crate) fn new(partition: PartitionId, work: Work) -> Self {
        Self { partition, work }
    }

    /// Whether it is a read or two that a client waits for. It must not queue behind slow jobs.
    pub fn is_quick(&self) -> bool {
        matches!(
            self.work,
            Work::LookUp { .. } | Work::Excerpt { .. } | Work::List { .. } | Work::Fetch { .. }
        )
    }

    pub fn run(self) -> Done {
        let product = match self.work {
            Work::LookUp { reign, lookups } => {
                let listings = lookups.into_iter().map(|(id, table)| (id, table.find(id)));
                Product::Listings { reign, listings: listings.collect() }
            }
            Work::List { reign, ticket, page } => {
                Product::Page { reign, ticket, page: page.read() }
            }
            Work::Excerpt { reign, excerpt } => {
                Product::Excerpt { reign, listings: excerpt.read() }
            }
            Work::Fetch { wanted, record } => Product::Record { wanted, record: record.read() },
            Work::Inspect { reign, inspection } => {
                Product::Misplaced { reign, found: inspection.run() }
            }
            Work::Audit { asker, entries, graph, audit } => {
                Product::Finding { asker, finding: Finding { entries, answer: audit.run(&graph) } }
            }
        };
        Done { partition: self.partition, product }
    }
}

impl Audit {
    fn run(self, graph: &Graph) -> Answer {
        match self {
            Self::Survey { rest, listed } => Answer::Surveyed {
                digest: xxh3_64_with_seed(&rest, graph.digest()),
                census: listed.map(|listed| check::census(graph, listed)),
            },
            Self::Tally { targets } => Answer::Tallied(check::tally(graph, &targets)),
        }
    }
}
