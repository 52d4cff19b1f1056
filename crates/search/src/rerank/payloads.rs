//! The payloads that come back with a search's hits.
//!
//! A holder reads a payload with its record, through the same cache, and the results carry it from then
//! on. One that is too large for that is left for the coordinator's server to fetch.

use bytes::Bytes;
use rustc_hash::FxHashSet;
use trellis_store::{PayloadWish, Record};
use trellis_types::PointKey;

use crate::baton::Baton;
use crate::baton::result_set::ResultSet;
use crate::request::EngineRequest;

/// About the most that the payloads in one baton take.
const MAX_CARRIED_BYTES: usize = 256 << 10;

/// An id, a revision, and the stored payload that the id had then.
pub type CarriedPayload = (PointKey, u64, Bytes);

impl EngineRequest {
    /// Asks for the hits' payloads: `all` of them, or only those that hold their ids' text.
    pub fn carry_payloads(&mut self, all: bool) {
        let log = (MAX_CARRIED_BYTES / self.k).ilog2() as u8;
        self.payloads = if all { PayloadWish::All(log) } else { PayloadWish::OfHashedIds(log) };
    }
}

impl Baton {
    /// Keeps the payload of a record at this distance, if that may be wanted.
    #[inline]
    pub fn keep_payload(&mut self, record: &Record<'_>, distance: f32) {
        if self.query.payloads.covers(record)
            && self.progress.results.has_room_at(distance, self.query.k)
            && let Some(stored @ [_, ..]) = record.payload()
        {
            let carried = (record.id, record.revision, Bytes::copy_from_slice(stored));
            self.progress.results.payloads.push(carried);
        }
    }
}

impl ResultSet {
    /// Drops the payloads that are not those of the hits.
    #[inline]
    pub fn trim_payloads(&mut self) {
        if !self.payloads.is_empty() {
            let hits =
                self.hits.iter().filter_map(|at| Some((at.hit.id, at.hit.payload?.revision)));
            let mut wanted = FxHashSet::from_iter(hits);
            self.payloads.retain(|&(id, revision, _)| wanted.remove(&(id, revision)));
        }
    }
}
