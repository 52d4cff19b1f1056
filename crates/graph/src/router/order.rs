//! Goes through all of a router's cells, nearest first, at a cost in proportion to how many are taken.

use rustc_hash::FxHashSet;
use trellis_types::CellId;
use trellis_vector::{Ranked, Scoring};

use super::{NEAR_CELLS, Router};

/// Each round yields this many times as many cells as all before it.
const GROWTH: usize = 4;
/// A round measures this many cells exactly for each that it yields.
const MEASURED_PER_CELL: usize = 2;

/// Every cell in use exactly once, with its exact score. The [near cells](Router::near_cells) come
/// first. The rest come in rounds, each from a wider lookup and each in order. A round may begin with
/// a few cells that an earlier one missed. The sequence is the same on every machine.
pub struct CellOrder<'a> {
    router: &'a Router,
    scoring: Scoring,
    point: &'a [f32],
    /// The cells of all rounds so far, of which `taken` have been yielded.
    cells: Vec<(CellId, f32)>,
    taken: usize,
}

impl Router {
    pub fn cells_in_order<'a>(&'a self, scoring: Scoring, point: &'a [f32]) -> CellOrder<'a> {
        let cells = self.near_cells(scoring, point).to_vec();
        CellOrder { router: self, scoring, point, cells, taken: 0 }
    }

    /// Up to `count` cells: the first of the [near cells](Self::near_cells), and then the best others.
    pub fn nearest(&self, scoring: Scoring, point: &[f32], count: usize) -> Vec<(CellId, f32)> {
        let mut order = self.cells_in_order(scoring, point);
        order.nth(count.saturating_sub(1));
        order.cells[1..].sort_by(|a, b| a.1.total_cmp(&b.1));
        order.cells.truncate(count);
        order.cells
    }

    /// The `count` cells that score best, best first, from one lookup that is wide enough for so many.
    /// The first need not be the home. The result is exact if `count` is half of the cells or more.
    pub fn nearest_widely(
        &self,
        scoring: Scoring,
        point: &[f32],
        count: usize,
    ) -> Vec<(CellId, f32)> {
        let count = count.min(self.cells_in_use);
        // More cells are spread over more groups, but not in proportion. Each level's groups must
        // also hold several times as many members as are kept.
        let widening = (count as f32 / NEAR_CELLS as f32).sqrt().max(1.0);
        let width = |level: usize| match level {
            _ if MEASURED_PER_CELL * count >= self.cells_in_use => usize::MAX,
            0 => (MEASURED_PER_CELL * count).max(NEAR_CELLS),
            _ => {
                ((self.width(scoring, level) as f32 * widening) as usize).max(count >> (2 * level))
            }
        };
        let mut ranked = Vec::with_capacity(MEASURED_PER_CELL * count);
        // Groups whose cells have mostly been retired may hold too few.
        for least in [0, count] {
            if ranked.len() < count {
                ranked.clear();
                self.look_up(
                    scoring,
                    point,
                    |level| width(level).max(least),
                    |cell| ranked.push(cell),
                );
            }
        }
        if ranked.len() > count {
            ranked.select_nth_unstable(count);
            ranked.truncate(count);
        }
        ranked.sort_unstable();
        ranked.into_iter().map(scored_cell).collect()
    }
}

pub(super) fn scored_cell(ranked: Ranked) -> (CellId, f32) {
    (CellId(ranked.number()), ranked.score())
}

impl Iterator for CellOrder<'_> {
    type Item = (CellId, f32);

    fn next(&mut self) -> Option<Self::Item> {
        if self.taken == self.cells.len() && self.taken < self.router.cells_in_use {
            let known = FxHashSet::from_iter(self.cells.iter().map(|&(cell, _)| cell));
            let round = self.router.nearest_widely(self.scoring, self.point, GROWTH * self.taken);
            self.cells.extend(round.into_iter().filter(|(cell, _)| !known.contains(cell)));
        }
        self.cells.get(self.taken).copied().inspect(|_| self.taken += 1)
    }
}
