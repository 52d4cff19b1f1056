//! Finds the collection that a search names, usually with no lookup.
//!
//! A search through an alias assumes that this server's cached copy of the alias is right. Its answer rests
//! on confirmed leases anyway, and brings the fence of one, which vouches for the copy just as it would in a
//! lookup. If it does not, the answer is dropped, the alias is looked up, and the search is made again.

use std::sync::Arc;
use std::time::Duration;

use trellis_api::{Error, ErrorCode, Result};
use trellis_cluster::{CollectionMetadata, Metadata};
use trellis_search::Answer;
use trellis_types::{CollectionId, FieldType, Fields, IdType, Schema};
use trellis_vector::Space;

use crate::service::Service;

/// The collection that a search is for.
pub struct Target {
    pub id: CollectionId,
    pub space: Arc<Space>,
    pub id_type: IdType,
    /// The fields that change what a filter means.
    pub uuid_fields: Fields,
    source: Source,
}

/// What a target is known from.
enum Source {
    /// This server's copy of the metadata. If the collection has been dropped since, its partitions refuse.
    CachedName,
    /// An alias in this copy of the metadata.
    CachedAlias(Arc<Metadata>),
    /// A linearizable lookup, or a caller that makes its own.
    Lookup,
}

impl Target {
    /// Whether a further lookup could tell nothing new.
    pub fn is_settled(&self) -> bool {
        matches!(self.source, Source::Lookup)
    }

    /// Whether only an answer's fence can show that it is right.
    pub fn needs_fence(&self) -> bool {
        matches!(self.source, Source::CachedAlias(_))
    }

    /// Whether the client that searched `name` may have this outcome.
    pub fn is_proved_by(&self, name: &str, outcome: Result<&Answer, &Error>) -> bool {
        let Source::CachedAlias(metadata) = &self.source else { return true };
        match outcome {
            Ok(answer) => answer.fence.is_some_and(|fence| metadata.is_vouched_for(name, fence)),
            // Overload and lateness say nothing of a collection.
            Err(error) => matches!(error.code, ErrorCode::Overloaded | ErrorCode::DeadlineExceeded),
        }
    }
}

impl Service {
    /// What `name` stands for in this server's own copy of the metadata.
    pub(super) fn known_target(&self, name: &str) -> Option<Arc<Target>> {
        let metadata = self.handle.metadata().ok()?;
        let (id, collection) = metadata.known_as(name).filter(|(_, found)| found.is_visible())?;
        let uuid_fields = uuid_fields(collection);
        let space = self.handle.view().collections.get(&id)?.layout.space.clone();
        let id_type = collection.point_schema.id_type;
        let source = match metadata.aliases.targets.contains_key(name) {
            true => Source::CachedAlias(metadata),
            false => Source::CachedName,
        };
        Some(Arc::new(Target { id, space, id_type, uuid_fields, source }))
    }

    pub(super) async fn look_up_target(&self, name: &str, time: Duration) -> Result<Arc<Target>> {
        let (id, collection) = self.look_up_in_service(name, time).await?;
        Ok(self.target(id, collection.schema, collection.point_schema.id_type))
    }

    /// The target for a collection that has been found already.
    pub fn target(&self, id: CollectionId, schema: Schema, id_type: IdType) -> Arc<Target> {
        let open = self.handle.view().collections.get(&id).map(|open| open.layout.space.clone());
        let space = open.unwrap_or_else(|| Arc::new(Space::new(schema)));
        let metadata = self.handle.metadata().ok();
        let stored = metadata.as_ref().and_then(|metadata| metadata.collections.get(&id));
        let uuid_fields = stored.map(uuid_fields).unwrap_or_default();
        Arc::new(Target { id, space, id_type, uuid_fields, source: Source::Lookup })
    }
}

fn uuid_fields(collection: &CollectionMetadata) -> Fields {
    let fields = collection.point_schema.fields.iter();
    fields
        .filter(|field| *field.1 == FieldType::Uuid)
        .map(|(path, &kind)| (path.clone(), kind))
        .collect()
}
