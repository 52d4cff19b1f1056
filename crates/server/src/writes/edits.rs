//! Deletes and changes of payload that hold only for a point that exists, or that matches a filter.
//!
//! The id's directory checks that where the write commits, so a write that came in between is kept.

use std::sync::Arc;
use std::time::Instant;

use trellis_api::{Error, ErrorCode, Id, Outcome, Result, WriteResult};
use trellis_filter::Filter;
use trellis_replica::{Edit, Precondition, StoredVector, Wanted, Write};
use trellis_types::{CollectionId, PointKey};

use crate::gateway::call::{Call, REPLY_PATIENCE};
use crate::gateway::connections::Charge;
use crate::reads::paid_reads::PaidReads;
use crate::reads::{BYTES_PER_ID, POINTS_PER_READ};
use crate::service::{Service, about};

/// A larger filter is too dear to send with every id, and to test on a control thread. It is tested
/// here, and the directory is asked only whether the payload is still the same.
const MAX_SENT_FILTER_BYTES: usize = 2 << 10;

/// One call's edit of any number of points.
pub struct Editor<'a, E = Edit> {
    pub service: &'a Service,
    pub call: &'a Call,
    pub name: &'a str,
    pub collection: CollectionId,
    pub edit: E,
    pub filter: Option<Arc<Filter>>,
    /// How many points have been edited.
    pub count: u64,
}

impl Service {
    /// Edits those of the points that exist.
    pub async fn edit_ids(&self, call: &Call, name: &str, ids: &[Id], edit: Edit) -> Result<()> {
        let (collection, (.., mut keys)) = self.resolve_ids(name, ids, |_| Ok(())).await?;
        keys.sort_unstable();
        keys.dedup();
        let mut editor =
            Editor { service: self, call, name, collection, edit, filter: None, count: 0 };
        editor.edit(keys).await.map_err(|error| editor.failure(error))
    }
}

impl Editor<'_> {
    /// Succeeds once each of these points is edited, or has been seen to be absent or not to match.
    pub async fn edit(&mut self, keys: Vec<PointKey>) -> Result<()> {
        let filter_bytes = self.filter.as_ref().map_or(0, |filter| filter.memory_bytes());
        if filter_bytes <= MAX_SENT_FILTER_BYTES {
            return self.edit_matches(keys).await;
        }
        for keys in keys.chunks(POINTS_PER_READ) {
            let mut charge = self.call.new_charge();
            let points = self.read_matches(keys, &mut charge).await?.into_iter();
            let write = |StoredVector { id, payload, .. }| Write::Edit {
                id,
                edit: self.edit.clone(),
                only_if: Precondition::HasPayload(payload),
            };
            let changed = self.write(points.map(write).collect()).await?;
            self.edit_matches(changed).await?;
        }
        Ok(())
    }

    async fn edit_matches(&mut self, keys: Vec<PointKey>) -> Result<()> {
        let write = |id| match (self.edit.clone(), self.filter.clone()) {
            (Edit::Merge(change), None) => Write::SetPayload { id, change },
            (edit, None) => Write::Edit { id, edit, only_if: Precondition::Exists },
            (edit, Some(filter)) => {
                Write::Edit { id, edit, only_if: Precondition::Matches(filter) }
            }
        };
        self.write(keys.into_iter().map(write).collect()).await.map(drop)
    }
}

impl<E> Editor<'_, E> {
    /// The call's error, once `error` has stopped it.
    pub fn failure(&self, error: Error) -> Error {
        let is_in_doubt = error.code == ErrorCode::DeadlineExceeded;
        if self.count == 0 || is_in_doubt { error } else { unfinished(&error.message) }
    }

    pub(super) async fn read_matches(
        &self,
        keys: &[PointKey],
        charge: &mut Charge,
    ) -> Result<Vec<StoredVector>> {
        let Self { service, call, collection, .. } = *self;
        let (bytes_per_point, pay_by) = (BYTES_PER_ID, Instant::now() + REPLY_PATIENCE);
        let reads = PaidReads { service, call, collection, bytes_per_point, pay_by };
        let read = reads.read(Wanted::Points(keys.to_vec()), charge);
        let mut found = read.await.map_err(about(self.name))?.points;
        let Some(filter) = self.filter.clone() else { return Ok(found) };
        let keep_matches = move || {
            found.retain(|point| filter.matches(point.id, &point.payload));
            found
        };
        self.call.offload(keep_matches).await
    }

    /// Returns the ids that were absent, or failed their preconditions. Any other refusal is an error.
    pub(super) async fn write(&mut self, writes: Vec<Write>) -> Result<Vec<PointKey>> {
        let keys = Vec::from_iter(writes.iter().map(Write::id));
        if keys.is_empty() {
            return Ok(keys);
        }
        let mut charge = self.call.new_charge();
        charge.resize(keys.len() * BYTES_PER_ID)?;
        let reply = self.service.write_keys(self.call, self.name, self.collection, writes).await?;
        let is_skipped =
            |one: &WriteResult| one.code.as_deref() == Some(ErrorCode::NotFound.name());
        let tried = || reply.results.iter().filter(|one| !is_skipped(one));
        self.count += tried().filter(|one| one.outcome == Outcome::Saved).count() as u64;
        let is_unchanged = tried().all(|one| one.outcome == Outcome::Refused);
        match tried().find_map(|one| Some((one.reason.as_deref()?, &one.code))) {
            Some((reason, None)) if is_unchanged => Err(Error::unavailable(reason)),
            Some((reason, Some(_))) if is_unchanged => Err(Error::invalid(reason)),
            Some((reason, _)) => Err(unfinished(reason)),
            None => {
                let skipped = keys.into_iter().zip(&reply.results).filter(|one| is_skipped(one.1));
                Ok(skipped.map(|(key, _)| key).collect())
            }
        }
    }
}

/// Only this code says that a call may have changed something.
fn unfinished(reason: &str) -> Error {
    Error::timed_out(format!(
        "only some of the points may be written, and others may yet be: {reason}"
    ))
}
