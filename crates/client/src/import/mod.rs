//! Bulk loading of a new collection.

mod source;

pub use source::{Progress, RowSource, Rows, SourceError};
