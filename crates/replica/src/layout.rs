//! Which partition keeps a vector, and which keeps an id's directory entry.

use std::sync::Arc;

use trellis_graph::Router;
use trellis_store::directory_share;
use trellis_types::{CellId, CollectionId, PartitionId};
use trellis_vector::Space;

/// How a collection is divided. It is the same on every server.
pub struct Layout {
    pub collection: CollectionId,
    pub space: Space,
    pub router: Arc<Router>,
    /// The partition of each cell.
    pub owners: Vec<PartitionId>,
    /// Every partition, in the order in which they share out the hashes of ids.
    pub partitions: Vec<PartitionId>,
}

impl Layout {
    /// The cell that a vector, given in its stored form, belongs in.
    pub fn home(&self, stored: &[u8]) -> CellId {
        self.router.home(&self.space.point_of_stored(stored))
    }

    /// The partition that stores `cell`.
    pub fn owner(&self, cell: CellId) -> PartitionId {
        self.owners[cell.0 as usize]
    }

    /// The partition whose directory lists `id`, and which orders its writes.
    pub fn registrar(&self, id: u64) -> PartitionId {
        self.partitions[directory_share(id, self.partitions.len())]
    }
}
