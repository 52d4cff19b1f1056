//! Which edges are chosen, evicted and swept, and how orphans are adopted.

use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::StdRng;
use trellis_graph::{Chosen, Graph, Neighbour, SlotState, prune};
use trellis_types::{Address, CellId};
use trellis_vector::Scoring;

use crate::{CELL, link, near, reclaim};

fn abroad(slot: u32) -> Address {
    Address { cell: CellId(9), slot }
}

/// A graph whose first vertex, at the origin, has been offered an edge to each of `points` in turn.
fn star(max_degree: usize, points: &[[f32; 2]]) -> (Graph, Address, Vec<Address>) {
    let mut graph = Graph::new(2, max_degree);
    let hub = graph.insert(CELL, &[0.0; 2], 0);
    graph.link(hub, &[]);
    let rim: Vec<Address> = points.iter().map(|point| graph.insert(CELL, point, 0)).collect();
    for (&address, [x, y]) in rim.iter().zip(points) {
        graph.add_back_edge(hub, Neighbour { address, distance: x * x + y * y });
    }
    (graph, hub, rim)
}

#[test]
fn pruning_prefers_a_new_direction_to_a_nearer_vertex_behind_another() {
    let points = [[2.0, 0.0], [-5.0, 0.0], [1.0, 0.0], [1.0, 0.0]];
    let candidates = points.iter().map(|point| (&point[..], 0.0));
    let edge = |position, distance| Chosen { position, distance };
    assert_eq!(prune(&[0.0; 2], candidates.clone(), 2, Scoring::L2), [edge(2, 1.0), edge(1, 25.0)]);
    let all_but_the_duplicate = [edge(2, 1.0), edge(1, 25.0), edge(0, 4.0)];
    assert_eq!(prune(&[0.0; 2], candidates, 4, Scoring::L2), all_but_the_duplicate);
}

fn positions(chosen: Vec<Chosen>) -> Vec<usize> {
    chosen.into_iter().map(|edge| edge.position).collect()
}

#[test]
fn pruning_prefers_a_vertex_in_a_sparse_spot_to_a_slightly_nearer_hub() {
    let points = [[1.0, 0.0], [0.0, 1.1], [-1.05, 0.0]];
    let chosen = |radii: [f32; 3]| {
        positions(prune(&[0.0; 2], points.iter().map(|at| &at[..]).zip(radii), 3, Scoring::L2))
    };
    assert_eq!(chosen([1.0; 3]), [0, 2, 1]);
    // The last radius is unknown, and counts as the mean of the others.
    assert_eq!(chosen([0.2, 1.0, 0.0]), [1, 2, 0]);
}

#[test]
fn under_dot_the_spare_room_goes_to_the_longest_in_the_same_direction() {
    let points = [[2.0], [3.0], [4.0], [5.0]];
    let candidates = points.iter().map(|point| (&point[..], 0.0));
    assert_eq!(positions(prune(&[1.0], candidates, 3, Scoring::Dot)), [0, 3, 2]);
}

#[test]
fn every_copy_leads_to_all_the_others_and_spends_few_edges_on_them() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut graph = Graph::new(8, 8);
    let mut insert = |graph: &mut Graph| graph.insert(CELL, &near(&[0.0; 8], 1.0, rng), 0);
    for _ in 0..200 {
        let vertex = insert(&mut graph);
        link(&mut graph, vertex);
    }
    // The first few have coarser codes than those that find an anchor made for them.
    let copies = Vec::from_iter((0..150).map(|_| graph.insert(CELL, &[0.5; 8], 0)));
    copies.iter().rev().chain(&copies).for_each(|&copy| link(&mut graph, copy));
    let is_copy = |vertex: &Address| graph.point(*vertex).unwrap() == [0.5; 8];
    let copies = Vec::from_iter(copies.into_iter().filter(is_copy));
    assert!(copies.len() > 130);
    for &start in &copies {
        assert!(graph.neighbours(start).filter(is_copy).count() <= 3);
        let (mut reached, mut pending) = (BTreeSet::from([start]), vec![start]);
        while let Some(next) = pending.pop() {
            pending.extend(graph.neighbours(next).filter(|to| is_copy(to) && reached.insert(*to)));
        }
        assert_eq!(reached.len(), copies.len());
    }
}

#[test]
fn a_full_vertex_gives_up_a_covered_edge_before_a_longer_one() {
    let (graph, hub, rim) = star(3, &[[2.0, 0.0], [-5.0, 0.0], [1.0, 0.0], [0.0, 3.0]]);
    assert_eq!(graph.neighbours(hub).collect::<Vec<_>>(), [rim[2], rim[3], rim[1]]);
}

#[test]
fn an_edge_to_another_partition_is_placed_by_its_stated_length() {
    let (mut graph, hub, rim) = star(4, &[[0.0, 3.0], [1.0, 0.0]]);
    graph.add_back_edge(hub, Neighbour { address: abroad(0), distance: 4.0 });
    assert_eq!(graph.neighbours(hub).collect::<Vec<_>>(), [rim[1], abroad(0), rim[0]]);
}

#[test]
fn a_sweep_reports_a_vertex_only_once_it_has_lost_many_edges() {
    let (mut graph, hub, rim) = star(8, &[[1.0, 1.0]; 8]);
    graph.tombstone(rim[0]);
    assert_eq!(reclaim(&mut graph), []);
    rim[1..5].iter().for_each(|&address| assert!(graph.tombstone(address)));
    assert_eq!(reclaim(&mut graph), [hub]);
    assert_eq!(graph.neighbours(hub).collect::<Vec<_>>(), rim[5..]);
}

#[test]
fn one_pass_adopts_thousands_of_duplicates_that_have_no_edge_to_spare() {
    let mut graph = Graph::new(2, 4);
    let all: Vec<Address> = (0..5000).map(|_| graph.insert(CELL, &[1.0, 2.0], 0)).collect();
    let first_five = || all[..5].iter().map(|&address| Neighbour { address, distance: 0.0 });
    for &address in &all {
        graph.link(address, &first_five().collect::<Vec<_>>());
    }
    assert_eq!(graph.orphans(), all[5..]);
    graph.adopt_orphans();
    assert_eq!(graph.orphans(), []);
}

#[test]
fn edges_and_slots_level_off_when_every_vertex_is_replaced_again_and_again() {
    const LIVE: usize = 400;
    let rng = &mut StdRng::seed_from_u64(1);
    let mut graph = Graph::new(24, 16);
    let mut history = Vec::new();
    for round in 0..4 * LIVE {
        history.push(graph.insert(CELL, &near(&[0.0; 24], 1.0, rng), 0));
        link(&mut graph, history[round]);
        if round >= LIVE {
            graph.tombstone(history[round - LIVE]);
        }
        if round % 10 == 9 {
            reclaim(&mut graph).into_iter().for_each(|under_linked| link(&mut graph, under_linked));
        }
    }
    let degrees =
        graph.addresses(SlotState::Linked).map(|address| graph.neighbours(address).count());
    assert!(degrees.min() >= Some(12));
    assert_eq!((graph.counts().linked, graph.counts().free), (LIVE, 10));
}

#[test]
fn a_vertex_that_replaces_one_right_beside_it_is_given_edges_from_its_neighbours() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut graph = Graph::new(8, 12);
    let points: Vec<Vec<f32>> = (0..500).map(|_| near(&[0.0; 8], 1.0, rng)).collect();
    let mut vertices = Vec::new();
    for point in &points {
        vertices.push(graph.insert(CELL, point, 0));
        link(&mut graph, vertices[vertices.len() - 1]);
    }
    let in_degree = |graph: &Graph, vertex| {
        let sources = graph.addresses(SlotState::Linked);
        sources.filter(|&from| graph.neighbours(from).any(|to| to == vertex)).count()
    };
    let (mut before, mut after, mut cut_off) = (0, 0, 0);
    for (&old, point) in vertices.iter().zip(&points) {
        let mut graph = graph.clone();
        let new = graph.insert(CELL, &near(point, 0.001, rng), 0);
        graph.tombstone(old);
        link(&mut graph, new);
        let (had, has) = (in_degree(&graph, old), in_degree(&graph, new));
        before += had;
        after += has;
        cut_off += usize::from(had > 0 && has == 0);
    }
    assert!(cut_off == 0 && 2 * after > before, "{cut_off} cut off; {before} edges became {after}");
}
