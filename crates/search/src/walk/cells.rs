//! The cells that a search scans, on whichever servers have them.
//!
//! A search scans its home unless its walk shows the query to be an ordinary one, so that a query close
//! to a saved outlier finds it whatever its edges. It also scans any cell of which it has a *hint* that
//! beats the last result. The *fallback* scans cells in the router's order, until a long run of them has
//! had none of the best vertices, and the [rest](super::tail) are unlikely to.

use std::mem::take;

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use trellis_graph::Slab;
use trellis_routing::{NEAR_CELLS, NearCell};
use trellis_types::CellId;
use trellis_vector::{Cut, Scoring, squared_distance};

use super::{Notes, OutOfSlice, Walk, may_return};
use crate::graph::beam::Found;
use crate::ladder::effort::Rules;
use crate::ladder::rung::Scan;
use crate::schedule::budget::slots_per_step;

/// A walk begins in so many of the nearest cells.
pub(super) const ENTRY_CELLS: usize = 4;
/// The fallback first ranks so many cells, and four times as many whenever they run out, up to the most.
const RANKED_CELLS: (usize, usize) = (128, 8192);
/// Its patience is this many times as long if a list of far groups has had no room for some.
pub(super) const PATIENCE_FOR_UNLISTED: usize = 6;
/// It is also longer in proportion if cells have fewer vertices than this.
const SMALL_CELL: usize = 700;
/// The gain of all of its cells together. Each one's falls with its rank, so that the baton makes no
/// hand-off for the last few of many.
const FALLBACK_GAIN: f32 = 100.0;
/// It skips a cell whose border is farther than this share of the last result's distance.
const BORDER_SHARE: f32 = 0.7;
/// A walk with a fixed beam scans no more of a cell's slabs once it has had this many live vertices.
const FIXED_SCAN_VERTICES: usize = 16_384;
/// About how many edges a step follows.
const EDGES_PER_STEP: f32 = 24.0;
/// A slab counts as one of equal vectors if it has at least this many slots, and at most so many others.
const EQUALS: (usize, usize) = (1024, 512);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CellQueue {
    /// The query's nearest cells, under each router that is in use.
    pub near: Vec<Near>,
    /// The best score of a centroid, and how much worse that of the last near cell is.
    pub home_score: f32,
    pub spread: f32,
    /// Unscanned cells, each with the best score that a vertex in it is thought to have.
    pub hints: Vec<(CellId, f32)>,
    pub has_unlisted_groups: bool,
    /// The fallback's order, and how many cells each router was asked for. That is zero before it begins.
    ranked: Vec<CellId>,
    asked: usize,
    /// The cells that have been scanned, in ascending order, and how many vertices they had.
    scanned: Vec<CellId>,
    slots: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Near {
    pub cell: CellId,
    pub score: f32,
    /// Whether it is near enough for a walk to begin there.
    pub is_entry: bool,
    /// Whether it is the home, or a little noise could have made it so.
    may_be_home: bool,
    /// Whether a holder has had the cell, and whether an edge has led into it.
    pub is_held: bool,
    pub is_reached: bool,
}

impl CellQueue {
    pub fn new(nearest: &[NearCell]) -> Self {
        let home_score = nearest.iter().map(|near| near.score).fold(f32::INFINITY, f32::min);
        let spread = nearest[nearest.len().min(NEAR_CELLS) - 1].score - home_score;
        let mut queue = Self { home_score, spread, ..Self::default() };
        queue.add_near(nearest);
        queue
    }

    pub fn add_near(&mut self, nearest: &[NearCell]) {
        let known = self.near.len();
        self.near.reserve(nearest.len());
        for (rank, &NearCell { cell, score, must_scan }) in nearest.iter().enumerate() {
            if self.near[..known].iter().all(|near| near.cell != cell) {
                let (is_entry, is_held, is_reached) = (rank < ENTRY_CELLS, false, false);
                self.near.push(Near {
                    cell,
                    score,
                    is_entry,
                    may_be_home: must_scan,
                    is_held,
                    is_reached,
                });
            }
            if must_scan && known > 0 {
                self.require(cell);
            }
        }
    }

    /// Has the cells scanned that may be the home. Returns whether that is news.
    pub fn require_homes(&mut self) -> bool {
        let positions = 0..self.near.len();
        positions
            .filter(|&at| self.near[at].may_be_home && self.require(self.near[at].cell))
            .count()
            > 0
    }

    /// Has a cell scanned whatever the results are. Returns whether that is news.
    pub fn require(&mut self, cell: CellId) -> bool {
        let hint = (cell, f32::NEG_INFINITY);
        let is_new = !self.is_scanned(cell) && !self.hints.contains(&hint);
        self.hints.extend(is_new.then_some(hint));
        is_new
    }

    /// Whether a ranked scan has begun.
    pub fn has_order(&self) -> bool {
        self.asked > 0
    }

    pub fn forget_order(&mut self) {
        (self.ranked, self.asked) = Default::default();
    }

    /// Those of the first `count` near cells that have yet to be scanned.
    pub fn due_near(&self, count: usize) -> impl Iterator<Item = CellId> {
        self.near.iter().take(count).map(|near| near.cell).filter(|&cell| !self.is_scanned(cell))
    }

    /// The near cells, and then the fallback's order if it has begun.
    pub fn nearest(&self) -> impl Iterator<Item = CellId> {
        self.near.iter().map(|near| near.cell).chain(self.ranked.iter().copied())
    }

    pub fn is_scanned(&self, cell: CellId) -> bool {
        self.scanned.binary_search(&cell).is_ok()
    }

    /// How many vertices the scanned cells have had, on average.
    pub fn mean_slots(&self) -> f32 {
        self.slots as f32 / self.scanned.len().max(1) as f32
    }

    /// How many cells have been held or scanned.
    pub fn done(&self) -> usize {
        self.scanned.len() + self.near.iter().filter(|near| near.is_held).count()
    }

    /// How far down its order the fallback must go, given the `best` vertices.
    fn patience(&self, best: &[Found], rules: &Rules) -> usize {
        let mut useful = Vec::from_iter(best.iter().map(|found| found.address.cell));
        useful.sort_unstable();
        let last = self.ranked.iter().rposition(|cell| useful.binary_search(cell).is_ok());
        self.patience_after(last.map_or(0, |last| last + 1), rules)
    }

    /// How many cells any scan must cover, if the last that has been of use is at this rank, counting from 1.
    pub fn patience_after(&self, rank: usize, rules: &Rules) -> usize {
        let least =
            rules.patience * if self.has_unlisted_groups { PATIENCE_FOR_UNLISTED } else { 1 };
        let least = least.max(least * SMALL_CELL * self.scanned.len() / self.slots.max(1));
        least + (rules.patience_per_cell * rank as f32) as usize
    }

    /// Those of the fallback's first `count` cells that it has yet to scan, each with its [gain](crate::handoff::gain).
    pub fn due(&self, count: usize) -> Vec<(CellId, f32)> {
        let first = 2.0 * FALLBACK_GAIN / count.min(self.ranked.len()) as f32;
        let gain = |rank| first * (count - rank) as f32 / count as f32;
        let due = self.ranked.iter().take(count).enumerate().filter(|at| !self.is_scanned(*at.1));
        due.map(|(rank, &cell)| (cell, gain(rank))).collect()
    }
}

impl Walk<'_, '_> {
    /// Queues the cell on this server that has the best hint, if that beats the last result. Returns
    /// whether there was one.
    pub(super) fn queue_promising_cell(&mut self) -> bool {
        let ceiling = self.notes.beam.ceiling();
        let hints = self.baton.progress.walk.cells.hints.iter().filter(|hint| hint.1 < ceiling);
        let here = hints.filter(|hint| self.graph.partition_here(hint.0).is_some());
        let best = here.min_by(|a, b| a.1.total_cmp(&b.1)).map(|&(cell, _)| cell);
        best.inspect(|&cell| self.queue_cell(cell)).is_some()
    }

    /// Queues those of the first `count` near cells that are here. Returns whether any is new.
    pub(super) fn queue_near_cells(&mut self, count: usize) -> bool {
        let due = self.baton.progress.walk.cells.due_near(count);
        let here = Vec::from_iter(due.filter(|&cell| self.graph.partition_here(cell).is_some()));
        here.iter().rev().for_each(|&cell| self.queue_cell(cell));
        !here.is_empty()
    }

    /// Ranks the first cells, unless a holder has. Returns whether it has.
    pub(super) fn begin_ranked_scan(&mut self) -> bool {
        let is_new = !self.baton.progress.walk.cells.has_order();
        if is_new {
            self.rank_more_cells();
            self.notes.counts.wants_hints = true;
        }
        is_new
    }

    /// How far down its order the ranked scan must go, if there is one.
    pub(super) fn ranked_length(&mut self) -> usize {
        let (router, cells) = (&self.graph.layout.router, &self.baton.progress.walk.cells);
        let least = match self.baton.climb.scan() {
            Scan::Check if cells.has_order() => return self.baton.climb.checked_cells(),
            Scan::Fallback(least) if cells.has_order() => least,
            _ => return 0,
        };
        let patience = cells.patience(&self.notes.beam.best, &self.notes.counts.rules);
        // An earlier holder may have ranked cells that this server has yet to learn of.
        let score = |cell: CellId| match (cell.0 as usize) < router.cell_count() {
            true => self.scoring.score(self.point, router.centroid(cell)),
            false => f32::INFINITY,
        };
        let mut order = take(&mut self.notes.counts.fallback_order);
        order.extend(cells.ranked[order.len()..].iter().map(|&cell| (cell, score(cell))));
        // One more than the order has makes it longer.
        let tail = self.end_of_tail(&order) + 1;
        self.notes.counts.fallback_order = order;
        patience.max(tail).max(least)
    }

    /// Queues the ranked scan's next cells on this server, and returns whether it has more to do here.
    pub(super) fn queue_ranked_cells(&mut self) -> bool {
        let (length, cells) = (self.ranked_length(), &self.baton.progress.walk.cells);
        if length == 0 {
            return false;
        }
        // The first cells may well show that the later ones are not needed.
        let mut due = cells.due(length);
        due.retain(|&(cell, _)| self.graph.partition_here(cell).is_some());
        due.truncate(8 + cells.scanned.len() / 4);
        let is_used_up = (cells.asked / 2..length).contains(&cells.ranked.len());
        if due.is_empty() && is_used_up && cells.asked < RANKED_CELLS.1 {
            self.rank_more_cells();
            return true;
        }
        due.iter().rev().for_each(|&(cell, _)| self.queue_cell(cell));
        !due.is_empty()
    }

    /// Makes the ranked scan's order, or lengthens it. Each router in use has a turn in it. So has the order
    /// by distance under the dot product, which favours tight cells, whose centroids are long. Distance favours
    /// [diffuse](super::diffuse) cells, so among those the order along the residual has a turn.
    fn rank_more_cells(&mut self) {
        let (layout, walk) = (self.graph.layout, &self.baton.progress.walk);
        let count = (4 * walk.cells.asked).max(RANKED_CELLS.0);
        let is_changing = layout.former.is_some() && walk.generation == layout.version.generation;
        let results = &self.notes.beam.best[..self.leaders()];
        let mut orders = Vec::new();
        for router in
            [layout.starting_router()].into_iter().chain(is_changing.then_some(&layout.router))
        {
            let mut order = router.nearest_widely(self.scoring, self.point, count);
            let mut along_residual = Vec::new();
            if let Some(&(home, nearest)) = order.first().filter(|_| self.scoring == Scoring::L2) {
                // A cell's vectors lie beyond the plane half way between its centroid and the home's.
                let radius = BORDER_SHARE * self.notes.beam.ceiling().max(0.0).sqrt();
                let apart =
                    |cell| squared_distance(router.centroid(cell), router.centroid(home)).sqrt();
                let is_border_near = |&(cell, score): &(CellId, f32)| {
                    score - nearest
                        <= self.lost(score, 0.0).unwrap_or(0.0).max(2.0 * radius * apart(cell))
                };
                along_residual = self.cells_along_residual(router, count);
                along_residual.retain(is_border_near);
                order.retain(is_border_near);
            }
            orders.extend([order, along_residual]);
            if self.scoring == Scoring::Dot {
                let lengths =
                    results.iter().map(|found| found.length).filter(|&length| length > 0.0);
                let stretch = lengths.clone().sum::<f32>() / lengths.count() as f32 / self.length;
                let stretched = Vec::from_iter(self.point.iter().map(|x| x * stretch));
                orders.extend(
                    stretch
                        .is_finite()
                        .then(|| router.nearest_widely(Scoring::L2, &stretched, count)),
                );
            }
        }
        let in_turn =
            (0..count).flat_map(|rank| orders.iter().filter_map(move |order| order.get(rank)));
        let (cells, mut known) = (&mut self.baton.progress.walk.cells, FxHashSet::default());
        cells.ranked = in_turn.map(|&(cell, _)| cell).filter(|&cell| known.insert(cell)).collect();
        cells.asked = count;
        self.notes.counts.fallback_order.clear();
    }

    /// If the search has found too few vertices, queues the next whole partition on this server, and
    /// returns whether there was one. That happens in a collection that is tiny or nearly all deleted.
    pub(super) fn queue_partition_if_short(&mut self) -> bool {
        if self.notes.beam.best.len() >= self.baton.ranks_to_list().min(self.baton.depth()) {
            return false;
        }
        let (replicas, counts) = (self.graph.replicas, &mut self.notes.counts);
        let Some(partition) = replicas.partitions().nth(counts.partitions_scanned) else {
            return false;
        };
        counts.partitions_scanned += 1;
        self.baton.progress.walk.mark_searched(partition);
        let cells = replicas.get(partition).expect("a leased replica").graph.cells();
        cells.into_iter().for_each(|cell| self.queue_cell(cell));
        true
    }

    /// Queues a cell's slabs, if it is here and no holder has scanned it.
    fn queue_cell(&mut self, cell: CellId) {
        let Some(partition) = self.graph.partition_here(cell) else { return };
        let walk = &mut self.baton.progress.walk;
        walk.cells.hints.retain(|hint| hint.0 != cell);
        let Err(position) = walk.cells.scanned.binary_search(&cell) else { return };
        walk.cells.scanned.insert(position, cell);
        walk.mark_searched(partition);
        let (known, mut live) = (self.notes.to_scan.len(), 0);
        for slab in self.graph.access.slabs(cell).iter().filter(|slab| slab.counts().live() > 0) {
            if live < FIXED_SCAN_VERTICES || !walk.effort.is_fixed {
                self.notes.to_scan.push(slab.id());
                live += slab.counts().live();
            }
        }
        walk.cells.slots = walk.cells.slots.saturating_add(live);
        self.notes.to_scan[known..].reverse();
    }

    /// Scores every vertex of the queued slabs, and admits those that may be results.
    pub(super) fn scan_queued_slabs(&mut self) -> Result<(), OutOfSlice> {
        while let Some(&id) = self.notes.to_scan.last() {
            self.check_slice()?;
            self.notes.to_scan.pop();
            let Some(slab) = self.graph.access.slabs(id.cell).get(id.number as usize) else {
                continue;
            };
            let matching = self.matching_slots(slab);
            if matching.as_ref().is_some_and(|slots| self.seed_if_few(slab, slots)) {
                continue;
            }
            if matching.as_ref().is_none_or(|slots| slots.len() >= EQUALS.0)
                && self.seed_all_but_equals(slab)
            {
                self.score_seeds()?;
                continue;
            }
            let (reach, below) = (self.reach().kept, self.ceiling().max(self.notes.beam.worst()));
            let Notes { beam, visited, hits, counts, .. } = &mut *self.notes;
            hits.clear();
            let slots = match &matching {
                Some(slots) => {
                    self.graph.access.scan_slots(id, slots.words(), below, beam.sigmas, hits)
                }
                None => self.graph.access.scan(id, below, beam.sigmas, hits),
            };
            let (last, worst) = (beam.score_at(self.baton.judged()), beam.worst());
            let mut best_new = f32::INFINITY;
            for &hit in hits.iter().filter(|hit| visited.insert(hit.address, 0)) {
                best_new = best_new.min(hit.score);
                counts.spot_check.iter_mut().for_each(|check| check.missed.push(hit.score));
                beam.admit(
                    hit,
                    matching.is_some() || may_return(self.baton, &self.graph, hit.address),
                    reach,
                );
            }
            beam.merge();
            counts.codes += slots;
            let scanned = &mut self.baton.progress.results.trace.scanned;
            *scanned = scanned.saturating_add(slots as u32);
            let edges = EDGES_PER_STEP * slots as f32 / slots_per_step(self.point.len());
            self.slice_edges = self.slice_edges.saturating_sub(edges.ceil() as usize + hits.len());
            if best_new < worst {
                self.note_find(id.cell, best_new < last);
            }
        }
        Ok(())
    }

    /// Tells a check that a cell had one of the best vertices, which the walk had missed. The first cell
    /// does not count, since a walk often leaves it to a scan.
    fn note_find(&mut self, cell: CellId, is_result: bool) {
        let rank = self.baton.progress.walk.cells.ranked.iter().position(|&other| other == cell);
        if let Some(rank @ 1..) = rank {
            self.baton.climb.note_find(rank, is_result, self.baton.judged());
        }
    }

    /// Equal vectors share one cell however many they are, and a few of them are as good as all. If a
    /// slab is full of such, and they cannot improve the results, this seeds its few other vertices
    /// and returns true.
    fn seed_all_but_equals(&mut self, slab: &Slab) -> bool {
        let quartile = |nth: usize| slab.fingerprint(nth * slab.slots() / 4);
        if slab.slots() < EQUALS.0 || quartile(1) != quartile(3) {
            return false;
        }
        let others = Vec::from_iter(slab.without_fingerprint(quartile(3)).take(EQUALS.1 + 1));
        let (address, scored) = (slab.id().address(3 * slab.slots() / 4), &mut self.notes.scored);
        self.graph.access.score(&[address], Cut::NONE, scored);
        let Some(&equal) = scored.live.first().or(scored.tombstones.first()) else { return false };
        let last_listed =
            self.notes.beam.score_at(self.baton.ranks_to_list().min(self.baton.depth()));
        let is_needless = others.len() <= EQUALS.1
            && (last_listed..f32::INFINITY).contains(&self.notes.beam.floor(&equal));
        if is_needless {
            self.slice_edges = self.slice_edges.saturating_sub(slab.slots() / 64);
            others.into_iter().for_each(|index| self.seed(slab.id().address(index), 0));
        }
        is_needless
    }
}
