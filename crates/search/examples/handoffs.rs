//! Counts the work of searches over a cluster that is held in one process, at several settings.
//!
//!     cargo run --release -p trellis-search --example handoffs -- DATA WORK SERVERS BEAM/GAIN[/SLACK]...
//!
//! `DATA` holds `base.fbin`, `queries.fbin` and `truth.ibin`. The index is built into `WORK` on the
//! first run, and kept for the next. With `ONE_SERVER` set, one server holds all of that index.

#[allow(dead_code)]
#[path = "../tests/searches/rig.rs"]
mod rig;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rayon::prelude::*;
use trellis_build::{Options, Plan, build_in_process};
use trellis_search::{Answer, Request};
use trellis_standin::{Fbin, read_truth};
use trellis_store::{Blobs, Disk, Index, Manifest, RealDisk};
use trellis_types::{PartitionId, Schema, Tuning};

use self::rig::{Rig, request};

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

const K: usize = 10;

fn main() -> Result<()> {
    trellis_allocator::tune();
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [data, work, servers, settings @ ..] = &args[..] else {
        anyhow::bail!("usage: handoffs DATA WORK SERVERS BEAM/GAIN[/SLACK]...");
    };
    let data = Path::new(data);
    let queries = Fbin::open(data.join("queries.fbin"))?;
    let schema =
        Schema { dim: queries.dim, metric: Default::default(), datatype: Default::default() };
    let queries = queries.read_all()?;
    let truth = read_truth(data.join("truth.ibin"))?;
    let (mut plan, indexes) = open_or_build(schema, data, Path::new(work), servers.parse()?)?;

    if std::env::var("ONE_SERVER").is_ok() {
        plan.placement.fill(vec![trellis_types::ServerId(1)]);
    }
    println!("setting        recall steps records hand-offs p99 bytes/hop busiest    us");
    for setting in settings {
        let tuning = Some(parse(setting).context("a setting is BEAM/GAIN or BEAM/GAIN/SLACK")?);
        let began = cpu_seconds()?;
        let run = |queries: &[f32]| {
            let mut rig = Rig::new(schema, &plan, &indexes);
            let tuned = |query| Request { tuning, ..request(query, K) };
            let answers = queries.chunks(schema.dim).map(|query| rig.search(tuned(query)).unwrap());
            (answers.collect::<Vec<Answer>>(), rig.bytes_sent)
        };
        let (answers, bytes): (Vec<_>, Vec<_>) =
            queries.par_chunks(2500 * schema.dim).map(run).unzip();
        let answers = answers.concat();
        let bytes = bytes.iter().sum::<usize>() as f64;
        let micros = (cpu_seconds()? - began) * 1e6 / answers.len() as f64;

        let count = answers.len() as f64;
        let mean = |of: fn(&Answer) -> usize| answers.iter().map(of).sum::<usize>() as f64 / count;
        let found = answers.iter().zip(&truth).map(|(answer, truth)| {
            let kth = truth[K - 1].distance * 1.000_01;
            answer.hits.iter().filter(|hit| hit.distance <= kth).count()
        });
        let recall = found.sum::<usize>() as f64 / count / K as f64;
        let mut handoffs: Vec<usize> = answers.iter().map(|a| a.trace.handoffs()).collect();
        handoffs.sort_unstable();
        let mut turns = std::collections::BTreeMap::new();
        for &server in answers.iter().flat_map(|answer| &answer.trace.servers) {
            *turns.entry(server).or_insert(0.0) += 1.0;
        }
        let busiest = turns.values().copied().fold(0.0, f64::max) * turns.len() as f64;
        println!(
            "{setting:14} {recall:.4} {:5.1} {:7.2} {:9.2} {:3} {:9.0} {:7.2} {micros:5.0}",
            mean(|answer| answer.trace.steps as usize),
            mean(|answer| answer.trace.reads as usize),
            mean(|answer| answer.trace.handoffs()),
            handoffs[handoffs.len() * 99 / 100],
            bytes / handoffs.iter().sum::<usize>().max(1) as f64,
            busiest / turns.values().sum::<f64>(),
        );
    }
    Ok(())
}

/// The time that this process has spent outside the kernel.
fn cpu_seconds() -> Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    Ok(stat.split(' ').nth(13).context("no user time")?.parse::<f64>()? / 100.0)
}

fn parse(setting: &str) -> Option<Tuning> {
    let numbers: Vec<f32> = setting.split('/').map(|n| n.parse().ok()).collect::<Option<_>>()?;
    let [beam, min_gain] = *numbers.first_chunk()?;
    Some(Tuning {
        beam: beam as u32,
        min_gain,
        slack: numbers.get(2).copied(),
        familiar_distance: f32::MAX,
    })
}

fn open_or_build(
    schema: Schema,
    data: &Path,
    work: &Path,
    servers: u32,
) -> Result<(Plan, Vec<Index>)> {
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(work)?);
    let saved = work.join("plan");
    if !saved.exists() {
        let vectors = Fbin::open(data.join("base.fbin"))?.read_all()?;
        let ids: Vec<u64> = (0..(vectors.len() / schema.dim) as u64).collect();
        let mut options = Options::new(schema, servers);
        options.servers.values_mut().for_each(|own| *own = disk.clone());
        let built = build_in_process(&options, &ids, &vectors)?;
        let mut manifests = Vec::new();
        for partition in &built.partitions {
            let graph = &partition.assembled.graph;
            let segment = partition.assembled.segment;
            manifests.push(Manifest::first(&partition.blobs, graph, segment)?);
        }
        std::fs::write(&saved, postcard::to_stdvec(&(&*built.plan, manifests))?)?;
    }
    let (plan, manifests): (Plan, Vec<Manifest>) = postcard::from_bytes(&std::fs::read(saved)?)?;
    let load = |(position, manifest)| {
        Index::load(&Blobs::new(disk.clone(), PartitionId(position as u32 + 1)), schema, manifest)
    };
    Ok((plan, manifests.par_iter().enumerate().map(load).collect::<Result<_, _>>()?))
}
