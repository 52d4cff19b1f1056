//! Where a collection's cells are, and so where a search should begin. Clients hold this too.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
pub use trellis_graph::{NEAR_CELLS, Route};
use trellis_graph::{NearCells, Router};
use trellis_types::{CellId, Datatype, LayoutVersion, PartitionId, Phase, ServerId};
use trellis_vector::{Scoring, Space};

use crate::lineage::{Lineage, centroid_in_use};
use crate::{ServerGains, add, preference};

/// A cell must be scanned if it is one of the nearest three and its centroid scores within
/// this factor of the home's.
const MUST_SCAN_FACTOR: f32 = 1.02;
/// While cells are changing, only this many of the new router's nearest cells may have to be
/// scanned.
const MUST_SCAN_NEW_CELLS: usize = 8;

#[derive(Clone)]
pub struct RoutingLayout {
    pub space: Arc<Space>,
    pub router: Arc<Router>,
    /// For each cell, its partition's position in `partitions`.
    pub cells: Arc<[u32]>,
    /// In ascending order of id.
    pub partitions: Vec<ServingReplicas>,
    pub version: LayoutVersion,
    /// Present unless the phase is stable.
    pub former: Option<FormerLayout>,
}

/// The generation that a collection is leaving.
#[derive(Clone)]
pub struct FormerLayout {
    pub router: Arc<Router>,
    /// How many partitions that generation had. They are the first ones in the layout.
    pub partitions: usize,
    /// Only scans of a filter's matches need this, so the first of them works it out.
    lineage: Arc<OnceLock<Lineage>>,
}

impl FormerLayout {
    pub fn new(router: Arc<Router>, partitions: usize) -> Self {
        Self { router, partitions, lineage: Arc::default() }
    }
}

/// A partition, and the servers whose replicas of it are believed to hold a read lease.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServingReplicas {
    pub id: PartitionId,
    pub servers: Vec<ServerId>,
}

/// One of the cells that are nearest to a query.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NearCell {
    pub cell: CellId,
    /// The score of its centroid.
    pub score: f32,
    /// Set if the cell is the home, or so nearly as close that a little noise could have made it
    /// the home.
    pub must_scan: bool,
}

/// The router's ranking of cells for a point. The home, and its partition, come first in the lists.
pub struct CellRanking {
    pub near_cells: Vec<NearCell>,
    /// A first guess at each partition's gain. These are relative weights, which do not add up to
    /// one: the home cell adds 1 to its partition's, and farther cells exponentially less.
    pub shares: Vec<(PartitionId, f32)>,
}

impl RoutingLayout {
    /// The server that should begin a search for a checked `vector`, if any holds a nearby cell.
    ///
    /// `load_score` gives a server's [load score](crate::FailureDetector::load_score), or `None` to rule it out.
    pub fn first_server(
        &self,
        vector: &[f32],
        load_score: impl Fn(ServerId) -> Option<f32>,
    ) -> Option<ServerId> {
        Some(self.route(vector, load_score)?.0)
    }

    /// As [`Self::first_server`], and the route that spares that server its own lookup.
    pub fn route(
        &self,
        vector: &[f32],
        load_score: impl Fn(ServerId) -> Option<f32>,
    ) -> Option<(ServerId, Route)> {
        let point = self.rounded_point(vector).unwrap_or_else(|| self.space.query_point(vector));
        let (router, scoring) = (self.starting_router(), self.space.scoring());
        let near = router.near_cells(scoring, &point);
        let CellRanking { shares, .. } = self.rank_near_cells(scoring, &point, &near);
        let preference = |server| Some(preference(load_score(server)?));
        let server_gains = ServerGains::new(self, &shares);
        let best = |&(first, _): &_| server_gains.best_of(self.servers_of(first), preference);
        Some((shares.iter().find_map(best)?, router.route(scoring, &point, &near)))
    }

    /// The point that a query would have if it were saved, if saving rounds it. That decides its home.
    pub fn rounded_point(&self, vector: &[f32]) -> Option<Vec<f32>> {
        let space = &self.space;
        (space.schema().datatype == Datatype::F16 && space.scoring() == Scoring::L2)
            .then(|| space.point(vector))
    }

    #[inline]
    pub fn partition_of(&self, cell: CellId) -> Option<PartitionId> {
        let position = *self.cells.get(cell.0 as usize)?;
        Some(self.partitions.get(position as usize)?.id)
    }

    #[inline]
    pub fn servers_of(&self, partition: PartitionId) -> &[ServerId] {
        self.position_of(partition).map_or(&[], |position| &self.partitions[position].servers)
    }

    /// Where a partition is in `partitions`. Their ids are usually consecutive.
    #[inline]
    pub fn position_of(&self, partition: PartitionId) -> Option<usize> {
        let likely = partition.0.wrapping_sub(self.partitions.first()?.id.0) as usize;
        if self.partitions.get(likely).is_some_and(|placement| placement.id == partition) {
            return Some(likely);
        }
        self.partitions.binary_search_by_key(&partition, |placement| placement.id).ok()
    }

    /// The router with which searches begin. While cells are changing that is the former router,
    /// because the new router's cells are empty at first.
    pub fn starting_router(&self) -> &Arc<Router> {
        self.former.as_ref().map_or(&self.router, |former| &former.router)
    }

    /// While cells are changing, the centroids under which vectors like those of `cell` may be stored: its
    /// own and those of the cells that cover the same ground, under both routers. Otherwise there are none.
    pub fn kindred_centroids(&self, cell: CellId) -> impl Iterator<Item = &[f32]> {
        self.former.iter().flat_map(move |FormerLayout { router: former, lineage, .. }| {
            let kin = lineage.get_or_init(|| Lineage::between(former, &self.router)).kin(cell);
            let under_both = move |cell| [former, &self.router].map(|it| centroid_in_use(it, cell));
            kin.iter().copied().chain([cell]).flat_map(under_both).flatten()
        })
    }

    /// The partitions that may hold vectors.
    pub fn partitions_in_use(&self) -> &[ServingReplicas] {
        match &self.former {
            Some(former) if self.version.phase == Phase::Preparing => {
                &self.partitions[..former.partitions]
            }
            _ => &self.partitions,
        }
    }

    /// Whether writes may have gone to a partition yet.
    pub fn is_written(&self, partition: PartitionId) -> bool {
        let former = self.former.as_ref().filter(|_| self.version.phase < Phase::Switched);
        former.is_none_or(|former| partition <= self.partitions[former.partitions - 1].id)
    }

    /// The nearest cells under the router that vectors are being reassigned to, the new home first.
    /// There are none unless `generation` is the one that the collection is changing to.
    ///
    /// A vector that has just been reassigned has no edges yet, and a new cell may hold only such
    /// vectors. So a few new cells must be scanned, if they are about as near as the former home,
    /// whose score is `home`.
    pub fn next_near_cells(
        &self,
        generation: u32,
        scoring: Scoring,
        point: &[f32],
        home: f32,
    ) -> Vec<NearCell> {
        let Some(former) = self.former.as_ref().filter(|_| generation == self.version.generation)
        else {
            return Vec::new();
        };
        let near_cell = |(rank, (cell, score)): (usize, (CellId, f32))| {
            let is_new = cell.0 as usize >= former.router.cell_count();
            NearCell {
                cell,
                score,
                must_scan: is_new
                    && rank < MUST_SCAN_NEW_CELLS
                    && score <= home + (MUST_SCAN_FACTOR - 1.0) * home.abs(),
            }
        };
        self.router
            .nearest(scoring, point, NEAR_CELLS)
            .into_iter()
            .enumerate()
            .map(near_cell)
            .collect()
    }

    /// The dot product favours tight cells, whose centroids are long. But vectors are stored by
    /// Euclidean distance, and the best may be in a diffuse cell with a short centroid. So under
    /// the dot product the nearest cells by Euclidean distance are added. The n-th of those is
    /// given the score of the n-th cell by dot product.
    fn add_nearest_by_distance(
        &self,
        scoring: Scoring,
        point: &[f32],
        count: usize,
        mut cells: Vec<(CellId, f32)>,
    ) -> Vec<(CellId, f32)> {
        let router = self.starting_router();
        if scoring == Scoring::Dot {
            // A query's length does not affect its results, which are at least as long as the best
            // centroids. So a short query is stretched to that length before distances are
            // measured.
            let length = |point: &[f32]| (-scoring.score(point, point)).sqrt();
            let lengths = cells.iter().take(NEAR_CELLS).map(|cell| length(router.centroid(cell.0)));
            let stretch = lengths.fold(0.0, f32::max) / length(point).max(f32::MIN_POSITIVE);
            let stretched = Vec::from_iter(point.iter().map(|x| x * stretch.max(1.0)));
            let by_distance = router.nearest(Scoring::L2, &stretched, count / 2);
            let scores = Vec::from_iter(cells.iter().map(|&(_, score)| score));
            for ((cell, _), score) in by_distance.into_iter().zip(scores) {
                match cells.iter_mut().find(|known| known.0 == cell) {
                    Some(known) => known.1 = known.1.min(score),
                    None => cells.push((cell, score)),
                }
            }
            cells[1..].sort_by(|a, b| a.1.total_cmp(&b.1));
        }
        cells
    }

    pub fn rank_cells(&self, scoring: Scoring, point: &[f32]) -> CellRanking {
        self.rank_near_cells(scoring, point, &self.starting_router().near_cells(scoring, point))
    }

    /// As [`Self::rank_cells`], given the point's near cells under the starting router.
    pub fn rank_near_cells(
        &self,
        scoring: Scoring,
        point: &[f32],
        near: &NearCells,
    ) -> CellRanking {
        let nearest = self.add_nearest_by_distance(scoring, point, NEAR_CELLS, near.to_vec());
        let (home, farthest) = (nearest[0].1, nearest[nearest.len().min(NEAR_CELLS) - 1].1);
        let spread = (farthest - home).max(f32::MIN_POSITIVE);
        let mut near_cells = Vec::with_capacity(nearest.len());
        let mut shares: Vec<(PartitionId, f32)> = Vec::new();
        for (rank, &(cell, score)) in nearest.iter().enumerate() {
            let must_scan = rank == 0 || rank < 3 && score <= home.max(MUST_SCAN_FACTOR * home);
            near_cells.push(NearCell { cell, score, must_scan });
            let share = (-3.0 * ((score - home) / spread).max(0.0)).exp();
            if let Some(partition) = self.partition_of(cell).filter(|_| rank < NEAR_CELLS) {
                add(&mut shares, partition, share);
            }
        }
        CellRanking { near_cells, shares }
    }
}
