//! Batches whose writes have versions or conditions.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;

use trellis_api::{Error, GivenFilter, Point, Result, WriteReply, parse_filter};
use trellis_cluster::CollectionMetadata;
use trellis_qdrant::UpdateMode;
use trellis_replica::{Guard, Precondition, Versioned, Write};
use trellis_types::PointSchema;

use crate::gateway::call::Call;
use crate::service::Service;

/// The filter goes with every point, and is tested on a control thread.
const MAX_FILTER_BYTES: usize = 8 << 10;

impl Service {
    /// Upserts the points that `mode` allows, and of those that exist only the matches. The others are `not_found`.
    pub async fn upsert_if(
        &self,
        call: &Call,
        name: &str,
        points: Vec<Point>,
        (mode, filter): (UpdateMode, &dyn GivenFilter),
    ) -> Result<WriteReply> {
        let format = self.handle.metadata()?.format();
        let parse = |stored: &CollectionMetadata| {
            let PointSchema { id_type, fields, .. } = &stored.point_schema;
            ready(parse_filter(filter, *id_type, fields, format))
        };
        let (_, filter) = self.resolve(name, 1, parse).await?;
        if filter.as_ref().is_some_and(|filter| filter.memory_bytes() > MAX_FILTER_BYTES) {
            return Err(Error::invalid(
                "`update_filter` is too large; give it fewer conditions and values",
            ));
        }
        let only_if = match (mode, filter.map(Arc::new)) {
            (UpdateMode::Upsert, None) => return self.upsert(call, name, points).await,
            (UpdateMode::Upsert, Some(filter)) => Precondition::AbsentOr(filter),
            (UpdateMode::InsertOnly, _) => Precondition::Absent,
            (UpdateMode::UpdateOnly, None) => Precondition::Exists,
            (UpdateMode::UpdateOnly, Some(filter)) => Precondition::Matches(filter),
        };
        let guard = Box::new(Guard::Holds(only_if));
        let write =
            |vector, id, payload, _| Write::Guarded { id, vector, payload, guard: guard.clone() };
        self.write_points(call, name, points, write).await
    }
}

/// Of an id's writes in one batch only the last is made. So this swaps the newest into its place, and returns
/// the positions of those that are older.
pub fn keep_newest(writes: &mut [Write]) -> Result<Vec<usize>> {
    let mut by_id = BTreeMap::<_, Vec<_>>::new();
    for (at, write) in writes.iter().enumerate() {
        by_id.entry(write.id()).or_default().push((version_of(write), at));
    }
    let mut outdated = Vec::new();
    for own in by_id.values() {
        let (&(newest, at), &(_, last)) = own.iter().max().zip(own.last()).expect("it has a write");
        if newest.is_some() && own.iter().any(|(version, _)| version.is_none()) {
            return Err(mixed());
        }
        outdated.extend(own.iter().filter(|&&(version, _)| version < newest).map(|&(_, at)| at));
        writes.swap(at, last);
    }
    Ok(outdated)
}

pub fn mixed() -> Error {
    Error::invalid("an id comes both with a version and without one; send those in separate calls")
}

/// Changes of payload have none here, since each holds all those of its id.
fn version_of(write: &Write) -> Option<u64> {
    match write {
        Write::Guarded { guard, .. } => match **guard {
            Guard::Version(version) | Guard::MergeVersion(version) => Some(version),
            Guard::Holds(_) | Guard::Differs => None,
        },
        &Write::Versioned { write: Versioned::Delete(version), .. } => Some(version),
        _ => None,
    }
}
