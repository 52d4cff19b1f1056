//! Keeping every vertex reachable. Evictions and sweeps can leave a *stray*: a wired vertex that no
//! path leads to from any cell's entry (its first wired vertex) along edges within the partition.
//!
//! A reachable parent adopts the stray. If the parent has no edge to spare, the stray is spliced
//! into one, so whatever was reachable stays so and one pass leaves no strays.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_types::{Address, CellId};
use trellis_vector::Scoring;

use crate::graph::Graph;
use crate::shelf::{SHELF_SLOTS, ShelfId, State};

/// Looking through a shelf, for a stray or for its parent, takes as long as this many steps.
const STEPS_PER_SCAN: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub parent: Address,
    pub stray: Address,
}

/// Finds strays and parents for them, a little at a time and without changing the graph.
///
/// The graph may change between two calls. A stray can then be missed until the next search, or a
/// vertex adopted that had no need of it.
pub struct StraySearch {
    reached: Reached,
    /// The shelves that have yet to be looked through, last first, and the next index on the last.
    shelves: Vec<ShelfId>,
    index: usize,
}

impl StraySearch {
    pub fn new(graph: &Graph) -> Self {
        let mut shelves: Vec<_> = graph.all_shelves().map(|shelf| shelf.id()).collect();
        shelves.reverse();
        Self { reached: Reached::at_entries(graph), shelves, index: 0 }
    }

    pub fn is_over(&self) -> bool {
        self.shelves.is_empty()
    }

    /// Works for about as long as it takes to follow the edges of `steps` vertices. Returns the
    /// adoptions to make, in order.
    pub fn advance(&mut self, graph: &Graph, mut steps: usize) -> Vec<Adoption> {
        let mut plan = Vec::new();
        loop {
            steps = self.reached.spread(graph, steps);
            let Some(&shelf) = self.shelves.last().filter(|_| steps > 0) else { return plan };
            let slots = graph.shelf(shelf).map_or(0, |shelf| shelf.slots());
            let mut rest = (self.index..slots).map(|index| shelf.address(index));
            let is_stray = |&address: &Address| {
                !self.reached.contains(address) && graph.state(address) == State::Wired
            };
            if let Some(stray) = rest.find(is_stray) {
                self.index = ShelfId::of(stray).1 + 1;
                plan.extend(self.rescue(graph, stray));
            } else {
                self.shelves.pop();
                self.index = 0;
            }
            steps = steps.saturating_sub(STEPS_PER_SCAN);
        }
    }

    fn rescue(&mut self, graph: &Graph, stray: Address) -> Option<Adoption> {
        // Adoption may cost a stray its last edge, so nothing is reached through that.
        let lasting = |from| graph.neighbours(from).take(graph.max_degree() - 1);
        // A vertex that was wired since the search began was not seen, but has edges back.
        let leads_back = |from| self.reached.contains(from) && lasting(from).any(|to| to == stray);
        let is_cut_off = !graph.neighbours(stray).any(leads_back);
        let parent = is_cut_off.then(|| graph.parent_for(stray, &self.reached));
        self.reached.mark(stray);
        lasting(stray).for_each(|target| self.reached.reach(target));
        Some(Adoption { parent: parent?, stray })
    }
}

impl Graph {
    /// The strays, in ascending order. This reads the whole graph.
    pub fn strays(&self) -> Vec<Address> {
        let mut reached = Reached::at_entries(self);
        reached.spread(self, usize::MAX);
        self.addresses(State::Wired).filter(|&address| !reached.contains(address)).collect()
    }

    /// Adopts every stray, and returns what it did.
    pub fn adopt_strays(&mut self) -> Vec<Adoption> {
        let plan = StraySearch::new(self).advance(self, usize::MAX);
        plan.iter().for_each(|&adoption| self.adopt(adoption));
        plan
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
            for (index, distance) in (0..).zip(shelf.scan(Scoring::L2, &point, 0..shelf.slots())) {
                if distance < nearest.0 && eligible(shelf.id().address(index)) {
                    nearest = (distance, shelf.id().address(index));
                }
            }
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

/// The vertices that the entries lead to.
struct Reached {
    /// A bit for each slot of the partition.
    bits: FxHashMap<ShelfId, Box<[u64; SHELF_SLOTS / 64]>>,
    /// Those whose edges have yet to be followed.
    pending: Vec<Address>,
}

impl Reached {
    fn at_entries(graph: &Graph) -> Self {
        let empty = graph.all_shelves().map(|shelf| (shelf.id(), Box::new([0; _])));
        let mut reached = Self { bits: empty.collect(), pending: Vec::new() };
        for entry in graph.cells().into_iter().filter_map(|cell| graph.entry(cell)) {
            reached.reach(entry);
        }
        reached
    }

    fn contains(&self, address: Address) -> bool {
        let (shelf, index) = ShelfId::of(address);
        self.bits.get(&shelf).is_some_and(|bits| bits[index / 64] >> (index % 64) & 1 == 1)
    }

    /// Returns whether the address is in the partition and was not yet marked.
    fn mark(&mut self, address: Address) -> bool {
        let (shelf, index) = ShelfId::of(address);
        let Some(bits) = self.bits.get_mut(&shelf) else { return false };
        let before = bits[index / 64];
        bits[index / 64] |= 1 << (index % 64);
        bits[index / 64] != before
    }

    fn reach(&mut self, address: Address) {
        if self.mark(address) {
            self.pending.push(address);
        }
    }

    /// Follows the edges of up to `steps` vertices, and returns how many steps are left.
    fn spread(&mut self, graph: &Graph, mut steps: usize) -> usize {
        while let Some(address) = self.pending.pop_if(|_| steps > 0) {
            graph.neighbours(address).for_each(|target| self.reach(target));
            steps -= 1;
        }
        steps
    }
}
