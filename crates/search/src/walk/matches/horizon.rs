//! How far a scan of matches goes, as the score of a centroid.
//!
//! The cells of the best vertices are a sample of where results lie, so the *horizon* is a few standard deviations
//! beyond their centroids' mean. Two guards may put it farther. One goes by ranks, which holds where centroids'
//! scores say little. The other is the [tail](crate::walk::tail), for best vertices that share a few cells.
//!
//! While cells are changing, vectors as good as those may be in any cell that covers the same ground. So a cell
//! then counts as being as far as the farthest of its [kin](trellis_routing::RoutingLayout::kindred_centroids).

use std::mem::take;

use trellis_types::CellId;

use super::{RANKED_CELLS, Walk};

/// The horizon lies this many standard deviations beyond the mean.
const HORIZON_SIGMAS: f32 = 2.3;
/// Best vertices that share a few cells say little of the deviation. It is then taken to be nearer to this
/// many times the spread of the near cells.
const USUAL_DEVIATION: f32 = 1.2;

#[derive(Clone, Copy)]
pub(super) struct Horizon {
    pub score: f32,
    pub deviation: f32,
}

impl Horizon {
    pub const NONE: Self = Self { score: f32::INFINITY, deviation: 1.0 };
}

impl Walk<'_, '_> {
    /// The horizon if it is before this `score`, and otherwise some point from there to the horizon. The guards
    /// cost the most, and are seldom needed to show that a scan goes on.
    pub(super) fn horizon_if_before(&mut self, score: f32) -> Horizon {
        let (mut scores, pairs) = self.scores_of_sources();
        if scores.is_empty() {
            return Horizon::NONE;
        }
        let count = scores.len() as f64;
        let mean = scores.iter().sum::<f64>() / count;
        let variance = scores.iter().map(|score| (score - mean).powi(2)).sum::<f64>() / count;
        let usual = f64::from(USUAL_DEVIATION * self.baton.progress.walk.cells.spread);
        let deviation = (variance + f64::from(pairs) * (usual / count).powi(2)).sqrt() as f32;
        let sigmas = HORIZON_SIGMAS * self.baton.progress.walk.effort.caution();
        let mut end = mean as f32 + sigmas * deviation;
        if end < score {
            // The target allows for some misses, so the farthest few are no reason to go on.
            let excused = (self.notes.counts.rules.missed_share * count as f32) as usize;
            let last = scores.len().saturating_sub(excused + 1);
            let last_useful = *scores.select_nth_unstable_by(last, f64::total_cmp).1;
            end = end.max(self.end_of_patience(last_useful as f32));
        }
        if end < score {
            end = end.max(self.end_of_matches_tail());
        }
        Horizon { score: end.next_up(), deviation }
    }

    /// How far each of the best vertices' cells is, and how many ordered pairs of those vertices share a cell.
    fn scores_of_sources(&mut self) -> (Vec<f64>, u32) {
        let (layout, best) = (self.graph.layout, &self.notes.beam.best);
        let (router, score_of) =
            (&layout.router, |centroid| self.scoring.score(self.point, centroid));
        let has_none = self.is_short_of_matches() || self.baton.scans_every_cell();
        let sampled = if has_none { 0 } else { 2 * self.baton.judged() };
        let cells = best.iter().take(sampled).map(|found| found.address.cell);
        let (sources, mut scores) = (&mut self.notes.matches.sources, Vec::with_capacity(sampled));
        sources.values_mut().for_each(|source| source.1 = 0);
        let mut pairs = 0;
        for cell in cells.filter(|cell| (cell.0 as usize) < router.cell_count()) {
            let kin = layout.kindred_centroids(cell).map(score_of);
            let measure = || (kin.fold(score_of(router.centroid(cell)), f32::max), 0);
            let (score, count) = sources.entry(cell).or_insert_with(measure);
            (pairs, *count) = (pairs + 2 * *count + 1, *count + 1);
            scores.push(f64::from(*score));
        }
        (scores, pairs)
    }

    /// The score of the last centroid that the tail takes in.
    fn end_of_matches_tail(&mut self) -> f32 {
        let last = self.notes.beam.score_at(self.baton.wanted());
        if let Some((_, end)) = self.notes.matches.tail.filter(|&(known, _)| known == last) {
            return end;
        }
        let order = take(&mut self.baton.progress.walk.filtering.order.ranked);
        let end = order[..self.end_of_tail(&order)].last().map_or(f32::MIN, |last| last.1);
        self.baton.progress.walk.filtering.order.ranked = order;
        self.notes.matches.tail = Some((last, end));
        end
    }

    /// The score of the centroid at which the fallback would give up. That goes by ranks, so it holds where
    /// centroids' scores say little of their members'.
    fn end_of_patience(&mut self, last_useful: f32) -> f32 {
        let layout = self.graph.layout;
        let mut end = self.end_in(self.ranked(), last_useful);
        while end.is_err() && self.rank_more_for_matches() {
            end = self.end_in(self.ranked(), last_useful);
        }
        let (Ok(end) | Err(end)) = end;
        // Vectors that await reassignment are where the former router put them, however far those
        // centroids are beyond the new ones.
        let Some(former) = layout.former.as_ref().map(|former| &former.router) else { return end };
        loop {
            let order = &self.notes.matches.former_order;
            match self.end_in(order, last_useful) {
                Err(_) if order.len() < RANKED_CELLS.1.min(former.cells_in_use()) => {
                    let count = (4 * order.len()).clamp(RANKED_CELLS.0, RANKED_CELLS.1);
                    let longer = former.nearest_widely(self.scoring, self.point, count);
                    if longer.len() <= order.len() {
                        return f32::MAX;
                    }
                    self.notes.matches.former_order = longer;
                }
                Ok(own) | Err(own) => return end.max(own),
            }
        }
    }

    /// The same in one router's `order`. If that is too short, the error has its last score.
    fn end_in(&self, order: &[(CellId, f32)], last_useful: f32) -> Result<f32, f32> {
        let rank = order.partition_point(|at| at.1 <= last_useful);
        let end = self.baton.progress.walk.cells.patience_after(rank, &self.notes.counts.rules);
        order.get(end).map(|at| at.1).ok_or(order.last().map_or(last_useful, |at| at.1))
    }
}
