//! Numbers the slabs that a walk meets, in the order in which it meets them.
//!
//! The table is consulted for every edge, and nearly always has the slab already. A general hash
//! map took over twice as many instructions for that (journal/walk-speed.md).

use trellis_graph::SlabId;

/// The table's initial size. It is enough for the usual walk, and quick to clear.
const FIRST_BUCKETS: usize = 2048;
const BUCKETS_PER_SLAB: usize = 3;
const EMPTY: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct SlabNumbering {
    slabs: Vec<SlabId>,
    /// An open-addressed table of positions in `slabs`, with linear probing. Its size is a power of
    /// two.
    buckets: Vec<u32>,
}

impl SlabNumbering {
    /// Call this before each walk.
    pub fn clear(&mut self) {
        self.slabs.clear();
        self.rebuild(FIRST_BUCKETS);
    }

    /// The slabs, in the order of their numbers.
    #[inline]
    pub fn slabs(&self) -> &[SlabId] {
        &self.slabs
    }

    #[inline]
    pub fn number(&mut self, slab: SlabId) -> usize {
        let number = self.buckets[self.first_bucket(slab)] as usize;
        if self.slabs.get(number) == Some(&slab) { number } else { self.find_or_add(slab) }
    }

    pub fn get(&self, slab: SlabId) -> Option<usize> {
        let number = self.buckets[self.bucket_for(slab)];
        (number != EMPTY).then_some(number as usize)
    }

    #[inline(never)]
    fn find_or_add(&mut self, slab: SlabId) -> usize {
        if BUCKETS_PER_SLAB * self.slabs.len() >= self.buckets.len() {
            self.rebuild(2 * self.buckets.len());
        }
        let bucket = self.bucket_for(slab);
        if self.buckets[bucket] == EMPTY {
            self.buckets[bucket] = self.slabs.len() as u32;
            self.slabs.push(slab);
        }
        self.buckets[bucket] as usize
    }

    fn rebuild(&mut self, buckets: usize) {
        self.buckets.clear();
        self.buckets.resize(buckets, EMPTY);
        for number in 0..self.slabs.len() {
            let bucket = self.bucket_for(self.slabs[number]);
            self.buckets[bucket] = number as u32;
        }
    }

    /// The bucket that has the slab, or else the empty one where it would go.
    #[inline]
    fn bucket_for(&self, slab: SlabId) -> usize {
        let mut bucket = self.first_bucket(slab);
        while self.slabs.get(self.buckets[bucket] as usize).is_some_and(|&other| other != slab) {
            bucket = (bucket + 1) & (self.buckets.len() - 1);
        }
        bucket
    }

    #[inline]
    fn first_bucket(&self, slab: SlabId) -> usize {
        let key = u64::from(slab.cell.0) | u64::from(slab.number) << 32;
        (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize & (self.buckets.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    #[test]
    fn slabs_keep_their_numbers_as_the_table_grows_and_lose_them_when_it_is_cleared() {
        let slab = |i: usize| SlabId { cell: CellId(i as u32 / 3), number: i as u32 % 3 };
        let mut numbering = SlabNumbering::default();
        numbering.clear();
        for i in 0..10_000 {
            assert_eq!((numbering.number(slab(i)), numbering.number(slab(i / 2))), (i, i / 2));
        }
        numbering.clear();
        assert_eq!(numbering.number(slab(77)), 0);
    }
}
