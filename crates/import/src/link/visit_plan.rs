//! Which other cells each vertex of a cell *visits*, that is, is compared with.
//!
//! The simple rule would be for each vertex to visit its nearest cells. But at 100M rows, most of
//! the cells chosen that way are wanted by only a few vertices, which rank them near last. Fetching
//! such a cell costs more than comparing with it, so it is left out.
//!
//! Nor is a vertex compared with all of a cell that it visits. Its neighbours there are on the side
//! that faces it, so it skips each block of the cell whose guide is beyond the vertex's *reach*.

use std::ops::Range;

use rustc_hash::FxHashMap;
use trellis_types::CellId;
use trellis_vector::Scoring;

use super::Linker;
use crate::codes::encode;
use crate::dense::{Lists, Points, Targets};

/// The cells that a vertex visits are among this many that are nearest to its own.
const NEARBY_CELLS: usize = 4096;
/// The fixed cost of fetching a cell, as a share of the cost of all of one vertex's visits.
const FETCH_COST: f32 = 0.5;

pub struct VisitPlan {
    /// For each cell, the rows of other cells that are to be compared with it.
    pub visitors: FxHashMap<CellId, Vec<u32>>,
    /// Each row's reach, as a squared distance.
    pub reaches: Vec<f32>,
}

/// The most other cells that a vertex visits. The more cells there are, the more of them a
/// neighbourhood is spread over.
pub fn cells_visited(cells: usize) -> usize {
    (cells.isqrt() * 5 / 4).clamp(32, 160)
}

/// A vertex's reach is its distance to the centroid of this rank. It sees about half of that cell,
/// more of the nearer ones and less of the farther.
fn reach_rank(cells_visited: usize) -> usize {
    cells_visited / 8 + 6
}

impl VisitPlan {
    pub fn new(rows: usize) -> Self {
        Self { visitors: FxHashMap::default(), reaches: vec![f32::INFINITY; rows] }
    }

    /// Plans the visits of a cell's `rows`, whose codes are `points`.
    pub fn add(&mut self, linker: &Linker, cell: CellId, points: Points, rows: Range<usize>) {
        let (nearby, centroids) = linker.nearby_cells(cell);
        let last_rank = cells_visited(linker.builder.plan.router.cell_count());
        let (slots, mut nearest) =
            (Vec::from_iter(0..rows.len() as u32), Lists::new(rows.len(), last_rank));
        points
            .compare(&slots, &mut [(&Targets::new(&centroids, points.centroid, 0), &mut nearest)]);

        // The share of a vertex's neighbours that a cell holds falls with the square of its rank,
        // and a visit of the last rank is just worth its cost.
        let profit = |rank: usize| (last_rank as f32 / rank as f32).powi(2) - 1.0;
        let mut visits = vec![(-FETCH_COST * last_rank as f32, Vec::new()); nearby.len()];
        for (slot, row) in rows.enumerate() {
            for (rank, (position, distance)) in (1..).zip(nearest.with_distances(slot)) {
                let (balance, visitors) = &mut visits[position as usize];
                *balance += profit(rank);
                visitors.push(row as u32);
                if rank == reach_rank(last_rank) {
                    self.reaches[row] = distance;
                }
            }
        }
        for (other, (balance, visitors)) in nearby.into_iter().zip(visits) {
            if balance >= 0.0 {
                self.visitors.entry(other).or_default().extend(visitors);
            }
        }
    }
}

impl Linker<'_> {
    /// The other cells that a cell's vertices may visit, and their centroids as codes.
    fn nearby_cells(&self, cell: CellId) -> (Vec<CellId>, Vec<u8>) {
        let router = &self.builder.plan.router;
        let own = router.centroid(cell);
        let near = router.nearest_widely(Scoring::L2, own, NEARBY_CELLS).into_iter();
        let is_other = |&other: &CellId| other != cell && !self.numbering.of(other).is_empty();
        let others = Vec::from_iter(near.map(|(other, _)| other).filter(is_other));
        let mut centroids = Vec::new();
        others.iter().for_each(|&other| encode(router.centroid(other), own, &mut centroids));
        (others, centroids)
    }
}
