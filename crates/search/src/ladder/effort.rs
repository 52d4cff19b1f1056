//! The rules that every rung shares. One number, a search's *rigour*, scales them to its target recall: how far
//! it walks, when it scans, when it hands off and which records it reads. journal/fast-walk.md has the fits.

use serde::{Deserialize, Serialize};

use crate::request::EngineRequest;

/// The widest beam. A request for a wider one is clamped to this.
pub(crate) const MAX_BEAM: usize = 10_000;
/// A search for fewer results walks as one for this many does. Fewer are too small a sample.
pub(crate) const FEWEST_JUDGED: usize = 10;
/// Among more cells than this, a fallback costs far more than a long walk. So walks may grow longer, by a
/// power of the number of cells, and a flat one is not cut short.
pub(crate) const CHEAP_CELLS: usize = 1024;
const STEPS_BY_CELLS: f32 = 0.3;
/// Fewer queries are near a border between servers there. So a hand-off takes more votes too, up to this factor.
const MOST_VOTES_BY_CELLS: f32 = 2.7;
/// The share of misses that the default target permits.
const USUAL_MISSES: f32 = 0.05;
/// No search is more rigorous than this, or less so than its negative.
const MOST_RIGOUR: f32 = 4.0;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    /// At least so many of the best vertices are expanded.
    pub width: usize,
    /// Whether the width was given by a request's `beam`. The walk then has no
    /// slack and no fallback.
    pub is_fixed: bool,
    /// The logarithm of how many times fewer misses the search allows itself than at the default
    /// target.
    rigour: f32,
}

impl Effort {
    pub fn for_hits(request: &EngineRequest, target_recall: f32) -> Self {
        let judged = request.k.max(FEWEST_JUDGED);
        let width = request.beam.map_or(judged, |beam| beam as usize).clamp(request.k, MAX_BEAM);
        // A caller who fixes a wide beam must not lose its recall to skipped reads and hand-offs.
        let rigour = match request.beam {
            Some(_) => (width as f32 / judged as f32).ln().max(0.0) / 2.0,
            None => (USUAL_MISSES / (1.0 - target_recall)).ln(),
        };
        let rigour = rigour.clamp(-MOST_RIGOUR, MOST_RIGOUR);
        Self { width, is_fixed: request.beam.is_some(), rigour }
    }

    /// Whether this could have come from another holder, in a search for `k` results.
    pub fn is_well_formed(&self, k: usize) -> bool {
        (k..=MAX_BEAM).contains(&self.width) && self.rigour.abs() <= MOST_RIGOUR
    }

    /// The rules for a search for `k` results among so many `cells`, which treats `judged` vertices as the results.
    /// Each has a usual value, a power of the number of results, and a power of how many times stricter it is.
    pub fn rules(&self, k: usize, judged: usize, cells: usize) -> Rules {
        // One miss costs more among few results.
        let few = (k as f32 / judged as f32).min(1.0).powf(0.25);
        let growth = (cells as f32 / CHEAP_CELLS as f32).max(1.0).powf(STEPS_BY_CELLS);
        let reluctance = (growth * growth).min(MOST_VOTES_BY_CELLS);
        let size = (judged as f32 / FEWEST_JUDGED as f32).ln();
        let scaled = |usual: f32, by_size: f32, by_rigour: f32| {
            usual * (by_size * size + by_rigour * self.rigour).exp()
        };
        let slack = |by_size| scaled(0.34, by_size, if self.rigour < 0.0 { 0.35 } else { 0.2 });
        Rules {
            slack: slack(-0.38),
            scattered_slack: slack(-0.25),
            most_steps: scaled(1000.0 * growth, 0.5, 0.3) as usize,
            late_share: scaled(0.08, 0.0, -1.0),
            far_side_cells: scaled(2.0, 0.0, 0.4).round(),
            missed_share: scaled(USUAL_MISSES, 0.0, -1.0),
            far: scaled(2.5, 0.1, -0.1),
            open_sightings: scaled(16.0 * few, 0.0, -0.3),
            patience: scaled(24.0, 0.0, 0.4) as usize,
            patience_per_cell: scaled(2.0, 0.0, 0.3),
            votes: scaled(24.0 * reluctance * few, 0.8, -0.7),
            reluctance,
        }
    }

    /// A record is read if its code scores within so many standard deviations of the last of `k`
    /// results. One miss costs more among few results.
    pub fn sigmas(&self, k: usize) -> f32 {
        3.2 * (k as f32).powf(-0.2) * self.caution()
    }

    /// The share of that margin within which a record is worth a read from disk. At the default target that
    /// leaves at least one standard deviation, where about one read in ten adds a result.
    pub fn thrift(&self, k: usize) -> f32 {
        let least = self.caution() / self.sigmas(k);
        if self.is_fixed { 1.0 } else { (k as f32).powf(-0.3).max(least).min(1.0) }
    }

    /// The factor on a margin that is counted in standard deviations.
    pub fn caution(&self) -> f32 {
        1.0 + 0.2 * self.rigour
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Rules {
    /// How far beyond the last result vertices are expanded, as a share of the walk's scale.
    pub slack: f32,
    /// The same if all near centroids are nearer than the last result, so that the results may be in any cell.
    pub scattered_slack: f32,
    pub most_steps: usize,
    /// The later half of a walk's steps may have found this share of its best vertices.
    pub late_share: f32,
    /// So many cells are scanned on the far side of the query from its results.
    pub far_side_cells: f32,
    /// By its evidence, the search may still lack this share of the leaders.
    pub missed_share: f32,
    /// A query is far from its results if the scale is this many times their radius.
    pub far: f32,
    /// So many sightings make an island even of a walk that has reached all of its near cells.
    pub open_sightings: f32,
    /// The fallback scans so many cells, and so many more for each up to the last useful one.
    pub patience: usize,
    pub patience_per_cell: f32,
    /// How many votes of remote candidates are worth a hand-off.
    pub votes: f32,
    /// How many times as many that is as in a small collection.
    pub reluctance: f32,
}
