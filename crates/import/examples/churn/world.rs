//! A whole collection in one process: its partitions' graphs, and a plain beam search over them.

use rustc_hash::{FxHashMap, FxHashSet};
use trellis_graph::{Graph, LINKING_CANDIDATES, Neighbour, Router, SlabId, SlotState, prune};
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

    pub fn addresses(&self, state: SlotState) -> impl Iterator<Item = Address> {
        self.partitions.iter().flat_map(move |graph| graph.addresses(state))
    }

    /// The slots to start from: the home cell's, or if that has nothing linked, every cell's entry.
    fn seeds(&self, home: CellId) -> Vec<Address> {
        if self.graph(home).entry(home).is_none() {
            let cells = (0..self.router.cell_count() as u32).map(CellId);
            return cells.filter_map(|cell| self.graph(cell).entry(cell)).collect();
        }
        let slabs = self.graph(home).slabs(home).iter();
        let slots = slabs.flat_map(|slab| (0..slab.slots()).map(|i| slab.id().address(i)));
        slots.take(SEED_SCAN).collect()
    }

    pub fn walk(&self, scoring: Scoring, query: &[f32], width: usize) -> Walk {
        let mut scorers = FxHashMap::<(SlabId, u8), Scorer>::default();
        let mut seen = FxHashSet::default();
        let mut found = Vec::new();
        // Each candidate's score, its address, and whether it has been expanded.
        let mut beam: Vec<(f32, Address, bool)> = Vec::new();
        let mut targets = self.seeds(self.router.nearest(scoring, query, 1)[0].0);
        let (mut steps, seeds) = (0, targets.len());
        loop {
            for address in targets.drain(..).filter(|&address| seen.insert(address)) {
                let Some((slab, index)) = self.graph(address.cell).find(address) else { continue };
                let anchor = slab.anchor_number(index);
                let prepare = || Scorer::new(scoring, query, slab.anchor(anchor));
                let scorer = scorers.entry((slab.id(), anchor)).or_insert_with(prepare);
                let score = scorer.score(slab.code(index));
                let rank = beam.partition_point(|other| other.0 <= score);
                if rank < width {
                    beam.truncate(width - 1);
                    beam.insert(rank, (score, address, false));
                    found.extend(slab.state(index).is_live().then_some((score, address)));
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

    /// Links a vertex as its partition's leader would: from codes alone.
    pub fn link(&mut self, address: Address, scoring: Scoring) {
        let point = self.graph(address.cell).point(address).expect("a vertex");
        let found = self.walk(Scoring::L2, &point, LINKING_CANDIDATES).found;
        let others = found
            .iter()
            .map(|found| found.1)
            .filter(|&other| other != address)
            .take(LINKING_CANDIDATES);
        let candidates: Vec<_> = others
            .filter_map(|other| Some((other, self.graph(other.cell).point(other)?)))
            .collect();
        let graph = self.graph_mut(address.cell);
        let borrowed = candidates.iter().map(|(other, point)| (*other, &point[..]));
        let chosen = prune(&point, borrowed, graph.max_degree(), scoring);
        graph.link(address, &chosen);
        for Neighbour { address: from, distance } in chosen {
            self.graph_mut(from.cell).add_back_edge(from, Neighbour { address, distance });
        }
    }

    /// Sweeps and frees all tombstones. Returns the vertices that should be linked again.
    pub fn reclaim(&mut self) -> Vec<Address> {
        let mut condemned = FxHashMap::<SlabId, Vec<Address>>::default();
        for address in self.addresses(SlotState::Tombstone) {
            condemned.entry(SlabId::of(address).0).or_default().push(address);
        }
        let on_slab = |slab| condemned.get(&slab).map_or(&[][..], Vec::as_slice);
        let mut under_linked = Vec::new();
        for graph in &mut self.partitions {
            for slab in graph.all_slabs().map(|slab| slab.id()).collect::<Vec<_>>() {
                let edge_refs = graph.slab(slab).expect("a slab").edges_to(on_slab);
                under_linked.extend(graph.remove_edges(&edge_refs));
            }
        }
        condemned
            .values()
            .flatten()
            .for_each(|&address| self.graph_mut(address.cell).free(address));
        under_linked
    }

    /// The mean degree, and the share of edges that leave their partition.
    pub fn edge_statistics(&self) -> (f64, f64) {
        let (mut vertices, mut edges, mut crossing) = (0.0, 0.0, 0.0);
        for address in self.addresses(SlotState::Linked) {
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
