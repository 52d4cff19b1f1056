//! The command line of `trellis bench`.

use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use serde::{Deserialize, Serialize};
use trellis_api::limits::{DEFAULT_DEADLINE_MS, DEFAULT_K, DEFAULT_TARGET_RECALL};
use trellis_client::{Access, Part, SearchRequest};
use trellis_standin::DIM;
use trellis_types::{Datatype, MAX_DIM, Metric};

use crate::data::catalogue::FilterShape;
use crate::data::{StateFile, TrafficShape};
use crate::measure::P99_UNDER_MS;
use crate::workload::plan::Planning;

/// Generates data, drives load and checks the answers. Exits 1 if any answer is wrong.
#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub(crate) command: BenchCommand,
    /// Print the result as JSON. Progress goes to standard error.
    #[arg(long, global = true)]
    pub(crate) json: bool,
}

#[derive(Debug, clap::Subcommand)]
pub enum BenchCommand {
    /// Write the stand-in to base.fbin, queries.fbin and truth.ibin, and each row's region to regions.fbin.
    Generate(Generate),
    /// Import the stand-in straight from its generator, with no file.
    Load(Load),
    /// Ask a list of queries once each and score them all, on the stand-in or on any data.
    Recall(RecallArgs),
    /// Hold one load: searches, inserts and deletes, each at its own rate.
    Run(RunArgs),
    /// Find the rated load: the highest rate of the main job that meets every condition.
    Rated(Rated),
    /// Write and at once search, through different servers, looking for a missed or stale answer.
    Freshness(Freshness),
    /// Replace the whole collection several times, then compare it with a fresh import.
    Replace(Replace),
    /// Grow a new collection by upserts that drift from region to region, then compare it with an import.
    Grow(Grow),
    /// Send a share of the searches for a `run` or `rated` on another machine.
    Assist {
        #[command(flatten)]
        access: Access,
        /// The host:port to listen on for requests. Anyone who can reach it can make this process send load.
        #[arg(long, value_name = "ADDR")]
        listen: String,
    },
    /// Plan an import of the stand-in with no cluster, for `load --plan`.
    Plan(PlanArgs),
    /// Score the replies that `--save-replies` kept, in one exact search and with no cluster.
    Score {
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Time bare TCP messages that relays pass on as servers do searches.
    Echo(Echo),
    /// Pass on the messages of `echo`.
    Relay {
        /// The host:port to listen on.
        #[arg(long, value_name = "ADDR")]
        listen: String,
        /// The host:port of every relay, in the same order as `echo` and the others are given.
        #[arg(long, value_name = "ADDR", value_delimiter = ',', required = true)]
        relays: Vec<String>,
    },
}

#[derive(Debug, clap::Args)]
pub struct Echo {
    /// The host:port of every `bench relay`.
    #[arg(long, value_name = "ADDR", value_delimiter = ',', required = true)]
    pub relays: Vec<String>,
    /// Echoes a second.
    #[arg(long, value_parser = amount)]
    pub rate: f64,
    /// How often an echo is passed to another relay, on average.
    #[arg(long, default_value_t = 0.0, value_parser = amount)]
    pub handoffs: f64,
    #[arg(long, default_value = "10", value_parser = seconds)]
    pub seconds: Duration,
}

/// For a cluster on separate machines.
#[derive(Debug, clap::Args)]
pub struct Machines {
    /// The host:port of other generators, each running `bench assist`, to share the searches with.
    #[arg(long, value_name = "ADDR", value_delimiter = ',')]
    pub assistants: Vec<String>,
    /// Do not score recall, but keep each hold's sampled replies in this folder, for `bench score`.
    #[arg(long, value_name = "DIR", value_parser = folder)]
    pub save_replies: Option<PathBuf>,
}

#[derive(Debug, clap::Args)]
pub struct PlanArgs {
    #[command(flatten)]
    pub data: DataArgs,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[command(flatten)]
    pub planning: Planning,
}

#[derive(Debug, clap::Args)]
pub struct Generate {
    pub dir: PathBuf,
    /// Vectors in the base, such as 500k or 10M.
    #[arg(long, default_value = "1M", value_parser = count)]
    pub rows: u64,
    /// Components in each vector.
    #[arg(long, default_value_t = DIM, value_parser = dimensions)]
    pub dim: usize,
    #[arg(long, default_value = "10k", value_parser = count)]
    pub queries: u64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The collection under test.
#[derive(Debug, clap::Args)]
pub struct CollectionArgs {
    #[command(flatten)]
    pub access: Access,
    #[arg(long, default_value = "bench")]
    pub collection: String,
    /// The file that remembers what earlier runs wrote. [default: COLLECTION.bench.json]
    #[arg(long, value_name = "FILE")]
    pub state: Option<PathBuf>,
    /// The stand-in's seed. After `load` it is taken from the state file.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

impl CollectionArgs {
    pub fn state_file(&self) -> StateFile {
        let default = || format!("{}.bench.json", self.collection).into();
        StateFile(self.state.clone().unwrap_or_else(default))
    }
}

#[derive(Debug, clap::Args)]
pub struct DataArgs {
    /// Vectors to import, such as 500k or 10M.
    #[arg(long, value_parser = count)]
    pub rows: u64,
    /// Components in each vector.
    #[arg(long, default_value_t = DIM, value_parser = dimensions)]
    pub dim: usize,
    /// l2, cosine or dot.
    #[arg(long, default_value = "l2", value_parser = named::<Metric>)]
    pub metric: Metric,
    /// f32 or f16.
    #[arg(long, default_value = "f32", value_parser = named::<Datatype>)]
    pub datatype: Datatype,
}

#[derive(Debug, clap::Args)]
pub struct Load {
    #[command(flatten)]
    pub place: CollectionArgs,
    #[command(flatten)]
    pub data: DataArgs,
    /// Make only the Kth of N equal ranges of the rows. The same command on other machines makes the rest.
    #[arg(long, value_name = "K/N", default_value = "1/1")]
    pub sender: Part,
    /// A file from `bench plan`.
    #[arg(long, value_name = "FILE")]
    pub plan: Option<PathBuf>,
    #[arg(long, default_value_t = DEFAULT_TARGET_RECALL)]
    pub target_recall: f32,
    /// Give each row a marketplace's payload, and declare its fields, so that searches can take --filter.
    #[arg(long)]
    pub payloads: bool,
}

/// How each search is asked.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::Args)]
pub struct Asking {
    #[arg(long, default_value_t = DEFAULT_K, value_parser = value_parser!(u32).range(1..=1000))]
    pub k: u32,
    /// A reply that comes later than this after its scheduled send is an error.
    #[arg(long, default_value_t = DEFAULT_DEADLINE_MS)]
    #[arg(value_parser = value_parser!(u32).range(1..=60_000))]
    pub deadline_ms: u32,
    /// Fix the beam at this width, in place of each search's own stopping rule.
    #[arg(long, value_parser = value_parser!(u32).range(1..=4096))]
    pub beam: Option<u32>,
    /// Filter every search. The collection must have been loaded with --payloads.
    #[arg(long, value_enum)]
    pub filter: Option<FilterShape>,
    /// Ask for the hits' payloads.
    #[arg(long)]
    pub with_payload: bool,
    /// Threads that send searches. [default: one for every 17,000 a second or 128 in flight]
    #[arg(long, value_parser = value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,
}

impl Asking {
    pub fn request(&self, vector: Vec<f32>) -> SearchRequest {
        let Self { k, deadline_ms, beam, with_payload, .. } = *self;
        SearchRequest { k, deadline_ms, beam, with_payload, ..SearchRequest::new(vector) }
    }

    pub fn deadline(&self) -> Duration {
        Duration::from_millis(self.deadline_ms.into())
    }
}

#[derive(Debug, clap::Args)]
pub struct RecallArgs {
    #[command(flatten)]
    pub place: CollectionArgs,
    #[command(flatten)]
    pub asking: Asking,
    /// The .fbin that the collection was imported from, if it is not the stand-in.
    #[arg(long, value_name = "FILE", requires = "queries")]
    pub base: Option<PathBuf>,
    /// The .fbin of queries to go with --base.
    #[arg(long, value_name = "FILE", requires = "base")]
    pub queries: Option<PathBuf>,
    /// Their exact neighbours, as an .ibin. Without it they are computed.
    #[arg(long, value_name = "FILE", requires = "base")]
    pub truth: Option<PathBuf>,
    /// The most queries to ask.
    #[arg(long, default_value = "10k", value_parser = count)]
    pub count: u64,
    /// Searches in flight at once.
    #[arg(long, default_value = "16", value_parser = count)]
    pub concurrency: u64,
    /// Exit 1 if recall is lower than this.
    #[arg(long, default_value_t = 0.0)]
    pub at_least: f64,
}

/// What all runs of the main job have in common.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct JobArgs {
    #[command(flatten)]
    pub asking: Asking,
    #[arg(long, value_enum, default_value_t = TrafficShape::Even)]
    pub traffic: TrafficShape,
    /// Inserts, as a share of the search rate.
    #[arg(long, default_value_t = 0.10, value_parser = amount)]
    pub insert_share: f64,
    /// Deletes, as a share of the search rate.
    #[arg(long, default_value_t = 0.05, value_parser = amount)]
    pub delete_share: f64,
    /// Changes of payload, as a share of the search rate. They need --payloads, as --filter does.
    #[arg(long, default_value_t = 0.0, value_parser = amount)]
    pub change_share: f64,
    /// Items in each call that writes.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=10_000))]
    pub write_batch: u64,
    /// Seconds of load before measuring starts.
    #[arg(long, default_value = "2", value_parser = seconds)]
    pub warm_up: Duration,
    /// Searches to score for recall. [default: 50 for each second, and at least 5,000]
    #[arg(long, value_parser = count_or_zero)]
    pub samples: Option<u64>,
    /// What p99 must stay under. Raise it only where the network alone rules the default out.
    #[arg(long, default_value_t = P99_UNDER_MS, value_parser = amount)]
    pub p99_ms: f64,
}

#[derive(Debug, clap::Args)]
pub struct RunArgs {
    #[command(flatten)]
    pub place: CollectionArgs,
    #[command(flatten)]
    pub job: JobArgs,
    #[command(flatten)]
    pub machines: Machines,
    /// Searches a second, sent on schedule whatever the replies do (an open loop).
    #[arg(long, value_parser = amount, required_unless_present = "concurrency")]
    pub rate: Option<f64>,
    /// Instead of --rate, keep this many searches in flight (a closed loop).
    #[arg(long, value_parser = count, conflicts_with = "rate")]
    pub concurrency: Option<u64>,
    /// Inserts a second, in place of --insert-share.
    #[arg(long, value_parser = amount)]
    pub inserts: Option<f64>,
    /// Deletes a second, in place of --delete-share.
    #[arg(long, value_parser = amount)]
    pub deletes: Option<f64>,
    #[arg(long, default_value = "60", value_parser = seconds)]
    pub seconds: Duration,
}

#[derive(Debug, clap::Args)]
pub struct Rated {
    #[command(flatten)]
    pub place: CollectionArgs,
    #[command(flatten)]
    pub job: JobArgs,
    #[command(flatten)]
    pub machines: Machines,
    /// The first rate to try. A good guess saves a few probes.
    #[arg(long, default_value = "4k", value_parser = count)]
    pub from: u64,
    /// How long to search flat out before the first probe, so that caches fill and replicas follow.
    #[arg(long, default_value = "30", value_parser = seconds)]
    pub prime_seconds: Duration,
    /// How long each probe lasts.
    #[arg(long, default_value = "6", value_parser = seconds)]
    pub probe_seconds: Duration,
    /// How long a rate must be held to count.
    #[arg(long, default_value = "60", value_parser = seconds)]
    pub seconds: Duration,
}

#[derive(Debug, clap::Args)]
pub struct Freshness {
    #[command(flatten)]
    pub place: CollectionArgs,
    #[command(flatten)]
    pub job: JobArgs,
    #[arg(long, default_value = "100k", value_parser = count)]
    pub rounds: u64,
    /// Rounds under way at once.
    #[arg(long, default_value = "32", value_parser = count)]
    pub lanes: u64,
    /// Searches a second of the main job, which runs in the background.
    #[arg(long, default_value = "2k", value_parser = amount)]
    pub rate: f64,
}

#[derive(Debug, clap::Args)]
pub struct Replace {
    #[command(flatten)]
    pub place: CollectionArgs,
    #[command(flatten)]
    pub asking: Asking,
    #[arg(long, default_value = "3", value_parser = count)]
    pub times: u64,
    /// Queries to ask after each pass.
    #[arg(long, default_value = "10k", value_parser = count)]
    pub count: u64,
}

#[derive(Debug, clap::Args)]
pub struct Grow {
    #[command(flatten)]
    pub place: CollectionArgs,
    #[command(flatten)]
    pub asking: Asking,
    /// Vectors to insert, such as 500k or 10M.
    #[arg(long, value_parser = count)]
    pub rows: u64,
    /// f32 or f16.
    #[arg(long, default_value = "f32", value_parser = named::<Datatype>)]
    pub datatype: Datatype,
    /// Batches of 100 upserts to keep in flight.
    #[arg(long, default_value_t = 16)]
    pub calls: u64,
    /// Queries to ask on the way and at the end.
    #[arg(long, default_value = "10k", value_parser = count)]
    pub count: u64,
}

/// A number that is not negative, which may end in k, M or B.
fn amount(text: &str) -> Result<f64, String> {
    let (digits, unit) = [("k", 1e3), ("M", 1e6), ("B", 1e9)]
        .into_iter()
        .find_map(|(suffix, unit)| Some((text.strip_suffix(suffix)?, unit)))
        .unwrap_or((text, 1.0));
    let number = digits.parse::<f64>().ok().filter(|number| (0.0..1e15).contains(number));
    number.map(|number| number * unit).ok_or("use a number such as 250, 2.5k or 10M".into())
}

fn count_or_zero(text: &str) -> Result<u64, String> {
    Ok(amount(text)?.round() as u64)
}

fn count(text: &str) -> Result<u64, String> {
    match count_or_zero(text)? {
        0 => Err("use at least 1".into()),
        count => Ok(count),
    }
}

fn dimensions(text: &str) -> Result<usize, String> {
    let dim = text.parse().ok().filter(|dim| (2..=MAX_DIM).contains(dim));
    dim.ok_or(format!("use 2 to {MAX_DIM}"))
}

fn seconds(text: &str) -> Result<Duration, String> {
    Duration::try_from_secs_f64(amount(text)?).map_err(|error| error.to_string())
}

fn folder(text: &str) -> Result<PathBuf, &'static str> {
    Some(PathBuf::from(text)).filter(|path| path.is_dir()).ok_or("there is no such folder")
}

/// A value by the name that it has in JSON.
fn named<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.into())
}

#[cfg(test)]
mod tests {
    use clap::Args as _;

    use super::*;

    #[test]
    fn no_two_flags_of_a_command_collide() {
        Args::augment_args(clap::Command::new("bench")).debug_assert();
    }

    #[test]
    fn counts_take_suffixes_and_must_be_positive() {
        assert_eq!(["7", "2.5k", "10M"].map(count), [Ok(7), Ok(2500), Ok(10_000_000)]);
        assert!(["0", "-1", "NaN", "inf", "k", "1x"].iter().all(|text| count(text).is_err()));
    }
}
