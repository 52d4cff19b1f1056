//! Which vectors are accepted, and what becomes of them.

use proptest::collection::vec;
use proptest::prelude::*;
use trellis_types::{Datatype, Metric, Schema};
use trellis_vector::{BadVector, Space, fingerprint, squared_distance};

fn space(dim: usize, metric: Metric, datatype: Datatype) -> Space {
    Space::new(Schema { dim, metric, datatype })
}

fn pairs() -> impl Strategy<Value = (Vec<f32>, Vec<f32>)> {
    // Proptest's own sampler of f32 ranges now and then fails an assertion.
    let magnitude = || (1 << 10..100 << 17).prop_map(|fixed: i32| fixed as f32 / 131_071.0);
    let vector = move |dim| vec(prop_oneof![magnitude(), magnitude().prop_map(|x| -x)], dim);
    prop_oneof![1..40usize, 40..800usize, Just(4096)]
        .prop_flat_map(move |dim| (vector(dim), vector(dim)))
}

fn metrics() -> impl Strategy<Value = Metric> {
    prop_oneof![Just(Metric::L2), Just(Metric::Cosine), Just(Metric::Dot)]
}

#[test]
fn bad_vectors_are_turned_down_with_the_reason() {
    let space = space(2, Metric::Cosine, Datatype::F16);
    let reason = |vector: &[f32]| space.store(vector).unwrap_err();
    assert_eq!(reason(&[1.0]), BadVector::WrongLength { expected: 2, found: 1 });
    assert_eq!(reason(&[1.0, f32::NAN]), BadVector::NotFinite { index: 1 });
    assert_eq!(reason(&[f32::NEG_INFINITY, 1.0]), BadVector::NotFinite { index: 0 });
    assert_eq!(reason(&[1.0, 70_000.0]), BadVector::BeyondF16 { index: 1 });
    assert_eq!(reason(&[1e19, 0.0]), BadVector::TooLong);
    assert_eq!(reason(&[0.0, -0.0]), BadVector::Zero);
    assert_eq!(reason(&[1e-10, 0.0]), BadVector::Zero);
}

#[test]
fn only_a_vector_whose_distances_would_underflow_is_too_short() {
    for metric in [Metric::L2, Metric::Dot] {
        let space = space(2, metric, Datatype::F32);
        assert_eq!(space.store(&[1e-21, 1e-30]), Err(BadVector::TooShort));
        assert!([[0.0, 0.0], [2e-20, 0.0], [1.0, 1e-40]].iter().all(|x| space.store(x).is_ok()));
        assert_eq!(space.check_query(&[1e-30, 0.0]), Ok(()));
    }
    assert!(space(2, Metric::Cosine, Datatype::F32).store(&[1e-40, 0.0]).is_ok());
}

#[test]
fn a_query_that_f16_cannot_hold_still_has_a_point() {
    let space = space(2, Metric::Cosine, Datatype::F16);
    for query in [[1e9, 0.0], [1e-30, 0.0]] {
        assert_eq!(space.check_query(&query), Ok(()));
        assert_eq!(space.point(&query), space.point(&[1.0, 0.0]));
    }
}

#[test]
fn each_metric_has_its_documented_distance() {
    for (metric, expected) in [(Metric::L2, 17.0), (Metric::Cosine, 0.4), (Metric::Dot, -6.0)] {
        for datatype in [Datatype::F32, Datatype::F16] {
            let space = space(2, metric, datatype);
            assert_eq!(space.distance(&[2.0, 0.0], &space.store(&[3.0, 4.0]).unwrap()), expected);
        }
    }
}

#[test]
fn the_sign_of_a_zero_does_not_change_a_fingerprint() {
    assert_eq!(fingerprint(&[0.0, 1.0]), fingerprint(&[-0.0, 1.0]));
    assert_ne!(fingerprint(&[0.0, 1.0]), fingerprint(&[1.0, 0.0]));
}

proptest! {
    #[test]
    fn an_f32_vector_is_stored_exactly((vector, _) in pairs(), metric in metrics()) {
        let space = space(vector.len(), metric, Datatype::F32);
        prop_assert_eq!(space.load(&space.store(&vector).unwrap()), vector);
    }

    #[test]
    fn a_query_has_the_point_of_the_vector_that_it_would_be_stored_as(
        (vector, _) in pairs(),
        metric in metrics(),
    ) {
        let space = space(vector.len(), metric, Datatype::F16);
        prop_assert_eq!(space.point(&vector), space.point_of_stored(&space.store(&vector).unwrap()));
    }

    #[test]
    fn points_score_as_their_vectors_do((query, vector) in pairs(), metric in metrics()) {
        let space = space(vector.len(), metric, Datatype::F32);
        let exact = space.to_score(space.distance(&query, &space.store(&vector).unwrap()));
        let (query, point) = (space.point(&query), space.point(&vector));
        let origin = vec![0.0; point.len()];
        let scale = squared_distance(&query, &origin) + squared_distance(&point, &origin);
        prop_assert!((space.scoring().score(&query, &point) - exact).abs() <= 1e-5 * scale);
    }
}

#[test]
fn a_point_shows_which_components_rounding_has_erased() {
    for dim in [2, 17, 64, 100, 1536] {
        let space = space(dim, Metric::L2, Datatype::F32);
        let mut vector = Vec::from_iter((0..dim).map(|at| 1.0 + at as f32 / 100.0));
        assert_eq!(space.erased_components(&space.point(&vector)), 0);
        vector[1] = 1e9;
        assert_eq!(space.erased_components(&space.point(&vector)), dim - 1);
        assert_eq!(space.erased_components(&space.point(&vec![0.0; dim])), 0);
    }
}
