//! The router: where it sends points, and how even its cells are.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trellis_graph::{NEAR_CELLS, Router};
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

/// A router of centroids that `draw` gives, and some more points from it.
fn drawn(cells: usize, draw: impl Fn(&mut StdRng) -> Vec<f32>) -> (Router, Vec<Vec<f32>>) {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut points = Vec::from_iter((0..cells + 400).map(|_| draw(rng)));
    let centroids = points.split_off(400).concat();
    (Router::of_cells(points[0].len(), centroids, |_| false), points)
}

#[test]
fn homes_are_the_nearest_cells_whatever_the_scales_of_the_data() {
    // Each point is near one of some centres, and varies along only six axes.
    let around = |centres: u64, apart: f32, spread: f32| {
        move |rng: &mut StdRng| {
            let centre = &mut StdRng::seed_from_u64(rng.random_range(0..centres));
            let offset = near(&[0.0; 6], spread, rng).repeat(8);
            near(&offset, apart, centre)
        }
    };
    let outliers =
        |rng: &mut StdRng| around(1, 0.0, if rng.random_ratio(1, 200) { 1e15 } else { 1.0 })(rng);
    for (kind, (router, points)) in [
        ("plain", drawn(20_000, around(1, 0.0, 1.0))),
        ("offset", drawn(3000, around(1, 1e4, 1.0))),
        ("islands", drawn(6000, around(2, 1e4, 1.0))),
        ("clumps", drawn(3000, around(150, 1.0, 1e-4))),
        ("tiny", drawn(3000, around(1, 0.0, 1e-15))),
        ("huge", drawn(3000, around(1, 0.0, 1e16))),
        ("outliers", drawn(3000, outliers)),
        ("a line", drawn(20_000, |rng| near(&[0.0], 1.0, rng))),
    ] {
        let is_missed = |point: &&Vec<f32>| {
            let distance = |cell| Scoring::L2.score(point, router.centroid(cell));
            distance(router.home(point)) > distance(best_cell(&router, Scoring::L2, point))
        };
        let missed = points.iter().filter(is_missed).count();
        assert!(missed <= 4, "{kind}: {missed} of 400 homes are not the nearest");
    }
}

fn centroids(router: &Router) -> Vec<f32> {
    (0..router.cell_count() as u32)
        .flat_map(|cell| router.centroid(CellId(cell)))
        .copied()
        .collect()
}

#[test]
fn the_order_has_every_cell_in_use_once_and_the_nearest_early() {
    let points = clustered(20_010);
    let whole = Router::of_cells(DIM, points[10..].concat(), |_| false);
    let router = whole.with_cells(centroids(&whole), |cell| cell.0 % 3 == 0);
    for (point, scoring) in points[..10].iter().zip([Scoring::L2, Scoring::Dot].into_iter().cycle())
    {
        let mut order = Vec::from_iter(router.cells_in_order(scoring, point));
        assert_eq!(order[..NEAR_CELLS], router.near_cells(scoring, point)[..]);
        let (early, widely) = (order[..256].to_vec(), router.nearest_widely(scoring, point, 256));
        order.sort_by(|a, b| a.1.total_cmp(&b.1));
        for found in [early, widely] {
            assert!(order[..100].iter().filter(|cell| found.contains(cell)).count() >= 95);
        }
        order.sort_by_key(|&(cell, _)| cell);
        let expected = (0..20_000).filter(|cell| cell % 3 != 0).map(CellId);
        assert!(expected.map(|cell| (cell, scoring.score(point, router.centroid(cell)))).eq(order));
    }
}

#[test]
fn cells_that_were_found_elsewhere_are_scored_alike_or_refused() {
    let points = clustered(101);
    let router = Router::of_cells(DIM, points.concat(), |cell| cell.0 == 0);
    let near = router.near_cells(Scoring::L2, &points[0]);
    let cells = Vec::from_iter(near.iter().map(|&(cell, _)| cell));
    let score = |cells: &[CellId]| router.score_cells(Scoring::L2, &points[0], cells);
    assert_eq!((score(&cells), score(&cells[1..])), (Some(near), None));
    for bad in [CellId(0), CellId(101), cells[1]] {
        assert_eq!(score(&[&[bad], &cells[1..]].concat()), None);
    }
}

#[test]
fn retiring_moving_and_splitting_cells_leaves_other_points_at_home() {
    // On such noise a lookup misses the nearest cell often, so any change of groups would show.
    let (old, _) = drawn(4000, |rng| near(&[0.0; 32], 1.0, rng));
    let rng = &mut StdRng::seed_from_u64(3);
    let mut cells = centroids(&old);
    cells.extend(old.centroid(CellId(1)));
    cells.extend(near(old.centroid(CellId(2)), 0.2, rng));
    let new = old.with_cells(cells, |cell| cell.0 < 2);
    let points = near(&[0.0; 32 * 20_000], 1.0, rng);
    let homes = old.homes(&points).into_iter().zip(new.homes(&points));
    let moves =
        Vec::from_iter(homes.map(|(from, to)| (from.0, to.0)).filter(|(from, to)| from != to));
    assert!(moves.contains(&(1, 4000)) && moves.iter().any(|&(from, _)| from == 0));
    assert!(moves.iter().all(|moved| matches!(moved, (0, _) | (1, 4000) | (_, 4001))), "{moves:?}");
}

#[test]
fn cells_that_open_in_a_new_region_get_groups_of_their_own() {
    let (mut router, _) = drawn(4000, |rng| near(&[0.0; 8], 1.0, rng));
    let rng = &mut StdRng::seed_from_u64(3);
    for step in 1..=4 {
        let opened = near(&[5.0 * step as f32; 8 * 1000], 1.0, rng);
        router =
            router.with_cells([centroids(&router), opened].concat(), |cell| cell.0 < 1000 * step);
    }
    let router: Router = format::decode(&format::encode(&router)).unwrap();
    let is_lost = |&cell: &CellId| router.home(router.centroid(cell)) != cell;
    assert!((4000..8000).map(CellId).filter(is_lost).count() < 10);
}

#[test]
fn a_difference_is_small_and_gives_the_very_same_router() {
    let (old, _) = drawn(4000, |rng| near(&[0.0; 64], 1.0, rng));
    let mut cells = [centroids(&old), vec![0.5; 3 * 64]].concat();
    cells[700] = -0.0;
    let new = old.with_cells(cells, |cell| cell.0 == 9).with_owners(vec![7; 4003]);
    let (difference, whole) = (format::encode(&old.difference_to(&new)), format::encode(&new));
    assert!(20 * difference.len() < whole.len());
    let patched = |base: &Router| base.with_difference(format::decode(&difference).unwrap());
    assert_eq!(format::encode(&patched(&old).unwrap()), whole);
    assert!(patched(&Router::single(64)).is_none() && patched(&Router::single(3)).is_none());
}

#[test]
fn an_outline_keeps_to_its_size_and_mostly_names_the_owner_of_the_home() {
    let points = clustered(21_000);
    let router = Router::of_cells(DIM, points[1000..].concat(), |cell| cell.0 % 5 == 0);
    let parts = Router::train(DIM, &centroids(&router), 12);
    let owners = Vec::from_iter(parts.homes(&centroids(&router)).iter().map(|part| part.0));
    assert!(router.outline(&owners, router.memory_bytes()).is_none());
    let outline = router.outline(&owners, 200_000).unwrap();
    assert!((150_000..=200_000).contains(&outline.memory_bytes()), "{}", outline.memory_bytes());
    let agrees = |point: &&Vec<f32>| {
        outline.owners()[outline.home(point).0 as usize] == owners[router.home(point).0 as usize]
    };
    assert!(points[..1000].iter().filter(agrees).count() > 800);
}
