//! Measures how well the graph keeps under churn: the work that a search needs for recall@10 0.95
//! on a graph built in bulk, after every vector has been replaced three times, and on one grown
//! from nothing. All three end up holding the same vectors.
//!
//!     cargo run --release -p trellis-graph --example churn -- FILE.fbin LIVE [MAX_DEGREE] [dot]
//!
//! The file's rows are used in a cycle, so it needs at least twice `LIVE` of them, plus queries.

mod reference;
mod world;

use std::collections::VecDeque;
use std::error::Error;

use rayon::prelude::*;
use trellis_graph::{DEFAULT_MAX_DEGREE, Router, State, Vertex, build_cell, knob};
use trellis_types::{Address, CellId, Datatype, Metric, Schema};
use trellis_vector::{Scoring, Space};
use world::World;

const QUERIES: usize = 2000;
const K: usize = 10;
const RERANKED: usize = 20;
const TARGET_RECALL: f64 = 0.95;
const CELL_SIZE: usize = 1750;
const PARTITIONS: usize = 24;
const TURNOVERS: usize = 3;
const RECLAIMS_PER_TURNOVER: usize = 50;

struct Experiment {
    scoring: Scoring,
    max_degree: usize,
    router: Router,
    queries: Vec<Vec<f32>>,
    rows: Vec<Vec<f32>>,
    /// Every graph ends up with the first this many rows.
    live: usize,
    /// For each query, the score of its true k-th nearest.
    bars: Vec<f32>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<String> = std::env::args().collect();
    let [_, path, live, options @ ..] = &args[..] else {
        return Err("usage: churn FILE.fbin LIVE [MAX_DEGREE] [dot]".into());
    };
    let live: usize = live.parse()?;
    let max_degree = options.first().map_or(Ok(DEFAULT_MAX_DEGREE), |degree| degree.parse())?;
    let scoring = if options.contains(&"dot".into()) { Scoring::Dot } else { Scoring::L2 };

    let mut rows = read_points(path, QUERIES + (TURNOVERS + 1) * live)?;
    let queries = rows.split_off(rows.len() - QUERIES);
    let bar = |query: &Vec<f32>| {
        let mut scores: Vec<f32> = rows[..live].iter().map(|row| scoring.score(query, row)).collect();
        *scores.select_nth_unstable_by(K - 1, f32::total_cmp).1
    };
    let bars = cached(&format!("{path}.{live}.{scoring:?}.bars"), || queries.par_iter().map(bar).collect());
    let router = Router::train(rows[0].len(), &rows[..live / 10].concat(), live.div_ceil(CELL_SIZE));
    world::ROWS.set(rows.clone()).unwrap();
    let experiment = Experiment { scoring, max_degree, router, queries, rows, live, bars };
    let run = std::env::var("RUN").unwrap_or("bcg".into());
    if run.contains('b') { experiment.report("bulk", &experiment.bulk(0).0); }
    if run.contains('c') { experiment.report("churned", &experiment.churned()); }
    if run.contains('g') { experiment.report("grown", &experiment.grown()); }
    Ok(())
}

fn cached<T: serde::Serialize + serde::de::DeserializeOwned>(path: &str, make: impl FnOnce() -> T) -> T {
    std::fs::read(path).map(|bytes| postcard::from_bytes(&bytes).unwrap()).unwrap_or_else(|_| {
        let value = make();
        std::fs::write(path, postcard::to_stdvec(&value).unwrap()).unwrap();
        value
    })
}

fn read_points(path: &str, limit: usize) -> Result<Vec<Vec<f32>>, Box<dyn Error>> {
    let bytes = std::fs::read(path)?;
    let dim = u32::from_le_bytes(bytes[4..8].try_into()?) as usize;
    let space = Space::new(Schema { dim, metric: Metric::L2, datatype: Datatype::F32 });
    let rows = bytes[8..].par_chunks_exact(4 * dim).take(limit);
    Ok(rows.map(|row| space.point_of_stored(row)).collect())
}

impl Experiment {
    /// A graph of `live` rows from `first` on, and their addresses. A vertex's place is its row.
    fn bulk(&self, first: usize) -> (World, VecDeque<Address>) {
        let row = |position: usize| (first + position) % self.rows.len();
        let points: Vec<&[f32]> = (0..self.live).map(|position| &self.rows[row(position)][..]).collect();
        let mut members = vec![Vec::new(); self.router.cell_count()];
        let mut addresses = VecDeque::new();
        for (position, point) in points.iter().enumerate() {
            let cell = self.router.home(point);
            addresses.push_back(Address { cell, slot: members[cell.0 as usize].len() as u32 });
            members[cell.0 as usize].push(position);
        }
        let path = std::env::args().nth(1).unwrap();
        let edges: Vec<Vec<Address>> = cached(&format!("{path}.{}.{first}.{}", self.live, self.max_degree), || reference::vamana(&points, self.max_degree))
            .iter()
            .map(|list| list.iter().map(|&position| addresses[position]).collect())
            .collect();
        let mut world = World::new(self.router.clone(), knob!("PARTS", PARTITIONS as f32) as usize, self.max_degree);
        for (cell, members) in (0..).map(CellId).zip(members) {
            let vertex = |i: usize| Vertex { point: points[i], neighbours: &edges[i], place: row(i) as u32 };
            let vertices: Vec<Vertex> = members.into_iter().map(vertex).collect();
            world.graph_mut(cell).put_cell(cell, build_cell(cell, self.max_degree, &vertices));
        }
        world.partitions.iter_mut().for_each(|graph| drop(graph.adopt_strays()));
        (world, addresses)
    }

    /// Replaces the oldest vector again and again, reclaiming whenever 2% are tombstones.
    fn churned(&self) -> World {
        let inserts = knob!("T", 3.0) as usize * self.live;
        let first = (TURNOVERS * self.rows.len() - inserts) % self.rows.len();
        let (mut world, mut addresses) = self.bulk(first);
        let (mut rewired, mut adopted) = (0, 0);
        for done in 1..=inserts {
            let oldest = addresses.pop_front().expect("a live vertex");
            world.graph_mut(oldest.cell).tombstone(oldest);
            addresses.push_back(self.insert(&mut world, (first + self.live + done - 1) % self.rows.len()));
            if done % (self.live / RECLAIMS_PER_TURNOVER) == 0 {
                for frayed in world.reclaim() {
                    world.wire(frayed, knob!("BEAM", 64.0) as usize);
                    rewired += 1;
                }
                adopted += world.partitions.iter_mut().map(|graph| graph.adopt_strays().len()).sum::<usize>();
            }
        }
        let per_insert = |count: usize| count as f64 / inserts as f64;
        print!("{:.3} rewired and {:.3} adopted for each insert; ", per_insert(rewired), per_insert(adopted));
        world
    }

    /// One cell and one partition, as in a collection that was created empty.
    fn grown(&self) -> World {
        let mut world = World::new(Router::single(self.router.dim()), 1, self.max_degree);
        if knob!("CELLS", 0.0) == 1.0 {
            world = World::new(self.router.clone(), knob!("PARTS", 10.0) as usize, self.max_degree);
        }
        for row in 0..self.live {
            self.insert(&mut world, row);
        }
        if knob!("PASS", 1.0) == 2.0 { for a in world.addresses(State::Wired).collect::<Vec<_>>() { world.wire(a, knob!("BEAM", 64.0) as usize); } }
        world.partitions.iter_mut().for_each(|graph| drop(graph.adopt_strays()));
        world
    }

    fn insert(&self, world: &mut World, row: usize) -> Address {
        let cell = world.router.home(&self.rows[row]);
        let address = world.graph_mut(cell).insert(cell, &self.rows[row], row as u32);
        world.wire(address, knob!("BEAM", 64.0) as usize);
        address
    }

    /// The mean recall, steps and codes scored at one beam width.
    fn measure(&self, world: &World, width: usize, scan: usize) -> [f64; 3] {
        let search = |(query, &bar): (&Vec<f32>, &f32)| {
            let walk = world.walk(self.scoring, query, width, scan);
            let rows = walk.found.iter().filter_map(|found| world.graph(found.1.cell).place(found.1));
            let is_hit = |&row: &u32| self.scoring.score(query, &self.rows[row as usize]) <= bar;
            let hits = rows.take(RERANKED).filter(is_hit).count().min(K);
            [hits as f64 / K as f64, walk.steps as f64, walk.scored as f64]
        };
        let each: Vec<[f64; 3]> = self.queries.par_iter().zip(&self.bars).map(search).collect();
        [0, 1, 2].map(|i| each.iter().map(|one| one[i]).sum::<f64>() / QUERIES as f64)
    }

    fn report(&self, name: &str, world: &World) {
        assert_eq!(world.addresses(State::Wired).count(), self.live);
        print!("{name}: "); for scan in [256, 4096] {
 let mut width = K;
        let mut above = self.measure(world, width, scan);
        let mut below = [0.0; 3];
        while above[0] < TARGET_RECALL && width < 1000 {
            width += width.div_ceil(10);
            below = std::mem::replace(&mut above, self.measure(world, width, scan));
        }
        let share = ((TARGET_RECALL - below[0]) / (above[0] - below[0])).min(1.0);
        let [recall, steps, scored] = [0, 1, 2].map(|i| below[i] + share * (above[i] - below[i]));
print!("scan {scan}: {recall:.3} {steps:.1} steps {scored:.0} codes; "); }
        let (degree, crossing) = world.edge_statistics();
        let bytes = world.partitions.iter().map(|graph| graph.memory_bytes()).sum::<usize>();
        println!(
            "\
             degree {degree:.1}, {:.0}% crossing, {:.1} bytes a vector",
            100.0 * crossing,
            bytes as f64 / self.live as f64
        );
    }
}
