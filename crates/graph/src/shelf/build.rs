//! Makes a cell's shelves in bulk. Cells are independent, so an import builds many at once.

use std::cmp::Reverse;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trellis_types::{Address, CellId};
use trellis_vector::mean;

use super::edges::FOREIGN_ENTRIES;
use super::{Edge, SHELF_SLOTS, Shelf, ShelfId, State};

/// A vertex whose edges are already chosen.
#[derive(Clone, Copy, Debug)]
pub struct Vertex<'a> {
    pub point: &'a [f32],
    /// Nearest first.
    pub neighbours: &'a [Address],
    pub place: u32,
}

/// The shelves of a cell in which `vertices[i]` is wired and has slot `i`.
pub fn build_cell(cell: CellId, max_degree: usize, vertices: &[Vertex]) -> Vec<Arc<Shelf>> {
    let build = |(number, vertices)| build_shelf(ShelfId { cell, number }, max_degree, vertices);
    (0..).zip(vertices.chunks(SHELF_SLOTS)).map(build).map(Arc::new).collect()
}

fn build_shelf(id: ShelfId, max_degree: usize, vertices: &[Vertex]) -> Shelf {
    let anchor = mean(vertices[0].point.len(), vertices.iter().map(|vertex| vertex.point));
    let mut shelf = Shelf::new(id, anchor, max_degree);
    shelf.reserve(vertices.len());
    shelf.set_palette(&most_used_shelves(vertices));
    let entries: FxHashMap<ShelfId, usize> = shelf.palette.iter().copied().zip(0..).collect();
    for vertex in vertices {
        let (index, _) = shelf.insert(vertex.point, vertex.place);
        let edges: Vec<Edge> = (vertex.neighbours.iter().map(|&target| ShelfId::of(target)))
            .filter_map(|(shelf, index)| Some(Edge::new(*entries.get(&shelf)?, index)))
            .collect();
        shelf.set_edges(index, &edges);
        shelf.set_state(index, State::Wired);
    }
    // A clump's first vertices were encoded before it had an anchor.
    if shelf.has_clumps() {
        for (index, vertex) in vertices.iter().enumerate() {
            shelf.encode(index, vertex.point, shelf.nearest_anchor(vertex.point).0);
        }
    }
    shelf
}

/// The shelves that edges lead to. If a palette cannot hold them all, the rarest are left out.
fn most_used_shelves(vertices: &[Vertex]) -> Vec<ShelfId> {
    let mut uses = FxHashMap::<ShelfId, u32>::default();
    for &target in vertices.iter().flat_map(|vertex| vertex.neighbours) {
        *uses.entry(ShelfId::of(target).0).or_default() += 1;
    }
    let mut shelves: Vec<ShelfId> = uses.keys().copied().collect();
    shelves.sort_by_cached_key(|shelf| (Reverse(uses[shelf]), *shelf));
    shelves.truncate(FOREIGN_ENTRIES);
    shelves
}
