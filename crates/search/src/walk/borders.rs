//! Decides whether a search needs the partitions that it wants and cannot reach.
//!
//! A high rung visits servers that seldom have a result. If their loss made replies partial, nearly all would be.
//! So a lost partition is judged by the votes of the lowest rung. And where a cell holds several separate
//! clusters, the next nearest centroids are of unrelated ones. So its cells count only if the cluster around
//! the query may reach across their borders.

use rustc_hash::FxHashMap;
use trellis_types::{CellId, PartitionId, ServerId};
use trellis_vector::squared_distance;

use super::Walk;
use crate::ladder::effort::FEWEST_JUDGED;
use crate::view::View;

/// A cluster ends within so many standard deviations of its leaders' mean, in any direction.
const CLUSTER_SIGMAS: f32 = 5.0;

impl Walk<'_, '_> {
    /// Works the gains out again if any is that of a partition which no server can search.
    pub(super) fn judge_lost_partitions(&mut self, me: ServerId, view: &View) {
        let (progress, layout) = (&self.baton.progress, self.graph.layout);
        let may_search = |server, partition| {
            view.loads.contains_key(&server)
                && progress.detours.allows(server, partition)
                && (server != me || self.graph.replicas.partitions().any(|id| id == partition))
        };
        let wanted = progress.walk.gains.iter().map(|&(partition, _)| partition);
        let is_lost = |&id: &_| !layout.servers_of(id).iter().any(|&server| may_search(server, id));
        let lost = Vec::from_iter(wanted.filter(is_lost));
        if lost.is_empty() {
            return;
        }
        if self.baton.is_within_cluster(layout) && !self.is_off_the_data() {
            self.rule_out_unreached_cells(&lost);
        }
        self.pack(&lost);
    }

    fn rule_out_unreached_cells(&mut self, lost: &[PartitionId]) {
        let (layout, router) = (self.graph.layout, &self.graph.layout.router);
        let distance = |point: &[f32], cell: CellId| {
            ((cell.0 as usize) < router.cell_count())
                .then(|| squared_distance(point, router.centroid(cell)))
        };
        let leaders = self.notes.beam.best[..self.leaders()].iter().filter_map(|found| {
            let point = self.graph.point_of(found.address)?;
            Some((distance(&point, found.address.cell)?, point))
        });
        let leaders = Vec::from_iter(leaders);
        let mut known = FxHashMap::default();
        let mut may_reach = |cell| {
            let margins =
                leaders.iter().filter_map(|(own, point)| Some(distance(point, cell)? - own));
            layout.partition_of(cell).is_none_or(|partition| !lost.contains(&partition))
                || *known.entry(cell).or_insert_with(|| may_reach_zero(&Vec::from_iter(margins)))
        };
        let walk = &mut self.baton.progress.walk;
        for near in walk.cells.near.iter_mut().filter(|near| near.is_entry && !near.is_held) {
            near.is_entry = may_reach(near.cell);
        }
        walk.candidates.retain(|candidate| may_reach(candidate.address.cell));
    }
}

/// `margins` say how much farther each leader is from a cell's centroid than from its own.
fn may_reach_zero(margins: &[f32]) -> bool {
    let count = margins.len() as f32;
    let mean = margins.iter().sum::<f32>() / count;
    let variance = margins.iter().map(|margin| (margin - mean).powi(2)).sum::<f32>() / count;
    margins.len() < FEWEST_JUDGED || mean <= CLUSTER_SIGMAS * variance.sqrt()
}
