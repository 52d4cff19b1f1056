//! Queries among *diffuse* cells, whose centroids are nearer to them than most of their results are.
//!
//! Such a centroid is the mean of unlike vectors, so it is fairly near to any query. Tight cells then come last in
//! the router's order whatever they hold, so no scan of near cells sees them, and few edges lead into them. What still
//! says something of them is the query's *residual*: its difference from the nearest centroid.

use std::iter::zip;

use trellis_graph::Router;
use trellis_routing::NEAR_CELLS;
use trellis_types::CellId;
use trellis_vector::{Scoring, dot, squared_distance};

use super::Walk;
use crate::baton::cell_queue::ENTRY_CELLS;
use crate::baton::filtering::Plan;
use crate::ladder::effort::FEWEST_JUDGED;

/// So many of the best vertices are examined. Every search keeps at least these, so the rule does not vary with k.
const EXAMINED: usize = 3 * FEWEST_JUDGED;

struct Diffuse<'a> {
    nearest: &'a [f32],
    residual: Vec<f32>,
    /// Whether even the last near cell is diffuse.
    fills_near_cells: bool,
}

impl Walk<'_, '_> {
    /// Whether the query is among diffuse cells, and its results may be in any cell. That is so if no near cell is of
    /// another kind, or if one of the best vertices is in a farther cell that the residual points away from,
    /// and fewer edges than usual have led to it.
    pub(super) fn is_lost_among_diffuse_cells(&self) -> bool {
        let Some(diffuse) = self.diffuse() else { return false };
        let near = &self.baton.progress.walk.cells.near;
        let (usual, visited) = (self.sightings(), &self.notes.visited);
        let best = self.notes.beam.best.iter().take(EXAMINED).map(|found| found.address);
        let cells = best.filter(|&at| f32::from(visited.sightings(at)) < usual).map(|at| at.cell);
        let farther = cells.filter(|&cell| near.iter().all(|near| near.cell != cell));
        let is_behind =
            |centroid| dot(&difference(centroid, diffuse.nearest), &diffuse.residual) < 0.0;
        diffuse.fills_near_cells || farther.filter_map(|cell| self.centroid(cell)).any(is_behind)
    }

    /// Among diffuse cells, the `count` cells that lie farthest along the residual, with their centroids' scores.
    pub(super) fn cells_along_residual(&self, router: &Router, count: usize) -> Vec<(CellId, f32)> {
        let Some(Diffuse { residual, .. }) = self.diffuse() else { return Vec::new() };
        let score = |cell| self.scoring.score(self.point, router.centroid(cell));
        let order = router.nearest_widely(Scoring::Dot, &residual, count);
        order.into_iter().map(|(cell, _)| (cell, score(cell))).collect()
    }

    /// It is `None` unless most of the entry cells' centroids are nearer than the median of the ten best vertices.
    fn diffuse(&self) -> Option<Diffuse<'_>> {
        let walk = &self.baton.progress.walk;
        // A filter thins the vertices out, which makes no cell more diffuse.
        let share = if let Plan::Walk(share) = walk.filtering.plan { share } else { 1.0 };
        let rank = (share * (FEWEST_JUDGED / 2) as f32).ceil() as usize;
        let median = self.notes.beam.best.get(rank.saturating_sub(1))?;
        // Under the dot product a query's length means nothing, so it is given that vertex's.
        let (stretch, limit) = match self.scoring {
            Scoring::L2 => (1.0, median.score),
            Scoring::Dot => {
                let stretch = median.length / self.length;
                (stretch, 2.0 * (median.length.powi(2) + stretch * median.score))
            }
        };
        // The router has measured these distances already, and they settle most searches.
        if self.scoring == Scoring::L2 && walk.cells.near.get(ENTRY_CELLS / 2)?.score >= limit {
            return None;
        }
        let query = Vec::from_iter(self.point.iter().map(|x| x * stretch));
        let near = walk.cells.near.iter().take(NEAR_CELLS).filter_map(|at| self.centroid(at.cell));
        let mut near = Vec::from_iter(near.map(|at| (squared_distance(&query, at), at)));
        near.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        // With fewer cells than these, none is crowded out.
        let (last, nearest) = (near.get(NEAR_CELLS - 1)?.0, near[0].1);
        (stretch > 0.0 && near[ENTRY_CELLS / 2].0 < limit).then(|| Diffuse {
            nearest,
            residual: difference(&query, nearest),
            fills_near_cells: last < limit,
        })
    }

    /// An earlier holder may have met cells that this server has yet to learn of.
    fn centroid(&self, cell: CellId) -> Option<&[f32]> {
        let router = &self.graph.layout.router;
        ((cell.0 as usize) < router.cell_count()).then(|| router.centroid(cell))
    }
}

fn difference(of: &[f32], from: &[f32]) -> Vec<f32> {
    zip(of, from).map(|(x, from)| x - from).collect()
}
