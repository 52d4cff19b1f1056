//! Finds a partition's segments among its blobs, when no manifest lists them.
//!
//! A segment has no header, so it is known by its contents: every sound block up to the payloads holds plausible
//! records. A blob that leaves any doubt is reported, and none of its bytes are taken for points.

use trellis_types::{Datatype, Schema};

use super::record::PayloadAt;
use super::segment::SegmentLayout;
use super::{LAST_SEGMENT, Record, SegmentEntry, TAIL};
use crate::blob::Identified;
use crate::{Blob, BlobId, Blobs, Manifest, PAGE_BYTES, Result};

/// No partition has numbered this many writes. Bytes that are not a record seldom give a lower number.
const MAX_REVISION: u64 = 1 << 48;

/// What is found among the blobs that no manifest lists.
pub struct UnlistedBlobs {
    /// It has the segments, and no graph.
    pub manifest: Manifest,
    /// The blobs that are whole, and are not segments.
    pub others: Vec<BlobId>,
    /// The names of the files that are damaged, and were not recognised as segments.
    pub unknown: Vec<String>,
}

impl UnlistedBlobs {
    /// Reads all of a partition's blobs but the `listed` segments, blocking on the disk.
    pub fn find(blobs: &Blobs, schema: &Schema, listed: &[BlobId]) -> Result<Self> {
        let (mut segments, mut others, mut unknown) = (Vec::new(), Vec::new(), Vec::new());
        let mut numbers = TAIL + 1..=LAST_SEGMENT;
        let listed = Vec::from_iter(listed.iter().map(BlobId::file_name));
        for name in blobs.file_names()?.into_iter().filter(|name| !listed.contains(name)) {
            let Some(found) = blobs.identify(&name) else {
                unknown.push(name);
                continue;
            };
            let blob = blobs.open_of_any_size(&found.id)?;
            let may_be_segment = found.has_label.unwrap_or_else(|| !is_sorted_table(&blob));
            let rows = |is_extended| count_rows(&blob, &found, schema, is_extended);
            match may_be_segment.then(|| [false, true].map(rows)) {
                Some([Some(rows), None] | [None, Some(rows)])
                    if let Some(number) = numbers.next() =>
                {
                    let (rows, is_extended) = rows;
                    segments.push(SegmentEntry { number, rows, blob: found.id, is_extended })
                }
                None | Some([None, None]) if found.is_whole && found.has_label != Some(true) => {
                    others.push(found.id)
                }
                _ => unknown.push(name),
            }
        }
        Ok(Self { manifest: Manifest::new(Vec::new(), segments), others, unknown })
    }
}

/// Each block's contents, or `None` for a bad one.
fn blocks(blob: &Blob) -> impl Iterator<Item = Option<Vec<u8>>> {
    let size = blob.id().payload_bytes();
    (0..blob.id().blocks()).map(move |block| blob.read_range(block * size as u64, size).ok())
}

/// A block's rows, without those at its end that are all zeroes, and so padding.
fn rows_of(block: &[u8], row_bytes: usize) -> std::slice::Chunks<'_, u8> {
    let used = block.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    block[..used.next_multiple_of(row_bytes).min(block.len())].chunks(row_bytes)
}

/// Whether it may be a directory's table, whose small numbers would pass for records. Its rows have three or
/// four words, of which the third is a revision, and no two have the same first and fourth.
fn is_sorted_table(blob: &Blob) -> bool {
    let ascends = |block: &[u8], words: usize| {
        let word =
            |row: &[u8], at| row.as_chunks().0.get(at).copied().map_or(0, u64::from_le_bytes);
        let rows = || rows_of(block, 8 * words);
        rows().all(|row| word(row, 2) < MAX_REVISION)
            && rows().map(|row| (word(row, 0), word(row, 3))).is_sorted_by(|a, b| a < b)
    };
    [3, 4].into_iter().any(|words| blocks(blob).flatten().all(|block| ascends(&block, words)))
}

/// How many rows the blob has, if it is a segment with such headers. A bad block counts as full.
fn count_rows(
    blob: &Blob,
    found: &Identified,
    schema: &Schema,
    is_extended: bool,
) -> Option<(u32, bool)> {
    let (id, layout) = (found.id, SegmentLayout::of(schema, is_extended));
    (id.block_bytes() == usize::from(layout.block_pages) * PAGE_BYTES).then_some(())?;
    let (block_rows, block_bytes) = (u64::from(layout.block_rows), id.payload_bytes() as u64);
    // The last sound block of records so far: its number, its rows, and where their payloads end.
    let (mut last, mut end) = (None, id.blocks());
    for (number, block) in (0..).zip(blocks(blob)) {
        let Some(block) = block else { continue };
        match outline(&block, layout, schema, is_extended) {
            Some((rows, payloads_end)) => last = Some((number, rows, payloads_end)),
            None if is_extended => end = number,
            None => return None,
        }
        let (_, rows, payloads_end) = last?;
        let has_ended =
            rows < block_rows || number + 1 + payloads_end.div_ceil(block_bytes) == id.blocks();
        if end == number || is_extended && has_ended {
            end = if end == number { number } else { number + 1 };
            break;
        }
    }
    let (number, rows, payloads_end) = last?;
    let counted = number * block_rows + rows;
    let rows = match end - (number + 1) {
        0 if found.is_whole && payloads_end == 0 => {
            // The length tells a row of zeroes from padding.
            let rest = id.len - number * block_bytes;
            let rows = rest / layout.record_bytes as u64;
            (rest.is_multiple_of(layout.record_bytes as u64) && rows <= block_rows)
                .then_some(number * block_rows + rows)?
        }
        0 if found.is_whole => (id.len == end * block_bytes + payloads_end).then_some(counted)?,
        0 => counted,
        1 => end * block_rows,
        // Either bad block may be the first of the payloads, so none of those can be found.
        _ => id.blocks() * block_rows,
    };
    Some((u32::try_from(rows).ok()?, is_extended))
}

/// If a block holds plausible records: how many, and where their payloads end.
fn outline(
    block: &[u8],
    layout: SegmentLayout,
    schema: &Schema,
    is_extended: bool,
) -> Option<(u64, u64)> {
    let (mut rows, mut payloads_end) = (0, None);
    for row in rows_of(block, layout.record_bytes) {
        let record = (row.len() == layout.record_bytes).then(|| Record::parse(row, is_extended))?;
        let is_plausible = (record.version..MAX_REVISION).contains(&record.revision)
            && is_finite(record.vector, schema.datatype);
        is_plausible.then_some(())?;
        if let PayloadAt::Disk { offset, len } = record.payload {
            (payloads_end.unwrap_or(offset) == offset).then_some(())?;
            payloads_end = Some(offset + u64::from(len));
        }
        rows += 1;
    }
    Some((rows, payloads_end.unwrap_or(0)))
}

fn is_finite(stored: &[u8], datatype: Datatype) -> bool {
    match datatype {
        Datatype::F32 => stored.as_chunks().0.iter().all(|&x| f32::from_le_bytes(x).is_finite()),
        Datatype::F16 => stored.as_chunks().0.iter().all(|&x| !u16::from_le_bytes(x) & 0x7c00 != 0),
    }
}
