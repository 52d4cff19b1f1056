//! The vertices that a walk has met, and how many edges have led to each.
//!
//! The set is exact, because a reply with fewer than `k` hits claims to hold the whole collection.
//! It is a hash table that is kept so empty that its one branch, on a collision, is seldom taken.

use trellis_graph::VertexKey;
use trellis_types::Address;

/// The table's first size, which an ordinary walk never outgrows.
const FIRST_BUCKETS: usize = 1 << 13;
/// A slab's vertices lie side by side, so a collision moves on by more than a slab.
const PROBE_STEP: usize = 5063;
/// Two keys that no vertex has. The second takes the place of a forgotten vertex.
const EMPTY: u64 = u64::MAX;
const FORGOTTEN: u64 = EMPTY - 1;

#[derive(Default)]
pub(crate) struct Visited {
    buckets: Vec<u64>,
    /// By bucket. The counts only tune the walk's slack, so they may wrap.
    sightings: Vec<u8>,
    len: usize,
}

impl Visited {
    /// Call this before each walk.
    pub fn clear(&mut self) {
        self.empty(FIRST_BUCKETS);
        self.len = 0;
    }

    fn empty(&mut self, buckets: usize) {
        self.buckets.clear();
        self.buckets.resize(buckets, EMPTY);
        self.sightings.clear();
        self.sightings.resize(buckets, 0);
    }

    /// Marks `vertices` as met, with so many more `sightings` each. Copies those that are new to the
    /// front of `new`, which must be as long, and returns their number.
    #[inline(always)]
    fn meet(&mut self, vertices: &[VertexKey], sightings: u8, new: &mut [VertexKey]) -> usize {
        while 2 * (self.len + vertices.len()) > self.buckets.len() {
            self.grow();
        }
        let (mut count, buckets) = (0, &mut self.buckets[..]);
        let seen = &mut self.sightings[..buckets.len()];
        for &VertexKey(word) in vertices {
            let (at, before) = find(buckets, word);
            (buckets[at], seen[at]) = (word, seen[at].wrapping_add(sightings));
            new[count] = VertexKey(word);
            count += usize::from(before == EMPTY);
        }
        self.len += count;
        count
    }

    /// As [`Self::meet`], for the targets of edges.
    #[inline(never)]
    pub fn follow(&mut self, edges: &[VertexKey], new: &mut [VertexKey]) -> usize {
        self.meet(edges, 1, new)
    }

    /// As [`Self::meet`], for one vertex. Returns whether it is new.
    #[inline]
    pub fn insert(&mut self, vertex: Address, sightings: u8) -> bool {
        self.meet(&[vertex.into()], sightings, &mut [VertexKey(0)]) == 1
    }

    pub fn forget(&mut self, vertex: Address) {
        if let (at, ..FORGOTTEN) = find(&self.buckets, VertexKey::from(vertex).0) {
            self.buckets[at] = FORGOTTEN;
        }
    }

    #[inline]
    pub fn sightings(&self, vertex: Address) -> u8 {
        self.sightings[find(&self.buckets, VertexKey::from(vertex).0).0]
    }

    /// Grows within the memory that earlier walks have left, so that no page is faulted in.
    #[cold]
    fn grow(&mut self) {
        let (mut kept, mut count) = (vec![(EMPTY, 0); self.len + 1], 0);
        for (&word, &seen) in self.buckets.iter().zip(&self.sightings) {
            kept[count] = (word, seen);
            count += usize::from(word < FORGOTTEN);
        }
        self.empty(4 * self.buckets.len());
        for &(word, seen) in &kept[..count] {
            let (at, _) = find(&self.buckets, word);
            (self.buckets[at], self.sightings[at]) = (word, seen);
        }
    }
}

/// The bucket that has `word`, or else the empty one where it would go, and what that holds.
#[inline]
fn find(buckets: &[u64], word: u64) -> (usize, u64) {
    // The compiler would make two branches of a comparison with a known zero.
    let zero = buckets.len() as u64 % 2;
    let mask = buckets.len().checked_sub(1).expect("it has been cleared");
    let mut at = VertexKey(word).hash() & mask;
    loop {
        // One comparison covers both ways to stop, so that no branch depends on which it is.
        let found = buckets[at];
        if (found ^ word).min(found ^ EMPTY) <= zero {
            return (at, found);
        }
        at = (at + PROBE_STEP) & mask;
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    #[test]
    fn each_vertex_is_new_once_and_keeps_its_sightings_as_the_table_grows() {
        let vertex = |n: u32| Address { cell: CellId(n / 300), slot: n % 300 };
        let mut visited = Visited::default();
        visited.clear();
        for n in 0..100_000 {
            assert!(visited.insert(vertex(n), 0) && !visited.insert(vertex(n / 2), 1));
        }
        assert_eq!([0, 49_999, 50_000].map(|n| visited.sightings(vertex(n))), [2, 2, 0]);
        visited.forget(vertex(7));
        assert!((0..100_000).all(|n| visited.insert(vertex(n), 255) == (n == 7)));
    }
}
