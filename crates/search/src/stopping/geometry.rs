//! What scores alone say about where a query's results lie. Only differences between scores are
//! used, so the estimates hold under every metric and at any scale.

use trellis_routing::NearCell;

use crate::baton::Baton;
use crate::effort::all_or_nothing;

/// A cell may hold several clusters, and then its centroid says less. The cautious guess allows for
/// that with a scale that is wider by this share of the spread of the nearest centroids' scores.
const CAUTIOUS_SPREAD: f32 = 0.3;
/// The first few results are taken to be missed at most this many times as often as all that are
/// judged.
const MOST_FOR_FEWER: f32 = 1.5;

/// How many of the best vertices a search looks at to judge `k` results.
pub(crate) fn depth_for(k: usize) -> usize {
    2 * k + 20
}

/// How the best scores are spread. Near a query the number of vectors within a score grows about
/// exponentially, and `scale` is the rise in score that multiplies it by e.
#[derive(Clone, Copy)]
pub(crate) struct ScoreTail {
    k: usize,
    pub kth: f32,
    pub scale: f32,
}

impl ScoreTail {
    /// The tail to use while too few vertices have been found. Its scale is so large that all
    /// scores count as equally good.
    pub const UNKNOWN: Self = Self { k: 0, kth: 0.0, scale: 1e30 };

    /// Fits the tail at rank `k`. `score_at` gives the score at each rank from 1 to `count`.
    /// Returns `None` unless there are more than `k` scores.
    pub fn of(k: usize, count: usize, score_at: impl Fn(usize) -> f32) -> Option<Self> {
        let last = count.min(depth_for(k));
        (last > k).then(|| {
            let scale = (score_at(last) - score_at(k)) / (last as f32 / k as f32).ln();
            Self { k, kth: score_at(k), scale: scale.max(1e-30) }
        })
    }

    /// The factor by which the number of vectors within a score falls, when the score is lowered by
    /// `gap`.
    pub fn fall(self, gap: f32) -> f32 {
        (-gap.max(0.0) / self.scale).exp()
    }

    /// For a search that wants fewer results than are judged: the factor that turns the share
    /// missed of all judged results into the share missed of the first `wanted`. The last of those
    /// scores `last_score`. If they score much better than the rest, an unfound vertex is unlikely
    /// to beat them, and the factor is small. `contrast` is that of the
    /// [`Evidence`](super::Evidence).
    pub fn for_fewer(self, wanted: usize, last_score: f32, contrast: f32) -> f32 {
        if wanted >= self.k {
            return 1.0;
        }
        let beaten = self.fall(self.kth - last_score) * self.k as f32 / wanted as f32;
        // The first results may stand out because they belong to a small cluster, the rest of which
        // is in another cell. So the factor has a floor: the squared distance of the last wanted
        // result, divided by that of the last judged one.
        let nearness = 1.0 - contrast * (self.kth - last_score) / self.scale;
        beaten.max(nearness).min(MOST_FOR_FEWER) * all_or_nothing(wanted)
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
    scales: [f32; 2],
    totals: [f32; 2],
}

impl Prior {
    pub fn new(baton: &Baton, tail: ScoreTail) -> Self {
        let usual_size =
            baton.near_cells.iter().filter_map(|near_cell| near_cell.live).fold(1, u32::max) as f32;
        let size = |near_cell: &NearCell| near_cell.live.map_or(usual_size, |live| live as f32);
        let occupied = baton.near_cells.iter().filter(|near_cell| size(near_cell) > 0.0);
        let nearest = occupied.map(|near_cell| near_cell.score).fold(f32::MAX, f32::min);
        let scales = [tail.scale, tail.scale + CAUTIOUS_SPREAD * baton.near_cell_spread()];
        let unscaled = Self { nearest, usual_size, scales, totals: [1.0; 2] };
        let weights = baton
            .near_cells
            .iter()
            .map(|near_cell| unscaled.shares(near_cell.score, size(near_cell)));
        let totals =
            weights.fold([1e-30; 2], |sum, weight| [sum[0] + weight[0], sum[1] + weight[1]]);
        Self { totals, ..unscaled }
    }

    /// A bold and a cautious guess for `size` vertices of a cell whose centroid has this score.
    pub fn shares(&self, score: f32, size: f32) -> [f32; 2] {
        let worse = (self.nearest - score).min(0.0);
        [0, 1].map(|i| size * (worse / self.scales[i]).exp() / self.totals[i])
    }
}
