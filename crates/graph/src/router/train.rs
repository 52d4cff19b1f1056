//! Training a router. A round of flat k-means costs points times cells, which is too much for tens
//! of thousands of cells. So the sample is clustered coarsely, each part is clustered on its own,
//! and the cells are then refined together. Each point's nearest few cells are looked up only once,
//! and the rounds of refinement choose the point's home among those.

use std::array::from_fn;

use arrayvec::ArrayVec;
use rayon::prelude::*;
use trellis_vector::{Clustering, Ranked, Scoring, kmeans, squared_distances};

use super::{NEAR_CELLS, Router};

/// About how many cells a coarse part is clustered into, and from how many points each part is trained.
const CELLS_PER_PART: usize = 128;
const POINTS_PER_PART: usize = 128;
const KMEANS_ROUNDS: usize = 4;
const REFINING_ROUNDS: usize = 6;

/// How many of the last refining rounds split no cells, so that cells that were split earlier
/// converge.
const SETTLING_ROUNDS: usize = 2;

/// The cells that may become a sampled point's home.
type Choices = [u32; NEAR_CELLS];

impl Router {
    /// A router with `cells` cells of about even size. `sample` is rows of `dim` components, drawn
    /// at random from the collection's points; 50 or more for each cell are enough.
    pub fn train(dim: usize, sample: &[f32], cells: usize) -> Self {
        Self::train_on(&Vec::from_iter(sample.chunks_exact(dim)), cells)
    }

    pub(super) fn train_on(points: &[&[f32]], cells: usize) -> Self {
        assert!(!points.is_empty() && cells > 0);
        let (dim, parts) = (points[0].len(), coarse_parts(points, cells));
        let router = Self::of_cells(dim, first_centroids(&parts, cells), |_| false);
        // In this order, each point finds its centroids in the cache.
        let points = parts.concat();
        let look_up = |point: &&[f32]| {
            let nearest = router.near_cells(Scoring::L2, point);
            from_fn(|rank| nearest[rank.min(nearest.len() - 1)].0.0)
        };
        let mut choices: Vec<Choices> = points.par_iter().map(look_up).collect();
        let mut centroids = router.stored.of_cells;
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
}

/// Divides the points by their homes in a much smaller router.
fn coarse_parts<'a>(points: &[&'a [f32]], cells: usize) -> Vec<Vec<&'a [f32]>> {
    let mut parts = vec![Vec::new(); cells / CELLS_PER_PART];
    if parts.len() < 2 {
        return vec![points.to_vec()];
    }
    let few = points.iter().copied().step_by(points.len().div_ceil(POINTS_PER_PART * parts.len()));
    let router = Router::train_on(&Vec::from_iter(few), parts.len());
    let homes: Vec<_> = points.par_iter().map(|point| router.home(point)).collect();
    points.iter().zip(homes).for_each(|(&point, home)| parts[home.0 as usize].push(point));
    parts
}

/// The initial centroids. Each part is clustered into a number of cells in proportion to its size.
fn first_centroids(parts: &[Vec<&[f32]>], cells: usize) -> Vec<f32> {
    let points: usize = parts.iter().map(Vec::len).sum();
    let cells_for = |covered: usize| covered * cells / points;
    let shares = parts.iter().scan(0, |covered, part| {
        *covered += part.len();
        Some(cells_for(*covered) - cells_for(*covered - part.len()))
    });
    let work: Vec<_> = parts.iter().zip(shares).filter(|&(_, share)| share > 0).collect();
    let cluster = |(part, share): (&Vec<_>, _)| kmeans(part, share, KMEANS_ROUNDS).centroids;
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
    type Short<T> = ArrayVec<T, { 2 * NEAR_CELLS }>;
    let cells = Short::from_iter(choices.iter().copied().chain(halves));
    let (rows, mut all) =
        (Short::from_iter(cells.iter().copied().map(centroid)), [0.0; 2 * NEAR_CELLS]);
    squared_distances(point, &rows, &mut all[..rows.len()]);
    let mut ranked =
        Short::from_iter(all.into_iter().zip(cells).map(|(d, cell)| Ranked::new(d, cell)));
    if ranked.len() > NEAR_CELLS {
        ranked.sort_unstable();
        let distinct = ranked.chunk_by(|a, b| a == b).map(|equal| equal[0].number());
        choices.iter_mut().zip(distinct).for_each(|(choice, cell)| *choice = cell);
    }
    ranked.iter().min().expect("a point has choices").number()
}
