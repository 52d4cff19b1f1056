//! The vertices that a walk has met, and about how many edges have led to each.
//!
//! Edges pass through a Bloom filter, which fits in the L1 cache and needs no branch. It takes a few
//! new vertices in ten thousand for old ones, and to the walk those edges are as good as missing. No
//! promise rests on an edge. Seeds and scans, on which promises do rest, get an exact answer.

use std::mem::{replace, take};

use rustc_hash::FxHashSet;
use trellis_graph::{SLAB_SLOTS, SlabId, VertexKey};
use trellis_types::Address;
use trellis_vector::{prefetch_beyond, set_bits, widest};

/// The filter's first size, which an ordinary walk never outgrows. It has a word for each vertex.
const FIRST_WORDS: usize = 1 << 12;
/// A walk for about so many results fills that. It meets about so many more vertices for each further one.
const FIRST_RESULTS: usize = 64;
const WORDS_PER_RESULT: usize = 28;
/// A larger filter than this does not stay in the L1 cache.
const CACHED_WORDS: usize = 1 << 13;
const RUN: usize = 192;
/// Indexing the met vertices costs about as much as so many passes over them.
const FEW_SLABS: usize = 64;

/// One over the sightings, by the repeats.
static RARITIES: [f32; 256] = {
    let (mut table, mut repeats) = ([0.0; 256], 0);
    while repeats < table.len() {
        table[repeats] = 1.0 / (repeats + 1) as f32;
        repeats += 1;
    }
    table
};

#[derive(Default)]
pub(crate) struct Visited {
    words: Vec<u32>,
    /// By word, how many edges have led to a vertex again. That only tunes the walk, so it may wrap.
    repeats: Vec<u8>,
    /// Turns a hash into the number of its word.
    shift: u32,
    met: Met,
    run: Box<Run>,
    // These are only buffers.
    added: (Vec<VertexKey>, Vec<u8>),
}

/// Up to [`RUN`] edges. Indexes of a byte need no bounds checks.
struct Run {
    /// The word and the bits of each.
    words: [u32; 256],
    bits: [[u8; 4]; 256],
    /// The new targets, and how many of them come before each edge.
    new: [VertexKey; 256],
    before: [u8; 256],
}

impl Default for Run {
    fn default() -> Self {
        Self { words: [0; _], bits: [[0; 4]; _], new: [VertexKey(0); _], before: [0; _] }
    }
}

impl Visited {
    /// Call this before each walk. It makes room for one that judges so many results.
    pub fn clear_for(&mut self, results: usize) {
        self.met.clear();
        let further = WORDS_PER_RESULT * results.saturating_sub(FIRST_RESULTS);
        self.rebuild((FIRST_WORDS + further).next_power_of_two());
    }

    /// Marks the targets of `edges` as met, and returns those that were not. `ends` says where each source's
    /// edges end, both before and after.
    pub fn sift(&mut self, edges: &[VertexKey], ends: &mut [u32]) -> &[VertexKey] {
        self.make_room(edges.len());
        let (run, met, mut ends) = (&mut *self.run, &mut self.met.all, ends.iter_mut().peekable());
        let known = met.len();
        for (first, own) in (0..).step_by(RUN).zip(edges.chunks(RUN)) {
            probe_all(own, self.shift, run);
            if self.words.len() > CACHED_WORDS {
                for at in run.words[..own.len()].iter().map(|&at| at as usize) {
                    prefetch_beyond(&self.words, at);
                    prefetch_beyond(&self.repeats, at);
                }
            }
            let new = sift(own, run, &mut self.words, &mut self.repeats);
            while let Some(end) = ends.next_if(|end| **end as usize <= first + own.len()) {
                *end = (met.len() - known + usize::from(run.before[*end as usize - first])) as u32;
            }
            met.extend_from_slice(&run.new[..new]);
        }
        &met[known..]
    }

    /// The last `count` vertices that have been met.
    pub fn latest(&self, count: usize) -> &[VertexKey] {
        &self.met.all[self.met.all.len() - count..]
    }

    /// Forgets vertices that the last [`Self::sift`] has returned.
    pub fn forget(&mut self, vertices: &[Address]) {
        self.met.all.retain(|key| !vertices.contains(&key.address()));
        self.met.forget_index();
        self.rebuild(self.words.len());
    }

    /// Marks vertices as met, each with how many edges have led to it elsewhere.
    pub fn add(&mut self, vertices: impl ExactSizeIterator<Item = (Address, u8)> + Clone) {
        self.make_room(vertices.len());
        let (mut keys, mut repeats) = take(&mut self.added);
        keys.clear();
        keys.extend(vertices.clone().map(|(vertex, _)| VertexKey::from(vertex)));
        repeats.clear();
        repeats.extend(vertices.map(|(_, sightings)| sightings.saturating_sub(1)));
        self.mark_all(&keys, &repeats);
        self.met.all.extend_from_slice(&keys);
        self.added = (keys, repeats);
    }

    /// Marks a vertex as met, and returns exactly whether it was not.
    #[inline]
    pub fn insert(&mut self, vertex: Address) -> bool {
        self.make_room(1);
        let (at, bits) = ((hash(vertex) >> self.shift) as usize, bits_of(hash(vertex)));
        let is_new = self.words[at] & bits != bits || !self.met.has(vertex);
        self.words[at] |= bits;
        self.met.all.extend(is_new.then_some(VertexKey::from(vertex)));
        is_new
    }

    /// About how many edges have led to a vertex that has been met, counting at least one.
    #[inline]
    pub fn sightings(&self, vertex: Address) -> u8 {
        self.repeats[(hash(vertex) >> self.shift) as usize].saturating_add(1)
    }

    /// The mean of one over that.
    #[inline]
    pub fn mean_rarity(&self, vertices: impl ExactSizeIterator<Item = Address>) -> f32 {
        let (repeats, shift, count) = (&self.repeats[..], self.shift, vertices.len() as f32);
        let rarity = |vertex| RARITIES[usize::from(repeats[(hash(vertex) >> shift) as usize])];
        vertices.map(rarity).sum::<f32>() / count
    }

    fn mark_all(&mut self, keys: &[VertexKey], repeats: &[u8]) {
        for (keys, repeats) in keys.chunks(RUN).zip(repeats.chunks(RUN)) {
            probe_all(keys, self.shift, &mut self.run);
            for ((&word, &bits), &own) in self.run.words.iter().zip(&self.run.bits).zip(repeats) {
                let at = word as usize;
                self.words[at] |= u32::from_ne_bytes(bits);
                self.repeats[at] = self.repeats[at].max(own);
            }
        }
    }

    #[inline]
    fn make_room(&mut self, count: usize) {
        if self.met.all.len() + count > self.words.len() {
            self.rebuild((2 * (self.met.all.len() + count)).next_power_of_two());
        }
    }

    #[cold]
    fn rebuild(&mut self, words: usize) {
        let (keys, mut repeats) = (take(&mut self.met.all), take(&mut self.added.1));
        repeats.clear();
        for keys in keys.chunks(RUN) {
            probe_all(keys, self.shift, &mut self.run);
            repeats
                .extend(self.run.words[..keys.len()].iter().map(|&at| self.repeats[at as usize]));
        }
        self.shift = u32::BITS - words.ilog2();
        self.words.clear();
        self.words.resize(words, 0);
        self.repeats.clear();
        self.repeats.resize(words, 0);
        self.mark_all(&keys, &repeats);
        (self.met.all, self.added.1) = (keys, repeats);
    }
}

/// An exact set that is written far more often than it is asked. Hashing every vertex would take as long
/// as the filter does, so it is a plain list until it has been asked about many slabs.
#[derive(Default)]
struct Met {
    all: Vec<VertexKey>,
    /// The first so many of them, in a hash set.
    indexed: (usize, FxHashSet<u64>),
    /// The slab last asked about, how many of the vertices have been read for it, and its slots among those.
    focus: Option<(SlabId, usize, [u64; SLAB_SLOTS / 64])>,
    slabs_asked: usize,
}

impl Met {
    fn clear(&mut self) {
        self.all.clear();
        self.forget_index();
    }

    fn forget_index(&mut self) {
        (self.indexed, self.focus, self.slabs_asked) = Default::default();
    }

    fn has(&mut self, vertex: Address) -> bool {
        let (slab, index) = SlabId::of(vertex);
        self.slabs_asked += usize::from(self.focus.take_if(|focus| focus.0 != slab).is_some());
        if self.slabs_asked > FEW_SLABS {
            let (read, set) = &mut self.indexed;
            set.extend(self.all[replace(read, self.all.len())..].iter().map(|key| key.0));
            return set.contains(&VertexKey::from(vertex).0);
        }
        let (_, read, slots) = self.focus.get_or_insert((slab, 0, [0; _]));
        note_slots(&self.all[replace(read, self.all.len())..], slab, slots);
        slots[index / 64] >> (index % 64) & 1 == 1
    }
}

widest! {
    /// Sets the bits of those of `keys` that are on a slab.
    fn note_slots(keys: &[VertexKey], slab: SlabId, slots: &mut [u64; SLAB_SLOTS / 64]) {
        for run in keys.chunks(64) {
            let mut own = 0;
            for (at, key) in run.iter().enumerate() {
                own |= u64::from(key.is_on(slab)) << at;
            }
            for index in set_bits(own).map(|at| run[at].index()) {
                slots[index / 64] |= 1 << (index % 64);
            }
        }
    }
}

/// Returns how many of a run of edges are new. As arguments, the slices are known not to overlap.
#[inline(never)]
fn sift(edges: &[VertexKey], run: &mut Run, words: &mut [u32], repeats: &mut [u8]) -> usize {
    let mask = words.len().checked_sub(1).expect("it has been cleared");
    let (repeats, mut count) = (&mut repeats[..=mask], 0u8);
    assert!(edges.len() <= RUN);
    for (at, &edge) in edges.iter().enumerate() {
        let word = run.words[at] as usize & mask;
        let (old, new) = (words[word], words[word] | u32::from_ne_bytes(run.bits[at]));
        words[word] = new;
        (run.new[usize::from(count)], run.before[at]) = (edge, count);
        count = count.wrapping_add(u8::from(old < new));
        repeats[word] = repeats[word].wrapping_add(u8::from(old >= new));
    }
    run.before[edges.len()] = count;
    count.into()
}

/// A vertex's hash, whose high bits choose its word.
#[inline(always)]
fn hash(Address { cell, slot }: Address) -> u32 {
    cell.0.wrapping_mul(0x85eb_ca6b).wrapping_add(slot).wrapping_mul(0x9e37_79b9)
}

/// The bits of a hash in its word, one in each byte.
#[inline(always)]
fn bits_of(hash: u32) -> u32 {
    u32::from_ne_bytes(mixed(hash).to_ne_bytes().map(bit_of))
}

#[inline(always)]
fn mixed(hash: u32) -> u32 {
    (hash ^ hash >> 15).wrapping_mul(0xc2b2_ae35)
}

#[inline(always)]
fn bit_of(byte: u8) -> u8 {
    1 << (byte >> 5)
}

widest! {
    fn probe_all(keys: &[VertexKey], shift: u32, run: &mut Run) {
        const LANES: usize = 16;
        let (whole, rest) = keys.as_chunks::<LANES>();
        let mut padded = [VertexKey(0); LANES];
        padded[..rest.len()].copy_from_slice(rest);
        let each = run.words.as_chunks_mut::<LANES>().0.iter_mut().zip(run.bits.as_chunks_mut::<LANES>().0);
        for (keys, (words, bits)) in whole.iter().chain([&padded]).zip(each) {
            // Otherwise the keys' width would halve that of the registers for all that follows.
            let hashes = std::hint::black_box(std::array::from_fn::<_, LANES, _>(|at| hash(keys[at].address())));
            for at in 0..LANES {
                (words[at], bits[at]) = (hashes[at] >> (shift % 32), mixed(hashes[at]).to_ne_bytes());
            }
            // As bytes, these take one table lookup for a whole register.
            std::hint::black_box(bits).as_flattened_mut().iter_mut().for_each(|byte| *byte = bit_of(*byte));
        }
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    fn vertex(n: u32) -> Address {
        Address { cell: CellId(n / 300), slot: n % 300 }
    }

    fn follow(visited: &mut Visited, targets: impl Iterator<Item = u32>) -> Vec<Address> {
        let edges = Vec::from_iter(targets.map(|n| vertex(n).into()));
        visited.sift(&edges, &mut []).iter().map(|key| key.address()).collect()
    }

    #[test]
    fn edges_miss_few_vertices_and_a_scan_finds_exactly_those() {
        let (mut visited, mut found) = (Visited::default(), FxHashSet::default());
        visited.clear_for(0);
        for first in (0..100_000).step_by(200) {
            let new = follow(&mut visited, (first..first + 200).chain([first / 2]));
            assert!(new.into_iter().all(|vertex| found.insert(vertex)));
        }
        assert!((99_800..100_000).contains(&found.len()), "{}", found.len());
        assert!((0..100_000).map(vertex).all(|at| visited.insert(at) != found.contains(&at)));
    }

    #[test]
    fn other_vertices_and_their_sightings_outlast_forgetting() {
        let mut visited = Visited::default();
        visited.clear_for(0);
        assert_eq!(follow(&mut visited, [1, 2, 1, 1].into_iter()), [1, 2].map(vertex));
        visited.forget(&[vertex(2)]);
        assert_eq!(follow(&mut visited, 1..3), [vertex(2)]);
        assert_eq!(visited.sightings(vertex(1)), 4);
    }
}
