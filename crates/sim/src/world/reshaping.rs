//! Counts how the cluster and its collection changed shape, to show that runs really exercise those
//! changes.

use trellis_replica::WriteLayout;
use trellis_types::CellId;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reshaping {
    /// Servers that joined while clients were at work.
    pub joins: u64,
    /// Servers that were drained and then removed.
    pub removals: u64,
    /// `splits` counts new cells that were split off others, and `merges` counts retired cells
    /// whose vectors went to existing neighbours.
    pub splits: u64,
    pub merges: u64,
    /// Vectors that were reassigned to new cells.
    pub reassignments: u64,
    /// Machines that were paused with their clocks while cells were changing.
    pub stopped_clocks: u64,
}

impl Reshaping {
    /// Counts the splits and merges in a layout that is between two generations.
    pub(super) fn count_cells(&mut self, layout: &WriteLayout) {
        let Some(former) = &layout.former else { return };
        let (old, new) = (&former.router, &layout.router);
        let old_cells = || (0..old.cell_count() as u32).map(CellId);
        // A cell that only changes its partition is replaced by one with the same centroid.
        let is_cut = |&cell: &CellId| old_cells().all(|o| old.centroid(o) != new.centroid(cell));
        let is_merged = |&cell: &CellId| {
            let heir = new.home(old.centroid(cell));
            !old.is_retired(cell) && new.is_retired(cell) && (heir.0 as usize) < old.cell_count()
        };
        let opened = (old.cell_count() as u32..new.cell_count() as u32).map(CellId);
        self.splits += opened.filter(is_cut).count() as u64;
        self.merges += old_cells().filter(is_merged).count() as u64;
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;
    use trellis_node::Growth;

    use crate::nemesis::Fault;
    use crate::rng::SeededRng;
    use crate::run::run_world;
    use crate::scenario::Scenario;
    use crate::world::World;

    /// Too few random runs do both for a few dozen seeds to be sure of one.
    #[test]
    fn every_promise_holds_while_servers_are_drained_and_cells_change() {
        let run = |seed| {
            let mut rng = SeededRng::new(seed);
            let mut scenario = Scenario { servers: 5, ..Scenario::draw(seed, &mut rng) };
            scenario.growth =
                Some(Growth { min_writes: 10, reassignments_per_s: 2000, magnification: 8 });
            scenario.fault_kinds.extend(vec![Fault::Drain; scenario.fault_kinds.len()]);
            run_world(World::of(scenario, rng)).unwrap().reshaping
        };
        let runs: Vec<_> = (0..4).into_par_iter().map(run).collect();
        assert!(runs.iter().any(|run| run.removals > 0 && run.reassignments > 0));
    }
}
