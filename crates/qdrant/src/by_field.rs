//! Facets, and `order_by` in scrolls and queries.

use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use trellis_api::{Id, Result, limits};
use trellis_filter::Dialect;
use trellis_query::{OrderBy, OrderedPage, Selection};

use crate::filter::{Filter, FilterJson};
use crate::query::Hit;
use crate::values::{Unsupported, by_first_byte};
use crate::{Answer, Backend, Points};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "unsupported options are only parsed, and every facet is exact")]
pub struct Facet {
    key: String,
    limit: Option<u32>,
    filter: Option<FilterJson>,
    exact: Option<bool>,
    shard_key: Option<Unsupported>,
}

/// A key alone, or with options.
#[derive(Clone, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Order {
    key: String,
    direction: Option<Direction>,
    start_from: Option<Start>,
}

#[derive(Clone, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
enum Direction {
    Asc,
    Desc,
}

/// A number or a date.
#[derive(Clone)]
struct Start(Value);

impl<'de> Deserialize<'de> for Order {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected =
            "give a `key`, and perhaps a `direction` and a number or a date as `start_from`";
        by_first_byte(deserializer, expected, |first, raw| match first {
            b'{' => Self::deserialize(raw),
            _ => Ok(Self { key: String::deserialize(raw)?, direction: None, start_from: None }),
        })
    }
}

impl<'de> Deserialize<'de> for Start {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(deserializer, "give a number or a date", |first, raw| match first {
            b'"' => String::deserialize(raw).map(|date| Self(date.into())),
            _ => serde_json::Number::deserialize(raw).map(|number| Self(number.into())),
        })
    }
}

impl<B: Backend> Points<'_, B> {
    pub async fn facet(&self, Facet { key, limit, filter, .. }: Facet) -> Result<Answer> {
        let filter = self.filter(filter).await?;
        let values =
            self.backend.facet(self.target, (&filter, &key), limit, self.time_left_ms()?).await?;
        let hits = values.into_iter().map(|(value, count)| json!({"value": value, "count": count}));
        Ok(Answer::Plain(json!({"hits": Vec::from_iter(hits)})))
    }

    /// The first `count` matches in an order.
    pub async fn first_in_order(
        &self,
        (filter, order): (&Filter, Order),
        count: usize,
        selection: &Selection,
    ) -> Result<Vec<Hit>> {
        let (is_descending, start) =
            (order.direction == Some(Direction::Desc), order.start_from.map(|it| it.0));
        let by = OrderBy { dialect: Dialect::Qdrant, key: order.key, is_descending, start };
        let (mut hits, mut from) = (Vec::new(), None);
        loop {
            let page = (from, (count - hits.len()).min(limits::MAX_BATCH) as u32);
            let found = self.backend.scroll_in_order(
                self.target,
                (filter, &by),
                page,
                self.time_left_ms()?,
                selection,
            );
            let OrderedPage { page, values } = found.await?;
            for (point, value) in page.points.into_iter().zip(values) {
                hits.push(Hit { order_value: Some(value.into()), ..Hit::unranked(point) });
            }
            from = page.next.map(Id::String);
            if from.is_none() || hits.len() == count {
                return Ok(hits);
            }
        }
    }
}
