//! The part of the graph that a walk can see from one server: the shelves of every replica that
//! holds a lease. It locks a replica, and prepares the query for a shelf, when the walk first
//! comes to it, and it remembers which vertices have been seen.

use std::cell::OnceCell;
use std::hint::select_unpredictable;
use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use trellis_graph::{SHELF_SLOTS, Shelf, ShelfId};
use trellis_store::{Index, SharedIndex};
use trellis_types::{Address, CellId, Moment, PartitionId};
use trellis_vector::{Scorer, Scoring, prefetch};

use crate::layout::{Layout, Nearest};
use crate::numbering::Numbering;
use crate::view::Collection;

/// The replicas that may be searched, each locked from its first use until this is dropped.
pub(crate) struct Replicas<'a>(Vec<Replica<'a>>);

struct Replica<'a> {
    partition: PartitionId,
    shared: &'a SharedIndex,
    guard: OnceCell<RwLockReadGuard<'a, Index>>,
}

impl<'a> Replicas<'a> {
    /// `now` must have been read after the search reached this server. A lease that holds then
    /// vouches for every write that was acknowledged before the search began.
    pub fn leased(collection: &'a Collection, now: Moment) -> Self {
        let leased = collection.local.iter().filter(|(_, shared)| now < shared.lease_until());
        let replica = |(&partition, shared): (_, &'a Arc<SharedIndex>)| Replica {
            partition,
            shared,
            guard: OnceCell::new(),
        };
        Self(leased.map(replica).collect())
    }

    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.0.iter().map(|replica| replica.partition)
    }

    pub fn get(&self, partition: PartitionId) -> Option<&Index> {
        let replica = self.0.iter().find(|replica| replica.partition == partition)?;
        Some(replica.guard.get_or_init(|| replica.shared.read()))
    }
}

/// One of the shelves that the walk has heard of, here or elsewhere, and an index on it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Vertex(pub u32);

impl Vertex {
    #[inline]
    pub fn new(site: usize, index: usize) -> Self {
        Self((site * SHELF_SLOTS + index) as u32)
    }

    #[inline]
    pub fn site(self) -> usize {
        self.0 as usize / SHELF_SLOTS
    }

    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize % SHELF_SLOTS
    }
}

/// A shelf that is on this server.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub shelf: &'a Shelf,
    pub index: &'a Index,
    pub partition: PartitionId,
}

/// A shelf's bits among those of the vertices that have been seen.
#[derive(Clone, Copy)]
struct Span {
    first: u32,
    slots: u32,
}

/// Bit 0 is always set. It stands for every vertex that is not here, so none of those is scored.
const ELSEWHERE: Span = Span { first: 0, slots: 0 };

impl Span {
    #[inline]
    fn is_here(self) -> bool {
        self.first != ELSEWHERE.first
    }

    /// Copies the bits to the end of `seen`, with room for `slots`.
    fn grow(self, slots: usize, seen: &mut Vec<u64>) -> Self {
        let (old, new) = (self.first as usize / 64, seen.len());
        seen.extend_from_within(old..old + self.slots.div_ceil(64) as usize);
        seen.resize(new + slots.div_ceil(64), 0);
        Self { first: 64 * new as u32, slots: slots as u32 }
    }

    /// A replica that lags behind another may not have the slot that the other's newest edge leads to.
    #[inline]
    fn see(self, index: usize, seen: &mut [u64]) -> bool {
        let index = index as u32;
        let at = select_unpredictable(index < self.slots, self.first + index, ELSEWHERE.first);
        let (word, bit) = (&mut seen[at as usize / 64], 1 << (at % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

/// Buffers that a thread keeps from one walk to the next. All but `seen` are by a shelf's number.
#[derive(Default)]
pub(crate) struct Scratch {
    numbering: Numbering,
    scorers: Vec<Scorer>,
    spans: Vec<Span>,
    seen: Vec<u64>,
}

impl Scratch {
    /// Forgets the last walk.
    pub fn clear(&mut self) {
        self.numbering.clear();
        self.spans.clear();
        self.seen.clear();
        self.seen.push(1);
    }
}

/// [`Replicas::get`], less the lifetime of the locks.
type IndexOf<'a> = &'a dyn Fn(PartitionId) -> Option<&'a Index>;

pub(crate) struct Terrain<'a> {
    layout: &'a Layout,
    index_of: IndexOf<'a>,
    scoring: Scoring,
    point: &'a [f32],
    /// For each shelf that has been looked up, its site, or `None` if it is not here.
    sites: Vec<Option<Site<'a>>>,
    /// The sites that have no scorer yet.
    unprepared: Vec<(usize, &'a Shelf)>,
    /// What `index_of` has said, by the partition's position in the layout.
    indexes: Vec<Option<Option<&'a Index>>>,
    scratch: &'a mut Scratch,
}

impl<'a> Terrain<'a> {
    /// Finds the shelves that `scratch` knows of from the walk's earlier slices, if it had any.
    /// Returns `None` if one of them has gone, since the walk may still refer to its vertices.
    pub fn new(
        layout: &'a Layout,
        index_of: IndexOf<'a>,
        scoring: Scoring,
        point: &'a [f32],
        scratch: &'a mut Scratch,
    ) -> Option<Self> {
        let mut terrain = Self {
            layout,
            index_of,
            scoring,
            point,
            sites: Vec::with_capacity(512),
            unprepared: Vec::with_capacity(64),
            indexes: vec![None; layout.partitions.len()],
            scratch,
        };
        for number in 0..terrain.scratch.spans.len() {
            let site = terrain.site_of(terrain.scratch.numbering.shelves()[number]);
            site.inspect(|site| site.shelf.prefetch_header());
            terrain.sites.push(site);
        }
        let Scratch { spans, seen, .. } = &mut *terrain.scratch;
        for (number, (span, site)) in spans.iter_mut().zip(&terrain.sites).enumerate() {
            let Some(Site { shelf, .. }) = *site else {
                if span.is_here() {
                    return None;
                }
                continue;
            };
            let new_slots = shelf.slots().checked_sub(span.slots as usize)?;
            if !span.is_here() {
                terrain.unprepared.push((number, shelf));
            }
            if !span.is_here() || new_slots > 0 {
                *span = span.grow(shelf.slots(), seen);
            }
        }
        Some(terrain)
    }

    /// The partition of a cell, if it is here.
    pub fn partition_here(&self, cell: CellId) -> Option<PartitionId> {
        self.layout.partition_of(cell).filter(|&partition| (self.index_of)(partition).is_some())
    }

    /// Whether a typical vector of a cell that is here beats `score`.
    pub fn is_mostly_within(&self, cell: CellId, score: f32, nearest: Nearest) -> bool {
        nearest.is_mostly_within(self.scoring, self.point, self.layout.router.centroid(cell), score)
    }

    /// The generation that a cell's partition has reached, if it is here.
    pub fn generation_of(&self, cell: CellId) -> Option<u32> {
        Some((self.index_of)(self.layout.partition_of(cell)?)?.generation)
    }

    /// The shelves of a cell. One that is elsewhere has none.
    pub fn shelves(&self, cell: CellId) -> &'a [Arc<Shelf>] {
        let index = self.layout.partition_of(cell).and_then(|partition| (self.index_of)(partition));
        index.map_or(&[], |index| index.graph.shelves(cell))
    }

    /// Gives an address a number. Nothing else is known of it until the next [`Self::look_up`].
    #[inline]
    pub fn mention(&mut self, address: Address) -> Vertex {
        let (id, index) = ShelfId::of(address);
        Vertex::new(self.scratch.numbering.number(id), index)
    }

    /// Mentions the far end of each of a vertex's edges, and adds it to `edges` with `score`.
    #[inline]
    pub fn mention_neighbours(
        &mut self,
        vertex: Vertex,
        score: f32,
        edges: &mut Vec<(Vertex, f32)>,
    ) {
        let shelf = self.site(vertex).shelf;
        let (own, known) = (shelf.edges(vertex.index()), edges.len());
        edges.resize(known + own.len(), (vertex, score));
        let (numbering, palette) = (&mut self.scratch.numbering, shelf.palette());
        for (edge, (target, _)) in own.iter().zip(&mut edges[known..]) {
            *target = Vertex::new(numbering.number(palette[edge.entry()]), edge.index());
        }
    }

    /// Finds all shelves that have been mentioned. Each takes a chain of cache misses, and in a
    /// loop that does nothing else the chains overlap.
    pub fn look_up(&mut self) {
        let first = self.sites.len();
        for number in first..self.scratch.numbering.shelves().len() {
            let site = self.site_of(self.scratch.numbering.shelves()[number]);
            site.inspect(|site| site.shelf.prefetch_header());
            self.sites.push(site);
        }
        let Scratch { spans, seen, .. } = &mut *self.scratch;
        let mut words = seen.len();
        for (number, site) in self.sites.iter().enumerate().skip(first) {
            spans.push(site.map_or(ELSEWHERE, |Site { shelf, .. }| {
                prefetch(shelf.anchor());
                self.unprepared.push((number, shelf));
                let first = 64 * words as u32;
                words += shelf.slots().div_ceil(64);
                Span { first, slots: shelf.slots() as u32 }
            }));
        }
        seen.resize(words, 0);
    }

    #[inline]
    fn site_of(&mut self, id: ShelfId) -> Option<Site<'a>> {
        let position = *self.layout.cells.get(id.cell.0 as usize)? as usize;
        let partition = self.layout.partitions.get(position)?.id;
        let index = (*self.indexes[position].get_or_insert_with(|| (self.index_of)(partition)))?;
        Some(Site { shelf: index.graph.shelf(id)?, index, partition })
    }

    /// Whether a vertex's shelf is on this server. The slot need not exist.
    #[inline]
    pub fn is_here(&self, vertex: Vertex) -> bool {
        self.scratch.spans[vertex.site()].is_here()
    }

    /// The vertex at a lone address, if its shelf is here.
    pub fn find(&mut self, address: Address) -> Option<Vertex> {
        let vertex = self.mention(address);
        self.look_up();
        self.is_here(vertex).then_some(vertex)
    }

    /// Gives a scorer to each site that has none yet.
    pub fn prepare(&mut self) {
        let scorers = &mut self.scratch.scorers;
        scorers.resize_with(scorers.len().max(self.sites.len()), Scorer::default);
        for (number, shelf) in self.unprepared.drain(..) {
            scorers[number].prepare(self.scoring, self.point, shelf.anchor());
        }
    }

    /// Enters a shelf that is known to be here, and prepares it at once.
    pub fn open(&mut self, shelf: &Shelf) -> usize {
        let site = self.find(shelf.id().address(0)).expect("the shelf is here").site();
        self.prepare();
        site
    }

    #[inline]
    pub fn site(&self, vertex: Vertex) -> Site<'a> {
        self.sites[vertex.site()].expect("the vertex is here")
    }

    #[inline]
    pub fn scorer(&self, site: usize) -> &Scorer {
        debug_assert!(self.unprepared.is_empty());
        &self.scratch.scorers[site]
    }

    pub fn address(&self, vertex: Vertex) -> Address {
        self.scratch.numbering.shelves()[vertex.site()].address(vertex.index())
    }

    /// One standard deviation of the error in a vertex's score.
    pub fn sigma(&self, vertex: Vertex, score: f32) -> f32 {
        self.scorer(vertex.site()).sigma(self.site(vertex).shelf.code(vertex.index()), score)
    }

    pub fn scorers(&self) -> &[Scorer] {
        debug_assert!(self.unprepared.is_empty());
        &self.scratch.scorers
    }

    /// Marks a vertex as seen, and says whether it is here and new.
    #[inline]
    pub fn see(&mut self, vertex: Vertex) -> bool {
        self.scratch.spans[vertex.site()].see(vertex.index(), &mut self.scratch.seen)
    }

    /// Keeps the edges whose far ends [`Self::see`] finds new, and adds those that end elsewhere to
    /// `leads`. It has no branch on either verdict, which are a coin's toss.
    pub fn sort_out(&mut self, edges: &mut Vec<(Vertex, f32)>, leads: &mut Vec<(Vertex, f32)>) {
        let (spans, seen) = (&self.scratch.spans[..], &mut self.scratch.seen[..]);
        let known = leads.len();
        leads.extend(&*edges);
        let (all, elsewhere) = (&mut edges[..], &mut leads[known..]);
        let (mut kept, mut led) = (0, 0);
        for position in 0..all.len() {
            let edge @ (vertex, _) = all[position];
            let span = spans[vertex.site()];
            (all[kept], elsewhere[led]) = (edge, edge);
            kept += usize::from(span.see(vertex.index(), seen));
            led += usize::from(!span.is_here());
        }
        edges.truncate(kept);
        leads.truncate(known + led);
    }

    /// Marks the first `count` vertices of a site as seen, or nearly as many.
    pub fn see_first(&mut self, site: usize, count: usize) {
        let first = self.scratch.spans[site].first as usize;
        self.scratch.seen[first / 64..][..count / 64].fill(u64::MAX);
    }
}
