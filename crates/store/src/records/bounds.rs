//! What all of a replica's vectors have in common, if that can tie very many of them.
//!
//! Under L2, equally long vectors are all equally far from a query at the origin. Under the dot product, sparse
//! ones mostly score zero. No code can show a tie, so a search would have to read them all to be sure that none
//! is better. The bound is only in RAM. It is measured when a checkpoint is loaded, and kept up as records are added.

use trellis_types::{Datatype, Metric, Schema};

use super::Records;
use super::cursor::SegmentCursor;

/// Lengths count as equal while they differ by less than this share.
const EQUAL: f64 = 1e-5;
/// The most bytes of vectors that are read to measure them. Reading more would delay a start.
const MOST_READ_BYTES: usize = 32 << 20;

/// It holds for every vector that a replica has had.
#[derive(Clone, Copy)]
pub(super) enum Bound {
    EqualLengths { least: f64, most: f64 },
    NoNegativeComponent(Datatype),
}

impl Bound {
    /// That of no vectors. In f16, no two lengths are equal enough to tie.
    pub fn new(schema: &Schema) -> Option<Self> {
        match (schema.metric, schema.datatype) {
            (Metric::L2, Datatype::F32) => {
                Some(Self::EqualLengths { least: f64::INFINITY, most: 0.0 })
            }
            (Metric::Dot, datatype) => Some(Self::NoNegativeComponent(datatype)),
            _ => None,
        }
    }

    /// Adds a stored vector. Returns `None` if that breaks the bound.
    pub fn with(self, vector: &[u8]) -> Option<Self> {
        const F16_MINUS_ZERO: u16 = 0x8000;
        let mut singles = vector.as_chunks().0.iter().map(|&bytes| f32::from_le_bytes(bytes));
        match self {
            Self::EqualLengths { least, most } => {
                let length = singles.map(|x| f64::from(x).powi(2)).sum::<f64>().sqrt();
                let (least, most) = (least.min(length), most.max(length));
                (most - least <= EQUAL * most).then_some(Self::EqualLengths { least, most })
            }
            Self::NoNegativeComponent(Datatype::F32) => singles.all(|x| x >= 0.0).then_some(self),
            Self::NoNegativeComponent(Datatype::F16) => {
                let mut halves =
                    vector.as_chunks().0.iter().map(|&bytes| u16::from_le_bytes(bytes));
                halves.all(|bits| bits <= F16_MINUS_ZERO).then_some(self)
            }
        }
    }
}

impl Records {
    /// No vector here is shorter than this. It is zero if nothing is known.
    pub fn least_length(&self) -> f64 {
        if let Some(Bound::EqualLengths { least, .. }) = self.bound { least } else { 0.0 }
    }

    /// Whether it is known that no vector here has a negative component. It can be only under the dot product.
    pub fn has_no_negative_component(&self) -> bool {
        matches!(self.bound, Some(Bound::NoNegativeComponent(_)))
    }

    /// Reads the segments until a vector breaks the bound, which is usually at once. It blocks.
    pub(super) fn measure_segments(&self) -> Option<Bound> {
        let rows: usize = self.segments.iter().map(|segment| segment.entry.rows as usize).sum();
        let is_small = rows * self.schema.vector_bytes() <= MOST_READ_BYTES;
        let mut bound = Bound::new(&self.schema).filter(|_| is_small)?;
        for segment in &self.segments {
            let mut cursor = SegmentCursor::new(segment);
            for row in 0..segment.entry.rows {
                // A damaged block is left for the search or the scrub that will report it.
                bound = bound.with(cursor.seek(row).ok()??.vector)?;
            }
        }
        Some(bound)
    }
}
