//! Tests of the graph and the router through their public interface.

mod golden;
mod longest;
mod operations;
mod router;
mod shelves;
mod upkeep;

use rand::RngExt;
use rand::rngs::StdRng;
use rand_distr::StandardNormal;
use trellis_graph::{Graph, Neighbour, ShelfId, State, prune};
use trellis_types::{Address, CellId};
use trellis_vector::Scoring;

const CELL: CellId = CellId(0);

fn near(centre: &[f32], spread: f32, rng: &mut StdRng) -> Vec<f32> {
    centre.iter().map(|x| x + spread * rng.sample::<f32, _>(StandardNormal)).collect()
}

/// Wires a vertex with every other wired one as a candidate.
fn wire(graph: &mut Graph, address: Address) {
    let others = graph.addresses(State::Wired).filter(|&other| other != address);
    let others: Vec<_> = others.map(|other| (other, graph.point(other).unwrap())).collect();
    let candidates = others.iter().map(|(other, point)| (*other, &point[..]));
    let chosen = prune(&graph.point(address).unwrap(), candidates, graph.max_degree(), Scoring::L2);
    graph.wire(address, &chosen);
    for Neighbour { address: from, distance } in chosen {
        graph.link(from, Neighbour { address, distance });
    }
}

/// Sweeps and frees every tombstone. Returns the vertices that are to be wired again.
fn reclaim(graph: &mut Graph) -> Vec<Address> {
    let condemned: Vec<Address> = graph.addresses(State::Tombstone).collect();
    let on_shelf = |shelf: ShelfId| {
        let mut runs = condemned.chunk_by(|&a, &b| ShelfId::of(a).0 == ShelfId::of(b).0);
        runs.find(|run| ShelfId::of(run[0]).0 == shelf).unwrap_or(&[])
    };
    let mut frayed = Vec::new();
    for shelf in graph.all_shelves().map(|shelf| shelf.id()).collect::<Vec<_>>() {
        let links = graph.shelf(shelf).unwrap().links_to(on_shelf);
        frayed.extend(graph.unlink(&links));
    }
    condemned.iter().for_each(|&address| graph.free(address));
    frayed
}
