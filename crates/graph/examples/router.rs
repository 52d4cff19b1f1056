//! Measures the router's speed and accuracy on one kind of data.
//!
//!     cargo run --release -p trellis-graph --example router -- KIND CELLS ROWS_PER_CELL [FILE]
//!
//! `FILE` keeps the trained router for later runs. [`rows`] lists the kinds.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use rayon::prelude::*;
use trellis_graph::Router;
use trellis_standin::{DIM, RowStream, Standin};
use trellis_types::{CellId, Datatype, Metric, Schema, format};
use trellis_vector::{ColumnTable, Scoring, Space, squared_distance};

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

const QUERIES: usize = 20_000;
/// So many of the queries are compared with every centroid.
const JUDGED: usize = 4000;
/// The copies of a router that is timed from memory have this many cells together.
const COLD_CELLS: usize = 2_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [kind, cells, per_cell, file @ ..] = &args[..] else {
        return Err("usage: router KIND CELLS ROWS_PER_CELL [FILE]".into());
    };
    let (cells, per_cell): (usize, usize) = (cells.parse()?, per_cell.parse()?);
    let bytes = match file.first().map(std::fs::read) {
        Some(Ok(bytes)) => bytes,
        _ => {
            let (sample, started) = (rows(kind, RowStream::BASE, cells * per_cell), Instant::now());
            let bytes = format::encode(&Router::train(DIM, &sample, cells));
            println!("trained in {:.1?}", started.elapsed());
            file.iter().try_for_each(|file| std::fs::write(file, &bytes))?;
            bytes
        }
    };
    let started = Instant::now();
    let router: Router = format::decode(&bytes)?;
    println!("{} MB, opened in {:.1?}", bytes.len() / 1_000_000, started.elapsed());
    drop(bytes);

    let scoring = if kind.ends_with("dot") { Scoring::Dot } else { Scoring::L2 };
    let queries = rows(kind, RowStream::queries(0), QUERIES);
    measure_accuracy(&router, scoring, &queries[..JUDGED * DIM]);
    let to_home = |point| squared_distance(point, router.centroid(router.home(point)));
    let total: f64 = queries.chunks(DIM).map(to_home).map(f64::from).sum();
    println!("mean squared distance to home: {:.5}", total / QUERIES as f64);

    time("16 cells", &queries, |point| router.near_cells(scoring, point));
    // Between two lookups, a server's walks push its router out of the caches. So do these copies.
    let copies = vec![router.clone(); COLD_CELLS.div_ceil(cells)];
    let mut cold = copies.iter().cycle();
    time("16 cells, from memory", &queries, |point| {
        cold.next().map(|router| router.near_cells(scoring, point))
    });
    time("256 cells", &queries[..500 * DIM], |point| router.nearest_widely(scoring, point, 256));
    time("256 cells, lazily", &queries[..500 * DIM], |point| {
        router.cells_in_order(scoring, point).nth(255)
    });
    Ok(())
}

/// The points of `count` rows of one kind.
fn rows(kind: &str, stream: RowStream, count: usize) -> Vec<f32> {
    let space = Space::new(Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 });
    let mut rows = Standin::new(1).rows(stream, 0..count as u64);
    rows.par_chunks_mut(DIM).for_each(|row| {
        let seed = u64::from(row[0].to_bits()) << 32 | u64::from(row[1].to_bits());
        let rng = &mut SmallRng::seed_from_u64(seed);
        // Each row is scaled, moved to one of some centres, and given noise.
        let (scale, centres, noise): (f32, u64, f32) = match kind {
            "standin" | "standin-dot" => (1.0, 0, 0.0),
            "lengths-dot" => ((0.5 * rng.sample::<f32, _>(StandardNormal)).exp(), 0, 0.0),
            "offset" | "offset-dot" => (0.01, 1, 0.0),
            "islands" => (0.01, 3, 0.0),
            "clumps" => (0.0, 100, 0.01),
            "blobs" => (0.0, 2000, 0.3),
            "noise" => (0.0, 0, 1.0),
            "outliers" => (if rng.random_ratio(1, 1000) { 1e9 } else { 1.0 }, 0, 0.0),
            _ => panic!("no kind of data is called {kind}"),
        };
        let centre = &mut SmallRng::seed_from_u64(rng.random_range(0..centres.max(1)));
        for x in row.iter_mut() {
            let centre = centres.min(1) as f32 * centre.sample::<f32, _>(StandardNormal);
            *x = scale * *x + centre + noise * rng.sample::<f32, _>(StandardNormal);
        }
        row.copy_from_slice(&space.point(row));
    });
    rows
}

fn measure_accuracy(router: &Router, scoring: Scoring, queries: &[f32]) {
    /// So many centroids fit in a core's cache.
    const PART: usize = 1024;
    let mut truths = vec![[f32::INFINITY; 256]; queries.len() / DIM];
    for cells in Vec::from_iter((0..router.cell_count() as u32).map(CellId)).chunks(PART) {
        let rows = Vec::from_iter(cells.iter().flat_map(|&cell| router.centroid(cell)).copied());
        let table = ColumnTable::new(DIM, &rows);
        queries.par_chunks(DIM).zip(&mut truths).for_each(|(point, truth)| {
            for (&cell, rough) in cells.iter().zip(table.scores(scoring, point)) {
                if rough < truth[255] {
                    let score = scoring.score(point, router.centroid(cell));
                    let rank = truth[..255].partition_point(|&better| better < score);
                    truth.copy_within(rank..255, rank + 1);
                    truth[rank] = score;
                }
            }
        });
    }
    let found = |count: usize| {
        let found = |(point, truth): (&[f32], &[f32; 256])| {
            let near = router.nearest(scoring, point, count);
            near.iter().filter(|near| near.1 <= truth[count - 1]).count()
        };
        100.0 * queries.chunks(DIM).zip(&truths).map(found).sum::<usize>() as f64
            / (count * truths.len()) as f64
    };
    println!("found of the nearest 1, 4, 16, 256: {:.1?}%", [1, 4, 16, 256].map(found));
}

/// Prints the median time of a call, over batches of them.
fn time<T>(what: &str, points: &[f32], mut call: impl FnMut(&[f32]) -> T) {
    const BATCH: usize = 100;
    let batch = |points: &[f32]| {
        let started = Instant::now();
        points.chunks(DIM).for_each(|point| _ = black_box(call(point)));
        started.elapsed() / BATCH as u32
    };
    let mut times = Vec::from_iter(points.chunks(BATCH * DIM).map(batch));
    times.sort();
    println!("{what}: {:.1?}", times[times.len() / 2]);
}
