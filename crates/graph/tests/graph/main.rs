//! Tests of the graph and the router through their public interface.

mod access;
mod edges;
mod far_groups;
mod golden;
mod longest;
mod operations;
mod router;
mod slabs;

use rand::RngExt;
use rand::rngs::StdRng;
use rand_distr::StandardNormal;
use trellis_graph::{Graph, Neighbour, SlabId, SlotState, nearest_first, prune};
use trellis_types::{Address, CellId};
use trellis_vector::Scoring;

const CELL: CellId = CellId(0);

fn near(centre: &[f32], spread: f32, rng: &mut StdRng) -> Vec<f32> {
    centre.iter().map(|x| x + spread * rng.sample::<f32, _>(StandardNormal)).collect()
}

/// Links a vertex with every other linked one as a candidate.
fn link(graph: &mut Graph, address: Address) {
    let others = graph.addresses(SlotState::Linked).filter(|&other| other != address);
    let others: Vec<_> = others.map(|other| (other, graph.point(other).unwrap())).collect();
    let candidates = others.iter().map(|(other, point)| (&point[..], graph.radius(*other)));
    let chosen = prune(&graph.point(address).unwrap(), candidates, graph.max_degree(), Scoring::L2);
    let (chosen, radius) = nearest_first(&chosen, |position| others[position].0);
    graph.link_with_radius(address, &chosen, radius);
    for Neighbour { address: from, distance } in chosen {
        graph.place_back_edge(from, Neighbour { address, distance }, None);
    }
}

/// Sweeps and frees every tombstone. Returns the vertices that are to be linked again.
fn reclaim(graph: &mut Graph) -> Vec<Address> {
    let condemned: Vec<Address> = graph.addresses(SlotState::Tombstone).collect();
    let on_slab = |slab: SlabId| {
        let mut runs = condemned.chunk_by(|&a, &b| SlabId::of(a).0 == SlabId::of(b).0);
        runs.find(|run| SlabId::of(run[0]).0 == slab).unwrap_or(&[])
    };
    let mut under_linked = Vec::new();
    for slab in graph.all_slabs().map(|slab| slab.id()).collect::<Vec<_>>() {
        let edge_refs = graph.slab(slab).unwrap().edges_to(on_slab);
        under_linked.extend(graph.remove_edges(&edge_refs));
    }
    condemned.iter().for_each(|&address| graph.free(address));
    under_linked
}
