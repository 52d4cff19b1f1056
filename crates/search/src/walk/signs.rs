//! The end of the lean walk: the first holder reads its signs, and climbs to the rung that they have earned.

use super::Walk;
use crate::baton::filtering::Plan;
use crate::ladder::signs::Signs;
use crate::recall::SearchKind;
use crate::view::CollectionView;

impl Walk<'_, '_> {
    pub(super) fn climb(&mut self, collection: &CollectionView) {
        let (signs, k) = (self.signs(), self.baton.query.k);
        let earned = match self.baton.progress.walk.filtering.plan {
            Plan::Walk(share) => collection.evidence.with(|evidence| {
                evidence.rung_of_walk((k, share), &signs, collection.target_recall)
            }),
            _ => collection.earned_rung(SearchKind::of(k, false), &signs),
        };
        self.baton.climb.begin(earned, self.has_time_to_spare);
        self.baton.progress.results.trace.signs = Some(signs);
    }

    /// No sign means anything by itself. Each is a ratio, so that it has the same bins at any scale.
    fn signs(&mut self) -> Signs {
        let scale = self.scale();
        let farness = self.farness(scale) * self.notes.counts.rules.far;
        let (notes, cells) = (&*self.notes, &self.baton.progress.walk.cells);
        let last = notes.beam.score_at(self.baton.judged());
        let leaders = notes.beam.best[..self.leaders()].iter().map(|found| found.address.cell);
        let beyond = leaders.filter(|&cell| cells.near.iter().all(|near| near.cell != cell));
        // No edge led to the fresh vertices. If they counted, a backlog of linking would make every search look strange.
        let met = notes.remote.len() + notes.counts.codes.saturating_sub(notes.counts.fresh);
        let new_share = (met as f32 / notes.counts.edges.max(1) as f32).min(1.0);
        Signs::of([
            // How far the query is from its results, for their own neighbours' distance.
            farness,
            // How many edges have led to each of the leaders.
            self.sightings(),
            // How well the router tells the near cells apart.
            cells.spread / scale,
            // How much farther the home's centroid is than the results.
            ((cells.home_score - last) / scale).asinh().exp(),
            // The share of the leaders that are not in near cells.
            1.0 + 16.0 * beyond.count() as f32 / self.leaders().max(1) as f32,
            // The odds that an edge has led to a new vertex.
            (new_share + 0.03) / (1.03 - new_share),
            // The first result's lead over the last.
            1.0 + 4.0 * (last - notes.beam.score_at(1)) / scale,
        ])
    }
}
