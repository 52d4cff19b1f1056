//! The commands that take a collection from one generation (its router and its map of cells to
//! partitions) to the next.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_store::BlobId;
use trellis_types::{CollectionId, LayoutVersion, ServerId};

use crate::command::Result;
use crate::planner::spread_leaders;
use crate::{Metadata, PartitionOrigin, Rejection, StoredFormerLayout, StoredLayout};

/// What a new generation adds to a layout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Generation {
    pub router: BlobId,
    /// Empty from format 7 on. It was the partition of each new cell, as an index into the existing
    /// partitions followed by the new ones.
    pub owners: Vec<u32>,
    /// The placement and origin of each new partition. They all begin empty.
    pub partitions: Vec<(Vec<ServerId>, PartitionOrigin)>,
}

impl Metadata {
    pub(crate) fn prepare(
        &mut self,
        collection: CollectionId,
        from: LayoutVersion,
        Generation { router, owners, partitions }: Generation,
    ) -> Result<()> {
        let mut layout = self.layout_at(collection, from)?;
        if !from.is_stable() {
            return Err(Rejection::OutOfOrder);
        }
        if owners.iter().any(|&at| at as usize >= layout.partitions.len() + partitions.len()) {
            return Err(Rejection::BadPlacement);
        }
        partitions.iter().try_for_each(|(placement, _)| self.check_placement(placement))?;

        layout.former =
            Some(StoredFormerLayout { router: layout.router, partitions: layout.partitions.len() });
        layout.router = Some(router);
        layout.version = from.next();
        for (placement, origin) in partitions {
            let origin = Some(Arc::new(origin));
            layout.partitions.push(self.add_partition(collection, placement, origin));
        }
        spread_leaders(&mut self.partitions);
        layout.owners.extend(owners.iter().map(|&at| layout.partitions[at as usize]));
        self.collection_mut(collection)?.layout = Some(Arc::new(layout));
        Ok(())
    }

    pub(crate) fn advance(&mut self, id: CollectionId, from: LayoutVersion) -> Result<()> {
        let mut layout = self.layout_at(id, from)?;
        if from.is_stable() {
            return Err(Rejection::OutOfOrder);
        }
        layout.version = from.next();
        layout.former.take_if(|_| from.next().is_stable());
        self.collection_mut(id)?.layout = Some(Arc::new(layout));
        Ok(())
    }

    fn layout_at(&mut self, id: CollectionId, version: LayoutVersion) -> Result<StoredLayout> {
        let layout = self.visible_collection_mut(id)?.layout.as_deref();
        layout.filter(|layout| layout.version == version).cloned().ok_or(Rejection::OutOfOrder)
    }
}
