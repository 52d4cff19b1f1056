//! All that depends on the CPU, chosen at run time, and all of this crate's `unsafe`.

#![allow(unsafe_code)]

use std::array::from_fn;

/// Compiles a function for AVX-512, AVX2 and the baseline, and calls the widest that the CPU has.
/// Rust never reorders or fuses floating-point operations, so the three agree to the bit.
macro_rules! widest {
    ($(#[$doc:meta])* $vis:vis fn $name:ident($($arg:ident: $type:ty),*) $(-> $out:ty)? $body:block) => {
        $(#[$doc])*
        #[inline]
        #[allow(unsafe_code)]
        $vis fn $name($($arg: $type),*) $(-> $out)? {
            #[cfg(target_arch = "x86_64")]
            {
                #[target_feature(enable = "avx512bw")]
                fn avx512($($arg: $type),*) $(-> $out)? $body
                #[target_feature(enable = "avx2")]
                fn avx2($($arg: $type),*) $(-> $out)? $body

                if is_x86_feature_detected!("avx512bw") {
                    // SAFETY: the CPU has the feature.
                    return unsafe { avx512($($arg),*) };
                }
                if is_x86_feature_detected!("avx2") {
                    // SAFETY: the CPU has the feature.
                    return unsafe { avx2($($arg),*) };
                }
            }
            fn baseline($($arg: $type),*) $(-> $out)? $body
            baseline($($arg),*)
        }
    };
}
pub(crate) use widest;

/// Asks the CPU to start loading `value`, or the first few cache lines of a long one. They go to
/// the second-level cache, which can wait for three times as many lines at once as the first.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    const LINE: usize = 64;
    let (start, bytes) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value).min(8 * LINE));
    prefetch_line(start);
    if bytes > 8 {
        (LINE..bytes).step_by(LINE).for_each(|offset| prefetch_line(start.wrapping_add(offset)));
        prefetch_line(start.wrapping_add(bytes - 1));
    }
}

#[inline(always)]
fn prefetch_line(_address: *const i8) {
    // SAFETY: SSE is part of x86-64, and a prefetch has no effect that a program can see.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address);
    }
}

/// How many codes are scored at once. Summing across a register costs as much as a short
/// dot product does, and eight registers can be summed together for the price of two.
pub const TOGETHER: usize = 8;

/// The dot products of packed 4-bit levels with 8-bit weights. Each `weights` has one entry for each
/// low half of its `levels`, then one for each high half. All `levels` are equally long.
#[inline]
pub(crate) fn weigh(levels: [&[u8]; TOGETHER], weights: [&[i8]; TOGETHER]) -> [i32; TOGETHER] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the CPU has the feature.
        return unsafe { x86::weigh(levels, weights) };
    }
    from_fn(|i| weigh_portable(levels[i], weights[i]))
}

/// Weighs the levels that end each row, [`TOGETHER`] rows at a time, and passes those rows and their
/// sums to `finish`. Returns the rows that are left over.
#[inline]
pub(crate) fn weigh_rows<'a>(
    rows: &'a [u8],
    row_bytes: usize,
    weights: &[i8],
    mut finish: impl FnMut(&[u8], [i32; TOGETHER]),
) -> &'a [u8] {
    let (whole, rest) = rows.split_at(rows.len() - rows.len() % (TOGETHER * row_bytes));
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the CPU has the feature.
        unsafe { x86::weigh_rows(whole, row_bytes, weights, finish) };
        return rest;
    }
    for rows in whole.chunks_exact(TOGETHER * row_bytes) {
        let levels = |i: usize| &rows[(i + 1) * row_bytes - weights.len() / 2..(i + 1) * row_bytes];
        finish(rows, from_fn(|i| weigh_portable(levels(i), weights)));
    }
    rest
}

fn weigh_portable(levels: &[u8], weights: &[i8]) -> i32 {
    let (low, high) = weights.split_at(levels.len());
    let term = |((&byte, &low), &high): ((&u8, &i8), &i8)| {
        i32::from(i16::from(byte & 15) * i16::from(low) + i16::from(byte >> 4) * i16::from(high))
    };
    levels.iter().zip(low).zip(high).map(term).sum()
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::{TOGETHER, prefetch_line};

    /// A product is at most 15 × 128, and a lane gains four for every 16 bytes of levels.
    const BYTES_BEFORE_OVERFLOW: usize = 64;

    #[target_feature(enable = "avx2")]
    pub fn weigh(levels: [&[u8]; TOGETHER], weights: [&[i8]; TOGETHER]) -> [i32; TOGETHER] {
        let bytes = levels[0].len();
        assert!(bytes.is_multiple_of(16));
        assert!((0..TOGETHER).all(|i| levels[i].len() == bytes && weights[i].len() == 2 * bytes));
        // SAFETY: the lengths have been checked.
        unsafe { weigh_unchecked(|i| levels[i].as_ptr(), |i| weights[i].as_ptr(), bytes) }
    }

    #[target_feature(enable = "avx2")]
    pub fn weigh_rows(
        rows: &[u8],
        row_bytes: usize,
        weights: &[i8],
        mut finish: impl FnMut(&[u8], [i32; TOGETHER]),
    ) {
        let bytes = weights.len() / 2;
        assert!(bytes.is_multiple_of(16) && bytes <= row_bytes);
        for rows in rows.chunks_exact(TOGETHER * row_bytes) {
            let row = |i: usize| rows.as_ptr().wrapping_add(i * row_bytes);
            // The hardware's own prefetcher stops at each page boundary.
            (0..TOGETHER).for_each(|i| prefetch_line(row(i).wrapping_add(2048).cast()));
            let levels = |i: usize| row(i + 1).wrapping_sub(bytes);
            // SAFETY: each of these rows ends with `bytes` of levels.
            finish(rows, unsafe { weigh_unchecked(levels, |_| weights.as_ptr(), bytes) });
        }
    }

    /// Each register works on two dot products, one in either half.
    ///
    /// # Safety
    /// The CPU has AVX2, `bytes` is a multiple of 16, each of `levels` points at that many bytes,
    /// and each of `weights` at twice as many.
    #[inline(always)]
    unsafe fn weigh_unchecked(
        levels: impl Fn(usize) -> *const u8,
        weights: impl Fn(usize) -> *const i8,
        bytes: usize,
    ) -> [i32; TOGETHER] {
        // SAFETY: every load is of 16 bytes, within what the caller has promised.
        unsafe {
            let (nibble, one) = (_mm256_set1_epi8(15), _mm256_set1_epi16(1));
            let mut totals = [_mm256_setzero_si256(); 4];
            let mut at = 0;
            while at < bytes {
                let end = bytes.min(at + BYTES_BEFORE_OVERFLOW);
                let mut sums = [_mm256_setzero_si256(); 4];
                while at < end {
                    for (i, sum) in sums.iter_mut().enumerate() {
                        let (first, second) = (weights(i).add(at), weights(i + 4).add(at));
                        let low_weights = _mm256_loadu2_m128i(second.cast(), first.cast());
                        let high_weights =
                            _mm256_loadu2_m128i(second.add(bytes).cast(), first.add(bytes).cast());
                        let packed = _mm256_loadu2_m128i(
                            levels(i + 4).add(at).cast(),
                            levels(i).add(at).cast(),
                        );
                        let low = _mm256_and_si256(packed, nibble);
                        let high = _mm256_and_si256(_mm256_srli_epi16::<4>(packed), nibble);
                        *sum = _mm256_add_epi16(*sum, _mm256_maddubs_epi16(low, low_weights));
                        *sum = _mm256_add_epi16(*sum, _mm256_maddubs_epi16(high, high_weights));
                    }
                    at += 16;
                }
                for (total, sum) in totals.iter_mut().zip(sums) {
                    *total = _mm256_add_epi32(*total, _mm256_madd_epi16(sum, one));
                }
            }
            let [a, b, c, d] = totals;
            transmute!(_mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d)))
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_kernels_agree_with_the_portable_one(
            cases in (1..20usize).prop_flat_map(|registers| {
                let level = prop_oneof![any::<u8>(), Just(0xff)];
                let weight = prop_oneof![any::<i8>(), Just(-128)];
                vec((vec(level, 16 * registers), vec(weight, 32 * registers)), TOGETHER)
            })
        ) {
            let levels: [&[u8]; TOGETHER] = from_fn(|i| &cases[i].0[..]);
            let weights: [&[i8]; TOGETHER] = from_fn(|i| &cases[i].1[..]);
            prop_assert_eq!(weigh(levels, weights), from_fn(|i| weigh_portable(levels[i], weights[i])));

            let rows = levels.map(|levels| [&[0xff; 5], levels].concat()).concat();
            let mut found = Vec::new();
            weigh_rows(&rows, rows.len() / TOGETHER, weights[0], |_, sums| found.extend(sums));
            prop_assert_eq!(found, levels.map(|levels| weigh_portable(levels, weights[0])));
        }
    }

    #[test]
    fn the_largest_products_do_not_overflow() {
        let (levels, weights) = (&[0xff; 2048][..], &[-128; 4096][..]);
        assert_eq!(weigh([levels; TOGETHER], [weights; TOGETHER]), [-128 * 15 * 4096; TOGETHER]);
    }
}
