//! Decides, from a sample, where everything will go: the cells, the partitions and their replicas.

mod advance;
mod coverage;
mod cut;
mod neighbourhood;
mod pairs;
mod peers;
mod place;
mod readers;
mod regroup;
mod relocate;
mod revise;

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use trellis_graph::{DEFAULT_MAX_DEGREE, Router, Slab};
use trellis_types::{CellId, Schema, ServerId};
use trellis_vector::{Frame, Space};

pub use self::advance::AdvancePlan;
use self::neighbourhood::Neighbourhoods;
pub use self::readers::Reader;
use self::regroup::Regrouping;
pub use self::revise::Tolerance;
use crate::error::{Error, Result, expect};

pub(crate) const ROWS_PER_CELL: u64 = 1750;
/// A small collection gets smaller cells, down to this many rows, so that it still has several
/// partitions.
const MIN_ROWS_PER_CELL: u64 = 64;
const MIN_CELLS_PER_PARTITION: u64 = 4;
pub(crate) const PARTITIONS_PER_SERVER: u64 = 4;
/// Even one server gets this many partitions, so that some can move to servers that join later.
const MIN_PARTITIONS: u64 = 8;
/// Beyond so many partitions, each server gets half as many, and beyond the second number fewer still, unless each would have
/// so many rows. Every replica brings its server two more peers, for heartbeats, log entries and probes.
const ENOUGH_PARTITIONS: u64 = 40;
const MANY_PARTITIONS: u64 = 160;
const ROWS_WORTH_A_PARTITION: u64 = 100_000;
/// However few its rows, a partition is worth having if it takes a server's room divided by this.
const SERVER_OVER_PARTITION: f64 = 32.0;
/// A cluster has plenty of partitions once it has this many times the usual number of one collection.
const PLENTY: u64 = 3;
const MAX_ROWS_PER_PARTITION: u64 = 4_000_000;
const SAMPLE_ROWS_PER_CELL: u64 = 64;
const MIN_SAMPLE_ROWS: u64 = 32_768;
const SHARE_SAMPLE_ROWS: usize = 8192;
/// The fewest points of which a centroid is the mean.
const FEWEST_IN_CENTROID: usize = 2;

/// About how much memory a graph of this many rows takes. Clumps' anchors may add to it.
pub fn graph_bytes(dim: usize, rows: u64) -> u64 {
    let cell_bytes = 4 * dim as u64 + 1024;
    rows * Slab::slot_bytes(dim, DEFAULT_MAX_DEGREE) as u64 + rows * cell_bytes / ROWS_PER_CELL
}

/// How finely a collection is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub cells: usize,
    pub partitions: usize,
}

impl Shape {
    pub fn new(rows: u64, servers: usize) -> Self {
        let partitions = Self::usual_partitions(rows, servers as u64);
        let small_cells = (rows / MIN_ROWS_PER_CELL).min(partitions * MIN_CELLS_PER_PARTITION);
        let cells = (rows / ROWS_PER_CELL).max(small_cells).max(1);
        let partitions = partitions.min(cells.div_ceil(MIN_CELLS_PER_PARTITION));
        Self { cells: cells as usize, partitions: partitions as usize }
    }

    /// The shape in a cluster whose other collections have so many partitions. Each costs its servers a Raft
    /// group, so once they have plenty, a collection gets only as many as its rows or its bytes are worth. One copy of
    /// it takes this `share` of a server.
    pub fn beside(others: usize, rows: u64, share: f64, servers: usize) -> Self {
        let alone = Self::new(rows, servers);
        let is_crowded = others as u64 >= PLENTY * Self::usual_partitions(rows, servers as u64);
        let by_bytes = (share * SERVER_OVER_PARTITION).ceil() as u64;
        let worth = rows.div_ceil(ROWS_WORTH_A_PARTITION).max(by_bytes);
        let most = if is_crowded { worth } else { u64::MAX };
        Self { partitions: (alone.partitions as u64).min(most.max(1)) as usize, ..alone }
    }

    fn usual_partitions(rows: u64, servers: u64) -> u64 {
        let worthwhile = MANY_PARTITIONS.max(rows / ROWS_WORTH_A_PARTITION) / servers;
        let enough = ENOUGH_PARTITIONS.div_ceil(servers);
        let most = enough.clamp(PARTITIONS_PER_SERVER / 2, PARTITIONS_PER_SERVER);
        let usual = worthwhile.clamp(1, most);
        let per_server = rows.div_ceil(MAX_ROWS_PER_PARTITION * servers).max(usual);
        (per_server * servers).max(MIN_PARTITIONS)
    }

    /// Whether a collection with only so many `partitions` should be given more, even if nothing is being written to it.
    ///
    /// That reassigns a fifth of its vectors. So once there are enough, more servers only get copies of them, until those are
    /// too few to share out evenly, or are half as large again as they should be.
    pub fn outgrows(&self, partitions: usize) -> bool {
        let rows = self.cells as u64 * ROWS_PER_CELL;
        let may_stay = partitions as u64 >= ENOUGH_PARTITIONS
            && self.partitions <= 2 * partitions
            && 2 * rows < 3 * MAX_ROWS_PER_PARTITION * partitions as u64;
        2 * self.partitions >= 3 * partitions && !may_stay
    }

    /// How many rows to sample for [`Plan::new`], if it may use `memory_bytes`.
    pub fn sample_rows(&self, dim: usize, memory_bytes: usize) -> u64 {
        let affordable = (memory_bytes / sampled_row_bytes(dim)) as u64;
        let cells = self.cells as u64;
        (cells * SAMPLE_ROWS_PER_CELL).max(MIN_SAMPLE_ROWS).min(affordable).max(4 * cells)
    }

    /// The most memory that planning has a use for.
    pub fn planning_bytes(&self, dim: usize) -> usize {
        self.sample_rows(dim, usize::MAX) as usize * sampled_row_bytes(dim)
    }
}

/// A sampled row is held both as a vector and as a point, and its neighbourhood is held in two forms.
fn sampled_row_bytes(dim: usize) -> usize {
    8 * dim + 300
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    pub router: Arc<Router>,
    /// The partition of each cell, as a position in `placement`.
    pub owners: Vec<u32>,
    /// The servers of each partition. The first builds it.
    pub placement: Vec<Vec<ServerId>>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct PlanOptions {
    /// Whether even unusual data goes without a [`Frame`].
    pub is_frameless: bool,
    /// How many standing read replicas each server will have.
    pub standing: usize,
}

/// A router outlives its points, so no centroid may be one of them. A cell with under two points of the
/// sample gets the fullest cell's centroid, or the origin. An outlier is then stored like one that was
/// not sampled.
fn without_lone_points(router: Router, points: &[f32]) -> Router {
    let mut sizes = vec![0; router.cell_count()];
    router.homes(points).into_iter().for_each(|home| sizes[home.0 as usize] += 1);
    if sizes.iter().all(|&size| size >= FEWEST_IN_CENTROID) {
        return router;
    }
    let cells = || (0..).map(|cell| router.centroid(CellId(cell))).take(sizes.len()).zip(&sizes);
    let is_shared = |&(_, &size): &(&[f32], &usize)| size >= FEWEST_IN_CENTROID;
    let origin = vec![0.0; router.dim()];
    let fullest =
        cells().filter(is_shared).max_by_key(|cell| cell.1).map_or(&origin[..], |it| it.0);
    let centroids = cells().flat_map(|cell| if is_shared(&cell) { cell.0 } else { fullest });
    Router::of_cells(router.dim(), centroids.copied().collect(), |_| false)
}

impl Plan {
    /// Plans from the rows of a sample, for servers with their zones. The same input gives the same plan.
    pub fn new(
        schema: Schema,
        shape: Shape,
        ids: &[u64],
        vectors: &[f32],
        servers: &[(ServerId, Option<&str>)],
    ) -> Result<Self> {
        Ok(Self::with_options(PlanOptions::default(), schema, shape, ids, vectors, servers)?.0)
    }

    /// As [`Self::new`], and also returns the servers' standing read replicas.
    pub fn with_options(
        PlanOptions { is_frameless, standing }: PlanOptions,
        schema: Schema,
        shape: Shape,
        ids: &[u64],
        vectors: &[f32],
        servers: &[(ServerId, Option<&str>)],
    ) -> Result<(Self, Vec<Reader>)> {
        assert!(!servers.is_empty());
        expect(vectors.len() == ids.len() * schema.dim, "the sample's length")?;
        if ids.is_empty() {
            return Err(Error::NoRows);
        }
        let frame = match is_frameless {
            true => Frame::default(),
            false => Space::new(schema).choose_frame(vectors),
        };
        let space = Space::in_frame(schema, &frame);
        let mut points = vec![0.0; vectors.len()];
        let rows = ids.par_iter().zip(vectors.par_chunks_exact(schema.dim));
        let to_point = |((&id, vector), point): ((&u64, &[f32]), &mut [f32])| {
            let stored = space.restore(vector).map_err(|reason| Error::BadRow { id, reason })?;
            point.copy_from_slice(&space.point_of_stored(&stored));
            Ok::<_, Error>(())
        };
        rows.zip(points.par_chunks_exact_mut(schema.dim)).try_for_each(to_point)?;
        let router = Router::train(schema.dim, &points, shape.cells.min(ids.len()));
        let router = without_lone_points(router, &points).in_frame(frame);
        let neighbourhoods = Neighbourhoods::of_points(&router, &points);
        drop(points);

        let zones = zones(servers);
        let mut rng = SmallRng::seed_from_u64(0);
        let mut owners = cut::cut(&neighbourhoods, shape.partitions, &mut rng);
        let mut placement = place::deal(shape.partitions, &zones);
        place::anneal(&mut placement, &neighbourhoods, &owners, &zones, |_, _| 0.0, &mut rng);
        let mut coverage =
            Regrouping::OF_IMPORT.run(&mut owners, &neighbourhoods, &placement, &mut rng);
        let reader = |&(server, _): &_| Reader { server, quota: standing, partitions: Vec::new() };
        let mut readers = Vec::from_iter(servers.iter().map(reader));
        if standing > 0 {
            // Regrouping the cells for these copies spares another third of the hand-offs.
            let all = readers::anneal(&mut readers, &placement, &neighbourhoods, &owners, &mut rng);
            coverage = Regrouping::OF_IMPORT.run(&mut owners, &neighbourhoods, &all, &mut rng);
        }
        place::choose_builders(&mut placement, servers.len());
        tracing::info!(shape.cells, shape.partitions, coverage, "planned an import");

        let placement = place::named(placement, |at| servers[at as usize].0);
        let router = Arc::new(router.with_owners(owners.clone()));
        Ok((Self { router, owners, placement }, readers))
    }

    /// About what share of the rows each partition will have, going by the sample's `vectors`.
    pub fn shares(&self, schema: Schema, vectors: &[f32]) -> Vec<f64> {
        let (space, rows) = (self.router.space(schema), vectors.par_chunks_exact(schema.dim));
        let step = rows.len().div_ceil(SHARE_SAMPLE_ROWS).max(1);
        let owner = |vector| {
            let home = self.router.home(&space.point_of_stored(&space.restore(vector).ok()?));
            Some(self.owners[home.0 as usize])
        };
        let owners: Vec<u32> = rows.step_by(step).filter_map(owner).collect();
        let mut shares = vec![0.0; self.placement.len()];
        owners.iter().for_each(|&owner| shares[owner as usize] += 1.0 / owners.len() as f64);
        shares
    }

    pub fn builder(&self, partition: u32) -> ServerId {
        self.placement[partition as usize][0]
    }

    pub(crate) fn builder_of_cell(&self, cell: CellId) -> ServerId {
        self.builder(self.owners[cell.0 as usize])
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        self.owners.len() == self.router.cell_count()
            && self.owners.iter().all(|&owner| (owner as usize) < self.placement.len())
            && self.placement.iter().all(|servers| !servers.is_empty())
    }
}

/// Numbers each server's zone. A server with no zone counts as a zone of its own.
fn zones(servers: &[(ServerId, Option<&str>)]) -> Vec<u32> {
    let zone = |(own, &(_, name)): (usize, &(ServerId, Option<&str>))| {
        servers.iter().position(|&(_, other)| name.is_some() && other == name).unwrap_or(own) as u32
    };
    servers.iter().enumerate().map(zone).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn among_many_partitions_a_collection_gets_only_as_many_as_its_rows_are_worth() {
        let partitions = |others| {
            [2000, 250_000, 10_000_000].map(|rows| Shape::beside(others, rows, 0.0, 10).partitions)
        };
        assert_eq!([0, 119, 120].map(partitions), [[8, 40, 40], [8, 40, 40], [1, 3, 40]]);
    }

    #[test]
    fn among_many_partitions_a_collection_of_few_large_rows_spreads_by_its_bytes() {
        let partitions = |share| Shape::beside(1000, 20_000, share, 10).partitions;
        assert_eq!([0.01, 0.25, 5.0].map(partitions), [1, 8, 40]);
    }

    #[test]
    fn in_a_large_cluster_a_small_collection_gets_fewer_partitions_for_each_server() {
        let each = |rows, servers| Shape::new(rows, servers).partitions / servers;
        assert_eq!([10, 40, 60, 200].map(|servers| each(2_000_000, servers)), [4, 2, 2, 1]);
        assert_eq!([100_000_000, 10_000_000_000].map(|rows| each(rows, 200)), [2, 13]);
    }

    #[test]
    fn doubling_ten_servers_or_more_outgrows_no_plan() {
        let outgrows = |(from, to)| {
            Shape::new(10_000_000, to).outgrows(Shape::new(10_000_000, from).partitions)
        };
        assert_eq!([(10, 15), (10, 20), (20, 40), (40, 80)].map(outgrows), [false; 4]);
        assert_eq!([(3, 6), (10, 41)].map(outgrows), [true; 2]);
        assert!(Shape::new(250_000_000, 10).outgrows(40));
    }
}
