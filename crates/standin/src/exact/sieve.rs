//! Rules out pairs of a query and a row that are too far apart, usually from their first components
//! alone. It works on a *tile* at a time: a few queries against a few rows.
//!
//! Under every metric, a distance is half the squared distance between rescaled vectors, plus one
//! term for each vector. A sum over only some of the components is a lower bound. So a tile is
//! summed in stages, and abandoned as soon as every pair in it is farther apart than its query's
//! limit.

use std::array::from_fn;
use std::f32::consts::SQRT_2;
use std::hint::black_box;

use trellis_types::Metric;

/// A tile's sums fill eight AVX-512 registers.
const ROWS: usize = 32;
const QUERIES: usize = 4;
const STAGE_COMPONENTS: usize = 16;
/// A generous bound on the rounding error of a sum, relative to the squared norms.
const ROUNDING: f32 = 1e-5;

/// Rescaled vectors, side by side in groups of `N`.
pub struct Tiles<const N: usize> {
    count: usize,
    stages_per_tile: usize,
    stages: Vec<SieveStage<N>>,
}

pub type QueryTiles = Tiles<QUERIES>;
pub type RowTiles = Tiles<ROWS>;

#[derive(Clone)]
#[repr(C, align(64))]
struct SieveStage<const N: usize> {
    components: [[f32; N]; STAGE_COMPONENTS],
    /// For each vector, its own term in the distance, plus half the squares of its components up to
    /// the end of this stage.
    bases: [f32; N],
}

/// Takes a query and a row that may be within the query's limit, and returns its new limit.
pub type OnCandidate<'a> = &'a mut dyn FnMut(usize, usize) -> f32;

impl<const N: usize> Tiles<N> {
    pub fn new(metric: Metric, dim: usize, vectors: &[f32]) -> Self {
        let count = vectors.len() / dim;
        let stages_per_tile = dim.div_ceil(STAGE_COMPONENTS);
        let vacant =
            SieveStage { components: [[0.0; N]; STAGE_COMPONENTS], bases: [f32::INFINITY; N] };
        let mut stages = vec![vacant; count.div_ceil(N) * stages_per_tile];
        let square = |part: &[f32]| part.iter().map(|x| x * x).sum::<f32>();
        for (position, vector) in vectors.chunks_exact(dim).enumerate() {
            let whole: f32 = vector.chunks(STAGE_COMPONENTS).map(square).sum();
            let (scale, mut base) = match metric {
                Metric::L2 => (SQRT_2, -whole * ROUNDING),
                Metric::Cosine => (whole.sqrt().recip(), -ROUNDING),
                Metric::Dot => (1.0, -whole * (0.5 + ROUNDING)),
            };
            let (tile, lane) = (position / N, position % N);
            let stages = &mut stages[tile * stages_per_tile..];
            for (stage, part) in stages.iter_mut().zip(vector.chunks(STAGE_COMPONENTS)) {
                stage.components.iter_mut().zip(part).for_each(|(all, x)| all[lane] = x * scale);
                base += 0.5 * scale * scale * square(part);
                stage.bases[lane] = base;
            }
        }
        Self { count, stages_per_tile, stages }
    }

    fn iter(&self) -> impl Iterator<Item = (usize, &[SieveStage<N>])> {
        (0..).step_by(N).zip(self.stages.chunks_exact(self.stages_per_tile))
    }
}

/// Calls `found` for every pair whose distance is at most its query's limit, and for a few more.
#[allow(unsafe_code)]
pub fn sift(queries: &QueryTiles, rows: &RowTiles, limits: &mut [f32], found: OnCandidate) {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f")]
        fn avx512(queries: &QueryTiles, rows: &RowTiles, limits: &mut [f32], found: OnCandidate) {
            sift_with(queries, rows, limits, found, f32::mul_add);
        }
        #[target_feature(enable = "avx2,fma")]
        fn avx2(queries: &QueryTiles, rows: &RowTiles, limits: &mut [f32], found: OnCandidate) {
            sift_with(queries, rows, limits, found, f32::mul_add);
        }

        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the CPU has the feature.
            return unsafe { avx512(queries, rows, limits, found) };
        }
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
            // SAFETY: the CPU has the features.
            return unsafe { avx2(queries, rows, limits, found) };
        }
    }
    sift_with(queries, rows, limits, found, |a, b, sum| a * b + sum);
}

#[inline(always)]
fn sift_with(
    queries: &QueryTiles,
    rows: &RowTiles,
    limits: &mut [f32],
    found: OnCandidate,
    multiply_add: impl Fn(f32, f32, f32) -> f32 + Copy,
) {
    for ((first_query, query_tile), limits) in queries.iter().zip(limits.chunks_mut(QUERIES)) {
        for (first_row, row_tile) in rows.iter() {
            let tile_limits = from_fn(|query| limits.get(query).copied().unwrap_or(0.0));
            let Some(bounds) = bounds(query_tile, row_tile, tile_limits, multiply_add) else {
                continue;
            };
            for ((query, limit), bounds) in (first_query..).zip(&mut *limits).zip(bounds) {
                for (row, bound) in (first_row..rows.count).zip(bounds) {
                    if bound <= *limit {
                        *limit = found(query, row);
                    }
                }
            }
        }
    }
}

/// The lower bounds on the distances of a tile's pairs, or `None` if all are over their limits.
#[inline(always)]
fn bounds(
    queries: &[SieveStage<QUERIES>],
    rows: &[SieveStage<ROWS>],
    limits: [f32; QUERIES],
    multiply_add: impl Fn(f32, f32, f32) -> f32,
) -> Option<[[f32; ROWS]; QUERIES]> {
    let mut products = [[0.0; ROWS]; QUERIES];
    for (queries, rows) in queries.iter().zip(rows) {
        // The optimiser does not vectorise this loop if it can unroll it, or if there is an inner
        // loop over the queries. Hence the `black_box` and the four named sums.
        let [mut a, mut b, mut c, mut d] = products;
        for (own, others) in queries.components.iter().zip(black_box(&rows.components[..])) {
            for (row, &other) in others.iter().enumerate() {
                a[row] = multiply_add(own[0], other, a[row]);
                b[row] = multiply_add(own[1], other, b[row]);
                c[row] = multiply_add(own[2], other, c[row]);
                d[row] = multiply_add(own[3], other, d[row]);
            }
        }
        products = [a, b, c, d];
        let limit: [f32; QUERIES] = from_fn(|query| limits[query] - queries.bases[query]);
        let mut near = 0;
        for (row, base) in rows.bases.iter().enumerate() {
            let is_near = |sums: &[f32; ROWS], query: usize| base - sums[row] <= limit[query];
            near += u32::from(is_near(&a, 0) | is_near(&b, 1) | is_near(&c, 2) | is_near(&d, 3));
        }
        if near == 0 {
            return None;
        }
    }
    let (queries, rows) = (queries.last()?, rows.last()?);
    Some(from_fn(|query| {
        from_fn(|row| rows.bases[row] - products[query][row] + queries.bases[query])
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_widest_sieve_passes_the_near_rows_and_no_far_one() {
        let rows: Vec<f32> = (0..ROWS + 3).flat_map(|row| [row as f32, 0.0]).collect();
        let (query, mut found) = ([ROWS as f32, 0.0], Vec::new());
        let (query, rows) = (Tiles::new(Metric::L2, 2, &query), Tiles::new(Metric::L2, 2, &rows));
        sift(&query, &rows, &mut [2.0], &mut |_, row| {
            found.push(row);
            2.0
        });
        assert_eq!(found, [ROWS - 1, ROWS, ROWS + 1]);
    }
}
