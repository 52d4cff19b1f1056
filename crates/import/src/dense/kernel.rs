//! Insertion into a sorted list, which is the build's inner loop beside [`trellis_vector::block`].
#![allow(unsafe_code)]

use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A cache line of a sorted list.
#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
pub struct Line(pub [u64; 8]);

/// Puts `entry` in its place in an ascending list, whose greatest entry drops out. Entries must be
/// the bits of finite, non-negative `f64`s.
#[inline]
pub fn insert(list: &mut [Line], entry: u64) {
    // Only AVX2 needs this, so a test on another processor would not otherwise notice.
    debug_assert!([entry, list[0].0[0]].iter().all(|&bits| bits <= f64::MAX.to_bits()));
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the CPU has the feature.
        return unsafe { x86::insert_avx512(list, entry) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: as above.
        return unsafe { x86::insert_avx2(list, entry) };
    }
    insert_portable(list, entry);
}

fn insert_portable(list: &mut [Line], entry: u64) {
    let entries: &mut [u64] = zerocopy::transmute_mut!(list);
    let at = entries.partition_point(|&other| other < entry);
    if at < entries.len() {
        entries.copy_within(at..entries.len() - 1, at + 1);
        entries[at] = entry;
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::Line;

    /// Each place takes the median of its own entry, the one before it and the new one, which needs
    /// neither a search nor a branch.
    #[target_feature(enable = "avx512f")]
    pub fn insert_avx512(list: &mut [Line], entry: u64) {
        let (entry, mut previous) = (_mm512_set1_epi64(entry as i64), _mm512_setzero_si512());
        for line in list {
            let own: __m512i = transmute!(line.0);
            let before = _mm512_alignr_epi64::<7>(own, previous);
            line.0 = transmute!(_mm512_min_epu64(own, _mm512_max_epu64(before, entry)));
            previous = own;
        }
    }

    /// AVX2 has no minimum of 64-bit integers, but as floats the entries have the same order.
    #[target_feature(enable = "avx2")]
    pub fn insert_avx2(list: &mut [Line], entry: u64) {
        let (entry, mut previous) = (_mm256_set1_pd(f64::from_bits(entry)), _mm256_setzero_pd());
        for line in list {
            let mut halves: [__m256d; 2] = transmute!(line.0);
            for own in &mut halves {
                let rotated = _mm256_permute4x64_pd::<0b10_01_00_11>(*own);
                let before = _mm256_blend_pd::<1>(rotated, previous);
                *own = _mm256_min_pd(_mm256_max_pd(before, entry), *own);
                previous = rotated;
            }
            line.0 = transmute!(halves);
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use super::*;

    #[test]
    fn every_kernel_of_insertion_keeps_the_least_entries_in_order() {
        let entries = (0..60u64).map(|at| (at * 37 % 53) << (at % 3 * 28));
        let mut sorted = Vec::from_iter(entries.clone());
        sorted.sort_unstable();
        let check = |insert: fn(&mut [Line], u64)| {
            let mut list = [Line([f64::MAX.to_bits(); 8]); 6];
            entries.clone().for_each(|entry| insert(&mut list, entry));
            assert_eq!(list.as_bytes(), sorted[..48].as_bytes());
        };
        check(insert);
        check(insert_portable);
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has AVX2.
            check(|list, entry| unsafe { x86::insert_avx2(list, entry) });
        }
    }
}
