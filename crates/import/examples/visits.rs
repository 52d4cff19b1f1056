//! Judges linking's visits in a large collection without building it: which cells a vertex's true
//! neighbours are in, and how many cells a builder fetches for a partition.
//!
//!     cargo run --release -p trellis-import --example visits -- PLAN ROWS SERVERS SEED
//!
//! The plan is from `trellis bench plan --datatype f16 --zones 3`.

use std::error::Error;

use rayon::prelude::*;
use rustc_hash::FxHashSet;
use trellis_import::{AdvancePlan, Plan};
use trellis_standin::{DIM, ExactSearch, RowStream, Standin};
use trellis_types::{CellId, Datatype, Metric, Schema, ServerId};
use trellis_vector::Scoring;

const SCHEMA: Schema = Schema { dim: DIM, metric: Metric::L2, datatype: Datatype::F16 };
const VERTICES: u64 = 600;
const NEIGHBOURS: usize = 20;

fn main() -> Result<(), Box<dyn Error>> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let [file, rows, servers, seed] = &args[..] else {
        return Err("usage: visits PLAN ROWS SERVERS SEED".into());
    };
    let zone = |id: u32| (ServerId(id), Some(["a", "b", "c"][id as usize % 3]));
    let (rows, servers) = (rows.parse()?, Vec::from_iter((0..servers.parse()?).map(zone)));
    let (plan, _) = AdvancePlan::from_bytes(&std::fs::read(file)?)?.fit(SCHEMA, rows, &servers)?;
    print_fetches(&plan);
    print_kept(&plan, &Standin::new(seed.parse()?), rows);
    print_balance(&plan, &Standin::new(seed.parse()?), servers.len());
    print_ranks(&plan, &Standin::new(seed.parse()?), rows);
    Ok(())
}

fn print_fetches(plan: &Plan) {
    for (server, nearby) in [0, 30, 60].into_iter().flat_map(|id| [(id, 1024), (id, 2048)]) {
        let own = (0..).zip(&plan.owners).filter(|&(_, &it)| plan.builder(it).0 == server);
        let near = |&(cell, &owner): &(u32, &u32)| {
            let centroid = plan.router.centroid(CellId(cell));
            (owner, plan.router.nearest_widely(Scoring::L2, centroid, nearby))
        };
        let mut cells: Vec<_> = Vec::from_iter(own).par_iter().map(near).collect();
        let times = |cells: &[(u32, Vec<(CellId, f32)>)]| {
            [1, 2, 3, 4, 8].map(|batches| {
                let batches = cells.par_chunks(cells.len().div_ceil(batches));
                let fetched = |batch: &[(u32, Vec<(CellId, f32)>)]| {
                    FxHashSet::from_iter(batch.iter().flat_map(|it| &it.1).map(|it| it.0)).len()
                };
                batches.map(fetched).sum::<usize>() / cells.len()
            })
        };
        let by_number = times(&cells);
        cells.sort_by_key(|it| it.0);
        println!(
            "server {server}, {nearby} cells for each of its own, in 1, 2, 3, 4 and 8 batches: it \
             fetches {by_number:?} times its size, or {:?} in the order of partitions",
            times(&cells)
        );
    }
}

fn print_kept(plan: &Plan, standin: &Standin, rows: u64) {
    let (router, space) = (&plan.router, plan.router.space(SCHEMA));
    let point = |row| space.point(&standin.row(RowStream::BASE, row));
    let cells = Vec::from_iter((0..24).map(|row| router.home(&point(row))));
    let reach = Vec::from_iter(
        (0..24)
            .map(|row| 1.5 * Scoring::L2.score(&point(row), router.centroid(cells[row as usize]))),
    );
    let found: Vec<(usize, Vec<f32>)> = (0..rows / 2)
        .into_par_iter()
        .filter_map(|row| {
            let p = point(row);
            (0..24).find(|&at| Scoring::L2.score(&p, router.centroid(cells[at])) < reach[at])?;
            let home = router.home(&p);
            Some((cells.iter().position(|&it| it == home)?, p))
        })
        .collect();
    (0..24).into_par_iter().for_each(|at| {
        let near = router.nearest_widely(Scoring::L2, router.centroid(cells[at]), 4096);
        let (mut sums, mut n) = (vec![(0.0, 0); near.len()], 0);
        for (_, p) in found.iter().filter(|it| it.0 == at) {
            let mut order = Vec::from_iter(
                near.iter()
                    .enumerate()
                    .map(|(i, c)| (Scoring::L2.score(p, router.centroid(c.0)), i)),
            );
            order.sort_by(|a, b| a.0.total_cmp(&b.0));
            for rank in 1..=160 {
                let s = &mut sums[order[rank].1];
                s.0 += (160.0 / rank as f32).powi(2) - 1.0;
                s.1 += 1;
            }
            n += 1;
        }
        let kept = [40.0, 160.0, 640.0, 2560.0].map(|cost| {
            let k = sums.iter().filter(|s| s.0 >= cost);
            (k.clone().count(), k.map(|s| s.1).sum::<i32>() / n.max(1))
        });
        println!("{n} vertices: {kept:?}");
    });
}

fn print_balance(plan: &Plan, standin: &Standin, servers: usize) {
    const SAMPLE: u64 = 4_000_000;
    let space = plan.router.space(SCHEMA);
    let home = |row| plan.router.home(&space.point(&standin.row(RowStream::queries(0), row)));
    let (mut built, mut stored) = (vec![0.0; servers], vec![0.0; servers]);
    for cell in (0..SAMPLE).into_par_iter().map(home).collect::<Vec<_>>() {
        let replicas = &plan.placement[plan.owners[cell.0 as usize] as usize];
        let share = servers as f64 / SAMPLE as f64;
        built[replicas[0].0 as usize] += share;
        replicas.iter().for_each(|server| stored[server.0 as usize] += share / 3.0);
    }
    let [built, stored] = [built, stored].map(|all| all.into_iter().fold(0.0, f64::max));
    println!("over the mean, a server builds up to {built:.3} and stores up to {stored:.3}");
}

fn print_ranks(plan: &Plan, standin: &Standin, rows: u64) {
    let (router, space) = (&plan.router, plan.router.space(SCHEMA));
    let queries = &standin.rows(RowStream::BASE, rows - VERTICES..rows);
    let search = ExactSearch { metric: Metric::L2, dim: DIM, queries, k: 1 + NEIGHBOURS };
    let fill = |first, out: &mut [f32]| standin.fill(RowStream::BASE, first, out);
    let truth = search.run(0..rows, fill, |_, _| true);
    let point = |row| space.point(&standin.row(RowStream::BASE, row));
    for nearby in [1024, 2048, 4096, 8192, 16_384, 65_536] {
        let ranks = truth.par_iter().flat_map_iter(|nearest| {
            let own = point(nearest[0].id);
            let centroid = router.centroid(router.home(&own));
            let mut cells = router.nearest_widely(Scoring::L2, centroid, nearby);
            cells.iter_mut().for_each(|it| it.1 = Scoring::L2.score(&own, router.centroid(it.0)));
            cells.sort_by(|a, b| a.1.total_cmp(&b.1));
            let homes = nearest[1..].iter().map(|other| router.home(&point(other.id)));
            Vec::from_iter(homes.map(|home| cells.iter().position(|it| it.0 == home)))
        });
        let ranks: Vec<_> = ranks.collect();
        let share = |most| ranks.iter().flatten().filter(|&&rank| rank <= most).count() as f64;
        let shares = [0, 16, 80, 160, 320, 640, nearby]
            .map(|most| format!("{most}: {:.3}", share(most) / ranks.len() as f64));
        println!("among {nearby} nearby cells, neighbours within rank {}", shares.join(", "));
    }
}
