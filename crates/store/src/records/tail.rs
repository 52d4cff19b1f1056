//! The records that are newer than the last checkpoint. Until the next checkpoint, the log is their
//! only durable copy. They lie in shared chunks, so that capturing a checkpoint copies no vector.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_types::{Address, PointKey};

use super::record::PayloadAt;
use super::{ROW_MASK, Record};

const CHUNK_ROWS: usize = 64;

/// Rows are numbered in order of arrival, and the numbers wrap around within [`ROW_MASK`].
#[derive(Clone)]
pub(super) struct RecordTail {
    record_bytes: usize,
    chunks: VecDeque<Arc<Chunk>>,
    /// The memory of all chunks' extensions.
    extension_bytes: usize,
    first_row: u64,
    /// Earlier rows may have lost their payloads.
    released_before: u64,
    end_row: u64,
}

#[derive(Clone, Default)]
struct Chunk {
    /// The records, with plain headers.
    bytes: Vec<u8>,
    /// By row, up to the last record that needs one.
    extensions: Vec<Option<Extension>>,
    extension_bytes: usize,
}

/// What a plain header cannot hold.
#[derive(Clone)]
struct Extension {
    id: PointKey,
    revision: u64,
    address: Address,
    payload: Arc<[u8]>,
}

impl RecordTail {
    pub fn new(record_bytes: usize) -> Self {
        Self {
            record_bytes,
            chunks: VecDeque::new(),
            extension_bytes: 0,
            first_row: 0,
            released_before: 0,
            end_row: 0,
        }
    }

    pub fn push(&mut self, record: Record<'_>) -> u32 {
        let row = self.end_row;
        assert!(row - self.first_row < u64::from(ROW_MASK), "too long without a checkpoint");
        if row.is_multiple_of(CHUNK_ROWS as u64) {
            self.chunks.push_back(Arc::default());
        }
        let chunk = Arc::make_mut(self.chunks.back_mut().expect("the last chunk has room"));
        if record.needs_extension() {
            self.extension_bytes += chunk.extend(row as usize % CHUNK_ROWS, &record);
        }
        let chunk = &mut chunk.bytes;
        if chunk.len() == chunk.capacity() {
            // A chunk grows by doubling, since a replica that is seldom written keeps its last one.
            let rows = chunk.len() / self.record_bytes;
            chunk.reserve_exact(rows.clamp(1, CHUNK_ROWS - rows) * self.record_bytes);
        }
        chunk.extend_from_slice(&record.plain_header());
        chunk.extend_from_slice(record.vector);
        self.end_row += 1;
        row as u32 & ROW_MASK
    }

    /// Tells the newest record which vertex it belongs to.
    pub fn set_last_address(&mut self, address: Address) {
        let row = (self.end_row - 1) as usize % CHUNK_ROWS;
        if let Some(chunk) = self.chunks.back_mut().filter(|chunk| row < chunk.extensions.len())
            && let Some(extension) = &mut Arc::make_mut(chunk).extensions[row]
        {
            extension.address = address;
        }
    }

    pub fn get(&self, row: u32) -> Option<Record<'_>> {
        let index = (row.wrapping_sub(self.first_row as u32) & ROW_MASK) as usize;
        let start = index % CHUNK_ROWS * self.record_bytes;
        let chunk = self.chunks.get(index / CHUNK_ROWS)?;
        let plain = Record::parse(chunk.bytes.get(start..start + self.record_bytes)?, false);
        Some(match chunk.extensions.get(index % CHUNK_ROWS) {
            Some(&Some(Extension { id, revision, address, ref payload })) => {
                Record { id, revision, address, payload: PayloadAt::Tail(payload), ..plain }
            }
            _ => plain,
        })
    }

    pub fn newest_first(&self) -> impl Iterator<Item = Record<'_>> {
        (self.released_before..self.end_row).rev().filter_map(|row| self.get(row as u32))
    }

    /// Whether any record needs an extended header.
    pub fn is_extended(&self) -> bool {
        self.extension_bytes > 0
    }

    /// About how much the records would take on disk beyond their vectors and plain headers.
    pub fn extension_bytes(&self) -> usize {
        self.extension_bytes
    }

    pub fn end_row(&self) -> u64 {
        self.end_row
    }

    /// Frees the chunks that lie wholly before a row, and the payloads of all rows before it.
    pub fn release_before(&mut self, row: u64) {
        self.released_before = self.released_before.max(row);
        while self.first_row + CHUNK_ROWS as u64 <= row {
            self.extension_bytes -= self.chunks.pop_front().map_or(0, |old| old.extension_bytes);
            self.first_row += CHUNK_ROWS as u64;
        }
        if let Some(first) = self.chunks.front_mut().filter(|chunk| chunk.extension_bytes > 0) {
            let rows = row.saturating_sub(self.first_row) as usize;
            self.extension_bytes -= Arc::make_mut(first).release_extensions(rows);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let full_bytes = self.chunks.len().saturating_sub(1) * CHUNK_ROWS * self.record_bytes;
        full_bytes
            + self.chunks.back().map_or(0, |last| last.bytes.capacity())
            + self.extension_bytes
    }
}

impl Chunk {
    /// Drops the extensions of so many rows, and returns how much memory that freed.
    fn release_extensions(&mut self, rows: usize) -> usize {
        let released = self.extensions.iter_mut().take(rows).filter_map(Option::take);
        let mut bytes = released.map(|extension| extension.payload.len()).sum();
        if rows >= self.extensions.len() {
            (self.extensions, bytes) = (Vec::new(), self.extension_bytes);
        }
        self.extension_bytes -= bytes;
        bytes
    }

    /// Adds the extension of the record in this row, and returns how much memory that took.
    fn extend(&mut self, row: usize, record: &Record<'_>) -> usize {
        let Record { id, revision, address, payload, .. } = *record;
        let Ok(payload) = payload.bytes() else {
            panic!("a record from a segment comes without its payload");
        };
        let bytes = (row + 1 - self.extensions.len()) * size_of::<Extension>() + payload.len();
        self.extensions.resize(row, None);
        self.extensions.push(Some(Extension { id, revision, address, payload: payload.into() }));
        self.extension_bytes += bytes;
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_records_take_little_memory() {
        let mut tail = RecordTail::new(17);
        for rows in 1..200 {
            tail.push(Record::new(1.into(), 1, &[7], &[]));
            assert!((17 * rows..2 * 17 * rows).contains(&tail.memory_bytes()), "at {rows} rows");
        }
    }

    #[test]
    fn saved_payloads_are_freed_though_their_chunk_is_not_full() {
        let mut tail = RecordTail::new(17);
        let push = |tail: &mut RecordTail| tail.push(Record::new(1.into(), 1, &[7], &[9; 10_000]));
        let rows = Vec::from_iter((0..60).map(|_| push(&mut tail)));
        tail.release_before(59);
        assert!(tail.memory_bytes() < 20_000);
        assert_eq!(tail.get(rows[59]).unwrap().payload_len(), 10_000);
        tail.release_before(60);
        assert_eq!(tail.extension_bytes(), 0);
        let next = push(&mut tail);
        assert_eq!(tail.get(next).unwrap().payload_len(), 10_000);
    }

    #[test]
    fn rows_stay_distinct_when_their_numbers_wrap_around() {
        let start = u64::from(ROW_MASK) + 1 - CHUNK_ROWS as u64;
        let mut tail = RecordTail { first_row: start, end_row: start, ..RecordTail::new(17) };
        let rows: Vec<u32> =
            (0..200).map(|id| tail.push(Record::new(id.into(), 1, &[7], &[]))).collect();
        assert!(rows.contains(&ROW_MASK) && rows.contains(&0));
        tail.release_before(start + 100);
        for (id, &row) in rows.iter().enumerate() {
            let expected = (id >= CHUNK_ROWS).then_some(id as u64);
            assert_eq!(tail.get(row).map(|record| record.id.to_integer()), expected);
        }
    }
}
