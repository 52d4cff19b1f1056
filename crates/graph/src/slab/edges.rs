//! Edges in three bytes each. The vertices of a slab lie close together, so their edges lead to
//! few other slabs: the slab lists those once, in its dictionary, and an edge names an entry. Each
//! time that a dictionary doubles beyond 4,096 entries, the slab's edges grow by one bit.

#[cfg(target_arch = "x86_64")]
mod avx2;

use arrayvec::ArrayVec;
use trellis_types::Address;
use trellis_vector::{prefetch, prefetch_beyond};
use zerocopy::IntoBytes;

use super::{
    Aligned, DEGREE_LIMIT, Entry, INDEX_BITS, LINE_BYTES, SLAB_SLOTS, Slab, SlabId, VertexKey,
};

/// The most entries that a dictionary may have. It is compacted before it gets there, which leaves
/// at most one entry for each edge.
pub(super) const DICTIONARY_ENTRIES: usize = 2 * SLAB_SLOTS * DEGREE_LIMIT;
const NARROW_BITS: usize = 24;
const LINE_EDGES: usize = 8 * (LINE_BYTES - 1) / NARROW_BITS;

/// The limits of formats 3 to 6, for a slab of the same cell and for one of another. They hold until
/// a slab gets its first radius, so that an old log has the effect that it had.
pub(super) const OLD_ENTRIES: usize = 1 << (NARROW_BITS - INDEX_BITS as usize);
const OLD_FOREIGN_ENTRIES: usize = OLD_ENTRIES - 512;

const DICTIONARY_GROWTH: usize = 16;

type EdgeList = ArrayVec<Edge, DEGREE_LIMIT>;

/// An edge, as its source's slab stores it: a dictionary entry and an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edge(pub(super) u32);

impl Edge {
    pub(super) fn new(entry: usize, index: usize) -> Self {
        Self((entry << INDEX_BITS | index) as u32)
    }

    /// The position of the target's slab in [`Slab::dictionary`].
    #[inline]
    pub fn entry(self) -> usize {
        (self.0 >> INDEX_BITS) as usize
    }

    /// The target's index on its slab.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize % SLAB_SLOTS
    }

    /// Reads an edge from a list, which is a byte for the degree and then `bits` for each edge.
    #[inline]
    fn read(list: &[u8], bits: usize, position: usize) -> Self {
        if bits == NARROW_BITS {
            let with_byte_before = list[3 * position..].first_chunk().expect("a whole edge");
            return Self(u32::from_le_bytes(*with_byte_before) >> 8);
        }
        let start = 8 + position * bits;
        let bytes = list[start / 8..(start + bits).div_ceil(8)].iter();
        let word = bytes.rfold(0, |word, &byte| word << 8 | u64::from(byte));
        Self((word >> (start % 8) & ((1 << bits) - 1)) as u32)
    }
}

/// A vertex's edges where they lie. Making this reads only its slab's header.
#[derive(Clone, Copy)]
pub(crate) struct StoredEdges<'a> {
    list: &'a [u8],
    bits: usize,
    dictionary: &'a [Entry],
    wide_ids: &'a Vec<SlabId>,
}

impl StoredEdges<'_> {
    pub const NONE: Self =
        Self { list: &[0], bits: NARROW_BITS, dictionary: &[], wide_ids: &Vec::new() };

    #[inline]
    fn each(self) -> impl ExactSizeIterator<Item = Edge> + Clone {
        (0..usize::from(self.list[0]))
            .map(move |position| Edge::read(self.list, self.bits, position))
    }

    /// The list, if it is one cache line of narrow edges. Such a list is read whole, with no loop: what
    /// follows its last edge is zeros, which name the first entry.
    #[inline]
    fn line(&self) -> Option<&[u8; LINE_BYTES]> {
        self.list
            .try_into()
            .ok()
            .filter(|_| self.bits == NARROW_BITS && !self.dictionary.is_empty())
    }

    /// The edges that pass a test, with their positions. The test is made without a branch, and may also be
    /// given an edge to the first entry that the vertex lacks.
    #[inline]
    pub fn matching(self, test: impl Fn(Edge) -> bool) -> impl Iterator<Item = (usize, Edge)> {
        let add = |passed, (at, edge): (usize, Edge)| passed | u32::from(test(edge)) << at;
        let mut passed = match self.line() {
            Some(line) => {
                let all = (0..LINE_EDGES).map(|at| (at, Edge::read(line, NARROW_BITS, at)));
                all.fold(0, add) & ((1 << line[0]) - 1)
            }
            None => self.each().enumerate().fold(0, add),
        };
        std::iter::from_fn(move || {
            let at = (passed != 0).then(|| passed.trailing_zeros() as usize)?;
            passed &= passed - 1;
            Some((at, Edge::read(self.list, self.bits, at)))
        })
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_beyond(self.list, 0);
        prefetch_beyond(self.list, self.list.len() - 1);
        // The most used entries come first, and the others are likely to share their page.
        prefetch_beyond(self.dictionary, 0);
    }

    #[inline]
    pub fn prefetch_entries(&self) {
        let fetch = |edge: Edge| prefetch_beyond(self.dictionary, edge.entry());
        match self.line() {
            Some(line) => (0..LINE_EDGES).for_each(|at| fetch(Edge::read(line, NARROW_BITS, at))),
            None => self.each().for_each(fetch),
        }
    }

    /// Appends the targets of each list, and to `ends` how many there then are.
    #[inline]
    pub fn append_all(lists: &[Self], targets: &mut Vec<VertexKey>, ends: &mut Vec<u32>) {
        #[cfg(target_arch = "x86_64")]
        if avx2::append_all(lists, targets, ends) {
            return;
        }
        for list in lists {
            list.append_each(targets);
            ends.push(targets.len() as u32);
        }
    }

    fn append_each(self, targets: &mut Vec<VertexKey>) {
        let slab = |edge: Edge| self.dictionary[edge.entry()].id(self.wide_ids);
        targets.extend(self.each().map(|edge| VertexKey::new(slab(edge), edge.index())));
    }
}

fn write_list(list: &mut [u8], bits: usize, edges: &[Edge]) {
    list.fill(0);
    list[0] = edges.len() as u8;
    if bits == NARROW_BITS {
        let slots = list[1..].chunks_exact_mut(3).zip(edges);
        return slots.for_each(|(bytes, edge)| bytes.copy_from_slice(&edge.0.to_le_bytes()[..3]));
    }
    for (start, edge) in (8..).step_by(bits).zip(edges) {
        let word = u64::from(edge.0) << (start % 8);
        let bytes = &mut list[start / 8..(start + bits).div_ceil(8)];
        bytes.iter_mut().zip(word.to_le_bytes()).for_each(|(byte, part)| *byte |= part);
    }
}

/// The width of the edges that a dictionary of this size needs.
pub(super) fn edge_bits(entries: usize) -> u8 {
    (INDEX_BITS + entries.max(OLD_ENTRIES).next_power_of_two().ilog2()) as u8
}

#[inline]
pub(super) fn list_bytes(max_degree: usize, edge_bits: u8) -> usize {
    1 + (max_degree * usize::from(edge_bits)).div_ceil(8)
}

/// As `Iterator::position`, but with no branch inside a chunk, so that the compiler vectorises the
/// comparisons.
fn position_of<T: Copy + PartialEq>(items: &[T], wanted: T) -> Option<usize> {
    const CHUNK: usize = 16;
    let (chunks, _) = items.as_chunks::<CHUNK>();
    let holds = |chunk: &[T; CHUNK]| chunk.iter().fold(false, |any, &item| any | (item == wanted));
    let start = chunks.iter().position(holds).unwrap_or(chunks.len()) * CHUNK;
    Some(start + items[start..].iter().position(|&item| item == wanted)?)
}

impl Slab {
    /// The slabs that this slab's edges lead to. [`Edge::entry`] is a position in this list.
    #[inline]
    pub fn dictionary(&self) -> impl ExactSizeIterator<Item = SlabId> + Clone {
        self.dictionary_from(0)
    }

    #[inline]
    pub(crate) fn dictionary_from(
        &self,
        first: usize,
    ) -> impl ExactSizeIterator<Item = SlabId> + Clone {
        self.dictionary[first..].iter().map(|entry| entry.id(&self.wide_ids))
    }

    /// Where one of this slab's edges leads.
    #[inline]
    pub fn target(&self, edge: Edge) -> Address {
        self.dictionary[edge.entry()].id(&self.wide_ids).address(edge.index())
    }

    pub(crate) fn prefetch_dictionary(&self) {
        prefetch(&*self.dictionary);
    }

    #[inline]
    pub fn edges(&self, index: usize) -> EdgeList {
        self.each_edge(index).collect()
    }

    #[inline]
    pub(crate) fn each_edge(&self, index: usize) -> impl ExactSizeIterator<Item = Edge> + Clone {
        self.stored_edges(index).each()
    }

    #[inline]
    pub(crate) fn stored_edges(&self, index: usize) -> StoredEdges<'_> {
        StoredEdges {
            list: self.list(index),
            bits: self.edge_bits.into(),
            dictionary: &self.dictionary,
            wide_ids: &self.wide_ids,
        }
    }

    /// The addresses that the vertex's edges lead to.
    #[inline]
    pub fn neighbours(&self, index: usize) -> impl ExactSizeIterator<Item = Address> {
        self.each_edge(index).map(|edge| self.target(edge))
    }

    #[inline]
    pub fn prefetch_edges(&self, index: usize) {
        prefetch(self.list(index));
    }

    /// The position of the edge to `target` in a vertex's list. The dictionary is read only for
    /// edges whose index matches.
    pub(crate) fn position_of_edge(&self, index: usize, target: Address) -> Option<usize> {
        let (_, wanted) = SlabId::of(target);
        let mut alike = self.stored_edges(index).matching(|edge| edge.index() == wanted);
        Some(alike.find(|&(_, edge)| self.target(edge) == target)?.0)
    }

    /// Removes the edge at position `evicted`, and adds one to `target` as near to `position` as
    /// possible. Returns the new edge and its position, or `None`, with nothing changed, if
    /// an old format's limit on the dictionary holds.
    pub(crate) fn add_edge(
        &mut self,
        index: usize,
        target: Address,
        evicted: Option<usize>,
        position: usize,
    ) -> Option<(Edge, usize)> {
        let edge = self.edge_to(target)?;
        if usize::from(self.edge_bits) == NARROW_BITS {
            return Some((edge, self.splice_narrow(index, edge, evicted, position)));
        }
        let mut edges = self.edges(index);
        if let Some(evicted) = evicted {
            edges.remove(evicted);
        }
        let position = position.min(edges.len());
        edges.insert(position, edge);
        self.set_edges(index, &edges);
        Some((edge, position))
    }

    /// The same in a list of whole bytes, which need not be decoded.
    fn splice_narrow(
        &mut self,
        index: usize,
        edge: Edge,
        evicted: Option<usize>,
        position: usize,
    ) -> usize {
        let (at, bytes) = (self.own_position(index), self.list_bytes());
        let list = &mut self.lists.as_mut_bytes()[at * bytes..][..bytes];
        let (degree, edges) = list.split_first_mut().expect("a list has its degree");
        let (edges, hole) = (edges.as_chunks_mut::<3>().0, evicted.unwrap_or((*degree).into()));
        *degree += u8::from(evicted.is_none());
        let position = position.min(usize::from(*degree) - 1);
        match hole < position {
            true => edges.copy_within(hole + 1..=position, hole),
            false => edges.copy_within(position..hole, position + 1),
        }
        edges[position].copy_from_slice(&edge.0.to_le_bytes()[..3]);
        position
    }

    /// Removes the edge to `target`, and returns its position.
    pub(crate) fn remove_edge(&mut self, index: usize, target: Address) -> Option<u8> {
        let (position, mut edges) = (self.position_of_edge(index, target)?, self.edges(index));
        edges.remove(position);
        self.set_edges(index, &edges);
        Some(position as u8)
    }

    /// Replaces a vertex's edges. An edge is left out only under an old format's limit.
    pub(crate) fn set_neighbours(&mut self, index: usize, targets: &[Address]) {
        assert!(targets.len() <= self.max_degree);
        let before: ArrayVec<u64, DEGREE_LIMIT> =
            self.neighbours(index).map(Address::packed).collect();
        let (old, mut edges) = (self.edges(index), EdgeList::new());
        for &target in targets {
            // Most changes keep most edges, and a kept edge needs no search of the dictionary.
            let kept = position_of(&before, target.packed());
            edges.extend(kept.map(|at| old[at]).or_else(|| self.edge_to(target)));
        }
        self.set_edges(index, &edges);
    }

    pub(super) fn set_edges(&mut self, index: usize, edges: &[Edge]) {
        if edges.is_empty() && self.is_blank(index) {
            return;
        }
        let (position, bytes) = (self.own_position(index), self.list_bytes());
        let list = &mut self.lists.as_mut_bytes()[position * bytes..][..bytes];
        write_list(list, self.edge_bits.into(), edges);
    }

    /// Whether the dictionary must be compacted before a vertex is given edges.
    pub(crate) fn is_dictionary_full(&self) -> bool {
        self.dictionary.len() + DEGREE_LIMIT > DICTIONARY_ENTRIES
    }

    /// Whether compacting the dictionary is worth rewriting every edge.
    pub(crate) fn is_dictionary_wasteful(&self) -> bool {
        let mut is_used = vec![false; self.dictionary.len()];
        for index in 0..self.slots() {
            self.each_edge(index).for_each(|edge| is_used[edge.entry()] = true);
        }
        let entries = self.dictionary.len();
        let unused = is_used.iter().filter(|&&is_used| !is_used).count();
        unused > if self.has_radii || entries < OLD_FOREIGN_ENTRIES { entries / 8 } else { 0 }
    }

    /// Drops the dictionary's unused entries.
    pub(crate) fn compact_dictionary(&mut self) {
        let mut renumbered = vec![None; self.dictionary.len()];
        let mut dictionary = Vec::new();
        for index in 0..self.slots() {
            let renumber = |edge: Edge| {
                let entry = *renumbered[edge.entry()].get_or_insert_with(|| {
                    dictionary.push(self.dictionary[edge.entry()].id(&self.wide_ids));
                    dictionary.len() - 1
                });
                Edge::new(entry, edge.index())
            };
            let edges: EdgeList = self.each_edge(index).map(renumber).collect();
            self.set_edges(index, &edges);
        }
        self.set_dictionary(&dictionary);
    }

    fn edge_to(&mut self, target: Address) -> Option<Edge> {
        let (slab, index) = SlabId::of(target);
        let wanted = Entry::of(slab, &self.wide_ids);
        if let Some(entry) = wanted.and_then(|wanted| position_of(&self.dictionary, wanted)) {
            return Some(Edge::new(entry, index));
        }
        let limit = if slab.cell == self.id.cell { OLD_ENTRIES } else { OLD_FOREIGN_ENTRIES };
        if !self.has_radii && self.dictionary.len() >= limit {
            return None;
        }
        self.extend_dictionary(slab);
        Some(Edge::new(self.dictionary.len() - 1, index))
    }

    pub(super) fn extend_dictionary(&mut self, slab: SlabId) {
        if self.dictionary.len() == self.dictionary.capacity() {
            self.dictionary.reserve_exact(DICTIONARY_GROWTH);
        }
        self.dictionary.push(Entry::new(slab, &mut self.wide_ids));
        self.fit_edges();
    }

    pub(super) fn set_dictionary(&mut self, dictionary: &[SlabId]) {
        self.wide_ids = Vec::new();
        let entries = dictionary.iter().map(|&id| Entry::new(id, &mut self.wide_ids));
        self.dictionary = Aligned::from_slice(LINE_BYTES, &Vec::from_iter(entries));
        self.fit_edges();
    }

    /// Rewrites every list, if the dictionary's size calls for edges of another width.
    fn fit_edges(&mut self) {
        if self.edge_bits == edge_bits(self.dictionary.len()) {
            return;
        }
        let lists: Vec<EdgeList> = (0..self.slots()).map(|at| self.edges(at)).collect();
        (self.edge_bits, self.lists) = (edge_bits(self.dictionary.len()), Vec::new());
        self.store(self.stored);
        lists.iter().enumerate().for_each(|(index, edges)| self.set_edges(index, edges));
    }

    /// How many bytes an edge takes in the journal.
    pub(super) fn edge_bytes(&self) -> usize {
        self.edge_bits.div_ceil(8).into()
    }

    #[inline]
    pub(super) fn list_bytes(&self) -> usize {
        list_bytes(self.max_degree, self.edge_bits)
    }

    #[inline(always)]
    pub(super) fn list(&self, index: usize) -> &[u8] {
        &self.lists.as_bytes()[self.position(index) * self.list_bytes()..][..self.list_bytes()]
    }
}
