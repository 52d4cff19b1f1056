//! How far beyond its last result a walk looks. Each factor here is a sign of how many results it
//! still lacks. journal/even-effort.md has the fits.

use trellis_graph::DEFAULT_MAX_DEGREE;

use super::Walk;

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
const SAMPLED: usize = 100;

impl Walk<'_, '_> {
    /// The slack, as a share of the `scale`.
    pub(super) fn slack(&self, scale: f32) -> f32 {
        let (best, counts) = (&self.notes.beam.best, &self.notes.counts);
        let sample = best.iter().step_by((best.len() / SAMPLED).max(1));
        let count = sample.len() as f32;
        let sightings = sample.map(|found| self.notes.visited.sightings(found.address).max(1));
        let rarity = sightings.map(|each| 1.0 / f32::from(each)).sum::<f32>() / count;
        let flatness = USUAL_SPREAD * scale / self.baton.progress.walk.cells.spread;
        let flatness = if flatness.is_nan() { 1.0 } else { flatness.clamp(FLATNESS.0, FLATNESS.1) };
        let holder = if counts.earlier_steps > 0 { LATER_HOLDER } else { 1.0 };
        let room = (self.steps() - counts.earlier_steps) * DEFAULT_MAX_DEGREE;
        let lacking = room.saturating_sub(counts.edges) as f32 / room.max(1) as f32;
        let wear = 1.0 + (WEAR.0 * lacking).min(WEAR.1);
        counts.rules.slack
            * holder
            * wear
            * (USUAL_SIGHTINGS * rarity.min(1.0) * flatness.sqrt()).sqrt()
    }
}
