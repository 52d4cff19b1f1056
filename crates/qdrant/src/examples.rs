//! What a query is to be near: vectors, stored points, and the average of several.

use std::collections::BTreeMap;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use trellis_api::{Error, ErrorCode, Id, Result, Vector};
use trellis_query::{Near, Selection};

use crate::comparisons::Rule;
use crate::ids::PointId;
use crate::query::Kind;
use crate::values::{List, Unsupported};
use crate::vectors::Given;
use crate::{Backend, Points, scores};

pub const MAX_EXAMPLES: usize = 256;

pub type Examples = List<Example, MAX_EXAMPLES>;

#[derive(Clone)]
pub enum Example {
    Vector(Vector),
    Stored(PointId),
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recommend {
    pub positive: Option<Examples>,
    pub negative: Option<Examples>,
    pub strategy: Option<String>,
}

/// Where stored examples are, unless they are in the collection that is searched, under the same name.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(dead_code, reason = "unsupported options are only parsed")]
pub struct Lookup {
    pub collection: String,
    vector: Option<String>,
    shard_key: Option<Unsupported>,
}

/// Where a query's stored examples come from, and those that are in the collection that it searches.
pub struct Source<'a> {
    pub using: &'a str,
    pub lookup: Option<&'a Lookup>,
    pub own_ids: &'a mut Vec<Id>,
}

impl<'de> Deserialize<'de> for Example {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::parse(<&RawValue>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

impl Example {
    pub fn parse(raw: &RawValue) -> serde_json::Result<Self> {
        match raw.get().starts_with(['[', '{']) {
            true => Given::deserialize(raw).map(|it| Self::Vector(it.into_query())),
            false => PointId::deserialize(raw).map(Self::Stored),
        }
    }
}

impl Recommend {
    pub fn examples(&self) -> impl Iterator<Item = &Example> {
        self.positive.iter().chain(&self.negative).flat_map(|list| &list.0)
    }

    pub fn into_kind(self) -> Result<Kind> {
        let [mut examples, negative] =
            [self.positive, self.negative].map(|list| list.map_or_else(Vec::new, |list| list.0));
        let positives = examples.len();
        examples.extend(negative);
        let is_sound = (1..=MAX_EXAMPLES).contains(&examples.len());
        match self.strategy.as_deref() {
            None | Some("average_vector") if is_sound && positives > 0 => {
                Ok(Kind::Average(examples, positives))
            }
            Some("best_score") if is_sound => {
                Ok(Kind::Compare(Rule::BestScore(positives), examples))
            }
            Some("sum_scores") if is_sound => {
                Ok(Kind::Compare(Rule::SumScores(positives), examples))
            }
            _ => Err(Error::invalid(format!(
                "give a vector, or up to {MAX_EXAMPLES} examples of which one is positive, and a known `strategy`"
            ))),
        }
    }
}

impl<B: Backend> Points<'_, B> {
    pub async fn near(&self, example: Example, mut source: Source<'_>) -> Result<Near> {
        match example {
            Example::Vector(vector) => vector.try_into(),
            Example::Stored(id) if source.lookup.is_none() => {
                self.own_id(id).await.map(Near::Point)
            }
            stored => Box::pin(self.vector_of(stored, &mut source)).await?.try_into(),
        }
    }

    /// The first examples are the `positives`.
    pub async fn average(
        &self,
        examples: Vec<Example>,
        positives: usize,
        mut source: Source<'_>,
    ) -> Result<Near> {
        let mut vectors = Vec::new();
        for example in examples {
            vectors.push(self.vector_of(example, &mut source).await?);
        }
        if vectors.iter().all(|vector| vector.is_sparse) {
            return sparse_average(&vectors, positives).map(Near::Terms);
        }
        if vectors.iter().any(|it| it.is_sparse || it.values.len() != vectors[0].values.len()) {
            return Err(Error::invalid("give examples of one length"));
        }
        let vectors = Vec::from_iter(vectors.into_iter().map(|vector| vector.values));
        Ok(Near::Vector(scores::average(&vectors[..positives], &vectors[positives..])))
    }

    pub async fn vector_of(&self, example: Example, source: &mut Source<'_>) -> Result<Vector> {
        let id = match example {
            Example::Vector(vector) => return Ok(vector),
            Example::Stored(id) => id,
        };
        let other = match source.lookup {
            Some(lookup) => Some(self.backend.other_target(&lookup.collection).await?),
            None => None,
        };
        let points =
            Points { backend: self.backend, target: other.as_ref().unwrap_or(self.target) };
        let name =
            source.lookup.and_then(|lookup| lookup.vector.as_deref()).unwrap_or(source.using);
        points.target.metric(name)?;
        let id = [points.own_id(id).await?];
        let vector = points.existing(&id, &Selection::NOTHING.with_vector(name)).await?[0]
            .vector_named(name);
        let lacking = || {
            Error::new(
                ErrorCode::NotFound,
                format!("point {:.60} has no vector `{name:.128}`", id[0]),
            )
        };
        let vector = vector.ok_or_else(lacking)?;
        source.own_ids.extend(id.into_iter().filter(|_| points.target.id == self.target.id));
        Ok(points.target.as_stored(name, vector))
    }
}

/// As [`scores::average`], of which the first examples are the `positives`.
fn sparse_average(examples: &[Vector], positives: usize) -> Result<Vec<(u32, f32)>> {
    let (negatives, mut sums) = (examples.len() - positives, BTreeMap::new());
    for (at, example) in examples.iter().enumerate() {
        let share = match (at < positives, negatives) {
            (true, 0) => 1.0 / positives as f32,
            (true, _) => 2.0 / positives as f32,
            (false, _) => -1.0 / negatives as f32,
        };
        example
            .terms()?
            .into_iter()
            .for_each(|(index, value)| *sums.entry(index).or_insert(0.0) += share * value);
    }
    Ok(sums.into_iter().collect())
}
