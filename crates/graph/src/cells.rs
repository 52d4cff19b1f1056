//! A graph's slabs, by cell. Nothing else can change them, so their [cards](cards) are never stale.

pub(crate) mod cards;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use trellis_types::CellId;

use self::cards::{Cards, Whereabouts};
use crate::slab::{Slab, SlabId};

#[derive(Clone, Debug)]
pub(crate) struct Cells {
    slabs: FxHashMap<CellId, SmallVec<[Arc<Slab>; 2]>>,
    cards: Cards,
}

impl Cells {
    pub fn new(dim: usize) -> Self {
        Self { slabs: FxHashMap::default(), cards: Cards::new(dim) }
    }

    #[inline]
    pub fn get(&self, cell: CellId) -> Option<&[Arc<Slab>]> {
        self.slabs.get(&cell).map(SmallVec::as_slice)
    }

    /// A slab that must be here.
    pub fn slab(&self, id: SlabId) -> &Slab {
        &self.slabs[&id.cell][id.number as usize]
    }

    #[inline]
    pub fn cards(&self) -> &Cards {
        &self.cards
    }

    /// In no particular order.
    pub fn ids(&self) -> impl Iterator<Item = CellId> {
        self.slabs.keys().copied()
    }

    pub fn memory_bytes(&self) -> usize {
        let slabs = self.slabs.values().flatten().map(|slab| slab.memory_bytes());
        slabs.sum::<usize>() + self.cards.memory_bytes()
    }

    /// A cell's slabs. A new cell is added, with none.
    pub fn open(&mut self, cell: CellId) -> &[Arc<Slab>] {
        self.slabs.entry(cell).or_default()
    }

    /// Adds a cell's next slab.
    pub fn push(&mut self, slab: Arc<Slab>) {
        let slabs = self.slabs.entry(slab.id().cell).or_default();
        assert_eq!(slab.id().number as usize, slabs.len());
        self.cards.add(&slab);
        slabs.push(slab);
    }

    /// Call this when a slab's main anchor has changed.
    pub fn follow_anchor(&mut self, id: SlabId) {
        self.cards.fill(&self.slabs[&id.cell][id.number as usize]);
    }

    /// Leaves a cell with no slabs.
    pub fn take(&mut self, cell: CellId) -> impl IntoIterator<Item = Arc<Slab>> + use<> {
        let slabs = self.slabs.get_mut(&cell).map(std::mem::take).unwrap_or_default();
        slabs.iter().rev().for_each(|slab| self.cards.remove(slab.id()));
        slabs
    }

    /// A slab that must be here. It is copied first, if a clone of the graph shares it.
    pub fn slab_mut(&mut self, id: SlabId) -> SlabMut<'_> {
        let slabs = self.slabs.get_mut(&id.cell).expect("a cell of this partition");
        let shared = &mut slabs[id.number as usize];
        SlabMut {
            before: Whereabouts::of(shared),
            slab: Arc::make_mut(shared),
            cards: &mut self.cards,
        }
    }
}

/// A slab that is being changed. Its card follows when this is dropped.
pub(crate) struct SlabMut<'a> {
    slab: &'a mut Slab,
    before: Whereabouts,
    cards: &'a mut Cards,
}

impl Drop for SlabMut<'_> {
    fn drop(&mut self) {
        // Most changes are to edges, and for those the card would be one more cache miss.
        if Whereabouts::of(self.slab) != self.before {
            self.cards.follow(self.slab);
        }
    }
}

impl Deref for SlabMut<'_> {
    type Target = Slab;

    fn deref(&self) -> &Slab {
        self.slab
    }
}

impl DerefMut for SlabMut<'_> {
    fn deref_mut(&mut self) -> &mut Slab {
        self.slab
    }
}
