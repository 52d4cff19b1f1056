//! A model of where queries will search. Each sampled point stands for a query, whose
//! *neighbourhood* is its nearest cells, each weighted by its expected share of the results.

use arrayvec::ArrayVec;
use rayon::prelude::*;
use trellis_graph::{NEAR_CELLS, Router};
use trellis_vector::Scoring;

/// The last of a neighbourhood's cells gets `exp(-DECAY)` times the share of the first.
const DECAY: f32 = 2.5;
/// The most that a neighbourhood's shares add up to. The rest of a byte's range is left for the
/// bonus that `Coverage` adds.
pub const WHOLE: f32 = 208.0;

/// A cell's or a partition's share of one query's neighbourhood.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub query: u32,
    pub weight: u8,
}

/// A query's cells and their shares, its home first.
pub type Neighbourhood = ArrayVec<(u32, u8), NEAR_CELLS>;

/// The neighbourhoods of a sample of queries.
pub struct Neighbourhoods {
    /// In order of their homes. Cells with close numbers are mostly near each other, so a pass over
    /// the cells finds their queries in the cache.
    pub cells: Vec<Neighbourhood>,
    /// How many of the queries each cell is the home of, which estimates its size.
    pub sizes: Vec<u32>,
}

impl Neighbourhoods {
    pub fn of_points(router: &Router, points: &[f32]) -> Self {
        let cells = points.par_chunks_exact(router.dim()).map(|point| shares(router, point));
        let mut cells: Vec<_> = cells.collect();
        cells.par_sort_unstable_by_key(|near| near[0].0);
        let mut sizes = vec![0; router.cell_count()];
        for near in &cells {
            sizes[near[0].0 as usize] += 1;
        }
        Self { cells, sizes }
    }

    /// For each cell, the nearest three cells of every query whose home it is, with weights that add up
    /// to one. The list includes the cell itself.
    pub fn adjacent(&self) -> Vec<Vec<(u32, f32)>> {
        let mut adjacent = vec![Vec::new(); self.sizes.len()];
        for near in &self.cells {
            let weight = 1.0 / (3.0 * self.sizes[near[0].0 as usize] as f32);
            adjacent[near[0].0 as usize]
                .extend(near.iter().take(3).map(|&(cell, _)| (cell, weight)));
        }
        adjacent.into_par_iter().map(totals).collect()
    }

    /// Samples about `limit` of the queries. Returns each group of cells' shares in their
    /// neighbourhoods, and the number of queries sampled.
    pub fn by_group(
        &self,
        limit: usize,
        groups: usize,
        group_of: impl Fn(u32) -> u32,
    ) -> (Vec<Vec<Share>>, usize) {
        let mut shares = vec![Vec::<Share>::new(); groups];
        let queries = self.cells.iter().step_by(self.cells.len().div_ceil(limit).max(1));
        let count = queries.len();
        for (query, near) in (0..).zip(queries) {
            for &(cell, weight) in near {
                let shares = &mut shares[group_of(cell) as usize];
                match shares.last_mut() {
                    Some(last) if last.query == query => last.weight += weight,
                    _ => shares.push(Share { query, weight }),
                }
            }
        }
        (shares, count)
    }
}

/// Each number that has any weights, with their sum.
pub fn totals(mut weights: Vec<(u32, f32)>) -> Vec<(u32, f32)> {
    weights.sort_unstable_by_key(|weight| weight.0);
    let sum = |same: &[(u32, f32)]| (same[0].0, same.iter().map(|weight| weight.1).sum());
    weights.chunk_by(|a, b| a.0 == b.0).map(sum).collect()
}

/// A query's nearest cells and their shares. The nearer a query is to a cell's boundary, the more
/// of its neighbours lie beyond it, so a cell's share decays with how much farther its centroid is
/// than the nearest. The decay is scaled to the spread of this query's own distances.
fn shares(router: &Router, point: &[f32]) -> Neighbourhood {
    let near = router.near_cells(Scoring::L2, point);
    let first = near[0].1;
    let span = (near[near.len() - 1].1 - first).max(f32::MIN_POSITIVE);
    let odds = |distance: f32| (-DECAY * (distance - first) / span).exp();
    let total: f32 = near.iter().map(|&(_, distance)| odds(distance)).sum();
    near.iter().map(|&(cell, distance)| (cell.0, (WHOLE * odds(distance) / total) as u8)).collect()
}
