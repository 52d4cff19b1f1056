//! One holder's walk: fill the beam, expand it, and scan the most promising slabs, until the
//! [stopping rule](crate::stopping) expects few enough misses. Edges that lead to other servers are
//! kept as remote candidates.
//!
//! `Walk::explore` is the main loop. `start` has the vertices that a walk begins from, and
//! `results` has what it hands on. A *step* is the expansion of one vertex, and is also the unit in
//! which other work is measured.
//!
//! A walk works on codes in memory alone and never waits. A long one is made in
//! [slices](crate::slices), so every loop here that has no small bound checks `Walk::check_slice`.

mod doubts;
mod equals;
mod groups;
mod results;
mod start;
pub(crate) mod state;

use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_graph::SlotState;
use trellis_types::{CellId, Moment, PartitionId};
use trellis_vector::{Scoring, prefetch};

use crate::baton::{Baton, Purpose};
use crate::beam::{Beam, Candidate, Entrant};
use crate::budget::{slots_per_step, work_to_come};
use crate::copies::Copies;
use crate::effort::MAX_BEAM;
use crate::local_graph::{LocalGraph, LocalSlab, LockedReplicas, Scratch, WalkVertex};
use crate::request::Reason;
use crate::shortlist::Shortlist;
use crate::stopping::{
    self, Assessment, EdgeCounts, Evidence, History, NearSlab, Question, RecordedAssessment,
    Recorder, SampleScores, Scan, Seen,
};
use crate::view::CollectionView;

/// About how many edges a step follows.
const EDGES_PER_STEP: f32 = 24.0;
/// How many vertices are expanded together. A walk spends most of its time waiting for memory, and
/// in a batch the cache misses overlap.
const STRIDE: usize = 16;
/// The most steps that a search may take. Only a neighbourhood of almost nothing but tombstones
/// takes this many.
const MAX_STEPS: u32 = 100_000;
/// Between two assessments, a walk's work grows by the ratio of the estimated misses to the
/// allowance raised to this power, and by a share that is within `GROWTH`.
const GROWTH_POWER: f32 = 0.3;
const GROWTH: (f32, f32) = (0.12, 1.0);
/// A thrifty search grows by up to this share less, so as not to go far past its target.
const THRIFTY_GROWTH: f32 = 0.7;
/// A walk that could stop still scans all that is left on its server only if that takes no longer
/// than this many steps, nor than the search has taken so far.
const CHEAP_REST: f32 = 1000.0;
/// A scan that fills the pool is no quicker than this, however short its codes are.
const LONG_SCAN_SLOTS_PER_STEP: f32 = 170.0;
/// The least and the most by which the beam's width is multiplied at once.
const WIDENING: (f32, f32) = (1.2, 2.0);
/// A walk spends at most this many times as long on scans of its own choice as on steps.
const MOST_SCANNING: f32 = 1.5;
/// A walk that could stop still scans a slab, if the scan is expected to find this share of the
/// results for each step's worth of time. That catches small slabs, which cost almost nothing.
const BARGAIN: f32 = 8e-4;
/// A search scans for at least the time of this many steps, whatever it expects to find, because so
/// little scanning is almost free.
const LEAST_SCANNING: f32 = 5.0;
/// More near cells are fetched if the last is expected to hold over this share of their mean, and
/// there are fewer than `FEW_NEAR_CELLS`. The router has then hardly told the cells apart, so the
/// ones after them matter as much.
const ALIKE: f32 = 0.8;
const FEW_NEAR_CELLS: usize = 64;
/// A linking search that has met this many copies is in a region of its own, such as one tenant's,
/// and not in a clump. It then tells them apart as any search does.
const CROWD: usize = 1024;

/// What a walk keeps from one slice to the next, besides its baton and its [`Scratch`].
pub(crate) struct WalkProgress {
    beam: Beam,
    copies: Copies,
    /// The far ends of the edges that lead to other servers, each with the score of its near end.
    remote_candidates: Vec<(WalkVertex, f32)>,
    /// Whether the walk has scanned or sampled its first near cells.
    has_begun: bool,
    /// The slabs of the near cells that this holder has scanned or sampled.
    near: Vec<NearSlab>,
    samples: SampleScores,
    /// What [`Walk::equals_on`] has found, by slab number.
    equals: FxHashMap<usize, Option<equals::Equals>>,
    /// The numbers of the slabs that must be scanned whatever the stopping rule says. The last is
    /// next.
    to_scan: Vec<usize>,
    /// The slabs of oversized cells that [`Walk::search_later_slabs`] has yet to search.
    later_slabs: Vec<usize>,
    /// The vertices that may be the query itself. They are on the shortlist already.
    duplicates: Vec<WalkVertex>,
    /// Whether there were more of those than a shortlist takes.
    has_more_duplicates: bool,
    /// The query's [fine score](trellis_vector::Space::fine_score). Linking has no use for it.
    fine_score: f32,
    /// Whether each of two checks in `doubts` has been made.
    has_weighed_codes: bool,
    has_weighed_lengths: bool,
    /// The same for [`Walk::scan_for_unlisted_groups`].
    has_weighed_groups: bool,
    /// The cells of the [far groups](groups) that may be results, each with the best score that it
    /// may have. They are listed when the walk would first end.
    far_groups: Option<Vec<(CellId, f32)>>,
    /// Under the dot product, the vertex with the worst score on each slab that has been scanned.
    worst_scanned: Vec<(WalkVertex, f32)>,
    shortlist: Shortlist,
    /// The last cell that [`Walk::scan_next_cell`] has scanned.
    last_scanned_cell: Option<(PartitionId, CellId)>,
    /// Set to this server's partitions once the walk has decided to scan all of them. That leaves
    /// nothing to guess.
    scans_all: Option<Vec<PartitionId>>,
    /// This holder's steps, the slots that it has scanned, and those of them that it chose to scan
    /// instead of widening its beam.
    steps: usize,
    scanned: usize,
    scanned_by_choice: usize,
    edges: EdgeCounts,
    /// State that [`stopping::assess`] keeps from one call to the next.
    sure_since: Option<usize>,
    history: History,
    /// Whether the stopping rule was satisfied when it was last asked, if it has been. Any work
    /// since is then a bonus.
    may_stop: Option<bool>,
}

/// How one slice of a walk ended.
pub(crate) enum Walked {
    /// The walk is over. This has the vertices whose exact distances may be wanted, and the
    /// evidence that the gain rule needs.
    Done(Shortlist, Evidence),
    Suspended(Box<WalkProgress>),
    /// A slab that an earlier slice used has gone, or its replica has lost its lease. The walk must
    /// start again.
    Invalidated,
}

/// What a search thread lends to each slice of a walk.
pub(crate) struct Tools<'a> {
    pub scratch: &'a mut Scratch,
    /// About how much work the slice may do, in edges followed.
    pub slice_edges: usize,
    /// The time until the search's deadline, as the slice begins.
    pub time_left: Duration,
    /// Whether there is no time for a slice after this one.
    pub is_last: bool,
    /// How many vertices the thread has room for on a long shortlist.
    pub shortlist_room: usize,
    pub recorder: Option<&'a mut Recorder>,
}

/// The walk has done a slice's worth of work.
struct OutOfSlice;

/// Runs one slice of a walk over all of this server's replicas. It resumes from `progress` if there
/// is any. In its last slice it ends with what it has found.
///
/// Replicas change between two slices. A vertex in the beam may then have been removed, and its
/// slot even reused. So the beam only guides the walk: a vertex's state and its record's place are
/// read together, in the slice that puts it in the results.
pub(crate) fn walk(
    baton: &mut Baton,
    point: &[f32],
    collection: &CollectionView,
    progress: Option<WalkProgress>,
    tools: Tools,
    now: Moment,
) -> Walked {
    let replicas = LockedReplicas::leased(collection, now);
    let walked = walk_over(&replicas, baton, point, collection, progress, tools);
    replicas.into_reads().for_each(|read| baton.rely_on(read));
    walked
}

fn walk_over(
    replicas: &LockedReplicas,
    baton: &mut Baton,
    point: &[f32],
    collection: &CollectionView,
    progress: Option<WalkProgress>,
    Tools { scratch, slice_edges, time_left, is_last, shortlist_room, mut recorder }: Tools,
) -> Walked {
    let layout = &collection.layout;
    let index_of = |partition| replicas.get(partition);
    if progress.is_none() {
        scratch.clear();
    }
    let Some(local_graph) =
        LocalGraph::new(layout, &index_of, baton.scoring(layout), point, scratch)
    else {
        return Walked::Invalidated;
    };
    // A walk that has found nothing yet gets a whole slice, however late it is.
    let slice_edges = if is_last && progress.is_some() { 1 } else { slice_edges };
    let mut walk = Walk::resume(baton, local_graph, progress, slice_edges, time_left);
    let assessment = match walk.explore(replicas, collection, &mut recorder) {
        Ok(assessment) => assessment,
        Err(OutOfSlice) if is_last => {
            // The work since the last assessment may have been enough.
            let (may_stop, assessment) = (walk.progress.may_stop, walk.assess());
            let is_enough = may_stop.is_some_and(|could| could || walk.is_satisfied(&assessment));
            if !is_enough || !walk.progress.later_slabs.is_empty() {
                walk.baton.mark_partial(Reason::Deadline);
            }
            assessment
        }
        Err(OutOfSlice) => {
            // The next slice assumes that every slab which this one has looked up has a scorer.
            walk.local_graph.prepare();
            return Walked::Suspended(Box::new(walk.progress));
        }
    };
    // A search that goes on to sift reads its records then.
    match walk.baton.progress.walk.sifting.is_some() && !is_last {
        true => {
            walk.doubt_ties();
            walk.pack();
        }
        false => walk.finish(&assessment, shortlist_room),
    }
    Walked::Done(walk.progress.shortlist, assessment.evidence)
}

struct Walk<'a> {
    baton: &'a mut Baton,
    local_graph: LocalGraph<'a>,
    progress: WalkProgress,
    /// The vertex that is being linked, if it is on this server.
    ignored: Option<WalkVertex>,
    /// The vertices for [`Self::score_unseen`] to score: the far ends of edges, with the scores of
    /// their near ends. That score matters only to a remote candidate. Local vertices that no edge
    /// led to, such as samples, are queued here too, with a score of zero.
    edges: Vec<(WalkVertex, f32)>,
    /// Scratch buffers for [`Self::score_unseen`].
    repeats: Vec<WalkVertex>,
    scores: Vec<f32>,
    /// The work that is left in this slice, in edges.
    slice_edges: usize,
    time_left: Duration,
}

impl<'a> Walk<'a> {
    fn resume(
        baton: &'a mut Baton,
        mut local_graph: LocalGraph<'a>,
        progress: Option<WalkProgress>,
        slice_edges: usize,
        time_left: Duration,
    ) -> Self {
        let progress = progress.unwrap_or_else(|| {
            let depth = stopping::depth_for(baton.judged()).max(baton.progress.walk.effort.width);
            let beam = Beam::new(
                baton.progress.walk.effort.width,
                depth,
                baton.progress.walk.beam.iter().map(|old| old.score),
            );
            WalkProgress {
                history: History::new(&beam, stopping::depth_for(baton.judged())),
                beam,
                copies: Copies::new(depth, local_graph.layout().router.spacing()),
                remote_candidates: Vec::with_capacity(1024),
                has_begun: false,
                near: Vec::with_capacity(baton.progress.walk.near_cells.len()),
                samples: SampleScores::default(),
                equals: FxHashMap::default(),
                to_scan: Vec::new(),
                later_slabs: Vec::new(),
                duplicates: Vec::new(),
                has_more_duplicates: false,
                fine_score: match baton.query.purpose {
                    Purpose::Hits => local_graph.layout().space.fine_score(&baton.query.vector),
                    Purpose::Linking => f32::INFINITY,
                },
                has_weighed_codes: false,
                has_weighed_lengths: false,
                has_weighed_groups: false,
                far_groups: None,
                worst_scanned: Vec::new(),
                shortlist: Shortlist::default(),
                last_scanned_cell: None,
                scans_all: None,
                steps: 0,
                scanned: 0,
                scanned_by_choice: 0,
                edges: EdgeCounts::default(),
                sure_since: None,
                may_stop: None,
            }
        });
        Self {
            ignored: baton.query.ignore.and_then(|address| local_graph.find(address)),
            edges: Vec::with_capacity(512),
            repeats: Vec::with_capacity(512),
            scores: Vec::with_capacity(512),
            baton,
            local_graph,
            progress,
            slice_edges,
            time_left,
        }
    }

    /// Searches until the stopping rule is satisfied, and returns its last assessment. Each part
    /// consumes its own input, so a later slice can start again from the top and skip what is done.
    fn explore(
        &mut self,
        replicas: &LockedReplicas,
        collection: &CollectionView,
        recorder: &mut Option<&mut Recorder>,
    ) -> Result<Assessment, OutOfSlice> {
        self.start(replicas)?;
        if (self.baton.query.is_shadow || self.baton.query.is_exact) && self.doubt_codes() {
            return Ok(self.assess());
        }
        // A replica that has got its lease since the last slice was no part of that decision.
        self.progress.scans_all.take_if(|all| replicas.partitions().any(|id| !all.contains(&id)));
        loop {
            while let Some(slab_number) = self.progress.to_scan.pop() {
                self.scan(slab_number);
                self.check_slice()?;
            }
            // Most of what one cell adds to the beam, the next cells push out again.
            if self.progress.scans_all.is_some() && self.scan_next_cell(replicas) {
                continue;
            }
            self.expand_beam()?;
            if self.doubt_codes() {
                return Ok(self.assess());
            }
            if self.scan_next_cell(replicas)
                || self.list_crowded_slabs()
                || self.search_later_slabs()?
            {
                continue;
            }
            let mut assessment = self.assess();
            if self.progress.scans_all.is_some() {
                assessment.missed = 0.0;
            }
            self.progress.may_stop = Some(self.is_satisfied(&assessment));
            if self.scan_for_groups(&assessment.evidence, replicas) {
                continue;
            }
            if self.progress.scans_all.is_none() && self.should_scan_the_rest(&assessment, replicas)
            {
                self.progress.scans_all = Some(replicas.partitions().collect());
                self.progress.last_scanned_cell = None;
                continue;
            }
            if let Some(recorder) = recorder {
                self.record(recorder, &assessment);
            }
            if !self.try_harder(&assessment)
                && !self.scan_tied_cells()
                && !self.scan_for_lengths(&collection.long)
                && !self.scan_for_far_groups(&collection.long)
                && !self.scan_for_unlisted_groups(&collection.long)
                && !self.scan_blurred_cells()
            {
                return Ok(assessment);
            }
            self.check_slice()?;
        }
    }

    /// Fails if the slice's work is used up. Call this after a piece of work and not before, so
    /// that every slice makes progress.
    fn check_slice(&self) -> Result<(), OutOfSlice> {
        if self.slice_edges == 0 { Err(OutOfSlice) } else { Ok(()) }
    }

    /// The time that this holder's steps and scans have taken, measured in steps.
    fn work(&self) -> f32 {
        let per_step = slots_per_step(self.local_graph.point().len());
        self.progress.steps as f32 + self.progress.scanned as f32 / per_step
    }

    fn assess(&mut self) -> Assessment {
        let (distinct_results, work) = (self.distinct_results(), self.work());
        let WalkProgress { beam, near, samples, edges, copies, steps, sure_since, history, .. } =
            &mut self.progress;
        let best = beam.live().iter().find_map(|found| Some((found.here()?, found.score)));
        let seen = Seen {
            code_error: best.map_or(0.0, |(vertex, score)| self.local_graph.sigma(vertex, score)),
            baton: self.baton,
            beam,
            local_graph: &self.local_graph,
            near,
            samples: *samples,
            edges,
            scanning: (work - *steps as f32) / (*steps).max(1) as f32,
            copies: copies.all.len(),
            distinct_results,
            thrift: self.baton.thrift(work, self.time_left),
            recent_yield: history.record(beam, work),
        };
        stopping::assess(&seen, sure_since)
    }

    fn is_satisfied(&self, assessment: &Assessment) -> bool {
        !self.baton.progress.walk.effort.is_fixed && self.excess(assessment) <= 1.0
    }

    /// The walk's expected misses, as a multiple of what it is allowed.
    fn excess(&self, assessment: &Assessment) -> f32 {
        let allowed = self
            .baton
            .progress
            .walk
            .effort
            .for_walk(assessment.share, assessment.evidence.effort.thrift);
        assessment.missed / allowed
    }

    /// Whether to scan all slots on this server that no walk has scanned. That must leave half of the
    /// search's time, and either be cheap or take no longer than the rest of the walk would. In a
    /// large collection the first replica alone is too large, so the others are not locked.
    fn should_scan_the_rest(&self, assessment: &Assessment, replicas: &LockedReplicas) -> bool {
        if self.baton.progress.walk.effort.is_fixed {
            return false;
        }
        let in_time = self.time_left.div_duration_f32(self.baton.time_for(2.0));
        let (walked, recent_yield) = (self.baton.walked(), assessment.evidence.effort.recent_yield);
        let to_come = work_to_come(walked, self.excess(assessment), recent_yield);
        let per_step = slots_per_step(self.local_graph.point().len());
        let to_come = to_come * (LONG_SCAN_SLOTS_PER_STEP / per_step).min(1.0);
        let affordable = (walked.min(CHEAP_REST).max(to_come).min(in_time) * per_step) as usize;
        let slots = |id| replicas.get(id).expect("a leased replica").graph.counts().slots();
        let budget = affordable + self.progress.scanned;
        let open = replicas.partitions().filter(|&id| !self.baton.has_scanned(id));
        open.map(slots).try_fold(budget, usize::checked_sub).is_some()
    }

    /// Chooses the walk's work until its next assessment. It asks the router for more cells, or
    /// else queues the scans that pay and spends what is left on widening the beam. Returns false
    /// if the walk should stop instead.
    fn try_harder(&mut self, assessment: &Assessment) -> bool {
        let (effort, layout, work) =
            (self.baton.progress.walk.effort, self.local_graph.layout(), self.work());
        let (excess, may_stop) = (self.excess(assessment), self.is_satisfied(assessment));
        // A linking search only follows edges. The rule below would make it spend longer scanning
        // than walking, on every insert.
        if self.baton.query.purpose == Purpose::Linking
            || self.baton.progress.results.trace.steps >= MAX_STEPS
        {
            return false;
        }
        let WalkProgress { beam, near, to_scan, steps, scanned_by_choice, scans_all, .. } =
            &mut self.progress;
        let per_step = slots_per_step(layout.router.dim());
        let cost = |scan: &Scan| self.local_graph.slots(scan.slab_number) as f32 / per_step;
        let has_scanned_little =
            (self.baton.progress.results.trace.scanned as f32) < LEAST_SCANNING * per_step;

        let open =
            near.iter().filter(|slab| !self.local_graph.is_scanned(slab.slab_number)).count();
        let has_used_near_cells = near.len() >= 4 && 2 * open < near.len();
        let are_near_cells_alike = assessment.evidence.cells.beyond > ALIKE
            && self.baton.progress.walk.near_cells.len() < FEW_NEAR_CELLS;
        // A walk that has scanned its whole server needs no more cells, but the gain rule does.
        let wants_more = !may_stop || has_scanned_little || scans_all.is_some();
        if (wants_more && has_used_near_cells || are_near_cells_alike)
            && self.baton.add_near_cells(layout, self.local_graph.point())
        {
            self.scan_or_sample_near_cells();
            return true;
        }
        if may_stop {
            let bargain = assessment.scans.first().filter(|scan| {
                has_scanned_little || assessment.missed * scan.promise > BARGAIN * cost(scan)
            });
            to_scan.extend(bargain.map(|scan| scan.slab_number));
            return bargain.is_some();
        }

        // Widening helps only if there is more to expand: vertices in the beam beyond its width,
        // or, once the beam is full and so has a finite bound, vertices in its pool.
        let can_widen =
            !effort.is_fixed && (beam.width() < beam.live().len() || beam.bound().is_finite());
        // Misses fall about in inverse proportion to the steps. So after n steps, one more finds
        // about 1/n of what is missing. A scan pays if it finds more than that for each step's
        // worth of its time.
        let steps = *steps as f32;
        let thrift = assessment.evidence.effort.thrift.of_search;
        let most_growth = GROWTH.1 * (1.0 - THRIFTY_GROWTH * thrift);
        let mut to_spend = work * (excess.powf(GROWTH_POWER) - 1.0).clamp(GROWTH.0, most_growth);
        for scan in &assessment.scans {
            let pays = cost(scan) <= scan.promise * steps
                && *scanned_by_choice as f32 / per_step + cost(scan) <= MOST_SCANNING * steps;
            let is_wanted = pays || !effort.is_fixed && !can_widen;
            if is_wanted && (to_scan.is_empty() || cost(scan) < 2.0 * to_spend) {
                *scanned_by_choice += self.local_graph.slots(scan.slab_number);
                to_scan.insert(0, scan.slab_number);
                to_spend -= cost(scan);
            }
        }
        let factor = 1.0 + to_spend / steps.max(1.0);
        if can_widen && beam.width() < MAX_BEAM && (to_scan.is_empty() || factor > WIDENING.0) {
            let width = beam.width() as f32 * factor.clamp(WIDENING.0, WIDENING.1);
            beam.widen((width.ceil() as usize).clamp(beam.width() + 1, MAX_BEAM));
            self.admit();
            return true;
        }
        if !to_scan.is_empty() {
            return true;
        }
        if can_widen {
            self.baton.mark_partial(Reason::Limit);
        }
        false
    }

    /// Scores every vertex on a slab.
    fn scan(&mut self, slab_number: usize) {
        if self.local_graph.is_scanned(slab_number) {
            return;
        }
        let is_dot = self.local_graph.scoring() == Scoring::Dot;
        let mut scores = self.local_graph.scan(slab_number, |scores| {
            let worst = is_dot.then(|| worst_of(scores)).flatten();
            let vertex = |index| (WalkVertex::new(slab_number, index), scores[index]);
            self.progress.worst_scanned.extend(worst.map(vertex));
        });
        self.drop_surplus_equals(slab_number, &mut scores);
        self.progress.beam.offer_slab(slab_number, &scores);
        self.admit();
        self.progress.scanned += scores.len();
        let scanned = &mut self.baton.progress.results.trace.scanned;
        *scanned = scanned.saturating_add(scores.len() as u32);
        let steps = scores.len() as f32 / slots_per_step(self.local_graph.point().len());
        self.slice_edges =
            self.slice_edges.saturating_sub((steps * EDGES_PER_STEP).ceil() as usize);
    }

    /// Expands candidates, best first, until none within the beam's width is left unexpanded.
    fn expand_beam(&mut self) -> Result<(), OutOfSlice> {
        let mut stride = Vec::with_capacity(STRIDE);
        // After a scan of the whole server, edges only show the gain rule where else to look.
        let most = match self.progress.scans_all {
            Some(_) => stopping::depth_for(self.baton.judged()),
            None => MAX_BEAM,
        };
        loop {
            stride.extend(std::iter::from_fn(|| self.progress.beam.take_next(most)).take(STRIDE));
            if stride.is_empty() {
                return Ok(());
            }
            for &(vertex, _) in &stride {
                self.local_graph.local_slab(vertex).slab.prefetch_edges(vertex.index());
            }
            // An edge names its target's slab by an entry in its own slab's dictionary.
            for &(vertex, _) in &stride {
                let slab = self.local_graph.local_slab(vertex).slab;
                let dictionary = slab.dictionary();
                slab.edges(vertex.index())
                    .iter()
                    .for_each(|edge| prefetch(&dictionary[edge.entry()]));
            }
            stride.iter().for_each(|&(vertex, score)| self.expand(vertex, score));
            self.local_graph.look_up();
            self.drop_revoked_edges(&stride);
            stride.clear();
            self.follow_edges();
            if self.baton.progress.results.trace.steps >= MAX_STEPS {
                self.baton.mark_partial(Reason::Limit);
                return Ok(());
            }
            self.check_slice()?;
        }
    }

    fn expand(&mut self, vertex: WalkVertex, score: f32) {
        self.mark_searched(self.local_graph.local_slab(vertex).partition);
        self.baton.progress.results.trace.steps += 1;
        self.progress.steps += 1;
        self.local_graph.mention_neighbours(vertex, score, &mut self.edges);
    }

    /// Removes those of `self.edges` that their far ends have revoked. They end with the edges of
    /// `expanded`, in order.
    fn drop_revoked_edges(&mut self, expanded: &[(WalkVertex, f32)]) {
        let (graph, mut end) = (&self.local_graph, self.edges.len());
        for &(vertex, _) in expanded.iter().rev() {
            let LocalSlab { slab, partition, .. } = graph.local_slab(vertex);
            let own = end - slab.edges(vertex.index()).len()..end;
            end = own.start;
            if graph.has_revoked(partition) {
                let is_revoked = |&mut (to, _): &mut _| graph.is_revoked(partition, to);
                self.edges.extract_if(own, is_revoked).for_each(drop);
            }
        }
    }

    /// As [`Self::score_unseen`], for real edges, which the stopping rule counts.
    fn follow_edges(&mut self) {
        self.progress.edges.add_targets(&self.edges, self.local_graph.slab_count());
        self.score_unseen();
        self.progress.edges.add_outcome(self.repeats.len(), &self.scores);
        self.repeats.iter().for_each(|&vertex| self.progress.beam.count_sighting(vertex));
    }

    /// Scores the far ends of `self.edges` that are on this server and unseen, and offers them to
    /// the beam. Far ends on other servers become remote candidates. Their slabs must have been
    /// looked up.
    fn score_unseen(&mut self) {
        let Self { local_graph, progress, edges, repeats, scores, .. } = self;
        self.slice_edges = self.slice_edges.saturating_sub(edges.len());
        local_graph.classify_edges(edges, &mut progress.remote_candidates, repeats);
        local_graph.score_each(edges, scores);
        progress.beam.offer(edges.drain(..).map(|(vertex, _)| vertex), scores);
        self.admit();
    }

    /// Moves newly scored vertices into the beam, if they are good enough.
    fn admit(&mut self) {
        let Self { baton, local_graph, progress, ignored, slice_edges, .. } = self;
        // Skip vertices that are in the baton's beam already, because an earlier holder had a
        // replica of the same partition. Replicas hold the same codes, so only entries with exactly
        // the same score need be compared.
        let is_carried = |vertex, score| {
            let equals = &baton.progress.walk.beam
                [baton.progress.walk.beam.partition_point(|other| other.score < score)..];
            let mut equals = equals.iter().take_while(|other| other.score == score);
            equals.any(|other| other.address == local_graph.address(vertex))
        };
        // Vertices that are about as near to the query as to each other do not count as copies.
        // Linking is the exception, because its vertex needs edges that lead out of its own clump.
        let (is_linking, is_l2) =
            (baton.query.purpose == Purpose::Linking, local_graph.scoring() == Scoring::L2);
        let mut is_copy = |vertex, score| {
            let sees_distances = is_l2 && (!is_linking || progress.copies.all.len() >= CROWD);
            let distance = if sees_distances { score } else { f32::INFINITY };
            let is_copy = progress.copies.take(local_graph, vertex, score, distance);
            *slice_edges = slice_edges.saturating_sub(usize::from(is_copy));
            is_copy
        };
        progress.beam.admit(|vertex, score| match local_graph.state(vertex) {
            _ if Some(vertex) == *ignored || is_carried(vertex, score) => Entrant::Ignored,
            SlotState::Fresh | SlotState::Linked if is_copy(vertex, score) => Entrant::Ignored,
            SlotState::Fresh | SlotState::Linked => Entrant::Live,
            SlotState::Tombstone => Entrant::Tombstone,
            SlotState::Free => Entrant::Ignored,
        });
    }

    /// Queues a scan of one slab that is known to be crowded with good vertices, and returns
    /// whether any scan is queued. A slab counts as crowded if its samples score well, or if it has
    /// copies among the results. Copies are not expanded, so edges alone would not lead to all of
    /// them. A slab of [equal vectors](equals) counts only if they would improve the results.
    fn list_crowded_slabs(&mut self) -> bool {
        if self.baton.query.purpose == Purpose::Hits {
            let mut first = self.crowded_slabs().next();
            if first.is_some_and(|slab_number| self.equals_on(slab_number).is_some()) {
                let last_listed = self.last_listed_score();
                first = Vec::from_iter(self.crowded_slabs()).into_iter().find(|&slab_number| {
                    self.equals_on(slab_number)
                        .is_none_or(|equals| equals.best_sample < last_listed)
                });
            }
            self.progress.to_scan.extend(first);
        }
        !self.progress.to_scan.is_empty()
    }

    fn crowded_slabs(&self) -> impl Iterator<Item = usize> {
        let (WalkProgress { beam, copies, near, .. }, k) = (&self.progress, self.baton.judged());
        let last_result = beam.score_at(k);
        let copies = copies.all.iter().filter(move |&&(_, score)| score <= last_result);
        let shows_crowd = stopping::crowd_test(beam, k);
        let sampled = near.iter().filter(move |slab| slab.samples.is_some_and(&shows_crowd));
        let crowded =
            copies.map(|(copy, _)| copy.slab_number()).chain(sampled.map(|near| near.slab_number));
        crowded.filter(|&slab_number| !self.local_graph.is_scanned(slab_number))
    }

    /// How many of the beam's best vertices it takes to make up the results, if each counts
    /// together with its copies.
    fn distinct_results(&self) -> usize {
        let WalkProgress { beam, copies, .. } = &self.progress;
        let known = self.baton.progress.walk.effort.distinct_results.max(1);
        if copies.all.is_empty() {
            return known;
        }
        let mut results = 0;
        let completes = |candidate: &Candidate| {
            results += candidate.here().map_or(1, |vertex| copies.count(vertex));
            results >= self.baton.query.k
        };
        beam.live().iter().position(completes).map_or(known, |last| known.min(last + 1))
    }

    /// If the walk scans all cells or has found too few vertices, queues a scan of the next cell on
    /// this server, and returns whether there was one. A walk finds too few when it runs out of
    /// edges, in a collection that is tiny or nearly all deleted.
    fn scan_next_cell(&mut self, replicas: &LockedReplicas) -> bool {
        let wanted = self.baton.ranks_to_list().max(self.baton.judged() + 1);
        let WalkProgress { beam, scans_all, copies, .. } = &self.progress;
        if scans_all.is_none() && beam.live().len() >= wanted.min(beam.depth())
            || self.baton.settles_for_copies(copies.all.len())
        {
            return false;
        }
        let last = self.progress.last_scanned_cell;
        for partition in replicas.partitions().filter(|&p| last.is_none_or(|last| p >= last.0)) {
            if self.baton.has_scanned(partition) {
                continue;
            }
            self.mark_searched(partition);
            let cells = replicas.get(partition).expect("a leased replica").graph.cells();
            let rest = cells.into_iter().filter(|&cell| last < Some((partition, cell)));
            for cell in rest {
                self.progress.last_scanned_cell = Some((partition, cell));
                if self.local_graph.slabs(cell).iter().any(|slab| slab.counts().live() > 0) {
                    self.list_for_scanning(cell);
                    return true;
                }
            }
            if self.progress.scans_all.is_some() {
                self.baton.mark_scanned(partition);
            }
        }
        false
    }

    #[inline]
    fn mark_searched(&mut self, partition: PartitionId) {
        if !self.baton.progress.walk.searched.contains(&partition) {
            self.baton.progress.walk.searched.push(partition);
        }
    }

    fn record(&self, recorder: &mut Recorder, assessment: &Assessment) {
        let is_unseen = recorder.truth.iter().map(|&at| !self.local_graph.has_seen(at)).collect();
        recorder.records.push(RecordedAssessment {
            holder: self.baton.progress.results.trace.servers.len(),
            inputs: stopping::model::inputs_here(&assessment.evidence),
            question: Question::Walk { share: assessment.share, is_unseen },
        });
    }
}

/// The position of the highest score, other than the infinite ones of erased slots.
fn worst_of(scores: &[f32]) -> Option<usize> {
    let finite = scores.iter().map(|&score| if score == f32::INFINITY { f32::MIN } else { score });
    let worst = finite.fold(f32::MIN, f32::max);
    scores.iter().position(|&score| score == worst)
}
