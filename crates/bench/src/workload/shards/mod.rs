//! An experiment: the one graph against ten independent shard graphs on the same engine.
//!
//! A shard is a collection of one partition, so its searches never leave a server. The client asks
//! several and merges their answers. Rows are dealt out at random, and then every shard is asked,
//! or by place, and then only the nearest few are.

mod drive;
mod load;
mod system;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use trellis_standin::{DIM, ExactSearch, Standin, Stream};
use trellis_types::Metric;

use self::drive::{Load, Outcome, Questions};
use self::system::{Setting, Sharding, System};

const SHARDS: usize = 10;
/// Queries whose neighbours are known: this many to tune with, and as many others to score with.
const KNOWN: usize = 4000;
const UNKNOWN: usize = 600_000;
const KS: [u32; 2] = [10, 100];
/// The recall that settings are tuned to. It leaves room for chance in the queries that score.
const RECALL: f64 = 0.953;

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(subcommand)]
    step: Step,
    /// Holds the map of the shards by place, and the settings that were found.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long)]
    rows: u64,
    #[arg(long)]
    seed: u64,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// Import the stand-in into an empty cluster of ten servers.
    Load { sharding: Sharding, url: String },
    /// Measure three clusters alternately: the one graph, shards at random, and shards by place.
    Compare {
        #[arg(num_args = 3, required = true)]
        urls: Vec<String>,
        #[arg(long, default_value_t = 5.0)]
        seconds: f64,
        /// Threads that send searches.
        #[arg(long, default_value_t = 8)]
        threads: usize,
    },
}

/// For each k and each system, the settings that just reach the recall.
#[derive(Serialize, Deserialize)]
struct Tuned {
    truth: Vec<Vec<u64>>,
    candidates: Vec<Vec<Vec<Setting>>>,
}

pub fn run(options: &Options) -> Result<()> {
    match &options.step {
        Step::Load { sharding, url } => load::run(options, *sharding, url),
        Step::Compare { urls, seconds, threads } => {
            let shardings = [Sharding::None, Sharding::Random, Sharding::Place];
            let open =
                |(sharding, url): (_, &String)| System::open(options, sharding, url, *threads);
            let systems: Vec<_> =
                shardings.into_iter().zip(urls).map(open).collect::<Result<_>>()?;
            compare(options, &systems, Duration::from_secs_f64(*seconds))
        }
    }
}

fn compare(options: &Options, systems: &[System], span: Duration) -> Result<()> {
    let standin = Standin::new(options.seed);
    let vectors = standin.rows(Stream::queries(0), 0..(2 * KNOWN + UNKNOWN) as u64);
    let path = options.dir.join("tuned.json");
    let saved = std::fs::read(&path).ok().map(|bytes| serde_json::from_slice::<Tuned>(&bytes));
    let (truth, candidates) = match saved.transpose()? {
        Some(Tuned { truth, candidates }) => (truth, Some(candidates)),
        None => (find_truth(&standin, options.rows, &vectors[..2 * KNOWN * DIM]), None),
    };
    let questions = Questions::new(vectors, truth.clone());
    for system in systems {
        system.prime(&questions, span)?;
    }
    let tune_all = |k| systems.iter().map(|system| tune(system, &questions, k)).collect();
    let candidates = candidates.map_or_else(|| KS.into_iter().map(tune_all).collect(), Ok)?;
    let tuned = Tuned { truth, candidates };
    std::fs::write(path, serde_json::to_vec(&tuned)?)?;

    for (k, candidates) in KS.into_iter().zip(&tuned.candidates) {
        let mut entrants = Vec::new();
        for (system, candidates) in systems.iter().zip(candidates) {
            entrants.push((system, fastest(system, &questions, candidates, span / 4)?));
        }
        entrants.push((&systems[0], Setting::as_calibrated(k)));
        let mut slowest_per_s = f64::INFINITY;
        for _ in 0..3 {
            for &(system, setting) in &entrants {
                let outcome = system.measure(&questions, setting, Load::FlatOut, span)?;
                slowest_per_s = slowest_per_s.min(outcome.per_s);
                show("flat", system, setting, &outcome);
            }
        }
        for _ in 0..3 {
            for &(system, setting) in &entrants[..3] {
                let load = Load::Open { per_s: slowest_per_s / 2.0 };
                show(
                    "open",
                    system,
                    setting,
                    &system.measure(&questions, setting, load, span / 2)?,
                );
            }
        }
    }
    Ok(())
}

fn show(label: &str, system: &System, setting: Setting, outcome: &Outcome) {
    println!("{label} {:?} {setting}: {outcome}", system.sharding);
}

fn find_truth(standin: &Standin, rows: u64, queries: &[f32]) -> Vec<Vec<u64>> {
    let exact = ExactSearch { metric: Metric::L2, dim: DIM, queries, k: 100 };
    let fill = |first, out: &mut [f32]| standin.fill(Stream::BASE, first, out);
    let truth = exact.run(0..rows, fill, |_, _| true);
    truth.iter().map(|nearest| nearest.iter().map(|neighbour| neighbour.id).collect()).collect()
}

/// Each way of asking, with the narrowest beam at which it reaches the recall, if any does.
fn tune(system: &System, questions: &Questions, k: u32) -> Result<Vec<Setting>> {
    let mut candidates = Vec::new();
    for way in system.sharding.ways(k) {
        let with = |beam| Setting { beam: Some(beam), ..way };
        let reaches = |beam| anyhow::Ok(system.recall(questions, with(beam))? >= RECALL);
        let (mut narrow, mut wide) = (way.shard_k - 1, 3 * way.shard_k + 100);
        if !reaches(wide)? {
            continue;
        }
        while wide - narrow > 1 + wide / 50 {
            let middle = (narrow + wide) / 2;
            (narrow, wide) = if reaches(middle)? { (narrow, middle) } else { (middle, wide) };
        }
        candidates.push(with(wide));
    }
    Ok(candidates)
}

fn fastest(
    system: &System,
    questions: &Questions,
    candidates: &[Setting],
    span: Duration,
) -> Result<Setting> {
    let mut timed = Vec::new();
    for &setting in candidates {
        let outcome = system.measure(questions, setting, Load::FlatOut, span)?;
        show("try", system, setting, &outcome);
        timed.push((outcome.per_s, setting));
    }
    let best = timed.into_iter().max_by(|a, b| a.0.total_cmp(&b.0));
    best.map(|(_, setting)| setting).context("no setting reaches the recall")
}
