//! The requests that builders make of each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_types::{CellId, ServerId};

use crate::error::Result;

/// How a builder sends requests to the other builders, and to itself. Calls come from many threads,
/// and return without waiting for another server. So one thread can ask a hundred servers at once.
pub trait BuilderPeers: Sync {
    /// Has `server` call [`crate::Builder::accept`].
    fn deliver(&self, server: ServerId, delivery: Delivery) -> Pending<()>;

    /// Has `server` call [`crate::Builder::codes`].
    fn fetch(&self, server: ServerId, wanted: &[Wanted]) -> Pending<Bytes>;

    /// Has `server` call [`crate::Builder::run_errand`].
    fn send_errand(&self, server: ServerId, errand: Errand, body: Bytes) -> Pending<Bytes>;

    /// Builders before format 9 run no errands.
    fn run_errands(&self) -> bool {
        true
    }
}

/// What builders do for each other while linking, beyond giving their codes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Errand {
    /// Compare so many visitors with each of these cells. The body has the visitors, and the answer their hits.
    Visit(Vec<(CellId, u32)>),
    /// Give up unlinked cells with about so many vertices, which may be none. The answer also says how far linking has got.
    Lend(u64),
}

/// The answer to a request that is under way.
#[must_use]
pub struct Pending<T>(Box<dyn FnOnce() -> Result<T> + Send>);

impl<T> Pending<T> {
    pub fn new(wait: impl FnOnce() -> Result<T> + Send + 'static) -> Self {
        Self(Box::new(wait))
    }

    pub fn wait(self) -> Result<T> {
        (self.0)()
    }
}

impl<T: Send + 'static> From<Result<T>> for Pending<T> {
    fn from(answer: Result<T>) -> Self {
        Self::new(|| answer)
    }
}

impl FromIterator<Self> for Pending<()> {
    fn from_iter<I: IntoIterator<Item = Self>>(requests: I) -> Self {
        let requests = Vec::from_iter(requests);
        Self::new(|| requests.into_iter().try_for_each(Self::wait))
    }
}

/// What a delivery holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payload {
    /// Rows, each a key and a stored vector. They are keyed by cell.
    Rows,
    /// Directory entries, each a key and an address. They are keyed by partition.
    DirEntries,
    /// Offers of back-edges, to the targets of the edges that linking chose. They are keyed by
    /// cell.
    Offers,
    /// The payloads of rows, keyed by cell. A row whose key is wide has one too, if only an empty one.
    PointPayloads,
    /// The edges of a cell's next vertices, keyed by cell.
    Edges,
}

/// Records for cells or partitions that one server builds.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub payload: Payload,
    /// `bytes` is divided into runs. For each run, this has the number of its cell or partition,
    /// and its length.
    pub runs: Vec<(u32, u32)>,
    pub bytes: Bytes,
}

/// A request for the codes of some of a cell's slots, or, if `slots` is `None`, of all its distinct
/// vertices.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub cell: CellId,
    pub slots: Option<Vec<u32>>,
}
