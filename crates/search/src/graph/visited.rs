//! The vertices that a walk has met, and about how many edges have led to each.
//!
//! Edges pass through a Bloom filter, which fits in the L1 cache and needs no branch. It takes a few
//! new vertices in ten thousand for old ones, and to the walk those edges are as good as missing. No
//! promise rests on an edge. Seeds and scans, on which promises do rest, get an exact answer.

use rustc_hash::FxHashSet;
use trellis_graph::{SLAB_SLOTS, SlabId, VertexKey};
use trellis_types::Address;
use trellis_vector::{prefetch_beyond, widest};

/// The filter's first size, which an ordinary walk never outgrows. It has a word for each vertex.
const FIRST_WORDS: usize = 1 << 12;
/// A walk for about so many results fills that. It meets about so many more vertices for each further one.
const FIRST_RESULTS: usize = 64;
const WORDS_PER_RESULT: usize = 28;
/// A larger filter than this does not stay in the L1 cache.
const CACHED_WORDS: usize = 1 << 13;
const RUN: usize = 192;
const FEW_SLABS: usize = 12;

#[derive(Default)]
pub(crate) struct Visited {
    words: Vec<u32>,
    /// By word, how many edges have led to a vertex again. That only tunes the walk, so it may wrap.
    repeats: Vec<u8>,
    len: usize,
    kept: Kept,
    run: Box<Run>,
}

/// Up to [`RUN`] edges. Indexes of a byte need no bounds checks.
struct Run {
    /// The word and the bits of each.
    words: [u32; 256],
    bits: [u32; 256],
    /// The new targets, and how many of them come before each edge.
    new: [VertexKey; 256],
    before: [u8; 256],
}

impl Default for Run {
    fn default() -> Self {
        Self { words: [0; _], bits: [0; _], new: [VertexKey(0); _], before: [0; _] }
    }
}

impl Visited {
    /// Call this before each walk.
    pub fn clear(&mut self) {
        self.clear_for(0);
    }

    /// As [`Self::clear`], with room for a walk that judges so many results.
    pub fn clear_for(&mut self, results: usize) {
        self.kept.clear();
        let further = WORDS_PER_RESULT * results.saturating_sub(FIRST_RESULTS);
        self.rebuild((FIRST_WORDS + further).next_power_of_two());
    }

    /// Marks the targets of `edges` as met, and removes those that were. `ends` says where each source's
    /// edges end, both before and after.
    pub fn sift(&mut self, edges: &mut Vec<VertexKey>, ends: &mut [u32]) {
        self.make_room(edges.len());
        let (run, mut count, mut ends) = (&mut *self.run, 0, ends.iter_mut().peekable());
        for first in (0..edges.len()).step_by(RUN) {
            let own = &edges[first..edges.len().min(first + RUN)];
            probe_all(own, run);
            if self.words.len() > CACHED_WORDS {
                for at in
                    run.words[..own.len()].iter().map(|&at| at as usize & (self.words.len() - 1))
                {
                    prefetch_beyond(&self.words, at);
                    prefetch_beyond(&self.repeats, at);
                }
            }
            let new = sift(own, run, &mut self.words, &mut self.repeats);
            while let Some(end) = ends.next_if(|end| **end as usize <= first + own.len()) {
                *end = (count + usize::from(run.before[*end as usize - first])) as u32;
            }
            edges[count..count + new].copy_from_slice(&run.new[..new]);
            count += new;
        }
        edges.truncate(count);
        self.len += count;
    }

    /// Notes which of the new targets the walk has taken up. Any other may be forgotten.
    #[inline]
    pub fn keep(&mut self, vertices: impl Iterator<Item: Into<VertexKey>>) {
        self.kept.recent.extend(vertices.map(Into::into));
    }

    pub fn forget_all_but_kept(&mut self) {
        self.rebuild(self.words.len());
    }

    /// Keeps a vertex, to which so many edges have led elsewhere.
    #[inline]
    pub fn add(&mut self, vertex: Address, sightings: u8) {
        self.make_room(1);
        self.mark(vertex, sightings.saturating_sub(1));
        self.kept.recent.push(vertex.into());
    }

    /// As [`Self::add`], and returns whether the vertex was not yet kept.
    #[inline]
    pub fn insert(&mut self, vertex: Address, sightings: u8) -> bool {
        self.make_room(1);
        let is_new = self.mark(vertex, sightings.saturating_sub(1)) || !self.kept.has(vertex);
        self.kept.recent.extend(is_new.then_some(VertexKey::from(vertex)));
        is_new
    }

    /// About how many edges have led to a vertex that has been met, counting at least one.
    #[inline]
    pub fn sightings(&self, vertex: Address) -> u8 {
        self.repeats[probe(vertex.into())[0] as usize & (self.words.len() - 1)].saturating_add(1)
    }

    /// Returns whether the vertex is new to the filter.
    #[inline]
    fn mark(&mut self, vertex: Address, repeats: u8) -> bool {
        let [at, bits] = probe(vertex.into());
        let at = at as usize & (self.words.len() - 1);
        let is_new = self.words[at] & bits != bits;
        (self.words[at], self.repeats[at]) = (self.words[at] | bits, self.repeats[at].max(repeats));
        self.len += usize::from(is_new);
        is_new
    }

    #[inline]
    fn make_room(&mut self, count: usize) {
        if self.len + count > self.words.len() {
            self.rebuild(4 * self.words.len());
        }
    }

    #[cold]
    fn rebuild(&mut self, words: usize) {
        let kept = self.kept.recent.iter().map(|key| key.address());
        let kept = kept.chain(self.kept.indexed.iter().copied());
        let kept = Vec::from_iter(kept.map(|vertex| (vertex, self.sightings(vertex) - 1)));
        self.words.clear();
        self.words.resize(words, 0);
        self.repeats.clear();
        self.repeats.resize(words, 0);
        self.len = 0;
        kept.into_iter().for_each(|(vertex, repeats)| _ = self.mark(vertex, repeats));
    }
}

/// An exact set that is written far more often than it is asked. Hashing every vertex would take as long
/// as the filter does, so it is a plain list until it has been asked about many slabs.
#[derive(Default)]
struct Kept {
    recent: Vec<VertexKey>,
    indexed: FxHashSet<Address>,
    /// The slab last asked about, how many of the recent vertices have been read for it, and its slots
    /// among those.
    focus: Option<(SlabId, usize, [u64; SLAB_SLOTS / 64])>,
    slabs_asked: usize,
}

impl Kept {
    fn clear(&mut self) {
        self.recent.clear();
        (self.indexed, self.focus, self.slabs_asked) = Default::default();
    }

    fn has(&mut self, vertex: Address) -> bool {
        let (slab, index) = SlabId::of(vertex);
        self.slabs_asked += usize::from(self.focus.take_if(|focus| focus.0 != slab).is_some());
        if self.slabs_asked > FEW_SLABS {
            self.indexed.extend(self.recent.drain(..).map(VertexKey::address));
            return self.indexed.contains(&vertex);
        }
        let (_, read, slots) = self.focus.get_or_insert((slab, 0, [0; _]));
        for run in self.recent[std::mem::replace(read, self.recent.len())..].chunks(32) {
            if run.iter().fold(false, |any, other| any | (other.slab().cell == slab.cell)) {
                for (other, index) in run.iter().map(|&other| SlabId::of(other.address())) {
                    let is_own = (other.cell == slab.cell) & (other.number == slab.number);
                    slots[index / 64] |= u64::from(is_own) << (index % 64);
                }
            }
        }
        slots[index / 64] >> (index % 64) & 1 == 1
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
        let (old, new) = (words[word], words[word] | run.bits[at]);
        words[word] = new;
        (run.new[usize::from(count)], run.before[at]) = (edge, count);
        count = count.wrapping_add(u8::from(old < new));
        repeats[word] = repeats[word].wrapping_add(u8::from(old >= new));
    }
    run.before[edges.len()] = count;
    count.into()
}

/// A vertex's word, before it is cut to the filter's size, and its four bits there.
#[inline(always)]
fn probe(VertexKey(key): VertexKey) -> [u32; 2] {
    let mixed =
        (key as u32).wrapping_mul(0x9e37_79b9).wrapping_add(((key >> 32) as u32).rotate_left(12));
    let first = (mixed ^ mixed >> 16).wrapping_mul(0x85eb_ca6b);
    let word = first ^ first >> 15;
    let second = word.wrapping_mul(0xc2b2_ae35);
    let bit = |shift: u32| 1 << (second >> shift & 31);
    [word, bit(12) | bit(17) | bit(22) | bit(27)]
}

widest! {
    fn probe_all(keys: &[VertexKey], run: &mut Run) {
        const LANES: usize = 16;
        // The last register overlaps the one before, which is quicker than a scalar loop for the rest.
        let last = keys.len().saturating_sub(LANES);
        for first in (0..keys.len()).step_by(LANES).map(|first| first.min(last)) {
            let (words, bits) = (&mut run.words[first..][..LANES], &mut run.bits[first..][..LANES]);
            match keys[first..].first_chunk::<LANES>() {
                Some(keys) => (0..LANES).for_each(|at| [words[at], bits[at]] = probe(keys[at])),
                None => (0..keys.len()).for_each(|at| [words[at], bits[at]] = probe(keys[at])),
            }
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
        let mut edges = Vec::from_iter(targets.map(|n| vertex(n).into()));
        let ends = &mut [edges.len() as u32];
        visited.sift(&mut edges, ends);
        edges.into_iter().map(VertexKey::address).collect()
    }

    #[test]
    fn edges_miss_few_vertices_and_a_scan_finds_exactly_those() {
        let (mut visited, mut found) = (Visited::default(), FxHashSet::default());
        visited.clear();
        for first in (0..100_000).step_by(200) {
            let new = follow(&mut visited, (first..first + 200).chain([first / 2]));
            visited.keep(new.iter().copied());
            assert!(new.into_iter().all(|vertex| found.insert(vertex)));
        }
        assert!((99_800..100_000).contains(&found.len()), "{}", found.len());
        assert!((0..100_000).map(vertex).all(|at| visited.insert(at, 0) != found.contains(&at)));
    }

    #[test]
    fn only_kept_vertices_and_their_sightings_outlast_forgetting() {
        let mut visited = Visited::default();
        visited.clear();
        assert_eq!(follow(&mut visited, [1, 2, 1, 1].into_iter()), [1, 2].map(vertex));
        visited.keep([vertex(1)].into_iter());
        visited.forget_all_but_kept();
        assert_eq!(follow(&mut visited, 1..3), [vertex(2)]);
        assert_eq!(visited.sightings(vertex(1)), 4);
    }
}
