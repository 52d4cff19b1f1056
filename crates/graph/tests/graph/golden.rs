//! The bytes of a shelf and of its changes, and the cells that a router chooses.

use trellis_golden::{floats, pin, recorded};
use trellis_graph::{Changes, Graph, Neighbour, Router, Shelf};
use trellis_types::{Address, CellId, format};

use crate::{CELL, reclaim};

const DIM: usize = 4;

fn points(seed: u32, count: usize) -> Vec<f32> {
    floats(seed).take(count * DIM).collect()
}

#[test]
fn golden_shelf_and_its_changes_are_unchanged() {
    let mut graph = Graph::new(DIM, 8);
    graph.turn_journal();
    graph.open_cell(CELL, points(1, 1));
    let insert = |(point, place)| graph.insert(CELL, point, place);
    let all = Vec::from_iter(points(2, 10).chunks(DIM).zip(100..).map(insert));
    let abroad = Address { cell: CellId(7), slot: 5000 };
    let edges = |targets: &[Address]| {
        let edge = |(&address, rank)| Neighbour { address, distance: rank as f32 };
        Vec::from_iter(targets.iter().zip(1..).map(edge))
    };
    // Many edges are set at once, and a few are added or removed one by one.
    graph.wire(all[0], &edges(&all[1..9]));
    graph.wire(all[1], &edges(&[all[2], abroad]));
    graph.wire(all[1], &edges(&[all[2], all[3]]));
    graph.tombstone(all[2]);
    reclaim(&mut graph);
    graph.tombstone(all[9]);

    let shelf = graph.shelves(CELL)[0].clone();
    let mut changes = Changes(graph.turn_journal().changes(shelf.id()).to_vec());
    (0..shelf.slots()).for_each(|index| changes.set_place(index, shelf.place(index)));
    assert_eq!(Shelf::replay(&changes.0).unwrap().to_bytes(), shelf.to_bytes());
    let digest = graph.digest().to_le_bytes().to_vec();
    pin("graph-block", [("image", shelf.to_bytes()), ("changes", changes.0), ("digest", digest)]);
}

/// A vector is looked for in the cell that it was once stored in, so every build must choose alike.
#[test]
fn golden_router_chooses_the_same_homes() {
    let train = || format::encode(&Router::train(DIM, &points(3, 6000), 600));
    let kept = recorded("router-trained", || [("router".into(), train())].into());
    let router: Router = format::decode(&kept["router"]).unwrap();
    let homes =
        points(4, 1000).chunks(DIM).map(|point| router.home(point).0 as u16).collect::<Vec<_>>();
    pin("router-homes", [("homes", homes.into_iter().flat_map(u16::to_le_bytes).collect())]);
}
