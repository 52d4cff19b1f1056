//! Which other cells each vertex of a cell *visits*, that is, is compared with.
//!
//! The simple rule would be for each vertex to visit its nearest cells. But at 100M rows, most of
//! the cells chosen that way are wanted by only a few vertices, which rank them near last. Fetching
//! such a cell costs more than comparing with it, so it is left out.

use rustc_hash::FxHashMap;
use trellis_types::CellId;
use trellis_vector::squared_distance;

use super::Linker;
use crate::codes::encode;
use crate::dense::{Lists, Points, Targets};

/// The cells that a vertex visits are among this many that are nearest to its own.
const NEARBY_CELLS: usize = 4096;
/// The fixed cost of fetching a cell, as a share of the cost of all of one vertex's visits.
const FETCH_COST: f32 = 0.5;

/// For each other cell, the slots that are to be compared with it.
pub type VisitPlan = FxHashMap<CellId, Vec<u32>>;

/// The most other cells that a vertex visits. The more cells there are, the more of them a
/// neighbourhood is spread over.
pub fn cells_visited(cells: usize) -> usize {
    cells.isqrt().clamp(24, 128)
}

impl Linker<'_> {
    /// Plans the visits of a cell's `slots`, whose codes are `points`.
    pub fn plan_visits(&self, cell: CellId, points: Points, slots: &[u32]) -> VisitPlan {
        let (nearby, centroids) = self.nearby_cells(cell);
        let last_rank = cells_visited(self.builder.plan.router.cell_count());
        let mut nearest = Lists::new(slots.len(), last_rank);
        points.compare(slots, &mut [(&Targets::new(&centroids, points.centroid, 0), &mut nearest)]);

        // The share of a vertex's neighbours that a cell holds falls with the square of its rank,
        // and a visit of the last rank is just worth its cost.
        let profit = |rank: usize| (last_rank as f32 / rank as f32).powi(2) - 1.0;
        let mut visits = vec![(-FETCH_COST * last_rank as f32, Vec::new()); nearby.len()];
        for &slot in slots {
            for (rank, position) in (1..).zip(nearest.of(slot as usize)) {
                let (balance, visitors) = &mut visits[position as usize];
                *balance += profit(rank);
                visitors.push(slot);
            }
        }
        let worthwhile = nearby.into_iter().zip(visits).filter(|(_, (balance, _))| *balance >= 0.0);
        worthwhile.map(|(other, (_, visitors))| (other, visitors.as_slice().into())).collect()
    }

    /// The other cells that a cell's vertices may visit, and their centroids as codes. This
    /// measures every centroid, because the router reliably finds the nearest few but misses many
    /// of the nearest hundred.
    fn nearby_cells(&self, cell: CellId) -> (Vec<CellId>, Vec<u8>) {
        let router = &self.builder.plan.router;
        let own = router.centroid(cell);
        // Non-negative floats order as their bits do.
        let mut others: Vec<(u32, CellId)> = (0..router.cell_count() as u32)
            .map(CellId)
            .filter(|&other| other != cell && !self.numbering.of(other).is_empty())
            .map(|other| (squared_distance(own, router.centroid(other)).to_bits(), other))
            .collect();
        if others.len() > NEARBY_CELLS {
            others.select_nth_unstable(NEARBY_CELLS);
            others.truncate(NEARBY_CELLS);
        }
        others.sort_unstable();
        let mut centroids = Vec::new();
        others.iter().for_each(|&(_, other)| encode(router.centroid(other), own, &mut centroids));
        (others.into_iter().map(|(_, other)| other).collect(), centroids)
    }
}
