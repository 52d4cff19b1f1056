//! Runs a range of seeds in parallel, or replays one with its log.

use std::process::ExitCode;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use clap::Parser;
use rayon::iter::{ParallelBridge, ParallelIterator};
use trellis_sim::{Revived, RunSummary};
use xxhash_rust::xxh3::xxh3_64_with_seed;

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

/// Simulates a Trellis cluster through faults, and checks its promises.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Start no more seeds after this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
    /// Print what happens: `info` for faults and elections, `debug` for requests too, `trace` for batons.
    #[arg(long, value_name = "FILTER")]
    log: Option<String>,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if let Some(filter) = &args.log {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let (start, failures) = (Instant::now(), AtomicUsize::new(0));
    let passed: Vec<RunSummary> = (args.first..args.first + args.count)
        .take_while(|_| failures.load(Ordering::Relaxed) < args.max_failures)
        .par_bridge()
        .filter_map(|seed| {
            let report = |breach: &_| {
                failures.fetch_add(1, Ordering::Relaxed);
                println!("seed {seed}: {breach}");
            };
            trellis_sim::run(seed).inspect_err(report).ok()
        })
        .collect();

    let failures = failures.into_inner();
    let total = |field: fn(&RunSummary) -> u64| passed.iter().map(field).sum::<u64>();
    println!(
        "{} simulated seconds, {} events, {} faults, {} generations",
        total(|run| run.simulated.as_secs()),
        total(|run| run.events),
        total(|run| run.faults),
        total(|run| run.generations),
    );
    println!(
        "{} servers joined and {} were drained; {} cells were split off, {} merged, {} vectors reassigned",
        total(|run| run.reshaping.joins),
        total(|run| run.reshaping.removals),
        total(|run| run.reshaping.splits),
        total(|run| run.reshaping.merges),
        total(|run| run.reshaping.reassignments),
    );
    println!(
        "collections: {} creates, {} imports and {} drops succeeded; {} imports did not, \
         and {} drops came while cells or replicas were moving; {} switches of the alias",
        total(|run| run.life_cycles.creates),
        total(|run| run.life_cycles.imports),
        total(|run| run.life_cycles.drops),
        total(|run| run.life_cycles.failed_imports),
        total(|run| run.life_cycles.drops_amid_moves),
        total(|run| run.life_cycles.switches),
    );
    println!(
        "writes: {} saved, {} refused, {} unknown",
        total(|run| run.saved_writes),
        total(|run| run.refused_writes),
        total(|run| run.unknown_writes),
    );
    println!(
        "searches: {} answered, {} bound to find a saved vector, {} hand-offs",
        total(|run| run.searches),
        total(|run| run.bound_to_find),
        total(|run| run.handoffs),
    );
    println!(
        "{} searches were partial, {} for a pointer that was gone; {} clocks stopped while cells changed",
        total(|run| run.partial_searches),
        total(|run| run.outlasted_pointers),
        total(|run| run.reshaping.stopped_clocks),
    );
    println!(
        "disks: {} volumes were rolled back, {} of them with every witness down, {} to the \
         cluster's growth and {} into a split; {} failed to mount; \
         {} machines went back with their memory; {} writes to blobs and {} to logs were lost",
        total(|run| run.losses.rollbacks),
        total(|run| run.losses.unwitnessed_rollbacks),
        total(|run| run.losses.early_rollbacks),
        total(|run| run.losses.rollbacks_into_splits),
        total(|run| run.losses.unmounted_volumes),
        total(|run| run.losses.reverted_memories),
        total(|run| run.losses.blob_writes),
        total(|run| run.losses.log_writes),
    );
    println!(
        "after two lost disks, {} collections took writes and {} were read-only",
        total(|run| (run.revived == Some(Revived::Writable)).into()),
        total(|run| (run.revived == Some(Revived::ReadOnly)).into()),
    );
    // The digest is a sum, so that it does not depend on the order in which the seeds ended.
    let hash = |run: &RunSummary| xxh3_64_with_seed(&run.events.to_le_bytes(), run.fingerprint);
    let digest = passed.iter().map(hash).fold(0, u64::wrapping_add);
    println!("digest of the passing seeds' traces: {digest:016x}");
    println!("{} seeds passed and {failures} failed in {:.0?}", passed.len(), start.elapsed());
    if failures == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
