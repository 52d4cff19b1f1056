//! Sums up a holder's walk in a few numbers. All are shares or ratios, so none depends on the data's
//! units or on the size of the collection.

use trellis_vector::{Scoring, squared_distance};

use super::geometry::{Prior, ScoreTail, depth_for};
use super::probes::{PROBES, Probes};
use crate::baton::Baton;
use crate::beam::{Beam, Candidate, VertexHistory};
use crate::local_graph::LocalGraph;

/// What scanning a slab costs beyond its slots, in slots.
const SCAN_OVERHEAD: usize = 100;

/// *The best* are the vertices that the search [looks at](depth_for), and *the results* are the first
/// of those. A slab is *open* until it has been scanned. The *scale* is that of the [`ScoreTail`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// How many results are judged, and how many times as wide as that the beam is.
    pub k: f32,
    pub width: f32,

    /// The mean number of edges that have led to each result, counting three at most.
    pub sightings_of_results: f32,
    /// The same for all of the best, counting ten at most.
    pub sightings_of_best: f32,
    /// The share of the best that are on open slabs and were sighted only once.
    pub sighted_once: f32,
    /// The share of the results that are on open slabs.
    pub open_results: f32,

    /// The shares of the results, and of the best, that the later half of the walk's work has found.
    pub recent_results: f32,
    pub recent_best: f32,
    /// The share of the best that edges had missed, and a scan found.
    pub missed_by_edges: f32,

    /// How many near slabs this holder has, and the share of them that is open.
    pub near_slabs: f32,
    pub open_slabs: f32,
    /// How much worse the [`Probes`] of the farthest slabs score than those of the nearest, in
    /// their deviations and in scales. And how much worse they score than the last result, in
    /// deviations.
    pub rise_in_deviations: f32,
    pub rise_in_scales: f32,
    pub to_farthest: f32,

    /// The cautious guess at the share of the results in this holder's near cells, and in the open ones.
    pub near_here: f32,
    pub near_and_open: f32,
    /// The bold guess for the open ones, less what the walk has found in each.
    pub unreached: f32,
    /// The cautious guess for the last of the nearest cells, over their mean. If it is not small,
    /// cells beyond those matter too.
    pub beyond: f32,

    /// The share of the best that this holder found, and of its edges that stayed on this server.
    pub own: f32,
    pub local_edges: f32,

    /// In scales: from the first result to the last, from the last to the nearest centroid, and from
    /// that to the sixteenth.
    pub spread_of_results: f32,
    pub to_home: f32,
    pub spread_of_cells: f32,
    /// The scale over the last result's squared distance, which is 2 over the intrinsic dimension.
    pub contrast: f32,
    /// That distance over the squared distance between results. It is large outside a cluster.
    pub outlier: f32,
}

/// A slab of one of the query's nearest cells, which this holder was the first to have.
pub(crate) struct NearSlab {
    pub local_slab: usize,
    /// The score of its cell's centroid.
    pub score: f32,
    pub live: u32,
    /// The scores of its probes, unless it is empty.
    pub probes: Option<[f32; PROBES]>,
}

/// The parts of a walk that the stopping rule looks at.
pub(crate) struct Seen<'a, 'b> {
    pub baton: &'a Baton,
    pub beam: &'a Beam,
    pub local_graph: &'a LocalGraph<'b>,
    pub near: &'a [NearSlab],
    pub probes: Probes,
    /// The time that the walk has taken, in steps.
    pub work: f32,
    pub distinct_results: usize,
    pub local_edges: f32,
}

impl Seen<'_, '_> {
    /// Also returns the open slab that promises the most for its size, and its share of all
    /// promise.
    pub(super) fn weigh(&self, tail: ScoreTail) -> (Evidence, Option<(usize, f32)>) {
        let Self { baton, beam, .. } = *self;
        let k = baton.judged();
        let (distance, scale, between_results) = self.distances(tail);
        let mut evidence = Evidence {
            k: k as f32,
            width: beam.width() as f32 / k as f32,
            local_edges: self.local_edges,
            spread_of_results: (tail.kth - beam.score_at(1).min(tail.kth)) / tail.scale,
            to_home: (baton.home_score() - tail.kth) / tail.scale,
            spread_of_cells: baton.near_cell_spread() / tail.scale,
            contrast: scale / distance.max(1e-30),
            outlier: distance / between_results.max(1e-30),
            ..Evidence::default()
        };
        self.weigh_histories(&mut evidence);
        self.weigh_probes(tail, &mut evidence);
        let best_scan = self.weigh_cells(tail, &mut evidence);
        (evidence, best_scan)
    }

    fn weigh_histories(&self, evidence: &mut Evidence) {
        let (k, live) = (self.baton.judged(), self.beam.live());
        let best = &live[..depth_for(k).min(live.len())];
        // Each mean starts from one vertex that was sighted once, since a holder may have found none.
        let (mut results, mut of_results, mut own, mut of_best) = (1, 1, 1, 1);
        let (mut once, mut open_results) = (0, 0);
        let (mut recent_results, mut recent_best, mut missed_by_edges) = (0, 0, 0);
        for (rank, candidate) in best.iter().enumerate() {
            let Some(vertex) = candidate.here() else { continue };
            let VertexHistory { discovery, sightings } = self.beam.history(vertex);
            let recent = u32::from(2.0 * discovery.work > self.work);
            recent_best += recent;
            missed_by_edges += u32::from(discovery.is_late_scan);
            // A vertex on an open slab was found by an edge, which is its first sighting.
            let open = u32::from(!self.local_graph.is_scanned(vertex.local_slab()));
            let sightings = open + u32::from(sightings);
            own += 1;
            of_best += sightings.min(10);
            once += open * u32::from(sightings == 1);
            if rank < k {
                results += 1;
                of_results += sightings.min(3);
                open_results += open;
                recent_results += recent;
            }
        }
        let count = best.len().max(1) as f32;
        evidence.sightings_of_results = of_results as f32 / results as f32;
        evidence.sightings_of_best = of_best as f32 / own as f32;
        evidence.sighted_once = once as f32 / count;
        evidence.open_results = open_results as f32 / k as f32;
        evidence.own = (own - 1) as f32 / count;
        evidence.recent_results = recent_results as f32 / k as f32;
        evidence.recent_best = recent_best as f32 / count;
        evidence.missed_by_edges = missed_by_edges as f32 / count;
    }

    fn weigh_probes(&self, tail: ScoreTail, evidence: &mut Evidence) {
        let open =
            self.near.iter().filter(|slab| !self.local_graph.is_scanned(slab.local_slab)).count();
        evidence.near_slabs = self.near.len() as f32;
        evidence.open_slabs = open as f32 / self.near.len().max(1) as f32;
        let Probes { deviation, nearest, farthest } = self.probes;
        if deviation > 0.0 {
            evidence.rise_in_deviations = (farthest - nearest) / deviation;
            evidence.rise_in_scales = (farthest - nearest) / tail.scale;
            evidence.to_farthest = (farthest - tail.kth) / deviation;
        }
    }

    /// A slab's promise is the share of the beam that was found on it, plus what the router
    /// guesses.
    fn weigh_cells(&self, tail: ScoreTail, evidence: &mut Evidence) -> Option<(usize, f32)> {
        let Self { baton, beam, local_graph, .. } = *self;
        let mut promise = vec![0.0; local_graph.local_slabs()];
        let each = 1.0 / beam.live().len() as f32;
        let found =
            beam.live().iter().filter_map(Candidate::here).map(|vertex| vertex.local_slab());
        found
            .filter(|&local_slab| !local_graph.is_scanned(local_slab))
            .for_each(|local_slab| promise[local_slab] += each);

        let prior = Prior::new(baton, tail);
        for &NearSlab { local_slab, score, live, .. } in self.near {
            let [bold, cautious] = prior.shares(score, live as f32);
            evidence.near_here += cautious;
            if !local_graph.is_scanned(local_slab) {
                evidence.near_and_open += cautious;
                evidence.unreached += (bold - promise[local_slab]).max(0.0);
                promise[local_slab] += bold.midpoint(cautious);
            }
        }
        let last = baton.near_cells.last().expect("a search has near cells");
        evidence.beyond =
            prior.shares(last.score, prior.usual_size)[1] * baton.near_cells.len() as f32;

        let promising = (0..).zip(&promise).filter(|&(_, &promise)| promise > 0.0);
        let worth = |(local_slab, promise)| {
            (promise / (local_graph.slots(local_slab) + SCAN_OVERHEAD) as f32, local_slab)
        };
        let (_, best) = promising.map(worth).max_by(|a: &(f32, _), b| a.0.total_cmp(&b.0))?;
        Some((best, promise[best] / promise.iter().sum::<f32>()))
    }

    /// The last result's score and the tail's scale as squared distances, and the mean squared
    /// distance between three of the results. Under the dot product the query is taken to be as long
    /// as they are.
    fn distances(&self, tail: ScoreTail) -> (f32, f32, f32) {
        let some = self.beam.live().iter().filter_map(Candidate::here).step_by(3).take(3);
        let points: Vec<_> =
            some.map(|at| self.local_graph.local_slab(at).slab.point(at.index())).collect();
        let [a, b, c] = &points[..] else { return (tail.kth.abs(), tail.scale, tail.kth.abs()) };
        let between =
            (squared_distance(a, b) + squared_distance(a, c) + squared_distance(b, c)) / 3.0;
        if self.local_graph.scoring() == Scoring::L2 {
            return (tail.kth.abs(), tail.scale, between);
        }
        let length = |point: &[f32]| (-Scoring::Dot.score(point, point)).sqrt();
        let long = (length(a) + length(b) + length(c)) / 3.0;
        let stretch = 2.0 * long / length(self.local_graph.point()).max(1e-30);
        ((2.0 * long * long + stretch * tail.kth).abs(), stretch * tail.scale, between)
    }
}
