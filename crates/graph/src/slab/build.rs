//! Makes a cell's slabs in bulk. Cells are independent, so an import builds many at once.

use std::cmp::Reverse;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trellis_types::{Address, CellId};
use trellis_vector::{coarse_mean, mean, squared_distance};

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
    let build = |(number, vertices): (u32, &[BuiltVertex])| {
        let rest = Vec::from_iter(vertices.iter().map(|vertex| (vertex.neighbours, vertex.place)));
        let points = || vertices.iter().map(|vertex| vertex.point);
        build_slab(SlabId { cell, number }, vertices[0].point.len(), max_degree, &rest, points)
    };
    (0..).zip(vertices.chunks(SLAB_SLOTS)).map(build).map(Arc::new).collect()
}

/// One slab of [`build_cell`], from each vertex's neighbours and place. The points are eight times
/// the size of the slab, so they need not all be in memory: `points` is called for each pass over them.
/// Give the vertices their radii afterwards, with [`Slab::set_radius`].
pub fn build_slab<I: Iterator<Item: AsRef<[f32]>>>(
    id: SlabId,
    dim: usize,
    max_degree: usize,
    vertices: &[(&[Address], u32)],
    points: impl Fn() -> I,
) -> Slab {
    // An exact mean would give a deleted point away, so after the first delete the slab would be coded again.
    let mean = mean(dim, points());
    let offsets = points().map(|point| squared_distance(point.as_ref(), &mean)).collect();
    let mut slab = Slab::new(id, coarse_mean(&mean, offsets).unwrap_or(mean), max_degree);
    slab.has_radii = true;
    slab.set_dictionary(&most_used_slabs(vertices));
    slab.reserve(vertices.len());
    let entries: FxHashMap<SlabId, usize> = slab.dictionary().zip(0..).collect();
    for (point, &(neighbours, place)) in points().zip(vertices) {
        let (index, _) = slab.insert(point.as_ref(), place);
        let edges: Vec<Edge> = (neighbours.iter().map(|&target| SlabId::of(target)))
            .filter_map(|(slab, index)| Some(Edge::new(*entries.get(&slab)?, index)))
            .collect();
        slab.set_edges(index, &edges);
        slab.set_state(index, SlotState::Linked);
    }
    // A clump's first vertices were encoded before it had an anchor.
    if slab.has_clumps() {
        for (index, point) in points().take(slab.slots()).enumerate() {
            slab.encode(index, point.as_ref(), slab.nearest_anchor(point.as_ref()).0);
        }
    }
    slab
}

/// The slabs that edges lead to. The most used come first, and so share a few cache lines.
fn most_used_slabs(vertices: &[(&[Address], u32)]) -> Vec<SlabId> {
    let mut uses = FxHashMap::<SlabId, u32>::default();
    for &target in vertices.iter().flat_map(|&(neighbours, _)| neighbours) {
        *uses.entry(SlabId::of(target).0).or_default() += 1;
    }
    let mut slabs: Vec<SlabId> = uses.keys().copied().collect();
    slabs.sort_by_cached_key(|slab| (Reverse(uses[slab]), *slab));
    slabs
}
