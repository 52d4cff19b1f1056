//! A vertex's *radius*: the mean squared length of its shortest edges.
//!
//! It says how dense the data is at the vertex. Pruning uses it to demote hubs, and a search uses
//! it to tell whether its query lies off the data.

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use trellis_types::Address;
use trellis_vector::squared_distance;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::graph::Graph;
use crate::slab::DEGREE_LIMIT;

/// How many edges a radius is the mean of.
const NEAREST_EDGES: usize = 8;
/// A radius keeps an `f32`'s exponent and eight bits of its mantissa.
const DROPPED_BITS: u32 = 15;

/// A radius in 16 bits. That of a fresh vertex, or of one from formats 3 to 6, is unknown.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(transparent)]
#[serde(transparent)]
pub struct Radius(u16);

impl Radius {
    pub const UNKNOWN: Self = Self(0);

    /// The radius of a vertex whose edges have these squared lengths, in any order. Edges to its
    /// exact copies do not count. With no other edge, the radius is known to be zero.
    pub fn of(lengths: impl IntoIterator<Item = f32>) -> Self {
        Self::of_nearest(lengths, NEAREST_EDGES)
    }

    /// As [`Self::of`], from only some of a vertex's `degree` edges.
    pub(crate) fn of_sample(lengths: &[f32], degree: usize) -> Self {
        let nearest = (NEAREST_EDGES * lengths.len()).div_ceil(degree.max(1));
        if lengths.is_empty() {
            Self::UNKNOWN
        } else {
            Self::of_nearest(lengths.iter().copied(), nearest)
        }
    }

    fn of_nearest(lengths: impl IntoIterator<Item = f32>, nearest: usize) -> Self {
        let lengths = lengths.into_iter().filter(|&length| length > 0.0).take(DEGREE_LIMIT);
        let mut lengths = ArrayVec::<u32, DEGREE_LIMIT>::from_iter(lengths.map(f32::to_bits));
        lengths.sort_unstable();
        lengths.truncate(nearest);
        let share = |&bits: &u32| f32::from_bits(bits) / lengths.len() as f32;
        let mean = lengths.iter().map(share).fold(0.0, |sum, share| sum + share);
        Self(1 + (mean.to_bits() >> DROPPED_BITS) as u16)
    }

    /// The mean squared length, unless it is unknown.
    #[inline]
    pub fn get(self) -> Option<f32> {
        self.0.checked_sub(1).map(|bits| f32::from_bits(u32::from(bits) << DROPPED_BITS))
    }
}

impl Graph {
    /// A vertex's radius. One that is unknown is measured, from the codes at the ends of the
    /// edges that stay in this partition. It is zero if there is none.
    pub fn radius(&self, address: Address) -> f32 {
        let Some((slab, index)) = self.find(address) else { return 0.0 };
        let measure = || {
            let (centre, mut point) = (slab.point(index), vec![0.0; self.dim()]);
            let targets = slab.neighbours(index).filter_map(|target| self.find(target));
            let lengths = targets.map(|(slab, index)| {
                slab.decode(index, &mut point);
                squared_distance(&centre, &point)
            });
            let lengths = ArrayVec::<f32, DEGREE_LIMIT>::from_iter(lengths);
            Radius::of_sample(&lengths, slab.neighbours(index).len()).get()
        };
        slab.radius(index).get().or_else(measure).unwrap_or(0.0)
    }
}
