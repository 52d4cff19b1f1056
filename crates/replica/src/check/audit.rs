//! One replica's share of a check. Each part reads a clone of the graph, in a background job.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use trellis_graph::{Graph, Shelf, ShelfId, State as Slot};
use trellis_types::Address;

/// A leader's account of its vertices. A shelf is named by the address of its first slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Census {
    pub live: u64,
    /// How many ids its directory lists.
    pub listed: u64,
    pub unreachable: u64,
    pub shelves: Vec<(Address, Occupancy)>,
    /// The shelves that its edges point into.
    pub targets: Vec<Address>,
}

/// A bit for each slot of a shelf, set if the slot stores a vertex or a tombstone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Occupancy(Vec<u8>);

impl Occupancy {
    fn of(shelf: &Shelf) -> Self {
        let mut bits = vec![0; shelf.slots().div_ceil(8)];
        for index in (0..shelf.slots()).filter(|&index| shelf.state(index) != Slot::Free) {
            bits[index / 8] |= 1 << (index % 8);
        }
        Self(bits)
    }

    fn holds(&self, index: usize) -> bool {
        self.0.get(index / 8).is_some_and(|byte| byte >> (index % 8) & 1 == 1)
    }
}

/// A leader's account of its edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub edges: u64,
    pub cross_edges: u64,
    pub dangling: u64,
}

pub(crate) fn census(graph: &Graph, listed: u64) -> Census {
    let targets: BTreeSet<_> = graph.all_shelves().flat_map(|shelf| shelf.palette()).collect();
    let occupancy = |shelf: &Shelf| (shelf.id().address(0), Occupancy::of(shelf));
    Census {
        live: graph.counts().live() as u64,
        listed,
        unreachable: graph.strays().len() as u64,
        shelves: graph.all_shelves().map(|shelf| occupancy(shelf)).collect(),
        targets: targets.into_iter().map(|shelf| shelf.address(0)).collect(),
    }
}

/// Counts the graph's edges. `targets` describes those of the census's targets that exist.
pub(crate) fn tally(graph: &Graph, targets: &[(Address, Occupancy)]) -> Tally {
    let targets: FxHashMap<_, _> =
        targets.iter().map(|(first, occupancy)| (ShelfId::of(*first).0, occupancy)).collect();
    let mut tally = Tally::default();
    for shelf in graph.all_shelves() {
        let describe = |target: &ShelfId| (!graph.holds(target.cell), targets.get(target));
        let palette: Vec<_> = shelf.palette().iter().map(describe).collect();
        for edge in (0..shelf.slots()).flat_map(|index| shelf.edges(index)) {
            let (crosses, occupancy) = palette[edge.entry()];
            tally.edges += 1;
            tally.cross_edges += u64::from(crosses);
            tally.dangling += u64::from(!occupancy.is_some_and(|slots| slots.holds(edge.index())));
        }
    }
    tally
}

#[cfg(test)]
mod tests {
    use trellis_graph::Neighbour;
    use trellis_types::CellId;

    use super::*;

    #[test]
    fn an_edge_dangles_once_its_target_in_another_partition_is_freed() {
        let mut here = Graph::new(2, 4);
        let mut there = Graph::new(2, 4);
        let source = here.insert(CellId(0), &[0.0, 0.0], 0);
        let target = there.insert(CellId(1), &[1.0, 1.0], 0);
        here.wire(source, &[Neighbour { address: target, distance: 2.0 }]);
        let count = |there: &Graph| tally(&here, &census(there, 0).shelves);

        there.tombstone(target);
        assert_eq!(count(&there), Tally { edges: 1, cross_edges: 1, dangling: 0 });
        there.free(target);
        assert_eq!(count(&there), Tally { edges: 1, cross_edges: 1, dangling: 1 });
    }
}
