//! All that a search sees of the graph: a few calls, each on a batch of addresses. They hide how
//! slabs lay out their rows and edges.

mod met;
mod queue;
mod scan;
mod scorers;
mod scoring;

use std::cell::RefCell;
use std::sync::Arc;

use smallvec::SmallVec;
use trellis_types::{Address, CellId};
use trellis_vector::{Estimates, RoundedQuery, Scoring, dot, prefetch};

pub use self::met::Graphs;
use self::met::{BATCH, MetSlabs};
use self::queue::RowQueue;
use self::scorers::Scorers;
use self::scoring::FineRow;
use crate::slab::{Slab, SlabId, StoredEdges, VertexKey};

/// How many vertices of a cell [`Accessor::entries`] gives.
const ENTRIES: usize = 16;

/// How many rows ahead a kernel prefetches. A core has room for about two dozen cache lines, and may drop any more.
#[inline(always)]
fn rows_ahead(row_bytes: usize) -> usize {
    const AHEAD_BYTES: usize = 1280;
    AHEAD_BYTES.div_ceil(row_bytes)
}

/// What [`Accessor::score`] found, in no particular order.
#[derive(Clone, Debug, Default)]
pub struct Scored {
    /// The vertices that passed the cut. A tombstone still has its code and its edges.
    pub live: Vec<Hit>,
    pub tombstones: Vec<Hit>,
    /// The positions of the addresses whose cells are in no graph that the accessor can see.
    pub elsewhere: Vec<u32>,
    /// The vertices that scored within reach, whether or not they passed the cut, and how many of them are
    /// tombstones. They are three times as many as pass, so no more than this is kept of them.
    pub reachable: (Vec<VertexKey>, Vec<f32>),
    pub reachable_tombstones: usize,
    /// How many codes were scored.
    pub codes: usize,
}

/// A vertex with its estimated score, and one standard deviation of that estimate's error.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit {
    pub address: Address,
    pub score: f32,
    pub sigma: f32,
}

/// Buffers that a thread reuses from one [`Accessor`] to the next. They carry no state over.
#[derive(Default)]
pub struct AccessScratch {
    buffers: Buffers<'static>,
    query: RoundedQuery,
    rows: Box<RowQueue>,
    estimates: Box<Estimates>,
}

#[derive(Default)]
struct Buffers<'a> {
    met: MetSlabs<'a>,
    scorers: Scorers<'a>,
    cardless: Vec<VertexKey>,
    fine: Vec<FineRow<'a>>,
    keys: Vec<VertexKey>,
    lists: Vec<StoredEdges<'a>>,
    indexes: Vec<u16>,
    point: RefCell<Vec<f32>>,
}

impl Buffers<'_> {
    /// Moves the memory to buffers of another lifetime.
    fn recycled<'b>(&mut self) -> Buffers<'b> {
        let old = std::mem::take(self);
        Buffers {
            met: old.met.recycled(),
            scorers: old.scorers.recycled(),
            cardless: old.cardless,
            fine: recycled(old.fine),
            keys: old.keys,
            lists: recycled(old.lists),
            indexes: old.indexes,
            point: old.point,
        }
    }
}

/// An empty vector in the memory of another, whose elements must be of the same size.
fn recycled<T, U>(mut vector: Vec<T>) -> Vec<U> {
    vector.clear();
    vector.into_iter().map(|_| unreachable!("it is empty")).collect()
}

/// One query's view of the graphs on a server, for as long as they are locked.
pub struct Accessor<'a> {
    scoring: Scoring,
    point: &'a [f32],
    graphs: Graphs<'a>,
    buffers: Buffers<'a>,
    scratch: &'a mut AccessScratch,
}

impl Drop for Accessor<'_> {
    fn drop(&mut self) {
        self.scratch.buffers = self.buffers.recycled();
    }
}

impl<'a> Accessor<'a> {
    pub fn new(
        scoring: Scoring,
        point: &'a [f32],
        graphs: Graphs<'a>,
        scratch: &'a mut AccessScratch,
    ) -> Self {
        scratch.query.prepare(scoring, point);
        let mut buffers = scratch.buffers.recycled();
        buffers.met.begin(point.len());
        Self { scoring, point, graphs, buffers, scratch }
    }

    pub fn is_here(&self, cell: CellId) -> bool {
        (self.graphs.of)(cell).is_some()
    }

    /// A cell's slabs, or none if it is elsewhere.
    pub fn slabs(&self, cell: CellId) -> &'a [Arc<Slab>] {
        (self.graphs.of)(cell).map_or(&[], |graph| graph.slabs(cell))
    }

    /// As [`Self::slabs`], but by their cards, which a walk has in its cache.
    pub fn slabs_met(&self, cell: CellId) -> impl Iterator<Item = &'a Slab> + Clone {
        (0..).map_while(move |number| self.slab_of(SlabId { cell, number }.address(0)))
    }

    /// Meets these cells' first slabs together, and prefetches their headers.
    pub fn prefetch_cells(&mut self, cells: impl Iterator<Item = CellId>) {
        let met = &mut self.buffers.met;
        let first = met.begin_batch(BATCH);
        for cell in cells.take(BATCH) {
            if met.open(self.graphs, cell).is_some() {
                met.number(self.graphs, VertexKey::new(SlabId { cell, number: 0 }, 0));
            }
        }
        met.find_cards(first);
        met.read_cards(first);
        met.by_number()[first..].iter().filter_map(|slab| slab.card.slab()).for_each(prefetch);
        met.score_anchors(first, &self.scratch.query);
    }

    /// Appends a few vertices from which to start a walk in a cell. They are spread over its slots.
    pub fn entries(&self, cell: CellId, entries: &mut Vec<Address>) {
        let slabs = self.slabs_met(cell);
        let step = slabs.clone().map(|slab| slab.slots()).sum::<usize>().div_ceil(ENTRIES);
        let mut first = 0;
        for slab in slabs {
            while first < slab.slots() {
                let mut run = first..slab.slots().min(first + step);
                let index = run.find(|&index| !slab.is_free(index));
                entries.extend(index.map(|index| slab.id().address(index)));
                first += step;
            }
            first -= slab.slots();
        }
    }

    /// Appends a cell's fresh vertices, to which no edge leads yet.
    pub fn fresh(&self, cell: CellId, fresh: &mut Vec<Address>) {
        for slab in self.slabs_met(cell) {
            fresh.extend(slab.fresh().map(|index| slab.id().address(index)));
        }
    }

    /// Sets `edges` to the targets of all edges of `sources`, and `ends` to where each source's end
    /// in it. A source that is absent or elsewhere has none.
    pub fn expand(&mut self, sources: &[Address], edges: &mut Vec<VertexKey>, ends: &mut Vec<u32>) {
        let mut lists = std::mem::take(&mut self.buffers.lists);
        lists.clear();
        let slabs = SmallVec::<[_; 128]>::from_iter(sources.iter().map(|&at| self.slab_of(at)));
        slabs.iter().flatten().for_each(|slab| slab.prefetch_for_edges());
        lists.extend(sources.iter().zip(&slabs).map(|(&source, slab)| {
            let index = SlabId::of(source).1;
            let slab = slab.filter(|slab| index < slab.slots());
            slab.map_or(StoredEdges::NONE, |slab| slab.stored_edges(index))
        }));
        lists.iter().for_each(StoredEdges::prefetch);
        lists.iter().for_each(StoredEdges::prefetch_entries);
        edges.clear();
        ends.clear();
        StoredEdges::append_all(&lists, edges, ends);
        self.buffers.lists = lists;
    }

    /// The same targets, as addresses.
    pub fn neighbours(&mut self, sources: &[Address]) -> Vec<Address> {
        let mut edges = Vec::new();
        self.expand(sources, &mut edges, &mut Vec::new());
        edges.into_iter().map(VertexKey::address).collect()
    }

    /// The slab that would have a vertex, if that is here. This reads none of it.
    #[inline(always)]
    pub fn slab_of(&self, address: Address) -> Option<&'a Slab> {
        self.buffers.met.slab(self.graphs, SlabId::of(address).0)
    }

    /// The slab and index of a vertex, unless it is absent or elsewhere.
    #[inline]
    pub fn locate(&self, address: Address) -> Option<(&'a Slab, usize)> {
        let index = SlabId::of(address).1;
        self.slab_of(address).filter(|slab| slab.has(index)).map(|slab| (slab, index))
    }

    /// Prefetches all that locating these vertices reads.
    pub fn prefetch_rows(&mut self, addresses: impl Iterator<Item = Address>) {
        let Buffers { met, keys, cardless, .. } = &mut self.buffers;
        keys.clear();
        keys.extend(addresses.map(VertexKey::from));
        for batch in keys.chunks(BATCH) {
            let rows =
                self.scratch.rows.fill((met, self.graphs, &self.scratch.query), batch, cardless);
            let slabs = (0..rows.keys().len()).filter_map(|at| rows.card(at).slab());
            slabs.for_each(Slab::prefetch_header);
        }
        cardless.clear();
    }

    /// Prefetches the radii of these vertices, and their slabs' headers.
    pub fn prefetch_details(&self, addresses: impl IntoIterator<Item = Address>) {
        let slot = |address| Some((self.slab_of(address)?, SlabId::of(address).1));
        let slots: SmallVec<[_; 32]> = addresses.into_iter().filter_map(slot).collect();
        slots.iter().for_each(|&(slab, _)| prefetch(slab));
        let slots = slots.iter().filter(|(slab, index)| *index < slab.slots());
        slots.for_each(|&(slab, index)| slab.prefetch_details(index));
    }

    /// A vertex's [radius](crate::Graph::radius), or zero if there is none.
    pub fn radius(&self, address: Address) -> f32 {
        let measure = || Some((self.graphs.of)(address.cell)?.radius(address));
        let stored = self.locate(address).and_then(|(slab, index)| slab.radius(index).get());
        stored.or_else(measure).unwrap_or(0.0)
    }

    /// The points that the codes of these vertices stand for, end to end, if they are here and live.
    pub fn points(&self, addresses: impl Iterator<Item = Address>) -> Vec<f32> {
        let live = |address| self.locate(address).filter(|&(slab, at)| slab.state(at).is_live());
        let slots = SmallVec::<[_; 16]>::from_iter(addresses.filter_map(live));
        slots.iter().for_each(|&(slab, at)| prefetch(slab.anchor(slab.anchor_number(at))));
        let mut points = vec![0.0; slots.len() * self.point.len()];
        for (&(slab, at), point) in slots.iter().zip(points.chunks_exact_mut(self.point.len())) {
            slab.decode(at, point);
        }
        points
    }

    /// The length of the point that a vertex's code stands for, or zero if there is no vertex.
    pub fn length(&self, address: Address) -> f32 {
        let Some((slab, index)) = self.locate(address) else { return 0.0 };
        let point = &mut *self.buffers.point.borrow_mut();
        point.resize(slab.dim(), 0.0);
        slab.decode(index, point);
        dot(point, point).sqrt()
    }
}
