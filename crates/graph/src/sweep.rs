//! Removing the edges that point at condemned tombstones, so that their slots can be used again.
//!
//! Finding them reads every edge of a shelf and removing them touches few, so the two are separate
//! steps: only the second needs to change the shelf.

use trellis_types::Address;

use crate::graph::Graph;
use crate::shelf::{SHELF_SLOTS, Shelf, ShelfId};

/// A vertex left with less than this share of the maximum degree is wired again.
const FRAYED_BELOW_PERCENT: usize = 70;

/// An edge, named by both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Link {
    pub from: Address,
    pub to: Address,
}

impl Shelf {
    /// The edges to condemned slots, in order of their source. `condemned` lists those on a shelf.
    pub fn links_to<'a>(&self, condemned: impl Fn(ShelfId) -> &'a [Address]) -> Vec<Link> {
        // A bit for every value that an edge of this shelf can have.
        let mut bits = vec![[0u64; SHELF_SLOTS / 64]; self.palette().len()];
        for (bits, &target) in bits.iter_mut().zip(self.palette()) {
            for index in condemned(target).iter().map(|&slot| ShelfId::of(slot).1) {
                bits[index / 64] |= 1 << (index % 64);
            }
        }
        let mut links = Vec::new();
        for source in 0..self.slots() {
            for (entry, index) in self.edges(source).iter().map(|e| (e.entry(), e.index())) {
                if bits[entry][index / 64] >> (index % 64) & 1 == 1 {
                    let to = self.palette()[entry].address(index);
                    links.push(Link { from: self.id().address(source), to });
                }
            }
        }
        links
    }
}

impl Graph {
    /// Removes what [`Shelf::links_to`] found. Returns the live vertices that are left with so few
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
                if 100 * kept.len() < FRAYED_BELOW_PERCENT * self.max_degree()
                    && self.state(from).is_live()
                {
                    frayed.push(from);
                }
            }
            let swept = shelf_of(&on_shelf[0]);
            if self.shelf(swept).is_some_and(Shelf::is_palette_wasteful) {
                self.compact_palette(swept);
            }
        }
        frayed
    }
}
