//! Rows that are about to be scored, as bare pointers. With slices and their bounds checks, finding a
//! row took three times as many instructions.

#![allow(unsafe_code)]

use std::marker::PhantomData;
use std::ops::Range;
use std::ptr::with_exposed_provenance;
use std::slice::from_raw_parts;

use trellis_vector::{Cut, Estimates, ScorerSet, prefetch_all, prefetch_beyond};

use crate::slab::{Row, SLAB_SLOTS, VertexKey};

const PLANE_BITS: u32 = 9;
/// A batch of rows this wide would not fit in the L1 cache. They are prefetched only so many ahead.
const WIDE_BYTES: usize = 144;
const AHEAD: usize = 16;

/// A slab's plain rows.
#[derive(Clone, Copy, Default)]
struct Plane {
    first: VertexKey,
    start: usize,
    slots: u32,
    scorer: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Queued {
    start: usize,
    pub scorer: u32,
    /// The vertex's position in its batch.
    pub position: u32,
}

#[derive(Default)]
pub(super) struct RowQueue<'a> {
    rows: Vec<Queued>,
    /// A direct-mapped cache of the slabs that the query has met. It stays in the L1 cache.
    planes: Vec<Plane>,
    row_bytes: usize,
    borrowed: PhantomData<&'a [u8]>,
}

impl<'a> RowQueue<'a> {
    /// An empty queue, in the same memory.
    pub fn recycled<'b>(self, row_bytes: usize) -> RowQueue<'b> {
        let Self { mut rows, mut planes, .. } = self;
        rows.clear();
        planes.clear();
        RowQueue { rows, planes, row_bytes, borrowed: PhantomData }
    }

    /// Sets the queue to the rows whose slabs it remembers, and `others` to the positions of the rest.
    /// Which a vertex is in is too random for the branch predictor, so it is written to both.
    #[inline(never)]
    pub fn fill(&mut self, batch: &[VertexKey], others: &mut Vec<u32>) {
        self.planes.resize(1 << PLANE_BITS, Plane::default());
        self.rows.clear();
        self.rows.reserve(batch.len());
        others.clear();
        others.reserve(batch.len());
        let (rows, rest) = (self.rows.as_mut_ptr(), others.as_mut_ptr());
        let (planes, row_bytes, mut count) = (&self.planes[..1 << PLANE_BITS], self.row_bytes, 0);
        for (at, &key) in batch.iter().enumerate() {
            let Plane { first, start, slots, scorer } = planes[plane_of(key)];
            let (index, position) = (key.index_from(first), at as u32);
            let start = start.wrapping_add((index as usize).wrapping_mul(row_bytes));
            // SAFETY: `count` is at most `at`, and both vectors have room for the batch.
            unsafe {
                rows.add(count).write(Queued { start, scorer, position });
                rest.add(at - count).write(position);
            }
            count += usize::from(index < slots.into());
        }
        // SAFETY: so many have been written. Each start that counts is that of a slot in a plane.
        unsafe {
            self.rows.set_len(count);
            others.set_len(batch.len() - count);
        }
    }

    /// Lets later batches find the plain `rows` of a vertex's slab.
    #[inline]
    pub fn remember(&mut self, key: VertexKey, (rows, slots): (&'a [u8], usize), scorer: u32) {
        assert!(slots <= SLAB_SLOTS && slots * self.row_bytes <= rows.len());
        let (first, start) = (VertexKey::new(key.slab(), 0), rows.as_ptr().expose_provenance());
        self.planes[plane_of(key)] = Plane { first, start, slots: slots as u32, scorer };
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn push(&mut self, row: Row<'a>, scorer: u32, position: u32) {
        let start = row.0[..self.row_bytes].as_ptr().expose_provenance();
        self.rows.push(Queued { start, scorer, position });
    }

    #[inline(never)]
    pub fn prefetch(&self) {
        let rows = self.rows.iter().map(|queued| self.bytes(queued));
        match self.row_bytes {
            32 | 64 => rows.for_each(|row| prefetch_beyond(row, 0)),
            ..WIDE_BYTES => rows.for_each(prefetch_all),
            _ => rows.take(AHEAD).for_each(prefetch_all),
        }
    }

    /// Repeats the last row until its group is whole.
    pub fn pad(&mut self) {
        self.rows.extend(self.rows.last().map(|&last| [last; Estimates::GROUP]).iter().flatten());
    }

    #[inline]
    pub fn get(&self, at: usize) -> (Row<'a>, Queued) {
        (Row(self.bytes(&self.rows[at])), self.rows[at])
    }

    #[inline(always)]
    fn bytes(&self, queued: &Queued) -> &'a [u8] {
        // SAFETY: `push` or `remember` has checked the row's length, and it is borrowed for as long.
        unsafe { from_raw_parts(with_exposed_provenance(queued.start), self.row_bytes) }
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
                if bytes >= WIDE_BYTES {
                    let later = rows.iter().skip(first + AHEAD).take(Estimates::GROUP);
                    later.for_each(|queued| prefetch_all(self.bytes(queued)));
                }
                let group = &rows[first..first + Estimates::GROUP];
                // SAFETY: as above.
                move |nth: usize| unsafe {
                    (
                        group[nth].scorer,
                        from_raw_parts(with_exposed_provenance(group[nth].start), bytes),
                    )
                }
            },
            cut,
            out,
        );
    }
}

#[inline]
fn plane_of(key: VertexKey) -> usize {
    (key.slab_hash() >> (u64::BITS - PLANE_BITS)) as usize
}
