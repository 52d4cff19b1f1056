//! Scans of whole cells, on whichever servers have them.
//!
//! A search scans any cell of which it has a *hint* that beats the last result, and the nearest cells that its rung
//! asks for. A *ranked scan* takes cells in the router's order. As a *check* it has a nearly fixed length. As the
//! *fallback* it goes on until a long run of cells has had none of the best vertices, and the [rest](super::tail)
//! are unlikely to.

use std::mem::take;

use rustc_hash::FxHashSet;
use trellis_graph::Slab;
use trellis_store::SlotMask;
use trellis_types::CellId;
use trellis_vector::{Cut, Scoring, squared_distance};

use super::{Notes, OutOfSlice, Walk, may_return};
use crate::ladder::effort::FEWEST_JUDGED;
use crate::ladder::rung::Scan;
use crate::schedule::budget::{EDGES_PER_STEP, slots_per_step};

/// A ranked scan first ranks so many cells, and four times as many whenever they run out, up to the most.
const RANKED_CELLS: (usize, usize) = (128, 8192);
/// It skips a cell whose border is farther than this share of the last result's distance.
const BORDER_SHARE: f32 = 0.7;
/// A walk with a fixed beam scans no more of a cell's slabs once it has had this many live vertices.
const FIXED_SCAN_VERTICES: usize = 16_384;
/// A slab counts as one of equal vectors if it has at least this many slots, and at most so many others.
const EQUALS: (usize, usize) = (1024, 512);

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

    /// Queues a cell's slabs, if it is here and no holder has scanned it.
    pub(super) fn queue_cell(&mut self, cell: CellId) {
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
            if matching.as_ref().is_some_and(SlotMask::is_empty) {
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
            let (mut best_new, mut best_sampled) = (f32::INFINITY, f32::INFINITY);
            let one_in = (self.baton.judged() / FEWEST_JUDGED) as u32;
            for &hit in hits.iter().filter(|hit| visited.insert(hit.address)) {
                best_new = best_new.min(hit.score);
                if hit.address.slot.wrapping_add(id.cell.0).is_multiple_of(one_in) {
                    best_sampled = best_sampled.min(hit.score);
                }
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
                self.note_find(id.cell, best_new < last, [last, worst].map(|it| best_sampled < it));
            }
        }
        Ok(())
    }

    /// Notes that a scan has found one of the best vertices, which the walk had missed. A result in one of the
    /// rung's near cells begins a check. The nearest cell does not count, since a walk often leaves it to a scan.
    ///
    /// Some are always missed among very many, so only a sample of the vertices begins or prolongs a check. The
    /// array says whether that has had a result, and any of the best.
    fn note_find(&mut self, cell: CellId, is_result: bool, [begins, prolongs]: [bool; 2]) {
        let (cells, climb) = (&self.baton.progress.walk.cells, self.baton.climb);
        let mut near = cells.near.iter().take(climb.near_cells()).skip(1);
        if begins && near.any(|near| near.cell == cell) {
            self.suspect_walk();
        } else if let Some(rank @ 1..) = cells.ranked.iter().position(|&other| other == cell) {
            let rank = if prolongs { rank } else { 0 };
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
            others.into_iter().for_each(|index| self.seed(slab.id().address(index)));
        }
        is_needless
    }
}
