//! A bound on the lengths of a replica's vectors, if they are all about equally long.
//!
//! Under L2 such vectors are all equally far from a query at the origin. No code can show that, so a
//! search would have to read them all to be sure that none is shorter. The bound is only in RAM. It is
//! measured when a checkpoint is loaded, and kept up as records are added.

use trellis_types::{Datatype, Metric, Schema};

use super::Records;
use super::cursor::SegmentCursor;

/// Lengths count as equal while they differ by less than this share.
const EQUAL: f64 = 1e-5;
/// The most bytes of vectors that are read to measure them. Reading more would delay a start.
const MOST_READ_BYTES: usize = 32 << 20;

/// The least and the greatest length of the vectors that a replica has had.
#[derive(Clone, Copy)]
pub(super) struct EqualLengths {
    least: f64,
    most: f64,
}

impl EqualLengths {
    /// Those of no vectors. In f16, no two lengths are equal enough to tie.
    pub fn new(schema: &Schema) -> Option<Self> {
        (schema.metric == Metric::L2 && schema.datatype == Datatype::F32)
            .then_some(Self { least: f64::INFINITY, most: 0.0 })
    }

    /// Adds a stored vector. Returns `None` if the lengths are then no longer equal.
    pub fn with(self, vector: &[u8]) -> Option<Self> {
        let square = |&bytes: &[u8; 4]| f64::from(f32::from_le_bytes(bytes)).powi(2);
        let length = vector.as_chunks().0.iter().map(square).sum::<f64>().sqrt();
        let (least, most) = (self.least.min(length), self.most.max(length));
        (most - least <= EQUAL * most).then_some(Self { least, most })
    }
}

impl Records {
    /// No vector here is shorter than this. It is zero if nothing is known.
    pub fn least_length(&self) -> f64 {
        self.lengths.map_or(0.0, |lengths| lengths.least)
    }

    /// Reads the segments until two lengths differ, which is usually at once. It blocks.
    pub(super) fn measure_segments(&self) -> Option<EqualLengths> {
        let rows: usize = self.segments.iter().map(|segment| segment.entry.rows as usize).sum();
        let is_small = rows * self.schema.vector_bytes() <= MOST_READ_BYTES;
        let mut lengths = EqualLengths::new(&self.schema).filter(|_| is_small)?;
        for segment in &self.segments {
            let mut cursor = SegmentCursor::new(segment);
            for row in 0..segment.entry.rows {
                // A damaged block is left for the search or the scrub that will report it.
                lengths = lengths.with(cursor.seek(row).ok()??.vector)?;
            }
        }
        Some(lengths)
    }
}
