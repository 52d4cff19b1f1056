//! How far beyond its last result a walk looks.
//!
//! It expands every vertex that scores within a *slack* of that result. The slack is a share of the *scale*, which is
//! the result's squared distance. The rung sets it, and signs of how many results the walk still lacks adjust it.
//! journal/even-effort.md has the fits.

use trellis_graph::DEFAULT_MAX_DEGREE;
use trellis_types::CellId;
use trellis_vector::Scoring;

use super::Walk;
use crate::graph::beam::UNMEASURED;
use crate::ladder::rung::WIDEST_SLACK;

/// In a search for very few results, vertices that trail those by this share of the scale do not matter. With
/// much less, hard walks would end before they show the trigger its signs.
const MOST_LEAD: f32 = 0.6;
/// The slack is as the rules give it if the best vertices have so many sightings, by their harmonic mean.
/// Those that only one or two edges have led to show how many none has.
const USUAL_SIGHTINGS: f32 = 2.6;
/// And if the near centroids' scores differ by this share of the scale. The less they differ, the more
/// directions the data has there.
const USUAL_SPREAD: f32 = 0.35;
const FLATNESS: (f32, f32) = (0.25, 1.2);
/// A later holder's best vertices were mostly sighted elsewhere, which says little of its own part of the graph.
const LATER_HOLDER: f32 = 1.2;
/// Vertices that lack edges have lost them to deletes. The slack grows by this many times the lacking share,
/// up to the second number. That holds recall about where it was after the import: see journal/worn-graphs.md.
const WEAR: (f32, f32) = (2.5, 0.35);
/// Sightings are averaged over about so many of the best vertices, if there are more.
const SAMPLED: usize = 60;
/// A walk is thin if the product of its signs is over this, and at most so many times as thin. See
/// journal/few-dimensions.md.
const THIN: (f32, f32) = (0.115, 2.5);
/// The home's centroid is usually the first number of scales away, and never counts as more than the second.
const CELL_DEPTH: (f32, f32) = (1.25, 2.5);

/// The worst scores that are worth expanding, and worth keeping in case a higher rung wants them expanded.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    pub expanded: f32,
    pub kept: f32,
}

impl Walk<'_, '_> {
    pub(super) fn reach(&mut self) -> Reach {
        let (effort, climb) = (self.baton.progress.walk.effort, self.baton.climb);
        if effort.is_fixed || climb.is_falling_back() || self.confinement().is_some() {
            let last = self.notes.beam.score_at(effort.width);
            return Reach { expanded: last, kept: last };
        }
        let scale = self.scale();
        let (target, slack) = (self.target(scale), self.slack(scale) * scale);
        let expanded = target + slack * climb.settings().slack;
        Reach {
            expanded,
            kept: if climb.is_lean() { target + slack * WIDEST_SLACK } else { expanded },
        }
    }

    /// The score that a vertex must beat to matter: that of the last judged vertex, unless the fewer that
    /// are wanted lead it by far.
    pub(super) fn target(&self, scale: f32) -> f32 {
        let beam = &self.notes.beam;
        beam.score_at(self.baton.judged())
            .min(beam.score_at(self.baton.query.k) + MOST_LEAD * scale)
    }

    /// The cells that all of this holder's edges have led into, if they are very few.
    pub(super) fn confinement(&self) -> Option<impl Iterator<Item = CellId>> {
        self.notes.reached.if_few(self.steps() - self.notes.counts.earlier_steps)
    }

    /// The last result's squared distance from the query. Under the dot product it is how much worse
    /// that scores than a vector would that points the query's way, and is as long as any of the leaders.
    pub(super) fn scale(&mut self) -> f32 {
        let (leaders, beam) = (self.leaders(), &mut self.notes.beam);
        let mut longest = 0f32;
        for found in beam.best[..leaders].iter_mut().take_while(|_| self.scoring == Scoring::Dot) {
            if found.length == UNMEASURED {
                found.length = self.graph.access.length(found.address);
            }
            longest = longest.max(found.length);
        }
        (beam.score_at(self.baton.judged()) + self.length * longest).max(0.0)
    }

    /// The mean number of edges that have led to each of the leaders, counting at least one.
    pub(super) fn sightings(&self) -> f32 {
        let leaders = &self.notes.beam.best[..self.leaders()];
        let each = leaders.iter().map(|found| self.notes.visited.sightings(found.address).max(1));
        (each.map(u32::from).sum::<u32>() as f32 / leaders.len() as f32).max(1.0)
    }

    /// How many of the best vertices are *leaders*: the results, and somewhat over half as many again.
    pub(super) fn leaders(&self) -> usize {
        (self.baton.judged() * 8 / 5).min(self.notes.beam.best.len())
    }

    /// The slack, as a share of the `scale`.
    fn slack(&self, scale: f32) -> f32 {
        let (rarity, counts) = (self.rarity(), &self.notes.counts);
        let flatness = USUAL_SPREAD * scale / self.baton.progress.walk.cells.spread;
        let flatness = if flatness.is_nan() { 1.0 } else { flatness.clamp(FLATNESS.0, FLATNESS.1) };
        let holder = if counts.earlier_steps > 0 { LATER_HOLDER } else { 1.0 };
        let room = (self.steps() - counts.earlier_steps) * DEFAULT_MAX_DEGREE;
        let lacking = room.saturating_sub(counts.edges) as f32 / room.max(1) as f32;
        let wear = 1.0 + (WEAR.0 * lacking).min(WEAR.1);
        let cells = &self.baton.progress.walk.cells;
        let is_scattered =
            cells.home_score + cells.spread < self.notes.beam.score_at(self.baton.judged());
        let usual = if is_scattered { counts.rules.scattered_slack } else { counts.rules.slack };
        usual
            * holder
            * wear
            * self.lateness().max(1.0).powi(2)
            * self.thinness(scale, rarity).cbrt()
            * (USUAL_SIGHTINGS * rarity * flatness.sqrt()).sqrt()
    }

    /// How many of the best vertices the later half of this holder's steps have found, over what the rules
    /// allow. A walk that is still finding them lacks more, whatever its data is like and whatever its filter.
    pub(super) fn lateness(&self) -> f32 {
        let (notes, worst) = (&*self.notes, self.notes.beam.worst());
        let half_way = self.steps().midpoint(notes.counts.earlier_steps);
        let late = notes.arrivals.iter().rev().take_while(|&&(step, _)| step >= half_way);
        late.filter(|&&(_, score)| score <= worst).count() as f32
            / (notes.counts.rules.late_share * self.baton.depth() as f32)
    }

    /// One over the harmonic mean of the best vertices' sightings.
    pub(super) fn rarity(&self) -> f32 {
        let best = &self.notes.beam.best;
        let sample = best.chunks((best.len() / SAMPLED).max(1));
        self.notes.visited.mean_rarity(sample.map(|run| run[0].address)).min(1.0)
    }

    /// In few dimensions, few vertices are within the slack, so few edges vouch for any result. Such a walk
    /// is *thin*. It has three signs, each too noisy alone: its best vertices are rare, their scores rise
    /// steeply with their rank, and they are far nearer than the home's centroid. Any other walk has 1.
    pub(super) fn thinness(&self, scale: f32, rarity: f32) -> f32 {
        let (beam, judged) = (&self.notes.beam, self.baton.judged());
        let ranks = (self.baton.depth() as f32 / judged as f32).ln();
        let steepness = (beam.worst() - beam.score_at(judged)) / (scale * ranks);
        let cell_depth = match self.scoring {
            Scoring::L2 => (self.baton.progress.walk.cells.home_score / scale).min(CELL_DEPTH.1),
            Scoring::Dot => CELL_DEPTH.0,
        };
        let thinness = rarity * steepness * cell_depth.powi(2) / THIN.0;
        if thinness.is_finite() { thinness.clamp(1.0, THIN.1) } else { 1.0 }
    }
}
