//! One holder's walk over its part of the graph. `Walk::explore` shows all of it.
//!
//! The walk expands every vertex that scores within a *slack* of the last result. The slack is a
//! share of the *scale*, which is the last result's squared distance. It shrinks as the walk
//! becomes surer of its results. Edges that lead to other servers become candidates, which vote for a
//! [hand-off](crate::handoff::gain).
//!
//! Edges are a poor guide for a query that is unlike the data. A `trigger` tells that from what the
//! walk has seen, or a `spot_check` from what it has missed. The search then falls back on scanning
//! `cells` in the router's order, until the `tail` of that order is unlikely to have a result. Every search
//! also scans the query's `far_side`.
//!
//! A *step* is the expansion of one vertex. A walk works on codes in memory alone and never waits.
//! A long one is made in [slices](crate::schedule::slices), so every loop here that has no small bound checks
//! `Walk::check_slice`.

mod borders;
mod cells;
mod diffuse;
mod far_side;
mod filter;
mod matches;
mod results;
mod rounding;
mod signs;
mod slack;
mod spot_check;
mod start;
pub(crate) mod state;
mod steps;
mod tail;
mod trigger;

use std::mem::take;
use std::time::Duration;

use trellis_graph::{AccessScratch, Accessor, Graphs, Hit, Scored, SlabId, VertexKey};
use trellis_types::{Address, CellId, Moment, PartitionId, ServerId};
use trellis_vector::{Scoring, dot};

use self::filter::Selected;
use self::matches::MatchScan;
use self::spot_check::SpotCheck;
use self::state::Candidate;
use self::tail::Sample;
use self::trigger::ReachedCells;
use crate::baton::Baton;
use crate::graph::beam::{Beam, UNMEASURED};
use crate::graph::local_graph::{LocalGraph, LockedReplicas};
use crate::graph::visited::Visited;
use crate::handoff::gain::Ballot;
use crate::ladder::climb::{Action, Headroom, is_within_spare_time};
use crate::ladder::effort::Rules;
use crate::ladder::rung::WIDEST_SLACK;
use crate::request::Reason;
use crate::rerank::shortlist::Shortlist;
use crate::schedule::slices::Allowance;
use crate::view::{CollectionView, View};

/// In a search for very few results, vertices that trail those by this share of the scale do not matter. With
/// much less, hard walks would end before they show the trigger its signs.
const MOST_LEAD: f32 = 0.6;
/// A walk pauses for the trigger after each of this many parts of the steps that it is allowed.
const EARLY_PARTS: usize = 4;

/// A walk's state from one slice to the next, in buffers that a thread reuses for its next walk.
#[derive(Default)]
pub(crate) struct Scratch {
    access: AccessScratch,
    notes: Notes,
}

#[derive(Default)]
struct Notes {
    beam: Beam,
    visited: Visited,
    reached: ReachedCells,
    /// The far ends of this holder's edges to other servers, each with the score of its near end.
    remote: Vec<Candidate>,
    /// The vertices that are queued for scoring although no edge here has led to them.
    seeds: Vec<Address>,
    /// The slabs that are queued for scanning. The last is next.
    to_scan: Vec<SlabId>,
    /// The vertices that are on the shortlist whatever their scores.
    listed: Vec<Address>,
    /// The scores of the vertices that this holder's edges have put among the best, each with its step.
    arrivals: Vec<(usize, f32)>,
    /// The partitions that earlier slices have read.
    read: Vec<PartitionId>,
    selected: Selected,
    matches: MatchScan,
    counts: Counts,
    // The rest carries nothing from one call to the next.
    edges: Vec<Address>,
    ends: Vec<u32>,
    sources: Vec<u8>,
    batch: Vec<VertexKey>,
    scored: Scored,
    hits: Vec<Hit>,
    ballot: Ballot,
}

/// The notes that start from nothing in each walk.
#[derive(Default)]
struct Counts {
    rules: Rules,
    /// The steps of earlier holders.
    earlier_steps: usize,
    /// The walk pauses when the search has taken so many steps.
    step_limit: usize,
    /// How many tombstones have entered the frontier, and how many codes have been scored.
    tombstones: usize,
    codes: usize,
    /// How many edges this holder has followed, and how many of those were revoked.
    edges: usize,
    revoked: usize,
    /// How many of this server's partitions have been queued for scanning whole.
    partitions_scanned: usize,
    /// Whether more vertices may be the query itself than a shortlist takes.
    has_more_duplicates: bool,
    /// Whether the lists of far groups have yet to be scored.
    wants_hints: bool,
    spot_check: Option<SpotCheck>,
    /// The fallback's order with its centroids' scores, and a sample of how its cells' vertices differ from those.
    fallback_order: Vec<(CellId, f32)>,
    sample: Option<Sample>,
    shortlist: Shortlist,
}

/// How one slice of a walk ended.
pub(crate) enum Walked {
    /// The walk is over. This has the vertices whose exact distances may be wanted.
    Done(Shortlist),
    Suspended,
    /// A replica that an earlier slice read has lost its lease. The walk must start again.
    Invalidated,
}

/// What a search thread lends to each slice of a walk.
pub(crate) struct Tools<'a> {
    pub scratch: &'a mut Scratch,
    /// About how much work the slice may do, in edges followed.
    pub slice_edges: usize,
    /// The time until the search's deadline, as the slice begins.
    pub time_left: Duration,
    /// Unless this is the first slice, `scratch` must be as the last one left it.
    pub is_first: bool,
    pub allowance: Allowance,
    pub me: ServerId,
    pub view: &'a View,
}

/// The worst scores that are worth expanding, and worth keeping in case a higher rung wants them expanded.
#[derive(Clone, Copy)]
struct Reach {
    expanded: f32,
    kept: f32,
}

/// The walk has done a slice's worth of work.
struct OutOfSlice;

/// Runs one slice of a walk over all of this server's replicas. In its last slice it ends with what
/// it has found.
///
/// Replicas change between two slices. A vertex in the beam may then have been removed, and its
/// slot even reused. So the beam only guides the walk: a vertex's state and its record's place are
/// read together, in the slice that puts it in the results.
pub(crate) fn walk(
    baton: &mut Baton,
    point: &[f32],
    collection: &CollectionView,
    tools: Tools,
    now: Moment,
) -> Walked {
    let replicas = LockedReplicas::leased(collection, now);
    let walked = walk_over(&replicas, baton, point, collection, tools);
    replicas.into_reads().for_each(|read| baton.rely_on(read));
    walked
}

fn walk_over(
    replicas: &LockedReplicas,
    baton: &mut Baton,
    point: &[f32],
    collection: &CollectionView,
    Tools { scratch, slice_edges, time_left, is_first, allowance, me, view }: Tools,
) -> Walked {
    let Allowance { is_last, shortlist_room, headroom } = allowance;
    let (Scratch { access, notes }, layout) = (scratch, &collection.layout);
    if !is_first && notes.read.iter().any(|&partition| replicas.get(partition).is_none()) {
        return Walked::Invalidated;
    }
    let (deadline, scoring) = (baton.deadline(), baton.scoring(layout));
    let is_in_spare_time = is_within_spare_time(deadline.saturating_sub(time_left), deadline);
    if !is_in_spare_time {
        baton.climb.end_spare_time();
    }
    let graph_of = |cell| Some(&replicas.get(layout.partition_of(cell)?)?.graph);
    let access =
        Accessor::new(scoring, point, Graphs { owners: &layout.cells, of: &graph_of }, access);
    let mut walk = Walk {
        baton,
        graph: LocalGraph { layout, replicas, access },
        notes,
        scoring,
        point,
        length: dot(point, point).sqrt(),
        blur: layout.space.blur(point),
        headroom,
        is_in_spare_time,
        // A walk that has found nothing yet gets a whole slice, however late it is.
        slice_edges: if is_last && !is_first { 1 } else { slice_edges },
    };
    if is_first {
        walk.start(collection);
    }
    match walk.explore(collection) {
        Ok(()) => {}
        Err(OutOfSlice) if is_last => {
            walk.baton.mark_partial(Reason::Deadline);
            // The cells that are left here are given up, or the baton would come back for them.
            while walk.queue_promising_cell() || walk.queue_ranked_cells() {}
            walk.queue_near_cells(walk.baton.climb.near_cells());
        }
        Err(OutOfSlice) => {
            walk.notes.read = replicas.locked().map(|(partition, _)| partition).collect();
            return Walked::Suspended;
        }
    }
    walk.finish(time_left, shortlist_room);
    walk.judge_lost_partitions(me, view);
    Walked::Done(take(&mut walk.notes.counts.shortlist))
}

struct Walk<'a, 'r> {
    baton: &'a mut Baton,
    graph: LocalGraph<'a, 'r>,
    notes: &'a mut Notes,
    scoring: Scoring,
    /// The query's point, its length, and about how far rounding has moved it.
    point: &'a [f32],
    length: f32,
    blur: f64,
    headroom: Headroom,
    /// Whether the search is young enough to do more than it has earned.
    is_in_spare_time: bool,
    /// The work that is left in this slice, in edges.
    slice_edges: usize,
}

impl Walk<'_, '_> {
    /// Searches until nothing on this server is worth a look. Each part consumes its own input, so a
    /// later slice can start again from the top and skip what is done.
    fn explore(&mut self, collection: &CollectionView) -> Result<(), OutOfSlice> {
        while !self.baton.is_sifting() {
            if self.baton.scans_matches() {
                return self.explore_matches(collection);
            }
            self.score_seeds()?;
            self.scan_queued_slabs()?;
            self.expand_frontier()?;
            if self.baton.climb.is_lean() && !self.baton.progress.walk.effort.is_fixed {
                self.climb(collection);
                continue;
            }
            let has_more = self.queue_duties(collection)
                || self.doubt_edges()
                || !self.is_paused() && self.spot_check()
                || self.take_next_action()
                || self.check_far_side()
                || self.queue_partition_if_short();
            if !has_more {
                break;
            }
        }
        Ok(())
    }

    /// Queues the next thing that a search must do at any rung. Returns whether there was one.
    fn queue_duties(&mut self, collection: &CollectionView) -> bool {
        self.look_for_misplaced()
            || self.scan_if_confined()
            || self.doubt_home()
            || self.queue_promising_cell()
            || self.seed_fresh_beside_results()
            || self.take_hints(collection)
            || self.scan_if_matches_are_few()
            || self.doubt_codes()
    }

    /// Does what the search's place on the ladder asks for. Returns whether that has left anything to do here.
    fn take_next_action(&mut self) -> bool {
        match self.baton.climb.next_action(self.is_paused()) {
            Action::Expand => self.walk_on(),
            Action::ScanNear(count) => self.queue_near_cells(count),
            Action::ScanRanked => {
                self.begin_ranked_scan() || self.queue_ranked_cells() || self.walk_on()
            }
            Action::ScoreAll => {
                self.baton.query.is_exact = true;
                self.begin_sifting();
                true
            }
        }
    }

    /// Fails if the slice's work is used up. Call this only when there is more to do, so that a walk
    /// which ends with its last slice is complete.
    fn check_slice(&self) -> Result<(), OutOfSlice> {
        if self.slice_edges == 0 { Err(OutOfSlice) } else { Ok(()) }
    }

    fn reach(&mut self) -> Reach {
        let (effort, climb) = (self.baton.progress.walk.effort, self.baton.climb);
        if effort.is_fixed || climb.is_falling_back() || self.confinement().is_some() {
            let last = self.notes.beam.score_at(effort.width);
            return Reach { expanded: last, kept: last };
        }
        let scale = self.scale();
        let (target, slack) = (self.target(scale), self.slack(scale) * scale);
        let expanded = target + slack * climb.settings().slack;
        Reach {
            expanded,
            kept: if climb.is_lean() { target + slack * WIDEST_SLACK } else { expanded },
        }
    }

    /// The score that a vertex must beat to matter: that of the last judged vertex, unless the fewer that
    /// are wanted lead it by far.
    fn target(&self, scale: f32) -> f32 {
        let beam = &self.notes.beam;
        beam.score_at(self.baton.judged())
            .min(beam.score_at(self.baton.query.k) + MOST_LEAD * scale)
    }

    /// The cells that all of this holder's edges have led into, if they are very few.
    fn confinement(&self) -> Option<impl Iterator<Item = CellId>> {
        self.notes.reached.if_few(self.steps() - self.notes.counts.earlier_steps)
    }

    /// Has such cells scanned, which finds all that more steps could. Returns whether any is new.
    fn scan_if_confined(&mut self) -> bool {
        let cells = Vec::from_iter(self.confinement().into_iter().flatten());
        let walk = &mut self.baton.progress.walk;
        !walk.effort.is_fixed
            && cells.into_iter().filter(|&cell| walk.cells.require(cell)).count() > 0
    }

    /// The last result's squared distance from the query. Under the dot product it is how much worse
    /// that scores than a vector would that points the query's way, and is as long as any of the leaders.
    fn scale(&mut self) -> f32 {
        let (leaders, beam) = (self.leaders(), &mut self.notes.beam);
        let mut longest = 0f32;
        for found in beam.best[..leaders].iter_mut().take_while(|_| self.scoring == Scoring::Dot) {
            if found.length == UNMEASURED {
                found.length = self.graph.access.length(found.address);
            }
            longest = longest.max(found.length);
        }
        (beam.score_at(self.baton.judged()) + self.length * longest).max(0.0)
    }

    /// The mean number of edges that have led to each of the leaders, counting at least one.
    fn sightings(&self) -> f32 {
        let leaders = &self.notes.beam.best[..self.leaders()];
        let each = leaders.iter().map(|found| self.notes.visited.sightings(found.address).max(1));
        (each.map(u32::from).sum::<u32>() as f32 / leaders.len() as f32).max(1.0)
    }

    /// How many of the best vertices are *leaders*: the results, and somewhat over half as many again.
    fn leaders(&self) -> usize {
        (self.baton.judged() * 8 / 5).min(self.notes.beam.best.len())
    }

    /// The steps of all holders so far.
    fn steps(&self) -> usize {
        self.baton.progress.walk.expanded.len()
    }

    fn is_out_of_steps(&self) -> bool {
        self.steps() >= self.notes.counts.step_limit
    }

    /// Whether the walk has stopped for the trigger, with steps left.
    fn is_paused(&self) -> bool {
        self.is_out_of_steps() && self.notes.counts.step_limit < self.notes.counts.rules.most_steps
    }

    /// Lets a walk go on if it has paused. Returns whether it had.
    fn walk_on(&mut self) -> bool {
        let (is_paused, counts) = (self.is_paused(), &mut self.notes.counts);
        if is_paused {
            counts.step_limit += counts.rules.most_steps / EARLY_PARTS;
        }
        is_paused
    }
}

/// Whether a live vertex may be a result. One that may not still guides the walk, as a tombstone
/// does.
#[inline]
fn may_return(baton: &Baton, graph: &LocalGraph, vertex: Address) -> bool {
    baton.query.filter.as_ref().is_none_or(|filter| graph.may_match(filter, vertex))
}
