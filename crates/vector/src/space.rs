//! A collection's vectors: which ones are acceptable, how they are stored, and their points.

use half::f16;
use half::slice::HalfFloatSliceExt;
use smallvec::{SmallVec, smallvec};
use trellis_types::{Datatype, Metric, Schema};
use xxhash_rust::xxh3::xxh3_64;

use crate::distance::{Scoring, precise_dot, precise_squared_distance};
use crate::rotation::Rotation;

/// The longest vector that is accepted. It keeps the squared distance between any two vectors, or
/// their codes, below `f32::MAX`.
const MAX_LENGTH: f64 = 1e18;

/// A decoded vector. A short one stays on the stack, because a search decodes some twenty to rerank
/// them.
type Components<T> = SmallVec<[T; 128]>;

/// Why a vector was turned down, in words meant for whoever sent it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadVector {
    #[error("the vector has {found} components, but the collection's dim is {expected}")]
    WrongLength { expected: usize, found: usize },
    #[error("component {index} is NaN or infinite; every component must be a finite f32")]
    NotFinite { index: usize },
    #[error("component {index} is beyond f16's limit of 65504; scale it down or use datatype f32")]
    BeyondF16 { index: usize },
    #[error("the vector is longer than 1e18, so its distances would overflow; scale it down")]
    TooLong,
    #[error("the vector is zero in this datatype, so it has no cosine; send a non-zero vector")]
    Zero,
}

/// Converts between the forms of one collection's vectors. It depends on the schema alone.
#[derive(Clone, Debug)]
pub struct Space {
    schema: Schema,
    rotation: Rotation,
}

impl Space {
    pub fn new(schema: Schema) -> Self {
        Self { schema, rotation: Rotation::new(schema.dim) }
    }

    pub fn schema(&self) -> Schema {
        self.schema
    }

    /// How a query's point is compared with other points.
    pub fn scoring(&self) -> Scoring {
        match self.schema.metric {
            Metric::L2 | Metric::Cosine => Scoring::L2,
            Metric::Dot => Scoring::Dot,
        }
    }

    /// Checks that `vector` can be searched for.
    pub fn check_query(&self, vector: &[f32]) -> Result<(), BadVector> {
        if vector.len() != self.schema.dim {
            return Err(BadVector::WrongLength { expected: self.schema.dim, found: vector.len() });
        }
        let length = length(vector);
        if !length.is_finite() {
            let index = vector.iter().take_while(|x| x.is_finite()).count();
            return Err(BadVector::NotFinite { index });
        }
        if length > MAX_LENGTH {
            return Err(BadVector::TooLong);
        }
        if length == 0.0 && self.schema.metric == Metric::Cosine {
            return Err(BadVector::Zero);
        }
        Ok(())
    }

    /// Checks `vector` and returns its stored form.
    pub fn store(&self, vector: &[f32]) -> Result<Vec<u8>, BadVector> {
        self.check_query(vector)?;
        Ok(match self.schema.datatype {
            Datatype::F32 => vector.iter().flat_map(|x| x.to_le_bytes()).collect(),
            Datatype::F16 => self.halve(vector)?.iter().flat_map(|x| x.to_le_bytes()).collect(),
        })
    }

    /// The components of a stored vector.
    pub fn load(&self, stored: &[u8]) -> Vec<f32> {
        self.components(stored).into_vec()
    }

    fn components(&self, stored: &[u8]) -> Components<f32> {
        assert_eq!(stored.len(), self.schema.vector_bytes());
        let mut vector: Components<f32> = smallvec![0.0; self.schema.dim];
        match self.schema.datatype {
            Datatype::F32 => {
                vector
                    .iter_mut()
                    .zip(stored.as_chunks().0)
                    .for_each(|(x, &bytes)| *x = f32::from_le_bytes(bytes));
            }
            Datatype::F16 => {
                let mut halves: Components<f16> = smallvec![f16::ZERO; self.schema.dim];
                halves
                    .iter_mut()
                    .zip(stored.as_chunks().0)
                    .for_each(|(x, &bytes)| *x = f16::from_le_bytes(bytes));
                halves.convert_to_f32_slice(&mut vector);
            }
        }
        vector
    }

    /// The point of a checked vector or query.
    ///
    /// A query is rounded just as it would be if it were stored, so that a search for a saved
    /// vector arrives at that vector's own point, home cell and fingerprint.
    pub fn point(&self, vector: &[f32]) -> Vec<f32> {
        let rounded = match self.schema.datatype {
            Datatype::F32 => None,
            Datatype::F16 => self.halve(vector).ok().map(|halves| halves.to_f32_vec()),
        };
        self.project(rounded.unwrap_or_else(|| vector.to_vec()))
    }

    pub fn point_of_stored(&self, stored: &[u8]) -> Vec<f32> {
        self.project(self.load(stored))
    }

    /// The exact distance, in the collection's metric, from a checked query to a stored vector.
    pub fn distance(&self, query: &[f32], stored: &[u8]) -> f32 {
        let vector = self.components(stored);
        let dot = || precise_dot(query, &vector);
        let distance = match self.schema.metric {
            Metric::L2 => precise_squared_distance(query, &vector),
            Metric::Cosine => (1.0 - dot() / (length(query) * length(&vector))).clamp(0.0, 2.0),
            Metric::Dot => -dot(),
        };
        distance as f32
    }

    /// Puts an exact distance on the scale of a [`Scorer`](crate::Scorer)'s estimates.
    pub fn to_score(&self, distance: f32) -> f32 {
        match self.schema.metric {
            Metric::L2 | Metric::Dot => distance,
            Metric::Cosine => 2.0 * distance,
        }
    }

    fn halve(&self, vector: &[f32]) -> Result<Vec<f16>, BadVector> {
        let mut halves = vec![f16::ZERO; vector.len()];
        halves.convert_from_f32_slice(vector);
        if let Some(index) = halves.iter().position(|x| x.is_infinite()) {
            return Err(BadVector::BeyondF16 { index });
        }
        if self.schema.metric == Metric::Cosine && halves.iter().all(|&x| x == f16::ZERO) {
            return Err(BadVector::Zero);
        }
        Ok(halves)
    }

    fn project(&self, mut vector: Vec<f32>) -> Vec<f32> {
        if self.schema.metric == Metric::Cosine {
            let scale = length(&vector).recip();
            vector.iter_mut().for_each(|x| *x = (f64::from(*x) * scale) as f32);
        }
        self.rotation.apply(vector)
    }
}

fn length(vector: &[f32]) -> f64 {
    precise_dot(vector, vector).sqrt()
}

/// A short hash of a point. It lets a search find an exact match where the codes are too coarse to
/// identify one.
pub fn fingerprint(point: &[f32]) -> u16 {
    // Adding zero turns -0.0 into 0.0.
    let bytes: Vec<u8> = point.iter().flat_map(|x| (x + 0.0).to_le_bytes()).collect();
    xxh3_64(&bytes) as u16
}
