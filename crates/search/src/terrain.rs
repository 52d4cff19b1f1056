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

/// A vertex on this server: one of the shelves that the walk has come to, and an index on it.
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

/// A shelf that the walk has come to.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub shelf: &'a Shelf,
    pub index: &'a Index,
    pub partition: PartitionId,
}

/// Buffers that a thread keeps from one walk to the next.
#[derive(Default)]
pub(crate) struct Scratch {
    /// `None` for a shelf that is not here.
    site_of: FxHashMap<ShelfId, Option<u32>>,
    scorers: Vec<Scorer>,
    seen: Vec<u64>,
}

/// [`Replicas::get`], less the lifetime of the locks.
type IndexOf<'a> = &'a dyn Fn(PartitionId) -> Option<&'a Index>;

pub(crate) struct Terrain<'a> {
    layout: &'a Layout,
    index_of: IndexOf<'a>,
    scoring: Scoring,
    point: &'a [f32],
    sites: Vec<Site<'a>>,
    /// How many of the sites have their scorers.
    prepared: usize,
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
        scratch.site_of.clear();
        scratch.seen.clear();
        Self {
            layout,
            index_of,
            scoring,
            point,
            sites: Vec::with_capacity(256),
            prepared: 0,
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

    /// The number of a shelf's site, or `None` if the shelf is elsewhere. The shelf itself is not
    /// touched until [`Self::prepare`].
    #[inline]
    pub fn enter(&mut self, id: ShelfId) -> Option<usize> {
        match self.scratch.site_of.get(&id) {
            Some(&site) => site,
            None => self.enter_first(id),
        }
        .map(|site| site as usize)
    }

    /// The vertex at `address`, if its shelf is here. The slot need not exist.
    #[inline]
    pub fn find(&mut self, address: Address) -> Option<Vertex> {
        let (id, index) = ShelfId::of(address);
        Some(Vertex::new(self.enter(id)?, index))
    }

    /// Starts to load the anchors that [`Self::prepare`] will need.
    pub fn prefetch_anchors(&self) {
        self.sites[self.prepared..].iter().for_each(|site| prefetch(site.shelf.anchor()));
    }

    /// Gives a scorer to each site that has none yet.
    pub fn prepare(&mut self) {
        let scorers = &mut self.scratch.scorers;
        scorers.resize_with(scorers.len().max(self.sites.len()), Scorer::default);
        for (site, scorer) in self.sites.iter().zip(scorers).skip(self.prepared) {
            scorer.prepare(self.scoring, self.point, site.shelf.anchor());
        }
        self.prepared = self.sites.len();
    }

    /// Enters a shelf that is known to be here, and prepares it at once.
    pub fn open(&mut self, shelf: &Shelf) -> usize {
        let site = self.enter(shelf.id()).expect("the shelf is here");
        self.prepare();
        site
    }

    #[inline]
    pub fn site(&self, vertex: Vertex) -> Site<'a> {
        self.sites[vertex.site()]
    }

    #[inline]
    pub fn scorer(&self, site: usize) -> &Scorer {
        &self.scratch.scorers[..self.prepared][site]
    }

    pub fn address(&self, vertex: Vertex) -> Address {
        self.site(vertex).shelf.id().address(vertex.index())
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

    fn enter_first(&mut self, id: ShelfId) -> Option<u32> {
        let site = self.layout.partition_of(id.cell).and_then(|partition| {
            let index = (self.index_of)(partition)?;
            Some(Site { shelf: index.graph.shelf(id)?, index, partition })
        });
        let number = site.map(|site| {
            let number = self.sites.len();
            self.sites.push(site);
            prefetch(site.shelf);
            self.scratch.seen.resize((number + 1) * WORDS_PER_SHELF, 0);
            number as u32
        });
        self.scratch.site_of.insert(id, number);
        number
    }
}
