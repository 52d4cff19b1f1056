//! Sums up a holder's walk in a few numbers, none of which depends on the data's units.
//!
//! *The best* are the first [`depth_for`] vertices of the beam, and *the results* are the first `k`
//! of those. A slab is *open* until it has been scanned. Differences in score are in units of the
//! [`ScoreTail`]'s *scale* unless they say otherwise. The *bold* and *cautious* guesses are those
//! of the [`Prior`].

use trellis_vector::{Ranked, Scoring, lowest, squared_distance};

use super::Scan;
use super::edges::EdgeCounts;
use super::geometry::{Prior, ScoreTail, depth_for};
use super::samples::{SAMPLES_PER_SLAB, SampleScores};
use crate::baton::Baton;
use crate::beam::{Beam, Candidate};
use crate::budget::Thrift;
use crate::local_graph::LocalGraph;

/// What scanning a slab costs beyond its slots, in slots.
const SCAN_OVERHEAD: usize = 100;
/// How many slabs an assessment suggests for scanning.
const SCANS_LISTED: usize = 6;
/// How many near cells count as the nearest, in [`OfEdges::nearest_cells_missed`].
const NEAREST_CELLS: usize = 8;

/// What the model sees of a walk.
pub(crate) struct Evidence {
    pub effort: OfEffort,
    pub best: OfBest,
    pub edges: OfEdges,
    pub cells: OfCells,
    pub samples: OfSamples,
    pub shape: OfShape,
    pub collection: OfCollection,
}

pub(crate) struct OfEffort {
    /// How many results are judged, and the beam's width as a multiple of that number.
    pub k: f32,
    pub width: f32,
    /// The time that has gone on scans, divided by the time that has gone on steps.
    pub scanning: f32,
    pub earlier_holders: f32,
    /// How many of the best vertices make up the reply, divided by the number that is judged. It is
    /// under one if few results are wanted, or if copies fill the reply.
    pub wanted: f32,
    /// These are no inputs of the model, but say how much margin its estimate needs: the search's
    /// [thrift](crate::budget), and the walk's [yield](super::history).
    pub thrift: Thrift,
    pub recent_yield: f32,
}

pub(crate) struct OfBest {
    /// The mean number of edges that have led to each result, counting three at most.
    pub sightings_of_results: f32,
    /// The same for all of the best, counting ten at most.
    pub sightings: f32,
    /// The share of the best that are on open slabs and were sighted only once.
    pub sighted_once: f32,
    /// The share of the best that this holder found.
    pub own: f32,
    /// How many near duplicates have been kept out of the beam.
    pub copies: f32,
}

#[derive(Default)]
pub(crate) struct OfEdges {
    /// The share of the edges that stayed on this server, and the share of those that led to a
    /// vertex which had been scored already.
    pub local: f32,
    pub repeats: f32,
    pub slabs_reached: f32,
    /// How much worse than the last result the vertices that edges led to scored, on average.
    pub mean_score: f32,
    /// The share of the edges that led into near cells.
    pub to_near_cells: f32,
    /// A near cell is *missed* if it is open and no edge has led into it. These are the share of
    /// the nearest cells that is missed, and the cautious guess for all missed cells.
    pub nearest_cells_missed: f32,
    pub results_missed: f32,
}

#[derive(Default)]
pub(crate) struct OfCells {
    /// The cautious guess at the share of the results in this holder's near slabs, and in the open
    /// ones.
    pub here: f32,
    pub open: f32,
    /// The bold guess for the open near slabs, less what the walk has found on each.
    pub unreached: f32,
    /// The cautious guess for the last near cell, divided by the mean for all near cells. If it is
    /// not small, cells beyond the near ones matter too.
    pub beyond: f32,
    pub near_slabs: f32,
}

#[derive(Default)]
pub(crate) struct OfSamples {
    /// The standard deviation of the samples on one slab.
    pub deviation: f32,
    /// How much worse than the last result the best sample on an open slab scores.
    pub best: f32,
    /// Three differences in units of `deviation`: from the last result to the samples of the
    /// nearest slabs, from it to those of the farthest, and from the nearest to the farthest.
    pub to_nearest: f32,
    pub to_farthest: f32,
    pub rise: f32,
}

/// The geometry of the query's neighbourhood.
pub(crate) struct OfShape {
    /// Three differences in score: from the first result to the last, from the last result to the
    /// nearest centroid, and from the nearest centroid to the sixteenth.
    pub spread_of_results: f32,
    pub to_home: f32,
    pub spread_of_cells: f32,
    /// How much better than the last result the last [wanted](OfEffort::wanted) vertex scores.
    pub lead_of_wanted: f32,
    /// One standard deviation of the error in the best vertex's score.
    pub code_error: f32,
    /// The scale divided by the last result's squared distance. That ratio is about 2 divided by
    /// the data's intrinsic dimension.
    pub contrast: f32,
    /// The last result's squared distance, divided by the squared distance between results. It is
    /// large if the query lies outside the cluster that holds its results.
    pub outlier: f32,
    /// The usual squared distance between neighbouring centroids, divided by the last result's.
    pub cell_spacing: f32,
}

pub(crate) struct OfCollection {
    pub cells: f32,
    pub dim: f32,
    /// The live vertices in the query's home.
    pub home_size: f32,
}

/// What is known of the partitions that no holder has searched.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unsearched {
    /// Three rough estimates of the share of the results that they hold: from the remote
    /// candidates, and the bold and cautious guesses.
    pub by_edges: f32,
    pub bold: f32,
    pub cautious: f32,
    /// The position among the near cells of the first that lies in one of them.
    pub nearest_rank: Option<usize>,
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

impl NearSlab {
    fn best_sample(&self) -> f32 {
        self.samples.into_iter().flatten().fold(f32::INFINITY, f32::min)
    }
}

/// The parts of a walk that the stopping rule looks at.
pub(crate) struct Seen<'a, 'b> {
    pub baton: &'a Baton,
    pub beam: &'a Beam,
    pub local_graph: &'a LocalGraph<'b>,
    pub near: &'a [NearSlab],
    pub samples: SampleScores,
    pub edges: &'a EdgeCounts,
    pub scanning: f32,
    pub copies: usize,
    pub code_error: f32,
    pub distinct_results: usize,
    pub thrift: Thrift,
    pub recent_yield: f32,
}

impl Seen<'_, '_> {
    /// Sums up the walk as evidence. Also returns the [best slabs to
    /// scan](super::Assessment::scans).
    pub(super) fn weigh(&self, tail: ScoreTail) -> (Evidence, Vec<Scan>) {
        let Self { baton, beam, local_graph, .. } = *self;
        let (router, prior) = (&local_graph.layout().router, Prior::new(baton, tail));
        let (cells, scans) = self.weigh_cells(&prior);
        let evidence = Evidence {
            effort: OfEffort {
                k: baton.judged() as f32,
                width: beam.width() as f32 / baton.judged() as f32,
                scanning: self.scanning,
                thrift: self.thrift,
                recent_yield: self.recent_yield,
                wanted: self.wanted() as f32 / baton.judged() as f32,
                earlier_holders: baton.progress.results.trace.servers.len() as f32,
            },
            best: self.weigh_best(),
            edges: self.weigh_edges(tail, &prior),
            cells,
            samples: self.weigh_samples(tail),
            shape: self.weigh_shape(tail),
            collection: OfCollection {
                cells: router.cell_count() as f32,
                dim: router.dim() as f32,
                home_size: baton.progress.walk.near_cells[0].live.unwrap_or(0) as f32,
            },
        };
        (evidence, scans)
    }

    /// How many vertices the model is told make up the reply. It asks far more of a search for few,
    /// so that hardly any reply is all wrong. That is a margin too: the best vertex is no likelier
    /// to be missed than the others that are judged.
    fn wanted(&self) -> usize {
        let fewer = self.baton.judged() as f32 / self.distinct_results as f32;
        (self.distinct_results as f32 * fewer.powf(self.thrift.of_search)).round() as usize
    }

    fn weigh_best(&self) -> OfBest {
        let (k, live) = (self.baton.judged(), self.beam.live());
        let best = &live[..depth_for(k).min(live.len())];
        // Each mean starts from one vertex that was sighted once, since a holder may have found none.
        let (mut results, mut of_results, mut own, mut of_best, mut once) = (1, 1, 1, 1, 0);
        for (rank, candidate) in best.iter().enumerate() {
            let Some(vertex) = candidate.here() else { continue };
            // A vertex on an open slab was found by an edge, which is its first sighting.
            let open = u32::from(!self.local_graph.is_scanned(vertex.slab_number()));
            let sightings = open + self.beam.repeated_sightings(vertex);
            own += 1;
            of_best += sightings.min(10);
            once += open * u32::from(sightings == 1);
            if rank < k {
                results += 1;
                of_results += sightings.min(3);
            }
        }
        let count = best.len().max(1) as f32;
        OfBest {
            sightings_of_results: of_results as f32 / results as f32,
            sightings: of_best as f32 / own as f32,
            sighted_once: once as f32 / count,
            own: (own - 1) as f32 / count,
            copies: self.copies as f32,
        }
    }

    fn weigh_edges(&self, tail: ScoreTail, prior: &Prior) -> OfEdges {
        let counts = self.edges;
        let mut edges = OfEdges {
            local: counts.local_share(),
            repeats: counts.repeats as f32 / (counts.repeats + counts.new).max(1) as f32,
            slabs_reached: counts.slabs_reached as f32,
            mean_score: counts.mean_score().map_or(0.0, |mean| (mean - tail.kth) / tail.scale),
            ..OfEdges::default()
        };
        let occupied =
            self.baton.progress.walk.near_cells.iter().filter(|near| near.live != Some(0));
        for (rank, near) in occupied.enumerate() {
            let (count, is_scanned) = counts.of_cell(near.cell, self.local_graph);
            edges.to_near_cells += count as f32;
            if count == 0 && !is_scanned {
                edges.nearest_cells_missed += f32::from(rank < NEAREST_CELLS);
                edges.results_missed += prior.shares(near.score, prior.size_of(near))[1];
            }
        }
        edges.to_near_cells /= counts.all.max(1) as f32;
        edges.nearest_cells_missed /= NEAREST_CELLS as f32;
        edges
    }

    fn weigh_samples(&self, tail: ScoreTail) -> OfSamples {
        let open = self.near.iter().filter(|slab| !self.local_graph.is_scanned(slab.slab_number));
        let best = open.map(NearSlab::best_sample).fold(f32::INFINITY, f32::min);
        let SampleScores { deviation, nearest, farthest } = self.samples;
        let in_deviations = |gap: f32| if deviation > 0.0 { gap / deviation } else { 0.0 };
        OfSamples {
            deviation: deviation / tail.scale,
            best: (best - tail.kth) / tail.scale,
            to_nearest: in_deviations(nearest - tail.kth),
            to_farthest: in_deviations(farthest - tail.kth),
            rise: in_deviations(farthest - nearest),
        }
    }

    fn weigh_shape(&self, tail: ScoreTail) -> OfShape {
        let (distance, scale, between_results) = self.distances(tail);
        let distance = distance.max(1e-30);
        OfShape {
            spread_of_results: (tail.kth - self.beam.score_at(1).min(tail.kth)) / tail.scale,
            to_home: (self.baton.home_score() - tail.kth) / tail.scale,
            spread_of_cells: self.baton.near_cell_spread() / tail.scale,
            lead_of_wanted: (tail.kth - self.beam.score_at(self.wanted())) / tail.scale,
            code_error: self.code_error / tail.scale,
            contrast: scale / distance,
            outlier: distance / between_results.max(1e-30),
            cell_spacing: self.local_graph.layout().router.spacing() / distance,
        }
    }

    /// Returns the evidence about near cells, and the best slabs to scan. An open slab's *promise*
    /// is the share of the beam that was found on it, plus the [`Prior`]'s guess for it.
    fn weigh_cells(&self, prior: &Prior) -> (OfCells, Vec<Scan>) {
        let Self { baton, beam, local_graph, .. } = *self;
        let mut promise = vec![0.0; local_graph.slab_count()];
        let mut promising = Vec::with_capacity(beam.live().len() + self.near.len());
        let mut add = |promise: &mut [f32], slab_number: usize, more: f32| {
            promising.extend((promise[slab_number] == 0.0 && more > 0.0).then_some(slab_number));
            promise[slab_number] += more;
        };
        let each = 1.0 / beam.live().len() as f32;
        for vertex in beam.live().iter().filter_map(Candidate::here) {
            if !local_graph.is_scanned(vertex.slab_number()) {
                add(&mut promise, vertex.slab_number(), each);
            }
        }

        let last = baton.progress.walk.near_cells.last().expect("a search has near cells");
        let mut cells = OfCells {
            beyond: prior.shares(last.score, prior.usual_size)[1]
                * baton.progress.walk.near_cells.len() as f32,
            near_slabs: self.near.len() as f32,
            ..OfCells::default()
        };
        for &NearSlab { slab_number, score, live, .. } in self.near {
            let [bold, cautious] = prior.shares(score, live as f32);
            cells.here += cautious;
            if !local_graph.is_scanned(slab_number) {
                cells.open += cautious;
                cells.unreached += (bold - promise[slab_number]).max(0.0);
                add(&mut promise, slab_number, bold.midpoint(cautious));
            }
        }

        let total: f32 = promising.iter().map(|&slab| promise[slab]).sum();
        let cost = |&slab: &usize| (local_graph.slots(slab) + SCAN_OVERHEAD) as f32 / promise[slab];
        let best = lowest(&Vec::from_iter(promising.iter().map(cost)), SCANS_LISTED);
        let scan = |ranked: Ranked| {
            let slab_number = promising[ranked.number() as usize];
            Scan { slab_number, promise: promise[slab_number] / total }
        };
        (cells, best.into_iter().map(scan).collect())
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
