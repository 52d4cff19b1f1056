//! Keeping every vertex reachable. Evictions and sweeps can leave an *orphan*: a linked vertex that
//! no path leads to from any cell's entry (its first linked vertex) along edges within the
//! partition.
//!
//! A reachable parent adopts the orphan, by adding an edge to it. If the parent is full, the orphan
//! is spliced into one of the parent's edges. So whatever was reachable stays reachable, and one
//! pass leaves no orphans.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_types::{Address, CellId};
use trellis_vector::Scoring;

use crate::graph::Graph;
use crate::slab::{SLAB_SLOTS, SlabId, SlotState};

/// The cost of scanning a slab for an orphan or its parent, in steps. A step follows one vertex's
/// edges.
const STEPS_PER_SCAN: usize = 32;
/// Most of a partition's vertices can wait to be followed at once. Beyond this many, each takes only a bit.
const MAX_PENDING: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    pub parent: Address,
    pub orphan: Address,
}

/// Finds orphans and parents for them, a little at a time and without changing the graph.
///
/// The graph may change between two calls. An orphan can then be missed until the next search, or a
/// vertex be adopted that was reachable already.
pub struct OrphanSearch {
    reached: Reached,
    /// The slabs that have yet to be scanned, in reverse order. `index` is the next slot to check
    /// on the last of them.
    slabs: Vec<SlabId>,
    index: usize,
}

impl OrphanSearch {
    pub fn new(graph: &Graph) -> Self {
        let mut slabs: Vec<_> = graph.all_slabs().map(|slab| slab.id()).collect();
        slabs.reverse();
        Self { reached: Reached::at_entries(graph), slabs, index: 0 }
    }

    pub fn is_over(&self) -> bool {
        self.slabs.is_empty()
    }

    /// Works for about as long as it takes to follow the edges of `steps` vertices. Returns the
    /// adoptions to make, in order.
    pub fn advance(&mut self, graph: &Graph, mut steps: usize) -> Vec<Adoption> {
        let mut plan = Vec::new();
        loop {
            steps = self.reached.spread(graph, steps);
            let Some(&slab) = self.slabs.last().filter(|_| steps > 0) else { return plan };
            let slots = graph.slab(slab).map_or(0, |slab| slab.slots());
            let mut rest = (self.index..slots).map(|index| slab.address(index));
            let is_orphan = |&address: &Address| {
                !self.reached.contains(address) && graph.state(address) == SlotState::Linked
            };
            if let Some(orphan) = rest.find(is_orphan) {
                self.index = SlabId::of(orphan).1 + 1;
                plan.extend(self.rescue(graph, orphan));
            } else {
                self.slabs.pop();
                self.index = 0;
            }
            steps = steps.saturating_sub(STEPS_PER_SCAN);
        }
    }

    fn rescue(&mut self, graph: &Graph, orphan: Address) -> Option<Adoption> {
        // Adoption may replace an orphan's last edge, so that edge does not count as a path.
        let lasting = |from| graph.neighbours(from).take(graph.max_degree() - 1);
        // A vertex that was linked after the search began is not marked as reached, but it is no
        // orphan if a reached neighbour has a back-edge to it.
        let leads_back = |from| self.reached.contains(from) && lasting(from).any(|to| to == orphan);
        let is_cut_off = !graph.neighbours(orphan).any(leads_back);
        let parent = is_cut_off.then(|| graph.parent_for(orphan, |it| self.reached.contains(it)));
        self.reached.mark(orphan);
        lasting(orphan).for_each(|target| self.reached.reach(target));
        Some(Adoption { parent: parent?, orphan })
    }
}

impl Graph {
    /// The orphans, in ascending order. This reads the whole graph.
    pub fn orphans(&self) -> Vec<Address> {
        let mut reached = Reached::at_entries(self);
        reached.spread(self, usize::MAX);
        self.addresses(SlotState::Linked).filter(|&address| !reached.contains(address)).collect()
    }

    /// Adopts every orphan, and returns what it did.
    pub fn adopt_orphans(&mut self) -> Vec<Adoption> {
        let plan = OrphanSearch::new(self).advance(self, usize::MAX);
        plan.iter().for_each(|&adoption| self.adopt(adoption));
        plan
    }

    /// The adoption that a linked vertex needs if no live vertex within two steps has an edge to it. Most
    /// have one from their nearest neighbour, so this seldom reads more than a few lists.
    pub fn adoption_for(&self, orphan: Address) -> Option<Adoption> {
        let is_led_to = |from| self.has_lasting_edge(from, orphan);
        let near = || self.neighbours(orphan);
        if self.state(orphan) != SlotState::Linked
            || near().any(is_led_to)
            || near().any(|neighbour| self.neighbours(neighbour).any(is_led_to))
            // A ring of copies leads to it, however long that is.
            || self.edges_to_copies(orphan).next().is_some()
        {
            return None;
        }
        let seems_reached = |parent| {
            let leads_back = |from| from != orphan && self.has_lasting_edge(from, parent);
            parent != orphan && self.neighbours(parent).any(leads_back)
        };
        let parent = self.parent_for(orphan, seems_reached);
        (parent != orphan && !is_led_to(parent)).then_some(Adoption { parent, orphan })
    }

    fn has_lasting_edge(&self, from: Address, to: Address) -> bool {
        self.find(from).is_some_and(|(slab, index)| {
            slab.position_of_edge(index, to).is_some() && slab.state(index).is_live()
        })
    }

    /// Adds the edge from parent to orphan, unless either has been deleted since it was planned.
    pub fn adopt(&mut self, Adoption { parent, orphan }: Adoption) {
        let mut targets: Vec<Address> = self.neighbours(parent).collect();
        let both_live = self.state(parent).is_live() && self.state(orphan).is_live();
        if !both_live || parent == orphan || targets.contains(&orphan) {
            return;
        }
        if targets.len() == self.max_degree() {
            let mut onward: Vec<Address> = self.neighbours(orphan).collect();
            // If the orphan also has an edge to one of the parent's targets, the parent can drop
            // its own edge to that target and still reach it.
            let shared = targets.iter().rposition(|target| onward.contains(target));
            let displaced = targets.remove(shared.unwrap_or(targets.len() - 1));
            if shared.is_none() {
                onward.truncate(self.max_degree() - 1);
                onward.push(displaced);
                self.set_neighbours(orphan, &onward);
            }
        }
        targets.insert(targets.len() / 2, orphan);
        self.set_neighbours(parent, &targets);
    }

    /// A reached vertex near the orphan: one of its neighbours, or else the nearest in its cell.
    fn parent_for(&self, orphan: Address, is_reached: impl Fn(Address) -> bool) -> Address {
        let eligible = |address| self.state(address) == SlotState::Linked && is_reached(address);
        let has_room = |&address: &Address| self.neighbours(address).count() < self.max_degree();
        let in_cell = |address: &Address| address.cell == orphan.cell;
        let near = || self.neighbours(orphan).filter(in_cell).filter(|&address| eligible(address));
        if let Some(parent) = near().take(4).find(has_room).or_else(|| near().next()) {
            return parent;
        }
        let point = self.point(orphan).expect("an orphan is a vertex");
        let mut nearest = (f32::INFINITY, self.entry(orphan.cell).expect("an orphan is linked"));
        for slab in self.slabs(orphan.cell) {
            for (index, distance) in (0..).zip(slab.scan(Scoring::L2, &point, 0..slab.slots())) {
                if distance < nearest.0 && eligible(slab.id().address(index)) {
                    nearest = (distance, slab.id().address(index));
                }
            }
        }
        nearest.1
    }

    /// The cell's first linked vertex.
    pub fn entry(&self, cell: CellId) -> Option<Address> {
        self.slabs(cell).iter().find_map(|slab| {
            let index = (0..slab.slots()).find(|&index| slab.state(index) == SlotState::Linked)?;
            Some(slab.id().address(index))
        })
    }
}

type SlotBits = Box<[u64; SLAB_SLOTS / 64]>;

fn is_set(bits: &SlotBits, index: usize) -> bool {
    bits[index / 64] >> (index % 64) & 1 == 1
}

/// The vertices that are known to be reachable from the cells' entries.
struct Reached {
    /// A bit for each slot of the partition.
    bits: FxHashMap<SlabId, SlotBits>,
    /// Reached vertices whose edges have yet to be followed.
    pending: Vec<Address>,
    /// More of those.
    deferred: BTreeMap<SlabId, SlotBits>,
}

impl Reached {
    fn at_entries(graph: &Graph) -> Self {
        let empty = graph.all_slabs().map(|slab| (slab.id(), Box::new([0; _])));
        let mut reached =
            Self { bits: empty.collect(), pending: Vec::new(), deferred: BTreeMap::new() };
        for entry in graph.cells().into_iter().filter_map(|cell| graph.entry(cell)) {
            reached.reach(entry);
        }
        reached
    }

    fn contains(&self, address: Address) -> bool {
        let (slab, index) = SlabId::of(address);
        self.bits.get(&slab).is_some_and(|bits| is_set(bits, index))
    }

    /// Marks an address as reached. Returns whether it is in the partition and was not yet marked.
    fn mark(&mut self, address: Address) -> bool {
        let (slab, index) = SlabId::of(address);
        let Some(bits) = self.bits.get_mut(&slab) else { return false };
        let before = bits[index / 64];
        bits[index / 64] |= 1 << (index % 64);
        bits[index / 64] != before
    }

    fn reach(&mut self, address: Address) {
        if !self.mark(address) {
            return;
        }
        if self.pending.len() < MAX_PENDING {
            return self.pending.push(address);
        }
        let (slab, index) = SlabId::of(address);
        self.deferred.entry(slab).or_insert_with(|| Box::new([0; _]))[index / 64] |=
            1 << (index % 64);
    }

    fn next_pending(&mut self) -> Option<Address> {
        if self.pending.is_empty() {
            let (slab, bits) = self.deferred.pop_first()?;
            let deferred = (0..SLAB_SLOTS).filter(|&index| is_set(&bits, index));
            self.pending.extend(deferred.map(|index| slab.address(index)));
        }
        self.pending.pop()
    }

    /// Follows the edges of up to `steps` vertices, and returns how many steps are left.
    fn spread(&mut self, graph: &Graph, mut steps: usize) -> usize {
        while steps > 0
            && let Some(address) = self.next_pending()
        {
            graph.neighbours(address).for_each(|target| self.reach(target));
            steps -= 1;
        }
        steps
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_reached_vertex_is_followed_once_though_few_are_listed_at_a_time() {
        let slabs = (0..40).map(|cell| SlabId { cell: CellId(cell), number: 0 });
        let mut reached = Reached::at_entries(&Graph::new(2, 4));
        reached.bits.extend(slabs.clone().map(|slab| (slab, Box::new([0; _]))));
        let all =
            Vec::from_iter(slabs.flat_map(|slab| (1..SLAB_SLOTS).map(move |at| slab.address(at))));
        all.iter().chain(&all).for_each(|&address| reached.reach(address));
        assert_eq!(reached.pending.len(), MAX_PENDING);
        let mut followed = Vec::from_iter(std::iter::from_fn(|| reached.next_pending()));
        followed.sort();
        assert!(followed == all);
    }
}
