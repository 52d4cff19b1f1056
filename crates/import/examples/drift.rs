//! Simulates a collection's growth with the planner alone, adding one region of the stand-in data
//! after another, and compares the last plan with an import's. It takes seconds, where real servers
//! take minutes.
//!
//! `cargo run -p trellis-import --example drift -- --rows 1000000 --servers 10`

use std::sync::Arc;

use clap::Parser;
use rayon::prelude::*;
use trellis_graph::Router;
use trellis_import::{Plan, Shape, Tolerance};
use trellis_standin::{DIM, RowStream, Standin, exact_neighbours};
use trellis_types::{CellId, Datatype, Metric, Schema, ServerId};
use trellis_vector::Space;

const SCHEMA: Schema = Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F32 };
const QUERIES: u64 = 1000;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 500_000)]
    rows: usize,
    #[arg(long, default_value_t = 10)]
    servers: u32,
    /// Have the rows arrive from all regions at once.
    #[arg(long)]
    even: bool,
}

fn main() {
    let Args { rows, servers, even } = Args::parse();
    let (standin, space) = (Standin::new(1), Space::new(SCHEMA));
    let servers: Vec<_> = (0..servers).map(|server| (ServerId(server), None)).collect();
    let mut ids: Vec<u64> = (0..rows as u64).collect();
    if !even {
        ids.sort_by_cached_key(|&id| standin.region_of(RowStream::BASE, id));
    }
    let vectors: Vec<f32> =
        ids.par_iter().flat_map_iter(|&id| standin.row(RowStream::BASE, id)).collect();
    let points: Vec<f32> = vectors.par_chunks(DIM).flat_map_iter(|row| space.point(row)).collect();

    let placement = vec![servers.iter().take(3).map(|&(server, _)| server).collect()];
    let mut plan = Plan { router: Arc::new(Router::single(DIM)), owners: vec![0], placement };
    let (mut cells, mut generations, mut moves) = (Vec::new(), 0, 0);
    while cells.len() < rows {
        let stored = rows.min(cells.len() + (cells.len() / 31).max(10_000));
        cells.extend(homes(&plan, &points[cells.len() * DIM..stored * DIM]));
        let shape = Shape::new(stored as u64, servers.len());
        let sizes = sizes(&plan, &cells);
        let tolerance = if stored < rows { Tolerance::BUSY } else { Tolerance::IDLE };
        if plan.has_drifted(shape, &sizes, tolerance) {
            plan = plan.revise(
                shape,
                &sizes,
                &sample(&points[..stored * DIM], shape),
                &servers,
                tolerance,
            );
            let before = std::mem::replace(&mut cells, homes(&plan, &points[..stored * DIM]));
            let moved = before.iter().zip(&cells).filter(|(before, now)| before != now).count();
            println!("at {stored} rows, {:.2} of them move", moved as f64 / stored as f64);
            moves += moved;
            generations += 1;
        }
    }
    println!("{generations} generations, {:.2} moves a row", moves as f64 / rows as f64);

    let shape = Shape::new(rows as u64, servers.len());
    let sample = sample(&vectors, shape);
    let fresh = Plan::new(SCHEMA, shape, &ids[..sample.len() / DIM], &sample, &servers).unwrap();
    let queries = standin.rows(RowStream::queries(0), 0..QUERIES);
    let nearest = exact_neighbours(Metric::L2, DIM, &vectors, &queries, 10);
    let nearest: Vec<Vec<_>> =
        nearest.iter().map(|near| near.iter().map(|n| n.id as usize).collect()).collect();
    describe("grown", &plan, &cells, &nearest, servers.len());
    describe("imported", &fresh, &homes(&fresh, &points), &nearest, servers.len());
}

fn homes(plan: &Plan, points: &[f32]) -> Vec<CellId> {
    points.par_chunks(DIM).map(|point| plan.router.home(point)).collect()
}

fn sizes(plan: &Plan, cells: &[CellId]) -> Vec<u64> {
    let mut sizes = vec![0; plan.owners.len()];
    cells.iter().for_each(|cell| sizes[cell.0 as usize] += 1);
    sizes
}

fn sample(rows: &[f32], shape: Shape) -> Vec<f32> {
    let one_in = (rows.len() / DIM).div_ceil(shape.sample_rows(DIM, 256 << 20) as usize);
    rows.chunks(DIM).step_by(one_in).flatten().copied().collect()
}

fn describe(name: &str, plan: &Plan, cells: &[CellId], nearest: &[Vec<usize>], servers: usize) {
    let held = |rows: &mut dyn Iterator<Item = usize>| {
        let mut held = vec![0.0; servers];
        let holders =
            rows.flat_map(|row| &plan.placement[plan.owners[cells[row].0 as usize] as usize]);
        holders.for_each(|server| held[server.0 as usize] += 1.0);
        (held.iter().copied().fold(0.0, f64::max), held.iter().sum::<f64>() / servers as f64)
    };
    let elsewhere: f64 = nearest.iter().map(|near| 10.0 - held(&mut near.iter().copied()).0).sum();
    let ((most, mean), sizes) = (held(&mut (0..cells.len())), sizes(plan, cells));
    println!(
        "{name}: {:.2} of the 10 nearest are not on the best server, the fullest server has {:.2} \
         times the mean, {} cells of which {} hold rows, a row's cell has {} rows",
        elsewhere / nearest.len() as f64,
        most / mean,
        sizes.len(),
        sizes.iter().filter(|&&size| size > 0).count(),
        sizes.iter().map(|size| size * size).sum::<u64>() / cells.len() as u64,
    );
}
