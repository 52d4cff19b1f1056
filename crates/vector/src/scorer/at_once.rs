//! Prepares a scorer under L2 in one AVX-512 function. A walk prepares some two hundred, and at a
//! hundred dimensions the general functions spend most of their instructions on calls and loops.

#![allow(unsafe_code)]

use super::AnchorTerms;

/// Sets the weights and returns the terms, the same to the bit as the general functions' are. Returns
/// `None` if the CPU lacks the instructions, or if the weights need padding.
#[inline]
pub(super) fn prepare_l2(query: &[f32], anchor: &[f32], weights: &mut [i8]) -> Option<AnchorTerms> {
    if query.len() != weights.len() || query.len() != anchor.len() {
        return None;
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the CPU has the feature.
        return Some(unsafe { avx512(query, anchor, weights) });
    }
    None
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn avx512(query: &[f32], anchor: &[f32], weights: &mut [i8]) -> AnchorTerms {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::ROUNDER;
    use crate::code::MIDDLE;

    let parts = query.as_chunks::<16>().0.iter().zip(anchor.as_chunks::<16>().0);
    let (mut sizes, mut squares) = (_mm512_setzero_si512(), _mm512_setzero_ps());
    for (&query, &anchor) in parts.clone() {
        let offset = _mm512_sub_ps(transmute!(query), transmute!(anchor));
        sizes = _mm512_max_epu32(sizes, _mm512_castps_si512(_mm512_abs_ps(offset)));
        squares = _mm512_add_ps(squares, _mm512_mul_ps(offset, offset));
    }
    let unit = (f32::from_bits(_mm512_reduce_max_epu32(sizes)) / 127.0).max(f32::MIN_POSITIVE);

    let (scale, rounder) = (_mm512_set1_ps(unit.recip()), _mm512_set1_ps(ROUNDER));
    let mut totals = _mm512_setzero_si512();
    for (weights, (&query, &anchor)) in weights.as_chunks_mut::<16>().0.iter_mut().zip(parts) {
        let offset = _mm512_sub_ps(transmute!(query), transmute!(anchor));
        let shifted = _mm512_castps_si512(_mm512_add_ps(_mm512_mul_ps(offset, scale), rounder));
        *weights = transmute!(_mm512_cvtepi32_epi8(shifted));
        totals = _mm512_add_epi32(totals, _mm512_sub_epi32(shifted, _mm512_castps_si512(rounder)));
    }

    // Each step adds the upper half of the lanes to the lower, as `squared_distance` does.
    squares = _mm512_add_ps(squares, _mm512_shuffle_f32x4::<0xee>(squares, squares));
    squares = _mm512_add_ps(squares, _mm512_shuffle_f32x4::<0x55>(squares, squares));
    let [a, b, c, d]: [f32; 4] = transmute!(_mm512_castps512_ps128(squares));
    let middle_sum = MIDDLE * _mm512_reduce_add_epi32(totals) as f32;
    AnchorTerms { base: (a + c) + (b + d), unit: -2.0 * unit, middle_sum, anchor_square: 0.0 }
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
            let ((query, anchor), mut weights) = (all.split_at(dim), vec![0; dim]);
            let general = Scorer::new(Scoring::L2, query, anchor);
            if let Some(terms) = prepare_l2(query, anchor, &mut weights) {
                assert_eq!(
                    (terms.as_bytes(), weights),
                    (general.terms.as_bytes(), general.weights)
                );
            }
        }
    }
}
