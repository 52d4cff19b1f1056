//! Targets for the formats that can be decoded without a cluster: the files that users import, and
//! the router that clients fetch.

use std::io::Write;

use trellis::files::{self, ReadOptions};
use trellis_client::RowSource;
use trellis_graph::Router;
use trellis_types::format;
use trellis_vector::Scoring;

use crate::story::{SCHEMA, SHAPE, rows, vector};

pub fn router_samples() -> Vec<Vec<u8>> {
    let routers = [Router::single(2), Router::train(SCHEMA.dim, &rows().1, SHAPE.cells)];
    routers.iter().map(format::encode).collect()
}

pub fn router(bytes: &[u8]) {
    let Ok(router) = format::decode::<Router>(bytes) else { return };
    let point = vec![1.0; router.dim()];
    router.centroid(router.home(&point));
    router.nearest(Scoring::Dot, &point, 16);
}

fn three_rows() -> Vec<u8> {
    (0..3).flat_map(vector).flat_map(f32::to_le_bytes).collect()
}

pub fn fbin_samples() -> Vec<Vec<u8>> {
    vec![[&[3, 0, 0, 0, 4, 0, 0, 0], &three_rows()[..]].concat()]
}

pub fn npy_samples() -> Vec<Vec<u8>> {
    let sample = |(dtype, dim): (&str, usize)| {
        let header =
            format!("{{'descr': '{dtype}', 'fortran_order': False, 'shape': (3, {dim}), }}\n");
        let length = (header.len() as u16).to_le_bytes();
        [&b"\x93NUMPY\x01\x00"[..], &length, header.as_bytes(), &three_rows()].concat()
    };
    let nested = format!("<f4', {}'", "{".repeat(40));
    [("<f4", 4), ("<f2", 8), ("|u1", 16), (&nested, 4)].map(sample).to_vec()
}

pub fn parquet_samples() -> Vec<Vec<u8>> {
    vec![
        include_bytes!("../samples/plain.parquet").to_vec(),
        include_bytes!("../samples/snappy.parquet").to_vec(),
    ]
}

pub fn fbin(bytes: &[u8]) {
    read(".fbin", bytes);
}

pub fn npy(bytes: &[u8]) {
    read(".npy", bytes);
}

pub fn parquet(bytes: &[u8]) {
    read(".parquet", bytes);
}

fn read(suffix: &str, bytes: &[u8]) {
    let mut file = tempfile::NamedTempFile::with_suffix(suffix).expect("a temporary file");
    file.write_all(bytes).expect("room for it");
    let Ok((source, _)) = files::open(file.path(), &ReadOptions::default()) else {
        return;
    };
    for range in [0..source.len().min(100), source.len().saturating_sub(3)..source.len()] {
        let count = (range.end - range.start) as usize;
        if let Ok(rows) = source.read(range) {
            assert_eq!((rows.ids.len(), rows.vectors.len()), (count, count * source.dim()));
        }
    }
}
