//! A whole collection in one process: its partitions' graphs, and a plain beam search over them.

use rustc_hash::{FxHashMap, FxHashSet};
use trellis_graph::{Graph, Neighbour, Router, ShelfId, State, prune};
use trellis_types::{Address, CellId};
use trellis_vector::{Scorer, Scoring};

/// A search scans this many codes of its home cell for places to start from.
const SEED_SCAN: usize = 256;

pub struct World {
    pub router: Router,
    pub partitions: Vec<Graph>,
    pub partition_of_cell: Vec<u32>,
}

pub struct Walk {
    /// The live vertices seen, best first.
    pub found: Vec<(f32, Address)>,
    pub steps: usize,
    pub scored: usize,
}

impl World {
    pub fn graph(&self, cell: CellId) -> &Graph {
        &self.partitions[self.partition_of_cell[cell.0 as usize] as usize]
    }

    pub fn graph_mut(&mut self, cell: CellId) -> &mut Graph {
        &mut self.partitions[self.partition_of_cell[cell.0 as usize] as usize]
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
        let mut targets: Vec<Address> = self.graph(home).shelves(home).iter().flat_map(|shelf| (0..shelf.slots()).map(|index| shelf.id().address(index))).take(scan).collect();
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

    /// Wires a vertex as its partition's leader would: from codes alone.
    pub fn wire(&mut self, address: Address, width: usize) {
        let point = self.graph(address.cell).point(address).expect("a vertex");
        let found = self.walk(Scoring::L2, &point, width, SEED_SCAN).found;
        let others = found.iter().map(|found| found.1).filter(|&other| other != address).take(trellis_graph::knob!("CAND", 64.0) as usize);
        let candidates: Vec<_> =
            others.filter_map(|other| Some((other, self.graph(other.cell).point(other)?))).collect();
        let graph = self.graph_mut(address.cell);
        let borrowed = candidates.iter().map(|(other, point)| (*other, &point[..]));
        let chosen = prune(&point, borrowed, graph.max_degree());
        graph.wire(address, &chosen);
        for Neighbour { address: from, distance } in chosen.into_iter().take(trellis_graph::knob!("BACK", 28.0) as usize) {
            self.graph_mut(from.cell).link(from, Neighbour { address, distance });
        }
    }

    /// Sweeps and frees all tombstones. Returns the vertices that should be wired again.
    pub fn reclaim(&mut self) -> Vec<Address> {
        let mut condemned = FxHashMap::<ShelfId, Vec<Address>>::default();
        for address in self.addresses(State::Tombstone) {
            condemned.entry(ShelfId::of(address).0).or_default().push(address);
        }
        let on_shelf = |shelf| condemned.get(&shelf).map_or(&[][..], Vec::as_slice);
        let mut frayed = Vec::new();
        for graph in &mut self.partitions {
            for shelf in graph.all_shelves().map(|shelf| shelf.id()).collect::<Vec<_>>() {
                let links = graph.shelf(shelf).expect("a shelf").links_to(on_shelf);
                frayed.extend(graph.repair(&graph.plan_repairs(&links)));
            }
        }
        condemned.values().flatten().for_each(|&address| self.graph_mut(address.cell).free(address));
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
