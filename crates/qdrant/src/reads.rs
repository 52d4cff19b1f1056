//! Retrieving, scrolling through and counting points.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::json;
use trellis_api::{
    Error, ErrorCode, FilterRequest, Id, Result, ScrollRequest, StoredPoint, limits,
};
use trellis_types::json_text::JsonText;

use crate::scores::as_stored;
use crate::selection::{Selection, WithPayload, WithVector};
use crate::values::{Filter, List, PointId, Unsupported};
use crate::{Answer, Backend, Points};

pub const DEFAULT_LIMIT: usize = 10;

/// A point in a reply.
#[derive(Serialize)]
pub struct Shown {
    id: PointId,
    /// Clients insist on one for each hit. Trellis does not show its own, so it is zero.
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    score: Option<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<JsonText<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    vector: Option<Vec<f32>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "unsupported options are only parsed")]
struct Retrieve {
    ids: List<PointId>,
    with_payload: Option<WithPayload>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<WithVector>,
    shard_key: Option<Unsupported>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Scroll {
    offset: Option<PointId>,
    limit: Option<usize>,
    filter: Option<Filter>,
    with_payload: Option<WithPayload>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<WithVector>,
    order_by: Unsupported,
    shard_key: Unsupported,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Count {
    filter: Option<Filter>,
    /// Every count is exact.
    exact: Option<bool>,
    shard_key: Unsupported,
}

impl<B: Backend> Points<'_, B> {
    pub fn show(
        &self,
        point: StoredPoint,
        score: Option<f32>,
        selection: &Selection,
    ) -> Result<Shown> {
        let StoredPoint { id, string_id, vector, payload, .. } = point;
        Ok(Shown {
            id: PointId::stored(Id::of(id, string_id)),
            version: score.map(|_| 0),
            score,
            payload: selection
                .has_payload
                .then(|| JsonText(payload.unwrap_or_else(|| "{}".into()))),
            vector: selection.has_vector.then(|| as_stored(self.target.metric, vector)),
        })
    }

    pub async fn existing(&self, id: &PointId, selection: &Selection) -> Result<StoredPoint> {
        let found = self.backend.get(&self.target, vec![id.to_own()], selection).await?.pop();
        found.ok_or_else(|| {
            Error::new(ErrorCode::NotFound, format!("there is no point {:.60}", id.to_own()))
        })
    }

    pub async fn get(&self, id: &str) -> Result<Answer> {
        let all = &Selection::whole(true, true);
        self.show(self.existing(&Id::from(id).into(), all).await?, None, all).map(Answer::Point)
    }

    pub async fn retrieve(&self) -> Result<Answer> {
        let Retrieve { ids, with_payload, with_vector, .. } = self.backend.body().await?;
        let (selection, mut seen) =
            (Selection::new(with_payload, true, with_vector)?, BTreeSet::new());
        let ids = ids.0.iter().filter(|&id| seen.insert(id)).map(PointId::to_own).collect();
        let found = self.backend.get(&self.target, ids, &selection).await?.into_iter();
        found
            .map(|point| self.show(point, None, &selection))
            .collect::<Result<_>>()
            .map(Answer::Points)
    }

    pub async fn scroll(&self) -> Result<Answer> {
        let Scroll { offset, limit, filter, with_payload, with_vector, .. } =
            self.backend.body().await?;
        let (selection, limit) =
            (Selection::new(with_payload, true, with_vector)?, limit.unwrap_or(DEFAULT_LIMIT));
        limits::within("limit", limit, 1..=limits::MAX_BATCH)?;
        let from =
            offset.map(|id| self.backend.cursor_at(&self.target, &id.to_own())).transpose()?;
        let mut found = self.first_matches(filter, from, limit + 1, &selection).await?.into_iter();
        let points = found.by_ref().take(limit).map(|point| self.show(point, None, &selection));
        let points = points.collect::<Result<_>>()?;
        Ok(Answer::Page {
            points,
            next_page_offset: found.next().map(|next| PointId::stored(next.id())),
        })
    }

    /// Trellis's pages may be short, but Qdrant's are not.
    pub async fn first_matches(
        &self,
        filter: Option<Filter>,
        from: Option<Id>,
        count: usize,
        selection: &Selection,
    ) -> Result<Vec<StoredPoint>> {
        let mut request =
            ScrollRequest { filter: filter.map(|it| it.0), from, ..Default::default() };
        let mut points = Vec::new();
        loop {
            request.limit = Some((count - points.len()).min(limits::MAX_BATCH) as u32);
            request.deadline_ms = Some(self.time_left_ms()?);
            let page = self.backend.scroll(&self.target, request.clone(), selection).await?;
            points.extend(page.points);
            request.from = page.next.map(Id::String);
            if request.from.is_none() || points.len() == count {
                return Ok(points);
            }
        }
    }

    pub async fn count(&self) -> Result<Answer> {
        let Count { filter, .. } = self.backend.body().await?;
        let request = FilterRequest {
            filter: filter.map(|it| it.0),
            deadline_ms: Some(self.time_left_ms()?),
        };
        let count = self.backend.count(&self.target, request).await?;
        Ok(Answer::Plain(json!({"count": count})))
    }
}
