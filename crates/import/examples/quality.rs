//! Imports a data set in one process, and measures the quality of the graph and the plan without
//! the production search.
//!
//!     cargo run --release -p trellis-import --example quality -- DIR --servers 10
//!
//! `DIR` holds `base.fbin` and `queries.fbin`. The walk here starts from a few slots of the query's
//! nearest cells, uses exact distances, and widens its beam until recall is 0.95, then 0.98.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use serde::Deserialize;
use serde::de::value::StrDeserializer;
use trellis_import::{BuildOptions, BuiltCollection, Shape, build_in_process};
use trellis_standin::{Fbin, exact_neighbours};
use trellis_store::SegmentWriter;
use trellis_types::{Address, CellId, Datatype, Metric, Schema, ServerId};
use trellis_vector::{Space, dot};

const K: usize = 10;
const ENTRY_CELLS: usize = 4;
const ENTRIES_PER_CELL: usize = 16;
const WIDEST_BEAM: usize = 2000;

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    #[arg(long, default_value_t = 10)]
    servers: u32,
    #[arg(long, default_value = "l2", value_parser = metric)]
    metric: Metric,
    /// More cells than the rows call for, to time what grows with their number.
    #[arg(long)]
    cells: Option<usize>,
    #[arg(long, default_value_t = 512)]
    memory_mib: usize,
}

fn metric(name: &str) -> Result<Metric, serde::de::value::Error> {
    Metric::deserialize(StrDeserializer::new(name))
}

struct Subject {
    built: BuiltCollection,
    space: Space,
    base: Vec<f32>,
    /// The address of each row, and the row in each slot of each cell.
    addresses: Vec<Address>,
    rows: Vec<Vec<usize>>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let base = Fbin::open(args.dir.join("base.fbin"))?;
    let schema = Schema { dim: base.dim, metric: args.metric, datatype: Datatype::F32 };
    let (ids, mut base): (Vec<u64>, _) = ((0..base.rows).collect(), base.read_all()?);
    if args.metric == Metric::Cosine {
        for row in base.chunks_exact_mut(schema.dim) {
            let length = dot(row, row).sqrt();
            row.iter_mut().for_each(|x| *x /= length);
        }
    }
    let started = Instant::now();
    let usual = Shape::new(ids.len() as u64, args.servers as usize);
    let options = BuildOptions {
        shape: args.cells.map(|cells| Shape { cells, ..usual }),
        memory_bytes: args.memory_mib << 20,
        ..BuildOptions::new(schema, args.servers)
    };
    let built = build_in_process(&options, &ids, &base)?;
    println!("built in {:.1?} on {} threads", started.elapsed(), rayon::current_num_threads());

    let subject = Subject::new(built, schema, base);
    let queries = Fbin::open(args.dir.join("queries.fbin"))?.read_all()?;
    let exact = exact_neighbours(args.metric, schema.dim, &subject.base, &queries, K);
    let truth: Vec<Vec<Address>> = (exact.iter())
        .map(|near| near[..K].iter().map(|hit| subject.addresses[hit.id as usize]).collect())
        .collect();
    subject.report_layout(&truth);
    let mut searches = Vec::from_iter(queries.chunks_exact(schema.dim).zip(&truth).zip(&exact));
    searches.sort_by(|a, b| b.1[K - 1].distance.total_cmp(&a.1[K - 1].distance));
    let searches = Vec::from_iter(searches.into_iter().map(|(search, _)| search));
    subject.report_walk("all queries", &searches);
    subject.report_walk("sparsest tenth", &searches[..searches.len() / 10]);
    Ok(())
}

impl Subject {
    fn new(built: BuiltCollection, schema: Schema, base: Vec<f32>) -> Self {
        let mut listed: Vec<_> =
            built.partitions.iter().flat_map(|part| part.assembled.directory.clone()).collect();
        listed.par_sort_unstable();
        let addresses = listed.iter().map(|&(_, address)| address).collect();
        listed.par_sort_unstable_by_key(|&(_, address)| address);
        let mut rows = vec![Vec::new(); built.plan.owners.len()];
        listed.iter().for_each(|&(id, address)| {
            rows[address.cell.0 as usize].push(id.to_integer() as usize)
        });
        Self { space: built.plan.router.space(schema), built, base, addresses, rows }
    }

    /// Where the true neighbours lie: in how many blocks, and on how many servers.
    fn report_layout(&self, truth: &[Vec<Address>]) {
        let block_rows = SegmentWriter::rows_per_block(&self.space.schema(), false) as u32;
        let (mut blocks, mut on_best, mut further_servers) = (0, 0, 0);
        let mut best_for = BTreeMap::<ServerId, f64>::new();
        for near in truth {
            let block = |&address: &Address| {
                let place = self.graph(address.cell).place(address).expect("a vertex");
                let row = place - SegmentWriter::place_of_row(0);
                (self.owner(address.cell), row / block_rows)
            };
            blocks += near.iter().map(block).collect::<BTreeSet<_>>().len();
            let mut left: Vec<_> = near.iter().map(|address| self.servers(address.cell)).collect();
            while !left.is_empty() {
                let mut held = BTreeMap::<ServerId, usize>::new();
                left.iter().copied().flatten().for_each(|&id| *held.entry(id).or_default() += 1);
                let most = held.values().copied().max().unwrap_or(0);
                held.retain(|_, count| *count == most);
                if left.len() == K {
                    on_best += most;
                    held.keys().for_each(|&id| {
                        *best_for.entry(id).or_default() += 1.0 / held.len() as f64
                    });
                } else {
                    further_servers += 1;
                }
                left.retain(|servers| held.keys().take(1).all(|best| !servers.contains(best)));
            }
        }
        let mut stored = BTreeMap::<ServerId, f64>::new();
        for (cell, rows) in (0..).zip(&self.rows) {
            for &id in self.servers(CellId(cell)) {
                *stored.entry(id).or_default() += rows.len() as f64;
            }
        }
        let unevenness = |loads: &BTreeMap<ServerId, f64>| {
            loads.values().copied().fold(0.0, f64::max) * stored.len() as f64
                / loads.values().sum::<f64>()
        };
        let mean = |total: usize| total as f64 / truth.len() as f64;
        println!(
            "top {K}: {:.2} blocks, {:.2} on the best server, {:.3} further servers; \
             most over mean: stored {:.3}, best server {:.3}",
            mean(blocks),
            mean(on_best),
            mean(further_servers),
            unevenness(&stored),
            unevenness(&best_for),
        );
    }

    fn report_walk(&self, name: &str, searches: &[(&[f32], &Vec<Address>)]) {
        let (mut beam, mut last) = (K, [0.0; 3]);
        let mut recalls = [0.95, 0.98].into_iter().peekable();
        while recalls.peek().is_some() && beam <= WIDEST_BEAM {
            let totals = searches.par_iter().map(|(query, truth)| self.walk(query, beam, truth));
            let totals = totals.reduce(|| [0; 3], |a, b| std::array::from_fn(|at| a[at] + b[at]));
            let now = totals.map(|total| total as f64 / searches.len() as f64);
            while let Some(recall) = recalls.next_if(|recall| now[0] >= recall * K as f64) {
                let part = (recall * K as f64 - last[0]) / (now[0] - last[0]);
                let between = |at: usize| last[at] + part * (now[at] - last[at]);
                let (steps, codes) = (between(1), between(2));
                println!("{name}, recall {recall}: {steps:.1} steps, {codes:.0} codes");
            }
            (beam, last) = (beam + beam / 4, now);
        }
    }

    /// Returns how many true neighbours the walk found, and how many vertices it expanded and
    /// scored.
    fn walk(&self, query: &[f32], width: usize, truth: &[Address]) -> [usize; 3] {
        let scoring = self.space.scoring();
        let score = |address: Address| {
            let row = self.rows[address.cell.0 as usize][address.slot as usize];
            (scoring.score(query, &self.base[row * query.len()..][..query.len()]), address, false)
        };
        let entries = |(cell, _): (CellId, f32)| {
            let slots = self.rows[cell.0 as usize].len();
            let step = slots.div_ceil(ENTRIES_PER_CELL).max(1);
            (0..slots as u32).step_by(step).map(move |slot| Address { cell, slot })
        };
        let near = self.built.plan.router.nearest(scoring, &self.space.point(query), ENTRY_CELLS);
        let mut seen = FxHashSet::from_iter(near.into_iter().flat_map(entries));
        let (mut beam, mut expanded) = (Vec::from_iter(seen.iter().copied().map(score)), 0);
        loop {
            beam.sort_by(|a, b| a.0.total_cmp(&b.0));
            beam.truncate(width);
            let Some((_, address, done)) = beam.iter_mut().find(|(_, _, done)| !done) else {
                break;
            };
            *done = true;
            expanded += 1;
            let neighbours = self.graph(address.cell).neighbours(*address);
            beam.extend(neighbours.filter(|&next| seen.insert(next)).map(score));
        }
        [
            beam.iter().filter(|(_, address, _)| truth.contains(address)).count(),
            expanded,
            seen.len(),
        ]
    }

    fn owner(&self, cell: CellId) -> usize {
        self.built.plan.owners[cell.0 as usize] as usize
    }

    fn servers(&self, cell: CellId) -> &[ServerId] {
        &self.built.plan.placement[self.owner(cell)]
    }

    fn graph(&self, cell: CellId) -> &trellis_graph::Graph {
        &self.built.partitions[self.owner(cell)].assembled.graph
    }
}
