//! Searches among tight groups of near duplicates.
//!
//! Such a group is an island: its members' edges lead mostly to each other, and few lead into it.
//! If it came after the cells were made, its cell's centroid says nothing of it either. So nothing
//! that a walk sees in one group can tell that a better one exists, and missing that spoils the
//! whole reply. If it is affordable, such a search scans every cell.

use trellis_vector::Scoring;

use super::Walk;
use crate::budget::slots_per_step;
use crate::local_graph::LockedReplicas;
use crate::stopping::Evidence;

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

impl Walk<'_> {
    /// Marks every cell to be scanned, if a few groups fill the reply and none of them stands out.
    /// Returns whether it has done so.
    pub(super) fn scan_for_groups(
        &mut self,
        evidence: &Evidence,
        replicas: &LockedReplicas,
    ) -> bool {
        let is_marked = self.baton.has_all_near_cells
            && self.baton.near_cells.iter().all(|near| near.must_scan);
        if is_marked || !self.is_among_groups(evidence) || !self.is_collection_small(replicas) {
            return false;
        }
        // Cells that an earlier holder only sampled need another visit.
        for near_cell in self.baton.near_cells.iter_mut().filter(|near| !near.must_scan) {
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
        let are_copies = match self.baton.k {
            ..=2 => self.progress.copies.all.len() >= MANY_COPIES,
            k => 2 * self.distinct_results() <= k,
        };
        let is_beside = match self.local_graph.scoring() {
            Scoring::L2 => self.progress.beam.score_at(1) < BESIDE * self.progress.samples.farthest,
            Scoring::Dot => evidence.shape.spread_of_results >= CLEAR_LEAD,
        };
        (are_copies || evidence.shape.outlier >= FAR_OUTSIDE)
            && !is_beside
            && self.baton.is_for_client()
            && !self.baton.effort.is_fixed
    }

    /// Judges by this server's share of the partitions.
    fn is_collection_small(&self, replicas: &LockedReplicas) -> bool {
        let layout = self.local_graph.layout();
        let share = replicas.partitions().count() as f32 / layout.partitions_in_use().len() as f32;
        let affordable = (MOST_STEPS * slots_per_step(layout.router.dim())).min(MOST_SLOTS) * share;
        let slots = |id| replicas.get(id).expect("a leased replica").graph.counts().slots();
        replicas.partitions().map(slots).try_fold(affordable as usize, usize::checked_sub).is_some()
    }
}
