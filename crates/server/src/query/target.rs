//! Finds the collection that a search names, usually with no lookup.
//!
//! A search through an alias assumes that this server's cached copy of the alias is right. Its answer rests
//! on confirmed leases anyway, and brings the fence of one, which vouches for the copy just as it would in a
//! lookup. If it does not, the answer is dropped, the alias is looked up, and the search is made again.

use std::sync::Arc;
use std::time::Duration;

use trellis_api::{Error, ErrorCode, GivenFilter, Result, parse_filter, vectors};
use trellis_cluster::Metadata;
use trellis_filter::Filter;
use trellis_search::Answer;
use trellis_security::Key;
use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, Fields, IdType, PointSchema, Schema};
use trellis_vector::Space;

use crate::gateway::access::check_key;
use crate::handle::from_node;
use crate::service::Service;

/// The collection that a search is for.
#[derive(Clone)]
pub struct Target {
    pub id: CollectionId,
    /// The collection whose graph is walked, which is a sibling for any vector but the first. `space` is of that.
    pub graph: CollectionId,
    pub space: Arc<Space>,
    pub id_type: IdType,
    /// This server's copy, which has the collection's fields.
    pub metadata: Option<Arc<Metadata>>,
    source: Source,
}

/// What a target is known from.
#[derive(Clone)]
enum Source {
    /// This server's copy of the metadata. If the collection has been dropped since, its partitions refuse.
    CachedName,
    /// An alias in that copy.
    CachedAlias,
    /// A linearizable lookup, or a caller that makes its own.
    Lookup,
}

impl Target {
    pub fn parse(&self, filter: &dyn GivenFilter) -> Result<Option<Filter>> {
        let Some(metadata) = &self.metadata else {
            return Err(Error::unavailable("this server is starting; try another"));
        };
        let fields = self.points().map(|points| &points.fields);
        parse_filter(filter, self.id_type, fields.unwrap_or(&Fields::new()), metadata.format())
    }

    pub fn points(&self) -> Option<&PointSchema> {
        Some(&self.metadata.as_ref()?.collections.get(&self.id)?.point_schema)
    }

    pub fn has_doubting_siblings(&self) -> bool {
        self.metadata.as_ref().is_some_and(|metadata| metadata.has_doubting_siblings(self.id))
    }

    /// Whether a search may read whole points without waiting for their writes. Until format 10, that could run ahead of a sibling.
    pub fn peeks_at_head(&self) -> bool {
        self.metadata
            .as_ref()
            .is_some_and(|metadata| metadata.format() >= FormatVersion::WHOLE_WRITES)
    }

    /// The collection in which a search reads points without waiting for writes. That must not run ahead of a later walk.
    pub fn peeked(&self) -> CollectionId {
        if self.has_doubting_siblings() { self.id } else { self.graph }
    }

    /// Whether a further lookup could tell nothing new.
    pub fn is_settled(&self) -> bool {
        matches!(self.source, Source::Lookup)
    }

    /// Whether only an answer's fence can show that it is right.
    pub fn needs_fence(&self) -> bool {
        matches!(self.source, Source::CachedAlias)
    }

    /// Whether an answer shows that this server's copy may have missed a declaration of fields.
    pub fn is_outdated_by(&self, answer: &Answer) -> bool {
        let known = self.metadata.as_ref().filter(|_| !self.is_settled()).zip(answer.fence);
        known.is_some_and(|(metadata, fence)| metadata.version < fence.version)
    }

    /// Whether the client that searched `name` may have this outcome.
    pub fn is_proved_by(&self, name: &str, outcome: Result<&Answer, &Error>) -> bool {
        let Some(metadata) = self.metadata.as_ref().filter(|_| self.needs_fence()) else {
            return true;
        };
        match outcome {
            Ok(answer) => answer.fence.is_some_and(|fence| metadata.is_vouched_for(name, fence)),
            // Overload and lateness say nothing of a collection.
            Err(error) => matches!(error.code, ErrorCode::Overloaded | ErrorCode::DeadlineExceeded),
        }
    }
}

impl Service {
    /// What `name` stands for in this server's own copy of the metadata.
    pub(super) fn known_target(&self, name: &str, key: Option<&Key>) -> Option<Arc<Target>> {
        let metadata = self.handle.metadata().ok()?;
        let (id, collection) = metadata.known_as(name).filter(|(_, found)| found.is_visible())?;
        check_key(key, &collection.name).ok()?;
        let space = self.handle.view().collections.get(&id)?.layout.space.clone();
        let id_type = collection.point_schema.id_type;
        let source = match metadata.aliases.targets.contains_key(name) {
            true => Source::CachedAlias,
            false => Source::CachedName,
        };
        Some(Arc::new(Target { id, graph: id, space, id_type, metadata: Some(metadata), source }))
    }

    pub(super) async fn look_up_target(&self, name: &str, time: Duration) -> Result<Arc<Target>> {
        let (id, collection) = self.look_up_in_service(name, time).await?;
        Ok(self.target(id, collection.schema, collection.point_schema.id_type))
    }

    /// The same target, for a search by the dense vector `using`.
    pub(super) fn target_using(&self, target: &Arc<Target>, using: &str) -> Result<Arc<Target>> {
        let (points, metadata) = target
            .points()
            .zip(target.metadata.as_ref())
            .ok_or_else(|| from_node(trellis_node::Error::not_served()))?;
        if points.head_name() == Some(using) {
            return Ok(target.clone());
        }
        let sibling = metadata.siblings(target.id).find(|&(_, name)| name == using);
        let (graph, _) = sibling.ok_or_else(|| vectors::no_such_vector("dense", using))?;
        let space = self.space_of(graph, metadata.collections[&graph].schema);
        Ok(Arc::new(Target { graph, space, ..Target::clone(target) }))
    }

    fn space_of(&self, id: CollectionId, schema: Schema) -> Arc<Space> {
        let open = self.handle.view().collections.get(&id).map(|open| open.layout.space.clone());
        open.unwrap_or_else(|| Arc::new(Space::new(schema)))
    }

    /// The target for a collection that has been found already.
    pub fn target(&self, id: CollectionId, schema: Schema, id_type: IdType) -> Arc<Target> {
        let (space, metadata) = (self.space_of(id, schema), self.handle.metadata().ok());
        Arc::new(Target { id, graph: id, space, id_type, metadata, source: Source::Lookup })
    }
}
