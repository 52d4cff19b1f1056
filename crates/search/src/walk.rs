//! One holder's turn with the baton: fill the beam, expand it, and scan the most promising slabs,
//! until the [stopping rule](crate::stopping) is content. Edges that lead elsewhere are noted.
//!
//! A walk works on codes in memory alone and never waits. A long one is made in
//! [slices](crate::slices), so every loop here that has no small bound checks `Walk::check_slice`.

mod results;
mod start;

use trellis_graph::SlotState;
use trellis_types::{CellId, Moment, PartitionId};
use trellis_vector::{Scoring, prefetch};

use crate::baton::{Baton, Purpose};
use crate::beam::{Beam, Candidate, Discovery, Entrant};
use crate::copies::Copies;
use crate::effort::MAX_BEAM;
use crate::local_graph::{LocalGraph, LockedReplicas, Scratch, WalkVertex};
use crate::rerank::Shortlist;
use crate::stopping::{
    self, Assessment, Evidence, NearSlab, Probes, Question, RecordedAssessment, Recorder, Seen,
};
use crate::view::CollectionView;

/// Scanning reads memory in order, so this many slots take about as long as following one edge.
const SLOTS_PER_EDGE: usize = 8;
/// How many vertices are expanded together. A walk is bound by the wait for memory, and their
/// cache misses overlap.
const STRIDE: usize = 16;
/// Only a neighbourhood made of little but tombstones takes this many.
const MAX_STEPS: u32 = 100_000;
/// The beam widens by this power of how far the estimate is over the allowance, within these factors.
const WIDENING_POWER: f32 = 0.2;
const WIDENING: (f32, f32) = (1.2, 2.0);
/// A walk spends at most this many times as long on scanning as on stepping, its first scans apart.
const MOST_SCANNING: f32 = 1.5;
/// A walk that may stop still scans a slab that is expected to add this share of the results in
/// the time of one step. Small slabs are so cheap that it would be foolish not to.
const BARGAIN: f32 = 8e-4;
/// For the same reason a search scans for at least the time of this many steps, whatever it expects.
const LEAST_SCANNING: f32 = 5.0;
/// If the last of a few near cells is expected to hold this share of what their mean does, the
/// router has hardly told them apart, and the cells after them matter as much.
const ALIKE: f32 = 0.6;
const FEW_NEAR_CELLS: usize = 64;

/// What a walk keeps from one slice to the next, besides its baton and its [`Scratch`].
pub(crate) struct WalkProgress {
    beam: Beam,
    copies: Copies,
    /// The edges that have been found to lead elsewhere, with the scores of their near ends.
    remote_candidates: Vec<(WalkVertex, f32)>,
    /// Whether the walk has taken up its near cells, and the slabs of those that are here.
    has_begun: bool,
    near: Vec<NearSlab>,
    probes: Probes,
    /// The slabs that must be scanned whatever the stopping rule says, the first last.
    to_scan: Vec<usize>,
    /// The vertices that may be the query itself. They are on the shortlist already.
    duplicates: Vec<WalkVertex>,
    shortlist: Shortlist,
    /// The last cell that [`Walk::scan_next_cell`] has scanned.
    last_scanned_cell: Option<(PartitionId, CellId)>,
    /// This holder's steps, the edges that it has followed, and the slots that it has chosen to scan.
    steps: usize,
    edges: usize,
    scanned: usize,
    /// The time that its steps and all of its scans have taken, in steps.
    work: f32,
    /// The stopping rule's own memory.
    sure_since: Option<usize>,
}

/// How one slice of a walk ended.
pub(crate) enum Walked {
    /// The walk is over. These are the vertices whose exact distances may be wanted, and what it saw.
    Done(Shortlist, Evidence),
    Suspended(Box<WalkProgress>),
    /// A slab that an earlier slice used has gone, or its replica has lost its lease.
    Invalidated,
}

/// What a search thread lends to each slice of a walk.
pub(crate) struct Tools<'a> {
    pub scratch: &'a mut Scratch,
    /// About how much work the slice may do, in edges followed.
    pub slice_edges: usize,
    pub recorder: Option<&'a mut Recorder>,
}

/// The walk has done a slice's worth of work.
struct OutOfSlice;

/// Searches all that this server holds, or goes on from `progress`, for one slice.
///
/// Replicas change between two slices. A vertex in the beam may then have been dropped, and its slot
/// even reused. So the beam only guides the walk: a vertex's state, record and epoch are all read
/// together, in the slice that puts it in the results.
pub(crate) fn walk(
    baton: &mut Baton,
    point: &[f32],
    collection: &CollectionView,
    progress: Option<WalkProgress>,
    Tools { scratch, slice_edges, mut recorder }: Tools,
    now: Moment,
) -> Walked {
    let layout = &collection.layout;
    let replicas = LockedReplicas::leased(collection, now);
    let index_of = |partition| replicas.get(partition);
    if progress.is_none() {
        scratch.clear();
    }
    let Some(local_graph) =
        LocalGraph::new(layout, &index_of, baton.scoring(layout), point, scratch)
    else {
        return Walked::Invalidated;
    };
    let mut walk = Walk::resume(baton, local_graph, progress, slice_edges);
    let Ok(assessment) = walk.explore(&replicas, &mut recorder) else {
        // The next slice takes every slab that this one has looked up to have its scorer.
        walk.local_graph.prepare();
        return Walked::Suspended(Box::new(walk.progress));
    };
    walk.finish(&assessment);
    Walked::Done(walk.progress.shortlist, assessment.evidence)
}

struct Walk<'a> {
    baton: &'a mut Baton,
    local_graph: LocalGraph<'a>,
    progress: WalkProgress,
    ignored: Option<WalkVertex>,
    /// The far ends of the edges being followed, with the scores of their near ends.
    edges: Vec<(WalkVertex, f32)>,
    /// Room for [`Self::follow_edges`] to work in.
    repeats: Vec<WalkVertex>,
    scores: Vec<f32>,
    /// The work that is left in this slice, in edges.
    slice_edges: usize,
}

impl<'a> Walk<'a> {
    fn resume(
        baton: &'a mut Baton,
        mut local_graph: LocalGraph<'a>,
        progress: Option<WalkProgress>,
        slice_edges: usize,
    ) -> Self {
        let progress = progress.unwrap_or_else(|| {
            let depth = stopping::depth_for(baton.judged()).max(baton.effort.width);
            WalkProgress {
                beam: Beam::new(baton.effort.width, depth, baton.beam.iter().map(|old| old.score)),
                copies: Copies::new(depth, local_graph.layout().router.spacing()),
                remote_candidates: Vec::with_capacity(1024),
                has_begun: false,
                near: Vec::with_capacity(baton.near_cells.len()),
                probes: Probes::default(),
                to_scan: Vec::new(),
                duplicates: Vec::new(),
                shortlist: Shortlist::default(),
                last_scanned_cell: None,
                steps: 0,
                edges: 0,
                scanned: 0,
                work: 0.0,
                sure_since: None,
            }
        });
        Self {
            ignored: baton.ignore.and_then(|address| local_graph.find(address)),
            edges: Vec::with_capacity(512),
            repeats: Vec::with_capacity(512),
            scores: Vec::with_capacity(512),
            baton,
            local_graph,
            progress,
            slice_edges,
        }
    }

    /// Searches until the stopping rule is content, and returns its last assessment. Every step uses
    /// up its own input, so a later slice starts again from the top and passes over what is done.
    fn explore(
        &mut self,
        replicas: &LockedReplicas,
        recorder: &mut Option<&mut Recorder>,
    ) -> Result<Assessment, OutOfSlice> {
        self.start(replicas)?;
        loop {
            while let Some(local_slab) = self.progress.to_scan.pop() {
                self.scan(local_slab);
                self.check_slice()?;
            }
            self.drain()?;
            if self.scan_next_cell(replicas) || self.list_crowded_slabs() {
                continue;
            }
            let mut assessment = self.assess();
            if self.has_scanned_all(replicas) {
                assessment.missed = 0.0;
            }
            if let Some(recorder) = recorder {
                self.record(recorder, &assessment);
            }
            if !self.try_harder(&assessment) {
                return Ok(assessment);
            }
            self.check_slice()?;
        }
    }

    /// Call this after a piece of work and not before, so that every slice makes progress.
    fn check_slice(&self) -> Result<(), OutOfSlice> {
        if self.slice_edges == 0 { Err(OutOfSlice) } else { Ok(()) }
    }

    fn assess(&mut self) -> Assessment {
        let distinct_results = self.distinct_results();
        let WalkProgress { beam, near, probes, remote_candidates, edges, work, sure_since, .. } =
            &mut self.progress;
        let local_edges = 1.0 - remote_candidates.len() as f32 / (*edges).max(1) as f32;
        let (baton, local_graph, probes, work) = (&*self.baton, &self.local_graph, *probes, *work);
        let seen =
            Seen { baton, beam, local_graph, near, probes, work, distinct_results, local_edges };
        stopping::assess(&seen, sure_since)
    }

    /// Whether the walk has scanned every live vertex on this server. Nothing is then left to find,
    /// whatever the stopping rule estimates. That happens only in a small collection.
    fn has_scanned_all(&self, replicas: &LockedReplicas) -> bool {
        let graph = &self.local_graph;
        if self.progress.near.iter().any(|near| near.live > 0 && !graph.is_scanned(near.local_slab))
        {
            return false;
        }
        let held = replicas.partitions().map(|id| replicas.get(id).expect("a leased replica"));
        let scanned = (0..graph.local_slabs()).filter(|&number| graph.is_scanned(number));
        let live_on = |number| graph.local_slab(WalkVertex::new(number, 0)).slab.counts().live();
        scanned.map(live_on).sum::<usize>() == held.map(|index| index.graph.counts().live()).sum()
    }

    /// Asks the router for more cells, scans a slab or widens the beam, whichever should find the
    /// most for its cost. Returns false if the walk is over instead.
    fn try_harder(&mut self, assessment: &Assessment) -> bool {
        let (effort, layout) = (self.baton.effort, self.local_graph.layout());
        // Linking only walks. By the rule below it would scan for longer than that, on every
        // insert.
        if self.baton.purpose == Purpose::Linking || self.baton.result_set.trace.steps >= MAX_STEPS
        {
            return false;
        }
        let WalkProgress { beam, near, to_scan, steps, scanned, .. } = &mut self.progress;
        let per_step = slots_per_step(layout.router.dim());
        let best_scan = assessment.best_scan.map(|(local_slab, promise)| {
            (local_slab, promise, self.local_graph.slots(local_slab) as f32 / per_step)
        });
        let excess = assessment.missed / effort.for_walk(assessment.share);
        let is_content = !effort.is_fixed && excess <= 1.0;
        let has_scanned_little =
            (self.baton.result_set.trace.scanned as f32) < LEAST_SCANNING * per_step;

        let open = near.iter().filter(|slab| !self.local_graph.is_scanned(slab.local_slab)).count();
        let has_used_near_cells = near.len() >= 4 && 2 * open < near.len();
        let are_near_cells_alike =
            assessment.evidence.beyond > ALIKE && self.baton.near_cells.len() < FEW_NEAR_CELLS;
        if ((!is_content || has_scanned_little) && has_used_near_cells || are_near_cells_alike)
            && self.baton.add_near_cells(layout, self.local_graph.point())
        {
            self.take_up_near_cells();
            return true;
        }
        if is_content {
            let bargain = best_scan.filter(|&(_, promise, cost)| {
                has_scanned_little || assessment.missed * promise > BARGAIN * cost
            });
            to_scan.extend(bargain.map(|(local_slab, ..)| local_slab));
            return bargain.is_some();
        }

        // Misses fall about in inverse proportion to the steps. So one more step finds a share of one
        // over their number, and a scan pays if it finds more than that in the time of each step.
        let can_widen =
            !effort.is_fixed && (beam.width() < beam.live().len() || beam.bound().is_finite());
        if let Some((local_slab, promise, cost)) = best_scan {
            let pays = cost <= promise * *steps as f32
                && *scanned as f32 / per_step + cost <= MOST_SCANNING * *steps as f32;
            if pays || !effort.is_fixed && !can_widen {
                *scanned += self.local_graph.slots(local_slab);
                to_scan.push(local_slab);
                return true;
            }
        }
        if can_widen && beam.width() < MAX_BEAM {
            let factor = excess.powf(WIDENING_POWER).clamp(WIDENING.0, WIDENING.1);
            beam.widen(
                ((beam.width() as f32 * factor).ceil() as usize).clamp(beam.width() + 1, MAX_BEAM),
            );
            self.admit(false);
            return true;
        }
        self.baton.result_set.partial |= can_widen;
        false
    }

    /// Scores every vertex on a slab.
    fn scan(&mut self, local_slab: usize) {
        if self.local_graph.is_scanned(local_slab) {
            return;
        }
        let scores = self.local_graph.scan(local_slab);
        self.progress
            .beam
            .offer((0..scores.len()).map(|index| WalkVertex::new(local_slab, index)), &scores);
        self.admit(self.progress.steps > 0);
        self.progress.work += scores.len() as f32 / slots_per_step(self.local_graph.point().len());
        let scanned = &mut self.baton.result_set.trace.scanned;
        *scanned = scanned.saturating_add(scores.len() as u32);
        self.slice_edges = self.slice_edges.saturating_sub(scores.len().div_ceil(SLOTS_PER_EDGE));
    }

    /// Expands candidates, best first, until every local one within the beam's width has been.
    fn drain(&mut self) -> Result<(), OutOfSlice> {
        let mut stride = Vec::with_capacity(STRIDE);
        loop {
            stride.extend(std::iter::from_fn(|| self.progress.beam.take_next()).take(STRIDE));
            if stride.is_empty() {
                return Ok(());
            }
            for &(vertex, _) in &stride {
                self.local_graph.local_slab(vertex).slab.prefetch_edges(vertex.index());
            }
            for &(vertex, _) in &stride {
                let slab = self.local_graph.local_slab(vertex).slab;
                let dictionary = slab.dictionary();
                slab.edges(vertex.index())
                    .iter()
                    .for_each(|edge| prefetch(&dictionary[edge.entry()]));
            }
            stride.drain(..).for_each(|(vertex, score)| self.expand(vertex, score));
            self.follow_edges();
            if self.baton.result_set.trace.steps >= MAX_STEPS {
                self.baton.result_set.partial = true;
                return Ok(());
            }
            self.check_slice()?;
        }
    }

    fn expand(&mut self, vertex: WalkVertex, score: f32) {
        self.mark_searched(self.local_graph.local_slab(vertex).partition);
        self.baton.result_set.trace.steps += 1;
        self.progress.steps += 1;
        self.progress.work += 1.0;
        self.local_graph.mention_neighbours(vertex, score, &mut self.edges);
    }

    /// Scores the far ends that are here and new. Those that are elsewhere become remote
    /// candidates.
    fn follow_edges(&mut self) {
        let Self { local_graph, progress, edges, repeats, scores, .. } = self;
        self.slice_edges = self.slice_edges.saturating_sub(edges.len());
        progress.edges += edges.len();
        local_graph.look_up();
        local_graph.sort_out(edges, &mut progress.remote_candidates, repeats);
        local_graph.score_each(edges, scores);
        progress.beam.offer(edges.drain(..).map(|(vertex, _)| vertex), scores);
        self.admit(false);
        self.repeats.iter().for_each(|&vertex| self.progress.beam.count_sighting(vertex));
    }

    /// Lets the vertices that have been scored into the beam, if they are good enough.
    fn admit(&mut self, is_late_scan: bool) {
        let Self { baton, local_graph, progress, ignored, .. } = self;
        // An earlier holder may have had a replica of the same partition. Replicas hold the same
        // codes, so it gave such a vertex the very same score.
        let is_carried = |vertex, score| {
            let equals = &baton.beam[baton.beam.partition_point(|other| other.score < score)..];
            let mut equals = equals.iter().take_while(|other| other.score == score);
            equals.any(|other| other.address == local_graph.address(vertex))
        };
        // Linking wants edges out of its vertex's own clump, however near that is.
        let sees_distances = baton.purpose == Purpose::Hits && local_graph.scoring() == Scoring::L2;
        let mut is_copy = |vertex, score| {
            let distance = if sees_distances { score } else { f32::INFINITY };
            progress.copies.take(local_graph, vertex, score, distance)
        };
        let discovery = Discovery { work: progress.work, is_late_scan };
        progress.beam.admit(discovery, |vertex, score| match local_graph.state(vertex) {
            _ if Some(vertex) == *ignored || is_carried(vertex, score) => Entrant::Ignored,
            SlotState::Fresh | SlotState::Linked if is_copy(vertex, score) => Entrant::Ignored,
            SlotState::Fresh | SlotState::Linked => Entrant::Live,
            SlotState::Tombstone => Entrant::Tombstone,
            SlotState::Free => Entrant::Ignored,
        });
    }

    /// Lists for scanning a slab that is known to be crowded with good vertices, and returns
    /// whether there was one. Copies among the results show that, since they are not expanded and
    /// so edges do not lead to all of them. So can a slab's probes.
    fn list_crowded_slabs(&mut self) -> bool {
        let WalkProgress { beam, copies, near, to_scan, .. } = &mut self.progress;
        if self.baton.purpose == Purpose::Hits {
            let k = self.baton.judged();
            let last_result = beam.score_at(k);
            let copies = copies.all.iter().filter(|&&(_, score)| score <= last_result);
            let shows_crowd = stopping::crowd_test(beam, k);
            let probed = near.iter().filter(|slab| slab.probes.is_some_and(&shows_crowd));
            let mut local_slabs =
                copies.map(|(copy, _)| copy.local_slab()).chain(probed.map(|near| near.local_slab));
            to_scan
                .extend(local_slabs.find(|&local_slab| !self.local_graph.is_scanned(local_slab)));
        }
        !to_scan.is_empty()
    }

    /// How many of the beam's best vertices make up the results, with their copies.
    fn distinct_results(&self) -> usize {
        let WalkProgress { beam, copies, .. } = &self.progress;
        let known = self.baton.effort.distinct_results.max(1);
        if copies.all.is_empty() {
            return known;
        }
        let mut results = 0;
        let completes = |candidate: &Candidate| {
            results += candidate.here().map_or(1, |vertex| copies.count(vertex));
            results >= self.baton.k
        };
        beam.live().iter().position(completes).map_or(known, |last| known.min(last + 1))
    }

    /// A walk that has found too few vertices has run out of edges, in a collection that is tiny or
    /// nearly all deleted. It then scans cell after cell. This lists the next, if there is one.
    fn scan_next_cell(&mut self, replicas: &LockedReplicas) -> bool {
        let wanted = self.baton.ranks_to_list().max(self.baton.judged() + 1);
        if self.progress.beam.live().len() >= wanted.min(self.progress.beam.depth()) {
            return false;
        }
        let last = self.progress.last_scanned_cell;
        for partition in replicas.partitions().filter(|&p| last.is_none_or(|last| p >= last.0)) {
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
        }
        false
    }

    #[inline]
    fn mark_searched(&mut self, partition: PartitionId) {
        if !self.baton.searched.contains(&partition) {
            self.baton.searched.push(partition);
        }
    }

    fn record(&self, recorder: &mut Recorder, assessment: &Assessment) {
        let is_unseen = recorder.truth.iter().map(|&at| !self.local_graph.has_seen(at)).collect();
        recorder.records.push(RecordedAssessment {
            holder: self.baton.result_set.trace.servers.len(),
            inputs: stopping::model::inputs_here(&assessment.evidence).to_vec(),
            question: Question::Walk { share: assessment.share, is_unseen },
        });
    }
}

/// How many slots are scanned in the time of one step. A step waits for memory, which counts for less
/// when codes are long.
fn slots_per_step(dim: usize) -> f32 {
    40.0 + 20_000.0 / (dim + 32) as f32
}
