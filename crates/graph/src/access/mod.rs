//! All that a search sees of the graph: a few calls, each on a batch of addresses. They hide how
//! slabs lay out their rows and edges.

mod expanding;
mod queue;
mod scan;
mod scoring;
mod table;

use std::cell::RefCell;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use trellis_types::{Address, CellId};
use trellis_vector::{Estimates, ScorerSet, Scoring, dot};

use self::queue::{RowQueue, Tag};
use self::table::SlabTable;
use crate::graph::Graph;
use crate::slab::{Row, Slab, SlabId, SlotState, VertexKey};

/// How many vertices of a cell [`Accessor::entries`] gives.
const ENTRIES: usize = 16;

/// What [`Accessor::score`] found, in no particular order.
#[derive(Clone, Debug, Default)]
pub struct Scored {
    /// The vertices that passed the cut. A tombstone still has its code and its edges.
    pub live: Vec<Hit>,
    pub tombstones: Vec<Hit>,
    /// The positions of the addresses whose cells are in no graph that the accessor can see.
    pub elsewhere: Vec<u32>,
    /// The cell of each slab that an edge has led into for the first time.
    pub reached: Vec<CellId>,
    /// How many codes were scored.
    pub codes: usize,
}

impl Scored {
    pub fn clear(&mut self) {
        self.codes = 0;
        self.elsewhere.clear();
        self.live.clear();
        self.tombstones.clear();
        self.reached.clear();
    }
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
pub struct AccessScratch(Buffers<'static>);

#[derive(Default)]
struct Buffers<'a> {
    table: SlabTable<'a>,
    /// Each slab's scorer has the slab's number.
    scorers: ScorerSet,
    /// The numbers of clumps' scorers, by the numbers of their slabs and anchors.
    clumps: FxHashMap<(u32, u8), u32>,
    early: RowQueue<'a>,
    late: RowQueue<'a>,
    /// The vertices of a batch that are not early.
    others: Vec<Tag>,
    keys: Vec<VertexKey>,
    estimates: Box<Estimates>,
    graphs: Vec<Option<&'a Graph>>,
    sources: Vec<(Option<&'a Slab>, usize)>,
    indexes: Vec<u16>,
    point: RefCell<Vec<f32>>,
}

impl Buffers<'_> {
    /// Moves the memory to buffers of another lifetime.
    fn recycled<'b>(&mut self, row_bytes: usize) -> Buffers<'b> {
        let old = std::mem::take(self);
        Buffers {
            table: old.table.recycled(),
            scorers: old.scorers,
            early: old.early.recycled(row_bytes),
            late: old.late.recycled(row_bytes),
            clumps: old.clumps,
            others: old.others,
            keys: old.keys,
            estimates: old.estimates,
            graphs: recycled(old.graphs),
            sources: recycled(old.sources),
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

/// Gives the graph of a cell's partition, if that is here.
type GraphOf<'a> = &'a dyn Fn(CellId) -> Option<&'a Graph>;

/// One query's view of the graphs on a server, for as long as they are locked.
pub struct Accessor<'a> {
    point: &'a [f32],
    /// The slabs with lower numbers have their scorers.
    prepared: usize,
    graph_of: GraphOf<'a>,
    buffers: Buffers<'a>,
    scratch: &'a mut AccessScratch,
}

impl Drop for Accessor<'_> {
    fn drop(&mut self) {
        self.scratch.0 = self.buffers.recycled(0);
    }
}

impl<'a> Accessor<'a> {
    pub fn new(
        scoring: Scoring,
        point: &'a [f32],
        graph_of: GraphOf<'a>,
        scratch: &'a mut AccessScratch,
    ) -> Self {
        let mut buffers = scratch.0.recycled(Row::bytes(point.len()));
        buffers.scorers.begin(scoring, point);
        buffers.table.clear();
        buffers.clumps.clear();
        Self { point, prepared: 0, graph_of, buffers, scratch }
    }

    pub fn is_here(&self, cell: CellId) -> bool {
        (self.graph_of)(cell).is_some()
    }

    /// A cell's slabs, or none if it is elsewhere.
    pub fn slabs(&self, cell: CellId) -> &'a [Arc<Slab>] {
        (self.graph_of)(cell).map_or(&[], |graph| graph.slabs(cell))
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

    #[inline]
    fn slab_of(&self, address: Address) -> Option<&'a Slab> {
        match self.buffers.table.find(address.into()) {
            Ok(number) => self.buffers.table.met[number as usize].slab,
            Err(_) => (self.graph_of)(address.cell)?.slab(SlabId::of(address).0),
        }
    }

    /// The slab and index of a vertex, unless it is absent or elsewhere.
    #[inline]
    pub fn locate(&self, address: Address) -> Option<(&'a Slab, usize)> {
        let index = SlabId::of(address).1;
        self.slab_of(address).filter(|slab| slab.has(index)).map(|slab| (slab, index))
    }

    /// Prefetches the places and the radii of these vertices.
    pub fn prefetch_details(&self, addresses: impl IntoIterator<Item = Address>) {
        for (slab, index) in addresses.into_iter().filter_map(|address| self.locate(address)) {
            slab.prefetch_details(index);
        }
    }

    /// A vertex's [radius](Graph::radius), or zero if there is none.
    pub fn radius(&self, address: Address) -> f32 {
        let measure = || Some((self.graph_of)(address.cell)?.radius(address));
        let stored = self.locate(address).and_then(|(slab, index)| slab.radius(index).get());
        stored.or_else(measure).unwrap_or(0.0)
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
