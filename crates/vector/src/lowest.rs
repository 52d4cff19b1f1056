//! Keeps the lowest 16 or 32 of some keys in registers, in order.
//!
//! To insert a key, each place takes the lesser of itself and of the greater of the key and the place
//! below. That needs no branch.

#![allow(unsafe_code)]

use crate::select::Ranked;

/// The most keys that are kept.
pub(crate) const PLACES: usize = 32;
/// Only AVX-512 has a minimum of 64-bit integers. AVX2 holds keys as doubles, whose numbers have so
/// many bits.
const NUMBER_BITS: i32 = 29;

/// Puts the `count` lowest of the first `used` keys first, in order. The first `sorted` are in order already,
/// and are at most `count`. There must be room for [`PLACES`] keys, and their numbers are below `numbers`.
///
/// Returns false, having done nothing, if they are too many or the CPU lacks the instructions.
#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(crate) fn keep_lowest(
    keys: &mut [Ranked],
    (sorted, used): (usize, usize),
    count: usize,
    numbers: usize,
) -> bool {
    if count > PLACES || numbers >> NUMBER_BITS > 0 {
        return false;
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the CPU has the features.
        unsafe {
            match (is_x86_feature_detected!("avx512f"), count <= PLACES / 2) {
                (true, true) => x86::avx512::<2>(keys, sorted, used),
                (true, false) => x86::avx512::<4>(keys, sorted, used),
                (false, true) => x86::avx2::<4>(keys, sorted, used),
                (false, false) => x86::avx2::<8>(keys, sorted, used),
            }
        }
        return true;
    }
    false
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::array::from_fn;

    use zerocopy::transmute;

    use super::{NUMBER_BITS, Ranked};

    #[target_feature(enable = "avx512f")]
    pub fn avx512<const REGISTERS: usize>(keys: &mut [Ranked], sorted: usize, used: usize) {
        let (first, is_sorted) = (&keys.as_chunks::<8>().0[..REGISTERS], (1u64 << sorted) - 1);
        let mut places: [_; REGISTERS] = from_fn(|at| {
            let mask = (is_sorted >> (8 * at)) as u8;
            _mm512_mask_mov_epi64(_mm512_set1_epi64(-1), mask, transmute!(first[at]))
        });
        for &key in &keys[sorted..used] {
            let (key, mut lower) = (_mm512_set1_epi64(transmute!(key)), _mm512_setzero_si512());
            for place in &mut places {
                let rising = _mm512_max_epu64(_mm512_alignr_epi64::<7>(*place, lower), key);
                (lower, *place) = (*place, _mm512_min_epu64(*place, rising));
            }
        }
        keys.as_chunks_mut::<8>()
            .0
            .iter_mut()
            .zip(places)
            .for_each(|(to, all)| *to = transmute!(all));
    }

    #[target_feature(enable = "avx2")]
    pub fn avx2<const REGISTERS: usize>(keys: &mut [Ranked], sorted: usize, used: usize) {
        let number = _mm256_set1_epi64x((1 << NUMBER_BITS) - 1);
        // With this bit set and none above it, any bits are a positive normal double.
        let normal = _mm256_set1_epi64x(1 << (32 + NUMBER_BITS));
        let to_doubles = |keys| {
            let score =
                _mm256_andnot_si256(number, _mm256_srli_epi64::<{ 32 - NUMBER_BITS }>(keys));
            let both = _mm256_or_si256(score, _mm256_and_si256(number, keys));
            _mm256_castsi256_pd(_mm256_or_si256(both, normal))
        };
        let first = &keys.as_chunks::<4>().0[..REGISTERS];
        let mut places: [_; REGISTERS] = from_fn(|at| {
            let left = _mm256_set1_epi64x(sorted as i64 - 4 * at as i64);
            let mask =
                _mm256_castsi256_pd(_mm256_cmpgt_epi64(left, _mm256_setr_epi64x(0, 1, 2, 3)));
            _mm256_blendv_pd(_mm256_set1_pd(f64::MAX), to_doubles(transmute!(first[at])), mask)
        });
        for &key in &keys[sorted..used] {
            let (key, mut lower) =
                (to_doubles(_mm256_set1_epi64x(transmute!(key))), _mm256_setzero_pd());
            for place in &mut places {
                let below =
                    _mm256_shuffle_pd::<5>(_mm256_permute2f128_pd::<0x21>(lower, *place), *place);
                (lower, *place) = (*place, _mm256_min_pd(*place, _mm256_max_pd(below, key)));
            }
        }
        for (to, place) in keys.as_chunks_mut::<4>().0.iter_mut().zip(places) {
            let bits = _mm256_castpd_si256(place);
            let score =
                _mm256_slli_epi64::<{ 32 - NUMBER_BITS }>(_mm256_andnot_si256(number, bits));
            *to = transmute!(_mm256_or_si256(score, _mm256_and_si256(number, bits)));
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn every_kernel_keeps_the_lowest() {
        for sorted in [0, 5, PLACES] {
            let key = |at: u32| Ranked::new((at * 37 % 23) as f32 - 3.0, at << 22);
            let mut keys = Vec::from_iter((0..90).map(key));
            keys[..sorted].sort();
            let (mut by_best, mut expected) = (keys.clone(), keys.clone());
            expected.sort();
            if keep_lowest(&mut by_best, (sorted, 90), PLACES, 90 << 22) {
                // SAFETY: that has shown that the CPU has AVX2.
                unsafe { x86::avx2::<8>(&mut keys, sorted, 90) };
                assert_eq!([&by_best[..PLACES], &keys[..PLACES]], [&expected[..PLACES]; 2]);
            }
        }
    }
}
