//! The part of the graph that a walk can see from one server: the shelves of every replica that
//! holds a lease. It locks a replica, and prepares the query for a shelf, when the walk first
//! comes to it, and it remembers which vertices have been seen.

use std::cell::OnceCell;
use std::hint::select_unpredictable;
use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use rustc_hash::FxHashMap;
use trellis_graph::{SHELF_SLOTS, Shelf, ShelfId, State};
use trellis_routing::Layout;
use trellis_store::{Index, Located, SharedIndex};
use trellis_types::{Address, CellId, Moment, PartitionId};
use trellis_vector::{Scorer, Scoring, prefetch};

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
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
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
    /// For the shelves' main anchors.
    scorers: Vec<Scorer>,
    is_scanned: Vec<bool>,
    spans: Vec<Span>,
    seen: Vec<u64>,
}

impl Scratch {
    /// Forgets the last walk.
    pub fn clear(&mut self) {
        self.numbering.clear();
        self.spans.clear();
        self.is_scanned.clear();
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
    /// Whether any site has clumps, and the scorers for those that the walk has come to.
    has_clumps: bool,
    clump_scorers: FxHashMap<(usize, u8), Scorer>,
    /// Room for [`Self::score_each`] to work in.
    codes: Vec<(usize, &'a [u8])>,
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
            has_clumps: false,
            clump_scorers: FxHashMap::default(),
            codes: Vec::with_capacity(512),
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
            terrain.has_clumps |= shelf.has_clumps();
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
                prefetch(shelf.main_anchor());
                self.has_clumps |= shelf.has_clumps();
                self.unprepared.push((number, shelf));
                let first = 64 * words as u32;
                words += shelf.slots().div_ceil(64);
                Span { first, slots: shelf.slots() as u32 }
            }));
        }
        seen.resize(words, 0);
        self.scratch.is_scanned.resize(self.sites.len(), false);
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
            scorers[number].prepare(self.scoring, self.point, shelf.main_anchor());
        }
    }

    /// The site of a shelf that is known to be here.
    pub fn open(&mut self, shelf: &Shelf) -> usize {
        self.find(shelf.id().address(0)).expect("the shelf is here").site()
    }

    #[inline]
    pub fn site(&self, vertex: Vertex) -> Site<'a> {
        self.sites[vertex.site()].expect("the vertex is here")
    }

    pub fn layout(&self) -> &'a Layout {
        self.layout
    }

    pub fn point(&self) -> &'a [f32] {
        self.point
    }

    pub fn scoring(&self) -> Scoring {
        self.scoring
    }

    /// How many shelves the walk has heard of, here or elsewhere.
    pub fn sites(&self) -> usize {
        self.sites.len()
    }

    pub fn slots(&self, site: usize) -> usize {
        self.scratch.spans[site].slots as usize
    }

    #[inline]
    pub fn is_scanned(&self, site: usize) -> bool {
        self.scratch.is_scanned[site]
    }

    /// Whether the walk has scored a vertex. This is slow.
    pub fn has_seen(&self, address: Address) -> bool {
        let (id, index) = ShelfId::of(address);
        let site = self.scratch.numbering.shelves().iter().position(|&known| known == id);
        site.map(|site| self.scratch.spans[site]).is_some_and(|span| {
            let at = span.first as usize + index;
            index < span.slots as usize && self.scratch.seen[at / 64] >> (at % 64) & 1 == 1
        })
    }

    pub fn address(&self, vertex: Vertex) -> Address {
        self.scratch.numbering.shelves()[vertex.site()].address(vertex.index())
    }

    #[inline]
    pub fn state(&self, vertex: Vertex) -> State {
        self.site(vertex).shelf.state(vertex.index())
    }

    /// The partition and the record of a live vertex.
    pub fn record(&self, vertex: Vertex) -> (PartitionId, Located<'a>) {
        let Site { shelf, index, partition } = self.site(vertex);
        // A tombstone's place may by now be that of any other record, even a deleted one.
        assert!(self.state(vertex).is_live(), "only a live vertex may be a result");
        let record = index.records.locate(shelf.place(vertex.index()));
        (partition, record.expect("a live vertex has a record"))
    }

    /// The scorer for a vertex's code.
    #[inline]
    pub fn scorer(&mut self, vertex: Vertex) -> &Scorer {
        if !self.unprepared.is_empty() {
            self.prepare();
        }
        let shelf = self.site(vertex).shelf;
        match shelf.anchor_number(vertex.index()) {
            0 => &self.scratch.scorers[vertex.site()],
            clump => (self.clump_scorers.entry((vertex.site(), clump)))
                .or_insert_with(|| Scorer::new(self.scoring, self.point, shelf.anchor(clump))),
        }
    }

    /// One standard deviation of the error in a vertex's score.
    pub fn sigma(&mut self, vertex: Vertex, score: f32) -> f32 {
        let code = self.site(vertex).shelf.code(vertex.index());
        self.scorer(vertex).sigma(code, score)
    }

    /// Sets `scores` to the estimates for the far ends of `edges`, which must be here. Every load is
    /// asked for before the first is waited for.
    pub fn score_each(&mut self, edges: &[(Vertex, f32)], scores: &mut Vec<f32>) {
        let mut codes = std::mem::take(&mut self.codes);
        codes.clear();
        codes.extend(edges.iter().map(|&(vertex, _)| {
            let code = self.site(vertex).shelf.code(vertex.index());
            prefetch(code);
            (vertex.site(), code)
        }));
        self.prepare();
        Scorer::score_each(&self.scratch.scorers, &codes, scores);
        if self.has_clumps {
            for ((&(vertex, _), &(_, code)), score) in edges.iter().zip(&codes).zip(scores) {
                if self.site(vertex).shelf.anchor_number(vertex.index()) != 0 {
                    *score = self.scorer(vertex).score(code);
                }
            }
        }
        self.codes = codes;
    }

    /// The estimates for all of a site's slots, which count as seen from now on. Those that had been
    /// seen before get an infinite score.
    pub fn scan(&mut self, site: usize) -> Vec<f32> {
        let Span { first, slots } = self.scratch.spans[site];
        let shelf = self.site(Vertex::new(site, 0)).shelf;
        let mut scores = shelf.scan(self.scoring, self.point, 0..slots as usize);
        let words = &mut self.scratch.seen[first as usize / 64..];
        for (word, scores) in words.iter_mut().zip(scores.chunks_mut(64)) {
            let mut seen = std::mem::replace(word, u64::MAX >> (64 - scores.len()));
            while seen != 0 {
                scores[seen.trailing_zeros() as usize] = f32::INFINITY;
                seen &= seen - 1;
            }
        }
        self.scratch.is_scanned[site] = true;
        scores
    }

    /// Keeps the edges whose far ends are here and new, and marks those as seen. Adds the edges that
    /// end elsewhere to `leads`, and sets `repeats` to the far ends that had been seen before. It has
    /// no branch on these verdicts, which are a coin's toss.
    pub fn sort_out(
        &mut self,
        edges: &mut Vec<(Vertex, f32)>,
        leads: &mut Vec<(Vertex, f32)>,
        repeats: &mut Vec<Vertex>,
    ) {
        let (spans, seen) = (&self.scratch.spans[..], &mut self.scratch.seen[..]);
        let known = leads.len();
        leads.extend(&*edges);
        repeats.resize(edges.len(), Vertex(0));
        let (all, elsewhere, again) = (&mut edges[..], &mut leads[known..], &mut repeats[..]);
        let (mut kept, mut led) = (0, 0);
        for position in 0..all.len() {
            let edge @ (vertex, _) = all[position];
            let span = spans[vertex.site()];
            (all[kept], elsewhere[led], again[position - kept - led]) = (edge, edge, vertex);
            kept += usize::from(span.see(vertex.index(), seen));
            led += usize::from(!span.is_here());
        }
        repeats.truncate(edges.len() - kept - led);
        edges.truncate(kept);
        leads.truncate(known + led);
    }
}
