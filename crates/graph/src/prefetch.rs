//! Fetches what changes are about to touch, so that their cache misses overlap.

use trellis_types::{Address, CellId};
use trellis_vector::{prefetch, prefetch_addresses};

use crate::graph::Graph;
use crate::slab::SlabId;

impl Graph {
    /// For changes to the states, radii or edges of those vertices that are in this partition. Each
    /// loop needs what the one before has fetched.
    pub fn prefetch_to_change(&self, vertices: impl IntoIterator<Item = Address>) {
        let slots = vertices.into_iter().map(SlabId::of);
        let mut slots =
            Vec::from_iter(slots.filter_map(|(id, index)| Some((self.slab(id)?, index))));
        for &(slab, _) in &slots {
            // A change also counts the slab's owners, which its `Arc` keeps in the line before it.
            let start = std::ptr::from_ref(slab).addr();
            prefetch_addresses(start - 1..start + size_of_val(slab));
        }
        let journal = |id| self.journal.as_ref()?.changes(id).last();
        slots.iter().filter_map(|(slab, _)| journal(slab.id())).for_each(prefetch);
        slots.retain(|&(slab, index)| index < slab.slots());
        for &(slab, index) in &slots {
            slab.prefetch_row(index);
            slab.prefetch_edges(index);
            slab.prefetch_details(index);
            slab.prefetch_dictionary();
        }
    }

    /// Fetches only what is the vertices' own. A thread that has waited since
    /// [`Self::prefetch_to_change`] may be on another core.
    pub fn prefetch_again(&self, vertices: impl Iterator<Item = Address>) {
        for (id, index) in vertices.map(SlabId::of) {
            if let Some(slab) = self.slab(id).filter(|slab| index < slab.slots()) {
                slab.prefetch_row(index);
                slab.prefetch_edges(index);
                slab.prefetch_details(index);
            }
        }
    }

    pub fn prefetch_for_insert(&self, cell: CellId) {
        let slabs = self.slabs(cell);
        if let Some(slab) = slabs.iter().find(|slab| slab.has_free_slot()).or(slabs.last()) {
            slab.prefetch_for_insert();
        }
    }
}
