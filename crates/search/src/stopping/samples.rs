//! Samples: a few arbitrary vertices of each near slab. Their scores show how well the router's
//! order of cells predicts scores for this query. If the samples of the farthest cells score hardly
//! worse than those of the nearest, the results may be in any cell.

use super::evidence::NearSlab;
use super::geometry::depth_for;
use crate::beam::Beam;

/// How many vertices of each near slab are samples.
pub(crate) const SAMPLES_PER_SLAB: usize = 8;
/// A slab is crowded if the mean score of its samples is within this many scales of the last of the
/// best vertices. About twenty times as many vectors lie within that score as there are best
/// vertices.
const CROWDED_SCALES: f32 = 3.0;

#[derive(Clone, Copy, Default)]
pub(crate) struct SampleScores {
    /// The standard deviation of the scores on one slab.
    pub deviation: f32,
    /// The mean scores on the nearest quarter of the slabs, and on the farthest half.
    pub nearest: f32,
    pub farthest: f32,
}

impl SampleScores {
    /// Summarises the samples of `near`, which must be in the router's order.
    pub fn of(near: &[NearSlab]) -> Self {
        let slabs: Vec<[f32; SAMPLES_PER_SLAB]> =
            near.iter().filter_map(|slab| slab.samples).collect();
        let mean = |scores: &[f32]| scores.iter().sum::<f32>() / scores.len().max(1) as f32;
        let squares = slabs.iter().flat_map(|scores| {
            let mean = mean(scores);
            scores.map(|score| f64::from(score - mean).powi(2))
        });
        let freedom = (slabs.len() * (SAMPLES_PER_SLAB - 1)).max(1);
        Self {
            deviation: (squares.sum::<f64>() / freedom as f64).sqrt() as f32,
            nearest: mean(slabs[..slabs.len().div_ceil(4)].as_flattened()),
            farthest: mean(slabs[slabs.len() / 2..].as_flattened()),
        }
    }
}

/// Returns a test of whether a slab's samples show it to be crowded with good vertices, in a search
/// for `k` results. A tight cell can be crowded although its centroid is far away and few edges
/// enter it, so that the walk would not find it otherwise.
pub(crate) fn crowd_test(beam: &Beam, k: usize) -> impl Fn([f32; SAMPLES_PER_SLAB]) -> bool {
    let ranks = [2, 3, 4].map(|quarters| depth_for(k) * quarters / 4);
    let last = beam.score_at(ranks[2]);
    // Measure the scale over two ranges of ranks and take the smaller, because a gap between two
    // clusters would inflate one of them.
    let scale = |from: usize, to: usize| {
        (beam.score_at(to) - beam.score_at(from)) / (to as f32 / from as f32).ln()
    };
    let typical = last + CROWDED_SCALES * scale(ranks[0], ranks[1]).min(scale(ranks[1], ranks[2]));
    move |scores| {
        scores.iter().any(|&score| score < last)
            || scores.iter().sum::<f32>() < SAMPLES_PER_SLAB as f32 * typical
    }
}
