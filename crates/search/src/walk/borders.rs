//! Rules out the cells that the cluster around the query does not reach into.
//!
//! A walk should begin in each of the nearest cells, since a cluster may be split between them. But where a
//! cell holds several separate clusters, the next nearest centroids are of unrelated ones. A search that
//! wanted those cells would make hand-offs in vain, and be partial whenever one of them was lost.

use rustc_hash::FxHashMap;
use trellis_types::CellId;
use trellis_vector::{Scoring, squared_distance};

use super::Walk;
use crate::ladder::effort::FEWEST_JUDGED;

/// A cluster ends within so many standard deviations of its leaders' mean, in any direction.
const CLUSTER_SIGMAS: f32 = 5.0;

impl Walk<'_, '_> {
    pub(super) fn rule_out_unreached_cells(&mut self) {
        let (router, walk) = (&self.graph.layout.router, &self.baton.progress.walk);
        // While cells change, or after a revival, a vector need not be in its nearest cell.
        let are_all_at_home = self.graph.layout.former.is_none() && walk.misplaced.is_empty();
        let is_within_cluster = self.scoring == Scoring::L2
            && self.notes.beam.score_at(self.baton.judged()) < walk.cells.home_score;
        if !(are_all_at_home && is_within_cluster) || self.is_off_the_data() {
            return;
        }
        let distance = |point: &[f32], cell: CellId| {
            ((cell.0 as usize) < router.cell_count())
                .then(|| squared_distance(point, router.centroid(cell)))
        };
        let leaders = self.notes.beam.best[..self.leaders()].iter().filter_map(|found| {
            let point = self.graph.point_of(found.address)?;
            Some((distance(&point, found.address.cell)?, point))
        });
        let leaders = Vec::from_iter(leaders);
        let mut known = FxHashMap::default();
        let mut may_reach = |cell| {
            let margins =
                leaders.iter().filter_map(|(own, point)| Some(distance(point, cell)? - own));
            *known.entry(cell).or_insert_with(|| may_reach_zero(&Vec::from_iter(margins)))
        };
        let walk = &mut self.baton.progress.walk;
        for near in walk.cells.near.iter_mut().filter(|near| near.is_entry && !near.is_held) {
            near.is_entry = may_reach(near.cell);
        }
        self.notes.remote.retain(|candidate| may_reach(candidate.address.cell));
    }
}

/// `margins` say how much farther each leader is from a cell's centroid than from its own.
fn may_reach_zero(margins: &[f32]) -> bool {
    let count = margins.len() as f32;
    let mean = margins.iter().sum::<f32>() / count;
    let variance = margins.iter().map(|margin| (margin - mean).powi(2)).sum::<f32>() / count;
    margins.len() < FEWEST_JUDGED || mean <= CLUSTER_SIGMAS * variance.sqrt()
}
