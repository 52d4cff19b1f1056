//! The spot check: a test of a finished walk that does not rest on the graph.
//!
//! A walk cannot know of vertices that no edge has led it to, however finished it looks. So each holder then
//! scans a few of its near cells. The share of the leaders there that is new is probably missing from the
//! unscanned cells too. While that would be too many, the check takes in one more near cell. If it still is
//! once they are used up, the search [falls back](super::cells), at a cost that grows with the collection.

use trellis_types::CellId;

use super::cells::Near;
use super::{EARLY_PARTS, Walk};
use crate::ladder::effort::FEWEST_JUDGED;
use crate::schedule::budget::slots_per_step;

#[derive(Default)]
pub(super) struct SpotCheck {
    cells: Vec<CellId>,
    /// The scores of the vertices that scans have found since it began, and the walk had not.
    pub missed: Vec<f32>,
}

/// What a check has shown so far.
struct Tally {
    /// How many leaders are in its cells, and how many the walk had missed.
    checked: usize,
    missed: usize,
    /// The share of the leaders that is in cells which no holder has scanned.
    unscanned_share: f32,
}

impl Tally {
    fn missed_share(&self, excused: usize) -> f32 {
        self.missed.saturating_sub(excused) as f32
            / self.checked.saturating_sub(excused).max(1) as f32
    }

    /// About what share of the true leaders the search still lacks.
    fn lacking_share(&self, excused: usize) -> f32 {
        self.missed_share(excused) * self.unscanned_share
    }
}

impl Walk<'_, '_> {
    /// Begins the check, or widens it. Returns whether there are cells to scan.
    pub(super) fn spot_check(&mut self) -> bool {
        let (walk, allowed) = (&self.baton.progress.walk, self.notes.counts.rules.missed_share);
        if walk.effort.is_fixed || self.baton.climb.scans_ranked() {
            return false;
        }
        let cells = if self.notes.counts.spot_check.is_none() {
            self.first_checked_cells()
        } else if self.tally().is_some_and(|tally| tally.lacking_share(0) > allowed) {
            Vec::from_iter(self.unchecked().next().map(|near| near.cell))
        } else {
            return false;
        };
        cells.iter().for_each(|&cell| _ = self.baton.progress.walk.cells.require(cell));
        self.notes.counts.spot_check.get_or_insert_default().cells.extend(&cells);
        !cells.is_empty()
    }

    /// The sample is small, and walks that are well within their target have a miss in it now and then.
    /// So one is excused, unless a scan of the whole collection costs no more than a walk may.
    pub(super) fn has_failed_spot_check(&self) -> bool {
        let Some(tally) = self.tally() else { return false };
        let (rules, cells) = (&self.notes.counts.rules, &self.baton.progress.walk.cells);
        let slots = cells.mean_slots() * self.graph.layout.router.cells_in_use() as f32;
        let scan_steps = (slots / slots_per_step(self.point.len())).ceil() as usize;
        if scan_steps <= rules.most_steps {
            // A long walk's results are scattered, so its check has few of them. The scan is better evidence.
            let has_paid_for_scan = self.steps() >= scan_steps.max(rules.most_steps / EARLY_PARTS);
            return has_paid_for_scan || tally.missed_share(0) > rules.missed_share;
        }
        tally.lacking_share(1) > rules.missed_share && self.unchecked().next().is_none()
    }

    /// A long walk has shown that its results are hard to find, and they lie in many cells. So the check
    /// is in proportion to the walk, which also bounds its share of the cost.
    fn first_checked_cells(&self) -> Vec<CellId> {
        let counts = &self.notes.counts;
        let count =
            (self.steps() - counts.earlier_steps) as f32 / counts.rules.steps_per_checked_cell;
        // The walk began in the entry cells, so it is least likely to have missed anything there.
        // But the rung's own cells are scanned anyway, so they come first.
        let due =
            Vec::from_iter(self.baton.progress.walk.cells.due_near(self.baton.climb.near_cells()));
        let (mut cells, others): (Vec<&Near>, Vec<&Near>) =
            self.unchecked().partition(|near| due.contains(&near.cell));
        let near = |is_entry| others.iter().copied().filter(move |near| near.is_entry == is_entry);
        let mut entries = near(true);
        let more = (count as usize).saturating_sub(cells.len());
        cells.extend(near(false).chain(&mut entries).take(more));
        // Entry cells are likeliest to have the very best, and a search for few has no others to make up for that.
        cells.extend(entries.filter(|_| self.baton.query.k < FEWEST_JUDGED));
        cells.into_iter().map(|near| near.cell).collect()
    }

    /// The near cells on this server that have not been scanned, nearest first.
    fn unchecked(&self) -> impl Iterator<Item = &Near> {
        let cells = &self.baton.progress.walk.cells;
        let open = cells.near.iter().filter(|near| !cells.is_scanned(near.cell));
        open.filter(|near| self.graph.partition_here(near.cell).is_some())
    }

    fn tally(&self) -> Option<Tally> {
        let leaders = &self.notes.beam.best[..self.leaders()];
        let (check, last) = self.notes.counts.spot_check.as_ref().zip(leaders.last())?;
        let cells = leaders.iter().map(|found| found.address.cell);
        let checked = cells.clone().filter(|cell| check.cells.contains(cell)).count();
        let missed = check.missed.iter().filter(|&&score| score < last.score).count();
        let unscanned = cells.filter(|&cell| !self.baton.progress.walk.cells.is_scanned(cell));
        let unscanned_share = unscanned.count() as f32 / leaders.len() as f32;
        Some(Tally { checked, missed, unscanned_share })
    }
}
