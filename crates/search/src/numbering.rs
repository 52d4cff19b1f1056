//! Numbers the shelves that a walk hears of, in that order.
//!
//! This is asked about every edge, and nearly always knows the answer. A general hash map took over
//! twice as many instructions to give it (journal/walk-speed.md).

use trellis_graph::ShelfId;

/// Enough for the usual walk, and quick to clear.
const FIRST_BUCKETS: usize = 2048;
const BUCKETS_PER_SHELF: usize = 3;
const EMPTY: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct Numbering {
    shelves: Vec<ShelfId>,
    /// Positions in `shelves`, by linear probing. There is a power of two of them.
    buckets: Vec<u32>,
}

impl Numbering {
    /// Call this before each walk.
    pub fn clear(&mut self) {
        self.shelves.clear();
        self.rebuild(FIRST_BUCKETS);
    }

    /// In the order of their numbers.
    #[inline]
    pub fn shelves(&self) -> &[ShelfId] {
        &self.shelves
    }

    #[inline]
    pub fn number(&mut self, shelf: ShelfId) -> usize {
        let number = self.buckets[self.first_bucket(shelf)] as usize;
        if self.shelves.get(number) == Some(&shelf) { number } else { self.find_or_add(shelf) }
    }

    #[inline(never)]
    fn find_or_add(&mut self, shelf: ShelfId) -> usize {
        if BUCKETS_PER_SHELF * self.shelves.len() >= self.buckets.len() {
            self.rebuild(2 * self.buckets.len());
        }
        let bucket = self.bucket_for(shelf);
        if self.buckets[bucket] == EMPTY {
            self.buckets[bucket] = self.shelves.len() as u32;
            self.shelves.push(shelf);
        }
        self.buckets[bucket] as usize
    }

    fn rebuild(&mut self, buckets: usize) {
        self.buckets.clear();
        self.buckets.resize(buckets, EMPTY);
        for number in 0..self.shelves.len() {
            let bucket = self.bucket_for(self.shelves[number]);
            self.buckets[bucket] = number as u32;
        }
    }

    /// The bucket that has the shelf, or else the empty one where it would go.
    #[inline]
    fn bucket_for(&self, shelf: ShelfId) -> usize {
        let mut bucket = self.first_bucket(shelf);
        while self.shelves.get(self.buckets[bucket] as usize).is_some_and(|&other| other != shelf) {
            bucket = (bucket + 1) & (self.buckets.len() - 1);
        }
        bucket
    }

    #[inline]
    fn first_bucket(&self, shelf: ShelfId) -> usize {
        let key = u64::from(shelf.cell.0) | u64::from(shelf.number) << 32;
        (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize & (self.buckets.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::CellId;

    use super::*;

    #[test]
    fn shelves_keep_their_numbers_as_the_table_grows_and_lose_them_when_it_is_cleared() {
        let shelf = |i: usize| ShelfId { cell: CellId(i as u32 / 3), number: i as u32 % 3 };
        let mut numbering = Numbering::default();
        numbering.clear();
        for i in 0..10_000 {
            assert_eq!((numbering.number(shelf(i)), numbering.number(shelf(i / 2))), (i, i / 2));
        }
        numbering.clear();
        assert_eq!(numbering.number(shelf(77)), 0);
    }
}
