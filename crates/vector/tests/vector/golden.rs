//! Golden tests of the arithmetic. Results that are saved, or that replicas must agree on, are part
//! of the format and must not change.

use trellis_golden::{floats, pin};
use trellis_types::{Datatype, Metric, Schema};
use trellis_vector::{Space, code_bytes, decode, encode, fingerprint, squared_distance};

/// Dimensions that are tiny, odd, typical, and larger than one block of the rotation.
const DIMS: [usize; 4] = [1, 13, 96, 300];

fn vector(seed: u32, dim: usize) -> Vec<f32> {
    floats(seed).take(dim).collect()
}

fn bytes(floats: &[f32]) -> Vec<u8> {
    floats.iter().flat_map(|x| x.to_le_bytes()).collect()
}

#[test]
fn golden_stored_vectors_and_their_rotations_are_unchanged() {
    let kinds = [
        ("l2-f32", Metric::L2, Datatype::F32),
        ("cosine-f16", Metric::Cosine, Datatype::F16),
        ("dot-f32", Metric::Dot, Datatype::F32),
    ];
    let mut samples = Vec::new();
    for (kind, metric, datatype) in kinds {
        for dim in DIMS {
            let space = Space::new(Schema { dim, metric, datatype });
            let stored = space.store(&vector(1, dim)).unwrap();
            let point = space.point_of_stored(&stored);
            samples.extend([
                (format!("{kind}/{dim}/stored"), stored),
                (format!("{kind}/{dim}/rotated"), bytes(&point)),
                (format!("{kind}/{dim}/hash"), fingerprint(&point).to_le_bytes().to_vec()),
            ]);
        }
    }
    pin("vectors", samples);
}

#[test]
fn golden_codes_and_what_they_decode_to_are_unchanged() {
    let samples = DIMS.into_iter().flat_map(|dim| {
        let (point, anchor) = (vector(2, dim), vector(3, dim));
        let (mut code, mut decoded) = (vec![0; code_bytes(dim)], vec![0.0; dim]);
        encode(&point, &anchor, &mut code);
        decode(&code, &anchor, &mut decoded);
        [
            (format!("{dim}/code"), code),
            (format!("{dim}/decoded"), bytes(&decoded)),
            (format!("{dim}/distance"), bytes(&[squared_distance(&point, &decoded)])),
        ]
    });
    pin("codes", samples);
}
