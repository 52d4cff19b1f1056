//! The router: where it sends points, and how even its cells are.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trellis_graph::Router;
use trellis_types::CellId;
use trellis_types::format::{self, FormatVersion};
use trellis_vector::Scoring;

use crate::near;

const DIM: usize = 16;

/// Overlapping clusters of very unequal sizes.
fn clustered(count: usize) -> Vec<Vec<f32>> {
    let rng = &mut StdRng::seed_from_u64(1);
    let centres: Vec<_> = (0..100).map(|_| near(&[0.0; DIM], 1.0, rng)).collect();
    let mut draw = || near(&centres[(100.0 * rng.random::<f32>().powi(3)) as usize], 0.5, rng);
    (0..count).map(|_| draw()).collect()
}

fn best_cell(router: &Router, scoring: Scoring, point: &[f32]) -> CellId {
    let score = |&cell: &CellId| scoring.score(point, router.centroid(cell));
    let cells = (0..router.cell_count() as u32).map(CellId);
    cells.min_by(|a, b| score(a).total_cmp(&score(b))).unwrap()
}

#[test]
fn a_large_router_is_accurate_even_and_the_same_after_a_round_trip() {
    const CELLS: usize = 1000;
    let points = clustered(150 * CELLS);
    let (sample, others) = points.split_at(50 * CELLS);
    let router = Router::train(DIM, &sample.concat(), CELLS);
    let copy: Router = format::decode(&format::encode(&router)).unwrap();

    let mut sizes = vec![0; CELLS];
    others.iter().for_each(|point| sizes[router.home(point).0 as usize] += 1);
    let largest = sizes.iter().max().unwrap();
    assert!(*largest < 250, "the mean cell has 100 points, and the largest {largest}");

    for scoring in [Scoring::L2, Scoring::Dot] {
        let is_missed = |point: &&Vec<f32>| {
            router.nearest(scoring, point, 1)[0].0 != best_cell(&router, scoring, point)
        };
        assert!(others[..1000].iter().filter(is_missed).count() < 30);
    }
    for (point, count) in others[..1000].iter().zip((1..50).cycle()) {
        let nearest = copy.nearest(Scoring::L2, point, count);
        assert_eq!((nearest.len(), nearest[0].0), (count, router.home(point)));
        assert!(nearest[1..].is_sorted_by(|a, b| a.1 <= b.1 && a.0 != b.0));
    }
}

#[test]
fn training_copes_with_fewer_distinct_points_than_cells() {
    for (sample, cells) in [(vec![1.0; 500], 40), (vec![1.0, 2.0, 3.0], 10), (vec![5.0], 1)] {
        let router = Router::train(1, &sample, cells);
        assert_eq!(router.cell_count(), cells);
        for &x in &sample {
            assert_eq!(router.centroid(router.home(&[x])), [x]);
        }
    }
}

#[test]
fn the_router_of_an_empty_collection_has_one_cell_for_everything() {
    assert_eq!(Router::single(2).nearest(Scoring::L2, &[3.0, 4.0], 8), [(CellId(0), 25.0)]);
}

#[test]
fn a_malformed_router_is_refused() {
    let decode = |dim: usize, cells: &[f32], groups: &[f32], group_of_cell: &[u32]| {
        let bytes =
            postcard::to_stdvec(&(FormatVersion::OLDEST, dim, cells, groups, group_of_cell))
                .unwrap();
        format::decode::<Router>(&bytes)
    };
    assert!(decode(1, &[0.0], &[0.0], &[0]).is_ok());
    assert!(decode(0, &[], &[], &[0]).is_err());
    assert!(decode(1, &[], &[0.0], &[]).is_err());
    assert!(decode(2, &[0.0], &[0.0, 0.0], &[0]).is_err());
    assert!(decode(1, &[0.0], &[0.0], &[1]).is_err());
    assert!(decode(1, &[f32::NAN], &[0.0], &[0]).is_err());
}
