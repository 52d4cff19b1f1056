//! Centres from which no single point can be worked out, and which may so outlive their points.
//!
//! A *coarse centre* is the median of a crowd, rounded to a grid whose step is between an eighth and a
//! quarter of the crowd's spread. One point moves the median by less than a step, and the rounding
//! adds under 1% to a point's squared distance from it.
//!
//! A *coarse mean* is rounded to a grid that is coarser than any one point's pull on it. Subtracting the
//! other points from it then leaves more of the rounding than of the last point.

use crate::distance::squared_distance;
use crate::kmeans::mean;

/// The fewest points of which a coarse centre is made. It stays one while half as many are left.
pub const CROWD: usize = 32;
const STEPS_PER_SPREAD: f32 = 4.0;
const PULLS_PER_STEP: f64 = 8.0;

/// The coarse mean of the points, of which equal ones count once. There is none unless two differ.
pub fn coarse_mean<'a>(points: impl Iterator<Item = &'a [f32]>) -> Option<Vec<f32>> {
    let points = Some(distinct(points)).filter(|points| points.len() > 1)?;
    let exact = mean(points[0].len(), &points);
    let offset = |point: &&[f32]| {
        point.iter().zip(&exact).map(|(&x, &y)| f64::from(x - y).powi(2)).sum::<f64>()
    };
    let reach = (points.iter().map(offset).fold(0.0, f64::max) / exact.len() as f64).sqrt();
    let least_step = PULLS_PER_STEP * reach / points.len() as f64;
    Some(exact.iter().map(|&x| blurred(x.into(), least_step) as f32).collect())
}

/// The points without their repeats.
pub fn distinct<'a>(points: impl Iterator<Item = &'a [f32]>) -> Vec<&'a [f32]> {
    let mut points = Vec::from_iter(points);
    let bits = |point: &'a [f32]| point.iter().map(|x| x.to_bits());
    points.sort_unstable_by(|a, b| bits(a).cmp(bits(b)));
    points.dedup();
    points
}

/// Rounds to a multiple of the first power of two above `least_step`, and keeps no sign of a zero.
pub(crate) fn blurred(x: f64, least_step: f64) -> f64 {
    const EXPONENT: u64 = f64::INFINITY.to_bits();
    let step = 2.0 * f64::from_bits(least_step.max(f64::MIN_POSITIVE).to_bits() & EXPONENT);
    (x / step).round() * step + 0.0
}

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
