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
    pub extra: [[f32; 4]; 9],
}

#[derive(Default)]
pub(crate) struct Tally {
    pub hits: Vec<u32>,
    pub near_numbers: Vec<usize>,
    pub steps: f32,
    pub dead: f32,
    pub step_edges: f32,
    pub local: f32,
    pub repeats: f32,
    pub scored: f32,
    pub score_sum: f64,
    pub score_squares: f64,
    pub copies: f32,
    pub sigma: f32,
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
    pub tally: &'a Tally,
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
        evidence.extra = self.extra(tail, distance, scale);
        (evidence, best_scan)
    }

    fn extra(&self, tail: ScoreTail, distance: f32, scale: f32) -> [[f32; 4]; 9] {
        let Self { baton, beam, local_graph, tally: t, .. } = *self;
        let k = baton.judged();
        let lg = |x: f32, least: f32, most: f32| (x.max(0.0).min(most) + least).ln();
        let ash = |x: f32| x.max(-300.0).min(300.0).asinh();
        let total = t.hits.iter().sum::<u32>().max(1) as f32;
        let met = t.hits.iter().filter(|&&h| h > 0).count() as f32;
        let single = t.hits.iter().filter(|&&h| h == 1).count() as f32;
        let top = t.hits.iter().copied().max().unwrap_or(0) as f32;
        let prior = Prior::new(baton, tail);
        let cells = || baton.near_cells.iter().zip(&t.near_numbers).filter(|c| c.0.live != Some(0));
        let unl = |n: &usize| t.hits[*n] == 0 && !local_graph.is_scanned(*n);
        let n = cells().count().max(1) as f32;
        let unlinked = cells().filter(|c| unl(c.1)).count() as f32 / n;
        let unlinked8 = cells().take(8).filter(|c| unl(c.1)).count() as f32 / 8.0;
        let unlinked_prior: f32 = cells().filter(|c| unl(c.1)).map(|c| prior.shares(c.0.score, c.0.live.map_or(prior.usual_size, |l| l as f32))[1]).sum();
        let to_near = cells().map(|c| t.hits[*c.1]).sum::<u32>() as f32 / total;
        let mean = t.score_sum / t.scored.max(1.0) as f64;
        let sd = (t.score_squares / t.scored.max(1.0) as f64 - mean * mean).max(0.0).sqrt() as f32;
        let best = &beam.live()[..depth_for(k).min(beam.live().len())];
        let mine: Vec<_> = best.iter().filter_map(Candidate::here).collect();
        let m = mine.len().max(1) as f32;
        let mut slabs: Vec<_> = mine.iter().map(|v| v.slab_number()).collect();
        slabs.sort_unstable();
        let most = slabs.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(0) as f32;
        slabs.dedup();
        let rank_of = |v: &crate::local_graph::WalkVertex| t.near_numbers.iter().position(|&n| local_graph.address(*v).cell == local_graph.address(crate::local_graph::WalkVertex::new(n, 0)).cell);
        let outside = mine.iter().filter(|v| rank_of(v).is_none()).count() as f32 / m;
        let log_rank = mine.iter().map(|v| (rank_of(v).unwrap_or(2 * t.near_numbers.len()) as f32 + 1.0).ln()).sum::<f32>() / m;
        let residual = mine.iter().map(|v| trellis_vector::squared_offset(local_graph.local_slab(*v).slab.code(v.index()))).sum::<f32>() / m;
        let home_distance = distance + scale / tail.scale * (baton.home_score() - tail.kth);
        let open_samples = || self.near.iter().filter(|s| !local_graph.is_scanned(s.slab_number)).filter_map(|s| s.samples);
        let best_sample = open_samples().flatten().fold(f32::INFINITY, f32::min);
        let best_mean = open_samples().map(|s| s.iter().sum::<f32>() / 8.0).fold(f32::INFINITY, f32::min);
        let dev = self.samples.deviation.max(1e-30);
        let router = &local_graph.layout().router;
        let d = depth_for(k);
        let home_live = baton.near_cells[0].live.unwrap_or(0) as f32;
        [
            [unlinked, unlinked8, lg(unlinked_prior, 0.01, 1.0), to_near],
            [lg(met, 1.0, 3000.0), lg(met / total, 0.003, 1.0), lg(single / total, 0.003, 1.0), top / total],
            [t.repeats / t.local.max(1.0), if t.scored > 0.0 { ash((mean as f32 - tail.kth) / tail.scale) } else { 0.0 }, lg(sd / tail.scale, 0.1, 300.0), t.step_edges / t.steps.max(1.0)],
            [slabs.len() as f32 / m, most / m, outside, log_rank],
            [lg(residual / distance.max(1e-30), 0.01, 1000.0), lg(home_distance / residual.max(1e-30), 0.01, 100.0), lg(router.spacing() / distance.max(1e-30), 0.01, 1000.0), lg(t.sigma / tail.scale, 0.01, 30.0)],
            [ash((best_sample - tail.kth) / tail.scale), ash((best_mean - tail.kth) / dev), lg(dev / tail.scale, 0.1, 300.0), ash((self.samples.nearest - tail.kth) / dev)],
            [lg(router.cell_count() as f32, 1.0, 6000.0), lg(router.dim() as f32, 1.0, 2000.0), lg(home_live, 100.0, 30000.0), lg(baton.result_set.trace.servers.len() as f32, 1.0, 10.0)],
            [lg(t.steps / k as f32, 0.1, 500.0), lg(self.work, 1.0, 20000.0), t.dead / t.steps.max(1.0), lg(t.copies, 1.0, 1000.0)],
            [((beam.score_at((k + d) / 2) - tail.kth) / tail.scale).max(0.0).min(2.0), ash((beam.score_at(beam.width()) - tail.kth) / tail.scale), lg((self.work - t.steps) / t.steps.max(1.0), 0.03, 30.0), lg((tail.kth - beam.score_at(k / 2)) / tail.scale, 0.1, 30.0)],
        ].map(|r| r.map(|x| if x.is_finite() { x } else { 0.0 }))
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
