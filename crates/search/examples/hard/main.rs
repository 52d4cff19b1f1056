//! Runs cases of the hard suite over a cluster that is held in one process.
//!
//!     python -m hard export CASES
//!     cargo run --release -p trellis-search --example hard -- CASES/*
//!
//! For each kind of query it prints recall and work at each rung of effort, beside the steps of the
//! narrowest fixed beam that reaches the target.

mod case;
mod evidence;
mod filters;
#[allow(dead_code)]
#[path = "../../tests/searches/rig.rs"]
mod rig;
#[allow(dead_code)]
#[path = "../../tests/searches/trials.rs"]
mod trials;
mod world;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use rayon::prelude::*;
use trellis_search::{Answer, EngineRequest, Rung};
use trellis_standin::ExactNeighbour;

use self::case::{Case, Kind};
use self::filters::Below;
use self::rig::{request, thread_micros};
use self::world::{Way, World};

#[global_allocator]
static ALLOCATOR: trellis_allocator::Allocator = trellis_allocator::Allocator;

const TARGET: f64 = 0.95;
/// The share of a kind's searches that may score under a half.
const POOR_SHARE: f64 = 0.005;

#[derive(Parser)]
struct Args {
    cases: Vec<PathBuf>,
    #[arg(long, default_value_t = 10)]
    servers: u32,
    #[arg(long, value_enum, default_value_t = Way::Imported)]
    way: Way,
    /// Let one server hold all partitions, so that there are no hand-offs.
    #[arg(long)]
    one_server: bool,
    #[arg(short, value_delimiter = ',', default_value = "1,10,100")]
    k: Vec<usize>,
    /// Also search with each of these filters, such as `random:0.1`. filters.rs describes the fields.
    #[arg(long, value_delimiter = ',')]
    filters: Vec<Below>,
    /// The rungs of effort to search at. Under `earned`, each search takes the one that trials of the
    /// collection's own rows have earned, as a rare kind of query does on a busy cluster.
    #[arg(long, value_delimiter = ',', default_value = "earned", value_parser = rung)]
    rungs: Vec<Effort>,
    /// Also find the narrowest fixed beam, which takes several times as long.
    #[arg(long)]
    fixed: bool,
    /// Let each slice of a walk take this long on the simulated clock, so that deadlines count.
    #[arg(long, default_value_t = 0)]
    slice_us: u64,
    /// Keep every record in a cache. Without one, most of a search's time goes into its reads.
    #[arg(long)]
    warm: bool,
    /// Send each kind's queries this many times, for a steadier time.
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Send at most this many queries of each kind.
    #[arg(long, default_value_t = 10_000)]
    queries: usize,
    /// The collections' target recall. Kinds are still marked if they miss 0.95.
    #[arg(long, default_value_t = 0.95)]
    target: f32,
}

/// A pinned rung, if any.
type Effort = Option<Rung>;

fn rung(index: &str) -> Result<Effort> {
    if index == "earned" {
        return Ok(None);
    }
    let rung = Rung::at(index.parse()?);
    rung.map(Some).with_context(|| format!("the rungs are 0 to {}", Rung::COUNT - 1))
}

fn main() -> Result<()> {
    trellis_allocator::tune();
    let threads = rayon::ThreadPoolBuilder::new();
    threads.start_handler(|_| trellis_allocator::keep_spares()).build_global()?;
    let args = Args::parse();
    println!(
        "{:38}   k rung recall  tenth  quick  poor% steps scanned     p99 reads hand-offs p99    us away% partial%  fixed",
        "kind"
    );
    for folder in &args.cases {
        let case = Case::open(folder, !args.filters.is_empty())?;
        let mut world = World::open(&case, args.servers, args.way)?;
        world.slice_time = Duration::from_micros(args.slice_us);
        world.target_recall = args.target;
        if args.one_server {
            world.plan.placement.fill(vec![trellis_types::ServerId(1)]);
        }
        if args.warm {
            world.warm();
        }
        if args.rungs.contains(&None) {
            world.evidence = Some(evidence::earn(&world, &case));
        }
        let mut kinds = case.kinds(None)?;
        for &filter in &args.filters {
            kinds.extend(case.kinds(Some(filter))?);
        }
        for mut kind in kinds {
            kind.truth.truncate(args.queries.max(1));
            kind.queries.truncate(kind.truth.len() * case.schema.dim);
            let folder = folder.file_name().unwrap_or_default().to_string_lossy();
            let way = match args.way {
                Way::Imported => '@',
                Way::Upserted => '+',
                Way::Rewritten => '~',
            };
            let name = format!("{folder}{way}{} {}", args.servers, kind.name);
            for &k in args.k.iter().filter(|&&k| k <= kind.truth[0].len()) {
                let fixed = args.fixed.then(|| narrowest_fixed(&world, &kind, k)).flatten();
                for &rung in &args.rungs {
                    let round = |_| Score::of(&world, &kind, k, (rung, None));
                    let mut rounds = Vec::from_iter((0..args.rounds.max(1)).map(round));
                    rounds.sort_by(|a, b| a.micros.total_cmp(&b.micros));
                    rounds[rounds.len() / 2].print(&name, k, fixed);
                }
            }
        }
    }
    Ok(())
}

/// Means over a kind's searches.
#[derive(Clone, Copy)]
struct Score {
    /// The rung at which they ended.
    rung: f64,
    recall: f64,
    /// The recall of the worst tenth, if the queries are in order of their last result's distance.
    worst_tenth: f64,
    /// That of the tenth that does the least work. Those are the replies that stay full when time is short.
    quickest_tenth: f64,
    poor: f64,
    /// The share of the results that was missed on servers which the baton never visited.
    away: f64,
    steps: f64,
    scanned: f64,
    scanned_p99: usize,
    reads: f64,
    handoffs: f64,
    handoffs_p99: usize,
    micros: f64,
    partial: f64,
}

impl Score {
    fn of(world: &World, kind: &Kind, k: usize, (rung, beam): (Option<Rung>, Option<u32>)) -> Self {
        let filter = kind.filter.map(Below::filter);
        let search = |rig: &mut rig::Rig, query| {
            // Choosing the first server is the client's work.
            let first = rig.layout.first_server(query, |_| Some(0.0)).expect("a server");
            let request = EngineRequest { rung, beam, filter: filter.clone(), ..request(query, k) };
            let began = thread_micros();
            (rig.search_via(first, request).expect("an answer"), thread_micros() - began)
        };
        let share = kind.truth.len() / rayon::current_num_threads();
        let queries = kind.queries.par_chunks(world.schema.dim).with_min_len(share.max(1));
        let (answers, micros): (Vec<Answer>, Vec<f64>) =
            queries.map_init(|| world.rig(), search).unzip();
        let recalls = answers.iter().zip(&kind.truth).map(|(answer, truth)| {
            let kth = truth[k - 1].distance;
            answer.hits.iter().filter(|hit| is_within(hit.distance, kth)).count() as f64 / k as f64
        });
        let away = answers.iter().zip(&kind.truth).map(|(answer, truth)| {
            let is_away = |near: &&ExactNeighbour| {
                let servers = world.servers_of(world.addresses[near.id as usize]);
                !answer.trace.servers.iter().any(|holder| servers.contains(holder))
            };
            truth[..k].iter().filter(is_away).count() as f64 / k as f64
        });
        let count = answers.len() as f64;
        let mean = |of: fn(&Answer) -> usize| answers.iter().map(of).sum::<usize>() as f64 / count;
        let p99 = |of: fn(&Answer) -> usize| {
            *Vec::from_iter(answers.iter().map(of)).select_nth_unstable(answers.len() * 99 / 100).1
        };
        let last_distances = kind.truth.iter().map(|truth| truth[k - 1].distance);
        let mut by_distance = Vec::from_iter(last_distances.zip(recalls.clone()));
        by_distance.sort_by(|a, b| a.0.total_cmp(&b.0));
        let tenths = by_distance.chunks(answers.len().div_ceil(10));
        let tenths = tenths.map(|of| of.iter().map(|one| one.1).sum::<f64>() / of.len() as f64);
        let quickest_tenth = trials::recall_of_quickest(&answers, recalls.clone(), 10);
        Self {
            rung: mean(|answer| answer.trace.rung.map_or(0, Rung::index)),
            worst_tenth: tenths.fold(1.0, f64::min),
            quickest_tenth,
            recall: recalls.clone().sum::<f64>() / count,
            away: away.sum::<f64>() / count,
            poor: recalls.filter(|&recall| recall < 0.5).count() as f64 / count,
            steps: mean(|answer| answer.trace.steps as usize),
            scanned: mean(|answer| answer.trace.scanned as usize),
            scanned_p99: p99(|answer| answer.trace.scanned as usize),
            reads: mean(|answer| (answer.trace.reads + answer.trace.cache_hits) as usize),
            handoffs: mean(|answer| answer.trace.handoffs()),
            handoffs_p99: p99(|answer| answer.trace.handoffs()),
            micros: micros.iter().sum::<f64>() / count,
            partial: mean(|answer| answer.partial.into()),
        }
    }

    fn print(self, name: &str, k: usize, fixed: Option<f64>) {
        let Score { recall, poor, steps, scanned, reads, handoffs, handoffs_p99, micros, .. } =
            self;
        let overpays = fixed.is_some_and(|fixed| steps > 2.0 * fixed);
        println!(
            "{name:38} {k:3} {:4.1} {recall:.4} {:.4} {:.4} {:6.1} {steps:5.0} {scanned:7.0} {:7} {reads:5.1} {handoffs:9.2} \
             {handoffs_p99:3} {micros:5.0} {:5.1} {:8.1} {:>6}{}{}",
            self.rung,
            self.worst_tenth,
            self.quickest_tenth,
            100.0 * poor,
            self.scanned_p99,
            100.0 * self.away,
            100.0 * self.partial,
            fixed.map_or("-".to_owned(), |fixed| format!("{fixed:.0}")),
            if self.suffices() { "" } else { " MISSES" },
            if overpays { " OVERPAYS" } else { "" },
        );
    }

    fn suffices(&self) -> bool {
        self.recall >= TARGET && self.poor <= POOR_SHARE
    }
}

/// Ties count as hits.
fn is_within(distance: f32, limit: f32) -> bool {
    distance <= limit + 1e-6 * limit.abs() + 1e-14
}

/// The steps of the narrowest beam that suffices, to within a tenth, if one up to 4,096 does.
fn narrowest_fixed(world: &World, kind: &Kind, k: usize) -> Option<f64> {
    let steps_if_enough = |beam: f64| {
        let score = Score::of(world, kind, k, (None, Some(beam.round() as u32)));
        score.suffices().then_some(score.steps)
    };
    let mut widths = (0..).map(|doublings| (k << doublings) as f64).take_while(|&w| w <= 4096.0);
    let (mut wide, mut steps) = widths.find_map(|wide| Some((wide, steps_if_enough(wide)?)))?;
    for step in [0.71, 0.84, 0.92] {
        if let Some(fewer) = steps_if_enough(wide * step) {
            (wide, steps) = (wide * step, fewer);
        }
    }
    Some(steps)
}
