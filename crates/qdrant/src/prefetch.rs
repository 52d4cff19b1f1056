//! Queries that build on others' hits: by fusing them, or by ranking only those points.

use std::sync::Arc;

use futures::future::{BoxFuture, try_join_all};
use serde::Deserialize;
use trellis_api::{Error, Metric, Result};
use trellis_query::{Fusion, Selection, fuse};

use crate::examples::Example;
use crate::filter::Filter;
use crate::ids::PointId;
use crate::query::{Hit, QueryRequest};
use crate::route::Form;
use crate::values::List;
use crate::{ADVICE, Backend, Points, unsupported};

/// The most prefetches of one query, at all depths together.
const MAX_PREFETCHES: usize = 16;

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Method {
    Rrf,
    Dbsf,
}

#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FusionParams {
    k: Option<u32>,
    weights: Option<Weights>,
}

#[derive(Clone, Deserialize)]
struct Weights(crate::values::Floats);

impl FusionParams {
    pub fn of(self, method: Method) -> Result<(Fusion, Vec<f32>)> {
        let fusion = match (method, self.k) {
            (Method::Rrf, k) => Fusion::ByRank { k: k.unwrap_or(2) },
            (Method::Dbsf, None) => Fusion::ByScore,
            (Method::Dbsf, Some(_)) => return Err(unsupported("`k` in `dbsf`")),
        };
        Ok((fusion, self.weights.map_or_else(Vec::new, |it| it.0.0)))
    }
}

impl QueryRequest {
    /// Parses the prefetches, and theirs, while there is `room`. Adds the stored examples that any has in `collection`.
    fn unfold(
        &mut self,
        collection: &str,
        room: &mut usize,
        stored: &mut Vec<PointId>,
    ) -> Result<()> {
        if self.lookup_from.as_ref().is_none_or(|lookup| lookup.collection == collection) {
            let ids = self
                .examples()
                .filter_map(|it| if let Example::Stored(id) = it { Some(id) } else { None });
            stored.extend(ids.cloned());
        }
        let Some(json) = self.prefetch.take() else { return Ok(()) };
        let parsed = match json.get().starts_with('[') {
            true => List::<_, MAX_PREFETCHES>::deserialize(&*json).map(|list| list.0),
            false => Self::deserialize(&*json).map(|one| vec![one]),
        };
        let explain = |error: serde_json::Error| {
            let problem = error.to_string().replacen("unknown ", "not supported: ", 1);
            Error::invalid(format!("`prefetch`: {problem:.300}; {ADVICE}"))
        };
        self.branches = parsed.map_err(explain)?;
        let too_many = || Error::invalid(format!("give at most {MAX_PREFETCHES} prefetches"));
        *room = room.checked_sub(self.branches.len()).ok_or_else(too_many)?;
        self.branches.iter_mut().try_for_each(|branch| branch.unfold(collection, room, stored))
    }
}

impl<B: Backend> Points<'_, B> {
    /// Readies a request that has prefetches. As in Qdrant, no example of any of them is a hit of another.
    pub async fn unfold(&self, request: &mut QueryRequest, filter: &mut Filter) -> Result<()> {
        let (mut stored, name) =
            (Vec::new(), self.target.name.split('@').next().unwrap_or_default());
        request.unfold(name, &mut { MAX_PREFETCHES }, &mut stored)?;
        filter.excluded.extend(self.own_ids(&stored).await?);
        Ok(())
    }

    /// Lets only the hits of the prefetches match, if there are any prefetches.
    pub async fn narrow(&self, filter: &mut Filter, branches: Vec<QueryRequest>) -> Result<()> {
        if !branches.is_empty() {
            let lists = self.prefetch(branches, filter, &Selection::NOTHING).await?;
            filter.among = Some(lists.iter().flatten().map(|hit| hit.point.id()).collect());
        }
        Ok(())
    }

    /// Each prefetch's hits, among those that match the `filter` of their query.
    pub fn prefetch<'a>(
        &'a self,
        branches: Vec<QueryRequest>,
        filter: &Filter,
        selection: &'a Selection,
    ) -> BoxFuture<'a, Result<Vec<Vec<Hit>>>> {
        let outer = Arc::new(filter.clone());
        Box::pin(async move {
            self.backend.hold_batch(size_of_val(&branches[..]), branches.len())?;
            let hits = branches
                .into_iter()
                .map(|it| self.hits(it, Form::Query, Some(outer.clone()), selection));
            try_join_all(hits).await
        })
    }

    /// All hits of the prefetches, best first. Each is as the first prefetch that has it found it.
    pub async fn fused(
        &self,
        branches: Vec<QueryRequest>,
        (fusion, weights): (Fusion, Vec<f32>),
        filter: &Filter,
        selection: &Selection,
    ) -> Result<Vec<Hit>> {
        fusion.check(&weights, branches.len())?;
        let is_by_distance = |it: &QueryRequest| self.target.metric(it.using()) == Ok(Metric::L2);
        if fusion == Fusion::ByScore && branches.iter().any(is_by_distance) {
            return Err(unsupported("`dbsf` of a vector under `Euclid`"));
        }
        let lists = self.prefetch(branches, filter, selection).await?;
        let fused = fuse(fusion, &weights, lists, |hit| (hit.point.id(), hit.score));
        Ok(fused
            .into_iter()
            .map(|(score, hit)| Hit { distance: -score, score, ..Hit::unranked(hit.point) })
            .collect())
    }
}
