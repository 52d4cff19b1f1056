//! Measures the cells' sizes and the codes on stand-in vectors: how fast they are, and how accurate.
//!
//!     cargo run --release -p trellis-graph --example speed -- CELLS

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use rayon::prelude::*;
use trellis_graph::{BuiltVertex, DEFAULT_MAX_DEGREE, Router, build_cell};
use trellis_standin::{DIM, RowStream, Standin};
use trellis_types::{CellId, Datatype, Metric, Schema};
use trellis_vector::{Scorer, Scoring, Space, code_bytes, encode, squared_distance};

const SAMPLE_PER_CELL: usize = 40;

fn main() -> Result<(), Box<dyn Error>> {
    let cells: usize = std::env::args().nth(1).ok_or("usage: speed CELLS")?.parse()?;
    let space = Space::new(Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 });
    let draw = |stream| -> Vec<Vec<f32>> {
        let rows = Standin::new(1).rows(stream, 0..(SAMPLE_PER_CELL * cells) as u64);
        rows.par_chunks(DIM).map(|row| space.point(row)).collect()
    };
    let sample = draw(RowStream::BASE).concat();
    let points = draw(RowStream::queries(0));
    time("point", &points, |vector| space.point(vector));

    let started = Instant::now();
    let router = Router::train(DIM, &sample, cells);
    println!("trained in {:.1?} on {} threads", started.elapsed(), rayon::current_num_threads());
    let homes: Vec<CellId> = points.par_iter().map(|point| router.home(point)).collect();
    measure_sizes(&router, &homes);

    let cell = points.iter().zip(&homes).filter(|&(_, &home)| home == homes[0]);
    measure_codes(&cell.map(|(point, _)| point.clone()).collect::<Vec<_>>());
    Ok(())
}

fn measure_sizes(router: &Router, homes: &[CellId]) {
    let mut sizes = vec![0; router.cell_count()];
    homes.iter().for_each(|home| sizes[home.0 as usize] += 1);
    sizes.sort_unstable();
    let size = |percent: usize| sizes[(sizes.len() - 1) * percent / 100];
    println!(
        "cell sizes (mean {SAMPLE_PER_CELL}) at 1, 50, 99, 100%: {:?}",
        [1, 50, 99, 100].map(size)
    );
}

/// Measures encoding and scoring, on data that fits in the processor's cache.
fn measure_codes(points: &[Vec<f32>]) {
    let vertex = |point| BuiltVertex { point, neighbours: &[], place: 0 };
    let vertices: Vec<_> =
        points.iter().cycle().take(1000).map(Vec::as_slice).map(vertex).collect();
    let slab = &build_cell(CellId(0), DEFAULT_MAX_DEGREE, &vertices)[0];
    let (mut scorer, mut code) = (Scorer::default(), [0; code_bytes(DIM)]);
    time("encode", points, |point| encode(point, slab.main_anchor(), &mut code));
    time("prepare", points, |point| scorer.prepare(Scoring::L2, point, slab.main_anchor()));
    time("score 1000", points, |_| (0..1000).map(|i| scorer.score(slab.code(i))).sum::<f32>());
    time("scan 1000", points, |point| drop(black_box(slab.scan(Scoring::L2, point, 0..1000))));

    let error = |(index, point): (usize, &Vec<f32>)| {
        squared_distance(point, &slab.point(index)) / squared_distance(point, slab.main_anchor())
    };
    let mean = points.iter().enumerate().map(error).sum::<f32>() / points.len() as f32;
    println!("a code's error is {:.3} of the distance to its anchor", mean.sqrt());
}

/// Prints the time of one call, from the fastest of several rounds.
fn time<T>(name: &str, points: &[Vec<f32>], mut call: impl FnMut(&[f32]) -> T) {
    const CALLS: u32 = 500;
    let mut points = points.iter().cycle();
    let round = |_| {
        let started = Instant::now();
        points.by_ref().take(CALLS as usize).for_each(|point| _ = black_box(call(point)));
        started.elapsed() / CALLS
    };
    println!("{name}: {:.2?}", (0..20).map(round).min().expect("several rounds"));
}
