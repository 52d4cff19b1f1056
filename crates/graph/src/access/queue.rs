//! Rows that are about to be scored, as bare pointers. Slices would be twice as large, and the kernel
//! would check the length of each.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::Range;

use trellis_vector::{Cut, Estimates, ScorerSet};

use crate::slab::Row;

#[derive(Clone, Copy)]
pub(super) struct Queued<'a> {
    start: *const u8,
    pub scorer: u32,
    /// The vertex's position in its batch.
    pub position: u32,
    row: PhantomData<&'a [u8]>,
}

// SAFETY: it stands for a shared slice of bytes.
unsafe impl Send for Queued<'_> {}

#[derive(Default)]
pub(super) struct RowQueue<'a> {
    rows: Vec<Queued<'a>>,
    row_bytes: usize,
}

impl<'a> RowQueue<'a> {
    /// An empty queue, in the same memory.
    pub fn recycled<'b>(self, row_bytes: usize) -> RowQueue<'b> {
        RowQueue { rows: super::recycled(self.rows), row_bytes }
    }

    pub fn clear(&mut self) {
        self.rows.clear();
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn push(&mut self, row: Row<'a>, scorer: u32, position: u32) {
        let start = row.0[..self.row_bytes].as_ptr();
        self.rows.push(Queued { start, scorer, position, row: PhantomData });
    }

    /// Repeats the last row until its group is whole.
    pub fn pad(&mut self) {
        self.rows.extend(self.rows.last().map(|&last| [last; Estimates::GROUP]).iter().flatten());
    }

    #[inline]
    pub fn get(&self, at: usize) -> (Row<'a>, Queued<'a>) {
        (Row(self.bytes(&self.rows[at])), self.rows[at])
    }

    #[inline(always)]
    fn bytes(&self, queued: &Queued<'a>) -> &'a [u8] {
        // SAFETY: `push` has checked the row's length, and it is borrowed for as long.
        unsafe { std::slice::from_raw_parts(queued.start, self.row_bytes) }
    }

    /// Scores a run of rows. The queue must have been padded.
    #[inline]
    pub fn estimate(&self, run: Range<usize>, scorers: &ScorerSet, cut: Cut, out: &mut Estimates) {
        let (rows, row_bytes) = (&self.rows[run.start..], self.row_bytes);
        scorers.estimate(
            run.len(),
            #[inline(always)]
            move |first: usize, bytes: usize| {
                assert!(bytes <= row_bytes);
                let group = &rows[first..first + Estimates::GROUP];
                // SAFETY: as above.
                move |nth: usize| unsafe {
                    (group[nth].scorer, std::slice::from_raw_parts(group[nth].start, bytes))
                }
            },
            cut,
            out,
        );
    }
}
