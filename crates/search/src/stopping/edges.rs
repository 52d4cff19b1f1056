//! Counts of where a walk's edges have led. They show whether the graph joins the query's
//! neighbourhood to the cells around it, or leaves the walk inside one cluster.

use trellis_graph::SlabId;
use trellis_types::CellId;

use crate::local_graph::{LocalGraph, WalkVertex};

#[derive(Default)]
pub(crate) struct EdgeCounts {
    /// By slab number, how many edges have led to each slab, on this server or another.
    by_slab: Vec<u32>,
    pub slabs_reached: usize,
    pub all: usize,
    /// The edges that led to a vertex on this server: one that had been scored already, or a new one.
    pub repeats: usize,
    pub new: usize,
    sum_of_new_scores: f64,
}

impl EdgeCounts {
    /// Counts a batch of edges by the slab that each leads to. `slab_count` is how many slabs the
    /// walk has numbered.
    pub fn add_targets(&mut self, edges: &[(WalkVertex, f32)], slab_count: usize) {
        self.by_slab.resize(slab_count, 0);
        self.all += edges.len();
        for (target, _) in edges {
            let count = &mut self.by_slab[target.slab_number()];
            self.slabs_reached += usize::from(*count == 0);
            *count += 1;
        }
    }

    /// Counts what the last batch has found on this server.
    pub fn add_outcome(&mut self, repeats: usize, new_scores: &[f32]) {
        self.repeats += repeats;
        self.new += new_scores.len();
        self.sum_of_new_scores += new_scores.iter().map(|&score| f64::from(score)).sum::<f64>();
    }

    /// The share of the edges that stayed on this server.
    pub fn local_share(&self) -> f32 {
        (1 + self.repeats + self.new) as f32 / (1 + self.all) as f32
    }

    /// The mean score of the vertices that edges have found.
    pub fn mean_score(&self) -> Option<f32> {
        (self.new > 0).then(|| (self.sum_of_new_scores / self.new as f64) as f32)
    }

    /// How many edges have led to a cell, and whether it has been scanned. The cell's first slab
    /// stands for all of it.
    pub fn of_cell(&self, cell: CellId, local_graph: &LocalGraph) -> (u32, bool) {
        local_graph.number_if_met(SlabId { cell, number: 0 }).map_or((0, false), |number| {
            (self.by_slab.get(number).copied().unwrap_or(0), local_graph.is_scanned(number))
        })
    }
}
