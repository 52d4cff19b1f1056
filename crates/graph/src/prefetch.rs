//! Fetches what changes are about to touch, so that their cache misses overlap.

use trellis_types::{Address, CellId};
use trellis_vector::{prefetch, prefetch_addresses};

use crate::graph::Graph;
use crate::slab::{Slab, SlabId};

/// Remembers most of the slabs that have been met. Nearby vertices share them.
pub(crate) struct FetchedSlabs([u32; 256]);

impl Default for FetchedSlabs {
    fn default() -> Self {
        Self([0; _])
    }
}

impl FetchedSlabs {
    /// It goes by where the slab is, and reads none of it.
    #[inline]
    pub fn is_new(&mut self, slab: &Slab) -> bool {
        let place = (std::ptr::from_ref(slab).addr() / size_of::<Slab>()) as u32;
        std::mem::replace(&mut self.0[place as usize % 256], place) != place
    }
}

impl Graph {
    /// For changes to the states, radii or edges of the `changed` vertices, and for reading the states of
    /// those that are `seen`. Each loop needs what the one before has fetched.
    pub fn prefetch_to_change(&self, changed: &[Address], seen: &[Address]) {
        let slots_of = |vertices: &[Address]| {
            let slots = vertices.iter().map(|&vertex| SlabId::of(vertex));
            Vec::from_iter(slots.filter_map(|(id, index)| Some((self.slab(id)?, index))))
        };
        let (mut changed, mut seen) = (slots_of(changed), slots_of(seen));
        let mut fetched = FetchedSlabs::default();
        let slabs = changed.iter().map(|&(slab, _)| slab).filter(|slab| fetched.is_new(slab));
        let slabs = Vec::from_iter(slabs);
        for &slab in &slabs {
            // A change also counts the slab's owners, which its `Arc` keeps in the line before it.
            let start = std::ptr::from_ref(slab).addr();
            prefetch_addresses(start - 1..start + size_of_val(slab));
        }
        seen.iter().for_each(|(slab, _)| slab.prefetch_header());
        let journal = |id| self.journal.as_ref()?.changes(id).last();
        slabs.iter().filter_map(|slab| journal(slab.id())).for_each(prefetch);
        slabs.iter().for_each(|slab| slab.prefetch_dictionary());
        for slots in [&mut changed, &mut seen] {
            slots.retain(|&(slab, index)| index < slab.slots());
            slots.iter().for_each(|&(slab, index)| slab.prefetch_row(index));
        }
        for &(slab, index) in &changed {
            slab.prefetch_edges(index);
            slab.prefetch_details(index);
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
