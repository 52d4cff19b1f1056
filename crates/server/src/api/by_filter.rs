//! Scrolling through the points that match a filter, counting them, and editing or deleting them.

use trellis_api::{
    ErrorCode, FilterRequest, PointCount, PointPage, Result, ScrollRequest, check_write_filter,
    limits, parse_filter,
};
use trellis_replica::Edit;

use super::call::Call;
use super::edits::Editor;
use super::matches::Matches;
use super::reads::{BYTES_PER_FLOAT, BYTES_PER_ID, PAYLOAD_COPIES, cursor_at, stored_point};
use super::service::Service;

/// Keeps a page under gRPC's usual limit of 4 MB.
const MAX_PAGE_BYTES: usize = 3 << 20;

impl Service {
    pub async fn scroll(
        &self,
        call: &Call,
        name: &str,
        request: ScrollRequest,
    ) -> Result<PointPage> {
        let ScrollRequest { filter, from, limit, deadline_ms } = request;
        let limit = limit.unwrap_or(limits::DEFAULT_PAGE_POINTS) as usize;
        limits::within("limit", limit, 1..=limits::MAX_BATCH)?;
        let mut matches =
            Matches::of((self, call), name, filter.as_deref(), from.as_ref(), deadline_ms).await?;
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
                bytes += size_of_val(&point.vector[..]) + point.payload.len();
                if bytes > MAX_PAGE_BYTES {
                    break 'page Some(point.id);
                }
                held += BYTES_PER_ID
                    + BYTES_PER_FLOAT * point.vector.len()
                    + PAYLOAD_COPIES * point.payload.len();
                points.push(stored_point(point, id_type)?);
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
        let FilterRequest { filter, deadline_ms } = request;
        let mut matches =
            Matches::of((self, call), name, filter.as_deref(), None, deadline_ms).await?;
        if let Some(count) = matches.count_quickly().await? {
            return Ok(PointCount { count });
        }
        let mut count = 0;
        while matches.cursor().is_some() {
            count += matches.next_keys().await?.len() as u64;
        }
        Ok(PointCount { count })
    }

    pub async fn delete_by_filter(
        &self,
        call: &Call,
        name: &str,
        request: FilterRequest,
    ) -> Result<PointCount> {
        self.edit_by_filter(call, name, request, Edit::Delete).await
    }

    /// Edits the matches, each only if it still matches when its edit commits, and counts those.
    pub async fn edit_by_filter(
        &self,
        call: &Call,
        name: &str,
        request: FilterRequest,
        edit: Edit,
    ) -> Result<PointCount> {
        let FilterRequest { filter, deadline_ms } = request;
        let mut matches =
            Matches::of((self, call), name, filter.as_deref(), None, deadline_ms).await?;
        check_write_filter(filter.as_deref())?;
        let filter = parse_filter(filter.as_deref(), matches.id_type)?.map(Into::into);
        if edit == Edit::Delete {
            matches.expect_deletion();
        }
        let collection = matches.collection;
        let mut editor = Editor { service: self, call, name, collection, edit, filter, count: 0 };
        while matches.cursor().is_some() {
            let edited = async { editor.edit(matches.next_keys().await?).await }.await;
            edited.map_err(|error| editor.failure(error))?;
        }
        Ok(PointCount { count: editor.count })
    }
}
