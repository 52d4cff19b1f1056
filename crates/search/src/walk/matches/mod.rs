//! How a search goes on when few vertices match its filter.
//!
//! It scores just the matches, cell by cell, nearest centroid first, as far as its [`horizon`]. That needs no
//! knowledge of how many match or where, and every holder works it out alike. What lies within it on other servers
//! says where the baton goes [`onward`].
//!
//! With too few matches, or with matches so scattered that finding a horizon costs more than scoring them all,
//! there is none. The baton then *tours* every partition, so a short reply has all that match.

mod horizon;
mod onward;

use std::mem::take;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;
use trellis_graph::{SlabId, VertexKey};
use trellis_store::{Matcher, SlotMask};
use trellis_types::{CellId, PartitionId};
use trellis_vector::prefetch;

use super::{Notes, OutOfSlice, Walk};
use crate::baton::filtering::{CellOrder, Plan};
use crate::ladder::rung::Rung;
use crate::view::CollectionView;

/// The router first ranks so many cells, and four times as many whenever they run out, up to the most.
const RANKED_CELLS: (usize, usize) = (256, 1024);
/// A filter is *rare* on a server if its columns lead to at most so many slabs for each partition, and to
/// at most half of its cells.
const RARE_SLABS: usize = 32;
/// Matches are *few* if the collection has at most so many for each result.
const FEW_PER_RESULT: usize = 30;
/// Rare or few matches are *scattered* if a slab has no more than this many on average. Any partition may have
/// the best of them.
const SCATTERED: usize = 4;
/// The matches of so many cells are listed at once. Each takes as long as following so many edges, for each condition.
const LISTED_AT_ONCE: usize = 16;
const EDGES_PER_LISTING: usize = 4;
const SCORED_AT_ONCE: usize = 512;
/// A centroid is fetched from memory while so many before it are scored.
const CENTROIDS_AHEAD: usize = 4;
/// A slab with so many matches is scanned as a whole, which prepares the query once for them all.
const DENSE: usize = 256;
/// If every vertex matched, hardly any search would have more [strays](trellis_graph::FarGroups) among its results.
const STRAYS_AMONG_RESULTS: f32 = 6.0;

/// One holder's part of the scan.
#[derive(Default)]
pub(super) struct MatchScan {
    /// The partitions that it covers, each with the score below which earlier holders have.
    here: Vec<(PartitionId, f32)>,
    /// The cells here that are known and unscanned. The last is next.
    queue: Vec<(CellId, f32)>,
    /// The cells that have been taken from that, until their matches are listed.
    to_list: Vec<CellId>,
    /// Whether the queue has had all the cells here that may have a match.
    has_all: bool,
    is_scattered: bool,
    has_checked_far_side: bool,
    scanned: FxHashSet<CellId>,
    /// How many of the listed slabs' slots may match, and how many they have.
    matches: usize,
    slots: usize,
    /// The cells that have had any of the best vertices, each with how far it counts as being and how many it has now.
    sources: FxHashMap<CellId, (f32, u32)>,
    /// While cells are changing, the nearest under the former router alone.
    former_order: Vec<(CellId, f32)>,
    /// The last result's score when the tail was last worked out, and the centroid's score at which that ended.
    tail: Option<(f32, f32)>,
    // These are only buffers.
    masks: Vec<SlotMask>,
    found: Vec<VertexKey>,
}

impl Walk<'_, '_> {
    pub(super) fn is_short_of_matches(&self) -> bool {
        self.notes.beam.best.len()
            < self.baton.ranks_to_list().max(self.baton.judged()).min(self.baton.depth())
    }

    pub(super) fn begin_scan(&mut self) {
        let (layout, replicas) = (self.graph.layout, self.graph.replicas);
        if !self.baton.scans_matches() {
            self.baton.progress.walk.filtering.plan =
                Plan::Scan { covered: Vec::new(), advances: 0 };
        }
        let MatchScan { masks, found, .. } = take(&mut self.notes.matches);
        let (mut scan, mut rare) =
            (MatchScan { masks, found, ..Default::default() }, Some(Vec::new()));
        for partition in replicas.partitions() {
            let covered = self.baton.progress.walk.filtering.covered(partition);
            let open = (covered < f32::INFINITY).then(|| replicas.get(partition)).flatten();
            // This server cannot rank the cells of a generation that it has not loaded.
            let Some(index) = open.filter(|at| at.generation <= layout.version.generation) else {
                continue;
            };
            if index.generation > self.baton.progress.walk.generation {
                self.baton.renew_homes(layout, self.point);
            }
            self.baton.progress.walk.mark_searched(partition);
            scan.here.push((partition, covered));
            rare = rare.and_then(|mut cells| {
                let slabs = self.graph.matcher_of(partition)?.holders(RARE_SLABS)?;
                cells.extend(slabs.into_iter().map(|slab| slab.cell));
                Some(cells)
            });
        }
        let cells_here = layout.router.cells_in_use() * scan.here.len() / layout.partitions.len();
        let rare = rare.filter(|cells| cells.len() <= RARE_SLABS.max(cells_here / 2));
        self.notes.matches = scan;
        let routers = (layout.version.generation, layout.former.is_some());
        if self.baton.progress.walk.filtering.order.routers != routers {
            self.baton.progress.walk.filtering.order =
                CellOrder { routers, ..CellOrder::default() };
        }
        // Earlier holders that toured have taken no hints.
        self.notes.counts.wants_hints |=
            self.ranked().is_empty() && !self.baton.progress.walk.effort.is_fixed;
        let is_rare = rare.is_some();
        match rare.or_else(|| self.expects_few_matches().then(|| self.cells_here())) {
            Some(cells) if self.are_scattered(&cells) => {
                let scan = &mut self.notes.matches;
                (scan.has_all, scan.is_scattered) = (true, true);
                scan.to_list.extend(cells.into_iter().filter(|&cell| scan.scanned.insert(cell)));
            }
            Some(cells) if is_rare => self.queue_all_of(cells),
            _ => self.queue_ranked(),
        }
    }

    /// Whether the histograms here give the collection so few matches that any horizon would take in most of them.
    fn expects_few_matches(&self) -> bool {
        let (here, graph) = (&self.notes.matches.here, &self.graph);
        let expected = here.iter().filter_map(|&(partition, _)| {
            let live = graph.replicas.get(partition)?.graph.counts().live();
            Some(graph.matcher_of(partition)?.expected_matches(live))
        });
        let most = FEW_PER_RESULT * self.baton.judged() * here.len();
        self.ranked().is_empty()
            && expected.sum::<f32>() * graph.layout.partitions.len() as f32 <= most as f32
    }

    fn cells_here(&self) -> Vec<CellId> {
        let here = self.notes.matches.here.iter().filter_map(|at| self.graph.replicas.get(at.0));
        here.flat_map(|index| index.graph.cells()).collect()
    }

    /// Judges by a sample of the cells that may have a match. An earlier holder's part must not be scored again.
    fn are_scattered(&mut self, cells: &[CellId]) -> bool {
        let sample = cells.iter().copied().step_by(cells.len() / (LISTED_AT_ONCE / 2) + 1);
        let sample = Vec::from_iter(sample);
        self.select_roughly(&sample);
        let MatchScan { masks, here, .. } = &self.notes.matches;
        masks.iter().map(SlotMask::len).sum::<usize>() <= SCATTERED * sample.len()
            && here.iter().all(|&(_, covered)| covered == f32::NEG_INFINITY)
    }

    fn ranked(&self) -> &[(CellId, f32)] {
        &self.baton.progress.walk.filtering.order.ranked
    }

    /// Whether the baton will go to every partition that it has not been to.
    fn is_touring(&self) -> bool {
        self.notes.matches.is_scattered && self.ranked().is_empty()
    }

    /// Scans until no cell on this server is within the horizon.
    pub(super) fn explore_matches(
        &mut self,
        collection: &CollectionView,
    ) -> Result<(), OutOfSlice> {
        while !self.baton.is_sifting() {
            self.score_listed_matches()?;
            self.scan_queued_slabs()?;
            self.score_seeds()?;
            let has_more = self.look_for_misplaced()
                || self.list_hinted_cells()
                || self.queue_cells_within_horizon()
                || !self.is_touring() && self.look_beyond_horizon(collection)
                || self.queue_ranked_cells()
                || self.doubt_codes();
            if !has_more {
                break;
            }
        }
        Ok(())
    }

    /// Climbs the ladder, and takes hints of the cells whose centroids say little of their best vertices.
    /// Returns whether that may have left more to do.
    fn look_beyond_horizon(&mut self, collection: &CollectionView) -> bool {
        self.climb_from_scan(collection)
            || self.take_hints(collection)
            || !std::mem::replace(&mut self.notes.matches.has_checked_far_side, true)
                && self.check_far_side()
    }

    /// Whether so many vertices match that lone strays may make up a part of the results that matters.
    pub(super) fn may_match_strays(&self) -> bool {
        let MatchScan { matches, slots, .. } = self.notes.matches;
        !self.baton.scans_matches()
            || self.baton.climb.rung() > Rung::USUAL
            || matches as f32 * STRAYS_AMONG_RESULTS
                >= self.notes.counts.rules.missed_share * (slots * self.baton.query.k) as f32
    }

    /// Takes all of the promising hints for cells here. A narrow filter's last result is so far away that
    /// most hints beat it, and most of their cells have been scanned, or are known to have no match.
    fn list_hinted_cells(&mut self) -> bool {
        let (ceiling, graph) = (self.notes.beam.ceiling(), &self.graph);
        let (scan, walk) = (&mut self.notes.matches, &mut self.baton.progress.walk);
        let is_due =
            |hint: &mut (CellId, f32)| hint.1 < ceiling && graph.partition_here(hint.0).is_some();
        let mut due = Vec::from_iter(walk.cells.hints.extract_if(.., is_due).map(|hint| hint.0));
        let has_any = !due.is_empty();
        due.sort_unstable();
        due.dedup();
        due.retain(|&cell| !walk.cells.is_scanned(cell));
        for &cell in &due {
            let partition = graph.partition_here(cell).expect("it is here");
            walk.mark_searched(partition);
            let is_done = scan.is_scattered && scan.here.iter().any(|at| at.0 == partition);
            scan.to_list.extend((!is_done && scan.scanned.insert(cell)).then_some(cell));
            let live = graph.access.slabs(cell).iter().map(|slab| slab.counts().live());
            walk.cells.slots = walk.cells.slots.saturating_add(live.sum());
        }
        if !due.is_empty() {
            walk.cells.scanned.extend(due);
            walk.cells.scanned.sort();
        }
        has_any
    }

    /// Returns the slabs of these cells, whose masks it leaves in the scan.
    fn select_roughly(&mut self, cells: &[CellId]) -> SmallVec<[(SlabId, usize); 32]> {
        self.graph.access.prefetch_cells(cells.iter().copied());
        let mut slabs = SmallVec::<[_; 32]>::new();
        for &cell in cells {
            if let Some(matcher) = self.graph.matcher(cell) {
                let own = self.graph.access.slabs_met(cell);
                slabs.extend(own.map(|slab| (matcher, slab.id(), slab.slots())));
            }
        }
        Matcher::select_roughly(&slabs, &mut self.notes.matches.masks);
        let conditions = self.baton.query.filter.as_ref().map_or(0, |it| it.tests().len());
        let edges = EDGES_PER_LISTING * conditions * slabs.len();
        self.slice_edges = self.slice_edges.saturating_sub(edges);
        slabs.into_iter().map(|(_, id, slots)| (id, slots)).collect()
    }

    /// Scores the matches of the cells that wait, or queues a slab for scanning if it has many.
    fn score_listed_matches(&mut self) -> Result<(), OutOfSlice> {
        while let waiting @ 1.. = self.notes.matches.to_list.len() {
            self.score_seeds()?;
            self.check_slice()?;
            let cells = self.notes.matches.to_list.drain(..waiting.min(LISTED_AT_ONCE));
            let cells = SmallVec::<[_; LISTED_AT_ONCE]>::from_iter(cells);
            let slabs = self.select_roughly(&cells);
            let Notes { matches: scan, to_scan, .. } = &mut *self.notes;
            let mut found = take(&mut scan.found);
            found.clear();
            for ((id, slots), mask) in slabs.into_iter().zip(&scan.masks) {
                let count = mask.len();
                (scan.matches, scan.slots) = (scan.matches + count, scan.slots + slots);
                match count >= DENSE {
                    true => to_scan.insert(0, id),
                    false => mask.for_each(|slot| found.push(id.address(slot).into())),
                }
            }
            let scanned = &mut self.baton.progress.results.trace.scanned;
            *scanned = scanned.saturating_add(found.len() as u32);
            self.slice_edges = self.slice_edges.saturating_sub(found.len());
            found.chunks(SCORED_AT_ONCE).for_each(|batch| self.score_matches(batch));
            self.notes.matches.found = found;
        }
        Ok(())
    }

    /// Only the few that pass the cut are judged exactly, and marked as visited. Any other would only be dropped again.
    fn score_matches(&mut self, batch: &[VertexKey]) {
        let (cut, Notes { beam, visited, scored, counts, .. }) = (self.cut(), &mut *self.notes);
        self.graph.access.score_targets(batch, cut, scored);
        counts.codes += scored.codes;
        self.graph.prefetch_verdicts(&scored.live);
        scored.live.retain(|hit| self.graph.may_match(hit.address) && visited.insert(hit.address));
        beam.contend(&scored.live);
        beam.merge();
    }

    /// Queues the next few cells, which may well bring the horizon nearer. Returns whether there is more to do.
    fn queue_cells_within_horizon(&mut self) -> bool {
        if self.notes.matches.has_all && self.notes.matches.queue.is_empty() {
            return false;
        }
        let next = self.notes.matches.queue.last().or(self.ranked().last());
        let horizon = self.horizon_if_before(next.map_or(f32::MIN, |next| next.1)).score;
        let scan = &mut self.notes.matches;
        // Until the beam is full, the horizon is far beyond what will be needed.
        let (done, is_dense) = (scan.scanned.len(), scan.matches >= DENSE * scan.scanned.len());
        let most = done / 3 + if is_dense { 4 } else { LISTED_AT_ONCE };
        while scan.scanned.len() < done + most
            && let Some((cell, _)) = scan.queue.pop_if(|next| next.1 <= horizon)
        {
            scan.to_list.extend(scan.scanned.insert(cell).then_some(cell));
        }
        if scan.scanned.len() > done {
            return true;
        }
        let needs_more = !scan.has_all && self.ranked().last().is_none_or(|last| last.1 <= horizon);
        if needs_more && !self.rank_more_for_matches() {
            self.queue_all_of(self.cells_here());
        }
        needs_more
    }

    /// Lengthens the order of cells, unless it is as long as it may be.
    fn rank_more_for_matches(&mut self) -> bool {
        let (layout, asked) = (self.graph.layout, self.baton.progress.walk.filtering.order.asked);
        if asked >= RANKED_CELLS.1.min(layout.router.cell_count()) {
            return false;
        }
        let asked = (4 * asked).clamp(RANKED_CELLS.0, RANKED_CELLS.1);
        let routers = layout.former.iter().map(|former| &former.router).chain([&layout.router]);
        let orders = routers.map(|router| router.nearest_widely(self.scoring, self.point, asked));
        let (mut ranked, mut whole_to) = (Vec::new(), f32::INFINITY);
        for order in orders {
            whole_to = order.get(asked - 1).map_or(whole_to, |last| last.1.min(whole_to));
            ranked.extend(order);
        }
        ranked.sort_by(|a, b| a.1.total_cmp(&b.1));
        ranked.retain(|at| at.1 <= whole_to);
        ranked.dedup();
        let order = &mut self.baton.progress.walk.filtering.order;
        (order.ranked, order.asked) = (ranked, asked);
        if !self.notes.matches.has_all {
            self.queue_ranked();
        }
        true
    }

    fn queue_ranked(&mut self) {
        self.set_queue(self.ranked().iter().rev().copied().collect());
    }

    fn queue_all_of(&mut self, mut cells: Vec<CellId>) {
        let (router, scanned) = (&self.graph.layout.router, &self.notes.matches.scanned);
        cells.retain(|cell| (cell.0 as usize) < router.cell_count() && !scanned.contains(cell));
        let score = |(nth, &cell): (usize, &CellId)| {
            cells.get(nth + CENTROIDS_AHEAD).inspect(|&&later| prefetch(router.centroid(later)));
            (cell, self.scoring.score(self.point, router.centroid(cell)).min(f32::MAX))
        };
        let mut queue = Vec::from_iter(cells.iter().enumerate().map(score));
        queue.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        self.slice_edges = self.slice_edges.saturating_sub(queue.len());
        self.set_queue(queue);
        self.notes.matches.has_all = true;
    }

    fn set_queue(&mut self, mut queue: Vec<(CellId, f32)>) {
        let (graph, scan) = (&self.graph, &mut self.notes.matches);
        queue.retain(|&(cell, score)| {
            let Some(partition) = graph.partition_here(cell) else { return false };
            scan.here.iter().any(|&(here, covered)| here == partition && score >= covered)
                && !scan.scanned.contains(&cell)
        });
        scan.queue = queue;
    }
}
