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

widest! {
    /// The squared distance in double precision, in which no finite input overflows or underflows.
    pub(crate) fn precise_squared_distance(a: &[f32], b: &[f32]) -> f64 {
        sum(a, b, |a, b| (f64::from(a) - f64::from(b)) * (f64::from(a) - f64::from(b)))
    }
}

widest! {
    /// The dot product in double precision, in which no finite input overflows or underflows.
    pub(crate) fn precise_dot(a: &[f32], b: &[f32]) -> f64 {
        sum(a, b, |a, b| f64::from(a) * f64::from(b))
    }
}

#[inline(always)]
pub(crate) fn sum<T: Copy + Default + AddAssign, B: Copy>(
    a: &[f32],
    b: &[B],
    term: impl Fn(f32, B) -> T,
) -> T {
    assert_eq!(a.len(), b.len());
    let ((a, a_rest), (b, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut lanes = [T::default(); LANES];
    for (a, b) in a.iter().zip(b) {
        for lane in 0..LANES {
            lanes[lane] += term(a[lane], b[lane]);
        }
    }
    // Hides the horizontal sum below from the optimiser, which would otherwise compile the loop
    // above with narrower registers to suit that sum.
    let lanes = std::hint::black_box(lanes);
    let [mut total] = halved(&halved::<T, 2>(&halved::<T, 4>(&halved::<T, 8>(&lanes))));
    for (&a, &b) in a_rest.iter().zip(b_rest) {
        total += term(a, b);
    }
    total
}

/// Adds the upper half of the lanes to the lower.
#[inline(always)]
fn halved<T: Copy + AddAssign, const HALF: usize>(lanes: &[T]) -> [T; HALF] {
    let mut lower = *lanes.first_chunk::<HALF>().expect("twice as many lanes");
    for lane in 0..HALF {
        lower[lane] += lanes[HALF + lane];
    }
    lower
}
