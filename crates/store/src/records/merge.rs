//! Each checkpoint writes at most one segment: the tail's live records, merged with those of the
//! segments that are small or full of garbage. Flushing and compacting are the same operation.
//!
//! Every segment is in address order, so a merge reads each of its sources front to back.

use std::ops::Range;
use std::sync::Arc;

use super::segment::Segment;
use super::{Record, Records, SegmentEntry, SegmentWriter, TAIL, split};
use crate::blob::CHUNK_BYTES;
use crate::{Blobs, Error, Result};

/// A segment is rewritten once more than this share of its rows is garbage.
const MAX_GARBAGE_PERCENT: u64 = 20;
/// A segment is left alone if it is more than this many times the size of what is being written.
/// That keeps both the number of segments and the rewrites of each record logarithmic.
const SIZE_RATIO: u64 = 2;
/// Well within the numbers that a place can hold.
const MAX_SEGMENTS: usize = 32;

/// How a checkpoint changes a replica's segments.
pub(crate) struct Merge {
    kept: Vec<Arc<Segment>>,
    written: Option<Arc<Segment>>,
    tail_end_row: u64,
    /// Each moved record's old place, in the order of its new row.
    old_places: Vec<u32>,
}

impl Merge {
    /// Writes the new segment. `live` yields the places of all live vertices, in address order.
    pub fn write<I: Iterator<Item = u32>>(
        blobs: &Blobs,
        records: &Records,
        live: impl Fn() -> I,
    ) -> Result<Self> {
        let (merged, kept) = choose(records, live());
        let old_places: Vec<u32> = live().filter(|&place| is_moved(&kept, place)).collect();
        let written = match old_places.is_empty() {
            true => None,
            false => Some(copy(blobs, records, &merged, &old_places)?),
        };
        Ok(Self { kept, written, tail_end_row: records.tail.end_row(), old_places })
    }

    /// The old and new place of each record that moved, in address order.
    pub fn moves(&self) -> impl Iterator<Item = (u32, u32)> {
        let number = self.written.as_ref().map_or(TAIL, |segment| segment.entry.number);
        (0..).zip(&self.old_places).map(move |(row, &old)| (old, super::place(number, row)))
    }

    pub fn entries(&self) -> Vec<SegmentEntry> {
        self.kept.iter().chain(&self.written).map(|segment| segment.entry).collect()
    }

    /// Makes the new places valid. The old ones stay valid until [`Self::finish`].
    pub fn begin(&self, records: &mut Records) {
        let current = |kept| records.segments.iter().any(|segment| Arc::ptr_eq(segment, kept));
        assert!(self.kept.iter().all(current), "the checkpoint is of another index");
        records.segments.extend(self.written.clone());
    }

    /// Returns the former segments, to be dropped outside the lock.
    pub fn finish(&self, records: &mut Records) -> Vec<Arc<Segment>> {
        records.tail.release_before(self.tail_end_row);
        let segments = self.kept.iter().chain(&self.written).cloned().collect();
        std::mem::replace(&mut records.segments, segments)
    }
}

fn is_moved(kept: &[Arc<Segment>], place: u32) -> bool {
    kept.iter().all(|segment| segment.entry.number != split(place).0)
}

/// Splits the segments into those to merge and those to keep.
fn choose(
    records: &Records,
    live: impl Iterator<Item = u32>,
) -> (Vec<Arc<Segment>>, Vec<Arc<Segment>>) {
    let mut live_rows = [0u64; 1 << u8::BITS];
    live.for_each(|place| live_rows[usize::from(split(place).0)] += 1);
    let live_in = |segment: &Segment| live_rows[usize::from(segment.entry.number)];

    let mut segments = records.segments.clone();
    segments.sort_by_key(|segment| live_in(segment));
    let crowded = segments.len() >= MAX_SEGMENTS;
    let mut rows_to_write = live_rows[usize::from(TAIL)];
    segments.into_iter().partition(|segment| {
        let (live, rows) = (live_in(segment), u64::from(segment.entry.rows));
        let wasteful = 100 * live < (100 - MAX_GARBAGE_PERCENT) * rows;
        let merge = crowded || wasteful || live <= SIZE_RATIO * rows_to_write;
        rows_to_write += if merge { live } else { 0 };
        merge
    })
}

fn copy(
    blobs: &Blobs,
    records: &Records,
    sources: &[Arc<Segment>],
    places: &[u32],
) -> Result<Arc<Segment>> {
    let number = (TAIL + 1..).find(|&n| records.segment(n).is_none()).expect("a number is free");
    let mut writer = SegmentWriter::numbered(blobs, &records.schema, number)?;
    let mut cursors: Vec<_> = sources.iter().map(|segment| Cursor::new(segment)).collect();
    for &place in places {
        let (source, row) = split(place);
        let record = match cursors.iter_mut().find(|c| c.segment.entry.number == source) {
            Some(cursor) => cursor.seek(row)?,
            None => records.tail.get(row).filter(|_| source == TAIL),
        };
        let record = record.ok_or_else(|| Error::damaged("the index", "a vertex has no record"))?;
        writer.push(record.id, record.version, record.vector)?;
    }
    Segment::open(blobs, &records.schema, &writer.finish()?)
}

/// Reads a segment a chunk at a time.
struct Cursor<'a> {
    segment: &'a Segment,
    blocks: Range<usize>,
    payloads: Vec<u8>,
}

impl<'a> Cursor<'a> {
    fn new(segment: &'a Segment) -> Self {
        Self { segment, blocks: 0..0, payloads: Vec::new() }
    }

    fn seek(&mut self, row: u32) -> Result<Option<Record<'_>>> {
        let Segment { blob, layout, .. } = self.segment;
        let payload_bytes = blob.id().payload_bytes();
        let block = (row / layout.block_rows) as usize;
        if !self.blocks.contains(&block) {
            self.blocks = block..block + CHUNK_BYTES / blob.id().block_bytes();
            let offset = (block * payload_bytes) as u64;
            self.payloads = blob.read_range(offset, self.blocks.len() * payload_bytes)?;
        }
        let start = (block - self.blocks.start) * payload_bytes
            + (row % layout.block_rows) as usize * layout.record_bytes;
        Ok(self.payloads.get(start..start + layout.record_bytes).map(Record::parse))
    }
}
