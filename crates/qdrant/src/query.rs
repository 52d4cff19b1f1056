//! Queries, and their older forms, `search` and `recommend`.

use futures::{StreamExt, TryStreamExt, stream};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use trellis_api::{Error, Id, Metric, Result, StoredPoint, limits};
use trellis_query::{Found, Grouping, Near, Query, Selection};

use crate::by_field::Order;
use crate::filter::{Filter, FilterJson};
use crate::ids::PointId;
use crate::reads::DEFAULT_LIMIT;
use crate::route::Form;
use crate::selection::{WithPayload, WithVector, selection};
use crate::values::{Floats, List, Unsupported, by_first_byte};
use crate::{Answer, Backend, Points, scores, unsupported};

/// How many searches of one request run at once.
const AT_ONCE: usize = 16;
const MAX_EXAMPLES: usize = 256;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryRequest {
    #[serde(alias = "vector")]
    query: Option<Sought>,
    filter: Option<FilterJson>,
    params: Option<Params>,
    score_threshold: Option<f32>,
    #[serde(alias = "top")]
    pub limit: Option<usize>,
    pub offset: Option<usize>,
    with_payload: Option<WithPayload>,
    #[serde(alias = "with_vectors")]
    with_vector: Option<WithVector>,
    pub group_by: Option<String>,
    pub group_size: Option<usize>,
    /// `recommend` has these three in place of `query`.
    positive: Option<Examples>,
    negative: Option<Examples>,
    strategy: Option<String>,
    using: Unsupported,
    prefetch: Option<NoPrefetch>,
    with_prefetch_scores: Unsupported,
    lookup_from: Unsupported,
    with_lookup: Unsupported,
    shard_key: Unsupported,
}

/// The others only tune Qdrant's own index. So does `hnsw_ef`: it is raised to gain recall, which a fixed
/// beam of that width would lose.
#[derive(Deserialize)]
struct Params {
    exact: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    searches: List<QueryRequest, { limits::MAX_BATCH_SEARCHES }>,
}

#[derive(Default, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
struct Sought {
    nearest: Option<Example>,
    mmr: Option<Mmr>,
    recommend: Option<Recommend>,
    order_by: Option<Box<Order>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mmr {
    diversity: Option<f32>,
    candidates_limit: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Recommend {
    positive: Option<Examples>,
    negative: Option<Examples>,
    strategy: Option<String>,
}

enum Example {
    Vector(Vec<f32>),
    Stored(PointId),
}

/// An empty list. Even an empty object would be a prefetch, of the first ten points.
struct NoPrefetch;

impl<'de> Deserialize<'de> for NoPrefetch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(deserializer, "it is not supported", |_, raw| <[(); 0]>::deserialize(raw))
            .map(|[]| Self)
    }
}

type Examples = List<Example, MAX_EXAMPLES>;

impl<'de> Deserialize<'de> for Example {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "anything but a dense vector or a point's id is not supported";
        by_first_byte(deserializer, expected, |first, raw| match first {
            b'[' => Floats::deserialize(raw).map(|it| Self::Vector(it.0)),
            _ => PointId::deserialize(raw).map(Self::Stored),
        })
    }
}

/// A bare vector or id stands for `nearest`.
impl<'de> Deserialize<'de> for Sought {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let raw = <&RawValue>::deserialize(deserializer)?;
        let query = match raw.get().starts_with('{') {
            true => Self::deserialize(raw),
            false => {
                Example::deserialize(raw).map(|it| Self { nearest: Some(it), ..Self::default() })
            }
        };
        query.map_err(D::Error::custom)
    }
}

impl QueryRequest {
    pub fn take_selection(&mut self) -> Result<Selection> {
        selection(self.with_payload.take(), false, self.with_vector.take())
    }

    pub fn take_mmr(&mut self) -> Option<Mmr> {
        self.query.as_mut()?.mmr.take()
    }
}

/// A request's query, filter and parameters, once the ids in them have been looked up.
#[derive(Clone)]
pub struct Search {
    /// Without one, the hits are the first matches in the order of a scroll.
    pub near: Option<Near>,
    pub filter: Filter,
    threshold: Option<f32>,
    pub is_exact: bool,
}

#[derive(Default)]
pub struct Hit {
    pub distance: f32,
    pub score: f32,
    pub point: StoredPoint,
}

impl Hit {
    /// A hit of a request with no query.
    pub fn unranked(point: StoredPoint) -> Self {
        Self { distance: 0.0, score: 1.0, point }
    }
}

pub fn hits_of(metric: Metric, Found { reply, vectors, .. }: Found) -> Vec<Hit> {
    let mut vectors = vectors.into_iter();
    let hit = |trellis_api::Hit { id, string_id, distance, payload }| {
        let vector = vectors.next().unwrap_or_default();
        let point = StoredPoint { id, string_id, payload, vector, ..StoredPoint::default() };
        Hit { distance, score: scores::score(metric, distance), point }
    };
    reply.hits.into_iter().map(hit).collect()
}

impl<B: Backend> Points<'_, B> {
    pub async fn query_batch(&self, Batch { searches }: Batch, form: Form) -> Result<Answer> {
        self.backend.hold_batch(size_of_val(&searches.0[..]), searches.0.len().min(AT_ONCE))?;
        let answers = stream::iter(searches.0).map(|request| self.query(request, form));
        answers.buffered(AT_ONCE).try_collect().await.map(Answer::Each)
    }

    pub async fn query(&self, mut request: QueryRequest, form: Form) -> Result<Answer> {
        let (offset, limit) = (request.offset.unwrap_or(0), request.limit.unwrap_or(DEFAULT_LIMIT));
        let (selection, count) = (request.take_selection()?, offset.saturating_add(limit));
        limits::within("limit", limit, 1..=limits::MAX_K)?;
        limits::within("offset + limit", count, 1..=limits::MAX_K)?;
        if request.group_by.is_some() || request.group_size.is_some() {
            return Err(Error::invalid("send `group_by` and `group_size` to the call for groups"));
        }
        let is_bare =
            |it: &mut Sought| it.nearest.is_none() && it.mmr.is_none() && it.recommend.is_none();
        if let Some(order) = request
            .query
            .take_if(|it| it.order_by.is_some() && is_bare(it))
            .and_then(|it| it.order_by)
        {
            let filter = self.search_for(request, form).await?.filter;
            let found =
                Box::pin(self.first_in_order((&filter, *order), count, Some(1.0), &selection))
                    .await?;
            return Ok(Answer::Found { points: found.into_iter().skip(offset).collect() });
        }
        let mmr = request.take_mmr();
        let search = self.search_for(request, form).await?;
        let hits = match mmr {
            Some(mmr) => {
                let hits = Box::pin(self.find_diverse(search, mmr, (limit, count), &selection));
                hits.await?.into_iter().skip(offset).collect()
            }
            None if offset == 0 => self.find(search, limit, &selection).await?,
            None => Box::pin(self.find_later_page(search, offset, limit, &selection)).await?,
        };
        let show = |hit: Hit| self.show(hit.point, Some(hit.score), &selection);
        let points = hits.into_iter().map(show).collect::<Result<_>>()?;
        Ok(if form == Form::Query { Answer::Found { points } } else { Answer::Points(points) })
    }

    pub async fn find(&self, search: Search, k: usize, selection: &Selection) -> Result<Vec<Hit>> {
        if search.near.is_none() {
            let found = Box::pin(self.first_matches(&search.filter, None, k, selection)).await?;
            return Ok(found.into_iter().map(Hit::unranked).collect());
        }
        Ok(hits_of(self.target.metric, self.search(search, k, None, selection).await?))
    }

    /// Runs a search that has a query. A client could not tell a partial reply from a full one.
    pub async fn search(
        &self,
        Search { near, filter, threshold, is_exact }: Search,
        k: usize,
        grouping: Option<Grouping>,
        selection: &Selection,
    ) -> Result<Found> {
        let max_distance = threshold.map(|at| scores::max_distance(self.target.metric, at));
        let query = Query {
            filter: Some(Box::new(filter)),
            max_distance: max_distance.unwrap_or(f32::INFINITY),
            grouping,
            selection: selection.clone(),
            is_exact,
            may_be_partial: false,
            ..Query::new(near.expect("its callers have checked"), k, self.time_left_ms()?)
        };
        self.backend.search(self.target, query).await
    }

    /// Chooses `count` hits from so many `candidates`, unless `mmr` says how many.
    pub async fn find_diverse(
        &self,
        search: Search,
        mmr: Mmr,
        (candidates, count): (usize, usize),
        selection: &Selection,
    ) -> Result<Vec<Hit>> {
        let (k, diversity) =
            (mmr.candidates_limit.unwrap_or(candidates), mmr.diversity.unwrap_or(0.5));
        limits::within("candidates_limit", k, 1..=limits::MAX_K)?;
        limits::within("diversity", diversity, 0.0..=1.0)?;
        let (mut hits, metric) =
            (self.find(search, k, &selection.with_vector()).await?, self.target.metric);
        let choose = move || {
            for Hit { point, .. } in &mut hits {
                point.vector = scores::as_stored(metric, std::mem::take(&mut point.vector));
            }
            let candidates =
                Vec::from_iter(hits.iter().map(|hit| (hit.distance, &*hit.point.vector)));
            let chosen = scores::diversify(metric, &candidates, diversity, count);
            chosen.into_iter().map(|at| std::mem::take(&mut hits[at])).collect()
        };
        self.backend.compute(choose).await
    }

    pub async fn search_for(&self, request: QueryRequest, form: Form) -> Result<Search> {
        let QueryRequest {
            query, positive, negative, strategy, score_threshold: threshold, ..
        } = request;
        let is_exact = request.params.and_then(|params| params.exact).unwrap_or(false);
        let mut filter = self.filter(request.filter).await?;
        let query = match (query, positive.is_some() || negative.is_some()) {
            (Some(query), false) => query,
            (Some(_), true) => return Err(Error::invalid("give either a query or examples")),
            (None, false) if form == Form::Query => {
                return match threshold {
                    Some(_) => Err(Error::invalid("`score_threshold` needs a query")),
                    None => Ok(Search { near: None, filter, threshold, is_exact }),
                };
            }
            (None, _) => Sought {
                recommend: Some(Recommend { positive, negative, strategy }),
                ..Sought::default()
            },
        };
        let near = match (query.nearest, query.recommend) {
            _ if query.order_by.is_some() => return Err(unsupported("`order_by` in this query")),
            (Some(Example::Vector(vector)), None) => Near::Vector(vector),
            (Some(Example::Stored(id)), None) => Near::Point(self.own_id(id).await?),
            (None, Some(recommend)) => {
                Near::Vector(Box::pin(self.recommend(recommend, &mut filter.excluded)).await?)
            }
            _ => return Err(unsupported("this kind of query")),
        };
        Ok(Search { near: Some(near), filter, threshold, is_exact })
    }

    /// The vector to search for. Adds the stored examples to `ids`.
    async fn recommend(&self, recommend: Recommend, ids: &mut Vec<Id>) -> Result<Vec<f32>> {
        if recommend.strategy.is_some_and(|strategy| strategy != "average_vector") {
            return Err(unsupported("a `strategy` other than `average_vector`"));
        }
        let [mut examples, negative] = [recommend.positive, recommend.negative]
            .map(|list| list.map_or_else(Vec::new, |list| list.0));
        let positives = examples.len();
        examples.extend(negative);
        if positives == 0 || examples.len() > MAX_EXAMPLES {
            return Err(Error::invalid(format!(
                "give a vector, or up to {MAX_EXAMPLES} examples of which one is positive"
            )));
        }
        let mut vectors = Vec::new();
        for example in examples {
            vectors.push(match example {
                Example::Vector(vector) => vector,
                Example::Stored(id) => {
                    let id = [self.own_id(id).await?];
                    let point = self.existing(&id, &Selection::VECTOR).await?.remove(0);
                    ids.extend(id);
                    scores::as_stored(self.target.metric, point.vector)
                }
            });
        }
        if vectors.iter().any(|vector| vector.len() != vectors[0].len()) {
            return Err(Error::invalid("give examples of one length"));
        }
        Ok(scores::average(&vectors[..positives], &vectors[positives..]))
    }
}
