//! The spot check: a test of a finished walk that does not rest on the graph.
//!
//! A walk cannot know of vertices that no edge has led it to, however finished it looks. So each holder then
//! scans a few of its near cells. If too many of the best vertices in them are new, the walk has probably
//! missed as many elsewhere, and the search [falls back](super::cells).

use trellis_types::CellId;

use super::Walk;

#[derive(Default)]
pub(super) struct SpotCheck {
    cells: Vec<CellId>,
    /// The scores of the vertices that scans have found since it began, and the walk had not.
    pub missed: Vec<f32>,
}

impl Walk<'_, '_> {
    /// Begins the check, unless it has been made. Returns whether there are cells to scan.
    ///
    /// A long walk has shown that its results are hard to find, and they lie in many cells. So the check
    /// is in proportion to the walk, which also bounds its share of the cost.
    pub(super) fn spot_check(&mut self) -> bool {
        let (steps, counts) = (self.steps(), &mut self.notes.counts);
        let walk = &mut self.baton.progress.walk;
        if counts.spot_check.is_some() || walk.effort.is_fixed || walk.cells.is_falling_back() {
            return false;
        }
        let count = (steps - counts.earlier_steps) as f32 / counts.rules.steps_per_checked_cell;
        // The walk began in the entry cells, so it is least likely to have missed anything there.
        let near = |is_entry| walk.cells.near.iter().filter(move |near| near.is_entry == is_entry);
        let order = near(false).chain(near(true)).map(|near| near.cell);
        let open = order.filter(|&cell| !walk.cells.is_scanned(cell));
        let here = open.filter(|&cell| self.graph.partition_here(cell).is_some());
        let cells = Vec::from_iter(here.take(count as usize));
        cells.iter().for_each(|&cell| _ = walk.cells.require(cell));
        !counts.spot_check.insert(SpotCheck { cells, missed: Vec::new() }).cells.is_empty()
    }

    pub(super) fn has_failed_spot_check(&self) -> bool {
        let (leaders, counts) = (&self.notes.beam.best[..self.leaders()], &self.notes.counts);
        counts.spot_check.as_ref().zip(leaders.last()).is_some_and(|(check, last)| {
            let sample = leaders.iter().filter(|found| check.cells.contains(&found.address.cell));
            let missed = check.missed.iter().filter(|&&score| score < last.score);
            missed.count() as f32 > counts.rules.missed_share * sample.count() as f32
        })
    }
}
