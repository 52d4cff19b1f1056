//! How far down the router's order results may lie, judged by how much vertices differ from their centroids.
//!
//! A run of fruitless cells is weak evidence when the best vertices come in groups, because they are then
//! one or two observations of where results lie. So a holder also scores a sample of vertices from many cells.
//! That gives each cell a weight: how likely a vertex there is to beat the last result. A scan goes on until
//! the cells that are left have no greater share of all the weight than the target may miss.

use rustc_hash::FxHashMap;
use trellis_types::CellId;
use trellis_vector::Cut;

use super::Walk;

const SAMPLED_CELLS: usize = 64;

/// A holder's sample, as a whole and by cell. A few wide cells among tight ones may have all of the results.
pub(super) struct Sample {
    whole: Option<Offsets>,
    cells: FxHashMap<CellId, Offsets>,
}

/// How much worse some vertices score than their centroids.
struct Offsets {
    mean: f32,
    /// That of the better ones alone, since distances are skewed.
    deviation: f32,
}

impl Offsets {
    fn of(sample: &[f64]) -> Option<Self> {
        let mean = sample.iter().sum::<f64>() / sample.len() as f64;
        let better = sample.iter().filter(|&&offset| offset < mean);
        let squares = better.clone().map(|offset| (offset - mean).powi(2));
        let deviation = (squares.sum::<f64>() / better.count() as f64).sqrt() as f32;
        deviation.is_normal().then_some(Self { mean: mean as f32, deviation })
    }
}

impl Sample {
    /// About the logarithm of the share of a cell's offsets that is under `limit`.
    fn log_share_under(&self, cell: CellId, limit: f32) -> f32 {
        let known = self.whole.iter().chain(self.cells.get(&cell));
        let sigmas = known.map(|offsets| (offsets.mean - limit) / offsets.deviation);
        -sigmas.fold(f32::INFINITY, f32::min).max(0.0).powi(2) / 2.0
    }
}

impl Walk<'_, '_> {
    /// How many cells of an `order` a scan must cover. Each comes with its centroid's score.
    pub(super) fn end_of_tail(&mut self, order: &[(CellId, f32)]) -> usize {
        let last = self.notes.beam.score_at(self.baton.wanted());
        if order.is_empty() || last.is_infinite() {
            return 0;
        }
        let sample = self.notes.counts.sample.take().unwrap_or_else(|| self.sample(order));
        let shares = order.iter().map(|&(cell, score)| sample.log_share_under(cell, last - score));
        let mut weights = Vec::from_iter(shares);
        self.notes.counts.sample = Some(sample);
        let most = weights.iter().copied().fold(f32::MIN, f32::max);
        weights.iter_mut().for_each(|weight| *weight = (*weight - most).exp());

        let allowed = self.notes.counts.rules.missed_share * weights.iter().sum::<f32>();
        // As many cells again, beyond the order's end, may be nearly as good as its last.
        let beyond = self.graph.layout.router.cells_in_use().saturating_sub(order.len());
        let mut left = beyond.min(order.len()) as f32 * weights[order.len() - 1];
        let last_needed = weights.iter().rposition(|weight| {
            left += weight;
            left > allowed
        });
        last_needed.map_or(0, |rank| rank + 1)
    }

    /// Samples the cells of an `order` that are here. The first few are left out, being least like the rest.
    fn sample(&mut self, order: &[(CellId, f32)]) -> Sample {
        let (mut cells, mut vertices, mut all) = (FxHashMap::default(), Vec::new(), Vec::new());
        let later = &order[self.notes.counts.rules.patience.min(order.len()) / 2..];
        let is_here = |cell| self.graph.partition_here(cell).is_some();
        let here = later.iter().filter(|at| at.1.is_finite() && is_here(at.0));
        for &(cell, score) in Vec::from_iter(here.take(SAMPLED_CELLS)) {
            vertices.clear();
            self.graph.access.entries(cell, &mut vertices);
            self.graph.access.score(&vertices, Cut::NONE, &mut self.notes.scored);
            let first = all.len();
            all.extend(self.notes.scored.live.iter().map(|hit| f64::from(hit.score - score)));
            cells.extend(Offsets::of(&all[first..]).map(|own| (cell, own)));
        }
        Sample { whole: Offsets::of(&all), cells }
    }
}
