//! How good the estimates from codes are, and that they never change.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use trellis_types::{Datatype, Metric, Schema};
use trellis_vector::{Scorer, Scoring, Space, code_bytes, decode, encode, squared_distance};
use xxhash_rust::xxh3::xxh3_64;

fn near(centre: &[f32], spread: f32, rng: &mut StdRng) -> Vec<f32> {
    centre.iter().map(|x| x + spread * rng.sample::<f32, _>(StandardNormal)).collect()
}

fn code_of(point: &[f32], anchor: &[f32]) -> Vec<u8> {
    let mut code = vec![0xff; code_bytes(point.len())];
    encode(point, anchor, &mut code);
    code
}

fn space(dim: usize) -> Space {
    Space::new(Schema { dim, metric: Metric::L2, datatype: Datatype::F32 })
}

/// The squared error of a point's code, as a share of the squared distance to the anchor.
fn relative_error(point: &[f32], anchor: &[f32]) -> f32 {
    let mut decoded = vec![0.0; point.len()];
    decode(&code_of(point, anchor), anchor, &mut decoded);
    squared_distance(point, &decoded) / squared_distance(point, anchor)
}

#[test]
fn estimates_are_unbiased_and_err_by_about_their_sigma() {
    const TRIALS: usize = 1000;
    let rng = &mut StdRng::seed_from_u64(1);
    for dim in [16, 33, 96, 784, 4096] {
        for (scoring, gap) in [(Scoring::L2, 0.3), (Scoring::L2, 3.0), (Scoring::Dot, 1.0)] {
            let (mut total, mut squares) = (0.0, 0.0);
            let anchor = near(&vec![0.0; dim], 5.0, rng);
            for _ in 0..TRIALS {
                let point = near(&anchor, 1.0, rng);
                let query = near(&point, gap, rng);
                let (scorer, code) =
                    (Scorer::new(scoring, &query, &anchor), code_of(&point, &anchor));
                let estimate = scorer.score(&code);
                let error =
                    (estimate - scoring.score(&query, &point)) / scorer.sigma(&code, estimate);
                total += error;
                squares += error * error;
            }
            let (bias, spread) = (total / TRIALS as f32, (squares / TRIALS as f32).sqrt());
            assert!(bias.abs() < 0.15, "{scoring:?} in {dim} dimensions is biased by {bias} sigma");
            assert!((0.85..1.15).contains(&spread), "{scoring:?} in {dim} errs by {spread} sigma");
        }
    }
}

#[test]
fn ruling_codes_out_by_the_largest_error_loses_none_that_its_own_error_keeps() {
    let (rng, anchor) = (&mut StdRng::seed_from_u64(2), [1.0; 40]);
    let mut points = Vec::from_iter((0..200).map(|nth| near(&anchor, 0.01 * nth as f32, rng)));
    // These are clipped, which triples their errors.
    points.iter_mut().step_by(7).for_each(|point| point[3] += 30.0);
    let codes = Vec::from_iter(points.iter().map(|point| code_of(point, &anchor)));
    for scoring in [Scoring::L2, Scoring::Dot] {
        let scorer = Scorer::new(scoring, &near(&anchor, 2.0, rng), &anchor);
        let best =
            |code: &Vec<u8>| scorer.score(code) - 3.0 * scorer.sigma(code, scorer.score(code));
        for limit in codes.iter().map(|code| best(code).next_up()) {
            let under = codes.iter().map(best).enumerate().filter(|&(_, best)| best < limit);
            assert_eq!(scorer.better_than(&codes.concat(), (limit, 3.0)), Vec::from_iter(under));
        }
    }
}

#[test]
fn after_rotation_even_a_single_spike_is_coded_well() {
    for dim in [1, 2, 3, 31, 96, 127, 784, 4096] {
        let (space, origin) = (space(dim), vec![0.0; dim]);
        for spike in [0, dim / 2, dim - 1] {
            let mut vector = origin.clone();
            vector[spike] = 1.0;
            let error = relative_error(&space.point(&vector), &origin);
            assert!(error < 0.03, "a spike at {spike} of {dim} has error {error}");
        }
    }
}

#[test]
fn scores_are_finite_at_the_extremes_of_magnitude() {
    for dim in [1, 2, 96] {
        let space = space(dim);
        let point = |length: f32| space.point(&vec![length / (dim as f32).sqrt(); dim]);
        let points = [0.0, 1e-44, -1e-22, 1.0, 0.99e18, -0.99e18].map(point);
        for (anchor, point) in points.iter().flat_map(|a| points.iter().map(move |p| (a, p))) {
            let code = code_of(point, anchor);
            for (scoring, query) in
                points.iter().flat_map(|q| [(Scoring::L2, q), (Scoring::Dot, q)])
            {
                let scorer = Scorer::new(scoring, query, anchor);
                let estimate = scorer.score(&code);
                assert!(estimate.is_finite() && scorer.sigma(&code, estimate).is_finite());
            }
        }
    }
}

#[test]
fn a_scan_gives_the_same_scores_as_scoring_one_by_one() {
    let rng = &mut StdRng::seed_from_u64(2);
    let anchor = vec![1.0; 150];
    let codes: Vec<_> = (0..70).map(|_| code_of(&near(&anchor, 1.0, rng), &anchor)).collect();
    let rows: Vec<u8> = codes.iter().flat_map(|code| [&[9; 3], &code[..]].concat()).collect();
    let scorer = Scorer::new(Scoring::L2, &near(&anchor, 1.0, rng), &anchor);
    let mut scanned = Vec::new();
    scorer.scan(&rows, 3 + code_bytes(150), &mut scanned);
    assert_eq!(scanned, codes.iter().map(|code| scorer.score(code)).collect::<Vec<_>>());
}

/// Saved files and other replicas depend on these bits, on whatever CPU they were made.
#[test]
fn points_codes_and_scores_are_the_same_on_every_machine() {
    let space = space(100);
    let point = |seed: u16| {
        let vector: Vec<f32> = (0..100).map(|i| f32::from((i * seed + 7) % 101) / 13.0).collect();
        space.point(&vector)
    };
    let code = code_of(&point(3), &point(5));
    let score = Scorer::new(Scoring::L2, &point(11), &point(5)).score(&code);
    assert_eq!((xxh3_64(&code), score.to_bits()), (3377966162050116968, 1148649681));
}
