//! Doing without the bad blocks of segments, once their records have been got from elsewhere.

use std::ops::Range;

use trellis_graph::Graph;
use trellis_types::Address;

use super::cursor::SegmentCursor;
use super::{Located, Record, Records, split};
use crate::checkpoint::live_vertices;
use crate::{BlobId, VectorIndex};

/// A live vertex whose record, or payload, is in a block that cannot be read.
#[derive(Clone)]
pub struct LostRecord {
    pub address: Address,
    blob: BlobId,
    place: u32,
}

impl Records {
    /// Reads every segment. Returns the bad ones, and up to `most` of the records that `graph`
    /// needs from their bad blocks.
    pub fn survey(&self, graph: &Graph, most: usize) -> (Vec<BlobId>, Vec<LostRecord>) {
        let (mut bad_blobs, mut lost) = (Vec::new(), Vec::new());
        for segment in self.segments.iter().filter(|segment| segment.blob.verify().is_err()) {
            let blob = segment.entry.blob;
            let is_bad = |block| segment.blob.visit(block..block + 1, |_, _| {}).is_err();
            let bad_blocks: Vec<bool> = (0..blob.blocks()).map(is_bad).collect();
            let mut cursor = SegmentCursor::new(segment);
            let is_lost = |&(_, place): &(Address, u32)| {
                let (number, row) = split(place);
                let is_bad = |block: u64| bad_blocks.get(block as usize) == Some(&true);
                let block_at = |at| (segment.payloads_start() + at) / blob.payload_bytes() as u64;
                let is_spoilt = |payload: Range<u64>| {
                    !payload.is_empty()
                        && (block_at(payload.start)..=block_at(payload.end - 1)).any(is_bad)
                };
                number == segment.entry.number
                    && (is_bad((row / segment.layout.block_rows).into())
                        || segment.entry.is_extended
                            && cursor.payload_range(row).map_or(true, is_spoilt))
            };
            let vertices = live_vertices(graph).filter(is_lost).take(most - lost.len());
            lost.extend(vertices.map(|(address, place)| LostRecord { address, blob, place }));
            // If only the hash is wrong, nobody knows which block is, and a merge would copy it.
            bad_blobs.extend(bad_blocks.contains(&true).then_some(blob));
        }
        (bad_blobs, lost)
    }

    /// Makes the next checkpoint that is taken afresh merge away the segments among these blobs.
    pub fn abandon(&mut self, blobs: &[BlobId]) {
        self.abandoned = blobs.to_vec();
    }
}

impl VectorIndex {
    /// Gives a vertex a copy of its lost record, unless it no longer uses that.
    pub fn restore(&mut self, lost: &LostRecord, record: Record<'_>) {
        let is_in_blob = |found| matches!(found, Located::Disk(it) if *it.blob() == lost.blob);
        if self.graph.place(lost.address) == Some(lost.place)
            && self.locate(lost.address).is_some_and(is_in_blob)
            && record.vector.len() == self.records.schema.vector_bytes()
        {
            self.replace_record(lost.address, record);
        }
    }
}
