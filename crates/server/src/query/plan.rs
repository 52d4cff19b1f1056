//! Checks a query against a collection, and works out what to ask the engine for.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use trellis_api::vectors::no_such_vector;
use trellis_api::{Error, Result, limits};
use trellis_filter::{Filter, Test};
use trellis_query::{Near, Query};
use trellis_replica::StoredVector;
use trellis_search::{Answer, EngineRequest};
use trellis_types::{IdType, PointKey, Sparse, vectors};

use super::Target;
use super::bare::BareWatch;
use crate::service::Service;

/// This share of a search's time is kept for reading its hits' records, if it may have to.
const READING_SHARE: f64 = 0.2;

/// One round's filter, and how many hits it is for.
pub type Round = (Option<Arc<Filter>>, usize);

/// The parts of a query that depend on its collection.
pub struct Plan {
    pub target: Arc<Target>,
    pub filter: Option<Arc<Filter>>,
    /// Ids to leave out, which are not in `filter`. They are usually the nearest, as those of earlier pages
    /// are. Asking for so many more hits is far cheaper than a filter that the best vertices keep failing.
    pub excluded: BTreeSet<PointKey>,
    /// The only ids that `filter` can match, if it lists them.
    pub listed: Option<Vec<PointKey>>,
    /// The points whose groups are left out.
    pub earlier_hits: Vec<PointKey>,
    /// Present if the graph may have bare points, and `filter` does not keep them out.
    pub bare: Option<BareWatch>,
    /// Present if it is by a sparse vector.
    pub sparse: Option<Sparse>,
    /// Whether a declaration of fields could change what the caller's filter means.
    depends_on_fields: bool,
}

impl Plan {
    pub fn new(service: &Service, query: &Query, target: &Arc<Target>) -> Result<Self> {
        let sparse = target.points().and_then(|points| points.sparse(&query.using));
        let target = &match (&query.near, sparse) {
            (Near::Terms(_), None) => return Err(no_such_vector("sparse", &query.using)),
            // In Trellis's own API, a sparse vector with no terms looks like an empty dense one.
            (Near::Vector(vector), Some(_)) if vector.is_empty() => target.clone(),
            (Near::Vector(_), _) | (_, None) => service.target_using(target, &query.using)?,
            _ => target.clone(),
        };
        if query.corpus.is_some() && !sparse.is_some_and(|sparse| sparse.idf) {
            return Err(Error::invalid("only a sparse vector with an IDF has a `corpus`"));
        }
        if let (Near::Vector(vector), None) = (&query.near, sparse) {
            let or_id = if vector.is_empty() { "; give either `vector` or `id`" } else { "" };
            let checked = target.space.check_query(vector);
            checked.map_err(|bad| Error::invalid(format!("{bad}{or_id}")))?;
        }
        let mut filter = query.filter.as_deref().map_or(Ok(None), |it| target.parse(it))?;
        let earlier_hits = query.earlier_hits.iter().map(|id| id.key(target.id_type));
        let earlier_hits = earlier_hits.collect::<Result<_>>()?;
        if let Near::Point(id) = &query.near {
            filter = Some(Filter::without(filter.as_ref(), &[id.key(target.id_type)?].into()));
        }
        let (mut excluded, mut listed) = (BTreeSet::new(), None);
        let has_ids = |it: &&Filter| it.tests().any(|test| matches!(test, Test::HasId(_)));
        if let Some(with_ids) = filter.as_ref().filter(has_ids) {
            listed = with_ids.listed_ids();
            let (ids, rest) = with_ids.split_off_excluded_ids();
            let group_size = query.grouping.as_ref().map_or(1, |grouping| grouping.size);
            if query.k * group_size + ids.len() <= limits::MAX_K {
                (excluded, filter) = (ids.into_iter().collect(), rest);
            }
        }
        let mut bare = None;
        // No other collection can come to have bare points.
        if let Some(points) =
            target.points().filter(|_| target.graph == target.id && sparse.is_none())
            && (points.has_bare || points.named.is_some() || points.id_type == IdType::String)
        {
            let costs_nothing = points.has_bare && (filter.is_some() || query.is_exact);
            match costs_nothing || service.bare_scores.call_for_filter(target.id) {
                true => filter = Some(without_bare(filter, query)),
                false => bare = Some(BareWatch::new(target.space.schema(), &query.near)),
            }
        }
        let depends_on_fields = query.filter.is_some()
            && filter.iter().flat_map(Filter::tests).any(|test| !matches!(test, Test::HasId(_)));
        let needs_fence = target.needs_fence() || depends_on_fields && !target.is_settled();
        if (listed.is_some() || sparse.is_some()) && needs_fence {
            // Its caller now makes a lookup.
            return Err(Error::internal("only a walk brings a fence"));
        }
        Ok(Self {
            target: target.clone(),
            filter: filter.map(Arc::new),
            excluded,
            listed,
            earlier_hits,
            bare,
            sparse,
            depends_on_fields,
        })
    }

    /// Whether the client that searched `name` may have this outcome.
    pub fn is_proved_by(&self, name: &str, outcome: Result<&Answer, &Error>) -> bool {
        let may_be_misread = |answer| self.depends_on_fields && self.target.is_outdated_by(answer);
        self.target.is_proved_by(name, outcome) && !outcome.is_ok_and(may_be_misread)
    }

    /// Ends the search if a hit with this stored payload is bare.
    pub fn examine(&self, stored: &[u8]) -> Result<()> {
        self.bare.as_ref().map_or(Ok(()), |bare| bare.examine(stored))
    }

    pub fn has_met_bare(&self) -> bool {
        self.bare.as_ref().is_some_and(BareWatch::has_met)
    }

    pub fn leave_out_bare(&mut self, query: &Query) {
        let filter = self.filter.take().map(Arc::unwrap_or_clone);
        (self.filter, self.bare) = (Some(without_bare(filter, query).into()), None);
    }

    /// Whether its candidates come from the graph.
    pub fn walks(&self) -> bool {
        self.listed.is_none() && self.sparse.is_none()
    }

    /// Whether candidates are read whole after they have been found, so that they need carry nothing.
    /// Those among listed ids carry no more than one reply can, and a group may need more.
    pub fn reads_points(&self, query: &Query) -> bool {
        let has_named_groups = query.grouping.as_ref().is_some_and(|it| it.by.has_names());
        query.selection.has_vector
            || self.sparse.is_some()
            || self.listed.is_some() && has_named_groups
    }

    /// The vector that is searched by, of a point that has been read whole, if it has that.
    pub fn vector_of<'p>(&self, query: &Query, point: &'p StoredVector) -> Option<Cow<'p, [f32]>> {
        match vectors::section(&point.payload) {
            Some(section) => {
                Some(section.get(&query.using)?.floats().map_or((&point.vector).into(), Cow::from))
            }
            None => Some((&point.vector).into()),
        }
    }

    /// The engine's request for one round.
    pub fn request(
        &self,
        query: &Query,
        vector: &[f32],
        (filter, k): Round,
        time_left: Duration,
    ) -> EngineRequest {
        let k = limits::MAX_K.min(k + self.excluded.len());
        let mut request = EngineRequest {
            beam: query.beam,
            is_exact: query.is_exact,
            filter,
            ..EngineRequest::new(self.target.graph, vector.to_vec(), k, time_left)
        };
        let needs_records =
            query.needs_payloads() || self.target.id_type == IdType::String || self.bare.is_some();
        if needs_records && !self.reads_points(query) {
            request.carry_payloads(query.needs_payloads());
        }
        if needs_records || self.reads_points(query) {
            request.deadline = time_left.mul_f64(1.0 - READING_SHARE);
        }
        request
    }
}

fn without_bare(filter: Option<Filter>, query: &Query) -> Filter {
    filter.unwrap_or_default().and(Filter::has_vector(&query.using))
}
