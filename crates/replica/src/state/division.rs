//! What a partition has agreed to about its collection's cells.
//!
//! Servers hear of a new generation at different times, and a replica must apply the same entry in
//! the same way on each. So all that applying needs to know of a generation comes through the log.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_types::{CellId, PartitionId, Phase, Stage};

use super::{Handover, State};
use crate::Layout;

/// The lists are empty in the first generation, which every layout knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Division {
    pub stage: Stage,
    owners: Arc<[PartitionId]>,
    partitions: Arc<[PartitionId]>,
    /// How many of the partitions are new in a generation that has yet to settle.
    pub new_partitions: usize,
}

/// Takes a partition to a later stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Advance {
    division: Division,
    /// The partition's new cells, with their centroids.
    opened: Vec<(CellId, Vec<f32>)>,
}

impl Advance {
    pub fn to(layout: &Layout, partition: PartitionId) -> Self {
        let Layout { stage, owners, partitions, router, former, .. } = layout;
        let new = (layout.first_new_cell().0..owners.len() as u32).map(CellId);
        let own =
            new.filter(|&cell| stage.phase == Phase::Announced && layout.owner(cell) == partition);
        let new_partitions =
            former.as_ref().map_or(0, |former| partitions.len() - former.partitions);
        let owners = owners.as_slice().into();
        let partitions = partitions.as_slice().into();
        Self {
            division: Division { stage: *stage, owners, partitions, new_partitions },
            opened: own.map(|cell| (cell, router.centroid(cell).to_vec())).collect(),
        }
    }
}

impl State {
    pub(super) fn advance(&mut self, Advance { division, opened }: Advance) {
        if division.stage <= self.stage() {
            return;
        }
        if division.stage.phase == Phase::Announced {
            self.ledger.writes_in_generation = 0;
            self.ledger.handover = Handover::default();
        }
        let mut index = self.index.write();
        index.generation = division.stage.generation;
        opened.into_iter().for_each(|(cell, centroid)| index.graph.open_cell(cell, centroid));
        self.ledger.division = division;
    }

    pub fn stage(&self) -> Stage {
        self.ledger.division.stage
    }

    /// Nothing names a cell until every partition has advanced to its generation.
    pub fn owner(&self, cell: CellId) -> PartitionId {
        let agreed = self.ledger.division.owners.get(cell.0 as usize);
        agreed.copied().unwrap_or_else(|| self.layout.owner(cell))
    }

    /// No cell that this partition has heard of is numbered this high.
    pub(super) fn cell_count(&self) -> usize {
        self.ledger.division.owners.len().max(self.layout.owners.len())
    }

    /// Every partition that may have an edge into this one.
    pub fn partitions(&self) -> &[PartitionId] {
        match &*self.ledger.division.partitions {
            [] => &self.layout.partitions[..self.layout.first_partitions],
            agreed => agreed,
        }
    }
}
