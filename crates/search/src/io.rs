//! What passes between an [`Engine`](crate::Engine) and the thread that runs it.

use trellis_store::{Record, RecordHandle};
use trellis_types::{Moment, PartitionId};

use crate::baton::message::{SearchMessage, SearchTicket, ThreadId};
use crate::request::{Answer, SearchError};

/// What the engine wants done.
pub enum Output {
    Send {
        to: ThreadId,
        message: SearchMessage,
    },
    /// Have this other thread of the same server call
    /// [`Engine::handle_timeout`](crate::Engine::handle_timeout).
    Wake {
        thread: u16,
    },
    /// This search's visit is over, but waits for other servers. That matters only to a host that times it.
    Confirming(SearchTicket),
    /// The record is not in the cache. Answer with [`Engine::handle_record`](crate::Engine::handle_record), exactly once.
    Read {
        id: RecordReadId,
        record: RecordHandle,
    },
    /// The one answer to [`Engine::search`](crate::Engine::search).
    Answer {
        ticket: SearchTicket,
        result: Result<Answer, SearchError>,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct RecordReadId {
    pub(crate) visit: u64,
    pub(crate) partition: PartitionId,
    pub(crate) began: Moment,
    pub(crate) ticket: SearchTicket,
}

impl RecordReadId {
    pub fn partition(self) -> PartitionId {
        self.partition
    }

    pub fn ticket(self) -> SearchTicket {
        self.ticket
    }

    /// The read with the earliest should go first. It is when the read's search began, unless that
    /// search has read so much that it must give way.
    pub fn began(self) -> Moment {
        self.began
    }
}

/// How a read ended.
pub enum Read<'a> {
    Cached(Record<'a>),
    Fetched(Record<'a>),
    /// The record's block was already being fetched for another read.
    Shared(Record<'a>),
    Failed,
}

/// What a thread has done as a holder of batons, since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct WorkCounts {
    /// Visits by the baton of a client's search, and the vertices that those expanded.
    pub visits: u64,
    pub steps: u64,
    /// The vertices expanded for shadow searches.
    pub background_steps: u64,
    pub reads: u64,
    pub cache_hits: u64,
}

impl std::ops::AddAssign for WorkCounts {
    fn add_assign(&mut self, more: Self) {
        self.visits += more.visits;
        self.steps += more.steps;
        self.background_steps += more.background_steps;
        self.reads += more.reads;
        self.cache_hits += more.cache_hits;
    }
}
