//! Measures how well the graph holds up under churn. It reports the work that a search needs for
//! recall@10 0.95 in the sparsest tenth of the queries,
//! on three graphs: one built in bulk, one in which every vector has been replaced
//! three times, and one grown from nothing. All three end up holding the same vectors.
//!
//!     cargo run --release -p trellis-import --example churn -- FILE.fbin

mod world;

use std::collections::VecDeque;
use std::error::Error;
use std::path::PathBuf;

use clap::Parser;
use rayon::prelude::*;
use trellis_graph::{DEFAULT_MAX_DEGREE, Graph, Router, SlotState};
use trellis_import::{BuildOptions, Shape, build_in_process};
use trellis_standin::Fbin;
use trellis_types::{Address, Datatype, Metric, Schema};
use trellis_vector::{Scoring, Space};
use world::World;

const QUERIES: usize = 10_000;
const K: usize = 10;
const RERANKED: usize = 20;
const TARGET_RECALL: f64 = 0.95;
const SLACK_STEP: f32 = 0.03;
const CELL_SIZE: usize = 1750;
const PARTITIONS: usize = 12;
const RECLAIMS_PER_TURNOVER: usize = 50;

struct Experiment {
    scoring: Scoring,
    space: Space,
    /// The rows as the file has them. The queries and `rows` are points.
    vectors: Vec<f32>,
    queries: Vec<Vec<f32>>,
    rows: Vec<Vec<f32>>,
    /// Every graph ends up holding the first `live` rows.
    live: usize,
    /// For each query, the score of its true k-th nearest.
    bars: Vec<f32>,
}

#[derive(Parser)]
struct Args {
    /// An .fbin file. Its rows are reused in a cycle, so it needs twice `live` rows, plus the
    /// queries.
    file: PathBuf,
    #[arg(long, default_value_t = 100_000)]
    live: usize,
    /// How many times over to replace the vectors. With none, only the import is measured.
    #[arg(long, default_value_t = 3)]
    turnovers: usize,
    /// Ranks by dot product.
    #[arg(long)]
    dot: bool,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Args { file, live, turnovers, dot } = Args::parse();
    let file = Fbin::open(file)?;
    let metric = if dot { Metric::Dot } else { Metric::L2 };
    let mut vectors = vec![0.0; file.dim * (file.rows as usize).min(QUERIES + 2 * live)];
    file.fill(0, &mut vectors)?;
    let space = Space::new(Schema { dim: file.dim, metric, datatype: Datatype::F32 });
    let scoring = space.scoring();
    let mut rows: Vec<Vec<f32>> =
        vectors.par_chunks(file.dim).map(|row| space.point(row)).collect();
    let queries = rows.split_off(rows.len() - QUERIES);
    let bar = |query: &Vec<f32>| {
        let mut scores: Vec<f32> =
            rows[..live].iter().map(|row| scoring.score(query, row)).collect();
        *scores.select_nth_unstable_by(K - 1, f32::total_cmp).1
    };
    let bars = queries.par_iter().map(bar).collect();

    let experiment = Experiment { scoring, space, vectors, queries, rows, live, bars };
    let (imported, _) = experiment.bulk(0);
    experiment.report("imported", &imported);
    if turnovers > 0 {
        experiment.report("churned", &experiment.churned(turnovers));
        experiment.report("grown", &experiment.grown(imported));
    }
    Ok(())
}

impl Experiment {
    /// Imports `live` rows, starting at row `first`. Returns the graph and the rows' addresses.
    /// Each vertex's place is set to its row number.
    fn bulk(&self, first: usize) -> (World, VecDeque<Address>) {
        let dim = self.space.schema().dim;
        let row = |id: u64| (first + id as usize) % self.rows.len();
        let ids: Vec<u64> = (0..self.live as u64).collect();
        let vectors = ids.iter().flat_map(|&id| &self.vectors[row(id) * dim..][..dim]);
        let mut options = BuildOptions::new(self.space.schema(), 1);
        options.shape =
            Some(Shape { cells: self.live.div_ceil(CELL_SIZE), partitions: PARTITIONS });
        let built = build_in_process(&options, &ids, &vectors.copied().collect::<Vec<_>>());
        let built = built.expect("the import succeeds");
        let assembled = || built.partitions.iter().map(|partition| &partition.assembled);
        let mut world = World {
            router: Router::clone(&built.plan.router),
            partitions: assembled().map(|partition| partition.graph.clone()).collect(),
            partition_of_cell: built.plan.owners.clone(),
            spent: Default::default(),
        };
        let mut directory: Vec<_> =
            assembled().flat_map(|partition| &partition.directory).collect();
        directory.sort_unstable();
        for &&(id, address) in &directory {
            world.graph_mut(address.cell).set_place(address, row(id.to_integer()) as u32);
        }
        (world, directory.into_iter().map(|&(_, address)| address).collect())
    }

    /// Replaces the oldest vector again and again, reclaiming whenever 2% are tombstones.
    fn churned(&self, turnovers: usize) -> World {
        let inserts = turnovers * self.live;
        let first = (turnovers * self.rows.len() - inserts) % self.rows.len();
        let (mut world, mut addresses) = self.bulk(first);
        let (mut relinked, mut adopted) = (0, 0);
        for done in 1..=inserts {
            let oldest = addresses.pop_front().expect("a live vertex");
            world.graph_mut(oldest.cell).tombstone(oldest);
            addresses.push_back(
                self.insert(&mut world, (first + self.live + done - 1) % self.rows.len()),
            );
            if done % (self.live / RECLAIMS_PER_TURNOVER) == 0 {
                for under_linked in world.reclaim() {
                    world.link(under_linked, self.scoring);
                    relinked += 1;
                }
                adopted += world
                    .partitions
                    .iter_mut()
                    .map(|graph| graph.adopt_orphans().len())
                    .sum::<usize>();
            }
        }
        let per_insert = |count: usize| count as f64 / inserts as f64;
        println!(
            "{:.3} relinked and {:.3} adopted for each insert",
            per_insert(relinked),
            per_insert(adopted)
        );
        world
    }

    /// Fills an import's cells and partitions from nothing, by inserts.
    fn grown(&self, mut world: World) -> World {
        world.partitions.fill(Graph::new(self.space.schema().dim, DEFAULT_MAX_DEGREE));
        for row in 0..self.live {
            self.insert(&mut world, row);
        }
        world.partitions.iter_mut().for_each(|graph| drop(graph.adopt_orphans()));
        world
    }

    fn insert(&self, world: &mut World, row: usize) -> Address {
        let cell = world.router.home(&self.rows[row]);
        let address = world.graph_mut(cell).insert(cell, &self.rows[row], row as u32);
        world.link(address, self.scoring);
        address
    }

    /// The mean recall of the sparsest tenth of the queries, and the mean steps and codes of all.
    fn measure(&self, world: &World, slack: f32) -> [f64; 3] {
        let search = |(query, &bar): (&Vec<f32>, &f32)| {
            let walk = world.walk(self.scoring, query, K, slack);
            let rows =
                walk.found.iter().filter_map(|found| world.graph(found.1.cell).place(found.1));
            let is_hit = |&row: &u32| self.scoring.score(query, &self.rows[row as usize]) <= bar;
            let hits = rows.take(RERANKED).filter(is_hit).count().min(K);
            [hits as f64 / K as f64, walk.steps as f64, walk.scored as f64]
        };
        let each: Vec<[f64; 3]> = self.queries.par_iter().zip(&self.bars).map(search).collect();
        let mut each = Vec::from_iter(each.into_iter().zip(&self.bars));
        each.sort_by(|a, b| b.1.total_cmp(a.1));
        let mean = |(i, count): (usize, usize)| {
            each[..count].iter().map(|one| one.0[i]).sum::<f64>() / count as f64
        };
        [(0, QUERIES / 10), (1, QUERIES), (2, QUERIES)].map(mean)
    }

    fn report(&self, name: &str, world: &World) {
        assert_eq!(world.addresses(SlotState::Linked).count(), self.live);
        let mut slack = 2.0 * SLACK_STEP;
        let mut above = self.measure(world, slack);
        let mut below = [0.0; 3];
        while above[0] < TARGET_RECALL && slack < 1.0 {
            slack += SLACK_STEP;
            below = std::mem::replace(&mut above, self.measure(world, slack));
        }
        let share = ((TARGET_RECALL - below[0]) / (above[0] - below[0])).min(1.0);
        let [recall, steps, scored] = [0, 1, 2].map(|i| below[i] + share * (above[i] - below[i]));
        let (degree, crossing) = world.edge_statistics();
        let bytes = world.partitions.iter().map(|graph| graph.memory_bytes()).sum::<usize>();
        println!(
            "{name}: recall {recall:.3} takes {steps:.1} steps and {scored:.0} codes, at slack {:.3}; \
             degree {degree:.1}, {:.0}% crossing, {:.1} bytes a vector",
            slack - SLACK_STEP * (1.0 - share as f32),
            100.0 * crossing,
            bytes as f64 / self.live as f64
        );
        let [choosing, adding] = world.spent.map(|spent| spent / self.live as u32);
        println!("  for each live vector: choosing {choosing:.1?}, adding {adding:.1?}");
    }
}
