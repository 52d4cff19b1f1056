//! Measures the slices in which a partition is swept, freed and searched for orphans: `upkeep <slabs>`.
//!
//! A slab's edges lead to about 1,200 others, most of them to a few. One vertex in 80 is condemned.

use std::collections::HashMap;
use std::time::Instant;

use trellis_graph::{BuiltVertex, DEFAULT_MAX_DEGREE, Graph, OrphanSearch, SlabId, build_cell};
use trellis_types::{Address, CellId};
use xxhash_rust::xxh3::xxh3_64;

const DIM: usize = 96;
const CELL_VERTICES: u32 = 1750;
const NEAR_CELLS: u32 = 1200;

fn main() {
    let cells: u32 = std::env::args().nth(1).and_then(|n| n.parse().ok()).expect("how many slabs?");
    let mut draws = 0u64;
    let mut below = |bound: u32| {
        draws += 1;
        xxh3_64(&draws.to_le_bytes()) as u32 % bound
    };
    let mut graph = Graph::new(DIM, DEFAULT_MAX_DEGREE);
    let points = Vec::from_iter((0..CELL_VERTICES as usize * DIM).map(|_| below(100) as f32));
    for cell in 0..cells {
        let near = |_| {
            let step = (NEAR_CELLS as f32).powf(below(1 << 16) as f32 / 65_536.0) as u32 - 1;
            Address { cell: CellId(cell + step), slot: below(CELL_VERTICES) }
        };
        let edges = Vec::from_iter((0..CELL_VERTICES as usize * DEFAULT_MAX_DEGREE).map(near));
        let vertices = (points.chunks(DIM).zip(edges.chunks(DEFAULT_MAX_DEGREE)))
            .map(|(point, neighbours)| BuiltVertex { point, neighbours, place: 0 });
        let slabs = build_cell(CellId(cell), DEFAULT_MAX_DEGREE, &Vec::from_iter(vertices));
        graph.put_cell(CellId(cell), slabs);
    }
    let mut condemned = HashMap::<SlabId, Vec<Address>>::new();
    for cell in (0..cells + NEAR_CELLS).map(CellId) {
        for slot in (0..CELL_VERTICES).filter(|_| below(80) == 0) {
            let address = Address { cell, slot };
            condemned.entry(SlabId::of(address).0).or_default().push(address);
            graph.tombstone(address);
        }
    }

    let (mut finding, mut removing, mut freeing, mut orphans) = Default::default();
    for id in Vec::from_iter(graph.all_slabs().map(|slab| slab.id())) {
        let on_slab = |slab| condemned.get(&slab).map_or(&[][..], Vec::as_slice);
        let edge_refs = timed(&mut finding, || graph.slab(id).expect("a slab").edges_to(on_slab));
        timed(&mut removing, || graph.remove_edges(&edge_refs));
    }
    let (mut listing, mut measuring) = Default::default();
    timed(&mut measuring, || graph.memory_bytes());
    for slots in timed(&mut listing, || Vec::from_iter(graph.tombstones())).chunks(256) {
        timed(&mut freeing, || slots.iter().for_each(|&slot| graph.erase(slot)));
    }
    let mut search = timed(&mut orphans, || OrphanSearch::new(&graph));
    while !search.is_over() {
        timed(&mut orphans, || search.advance(&graph, 512));
    }
    println!("                         slices  median µs  p99 µs  longest µs  all, ms");
    report("finding a slab's edges", finding);
    report("removing them", removing);
    report("listing tombstones", listing);
    report("freeing 256 slots", freeing);
    report("looking for orphans", orphans);
    report("adding up the memory", measuring);
}

fn timed<T>(micros: &mut Vec<u128>, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = std::hint::black_box(work());
    micros.push(start.elapsed().as_micros());
    result
}

fn report(name: &str, mut micros: Vec<u128>) {
    micros.sort_unstable();
    let (count, all) = (micros.len(), micros.iter().sum::<u128>() / 1000);
    let [median, p99, longest] = [50, 99, 100].map(|percent| micros[(count - 1) * percent / 100]);
    println!("{name:24} {count:6} {median:10} {p99:7} {longest:11} {all:8}");
}
