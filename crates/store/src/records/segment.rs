//! A segment is a blob of fixed-size records, none of which straddles two blocks. So a row number
//! is all that it takes to find a record, and one read fetches it.
//!
//! The records' payloads follow in the same blob, from the next block on, end to end and in the same
//! order. So they are copied, scrubbed and removed with it, but take no room in the blocks that
//! every search reads.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use trellis_types::format::{Since, Unreadable};
use trellis_types::{Address, PointKey, Schema};

use super::record::{PayloadAt, header_bytes};
use super::{LAST_SEGMENT, OwnedRecord, PayloadWish, ROW_MASK, Record, TAIL, WholeRecord, place};
use crate::blob::CHECKSUM_BYTES;
use crate::cache::Slots;
use crate::{Blob, BlobId, BlobWriter, Blobs, Error, PAGE_BYTES, Pages, Result};

/// How a manifest lists a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentEntry {
    pub(super) number: u8,
    pub rows: u32,
    pub blob: BlobId,
    /// Whether the records have [extended headers](super::record).
    #[serde(with = "Since::<7>")]
    pub(super) is_extended: bool,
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
    pub block_pages: u8,
}

impl SegmentLayout {
    /// Chooses the smallest block size at which whole records fill at least three quarters of a
    /// block.
    pub fn of(schema: &Schema, is_extended: bool) -> Self {
        let record_bytes = header_bytes(is_extended) + schema.vector_bytes();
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
        Self::new(blobs.open(&entry.blob)?, schema, entry)
    }

    pub(super) fn new(blob: Blob, schema: &Schema, entry: &SegmentEntry) -> Result<Arc<Self>> {
        let layout = SegmentLayout::of(schema, entry.is_extended);
        let blocks = entry.rows.div_ceil(layout.block_rows);
        if entry.blob.block_bytes() != usize::from(layout.block_pages) * PAGE_BYTES
            || entry.blob.blocks() < u64::from(blocks)
            || entry.blob.blocks() > u64::from(blocks) && !entry.is_extended
            || !(TAIL + 1..=LAST_SEGMENT).contains(&entry.number)
        {
            let reason = format!("{} is not laid out as expected", entry.blob);
            return Err(Unreadable::new("segment", reason).into());
        }
        let pages = |blocks: u64| blocks as usize * usize::from(layout.block_pages);
        let slots = Arc::new(Slots::new(pages(entry.blob.blocks()), pages(blocks.into())));
        Ok(Arc::new(Self { entry: *entry, blob, slots, layout, digests: OnceLock::new() }))
    }

    #[inline]
    pub fn parse<'a>(&self, record: &'a [u8]) -> Record<'a> {
        Record::parse(record, self.entry.is_extended)
    }

    pub fn header_bytes(&self) -> usize {
        header_bytes(self.entry.is_extended)
    }

    /// How many blocks hold records.
    pub fn record_blocks(&self) -> u32 {
        self.entry.rows.div_ceil(self.layout.block_rows)
    }

    /// Where the payloads begin in the blob's contents.
    pub(super) fn payloads_start(&self) -> u64 {
        u64::from(self.record_blocks()) * self.entry.blob.payload_bytes() as u64
    }

    /// Reads a range of the payloads, blocking.
    pub(super) fn read_payloads(&self, range: Range<u64>) -> Result<Vec<u8>> {
        let len = (range.end - range.start) as usize;
        let bytes = self.blob.read_range(self.payloads_start() + range.start, len)?;
        if bytes.len() < len {
            return Err(Error::bad_blob(&self.entry.blob, "a payload lies beyond its end"));
        }
        Ok(bytes)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.slots.memory_bytes() + self.digests.get().map_or(0, |all| size_of_val(&**all))
    }

    pub(super) fn handle(self: &Arc<Self>, row: u32) -> Option<RecordHandle> {
        let (block, index) = (row / self.layout.block_rows, row % self.layout.block_rows);
        (row < self.entry.rows).then(|| RecordHandle {
            segment: self.clone(),
            block,
            index: index as u16,
            wish: PayloadWish::None,
            mark: None,
        })
    }
}

/// A record on disk. The handle stays valid without any lock, even after its segment is merged
/// away.
#[derive(Clone)]
pub struct RecordHandle {
    pub(crate) segment: Arc<Segment>,
    pub(crate) block: u32,
    pub(crate) index: u16,
    pub(crate) wish: PayloadWish,
    /// The one that its vertex had when the record was located.
    pub(crate) mark: Option<NonZeroU64>,
}

impl RecordHandle {
    /// Reads the record, blocking and bypassing the cache.
    pub fn read(&self) -> Result<OwnedRecord> {
        Ok(self.record_in(self.read_block(&mut Pages::default())?).into_owned())
    }

    /// Like [`Self::read`], with one more read if the record has a payload.
    pub fn read_whole(&self) -> Result<WholeRecord> {
        let mut pages = Pages::default();
        let record = self.record_in(self.read_block(&mut pages)?);
        record.into_whole(|range| self.segment.read_payloads(range))
    }

    /// Reads many records, blocking and bypassing the cache. Each block is read once.
    pub fn read_all<T>(
        mut wanted: Vec<(T, Self)>,
        mut visit: impl FnMut(&T, Record<'_>),
    ) -> Result<()> {
        // The segments of different replicas share their numbers.
        let block_of = |(_, Self { segment, block, .. }): &(T, Self)| {
            (segment.entry.number, Arc::as_ptr(segment), *block)
        };
        wanted.sort_by_key(block_of);
        let mut pages = Pages::default();
        for together in wanted.chunk_by(|a, b| block_of(a) == block_of(b)) {
            let payload = together[0].1.read_block(&mut pages)?;
            together.iter().for_each(|(tag, handle)| visit(tag, handle.record_in(payload)));
        }
        Ok(())
    }

    /// Reads the record's block into `pages`, and returns its verified payload.
    pub(super) fn read_block<'a>(&self, pages: &'a mut Pages) -> Result<&'a [u8]> {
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
        self.assemble(&payload[self.index as usize * record_bytes..][..record_bytes])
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
    is_extended: bool,
    /// The size of the payloads of the records so far.
    payloads_len: u64,
}

impl SegmentWriter {
    /// The most rows that a segment, and so a partition, can hold.
    pub const MAX_ROWS: u32 = ROW_MASK;
    const FIRST_NUMBER: u8 = TAIL + 1;

    /// Starts the one segment of a partition's first checkpoint, with plain headers.
    pub fn new(blobs: &Blobs, schema: &Schema) -> Result<Self> {
        Self::first(blobs, schema, false)
    }

    /// As [`Self::new`]. Headers must be extended if any record has a wide key or a payload.
    pub fn first(blobs: &Blobs, schema: &Schema, is_extended: bool) -> Result<Self> {
        Self::numbered(blobs, schema, Self::FIRST_NUMBER, is_extended)
    }

    /// The place that a writer from [`Self::new`] gives to a row.
    pub fn place_of_row(row: u32) -> u32 {
        place(Self::FIRST_NUMBER, row)
    }

    /// How many consecutive rows one read fetches.
    pub fn rows_per_block(schema: &Schema, is_extended: bool) -> usize {
        SegmentLayout::of(schema, is_extended).block_rows as usize
    }

    /// How much of a segment a record with a plain header takes.
    pub(super) fn row_bytes(schema: &Schema) -> u64 {
        let SegmentLayout { block_rows, block_pages, .. } = SegmentLayout::of(schema, false);
        (u64::from(block_pages) * PAGE_BYTES as u64).div_ceil(block_rows.into())
    }

    pub(super) fn numbered(
        blobs: &Blobs,
        schema: &Schema,
        number: u8,
        is_extended: bool,
    ) -> Result<Self> {
        let layout = SegmentLayout::of(schema, is_extended);
        let writer = blobs.writer_with(layout.block_pages, u32::from(number))?;
        Ok(Self { writer, layout, number, rows: 0, is_extended, payloads_len: 0 })
    }

    /// Adds a record that has an integer id and no payload, and returns its place.
    pub fn push(&mut self, id: PointKey, version: u64, vector: &[u8]) -> Result<u32> {
        self.push_record(&Record::new(id, version, vector, &[]))
    }

    /// Adds an imported record. Its payload must be given to [`Self::push_payload`].
    pub fn push_imported(
        &mut self,
        id: PointKey,
        address: Address,
        vector: &[u8],
        payload_len: usize,
    ) -> Result<u32> {
        let payload = PayloadAt::Disk {
            offset: self.payloads_len,
            len: payload_len as u32,
            is_doubted: false,
        };
        self.push_record(&Record { address, payload, ..Record::new(id, 0, vector, &[]) })
    }

    /// Adds a record, and returns its place. Its payload must be given to [`Self::push_payload`].
    pub(super) fn push_record(&mut self, record: &Record<'_>) -> Result<u32> {
        assert_eq!(header_bytes(self.is_extended) + record.vector.len(), self.layout.record_bytes);
        assert!(self.is_extended || !record.needs_extension());
        if self.rows == Self::MAX_ROWS {
            return Err(Error::io("segment", "a partition cannot hold this many vectors"));
        }
        if self.rows.is_multiple_of(self.layout.block_rows) {
            self.writer.end_block();
        }
        self.writer.write(&record.plain_header())?;
        if self.is_extended {
            self.writer.write(record.extension(self.payloads_len).as_flattened())?;
            self.payloads_len += record.payload_len() as u64;
        }
        self.writer.write(record.vector)?;
        self.rows += 1;
        Ok(place(self.number, self.rows - 1))
    }

    /// Ends the records. Returns whether any of them has a payload, which must then follow.
    pub fn begin_payloads(&mut self) -> bool {
        if self.payloads_len > 0 {
            self.writer.end_block();
        }
        self.payloads_len > 0
    }

    /// Adds the next bytes of the records' payloads.
    pub fn push_payload(&mut self, payload: &[u8]) -> Result<()> {
        self.writer.write(payload)
    }

    pub fn finish(self) -> Result<SegmentEntry> {
        let Self { number, rows, is_extended, writer, .. } = self;
        Ok(SegmentEntry { number, rows, blob: writer.finish()?, is_extended })
    }
}
