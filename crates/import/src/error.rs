//! Why an import fails, in words meant for whoever started it.

use trellis_types::{PointKey, ServerId};
use trellis_vector::BadVector;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    #[error("the row with id {id} is bad: {reason}")]
    BadRow { id: u64, reason: BadVector },
    #[error("more than one row has the id {0}; give each row an id of its own")]
    RepeatedId(PointKey),
    #[error("there are no rows to import; create the collection instead")]
    NoRows,
    #[error("one import can hold {} rows at most; upsert the rest", crate::MAX_ROWS)]
    TooManyRows,
    #[error("the plan cannot be used: {0}; make another, or import without one")]
    WrongPlan(String),
    #[error(
        "the collection would not fit in memory: over {0} different rows share a cell, and a cell is \
         built whole; raise --memory, or upsert the rows"
    )]
    CellTooLarge(usize),
    #[error(transparent)]
    Store(#[from] trellis_store::Error),
    #[error("server {server} could not do its part: {reason}")]
    Peer { server: ServerId, reason: String },
    /// A message that no correct importer or builder would send.
    #[error("malformed message: {0}")]
    Malformed(&'static str),
    #[error("the import was cancelled")]
    Cancelled,
}

/// Fails with [`Error::Malformed`] unless a condition that the sender of a message must ensure
/// holds.
pub(crate) fn expect(holds: bool, otherwise: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Malformed(otherwise)) }
}
