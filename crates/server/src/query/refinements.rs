//! The kinds of search that are made of other calls: by a stored id, within a distance, with one hit for
//! each value of a field, and among listed ids.

use std::sync::Arc;
use std::time::Instant;

use trellis_api::{Error, ErrorCode, Result, SearchRequest, limits};
use trellis_filter::{Filter, Groups, Test};
use trellis_replica::Wanted;
use trellis_search::EngineRequest;
use trellis_types::{IdType, PointKey};
use trellis_vector::Space;

use super::hits::Finder;

#[derive(Clone)]
pub struct Refinements {
    space: Arc<Space>,
    like: Option<PointKey>,
    max_distance: f32,
    groups: Option<Groups>,
}

impl Refinements {
    /// `None` if the search needs none.
    pub fn of(
        search: &SearchRequest,
        filter: Option<&Filter>,
        (space, id_type): (&Arc<Space>, IdType),
    ) -> Result<Option<Box<Self>>> {
        let SearchRequest { id, max_distance, group_by, .. } = search;
        let lists_ids =
            filter.is_some_and(|it| it.tests().any(|test| matches!(test, Test::HasId(_))));
        if id.is_none() && max_distance.is_none() && group_by.is_none() && !lists_ids {
            return Ok(None);
        }
        let bad_path = || Error::invalid("give `group_by` a field such as `a` or `a.b`");
        Ok(Some(Box::new(Self {
            space: space.clone(),
            like: id.as_ref().map(|id| id.key(id_type)).transpose()?,
            max_distance: max_distance.unwrap_or(f32::INFINITY),
            groups: group_by
                .as_deref()
                .map(|path| Groups::by(path).ok_or_else(bad_path))
                .transpose()?,
        })))
    }
}

impl Finder<'_> {
    /// The vector of the point that a search is to be like.
    async fn vector_of(&mut self, id: PointKey) -> Result<Vec<f32>> {
        let patience = self.ends_at.saturating_duration_since(Instant::now());
        // Only the second can show that a point is absent, and only if no partition has been lost.
        for wanted in [Wanted::PointsWithin(vec![id], patience), Wanted::Points(vec![id])] {
            if let Some(point) = self.read(wanted).await?.pop() {
                return Ok(point.vector);
            }
        }
        let metadata = self.reads.service.handle.metadata()?;
        if metadata.partitions_of(self.reads.collection).any(|id| metadata.losses(id) > 0) {
            return Err(Error::unavailable(
                "the collection has lost a partition, which may have had that `id`; give a `vector`",
            ));
        }
        Err(Error::new(ErrorCode::NotFound, "no point has that `id`; give a `vector`"))
    }

    /// Shares the refinements out between the engine's request and the collector of its hits.
    pub(super) async fn refine(
        &mut self,
        request: &mut EngineRequest,
        Refinements { space, like, max_distance, groups }: Refinements,
    ) -> Result<()> {
        if let Some(id) = like {
            request.vector = self.vector_of(id).await?;
            request.filter =
                Some(Arc::new(Filter::without(request.filter.as_deref(), &[id].into())));
        }
        // The ids to leave out are usually the nearest, as those of earlier pages are. Asking for so many
        // more hits is far cheaper than a filter that the best vertices keep failing.
        if let Some((ids, rest)) = request.filter.as_deref().map(Filter::split_off_excluded_ids)
            && request.k + ids.len() <= limits::MAX_K
        {
            (self.collector.excluded, request.filter) =
                (ids.into_iter().collect(), rest.map(Arc::new));
        }
        (self.space, self.collector.max_distance, self.collector.groups) =
            (Some(space), max_distance, groups);
        Ok(())
    }
}
