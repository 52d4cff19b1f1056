//! A column's posting lists: for each rank, the slots that have it.

use std::ops::Range;

use super::column::{release, reserve};

#[derive(Clone, Default)]
pub(super) struct Postings {
    /// By rank, and in order within each.
    slots: Vec<u16>,
    /// Where each rank's slots end.
    ends: Vec<u16>,
}

impl Postings {
    #[inline]
    fn start(&self, rank: usize) -> usize {
        rank.checked_sub(1).map_or(0, |before| self.ends[before].into())
    }

    #[inline]
    pub fn of(&self, ranks: Range<usize>) -> &[u16] {
        if ranks.is_empty() {
            &[]
        } else {
            &self.slots[self.start(ranks.start)..self.start(ranks.end)]
        }
    }

    /// Adds a slot that comes after all the others, with the last rank or the next.
    pub fn push(&mut self, rank: usize, slot: u16) {
        self.slots.push(slot);
        self.ends.truncate(rank);
        self.ends.push(self.slots.len() as u16);
    }

    /// Makes room for a new rank, which has no slots yet.
    pub fn add_rank(&mut self, rank: usize) {
        reserve(&mut self.ends, 1);
        self.ends.insert(rank, self.start(rank) as u16);
    }

    pub fn insert(&mut self, rank: usize, slot: u16) {
        reserve(&mut self.slots, 1);
        self.slots.insert(self.position(rank, slot), slot);
        self.ends[rank..].iter_mut().for_each(|end| *end += 1);
    }

    /// Removes a slot, and its rank if it was the last to have that. Returns whether it was.
    pub fn remove(&mut self, rank: usize, slot: u16) -> bool {
        self.slots.remove(self.position(rank, slot));
        self.ends[rank..].iter_mut().for_each(|end| *end -= 1);
        let was_last = self.of(rank..rank + 1).is_empty();
        if was_last {
            self.ends.remove(rank);
        }
        release(&mut self.slots);
        release(&mut self.ends);
        was_last
    }

    fn position(&self, rank: usize, slot: u16) -> usize {
        self.start(rank) + self.of(rank..rank + 1).partition_point(|&other| other < slot)
    }

    pub fn slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn shrink_to_fit(&mut self) {
        self.slots.shrink_to_fit();
        self.ends.shrink_to_fit();
    }

    pub fn memory_bytes(&self) -> usize {
        (self.slots.capacity() + self.ends.capacity()) * size_of::<u16>()
    }
}
