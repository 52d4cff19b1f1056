//! Two checks of what the stopping rule takes for granted: that codes can rank the vertices around
//! the query, and that the best of them lie where the edges lead.

use std::ops::RangeInclusive;
use std::sync::Arc;

use trellis_graph::LongVectors;
use trellis_routing::NearCell;
use trellis_store::Located;
use trellis_vector::{Scoring, blur_sigma, dot};

use super::Walk;
use super::start::sampled;
use crate::baton::{MOST_NEAR_CELLS, Purpose};
use crate::budget::slots_per_step;
use crate::local_graph::{LocalSlab, WalkVertex};
use crate::sifting::{Sifting, lost_in_rounding};
use crate::stopping::{NearSlab, SAMPLES_PER_SLAB, depth_for};

/// Points are blurred if rounding changes scores by this share of the gap between the last result
/// and the last of the best vertices.
const BLURRED: f32 = 0.2;
/// Scores are dwarfed if this many vertices after the last result are within the usual rounding of
/// its score, which is this share of the most that rounding can hide.
const TIED: usize = 4;
const USUAL_ROUNDING: f32 = 1.0 / 32.0;
/// So many equal points that tie are all read. More of them make the search sift.
const FEW_EQUALS: usize = 128;
/// So many different vectors of a larger tie are read, and as many whose digests are not known.
const WITNESSES: usize = 8;
/// A point is blank if all of its components but one are erased, or all but this many if its record is
/// in RAM. Far more of its vectors are then read, if their digests are not known.
const BLANK_AXES: usize = 8;
const MOST_UNKNOWN: usize = 512;
/// The most digests that a walk compares, and the most codes that it scores, to find such vectors.
const MOST_GLANCES: usize = 1 << 15;
/// Codes are swamped if their error is this share of the deviation of the scores on a slab. It is
/// usually a tenth.
const SWAMPED: f32 = 0.45;
/// With fewer vertices than this near the query, an ordinary shortlist can hold them all.
const FEWEST_SWAMPED: u32 = 256;
/// How many slabs' samples are examined, and the fewest slots that such a slab must have.
const SLABS_EXAMINED: usize = 16;
const FEWEST_SLOTS: usize = 32;

/// Lengths matter if they change a result's score by this share of the deviation on a slab.
const LENGTHS_MATTER: f32 = 0.4;
/// The tails of the scores in a cell are taken to be this much wider than its samples suggest.
const WIDER_TAILS: f32 = 1.1;
/// Edges and the lists of long vectors are taken to miss this share of the long results.
const LONG_MISSED: f32 = 0.35;
/// The most cells that are scanned for the sake of lengths.
const MOST_CELLS_SCANNED: usize = 160;
/// Where searches [miss alike](Walk::trials), they are stricter while those scans take under this many steps.
const STRICT_STEPS: f32 = 400.0;

impl Walk<'_> {
    /// Begins to [sift](crate::sifting) if the scores so far show that codes cannot rank the results.
    /// A shadow search always does. Returns whether the walk should stop for that.
    pub(super) fn doubt_codes(&mut self) -> bool {
        if self.baton.purpose == Purpose::Linking || self.baton.sifting.is_some() {
            return false;
        }
        let has_doubts = self.baton.is_shadow
            || self.progress.has_more_duplicates
            || self.are_points_blurred()
            || self.are_scores_dwarfed(self.progress.fine_score)
            || !self.baton.effort.is_fixed
                && !std::mem::replace(&mut self.progress.has_weighed_codes, true)
                && self.are_codes_swamped();
        if has_doubts {
            let (layout, point) = (self.local_graph.layout(), self.local_graph.point());
            self.baton.sifting = Some(Sifting::new(self.baton, layout, point));
        }
        has_doubts
    }

    /// Whether the rotation's rounding is as large as the differences between the best vertices.
    fn are_points_blurred(&mut self) -> bool {
        let (beam, blur) = (&self.progress.beam, self.local_graph.blur());
        let dim = self.local_graph.point().len();
        let is_l2 = self.local_graph.scoring() == Scoring::L2;
        let is_within_reach = |score: f32| blur_sigma(blur, score, dim) > 0.0;
        let mut best = beam.live().iter().filter_map(|found| Some((found.here()?, found.score)));
        // A coarse code may score zero although its point is far away.
        let is_near = |(vertex, score): (WalkVertex, f32)| {
            is_within_reach(score)
                && is_within_reach(score.max(0.0) + self.local_graph.sigma(vertex, score))
        };
        if !is_l2 || !best.any(is_near) {
            return false;
        }
        let (scores, judged) = (self.best_scores(), self.baton.judged());
        let Some(&last) = scores.get(depth_for(judged) - 1) else { return false };
        let kth = scores[judged - 1];
        is_within_reach(kth) && blur_sigma(blur, kth, dim) >= BLURRED * (last - kth)
    }

    /// Whether a large coordinate adds so much to the best scores that their rounding is as large
    /// as their differences. `fine` is the size of a score without it.
    fn are_scores_dwarfed(&mut self, fine: f32) -> bool {
        let ranks = [self.baton.k, self.baton.judged()];
        ranks.into_iter().any(|rank| {
            self.dwarfed_tie(rank, fine).is_some_and(|tie| self.few_equal_points(tie).is_none())
        })
    }

    /// The scores that tie with that of `rank`, if they dwarf `fine` and several vertices have them.
    fn dwarfed_tie(&self, rank: usize, fine: f32) -> Option<RangeInclusive<f32>> {
        let (scoring, blur) = (self.local_graph.scoring(), self.local_graph.blur());
        let lost = |score| lost_in_rounding(score, fine, scoring, blur);
        let judged = self.baton.judged();
        self.progress.beam.live().iter().take(judged).find_map(|found| lost(found.score))?;
        let scores = self.best_scores();
        let (&first, &last) = scores.get(rank - 1).zip(scores.get(rank + TIED - 1))?;
        let lost = lost(first)?;
        (last - first <= USUAL_ROUNDING * lost).then_some(first - lost..=first + lost)
    }

    /// The vertices here that the walk has scored within `tie`.
    fn tied(&self, tie: RangeInclusive<f32>) -> impl Iterator<Item = WalkVertex> {
        let (beam, copies) = (&self.progress.beam, &self.progress.copies.all);
        let best = beam.live().iter().filter_map(|found| Some((found.here()?, found.score)));
        let scored = best.chain(beam.pool()).chain(copies.iter().copied());
        scored.filter(move |(_, score)| tie.contains(score)).map(|(vertex, _)| vertex)
    }

    /// The vertices that make a tie here, if they all have one point and are few enough to read.
    /// Plain duplicates tie like that.
    fn few_equal_points(&mut self, tie: RangeInclusive<f32>) -> Option<Vec<WalkVertex>> {
        let mut points = self.tied(tie).map(|vertex| {
            let slab = self.local_graph.local_slab(vertex).slab;
            (slab.id().cell, slab.fingerprint(vertex.index()))
        });
        let (cell, fingerprint) = points.next()?;
        points.all(|point| point == (cell, fingerprint)).then_some(())?;
        drop(points);
        let mut equals = Vec::new();
        for slab in self.local_graph.slabs(cell) {
            let number = self.local_graph.number_of(slab);
            let found = slab.with_fingerprint(fingerprint).take(FEW_EQUALS + 1);
            equals.extend(found.map(|index| WalkVertex::new(number, index)));
        }
        (equals.len() <= FEW_EQUALS).then_some(equals)
    }

    /// Leaves to the reads what the walk could not settle about a tie at the last result. They rank a
    /// few equal points, and [show](crate::sifting::begin_if_dwarfed) whether a large coordinate of the
    /// vectors has made others tie.
    pub(super) fn doubt_ties(&mut self) {
        if self.are_scores_dwarfed(0.0) {
            self.baton.finest = Some(f32::INFINITY);
        }
        let Some(tie) = self.dwarfed_tie(self.baton.k, 0.0) else { return };
        let Some(first) = self.tied(tie.clone()).next() else { return };
        let slab = self.local_graph.local_slab(first).slab;
        let point = slab.point(first.index());
        let erased = self.local_graph.layout().space.erased_components(&point);
        let most_axes = if self.is_in_ram(first) { BLANK_AXES } else { 1 };
        let is_blank = point.len() - erased <= most_axes.min(erased);
        let is_dwarfed = self.dwarfed_tie(self.baton.k, self.progress.fine_score).is_some();
        let mut to_read = match self.few_equal_points(tie.clone()) {
            Some(equals) if is_dwarfed || erased > 0 && self.may_differ(&equals, is_blank) => {
                equals
            }
            Some(_) => return,
            None => self.witnesses(tie, first, erased > 0, is_blank),
        };
        to_read.retain(|vertex| !self.progress.duplicates.contains(vertex));
        self.shortlist_duplicates(to_read);
    }

    fn is_in_ram(&self, vertex: WalkVertex) -> bool {
        self.local_graph.state(vertex).is_live()
            && match self.local_graph.record(vertex).1 {
                Located::Memory(_) => true,
                Located::Disk(record) => record.is_cached(),
            }
    }

    fn digest(&self, vertex: WalkVertex) -> Option<u16> {
        let LocalSlab { slab, index, .. } = self.local_graph.local_slab(vertex);
        index.records.digest_at(slab.place(vertex.index()))
    }

    /// Whether the digests of equal points differ. Unknown ones count only if the point `is_blank`.
    fn may_differ(&self, equals: &[WalkVertex], is_blank: bool) -> bool {
        let known = Vec::from_iter(equals.iter().filter_map(|&equal| self.digest(equal)));
        is_blank && known.len() < equals.len() || known.windows(2).any(|pair| pair[0] != pair[1])
    }

    /// Equal vectors may fill the shortlist, and show nothing unusual when they are read. This finds a
    /// few different vectors that tie with them, in the cell of `first`. Those with its point are looked
    /// at only if that `may_hide` their differences.
    fn witnesses(
        &mut self,
        tie: RangeInclusive<f32>,
        first: WalkVertex,
        may_hide: bool,
        is_blank: bool,
    ) -> Vec<WalkVertex> {
        let home = self.local_graph.local_slab(first).slab;
        let (slabs, point) =
            (self.local_graph.slabs(home.id().cell), home.fingerprint(first.index()));
        let stride = slabs.iter().map(|slab| slab.slots()).sum::<usize>().div_ceil(MOST_GLANCES);
        let mut others = Vec::from_iter(self.tied(tie.clone()));
        let (mut unlike, mut unknown, mut last_digest) = (Vec::new(), Vec::new(), None);
        for slab in slabs {
            let number = self.local_graph.number_of(slab);
            let found = slab.without_fingerprint(point).take(MOST_GLANCES - unlike.len());
            unlike.extend(found.map(|index| (WalkVertex::new(number, index), 0.0)));
            let glanced = (0..slab.slots()).step_by(stride).take_while(|_| may_hide);
            for index in
                glanced.filter(|&at| slab.fingerprint(at) == point && slab.state(at).is_live())
            {
                let vertex = WalkVertex::new(number, index);
                match self.digest(vertex) {
                    None => unknown.push(vertex),
                    digest if std::mem::replace(&mut last_digest, digest) == digest => {}
                    _ => others.push(vertex),
                }
            }
        }
        self.local_graph.score_each(&unlike, &mut self.scores);
        let scored = unlike.iter().zip(&self.scores);
        others.extend(scored.filter(|(_, score)| tie.contains(score)).map(|(other, _)| other.0));

        let mut kinds = Vec::new();
        let is_of_new_kind = |&vertex: &WalkVertex| {
            let point = self.local_graph.local_slab(vertex).slab.fingerprint(vertex.index());
            let kind = (point, may_hide.then(|| self.digest(vertex)));
            let is_new = !kinds.contains(&kind);
            kinds.extend(is_new.then_some(kind));
            is_new
        };
        let live = others.into_iter().filter(|&vertex| self.local_graph.state(vertex).is_live());
        let mut found = Vec::from_iter(live.filter(is_of_new_kind).take(WITNESSES));
        unknown.retain(|vertex| !found.contains(vertex));
        let most = if is_blank { MOST_UNKNOWN } else { WITNESSES };
        found.extend(unknown.iter().step_by(unknown.len().div_ceil(most).max(1)));
        found
    }

    /// The scores of the beam and of the copies, in order.
    fn best_scores(&self) -> Vec<f32> {
        let beam = self.progress.beam.live().iter().map(|found| found.score);
        let mut scores = Vec::from_iter(beam.chain(self.progress.copies.all.iter().map(|c| c.1)));
        scores.sort_by(f32::total_cmp);
        scores
    }

    /// Whether the scores on the nearest slabs differ by hardly more than their errors. That happens
    /// when the vectors vary most along axes that the query gives no weight.
    fn are_codes_swamped(&mut self) -> bool {
        // The samples are scored already, but so few can mislead.
        let samples = self.examined_samples(SLABS_EXAMINED / 4);
        let few = Vec::from_iter(samples.iter().map(|(at, scores)| (at.to_vec(), scores.to_vec())));
        if !self.are_swamped(&few) {
            return false;
        }
        let more = self.examined_samples(SLABS_EXAMINED).into_iter().map(|([first, ..], _)| {
            let (number, mut scores) = (first.slab_number(), Vec::new());
            let slots = self.local_graph.slots(number);
            let all =
                (0..slots).step_by(slots / FEWEST_SLOTS).map(|at| WalkVertex::new(number, at));
            let live = Vec::from_iter(all.filter(|&at| self.local_graph.state(at).is_live()));
            let edges = Vec::from_iter(live.iter().map(|&at| (at, 0.0)));
            self.local_graph.score_each(&edges, &mut scores);
            (live, scores)
        });
        let more = Vec::from_iter(more);
        let live = self.progress.near.iter().map(|near| near.live);
        live.sum::<u32>() >= FEWEST_SWAMPED && self.are_swamped(&more)
    }

    /// Compares the errors of some vertices' scores with their deviations, slab by slab.
    fn are_swamped(&mut self, slabs: &[(Vec<WalkVertex>, Vec<f32>)]) -> bool {
        let (mut errors, mut deviations) = (0.0, 0.0);
        for (vertices, scores) in slabs {
            let count = scores.len() as f64;
            let mean = scores.iter().map(|&score| f64::from(score)).sum::<f64>() / count;
            for (&vertex, &score) in vertices.iter().zip(scores) {
                let code = self.local_graph.local_slab(vertex).slab.code(vertex.index());
                let error = f64::from(self.local_graph.scorer(vertex).sigma(code, score));
                errors += error * error * (count - 1.0) / count;
                deviations += (f64::from(score) - mean).powi(2);
            }
        }
        errors > f64::from(SWAMPED).powi(2) * deviations
    }

    /// The samples of up to `count` of the nearest slabs, with their scores.
    pub(super) fn examined_samples(&self, count: usize) -> Vec<Samples> {
        let samples = |&NearSlab { slab_number, samples, .. }: &NearSlab| {
            let slots = Some(self.local_graph.slots(slab_number)).filter(|&n| n >= FEWEST_SLOTS)?;
            Some((sampled(slots).map(|index| WalkVertex::new(slab_number, index)), samples?))
        };
        self.progress.near.iter().filter_map(samples).take(count).collect()
    }

    /// Under the dot product, a vector can be a result by its length although it is far from the
    /// other results, so that no edge leads from them to it. If lengths matter so, this marks the
    /// cells that are likeliest to hold a better score than the last result's as ones to scan.
    /// Returns whether the walk may have more to do.
    pub(super) fn scan_for_lengths(&mut self, lists: &[Arc<LongVectors>]) -> bool {
        let (layout, point) = (self.local_graph.layout(), self.local_graph.point());
        let kth = self.progress.beam.score_at(self.distinct_results());
        if self.local_graph.scoring() != Scoring::Dot
            || self.baton.effort.is_fixed
            || std::mem::replace(&mut self.progress.has_weighed_lengths, true)
            || !kth.is_finite()
        {
            return false;
        }
        let longest = lists.iter().filter_map(|list| list.longest_unlisted()).reduce(f32::max);
        let Some(lengths) = self.sample_lengths(longest) else { return false };
        let deviation = self.progress.samples.deviation;
        if longest.is_none() && lengths.variation * kth.abs() <= LENGTHS_MATTER * deviation {
            return false;
        }

        let expected = |&(cell, score): &_| {
            let centroid = layout.router.centroid(cell);
            let usual = (dot(centroid, centroid) + lengths.squared_offset).sqrt();
            let stretch = longest.map_or(1.0, |longest| (longest / usual).max(1.0));
            let long = lengths.long_share * tail((score - kth / stretch) / deviation);
            let usual = tail((score - kth) / (WIDER_TAILS * deviation));
            (cell, score, lengths.cell_size * (usual + LONG_MISSED * long))
        };
        let nearest = layout.starting_router().nearest_widely(Scoring::Dot, point, MOST_NEAR_CELLS);
        let mut cells = Vec::from_iter(nearest.iter().map(expected));
        cells.sort_by(|a, b| b.2.total_cmp(&a.2));
        let mut left: f32 = cells.iter().map(|&(_, _, results)| results).sum();
        let allowed = self.baton.effort.for_handoffs() * left.max(self.baton.k as f32);
        let strict = allowed * self.trials() as f32 / self.baton.k as f32;
        let cheap = STRICT_STEPS * slots_per_step(point.len()) / lengths.cell_size;
        let mut wanted = Vec::new();
        for (cell, score, results) in cells.into_iter().take(MOST_CELLS_SCANNED) {
            if left > allowed || left > strict && wanted.len() < cheap as usize {
                wanted.push((cell, score));
            }
            left -= results;
        }

        for (cell, score) in wanted {
            let near_cells = &mut self.baton.near_cells;
            match near_cells.iter_mut().find(|near_cell| near_cell.cell == cell) {
                Some(near_cell) if near_cell.live.is_none() => near_cell.must_scan = true,
                // An earlier holder has made this choice for the cells that it sampled.
                Some(_) => {
                    let slabs = self.local_graph.slabs(cell).iter();
                    let met = slabs.filter_map(|slab| self.local_graph.number_if_met(slab.id()));
                    let near = &self.progress.near;
                    let own = met.filter(|&met| near.iter().any(|near| near.slab_number == met));
                    self.progress.to_scan.extend(own);
                }
                None => near_cells.push(NearCell { cell, score, live: None, must_scan: true }),
            }
        }
        self.scan_or_sample_near_cells();
        self.progress.may_stop.take_if(|_| !self.progress.to_scan.is_empty());
        true
    }

    /// Measures the lengths of the samples. A vector that is on no list of long vectors may be as
    /// long as `longest`.
    fn sample_lengths(&self, longest: Option<f32>) -> Option<Lengths> {
        let slabs = self.examined_samples(SLABS_EXAMINED);
        let count = Some((slabs.len() * SAMPLES_PER_SLAB) as f32).filter(|&count| count > 0.0)?;
        let (mut squares, mut offsets, mut long, mut slots) = (0.0, 0.0, 1.0, 0);
        for (vertices, _) in &slabs {
            let slab = self.local_graph.local_slab(vertices[0]).slab;
            let points = vertices.map(|vertex| slab.point(vertex.index()));
            let lengths = points.each_ref().map(|point| dot(point, point).sqrt());
            let mean = lengths.iter().sum::<f32>() / lengths.len() as f32;
            for (point, length) in points.iter().zip(lengths) {
                squares += (length / mean.max(f32::MIN_POSITIVE) - 1.0).powi(2);
                offsets += Scoring::L2.score(point, slab.main_anchor()) / count;
                long += f32::from(longest.is_some_and(|longest| length > mean.midpoint(longest)));
            }
            slots += slab.slots();
        }
        Some(Lengths {
            variation: (squares / count).sqrt(),
            squared_offset: offsets,
            long_share: if longest.is_some() { long / count } else { 0.0 },
            cell_size: slots as f32 / slabs.len() as f32,
        })
    }
}

type Samples = ([WalkVertex; SAMPLES_PER_SLAB], [f32; SAMPLES_PER_SLAB]);

/// What the samples say about the lengths of the vectors in a cell.
struct Lengths {
    /// Their standard deviation, divided by their mean.
    variation: f32,
    /// The mean squared distance from the cell's centre.
    squared_offset: f32,
    /// The share that is about as long as any unlisted vector.
    long_share: f32,
    cell_size: f32,
}

/// The chance that a normal variable is more than `z` standard deviations above its mean, roughly.
fn tail(z: f32) -> f32 {
    let above = |z: f32| 0.5 * (-0.717 * z - 0.416 * z * z).exp();
    if z >= 0.0 { above(z) } else { 1.0 - above(-z) }
}
