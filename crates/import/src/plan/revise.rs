//! Revises a plan for a collection that has grown or drifted, moving as few vectors as will do.
//!
//! Large cells are split and small ones retired. Cells are then dealt among the partitions again,
//! but a cell's partition is part of every address in it: so one that is to move is retired, and a
//! new cell takes its centroid.

use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use trellis_graph::Router;
use trellis_types::{CellId, ServerId};
use trellis_vector::{Clustering, Scoring, kmeans, squared_distance};

use super::neighbourhood::Neighbourhoods;
use super::{Plan, Shape, place, rebalance, zones};

/// Sizes are in units of the shape's mean cell. Those that call for a revision are well beyond
/// those that it leaves alone, so that one revision does not call for the next.
const SPLIT_ABOVE: f64 = 1.6;
const RESPLIT_ABOVE: f64 = 2.0;
const RETIRE_BELOW: f64 = 0.3;
const FITTING: std::ops::RangeInclusive<f64> = 0.2..=2.5;
/// Cells that still fit are split only until they make up this share of the rows, the largest
/// first. Under even growth all swell together, and most of the collection would move at once.
const SPLIT_SHARE: f64 = 0.25;
const KMEANS_ROUNDS: usize = 6;
const REFINING_ROUNDS: usize = 3;

/// How far a collection may be from its shape before it is revised.
#[derive(Clone, Copy)]
pub struct Tolerance {
    /// The share of the rows in cells that do not fit.
    misfits: f64,
    /// The fullest server over the mean.
    fullest: f64,
    /// What a cell must gain to be worth moving, as a part of its share of all neighbourhoods.
    moving_cost: f32,
}

impl Tolerance {
    /// While rows keep coming, a revision that waits has more to go by, and moves them less often.
    pub const BUSY: Self = Self { misfits: 0.1, fullest: 1.2, moving_cost: 0.2 };
    /// Once they stop, whatever is left untidy stays so.
    pub const IDLE: Self = Self { misfits: 0.02, fullest: 1.15, moving_cost: 0.1 };
}

/// A cell of the revised plan.
#[derive(Clone)]
struct Cell {
    centroid: Vec<f32>,
    owner: u32,
    is_retired: bool,
    /// It has come from a split, so moving its centroid further costs little.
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
        let mean = held.values().sum::<f64>() / held.len() as f64;
        sizes.iter().filter(is_misfit).sum::<u64>() as f64 > tolerance.misfits * rows
            || held.values().any(|&held| held > tolerance.fullest * mean)
    }

    /// A plan that has this one's cells and partitions, each where it is, and then new ones.
    ///
    /// `points` is an even sample of the rows, and is not empty. `servers` are those that may be
    /// given new partitions, with their zones. The same input gives the same plan.
    pub fn revise(
        &self,
        shape: Shape,
        sizes: &[u64],
        points: &[f32],
        servers: &[(ServerId, Option<&str>)],
        Tolerance { moving_cost, .. }: Tolerance,
    ) -> Self {
        let dim = self.router.dim();
        let mut cells = self.recut(shape, sizes, &points.chunks_exact(dim).collect::<Vec<_>>());
        let neighbourhoods = Neighbourhoods::of_points(&router_of(&cells), points);

        let mut names: Vec<ServerId> = servers.iter().map(|&(server, _)| server).collect();
        let mut number = |&server: &ServerId| {
            names.extend((!names.contains(&server)).then_some(server));
            names.iter().take_while(|&&other| other != server).count() as u32
        };
        let mut placement: place::Placement =
            self.placement.iter().map(|held| held.iter().map(&mut number).collect()).collect();
        let mut rng = SmallRng::seed_from_u64(cells.len() as u64);
        rebalance::add_partitions(&mut placement, shape.partitions, &zones(servers), &mut rng);
        let mut owners: Vec<u32> = cells.iter().map(|cell| cell.owner).collect();
        let settled = self.owners.len();
        let coverage = rebalance::rebalance(
            &mut owners,
            settled,
            moving_cost,
            &neighbourhoods,
            &placement,
            &mut rng,
        );

        for (at, owner) in owners.into_iter().enumerate() {
            if at >= settled {
                cells[at].owner = owner;
            } else if owner != cells[at].owner {
                cells.push(Cell { owner, ..cells[at].clone() });
                cells[at].is_retired = true;
            }
        }
        tracing::info!(shape.cells, opened = cells.len() - settled, coverage, "revised a plan");
        let name = |held: Vec<u32>| held.into_iter().map(|at| names[at as usize]).collect();
        Self {
            router: Arc::new(router_of(&cells)),
            owners: cells.iter().map(|cell| cell.owner).collect(),
            placement: placement.into_iter().map(name).collect(),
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
        let members = cluster(&cells, points).members;
        // The sample shows what a cell has inherited too, but only roughly.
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
        // The pieces draw rows from the cells around them too, and some then need cutting again.
        for round in 0..REFINING_ROUNDS {
            let Clustering { centroids, members } = cluster(&cells, points);
            let centroids = centroids.chunks_exact(self.router.dim());
            for (at, (centroid, members)) in centroids.zip(&members).enumerate() {
                if cells[at].is_recut {
                    cells[at].centroid.copy_from_slice(centroid);
                    if round + 1 < REFINING_ROUNDS && sampled(members) > RESPLIT_ABOVE {
                        split(&mut cells, at, sampled(members), members, points);
                    }
                }
            }
        }
        cells
    }

    /// Each small cell leaves an heir nearby, so that a region of them thins out and does not vanish.
    fn retire_small(&self, cells: &mut [Cell], sizes: &[u64], least: f64) {
        let mut is_heir = vec![false; cells.len()];
        let mut small: Vec<usize> =
            (0..cells.len()).filter(|&at| (sizes[at] as f64) < least).collect();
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

/// When a cell is cut in two, the half nearer to its centroid stays. If it is cut in more, none
/// does: its slabs would be mostly free slots, with codes whose anchors fit them badly.
fn split(cells: &mut Vec<Cell>, at: usize, size: f64, members: &[u32], points: &[&[f32]]) {
    let count = (size.round() as usize).min(members.len() / 2);
    if count < 2 {
        return;
    }
    let members: Vec<_> = members.iter().map(|&at| points[at as usize]).collect();
    let pieces = kmeans(&members, count, KMEANS_ROUNDS);
    let parent = cells[at].clone();
    let centroids = pieces.centroids.chunks_exact(parent.centroid.len()).zip(&pieces.members);
    let mut centroids: Vec<&[f32]> = centroids
        .filter(|(_, members)| !members.is_empty())
        .map(|(centroid, _)| centroid)
        .collect();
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

fn router_of(cells: &[Cell]) -> Router {
    let is_retired = |cell: CellId| cells[cell.0 as usize].is_retired;
    Router::of_cells(cells[0].centroid.len(), centroids_of(cells), is_retired)
}

/// Each cell's share of the points, and their mean.
fn cluster(cells: &[Cell], points: &[&[f32]]) -> Clustering {
    let router = router_of(cells);
    let homes: Vec<u32> = points.par_iter().map(|point| router.home(point).0).collect();
    Clustering::new(points, centroids_of(cells), &homes)
}
