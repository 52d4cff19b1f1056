//! Scrolling through the points that match a filter, counting them, and editing or deleting them.

use prost::Message;
use trellis_api::{
    Error, ErrorCode, FilterRequest, GivenFilter, Id, PointCount, PointPage, Result, ScrollRequest,
    limits,
};
use trellis_filter::Dialect;
use trellis_query::OrderBy;
use trellis_replica::{Edit, StoredVector};

use super::matches::Matches;
use super::{BYTES_PER_FLOAT, BYTES_PER_ID, PAYLOAD_COPIES, cursor_at, stored_point};
use crate::gateway::call::Call;
use crate::reports::counts::Traffic;
use crate::service::Service;
use crate::writes::edits::Editor;

/// A write takes several beats however few points it has, so small pages of matches are gathered.
const LEAST_EDITS_AT_ONCE: usize = 500;

/// Keeps a page under gRPC's usual limit of 4 MB.
pub const MAX_PAGE_BYTES: usize = 3 << 20;

impl Service {
    pub async fn scroll(
        &self,
        call: &Call,
        name: &str,
        request: ScrollRequest,
    ) -> Result<PointPage> {
        let ScrollRequest { filter, from, limit, deadline_ms, order_by, descending } = request;
        if let Some(key) = order_by {
            let by = OrderBy { dialect: Dialect::Own, key, is_descending: descending, start: None };
            let page = (from, limit.unwrap_or(limits::DEFAULT_PAGE_POINTS));
            return Ok(Box::pin(self.scroll_in_order(
                call,
                name,
                (&filter, &by),
                page,
                deadline_ms,
            ))
            .await?
            .page);
        }
        if descending {
            return Err(Error::invalid("`descending` needs `order_by`"));
        }
        self.scroll_matches(call, name, &filter, from, limit, deadline_ms).await
    }

    pub async fn scroll_matches(
        &self,
        call: &Call,
        name: &str,
        filter: &dyn GivenFilter,
        from: Option<Id>,
        limit: Option<u32>,
        deadline_ms: Option<u32>,
    ) -> Result<PointPage> {
        let limit = limit.unwrap_or(limits::DEFAULT_PAGE_POINTS) as usize;
        limits::within("limit", limit, 1..=limits::MAX_BATCH)?;
        let mut matches =
            Matches::of((self, call), name, filter, from.as_ref(), deadline_ms).await?;
        matches.expect_page(limit);
        let (first, id_type) = (matches.cursor(), matches.id_type);
        let (mut points, mut bytes, mut held) = (Vec::new(), 0, 0);
        let next = 'page: loop {
            if points.len() == limit || matches.cursor().is_none() {
                break matches.cursor();
            }
            let found = match matches.next_points(limit - points.len()).await {
                Err(error)
                    if error.code == ErrorCode::DeadlineExceeded && matches.cursor() != first =>
                {
                    break matches.cursor();
                }
                found => found?,
            };
            for point in found {
                let (key, own_bytes) = (point.id, held_bytes(&point));
                let point = stored_point(point, id_type)?;
                bytes += point.encoded_len();
                if bytes > MAX_PAGE_BYTES {
                    break 'page Some(key);
                }
                held += own_bytes;
                points.push(point);
            }
            matches.hold(held)?;
        };
        matches.hold(held)?;
        call.keep(matches.into_charge());
        Ok(PointPage { points, next: next.map(|key| cursor_at(key, id_type)) })
    }

    pub async fn count(
        &self,
        call: &Call,
        name: &str,
        request: FilterRequest,
    ) -> Result<PointCount> {
        self.count_matches(call, name, &request.filter, request.deadline_ms).await
    }

    pub async fn count_matches(
        &self,
        call: &Call,
        name: &str,
        filter: &dyn GivenFilter,
        deadline_ms: Option<u32>,
    ) -> Result<PointCount> {
        let mut matches = Matches::of((self, call), name, filter, None, deadline_ms).await?;
        Ok(PointCount { count: matches.count().await? })
    }

    pub async fn delete_by_filter(
        &self,
        call: &Call,
        name: &str,
        request: FilterRequest,
    ) -> Result<PointCount> {
        self.edit_by_filter(call, name, &request.filter, request.deadline_ms, Edit::Delete).await
    }

    /// Edits the matches, each only if it still matches when its edit commits, and counts those.
    pub async fn edit_by_filter(
        &self,
        call: &Call,
        name: &str,
        filter: &dyn GivenFilter,
        deadline_ms: Option<u32>,
        edit: Edit,
    ) -> Result<PointCount> {
        // How many points would have been written is unknown, so such a failure counts as one.
        let count_unwritten = |error: &_| self.count_failed(call, name, Traffic::Writes, 1, error);
        let mut matches = Matches::of((self, call), name, filter, None, deadline_ms)
            .await
            .inspect_err(count_unwritten)?;
        filter.check_for_write()?;
        let filter = matches.filter.clone().map(Into::into);
        if edit == Edit::Delete {
            matches.expect_deletion();
        }
        let collection = matches.collection;
        let mut editor = Editor { service: self, call, name, collection, edit, filter, count: 0 };
        while matches.cursor().is_some() {
            let (mut keys, mut found) = (Vec::new(), Ok(()));
            while found.is_ok() && keys.len() < LEAST_EDITS_AT_ONCE && matches.cursor().is_some() {
                found = matches.next_keys().await.map(|more| keys.extend(more));
            }
            // What was found in time is edited, so that a call which is repeated gets further.
            let edited = editor.edit(keys).await.and(found.inspect_err(count_unwritten));
            edited.map_err(|error| editor.failure(error))?;
        }
        Ok(PointCount { count: editor.count })
    }
}

/// What a point of a page takes until the page has been sent.
pub fn held_bytes(point: &StoredVector) -> usize {
    BYTES_PER_ID + BYTES_PER_FLOAT * point.vector.len() + PAYLOAD_COPIES * point.payload.len()
}
