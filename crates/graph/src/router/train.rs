//! Training a router. Flat k-means costs points times cells a round, which is too much for tens of
//! thousands of cells. So the sample is clustered coarsely, each part is clustered on its own, and
//! the cells are then refined together, with the router itself to assign the points.

use rayon::prelude::*;
use trellis_types::CellId;
use trellis_vector::{Clustering, kmeans};

use super::{Centroids, RETIRED, Router};

const KMEANS_ROUNDS: usize = 8;
const REFINING_ROUNDS: usize = 6;

/// The last rounds only settle the cells that earlier ones split.
const SETTLING_ROUNDS: usize = 2;

impl Router {
    /// A router with `cells` cells of about even size. `sample` is rows of `dim` components, drawn
    /// at random from the collection's points; 50 or more for each cell are enough.
    pub fn train(dim: usize, sample: &[f32], cells: usize) -> Self {
        let points: Vec<&[f32]> = sample.chunks_exact(dim).collect();
        assert!(!points.is_empty() && cells > 0);
        let mut router = Self::of_cells(dim, first_centroids(&points, cells), |_| false);
        for round in 0..REFINING_ROUNDS {
            let homes: Vec<u32> = points.par_iter().map(|point| router.home(point).0).collect();
            let mut clustering = Clustering::new(&points, router.centroids.of_cells, &homes);
            if round + SETTLING_ROUNDS < REFINING_ROUNDS {
                clustering.even_out(&points);
            }
            router = Self::of_cells(dim, clustering.centroids, |_| false);
        }
        router
    }

    /// The router whose cells have these centroids, one row each. Some cell must not be retired.
    pub fn of_cells(dim: usize, of_cells: Vec<f32>, is_retired: impl Fn(CellId) -> bool) -> Self {
        let all = (0..).map(CellId).zip(of_cells.chunks_exact(dim));
        let (ids, cells): (Vec<_>, Vec<_>) = all.filter(|&(cell, _)| !is_retired(cell)).unzip();
        let groups =
            kmeans(&cells, (2 * cells.len().isqrt()).min(cells.len().div_ceil(32)), KMEANS_ROUNDS);
        let mut group_of_cell = vec![RETIRED; of_cells.len() / dim];
        for (group, members) in (0..).zip(&groups.members) {
            members.iter().for_each(|&at| group_of_cell[ids[at as usize].0 as usize] = group);
        }
        Self::new(Centroids { dim, of_cells, of_groups: groups.centroids, group_of_cell })
    }
}

/// Gives each coarse part of the sample its share of the cells.
fn first_centroids(points: &[&[f32]], cells: usize) -> Vec<f32> {
    let parts = kmeans(points, cells.isqrt().div_ceil(2), KMEANS_ROUNDS / 2).members;
    let cells_for = |covered: usize| covered * cells / points.len();
    let shares = parts.iter().scan(0, |covered, part| {
        *covered += part.len();
        Some(cells_for(*covered) - cells_for(*covered - part.len()))
    });
    let work: Vec<_> = parts.iter().zip(shares).filter(|&(_, share)| share > 0).collect();
    let cluster = |(part, share): (&Vec<u32>, usize)| {
        let part: Vec<&[f32]> = part.iter().map(|&i| points[i as usize]).collect();
        kmeans(&part, share, KMEANS_ROUNDS / 2).centroids
    };
    work.into_par_iter().flat_map_iter(cluster).collect()
}
