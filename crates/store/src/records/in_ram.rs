//! Looking at many records that are in RAM, without a handle and a lookup in the cache for each.

use super::{Record, Records, TAIL, split};
use crate::BlockCache;

/// Finds one replica's records in its tail or in the cache. It keeps a copy of the last block, so it
/// is quickest on records that are in order of address.
pub struct RecordsInRam<'a> {
    records: &'a Records,
    cache: Option<&'a BlockCache>,
    /// The segment's number and the first row of the last block, and how many rows it has room for.
    last: Option<(u8, u32, u32)>,
    /// Empty if that block was not cached.
    block: Vec<u8>,
}

impl<'a> RecordsInRam<'a> {
    pub fn new(records: &'a Records, cache: Option<&'a BlockCache>) -> Self {
        Self { records, cache, last: None, block: Vec::new() }
    }

    /// The record of a live vertex, unless it would have to be read from the disk.
    pub fn get(&mut self, place: u32) -> Option<Record<'_>> {
        let (number, row) = split(place);
        if number == TAIL {
            return self.records.tail.get(row);
        }
        let (cache, segment) = (self.cache?, self.records.segment(number)?);
        let has_row = |&(of, first, rows): &_| of == number && row.wrapping_sub(first) < rows;
        let (_, first, _) = self.last.filter(has_row).unwrap_or_else(|| {
            let rows = segment.layout.block_rows;
            cache.copy_block(segment, row / rows, &mut self.block);
            *self.last.insert((number, row - row % rows, rows))
        });
        let bytes = segment.layout.record_bytes;
        let start = (row - first) as usize * bytes;
        self.block.get(start..start + bytes).map(|bytes| segment.parse(bytes))
    }
}
