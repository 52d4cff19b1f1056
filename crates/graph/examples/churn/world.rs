//! A whole collection in one process: its partitions' graphs, and a plain beam search over them.

use rustc_hash::{FxHashMap, FxHashSet};
use trellis_graph::{Graph, Neighbour, Router, ShelfId, State, prune};
use trellis_types::{Address, CellId};
use trellis_vector::{Scorer, Scoring, kmeans};

/// A search scans this many codes of its home cell for places to start from.
const SEED_SCAN: usize = 256;

pub struct World {
    pub router: Router,
    pub partitions: Vec<Graph>,
    partition_of_cell: Vec<usize>,
}

pub struct Walk {
    /// The live vertices seen, best first.
    pub found: Vec<(f32, Address)>,
    pub steps: usize,
    pub scored: usize,
}

impl World {
    /// Partitions of adjacent cells, with no vertices yet.
    pub fn new(router: Router, partitions: usize, max_degree: usize) -> Self {
        let cells = (0..router.cell_count() as u32).map(CellId);
        let centroids: Vec<&[f32]> = cells.map(|cell| router.centroid(cell)).collect();
        let mut partition_of_cell = vec![0; centroids.len()];
        for (partition, cells) in kmeans(&centroids, partitions, 8).members.iter().enumerate() {
            cells.iter().for_each(|&cell| partition_of_cell[cell as usize] = partition);
        }
        let partitions = vec![Graph::new(router.dim(), max_degree); partitions];
        Self { router, partitions, partition_of_cell }
    }

    pub fn graph(&self, cell: CellId) -> &Graph {
        &self.partitions[self.partition_of_cell[cell.0 as usize]]
    }

    pub fn graph_mut(&mut self, cell: CellId) -> &mut Graph {
        &mut self.partitions[self.partition_of_cell[cell.0 as usize]]
    }

    pub fn addresses(&self, state: State) -> impl Iterator<Item = Address> {
        self.partitions.iter().flat_map(move |graph| graph.addresses(state))
    }

    pub fn walk(&self, scoring: Scoring, query: &[f32], width: usize, scan: usize) -> Walk {
        let mut scorers = FxHashMap::<ShelfId, Scorer>::default();
        let mut seen = FxHashSet::default();
        let mut found = Vec::new();
        let mut beam: Vec<(f32, Address, bool)> = Vec::new();
        let home = self.router.nearest(scoring, query, 1)[0].0;
        let first = ShelfId { cell: home, number: 0 };
        let mut targets: Vec<Address> = (0..scan).map(|index| first.address(index)).collect();
        targets.extend(self.partitions.iter().filter(|_| self.graph(home).entry(home).is_none()).flat_map(|graph| {
            graph.cells().into_iter().filter_map(|cell| graph.entry(cell))
        }));
        let (mut steps, mut seeds) = (0, 0);
        loop {
            for address in targets.drain(..).filter(|&address| seen.insert(address)) {
                let Some((shelf, index)) = self.graph(address.cell).find(address) else { continue };
                let prepare = || Scorer::new(scoring, query, shelf.anchor());
                let score = scorers.entry(shelf.id()).or_insert_with(prepare).score(shelf.code(index));
                let rank = beam.partition_point(|other| other.0 <= score);
                if rank >= width && trellis_graph::knob!("ALL", 0.0) == 1.0 && shelf.state(index).is_live() { found.push((score, address)); }
 if rank < width {
                    beam.truncate(width - 1);
                    beam.insert(rank, (score, address, false));
                    found.extend(shelf.state(index).is_live().then_some((score, address)));
                }
            }
            if steps == 0 {
                seeds = seen.len();
            }
            let Some((_, next, expanded)) = beam.iter_mut().find(|entry| !entry.2) else { break };
            *expanded = true;
            steps += 1;
            targets.extend(self.graph(next.cell).neighbours(*next));
        }
        found.sort_by(|a, b| a.0.total_cmp(&b.0));
        Walk { found, steps, scored: seen.len() - seeds }
    }

    fn point(&self, address: Address) -> Option<Vec<f32>> {
        if trellis_graph::knob!("EXACT", 0.0) == 1.0 { return Some(ROWS.get().unwrap()[self.graph(address.cell).place(address)? as usize].clone()); }
        self.graph(address.cell).point(address)
    }

    /// Wires a vertex as its partition's leader would: from codes alone.
    pub fn wire(&mut self, address: Address, width: usize) {
        let point = self.point(address).expect("a vertex");
        let found = self.walk(Scoring::L2, &point, width, SEED_SCAN).found;
        let others = found.iter().map(|found| found.1).filter(|&other| other != address).take(trellis_graph::knob!("CAND", 64.0) as usize);
        let candidates: Vec<_> =
            others.filter_map(|other| Some((other, self.point(other)?))).collect();
        let graph = self.graph_mut(address.cell);
        let borrowed = candidates.iter().map(|(other, point)| (*other, &point[..]));
        let chosen = prune(&point, borrowed, graph.max_degree());
        graph.wire(address, &chosen);
        for Neighbour { address: from, distance } in chosen {
            if trellis_graph::knob!("EVICT", 0.0) == 9.0 && self.graph(from.cell).neighbours(from).count() == self.graph(from.cell).max_degree() {
                let all: Vec<_> = self.graph(from.cell).neighbours(from).filter(|&a| a != address).chain([address]).filter_map(|a| Some((a, self.point(a)?))).collect();
                let kept = prune(&self.point(from).unwrap(), all.iter().map(|(a, p)| (*a, &p[..])), self.graph(from.cell).max_degree());
                self.graph_mut(from.cell).wire(from, &kept);
                continue;
            }
            self.graph_mut(from.cell).link(from, Neighbour { address, distance });
        }
    }

    /// Sweeps and frees all tombstones. Returns the vertices that should be wired again.
    pub fn reclaim(&mut self) -> Vec<Address> {
        let condemned: FxHashSet<Address> = self.addresses(State::Tombstone).collect();
        let mut frayed = Vec::new();
        for graph in &mut self.partitions {
            for cell in graph.cells() {
                let links = graph.links_to(cell, |address| condemned.contains(&address));
                frayed.extend(graph.unlink(&links));
            }
        }
        condemned.iter().for_each(|&address| self.graph_mut(address.cell).free(address));
        frayed
    }

    /// The mean degree, and the share of edges that leave their partition.
    pub fn edge_statistics(&self) -> (f64, f64) {
        let (mut vertices, mut edges, mut crossing) = (0.0, 0.0, 0.0);
        for address in self.addresses(State::Wired) {
            let graph = self.graph(address.cell);
            vertices += 1.0;
            for target in graph.neighbours(address) {
                edges += 1.0;
                crossing += f64::from(!graph.holds(target.cell));
            }
        }
        (edges / vertices, crossing / edges)
    }
}
pub static ROWS: std::sync::OnceLock<Vec<Vec<f32>>> = std::sync::OnceLock::new();
