//! No edge points at a slot that is free for reuse. Clients cannot see this, and `check` cannot once
//! the slot has been taken again, so this looks inside the replicas while the run goes on. At its
//! end, no vertex may be left without edges.

use std::collections::BTreeMap;

use trellis_cluster::REPLICAS;
use trellis_graph::{Graph, SlotState};
use trellis_types::{Address, PartitionId};

use super::{Breach, Rule};

/// `replicas` has the graphs that may answer searches. They are at different points of their logs,
/// so only what all of a partition's agree on counts.
pub fn no_dangling_edge(replicas: &BTreeMap<PartitionId, Vec<Graph>>) -> Result<(), Breach> {
    let complete = || replicas.values().filter(|graphs| graphs.len() >= REPLICAS);
    let is_free = |slot: Address| {
        let owner = complete().find(|graphs| graphs[0].holds(slot.cell));
        owner.is_some_and(|graphs| graphs.iter().all(|graph| graph.state(slot) == SlotState::Free))
    };
    for graphs in complete() {
        for from in graphs[0].addresses(SlotState::Linked) {
            for to in graphs[0].neighbours(from).filter(|&to| is_free(to)) {
                if graphs.iter().all(|graph| graph.neighbours(from).any(|target| target == to)) {
                    return Rule::GraphIsSound
                        .broken(format!("{from:?} points at the free {to:?}"));
                }
            }
        }
    }
    Ok(())
}

/// Once no work is left, every vertex has an edge, unless it is the only one.
pub fn no_vertex_without_edges(replicas: &BTreeMap<PartitionId, Vec<Graph>>) -> Result<(), Breach> {
    let graphs = || replicas.values().map(|graphs| &graphs[0]);
    let has_company = graphs().map(|graph| graph.counts().live()).sum::<usize>() > 1;
    let edgeless = |graph: &Graph| {
        graph.addresses(SlotState::Linked).find(|&vertex| graph.neighbours(vertex).next().is_none())
    };
    match graphs().find_map(edgeless).filter(|_| has_company) {
        Some(vertex) => Rule::GraphIsSound.broken(format!("{vertex:?} has no edges")),
        None => Ok(()),
    }
}
