//! All that a search sees of the graph: a few calls, each on a batch of addresses. They hide how
//! slabs lay out their rows and edges.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use trellis_types::{Address, CellId};
use trellis_vector::{Scorer, Scoring};

use crate::graph::Graph;
use crate::slab::{Slab, SlabId, SlotState};

/// How many vertices of a cell [`Accessor::entries`] gives.
const ENTRIES: usize = 16;

/// What a search finds at an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Live,
    /// A deleted vertex, which still has its code and its edges.
    Tombstone,
    /// The cell is here, but the slot is free, or this replica does not have it yet.
    Absent,
    /// The cell is in no graph that the accessor can see.
    Elsewhere,
}

/// What [`Accessor::score`] found, with one element in each column for each address.
#[derive(Clone, Debug, Default)]
pub struct Scored {
    /// The estimates. One is infinite where there is no vertex.
    pub scores: Vec<f32>,
    /// One standard deviation of each estimate's error, or zero where there is no vertex.
    pub sigmas: Vec<f32>,
    pub presence: Vec<Presence>,
}

/// A live vertex that [`Accessor::scan`] found.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit {
    pub address: Address,
    pub score: f32,
    pub sigma: f32,
}

/// Buffers that a thread reuses from one [`Accessor`] to the next. They carry no state over.
#[derive(Default)]
pub struct AccessScratch {
    scorers: FxHashMap<(SlabId, u8), Scorer>,
    scored: FxHashSet<CellId>,
}

/// One query's view of the graphs on a server, for as long as they are locked.
pub struct Accessor<'a> {
    scoring: Scoring,
    point: &'a [f32],
    graph_of: &'a dyn Fn(CellId) -> Option<&'a Graph>,
    scratch: &'a mut AccessScratch,
}

impl<'a> Accessor<'a> {
    /// `graph_of` gives the graph of a cell's partition, if that is here.
    pub fn new(
        scoring: Scoring,
        point: &'a [f32],
        graph_of: &'a dyn Fn(CellId) -> Option<&'a Graph>,
        scratch: &'a mut AccessScratch,
    ) -> Self {
        scratch.scorers.clear();
        scratch.scored.clear();
        Self { scoring, point, graph_of, scratch }
    }

    pub fn is_here(&self, cell: CellId) -> bool {
        (self.graph_of)(cell).is_some()
    }

    /// A cell's slabs, or none if it is elsewhere.
    pub fn slabs(&self, cell: CellId) -> &'a [Arc<Slab>] {
        (self.graph_of)(cell).map_or(&[], |graph| graph.slabs(cell))
    }

    /// Whether [`Self::score`] has been given an address in a cell that is here.
    pub fn has_scored(&self, cell: CellId) -> bool {
        self.scratch.scored.contains(&cell)
    }

    /// Appends a few vertices from which to start a walk in a cell. They are spread over its slots.
    pub fn entries(&self, cell: CellId, entries: &mut Vec<Address>) {
        let slabs = self.slabs(cell);
        let step = slabs.iter().map(|slab| slab.slots()).sum::<usize>().div_ceil(ENTRIES);
        let mut first = 0;
        for slab in slabs {
            let is_dense = slab.counts().free == 0;
            while first < slab.slots() {
                let mut run = first..slab.slots().min(first + step);
                let index = run.find(|&index| is_dense || slab.state(index) != SlotState::Free);
                entries.extend(index.map(|index| slab.id().address(index)));
                first += step;
            }
            first -= slab.slots();
        }
    }

    /// Appends a cell's fresh vertices, to which no edge leads yet.
    pub fn fresh(&self, cell: CellId, fresh: &mut Vec<Address>) {
        for slab in self.slabs(cell) {
            fresh.extend(slab.fresh().map(|index| slab.id().address(index)));
        }
    }

    /// Sets `edges` to the targets of all edges of `sources`, and `ends` to where each source's end
    /// in it. A source that is absent or elsewhere has none.
    pub fn expand(&mut self, sources: &[Address], edges: &mut Vec<Address>, ends: &mut Vec<u32>) {
        edges.clear();
        ends.clear();
        for &source in sources {
            if let Some((slab, index)) = self.locate(source) {
                edges.extend(slab.neighbours(index));
            }
            ends.push(edges.len() as u32);
        }
    }

    /// Estimates the query's score at each address.
    pub fn score(&mut self, addresses: &[Address], scored: &mut Scored) {
        scored.scores.clear();
        scored.sigmas.clear();
        scored.presence.clear();
        for &address in addresses {
            let (mut score, mut sigma, mut presence) = (f32::INFINITY, 0.0, Presence::Elsewhere);
            if self.is_here(address.cell) {
                self.scratch.scored.insert(address.cell);
                presence = Presence::Absent;
            }
            if let Some((slab, index)) = self.locate(address) {
                let scorer = self.scorer(slab, index);
                score = scorer.score(slab.code(index));
                sigma = scorer.sigma(slab.code(index), score);
                let is_live = slab.state(index).is_live();
                presence = if is_live { Presence::Live } else { Presence::Tombstone };
            }
            scored.scores.push(score);
            scored.sigmas.push(sigma);
            scored.presence.push(presence);
        }
    }

    /// Scores a whole slab, and appends the live vertices for which `score - z * sigma < below`.
    /// Returns how many slots it read. A score may differ from that of [`Self::score`] by a
    /// fraction of its sigma.
    pub fn scan(&mut self, id: SlabId, below: f32, z: f32, hits: &mut Vec<Hit>) -> usize {
        let Some(slab) = self.slabs(id.cell).get(id.number as usize) else { return 0 };
        for (index, score) in (0..).zip(slab.scan(self.scoring, self.point, 0..slab.slots())) {
            let sigma = self.scorer(slab, index).sigma(slab.code(index), score);
            if score - z * sigma < below && slab.state(index).is_live() {
                hits.push(Hit { address: id.address(index), score, sigma });
            }
        }
        slab.slots()
    }

    /// The slab and index of a vertex, unless it is absent or elsewhere.
    pub fn locate(&self, address: Address) -> Option<(&'a Slab, usize)> {
        (self.graph_of)(address.cell)?.find(address)
    }

    /// Prefetches the places and the radii of these vertices.
    pub fn prefetch_details(&self, addresses: impl IntoIterator<Item = Address>) {
        for (slab, index) in addresses.into_iter().filter_map(|address| self.locate(address)) {
            slab.prefetch_details(index);
        }
    }

    /// A vertex's [radius](Graph::radius), or zero if there is none.
    pub fn radius(&self, address: Address) -> f32 {
        (self.graph_of)(address.cell).map_or(0.0, |graph| graph.radius(address))
    }

    /// The length of the point that a vertex's code stands for, or zero if there is no vertex.
    pub fn length(&self, address: Address) -> f32 {
        let point = self.locate(address).map(|(slab, index)| slab.point(index)).unwrap_or_default();
        trellis_vector::dot(&point, &point).sqrt()
    }

    fn scorer(&mut self, slab: &Slab, index: usize) -> &Scorer {
        let anchor = slab.anchor_number(index);
        let prepare = || Scorer::new(self.scoring, self.point, slab.anchor(anchor));
        self.scratch.scorers.entry((slab.id(), anchor)).or_insert_with(prepare)
    }
}
