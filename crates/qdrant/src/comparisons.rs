//! Queries that score a point by how it compares with each of several examples.
//!
//! No walk of a graph can follow such a score, so every match is scored. They are for ranking the hits of a prefetch.

use std::sync::Arc;

use serde::{Deserialize, Deserializer};
use trellis_api::{Error, ErrorCode, Id, Metric, Result, StoredPoint, Vector};
use trellis_query::Selection;

use crate::examples::{Example, MAX_EXAMPLES, Source};
use crate::filter::Filter;
use crate::query::Hit;
use crate::values::{List, by_first_byte};
use crate::{Backend, Points, unsupported};

const MAX_MATCHES: usize = 10_000;
const POINTS_AT_ONCE: u32 = 250;

#[derive(Clone, Copy)]
pub enum Rule {
    /// In this and the next, so many of the examples are positive, and the rest negative.
    BestScore(usize),
    SumScores(usize),
    /// The examples are pairs of a positive and a negative one.
    Context,
    /// The same, after a target.
    Discover,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Pair {
    positive: Example,
    negative: Example,
}

/// The examples of one pair, or of a list of them.
#[derive(Clone)]
pub struct Context(pub Vec<Example>);

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Discover {
    pub target: Example,
    pub context: Option<Context>,
}

impl<'de> Deserialize<'de> for Context {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let pairs = by_first_byte(
            deserializer,
            "give up to 128 pairs of examples",
            |first, raw| match first {
                b'[' => List::<Pair, { MAX_EXAMPLES / 2 }>::deserialize(raw).map(|list| list.0),
                _ => Pair::deserialize(raw).map(|pair| vec![pair]),
            },
        );
        Ok(Self(pairs?.into_iter().flat_map(|pair| [pair.positive, pair.negative]).collect()))
    }
}

impl Rule {
    /// A point's score, from its similarity to each example.
    fn score(self, all: &[f32]) -> f32 {
        let squashed = |x: f32| if x.is_finite() { x / (1.0 + x.abs()) } else { x.signum() };
        let to_unit = |x| 0.5 * (squashed(x) + 1.0);
        let leads = |pairs: &[f32]| {
            Vec::from_iter(pairs.as_chunks().0.iter().map(|[good, bad]| good - bad))
        };
        match self {
            Self::BestScore(positives) => {
                let best = |of: &[f32]| of.iter().copied().fold(f32::NEG_INFINITY, f32::max);
                let (good, bad) = (best(&all[..positives]), best(&all[positives..]));
                if good > bad { to_unit(good) } else { -to_unit(bad) }
            }
            Self::SumScores(positives) => {
                all[..positives].iter().sum::<f32>() - all[positives..].iter().sum::<f32>()
            }
            Self::Context => {
                leads(all)
                    .into_iter()
                    .map(|lead| squashed((lead - f32::EPSILON).min(0.0)))
                    .sum::<f32>()
                    + 0.0
            }
            Self::Discover => {
                leads(&all[1..])
                    .into_iter()
                    .filter(|&lead| lead != 0.0)
                    .map(f32::signum)
                    .sum::<f32>()
                    + to_unit(all[0])
            }
        }
    }
}

/// Examples as Qdrant would store them, with any indices in order.
pub struct Comparison {
    rule: Rule,
    metric: Metric,
    examples: Vec<Vector>,
}

impl Comparison {
    fn score(&self, vector: &Vector) -> f32 {
        let similarity = |example: &Vector| -> f32 {
            let pairs = example.values.iter().zip(&vector.values);
            let of_term = |(index, value): (&u32, &f32)| {
                Some(value * example.values[example.indices.binary_search(index).ok()?])
            };
            match self.metric {
                _ if vector.is_sparse => {
                    vector.indices.iter().zip(&vector.values).filter_map(of_term).sum()
                }
                Metric::L2 => pairs.map(|(x, y)| -(x - y) * (x - y)).sum(),
                _ => pairs.map(|(x, y)| x * y).sum(),
            }
        };
        self.rule.score(&Vec::from_iter(self.examples.iter().map(similarity)))
    }
}

impl<B: Backend> Points<'_, B> {
    pub async fn comparison(
        &self,
        rule: Rule,
        given: Vec<Example>,
        mut source: Source<'_>,
    ) -> Result<Comparison> {
        let (name, mut examples) = (source.using, Vec::new());
        let (metric, dense) = (self.target.metric(name)?, self.target.dense(name));
        if self
            .target
            .named
            .as_ref()
            .is_some_and(|named| named.sparse.get(name).is_some_and(|it| it.idf))
        {
            return Err(unsupported("this query, by a sparse vector with `idf`,"));
        }
        for example in given {
            let vector = self.vector_of(example, &mut source).await?;
            examples.push(match dense {
                Some(schema) if !vector.is_sparse && vector.values.len() == schema.dim => {
                    self.target.as_stored(name, vector)
                }
                None if vector.is_sparse => {
                    let (indices, values) = vector.terms()?.into_iter().unzip();
                    Vector::sparse(indices, values)
                }
                _ => {
                    return Err(Error::invalid(
                        "give examples of the kind and the length of the vector that is searched",
                    ));
                }
            });
        }
        Ok(Comparison { rule, metric, examples })
    }

    /// The `count` best of the matches that have the vector `using`.
    pub async fn compare(
        &self,
        (comparison, using): (Comparison, &str),
        filter: &Filter,
        count: usize,
        selection: &Selection,
    ) -> Result<Vec<Hit>> {
        let (&Self { backend, target }, needed) = (self, selection.with_vector(using));
        let (comparison, mut best, mut from, mut seen) =
            (Arc::new(comparison), Vec::<Hit>::new(), None, 0);
        loop {
            let page = backend
                .scroll(target, filter, (from, POINTS_AT_ONCE), self.time_left_ms()?, &needed)
                .await?;
            seen += page.points.len();
            if seen > MAX_MATCHES {
                let advice = format!(
                    "this query scores at most {MAX_MATCHES} points; give it a `prefetch` or a `filter`"
                );
                return Err(Error::new(ErrorCode::TooLarge, advice));
            }
            let own =
                |point: &StoredPoint| Some(target.as_stored(using, point.vector_named(using)?));
            let (vectors, comparison) =
                (Vec::from_iter(page.points.iter().map(own)), comparison.clone());
            let score_all = move || {
                Vec::from_iter(vectors.iter().map(|it| Some(comparison.score(it.as_ref()?))))
            };
            for (point, score) in page.points.into_iter().zip(backend.compute(score_all).await?) {
                match score {
                    Some(score) if score.is_finite() => {
                        best.push(Hit { distance: -score, score, ..Hit::unranked(point) })
                    }
                    Some(_) => return Err(Error::invalid("a score is too large for 32 bits")),
                    None => backend.release(&point),
                }
            }
            best.sort_by(|a, b| b.score.total_cmp(&a.score));
            best.drain(count.min(best.len())..).for_each(|hit| backend.release(&hit.point));
            let Some(next) = page.next else { return Ok(best) };
            from = Some(Id::String(next));
        }
    }
}
