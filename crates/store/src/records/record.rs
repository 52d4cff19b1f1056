//! A record, and the header that comes before its vector.
//!
//! A *plain* header has an integer id and the version. An *extended* one goes on with the rest of a
//! wide key, the revision, the vertex's address, and where the payload is.
//! A segment has extended headers only if one of
//! its sources needs them, so a collection of integer ids and no payloads pays nothing for them.

use std::num::NonZeroU64;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_types::payload::PayloadRef;
use trellis_types::{Address, CellId, PointKey, vectors};

pub(super) const PLAIN_HEADER_BYTES: usize = 16;
pub(super) const EXTENSION_BYTES: usize = 32;
/// A payload's length takes this many low bits of a word, and its offset all others but the highest.
const LENGTH_BITS: u32 = 20;
/// That one tells a search that the payload [is doubted](vectors::is_doubted), so that it need not be read. Since format 10.
const DOUBTED: u64 = 1 << 63;
const _: () = assert!(trellis_types::payload::MAX_STORED_BYTES < 1 << LENGTH_BITS);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub id: PointKey,
    /// The number of the write that stored the vector.
    pub version: u64,
    /// The number of the latest write, which the directory lists. It is above `version` once the
    /// payload alone has been changed.
    pub revision: u64,
    /// The vector in its stored form. The bytes are not aligned.
    pub vector: &'a [u8],
    pub(super) payload: PayloadAt<'a>,
    /// The record's vertex. It is known only if the record has an extended header.
    pub(super) address: Address,
}

#[derive(Clone, Copy, Debug, Eq)]
pub(super) enum PayloadAt<'a> {
    Memory(&'a [u8]),
    /// In the tail, which can share it.
    Tail(&'a Arc<[u8]>),
    /// In RAM, and doubted although its bytes do not say so.
    Marked(&'a [u8]),
    /// Among the payloads that follow the records of a segment.
    Disk {
        offset: u64,
        len: u32,
        is_doubted: bool,
    },
}

impl<'a> PayloadAt<'a> {
    /// Its bytes, or else their offset and length on disk.
    #[inline]
    pub(super) fn bytes(self) -> std::result::Result<&'a [u8], (u64, u32)> {
        match self {
            Self::Memory(bytes) | Self::Marked(bytes) => Ok(bytes),
            Self::Tail(bytes) => Ok(bytes),
            Self::Disk { offset, len, .. } => Err((offset, len)),
        }
    }

    #[inline]
    fn is_doubted(self) -> bool {
        matches!(self, Self::Marked(_) | Self::Disk { is_doubted: true, .. })
            || self.bytes().is_ok_and(vectors::is_doubted)
    }
}

impl PartialEq for PayloadAt<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.bytes() == other.bytes()
    }
}

/// A record with its payload, kept for later. It shares a payload that is in the tail.
pub struct HeldRecord {
    header: Record<'static>,
    vector: Vec<u8>,
    payload: Arc<[u8]>,
    is_marked: bool,
}

impl HeldRecord {
    /// `None` if the payload has not been read.
    pub fn of(record: Record<'_>) -> Option<Self> {
        let Record { id, version, revision, vector, payload, address } = record;
        let is_marked = matches!(payload, PayloadAt::Marked(_));
        let payload = match payload {
            PayloadAt::Tail(shared) => shared.clone(),
            other => other.bytes().ok()?.into(),
        };
        let header = Record { revision, address, ..Record::new(id, version, &[], &[]) };
        Some(Self { header, vector: vector.to_vec(), payload, is_marked })
    }

    pub fn record(&self) -> Record<'_> {
        let kept = if self.is_marked { PayloadAt::Marked } else { PayloadAt::Memory };
        Record { vector: &self.vector, payload: kept(&self.payload), ..self.header }
    }
}

/// A record without its payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OwnedRecord {
    pub id: PointKey,
    pub version: u64,
    pub revision: u64,
    pub vector: Vec<u8>,
}

/// A record with its payload, which is empty if it has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeRecord {
    pub id: PointKey,
    pub version: u64,
    pub revision: u64,
    pub vector: Bytes,
    pub payload: Bytes,
}

impl<'a> Record<'a> {
    #[inline]
    pub(super) fn parse(bytes: &'a [u8], is_extended: bool) -> Self {
        let (header, vector) = bytes.split_at(header_bytes(is_extended));
        let word = |at: usize| u64::from_le_bytes(header.as_chunks().0[at]);
        let version = word(1);
        if !is_extended {
            return Self::new(word(0).into(), version, vector, &[]);
        }
        let id = PointKey::from_bits(u128::from(word(2)) << 64 | u128::from(word(0)));
        let (place, is_doubted) = (word(4) & !DOUBTED, word(4) & DOUBTED != 0);
        let (offset, len) = (place >> LENGTH_BITS, place as u32 & ((1 << LENGTH_BITS) - 1));
        let address = Address { cell: CellId((word(5) >> 32) as u32), slot: word(5) as u32 };
        Self {
            id,
            version,
            revision: word(3),
            vector,
            address,
            payload: PayloadAt::Disk { offset, len, is_doubted },
        }
    }

    /// A record as the write that stores its vector leaves it.
    #[inline]
    pub fn new(id: PointKey, version: u64, vector: &'a [u8], payload: &'a [u8]) -> Self {
        let address = Address { cell: CellId(0), slot: 0 };
        Self {
            id,
            version,
            revision: version,
            vector,
            address,
            payload: PayloadAt::Memory(payload),
        }
    }

    /// The record as it is seen under a [mark](crate::VectorIndex::set_doubted) with this revision.
    #[inline]
    pub(super) fn with_mark(self, mark: Option<NonZeroU64>) -> Self {
        let Some(revision) = mark else { return self };
        let payload = match self.payload.bytes() {
            Ok(bytes) => PayloadAt::Marked(bytes),
            Err((offset, len)) => PayloadAt::Disk { offset, len, is_doubted: true },
        };
        Self { revision: revision.get(), payload, ..self }
    }

    pub(super) fn plain_header(&self) -> [u8; PLAIN_HEADER_BYTES] {
        (u128::from(self.version) << 64 | u128::from(self.id.bits() as u64)).to_le_bytes()
    }

    pub(super) fn extension(&self, payload_offset: u64) -> [[u8; 8]; EXTENSION_BYTES / 8] {
        let doubted = if self.payload.is_doubted() { DOUBTED } else { 0 };
        let payload = doubted | payload_offset << LENGTH_BITS | self.payload_len() as u64;
        let address = u64::from(self.address.cell.0) << 32 | u64::from(self.address.slot);
        [(self.id.bits() >> 64) as u64, self.revision, payload, address].map(u64::to_le_bytes)
    }

    pub(super) fn needs_extension(&self) -> bool {
        !self.id.is_integer() || self.revision != self.version || self.payload_len() > 0
    }

    #[inline]
    pub fn payload_ref(&self) -> Option<PayloadRef> {
        (self.payload_len() > 0)
            .then(|| PayloadRef::new(self.address, self.revision, self.payload.is_doubted()))
    }

    #[inline]
    pub fn payload_len(&self) -> usize {
        match self.payload.bytes() {
            Ok(bytes) => bytes.len(),
            Err((_, len)) => len as usize,
        }
    }

    /// The stored payload, which is empty if there is none, unless it has been left on the disk.
    #[inline]
    pub fn payload(&self) -> Option<&'a [u8]> {
        match self.payload.bytes() {
            Ok(bytes) => Some(bytes),
            Err((_, len)) => (len == 0).then_some(&[]),
        }
    }

    pub fn into_owned(self) -> OwnedRecord {
        let Self { id, version, revision, vector, .. } = self;
        OwnedRecord { id, version, revision, vector: vector.to_vec() }
    }

    /// Adds the payload. `read` is given its range among its segment's payloads, if it is on disk.
    pub(super) fn into_whole<E>(
        self,
        read: impl FnOnce(Range<u64>) -> Result<Vec<u8>, E>,
    ) -> Result<WholeRecord, E> {
        let payload = match self.payload.bytes() {
            Ok(bytes) => Bytes::copy_from_slice(bytes),
            Err((_, 0)) => Bytes::new(),
            Err((offset, len)) => read(offset..offset + u64::from(len))?.into(),
        };
        let marked = self.payload.is_doubted().then(|| vectors::doubted(&payload)).flatten();
        let payload = marked.map_or(payload, Bytes::from);
        let Self { id, version, revision, vector, .. } = self;
        Ok(WholeRecord { id, version, revision, vector: Bytes::copy_from_slice(vector), payload })
    }
}

#[inline]
pub(super) fn header_bytes(is_extended: bool) -> usize {
    PLAIN_HEADER_BYTES + if is_extended { EXTENSION_BYTES } else { 0 }
}

impl OwnedRecord {
    pub fn as_record(&self) -> Record<'_> {
        Record { revision: self.revision, ..Record::new(self.id, self.version, &self.vector, &[]) }
    }
}

impl WholeRecord {
    pub fn as_record(&self) -> Record<'_> {
        let record = Record::new(self.id, self.version, &self.vector, &self.payload);
        Record { revision: self.revision, ..record }
    }
}
