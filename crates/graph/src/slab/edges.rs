//! Edges in three bytes each. The vertices of a slab lie close together, so their edges lead to
//! few other slabs: the slab lists those once, in its dictionary, and an edge names an entry.

use arrayvec::ArrayVec;
use trellis_types::Address;
use trellis_vector::prefetch;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{DEGREE_LIMIT, INDEX_BITS, SLAB_SLOTS, Slab, SlabId};

pub(super) const DICTIONARY_ENTRIES: usize = 1 << (24 - INDEX_BITS);

/// A dictionary with this many entries takes no more slabs of other cells. The rest is reserved so
/// that an orphan can always be adopted within its own cell.
pub(super) const FOREIGN_ENTRIES: usize = DICTIONARY_ENTRIES - 512;

const DICTIONARY_GROWTH: usize = 16;

/// An edge, as its source's slab stores it: a dictionary entry and an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct Edge([u8; 3]);

impl Edge {
    pub(super) fn new(entry: usize, index: usize) -> Self {
        let [a, b, c, ..] = (entry << INDEX_BITS | index).to_le_bytes();
        Self([a, b, c])
    }

    /// The position of the target's slab in [`Slab::dictionary`].
    #[inline]
    pub fn entry(self) -> usize {
        self.bits() >> INDEX_BITS
    }

    /// The target's index on its slab.
    #[inline]
    pub fn index(self) -> usize {
        self.bits() % SLAB_SLOTS
    }

    #[inline]
    pub(crate) fn target(self, dictionary: &[SlabId]) -> Address {
        dictionary[self.entry()].address(self.index())
    }

    #[inline]
    fn bits(self) -> usize {
        let [a, b, c] = self.0;
        u32::from_le_bytes([a, b, c, 0]) as usize
    }
}

fn packed(address: Address) -> u64 {
    u64::from(address.cell.0) << 32 | u64::from(address.slot)
}

/// As `Iterator::position`, but with no branch inside a chunk, so that the compiler vectorises the
/// comparisons.
fn position_of<T: Copy + PartialEq>(items: &[T], wanted: T) -> Option<usize> {
    const CHUNK: usize = 8;
    let (chunks, _) = items.as_chunks::<CHUNK>();
    let holds = |chunk: &[T; CHUNK]| chunk.iter().fold(false, |any, &item| any | (item == wanted));
    let start = chunks.iter().position(holds).unwrap_or(chunks.len()) * CHUNK;
    Some(start + items[start..].iter().position(|&item| item == wanted)?)
}

impl Slab {
    /// The slabs that this slab's edges lead to. [`Edge::entry`] is a position in this list.
    #[inline]
    pub fn dictionary(&self) -> &[SlabId] {
        &self.dictionary
    }

    #[inline]
    pub fn edges(&self, index: usize) -> &[Edge] {
        let (&degree, room) = self.list(index).split_first().expect("a list has a degree");
        <[Edge]>::ref_from_prefix_with_elems(room, degree.into()).expect("a degree that fits").0
    }

    /// The addresses that the vertex's edges lead to.
    #[inline]
    pub fn neighbours(&self, index: usize) -> impl ExactSizeIterator<Item = Address> {
        self.edges(index).iter().map(|edge| edge.target(&self.dictionary))
    }

    #[inline]
    pub fn prefetch_edges(&self, index: usize) {
        prefetch(self.list(index));
    }

    /// The position of the edge to `target` in a vertex's list. The dictionary is read only for
    /// edges whose index matches.
    pub(crate) fn position_of_edge(&self, index: usize, target: Address) -> Option<usize> {
        let (slab, wanted) = SlabId::of(target);
        let is_it = |edge: &Edge| edge.index() == wanted && self.dictionary[edge.entry()] == slab;
        self.edges(index).iter().position(is_it)
    }

    /// Removes the edge at position `evicted`, and adds one to `target` as near to `position` as
    /// possible. Returns the new edge's position, or `None`, with nothing changed, if the
    /// dictionary has no room.
    pub(crate) fn add_edge(
        &mut self,
        index: usize,
        target: Address,
        evicted: Option<usize>,
        position: usize,
    ) -> Option<usize> {
        let edge = self.edge_to(target)?;
        let mut edges = ArrayVec::<Edge, DEGREE_LIMIT>::try_from(self.edges(index))
            .expect("the degree is within its limit");
        if let Some(evicted) = evicted {
            edges.remove(evicted);
        }
        let position = position.min(edges.len());
        edges.insert(position, edge);
        self.set_edges(index, &edges);
        Some(position)
    }

    /// Replaces a vertex's edges. An edge is left out if the dictionary has no room for its
    /// target's slab.
    pub(crate) fn set_neighbours(&mut self, index: usize, targets: &[Address]) {
        assert!(targets.len() <= self.max_degree);
        let before: ArrayVec<u64, DEGREE_LIMIT> = self.neighbours(index).map(packed).collect();
        let mut edges = ArrayVec::<Edge, DEGREE_LIMIT>::new();
        for &target in targets {
            // Most changes keep most edges, and a kept edge needs no search of the dictionary.
            let kept = position_of(&before, packed(target));
            edges.extend(kept.map(|at| self.edges(index)[at]).or_else(|| self.edge_to(target)));
        }
        self.set_edges(index, &edges);
    }

    pub(super) fn set_edges(&mut self, index: usize, edges: &[Edge]) {
        if edges.is_empty() && self.is_blank(index) {
            return;
        }
        let (position, bytes) = (self.own_position(index), self.list_bytes());
        let list = &mut self.lists.as_mut_bytes()[position * bytes..][..bytes];
        list.fill(0);
        list[0] = edges.len() as u8;
        list[1..][..size_of_val(edges)].copy_from_slice(edges.as_bytes());
    }

    /// Whether compacting the dictionary is worth rewriting every edge.
    pub(crate) fn is_dictionary_wasteful(&self) -> bool {
        let mut is_used = [false; DICTIONARY_ENTRIES];
        for index in 0..self.slots() {
            self.edges(index).iter().for_each(|edge| is_used[edge.entry()] = true);
        }
        let entries = self.dictionary.len();
        let unused = is_used[..entries].iter().filter(|&&is_used| !is_used).count();
        unused > if entries < FOREIGN_ENTRIES { entries / 8 } else { 0 }
    }

    /// Drops the dictionary's unused entries.
    pub(crate) fn compact_dictionary(&mut self) {
        let mut renumbered = vec![None; self.dictionary.len()];
        let mut dictionary = Vec::new();
        for index in 0..self.slots() {
            let renumber = |edge: &Edge| {
                let entry = *renumbered[edge.entry()].get_or_insert_with(|| {
                    dictionary.push(self.dictionary[edge.entry()]);
                    dictionary.len() - 1
                });
                Edge::new(entry, edge.index())
            };
            let edges: ArrayVec<Edge, DEGREE_LIMIT> =
                self.edges(index).iter().map(renumber).collect();
            self.set_edges(index, &edges);
        }
        self.set_dictionary(&dictionary);
    }

    fn edge_to(&mut self, target: Address) -> Option<Edge> {
        let (slab, index) = SlabId::of(target);
        if let Some(entry) = position_of(&self.dictionary, slab) {
            return Some(Edge::new(entry, index));
        }
        let limit = if slab.cell == self.id.cell { DICTIONARY_ENTRIES } else { FOREIGN_ENTRIES };
        if self.dictionary.len() >= limit {
            return None;
        }
        self.extend_dictionary(slab);
        Some(Edge::new(self.dictionary.len() - 1, index))
    }

    pub(super) fn extend_dictionary(&mut self, slab: SlabId) {
        if self.dictionary.len() == self.dictionary.capacity() {
            self.dictionary.reserve_exact(DICTIONARY_GROWTH);
        }
        self.dictionary.push(slab);
    }

    #[inline]
    pub(super) fn list_bytes(&self) -> usize {
        1 + self.max_degree * size_of::<Edge>()
    }

    #[inline]
    pub(super) fn list(&self, index: usize) -> &[u8] {
        &self.lists.as_bytes()[self.position(index) * self.list_bytes()..][..self.list_bytes()]
    }
}
