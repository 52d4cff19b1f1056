//! A whole collection in one process: its partitions' graphs, and a plain search over them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use trellis_graph::{
    AccessScratch, Accessor, EdgeChoice, Graph, Graphs, LINKING_CANDIDATES, Linked, Neighbour,
    Points, Radius, Router, Scored, SlabId, SlotState,
};
use trellis_types::{Address, CellId};
use trellis_vector::{Cut, Ranked, Scoring};

const ENTRY_CELLS: usize = 4;
/// Edges are chosen as if the partitions were dealt out to so many servers.
const SERVERS: u32 = 3;
const STRIDE: usize = 4;

pub struct World {
    pub router: Router,
    pub partitions: Vec<Graph>,
    pub partition_of_cell: Vec<u32>,
    /// The time spent on choosing edges, and on adding them.
    pub spent: [Duration; 2],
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

    pub fn addresses(&self, state: SlotState) -> impl Iterator<Item = Address> {
        self.partitions.iter().flat_map(move |graph| graph.addresses(state))
    }

    /// Expands every candidate that is within `slack` of the `width`-th best score, from a few
    /// vertices of each of the nearest cells.
    pub fn walk(&self, scoring: Scoring, query: &[f32], width: usize, slack: f32) -> Walk {
        let (graph_of, mut scratch) = (|cell| Some(self.graph(cell)), AccessScratch::default());
        let mut accessor = Accessor::new(
            scoring,
            query,
            Graphs { owners: &self.partition_of_cell, of: &graph_of },
            &mut scratch,
        );
        let (mut targets, mut scored) = (Vec::new(), Scored::default());
        for (cell, _) in self.router.nearest(scoring, query, ENTRY_CELLS) {
            accessor.entries(cell, &mut targets);
        }
        let mut seen = FxHashSet::with_capacity_and_hasher(2048, FxBuildHasher);
        let (mut frontier, mut best) = (BinaryHeap::new(), BinaryHeap::<Ranked>::new());
        let (mut candidates, mut steps, mut bound) = (Vec::new(), 0, f32::INFINITY);
        while !targets.is_empty() {
            targets.retain(|target| seen.insert(target.packed()));
            accessor.score(&targets, Cut::on_floor(bound, 0.0), &mut scored);
            for (at, hit) in scored.live.iter().chain(&scored.tombstones).enumerate() {
                let ranked = Ranked::new(hit.score, candidates.len() as u32);
                let is_live = at < scored.live.len();
                candidates.push((hit.score, hit.address, is_live));
                frontier.push(Reverse(ranked));
                best.extend(is_live.then_some(ranked));
                if best.len() > width {
                    best.pop();
                }
            }
            if let Some(last) = best.peek().filter(|_| best.len() == width) {
                bound = last.score() + slack * last.score().abs();
            }
            let next = std::iter::from_fn(|| frontier.pop().filter(|next| next.0.score() <= bound));
            let sources = Vec::from_iter(
                next.take(STRIDE).map(|next| candidates[next.0.number() as usize].1),
            );
            steps += sources.len();
            targets = accessor.neighbours(&sources);
        }
        let live = candidates.into_iter().filter(|candidate| candidate.2);
        let mut found = Vec::from_iter(live.map(|(score, address, _)| (score, address)));
        found.sort_unstable_by_key(|found| Ranked::new(found.0, 0));
        Walk { found, steps, scored: seen.len() }
    }

    /// Links a vertex as its partition's leader would: from codes alone.
    pub fn link(&mut self, address: Address, scoring: Scoring) {
        let point = self.graph(address.cell).point(address).expect("a vertex");
        let found = self.walk(Scoring::L2, &point, LINKING_CANDIDATES, 0.0).found;
        let mut began = Instant::now();
        let mut lap = |spent: &mut Duration| {
            *spent += std::mem::replace(&mut began, Instant::now()).elapsed()
        };
        let (mut choice, mut points) = (EdgeChoice::default(), Points::default());
        for visit in 0..SERVERS {
            let server = |at: Address| self.partition_of_cell[at.cell.0 as usize] % SERVERS;
            let is_here = |at| server(at) == (server(address) + visit) % SERVERS;
            let graph_of = |at: Address| is_here(at).then(|| self.graph(at.cell));
            let nearby = found.iter().take(LINKING_CANDIDATES).map(|found| found.1);
            let linked = Linked { vertex: address, point: &point, scoring, goes_on: true };
            let slab_of = |at| graph_of(at)?.slab(SlabId::of(at).0);
            choice.revise(linked, nearby, graph_of, slab_of, &mut points);
        }
        let edges = choice.edges();
        lap(&mut self.spent[0]);
        let chosen = Vec::from_iter(edges.iter().map(|edge| edge.neighbour));
        let radius = Radius::of(chosen.iter().map(|chosen| chosen.distance));
        self.graph_mut(address.cell).link_with_radius(address, &chosen, radius);
        for edge in edges.iter().filter(|edge| edge.back_edge != Some(None)) {
            let (from, back) = (edge.neighbour.address, Neighbour { address, ..edge.neighbour });
            self.graph_mut(from.cell).place_back_edge(from, back, edge.back_edge.flatten());
        }
        lap(&mut self.spent[1]);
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
