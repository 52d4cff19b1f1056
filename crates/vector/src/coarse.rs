//! Centres from which no single point can be worked out, and which may so outlive their points.
//!
//! A *coarse centre* is the median of a crowd, rounded to a grid whose step is between an eighth and a
//! quarter of the crowd's spread. One point moves the median by less than a step, and the rounding
//! adds under 1% to a point's squared distance from it.

use crate::distance::squared_distance;

/// The fewest points of which a coarse centre is made. It stays one while half as many are left.
pub const CROWD: usize = 32;
const STEPS_PER_SPREAD: f32 = 4.0;

/// The coarse centre of the points, of which there is at least one. If they are too few, or most are
/// equal, it is the most central of them instead.
pub fn centre_of(points: &[Vec<f32>]) -> Vec<f32> {
    let middle = median_point(points);
    let offset = |point: &&Vec<f32>| squared_distance(point, &middle);
    match step(middle.len(), points.iter().map(|point| offset(&point)).collect()) {
        Some(step) if points.len() >= CROWD => middle.iter().map(|&x| round(x, step)).collect(),
        _ => points.iter().min_by(|a, b| offset(a).total_cmp(&offset(b))).expect("a point").clone(),
    }
}

/// The mean of points at these squared distances from it, rounded as a coarse centre is. There is none if they are
/// too few, or one of them could move it by a step.
pub fn coarse_mean(mean: &[f32], squared_offsets: Vec<f32>) -> Option<Vec<f32>> {
    let (count, farthest) =
        (squared_offsets.len(), squared_offsets.iter().copied().reduce(f32::max)?);
    let step = step(mean.len(), squared_offsets)?;
    (count >= CROWD && farthest.sqrt() < step * count as f32)
        .then(|| mean.iter().map(|&x| round(x, step)).collect())
}

/// Whether `centre` is coarse for points at these squared distances from it. Their spread may have
/// doubled since it was made.
pub fn is_coarse(centre: &[f32], squared_offsets: impl ExactSizeIterator<Item = f32>) -> bool {
    squared_offsets.len() >= CROWD / 2
        && step(centre.len(), squared_offsets.collect())
            .is_some_and(|step| centre.iter().all(|&x| round(x, step / 2.0) == x))
}

/// The component-wise median of at least one point.
pub fn median_point(points: &[Vec<f32>]) -> Vec<f32> {
    (0..points[0].len()).map(|at| median(points.iter().map(|point| point[at]).collect())).collect()
}

/// The grid's step, a power of two. There is none if the spread is zero or has overflowed.
fn step(dim: usize, squared_offsets: Vec<f32>) -> Option<f32> {
    const EXPONENT: u32 = f32::INFINITY.to_bits();
    let most = (median(squared_offsets) / dim as f32).sqrt() / STEPS_PER_SPREAD;
    most.is_normal().then(|| f32::from_bits(most.to_bits() & EXPONENT))
}

fn round(x: f32, step: f32) -> f32 {
    ((f64::from(x) / f64::from(step)).round() * f64::from(step)) as f32
}

fn median(mut values: Vec<f32>) -> f32 {
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f32::total_cmp).1
}
