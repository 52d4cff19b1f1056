//! How far a scan of matches goes, as the score of a centroid.
//!
//! The cells of the best vertices are a sample of where results lie, so the *horizon* is a few standard deviations
//! beyond their centroids' mean. Two guards may put it farther. One goes by ranks, which holds where centroids'
//! scores say little. The other is the [tail](crate::walk::tail), for best vertices that share a few cells.
//!
//! The first holder makes a lean scan, reads its signs, and goes on at the rung that those have earned.
//!
//! While cells are changing, vectors as good as those may be in any cell that covers the same ground. So a cell
//! then counts as being as far as the farthest of its [kin](trellis_routing::RoutingLayout::kindred_centroids).

use std::mem::take;

use trellis_types::CellId;

use super::{RANKED_CELLS, Walk};
use crate::ladder::rung::Rung;
use crate::ladder::signs::Signs;
use crate::recall::SearchKind;
use crate::view::CollectionView;

/// The horizon lies this many standard deviations beyond the mean.
const HORIZON_SIGMAS: f32 = 2.3;
/// Best vertices that share a few cells say little of the deviation. It is then taken to be nearer to this
/// many times the spread of the near cells.
const USUAL_DEVIATION: f32 = 1.2;
/// Best vertices are grouped if they count as fewer observations than this.
const GROUPED: f64 = 12.0;
/// With less [contrast](Walk::contrast) than this, a vertex that shares just a part with the query may be a result
/// in any cell, and a narrow filter leaves too few of those to show it. Such a scan falls back until trials prove less.
const FAINT: f32 = 0.55;
const ARBITRARY_CELLS: usize = 15;
/// For each rung, the factors on the deviations and on the patience. The top one has no horizon.
const LADDER: [(f32, f32); Rung::COUNT - 1] = [
    (1.0, 0.5),
    (1.0, 0.62),
    (1.0, 0.75),
    (1.0, 0.87),
    (1.0, 1.0),
    (1.2, 1.4),
    (1.5, 2.0),
    (2.0, 3.0),
    (2.6, 4.0),
    (3.4, 6.0),
];

/// Where the best vertices lie: their centroids' scores, and what those come to.
struct Sources {
    scores: Vec<f64>,
    mean: f32,
    deviation: f32,
    /// As how many independent observations they count.
    observations: f64,
}

#[derive(Clone, Copy)]
pub(super) struct Horizon {
    pub score: f32,
    pub deviation: f32,
}

impl Horizon {
    pub const NONE: Self = Self { score: f32::INFINITY, deviation: 1.0 };
}

/// The rung of a scan for which trials have not proved less than the usual one.
fn untried(contrast: f32) -> Rung {
    if contrast < FAINT { Rung::FALLBACK } else { Rung::USUAL }
}

impl Walk<'_, '_> {
    /// The horizon if it is before this `score`, and otherwise some point from there to the horizon. The guards
    /// cost the most, and are seldom needed to show that a scan goes on.
    pub(super) fn horizon_if_before(&mut self, score: f32) -> Horizon {
        let Some(Sources { mut scores, mean, deviation, observations }) = self.sources() else {
            return Horizon::NONE;
        };
        let Some(&(wider, longer)) = LADDER.get(self.rung_of_scan().index()) else {
            return Horizon::NONE;
        };
        let sigmas = wider * HORIZON_SIGMAS * self.baton.progress.walk.effort.caution();
        let mut end = mean + sigmas * deviation;
        if end < score {
            // The target allows for some misses, so the farthest few are no reason to go on.
            let missed =
                (self.notes.counts.rules.missed_share * self.baton.query.k as f32) as usize;
            let last = scores.len().saturating_sub(2 * missed + 1);
            let last_useful = *scores.select_nth_unstable_by(last, f64::total_cmp).1;
            end = end.max(self.end_of_patience(last_useful as f32, longer));
        }
        if end < score && observations < GROUPED {
            end = end.max(self.end_of_matches_tail());
        }
        Horizon { score: end.next_up(), deviation }
    }

    /// A search that began as a walk has earned its rung as one, and a fixed beam earns none.
    fn rung_of_scan(&mut self) -> Rung {
        let walk = &self.baton.progress.walk;
        let has_earned = walk.expanded.is_empty() && !walk.effort.is_fixed;
        self.baton.climb.rung().max(if has_earned { Rung::LEAN } else { untried(self.contrast()) })
    }

    /// Ends the lean scan, at the rung that scans with its signs have earned. Returns whether that is news.
    pub(super) fn climb_from_scan(&mut self, collection: &CollectionView) -> bool {
        if !self.baton.climb.is_lean() || self.baton.progress.walk.effort.is_fixed {
            return false;
        }
        let Some(sources) = self.sources() else { return false };
        let contrast = self.contrast();
        let signs = self.signs_of_scan(sources, contrast);
        let kind = SearchKind::of(self.baton.query.k, true).scanning();
        let earned = collection.earned_rung(kind, &signs);
        let rung = if earned < Rung::USUAL { earned } else { earned.max(untried(contrast)) };
        self.baton.climb.begin(rung, false);
        self.baton.progress.results.trace.signs = Some(signs);
        true
    }

    /// How much worse most centroids score than the home's, as a share of the results' [scale](Self::scale).
    fn contrast(&mut self) -> f32 {
        let router = self.graph.layout.starting_router();
        let mut scores: [f32; ARBITRARY_CELLS] = std::array::from_fn(|nth| {
            let cell = CellId((nth * router.cell_count() / ARBITRARY_CELLS) as u32);
            self.scoring.score(self.point, router.centroid(cell))
        });
        let typical = *scores.select_nth_unstable_by(ARBITRARY_CELLS / 2, f32::total_cmp).1;
        (typical - self.baton.progress.walk.cells.home_score) / self.scale()
    }

    /// Unlike a walk's, these describe the filter as well as the query.
    fn signs_of_scan(&self, sources: Sources, contrast: f32) -> Signs {
        let Sources { scores, mean, deviation, observations } = sources;
        let (scan, cells) = (&self.notes.matches, &self.baton.progress.walk.cells);
        let in_deviations = |score: f32| ((score - cells.home_score) / deviation).asinh().exp();
        let rank = self.ranked().partition_point(|at| at.1 <= mean);
        Signs::of([
            // The share of the vertices that match.
            (scan.matches as f32 / scan.slots as f32).sqrt(),
            // How far down the order the best lie, and how far from the home.
            (1.0 + rank as f32).sqrt(),
            in_deviations(mean),
            // How widely they are spread, and how much they share cells.
            deviation / cells.spread,
            (observations as f32 / scores.len() as f32).sqrt(),
            // How much the last result differs from its centroid.
            in_deviations(self.notes.beam.score_at(self.baton.judged()) - mean + cells.home_score),
            contrast,
        ])
    }

    /// `None` if there are too few to go by.
    fn sources(&mut self) -> Option<Sources> {
        let (layout, best) = (self.graph.layout, &self.notes.beam.best);
        let (router, score_of) =
            (&layout.router, |centroid| self.scoring.score(self.point, centroid));
        let has_none = self.is_short_of_matches() || self.baton.scans_every_cell();
        let sampled = if has_none { 0 } else { 2 * self.baton.judged() };
        let cells = best.iter().take(sampled).map(|found| found.address.cell);
        let (sources, mut scores) = (&mut self.notes.matches.sources, Vec::with_capacity(sampled));
        sources.values_mut().for_each(|source| source.1 = 0);
        // How many ordered pairs of those vertices share a cell.
        let mut pairs = 0u32;
        for cell in cells.filter(|cell| (cell.0 as usize) < router.cell_count()) {
            let kin = layout.kindred_centroids(cell).map(score_of);
            let measure = || (kin.fold(score_of(router.centroid(cell)), f32::max), 0);
            let (score, count) = sources.entry(cell).or_insert_with(measure);
            (pairs, *count) = (pairs + 2 * *count + 1, *count + 1);
            scores.push(f64::from(*score));
        }
        let count = Some(scores.len() as f64).filter(|&count| count > 0.0)?;
        let mean = scores.iter().sum::<f64>() / count;
        let variance = scores.iter().map(|score| (score - mean).powi(2)).sum::<f64>() / count;
        let usual = f64::from(USUAL_DEVIATION * self.baton.progress.walk.cells.spread);
        let deviation = (variance + f64::from(pairs) * (usual / count).powi(2)).sqrt() as f32;
        let observations = count * count / f64::from(pairs);
        Some(Sources { scores, mean: mean as f32, deviation, observations })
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
    fn end_of_patience(&mut self, last_useful: f32, factor: f32) -> f32 {
        let layout = self.graph.layout;
        let mut end = self.end_in(self.ranked(), last_useful, factor);
        while end.is_err() && self.rank_more_for_matches() {
            end = self.end_in(self.ranked(), last_useful, factor);
        }
        let (Ok(end) | Err(end)) = end;
        // Vectors that await reassignment are where the former router put them, however far those
        // centroids are beyond the new ones.
        let Some(former) = layout.former.as_ref().map(|former| &former.router) else { return end };
        loop {
            let order = &self.notes.matches.former_order;
            match self.end_in(order, last_useful, factor) {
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
    fn end_in(&self, order: &[(CellId, f32)], last_useful: f32, factor: f32) -> Result<f32, f32> {
        let rank = order.partition_point(|at| at.1 <= last_useful);
        let mut rules = self.notes.counts.rules;
        rules.patience_per_cell *= factor;
        let end = self.baton.progress.walk.cells.patience_after(rank, &rules);
        order.get(end).map(|at| at.1).ok_or(order.last().map_or(last_useful, |at| at.1))
    }
}
