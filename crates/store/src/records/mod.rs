//! The full vectors of one replica. A search reads them only to rerank the candidates that it has
//! found by their codes.
//!
//! New records go to a tail in RAM. A checkpoint moves them into an immutable segment on disk. A
//! record's **place** is its segment and row, packed into a `u32`. This module does not track which
//! records are live: a record is live if a live vertex of the graph holds its place.

mod digests;
mod in_ram;
mod lengths;
mod merge;
mod salvage;
mod segment;
mod tail;

use std::sync::Arc;

use trellis_types::{PointKey, Schema};

pub use self::digests::Sought;
pub use self::in_ram::RecordsInRam;
use self::lengths::EqualLengths;
pub(crate) use self::merge::{MAX_GARBAGE_SHARE, Merge, MovedRecord};
pub use self::salvage::LostRecord;
pub(crate) use self::segment::Segment;
pub use self::segment::{RecordHandle, SegmentEntry, SegmentWriter};
use self::tail::RecordTail;
use crate::{BlobId, Blobs, Result};

/// A place has the row in this many low bits, and the segment's number above them.
const ROW_BITS: u32 = 26;
const ROW_MASK: u32 = (1 << ROW_BITS) - 1;
/// The segment number that stands for the tail.
const TAIL: u8 = 0;
const LAST_SEGMENT: u8 = (u32::MAX >> ROW_BITS) as u8;
/// The size of a record's header, which holds its id and its version.
const HEADER_BYTES: usize = 16;

fn place(segment: u8, row: u32) -> u32 {
    u32::from(segment) << ROW_BITS | row & ROW_MASK
}

fn split(place: u32) -> (u8, u32) {
    ((place >> ROW_BITS) as u8, place & ROW_MASK)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub id: PointKey,
    pub version: u64,
    /// The vector in its stored form. The bytes are not aligned.
    pub vector: &'a [u8],
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnedRecord {
    pub id: PointKey,
    pub version: u64,
    pub vector: Vec<u8>,
}

impl<'a> Record<'a> {
    pub(crate) fn parse(bytes: &'a [u8]) -> Self {
        let (header, vector) = bytes.split_first_chunk().expect("a record has a header");
        let header = u128::from_le_bytes(*header);
        Self { id: (header as u64).into(), version: (header >> 64) as u64, vector }
    }

    fn header(&self) -> [u8; HEADER_BYTES] {
        (u128::from(self.version) << 64 | u128::from(self.id.to_integer())).to_le_bytes()
    }

    pub fn into_owned(self) -> OwnedRecord {
        OwnedRecord { id: self.id, version: self.version, vector: self.vector.to_vec() }
    }
}

impl OwnedRecord {
    pub fn as_record(&self) -> Record<'_> {
        Record { id: self.id, version: self.version, vector: &self.vector }
    }
}

/// A record that has been looked up by its place: either in the tail in RAM, or on disk.
pub enum Located<'a> {
    Memory(Record<'a>),
    Disk(RecordHandle),
}

impl Located<'_> {
    /// Gets the record, blocking on the disk if need be.
    pub fn read(&self) -> Result<OwnedRecord> {
        match self {
            Self::Memory(record) => Ok(record.into_owned()),
            Self::Disk(handle) => handle.read(),
        }
    }
}

/// One replica's segments and tail. A clone shares all of the data, and is not affected by later
/// changes.
#[derive(Clone)]
pub struct Records {
    schema: Schema,
    segments: Vec<Arc<Segment>>,
    tail: RecordTail,
    /// Segments that have bad blocks, none of which holds a live record any more.
    abandoned: Vec<BlobId>,
    /// Whether a segment that is written from these records gets [digests].
    writes_digests: bool,
    lengths: Option<EqualLengths>,
}

impl Records {
    pub fn new(schema: Schema) -> Self {
        let tail = RecordTail::new(HEADER_BYTES + schema.vector_bytes());
        let (segments, abandoned, lengths) = (Vec::new(), Vec::new(), EqualLengths::new(&schema));
        Self { schema, segments, tail, abandoned, writes_digests: false, lengths }
    }

    pub(crate) fn open(blobs: &Blobs, schema: Schema, entries: &[SegmentEntry]) -> Result<Self> {
        let segments = entries.iter().map(|entry| Segment::open(blobs, &schema, entry));
        let records = Self { segments: segments.collect::<Result<_>>()?, ..Self::new(schema) };
        Ok(Self { lengths: records.measure_segments(), ..records })
    }

    /// Adds a record and returns its place.
    pub fn append(&mut self, id: PointKey, version: u64, vector: &[u8]) -> u32 {
        assert_eq!(vector.len(), self.schema.vector_bytes());
        self.lengths = self.lengths.and_then(|lengths| lengths.with(vector));
        place(TAIL, self.tail.push(Record { id, version, vector }))
    }

    /// Finds the record of a live vertex. The place must have been read from the graph under the
    /// same lock, since checkpoints move records. A tombstone's place means nothing.
    pub fn locate(&self, place: u32) -> Option<Located<'_>> {
        match split(place) {
            (TAIL, row) => self.tail.get(row).map(Located::Memory),
            (number, row) => self.segment(number)?.handle(row).map(Located::Disk),
        }
    }

    /// Whether a segment has this place.
    pub(crate) fn holds(&self, place: u32) -> bool {
        let (number, row) = split(place);
        self.segment(number).is_some_and(|segment| row < segment.entry.rows)
    }

    /// The size of the records that only a checkpoint can move out of RAM.
    pub fn tail_bytes(&self) -> usize {
        self.tail.memory_bytes()
    }

    /// The RAM that the records use, without cached blocks, which count against the cache's budget.
    pub fn memory_bytes(&self) -> usize {
        self.tail_bytes() + self.segments.iter().map(|s| s.memory_bytes()).sum::<usize>()
    }

    pub(crate) fn segments(&self) -> &[Arc<Segment>] {
        &self.segments
    }

    fn segment(&self, number: u8) -> Option<&Arc<Segment>> {
        self.segments.iter().find(|segment| segment.entry.number == number)
    }
}
