//! Two checks of what the stopping rule takes for granted: that codes can rank the vertices around
//! the query, and that the best of them lie where the edges lead.

use std::ops::RangeInclusive;
use std::sync::Arc;

use trellis_graph::{LongVectors, Slab};
use trellis_routing::NearCell;
use trellis_types::CellId;
use trellis_vector::{Scoring, blur_sigma, dot};

use super::Walk;
use super::results::COARSE_SIGMAS;
use super::start::sampled;
use crate::baton::Purpose;
use crate::budget::slots_per_step;
use crate::local_graph::{LocalSlab, WalkVertex};
use crate::request::Reason;
use crate::sifting::{Sifting, lost_in_rounding};
use crate::stopping::{NearSlab, SAMPLES_PER_SLAB, depth_for};
use crate::walk::state::MOST_NEAR_CELLS;

/// Points are blurred if rounding changes scores by this share of the gap between the last result
/// and the last of the best vertices.
const BLURRED: f32 = 0.2;
/// Under the dot product, a score is blurred if rounding hides this share of the last result's, and
/// the two differ by no more than so many times what it hides.
const LEAST_HIDDEN: f32 = 0.01;
const HIDDEN_REACH: f32 = 8.0;
/// A vector has a large coordinate if its squared length is this many times the router's spacing.
const FAR_LONGER: f32 = 1e8;
/// A score of zero may have underflowed if the query's point has a squared length under this.
const SHORT_QUERY: f32 = 1e-24;
/// With more blurred cells than this, the router may not list them all.
const MOST_BLURRED_CELLS: usize = 24;
/// Scores are dwarfed if this many vertices after the last result are within the usual rounding of
/// its score, which is this share of the most that rounding can hide.
const TIED: usize = 4;
const USUAL_ROUNDING: f32 = 1.0 / 32.0;
/// So many different centroids seldom tie by chance, if that means within this share of the most that
/// rounding can hide.
const TIED_CELLS: usize = 3;
const TIED_CENTROIDS: f32 = 1.0 / 8.0;
/// So many equal points that tie are all read. More of them make the search sift.
const FEW_EQUALS: usize = 128;
/// So many different vectors of a larger tie are read.
const WITNESSES: usize = 8;
/// The most digests that a walk compares to find such vectors, and the most that it reads for lack of
/// digests. If that is not enough, the reply is partial.
const MOST_GLANCES: usize = 1 << 20;
const MOST_UNKNOWN: usize = 1024;
/// The most codes that it scores to find them.
const MOST_UNLIKE: usize = 1 << 15;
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
        if self.baton.query.purpose == Purpose::Linking
            || self.baton.progress.walk.sifting.is_some()
        {
            return false;
        }
        let has_doubts = self.baton.query.is_shadow
            || self.baton.query.is_exact
            || self.progress.has_more_duplicates
            || self.are_points_blurred()
            || self.are_products_blurred()
            || self.have_products_underflowed()
            || self.are_scores_dwarfed(self.progress.fine_score)
            || !self.baton.progress.walk.effort.is_fixed
                && !std::mem::replace(&mut self.progress.has_weighed_codes, true)
                && self.are_codes_swamped();
        if has_doubts {
            let (layout, point) = (self.local_graph.layout(), self.local_graph.point());
            self.baton.progress.walk.sifting = Some(Sifting::new(self.baton, layout, point));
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

    /// Under the dot product, whether the best vertices owe their scores to rounding. They then have a
    /// large coordinate that the query gives no weight, and may keep better ones out of the beam.
    fn are_products_blurred(&self) -> bool {
        let kth = self.progress.beam.live().get(self.distinct_results() - 1);
        let kth = kth.filter(|_| self.local_graph.scoring() == Scoring::Dot);
        kth.and_then(|kth| Some((kth.here()?, kth.score))).is_some_and(|(vertex, score)| {
            let point = self.local_graph.local_slab(vertex).slab.point(vertex.index());
            self.is_far_longer(&point) && self.is_lost(&point, score, 0.0)
        })
    }

    /// Whether a point's length shows that it has a large coordinate.
    fn is_far_longer(&self, point: &[f32]) -> bool {
        let spacing = self.local_graph.layout().router.spacing();
        spacing > 0.0 && dot(point, point) > FAR_LONGER * spacing
    }

    /// Under the dot product, whether the last result's score is too small for f32. A frame shrinks
    /// scores, so its distance need not be. A query of zero has no fine score.
    fn have_products_underflowed(&self) -> bool {
        let point = self.local_graph.point();
        self.local_graph.scoring() == Scoring::Dot
            && self.progress.beam.score_at(self.distinct_results()).abs() < f32::MIN_POSITIVE
            && self.progress.fine_score.is_finite()
            && dot(point, point) < SHORT_QUERY
    }

    /// Under the dot product, whether rounding hides how a point's `score` compares with `other`.
    pub(super) fn is_lost(&self, point: &[f32], score: f32, other: f32) -> bool {
        let hidden = self.local_graph.layout().space.hidden_score(self.local_graph.point(), point);
        hidden as f32 > LEAST_HIDDEN * other.abs()
            && (score - other).abs() <= HIDDEN_REACH * hidden as f32
    }

    /// Under the dot product, rounding gives an arbitrary score to vectors with a large coordinate that
    /// the query gives no weight, and to their cells. This marks such cells as ones to scan, or begins
    /// to sift if they hold too many to shortlist. Returns whether the walk has more to do.
    pub(super) fn scan_blurred_cells(&mut self) -> bool {
        let (layout, point) = (self.local_graph.layout(), self.local_graph.point());
        let kth = self.progress.beam.score_at(self.distinct_results());
        if self.local_graph.scoring() != Scoring::Dot || self.baton.progress.walk.effort.is_fixed {
            return false;
        }
        let router = layout.starting_router();
        // Sparse vectors often score zero, and only a large coordinate hides anything then.
        let is_blurred = |at: &[f32]| {
            (kth != 0.0 || self.is_far_longer(at))
                && self.is_lost(at, Scoring::Dot.score(point, at), kth)
        };
        let long = router.long_cells().iter().copied();
        let cells = Vec::from_iter(long.filter(|&cell| is_blurred(router.centroid(cell))));
        let is_large = |(slab, anchor): (&Slab, &[f32])| {
            self.local_graph.slabs(slab.id().cell).len() > 1 && is_blurred(anchor)
        };
        if cells.len() > MOST_BLURRED_CELLS
            || self.local_graph.longest_anchor().is_some_and(is_large)
        {
            self.baton.progress.walk.sifting = Some(Sifting::new(self.baton, layout, point));
            return false;
        }
        self.scan_cells(cells)
    }

    /// Marks cells to be scanned, unless they have been. Returns whether the walk has more to do.
    fn scan_cells(&mut self, cells: Vec<CellId>) -> bool {
        for cell in cells {
            if !self
                .baton
                .progress
                .walk
                .near_cells
                .iter()
                .any(|near| near.cell == cell && near.must_scan)
            {
                self.mark_for_scanning(cell);
            }
        }
        !self.progress.to_scan.is_empty()
    }

    /// Whether a large coordinate adds so much to the best scores that their rounding is as large
    /// as their differences. `fine` is the size of a score without it.
    fn are_scores_dwarfed(&mut self, fine: f32) -> bool {
        let ranks = [self.baton.query.k, self.baton.judged()];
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

    /// The scores that tie with the last result's, and how many hits and fine codes have them. A coarse
    /// code ties with nothing, since its error has it read. It may also have scored well by luck.
    fn last_tie(&mut self) -> Option<(RangeInclusive<f32>, usize)> {
        let Self { baton, local_graph, progress, .. } = self;
        let (scoring, blur) = (local_graph.scoring(), local_graph.blur());
        let lost = |score| lost_in_rounding(score, 0.0, scoring, blur);
        let space = &local_graph.layout().space;
        let hits = baton.progress.results.hits.iter();
        let mut scores = Vec::from_iter(hits.map(|at| (space.to_score(at.hit.distance), true)));
        let best = progress.beam.live().iter().filter_map(|at| Some((at.here()?, at.score)));
        for (vertex, score) in best.chain(progress.copies.all.iter().copied()) {
            let sigma = local_graph.sigma(vertex, score);
            let is_fine = lost(score).is_some_and(|lost| sigma <= lost);
            scores.push((if is_fine { score } else { score + COARSE_SIGMAS * sigma }, is_fine));
        }
        scores.get(baton.query.k - 1)?;
        let kth = scores.select_nth_unstable_by(baton.query.k - 1, |a, b| a.0.total_cmp(&b.0)).1.0;
        let tie = kth - lost(kth)?..=kth + lost(kth)?;
        let tied = scores.iter().filter(|(score, is_fine)| *is_fine && tie.contains(score)).count();
        Some((tie, tied))
    }

    /// Marks cells to be scanned if their centroids cannot be told apart, and score no worse than the
    /// last result. They come from vectors that rounding has made alike, or from equal ones, which
    /// all have one home. Returns whether the walk has more to do.
    pub(super) fn scan_tied_cells(&mut self) -> bool {
        if self.baton.query.purpose == Purpose::Linking || self.baton.progress.walk.effort.is_fixed
        {
            return false;
        }
        let (scoring, point) = (self.local_graph.scoring(), self.local_graph.point());
        let (router, blur) = (self.local_graph.layout().starting_router(), self.local_graph.blur());
        // Under the dot product, a near cell may be listed with another's score.
        let known = self.baton.progress.walk.near_cells.iter().map(|near| near.cell);
        let known = known.filter(|cell| (cell.0 as usize) < router.cell_count());
        let mut cells =
            Vec::from_iter(known.map(|cell| (scoring.score(point, router.centroid(cell)), cell)));
        cells.sort_by(|a, b| a.0.total_cmp(&b.0));
        let are_tied = |a: &(f32, CellId), b: &(f32, CellId)| {
            lost_in_rounding(a.0, 0.0, scoring, blur)
                .is_some_and(|lost| b.0 - a.0 <= TIED_CENTROIDS * lost)
        };
        let runs = Vec::from_iter(cells.chunk_by(are_tied).filter(|run| run.len() > 1));
        let Some((tie, _)) = runs.first().and_then(|_| self.last_tie()) else { return false };
        let mut wanted = Vec::new();
        for run in runs.into_iter().filter(|run| run[0].0 <= *tie.end()) {
            let first = router.centroid(run[0].1);
            if run.iter().all(|&(_, cell)| router.centroid(cell) == first) {
                wanted.extend((run[0].0 < *tie.start()).then(|| router.home(first)));
            } else if run.len() >= TIED_CELLS {
                wanted.extend(run.iter().map(|&(_, cell)| cell));
            }
        }
        self.scan_cells(wanted)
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
            self.baton.visit.finest = Some(f32::INFINITY);
        }
        let Some((tie, count @ 2..)) = self.last_tie() else { return };
        let Some(first) = self.tied(tie.clone()).next() else { return };
        let point = self.local_graph.local_slab(first).slab.point(first.index());
        let may_hide = self.local_graph.layout().space.erased_components(&point) > 0;
        let is_dwarfed = self.dwarfed_tie(self.baton.query.k, self.progress.fine_score).is_some();
        let mut to_read = match self.few_equal_points(tie.clone()) {
            Some(equals) if is_dwarfed || may_hide && self.may_differ(&equals) => equals,
            Some(_) => Vec::new(),
            None => {
                if count > TIED {
                    self.baton.visit.finest = Some(f32::INFINITY);
                }
                self.witnesses(tie.clone(), first, may_hide)
            }
        };
        // Earlier holders' hits may be worse than equal vectors here, though they score better.
        let space = &self.local_graph.layout().space;
        let hits = self.baton.progress.results.hits.iter().take(self.baton.query.k);
        let rivals = hits.filter(|found| tie.contains(&space.to_score(found.hit.distance)));
        let live = self.tied(tie.clone()).filter(|&at| self.local_graph.state(at).is_live());
        to_read.extend(live.take(rivals.count()));
        to_read.sort_by_key(|vertex| vertex.0);
        to_read.dedup();
        to_read.retain(|vertex| !self.progress.duplicates.contains(vertex));
        self.shortlist_duplicates(to_read);
    }

    fn digest(&self, vertex: WalkVertex) -> Option<u16> {
        let LocalSlab { slab, index, .. } = self.local_graph.local_slab(vertex);
        index.records.digest_at(slab.place(vertex.index()))
    }

    /// Whether the digests of equal points differ, or are not all known.
    fn may_differ(&self, equals: &[WalkVertex]) -> bool {
        let mut digests = equals.iter().map(|&equal| self.digest(equal));
        digests.next().is_some_and(|first| first.is_none() || digests.any(|other| other != first))
    }

    /// Equal vectors may fill the shortlist, and show nothing unusual when they are read. This finds a
    /// few different vectors that tie with them, among those that the walk has scored and in the cell of
    /// `first`. Those with its point are looked at only if that `may_hide` their differences.
    fn witnesses(
        &mut self,
        tie: RangeInclusive<f32>,
        first: WalkVertex,
        may_hide: bool,
    ) -> Vec<WalkVertex> {
        let home = self.local_graph.local_slab(first).slab;
        let (slabs, point) =
            (self.local_graph.slabs(home.id().cell), home.fingerprint(first.index()));
        let mut others = Vec::from_iter(self.tied(tie.clone()));
        let (mut unlike, mut unknown, mut digests) = (Vec::new(), Vec::new(), Vec::new());
        let mut glances = 0;
        for slab in slabs {
            let number = self.local_graph.number_of(slab);
            let found = slab.without_fingerprint(point).take(MOST_UNLIKE - unlike.len());
            unlike.extend(found.map(|index| (WalkVertex::new(number, index), 0.0)));
            if !may_hide || digests.len() >= WITNESSES || glances > MOST_GLANCES {
                continue;
            }
            let records = &self.local_graph.local_slab(first).index.records;
            for index in slab.with_fingerprint(point) {
                glances += 1;
                match records.digest_at(slab.place(index)) {
                    None => unknown.push(WalkVertex::new(number, index)),
                    Some(digest) if digests.len() >= WITNESSES || digests.contains(&digest) => {}
                    Some(digest) => {
                        digests.push(digest);
                        others.push(WalkVertex::new(number, index));
                    }
                }
            }
        }
        let is_unsure = glances > MOST_GLANCES || unknown.len() > MOST_UNKNOWN;
        if is_unsure && digests.len() < WITNESSES {
            self.baton.mark_partial(Reason::Limit);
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
        let found = live.filter(is_of_new_kind).take(WITNESSES);
        found.chain(unknown.into_iter().take(MOST_UNKNOWN)).collect()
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
            || self.baton.progress.walk.effort.is_fixed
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
        let allowed =
            self.baton.progress.walk.effort.for_handoffs() * left.max(self.baton.query.k as f32);
        let strict = allowed * self.trials() as f32 / self.baton.query.k as f32;
        let cheap = STRICT_STEPS * slots_per_step(point.len()) / lengths.cell_size;
        let mut wanted = Vec::new();
        for (cell, score, results) in cells.into_iter().take(MOST_CELLS_SCANNED) {
            if left > allowed || left > strict && wanted.len() < cheap as usize {
                wanted.push((cell, score));
            }
            left -= results;
        }

        for (cell, score) in wanted {
            let near_cells = &mut self.baton.progress.walk.near_cells;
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
