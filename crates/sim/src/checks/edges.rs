//! Checks that no edge points at a slot that is free for reuse. Clients cannot see such an edge,
//! and the `check` request cannot once the slot has been reused, so this looks inside the replicas
//! during the run. At the end of a run, it also checks that no vertex is left without edges.

use std::collections::BTreeMap;

use trellis_cluster::REPLICAS;
use trellis_graph::{Graph, SlotState};
use trellis_types::{Address, PartitionId};

use super::{Breach, Rule};

/// `replicas` has the graphs that may answer searches. They have applied different prefixes of
/// their logs, so an edge or a free slot counts only if all of a partition's replicas have it. A free
/// slot also counts only if its partition `is_current`: no replica has ever got further than these.
pub fn no_dangling_edge(
    replicas: &BTreeMap<PartitionId, Vec<Graph>>,
    is_current: impl Fn(PartitionId) -> bool,
) -> Result<(), Breach> {
    let complete = || replicas.values().filter(|graphs| graphs.len() >= REPLICAS);
    let owners =
        replicas.iter().filter(|(id, graphs)| graphs.len() >= REPLICAS && is_current(**id));
    let owners = Vec::from_iter(owners.map(|(_, graphs)| graphs));
    let is_free = |slot: Address| {
        let owner = owners.iter().find(|graphs| graphs[0].holds(slot.cell));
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
    let has_others = graphs().map(|graph| graph.counts().live()).sum::<usize>() > 1;
    let edgeless = |graph: &Graph| {
        graph.addresses(SlotState::Linked).find(|&vertex| graph.neighbours(vertex).next().is_none())
    };
    match graphs().find_map(edgeless).filter(|_| has_others) {
        Some(vertex) => Rule::GraphIsSound.broken(format!("{vertex:?} has no edges")),
        None => Ok(()),
    }
}
