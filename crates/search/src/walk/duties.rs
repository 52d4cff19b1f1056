//! What a search does at every rung. Most of it finds vectors to which no edge leads, however wide the walk.

use std::mem::take;
use std::sync::Arc;

use trellis_graph::{FarGroups, LongVectors, SLAB_SLOTS};
use trellis_vector::Scoring;

use super::Walk;
use crate::view::CollectionView;

/// How many of its nearest cells are scanned in a partition with misplaced vectors.
const MISPLACED_CELLS: usize = 16;
/// If more partitions than this have lists of far groups, a search scores only those of its near cells, and then
/// as many as this of its fallback's cells.
const MOST_LISTS: usize = 48;
/// A far group's best vertex is taken to score within this many standard deviations of its code.
const GROUP_SIGMAS: f32 = 3.0;
/// The best vertex of a tight cell is taken to score this many deviations better than its mean.
const TIGHT_SIGMAS: f32 = 4.0;
/// A cell is tight for a query whose squared distance from it is this many times its squared radius.
/// Other queries are among cells like it, which the router ranks well.
const OUTSIDE: f32 = 3.0;

impl Walk<'_, '_> {
    /// Queues the next duty, and returns whether there was one.
    pub(super) fn queue_duties(&mut self, collection: &CollectionView) -> bool {
        self.look_for_misplaced()
            || self.scan_if_confined()
            || self.doubt_home()
            || self.queue_promising_cell()
            || self.seed_fresh_beside_results()
            || self.take_hints(collection)
            || self.scan_if_matches_are_few()
            || self.doubt_codes()
    }

    /// Looks through a revived partition on this server whose vectors may not be in their homes, and
    /// returns whether there was one. No router leads to such vectors, and maybe no edge either. So
    /// every cell is checked for the query's own vector, and the nearest are scanned.
    pub(super) fn look_for_misplaced(&mut self) -> bool {
        let (layout, replicas) = (self.graph.layout, self.graph.replicas);
        replicas.locked().for_each(|(_, index)| _ = self.baton.note_misplaced(index, layout));
        let walk = &mut self.baton.progress.walk;
        let open = walk.misplaced.iter().filter(|&(_, &is_done)| !is_done);
        let mut here =
            open.filter_map(|(&partition, _)| Some((partition, replicas.get(partition)?)));
        // This server cannot look through the cells of a generation that it has not loaded.
        let next = here.find(|(_, index)| index.generation <= layout.version.generation);
        let Some((partition, index)) = next else { return false };
        walk.misplaced.insert(partition, true);
        walk.mark_searched(partition);
        let mut nearest = Vec::new();
        for cell in index.graph.cells() {
            if self.graph.access.slabs(cell).iter().any(|slab| slab.counts().live() > 0) {
                self.list_duplicates(cell);
                nearest.push((self.scoring.score(self.point, layout.router.centroid(cell)), cell));
            }
        }
        nearest.sort_by(|a, b| a.0.total_cmp(&b.0));
        for &(_, cell) in nearest.iter().take(MISPLACED_CELLS) {
            self.baton.progress.walk.cells.require(cell);
        }
        true
    }

    /// If the walk is confined to a few cells, has them scanned, which finds all that more steps could.
    /// Returns whether any is new.
    fn scan_if_confined(&mut self) -> bool {
        let cells = Vec::from_iter(self.confinement().into_iter().flatten());
        let walk = &mut self.baton.progress.walk;
        !walk.effort.is_fixed
            && cells.into_iter().filter(|&cell| walk.cells.require(cell)).count() > 0
    }

    /// Seeds the fresh vertices in the results' cells, and returns whether any is new.
    fn seed_fresh_beside_results(&mut self) -> bool {
        let mut seeds = take(&mut self.notes.addresses);
        seeds.clear();
        for found in self.notes.beam.best.iter().take(self.baton.judged()) {
            let near = &self.baton.progress.walk.cells.near;
            if near.iter().all(|near| near.cell != found.address.cell) && seeds.len() < SLAB_SLOTS {
                self.graph.access.fresh(found.address.cell, &mut seeds);
            }
        }
        seeds.iter().for_each(|&vertex| self.seed(vertex));
        self.notes.addresses = seeds;
        !self.notes.seeds.is_empty()
    }

    /// Takes hints from the lists of [far groups](trellis_graph::FarGroups) if that is due, and returns whether
    /// it has. Such a group is an island that its cell's centroid says nothing of.
    pub(super) fn take_hints(&mut self, collection: &CollectionView) -> bool {
        let (lists, cells) = (&collection.long, &self.baton.progress.walk.cells);
        let are_few = lists.len() <= MOST_LISTS;
        // Few lists have all been scored before any ranked scan.
        if !take(&mut self.notes.counts.wants_hints) || are_few && cells.has_order() {
            return false;
        }
        let is_off_the_data = self.is_off_the_data();
        for partition in collection.lost_with_their_lists().filter(|_| is_off_the_data) {
            self.baton.progress.results.miss(partition);
        }
        let is_off_the_data = is_off_the_data && self.may_match_strays();
        let (layout, cells) = (self.graph.layout, &mut self.baton.progress.walk.cells);
        let partition_of = |list: &Arc<LongVectors>| layout.partition_of(list.any_cell()?);
        let mut chosen = Vec::from_iter((0..lists.len()).take_while(|_| are_few));
        for cell in cells.nearest().take_while(|_| !are_few) {
            let found = lists.binary_search_by_key(&layout.partition_of(cell), partition_of).ok();
            chosen.extend(found.filter(|at| chosen.len() < MOST_LISTS && !chosen.contains(at)));
        }
        let bound = (self.notes.beam.ceiling(), GROUP_SIGMAS);
        let chosen = chosen.iter().map(|&at| &lists[at].far_groups);
        chosen.clone().for_each(FarGroups::prefetch);
        for groups in chosen.filter(|groups| is_off_the_data || !groups.has_only_strays()) {
            cells.has_unlisted_groups |= groups.cell_if_full().is_some();
            cells.hints.extend(groups.better_than(self.scoring, self.point, bound));
            if is_off_the_data {
                cells.hints.extend(groups.strays_better_than(self.scoring, self.point, bound));
            }
            let near = cells
                .near
                .iter()
                .take_while(|_| self.scoring == Scoring::L2 && groups.has_tight_cells());
            cells.hints.extend(near.filter_map(|near| {
                let radius =
                    groups.tight_radius(near.cell).filter(|at| near.score > OUTSIDE * at)?;
                let deviation = 2.0 * (near.score * radius / self.point.len() as f32).sqrt();
                Some((near.cell, near.score + radius - TIGHT_SIGMAS * deviation))
            }));
        }
        true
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
}
