//! A segment is a blob of fixed-size records, none of which straddles two blocks. So a row number
//! is all that it takes to find a record, and one read fetches it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use trellis_types::format::Unreadable;
use trellis_types::{PointKey, Schema};

use super::{HEADER_BYTES, LAST_SEGMENT, OwnedRecord, ROW_MASK, Record, TAIL, place};
use crate::blob::CHECKSUM_BYTES;
use crate::cache::Slots;
use crate::{Blob, BlobId, BlobWriter, Blobs, Error, PAGE_BYTES, Pages, Result};

/// How a manifest lists a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentEntry {
    pub(super) number: u8,
    pub rows: u32,
    pub blob: BlobId,
}

impl SegmentEntry {
    /// What was mixed into the blob's salt.
    pub(crate) fn label(&self) -> u32 {
        self.number.into()
    }
}

#[derive(Clone, Copy)]
pub(super) struct SegmentLayout {
    pub record_bytes: usize,
    pub block_rows: u32,
    block_pages: u8,
}

impl SegmentLayout {
    /// Chooses the smallest block size at which whole records fill at least three quarters of a
    /// block.
    fn of(schema: &Schema) -> Self {
        let record_bytes = HEADER_BYTES + schema.vector_bytes();
        let fit = |block_pages| {
            let block_bytes = usize::from(block_pages) * PAGE_BYTES;
            let rows = (block_bytes - CHECKSUM_BYTES) / record_bytes;
            let layout = Self { record_bytes, block_rows: rows as u32, block_pages };
            (4 * rows * record_bytes >= 3 * block_bytes).then_some(layout)
        };
        (1..=u8::MAX).find_map(fit).expect("a vector of the largest dimension fits in five pages")
    }
}

pub(crate) struct Segment {
    pub entry: SegmentEntry,
    pub blob: Blob,
    pub slots: Arc<Slots>,
    pub(super) layout: SegmentLayout,
    /// One for each row, if the segment has [digests](super::digests).
    pub(super) digests: OnceLock<Box<[u16]>>,
}

impl Segment {
    pub(super) fn open(blobs: &Blobs, schema: &Schema, entry: &SegmentEntry) -> Result<Arc<Self>> {
        let blob = blobs.open(&entry.blob)?;
        let layout = SegmentLayout::of(schema);
        let blocks = entry.rows.div_ceil(layout.block_rows);
        if entry.blob.block_bytes() != usize::from(layout.block_pages) * PAGE_BYTES
            || entry.blob.blocks() != u64::from(blocks)
            || !(TAIL + 1..=LAST_SEGMENT).contains(&entry.number)
        {
            let reason = format!("{} is not laid out as expected", entry.blob);
            return Err(Unreadable::new("segment", reason).into());
        }
        let slots = Arc::new(Slots::new(blocks as usize * usize::from(layout.block_pages)));
        Ok(Arc::new(Self { entry: *entry, blob, slots, layout, digests: OnceLock::new() }))
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.slots.memory_bytes() + self.digests.get().map_or(0, |all| size_of_val(&**all))
    }

    pub(super) fn handle(self: &Arc<Self>, row: u32) -> Option<RecordHandle> {
        let (block, index) = (row / self.layout.block_rows, row % self.layout.block_rows);
        self.slots.prefetch(block as usize * usize::from(self.layout.block_pages));
        (row < self.entry.rows).then(|| RecordHandle { segment: self.clone(), block, index })
    }
}

/// A record on disk. The handle stays valid without any lock, even after its segment is merged
/// away.
#[derive(Clone)]
pub struct RecordHandle {
    pub(crate) segment: Arc<Segment>,
    pub(crate) block: u32,
    index: u32,
}

impl RecordHandle {
    /// Reads the record, blocking and bypassing the cache.
    pub fn read(&self) -> Result<OwnedRecord> {
        Ok(self.record_in(self.read_block(&mut Pages::default())?).into_owned())
    }

    /// Reads many records, blocking and bypassing the cache. Each block is read once.
    pub fn read_all<T>(
        mut wanted: Vec<(T, Self)>,
        mut visit: impl FnMut(&T, Record<'_>),
    ) -> Result<()> {
        let block_of = |(_, handle): &(T, Self)| (handle.segment.entry.number, handle.block);
        wanted.sort_by_key(block_of);
        let mut pages = Pages::default();
        for together in wanted.chunk_by(|a, b| block_of(a) == block_of(b)) {
            let payload = together[0].1.read_block(&mut pages)?;
            together.iter().for_each(|(tag, handle)| visit(tag, handle.record_in(payload)));
        }
        Ok(())
    }

    /// Reads the record's block into `pages`, and returns its verified payload.
    fn read_block<'a>(&self, pages: &'a mut Pages) -> Result<&'a [u8]> {
        pages.resize(self.block_bytes());
        self.verify(self.segment.blob.file().read_at(pages, self.offset()), pages)
    }

    /// Whether the record's first page is in the cache at this moment.
    pub fn is_cached(&self) -> bool {
        self.segment.slots.is_cached(self.bytes_in_file().start / PAGE_BYTES)
    }

    pub fn blob(&self) -> &BlobId {
        self.segment.blob.id()
    }

    pub(crate) fn block_bytes(&self) -> usize {
        self.blob().block_bytes()
    }

    pub(crate) fn offset(&self) -> u64 {
        u64::from(self.block) * self.block_bytes() as u64
    }

    pub(crate) fn bytes_in_file(&self) -> Range<usize> {
        let record_bytes = self.segment.layout.record_bytes;
        let start = self.offset() as usize + self.index as usize * record_bytes;
        start..start + record_bytes
    }

    /// The payload of the record's block, if the read succeeded and the block's checksum matches.
    pub(crate) fn verify<'a>(&self, read: Result<()>, block: &'a [u8]) -> Result<&'a [u8]> {
        read.map_err(|error| Error::bad_blob(self.blob(), error))?;
        self.blob().verify(u64::from(self.block), block)
    }

    pub(crate) fn record_in<'a>(&self, payload: &'a [u8]) -> Record<'a> {
        let record_bytes = self.segment.layout.record_bytes;
        Record::parse(&payload[self.index as usize * record_bytes..][..record_bytes])
    }
}

impl std::fmt::Debug for RecordHandle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "record {} of block {} of {}", self.index, self.block, self.blob())
    }
}

/// Streams records into a new segment. Later merges are fastest if they come in address order.
pub struct SegmentWriter {
    writer: BlobWriter,
    layout: SegmentLayout,
    number: u8,
    rows: u32,
}

impl SegmentWriter {
    /// The most rows that a segment, and so a partition, can hold.
    pub const MAX_ROWS: u32 = ROW_MASK;
    const FIRST_NUMBER: u8 = TAIL + 1;

    /// Starts the one segment of a partition's first checkpoint.
    pub fn new(blobs: &Blobs, schema: &Schema) -> Result<Self> {
        Self::numbered(blobs, schema, Self::FIRST_NUMBER)
    }

    /// The place that a writer from [`Self::new`] gives to a row.
    pub fn place_of_row(row: u32) -> u32 {
        place(Self::FIRST_NUMBER, row)
    }

    /// How many consecutive rows one read fetches.
    pub fn rows_per_block(schema: &Schema) -> usize {
        SegmentLayout::of(schema).block_rows as usize
    }

    /// How many rows a segment of `bytes` holds.
    pub(super) fn rows_within(schema: &Schema, bytes: u64) -> u64 {
        let SegmentLayout { block_rows, block_pages, .. } = SegmentLayout::of(schema);
        bytes / (u64::from(block_pages) * PAGE_BYTES as u64) * u64::from(block_rows)
    }

    pub(super) fn numbered(blobs: &Blobs, schema: &Schema, number: u8) -> Result<Self> {
        let layout = SegmentLayout::of(schema);
        let writer = blobs.writer_with(layout.block_pages, u32::from(number))?;
        Ok(Self { writer, layout, number, rows: 0 })
    }

    /// Adds a record and returns its place.
    pub fn push(&mut self, id: PointKey, version: u64, vector: &[u8]) -> Result<u32> {
        assert_eq!(HEADER_BYTES + vector.len(), self.layout.record_bytes);
        if self.rows == Self::MAX_ROWS {
            return Err(Error::io("segment", "a partition cannot hold this many vectors"));
        }
        if self.rows.is_multiple_of(self.layout.block_rows) {
            self.writer.end_block();
        }
        self.writer.write(&Record { id, version, vector }.header())?;
        self.writer.write(vector)?;
        self.rows += 1;
        Ok(place(self.number, self.rows - 1))
    }

    pub fn finish(self) -> Result<SegmentEntry> {
        Ok(SegmentEntry { number: self.number, rows: self.rows, blob: self.writer.finish()? })
    }
}
