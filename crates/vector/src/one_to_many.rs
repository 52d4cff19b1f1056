//! Distances from one point to many, as pruning needs them by the thousand. At a hundred dimensions
//! most of one distance is its horizontal sum, so eight share theirs.

#![allow(unsafe_code)]

use crate::distance::squared_distance;

/// Sets each of `distances` to the [`squared_distance`] from `point` to one of `others`, to the bit.
pub fn squared_distances(point: &[f32], others: &[&[f32]], distances: &mut [f32]) {
    assert_eq!(others.len(), distances.len());
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the CPU has the feature.
        return unsafe { avx512(point, others, distances) };
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the CPU has the feature.
        return unsafe { avx2(point, others, distances) };
    }
    for (distance, other) in distances.iter_mut().zip(others) {
        *distance = squared_distance(point, other);
    }
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn avx512(point: &[f32], others: &[&[f32]], distances: &mut [f32]) {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use crate::kernel::{TOGETHER, unrolled};

    let (whole, _) = point.as_chunks::<16>();
    for (others, distances) in others.chunks(TOGETHER).zip(distances.chunks_mut(TOGETHER)) {
        let last = others.len() - 1;
        let rows = unrolled(|nth| &others[nth.min(last)].as_chunks::<16>().0[..whole.len()]);
        let mut sums = [_mm512_setzero_ps(); TOGETHER];
        for (at, &part) in whole.iter().enumerate() {
            sums = unrolled(|nth| {
                let gap = _mm512_sub_ps(transmute!(part), transmute!(rows[nth][at]));
                _mm512_add_ps(sums[nth], _mm512_mul_ps(gap, gap))
            });
        }
        // Each step adds the upper half of every sum's lanes to the lower, as `squared_distance` does.
        let to_eight = |a, b| {
            _mm512_add_ps(_mm512_shuffle_f32x4::<0x44>(a, b), _mm512_shuffle_f32x4::<0xee>(a, b))
        };
        let to_four = |a, b| {
            _mm512_add_ps(_mm512_shuffle_f32x4::<0x88>(a, b), _mm512_shuffle_f32x4::<0xdd>(a, b))
        };
        let [a, b, c, d, e, f, g, h] = sums;
        let (a, e) =
            (to_four(to_eight(a, b), to_eight(c, d)), to_four(to_eight(e, f), to_eight(g, h)));
        let twos = _mm512_add_ps(_mm512_shuffle_ps::<0x44>(a, e), _mm512_shuffle_ps::<0xee>(a, e));
        let ones = _mm512_add_ps(twos, _mm512_movehdup_ps(twos));
        let order = _mm512_setr_epi32(0, 4, 8, 12, 2, 6, 10, 14, 0, 0, 0, 0, 0, 0, 0, 0);
        let ordered = _mm512_permutexvar_epi32(order, _mm512_castps_si512(ones));
        let totals: [f32; TOGETHER] = transmute!(_mm512_castsi512_si256(ordered));
        match distances.first_chunk_mut() {
            Some(all) => *all = totals,
            None => _ = unrolled(|nth| distances[nth.min(last)] = totals[nth]),
        }
    }
    add_rest(point, others, distances);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn avx2(point: &[f32], others: &[&[f32]], distances: &mut [f32]) {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    let (whole, _) = point.as_chunks::<16>();
    for (others, distances) in others.chunks(4).zip(distances.chunks_mut(4)) {
        let row =
            |nth: usize| &others[nth.min(others.len() - 1)].as_chunks::<16>().0[..whole.len()];
        let (rows, mut sums) = ([row(0), row(1), row(2), row(3)], [[_mm256_setzero_ps(); 2]; 4]);
        for (at, &part) in whole.iter().enumerate() {
            for (sum, row) in sums.iter_mut().zip(rows) {
                let (part, other): ([__m256; 2], [__m256; 2]) =
                    (transmute!(part), transmute!(row[at]));
                for half in 0..2 {
                    let gap = _mm256_sub_ps(part[half], other[half]);
                    sum[half] = _mm256_add_ps(sum[half], _mm256_mul_ps(gap, gap));
                }
            }
        }
        let to_four = |[a, b]: [__m256; 2], [c, d]: [__m256; 2]| {
            let (a, c) = (_mm256_add_ps(a, b), _mm256_add_ps(c, d));
            _mm256_add_ps(
                _mm256_permute2f128_ps::<0x20>(a, c),
                _mm256_permute2f128_ps::<0x31>(a, c),
            )
        };
        let (a, c) = (to_four(sums[0], sums[1]), to_four(sums[2], sums[3]));
        let twos = _mm256_add_ps(_mm256_shuffle_ps::<0x44>(a, c), _mm256_shuffle_ps::<0xee>(a, c));
        let ones: [f32; 8] = transmute!(_mm256_add_ps(twos, _mm256_movehdup_ps(twos)));
        distances.iter_mut().zip([0, 4, 2, 6]).for_each(|(distance, lane)| *distance = ones[lane]);
    }
    add_rest(point, others, distances);
}

/// Adds the components that do not fill a register.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn add_rest(point: &[f32], others: &[&[f32]], distances: &mut [f32]) {
    let (_, rest) = point.as_chunks::<16>();
    for (at, a) in (point.len() - rest.len()..).zip(rest) {
        for (distance, other) in distances.iter_mut().zip(others) {
            *distance += (a - other[at]) * (a - other[at]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_kernel_gives_the_same_distances_together_as_one_by_one() {
        for (dim, count) in [(1, 1), (15, 3), (16, 8), (96, 9), (100, 22), (768, 0)] {
            let all = Vec::from_iter(trellis_golden::floats(1).take(dim * (count + 1)));
            let (points, mut together) = (Vec::from_iter(all.chunks(dim)), vec![0.0; count]);
            squared_distances(points[0], &points[1..], &mut together);
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                let mut narrower = vec![0.0; count];
                // SAFETY: the CPU has the feature.
                unsafe { avx2(points[0], &points[1..], &mut narrower) };
                assert_eq!(narrower, together);
            }
            assert!(
                points[1..].iter().map(|other| squared_distance(other, points[0])).eq(together)
            );
        }
    }
}
