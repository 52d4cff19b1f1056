//! A whole collection in one process: its partitions' graphs, and a plain beam search over them.

use rustc_hash::{FxHashMap, FxHashSet};
use trellis_graph::{Graph, Neighbour, Router, ShelfId, State, WIRING_CANDIDATES, prune};
use trellis_types::{Address, CellId};
use trellis_vector::{Scorer, Scoring};

/// A walk starts from the best of up to this many codes of its home cell, as a real search does.
const SEED_SCAN: usize = 4096;

pub struct World {
    pub router: Router,
    pub partitions: Vec<Graph>,
    pub partition_of_cell: Vec<u32>,
}

pub struct Walk {
    /// The live vertices seen, best first.
    pub found: Vec<(f32, Address)>,
    pub steps: usize,
    /// The codes scored, not counting the seeds.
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

    /// The slots to start from: the home cell's, or if that has nothing wired, every cell's entry.
    fn seeds(&self, home: CellId) -> Vec<Address> {
        if self.graph(home).entry(home).is_none() {
            let cells = (0..self.router.cell_count() as u32).map(CellId);
            return cells.filter_map(|cell| self.graph(cell).entry(cell)).collect();
        }
        let shelves = self.graph(home).shelves(home).iter();
        let slots = shelves.flat_map(|shelf| (0..shelf.slots()).map(|i| shelf.id().address(i)));
        slots.take(SEED_SCAN).collect()
    }

    pub fn walk(&self, scoring: Scoring, query: &[f32], width: usize) -> Walk {
        let mut scorers = FxHashMap::<(ShelfId, u8), Scorer>::default();
        let mut seen = FxHashSet::default();
        let mut found = Vec::new();
        // Each candidate's score, its address, and whether it has been expanded.
        let mut beam: Vec<(f32, Address, bool)> = Vec::new();
        let mut targets = self.seeds(self.router.nearest(scoring, query, 1)[0].0);
        let (mut steps, seeds) = (0, targets.len());
        loop {
            for address in targets.drain(..).filter(|&address| seen.insert(address)) {
                let Some((shelf, index)) = self.graph(address.cell).find(address) else { continue };
                let anchor = shelf.anchor_number(index);
                let prepare = || Scorer::new(scoring, query, shelf.anchor(anchor));
                let scorer = scorers.entry((shelf.id(), anchor)).or_insert_with(prepare);
                let score = scorer.score(shelf.code(index));
                let rank = beam.partition_point(|other| other.0 <= score);
                if rank < width {
                    beam.truncate(width - 1);
                    beam.insert(rank, (score, address, false));
                    found.extend(shelf.state(index).is_live().then_some((score, address)));
                }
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
    pub fn wire(&mut self, address: Address, scoring: Scoring) {
        let point = self.graph(address.cell).point(address).expect("a vertex");
        let found = self.walk(Scoring::L2, &point, WIRING_CANDIDATES).found;
        let others = found
            .iter()
            .map(|found| found.1)
            .filter(|&other| other != address)
            .take(WIRING_CANDIDATES);
        let candidates: Vec<_> = others
            .filter_map(|other| Some((other, self.graph(other.cell).point(other)?)))
            .collect();
        let graph = self.graph_mut(address.cell);
        let borrowed = candidates.iter().map(|(other, point)| (*other, &point[..]));
        let chosen = prune(&point, borrowed, graph.max_degree(), scoring);
        graph.wire(address, &chosen);
        for Neighbour { address: from, distance } in chosen {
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
                frayed.extend(graph.unlink(&links));
            }
        }
        condemned
            .values()
            .flatten()
            .for_each(|&address| self.graph_mut(address.cell).free(address));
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
