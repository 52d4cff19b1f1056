//! Facets, and scrolling in the order of a field.

use prost::Message;
use serde_json::Value;
use trellis_api::{
    Error, ErrorCode, FacetReply, FacetRequest, FacetValue, GivenFilter, Id, Result, limits,
};
use trellis_filter::{Dialect, FieldKeys, Span};
use trellis_query::{OrderBy, OrderedPage};
use trellis_types::format::FormatVersion;
use trellis_types::timing::LOOKUP_TIMEOUT;
use trellis_types::{FieldType, PointKey};

use super::by_filter::{MAX_PAGE_BYTES, held_bytes};
use super::match_scan::Sought;
use super::matches::Matches;
use super::summary::{MOST_VALUE_BYTES, MOST_VALUES, Order, Position};
use super::{POINTS_PER_READ, stored_point};
use crate::gateway::call::Call;
use crate::service::Service;

const DEFAULT_VALUES: u32 = 10;

/// The types that a field may have for a call, and their names.
type Kinds = (&'static [FieldType], &'static str);

const COUNTED: Kinds = (
    &[FieldType::Keyword, FieldType::Uuid, FieldType::Integer, FieldType::Bool],
    "keyword, uuid, integer or bool",
);
const ORDERED: Kinds =
    (&[FieldType::Integer, FieldType::Float, FieldType::Datetime], "integer, float or datetime");

impl Service {
    pub async fn facet(
        &self,
        call: &Call,
        name: &str,
        request: FacetRequest,
    ) -> Result<FacetReply> {
        let FacetRequest { field, filter, limit, deadline_ms } = request;
        let values =
            self.facet_of(call, name, (&filter, Dialect::Own, &field), limit, deadline_ms).await?;
        let spelt = |(value, count): (Value, _)| FacetValue { value: value.to_string(), count };
        Ok(FacetReply { values: values.into_iter().map(spelt).collect() })
    }

    /// The commonest values among the matches, each with how many have it.
    pub async fn facet_of(
        &self,
        call: &Call,
        name: &str,
        (filter, dialect, key): (&dyn GivenFilter, Dialect, &str),
        limit: Option<u32>,
        deadline_ms: Option<u32>,
    ) -> Result<Vec<(Value, u64)>> {
        let limit = limit.unwrap_or(DEFAULT_VALUES) as usize;
        limits::within("limit", limit, 1..=limits::MAX_BATCH)?;
        let (name, field) = self.find_field(name, dialect, key, COUNTED).await?;
        let mut matches = Matches::of((self, call), &name, filter, None, deadline_ms).await?;
        let has_hashes = field.value_of(0).is_none();
        let facet = matches.summarise(&field, Sought::Facet { limit, has_hashes }).await?.facet;
        let too_large = |advice| Error::new(ErrorCode::TooLarge, advice);
        if facet.is_overfull() {
            return Err(too_large(format!(
                "the matches have over {MOST_VALUES} values of `{key}`; narrow the filter"
            )));
        }
        let bytes = |values: &Vec<(Value, u64)>| {
            values.iter().filter_map(|it| it.0.as_str()).map(str::len).sum()
        };
        let values = facet.finish(&field, limit).filter(|values| MOST_VALUE_BYTES >= bytes(values));
        let values =
            values.ok_or_else(|| too_large("the values take over 3 MiB; lower `limit`".into()))?;
        matches.hold(bytes(&values))?;
        call.keep(matches.into_charge());
        Ok(values)
    }

    /// A point whose value changes meanwhile may come at its old place, at its new one, at both or at neither.
    pub async fn scroll_in_order(
        &self,
        call: &Call,
        name: &str,
        (filter, by): (&dyn GivenFilter, &OrderBy),
        (from, limit): (Option<Id>, u32),
        deadline_ms: Option<u32>,
    ) -> Result<OrderedPage> {
        limits::within("limit", limit as usize, 1..=limits::MAX_BATCH)?;
        let (name, mut field) = self.find_field(name, by.dialect, &by.key, ORDERED).await?;
        let (is_descending, lists_each_value) = (by.is_descending, by.dialect == Dialect::Qdrant);
        let mut order = Order {
            is_descending,
            lists_each_value,
            first: (0, PointKey::FIRST),
            most: limit as usize + 1,
        };
        if let Some(start) = &by.start {
            let key = field
                .key_near(start, is_descending)
                .ok_or_else(|| Error::invalid("start from a number or a date"))?;
            order.first.0 = order.rank_of(key);
        }
        order.first = from.map_or(Ok(order.first), position_of)?;
        let ends = [order.first.0, u64::MAX].map(|rank| order.rank_of(rank));
        field.spans = vec![Span { first: ends[0].min(ends[1]), last: ends[0].max(ends[1]) }];

        let mut matches = Matches::of((self, call), &name, filter, None, deadline_ms).await?;
        let mut ranked = Vec::from_iter(
            matches.summarise(&field, Sought::Order(order)).await?.ranked.into_keys(),
        );
        let mut next = ranked.get(limit as usize).copied();
        ranked.truncate(limit as usize);
        let (mut found, mut bytes, mut held) = (OrderedPage::default(), 0, 0);
        'page: for part in ranked.chunks(POINTS_PER_READ) {
            let points = matches.read_matches(part.iter().map(|&(_, id)| id).collect()).await?;
            for &(rank, id) in part {
                let point = points.iter().find(|point| point.id == id);
                let Some(point) =
                    point.filter(|it| order.ranks(&field, &it.payload).contains(&rank))
                else {
                    continue;
                };
                let shown = stored_point(point.clone(), matches.id_type)?;
                bytes += shown.encoded_len();
                if bytes > MAX_PAGE_BYTES {
                    next = Some((rank, id));
                    break 'page;
                }
                held += held_bytes(point);
                found.page.points.push(shown);
                found.values.extend(field.value_of(order.rank_of(rank)));
            }
            matches.hold(held)?;
        }
        matches.hold(held)?;
        call.keep(matches.into_charge());
        found.page.next = next.map(|(rank, id)| format!("{rank:016x}-{:x}", id.bits()));
        Ok(found)
    }

    /// Also gives a name that stands for no other collection.
    async fn find_field(
        &self,
        name: &str,
        dialect: Dialect,
        key: &str,
        (kinds, kinds_named): Kinds,
    ) -> Result<(String, FieldKeys)> {
        self.handle.require_format(FormatVersion::EVIDENCE, "there can be facets and orders")?;
        // This server's copy of the metadata may have the field's former type.
        let (id, stored) = self.look_up_in_service(name, LOOKUP_TIMEOUT).await?;
        let field = FieldKeys::new(dialect, &stored.point_schema.fields, key);
        let field = field.filter(|field| kinds.contains(&field.kind)).ok_or_else(|| {
            Error::invalid(format!("first declare `{key:.128}` as a field of type {kinds_named}"))
        })?;
        Ok((format!("{}@{}", stored.name, id.0), field))
    }
}

fn position_of(from: Id) -> Result<Position> {
    let parse = |(rank, id): (&str, &str)| {
        let id = PointKey::from_bits(u128::from_str_radix(id, 16).ok()?);
        Some((u64::from_str_radix(rank, 16).ok()?, id))
    };
    let position = from.to_string().split_once('-').and_then(parse);
    position.ok_or_else(|| {
        Error::invalid("give the last page's `next` as `from`, with the same `order_by`")
    })
}
