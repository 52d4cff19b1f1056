//! The part of the graph that a walk can see from one server: the shelves of every replica that
//! holds a lease. It locks a replica, and prepares the query for a shelf, when the walk first
//! comes to it, and it remembers which vertices have been seen.

use std::cell::OnceCell;
use std::sync::Arc;

use parking_lot::RwLockReadGuard;
use rustc_hash::FxHashMap;
use trellis_graph::{SHELF_SLOTS, Shelf, ShelfId};
use trellis_store::{Index, SharedIndex};
use trellis_types::{Address, CellId, Moment, PartitionId};
use trellis_vector::{Scorer, Scoring, prefetch};

use crate::layout::{Layout, Nearest};
use crate::view::Collection;

const WORDS_PER_SHELF: usize = SHELF_SLOTS / 64;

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
pub(crate) struct Vertex(u32);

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

/// Buffers that a thread keeps from one walk to the next.
#[derive(Default)]
pub(crate) struct Scratch {
    /// The shelves that the walk has heard of, here or not, numbered in that order.
    numbers: FxHashMap<u64, u32>,
    heard_of: Vec<ShelfId>,
    scorers: Vec<Scorer>,
    /// A bit for each vertex. All are set on a shelf that is elsewhere, so none of those is scored.
    seen: Vec<u64>,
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
    pub fn new(
        layout: &'a Layout,
        index_of: IndexOf<'a>,
        scoring: Scoring,
        point: &'a [f32],
        scratch: &'a mut Scratch,
    ) -> Self {
        scratch.numbers.clear();
        scratch.heard_of.clear();
        scratch.seen.clear();
        Self {
            layout,
            index_of,
            scoring,
            point,
            sites: Vec::with_capacity(256),
            unprepared: Vec::with_capacity(64),
            indexes: vec![None; layout.partitions.len()],
            scratch,
        }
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
        let key = u64::from(id.cell.0) | u64::from(id.number) << 32;
        let number = self.scratch.numbers.get(&key).copied();
        Vertex::new(number.unwrap_or_else(|| self.hear_of(id, key)) as usize, index)
    }

    #[inline(never)]
    fn hear_of(&mut self, id: ShelfId, key: u64) -> u32 {
        let number = self.scratch.heard_of.len() as u32;
        self.scratch.heard_of.push(id);
        self.scratch.numbers.insert(key, number);
        number
    }

    /// Finds all shelves that have been mentioned. Each takes a chain of cache misses, and in a
    /// loop that does nothing else the chains overlap.
    pub fn look_up(&mut self) {
        let first = self.sites.len();
        for number in first..self.scratch.heard_of.len() {
            let site = self.site_of(self.scratch.heard_of[number]);
            if let Some(Site { shelf, .. }) = site {
                prefetch(shelf);
                self.unprepared.push((number, shelf));
            }
            self.sites.push(site);
        }
        for site in &self.sites[first..] {
            self.scratch.seen.extend([if site.is_some() { 0 } else { u64::MAX }; WORDS_PER_SHELF]);
        }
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
        self.sites[vertex.site()].is_some()
    }

    /// The vertex at a lone address, if its shelf is here.
    pub fn find(&mut self, address: Address) -> Option<Vertex> {
        let vertex = self.mention(address);
        self.look_up();
        self.is_here(vertex).then_some(vertex)
    }

    /// Starts to load the anchors that [`Self::prepare`] will need.
    pub fn prefetch_anchors(&self) {
        self.unprepared.iter().for_each(|(_, shelf)| prefetch(shelf.anchor()));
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
        self.scratch.heard_of[vertex.site()].address(vertex.index())
    }

    /// Marks a vertex as seen, and says whether that is new.
    #[inline]
    pub fn see(&mut self, vertex: Vertex) -> bool {
        let (word, bit) = (&mut self.scratch.seen[vertex.0 as usize / 64], 1 << (vertex.0 % 64));
        let new = *word & bit == 0;
        *word |= bit;
        new
    }

    /// Marks the first `count` vertices of a site as seen, or nearly as many.
    pub fn see_first(&mut self, site: usize, count: usize) {
        self.scratch.seen[site * WORDS_PER_SHELF..][..count / 64].fill(u64::MAX);
    }
}
