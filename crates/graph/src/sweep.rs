//! Removing the edges that point at condemned tombstones, so that their slots can be used again.
//!
//! Finding those edges reads every edge of a slab, while removing them touches few. So the two are
//! separate steps, and only the second needs to change the slab.

use trellis_types::Address;

use crate::graph::Graph;
use crate::slab::{SLAB_SLOTS, Slab, SlabId};

/// A vertex left with less than this share of the maximum degree is linked again.
const UNDER_LINKED_BELOW_PERCENT: usize = 70;

/// An edge, named by both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EdgeRef {
    pub from: Address,
    pub to: Address,
}

impl Slab {
    /// The edges from this slab to condemned slots, in order of their source. `condemned` returns
    /// the condemned addresses on a given slab.
    pub fn edges_to<'a>(&self, condemned: impl Fn(SlabId) -> &'a [Address]) -> Vec<EdgeRef> {
        // A bit for every value that an edge of this slab can have.
        let mut bits = vec![[0u64; SLAB_SLOTS / 64]; self.dictionary().len()];
        for (bits, &target) in bits.iter_mut().zip(self.dictionary()) {
            for index in condemned(target).iter().map(|&slot| SlabId::of(slot).1) {
                bits[index / 64] |= 1 << (index % 64);
            }
        }
        let mut edge_refs = Vec::new();
        for source in 0..self.slots() {
            for (entry, index) in self.each_edge(source).map(|e| (e.entry(), e.index())) {
                if bits[entry][index / 64] >> (index % 64) & 1 == 1 {
                    let to = self.dictionary()[entry].address(index);
                    edge_refs.push(EdgeRef { from: self.id().address(source), to });
                }
            }
        }
        edge_refs
    }
}

impl Graph {
    /// Removes what [`Slab::edges_to`] found. Returns the live vertices that are left with so few
    /// edges that they should be linked again.
    pub fn remove_edges(&mut self, edge_refs: &[EdgeRef]) -> Vec<Address> {
        let slab_of = |edge: &EdgeRef| SlabId::of(edge.from).0;
        let mut under_linked = Vec::new();
        for on_slab in edge_refs.chunk_by(|a, b| slab_of(a) == slab_of(b)) {
            for lost in on_slab.chunk_by(|a, b| a.from == b.from) {
                let from = lost[0].from;
                let is_kept = |&target: &Address| lost.iter().all(|edge| edge.to != target);
                let kept: Vec<Address> = self.neighbours(from).filter(is_kept).collect();
                self.set_neighbours(from, &kept);
                if 100 * kept.len() < UNDER_LINKED_BELOW_PERCENT * self.max_degree()
                    && self.state(from).is_live()
                {
                    under_linked.push(from);
                }
            }
            let swept = slab_of(&on_slab[0]);
            if self.slab(swept).is_some_and(Slab::is_dictionary_wasteful) {
                self.compact_dictionary(swept);
            }
        }
        under_linked
    }
}
