//! Payloads for any case, and filters on them. Each field is spread evenly from 0 to 1, so a bound on it
//! is about the share of the points that match.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use trellis_filter::Filter;
use trellis_types::{FieldType, Fields};
use trellis_vector::squared_distance;

/// `random` and `undeclared` say nothing of a vector. `side` is the rank of its first component, and `topic`
/// follows the nearest of a few rows. `category` is usually the topic, but random for one point in five.
const FIELDS: [&str; 5] = ["undeclared", "random", "side", "topic", "category"];
const TOPICS: usize = 50;

/// Each point's values, by its id.
pub struct Payloads(Vec<[f32; FIELDS.len()]>);

/// A filter such as `topic:0.02`.
#[derive(Clone, Copy)]
pub struct Below {
    field: usize,
    bound: f32,
}

impl Payloads {
    pub fn of(vectors: &[f32], dim: usize) -> Self {
        let rows = Vec::from_iter(vectors.chunks(dim));
        let topic_of = |id: usize| {
            let distance = |topic| squared_distance(rows[id], rows[topic * rows.len() / TOPICS]);
            (0..TOPICS).min_by_key(|&topic| distance(topic).to_bits()).unwrap_or(0) as f32
        };
        let random = ranks(rows.len(), |id| {
            let mix = |x: u64, _| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            (0..3).fold(id as u64, mix) as f32
        });
        let (side, topic) = (ranks(rows.len(), |id| rows[id][0]), ranks(rows.len(), topic_of));
        let values = |id: usize| {
            let category = if id.is_multiple_of(5) { random[id] } else { topic[id] };
            [random[id], random[id], side[id], topic[id], category]
        };
        Self((0..rows.len()).map(values).collect())
    }

    pub fn declared() -> Fields {
        FIELDS[1..].iter().map(|&name| (name.into(), FieldType::Float)).collect()
    }

    pub fn json(&self, id: usize) -> String {
        serde_json::Value::from_iter(FIELDS.into_iter().zip(self.0[id])).to_string()
    }

    pub fn matches(&self, id: usize, filter: Below) -> bool {
        self.0[id][filter.field] < filter.bound
    }
}

/// Each id's rank by `key`, as a share of their number.
fn ranks(count: usize, key: impl Fn(usize) -> f32 + Sync) -> Vec<f32> {
    let mut order: Vec<_> = (0..count).into_par_iter().map(|id| (key(id), id)).collect();
    order.par_sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut ranks = vec![0.0; count];
    order.iter().enumerate().for_each(|(rank, at)| ranks[at.1] = rank as f32 / count as f32);
    ranks
}

impl Below {
    pub fn name(self) -> String {
        format!("{}:{}", FIELDS[self.field], self.bound)
    }

    pub fn filter(self) -> Arc<Filter> {
        let range = serde_json::json!({ "key": FIELDS[self.field], "range": { "lt": self.bound } });
        let json = serde_json::json!({ "must": range }).to_string();
        Arc::new(Filter::parse(&json, &|_| unreachable!("it names no id")).expect("a filter"))
    }
}

impl FromStr for Below {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, bound) = text.split_once(':').context("give FIELD:SHARE")?;
        let field = FIELDS.iter().position(|&field| field == name);
        let field = field.with_context(|| format!("the fields are {}", FIELDS.join(", ")))?;
        Ok(Self { field, bound: bound.parse()? })
    }
}
