//! Reading the edges of a batch of vertices. That waits for memory twice, first for their lists and
//! then for their slabs' dictionaries. So it takes three calls, between which a walk does other work.

use trellis_types::Address;

use super::Accessor;
use crate::slab::{SlabId, VertexKey};

impl Accessor<'_> {
    /// The targets of all edges of `sources`, in one call.
    pub fn expand(&mut self, sources: &[Address]) -> Vec<Address> {
        let mut edges = Vec::new();
        self.fetch_lists(sources);
        self.fetch_entries();
        self.read_edges(&mut edges, &mut Vec::new());
        edges.into_iter().map(VertexKey::address).collect()
    }

    pub fn fetch_lists(&mut self, sources: &[Address]) {
        self.buffers.sources.clear();
        for &source in sources {
            let index = SlabId::of(source).1;
            let slab = self.slab_of(source).filter(|slab| index < slab.slots());
            slab.inspect(|slab| slab.prefetch_edges(index));
            self.buffers.sources.push((slab, index));
        }
    }

    pub fn fetch_entries(&self) {
        for &(slab, index) in &self.buffers.sources {
            slab.inspect(|slab| slab.prefetch_entries(index));
        }
    }

    /// Sets `edges` to the targets of all edges of the sources, and `ends` to where each source's end
    /// in it. A source that is absent or elsewhere has none.
    pub fn read_edges(&self, edges: &mut Vec<VertexKey>, ends: &mut Vec<u32>) {
        edges.clear();
        ends.clear();
        for &(slab, index) in &self.buffers.sources {
            slab.inspect(|slab| slab.append_neighbours(index, edges));
            ends.push(edges.len() as u32);
        }
    }
}
