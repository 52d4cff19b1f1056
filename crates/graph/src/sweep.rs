//! Removing the edges that point at condemned tombstones, so that their slots can be used again.
//!
//! Finding those edges reads every edge of a slab, while removing them touches few. So the two are
//! separate steps, and only the second needs to change the slab.

use trellis_types::{Address, CellId};
use trellis_vector::prefetch;

use crate::graph::Graph;
use crate::slab::{Edge, Slab, SlabId};

/// A vertex left with less than this share of the maximum degree is linked again.
const UNDER_LINKED_BELOW_PERCENT: usize = 70;
const NEAR_NUMBERS: u32 = 256;

/// An edge, named by both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EdgeRef {
    pub from: Address,
    pub to: Address,
}

impl Slab {
    /// The edges from this slab to condemned slots, in order of their source. `condemned` returns
    /// the condemned addresses on a given slab, ascending.
    pub fn edges_to<'a>(&self, condemned: impl Fn(SlabId) -> &'a [Address]) -> Vec<EdgeRef> {
        // A bit for every slot would not fit in the cache. So each entry of the dictionary gets one line,
        // with a bit for each remainder, and the few edges that pass it are looked up.
        const BITS: usize = 512;
        let slots = Vec::from_iter(self.dictionary().map(condemned));
        slots.iter().for_each(|&slots| prefetch(slots));
        let mut filters = vec![[0u8; BITS / 8]; slots.len()];
        for (filter, &slots) in filters.iter_mut().zip(&slots) {
            for bit in slots.iter().map(|slot| slot.slot as usize % BITS) {
                filter[bit / 8] |= 1 << (bit % 8);
            }
        }
        let mut edge_refs = Vec::new();
        for source in 0..self.slots() {
            let passes = |edge: Edge| {
                let bit = edge.index() % BITS;
                filters[edge.entry()][bit / 8] >> (bit % 8) & 1 == 1
            };
            for (_, edge) in self.stored_edges(source).matching(passes) {
                let to = self.target(edge);
                if slots[edge.entry()].binary_search_by_key(&to.slot, |slot| slot.slot).is_ok() {
                    edge_refs.push(EdgeRef { from: self.id().address(source), to });
                }
            }
        }
        edge_refs
    }
}

impl Graph {
    /// The first slab whose id is not below `from`.
    pub fn first_slab_from(&self, from: SlabId) -> Option<&Slab> {
        self.slab(from).or_else(|| {
            let first_of = |cell| self.slab(SlabId { cell, number: 0 });
            let later = || self.cells().into_iter().filter(|&cell| cell > from.cell);
            // Listing the cells sorts them, and the next is seldom far away.
            let mut near = (1..=NEAR_NUMBERS).map_while(|step| from.cell.0.checked_add(step));
            near.find_map(|cell| first_of(CellId(cell))).or_else(|| later().find_map(first_of))
        })
    }

    /// Removes what [`Slab::edges_to`] found. Returns the live vertices that are left with so few
    /// edges that they should be linked again.
    pub fn remove_edges(&mut self, edge_refs: &[EdgeRef]) -> Vec<Address> {
        let slab_of = |edge: &EdgeRef| SlabId::of(edge.from).0;
        let mut under_linked = Vec::new();
        for on_slab in edge_refs.chunk_by(|a, b| slab_of(a) == slab_of(b)) {
            for lost in on_slab.chunk_by(|a, b| a.from == b.from) {
                let from = lost[0].from;
                let kept = self.remove_edges_of(from, lost.iter().map(|edge| edge.to));
                if 100 * kept < UNDER_LINKED_BELOW_PERCENT * self.max_degree()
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
