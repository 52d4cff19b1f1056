//! The full vectors of one replica, and their payloads. A search reads the vectors only to rerank the
//! candidates that it has found by their codes.
//!
//! New records go to a tail in RAM. A checkpoint moves them into an immutable segment on disk. A
//! record's **place** is its segment and row, packed into a `u32`. This module does not track which
//! records are live: a record is live if a live vertex of the graph holds its place.

mod batch_scan;
mod bounds;
mod cursor;
mod cut;
mod digests;
mod doubts;
mod in_ram;
mod merge;
mod parts;
mod record;
mod remains;
mod salvage;
mod segment;
mod slab_keys;
mod slab_matches;
mod tail;
mod unlisted;

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use trellis_types::{Address, PointKey, Schema, payload};

pub use self::batch_scan::{BatchScan, Neighbour, ScanQuery, keep_nearest};
use self::bounds::Bound;
pub(crate) use self::cursor::RecordCursor;
pub use self::cut::{Cut, CutReader, CutRecord, Watch};
pub use self::digests::Sought;
pub(crate) use self::digests::has_equal_points;
pub use self::in_ram::RecordsInRam;
pub(crate) use self::merge::{MAX_GARBAGE_SHARE, Merge, MovedRecord};
pub use self::parts::PayloadWish;
pub use self::record::{HeldRecord, OwnedRecord, Record, WholeRecord};
pub use self::remains::{Fate, Remains};
pub use self::salvage::LostRecord;
pub(crate) use self::segment::Segment;
pub use self::segment::{RecordHandle, SegmentEntry, SegmentWriter};
pub use self::slab_keys::{SlabKeys, SlotKey};
pub use self::slab_matches::{SlabMatches, Tally};
use self::tail::RecordTail;
pub use self::unlisted::UnlistedBlobs;
use crate::{BlobId, Blobs, Result, VectorIndex};

/// A place has the row in this many low bits, and the segment's number above them.
const ROW_BITS: u32 = 26;
const ROW_MASK: u32 = (1 << ROW_BITS) - 1;
/// The segment number that stands for the tail.
const TAIL: u8 = 0;
const LAST_SEGMENT: u8 = (u32::MAX >> ROW_BITS) as u8;
/// How far back [`Records::recent`] looks, which bounds its time.
const RECENT_ROWS: usize = 4096;

fn place(segment: u8, row: u32) -> u32 {
    u32::from(segment) << ROW_BITS | row & ROW_MASK
}

fn split(place: u32) -> (u8, u32) {
    ((place >> ROW_BITS) as u8, place & ROW_MASK)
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

    /// Gets the record with its payload. It blocks, and can fail, only if the record is on disk.
    pub fn read_whole(&self) -> Result<WholeRecord> {
        match self {
            Self::Memory(record) => record.into_whole(|_| unreachable!("the tail is in RAM")),
            Self::Disk(handle) => handle.read_whole(),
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
    /// The vertices whose records were replaced, each after its row of the tail, in that order.
    replaced: Vec<(u64, Address)>,
    /// How many records have been replaced since these were loaded.
    pub replacements: u64,
    /// Segments that have bad blocks, none of which holds a live record any more.
    abandoned: Vec<BlobId>,
    /// Whether a segment that is written from these records gets [digests].
    writes_digests: bool,
    bound: Option<Bound>,
    watchers: cut::Watchers,
    /// The vertices whose records are [marked](doubts), and the revisions that this gives them.
    doubted: Arc<BTreeMap<Address, NonZeroU64>>,
}

impl Records {
    pub fn new(schema: Schema) -> Self {
        let tail = RecordTail::new(record::PLAIN_HEADER_BYTES + schema.vector_bytes());
        let (segments, abandoned, bound) = (Vec::new(), Vec::new(), Bound::new(&schema));
        Self {
            schema,
            segments,
            tail,
            replaced: Vec::new(),
            replacements: 0,
            abandoned,
            writes_digests: false,
            bound,
            watchers: cut::Watchers::default(),
            doubted: Arc::default(),
        }
    }

    pub(crate) fn open(blobs: &Blobs, schema: Schema, entries: &[SegmentEntry]) -> Result<Self> {
        let segments = entries.iter().map(|entry| Segment::open(blobs, &schema, entry));
        let records = Self { segments: segments.collect::<Result<_>>()?, ..Self::new(schema) };
        Ok(Self { bound: records.measure_segments(), ..records })
    }

    /// Adds a new vertex's record, which has no payload, and returns its place.
    pub fn append(&mut self, id: PointKey, version: u64, vector: &[u8]) -> u32 {
        self.push(Record::new(id, version, vector, &[]))
    }

    /// Adds a new vertex's record, and returns its place. [`Self::set_last_address`] must follow.
    pub fn push(&mut self, record: Record<'_>) -> u32 {
        assert_eq!(record.vector.len(), self.schema.vector_bytes());
        assert!(record.payload_len() <= payload::MAX_STORED_BYTES);
        self.bound = self.bound.and_then(|bound| bound.with(record.vector));
        place(TAIL, self.tail.push(record))
    }

    /// Tells the record that was pushed last which vertex it belongs to.
    pub fn set_last_address(&mut self, address: Address) {
        self.tail.set_last_address(address);
    }

    /// The vertices that have been given another record since the last checkpoint was captured.
    pub(crate) fn replaced(&self) -> impl Iterator<Item = &Address> {
        self.replaced.iter().map(|(_, address)| address)
    }

    /// Whether any record has an extended header, and so may have a payload.
    pub fn are_extended(&self) -> bool {
        self.tail.is_extended() || self.segments.iter().any(|segment| segment.entry.is_extended)
    }

    /// Finds the record of a live vertex. The place must have been read from the graph under the
    /// same lock, since checkpoints move records. A tombstone's place means nothing.
    pub fn locate(&self, place: u32) -> Option<Located<'_>> {
        match split(place) {
            (TAIL, row) => self.tail.get(row).map(Located::Memory),
            (number, row) => self.segment(number)?.handle(row).map(Located::Disk),
        }
    }

    /// Finds one of the latest records of the tail, even if it has since been replaced or removed.
    pub fn recent(&self, id: PointKey, revision: u64) -> Option<Located<'_>> {
        let mut recent = self.tail.newest_first().take(RECENT_ROWS);
        recent.find(|record| (record.id, record.revision) == (id, revision)).map(Located::Memory)
    }

    /// Whether a segment has this place.
    pub(crate) fn holds(&self, place: u32) -> bool {
        let (number, row) = split(place);
        self.segment(number).is_some_and(|segment| row < segment.entry.rows)
    }

    /// Rises by one with each vector that is stored.
    pub fn vectors_stored(&self) -> u64 {
        self.tail.end_row() - self.replacements
    }

    /// The size of the records that only a checkpoint can move out of RAM.
    pub fn tail_bytes(&self) -> usize {
        self.tail.memory_bytes() + size_of_val(&self.replaced[..])
    }

    /// The RAM that the records use, without cached blocks, which count against the cache's budget.
    pub fn memory_bytes(&self) -> usize {
        self.tail_bytes() + self.segments.iter().map(|s| s.memory_bytes()).sum::<usize>()
    }

    /// What the cache would take to hold every record.
    pub fn segment_bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.entry.blob.len).sum()
    }

    pub(crate) fn segments(&self) -> &[Arc<Segment>] {
        &self.segments
    }

    fn segment(&self, number: u8) -> Option<&Arc<Segment>> {
        self.segments.iter().find(|segment| segment.entry.number == number)
    }
}

impl VectorIndex {
    /// Gives a live vertex another record, which must have the same vector. No edge changes.
    pub fn replace_record(&mut self, address: Address, record: Record<'_>) {
        assert!(self.graph.state(address).is_live(), "only a live vertex has a record");
        self.records.replaced.push((self.records.tail.end_row(), address));
        self.records.replacements += 1;
        let place = self.records.push(record);
        self.records.set_last_address(address);
        self.graph.set_place(address, place);
        self.note_payload(address, record.payload().expect("a new record is in memory"));
    }
}
