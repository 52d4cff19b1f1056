//! One holder's walk over its part of the graph. `Walk::explore` shows all of it.
//!
//! | In the order of a walk | Read |
//! |---|---|
//! | It begins in the nearest cells, and at earlier holders' candidates. | `start` |
//! | It expands every vertex that is within reach of the last result. | `steps`, `reach` |
//! | The first holder reads its signs, and climbs the [ladder](crate::ladder). | `signs` |
//! | It does what every rung does. | `duties`, `rounding` |
//! | It looks for evidence that edges have been a poor guide. | `trigger`, `diffuse` |
//! | It scans the cells that its rung, or that evidence, asks for. | `cells`, `tail`, `far_side` |
//! | It lists records to read, and says what other servers may add. | `results`, `borders` |
//!
//! Under a `filter` that few vertices pass, it scans the `matches` instead.
//!
//! A *step* is the expansion of one vertex. A walk works on codes in memory alone and never waits.
//! A long one is made in [slices](crate::schedule::slices), so every loop here that has no small bound checks
//! `Walk::check_slice`.

mod borders;
mod cells;
mod diffuse;
mod duties;
mod far_side;
mod filter;
mod matches;
mod reach;
mod results;
mod rounding;
mod signs;
mod start;
mod steps;
mod tail;
mod trigger;

use std::mem::take;
use std::time::Duration;

use trellis_graph::{AccessScratch, Accessor, Graphs, Hit, Scored, SlabId, VertexKey};
use trellis_store::BlockCache;
use trellis_types::{Address, CellId, Moment, PartitionId, ServerId};
use trellis_vector::{Scoring, dot};

pub(crate) use self::filter::Matchers;
use self::matches::MatchScan;
use self::tail::Sample;
use self::trigger::ReachedCells;
use crate::baton::Baton;
use crate::baton::walk_state::Candidate;
use crate::graph::beam::Beam;
use crate::graph::local_graph::{LocalGraph, LockedReplicas};
use crate::graph::round::Round;
use crate::graph::visited::Visited;
use crate::handoff::gain::Ballot;
use crate::ladder::climb::{Action, is_within_spare_time};
use crate::ladder::effort::Rules;
use crate::request::Reason;
use crate::rerank::shortlist::Shortlist;
use crate::schedule::slices::Allowance;
use crate::view::{CollectionView, View};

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
    seeds: Vec<VertexKey>,
    /// The slabs that are queued for scanning. The last is next.
    to_scan: Vec<SlabId>,
    /// The vertices that are on the shortlist whatever their scores.
    listed: Vec<Address>,
    /// The scores of the vertices that this holder's edges have put among the best, each with its step.
    arrivals: Vec<(usize, f32)>,
    /// The partitions that earlier slices have read.
    read: Vec<PartitionId>,
    matches: MatchScan,
    counts: Counts,
    // The rest carries nothing from one call to the next.
    round: Round,
    addresses: Vec<Address>,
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
    /// How many of those codes are of the fresh vertices that were seeded at the start.
    fresh: usize,
    /// How many edges this holder has followed, and how many of those were revoked.
    edges: usize,
    revoked: usize,
    /// A direct-mapped cache of the partitions in which it has expanded a vertex, by their positions in the layout.
    owners: [Option<u32>; 16],
    /// How many of this server's partitions have been queued for scanning whole.
    partitions_scanned: usize,
    /// Whether more vertices may be the query itself than a shortlist takes.
    has_more_duplicates: bool,
    /// Whether the lists of far groups have yet to be scored.
    wants_hints: bool,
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
    pub cache: Option<&'a BlockCache>,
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
    Tools { scratch, slice_edges, time_left, is_first, allowance, me, view, cache }: Tools,
) -> Walked {
    let Allowance { is_last, shortlist_room, is_idle } = allowance;
    let (Scratch { access, notes }, layout) = (scratch, &collection.layout);
    if !is_first && notes.read.iter().any(|&partition| replicas.get(partition).is_none()) {
        return Walked::Invalidated;
    }
    baton.climb.format = view.format;
    let (deadline, scoring) = (baton.deadline(), baton.scoring(layout));
    let is_in_spare_time = is_within_spare_time(deadline.saturating_sub(time_left), deadline);
    if !is_in_spare_time {
        baton.climb.end_spare_time();
    }
    let filter = baton.query.filter.clone();
    let graph_of = |cell| Some(&replicas.get(layout.partition_of(cell)?)?.graph);
    let access =
        Accessor::new(scoring, point, Graphs { owners: &layout.cells, of: &graph_of }, access);
    let matchers = Matchers::new(filter.as_deref(), layout);
    let mut walk = Walk {
        baton,
        graph: LocalGraph { layout, replicas, access, matchers },
        notes,
        scoring,
        point,
        length: dot(point, point).sqrt(),
        blur: layout.space.blur(point),
        has_time_to_spare: is_idle && is_in_spare_time,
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
    walk.finish(time_left, shortlist_room, cache);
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
    /// Whether the thread is idle enough, and the search young enough, to do more than it has earned.
    has_time_to_spare: bool,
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
                || self.take_next_action()
                || self.queue_partition_if_short();
            if !has_more {
                break;
            }
        }
        Ok(())
    }

    /// Does what the search's place on the ladder asks for. Returns whether that has left anything to do here.
    fn take_next_action(&mut self) -> bool {
        match self.baton.climb.next_action(self.is_paused()) {
            Action::Expand => self.walk_on(),
            Action::Stop => false,
            Action::ScanNear(count) => self.queue_near_cells(count) || self.check_far_side(),
            Action::ScanRanked => {
                self.begin_ranked_scan()
                    || self.queue_ranked_cells()
                    || self.walk_on()
                    || self.check_far_side()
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
    baton.query.filter.is_none() || graph.may_match(vertex)
}
