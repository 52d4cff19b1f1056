//! Random sequences of changes, checked against a model, and against a replica that restarts
//! from its journals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use trellis_graph::{Changes, Graph, Neighbour, Shelf, ShelfId, State};
use trellis_types::{Address, CellId};
use trellis_vector::fingerprint;

use crate::{reclaim, wire};

const DIM: usize = 3;
const MAX_DEGREE: usize = 4;
const CELLS: u32 = 3;

#[derive(Clone, Debug)]
enum Operation {
    /// Points lie on a small grid, so that many are equal.
    Insert(u32, [i8; DIM]),
    Wire(Index),
    LinkAbroad(Index, u32),
    Delete(Index),
    Reclaim,
    Adopt,
    Restart,
}

fn operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        6 => (0..CELLS, [-2..3i8, -2..3, -1..1]).prop_map(|(cell, at)| Operation::Insert(cell, at)),
        8 => any::<Index>().prop_map(Operation::Wire),
        2 => (any::<Index>(), 0..9u32).prop_map(|(from, to)| Operation::LinkAbroad(from, to)),
        3 => any::<Index>().prop_map(Operation::Delete),
        1 => Just(Operation::Reclaim),
        1 => Just(Operation::Adopt),
        1 => Just(Operation::Restart),
    ]
}

/// A graph, and the state and point that each of its vertices should have.
struct Replica {
    graph: Graph,
    model: BTreeMap<Address, (State, [f32; DIM])>,
    place: u32,
    /// All that the graph's journals have said of each shelf.
    saved: BTreeMap<ShelfId, Changes>,
}

impl Replica {
    fn new(place: u32) -> Self {
        let mut graph = Graph::new(DIM, MAX_DEGREE);
        graph.turn_journal();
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
                assert_eq!(model.insert(address, (State::Fresh, point)), None);
            }
            Operation::Wire(which) if !live.is_empty() => {
                wire(graph, *which.get(&live));
                model.get_mut(which.get(&live)).unwrap().0 = State::Wired;
            }
            Operation::LinkAbroad(which, to) if !live.is_empty() => {
                let address = Address { cell: CellId(CELLS + to), slot: 1000 * to };
                graph.link(*which.get(&live), Neighbour { address, distance: to as f32 });
            }
            Operation::Delete(which) if !live.is_empty() => {
                assert!(graph.tombstone(*which.get(&live)));
                model.get_mut(which.get(&live)).unwrap().0 = State::Tombstone;
            }
            Operation::Reclaim => {
                reclaim(graph);
                model.retain(|_, (state, _)| state.is_live());
            }
            Operation::Adopt => {
                graph.clone().adopt_strays().into_iter().for_each(|planned| graph.adopt(planned));
                assert_eq!(graph.strays(), []);
            }
            _ => {}
        }
    }

    fn restart(&mut self) {
        let mut loaded = Graph::new(DIM, MAX_DEGREE);
        let journal = self.graph.turn_journal();
        let mut reload = |shelf: &Arc<Shelf>| {
            let changes = self.saved.entry(shelf.id()).or_default();
            changes.0.extend(journal.changes(shelf.id()));
            (0..shelf.slots()).for_each(|index| changes.set_place(index, shelf.place(index)));
            let replayed = Shelf::replay(&changes.0).unwrap();
            Arc::new(Shelf::from_bytes(&replayed.to_bytes()).unwrap())
        };
        for cell in self.graph.cells() {
            loaded.put_cell(cell, self.graph.shelves(cell).iter().map(&mut reload).collect());
        }
        loaded.turn_journal();
        self.graph = loaded;
    }

    fn check(&self) {
        let Self { graph, model, place, .. } = self;
        let in_state = |wanted| model.values().filter(|(state, _)| *state == wanted).count();
        let counts = graph.counts();
        assert_eq!(
            [counts.fresh, counts.wired, counts.tombstones],
            [State::Fresh, State::Wired, State::Tombstone].map(in_state)
        );
        assert_eq!(counts.free, graph.addresses(State::Free).count());
        for cell in (0..4 * CELLS).map(CellId) {
            let mut entries = graph.all_shelves().flat_map(|shelf| shelf.palette());
            assert_eq!(graph.mentions(cell), entries.any(|entry| entry.cell == cell), "{cell}");
        }
        for (&address, &(state, point)) in model {
            assert_eq!((graph.state(address), graph.place(address)), (state, Some(*place)));
            let (id, index) = ShelfId::of(address);
            let shelf = graph.shelf(id).unwrap();
            assert_eq!(shelf.fresh().any(|fresh| fresh == index), state == State::Fresh);
            let mut twins = shelf.with_fingerprint(fingerprint(&point));
            assert_eq!(twins.any(|twin| twin == index), state.is_live());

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
