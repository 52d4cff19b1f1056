//! Makes a cell's slabs in bulk. Cells are independent, so an import builds many at once.

use std::cmp::Reverse;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trellis_types::{Address, CellId};
use trellis_vector::mean;

use super::edges::FOREIGN_ENTRIES;
use super::{Edge, SLAB_SLOTS, Slab, SlabId, SlotState};

/// A vertex whose edges are already chosen.
#[derive(Clone, Copy, Debug)]
pub struct BuiltVertex<'a> {
    pub point: &'a [f32],
    /// Nearest first.
    pub neighbours: &'a [Address],
    pub place: u32,
}

/// The slabs of a cell in which `vertices[i]` is linked and has slot `i`.
pub fn build_cell(cell: CellId, max_degree: usize, vertices: &[BuiltVertex]) -> Vec<Arc<Slab>> {
    let build = |(number, vertices)| build_slab(SlabId { cell, number }, max_degree, vertices);
    (0..).zip(vertices.chunks(SLAB_SLOTS)).map(build).map(Arc::new).collect()
}

/// One slab of [`build_cell`].
pub fn build_slab(id: SlabId, max_degree: usize, vertices: &[BuiltVertex]) -> Slab {
    let anchor = mean(vertices[0].point.len(), vertices.iter().map(|vertex| vertex.point));
    let mut slab = Slab::new(id, anchor, max_degree);
    slab.reserve(vertices.len());
    slab.set_dictionary(&most_used_slabs(vertices));
    let entries: FxHashMap<SlabId, usize> = slab.dictionary.iter().copied().zip(0..).collect();
    for vertex in vertices {
        let (index, _) = slab.insert(vertex.point, vertex.place);
        let edges: Vec<Edge> = (vertex.neighbours.iter().map(|&target| SlabId::of(target)))
            .filter_map(|(slab, index)| Some(Edge::new(*entries.get(&slab)?, index)))
            .collect();
        slab.set_edges(index, &edges);
        slab.set_state(index, SlotState::Linked);
    }
    // A clump's first vertices were encoded before it had an anchor.
    if slab.has_clumps() {
        for (index, vertex) in vertices.iter().enumerate() {
            slab.encode(index, vertex.point, slab.nearest_anchor(vertex.point).0);
        }
    }
    slab
}

/// The slabs that edges lead to. If a dictionary cannot hold them all, the rarest are left out.
fn most_used_slabs(vertices: &[BuiltVertex]) -> Vec<SlabId> {
    let mut uses = FxHashMap::<SlabId, u32>::default();
    for &target in vertices.iter().flat_map(|vertex| vertex.neighbours) {
        *uses.entry(SlabId::of(target).0).or_default() += 1;
    }
    let mut slabs: Vec<SlabId> = uses.keys().copied().collect();
    slabs.sort_by_cached_key(|slab| (Reverse(uses[slab]), *slab));
    slabs.truncate(FOREIGN_ENTRIES);
    slabs
}
