//! The records that are newer than the last checkpoint. Until the next checkpoint, the log is their
//! only durable copy. They lie in shared chunks, so that capturing a checkpoint copies no vector.

use std::collections::VecDeque;
use std::sync::Arc;

use super::{ROW_MASK, Record};

const CHUNK_ROWS: usize = 64;

/// Rows are numbered in order of arrival, and the numbers wrap around within [`ROW_MASK`].
#[derive(Clone)]
pub(super) struct RecordTail {
    record_bytes: usize,
    chunks: VecDeque<Arc<Vec<u8>>>,
    first_row: u64,
    end_row: u64,
}

impl RecordTail {
    pub fn new(record_bytes: usize) -> Self {
        Self { record_bytes, chunks: VecDeque::new(), first_row: 0, end_row: 0 }
    }

    pub fn push(&mut self, record: Record<'_>) -> u32 {
        let row = self.end_row;
        assert!(row - self.first_row < u64::from(ROW_MASK), "too long without a checkpoint");
        if row.is_multiple_of(CHUNK_ROWS as u64) {
            self.chunks.push_back(Arc::default());
        }
        let chunk = Arc::make_mut(self.chunks.back_mut().expect("the last chunk has room"));
        if chunk.len() == chunk.capacity() {
            // A chunk grows by doubling, since a replica that is seldom written keeps its last one.
            let rows = chunk.len() / self.record_bytes;
            chunk.reserve_exact(rows.clamp(1, CHUNK_ROWS - rows) * self.record_bytes);
        }
        chunk.extend_from_slice(&record.header());
        chunk.extend_from_slice(record.vector);
        self.end_row += 1;
        row as u32 & ROW_MASK
    }

    pub fn get(&self, row: u32) -> Option<Record<'_>> {
        let index = (row.wrapping_sub(self.first_row as u32) & ROW_MASK) as usize;
        let start = index % CHUNK_ROWS * self.record_bytes;
        let chunk = self.chunks.get(index / CHUNK_ROWS)?;
        chunk.get(start..start + self.record_bytes).map(Record::parse)
    }

    pub fn end_row(&self) -> u64 {
        self.end_row
    }

    /// Frees the chunks that lie wholly before a row.
    pub fn release_before(&mut self, row: u64) {
        while self.first_row + CHUNK_ROWS as u64 <= row {
            self.chunks.pop_front();
            self.first_row += CHUNK_ROWS as u64;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let full_bytes = self.chunks.len().saturating_sub(1) * CHUNK_ROWS * self.record_bytes;
        full_bytes + self.chunks.back().map_or(0, |last| last.capacity())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_records_take_little_memory() {
        let mut tail = RecordTail::new(17);
        for rows in 1..200 {
            tail.push(Record { id: 1.into(), version: 1, vector: &[7] });
            assert!((17 * rows..2 * 17 * rows).contains(&tail.memory_bytes()), "at {rows} rows");
        }
    }

    #[test]
    fn rows_stay_distinct_when_their_numbers_wrap_around() {
        let start = u64::from(ROW_MASK) + 1 - CHUNK_ROWS as u64;
        let mut tail = RecordTail { first_row: start, end_row: start, ..RecordTail::new(17) };
        let rows: Vec<u32> = (0..200)
            .map(|id| tail.push(Record { id: id.into(), version: 1, vector: &[7] }))
            .collect();
        assert!(rows.contains(&ROW_MASK) && rows.contains(&0));
        tail.release_before(start + 100);
        for (id, &row) in rows.iter().enumerate() {
            let expected = (id >= CHUNK_ROWS).then_some(id as u64);
            assert_eq!(tail.get(row).map(|record| record.id.to_integer()), expected);
        }
    }
}
