//! Keeping track of a graph's longest vectors while it changes.

use trellis_graph::{Graph, Longest};
use trellis_types::Address;

use crate::{CELL, reclaim};

/// 2,000 vectors of length 1, and then 200 whose lengths rise from 3.
fn graph() -> (Graph, Vec<Address>) {
    let mut graph = Graph::new(2, 8);
    graph.open_cell(CELL, vec![0.0; 2]);
    let lengths = (0..2200).map(|nth| if nth < 2000 { 1.0 } else { nth as f32 / 100.0 - 17.0 });
    let insert = |(nth, length): (u32, f32)| {
        let (sin, cos) = (nth as f32).sin_cos();
        graph.insert(CELL, &[length * sin, length * cos], nth)
    };
    let addresses = (0..).zip(lengths).map(insert).collect();
    (graph, addresses)
}

fn listed(longest: &Longest, graph: &Graph) -> Vec<Address> {
    longest.list(graph).scores(&[0.0; 2]).map(|(address, _)| address).collect()
}

#[test]
fn spares_stand_in_for_deleted_vectors_until_a_new_pass_is_needed() {
    let (mut graph, _) = graph();
    let longest = Longest::of(&graph);
    for is_stale in [false, true] {
        assert_eq!(longest.digest(&graph), Longest::of(&graph).digest(&graph));
        listed(&longest, &graph).into_iter().for_each(|address| _ = graph.tombstone(address));
        assert_eq!(longest.is_stale(&graph), is_stale);
    }
    assert_eq!(listed(&Longest::of(&graph), &graph).len(), 64);
}

#[test]
fn deleting_many_short_vectors_calls_for_a_new_pass() {
    let (mut graph, addresses) = graph();
    let longest = Longest::of(&graph);
    addresses[..1000].iter().for_each(|&address| _ = graph.tombstone(address));
    assert!(longest.is_stale(&graph) && !Longest::of(&graph).is_stale(&graph));
}

#[test]
fn a_short_vector_in_the_slot_of_a_long_one_is_not_listed() {
    let (mut graph, _) = graph();
    let mut longest = Longest::of(&graph);
    let slot = listed(&longest, &graph)[0];
    graph.tombstone(slot);
    reclaim(&mut graph);
    assert_eq!(graph.insert(CELL, &[1.0, 0.0], 0), slot);
    longest.look_at_vertex(&graph, slot);
    assert!(!listed(&longest, &graph).contains(&slot));
}

#[test]
fn an_insert_at_any_point_of_a_pass_is_listed_once() {
    for slices in 0..3 {
        let (mut graph, _) = graph();
        let mut longest = Longest::new(&graph);
        (0..slices).for_each(|_| _ = longest.advance(&graph, 1));
        let inserted = graph.insert(CELL, &[50.0, 0.0], 0);
        longest.look_at_vertex(&graph, inserted);
        assert!(longest.advance(&graph, usize::MAX));
        assert_eq!(listed(&longest, &graph), listed(&Longest::of(&graph), &graph));
        assert_eq!(listed(&longest, &graph)[0], inserted);
    }
}
