//! Revises a plan for a collection that has grown or drifted, moving as few vectors as possible.
//!
//! Large cells are split and small ones retired. Cells are then reassigned among the partitions. A
//! cell can never change its partition, because addresses name only the cell. So a cell that is to
//! move is retired, and a new cell takes its centroid.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use trellis_graph::Router;
use trellis_types::{CellId, ServerId};
use trellis_vector::{Clustering, Scoring, kmeans, squared_distance};

use super::neighbourhood::Neighbourhoods;
use super::regroup::{Due, Regrouping};
use super::{FEWEST_IN_CENTROID, Plan, Shape, place, zones};

/// Cell sizes are in units of the shape's mean cell. The sizes that trigger a revision, those
/// outside `FITTING`, are well beyond the sizes that a revision leaves alone, so that one revision
/// does not trigger the next.
const SPLIT_ABOVE: f64 = 1.6;
const RESPLIT_ABOVE: f64 = 2.0;
const RETIRE_BELOW: f64 = 0.3;
const FITTING: std::ops::RangeInclusive<f64> = 0.2..=2.5;
/// Cells whose size is still within `FITTING` are split, largest first, only until they make up
/// this share of the rows. Under even growth all cells grow together, and splitting them all would
/// move most of the collection at once.
const SPLIT_SHARE: f64 = 0.25;
const KMEANS_ROUNDS: usize = 6;
const REFINING_ROUNDS: usize = 3;

/// How far a collection may be from its shape before it is revised.
#[derive(Clone, Copy)]
pub struct Tolerance {
    /// The share of the rows that may be in cells whose size is outside `FITTING`.
    misfits: f64,
    /// The greatest allowed ratio of the fullest server's rows to the mean.
    fullest: f64,
    /// What a cell must gain to be worth moving, as a part of its share of all neighbourhoods.
    moving_cost: f32,
    due: Due,
}

impl Tolerance {
    /// The tolerance while rows are arriving. It is loose, because a later revision has more data
    /// to plan from, and rows are then moved less often.
    pub const BUSY: Self = Self { misfits: 0.1, fullest: 1.2, moving_cost: 0.2, due: Due::Equal };
    /// The tolerance once writes have paused. It is tight, because no later revision may come to
    /// correct what this one leaves.
    pub const IDLE: Self = Self { misfits: 0.02, fullest: 1.15, moving_cost: 0.1, due: Due::Equal };

    /// The same, for a collection with replicas on a server that may be given no more. That one may have
    /// few of them, and must not be sent vectors to make up for it.
    pub fn by_replicas(self) -> Self {
        Self { due: Due::ByReplicas, ..self }
    }
}

/// A cell of the revised plan.
#[derive(Clone)]
struct Cell {
    centroid: Vec<f32>,
    owner: u32,
    is_retired: bool,
    /// Whether the cell came from a split in this revision. Its rows are moving anyway, so refining
    /// its centroid costs little.
    is_recut: bool,
}

impl Plan {
    /// Whether cells with these numbers of rows are far enough from `shape` to be worth revising.
    pub fn has_drifted(&self, shape: Shape, sizes: &[u64], tolerance: Tolerance) -> bool {
        let rows = sizes.iter().sum::<u64>() as f64;
        let is_misfit =
            |&&size: &&u64| !FITTING.contains(&(size as f64 * shape.cells as f64 / rows));
        let mut held = std::collections::BTreeMap::<ServerId, f64>::new();
        for (&size, &owner) in sizes.iter().zip(&self.owners) {
            for &server in &self.placement[owner as usize] {
                *held.entry(server).or_default() += size as f64;
            }
        }
        if tolerance.due == Due::ByReplicas {
            for (server, held) in &mut held {
                *held /= self.placement.iter().filter(|it| it.contains(server)).count() as f64;
            }
        }
        let mean = held.values().sum::<f64>() / held.len() as f64;
        sizes.iter().filter(is_misfit).sum::<u64>() as f64 > tolerance.misfits * rows
            || held.values().any(|&held| held > tolerance.fullest * mean)
    }

    /// The revised plan. It keeps this plan's cells and partitions, with the same numbers and
    /// locations, and appends new ones.
    ///
    /// `points` is an even sample of the rows, and is not empty. `servers` are those that may be
    /// given new partitions, with their zones. The same input gives the same plan.
    pub fn revise(
        &self,
        shape: Shape,
        sizes: &[u64],
        points: &[f32],
        servers: &[(ServerId, Option<&str>)],
        Tolerance { moving_cost, due, .. }: Tolerance,
    ) -> Self {
        let dim = self.router.dim();
        let mut cells = self.recut(shape, sizes, &points.chunks_exact(dim).collect::<Vec<_>>());
        let neighbourhoods = Neighbourhoods::of_points(&router_of(&self.router, &cells), points);

        let mut names: Vec<ServerId> = servers.iter().map(|&(server, _)| server).collect();
        let mut number = |&server: &ServerId| {
            names.extend((!names.contains(&server)).then_some(server));
            names.iter().take_while(|&&other| other != server).count() as u32
        };
        let mut placement: place::Placement =
            self.placement.iter().map(|held| held.iter().map(&mut number).collect()).collect();
        let mut rng = SmallRng::seed_from_u64(cells.len() as u64);
        place::add_partitions(&mut placement, shape.partitions, &zones(servers), &mut rng);
        let mut owners: Vec<u32> = cells.iter().map(|cell| cell.owner).collect();
        let existing = self.owners.len();
        let coverage = Regrouping::of_revision(existing, moving_cost, due).run(
            &mut owners,
            &neighbourhoods,
            &placement,
            &mut rng,
        );

        for (at, owner) in owners.into_iter().enumerate() {
            if at >= existing {
                cells[at].owner = owner;
            } else if owner != cells[at].owner {
                cells.push(Cell { owner, ..cells[at].clone() });
                cells[at].is_retired = true;
            }
        }
        tracing::info!(shape.cells, opened = cells.len() - existing, coverage, "revised a plan");
        let owners = Vec::from_iter(cells.iter().map(|cell| cell.owner));
        Self {
            router: Arc::new(router_of(&self.router, &cells).with_owners(owners.clone())),
            owners,
            placement: place::named(placement, |at| names[at as usize]),
        }
    }

    fn recut(&self, shape: Shape, sizes: &[u64], points: &[&[f32]]) -> Vec<Cell> {
        let unit = sizes.iter().sum::<u64>() as f64 / shape.cells as f64;
        let cell = |(id, &owner): (CellId, &u32)| Cell {
            centroid: self.router.centroid(id).to_vec(),
            owner,
            is_retired: self.router.is_retired(id),
            is_recut: false,
        };
        let mut cells: Vec<Cell> = (0..).map(CellId).zip(&self.owners).map(cell).collect();
        self.retire_small(&mut cells, sizes, RETIRE_BELOW * unit);

        let sampled =
            |members: &[u32]| members.len() as f64 * shape.cells as f64 / points.len() as f64;
        let members = cluster(&self.router, &cells, points).members;
        // `sizes` does not count the rows that a cell inherits from retired neighbours. The sample
        // does, but only roughly, so its estimate is discounted.
        let size = |at: usize| (sizes[at] as f64 / unit).max(sampled(&members[at]) / SPLIT_ABOVE);
        let mut large = Vec::from_iter((0..cells.len()).filter(|&at| size(at) > SPLIT_ABOVE));
        large.sort_by(|&a, &b| size(b).total_cmp(&size(a)));
        let mut allowance = SPLIT_SHARE * shape.cells as f64;
        for at in large {
            if FITTING.contains(&size(at)) {
                allowance -= size(at);
            }
            if allowance >= 0.0 {
                split(&mut cells, at, size(at), &members[at], points);
            }
        }
        // The pieces of a split cell also attract rows from the cells around them, so some need to
        // be split again.
        for round in 0..REFINING_ROUNDS {
            let Clustering { centroids, members } = cluster(&self.router, &cells, points);
            let centroids = centroids.chunks_exact(self.router.dim());
            for (at, (centroid, members)) in centroids.zip(&members).enumerate() {
                if cells[at].is_recut && members.len() >= FEWEST_IN_CENTROID {
                    cells[at].centroid.copy_from_slice(centroid);
                    if round + 1 < REFINING_ROUNDS && sampled(members) > RESPLIT_ABOVE {
                        split(&mut cells, at, sampled(members), members, points);
                    }
                }
            }
        }
        cells
    }

    /// Retires the cells that have fewer than `least` rows. Each leaves a nearby *heir* that is not
    /// retired, so that a region of small cells thins out and does not vanish.
    fn retire_small(&self, cells: &mut [Cell], sizes: &[u64], least: f64) {
        let mut is_heir = vec![false; cells.len()];
        let mut small = Vec::from_iter((0..cells.len()).filter(|&at| (sizes[at] as f64) < least));
        small.sort_by_key(|&at| sizes[at]);
        for at in small {
            if cells[at].is_retired || is_heir[at] {
                continue;
            }
            let near = self.router.nearest(Scoring::L2, &cells[at].centroid, 8);
            let mut near = near.into_iter().map(|(cell, _)| cell.0 as usize);
            let heir = near.find(|&other| other != at && !cells[other].is_retired);
            heir.filter(|_| sizes[at] > 0).into_iter().for_each(|heir| is_heir[heir] = true);
            cells[at].is_retired = sizes[at] == 0 || heir.is_some();
        }
    }
}

/// Splits a cell into about `size` pieces. If there are two, the half nearer to the old centroid
/// keeps the cell's number. If there are more, the cell is retired, because its slabs would be
/// mostly free slots, with anchors that fit the remaining codes badly.
fn split(cells: &mut Vec<Cell>, at: usize, size: f64, members: &[u32], points: &[&[f32]]) {
    let count = (size.round() as usize).min(members.len() / 2);
    if count < 2 {
        return;
    }
    let members: Vec<_> = members.iter().map(|&at| points[at as usize]).collect();
    let pieces = kmeans(&members, count, KMEANS_ROUNDS);
    let parent = cells[at].clone();
    let centroids = pieces.centroids.chunks_exact(parent.centroid.len()).zip(&pieces.members);
    let occupied = centroids.filter(|(_, members)| members.len() >= FEWEST_IN_CENTROID);
    let mut centroids: Vec<&[f32]> = occupied.map(|(centroid, _)| centroid).collect();
    let distance = |centroid| squared_distance(centroid, &parent.centroid);
    centroids.sort_by(|a, b| distance(b).total_cmp(&distance(a)));
    let piece = |centroid: &[f32]| Cell { centroid: centroid.to_vec(), is_recut: true, ..parent };
    let is_halved = centroids.len() <= 2;
    match centroids.pop_if(|_| is_halved) {
        Some(nearest) => cells[at] = piece(nearest),
        None => cells[at].is_retired = true,
    }
    cells.extend(centroids.into_iter().map(piece));
}

fn centroids_of(cells: &[Cell]) -> Vec<f32> {
    cells.iter().flat_map(|cell| &cell.centroid).copied().collect()
}

fn router_of(former: &Router, cells: &[Cell]) -> Router {
    former.with_cells(centroids_of(cells), |cell| cells[cell.0 as usize].is_retired)
}

/// Assigns the points to their home cells, and computes each cell's mean.
fn cluster(former: &Router, cells: &[Cell], points: &[&[f32]]) -> Clustering {
    let router = router_of(former, cells);
    let homes: Vec<u32> = points.par_iter().map(|point| router.home(point).0).collect();
    Clustering::new(points, centroids_of(cells), &homes)
}
