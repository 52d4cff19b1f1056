//! A collection with several dense [vectors](trellis_types::vectors) is a *family*: the head, and a sibling
//! collection for each further vector. Clients can name only the head. A family is created, altered, fenced and dropped as one.

use std::sync::Arc;

use trellis_types::format::FormatVersion;
use trellis_types::{CollectionId, PartitionId, PointSchema, ServerId};

use crate::command::Result;
use crate::{CollectionMetadata, Metadata, PartitionOrigin, Settings};

/// Comes between the head's name and the vector's in a sibling's. No other name has it.
const SEPARATOR: char = '/';

/// The name of the head of the collection that has this name, which may be a sibling's.
pub fn head_name(name: &str) -> &str {
    name.split_once(SEPARATOR).map_or(name, |(head, _)| head)
}

impl CollectionMetadata {
    /// A sibling's head, and the name of its vector.
    pub fn sibling_of(&self) -> Option<(CollectionId, &str)> {
        self.head.zip(self.name.split_once(SEPARATOR).map(|(_, vector)| vector))
    }
}

impl Metadata {
    /// A head's siblings, with their vectors' names. Their ids follow its own.
    pub fn siblings(&self, head: CollectionId) -> impl Iterator<Item = (CollectionId, &str)> {
        let later = self.collections.range(head..).filter(move |&(&id, _)| id != head);
        later.map_while(move |(&id, collection)| {
            collection.sibling_of().filter(|&(of, _)| of == head).map(|(_, vector)| (id, vector))
        })
    }

    /// Whether a collection has siblings, and they [doubt](trellis_types::vectors::is_doubted) their copies before each
    /// write. A search may then show whatever the head has.
    pub fn has_doubting_siblings(&self, head: CollectionId) -> bool {
        self.format() >= FormatVersion::WHOLE_WRITES && self.siblings(head).next().is_some()
    }

    /// A head and its siblings.
    pub fn family(&self, head: CollectionId) -> Vec<CollectionId> {
        [head].into_iter().chain(self.siblings(head).map(|(id, _)| id)).collect()
    }

    pub fn partitions_of_family(&self, head: CollectionId) -> impl Iterator<Item = PartitionId> {
        self.family(head).into_iter().flat_map(|id| self.partitions_of(id))
    }

    /// The collection that clients know this one by.
    pub fn head_of(&self, id: CollectionId) -> CollectionId {
        self.collections.get(&id).and_then(|collection| collection.head).unwrap_or(id)
    }

    /// Gives a new head its siblings, each with one partition like its own.
    pub(crate) fn create_siblings(
        &mut self,
        head: CollectionId,
        placement: &[ServerId],
        origin: &PartitionOrigin,
    ) -> Result<()> {
        let CollectionMetadata { name, target_recall, point_schema, .. } =
            self.collections[&head].clone();
        for (vector, &schema) in point_schema.named.iter().flat_map(|named| &named.dense).skip(1) {
            let name = format!("{name}{SEPARATOR}{vector}");
            let point_schema = PointSchema {
                has_bare: false,
                named: Some(Arc::default()),
                ..point_schema.clone()
            };
            let settings = Settings { name, schema, target_recall, point_schema };
            let id = self.create_alone(settings, placement.to_vec(), origin.clone())?;
            self.collection_mut(id)?.head = Some(head);
        }
        Ok(())
    }

    pub(crate) fn begin_drop(&mut self, head: CollectionId) -> Result<()> {
        self.visible_collection_mut(head)?;
        self.family(head)
            .into_iter()
            .try_for_each(|id| self.collection_mut(id).map(|it| it.is_dropping = true))
    }

    /// Removes a family that is being dropped, once all of its partitions have been closed.
    pub(crate) fn remove_if_closed(&mut self, head: CollectionId) {
        if self.partitions_of_family(head).next().is_none() {
            self.family(head).iter().for_each(|id| _ = self.collections.remove(id));
        }
    }
}
