//! The slabs on this server that a query has met, each with what finding and scoring its rows takes.
//!
//! A slab's card is three dependent loads away: its cell's owner, that graph's index, and the card. A walk
//! meets a dozen vertices for each slab, so it makes those loads once, and gives the slab a small number.

use trellis_types::CellId;
use trellis_vector::{RoundedQuery, ScoredAnchor};

use crate::cells::cards::{Card, Cards};
use crate::graph::Graph;
use crate::slab::{Row, Slab, SlabId, VertexKey};

/// The most slabs that are known at once. If a batch may need more, all are forgotten.
const MOST_SLABS: usize = 1 << 10;
/// The most vertices that are numbered at once.
pub(super) const BATCH: usize = MOST_SLABS / 2;
const PLACES: usize = 2 * MOST_SLABS;
const PARTITIONS_REMEMBERED: usize = 64;

/// The graphs that an accessor can see.
#[derive(Clone, Copy)]
pub struct Graphs<'a> {
    /// By cell, a small number for its partition.
    pub owners: &'a [u32],
    /// Gives the graph of a cell's partition, if that is here.
    pub of: &'a dyn Fn(CellId) -> Option<&'a Graph>,
}

#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub(super) struct MetSlab<'a> {
    pub anchor: ScoredAnchor,
    /// The [ordinal](VertexKey::ordinal) of its first slot.
    pub first: u64,
    /// The address of its rows, and how many of them are at their slots' indexes.
    pub rows: usize,
    pub slots: u64,
    /// It is blank if the slab is absent, or has none.
    pub card: Card<'a>,
    /// Its partition's cards.
    partition: Option<&'a Cards>,
}

/// The slab with the number zero, which has no vertices.
const NO_SLAB: MetSlab = MetSlab {
    anchor: ScoredAnchor::NONE,
    first: 0,
    rows: 0,
    slots: 0,
    card: Card::BLANK,
    partition: None,
};

#[derive(Default)]
pub(super) struct MetSlabs<'a> {
    /// By number.
    slabs: Vec<MetSlab<'a>>,
    /// A hash table of those numbers, with linear probing. Zero marks a free place.
    places: Vec<u16>,
    /// A direct-mapped cache of owners, each with its cards if it is here.
    partitions: Vec<(u32, Option<&'a Cards>)>,
    dim: usize,
}

impl<'a> MetSlabs<'a> {
    /// None, in the same memory.
    pub fn recycled<'b>(self) -> MetSlabs<'b> {
        let (slabs, partitions) = (super::recycled(self.slabs), super::recycled(self.partitions));
        MetSlabs { slabs, partitions, places: self.places, dim: 0 }
    }

    /// Call this before anything else.
    pub fn begin(&mut self, dim: usize) {
        self.dim = dim;
        self.forget();
        self.partitions.resize(PARTITIONS_REMEMBERED, (u32::MAX, None));
    }

    fn forget(&mut self) {
        self.slabs.clear();
        self.slabs.push(NO_SLAB);
        // Clearing only the used places would leave the others out of the cache, to be missed one by one.
        self.places.clear();
        self.places.resize(PLACES, 0);
    }

    /// Makes room for the slabs of so many vertices, and returns the number that the first new one will get.
    pub fn begin_batch(&mut self, vertices: usize) -> usize {
        if self.slabs.len() + vertices > MOST_SLABS {
            self.forget();
        }
        self.slabs.len()
    }

    #[inline(always)]
    pub fn by_number(&self) -> &[MetSlab<'a>] {
        &self.slabs
    }

    /// Gives a number that is in use, and is that of a vertex's slab for most of the slabs that have one.
    #[inline(always)]
    pub fn likely_numbers(&self) -> impl Fn(VertexKey) -> u16 {
        let places: &[_; PLACES] = self.places.first_chunk().expect("it has begun");
        |key| places[first_place(key)]
    }

    /// The number of the slab of a vertex whose cell is here. A new one has no card until [`Self::find_cards`].
    #[inline(always)]
    pub fn number(&mut self, graphs: Graphs<'a>, key: VertexKey) -> u16 {
        let (mut place, first) = (first_place(key), key.ordinal() - key.index() as u64);
        while let number @ 1.. = self.places[place] {
            if self.slabs[usize::from(number)].first == first {
                return number;
            }
            place = (place + 1) % PLACES;
        }
        let (number, partition) = (self.slabs.len() as u16, self.open(graphs, key.slab().cell));
        partition.inspect(|cards| cards.prefetch(key.slab().cell));
        self.slabs.push(MetSlab { first, partition, ..NO_SLAB });
        self.places[place] = number;
        number
    }

    /// Finds and prefetches the cards of the slabs from number `first` on.
    #[inline(always)]
    pub fn find_cards(&mut self, first: usize) {
        let row_bytes = self.row_bytes();
        for slab in &mut self.slabs[first..] {
            let id = VertexKey::of_ordinal(slab.first).slab();
            slab.card = slab.partition.map_or(Card::BLANK, |cards| cards.of(id));
            slab.card.prefetch(row_bytes);
        }
    }

    /// Reads those cards.
    #[inline(always)]
    pub fn read_cards(&mut self, first: usize) {
        self.slabs[first..].iter_mut().for_each(|slab| (slab.rows, slab.slots) = slab.card.rows());
    }

    /// Scores the anchors of the slabs from number `first` on.
    #[inline(never)]
    pub fn score_anchors(&mut self, first: usize, query: &RoundedQuery) {
        let new = self.slabs[first..].iter_mut();
        query.score_anchors(new.filter_map(|slab| Some((slab.card.bytes()?, &mut slab.anchor))));
    }

    pub fn row_bytes(&self) -> usize {
        Row::bytes(self.dim)
    }

    /// The cards of a cell's partition, if that is here. This locks it.
    #[inline(always)]
    pub fn open(&mut self, graphs: Graphs<'a>, cell: CellId) -> Option<&'a Cards> {
        let owner = *graphs.owners.get(cell.0 as usize)?;
        match self.partitions[owner as usize % PARTITIONS_REMEMBERED] {
            (known, cards) if known == owner => cards,
            _ => self.ask(graphs, cell, owner),
        }
    }

    #[cold]
    fn ask(&mut self, graphs: Graphs<'a>, cell: CellId, owner: u32) -> Option<&'a Cards> {
        let graph = (graphs.of)(cell).inspect(|graph| assert_eq!(graph.dim(), self.dim));
        self.partitions[owner as usize % PARTITIONS_REMEMBERED] = (owner, graph.map(Graph::cards));
        graph.map(Graph::cards)
    }

    /// A slab, if it is here.
    #[inline(always)]
    pub fn slab(&self, graphs: Graphs<'a>, id: SlabId) -> Option<&'a Slab> {
        let key = VertexKey::new(id, 0);
        let likely = &self.slabs[usize::from(self.likely_numbers()(key))];
        match likely.first == key.ordinal() && likely.slots > 0 {
            true => likely.card.slab(),
            false => self.unnumbered_slab(graphs, id),
        }
    }

    #[inline(never)]
    fn unnumbered_slab(&self, graphs: Graphs<'a>, id: SlabId) -> Option<&'a Slab> {
        let owner = graphs.owners.get(id.cell.0 as usize);
        let known =
            owner.map(|&owner| (owner, self.partitions[owner as usize % PARTITIONS_REMEMBERED]));
        match known.and_then(|(owner, (known, cards))| (known == owner).then_some(cards)) {
            Some(None) => None,
            Some(Some(cards)) if cards.has_all() => cards.of(id).slab(),
            _ => (graphs.of)(id.cell)?.slab(id),
        }
    }
}

/// Near cells have near ids, which Fibonacci hashing spreads evenly. The product loses the key's index.
#[inline(always)]
fn first_place(key: VertexKey) -> usize {
    (key.0.wrapping_mul(0x9e37_79b9_7f4a_7000) >> (u64::BITS - PLACES.ilog2())) as usize
}
