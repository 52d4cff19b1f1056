//! Times the servers' part of whole searches of stand-in vectors, in one process. The client's lookup is left out.
//!
//!     RAYON_NUM_THREADS=8 cargo run --release -p trellis-search --example walk -- FOLDER --rows 10000000
//!
//! The folder keeps the imported collection and the exact neighbours from one run to the next.

#[allow(dead_code)]
#[path = "../tests/searches/rig.rs"]
mod rig;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;
use trellis_import::{BuildOptions, Plan, build_in_process};
use trellis_search::{Answer, EngineRequest};
use trellis_standin::{DIM, ExactSearch, RowStream, Standin};
use trellis_store::{Blobs, Disk, Manifest, RealDisk, SharedIndex, VectorIndex};
use trellis_types::{Address, CellId, PartitionId, Schema, ServerId};
use trellis_vector::squared_distance;

use self::rig::{Rig, request, thread_micros};

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

/// Recall is that of the first so many queries, for at most so many results.
const CHECKED: (usize, usize) = (5000, 100);

#[derive(Parser)]
struct Args {
    folder: PathBuf,
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    /// The stand-in's components are cut short, or repeated, to this many.
    #[arg(long, default_value_t = DIM)]
    dim: usize,
    #[arg(long, default_value = "l2")]
    metric: String,
    #[arg(short, value_delimiter = ',', default_value = "10")]
    k: Vec<usize>,
    #[arg(long)]
    beam: Option<u32>,
    #[arg(long, default_value_t = 40_000)]
    queries: u64,
    #[arg(long, default_value_t = 7)]
    seed: u64,
    /// Spread the partitions over ten servers, instead of giving one server all.
    #[arg(long)]
    spread: bool,
    /// Also time the searches that link inserts.
    #[arg(long)]
    linking: bool,
}

/// The plan, each partition's manifest, and the ids of each checked query's neighbours.
type Kept = (Plan, Vec<Manifest>, Vec<Vec<u64>>);

fn main() -> Result<()> {
    trellis_allocator::tune();
    let threads = rayon::ThreadPoolBuilder::new();
    threads.start_handler(|_| trellis_allocator::keep_spares()).build_global()?;
    let args = Args::parse();
    let schema = serde_json::json!({ "dim": args.dim, "metric": args.metric, "datatype": "f16" });
    let schema: Schema = serde_json::from_value(schema)?;
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(&args.folder.join("blobs"))?);
    let standin = Standin::new(args.seed);
    let kept = args.folder.join("kept");
    if !kept.exists() {
        std::fs::write(&kept, postcard::to_stdvec(&import(&standin, schema, args.rows, &disk)?)?)?;
    }
    let (mut plan, manifests, truth): Kept = postcard::from_bytes(&std::fs::read(kept)?)?;
    if !args.spread {
        plan.placement.fill(vec![ServerId(1)]);
    }
    let load = |(at, manifest)| {
        let blobs = Blobs::new(disk.clone(), PartitionId(at as u32 + 1));
        Ok(Arc::new(SharedIndex::new(VectorIndex::load(&blobs, schema, manifest)?)))
    };
    let replicas: Vec<_> = manifests.par_iter().enumerate().map(load).collect::<Result<_>>()?;
    let cache = rig::cache_of(&replicas);
    let summaries = rig::summaries_of(schema, &plan, &replicas);
    let rig = || {
        let rig = Rig::sharing(schema, &plan, |at| replicas[at].clone());
        rig.with_summaries(&summaries).with_cache(&cache)
    };

    let queries = vectors(&standin, RowStream::queries(0), args.queries, args.dim);
    let share = args.queries as usize / rayon::current_num_threads();
    let queries = queries.par_chunks(args.dim).with_min_len(share.max(1));
    for &k in &args.k {
        let search = |rig: &mut Rig, query| {
            let (first, route) = rig.layout.route(query, |_| Some(0.0)).expect("a server");
            let request = EngineRequest { beam: args.beam, route, ..request(query, k) };
            timed(|| rig.search_via(first, request).expect("an answer"))
        };
        let (answers, micros): (Vec<Answer>, Vec<f64>) =
            queries.clone().map_init(rig, search).unzip();
        println!(
            "k = {k}: {}; {}",
            times(micros.clone()),
            work(&standin, &answers, &truth, k.min(CHECKED.1))
        );
        print_by_kind(&answers, &micros);
    }
    if args.linking {
        let link = |rig: &mut Rig, query| {
            let first = rig.layout.first_server(query, |_| Some(0.0)).expect("a server");
            let (vertex, point) =
                (Address { cell: CellId(0), slot: 0 }, rig.layout.space.point(query));
            timed(|| rig.link_via(first, vertex, point)).1
        };
        println!("linking: {}", times(queries.map_init(rig, link).collect()));
    }
    Ok(())
}

/// Also returns the thread's CPU, in µs. A profiler can be told to count only what this calls.
#[inline(never)]
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let began = thread_micros();
    (work(), thread_micros() - began)
}

fn times(mut micros: Vec<f64>) -> String {
    micros.sort_by(f64::total_cmp);
    let [median, p99] = [50, 99].map(|percent| micros[micros.len() * percent / 100]);
    let mean = micros.iter().sum::<f64>() / micros.len() as f64;
    format!("median {median:.1} µs, mean {mean:.1}, p99 {p99:.0}")
}

/// Prints the times by how many servers a search has visited, and whether it has scanned.
fn print_by_kind(answers: &[Answer], micros: &[f64]) {
    let mut kinds = BTreeMap::<_, Vec<f64>>::new();
    for (Answer { trace, .. }, &micros) in answers.iter().zip(micros) {
        kinds.entry((trace.scanned > 0, trace.handoffs().min(3))).or_default().push(micros);
    }
    for ((has_scanned, hand_offs), micros) in kinds {
        let percent = 100.0 * micros.len() as f64 / answers.len() as f64;
        let (more, scans) = (["", " or more"][hand_offs / 3], ["no", "a"][has_scanned as usize]);
        println!(
            "  {percent:4.1}% with {scans} scan, hand-offs {hand_offs}{more}: {}",
            times(micros)
        );
    }
}

fn work(standin: &Standin, answers: &[Answer], truth: &[Vec<u64>], k: usize) -> String {
    let mut found = Vec::from_iter((0..).zip(answers).zip(truth).map(|((row, answer), truth)| {
        let is_found = |&&id: &&u64| answer.hits.iter().any(|hit| hit.id == id);
        let last = standin.row(RowStream::BASE, truth[k - 1]);
        let radius = squared_distance(&standin.row(RowStream::queries(0), row), &last);
        (radius, truth[..k].iter().filter(is_found).count() as f64 / k as f64)
    }));
    found.sort_by(|a, b| b.0.total_cmp(&a.0));
    let [recall, sparsest] = [found.len(), found.len().div_ceil(10)]
        .map(|count| found[..count].iter().map(|one| one.1).sum::<f64>() / count as f64);
    let mean = |of: fn(&Answer) -> u32| {
        answers.iter().map(|answer| f64::from(of(answer))).sum::<f64>() / answers.len() as f64
    };
    format!(
        "recall {recall:.4}, {sparsest:.4} in the sparsest tenth, {:.1} steps, \
         {:.0} scanned, {:.1} reads, {:.2} hand-offs",
        mean(|answer| answer.trace.steps),
        mean(|answer| answer.trace.scanned),
        mean(|answer| answer.trace.cache_hits),
        mean(|answer| answer.trace.handoffs() as u32),
    )
}

fn vectors(standin: &Standin, stream: RowStream, rows: u64, dim: usize) -> Vec<f32> {
    let mut vectors = vec![0.0; rows as usize * dim];
    vectors.par_chunks_mut(dim).enumerate().for_each(|(row, vector)| {
        let components = standin.row(stream, row as u64).into_iter().cycle();
        vector.iter_mut().zip(components).for_each(|(to, from)| *to = from);
    });
    vectors
}

fn import(standin: &Standin, schema: Schema, rows: u64, disk: &Arc<dyn Disk>) -> Result<Kept> {
    let Schema { dim, metric, .. } = schema;
    let base = vectors(standin, RowStream::BASE, rows, dim);
    let mut options = BuildOptions::new(schema, 10);
    options.servers.values_mut().for_each(|own| *own = disk.clone());
    let built = build_in_process(&options, &Vec::from_iter(0..rows), &base)?;
    let manifests = built.partitions.iter().map(|partition| {
        Manifest::first(&partition.blobs, &partition.assembled.graph, partition.assembled.segment)
    });
    let queries = &vectors(standin, RowStream::queries(0), CHECKED.0 as u64, dim);
    let fill = |first: u64, out: &mut [f32]| {
        out.copy_from_slice(&base[first as usize * dim..][..out.len()]);
    };
    let truth = ExactSearch { metric, dim, queries, k: CHECKED.1 }.run(0..rows, fill, |_, _| true);
    let truth = truth.iter().map(|near| near.iter().map(|one| one.id).collect()).collect();
    Ok((Plan::clone(&built.plan), manifests.collect::<Result<_, _>>()?, truth))
}
