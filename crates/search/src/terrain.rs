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

/// An address whose shelf the walk has heard of, but may not have looked up yet.
#[derive(Clone, Copy)]
pub(crate) struct Mention {
    shelf: u32,
    index: u32,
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
    /// The shelves that the walk has heard of, here or not, numbered in that order.
    numbers: FxHashMap<ShelfId, u32>,
    heard_of: Vec<ShelfId>,
    /// For each that has been looked up, its site, or `None` if it is not here.
    site_of: Vec<Option<u32>>,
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
        scratch.numbers.clear();
        scratch.heard_of.clear();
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

    /// Notes an address, for [`Self::look_up`].
    #[inline]
    pub fn mention(&mut self, address: Address) -> Mention {
        let (id, index) = ShelfId::of(address);
        let Scratch { numbers, heard_of, .. } = self.scratch;
        let shelf = *numbers.entry(id).or_insert_with(|| {
            heard_of.push(id);
            heard_of.len() as u32 - 1
        });
        Mention { shelf, index: index as u32 }
    }

    /// Finds all shelves that have been mentioned. Each takes a chain of cache misses, and in a
    /// loop that does nothing else the chains overlap.
    pub fn look_up(&mut self) {
        let Scratch { heard_of, site_of, seen, .. } = self.scratch;
        for &id in &heard_of[site_of.len()..] {
            let site = self.layout.partition_of(id.cell).and_then(|partition| {
                let index = (self.index_of)(partition)?;
                Some(Site { shelf: index.graph.shelf(id)?, index, partition })
            });
            site_of.push(site.map(|site| {
                prefetch(site.shelf);
                self.sites.push(site);
                self.sites.len() as u32 - 1
            }));
        }
        seen.resize(self.sites.len() * WORDS_PER_SHELF, 0);
    }

    /// The vertex that was mentioned before the last look-up, or its address if its shelf is not
    /// here. The slot need not exist.
    #[inline]
    pub fn resolve(&self, Mention { shelf, index }: Mention) -> Result<Vertex, Address> {
        match self.scratch.site_of[shelf as usize] {
            Some(site) => Ok(Vertex::new(site as usize, index as usize)),
            None => Err(self.scratch.heard_of[shelf as usize].address(index as usize)),
        }
    }

    /// All three steps, for a lone address.
    pub fn find(&mut self, address: Address) -> Option<Vertex> {
        let mention = self.mention(address);
        self.look_up();
        self.resolve(mention).ok()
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
        let site = self.find(shelf.id().address(0)).expect("the shelf is here").site();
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
}
