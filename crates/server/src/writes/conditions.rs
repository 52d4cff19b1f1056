//! Upserts that are made only under a condition.

use std::sync::Arc;

use trellis_api::{Error, GivenFilter, Point, Result, WriteReply};
use trellis_qdrant::UpdateMode;
use trellis_replica::{Guard, Precondition, Write};

use super::{Validator, validate_points, vectors};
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
        let (.., filter) = self.resolve_filter(name, (1, filter), |_| Ok(())).await?;
        if filter.as_ref().is_some_and(|filter| filter.memory_bytes() > MAX_FILTER_BYTES) {
            return Err(Error::invalid(
                "`update_filter` is too large; give it fewer conditions and values",
            ));
        }
        let only_if = match (mode, filter.map(Arc::new)) {
            (UpdateMode::Upsert, None) => {
                return self.upsert_for_qdrant(call, name, points, None).await;
            }
            (UpdateMode::Upsert, Some(filter)) => Precondition::AbsentOr(filter),
            (UpdateMode::InsertOnly, _) => Precondition::Absent,
            (UpdateMode::UpdateOnly, None) => Precondition::Exists,
            (UpdateMode::UpdateOnly, Some(filter)) => Precondition::Matches(filter),
        };
        self.upsert_for_qdrant(call, name, points, Some(only_if)).await
    }

    /// An upsert whose points have no versions, and [may lack their vector](vectors::for_qdrant).
    pub async fn upsert_for_qdrant(
        &self,
        call: &Call,
        name: &str,
        points: Vec<Point>,
        only_if: Option<Precondition>,
    ) -> Result<WriteReply> {
        let write = |vector, id, payload, _| match only_if.clone().map(Guard::Holds) {
            Some(guard) => Write::Guarded { id, vector, payload, guard: guard.into() },
            None => Write::Upsert { id, vector, payload },
        };
        let validator: Validator<Point> =
            |points, schema, of| validate_points::<false>(points, schema, &vectors::for_qdrant(of));
        self.write_points(call, name, points, validator, write).await
    }
}
