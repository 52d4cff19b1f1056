//! Removing the edges that point at condemned tombstones, so that their slots can be used again.
//!
//! Finding them reads every edge of a shelf and removing them touches few, so the two are separate
//! steps: searches need only be locked out of the second.

use trellis_types::Address;

use crate::graph::Graph;
use crate::shelf::{SHELF_SLOTS, Shelf, ShelfId};
use crate::surroundings::Surroundings;
use crate::knob;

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

/// A vertex's edges once those to condemned slots are gone.
#[derive(Clone, Debug)]
pub struct Repair {
    vertex: Address,
    targets: Vec<Address>,
}

impl Graph {
    /// Works out how to do without the edges that [`Shelf::links_to`] found.
    ///
    /// A lost edge is replaced by one to a neighbour of its target, since the way there is what
    /// has gone. Only a live vertex of this partition will do: any other may be condemned already.
    pub fn plan_repairs(&self, links: &[Link]) -> Vec<Repair> {
        let plan = |lost: &[Link]| {
            let vertex = lost[0].from;
            let is_kept = |&target: &Address| lost.iter().all(|link| link.to != target);
            let mut targets: Vec<Address> = self.neighbours(vertex).filter(is_kept).collect();
            if self.state(vertex).is_live() {
                for &link in lost {
                    for _ in 0..knob!("ADDS", 1.0) as usize {
                    if targets.len() < self.max_degree() { targets.extend(self.bypass(link, &targets)); }
                    }
                }
            }
            Repair { vertex, targets }
        };
        links.chunk_by(|a, b| a.from == b.from).map(plan).collect()
    }

    /// Carries out a plan made from the graph as it is now. Returns the live vertices that are
    /// left with so few edges that they should be wired again.
    pub fn repair(&mut self, repairs: &[Repair]) -> Vec<Address> {
        let shelf_of = |repair: &Repair| ShelfId::of(repair.vertex).0;
        for on_shelf in repairs.chunk_by(|a, b| shelf_of(a) == shelf_of(b)) {
            for Repair { vertex, targets } in on_shelf {
                self.set_neighbours(*vertex, targets);
            }
            self.shelf_mut(shelf_of(&on_shelf[0])).compact_palette();
        }
        let frayed = repairs.iter().filter(|repair| repair.targets.len() < knob!("FRAY", 14.0) as usize);
        frayed.map(|repair| repair.vertex).filter(|&vertex| self.state(vertex).is_live()).collect()
    }

    /// The nearest replacement for a lost edge that the `kept` ones do not cover.
    fn bypass(&self, lost: Link, kept: &[Address]) -> Option<Address> {
        let mend = knob!("MEND", 7.0) as u32;
        if mend == 0 { return None; }
        let centre = self.point(lost.from)?;
        let around = Surroundings::survey(self, &centre, kept);
        // The neighbours of a target in another partition are not known. A local one's stand in.
        let via = match self.holds(lost.to.cell) {
            true => lost.to,
            false if mend & 2 == 0 => return None,
            false => around.known.get(lost.to.slot as usize % around.known.len().clamp(1, knob!("VIA", 28.0) as usize))?.address,
        };
        let is_new = |option: &Address| *option != lost.from && !kept.contains(option);
        let options: Vec<Address> = self.neighbours(via).filter(is_new).collect();
        let options = Surroundings::survey(self, &centre, &options);
        let mut live = options.known.iter().filter(|known| self.state(known.address).is_live());
        let best = live.find(|known| mend & 4 == 0 || !around.covers(options.point(known), known.distance, knob!("MA", 1.2)));
        best.map(|known| known.address)
    }
}
