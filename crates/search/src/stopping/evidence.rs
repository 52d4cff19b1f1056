//! Sums up a holder's walk in a few numbers. All are shares or ratios, so none depends on the data's
//! units or on the size of the collection.

use trellis_vector::{Scoring, squared_distance};

use super::geometry::{Prior, ScoreTail, depth_for};
use super::samples::{SAMPLES_PER_SLAB, SampleScores};
use crate::baton::Baton;
use crate::beam::{Beam, Candidate, VertexHistory};
use crate::local_graph::LocalGraph;

/// What scanning a slab costs beyond its slots, in slots.
const SCAN_OVERHEAD: usize = 100;

/// What the model sees of a walk.
///
/// *The best* are the first [`depth_for`] vertices of the beam, and *the results* are the first `k`
/// of those. A slab is *open* until it has been scanned. The *scale* is that of the [`ScoreTail`].
/// The *bold* and *cautious* guesses are those of the [`Prior`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// How many results are judged, and the beam's width as a multiple of that number.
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
    /// How much worse the samples of the farthest slabs score than those of the nearest, in the
    /// samples' standard deviations.
    pub rise_in_deviations: f32,
    /// The same difference, in scales.
    pub rise_in_scales: f32,
    /// How much worse the samples of the farthest slabs score than the last result, in standard
    /// deviations.
    pub to_farthest: f32,

    /// The cautious guess at the share of the results in this holder's near cells, and in the open ones.
    pub near_here: f32,
    pub near_and_open: f32,
    /// The bold guess for the open near slabs, less what the walk has found on each.
    pub unreached: f32,
    /// The cautious guess for the last near cell, divided by the mean for all near cells. If it is
    /// not small, cells beyond the near ones matter too.
    pub beyond: f32,

    /// The share of the best that this holder found, and of its edges that stayed on this server.
    pub own: f32,
    pub local_edges: f32,

    /// Three differences in score, in scales: from the first result to the last, from the last
    /// result to the nearest centroid, and from the nearest centroid to the sixteenth.
    pub spread_of_results: f32,
    pub to_home: f32,
    pub spread_of_cells: f32,
    /// The scale divided by the last result's squared distance. That ratio is about 2 divided by
    /// the data's intrinsic dimension.
    pub contrast: f32,
    /// The last result's squared distance, divided by the squared distance between results. It is
    /// large if the query lies outside the cluster that holds its results.
    pub outlier: f32,
}

/// A slab of one of the query's near cells, which this holder was the first to sample or scan.
pub(crate) struct NearSlab {
    pub slab_number: usize,
    /// The score of its cell's centroid.
    pub score: f32,
    pub live: u32,
    /// The scores of its samples, unless it is empty.
    pub samples: Option<[f32; SAMPLES_PER_SLAB]>,
}

/// The parts of a walk that the stopping rule looks at.
pub(crate) struct Seen<'a, 'b> {
    pub baton: &'a Baton,
    pub beam: &'a Beam,
    pub local_graph: &'a LocalGraph<'b>,
    pub near: &'a [NearSlab],
    pub samples: SampleScores,
    /// The time that the walk has taken, in steps.
    pub work: f32,
    pub distinct_results: usize,
    pub local_edges: f32,
}

impl Seen<'_, '_> {
    /// Sums up the walk as evidence. Also returns the [best slab to
    /// scan](super::Assessment::best_scan).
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
        self.weigh_samples(tail, &mut evidence);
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
            let open = u32::from(!self.local_graph.is_scanned(vertex.slab_number()));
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

    fn weigh_samples(&self, tail: ScoreTail, evidence: &mut Evidence) {
        let open =
            self.near.iter().filter(|slab| !self.local_graph.is_scanned(slab.slab_number)).count();
        evidence.near_slabs = self.near.len() as f32;
        evidence.open_slabs = open as f32 / self.near.len().max(1) as f32;
        let SampleScores { deviation, nearest, farthest } = self.samples;
        if deviation > 0.0 {
            evidence.rise_in_deviations = (farthest - nearest) / deviation;
            evidence.rise_in_scales = (farthest - nearest) / tail.scale;
            evidence.to_farthest = (farthest - tail.kth) / deviation;
        }
    }

    /// Fills in the evidence about near cells, and returns the best slab to scan. An open slab's
    /// *promise* is the share of the beam that was found on it, plus the [`Prior`]'s guess for it.
    fn weigh_cells(&self, tail: ScoreTail, evidence: &mut Evidence) -> Option<(usize, f32)> {
        let Self { baton, beam, local_graph, .. } = *self;
        let mut promise = vec![0.0; local_graph.slab_count()];
        let each = 1.0 / beam.live().len() as f32;
        let found =
            beam.live().iter().filter_map(Candidate::here).map(|vertex| vertex.slab_number());
        found
            .filter(|&slab_number| !local_graph.is_scanned(slab_number))
            .for_each(|slab_number| promise[slab_number] += each);

        let prior = Prior::new(baton, tail);
        for &NearSlab { slab_number, score, live, .. } in self.near {
            let [bold, cautious] = prior.shares(score, live as f32);
            evidence.near_here += cautious;
            if !local_graph.is_scanned(slab_number) {
                evidence.near_and_open += cautious;
                evidence.unreached += (bold - promise[slab_number]).max(0.0);
                promise[slab_number] += bold.midpoint(cautious);
            }
        }
        let last = baton.near_cells.last().expect("a search has near cells");
        evidence.beyond =
            prior.shares(last.score, prior.usual_size)[1] * baton.near_cells.len() as f32;

        let promising = (0..).zip(&promise).filter(|&(_, &promise)| promise > 0.0);
        let worth = |(slab_number, promise)| {
            (promise / (local_graph.slots(slab_number) + SCAN_OVERHEAD) as f32, slab_number)
        };
        let (_, best) = promising.map(worth).max_by(|a: &(f32, _), b| a.0.total_cmp(&b.0))?;
        Some((best, promise[best] / promise.iter().sum::<f32>()))
    }

    /// Returns the last result's score and the tail's scale as squared distances, and the mean
    /// squared distance between three of the results. To convert dot products into distances, the
    /// query is scaled to the length of those results.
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
