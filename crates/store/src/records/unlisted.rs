//! Finds a partition's segments among its blobs, when no manifest lists them.
//!
//! A segment has no header, so it is known by its contents: every sound block up to the payloads holds plausible
//! records. A blob that leaves any doubt is reported, and none of its bytes are taken for points.

use std::ops::Range;

use trellis_types::payload::Payload;
use trellis_types::{Datatype, Schema};

use super::record::PayloadAt;
use super::segment::SegmentLayout;
use super::{LAST_SEGMENT, Record, SegmentEntry, TAIL};
use crate::blob::Identified;
use crate::{Blob, BlobId, Blobs, Manifest, PAGE_BYTES, Result};

/// No partition has numbered this many writes. Bytes that are not a record seldom give a lower number.
const MAX_REVISION: u64 = 1 << 48;
/// So many payloads are tried at each block where they may begin.
const SAMPLED_PAYLOADS: usize = 64;

/// What is found among the blobs that no manifest lists.
pub struct UnlistedBlobs {
    /// It has the segments, and no graph.
    pub manifest: Manifest,
    /// The blobs that are whole, and are not segments.
    pub others: Vec<BlobId>,
    /// The names of the files that are damaged, and were not recognised as segments.
    pub unknown: Vec<String>,
    /// The names of the segments that are damaged. One that was cut had more rows than the manifest gives it.
    pub damaged: Vec<String>,
}

impl UnlistedBlobs {
    /// Reads those of a partition's blobs that are not `listed`, blocking on the disk.
    pub fn find(blobs: &Blobs, schema: &Schema, listed: &Manifest) -> Result<Self> {
        let (mut segments, mut others) = (Vec::new(), Vec::new());
        let (mut unknown, mut damaged) = (Vec::new(), Vec::new());
        let mut numbers = TAIL + 1..=LAST_SEGMENT;
        let listed = Vec::from_iter(listed.blobs().map(|id| id.file_name()));
        for name in blobs.file_names()?.into_iter().filter(|name| !listed.contains(name)) {
            let opened = |found: Identified| Some((blobs.open_of_any_size(&found.id).ok()?, found));
            let Some((blob, found)) = blobs.identify(&name).and_then(opened) else {
                unknown.push(name);
                continue;
            };
            let may_be_segment = found.has_label.unwrap_or_else(|| !is_sorted_table(&blob));
            let rows = |is_extended| count_rows(&blob, &found, schema, is_extended);
            match may_be_segment.then(|| [false, true].map(rows)) {
                Some([Some(rows), None] | [None, Some(rows)])
                    if let Some(number) = numbers.next() =>
                {
                    let (rows, is_extended) = rows;
                    damaged.extend((!found.is_whole).then_some(name));
                    segments.push(SegmentEntry { number, rows, blob: found.id, is_extended })
                }
                None | Some([None, None]) if found.is_whole && found.has_label != Some(true) => {
                    others.push(found.id)
                }
                _ => unknown.push(name),
            }
        }
        Ok(Self { manifest: Manifest::new(Vec::new(), segments), others, unknown, damaged })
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
///
/// The count also says where the payloads begin. A damaged file's length is no guide to that, since it may have
/// been cut. If it cannot be made sure, every block is counted, so that no payload is found.
fn count_rows(
    blob: &Blob,
    found: &Identified,
    schema: &Schema,
    is_extended: bool,
) -> Option<(u32, bool)> {
    let (id, layout) = (found.id, SegmentLayout::of(schema, is_extended));
    (id.block_bytes() == usize::from(layout.block_pages) * PAGE_BYTES).then_some(())?;
    let (block_rows, block_bytes) = (u64::from(layout.block_rows), id.payload_bytes() as u64);
    // The number and the rows of the last sound block of records, and the first sound block that has none.
    let (mut last, mut first_other, mut payloads) = (None, None, Vec::<Range<u64>>::new());
    for (number, block) in (0..).zip(blocks(blob)) {
        let Some(block) = block else { continue };
        let so_far = payloads.last().map_or(0, |last| last.end);
        match outline(&block, layout, schema, is_extended, so_far) {
            Some((rows, more)) => {
                last = Some((number, rows));
                payloads.extend(more);
                if is_extended && rows < block_rows {
                    first_other = Some(number + 1);
                }
            }
            None if is_extended => first_other = Some(number),
            None => return None,
        }
        if first_other.is_some() {
            break;
        }
    }
    let (number, rows) = last?;
    let (counted, end) = (number * block_rows + rows, first_other.unwrap_or(id.blocks()));
    let payloads_end = payloads.last().map_or(0, |last| last.end);
    let rows = if found.is_whole && payloads_end == 0 {
        // The length tells a row of zeroes from padding.
        let rest = id.len - number * block_bytes;
        let rows = rest / layout.record_bytes as u64;
        (rest.is_multiple_of(layout.record_bytes as u64) && rows <= block_rows)
            .then_some(number * block_rows + rows)?
    } else if found.is_whole {
        (id.len == end * block_bytes + payloads_end).then_some(counted)?
    } else if end == number + 1 {
        counted
    } else {
        let mut starts = (number + 1..=end).filter(|&at| may_begin(blob, at, end, &payloads));
        starts.next().filter(|_| starts.next().is_none()).unwrap_or(id.blocks()) * block_rows
    };
    Some((u32::try_from(rows).ok()?, is_extended))
}

/// Whether the payloads may begin at this block: those that would lie from the block `first_sound` on are well
/// formed, or cannot be read. It holds for the true block, and for others too if all payloads have one length.
fn may_begin(blob: &Blob, block: u64, first_sound: u64, payloads: &[Range<u64>]) -> bool {
    let block_bytes = blob.id().payload_bytes() as u64;
    let lost = payloads.partition_point(|it| it.start < (first_sound - block) * block_bytes);
    payloads[lost..].iter().take(SAMPLED_PAYLOADS).all(|it| {
        let len = (it.end - it.start) as usize;
        let read = blob.read_range(block * block_bytes + it.start, len).ok();
        read.filter(|stored| stored.len() == len)
            .is_none_or(|stored| Payload::decode(&stored).and_then(Payload::members).is_some())
    })
}

/// If a block holds plausible records, whose payloads do not begin before `so_far`: how many, and where those lie.
fn outline(
    block: &[u8],
    layout: SegmentLayout,
    schema: &Schema,
    is_extended: bool,
    so_far: u64,
) -> Option<(u64, Vec<Range<u64>>)> {
    let (mut rows, mut payloads, mut payloads_end) = (0, Vec::new(), None);
    for row in rows_of(block, layout.record_bytes) {
        let record = (row.len() == layout.record_bytes).then(|| Record::parse(row, is_extended))?;
        let is_plausible = (record.version..MAX_REVISION).contains(&record.revision)
            && is_finite(record.vector, schema.datatype);
        is_plausible.then_some(())?;
        if let PayloadAt::Disk { offset, len, .. } = record.payload {
            payloads_end.map_or(offset >= so_far, |end| offset == end).then_some(())?;
            payloads_end = Some(offset + u64::from(len));
            payloads.extend((len > 0).then_some(offset..offset + u64::from(len)));
        }
        rows += 1;
    }
    Some((rows, payloads))
}

fn is_finite(stored: &[u8], datatype: Datatype) -> bool {
    match datatype {
        Datatype::F32 => stored.as_chunks().0.iter().all(|&x| f32::from_le_bytes(x).is_finite()),
        Datatype::F16 => stored.as_chunks().0.iter().all(|&x| !u16::from_le_bytes(x) & 0x7c00 != 0),
    }
}
