//! Times all that a walk asks of the graph and the router, without the walk's own bookkeeping.
//!
//!     cargo run --release -p trellis-import --example access -- --rows 10000000 --keep FILE
//!
//! It imports stand-in vectors, records the batches of a plain beam search for each query, and then
//! replays them through the accessor on several threads at once. Lastly it links some of the queries
//! into the graph, one step at a time for all, so that each step finds the caches cold as on a server.

use std::error::Error;
use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use trellis_graph::{
    AccessScratch, Accessor, DEFAULT_MAX_DEGREE, Graph, Graphs, LINKING_CANDIDATES, Neighbour,
    Router, Scored, Slab, nearest_first, prune,
};
use trellis_import::{BuildOptions, build_in_process};
use trellis_standin::{DIM, RowStream, Standin};
use trellis_types::{Address, CellId, Datatype, Metric, Schema, format};
use trellis_vector::{Cut, Scoring, prefetch};

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

const QUERIES_PER_THREAD: usize = 2000;
const OFFERS_AT_ONCE: usize = 48;
const BEAM: usize = 100;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    /// The stand-in's components are cut short, or repeated, to this many.
    #[arg(long, default_value_t = DIM)]
    dim: usize,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// A file that keeps the imported graph from one run to the next.
    #[arg(long)]
    keep: PathBuf,
}

/// The router, each cell's partition, and every slab.
type Kept<Bytes> = (Bytes, Vec<u32>, Vec<Bytes>);

/// The vertices that one round of a walk scores, and those that it then expands.
type Round = (Vec<Address>, Vec<Address>);

#[derive(Clone)]
#[repr(align(64))]
struct Line(u64);

struct Collection {
    router: Router,
    owners: Vec<u32>,
    graphs: Vec<Graph>,
}

fn main() -> Result<(), Box<dyn Error>> {
    trellis_allocator::tune();
    let Args { rows, dim, threads, keep } = Args::parse();
    let schema = Schema { dim, metric: Metric::L2, datatype: Datatype::F16 };
    if !keep.exists() {
        std::fs::write(&keep, postcard::to_stdvec(&import(schema, rows)?)?)?;
    }
    let collection = Collection::load(postcard::from_bytes(&std::fs::read(keep)?)?)?;
    let (router, space) = (&collection.router, collection.router.space(schema));
    let queries = vectors(RowStream::queries(0), (threads * QUERIES_PER_THREAD) as u64, dim);
    let points = Vec::from_iter(queries.chunks(dim).map(|query| space.query_point(query)));
    let walks: Vec<_> = points.par_iter().map(|point| collection.record_walk(point)).collect();

    let mean = |count: fn(&[Round]) -> usize| {
        walks.iter().map(|walk| count(walk)).sum::<usize>() / walks.len()
    };
    println!(
        "{} rounds, {} steps, {} codes, {} cells; {:.1} bytes a vector",
        mean(<[Round]>::len),
        mean(|walk| walk.iter().map(|round| round.1.len()).sum()),
        mean(|walk| walk.iter().map(|round| round.0.len()).sum()),
        mean(|walk| FxHashSet::from_iter(walk.iter().flat_map(|r| &r.0).map(|at| at.cell)).len()),
        collection.graphs.iter().map(Graph::memory_bytes).sum::<usize>() as f64 / rows as f64
    );
    time("route", &walks, |query, ()| {
        _ = black_box(router.nearest(Scoring::L2, &points[query], 16))
    });
    time("route widely", &walks, |query, ()| {
        black_box(router.nearest_widely(Scoring::L2, &points[query], 256));
    });
    time("scan a cell", &walks, |query, (scratch, hits): &mut (_, Vec<_>)| {
        let graph_of = |cell| collection.graph_of(cell);
        let mut accessor = Accessor::new(
            Scoring::L2,
            &points[query],
            Graphs { owners: &collection.owners, of: &graph_of },
            scratch,
        );
        for slab in accessor.slabs(CellId((query % router.cell_count()) as u32)) {
            accessor.scan(slab.id(), 0.0, 2.0, hits);
        }
    });
    time("walk", &walks, |query, (scratch, scored): &mut (_, _)| {
        let graph_of = |cell| collection.graph_of(cell);
        let mut accessor = Accessor::new(
            Scoring::L2,
            &points[query],
            Graphs { owners: &collection.owners, of: &graph_of },
            scratch,
        );
        for (targets, sources) in &walks[query] {
            accessor.score(targets, Cut::on_floor(0.0, 2.0), scored);
            black_box(accessor.neighbours(sources));
        }
    });
    // The least that those batches can cost: one line for each row and each list, and nothing else.
    let lines = vec![Line(1); 2 * rows as usize];
    time("roofline", &walks, |query, sum: &mut u64| {
        for (salt, batch) in walks[query].iter().flat_map(|round| [(0, &round.0), (1, &round.1)]) {
            // The sum's top bit is zero, but makes each batch wait for the one before.
            let salt = salt + (*sum >> 63);
            let line = |address: &Address| {
                let hash = (2 * address.packed() + salt).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
                &lines[((hash * lines.len() as u64) >> 32) as usize].0
            };
            batch.iter().map(line).for_each(prefetch);
            *sum = black_box(batch.iter().map(line).sum());
        }
    });
    collection.time_linking(&points[..QUERIES_PER_THREAD], &walks);
    Ok(())
}

/// Prints the median and the mean time of `work` for a query. Each thread has its own buffers.
fn time<B: Default>(name: &str, walks: &[Vec<Round>], work: impl Fn(usize, &mut B) + Sync) {
    let run = |thread: usize| {
        let mut buffers = B::default();
        Vec::from_iter((0..3 * QUERIES_PER_THREAD).map(|nth| {
            let query = thread * QUERIES_PER_THREAD + nth % QUERIES_PER_THREAD;
            // A real walk has its batches in the cache.
            black_box(walks[query].clone());
            let began = Instant::now();
            work(query, &mut buffers);
            1e6 * began.elapsed().as_secs_f64()
        }))
    };
    let mut micros: Vec<f64> = std::thread::scope(|scope| {
        let spawn = |thread| {
            let named = std::thread::Builder::new().name(name.into());
            named.spawn_scoped(scope, move || run(thread)).expect("a thread")
        };
        let running = Vec::from_iter((0..walks.len() / QUERIES_PER_THREAD).map(spawn));
        running.into_iter().flat_map(|thread| thread.join().expect("no panic")).collect()
    });
    micros.sort_by(f64::total_cmp);
    let mean = micros.iter().sum::<f64>() / micros.len() as f64;
    println!("{name}: median {:.2} µs, mean {mean:.2} µs", micros[micros.len() / 2]);
}

fn vectors(stream: RowStream, rows: u64, dim: usize) -> Vec<f32> {
    let (standin, mut vectors) = (Standin::new(7), vec![0.0; rows as usize * dim]);
    vectors.par_chunks_mut(dim).enumerate().for_each(|(row, vector)| {
        let components = standin.row(stream, row as u64).into_iter().cycle();
        vector.iter_mut().zip(components).for_each(|(to, from)| *to = from);
    });
    vectors
}

fn import(schema: Schema, rows: u64) -> Result<Kept<Vec<u8>>, Box<dyn Error>> {
    let (ids, vectors) = (Vec::from_iter(0..rows), vectors(RowStream::BASE, rows, schema.dim));
    let built = build_in_process(&BuildOptions::new(schema, 10), &ids, &vectors)?;
    drop(vectors);
    let slabs = built.partitions.iter().flat_map(|partition| partition.assembled.graph.all_slabs());
    let slabs = slabs.map(|slab| slab.to_bytes()).collect();
    Ok((format::encode(&*built.plan.router), built.plan.owners.clone(), slabs))
}

impl Collection {
    fn load((router, owners, slabs): Kept<&[u8]>) -> Result<Self, Box<dyn Error>> {
        let router: Router = format::decode(router)?;
        let partitions = owners.iter().max().map_or(0, |&last| last as usize + 1);
        let mut graphs = vec![Graph::new(router.dim(), DEFAULT_MAX_DEGREE); partitions];
        let slabs = slabs.into_iter().map(|bytes| Slab::from_bytes(bytes).map(Arc::new));
        let slabs = slabs.collect::<Result<Vec<_>, _>>()?;
        for slabs in slabs.chunk_by(|a, b| a.id().cell == b.id().cell) {
            let cell = slabs[0].id().cell;
            graphs[owners[cell.0 as usize] as usize].put_cell(cell, slabs.to_vec());
        }
        Ok(Self { router, owners, graphs })
    }

    fn graph_of(&self, cell: CellId) -> Option<&Graph> {
        self.graphs.get(*self.owners.get(cell.0 as usize)? as usize)
    }

    fn graph_mut(&mut self, cell: CellId) -> &mut Graph {
        &mut self.graphs[self.owners[cell.0 as usize] as usize]
    }

    fn time_linking(mut self, points: &[Vec<f32>], walks: &[Vec<Round>]) {
        self.graphs.iter_mut().for_each(|graph| drop(graph.rotate_journal()));
        let report =
            |name, spent: Duration| println!("{name}: {:.1?}", spent / points.len() as u32);
        let (mut pruning, mut links) = (Duration::ZERO, Vec::new());
        for (point, walk) in points.iter().zip(walks) {
            let near = walk.iter().flat_map(|round| &round.1).rev().take(LINKING_CANDIDATES);
            let near = Vec::from_iter(near.filter_map(|&at| {
                let graph = self.graph_of(at.cell)?;
                Some((at, graph.point(at)?, graph.radius(at)))
            }));
            let began = Instant::now();
            let candidates = near.iter().map(|(_, point, radius)| (&point[..], *radius));
            let chosen = prune(point, candidates, DEFAULT_MAX_DEGREE, Scoring::L2);
            let (edges, radius) = nearest_first(&chosen, |position| near[position].0);
            pruning += began.elapsed();
            let home = self.router.home(point);
            links.push((self.graph_mut(home).insert(home, point, 0), edges, radius));
        }
        report("prune", pruning);

        let began = Instant::now();
        for (vertex, edges, radius) in &links {
            self.graph_mut(vertex.cell).link_with_radius(*vertex, edges, *radius);
        }
        report("link", began.elapsed());

        let mut offers = vec![Vec::new(); self.graphs.len()];
        for (vertex, edges, _) in &links {
            for &Neighbour { address: from, distance } in edges {
                let owner = self.owners[from.cell.0 as usize];
                offers[owner as usize].push((from, Neighbour { address: *vertex, distance }));
            }
        }
        let began = Instant::now();
        for (graph, offers) in self.graphs.iter_mut().zip(&offers) {
            for batch in offers.chunks(OFFERS_AT_ONCE) {
                graph.prefetch_to_change(&Vec::from_iter(batch.iter().map(|offer| offer.0)), &[]);
                batch.iter().for_each(|&(from, to)| _ = graph.place_back_edge(from, to, None));
            }
        }
        report("plan and splice back-edges", began.elapsed());
    }

    fn record_walk(&self, point: &[f32]) -> Vec<Round> {
        let (graph_of, mut scratch) = (|cell| self.graph_of(cell), AccessScratch::default());
        let mut accessor = Accessor::new(
            Scoring::L2,
            point,
            Graphs { owners: &self.owners, of: &graph_of },
            &mut scratch,
        );
        let (mut targets, mut scored) = (Vec::new(), Scored::default());
        for (cell, _) in self.router.nearest(Scoring::L2, point, 4) {
            accessor.entries(cell, &mut targets);
        }
        // Each candidate's score, and its address until it has been expanded.
        let mut beam: Vec<(f32, Option<Address>)> = Vec::new();
        let (mut seen, mut rounds, mut steps) = (FxHashSet::default(), Vec::new(), 0);
        while !targets.is_empty() {
            targets.retain(|&target| seen.insert(target));
            accessor.score(&targets, Cut::NONE, &mut scored);
            beam.extend(scored.live.iter().map(|hit| (hit.score, Some(hit.address))));
            beam.sort_by(|a, b| a.0.total_cmp(&b.0));
            beam.truncate(BEAM);
            let sources = beam.iter_mut().filter_map(|candidate| candidate.1.take());
            let sources = Vec::from_iter(sources.take(16.min(2 + steps / 2)));
            steps += sources.len();
            rounds.push((targets.clone(), sources.clone()));
            targets = accessor.neighbours(&sources);
        }
        rounds
    }
}
