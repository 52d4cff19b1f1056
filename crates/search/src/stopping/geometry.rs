//! What scores alone say about where a query's results lie. Only differences between scores are
//! used, so the estimates hold under every metric and at any scale.

use trellis_routing::NearCell;

use crate::baton::Baton;

/// A cell may hold several clusters, and then its centroid says less. The cautious guess allows for
/// that with a scale that is wider by this share of the spread of the nearest centroids' scores.
const CAUTIOUS_SPREAD: f32 = 0.3;

/// How many of the best vertices a search looks at to judge `k` results.
pub(crate) fn depth_for(k: usize) -> usize {
    2 * k + 20
}

/// How the best scores are spread. Near a query the number of vectors within a score grows about
/// exponentially, and `scale` is the rise in score that multiplies it by e.
#[derive(Clone, Copy)]
pub(crate) struct ScoreTail {
    pub kth: f32,
    pub scale: f32,
}

impl ScoreTail {
    /// The tail to use while too few vertices have been found. Its scale is so large that all
    /// scores count as equally good.
    pub const UNKNOWN: Self = Self { kth: 0.0, scale: 1e30 };

    /// Fits the tail at rank `k`. `score_at` gives the score at each rank from 1 to `count`.
    /// Returns `None` unless there are more than `k` scores.
    pub fn of(k: usize, count: usize, score_at: impl Fn(usize) -> f32) -> Option<Self> {
        let last = count.min(depth_for(k));
        (last > k).then(|| {
            let scale = (score_at(last) - score_at(k)) / (last as f32 / k as f32).ln();
            Self { kth: score_at(k), scale: scale.max(1e-30) }
        })
    }

    /// The factor by which the number of vectors within a score falls, when the score is lowered by
    /// `gap`.
    pub fn fall(self, gap: f32) -> f32 {
        (-gap.max(0.0) / self.scale).exp()
    }
}

/// Guesses the share of the results in each near cell, from its centroid's score and its size. The
/// *bold* guess falls off with the score as the [`ScoreTail`] does, and the *cautious* one more
/// slowly.
pub(crate) struct Prior {
    /// The score of the nearest cell that is not known to be empty.
    nearest: f32,
    /// The size that is assumed for a cell that no holder has sampled: the largest known size of
    /// any near cell.
    pub usual_size: f32,
    /// For each guess, the inverse of its scale, and the factor that makes its shares add up to one.
    rates: [f32; 2],
    factors: [f32; 2],
}

impl Prior {
    pub fn new(baton: &Baton, tail: ScoreTail) -> Self {
        let near_cells = &baton.progress.walk.near_cells;
        let occupied = near_cells.iter().filter(|near_cell| near_cell.live != Some(0));
        let scales = [tail.scale, tail.scale + CAUTIOUS_SPREAD * baton.near_cell_spread()];
        let unscaled = Self {
            nearest: occupied.map(|near_cell| near_cell.score).fold(f32::MAX, f32::min),
            usual_size: near_cells.iter().filter_map(|near| near.live).fold(1, u32::max) as f32,
            rates: scales.map(f32::recip),
            factors: [1.0; 2],
        };
        let weights =
            near_cells.iter().map(|near| unscaled.shares(near.score, unscaled.size_of(near)));
        let totals =
            weights.fold([1e-30; 2], |sum, weight| [sum[0] + weight[0], sum[1] + weight[1]]);
        Self { factors: totals.map(f32::recip), ..unscaled }
    }

    pub fn size_of(&self, near_cell: &NearCell) -> f32 {
        near_cell.live.map_or(self.usual_size, |live| live as f32)
    }

    /// A bold and a cautious guess for `size` vertices of a cell whose centroid has this score.
    pub fn shares(&self, score: f32, size: f32) -> [f32; 2] {
        let worse = (self.nearest - score).min(0.0);
        [0, 1].map(|i| size * rough_exp(worse * self.rates[i]) * self.factors[i])
    }
}

/// The exponential of a number that is not positive, to within 6%. A float's bits, read as an
/// integer, are nearly a linear function of its logarithm. Results under 10⁻³⁰ become that.
fn rough_exp(x: f32) -> f32 {
    const ONE: f32 = 1f32.to_bits() as f32;
    const PER_E_FOLD: f32 = (1 << 23) as f32 * std::f32::consts::LOG2_E;
    f32::from_bits((ONE + PER_E_FOLD * x.max(-69.0)) as u32)
}
