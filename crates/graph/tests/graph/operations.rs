//! Random sequences of changes, checked against a model, and against a replica that restarts
//! from its journals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use trellis_graph::{Graph, Neighbour, Slab, SlabChanges, SlabId, SlotState};
use trellis_types::{Address, CellId};
use trellis_vector::fingerprint;

use crate::{link, reclaim};

const DIM: usize = 3;
const MAX_DEGREE: usize = 4;
const CELLS: u32 = 3;

#[derive(Clone, Debug)]
enum Operation {
    /// Points lie on a small grid, so that many are equal.
    Insert(u32, [i8; DIM]),
    Link(Index),
    AddRemoteEdge(Index, u32),
    Delete(Index),
    Reclaim,
    Pack,
    Adopt,
    Restart,
}

fn operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        6 => (0..CELLS, [-2..3i8, -2..3, -1..1]).prop_map(|(cell, at)| Operation::Insert(cell, at)),
        8 => any::<Index>().prop_map(Operation::Link),
        2 => (any::<Index>(), 0..9u32).prop_map(|(from, to)| Operation::AddRemoteEdge(from, to)),
        3 => any::<Index>().prop_map(Operation::Delete),
        1 => Just(Operation::Reclaim),
        1 => Just(Operation::Pack),
        1 => Just(Operation::Adopt),
        1 => Just(Operation::Restart),
    ]
}

/// A graph, and the state and point that each of its vertices should have.
struct Replica {
    graph: Graph,
    model: BTreeMap<Address, (SlotState, [f32; DIM])>,
    place: u32,
    /// Each slab's changes, from all of the graph's journals so far.
    saved: BTreeMap<SlabId, SlabChanges>,
}

impl Replica {
    fn new(place: u32) -> Self {
        let mut graph = Graph::new(DIM, MAX_DEGREE);
        graph.rotate_journal();
        Self { graph, model: BTreeMap::new(), place, saved: BTreeMap::new() }
    }

    fn apply(&mut self, operation: &Operation) {
        let Self { graph, model, place, .. } = self;
        let live: Vec<Address> =
            model.iter().filter(|(_, (state, _))| state.is_live()).map(|(&at, _)| at).collect();
        match *operation {
            Operation::Insert(cell, at) => {
                let point = at.map(f32::from);
                let address = graph.insert(CellId(cell), &point, *place);
                assert_eq!(model.insert(address, (SlotState::Fresh, point)), None);
            }
            Operation::Link(which) if !live.is_empty() => {
                link(graph, *which.get(&live));
                model.get_mut(which.get(&live)).unwrap().0 = SlotState::Linked;
            }
            Operation::AddRemoteEdge(which, to) if !live.is_empty() => {
                let address = Address { cell: CellId(CELLS + to), slot: 1000 * to };
                graph.add_back_edge(*which.get(&live), Neighbour { address, distance: to as f32 });
            }
            Operation::Delete(which) if !live.is_empty() => {
                assert!(graph.tombstone(*which.get(&live)));
                model.get_mut(which.get(&live)).unwrap().0 = SlotState::Tombstone;
            }
            Operation::Reclaim => {
                reclaim(graph);
                model.retain(|_, (state, _)| state.is_live());
            }
            Operation::Pack => {
                let slabs = Vec::from_iter(graph.all_slabs().map(|slab| slab.id()));
                slabs.into_iter().for_each(|slab| graph.pack(slab));
            }
            Operation::Adopt => {
                graph.clone().adopt_orphans().into_iter().for_each(|planned| graph.adopt(planned));
                assert_eq!(graph.orphans(), []);
            }
            _ => {}
        }
    }

    fn restart(&mut self) {
        let mut loaded = Graph::new(DIM, MAX_DEGREE);
        let journal = self.graph.rotate_journal();
        let mut reload = |slab: &Arc<Slab>| {
            let changes = self.saved.entry(slab.id()).or_default();
            changes.0.extend(journal.changes(slab.id()));
            (0..slab.slots()).for_each(|index| changes.set_place(index, slab.place(index)));
            let replayed = Slab::replay(&changes.0).unwrap();
            Arc::new(Slab::from_bytes(&replayed.to_bytes()).unwrap())
        };
        for cell in self.graph.cells() {
            loaded.put_cell(cell, self.graph.slabs(cell).iter().map(&mut reload).collect());
        }
        loaded.rotate_journal();
        self.graph = loaded;
    }

    fn check(&self) {
        let Self { graph, model, place, .. } = self;
        let in_state = |wanted| model.values().filter(|(state, _)| *state == wanted).count();
        let counts = graph.counts();
        assert_eq!(
            [counts.fresh, counts.linked, counts.tombstones],
            [SlotState::Fresh, SlotState::Linked, SlotState::Tombstone].map(in_state)
        );
        assert_eq!(counts.free, graph.addresses(SlotState::Free).count());
        for cell in (0..4 * CELLS).map(CellId) {
            let mut entries = graph.all_slabs().flat_map(|slab| slab.dictionary());
            assert_eq!(graph.refers_to(cell), entries.any(|entry| entry.cell == cell), "{cell}");
        }
        for (&address, &(state, point)) in model {
            assert_eq!((graph.state(address), graph.place(address)), (state, Some(*place)));
            let (id, index) = SlabId::of(address);
            let slab = graph.slab(id).unwrap();
            assert_eq!(slab.fresh().any(|fresh| fresh == index), state == SlotState::Fresh);
            let mut duplicates = slab.with_fingerprint(fingerprint(&point));
            assert_eq!(duplicates.any(|duplicate| duplicate == index), state.is_live());

            let targets: BTreeSet<Address> = graph.neighbours(address).collect();
            assert_eq!(targets.len(), graph.neighbours(address).count(), "an edge is repeated");
            assert!(!targets.contains(&address), "an edge is a loop");
            let is_stored = |target: &Address| target.cell.0 >= CELLS || model.contains_key(target);
            assert!(targets.iter().all(is_stored), "an edge dangles");
        }
    }
}

proptest! {
    #[test]
    fn replicas_stay_sound_and_identical(operations in vec(operation(), 1..200)) {
        let mut steady = Replica::new(1);
        let mut restarting = Replica::new(2);
        for operation in &operations {
            let snapshot = steady.graph.clone();
            let digest = steady.graph.digest();
            steady.apply(operation);
            restarting.apply(operation);
            if let Operation::Restart = operation {
                restarting.restart();
            }
            steady.check();
            restarting.check();
            prop_assert_eq!(steady.graph.digest(), restarting.graph.digest());
            prop_assert_eq!(snapshot.digest(), digest, "a change showed through a clone");
            if let Operation::Insert(..) = operation {
                prop_assert_ne!(steady.graph.digest(), digest);
            }
        }
    }
}
