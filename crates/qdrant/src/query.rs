//! Queries, and their older forms, `search` and `recommend`.

use futures::{StreamExt, TryStreamExt, stream};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use trellis_api::{Error, Hit, Result, SearchRequest, StoredPoint, limits};

use crate::reads::{DEFAULT_LIMIT, Shown};
use crate::route::Form;
use crate::selection::{Selection, WithPayload, WithVector};
use crate::values::{Filter, List, PointId, Unsupported, by_first_byte};
use crate::{Answer, Backend, Points, scores, unsupported};

/// A search is made again this often if it was partial.
const TRIES: usize = 3;
/// And this often if a hit was overwritten, and ceased to be one, before its vector was read.
const TRIES_FOR_VECTORS: usize = 16;
/// How many searches of one request run at once.
pub const AT_ONCE: usize = 16;
const MAX_EXAMPLES: usize = 256;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Request {
    #[serde(alias = "vector")]
    query: Option<Query>,
    filter: Option<Filter>,
    params: Option<Params>,
    pub score_threshold: Option<f32>,
    #[serde(alias = "top")]
    pub limit: Option<usize>,
    offset: Option<usize>,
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
    prefetch: Unsupported,
    with_prefetch_scores: Unsupported,
    lookup_from: Unsupported,
    with_lookup: Unsupported,
    shard_key: Unsupported,
}

/// The others only tune Qdrant's own index. So does `hnsw_ef`: it is raised to gain recall, which a fixed
/// beam of that width would lose.
#[derive(Default, Deserialize)]
struct Params {
    exact: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch {
    searches: List<Request, { limits::MAX_BATCH_SEARCHES }>,
}

#[derive(Default, Deserialize)]
#[serde(remote = "Self")]
struct Query {
    nearest: Option<Example>,
    mmr: Option<Mmr>,
    recommend: Option<Recommend>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Mmr {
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

type Examples = List<Example, MAX_EXAMPLES>;

impl<'de> Deserialize<'de> for Example {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "anything but a dense vector or a point's id is not supported";
        by_first_byte(deserializer, expected, |first, raw| match first {
            b'[' => Vec::deserialize(raw).map(Self::Vector),
            _ => PointId::deserialize(raw).map(Self::Stored),
        })
    }
}

/// A bare vector or id stands for `nearest`.
impl<'de> Deserialize<'de> for Query {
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

impl Request {
    pub fn take_selection(&mut self) -> Result<Selection> {
        Selection::new(self.with_payload.take(), false, self.with_vector.take())
    }
}

/// A hit's distance, and the point. That has its vector and payload only if they were asked for.
pub type Found = (f32, StoredPoint);

impl<B: Backend> Points<'_, B> {
    pub async fn query_batch(&self, form: Form) -> Result<Answer> {
        let Batch { searches } = self.backend.body().await?;
        let answers = stream::iter(searches.0).map(|request| self.query(request, form));
        answers.buffered(AT_ONCE).try_collect().await.map(Answer::Each)
    }

    pub async fn query(&self, mut request: Request, form: Form) -> Result<Answer> {
        let (offset, limit) = (request.offset.unwrap_or(0), request.limit.unwrap_or(DEFAULT_LIMIT));
        let (selection, count) = (request.take_selection()?, offset.saturating_add(limit));
        limits::within("limit", limit, 1..=limits::MAX_K)?;
        limits::within("offset + limit", count, 1..=limits::MAX_K)?;
        if request.group_by.is_some() {
            return Err(Error::invalid("send `group_by` to the call for groups"));
        }
        if form == Form::Query && request.query.is_none() && request.positive.is_none() {
            let found =
                Box::pin(self.first_matches(request.filter, None, count, &selection)).await?;
            let points =
                found.into_iter().skip(offset).map(|point| self.show(point, Some(1.0), &selection));
            return Ok(Answer::Found { points: points.collect::<Result<_>>()? });
        }
        let mmr = request.query.as_mut().and_then(|query| query.mmr.take());
        let k = mmr.as_ref().map_or(count, |mmr| mmr.candidates_limit.unwrap_or(limit));
        limits::within("candidates_limit", k, 1..=limits::MAX_K)?;
        let mut search = self.search_for(&mut request).await?;
        search.k = k as u32;
        let needed =
            Selection { has_vector: selection.has_vector || mmr.is_some(), ..selection.clone() };
        let mut found = self.find(search, request.score_threshold, &needed).await?;
        if let Some(mmr) = mmr {
            found = Box::pin(self.diversify(found, mmr.diversity.unwrap_or(0.5), count)).await?;
        }
        found.drain(..offset.min(found.len()));
        let points = self.show_found(found, &selection)?;
        Ok(if form == Form::Query { Answer::Found { points } } else { Answer::Points(points) })
    }

    pub fn show_found(&self, found: Vec<Found>, selection: &Selection) -> Result<Vec<Shown>> {
        let score = |distance| Some(scores::score(self.target.metric, distance));
        found
            .into_iter()
            .map(|(distance, point)| self.show(point, score(distance), selection))
            .collect()
    }

    /// The search that a request's query, filter and parameters call for.
    pub async fn search_for(&self, request: &mut Request) -> Result<SearchRequest> {
        let Params { exact } = request.params.take().unwrap_or_default();
        let search = SearchRequest {
            exact: exact.unwrap_or(false),
            filter: request.filter.take().map(|filter| filter.0),
            ..SearchRequest::new(Vec::new())
        };
        let recommend = match request.query.take() {
            Some(Query { nearest: Some(example), mmr: None, recommend: None }) => {
                return Ok(match example {
                    Example::Vector(vector) => SearchRequest { vector, ..search },
                    Example::Stored(id) => SearchRequest { id: Some(id.to_own()), ..search },
                });
            }
            Some(Query { nearest: None, mmr: None, recommend: Some(recommend) }) => recommend,
            Some(_) => return Err(unsupported("this kind of query")),
            None => Recommend {
                positive: request.positive.take(),
                negative: request.negative.take(),
                strategy: request.strategy.take(),
            },
        };
        Box::pin(self.recommend(recommend, search)).await
    }

    async fn recommend(
        &self,
        recommend: Recommend,
        search: SearchRequest,
    ) -> Result<SearchRequest> {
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
        let (mut vectors, mut ids) = (Vec::new(), Vec::new());
        for example in examples {
            vectors.push(match example {
                Example::Vector(vector) => vector,
                Example::Stored(id) => {
                    ids.push(id.to_own());
                    scores::as_stored(
                        self.target.metric,
                        self.existing(&id, &Selection::VECTOR).await?.vector,
                    )
                }
            });
        }
        if vectors.iter().any(|vector| vector.len() != vectors[0].len()) {
            return Err(Error::invalid("give examples of one length"));
        }
        let vector = scores::average(&vectors[..positives], &vectors[positives..]);
        Ok(SearchRequest { vector, ..search.without(&ids) })
    }

    pub async fn find(
        &self,
        search: SearchRequest,
        threshold: Option<f32>,
        selection: &Selection,
    ) -> Result<Vec<Found>> {
        let metric = self.target.metric;
        let passes = |&(distance, _): &Found| {
            threshold.is_none_or(|at| scores::passes(metric, scores::score(metric, distance), at))
        };
        // Only a whole payload that has not changed shows that its point still passes a filter.
        let (of_hits, of_points) = match selection.has_vector {
            false => (selection, None),
            true if search.filter.is_some() => {
                (&Selection::whole(true, false), Some(&Selection::whole(true, true)))
            }
            true => (&Selection::whole(false, false), Some(selection)),
        };
        for _ in 0..TRIES_FOR_VECTORS {
            let mut found = self.all_hits(&search, of_hits).await?;
            found.retain(passes);
            let Some(of_points) = of_points else { return Ok(found) };
            if Box::pin(self.read_whole(&search, &mut found, of_points)).await? {
                found.retain(passes);
                found.iter_mut().for_each(|(_, point)| selection.trim(point));
                return Ok(found);
            }
        }
        Err(Error::unavailable("the hits kept changing before their vectors were read; try again"))
    }

    /// The hits of a full reply. A client could not tell a partial one from that, so it is an error.
    async fn all_hits(&self, search: &SearchRequest, selection: &Selection) -> Result<Vec<Found>> {
        let mut missing = Vec::new();
        for _ in 0..TRIES {
            let attempt = SearchRequest { deadline_ms: self.time_left_ms()?, ..search.clone() };
            let reply = self.backend.search(&self.target, attempt, selection).await?;
            if reply.partial {
                missing = reply.missing_partitions;
                continue;
            }
            let found = |Hit { id, string_id, distance, payload }| {
                (distance, StoredPoint { id, string_id, payload, ..StoredPoint::default() })
            };
            return Ok(reply.hits.into_iter().map(found).collect());
        }
        Err(Error::unavailable(match missing.is_empty() {
            true => "the search could not be finished; try again, or raise `timeout`".into(),
            false => format!("the search needs partitions {missing:?}, which are out of reach"),
        }))
    }

    /// Replaces each hit by its point as that is now, so that its score, vector and payload are of one
    /// version. Returns false if that version might not have been a hit.
    async fn read_whole(
        &self,
        search: &SearchRequest,
        found: &mut Vec<Found>,
        selection: &Selection,
    ) -> Result<bool> {
        let Some(&(farthest, _)) = found.last() else { return Ok(true) };
        let ids = found.iter().map(|(_, hit)| hit.id()).chain(search.id.clone());
        let mut stored = self.backend.get(&self.target, ids.collect(), selection).await?;
        if stored.len() < found.len() + usize::from(search.id.is_some()) {
            return Ok(false);
        }
        let example = stored.drain(found.len()..).next();
        let query = example.as_ref().map_or(&search.vector, |example| &example.vector);
        let distances = self.backend.distances(&self.target, query, &stored)?;
        // A search with fewer than `k` hits has left out nothing that could take a hit's place.
        let reach = if found.len() < search.k as usize { f32::INFINITY } else { farthest };
        let is_still_hit = |(((before, hit), now), point): ((&Found, &f32), &StoredPoint)| {
            // Another processor may round the last digit differently.
            let is_unmoved = (before.next_down()..=before.next_up()).contains(now);
            (is_unmoved || example.is_none() && *now <= reach)
                && (search.filter.is_none() || hit.payload() == point.payload())
        };
        if !found.iter().zip(&distances).zip(&stored).all(is_still_hit) {
            return Ok(false);
        }
        *found = distances.into_iter().zip(stored).collect();
        found.sort_by(|a, b| a.0.total_cmp(&b.0));
        Ok(true)
    }

    async fn diversify(
        &self,
        mut found: Vec<Found>,
        diversity: f32,
        count: usize,
    ) -> Result<Vec<Found>> {
        limits::within("diversity", diversity, 0.0..=1.0)?;
        let metric = self.target.metric;
        let choose = move || {
            for (_, point) in &mut found {
                point.vector = scores::as_stored(metric, std::mem::take(&mut point.vector));
            }
            let candidates =
                Vec::from_iter(found.iter().map(|(distance, point)| (*distance, &*point.vector)));
            let chosen = scores::diversify(metric, &candidates, diversity, count);
            chosen.into_iter().map(|at| std::mem::take(&mut found[at])).collect()
        };
        self.backend.compute(choose).await
    }
}
