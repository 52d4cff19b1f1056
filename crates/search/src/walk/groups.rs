//! Searches among tight groups of near duplicates.
//!
//! Such a group is an island: its members' edges lead mostly to each other, and few lead into it.
//! If it came after the cells were made, its cell's centroid says nothing of it either. So nothing
//! that a walk sees in one group can tell that a better one exists, and missing that spoils the
//! whole reply. So every walk ends by checking the partitions' lists of [such
//! groups](trellis_graph::FarGroups). The lists lag behind writes, so if it is affordable, a search
//! that finds itself among groups also scans every cell.

use std::sync::Arc;

use trellis_graph::LongVectors;
use trellis_routing::{NearCell, SPREAD_NEAR_CELLS};
use trellis_types::CellId;
use trellis_vector::{Scoring, dot, squared_distance};

use super::Walk;
use crate::budget::slots_per_step;
use crate::local_graph::LockedReplicas;
use crate::stopping::{Evidence, SAMPLES_PER_SLAB};
use crate::walk::state::MOST_NEAR_CELLS;

/// The most steps that the scan of a whole collection may take the time of, and the most slots.
/// Short codes are quick to scan, but copies are slow to admit.
const MOST_STEPS: f32 = 1200.0;
const MOST_SLOTS: f32 = 250_000.0;
/// The results are one group if the query's squared distance is this many times that between them.
const FAR_OUTSIDE: f32 = 20.0;
/// A search for one or two results is among groups if it has met this many copies.
const MANY_COPIES: usize = 400;
/// The query is beside its group, so that no other is likely to be as near, if its squared distance
/// is under this share of that to the samples of its farther cells. Under the dot product, the best
/// vertex must lead the last result by this many scales instead.
const BESIDE: f32 = 0.3;
const CLEAR_LEAD: f32 = 8.0;
/// A far group's cell is scanned if the group scores within this many standard deviations of the
/// last result.
const GROUP_SIGMAS: f32 = 3.0;
/// The best vertex of a tight cell is taken to score this many deviations better than its mean.
const TIGHT_SIGMAS: f32 = 4.0;
/// A cell is tight for a search whose last result's score is this many times its squared radius.
/// Other searches are among cells like it, which the router ranks well.
const OUTSIDE: f32 = 4.0;
/// While cells are changing, so many of the results are compared. Two are of one group if their squared
/// distance is under this share of the last result's.
const COMPARED: usize = 8;
const SAME_GROUP: f32 = 0.4;
/// A query is like a far group if its squared distance from every centroid is this many times that of
/// the samples on so many of its nearest slabs.
const FAR_QUERY: f32 = 2.0;
const SLABS_MEASURED: usize = 4;
/// A centroid is inside a [`Shell`] if its squared distance from the centre is under this share of another's.
const INSIDE: f32 = 0.5;
/// The best vertex of such a cell is taken to score this many deviations better than its centroid.
const INSIDE_SIGMAS: f32 = 5.0;

/// Under the dot product, the best centroids are those of tight cells, which may lie on a sphere. A cell of
/// scattered vectors has its centroid well inside. So the router ranks it behind many tight cells, though
/// its best vectors beat theirs.
struct Shell {
    centre: Vec<f32>,
    squared_radius: f32,
    /// Whether three quarters of the best centroids are on it.
    is_even: bool,
}

impl Shell {
    /// There is none unless half of the `centroids` are about as far from `centre` as the farthest.
    fn around(centre: Vec<f32>, centroids: &[&[f32]]) -> Option<Self> {
        let mut distances =
            Vec::from_iter(centroids.iter().map(|at| squared_distance(at, &centre)));
        distances.sort_by(f32::total_cmp);
        let farthest = *distances.last()?;
        let on_shell = |at: usize| {
            Some(distances[at]).filter(|usual| usual.is_normal() && *usual >= INSIDE * farthest)
        };
        let even = on_shell(distances.len() / 4);
        let squared_radius = even.or(on_shell(distances.len() / 2))?;
        Some(Self { centre, squared_radius, is_even: even.is_some() })
    }

    /// Its point in this `direction` of this squared `length`.
    fn point_towards(&self, direction: &[f32], length: f32) -> Vec<f32> {
        let factor = (self.squared_radius / length).sqrt();
        self.centre.iter().zip(direction).map(|(at, x)| at + factor * x).collect()
    }

    /// If a cell's `centroid` is inside, about the best score of its vectors, were they scattered over the shell.
    fn best_score(&self, query: &[f32], centroid: &[f32]) -> Option<f32> {
        let offset = squared_distance(centroid, &self.centre);
        (offset < INSIDE * self.squared_radius).then(|| {
            let cosine = (INSIDE_SIGMAS / (query.len() as f32).sqrt()).min(1.0);
            let reach = dot(query, query).sqrt() * (self.squared_radius - offset).sqrt();
            Scoring::Dot.score(query, centroid) - cosine * reach
        })
    }
}

impl Walk<'_> {
    /// Marks the cell of the best far group that may be among the results as one to scan. Returns
    /// whether the walk has more to do. Groups on this server go first. Of the others only the best
    /// is marked, since its holder may find enough to rule out the rest. If it has no holder, so is
    /// the next.
    pub(super) fn scan_for_far_groups(&mut self, lists: &[Arc<LongVectors>]) -> bool {
        if lists.is_empty() || self.baton.progress.walk.effort.is_fixed {
            return false;
        }
        let kth = self.progress.beam.score_at(self.distinct_results());
        let (baton, local_graph) = (&*self.baton, &self.local_graph);
        let (scoring, point) = (local_graph.scoring(), local_graph.point());
        let groups = self.progress.far_groups.get_or_insert_with(|| {
            let lists = lists.iter().map(|list| &list.far_groups);
            // A tight cell that a holder has sampled was scanned if it looked crowded.
            let unsampled =
                baton.progress.walk.near_cells.iter().filter(|near| near.live.is_none());
            let tight = unsampled.filter(|_| scoring == Scoring::L2).filter_map(|near| {
                let radius = lists.clone().find_map(|list| list.tight_radius(near.cell))?;
                let deviation = 2.0 * (near.score * radius / point.len() as f32).sqrt();
                let best = near.score + radius - TIGHT_SIGMAS * deviation;
                (kth > OUTSIDE * radius).then_some((near.cell, best))
            });
            let far =
                lists.clone().flat_map(|at| at.better_than(scoring, point, (kth, GROUP_SIGMAS)));
            far.chain(tight).collect()
        });
        let is_marked =
            |cell| baton.progress.walk.near_cells.iter().any(|at| at.cell == cell && at.must_scan);
        let is_known = |cell| local_graph.layout().partition_of(cell).is_some();
        groups.retain(|&(cell, best)| best < kth && is_known(cell) && !is_marked(cell));
        let is_away = |cell| local_graph.partition_here(cell).is_none();
        let next = groups.iter().map(|&(cell, best)| (is_away(cell), best, cell));
        let Some((is_away, _, cell)) = next.min_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))
        else {
            return false;
        };
        let layout = local_graph.layout();
        let is_lost = layout.partition_of(cell).is_some_and(|id| layout.servers_of(id).is_empty());
        self.mark_for_scanning(cell);
        self.progress.may_stop.take_if(|_| !is_away);
        !is_away || is_lost
    }

    /// Marks the cells to scan for the groups that the lists may lack. Returns whether the walk has
    /// more to do.
    pub(super) fn scan_for_unlisted_groups(&mut self, lists: &[Arc<LongVectors>]) -> bool {
        if self.baton.progress.walk.effort.is_fixed
            || std::mem::replace(&mut self.progress.has_weighed_groups, true)
        {
            return false;
        }
        for cell in [self.homes_of_moving_groups(), self.cells_beyond(lists)].concat() {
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
        self.progress.may_stop.take_if(|_| !self.progress.to_scan.is_empty());
        !self.progress.to_scan.is_empty()
    }

    /// The former and the new homes of the groups among the results. A group that is being reassigned
    /// is partly in each, and the router ranks neither by it.
    fn homes_of_moving_groups(&self) -> Vec<CellId> {
        let layout = self.local_graph.layout();
        let is_searched = self.baton.progress.walk.generation == layout.version.generation;
        let is_l2 = self.local_graph.scoring() == Scoring::L2;
        let Some(former) = layout.former.as_ref().filter(|_| is_searched && is_l2) else {
            return Vec::new();
        };
        let (beam, judged) = (&self.progress.beam, self.baton.judged());
        let some = beam.live().iter().take(judged).step_by(judged.div_ceil(COMPARED));
        let points = Vec::from_iter(some.filter_map(|found| {
            let vertex = found.here()?;
            Some(self.local_graph.local_slab(vertex).slab.point(vertex.index()))
        }));
        let reach = SAME_GROUP * beam.score_at(judged);
        let grouped = points.iter().filter(|point| {
            points.iter().filter(|other| squared_distance(point, other) < reach).count() > 1
        });
        let homes =
            grouped.flat_map(|point| [former.router.home(point), layout.router.home(point)]);
        let is_elsewhere = |&cell: &CellId| self.local_graph.partition_here(cell).is_none();
        let is_sampled = |cell| {
            self.baton
                .progress
                .walk
                .near_cells
                .iter()
                .any(|near| near.cell == cell && near.live.is_some())
        };
        homes.filter(|cell| !(is_elsewhere(cell) && is_sampled(*cell))).collect()
    }

    /// The nearest cells of the partitions whose lists are full, and those inside a [`Shell`] that may beat
    /// the last result, as far as it is affordable to scan them. There are none if the query lies in a cell,
    /// as an ordinary one does. If it is beside its results, only those inside count. If it is not, the very
    /// nearest inside an even shell count whatever they promise.
    fn cells_beyond(&self, lists: &[Arc<LongVectors>]) -> Vec<CellId> {
        let layout = self.local_graph.layout();
        let full = lists.iter().filter_map(|list| list.far_groups.cell_if_full());
        let full = Vec::from_iter(full.filter_map(|cell| layout.partition_of(cell)));
        let is_l2 = self.local_graph.scoring() == Scoring::L2;
        let shells = self.shells();
        if full.is_empty() && shells.is_empty() || is_l2 && self.is_beside_results() {
            return Vec::new();
        }
        let (mut offsets, mut lengths, mut slots) = (Vec::new(), Vec::new(), 0);
        let slabs = self.examined_samples(SLABS_MEASURED);
        for (vertices, _) in &slabs {
            let slab = self.local_graph.local_slab(vertices[0]).slab;
            for point in vertices.map(|vertex| slab.point(vertex.index())) {
                offsets.push(squared_distance(&point, layout.router.centroid(slab.id().cell)));
                lengths.push(dot(&point, &point));
            }
            slots += slab.slots();
        }
        // The nearest slab alone gives the length that the query's own cluster has.
        lengths.truncate(SAMPLES_PER_SLAB);
        let Some((usual, length)) = median(offsets).zip(median(lengths)) else { return Vec::new() };
        let query = match is_l2 {
            true => Some((self.local_graph.point().to_vec(), self.baton.home_score(), false)),
            false => self.stretched_query(length),
        };
        let far = query.filter(|&(_, offset, _)| offset > FAR_QUERY * usual);
        let Some((point, _, is_beside)) = far else { return Vec::new() };
        let kth = self.progress.beam.score_at(self.distinct_results());
        let affordable = affordable_slots(point.len()) as usize * slabs.len() / slots;
        let mut cells = Vec::new();
        for shell in &shells {
            let sure = if shell.is_even && !is_beside { SPREAD_NEAR_CELLS } else { 0 };
            let nearest = self.cells_by_distance(&shell.point_towards(&point, length));
            for (rank, cell) in nearest.take(affordable.max(sure)).enumerate() {
                let centroid = layout.router.centroid(cell);
                let best = shell.best_score(self.local_graph.point(), centroid);
                if best.is_some_and(|best| rank < sure || best < kth) {
                    cells.push(cell);
                }
            }
        }
        if !full.is_empty() && !is_beside {
            let is_full =
                |&cell: &_| layout.partition_of(cell).is_some_and(|id| full.contains(&id));
            cells.extend(self.cells_by_distance(&point).filter(is_full).take(affordable));
        }
        cells
    }

    /// The shells of the best centroids: around the origin, and around their mean, since the vectors may
    /// have a common offset.
    fn shells(&self) -> Vec<Shell> {
        if self.local_graph.scoring() != Scoring::Dot {
            return Vec::new();
        }
        let layout = self.local_graph.layout();
        let best = self
            .baton
            .progress
            .walk
            .near_cells
            .iter()
            .take(SPREAD_NEAR_CELLS)
            .map(|near| near.cell);
        let known = best.filter(|&cell| layout.partition_of(cell).is_some());
        let centroids = Vec::from_iter(known.map(|cell| layout.router.centroid(cell)));
        let origin = vec![0.0; layout.router.dim()];
        let mut mean = origin.clone();
        for centroid in &centroids {
            mean.iter_mut().zip(*centroid).for_each(|(sum, x)| *sum += x / centroids.len() as f32);
        }
        [origin, mean].into_iter().filter_map(|centre| Shell::around(centre, &centroids)).collect()
    }

    fn cells_by_distance(&self, point: &[f32]) -> impl Iterator<Item = CellId> + use<> {
        let router = self.local_graph.layout().starting_router();
        router.nearest_widely(Scoring::L2, point, MOST_NEAR_CELLS).into_iter().map(|(cell, _)| cell)
    }

    /// Under the dot product only a query's direction counts. This gives its point this squared length, and
    /// returns it with its squared distance from the nearest centroid, and whether the best vertex
    /// scores as well as one of that length beside it would. There is none if it has no direction.
    fn stretched_query(&self, length: f32) -> Option<(Vec<f32>, f32, bool)> {
        let query = self.local_graph.point();
        let own: f64 = query.iter().map(|&x| f64::from(x).powi(2)).sum();
        let factor = Some((f64::from(length) / own).sqrt()).filter(|factor| factor.is_finite())?;
        let stretch = |x: f32| (f64::from(x) * factor) as f32;
        let point = Vec::from_iter(query.iter().copied().map(stretch));
        let router = self.local_graph.layout().starting_router();
        let nearest = router.nearest(Scoring::L2, &point, SPREAD_NEAR_CELLS);
        let to_best = 2.0 * (length + stretch(self.progress.beam.score_at(1)));
        let is_beside = to_best < BESIDE * nearest.last()?.1;
        Some((point, nearest[0].1, is_beside))
    }

    fn is_beside_results(&self) -> bool {
        self.progress.beam.score_at(1) < BESIDE * self.progress.samples.farthest
    }

    pub(super) fn mark_for_scanning(&mut self, cell: CellId) {
        let (near_cells, local_graph) =
            (&mut self.baton.progress.walk.near_cells, &self.local_graph);
        let at = near_cells.iter().position(|near| near.cell == cell).unwrap_or_else(|| {
            let centroid = local_graph.layout().router.centroid(cell);
            let score = local_graph.scoring().score(local_graph.point(), centroid);
            near_cells.push(NearCell { cell, score, live: None, must_scan: true });
            near_cells.len() - 1
        });
        near_cells[at].must_scan = true;
        let Some(partition) = local_graph.partition_here(cell) else {
            // If an earlier holder has sampled it, it needs another visit.
            near_cells[at].live = None;
            return;
        };
        let slabs = local_graph.slabs(cell);
        near_cells[at].live = Some(slabs.iter().map(|slab| slab.counts().live() as u32).sum());
        self.mark_searched(partition);
        self.list_for_scanning(cell);
    }

    /// Marks every cell to be scanned, if a few groups fill the reply and none of them stands out.
    /// Returns whether it has done so.
    pub(super) fn scan_for_groups(
        &mut self,
        evidence: &Evidence,
        replicas: &LockedReplicas,
    ) -> bool {
        let is_marked = self.baton.progress.walk.has_all_near_cells
            && self.baton.progress.walk.near_cells.iter().all(|near| near.must_scan);
        if is_marked || !self.is_among_groups(evidence) || !self.is_collection_small(replicas) {
            return false;
        }
        // Cells that an earlier holder only sampled need another visit.
        for near_cell in
            self.baton.progress.walk.near_cells.iter_mut().filter(|near| !near.must_scan)
        {
            if self.local_graph.partition_here(near_cell.cell).is_none() {
                near_cell.live = None;
            }
        }
        self.baton.scan_all_near_cells(self.local_graph.layout());
        self.scan_or_sample_near_cells();
        self.progress.scans_all = Some(replicas.partitions().collect());
        (self.progress.last_scanned_cell, self.progress.may_stop) = (None, None);
        true
    }

    fn is_among_groups(&self, evidence: &Evidence) -> bool {
        let are_copies = match self.baton.query.k {
            ..=2 => self.progress.copies.all.len() >= MANY_COPIES,
            k => 2 * self.distinct_results() <= k,
        };
        let is_beside = match self.local_graph.scoring() {
            Scoring::L2 => self.is_beside_results(),
            Scoring::Dot => evidence.shape.spread_of_results >= CLEAR_LEAD,
        };
        (are_copies || evidence.shape.outlier >= FAR_OUTSIDE)
            && !is_beside
            && self.baton.is_for_client()
            && !self.baton.progress.walk.effort.is_fixed
    }

    /// Judges by this server's share of the partitions.
    fn is_collection_small(&self, replicas: &LockedReplicas) -> bool {
        let layout = self.local_graph.layout();
        let share = replicas.partitions().count() as f32 / layout.partitions_in_use().len() as f32;
        let affordable = affordable_slots(layout.router.dim()) * share;
        let slots = |id| replicas.get(id).expect("a leased replica").graph.counts().slots();
        replicas.partitions().map(slots).try_fold(affordable as usize, usize::checked_sub).is_some()
    }
}

/// How many slots a search may scan for the sake of groups.
fn affordable_slots(dim: usize) -> f32 {
    (MOST_STEPS * slots_per_step(dim)).min(MOST_SLOTS)
}

fn median(mut values: Vec<f32>) -> Option<f32> {
    values.sort_by(f32::total_cmp);
    values.get(values.len() / 2).copied()
}
