//! Keeping every vertex reachable. Evictions and sweeps can leave a *stray*: a wired vertex that no
//! path leads to from any cell's entry (its first wired vertex) along edges within the partition.
//!
//! A reachable parent adopts the stray. If the parent has no edge to spare, the stray is spliced
//! into one, so whatever was reachable stays so and one pass leaves no strays.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_types::{Address, CellId};
use trellis_vector::{Scorer, Scoring};

use crate::graph::Graph;
use crate::shelf::{SHELF_SLOTS, ShelfId, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub parent: Address,
    pub stray: Address,
}

impl Graph {
    /// The strays, in ascending order. This reads the whole graph.
    pub fn strays(&self) -> Vec<Address> {
        let reached = Reached::from_entries(self);
        self.addresses(State::Wired).filter(|&address| !reached.contains(address)).collect()
    }

    /// Adopts every stray, and returns what it did. Run on a clone, it makes a plan that replicas
    /// can follow with [`Graph::adopt`].
    pub fn adopt_strays(&mut self) -> Vec<Adoption> {
        let mut reached = Reached::from_entries(self);
        let wired = self.addresses(State::Wired);
        let strays: Vec<Address> = wired.filter(|&address| !reached.contains(address)).collect();
        let mut adoptions = Vec::new();
        for stray in strays {
            if !reached.contains(stray) {
                let adoption = Adoption { parent: self.parent_for(stray, &reached), stray };
                self.adopt(adoption);
                reached.spread(self, stray);
                adoptions.push(adoption);
            }
        }
        adoptions
    }

    /// Adds the edge from parent to stray, unless either has been deleted since it was planned.
    pub fn adopt(&mut self, Adoption { parent, stray }: Adoption) {
        let mut targets: Vec<Address> = self.neighbours(parent).collect();
        let both_live = self.state(parent).is_live() && self.state(stray).is_live();
        if !both_live || parent == stray || targets.contains(&stray) {
            return;
        }
        if targets.len() == self.max_degree() {
            let mut onward: Vec<Address> = self.neighbours(stray).collect();
            // An edge to somewhere that the stray already leads to can go at no cost.
            let shared = targets.iter().rposition(|target| onward.contains(target));
            let displaced = targets.remove(shared.unwrap_or(targets.len() - 1));
            if shared.is_none() {
                onward.truncate(self.max_degree() - 1);
                onward.push(displaced);
                self.set_neighbours(stray, &onward);
            }
        }
        targets.insert(targets.len() / 2, stray);
        self.set_neighbours(parent, &targets);
    }

    /// A reached vertex near the stray: one of its neighbours, or else the nearest in its cell.
    fn parent_for(&self, stray: Address, reached: &Reached) -> Address {
        let eligible = |address| reached.contains(address) && self.state(address) == State::Wired;
        let has_room = |&address: &Address| self.neighbours(address).count() < self.max_degree();
        let in_cell = |address: &Address| address.cell == stray.cell;
        let near = || self.neighbours(stray).filter(in_cell).filter(|&address| eligible(address));
        if let Some(parent) = near().take(4).find(has_room).or_else(|| near().next()) {
            return parent;
        }
        let point = self.point(stray).expect("a stray is a vertex");
        let mut nearest = (f32::INFINITY, self.entry(stray.cell).expect("a stray is wired"));
        for shelf in self.shelves(stray.cell) {
            let scorer = Scorer::new(Scoring::L2, &point, shelf.anchor());
            shelf.scan(&scorer, 0..shelf.slots(), |index, distance| {
                if distance < nearest.0 && eligible(shelf.id().address(index)) {
                    nearest = (distance, shelf.id().address(index));
                }
            });
        }
        nearest.1
    }

    /// The cell's first wired vertex.
    pub fn entry(&self, cell: CellId) -> Option<Address> {
        self.shelves(cell).iter().find_map(|shelf| {
            let index = (0..shelf.slots()).find(|&index| shelf.state(index) == State::Wired)?;
            Some(shelf.id().address(index))
        })
    }
}

/// The vertices that the entries lead to: a bit for each slot of the partition.
struct Reached(FxHashMap<ShelfId, Box<[u64; SHELF_SLOTS / 64]>>);

impl Reached {
    fn from_entries(graph: &Graph) -> Self {
        let empty = graph.all_shelves().map(|shelf| (shelf.id(), Box::new([0; _])));
        let mut reached = Self(empty.collect());
        for entry in graph.cells().into_iter().filter_map(|cell| graph.entry(cell)) {
            reached.spread(graph, entry);
        }
        reached
    }

    fn contains(&self, address: Address) -> bool {
        let (shelf, index) = ShelfId::of(address);
        self.0.get(&shelf).is_some_and(|bits| bits[index / 64] >> (index % 64) & 1 == 1)
    }

    /// Returns whether the address is in the partition and was not yet reached.
    fn insert(&mut self, address: Address) -> bool {
        let (shelf, index) = ShelfId::of(address);
        let Some(bits) = self.0.get_mut(&shelf) else { return false };
        let before = bits[index / 64];
        bits[index / 64] |= 1 << (index % 64);
        bits[index / 64] != before
    }

    fn spread(&mut self, graph: &Graph, from: Address) {
        self.insert(from);
        let mut pending = vec![from];
        while let Some(address) = pending.pop() {
            pending.extend(graph.neighbours(address).filter(|&target| self.insert(target)));
        }
    }
}
