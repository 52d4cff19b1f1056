//! Measures what checkpoints write, and how long they take to load, as one replica is churned:
//! `checkpoint_costs <empty directory> <vertices>`.
//!
//! Edges are random, among near cells. There is one delete for two inserts.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use trellis_graph::{
    BuiltVertex, DEFAULT_MAX_DEGREE, Graph, Neighbour, SlabId, SlotState, build_cell,
};
use trellis_store::{
    Blobs, CheckpointOptions, Manifest, RealDisk, SegmentWriter, SharedIndex, VectorIndex,
};
use trellis_types::{Address, CellId, Datatype, Metric, PartitionId, Schema};
use xxhash_rust::xxh3::xxh3_64;

const SCHEMA: Schema = Schema { dim: 96, metric: Metric::L2, datatype: Datatype::F16 };
const VECTOR: &[u8] = &[0; 192];
const CELL_VERTICES: u32 = 1750;
const NEAR_CELLS: u32 = 100;
const INSERTS_PER_CHECKPOINT: usize = 4000;

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result {
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().ok_or("name a directory")?);
    let vertices: u32 = arguments.next().ok_or("say how many vertices")?.parse()?;
    let blobs = Blobs::new(Arc::new(RealDisk::open(&directory)?), PartitionId(1));
    let mut rng = SeededRng { cells: vertices / CELL_VERTICES, draws: 0 };

    let mut manifest = import(&blobs, &mut rng)?;
    let shared = SharedIndex::new(VectorIndex::load(&blobs, SCHEMA, &manifest)?);
    let (mut written_bytes, mut longest_hold) = (0, Duration::ZERO);
    let checkpoints = vertices as usize / 4 / INSERTS_PER_CHECKPOINT;
    println!("inserted  layers  upper MB  segments  load ms  bytes an insert  longest hold ms");
    for done in 0..=checkpoints {
        if done % checkpoints.div_ceil(12) == 0 {
            let start = Instant::now();
            let loaded = VectorIndex::load(&blobs, SCHEMA, &manifest)?;
            let load_ms = start.elapsed().as_millis();
            assert_eq!(loaded.graph.digest(), shared.read().graph.digest());
            let (inserts, Manifest { layers, segments, .. }) =
                (done * INSERTS_PER_CHECKPOINT, &manifest);
            println!(
                "{inserts:8}  {:6}  {:8}  {:8}  {load_ms:7}  {:15}  {:15.2}",
                layers.len(),
                layers[1..].iter().map(|layer| layer.len).sum::<u64>() / 1_000_000,
                segments.len(),
                written_bytes / inserts.max(1) as u64,
                longest_hold.as_secs_f64() * 1e3,
            );
        }
        churn(&mut shared.write(), &mut rng);

        let start = Instant::now();
        let capture = shared.capture(CheckpointOptions::default());
        longest_hold = longest_hold.max(start.elapsed());
        let mut checkpoint = capture.write(&blobs)?;
        let mut is_installed = false;
        while !is_installed {
            let start = Instant::now();
            is_installed = shared.install(&mut checkpoint);
            longest_hold = longest_hold.max(start.elapsed());
        }
        let old: BTreeSet<_> = manifest.blobs().collect();
        manifest = checkpoint.manifest;
        written_bytes += manifest.blobs().filter(|b| !old.contains(b)).map(|b| b.len).sum::<u64>();
        blobs.retain(manifest.blobs())?;
    }
    Ok(blobs.retain([])?)
}

struct SeededRng {
    cells: u32,
    draws: u64,
}

impl SeededRng {
    fn below(&mut self, bound: u32) -> u32 {
        self.draws += 1;
        xxh3_64(&self.draws.to_le_bytes()) as u32 % bound
    }

    fn point(&mut self) -> Vec<f32> {
        (0..SCHEMA.dim).map(|_| self.below(100) as f32).collect()
    }

    fn near(&mut self, cell: CellId) -> Address {
        let cell = CellId((cell.0 + self.below(NEAR_CELLS)) % self.cells);
        Address { cell, slot: self.below(CELL_VERTICES) }
    }

    fn neighbours(&mut self, cell: CellId) -> Vec<Address> {
        (0..DEFAULT_MAX_DEGREE).map(|_| self.near(cell)).collect()
    }
}

fn import(blobs: &Blobs, rng: &mut SeededRng) -> Result<Manifest> {
    let mut graph = Graph::new(SCHEMA.dim, DEFAULT_MAX_DEGREE);
    let mut segment = SegmentWriter::new(blobs, &SCHEMA)?;
    for cell in (0..rng.cells).map(CellId) {
        let mut parts = Vec::new();
        for _ in 0..CELL_VERTICES {
            parts.push((rng.point(), rng.neighbours(cell), segment.push(0.into(), 0, VECTOR)?));
        }
        let vertices = parts.iter().map(|(point, neighbours, place)| BuiltVertex {
            point,
            neighbours,
            place: *place,
        });
        graph.put_cell(cell, build_cell(cell, DEFAULT_MAX_DEGREE, &Vec::from_iter(vertices)));
    }
    Ok(Manifest::first(blobs, &graph, segment.finish()?)?)
}

fn churn(VectorIndex { graph, records, .. }: &mut VectorIndex, rng: &mut SeededRng) {
    for insert in 0..INSERTS_PER_CHECKPOINT {
        let cell = CellId(rng.below(rng.cells));
        let address = graph.insert(cell, &rng.point(), records.append(0.into(), 0, VECTOR));
        let live = rng.neighbours(cell).into_iter().filter(|&to| graph.state(to).is_live());
        let chosen: Vec<_> = live.map(|address| Neighbour { address, distance: 0.0 }).collect();
        graph.link(address, &chosen);
        chosen
            .iter()
            .for_each(|to| graph.add_back_edge(to.address, Neighbour { address, distance: 0.0 }));
        if insert % 2 == 0 {
            graph.tombstone(rng.near(cell));
        }
    }
    if graph.counts().tombstones > graph.counts().live() / 50 {
        let dead: Vec<_> = graph.addresses(SlotState::Tombstone).collect();
        let dead_on = |slab| {
            let rest = &dead[dead.partition_point(|&slot| SlabId::of(slot).0 < slab)..];
            &rest[..rest.partition_point(|&slot| SlabId::of(slot).0 == slab)]
        };
        let edge_refs: Vec<_> = graph.all_slabs().flat_map(|slab| slab.edges_to(dead_on)).collect();
        graph.remove_edges(&edge_refs);
        dead.iter().for_each(|&slot| graph.free(slot));
    }
}
