//! The one pass over a graph's slabs that a checkpoint needs, to tell which records are to be written.

use std::sync::Arc;

use trellis_graph::{Graph, Slab, SlabId};
use trellis_types::Address;

use super::SavedLayers;
use crate::Records;
use crate::records::{Merge, has_equal_points};

/// The slabs as they were at a capture. A slab that changes while it is here has to be copied, while
/// searches wait. So the pass is a checkpoint's first step, and lets go of each slab as it passes.
pub(super) struct Unlisted {
    slabs: Vec<Arc<Slab>>,
    live: usize,
}

pub(super) struct Listing {
    /// The address and place of each live vertex whose record is new, in address order.
    pub vertices: Vec<(Address, u32)>,
    /// Whether `vertices` has all the other live vertices too, because a merge is due.
    pub is_whole: bool,
    pub has_equal_points: bool,
    pub graph_bytes: u64,
}

impl Unlisted {
    pub fn of(graph: &Graph) -> Self {
        Self { slabs: graph.all_slabs().cloned().collect(), live: graph.counts().live() }
    }

    pub fn list(self, saved: &SavedLayers, records: &Records, patience: f64) -> Listing {
        let new = self.new_vertices(saved, records);
        let is_whole = Merge::is_due(records, new.len(), self.live, patience);
        let vertices = if is_whole { Vec::with_capacity(self.live) } else { new };
        let mut listing = Listing { vertices, is_whole, has_equal_points: false, graph_bytes: 0 };
        for slab in self.slabs {
            if is_whole {
                listing
                    .vertices
                    .extend((0..slab.slots()).filter_map(|index| if_live(&slab, index)));
            }
            listing.has_equal_points = listing.has_equal_points || has_equal_points(&slab);
            listing.graph_bytes += slab.memory_bytes() as u64;
        }
        listing
    }

    fn new_vertices(&self, saved: &SavedLayers, records: &Records) -> Vec<(Address, u32)> {
        let inserted = saved.journals.iter().flat_map(|journal| journal.inserted());
        let mut new = Vec::from_iter(inserted.chain(records.replaced()).copied());
        new.sort_unstable();
        new.dedup();
        let with_place = |(id, index): (SlabId, usize)| {
            let slab = &self.slabs[self.slabs.binary_search_by_key(&id, |slab| slab.id()).ok()?];
            (index < slab.slots()).then(|| if_live(slab, index))?
        };
        new.into_iter().map(SlabId::of).filter_map(with_place).collect()
    }
}

/// The address and place of a slot, if it has a live vertex.
pub(super) fn if_live(slab: &Slab, index: usize) -> Option<(Address, u32)> {
    slab.state(index).is_live().then(|| (slab.id().address(index), slab.place(index)))
}
