//! Reading many records, or their payloads, in address order. Each segment is then read front to
//! back, a chunk at a time.

use std::ops::Range;

use trellis_graph::Graph;
use trellis_types::PointKey;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::record::PayloadAt;
use super::segment::Segment;
use super::{Record, Records, TAIL, split};
use crate::blob::CHUNK_BYTES;
use crate::checkpoint::live_vertices;
use crate::{Error, Result};

impl Records {
    /// A hash of the live vertices' payloads and revisions, by which replicas compare them. It reads
    /// them all.
    pub fn payload_digest(&self, graph: &Graph) -> Result<u64> {
        let mut cursor = RecordCursor::new(self);
        live_vertices(graph).try_fold(0, |digest, (_, place)| {
            let seed = digest ^ cursor.record(place)?.revision;
            let payload = cursor.payload(place)?;
            Ok(if payload.is_empty() { digest } else { xxh3_64_with_seed(payload, seed) })
        })
    }

    /// The ids of the records at these places whose payloads `are_wanted`. It blocks, and bypasses the cache.
    pub fn ids_whose_payloads(
        &self,
        mut places: Vec<u32>,
        are_wanted: fn(&[u8]) -> bool,
    ) -> Result<Vec<PointKey>> {
        let (mut cursor, mut ids) = (RecordCursor::new(self), Vec::new());
        places.sort_unstable();
        for place in places {
            if are_wanted(cursor.payload(place)?) {
                ids.push(cursor.record(place)?.id);
            }
        }
        Ok(ids)
    }
}

/// Reads all of a replica's segments, and its tail.
pub(crate) struct RecordCursor<'a> {
    records: &'a Records,
    segments: Vec<SegmentCursor<'a>>,
}

impl<'a> RecordCursor<'a> {
    pub fn new(records: &'a Records) -> Self {
        Self {
            records,
            segments: records.segments.iter().map(|at| SegmentCursor::new(at)).collect(),
        }
    }

    pub fn record(&mut self, place: u32) -> Result<Record<'_>> {
        let (number, row) = split(place);
        let record = match self.segments.iter_mut().find(|at| at.segment.entry.number == number) {
            Some(cursor) => cursor.seek(row)?,
            None => self.records.tail.get(row).filter(|_| number == TAIL),
        };
        record.ok_or_else(no_record)
    }

    pub fn payload(&mut self, place: u32) -> Result<&[u8]> {
        let (number, row) = split(place);
        match self.segments.iter_mut().find(|at| at.segment.entry.number == number) {
            Some(cursor) => cursor.payload(row),
            None => match self.records.tail.get(row).filter(|_| number == TAIL) {
                Some(record) => record.payload.bytes().map_err(|_| no_record()),
                _ => Err(no_record()),
            },
        }
    }
}

fn no_record() -> Error {
    Error::damaged("the index", "a vertex has no record")
}

/// Reads a segment a chunk at a time.
pub(super) struct SegmentCursor<'a> {
    segment: &'a Segment,
    blocks: Range<usize>,
    contents: Vec<u8>,
    /// The payloads that were read last, and where they begin among the segment's.
    payloads: Vec<u8>,
    payloads_from: u64,
}

impl<'a> SegmentCursor<'a> {
    pub fn new(segment: &'a Segment) -> Self {
        Self { segment, blocks: 0..0, contents: Vec::new(), payloads: Vec::new(), payloads_from: 0 }
    }

    pub fn seek(&mut self, row: u32) -> Result<Option<Record<'_>>> {
        let Segment { blob, layout, .. } = self.segment;
        let payload_bytes = blob.id().payload_bytes();
        let block = (row / layout.block_rows) as usize;
        if !self.blocks.contains(&block) {
            let read = |count: usize| {
                let contents =
                    blob.read_range((block * payload_bytes) as u64, count * payload_bytes);
                contents.map(|contents| (block..block + count, contents))
            };
            // A bad block among those that are read ahead may hold nothing that is needed.
            (self.blocks, self.contents) =
                read(CHUNK_BYTES / blob.id().block_bytes()).or_else(|_| read(1))?;
        }
        let start = (block - self.blocks.start) * payload_bytes
            + (row % layout.block_rows) as usize * layout.record_bytes;
        Ok(self
            .contents
            .get(start..start + layout.record_bytes)
            .map(|bytes| self.segment.parse(bytes)))
    }

    /// Where a row's payload lies among the segment's.
    pub fn payload_range(&mut self, row: u32) -> Result<Range<u64>> {
        Ok(match self.seek(row)?.ok_or_else(no_record)?.payload {
            PayloadAt::Disk { offset, len, .. } => offset..offset + u64::from(len),
            PayloadAt::Memory(_) | PayloadAt::Tail(_) | PayloadAt::Marked(_) => 0..0,
        })
    }

    fn payload(&mut self, row: u32) -> Result<&[u8]> {
        let (Range { start, end }, segment) = (self.payload_range(row)?, self.segment);
        if start == end {
            return Ok(&[]);
        }
        if start < self.payloads_from || end > self.payloads_from + self.payloads.len() as u64 {
            let all = segment.entry.blob.len.saturating_sub(segment.payloads_start());
            let ahead = (start + CHUNK_BYTES as u64).min(all).max(end);
            let read = segment.read_payloads(start..ahead);
            self.payloads = read.or_else(|_| segment.read_payloads(start..end))?;
            self.payloads_from = start;
        }
        Ok(&self.payloads[(start - self.payloads_from) as usize..][..(end - start) as usize])
    }
}
