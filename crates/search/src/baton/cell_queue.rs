//! The part of a baton that says which cells a search has scanned, and which it has yet to.

use serde::{Deserialize, Serialize};
use trellis_routing::{NEAR_CELLS, NearCell};
use trellis_types::CellId;

use crate::graph::beam::Found;
use crate::ladder::effort::{FEWEST_JUDGED, Rules};

/// A walk begins in so many of the nearest cells.
pub(crate) const ENTRY_CELLS: usize = 4;
/// The fallback's patience is this many times as long if a list of far groups has had no room for some.
pub(crate) const PATIENCE_FOR_UNLISTED: usize = 6;
/// It is also longer in proportion if cells have fewer vertices than this.
const SMALL_CELL: usize = 700;
/// The gain of all of a ranked scan's cells together. Each one's falls with its rank, so that the baton makes no
/// hand-off for the last few of many.
const FALLBACK_GAIN: f32 = 100.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CellQueue {
    /// The query's nearest cells, under each router that is in use.
    pub near: Vec<Near>,
    /// The best score of a centroid, and how much worse that of the last near cell is.
    pub home_score: f32,
    pub spread: f32,
    /// Unscanned cells, each with the best score that a vertex in it is thought to have.
    pub hints: Vec<(CellId, f32)>,
    pub has_unlisted_groups: bool,
    /// The ranked scan's order, and how many cells each router was asked for. That is zero before it begins.
    pub ranked: Vec<CellId>,
    pub asked: usize,
    /// The cells that have been scanned, in ascending order, and how many vertices they had.
    pub scanned: Vec<CellId>,
    pub slots: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Near {
    pub cell: CellId,
    pub score: f32,
    /// Whether it is near enough for a walk to begin there.
    pub is_entry: bool,
    /// Whether it is the home, or a little noise could have made it so.
    may_be_home: bool,
    /// Whether a holder has had the cell, and whether an edge has led into it.
    pub is_held: bool,
    pub is_reached: bool,
}

impl CellQueue {
    pub fn new(nearest: &[NearCell]) -> Self {
        let home_score = nearest.iter().map(|near| near.score).fold(f32::INFINITY, f32::min);
        let spread = nearest[nearest.len().min(NEAR_CELLS) - 1].score - home_score;
        let mut queue = Self { home_score, spread, ..Self::default() };
        queue.add_near(nearest);
        queue
    }

    pub fn add_near(&mut self, nearest: &[NearCell]) {
        let known = self.near.len();
        self.near.reserve(nearest.len());
        for (rank, &NearCell { cell, score, must_scan }) in nearest.iter().enumerate() {
            if self.near[..known].iter().all(|near| near.cell != cell) {
                let (is_entry, is_held, is_reached) = (rank < ENTRY_CELLS, false, false);
                self.near.push(Near {
                    cell,
                    score,
                    is_entry,
                    may_be_home: must_scan,
                    is_held,
                    is_reached,
                });
            }
            if must_scan && known > 0 {
                self.require(cell);
            }
        }
    }

    /// Has the cells scanned that may be the home. Returns whether that is news.
    pub fn require_homes(&mut self) -> bool {
        let positions = 0..self.near.len();
        positions
            .filter(|&at| self.near[at].may_be_home && self.require(self.near[at].cell))
            .count()
            > 0
    }

    /// Has a cell scanned whatever the results are. Returns whether that is news.
    pub fn require(&mut self, cell: CellId) -> bool {
        let hint = (cell, f32::NEG_INFINITY);
        let is_new = !self.is_scanned(cell) && !self.hints.contains(&hint);
        self.hints.extend(is_new.then_some(hint));
        is_new
    }

    /// Whether a ranked scan has begun.
    pub fn has_order(&self) -> bool {
        self.asked > 0
    }

    pub fn forget_order(&mut self) {
        (self.ranked, self.asked) = Default::default();
    }

    /// Those of the first `count` near cells that have yet to be scanned.
    pub fn due_near(&self, count: usize) -> impl Iterator<Item = CellId> {
        self.near.iter().take(count).map(|near| near.cell).filter(|&cell| !self.is_scanned(cell))
    }

    /// The near cells, and then the ranked scan's order if it has begun.
    pub fn nearest(&self) -> impl Iterator<Item = CellId> {
        self.near.iter().map(|near| near.cell).chain(self.ranked.iter().copied())
    }

    pub fn is_scanned(&self, cell: CellId) -> bool {
        self.scanned.binary_search(&cell).is_ok()
    }

    /// How many cells have been held or scanned.
    pub fn done(&self) -> usize {
        self.scanned.len() + self.near.iter().filter(|near| near.is_held).count()
    }

    /// How far down its order the fallback must go, given the `best` vertices.
    pub fn patience(&self, best: &[Found], rules: &Rules) -> usize {
        let mut useful = Vec::from_iter(best.iter().map(|found| found.address.cell));
        useful.sort_unstable();
        // The farthest of many would be farther than the farthest of few, although no more of the rest are missed.
        let mut excused = best.len().saturating_sub(1) / (3 * FEWEST_JUDGED);
        let last = self.ranked.iter().rposition(|cell| {
            let from = &useful[useful.partition_point(|other| other < cell)..];
            let left = excused.checked_sub(from.iter().take_while(|&other| other == cell).count());
            left.inspect(|&left| excused = left).is_none()
        });
        self.patience_after(last.map_or(0, |last| last + 1), rules)
    }

    /// How many cells any scan must cover, if the last that has been of use is at this rank, counting from 1.
    pub fn patience_after(&self, rank: usize, rules: &Rules) -> usize {
        let least =
            rules.patience * if self.has_unlisted_groups { PATIENCE_FOR_UNLISTED } else { 1 };
        let least = least.max(least * SMALL_CELL * self.scanned.len() / self.slots.max(1));
        least + (rules.patience_per_cell * rank as f32) as usize
    }

    /// Those of the ranked scan's first `count` cells that it has yet to scan, each with its [gain](crate::handoff::gain).
    pub fn due(&self, count: usize) -> Vec<(CellId, f32)> {
        let first = 2.0 * FALLBACK_GAIN / count.min(self.ranked.len()) as f32;
        let gain = |rank| first * (count - rank) as f32 / count as f32;
        let due = self.ranked.iter().take(count).enumerate().filter(|at| !self.is_scanned(*at.1));
        due.map(|(rank, &cell)| (cell, gain(rank))).collect()
    }
}
