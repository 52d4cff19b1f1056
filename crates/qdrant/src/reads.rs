//! Retrieving, scrolling through and counting points.

use std::collections::BTreeSet;

use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use trellis_api::{Error, Id, Result, StoredPoint, limits};
use trellis_query::Selection;
use trellis_types::json_text::JsonText;

use crate::by_field::Order;
use crate::failures::no_such_point;
use crate::filter::{Filter, FilterJson};
use crate::ids::PointId;
use crate::query::Hit;
use crate::selection::{WithPayload, WithVector};
use crate::values::{List, Unsupported};
use crate::{Answer, Backend, Points, vectors};

pub const DEFAULT_LIMIT: usize = 10;

/// A point in a reply.
#[derive(Serialize)]
pub struct Shown {
    pub(crate) id: PointId,
    /// Clients insist on one for each hit. Trellis does not show its own, so it is zero.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) version: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) score: Option<f32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) payload: Option<JsonText<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) vector: Option<vectors::Shown>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) order_value: Option<Box<Value>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "unsupported options are only parsed")]
pub struct Retrieve {
    ids: List<PointId>,
    with_payload: Option<WithPayload>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<WithVector>,
    shard_key: Option<Unsupported>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scroll {
    offset: Option<PointId>,
    limit: Option<usize>,
    filter: Option<FilterJson>,
    with_payload: Option<WithPayload>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<WithVector>,
    order_by: Option<Order>,
    shard_key: Unsupported,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Count {
    filter: Option<FilterJson>,
    /// Every count is exact.
    exact: Option<bool>,
    shard_key: Unsupported,
}

impl<B: Backend> Points<'_, B> {
    pub fn show_hit(&self, hit: Hit, selection: &Selection) -> Result<Shown> {
        Ok(Shown {
            order_value: hit.order_value,
            ..self.show(hit.point, Some(hit.score), selection)?
        })
    }

    pub fn show(
        &self,
        point: StoredPoint,
        score: Option<f32>,
        selection: &Selection,
    ) -> Result<Shown> {
        let StoredPoint { id, string_id, mut vector, mut vectors, payload, .. } = point;
        selection.trim_vectors(&mut vector, &mut vectors);
        Ok(Shown {
            id: PointId::stored(Id::of(id, string_id)),
            version: score.map(|_| 0),
            score,
            payload: selection
                .has_payload
                .then(|| JsonText(payload.unwrap_or_else(|| "{}".into()))),
            vector: selection.has_vector.then(|| self.target.show(vector, vectors)),
            order_value: None,
        })
    }

    /// Fails if an absent point may have been lost.
    pub async fn present(&self, ids: &[Id], selection: &Selection) -> Result<Vec<StoredPoint>> {
        self.backend.get(self.target, ids, selection).await?.into_whole(ids.len())
    }

    /// Fails if any of the points is absent.
    pub async fn existing(&self, ids: &[Id], selection: &Selection) -> Result<Vec<StoredPoint>> {
        let found = self.present(ids, selection).await?;
        let is_at = |at: usize, id: &Id| {
            found.get(at).is_some_and(|one| one.id().to_string() == id.to_string())
        };
        match ids.iter().enumerate().find(|&(at, id)| !is_at(at, id)) {
            Some((_, id)) => Err(no_such_point(id)),
            None => Ok(found),
        }
    }

    pub async fn get(&self, id: &str) -> Result<Answer> {
        let id = PointId::stored((*percent_decode_str(id).decode_utf8_lossy()).into());
        let (id, all) = (self.own_id(id).await?, &Selection::whole(true, true));
        self.show(self.existing(&[id], all).await?.remove(0), None, all).map(Answer::Point)
    }

    pub async fn retrieve(&self, request: Retrieve) -> Result<Answer> {
        let Retrieve { ids: List(ids), with_payload, with_vector, .. } = request;
        let (selection, mut seen) =
            (self.target.selection(with_payload, true, with_vector)?, BTreeSet::new());
        let mut ids = self.own_ids_unless_absent(ids).await?;
        ids.retain(|id| seen.insert(id.clone()));
        let found = self.present(&ids, &selection).await?.into_iter();
        found
            .map(|point| self.show(point, None, &selection))
            .collect::<Result<_>>()
            .map(Answer::Points)
    }

    pub async fn scroll(&self, request: Scroll) -> Result<Answer> {
        let Scroll { offset, limit, filter, with_payload, with_vector, order_by, .. } = request;
        let (selection, limit) = (
            self.target.selection(with_payload, true, with_vector)?,
            limit.unwrap_or(DEFAULT_LIMIT),
        );
        limits::within("limit", limit, 1..=limits::MAX_BATCH)?;
        if let Some(order) = order_by {
            if offset.is_some() {
                return Err(Error::invalid("`order_by` takes no `offset`; give it a `start_from`"));
            }
            let filter = &self.filter(filter).await?;
            let points = self.first_in_order((filter, order), limit, &selection).await?.into_iter();
            let show = |hit: Hit| {
                Ok(Shown {
                    order_value: hit.order_value,
                    ..self.show(hit.point, None, &selection)?
                })
            };
            let points = points.map(show).collect::<Result<_>>()?;
            return Ok(Answer::Page { points, next_page_offset: None });
        }
        let first = match offset {
            Some(offset) => self.place_of(offset).await?,
            None => None,
        };
        let from = first.map(|id| self.backend.cursor_at(self.target, &id)).transpose()?;
        let filter = &self.filter(filter).await?;
        let mut found = self.first_matches(filter, from, limit + 1, &selection).await?.into_iter();
        let points = found.by_ref().take(limit).map(|point| self.show(point, None, &selection));
        let points = points.collect::<Result<_>>()?;
        Ok(Answer::Page {
            points,
            next_page_offset: found.next().map(|next| PointId::offset_at(next.id())),
        })
    }

    /// Trellis's pages may be short, but Qdrant's are not.
    pub async fn first_matches(
        &self,
        filter: &Filter,
        mut from: Option<Id>,
        count: usize,
        selection: &Selection,
    ) -> Result<Vec<StoredPoint>> {
        let mut points = Vec::new();
        loop {
            let page = (from, (count - points.len()).min(limits::MAX_BATCH) as u32);
            let page = self
                .backend
                .scroll(self.target, filter, page, self.time_left_ms()?, selection)
                .await?;
            points.extend(page.points);
            from = page.next.map(Id::String);
            if from.is_none() || points.len() == count {
                return Ok(points);
            }
        }
    }

    pub async fn count(&self, Count { filter, .. }: Count) -> Result<Answer> {
        let filter = self.filter(filter).await?;
        let count = self.backend.count(self.target, &filter, self.time_left_ms()?).await?;
        Ok(Answer::Plain(json!({"count": count})))
    }
}
