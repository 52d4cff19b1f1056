//! Measures what a partition's survey for far groups costs after a few writes, in a graph with so many
//! cells, and so many far groups.
//!
//!     cargo run --release -p trellis-graph --example survey -- CELLS GROUPS

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::StandardNormal;
use trellis_graph::{Graph, GroupSurvey, Router};
use trellis_types::CellId;

const DIM: usize = 96;
const ROWS_PER_CELL: usize = 1750;
const PASSES: u32 = 1000;

fn near(centre: &[f32], spread: f32, rng: &mut StdRng) -> Vec<f32> {
    centre.iter().map(|x| x + spread * rng.sample::<f32, _>(StandardNormal)).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |nth| std::env::args().nth(nth).ok_or("usage: survey CELLS GROUPS");
    let (cells, groups): (u32, u32) = (argument(1)?.parse()?, argument(2)?.parse()?);
    let rng = &mut StdRng::seed_from_u64(1);
    let router = Router::of_cells(DIM, near(&vec![0.0; DIM * cells as usize], 1.0, rng), |_| false);
    let (mut graph, mut live) = (Graph::new(DIM, 8), Vec::new());
    for cell in (0..cells).map(CellId) {
        graph.open_cell(cell, router.centroid(cell).to_vec());
        for _ in 0..ROWS_PER_CELL {
            live.push(graph.insert(cell, &near(router.centroid(cell), 1.0, rng), 0));
        }
    }
    for cell in (0..groups).map(|group| CellId(group % cells)) {
        let centre = near(router.centroid(cell), 4.0, rng);
        live.extend((0..3).map(|_| graph.insert(cell, &near(&centre, 0.1, rng), 0)));
    }

    let mut survey = GroupSurvey::default();
    survey.advance(&graph, &router, usize::MAX);
    for writes in [1, 10, 100] {
        let (mut total, mut at_inserts) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..PASSES {
            for _ in 0..writes {
                let cell = CellId(rng.random_range(0..cells));
                let vertex = graph.insert(cell, &near(router.centroid(cell), 1.0, rng), 0);
                let started = Instant::now();
                survey.look_at_vertex(&graph, &router, vertex);
                if survey.has_new_outliers() {
                    black_box(survey.list(&graph, &router));
                }
                at_inserts += started.elapsed();
                let deleted = rng.random_range(0..live.len());
                graph.tombstone(std::mem::replace(&mut live[deleted], vertex));
            }
            let started = Instant::now();
            black_box(survey.advance(&graph, &router, usize::MAX));
            total += started.elapsed();
        }
        let (pass, insert) = (total / PASSES, at_inserts / (PASSES * writes));
        println!("{writes} inserts and as many deletes: {pass:.1?} a pass, {insert:.1?} an insert");
    }
    Ok(())
}
