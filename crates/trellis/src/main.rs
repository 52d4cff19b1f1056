//! The `trellis` program: the server, and the commands that operate it. Each has its own module.

mod append;
mod backup;
mod bad_blocks;
mod browse;
mod check;
mod cluster;
mod demo;
mod drain;
mod existing;
mod export;
mod import;
mod init;
mod interruption;
mod old_payloads;
mod output;
mod reads;
mod salvage;
mod secrets;
mod serve;
mod settings;
mod slow_log;
mod staging;
mod status;
mod vectors_first;
mod waivers;

use std::io::{stdin, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;

/// The version and the commit, as `build.rs` finds them.
const BUILD_NAME: &str = env!("TRELLIS_BUILD_NAME");

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

/// Vector search over one graph on many servers. To see it work, run `trellis demo`.
#[derive(Parser)]
#[command(name = "trellis", version = BUILD_NAME)]
enum Command {
    /// Start a local cluster, load it, search and write, kill a server, and clean up
    Demo(demo::Args),
    /// Prepare the first server of a new cluster; run it once, never from a start-up script
    Init(init::Args),
    /// Run one server
    Serve(Box<serve::Args>),
    /// Make certificates for a new cluster's servers, or for more servers later
    Certs(secrets::Certs),
    /// Make an API key, and print it
    Key(secrets::Key),
    /// Run a cluster of servers on this host
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Create or fill a collection from files: Parquet, .npy, .fbin, .fvecs and their kin
    Import(import::Args),
    /// Plan a large import beforehand, with no cluster
    Plan(import::PlanArgs),
    /// Write a collection to a Parquet file, which `import` restores
    Export(export::Args),
    /// Print the ids and payloads of the points that match a filter, in the order of a field if you like
    Scroll(browse::Scroll),
    /// Count the points that have each value of a field
    Facet(browse::Facet),
    /// Back a collection up while it serves, or restore one
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Show the servers, partitions, leaders, lag and backlogs
    Status(status::Args),
    /// Show recent slow or failed searches, and where their time went
    SlowLog(slow_log::Args),
    /// Show or change the settings of the whole cluster
    Settings(settings::Args),
    /// Verify a collection's graph and replicas, even while clients write; exit 1 on damage
    Check(check::Args),
    /// Move everything off a server, and remove it from its cluster
    Drain(drain::Args),
    /// Tell a server to stop waiting for witnesses that are gone for good
    EndWait(waivers::EndWait),
    /// Go on from what is left after the disks of a majority are lost; writes that only those had are lost
    Revive(waivers::Revive),
    /// Get every sound point out of damaged data directories, with no cluster
    Salvage(salvage::Args),
    /// Read and write a server's marker, for the server that starts this
    #[command(hide = true)]
    KeepMarker { data: PathBuf, volume: u64, folder: Option<PathBuf> },
    /// Generate data, drive load and check the answers
    Bench(Box<trellis_bench::Args>),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Demo(args) => block_on(demo::run(args)),
        Command::Init(args) => init::run(args),
        Command::Serve(args) => serve::run(*args),
        Command::Certs(args) => secrets::certs(args),
        Command::Key(args) => secrets::key(args),
        Command::Cluster(command) => cluster::run(command),
        Command::Import(args) => block_on(import::run(args)),
        Command::Plan(args) => import::plan(args),
        Command::Export(args) => block_on(export::run(args)),
        Command::Scroll(args) => block_on(browse::scroll(args)),
        Command::Facet(args) => block_on(browse::facet(args)),
        Command::Backup(command) => block_on(backup::run(command)),
        Command::Status(args) => block_on(status::run(args)),
        Command::SlowLog(args) => block_on(slow_log::run(args)),
        Command::Settings(args) => block_on(settings::run(args)),
        Command::Check(args) => block_on(check::run(args)),
        Command::Drain(args) => block_on(drain::run(args)),
        Command::EndWait(args) => block_on(waivers::end_wait(args)),
        Command::Revive(args) => block_on(waivers::revive(args)),
        Command::Salvage(args) => salvage::run(args),
        Command::KeepMarker { data, volume, folder } => {
            trellis_server::keep_marker(&data, volume, folder.as_deref(), stdin(), stdout())
                .map_err(Into::into)
        }
        Command::Bench(args) => trellis_bench::run(*args),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(command);
    // Do not wait for blocking threads, which an interrupted command may have left reading or
    // computing.
    runtime.shutdown_background();
    outcome
}
