//! Each checkpoint writes at most one segment: the tail's live records, merged with those of the
//! segments that are small or full of garbage. Flushing and compacting are the same operation.
//!
//! Every segment is in address order, so a merge reads each of its sources front to back.

use std::sync::Arc;

use trellis_types::Address;

use super::cursor::RecordCursor;
use super::digests::digest;
use super::segment::Segment;
use super::{Records, SegmentEntry, SegmentWriter, TAIL, split};
use crate::tiers::how_many_to_merge;
use crate::{BlobId, Blobs, Error, Result};

/// A segment is rewritten by the time that this share of its rows is garbage.
pub(crate) const MAX_GARBAGE_SHARE: f64 = 0.2;
/// Merges are put off for lack of room only while there are fewer segments than this, since there are
/// only so many numbers for them.
const MAX_SEGMENTS_WHEN_CRAMPED: usize = 46;

/// A live record that goes to the new segment.
pub(crate) struct MovedRecord {
    pub address: Address,
    pub from: u32,
    pub to: u32,
}

/// How a checkpoint changes a replica's segments.
pub(crate) struct Merge {
    kept: Vec<Arc<Segment>>,
    written: Option<Arc<Segment>>,
    tail_end_row: u64,
    /// Whether a segment that is due to be merged was kept, because the disk has no room for that.
    pub is_cramped: bool,
    /// In address order.
    pub moves: Vec<MovedRecord>,
}

/// A merge whose segment is yet to be written.
pub(crate) struct MergePlan(Merge);

impl MergePlan {
    pub fn write(self, blobs: &Blobs, records: &Records) -> Result<Merge> {
        let Self(mut merge) = self;
        if merge.moves.is_empty() {
            return Ok(merge);
        }
        match copy(blobs, records, &mut merge.moves) {
            Ok(written) => Ok(Merge { written: Some(written), ..merge }),
            // The plan went by each segment's mean row, and others take room meanwhile.
            Err(Error::Full) if merge.put_off_largest(records) => Self(merge).write(blobs, records),
            Err(error) => Err(error),
        }
    }
}

impl Merge {
    /// Whether some segment should be merged with the `new` live records of the tail. This needs
    /// only counts. Choosing the segments takes a pass over all `live` vertices, which
    /// [`Self::plan`] makes.
    pub fn is_due(records: &Records, new: usize, live: usize, patience: f64) -> bool {
        let mut rows: Vec<u64> = records.segments.iter().map(|s| s.entry.rows.into()).collect();
        rows.sort_unstable();
        is_wasteful((live - new) as u64, rows.iter().sum(), patience)
            || how_many_to_merge(new as u64, &rows) > 0
    }

    /// Plans to write only the tail's records, and to keep every segment. `new` has the address and
    /// place of each live vertex whose record is in the tail, in address order.
    pub fn plan_flush(records: &Records, new: Vec<(Address, u32)>) -> MergePlan {
        Self::keeping(records, records.segments.clone(), new.into_iter())
    }

    /// Plans to merge the tail with the segments that are small or have too much garbage. `live`
    /// yields the addresses and places of all live vertices, in address order. The `spared`
    /// segments are kept in any case, and so are those that would take the new one beyond `room_bytes`.
    pub fn plan<I: Iterator<Item = (Address, u32)>>(
        records: &Records,
        live: impl Fn() -> I,
        patience: f64,
        spared: &[BlobId],
        room_bytes: u64,
    ) -> MergePlan {
        let mut live_rows = [0u64; 1 << u8::BITS];
        live().for_each(|(_, place)| live_rows[usize::from(split(place).0)] += 1);
        let live_in = |segment: &Segment| live_rows[usize::from(segment.entry.number)];

        let (spared, mut kept): (Vec<_>, Vec<_>) =
            records.segments.iter().cloned().partition(|s| spared.contains(&s.entry.blob));
        kept.sort_by_key(|segment| segment.entry.rows);
        let rows: Vec<u64> = kept.iter().map(|segment| segment.entry.rows.into()).collect();
        kept.drain(..how_many_to_merge(live_rows[usize::from(TAIL)], &rows));
        kept.retain(|segment| !is_wasteful(live_in(segment), segment.entry.rows.into(), patience));
        let is_abandoned = |segment: &Segment| records.abandoned.contains(&segment.entry.blob);
        kept.retain(|segment| !is_abandoned(segment));
        kept.extend(spared);

        let is_merged = |segment: &&Arc<Segment>| {
            !is_abandoned(segment) && !kept.iter().any(|other| Arc::ptr_eq(other, segment))
        };
        let mut put_off = Vec::from_iter(records.segments.iter().filter(is_merged).cloned());
        put_off.sort_by_key(|segment| live_in(segment));
        let tail_bytes = live_rows[usize::from(TAIL)] * SegmentWriter::row_bytes(&records.schema)
            + records.tail.extension_bytes() as u64;
        let mut bytes_left = room_bytes.saturating_sub(tail_bytes);
        put_off.retain(|segment| {
            let row_bytes = segment.entry.blob.len.div_ceil(segment.entry.rows.max(1).into());
            let left = bytes_left.checked_sub(live_in(segment) * row_bytes);
            left.map(|left| bytes_left = left).is_none()
        });
        put_off.drain(
            ..(kept.len() + put_off.len())
                .saturating_sub(MAX_SEGMENTS_WHEN_CRAMPED)
                .min(put_off.len()),
        );
        let is_cramped = !put_off.is_empty();
        kept.extend(put_off);
        MergePlan(Self { is_cramped, ..Self::keeping(records, kept, live()).0 })
    }

    fn keeping(
        records: &Records,
        kept: Vec<Arc<Segment>>,
        vertices: impl Iterator<Item = (Address, u32)>,
    ) -> MergePlan {
        let mut stays = [false; 1 << u8::BITS];
        kept.iter().for_each(|segment| stays[usize::from(segment.entry.number)] = true);
        let moved = vertices.filter(|&(_, place)| !stays[usize::from(split(place).0)]);
        let moves = moved.map(|(address, from)| MovedRecord { address, from, to: from }).collect();
        let tail_end_row = records.tail.end_row();
        MergePlan(Self { kept, written: None, tail_end_row, is_cramped: false, moves })
    }

    /// Keeps the largest segment from which records were to be copied. Returns whether there is one.
    fn put_off_largest(&mut self, records: &Records) -> bool {
        let is_from = |moved: &MovedRecord, of: &Segment| split(moved.from).0 == of.entry.number;
        let sources = records.segments.iter().filter(|segment| {
            self.kept.len() < MAX_SEGMENTS_WHEN_CRAMPED
                && !records.abandoned.contains(&segment.entry.blob)
                && self.moves.iter().any(|moved| is_from(moved, segment))
        });
        let Some(largest) = sources.max_by_key(|segment| segment.entry.blob.len) else {
            return false;
        };
        self.moves.retain(|moved| !is_from(moved, largest));
        self.kept.push(largest.clone());
        self.is_cramped = true;
        true
    }

    pub fn entries(&self) -> Vec<SegmentEntry> {
        self.kept.iter().chain(&self.written).map(|segment| segment.entry).collect()
    }

    /// How near the segments will be to their limit on garbage, from 0 to 1.
    pub fn garbage_level(&self, live: usize) -> f64 {
        let rows: f64 = self.entries().iter().map(|entry| f64::from(entry.rows)).sum();
        ((1.0 - live as f64 / rows.max(1.0)) / MAX_GARBAGE_SHARE).clamp(0.0, 1.0)
    }

    /// Makes the new places valid. The old ones stay valid until [`Self::finish`].
    pub fn begin(&self, records: &mut Records) {
        let current = |kept| records.segments.iter().any(|segment| Arc::ptr_eq(segment, kept));
        assert!(self.kept.iter().all(current), "the checkpoint is of another index");
        records.segments.extend(self.written.clone());
    }

    pub fn finish(&self, records: &mut Records) {
        records.tail.release_before(self.tail_end_row);
        let saved = records.replaced.partition_point(|&(row, _)| row < self.tail_end_row);
        records.replaced = records.replaced.split_off(saved);
        records.segments = self.kept.iter().chain(&self.written).cloned().collect();
    }
}

fn is_wasteful(live: u64, rows: u64, patience: f64) -> bool {
    (live as f64) < (1.0 - patience * MAX_GARBAGE_SHARE) * rows as f64
}

/// Writes the records as a new segment, and fills in where each went.
fn copy(blobs: &Blobs, records: &Records, moves: &mut [MovedRecord]) -> Result<Arc<Segment>> {
    let number = (TAIL + 1..).find(|&n| records.segment(n).is_none()).expect("a number is free");
    let is_extended = records.are_extended();
    let mut writer = SegmentWriter::numbered(blobs, &records.schema, number, is_extended)?;
    let mut cursor = RecordCursor::new(records);
    let mut digests = records.writes_digests.then(|| Vec::with_capacity(moves.len()));
    for MovedRecord { from, to, .. } in &mut *moves {
        let record = cursor.record(*from)?;
        *to = writer.push_record(&record)?;
        if let Some(digests) = &mut digests {
            digests.push(digest(record.vector));
        }
    }
    if writer.begin_payloads() {
        moves.iter().try_for_each(|moved| writer.push_payload(cursor.payload(moved.from)?))?;
    }
    let segment = Segment::open(blobs, &records.schema, &writer.finish()?)?;
    if let Some(digests) = digests {
        segment.digests.get_or_init(|| digests.into());
    }
    Ok(segment)
}
