//! The vertices that a walk has met, and how many edges have led to each.
//!
//! The set is exact, because a reply with fewer than `k` hits claims to hold the whole collection.
//! It is a hash table that is kept so empty that its one branch, on a collision, is seldom taken.

use trellis_types::Address;

/// The table's first size, which an ordinary walk never outgrows.
const FIRST_BUCKETS: usize = 1 << 13;
/// A bucket's low byte is zero for a vertex that has not been met, and else one more than its sightings.
const COUNT: u64 = 0xff;

#[derive(Default)]
pub(crate) struct Visited {
    buckets: Vec<u64>,
    len: usize,
}

impl Visited {
    /// Call this before each walk.
    pub fn clear(&mut self) {
        self.buckets.clear();
        self.buckets.resize(FIRST_BUCKETS, 0);
        self.len = 0;
    }

    /// Marks `vertices` as met, with so many more `sightings` each. Copies those that are new to the
    /// front of `new`, which must be as long, and returns their number.
    #[inline]
    pub fn meet(&mut self, vertices: &[Address], sightings: u8, new: &mut [Address]) -> usize {
        while 2 * (self.len + vertices.len()) > self.buckets.len() {
            self.grow();
        }
        let (mut count, buckets) = (0, &mut self.buckets[..]);
        for &vertex in vertices {
            let bucket = &mut buckets[position(buckets, key(vertex))];
            let before = *bucket & COUNT;
            *bucket = key(vertex) | (before.max(1) + u64::from(sightings)).min(COUNT);
            new[count] = vertex;
            count += usize::from(before == 0);
        }
        self.len += count;
        count
    }

    /// As [`Self::meet`], for one vertex. Returns whether it is new.
    #[inline]
    pub fn insert(&mut self, vertex: Address, sightings: u8) -> bool {
        self.meet(&[vertex], sightings, &mut [vertex]) == 1
    }

    pub fn forget(&mut self, vertex: Address) {
        let at = position(&self.buckets, key(vertex));
        self.buckets[at] &= !COUNT;
    }

    #[inline]
    pub fn sightings(&self, vertex: Address) -> u8 {
        (self.buckets[position(&self.buckets, key(vertex))] as u8).saturating_sub(1)
    }

    #[cold]
    fn grow(&mut self) {
        let mut larger = vec![0; 4 * self.buckets.len()];
        for &bucket in self.buckets.iter().filter(|&&bucket| bucket != 0) {
            let at = position(&larger, bucket & !COUNT);
            larger[at] = bucket;
        }
        self.buckets = larger;
    }
}

/// It is never zero, and has room for 2^27 cells of 2^28 slots.
#[inline]
fn key(Address { cell, slot }: Address) -> u64 {
    1 << 63 | u64::from(cell.0) << 36 | u64::from(slot) << 8
}

/// The bucket that has `key`, or else the empty one where it would go.
#[inline]
fn position(buckets: &[u64], key: u64) -> usize {
    let mask = buckets.len() - 1;
    let mut at =
        (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (mask as u64).leading_zeros()) as usize;
    // One comparison covers both ways to stop, so that no branch depends on which it is.
    while buckets[at & mask].min(buckets[at & mask] ^ key) > COUNT {
        at += 1;
    }
    at & mask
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
