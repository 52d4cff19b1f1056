//! The *holes*, or free ranges, of a heap. They are tracked outside the heap's own memory, so that
//! a hole's pages can be released to the system.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A hole with fewer resident bytes than this is not released, because that is not worth breaking
/// up a huge page for.
const MIN_IDLE_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
struct Hole {
    bytes: usize,
    /// An upper bound on how much of the hole is resident.
    resident_bytes: usize,
}

/// A heap's holes. Adjacent holes are merged, so no two touch.
pub(super) struct Holes {
    by_start: BTreeMap<usize, Hole>,
    /// Each hole's size and start.
    by_size: BTreeSet<(usize, usize)>,
    /// The resident bytes and start of each hole that is worth releasing.
    idle: BTreeSet<(usize, usize)>,
    idle_bytes: usize,
}

impl Holes {
    pub const fn new() -> Self {
        Self {
            by_start: BTreeMap::new(),
            by_size: BTreeSet::new(),
            idle: BTreeSet::new(),
            idle_bytes: 0,
        }
    }

    pub fn add(&mut self, mut start: usize, bytes: usize, resident_bytes: usize) {
        let mut hole = Hole { bytes, resident_bytes };
        let end = start + bytes;
        let before = self.by_start.range(..start).next_back();
        let before = before.filter(|&(at, hole)| at + hole.bytes == start).map(|(&at, _)| at);
        for at in before.into_iter().chain(self.by_start.contains_key(&end).then_some(end)) {
            let neighbour = self.remove(at);
            start = start.min(at);
            hole.bytes += neighbour.bytes;
            hole.resident_bytes += neighbour.resident_bytes;
        }
        self.insert(start, hole);
    }

    /// Allocates from the front of the smallest hole that fits. Returns the address, and whether
    /// any of the hole had been released.
    pub fn take(&mut self, bytes: usize) -> Option<(usize, bool)> {
        let &(_, start) = self.by_size.range((bytes, 0)..).next()?;
        let hole = self.remove(start);
        let left = hole.bytes - bytes;
        if left > 0 {
            let rest = Hole { bytes: left, resident_bytes: hole.resident_bytes.min(left) };
            self.insert(start + bytes, rest);
        }
        Some((start, hole.resident_bytes < hole.bytes))
    }

    /// If the holes hold more than `kept_bytes` of resident memory, returns the hole with the most
    /// and marks it as released. The caller must release its pages.
    pub fn release_beyond(&mut self, kept_bytes: usize) -> Option<Range<usize>> {
        let &(_, start) = self.idle.last().filter(|_| self.idle_bytes > kept_bytes)?;
        let hole = self.remove(start);
        self.insert(start, Hole { resident_bytes: 0, ..hole });
        Some(start..start + hole.bytes)
    }

    /// The size of the largest hole.
    pub fn largest(&self) -> usize {
        self.by_size.last().map_or(0, |&(bytes, _)| bytes)
    }

    pub fn has_released_within(&self, range: Range<usize>) -> bool {
        let earlier = self.by_start.range(..range.end).rev();
        earlier
            .take_while(|&(start, hole)| start + hole.bytes > range.start)
            .any(|(_, hole)| hole.resident_bytes < hole.bytes)
    }

    fn insert(&mut self, start: usize, hole: Hole) {
        self.by_start.insert(start, hole);
        self.by_size.insert((hole.bytes, start));
        if hole.resident_bytes >= MIN_IDLE_BYTES {
            self.idle.insert((hole.resident_bytes, start));
            self.idle_bytes += hole.resident_bytes;
        }
    }

    fn remove(&mut self, start: usize) -> Hole {
        let hole = self.by_start.remove(&start).expect("a hole starts there");
        self.by_size.remove(&(hole.bytes, start));
        if self.idle.remove(&(hole.resident_bytes, start)) {
            self.idle_bytes -= hole.resident_bytes;
        }
        hole
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNIT: usize = MIN_IDLE_BYTES;

    #[test]
    fn the_smallest_hole_that_fits_is_taken_and_neighbours_join() {
        let mut holes = Holes::new();
        for (start, bytes) in [(0, 3), (4, 2), (7, 1)] {
            holes.add(start, bytes, bytes);
        }
        assert_eq!((holes.take(4), holes.take(2)), (None, Some((4, false))));
        holes.add(3, 4, 4);
        assert_eq!((holes.take(8), holes.take(1)), (Some((0, false)), None));
    }

    #[test]
    fn the_largest_holes_are_released_until_little_enough_is_idle() {
        let mut holes = Holes::new();
        for (start, units) in [(0, 1), (10, 4), (20, 2)] {
            holes.add(start * UNIT, units * UNIT, units * UNIT);
        }
        let released = Vec::from_iter(std::iter::from_fn(|| holes.release_beyond(2 * UNIT)));
        assert_eq!(released, [10 * UNIT..14 * UNIT, 20 * UNIT..22 * UNIT]);

        assert!(holes.has_released_within(0..11 * UNIT));
        assert_eq!(holes.take(4 * UNIT), Some((10 * UNIT, true)));
        assert!(!holes.has_released_within(0..20 * UNIT));
    }
}
