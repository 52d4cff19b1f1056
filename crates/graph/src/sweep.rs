//! Removing the edges that point at condemned tombstones, so that their slots can be used again.
//!
//! Finding them reads every edge of a cell and removing them touches few, so the two are separate
//! steps: searches need only be locked out of the second.

use trellis_types::{Address, CellId};

use crate::graph::Graph;
use crate::shelf::ShelfId;

/// An edge, named by both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub from: Address,
    pub to: Address,
}

impl Graph {
    /// The edges from `cell` to any address that is `condemned`, in order of their source.
    pub fn links_to(&self, cell: CellId, condemned: impl Fn(Address) -> bool) -> Vec<Link> {
        let mut links = Vec::new();
        for shelf in self.shelves(cell) {
            for index in 0..shelf.slots() {
                let from = shelf.id().address(index);
                let targets = shelf.neighbours(index).filter(|&to| condemned(to));
                links.extend(targets.map(|to| Link { from, to }));
            }
        }
        links
    }

    /// Removes what [`Graph::links_to`] found. Returns the live vertices that are left with so few
    /// edges that they should be wired again.
    pub fn unlink(&mut self, links: &[Link]) -> Vec<Address> {
        let shelf_of = |link: &Link| ShelfId::of(link.from).0;
        let mut frayed = Vec::new();
        for on_shelf in links.chunk_by(|a, b| shelf_of(a) == shelf_of(b)) {
            for lost in on_shelf.chunk_by(|a, b| a.from == b.from) {
                let from = lost[0].from;
                let is_kept = |&target: &Address| lost.iter().all(|link| link.to != target);
                let kept: Vec<Address> = self.neighbours(from).filter(is_kept).collect();
                self.set_neighbours(from, &kept);
                if kept.len() < self.max_degree() / 2 && self.state(from).is_live() {
                    frayed.push(from);
                }
            }
            self.shelf_mut(shelf_of(&on_shelf[0])).compact_palette();
        }
        frayed
    }
}
