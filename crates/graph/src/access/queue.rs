//! Rows that are about to be scored, as bare pointers. With slices and their bounds checks, finding a
//! row took three times as many instructions.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::Range;

use trellis_vector::{Cut, Estimates, ScorerSet, prefetch_all, prefetch_beyond};

use super::table::{CHAIN_BITS, SlabTable};
use crate::slab::{Row, Slab, VertexKey};

/// Where a borrowed row begins.
#[derive(Clone, Copy)]
struct Start<'a>(*const u8, PhantomData<&'a [u8]>);

// SAFETY: it stands for a shared slice of bytes.
unsafe impl Send for Start<'_> {}

/// A slab's rows, if each is at its slot's index and has the main anchor.
#[derive(Clone, Copy)]
pub(super) struct Plane<'a> {
    start: Start<'a>,
    slots: u64,
}

impl<'a> Plane<'a> {
    pub const EMPTY: Self = Self { start: Start(std::ptr::null(), PhantomData), slots: 0 };
}

/// A position in a batch, and the number of that vertex's slab or scorer.
#[derive(Clone, Copy)]
pub(super) struct Tag(u64);

impl Tag {
    #[inline]
    pub fn new(position: usize, number: u32) -> Self {
        Self((position as u64) << 32 | u64::from(number))
    }

    #[inline]
    pub fn position(self) -> usize {
        (self.0 >> 32) as usize
    }

    #[inline]
    pub fn number(self) -> u32 {
        self.0 as u32
    }
}

/// Each start has `row_bytes` after it. That length is the same in all of an accessor's queues.
#[derive(Default)]
pub(super) struct RowQueue<'a> {
    starts: Vec<Start<'a>>,
    pub tags: Vec<Tag>,
    row_bytes: usize,
}

impl<'a> RowQueue<'a> {
    /// An empty queue, in the same memory.
    pub fn recycled<'b>(mut self, row_bytes: usize) -> RowQueue<'b> {
        self.clear();
        RowQueue { starts: super::recycled(self.starts), tags: self.tags, row_bytes }
    }

    pub fn clear(&mut self) {
        self.starts.clear();
        self.tags.clear();
    }

    pub fn len(&self) -> usize {
        self.starts.len()
    }

    #[inline]
    pub fn plane_of(&self, slab: &'a Slab) -> Plane<'a> {
        let rows = slab.plain_rows();
        let slots = if rows.len() == slab.slots() * self.row_bytes { slab.slots() } else { 0 };
        Plane { start: Start(rows.as_ptr(), PhantomData), slots: slots as u64 }
    }

    #[inline]
    pub fn push(&mut self, row: Row<'a>, tag: Tag) {
        self.starts.push(Start(row.0[..self.row_bytes].as_ptr(), PhantomData));
        self.tags.push(tag);
    }

    /// Sets the queue to the rows that the table's planes have, and `others` to the rest of the batch,
    /// each with the first number in its chain. Which of the two a vertex is in is too random for the
    /// branch predictor, so it is written to both.
    #[inline(never)]
    pub fn fill(&mut self, batch: &[VertexKey], table: &SlabTable<'a>, others: &mut Vec<Tag>) {
        let chains: &[u32; 1 << CHAIN_BITS] = table.chains.first_chunk().expect("it is cleared");
        self.clear();
        others.clear();
        self.starts.reserve(batch.len());
        self.tags.reserve(batch.len());
        others.reserve(batch.len());
        let (starts, tags, rest) =
            (self.starts.as_mut_ptr(), self.tags.as_mut_ptr(), others.as_mut_ptr());
        let (slabs, row_bytes, mut count) = (&table.met[..], self.row_bytes, 0);
        for (position, &key) in batch.iter().enumerate() {
            let number = chains[key.slab_hash(CHAIN_BITS)];
            let (met, tag) = (&slabs[number as usize], Tag::new(position, number));
            let (index, Plane { start, slots }) = (key.index_from(met.first), met.plane);
            let start = start.0.wrapping_add((index as usize).wrapping_mul(row_bytes));
            // SAFETY: `count` is at most `position`, and each vector has room for the batch.
            unsafe {
                starts.add(count).write(Start(start, PhantomData));
                tags.add(count).write(tag);
                rest.add(position - count).write(tag);
            }
            count += usize::from(index < slots);
        }
        // SAFETY: so many have been written. Each start that counts is that of a slot in a plane.
        unsafe {
            self.starts.set_len(count);
            self.tags.set_len(count);
            others.set_len(batch.len() - count);
        }
    }

    #[inline]
    pub fn row(&self, at: usize) -> Row<'a> {
        Row(self.bytes(self.starts[at]))
    }

    #[inline(always)]
    fn bytes(&self, start: Start<'a>) -> &'a [u8] {
        // SAFETY: it is one of this queue's starts, whose rows are borrowed for as long.
        unsafe { std::slice::from_raw_parts(start.0, self.row_bytes) }
    }

    #[inline(never)]
    pub fn prefetch(&self, range: Range<usize>) {
        let rows = self.starts[range].iter().map(|&start| self.bytes(start));
        match self.row_bytes {
            32 | 64 => rows.for_each(|row| prefetch_beyond(row, 0)),
            _ => rows.for_each(prefetch_all),
        }
    }

    /// Scores a run of rows.
    #[inline]
    pub fn estimate(&self, run: Range<usize>, scorers: &ScorerSet, cut: Cut, out: &mut Estimates) {
        let (starts, tags) = (&self.starts[run.clone()], &self.tags[run]);
        let rows = move |first: usize, bytes: usize| {
            assert_eq!(bytes, self.row_bytes);
            let (starts, tags) = (Estimates::padded(starts, first), Estimates::padded(tags, first));
            move |nth: usize| (tags[nth].number(), self.bytes(starts[nth]))
        };
        scorers.estimate(starts.len(), rows, cut, out);
    }
}
