//! Queries, and their older forms, `search` and `recommend`.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;
use trellis_api::{Error, Metric, Result, StoredPoint, Vector, limits};
use trellis_query::{Found, Fusion, Grouping, Near, Query, Selection, no_such_example};

use crate::by_field::Order;
use crate::comparisons::{Context, Discover, Rule};
use crate::examples::{Example, Examples, Lookup, Recommend, Source};
use crate::failures::{OnError, no_such_point};
use crate::filter::{Filter, FilterJson};
use crate::groups::WithLookup;
use crate::prefetch::{FusionParams, Method};
use crate::reads::DEFAULT_LIMIT;
use crate::route::Form;
use crate::selection::{WithPayload, WithVector};
use crate::values::{List, Unsupported, by_first_byte};
use crate::vectors::Given;
use crate::{Answer, Backend, Points, Target, scores, unsupported};

/// How many searches of one request run at once.
const AT_ONCE: usize = 16;

#[derive(Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryRequest {
    #[serde(alias = "vector")]
    query: Option<Sought>,
    /// In gRPC's `search`, these make the `vector` a sparse one.
    sparse_indices: Option<Vec<u32>>,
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
    using: Option<String>,
    /// It is parsed into `branches` only a level at a time, so that their number can be bounded.
    pub prefetch: Option<Box<RawValue>>,
    #[serde(skip)]
    pub branches: Vec<Self>,
    pub lookup_from: Option<Box<Lookup>>,
    with_prefetch_scores: Unsupported,
    pub with_lookup: Option<Box<WithLookup>>,
    shard_key: Unsupported,
}

/// The others only tune Qdrant's own index. So does `hnsw_ef`: it is raised to gain recall, which a fixed
/// beam of that width would lose.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
struct Params {
    exact: Option<bool>,
    idf: Option<Idf>,
    max_sparse_dims: Unsupported,
}

/// Which points a term's frequency is counted among.
#[derive(Clone, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
struct Idf {
    corpus: Option<FilterJson>,
}

impl<'de> Deserialize<'de> for Idf {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        by_first_byte(deserializer, "give \"global\" or a `corpus`", |_, raw| match raw.get() {
            r#""global""# => Ok(Self { corpus: None }),
            _ => Self::deserialize(raw),
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    searches: List<QueryRequest, { limits::MAX_BATCH_SEARCHES }>,
    on_error: Option<OnError>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
struct Sought {
    nearest: Option<Example>,
    mmr: Option<Mmr>,
    recommend: Option<Recommend>,
    discover: Option<Box<Discover>>,
    context: Option<Context>,
    order_by: Option<Box<Order>>,
    fusion: Option<Method>,
    rrf: Option<Box<FusionParams>>,
    dbsf: Option<Box<FusionParams>>,
    /// `search` has these two in place of `using` and `nearest`.
    name: Option<String>,
    vector: Option<Box<Given>>,
}

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mmr {
    diversity: Option<f32>,
    pub candidates_limit: Option<usize>,
}

/// A bare vector or id stands for `nearest`.
impl<'de> Deserialize<'de> for Sought {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Marks {
            indices: Option<IgnoredAny>,
            model: Option<IgnoredAny>,
        }
        let raw = <&RawValue>::deserialize(deserializer)?;
        let is_sparse =
            || Marks::deserialize(raw).is_ok_and(|it| it.indices.or(it.model).is_some());
        let query = match raw.get().starts_with('{') && !is_sparse() {
            true => Self::deserialize(raw),
            false => Example::parse(raw).map(|it| Self { nearest: Some(it), ..Self::default() }),
        };
        query.map_err(D::Error::custom)
    }
}

/// The one kind of query that a request has.
pub enum Kind {
    None,
    Nearest(Example, Option<Mmr>),
    /// So many of the examples are positive.
    Average(Vec<Example>, usize),
    Compare(Rule, Vec<Example>),
    Order(Order),
    Fusion((Fusion, Vec<f32>)),
}

impl QueryRequest {
    pub fn take_selection(&mut self, target: &Target) -> Result<Selection> {
        target.selection(self.with_payload.take(), false, self.with_vector.take())
    }

    pub fn using(&self) -> &str {
        self.using.as_deref().unwrap_or_default()
    }

    pub fn examples(&self) -> impl Iterator<Item = &Example> {
        self.query.iter().flat_map(|it| {
            let contexts = it.discover.iter().flat_map(|it| &it.context).chain(&it.context);
            let single = it.nearest.iter().chain(it.discover.iter().map(|it| &it.target));
            single
                .chain(it.recommend.iter().flat_map(Recommend::examples))
                .chain(contexts.flat_map(|it| &it.0))
        })
    }

    /// As in Qdrant, the prefetches of a query for groups find as many `times` more as a group has hits. Each also
    /// finds `at_least` what the round asks for, so that a round with fewer hits has found all that there are.
    fn widen_prefetches(&mut self, times: usize, at_least: usize) {
        for branch in self.branches.iter_mut().filter(|it| it.limit != Some(0)) {
            let limit = branch.limit.unwrap_or(DEFAULT_LIMIT);
            let most = limits::MAX_K.saturating_sub(branch.offset.unwrap_or(0));
            branch.limit = Some(limit.saturating_mul(times).max(at_least).min(most).max(limit));
            branch.widen_prefetches(times, at_least);
        }
    }

    /// Gives the newer form to a `search` whose vector has a name, or has its indices apart.
    fn respell_vector(&mut self, form: Form) -> Result<()> {
        let mut indices = self.sparse_indices.take();
        if let Some(query) = self.query.as_mut().filter(|_| form == Form::Older) {
            if let (Some(_), Some(_), None) = (&query.name, &query.vector, &self.using) {
                self.using = query.name.take();
                query.nearest = query.vector.take().map(|it| Example::Vector(it.into_query()));
            }
            if let Some(Example::Vector(vector @ Vector { is_sparse: false, .. })) =
                &mut query.nearest
                && let Some(indices) = indices.take()
            {
                *vector = Vector::sparse(indices, std::mem::take(&mut vector.values));
            }
        }
        let is_left =
            self.query.as_ref().is_some_and(|it| it.name.is_some() || it.vector.is_some());
        if is_left || indices.is_some() { Err(unsupported("this kind of query")) } else { Ok(()) }
    }

    fn take_kind(&mut self, form: Form) -> Result<Kind> {
        self.respell_vector(form)?;
        let (positive, negative, strategy) =
            (self.positive.take(), self.negative.take(), self.strategy.take());
        let query = match (self.query.take(), positive.is_some() || negative.is_some()) {
            (Some(query), false) => query,
            (Some(_), true) => return Err(Error::invalid("give either a query or examples")),
            (None, false) if form == Form::Query => return Ok(Kind::None),
            (None, _) => return Recommend { positive, negative, strategy }.into_kind(),
        };
        let Sought {
            nearest,
            mut mmr,
            recommend,
            discover,
            context,
            order_by,
            fusion,
            rrf,
            dbsf,
            ..
        } = query;
        let fused = |method, params: Box<FusionParams>| params.of(method).map(Kind::Fusion);
        let kinds = [
            nearest.map(|example| Ok(Kind::Nearest(example, mmr.take()))),
            recommend.map(Recommend::into_kind),
            discover.map(|it| {
                let examples =
                    [it.target].into_iter().chain(it.context.into_iter().flat_map(|pairs| pairs.0));
                Ok(Kind::Compare(Rule::Discover, examples.collect()))
            }),
            context.map(|pairs| Ok(Kind::Compare(Rule::Context, pairs.0))),
            order_by.map(|order| Ok(Kind::Order(*order))),
            fusion.map(|method| fused(method, Box::default())),
            rrf.map(|params| fused(Method::Rrf, params)),
            dbsf.map(|params| fused(Method::Dbsf, params)),
        ];
        let mut given = kinds.into_iter().flatten();
        match (given.next(), given.next(), mmr) {
            (Some(kind), None, None) => kind,
            _ => Err(unsupported("this kind of query")),
        }
    }
}

/// A request's query, filter and parameters, once the ids in them have been looked up.
#[derive(Clone)]
pub struct Search {
    /// Without one, the hits are the first matches in the order of a scroll.
    pub near: Option<Near>,
    using: String,
    pub metric: Metric,
    pub filter: Filter,
    threshold: Option<f32>,
    pub is_exact: bool,
    corpus: Option<Filter>,
}

/// How a request's hits are to be had, once its prefetches have been made.
pub enum Ranking {
    Search(Search, Option<Mmr>),
    Order(Filter, Order),
    Scored(Vec<Hit>),
    /// These scores mean nothing beside those of another fusion.
    Fused(Vec<Hit>),
}

#[derive(Default)]
pub struct Hit {
    pub distance: f32,
    pub score: f32,
    pub order_value: Option<Box<Value>>,
    pub point: StoredPoint,
}

impl Hit {
    /// A hit of a request with no query.
    pub fn unranked(point: StoredPoint) -> Self {
        Self { distance: 0.0, score: 1.0, order_value: None, point }
    }
}

pub fn hits_of(metric: Metric, Found { reply, vectors, .. }: Found) -> Vec<Hit> {
    let mut vectors = vectors.into_iter();
    let hit = |trellis_api::Hit { id, string_id, distance, payload }| {
        let (vector, vectors) = vectors.next().unwrap_or_default();
        let point =
            StoredPoint { id, string_id, payload, vector, vectors, ..StoredPoint::default() };
        Hit { distance, score: scores::score(metric, distance), order_value: None, point }
    };
    reply.hits.into_iter().map(hit).collect()
}

impl<B: Backend> Points<'_, B> {
    pub async fn query_batch(
        &self,
        Batch { searches, on_error }: Batch,
        form: Form,
    ) -> Result<Answer> {
        self.backend.hold_batch(size_of_val(&searches.0[..]), searches.0.len().min(AT_ONCE))?;
        if on_error.is_some() && form != Form::Query {
            return Err(unsupported("`on_error` in this call"));
        }
        let failed = move |error| {
            on_error
                .unwrap_or_default()
                .describe(error)
                .map(|error| Answer::Failed { points: [], error })
        };
        let answers = stream::iter(searches.0)
            .map(|request| self.query(request, form).map(move |answer| answer.or_else(failed)));
        let answers: Vec<_> = answers.buffered(AT_ONCE).try_collect().await?;
        // The collection may have been replaced by one in which those queries are sound.
        if answers.iter().any(|answer| matches!(answer, Answer::Failed { .. })) {
            Box::pin(self.backend.other_target(&self.target.name)).await?;
        }
        Ok(Answer::Each(answers))
    }

    pub async fn query(&self, mut request: QueryRequest, form: Form) -> Result<Answer> {
        let selection = request.take_selection(self.target)?;
        let hits = self.hits(request, form, None, &selection).await?.into_iter();
        let points = hits.map(|hit| self.show_hit(hit, &selection)).collect::<Result<_>>()?;
        Ok(if form == Form::Query { Answer::Found { points } } else { Answer::Points(points) })
    }

    /// The hits of a request, or of a prefetch of one with the `outer` filter.
    pub async fn hits(
        &self,
        request: QueryRequest,
        form: Form,
        outer: Option<Arc<Filter>>,
        selection: &Selection,
    ) -> Result<Vec<Hit>> {
        let (offset, limit) = (request.offset.unwrap_or(0), request.limit.unwrap_or(DEFAULT_LIMIT));
        let count = offset.saturating_add(limit);
        limits::within("limit", limit, 1..=limits::MAX_K)?;
        limits::within("offset + limit", count, 1..=limits::MAX_K)?;
        if request.group_by.is_some()
            || request.group_size.is_some()
            || request.with_lookup.is_some()
        {
            return Err(Error::invalid(
                "send `group_by`, `group_size` and `with_lookup` to the call for groups",
            ));
        }
        let first = match self.ranking(request, form, outer, selection).await? {
            Ranking::Search(search, None) if offset == 0 => {
                return self.find(search, limit, selection).await;
            }
            Ranking::Search(search, None) => {
                return Box::pin(self.find_later_page(search, offset, limit, selection)).await;
            }
            Ranking::Search(search, Some(mmr)) => {
                Box::pin(self.find_diverse(search, mmr, (limit, count), selection)).await?
            }
            Ranking::Order(filter, order) => {
                Box::pin(self.first_in_order((&filter, order), count, selection)).await?
            }
            Ranking::Scored(hits) | Ranking::Fused(hits) => hits,
        };
        Ok(first.into_iter().skip(offset).take(limit).collect())
    }

    pub async fn find(&self, search: Search, k: usize, selection: &Selection) -> Result<Vec<Hit>> {
        if search.near.is_none() {
            let found = Box::pin(self.first_matches(&search.filter, None, k, selection)).await?;
            return Ok(found.into_iter().map(Hit::unranked).collect());
        }
        Ok(hits_of(search.metric, self.search(search, k, None, selection).await?))
    }

    /// Runs a search that has a query. A client could not tell a partial reply from a full one.
    pub async fn search(
        &self,
        Search { near, using, metric, filter, threshold, is_exact, corpus }: Search,
        k: usize,
        grouping: Option<Grouping>,
        selection: &Selection,
    ) -> Result<Found> {
        let max_distance = threshold.map(|at| scores::max_distance(metric, at));
        let example = if let Some(Near::Point(id)) = &near { Some(id.clone()) } else { None };
        let query = Query {
            using,
            filter: Some(Box::new(filter)),
            corpus: corpus.map(|filter| Box::new(filter) as _),
            max_distance: max_distance.unwrap_or(f32::INFINITY),
            grouping,
            selection: selection.clone(),
            is_exact,
            may_be_partial: false,
            ..Query::new(near.expect("its callers have checked"), k, self.time_left_ms()?)
        };
        self.backend.search(self.target, query).await.map_err(|error| match example {
            Some(id) if error == no_such_example() => no_such_point(&id),
            _ => error,
        })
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
        let (using, metric) = (search.using.clone(), search.metric);
        self.target.dense(&using).ok_or_else(|| unsupported("`mmr` of a sparse vector"))?;
        let mut hits = self.find(search, k, &selection.with_vector(&using)).await?;
        let choose = move || {
            let own = |hit: &Hit| {
                scores::as_stored(metric, hit.point.vector_named(&using).unwrap_or_default().values)
            };
            let vectors = Vec::from_iter(hits.iter().map(own));
            let candidates =
                Vec::from_iter(hits.iter().zip(&vectors).map(|(hit, it)| (hit.distance, &it[..])));
            let chosen = scores::diversify(metric, &candidates, diversity, count);
            chosen.into_iter().map(|at| std::mem::take(&mut hits[at])).collect()
        };
        self.backend.compute(choose).await
    }

    /// `selection` is for the hits of a fusion or a comparison.
    pub async fn ranking(
        &self,
        mut request: QueryRequest,
        form: Form,
        outer: Option<Arc<Filter>>,
        selection: &Selection,
    ) -> Result<Ranking> {
        let mut filter = self.filter(request.filter.take()).await?;
        filter.outer = outer;
        if request.prefetch.is_some() {
            Box::pin(self.unfold(&mut request, &mut filter)).await?;
        }
        if let Some(size) = request.group_size {
            request.widen_prefetches(size, request.limit.unwrap_or(DEFAULT_LIMIT));
        }
        let kind = request.take_kind(form)?;
        let count = match request.group_size {
            Some(_) => limits::MAX_K,
            None => request.offset.unwrap_or(0) + request.limit.unwrap_or(DEFAULT_LIMIT),
        };
        let QueryRequest {
            using, branches, lookup_from, score_threshold: threshold, params, ..
        } = request;
        let (using, Params { exact, idf, .. }) =
            (using.unwrap_or_default(), params.unwrap_or_default());
        if let Some(lookup) = &lookup_from {
            Box::pin(self.backend.other_target(&lookup.collection)).await?;
        }
        let source =
            Source { using: &using, lookup: lookup_from.as_deref(), own_ids: &mut filter.excluded };
        let (near, mmr, order) = match kind {
            Kind::Fusion(_) if !using.is_empty() => {
                return Err(Error::invalid("a fusion takes no `using`"));
            }
            Kind::Fusion(fusion) => {
                let mut hits = Box::pin(self.fused(branches, fusion, &filter, selection)).await?;
                hits.retain(|hit| threshold.is_none_or(|least| hit.score >= least));
                return Ok(Ranking::Fused(hits));
            }
            Kind::Compare(rule, examples) => {
                let comparison = Box::pin(self.comparison(rule, examples, source)).await?;
                self.narrow(&mut filter, branches).await?;
                let mut hits =
                    Box::pin(self.compare((comparison, &using), &filter, count, selection)).await?;
                hits.retain(|hit| threshold.is_none_or(|least| hit.score > least));
                return Ok(Ranking::Scored(hits));
            }
            Kind::None | Kind::Order(_) if threshold.is_some() => {
                return Err(Error::invalid("`score_threshold` needs a query that gives scores"));
            }
            Kind::None if !branches.is_empty() => {
                return Err(Error::invalid("a `prefetch` needs a query"));
            }
            Kind::None => (None, None, None),
            Kind::Order(order) => (None, None, Some(order)),
            Kind::Nearest(example, mmr) => (Some(self.near(example, source).await?), mmr, None),
            Kind::Average(examples, positives) => {
                (Some(Box::pin(self.average(examples, positives, source)).await?), None, None)
            }
        };
        let metric = if near.is_some() { self.target.metric(&using)? } else { Metric::Dot };
        self.narrow(&mut filter, branches).await?;
        let corpus = match idf.and_then(|idf| idf.corpus) {
            json @ Some(_) => Some(Box::pin(self.filter(json)).await?),
            None => None,
        };
        let is_exact = exact.unwrap_or(false);
        Ok(match order {
            Some(order) => Ranking::Order(filter, order),
            None => Ranking::Search(
                Search { near, using, metric, filter, threshold, is_exact, corpus },
                mmr,
            ),
        })
    }
}
