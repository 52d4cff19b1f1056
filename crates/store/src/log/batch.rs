//! How one append looks on disk: a header and length-prefixed records, padded to whole pages.
//!
//! A batch never shares a page with an earlier one, so a torn write cannot harm what was synced.
//!
//! Records hold clients' bytes, so a page inside a batch can be made to look like the start of
//! another, with a right checksum. Such a page is a *decoy*.

use std::mem::offset_of;

use bytes::Buf;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{PAGE_BYTES, Pages};

/// Names the format and its version.
const MAGIC: [u8; 8] = *b"TRLSLOG1";
const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct BatchHeader {
    magic: [u8; 8],
    checksum: U64,
    body_bytes: U64,
    first: U64,
    floor: U64,
}

/// Where the checksummed part of a batch begins.
const CHECKED_FROM: usize = offset_of!(BatchHeader, body_bytes);

/// The file and offset of a batch. The batch's checksum covers them, so old batches that remain in
/// a reused file are not valid.
#[derive(Clone, Copy)]
pub(super) struct BatchPosition {
    pub file_number: u64,
    pub offset: usize,
}

impl BatchPosition {
    fn checksum(self, bytes: &[u8]) -> u64 {
        let position = [U64::new(self.file_number), U64::new(self.offset as u64)];
        xxh3_64_with_seed(bytes, xxh3_64(position.as_bytes()))
    }
}

pub(super) struct LogBatch<'a> {
    /// The position of the first record.
    pub first: u64,
    /// Records before this position were obsolete once the batch was durable.
    pub floor: u64,
    pub records: Vec<&'a [u8]>,
    pub padded_bytes: usize,
}

pub(super) fn encode(
    pages: &mut Pages,
    position: BatchPosition,
    first: u64,
    floor: u64,
    records: &[impl AsRef<[u8]>],
) {
    let body_bytes: usize = records.iter().map(|record| LENGTH_BYTES + record.as_ref().len()).sum();
    let mut end = size_of::<BatchHeader>();
    pages.resize(end + body_bytes);
    for record in records.iter().map(AsRef::as_ref) {
        let length = u32::try_from(record.len()).expect("a record is smaller than 4 GiB");
        for part in [&length.to_le_bytes(), record] {
            pages[end..][..part.len()].copy_from_slice(part);
            end += part.len();
        }
    }
    pages[end..].fill(0);
    let mut header = BatchHeader {
        magic: MAGIC,
        checksum: U64::ZERO,
        body_bytes: U64::new(body_bytes as u64),
        first: first.into(),
        floor: floor.into(),
    };
    pages[..size_of::<BatchHeader>()].copy_from_slice(header.as_bytes());
    header.checksum = position.checksum(&pages[CHECKED_FROM..end]).into();
    pages[..size_of::<BatchHeader>()].copy_from_slice(header.as_bytes());
}

/// The offsets of the decoys in the pages of one batch.
pub(super) fn decoys(batch: &[u8]) -> impl Iterator<Item = usize> {
    (PAGE_BYTES..batch.len()).step_by(PAGE_BYTES).filter(|&at| batch[at..].starts_with(&MAGIC))
}

/// Spoils the decoys at these offsets, or restores them. The byte that changes is not part of a
/// record's length, which with the rest of the magic in it would be over a gigabyte.
pub(super) fn toggle(batch: &mut [u8], decoys: &[usize]) {
    decoys.iter().for_each(|&at| batch[at] ^= 0xff);
}

/// The position of the first record, if these bytes begin like a batch.
pub(super) fn claimed_first(bytes: &[u8]) -> Option<u64> {
    let (header, _) = BatchHeader::ref_from_prefix(bytes).ok()?;
    (header.magic == MAGIC).then(|| header.first.get())
}

/// The batch that these bytes begin with, if its records' lengths add up. Its checksum may be wrong.
pub(super) fn outline(bytes: &[u8]) -> Option<LogBatch<'_>> {
    let first = claimed_first(bytes)?;
    let (header, rest) = BatchHeader::ref_from_prefix(bytes).ok()?;
    let mut body = rest.get(..header.body_bytes.get() as usize)?;
    let padded_bytes = (size_of::<BatchHeader>() + body.len()).next_multiple_of(PAGE_BYTES);
    let mut records = Vec::new();
    while !body.is_empty() {
        let length = body.try_get_u32_le().ok()?;
        records.push(body.split_off(..length as usize)?);
    }
    Some(LogBatch { first, floor: header.floor.get(), records, padded_bytes })
}

/// The batch at `position` of a file with these contents, if a whole one is there.
pub(super) fn decode(file: &[u8], position: BatchPosition) -> Option<LogBatch<'_>> {
    let bytes = file.get(position.offset..)?;
    let (header, rest) = BatchHeader::ref_from_prefix(bytes).ok()?;
    let end = size_of::<BatchHeader>() + rest.get(..header.body_bytes.get() as usize)?.len();
    if header.magic != MAGIC || header.checksum != position.checksum(&bytes[CHECKED_FROM..end]) {
        return None;
    }
    outline(bytes)
}
