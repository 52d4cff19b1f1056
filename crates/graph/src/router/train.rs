//! Training a router. A round of flat k-means costs points times cells, which is too much for tens
//! of thousands of cells. So the sample is clustered coarsely, each part is clustered on its own,
//! and the cells are then refined together. Each point's nearest few cells are looked up only once,
//! and the rounds of refinement choose the point's home among those.

use std::array::from_fn;

use rayon::prelude::*;
use trellis_types::CellId;
use trellis_vector::{Clustering, Frame, Scoring, kmeans, prefetch, squared_distance};

use super::{Centroids, RETIRED, Router};

const KMEANS_ROUNDS: usize = 8;
const REFINING_ROUNDS: usize = 6;

/// How many of the last refining rounds split no cells, so that cells that were split earlier
/// converge.
const SETTLING_ROUNDS: usize = 2;
const CHOICES: usize = 16;

/// The cells that may become a sampled point's home.
type Choices = [u32; CHOICES];

impl Router {
    /// A router with `cells` cells of about even size. `sample` is rows of `dim` components, drawn
    /// at random from the collection's points; 50 or more for each cell are enough.
    pub fn train(dim: usize, sample: &[f32], cells: usize) -> Self {
        let points: Vec<&[f32]> = sample.chunks_exact(dim).collect();
        assert!(!points.is_empty() && cells > 0);
        let router = Self::of_cells(dim, first_centroids(&points, cells), |_| false);
        let look_up = |point: &&[f32]| {
            let nearest = router.nearest(Scoring::L2, point, CHOICES);
            from_fn(|rank| nearest[rank.min(nearest.len() - 1)].0.0)
        };
        let mut choices: Vec<Choices> = points.par_iter().map(look_up).collect();
        let mut centroids = router.centroids.of_cells;
        let mut other_halves = vec![None; cells];
        for round in 0..REFINING_ROUNDS {
            let choose = |(point, choices): (&&[f32], &mut Choices)| {
                choose_home(point, choices, &centroids, &other_halves)
            };
            let homes: Vec<u32> = points.par_iter().zip(&mut choices).map(choose).collect();
            let mut clustering = Clustering::new(&points, centroids, &homes);
            other_halves.fill(None);
            if round + SETTLING_ROUNDS < REFINING_ROUNDS {
                other_halves = clustering.even_out(&points);
            }
            centroids = clustering.centroids;
        }
        Self::of_cells(dim, centroids, |_| false)
    }

    /// The router whose cells have these centroids, one row each. At least one cell must not be
    /// retired.
    pub fn of_cells(dim: usize, of_cells: Vec<f32>, is_retired: impl Fn(CellId) -> bool) -> Self {
        let all = (0..).map(CellId).zip(of_cells.chunks_exact(dim));
        let (ids, cells): (Vec<_>, Vec<_>) = all.filter(|&(cell, _)| !is_retired(cell)).unzip();
        let groups =
            kmeans(&cells, (2 * cells.len().isqrt()).min(cells.len().div_ceil(32)), KMEANS_ROUNDS);
        let mut group_of_cell = vec![RETIRED; of_cells.len() / dim];
        for (group, members) in (0..).zip(&groups.members) {
            members.iter().for_each(|&at| group_of_cell[ids[at as usize].0 as usize] = group);
        }
        let (of_groups, frame) = (groups.centroids, Frame::default());
        Self::new(Centroids { dim, of_cells, of_groups, group_of_cell, frame })
    }
}

/// The initial centroids. The sample is clustered into coarse parts, and each part into a number of
/// cells that is proportional to its size.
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

/// Returns the nearest of a point's `choices`. First it updates them: for each choice that was just
/// split, the cell that took the other half competes for a place too.
fn choose_home(
    point: &[f32],
    choices: &mut Choices,
    centroids: &[f32],
    other_halves: &[Option<u32>],
) -> u32 {
    let centroid = |cell: u32| &centroids[cell as usize * point.len()..][..point.len()];
    let halves = choices.iter().filter_map(|&cell| other_halves[cell as usize]);
    let cells = choices.iter().copied().chain(halves);
    cells.clone().for_each(|cell| prefetch(centroid(cell)));
    let mut ranked: Vec<_> =
        cells.map(|cell| (squared_distance(point, centroid(cell)), cell)).collect();
    ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
    ranked.dedup();
    *choices = from_fn(|rank| ranked[rank.min(ranked.len() - 1)].1);
    choices[0]
}
