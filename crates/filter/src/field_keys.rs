//! The declared field that a facet counts, or that points are put in order by.

use serde_json::Value;
use trellis_types::vectors::is_terms_field;
use trellis_types::{FieldType, Fields};

use crate::keys::{Span, covers, read_as, value_of};
use crate::parse::Dialect;
use crate::path::{any_at, loose_path};
use crate::payload::{Document, items};
use crate::tree::{ALL_KEYS, Filter, Node, Test};
use crate::{dates, uuids};

/// A field, and the spans of its keys that count.
#[derive(Clone, Debug)]
pub struct FieldKeys {
    pub(crate) path: String,
    pub kind: FieldType,
    pub spans: Vec<Span>,
}

impl FieldKeys {
    /// `None` unless `key` names one of the `fields`.
    pub fn new(dialect: Dialect, fields: &Fields, key: &str) -> Option<Self> {
        let is_named = |name: &str| name == key || loose_path(name) == loose_path(key);
        let &kind = fields.get(key).or_else(|| Some(fields.iter().find(|it| is_named(it.0))?.1))?;
        Some(Self { path: dialect.path(key).ok()?, kind, spans: ALL_KEYS.into() })
    }

    /// Matches the points that have a key in the span.
    pub fn filter(&self) -> Filter {
        Filter { nodes: vec![Node { test: self.test(), descendants: 0 }] }
    }

    pub fn test(&self) -> Test {
        Test::typed(self.path.clone(), self.kind, self.spans.clone())
    }

    /// The field whose [`filter`](Self::filter) was the last to be added to this one.
    pub fn ending(filter: &Filter) -> Option<Self> {
        let (path, kind, spans) = match filter.root().1.last()?.0 {
            Test::InAs(path, kind, spans) => (path, *kind, spans),
            Test::InDates(path, spans) => (path, FieldType::Datetime, spans),
            _ => return None,
        };
        Some(Self { path: path.clone(), kind, spans: spans.clone() })
    }

    /// The keys of a match that count. Of a sparse vector those are only the query's terms. An order needs all, since a
    /// point whose first value lies before its start has been on an earlier page.
    pub fn counted_spans(&self) -> &[Span] {
        if is_terms_field(&self.path) { &self.spans } else { ALL_KEYS }
    }

    /// A stored payload's distinct keys that [count](Self::counted_spans), in order, each with its value.
    pub fn values(&self, stored: &[u8]) -> Vec<(u64, Value)> {
        let (payload, mut values) = (Document::parse(stored).0, Vec::new());
        let keyed = |item: &Value| {
            let key = read_as(self.kind, item).filter(|&key| covers(self.counted_spans(), key))?;
            let usual = || uuids::usual(item).filter(|_| self.kind == FieldType::Uuid);
            Some((key, self.value_of(key).or_else(usual).unwrap_or_else(|| item.clone())))
        };
        any_at(&payload, &self.path, &mut |member| {
            values.extend(items(member).iter().filter_map(keyed));
            false
        });
        values.sort_by_key(|&(key, _)| key);
        values.dedup_by_key(|&mut (key, _)| key);
        values
    }

    /// The value of a key that is not a hash. A date's is in microseconds since 1970.
    pub fn value_of(&self, key: u64) -> Option<Value> {
        value_of(self.kind, key)
    }

    /// The key at which an order begins, given a number or a date. Among integers, that is the first that is not
    /// before it.
    pub fn key_near(&self, start: &Value, is_descending: bool) -> Option<u64> {
        let round = |float: f64| if is_descending { float.floor() } else { float.ceil() } as i64;
        let whole = start.as_i64().or_else(|| dates::micros(start));
        match self.kind {
            FieldType::Float => {
                read_as(self.kind, &start.as_f64().or(whole.map(|it| it as f64))?.into())
            }
            _ => read_as(FieldType::Integer, &whole.or(start.as_f64().map(round))?.into()),
        }
    }
}
