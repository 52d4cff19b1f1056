//! The collection's layout as a partition's log has recorded it.
//!
//! Servers learn of a new generation at different times, yet every replica must apply an entry in
//! the same way. So everything about a generation that applying depends on comes through the log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_types::format::Since;
use trellis_types::{CellId, LayoutVersion, PartitionId, Phase};
use trellis_vector::Frame;

use super::{Handover, PartitionState, ProtocolState};
use crate::WriteLayout;

/// The layout of the last `Advance` that was applied. In the first generation the lists are empty,
/// and the server's own layout is used instead, since every later layout includes the first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AppliedLayout {
    pub version: LayoutVersion,
    owners: Arc<[PartitionId]>,
    partitions: Arc<[PartitionId]>,
    /// How many of the partitions are new in a generation that is not yet stable.
    pub new_partitions: usize,
}

/// Takes a partition to a later layout version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Advance {
    applied_layout: AppliedLayout,
    /// The partition's new cells, with their centroids.
    opened: Vec<(CellId, Vec<f32>)>,
    /// The collection's frame, which a server's own layout may be too old to have.
    #[serde(with = "Since::<4>")]
    frame: Frame,
}

impl Advance {
    pub fn to(layout: &WriteLayout, partition: PartitionId) -> Self {
        let WriteLayout { version, owners, partitions, router, former, .. } = layout;
        let new = (layout.first_new_cell().0..owners.len() as u32).map(CellId);
        let own = new
            .filter(|&cell| version.phase == Phase::Announced && layout.owner(cell) == partition);
        let new_partitions =
            former.as_ref().map_or(0, |former| partitions.len() - former.partitions);
        let owners = owners.as_slice().into();
        let partitions = partitions.as_slice().into();
        Self {
            applied_layout: AppliedLayout { version: *version, owners, partitions, new_partitions },
            opened: own.map(|cell| (cell, router.centroid(cell).to_vec())).collect(),
            frame: router.frame().clone(),
        }
    }
}

impl ProtocolState {
    pub fn layout_version(&self) -> LayoutVersion {
        self.applied_layout.version
    }
}

impl PartitionState {
    pub(super) fn advance(&mut self, Advance { applied_layout, opened, frame }: Advance) {
        if applied_layout.version <= self.layout_version() {
            return;
        }
        self.set_frame(frame);
        if applied_layout.version.phase == Phase::Announced {
            self.protocol.writes_in_generation = 0;
            self.protocol.handover = Handover::default();
        }
        if applied_layout.version.phase == Phase::Stable {
            self.index.arrivals.forget_reassignments();
        }
        let mut index = self.index.write();
        index.generation = applied_layout.version.generation;
        opened.into_iter().for_each(|(cell, centroid)| index.graph.open_cell(cell, centroid));
        self.protocol.applied_layout = applied_layout;
    }

    pub fn layout_version(&self) -> LayoutVersion {
        self.protocol.layout_version()
    }

    /// The partition that stores `cell`. This is the same on every replica, because no command
    /// refers to a cell until every partition has advanced to the cell's generation.
    pub fn owner(&self, cell: CellId) -> PartitionId {
        let agreed = self.protocol.applied_layout.owners.get(cell.0 as usize);
        agreed.copied().unwrap_or_else(|| self.layout.owner(cell))
    }

    /// The number of cells in the applied layout or in the server's, whichever has more.
    pub fn cell_count(&self) -> usize {
        self.protocol.applied_layout.owners.len().max(self.layout.owners.len())
    }

    /// Whether `other` may be given edges to the vertices that are alive here. If this replica has
    /// yet to learn of it, they may be condemned further on in the log, by a round that leaves it out.
    pub fn may_be_linked_from(&self, other: PartitionId) -> bool {
        self.partitions().contains(&other)
    }

    /// Every partition that may have an edge into this one.
    pub fn partitions(&self) -> &[PartitionId] {
        match &*self.protocol.applied_layout.partitions {
            [] => &self.layout.partitions[..self.layout.first_partitions],
            agreed => agreed,
        }
    }
}
