//! Prepares a scorer under L2 in one function. A walk among fine codes prepares hundreds, and at a
//! hundred dimensions the general functions spend most of their instructions on calls and loops.

#![allow(unsafe_code)]

use super::AnchorTerms;

/// Sets the weights and returns the terms, the same to the bit as the general functions' are. Returns
/// `None` if the CPU lacks the instructions. All three must have one length, a multiple of 32.
#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(super) fn prepare_l2(query: &[f32], anchor: &[f32], weights: &mut [i8]) -> Option<AnchorTerms> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the CPU has the feature.
        return Some(unsafe { x86::avx512(query, anchor, weights) });
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: the CPU has the feature.
        return Some(unsafe { x86::avx2(query, anchor, weights) });
    }
    None
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    #[cfg(miri)]
    use crate::missing_in_miri::_mm512_cvtps_epi32;

    use zerocopy::transmute;

    use super::AnchorTerms;
    use crate::code::MIDDLE;

    #[target_feature(enable = "avx512f")]
    pub fn avx512(query: &[f32], anchor: &[f32], weights: &mut [i8]) -> AnchorTerms {
        let both = query.as_chunks::<16>().0.iter().zip(anchor.as_chunks::<16>().0);
        let offsets = both.map(|(&q, &a)| _mm512_sub_ps(transmute!(q), transmute!(a)));
        let (mut sizes, mut squares) = (_mm512_setzero_si512(), _mm512_setzero_ps());
        for offset in offsets.clone() {
            sizes = _mm512_max_epu32(sizes, _mm512_castps_si512(_mm512_abs_ps(offset)));
            squares = _mm512_add_ps(squares, _mm512_mul_ps(offset, offset));
        }
        let unit = unit_for(_mm512_reduce_max_epu32(sizes));
        let (scale, mut totals) = (_mm512_set1_ps(unit.recip()), _mm512_setzero_si512());
        for (weights, offset) in weights.as_chunks_mut::<16>().0.iter_mut().zip(offsets) {
            let whole = _mm512_cvtps_epi32(_mm512_mul_ps(offset, scale));
            *weights = transmute!(_mm512_cvtepi32_epi8(whole));
            totals = _mm512_add_epi32(totals, whole);
        }
        terms(transmute!(squares), unit, _mm512_reduce_add_epi32(totals))
    }

    #[target_feature(enable = "avx2")]
    pub fn avx2(query: &[f32], anchor: &[f32], weights: &mut [i8]) -> AnchorTerms {
        let less = |query: [f32; 16], anchor: [__m256; 2]| {
            let query: [__m256; 2] = transmute!(query);
            [_mm256_sub_ps(query[0], anchor[0]), _mm256_sub_ps(query[1], anchor[1])]
        };
        let both = query.as_chunks::<16>().0.iter().zip(anchor.as_chunks::<16>().0);
        let offsets = both.map(|(&q, &a)| less(q, transmute!(a)));
        let (mut sizes, mut squares) = (_mm256_setzero_si256(), [_mm256_setzero_ps(); 2]);
        for halves in offsets.clone() {
            for (square, offset) in squares.iter_mut().zip(halves) {
                let size =
                    _mm256_and_si256(_mm256_castps_si256(offset), _mm256_set1_epi32(i32::MAX));
                sizes = _mm256_max_epu32(sizes, size);
                *square = _mm256_add_ps(*square, _mm256_mul_ps(offset, offset));
            }
        }
        let unit = unit_for(fold(sizes, |a, b| _mm_max_epu32(a, b)) as u32);
        let (scale, mut totals) = (_mm256_set1_ps(unit.recip()), _mm256_setzero_si256());
        for (weights, [low, high]) in weights.as_chunks_mut::<16>().0.iter_mut().zip(offsets) {
            let low = _mm256_cvtps_epi32(_mm256_mul_ps(low, scale));
            let high = _mm256_cvtps_epi32(_mm256_mul_ps(high, scale));
            let [a, b]: [__m128i; 2] = transmute!(_mm256_packs_epi32(low, high));
            *weights = transmute!(_mm_shuffle_epi32::<0xd8>(_mm_packs_epi16(a, b)));
            totals = _mm256_add_epi32(totals, _mm256_add_epi32(low, high));
        }
        terms(squares, unit, fold(totals, |a, b| _mm_add_epi32(a, b)))
    }

    #[target_feature(enable = "avx2")]
    #[inline]
    fn fold(lanes: __m256i, join: impl Fn(__m128i, __m128i) -> __m128i) -> i32 {
        let four = join(_mm256_castsi256_si128(lanes), _mm256_extracti128_si256::<1>(lanes));
        let two = join(four, _mm_shuffle_epi32::<0x4e>(four));
        _mm_cvtsi128_si32(join(two, _mm_shuffle_epi32::<0xb1>(two)))
    }

    #[inline]
    fn unit_for(largest: u32) -> f32 {
        (f32::from_bits(largest) / 127.0).max(f32::MIN_POSITIVE)
    }

    /// Each step adds the upper half of the lanes to the lower, as `squared_distance` does.
    #[target_feature(enable = "avx2")]
    #[inline]
    fn terms([low, high]: [__m256; 2], unit: f32, total: i32) -> AnchorTerms {
        let [low, high]: [__m128; 2] = transmute!(_mm256_add_ps(low, high));
        let [a, b, c, d]: [f32; 4] = transmute!(_mm_add_ps(low, high));
        let middle_sum = MIDDLE * total as f32;
        AnchorTerms { base: (a + c) + (b + d), unit: -2.0 * unit, middle_sum, anchor_square: 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::*;
    use crate::{Scorer, Scoring};

    #[test]
    fn every_kernel_prepares_a_scorer_alike() {
        for (dim, scale) in [(32, 1.0), (96, 1e17), (96, 1e-21), (160, 0.0), (768, 3.0)] {
            let all = Vec::from_iter(trellis_golden::floats(1).take(2 * dim).map(|x| x * scale));
            let (query, anchor) = all.split_at(dim);
            let general = Scorer::new(Scoring::L2, query, anchor);
            let check = |prepare: &dyn Fn(&mut [i8]) -> Option<AnchorTerms>| {
                let mut weights = vec![0; dim];
                if let Some(terms) = prepare(&mut weights) {
                    assert_eq!(
                        (terms.as_bytes(), &weights),
                        (general.terms.as_bytes(), &general.weights)
                    );
                }
            };
            check(&|weights| prepare_l2(query, anchor, weights));
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the CPU has the feature.
                check(&|weights| Some(unsafe { x86::avx2(query, anchor, weights) }));
            }
        }
    }
}
