//! The search graph as it lies in memory, and the router that says which cell a point belongs to.
//!
//! A [`Graph`] is one partition's cells, a cell is a list of slabs, and a [`Slab`] holds the codes
//! and edges of up to 4,096 vertices. This crate never reads a full vector, and of a vertex in
//! another partition it has only the address.
//!
//! Every change is a pure function of the graph and its arguments, so replicas that apply the same
//! changes in the same order stay identical.

mod access;
mod anchor;
mod back_edge;
mod cell_refs;
mod cells;
mod edge_choice;
mod far_groups;
mod graph;
mod journal;
mod linking;
mod longest;
mod prefetch;
mod radius;
mod reach;
mod ring;
mod router;
mod slab;
mod sweep;

pub use access::{AccessScratch, Accessor, Graphs, Hit, Scored};
pub use back_edge::{Points, Splice};
pub use edge_choice::{EdgeChoice, LinkCandidate, Linked};
pub use far_groups::{FarGroups, GroupSurvey};
pub use graph::Graph;
pub use journal::Journal;
pub use linking::{Chosen, LINKING_CANDIDATES, Neighbour, nearest_first, prune};
pub use longest::{LongVectors, Longest};
pub use radius::Radius;
pub use reach::{Adoption, OrphanSearch};
pub use router::{CellOrder, NEAR_CELLS, NearCells, Route, Router, RouterDifference};
pub use slab::{
    AnchoredCode, BadSlab, BuiltVertex, Edge, NextAnchor, SLAB_SLOTS, Slab, SlabChanges, SlabId,
    SlotCounts, SlotState, VertexKey, build_cell, build_slab,
};
pub use sweep::EdgeRef;

/// The maximum degree in a new collection. That many edges and their one-byte count fill one cache
/// line.
pub const DEFAULT_MAX_DEGREE: usize = 21;
pub use trellis_vector::Frame;
