//! Marks that make records [doubted](trellis_types::vectors::is_doubted) without writing them again.
//!
//! A mark comes before every delete of a sibling's copy, and a delete must take no room. So it is kept beside the record, in
//! RAM. Whoever locates the record sees it as a change of payload would have left it, while checkpoints keep it as it was.

use std::num::NonZeroU64;
use std::sync::Arc;

use trellis_types::Address;

use super::{Located, RecordHandle, Records};
use crate::VectorIndex;

impl VectorIndex {
    /// Marks a live vertex's record, which then has this revision, or with `None` takes any mark off.
    pub fn set_doubted(&mut self, address: Address, revision: Option<u64>) {
        match revision.and_then(NonZeroU64::new) {
            Some(revision) => {
                _ = Arc::make_mut(&mut self.records.doubted).insert(address, revision)
            }
            None => _ = Arc::make_mut(&mut self.records.doubted).remove(&address),
        }
    }
}

impl Records {
    /// Gives a record that was found by its place the mark of its vertex, if that has one.
    #[inline]
    pub fn with_mark<'a>(&self, address: Address, record: Located<'a>) -> Located<'a> {
        match (self.doubted.get(&address).copied(), record) {
            (None, record) => record,
            (mark, Located::Memory(record)) => Located::Memory(record.with_mark(mark)),
            (mark, Located::Disk(handle)) => Located::Disk(RecordHandle { mark, ..handle }),
        }
    }
}
