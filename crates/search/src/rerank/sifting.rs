//! Sifting: how a search goes on when codes cannot rank its results.
//!
//! A walk trusts its codes to within a few percent. That fails when one large component has erased
//! the others, from the points or from their codes, and then the edges are no guide either. A walk
//! that [sees this](crate::walk) stops. The search then scans every cell that can hold a result, and
//! reads every record that its code cannot rule out. No beam is involved, so no tie is cut.
//! There may be very many such records. So one that is in RAM is measured where it lies, and is
//! listed only if it beats the last hit.
//!
//! Each visit lists one batch, and the baton keeps the place. So the work between two looks at the
//! deadline is bounded, and each batch's exact distances narrow the next. A search that cannot sift
//! all of its cells is partial.
//!
//! An *exact* search sifts from the start, and goes through every cell of every partition.

use std::time::Duration;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use trellis_graph::{SLAB_SLOTS, Slab};
use trellis_routing::{RoutingLayout, add};
use trellis_store::{BlockCache, RecordsInRam, SlotMask, Sought, VectorIndex, Verdict};
use trellis_types::{CellId, Datatype, Metric, Moment, PartitionId, Phase, Schema, ServerId};
use trellis_vector::{Apart, Scorer, Scoring, fingerprint};

use crate::baton::Baton;
use crate::handoff::gain::CERTAIN;
use crate::request::Reason;
use crate::rerank::shortlist::{Shortlist, usual_length};
use crate::view::CollectionView;

/// The most cells that a search sifts under one router, unless it is exact.
const MOST_NEAR_CELLS: usize = 1024;
/// A code rules its vertex out if it scores this many standard deviations worse than the last hit.
const SIGMAS: f32 = 3.5;
/// The same for an exact search. One code in a billion errs by so much.
const EXACT_SIGMAS: f32 = 6.0;
/// Distances that differ by less than this share are ties, as f32 has no more digits, unless the search
/// is exact.
const TIE: f32 = 5e-7;
/// A score that is this many times the query's [fine score](trellis_vector::Space::fine_score) comes
/// from a large coordinate. Vectors that are not at all alike can then tie in f32.
const DWARFED: f32 = 1e4;
/// The same for a stored vector's fine score. It takes more, since such vectors' scores differ by the
/// product of their small components and the query's large ones.
const DWARFED_VECTOR: f32 = 1e8;
/// The share of such a score that rounding may have changed.
const ROUNDED: f32 = 8e-6;
/// The most records that one visit lists, and the most components of codes that it scans.
const BATCH_RECORDS: usize = 1024;
const BATCH_COMPONENTS: usize = 1 << 22;
/// The most components of records that one visit measures in place.
const BATCH_MEASURED: usize = 1 << 20;
/// So many records that are measured in place count as one that is listed.
const MEASURED_PER_LISTED: usize = 16;
/// So many slots of a slab in which none matches the filter count as one that is scanned.
const UNMATCHED_PER_SCANNED: usize = 16;
/// A slab is scored [apart](Apart) if that suits any of this many vertices.
const PROBED: usize = 16;
/// A home with more components than this may not be sifted in time. It is first searched for the
/// query's own vector, which takes only a glance at each record or at its digest.
const LARGE_HOME: usize = 1 << 16;
/// The most records that one visit glances at.
const BATCH_GLANCES: usize = 1 << 15;
/// The most records that a search reads by sifting, however long its deadline.
const MOST_RECORDS: usize = 1 << 18;
/// A search stops sifting when one part in this many of its time is left, to reply with its hits.
const REPLY_PARTS: u32 = 12;
/// If a batch of this many records were all at exactly one distance, they are equal vectors.
const EQUAL_RECORDS: usize = 256;
/// Equal points are taken for equal vectors only if rounding hides less than this share of their score.
const HIDDEN: f64 = 1e-4;
/// This many of the nearest cells are always sifted, because the router may have given a vector a
/// home that is not quite its nearest cell.
const LIKELY_HOMES: usize = 6;
/// A shadow search reads this many records of its home whatever their codes say, so that a fault in
/// points or codes shows in the recall that it measures.
const SHADOW_RECORDS: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sifting {
    /// What is left to sift, in order.
    cells: Vec<CellToSift>,
    /// The gap of the nearest cell that there was no room for.
    nearest_left_out: Option<f32>,
    /// How many records have been listed in all, and in the last batch.
    listed: usize,
    last_batch: usize,
    /// The cell of the last record that was listed, and that of the last batch of equal vectors.
    last_cell: Option<CellId>,
    cell_of_equals: Option<CellId>,
    /// The fine score of a vector that was read, if the last hit's score dwarfs it.
    finest: Option<f32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct CellToSift {
    cell: CellId,
    /// None of its points is nearer to the query's than this.
    gap: f32,
    next_slot: u32,
    /// Whether only the query's own vector is sought, in this pass over the cell.
    is_for_own: bool,
    /// Whether each later cell of its partition follows it.
    goes_on: bool,
}

impl CellToSift {
    fn new(cell: CellId, gap: f32) -> Self {
        Self { cell, gap, next_slot: 0, is_for_own: false, goes_on: false }
    }

    /// The cells of a partition, from number `first` on.
    fn rest_of(partition: PartitionId, first: u32, layout: &RoutingLayout) -> Option<Self> {
        // New cells are empty while they are being prepared, and other holders may not know them.
        let is_preparing = layout.version.phase == Phase::Preparing;
        let former = layout.former.as_ref().filter(|_| is_preparing);
        let count = former.map_or(layout.cells.len(), |former| former.router.cell_count());
        let mut cells = (first..count as u32).map(CellId);
        let cell = cells.find(|&cell| layout.partition_of(cell) == Some(partition))?;
        Some(Self { goes_on: true, ..Self::new(cell, 0.0) })
    }
}

impl Sifting {
    /// Lists the cells, under each router of the generation that `baton` allows for.
    pub fn new(baton: &Baton, layout: &RoutingLayout, point: &[f32]) -> Self {
        let (scoring, own) = (baton.scoring(layout), baton.own_point(layout));
        let is_changing =
            layout.former.is_some() && baton.progress.walk.generation >= layout.version.generation;
        let latest = is_changing.then_some(&layout.router);
        let (mut sifting, mut known) = (Self::default(), FxHashSet::default());
        let mut homes = Vec::new();
        for router in [layout.starting_router()].into_iter().chain(latest) {
            let likely = router.nearest(scoring, &own, LIKELY_HOMES);
            let reach = scoring.score(point, router.centroid(likely[0].0)).abs().sqrt();
            // A point is no farther from its own centroid than from that of the query's home.
            let has_gaps = scoring == Scoring::L2 && !baton.is_wide_scan();
            let gap = |score: f32| if has_gaps { (score.sqrt() - reach) / 2.0 } else { 0.0 };
            let count = if baton.query.is_exact { 0 } else { MOST_NEAR_CELLS };
            let others = router.nearest_widely(scoring, point, count);
            if others.len() < router.cells_in_use() && !baton.is_wide_scan() {
                let gaps = others.last().map(|last| gap(last.1)).into_iter();
                sifting.nearest_left_out = gaps.chain(sifting.nearest_left_out).reduce(f32::min);
            }
            let all = likely.iter().map(|&(cell, _)| (cell, 0.0));
            let all = all.chain(others.into_iter().map(|(cell, score)| (cell, gap(score))));
            let new = all.filter(|&(cell, _)| known.insert(cell));
            sifting.cells.extend(new.map(|(cell, gap)| CellToSift::new(cell, gap)));
            homes.push(likely[0].0);
        }
        if baton.query.is_exact {
            let former = layout.former.as_ref().filter(|_| !is_changing);
            let count = former.map_or(usize::MAX, |former| former.partitions);
            let partitions = layout.partitions.iter().take(count);
            sifting.cells.extend(partitions.filter_map(|at| CellToSift::rest_of(at.id, 0, layout)));
        } else {
            sifting.add_misplaced(baton, layout, point);
        }
        // A reassigned vector is put in its new home before it leaves the old, so the new home is
        // sifted last.
        homes.dedup();
        if let Some(&cell) = homes.get(1) {
            sifting.cells.retain(|other| other.cell != cell || other.goes_on);
            sifting.cells.push(CellToSift::new(cell, 0.0));
        }
        if scoring == Scoring::L2 && !baton.is_wide_scan() {
            let for_own = |cell| CellToSift { is_for_own: true, ..CellToSift::new(cell, 0.0) };
            sifting.cells.splice(..0, homes.into_iter().map(for_own));
        }
        sifting
    }

    /// Adds the cells of the partitions with misplaced vectors, which no gap rules out.
    fn add_misplaced(&mut self, baton: &Baton, layout: &RoutingLayout, point: &[f32]) {
        if baton.progress.walk.misplaced.is_empty() {
            return;
        }
        let is_in_doubt = |&cell: &_| {
            layout
                .partition_of(cell)
                .is_some_and(|p| baton.progress.walk.misplaced.contains_key(&p))
        };
        let cells = (0..layout.cells.len() as u32).map(CellId).filter(is_in_doubt);
        let score = |cell| (baton.scoring(layout).score(point, layout.router.centroid(cell)), cell);
        let mut nearest = Vec::from_iter(cells.map(score));
        nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
        if nearest.len() > MOST_NEAR_CELLS {
            nearest.truncate(MOST_NEAR_CELLS);
            self.nearest_left_out = Some(0.0);
        }
        for (_, cell) in nearest {
            match self.cells.iter_mut().find(|known| known.cell == cell) {
                Some(known) => known.gap = 0.0,
                None => self.cells.push(CellToSift::new(cell, 0.0)),
            }
        }
    }

    /// The size of the differences that must be told apart among the scores.
    fn fine_score(&self, baton: &Baton, layout: &RoutingLayout) -> f32 {
        layout.space.fine_score(&baton.query.vector).min(self.finest.unwrap_or(f32::INFINITY))
    }

    /// Whether earlier visits have read records.
    pub fn has_read(&self) -> bool {
        self.listed > self.last_batch
    }

    /// Whether this could have come from another holder.
    pub fn is_well_formed(&self) -> bool {
        self.cells.len() <= 4 * MOST_NEAR_CELLS && self.listed <= 2 * MOST_RECORDS
    }

    /// The cells that may be sifted next.
    fn ready(&self, layout: &RoutingLayout) -> &[CellToSift] {
        let waits = layout.former.is_some() && self.cells.len() > 1;
        &self.cells[..self.cells.len() - usize::from(waits)]
    }
}

/// If a large coordinate dwarfs the others in a score, how much of the score rounding may hide.
/// `blur` is that of the query's point.
pub(crate) fn lost_in_rounding(score: f32, fine: f32, scoring: Scoring, blur: f64) -> Option<f32> {
    (score.is_finite() && score.abs() > DWARFED * fine).then(|| {
        let blurred = if scoring == Scoring::L2 { 4.0 * blur as f32 } else { 0.0 };
        ROUNDED * score.abs() + blurred * score.abs().sqrt()
    })
}

/// Begins to sift, or begins again, if a visit's reads have shown that the vectors' own small components
/// are lost in their scores. Under cosine, a query that lacks their large coordinate is equally far
/// from them all. Until they are read, nothing tells that from equal vectors.
pub(crate) fn begin_if_dwarfed(baton: &mut Baton, layout: &RoutingLayout) {
    let (finest, kth) = (
        baton.visit.finest.take(),
        baton.progress.results.hits.iter().take(baton.query.k).next_back(),
    );
    let Some((finest, kth)) = finest.zip(kth) else { return };
    // Under the dot product, a fine score is such a product already. And a search that sifts anyway loses
    // little by telling more ties apart.
    let is_wary = layout.space.scoring() == Scoring::Dot || baton.progress.walk.sifting.is_some();
    let dwarfed = if is_wary { DWARFED } else { DWARFED_VECTOR };
    if layout.space.to_score(kth.hit.distance).abs() <= dwarfed * finest {
        return;
    }
    let sifting = Sifting::new(baton, layout, &baton.point(layout));
    baton.progress.walk.sifting = Some(Sifting { finest: Some(finest), ..sifting });
}

/// Drops the cells that the hits so far rule out, and makes the rest the baton's only gains. Does
/// nothing unless the search is sifting. `is_here` says which partitions this server has.
pub(crate) fn narrow(
    baton: &mut Baton,
    layout: &RoutingLayout,
    is_here: impl Fn(PartitionId) -> bool,
) {
    let Some(mut sifting) = baton.progress.walk.sifting.take() else { return };
    let (space, point) = (&layout.space, baton.point(layout));
    let kth = baton.progress.results.hits.get(baton.query.k - 1).map(|kth| kth.hit.distance);
    let least = if may_beat_own(layout) { 0.0 } else { own_distance(baton, layout) };
    let is_perfect =
        baton.progress.results.hits.get(baton.query.k - 1).is_some_and(|kth| kth.precise <= least);
    let radius = kth.map_or(f32::INFINITY, |kth| space.to_score(kth).abs().sqrt());
    let radius = 2.0 * radius + 4.0 * space.blur(&point) as f32;
    sifting.cells.retain(|cell| !is_perfect && cell.gap <= radius);
    let is_late = baton.progress.time_left < baton.query.lifetime / REPLY_PARTS;
    if sifting.cells.is_empty() || sifting.listed >= MOST_RECORDS || is_late {
        let is_cut = sifting.nearest_left_out.is_some_and(|gap| !is_perfect && gap <= radius);
        if is_cut || !sifting.cells.is_empty() {
            baton.mark_partial(if is_late { Reason::Deadline } else { Reason::Limit });
        }
        sifting.cells.clear();
    }
    if let Some((nearest, farthest)) = baton.progress.results.ranked_between.take()
        && nearest == farthest
        && sifting.last_batch >= EQUAL_RECORDS
    {
        sifting.cell_of_equals = sifting.last_cell;
    }
    baton.progress.walk.gains.clear();
    for cell in sifting.ready(layout) {
        match layout.partition_of(cell.cell) {
            Some(partition) => add(&mut baton.progress.walk.gains, partition, CERTAIN),
            None => baton.mark_partial(Reason::Unreachable),
        }
    }
    // The query's own vector comes first, since the time may not suffice for the rest.
    let for_own = sifting.cells.first().filter(|cell| cell.is_for_own);
    let home = for_own.and_then(|home| layout.partition_of(home.cell));
    baton
        .progress
        .walk
        .gains
        .sort_by_key(|&(partition, _)| (Some(partition) != home, !is_here(partition)));
    baton.progress.walk.sifting = Some(sifting);
}

/// Gives up the cells that the last one waits for, which are out of reach, and makes it the baton's
/// only gain. Returns false if no cell waits.
pub(crate) fn stop_waiting(baton: &mut Baton, layout: &RoutingLayout) -> bool {
    let Some(sifting) = &mut baton.progress.walk.sifting else { return false };
    let ready = sifting.ready(layout).len();
    if ready == sifting.cells.len() {
        return false;
    }
    sifting.cells.drain(..ready);
    let partition = sifting.cells.first().and_then(|last| layout.partition_of(last.cell));
    baton.progress.walk.gains = Vec::from_iter(partition.map(|partition| (partition, CERTAIN)));
    partition.is_some()
}

/// Whether a stored vector can be nearer to a query than the query's own. Rounding to f16 gives the
/// nearest vector by distance, but one of another length may be at a smaller angle.
fn may_beat_own(layout: &RoutingLayout) -> bool {
    let Schema { metric, datatype, .. } = layout.space.schema();
    metric == Metric::Cosine && datatype == Datatype::F16
}

/// The distance at which the query would find itself if it were saved.
fn own_distance(baton: &Baton, layout: &RoutingLayout) -> f64 {
    let space = &layout.space;
    match space.schema().metric {
        Metric::Dot => f64::NEG_INFINITY,
        _ => space
            .store(&baton.query.vector)
            .map_or(0.0, |own| space.precise_distance(&baton.query.vector, &own)),
    }
}

/// Makes one visit of a search that is sifting, and returns the records to read. `shortlist_room`
/// is what the thread has left for long shortlists.
pub(crate) fn sift(
    baton: &mut Baton,
    collection: &CollectionView,
    point: &[f32],
    (me, shortlist_room, cache): (ServerId, usize, Option<&BlockCache>),
    now: Moment,
) -> Shortlist {
    let layout = &collection.layout;
    let mut sifting = baton.progress.walk.sifting.take().expect("the search is sifting");
    if sifting.finest.is_none() && !sifting.has_read() {
        baton.visit.finest = Some(f32::INFINITY);
    }
    let kth = baton.progress.results.hits.get(baton.query.k - 1);
    let to_beat = kth.map_or(f32::INFINITY, |kth| layout.space.to_score(kth.hit.distance));
    // The first batches are small, because their hits rule most other vertices out.
    let first_batch = if baton.is_wide_scan() { BATCH_RECORDS } else { 2 * baton.query.k + 16 };
    let room = (sifting.listed + first_batch).min(BATCH_RECORDS);
    let room = if room <= shortlist_room { room } else { room.min(usual_length(baton.query.k)) };
    let (blur, fine) = (layout.space.blur(point), sifting.fine_score(baton, layout));
    let lost = lost_in_rounding(to_beat, fine, layout.space.scoring(), blur);
    let rounding = lost_in_rounding(to_beat, 0.0, layout.space.scoring(), blur);
    let rounding = rounding.filter(|_| lost.is_some() || baton.query.is_exact);
    let tie = if to_beat.is_finite() { TIE * to_beat.abs() } else { 0.0 };
    let skips_own =
        kth.is_some_and(|kth| may_beat_own(layout) && kth.precise <= own_distance(baton, layout));
    let mut batch = Batch {
        layout,
        point,
        blur,
        sigmas: if baton.query.is_exact { EXACT_SIGMAS } else { SIGMAS },
        fine_if_dwarfed: lost.map(|_| fine),
        own: fingerprint(&baton.own_point(layout)),
        skips_own,
        to_beat: to_beat + rounding.unwrap_or(-tie),
        last_hit: kth.map_or(f64::INFINITY, |kth| kth.precise),
        cache,
        shortlist: Shortlist::to_read_at_once(),
        listed: 0,
        measured: 0,
        glanced: 0,
        room,
        scanned: 0,
    };
    // A vector is at least as far from the query as it is longer.
    let query_length = baton.query.vector.iter().map(|&x| f64::from(x).powi(2)).sum::<f64>().sqrt();
    // Only a vector with a negative component can then have a greater dot product than the last hit.
    let needs_negative = batch.last_hit <= 0.0 && baton.query.vector.iter().all(|&x| x <= 0.0);
    let (mut at, mut has_progressed, width) = (0, false, point.len().max(64));
    while let Some(&CellToSift { cell, next_slot, is_for_own, goes_on, .. }) =
        sifting.ready(layout).get(at)
        && !batch.is_full()
    {
        let Some((partition, replica)) = collection.leased(cell, now) else {
            at += 1;
            continue;
        };
        let index = baton.read(partition, replica);
        // The replica may have sent vectors to cells that are not on the list.
        if index.generation > layout.version.generation {
            at += 1;
            continue;
        }
        has_progressed = true;
        let is_behind = index.generation > baton.progress.walk.generation;
        if is_behind {
            baton.progress.walk.generation = layout.version.generation;
        }
        if baton.note_misplaced(&index, layout) || is_behind {
            let Sifting { listed, finest, .. } = sifting;
            sifting = Sifting { listed, finest, ..Sifting::new(baton, layout, point) };
            at = 0;
            continue;
        }
        if !baton.progress.walk.searched.contains(&partition) {
            baton.progress.walk.searched.push(partition);
        }
        let (number, first) = (next_slot as usize / SLAB_SLOTS, next_slot as usize % SLAB_SLOTS);
        let slabs = index.graph.slabs(cell);
        let is_large = || slabs.iter().map(|slab| slab.slots()).sum::<usize>() * width > LARGE_HOME;
        let gap = (index.records.least_length() - query_length).max(0.0);
        let is_in_reach = (gap == 0.0 || gap * gap <= f64::from(batch.to_beat))
            && !(needs_negative && index.records.has_no_negative_component());
        let is_wanted = is_in_reach && (!is_for_own || is_large() && !batch.skips_own);
        let Some(slab) = slabs.get(number).filter(|_| is_wanted) else {
            match goes_on.then(|| CellToSift::rest_of(partition, cell.0 + 1, layout)).flatten() {
                Some(rest) => sifting.cells[at] = rest,
                None => _ = sifting.cells.remove(at),
            }
            continue;
        };
        if is_for_own {
            let next = batch.list_own(baton, (partition, &index), slab, first);
            sifting.cells[at].next_slot = (number * SLAB_SLOTS + next) as u32;
            continue;
        }
        let is_unproven = sifting.last_cell.is_none_or(|last| last == cell);
        let reads_all = baton.is_wide_scan() && is_unproven && sifting.listed < SHADOW_RECORDS;
        // Equal vectors are not as good as each other if their payloads matter.
        let doubt = match sifting.cell_of_equals == Some(cell) && baton.query.filter.is_none() {
            true => Doubt::EachPointOnce,
            false if reads_all => Doubt::Everything,
            false => Doubt::WithinError,
        };
        let read = batch.listed + batch.measured;
        let next = batch.list(baton, (partition, &index), slab, first, doubt);
        sifting.cells[at].next_slot = (number * SLAB_SLOTS + next) as u32;
        if batch.listed + batch.measured > read {
            sifting.last_cell = Some(cell);
        }
    }
    if !has_progressed {
        let sought = baton.progress.walk.gains.iter().map(|&(partition, _)| (me, partition));
        baton.progress.detours.fruitless.extend(sought);
    }
    // The clock is not read again in a visit that reads nothing from disk, so its work is charged
    // by estimate: a nanosecond for ten components of a code, and one for each of a record.
    if batch.shortlist.len() == 0 {
        let records = batch.measured + baton.progress.results.ranked.len();
        let components = (batch.scanned / 10 + records) * width + batch.glanced * 16;
        baton.progress.time_left =
            baton.progress.time_left.saturating_sub(Duration::from_nanos(components as u64));
    }
    let trace = &mut baton.progress.results.trace;
    trace.scanned = trace.scanned.saturating_add(batch.scanned as u32);
    trace.cache_hits = trace.cache_hits.saturating_add(batch.measured as u32);
    sifting.last_batch = batch.listed + batch.measured / MEASURED_PER_LISTED;
    // Only its deadline limits an exact search.
    let most = if baton.query.is_exact { MOST_RECORDS / 2 } else { usize::MAX };
    sifting.listed = most.min(sifting.listed + sifting.last_batch);
    baton.progress.walk.sifting = Some(sifting);
    batch.shortlist
}

/// Which vertices of a slab are read.
#[derive(PartialEq)]
enum Doubt {
    Everything,
    WithinError,
    /// As `WithinError`, but only the first of a run of equal points, and any that may be the query.
    EachPointOnce,
}

/// The records that one visit lists.
struct Batch<'a> {
    layout: &'a RoutingLayout,
    point: &'a [f32],
    blur: f64,
    sigmas: f32,
    /// The query's fine score, if a large coordinate dwarfs it in the last hit's.
    fine_if_dwarfed: Option<f32>,
    /// The fingerprint of the query's own vector.
    own: u16,
    /// Whether the hits are as near as that vector, so that more of its copies are of no use.
    skips_own: bool,
    to_beat: f32,
    /// A record must be nearer than this to improve the results.
    last_hit: f64,
    cache: Option<&'a BlockCache>,
    shortlist: Shortlist,
    listed: usize,
    /// How many records were measured in place, and not listed.
    measured: usize,
    glanced: usize,
    room: usize,
    scanned: usize,
}

impl Batch<'_> {
    fn is_full(&self) -> bool {
        self.has_read_enough()
            || self.glanced >= BATCH_GLANCES
            || self.scanned * self.point.len().max(64) >= BATCH_COMPONENTS
    }

    fn has_read_enough(&self) -> bool {
        self.listed >= self.room || self.measured * self.point.len().max(64) >= BATCH_MEASURED
    }

    /// As [`Self::list`], but only the vertices that may have the query's own vector.
    fn list_own(
        &mut self,
        baton: &mut Baton,
        (partition, index): (PartitionId, &VectorIndex),
        slab: &Slab,
        first: usize,
    ) -> usize {
        let space = &self.layout.space;
        let Ok(own) = space.restore(&baton.query.vector).map(Sought::new) else {
            return SLAB_SLOTS;
        };
        for at in slab.with_fingerprint(self.own).filter(|&at| at >= first) {
            if self.has_read_enough() {
                return at;
            }
            self.glanced += 1;
            if index.records.may_have(slab.place(at), &own)
                && baton.judge(index, slab.id().address(at)) != Verdict::No
                && let Some(record) = index.locate(slab.id().address(at))
            {
                self.shortlist.add(baton, space, f32::NEG_INFINITY, 0.0, (partition, record));
                self.listed += 1;
            }
        }
        SLAB_SLOTS
    }

    /// Lists vertices of a slab from index `first` on, and returns the index to go on from.
    fn list(
        &mut self,
        baton: &mut Baton,
        (partition, index): (PartitionId, &VectorIndex),
        slab: &Slab,
        first: usize,
        doubt: Doubt,
    ) -> usize {
        if self.skips_own && slab.without_fingerprint(self.own).next().is_none() {
            return SLAB_SLOTS;
        }
        let filter = baton.query.filter.as_ref();
        let matching =
            filter.map(|filter| index.columns.matcher(filter).select(slab.id(), slab.slots()));
        if matching.as_ref().is_some_and(SlotMask::is_empty) {
            self.scanned += slab.slots() / UNMATCHED_PER_SCANNED;
            return SLAB_SLOTS;
        }
        let (space, slots) = (&self.layout.space, first.min(slab.slots())..slab.slots());
        let apart = Apart::new(space, self.point, slab.main_anchor());
        let is_covered =
            |apart: &Apart, at| apart.covers(slab.anchor(slab.anchor_number(at)), slab.code(at));
        let apart =
            apart.filter(|apart| slots.clone().take(PROBED).any(|at| is_covered(apart, at)));
        let scanned_from = apart.as_ref().map_or(self.point, |apart| &apart.moved);
        let scores = slab.scan(space.scoring(), scanned_from, slots.clone());
        let scorers = |point| {
            Vec::from_iter(slab.anchors().map(|at| Scorer::new(space.scoring(), point, at)))
        };
        let (scorers, moved) = (scorers(self.point), apart.as_ref().map(|of| scorers(&of.moved)));
        let mut matches = slab.with_fingerprint(self.own).filter(|&at| at >= first).peekable();
        // Under the dot product, all vectors are as good as each other for a query of zero.
        let are_all_tied =
            space.scoring() == Scoring::Dot && baton.query.vector.iter().all(|&x| x == 0.0);
        let likeness = |at, score| (score, (!are_all_tied).then(|| slab.fingerprint(at)));
        let (mut last_listed, mut in_ram) = (None, RecordsInRam::new(&index.records, self.cache));
        self.scanned += scores.len();
        for (at, score) in slots.zip(scores) {
            if self.has_read_enough() {
                return at;
            }
            if matching.as_ref().is_some_and(|slots| !slots.contains(at)) {
                matches.next_if_eq(&at);
                continue;
            }
            let may_be_result = || {
                let (anchor, code) = (usize::from(slab.anchor_number(at)), slab.code(at));
                let least = |scorer: &Scorer, score| {
                    score - self.sigmas * scorer.blurred_sigma(code, score, self.blur)
                };
                match apart.as_ref().zip(moved.as_ref()) {
                    Some((apart, moved)) if is_covered(apart, at) => {
                        // The query may dwarf the vectors on the other axes too.
                        let lost = |fine| lost_in_rounding(score, fine, Scoring::L2, self.blur);
                        let lost = self.fine_if_dwarfed.and_then(lost).unwrap_or(0.0);
                        apart.shared + f64::from(least(&moved[anchor], score) - lost)
                            < self.last_hit
                    }
                    Some(_) => least(&scorers[anchor], scorers[anchor].score(code)) <= self.to_beat,
                    None => score <= self.to_beat || least(&scorers[anchor], score) <= self.to_beat,
                }
            };
            let is_wanted = match doubt {
                _ if matches.next_if_eq(&at).is_some() => !self.skips_own,
                Doubt::Everything => true,
                Doubt::EachPointOnce if last_listed == Some(likeness(at, score)) => false,
                _ => may_be_result(),
            };
            if !is_wanted
                || !slab.state(at).is_live()
                || baton.hidden == Some(slab.id().address(at))
            {
                continue;
            }
            // The first record is always listed, because reading it charges the visit's true time.
            let may_skip = self.listed > 0 && doubt != Doubt::Everything;
            let distance = may_skip
                .then(|| in_ram.get(slab.place(at)))
                .flatten()
                .map(|record| space.precise_distance(&baton.query.vector, record.vector));
            if let Some(distance) = distance.filter(|&distance| distance >= self.last_hit) {
                baton.progress.results.note_measured(distance);
                self.measured += 1;
            } else if let Some(record) = index.locate(slab.id().address(at)) {
                let verdict = baton.judge(index, slab.id().address(at));
                self.shortlist.add_judged(
                    baton,
                    space,
                    (f32::NEG_INFINITY, 0.0),
                    (partition, record),
                    verdict,
                );
                self.listed += 1;
            }
            let is_sharp = doubt == Doubt::EachPointOnce
                && space.hidden_score(self.point, &slab.point(at))
                    <= HIDDEN * f64::from(self.fine_if_dwarfed.unwrap_or(score.abs()));
            last_listed = is_sharp.then(|| likeness(at, score));
        }
        SLAB_SLOTS
    }
}
