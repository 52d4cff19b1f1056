//! The search graph as it lies in memory, and the router that says which cell a point belongs to.
//!
//! A [`Graph`] is one partition's cells, a cell is a list of shelves, and a [`Shelf`] holds the
//! codes and edges of up to 4,096 vertices. Nothing here reads a full vector or knows anything
//! about a vertex of another partition but its address.
//!
//! Every change is a pure function of the graph and its arguments, so replicas that apply the same
//! changes in the same order stay identical.

mod anchor;
mod graph;
mod journal;
mod link;
mod longest;
mod mentions;
mod reach;
mod router;
mod shelf;
mod sweep;
mod wiring;

pub use graph::Graph;
pub use journal::Journal;
pub use link::Splice;
pub use longest::{LongVectors, Longest};
pub use reach::{Adoption, StraySearch};
pub use router::Router;
pub use shelf::{
    BadShelf, Changes, Counts, Edge, SHELF_SLOTS, Shelf, ShelfId, State, Vertex, build_cell,
};
pub use sweep::Link;
pub use wiring::{Neighbour, WIRING_CANDIDATES, prune};

/// The most edges that a vertex of a new collection has. With their number they fill one cache line.
pub const DEFAULT_MAX_DEGREE: usize = 21;
