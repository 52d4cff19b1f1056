//! Distances between points. Sums run in a fixed number of lanes and are folded in a fixed order,
//! so the compiler can use any vector width without changing a bit of the result.

use std::ops::AddAssign;

use crate::simd::widest;

const LANES: usize = 16;

/// How a query's point is compared with other points. A smaller score is better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Scoring {
    /// The squared distance.
    #[default]
    L2,
    /// The dot product, negated.
    Dot,
}

impl Scoring {
    #[inline]
    pub fn score(self, query: &[f32], point: &[f32]) -> f32 {
        match self {
            Self::L2 => squared_distance(query, point),
            Self::Dot => -dot(query, point),
        }
    }
}

widest! {
    pub fn squared_distance(a: &[f32], b: &[f32]) -> f32 {
        sum(a, b, |a, b| (a - b) * (a - b))
    }
}

widest! {
    pub fn dot(a: &[f32], b: &[f32]) -> f32 {
        sum(a, b, |a, b| a * b)
    }
}

/// A sum in double precision, in which no finite input overflows or vanishes.
#[inline(always)]
pub(crate) fn precise_sum(a: &[f32], b: &[f32], term: impl Fn(f64, f64) -> f64) -> f64 {
    sum(a, b, |a, b| term(a.into(), b.into()))
}

#[inline(always)]
pub(crate) fn sum<T: Copy + Default + AddAssign>(
    a: &[f32],
    b: &[f32],
    term: impl Fn(f32, f32) -> T,
) -> T {
    assert_eq!(a.len(), b.len());
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut lanes = [T::default(); LANES];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..LANES {
            lanes[lane] += term(a[lane], b[lane]);
        }
    }
    // Left to see the fold, the optimiser narrows the loop above to suit it.
    let mut lanes = std::hint::black_box(lanes);
    for width in [8, 4, 2, 1] {
        for lane in 0..width {
            let upper = lanes[lane + width];
            lanes[lane] += upper;
        }
    }
    for (&a, &b) in a_rest.iter().zip(b_rest) {
        lanes[0] += term(a, b);
    }
    lanes[0]
}
