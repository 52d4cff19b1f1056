//! The check of the query's *far side*: the place opposite its results.
//!
//! Edges vouch only for what is near the results. A vertex on the far side is as near to the query as they are,
//! and twice as far from them. The router does not lead to it either if its cluster is small, since the results'
//! own cells score better. A blend of two vectors has one of them just there. So a search reflects the centre of
//! its results in the query, and scans the cells in which that point would be saved.
//!
//! The lowest rung that scans does so only if its results lie on one side, or the query is off the data. Around any
//! other query, the lookup and the scans seldom find anything.

use trellis_types::{CellId, Phase};
use trellis_vector::{Scoring, dot, squared_distance};

use super::Walk;
use crate::baton::cell_queue::PATIENCE_FOR_UNLISTED;
use crate::baton::walk_state::WalkState;
use crate::ladder::effort::FEWEST_JUDGED;

/// A query that is like its results is as far from their centre as they are. That makes up about half of its
/// squared distance from them. Beyond this share, they all lie on one side of it.
const ONE_SIDED: f32 = 0.6;
/// A search that doubts its edges scans this many times as many of the far side's cells.
const IN_DOUBT: f32 = 4.0;

struct FarSide {
    reflection: Vec<f32>,
    is_one_sided: bool,
}

impl Walk<'_, '_> {
    /// Whether the results all lie on one side of the query, and its other side is in other cells.
    pub(super) fn is_between_clusters(&self) -> bool {
        let router = self.graph.layout.starting_router();
        self.far_side().is_some_and(|side| {
            side.is_one_sided && !self.has_result_in(router.home(&side.reflection))
        })
    }

    fn has_result_in(&self, cell: CellId) -> bool {
        self.notes
            .beam
            .best
            .iter()
            .take(self.baton.wanted())
            .any(|found| found.address.cell == cell)
    }

    /// Has the far side's cells scanned, under each router that is in use. Returns whether any is new.
    pub(super) fn check_far_side(&mut self) -> bool {
        let may_lack_hints = self.may_lack_hints();
        let (layout, walk) = (self.graph.layout, &self.baton.progress.walk);
        let Some(side) = (!walk.effort.is_fixed).then(|| self.far_side()).flatten() else {
            return false;
        };
        let factor = if may_lack_hints {
            IN_DOUBT * PATIENCE_FOR_UNLISTED as f32
        } else if side.is_one_sided || self.baton.climb.scans_ranked() {
            IN_DOUBT
        } else if self.baton.climb.settings().doubts_far_side || self.baton.scans_matches() {
            1.0
        } else {
            return false;
        };
        let (count, mut homes) =
            ((factor * self.notes.counts.rules.far_side_cells) as usize, Vec::new());
        // New cells are empty while they are being prepared, and their partitions may not serve yet.
        let is_filled = layout.former.is_none() || layout.version.phase != Phase::Preparing;
        let latest = is_filled.then_some(&layout.router);
        for router in layout.former.iter().map(|former| &former.router).chain(latest) {
            let mut nearest = router.nearest(Scoring::L2, &side.reflection, count);
            // A far side that shares a cell with the results needs no other, and none if they surround the query.
            if nearest.first().is_some_and(|home| self.has_result_in(home.0)) {
                nearest.truncate(side.is_one_sided.into());
            }
            homes.extend(nearest.into_iter().map(|(cell, _)| cell));
        }
        let WalkState { cells, filtering, .. } = &mut self.baton.progress.walk;
        // A scan of matches keeps its own account of what earlier holders have covered.
        let is_open = |cell| {
            let score = self.scoring.score(self.point, layout.router.centroid(cell));
            layout.partition_of(cell).is_some_and(|id| filtering.covered(id) <= score)
        };
        homes.into_iter().filter(|&cell| is_open(cell) && cells.require(cell)).count() > 0
    }

    /// It is unknown unless most of the best vertices are here. An earlier holder has then checked its own.
    fn far_side(&self) -> Option<FarSide> {
        let best = self.notes.beam.best.iter().take(FEWEST_JUDGED);
        let points = self.graph.access.points(best.map(|found| found.address));
        let points = points.chunks_exact(self.point.len());
        if 2 * points.len() <= FEWEST_JUDGED {
            return None;
        }
        let (count, mut centre) = (points.len() as f32, vec![0.0; self.point.len()]);
        for point in points.clone() {
            centre.iter_mut().zip(point).for_each(|(sum, x)| *sum += x * count.recip());
        }
        // Under the dot product a query's length means nothing, so it is brought level with its results.
        let stretch = match self.scoring {
            Scoring::L2 => 1.0,
            Scoring::Dot => dot(&centre, self.point) / self.length / self.length,
        };
        let query = Vec::from_iter(self.point.iter().map(|x| x * stretch));
        let whole = points.map(|point| squared_distance(point, &query) / count).sum::<f32>();
        whole.is_finite().then(|| FarSide {
            reflection: query.iter().zip(&centre).map(|(x, centre)| 2.0 * x - centre).collect(),
            is_one_sided: squared_distance(&centre, &query) > ONE_SIDED * whole,
        })
    }
}
