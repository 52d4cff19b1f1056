//! For each cell, how many entries in the dictionaries of a graph's slabs refer to it.
//!
//! Whenever any partition reclaims slots, every other partition must say whether it has edges to
//! them. Reading all dictionaries to answer that stalled a large server for 85 ms
//! (journal/slot-reuse.md).

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use trellis_types::CellId;

use crate::slab::SlabId;

#[derive(Clone, Debug, Default)]
pub(crate) struct CellRefCounts(FxHashMap<CellId, u32>);

impl CellRefCounts {
    pub fn has(&self, cell: CellId) -> bool {
        self.0.contains_key(&cell)
    }

    pub fn add(&mut self, entries: impl Iterator<Item = SlabId>) {
        entries.for_each(|entry| *self.0.entry(entry.cell).or_default() += 1);
    }

    pub fn remove(&mut self, entries: impl Iterator<Item = SlabId>) {
        for entry in entries {
            let Entry::Occupied(mut count) = self.0.entry(entry.cell) else {
                unreachable!("every entry has been counted")
            };
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
