//! All that depends on the CPU, chosen at run time, and all of this crate's `unsafe`.

#![allow(unsafe_code)]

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
    let start = std::ptr::from_ref(value).cast::<i8>();
    let span = start.addr() % LINE + size_of_val(value).min(512);
    for _offset in (0..span).step_by(LINE) {
        // SAFETY: SSE is part of x86-64, and a prefetch has no effect that a program can see.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(_offset));
        }
    }
}

/// The dot product of packed 4-bit levels with 8-bit weights, in instructions that this CPU has.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Kernel(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Vnni,
}

impl Default for Kernel {
    fn default() -> Self {
        Self::available().next().expect("the portable kernel runs anywhere")
    }
}

impl Kernel {
    /// The kernels that this CPU can run, fastest first. There is no other way to obtain one.
    fn available() -> impl Iterator<Item = Self> {
        let kernels = [
            #[cfg(target_arch = "x86_64")]
            (is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("avx512vnni"))
                .then_some(Instructions::Vnni),
            #[cfg(target_arch = "x86_64")]
            is_x86_feature_detected!("avx2").then_some(Instructions::Avx2),
            Some(Instructions::Portable),
        ];
        kernels.into_iter().flatten().map(Self)
    }

    /// `weights` has one entry for each low half of `levels`, then one for each high half.
    #[inline]
    pub fn weigh(self, levels: &[u8], weights: &[i8]) -> i32 {
        match self.0 {
            Instructions::Portable => weigh_portable(levels, weights),
            // SAFETY: `available` saw the feature.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::weigh_avx2(levels, weights) },
            // SAFETY: `available` saw the features.
            #[cfg(target_arch = "x86_64")]
            Instructions::Vnni => unsafe { x86::weigh_vnni(levels, weights) },
        }
    }

    /// Weighs the levels that end each row.
    pub fn weigh_rows(self, rows: &[u8], row_bytes: usize, weights: &[i8], sums: &mut [i32]) {
        #[cfg(target_arch = "x86_64")]
        if let Instructions::Vnni = self.0 {
            // SAFETY: `available` saw the features.
            return unsafe { x86::weigh_rows_vnni(rows, row_bytes, weights, sums) };
        }
        for (row, sum) in rows.chunks_exact(row_bytes).zip(sums) {
            *sum = self.weigh(&row[row_bytes - weights.len() / 2..], weights);
        }
    }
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

    #[target_feature(enable = "avx2")]
    pub fn weigh_avx2(levels: &[u8], weights: &[i8]) -> i32 {
        let (low, high) = weights.split_at(levels.len());
        let registers = levels.as_chunks::<16>().0.iter();
        let mut sums = _mm256_setzero_si256();
        for ((levels, low), high) in
            registers.zip(low.as_chunks::<16>().0).zip(high.as_chunks::<16>().0)
        {
            // SAFETY: each load reads one array of 16 bytes.
            let (packed, weights) = unsafe {
                let weights = _mm256_loadu2_m128i(high.as_ptr().cast(), low.as_ptr().cast());
                (_mm_loadu_si128(levels.as_ptr().cast()), weights)
            };
            let both = _mm256_set_m128i(_mm_srli_epi16::<4>(packed), packed);
            let pairs = _mm256_maddubs_epi16(_mm256_and_si256(both, _mm256_set1_epi8(15)), weights);
            sums = _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
        }
        let four = _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
        let two = _mm_add_epi32(four, _mm_unpackhi_epi64(four, four));
        _mm_cvtsi128_si32(two) + _mm_extract_epi32::<1>(two)
    }

    #[inline]
    #[target_feature(enable = "avx512vl,avx512vnni")]
    pub fn weigh_vnni(levels: &[u8], weights: &[i8]) -> i32 {
        assert_eq!(weights.len(), 2 * levels.len());
        let (low, high) = weights.split_at(levels.len());
        // A masked 64-byte load would be simpler, but it waits for the next row's cache line too.
        let (wide, rest) = levels.as_chunks::<32>();
        let ((wide_low, rest_low), (wide_high, rest_high)) = (low.as_chunks(), high.as_chunks());
        let nibble = _mm256_set1_epi8(15);
        let weigh = |packed, low, high| {
            let upper = _mm256_and_si256(_mm256_srli_epi16::<4>(packed), nibble);
            let lower = _mm256_and_si256(packed, nibble);
            _mm256_dpbusd_epi32(
                _mm256_dpbusd_epi32(_mm256_setzero_si256(), lower, low),
                upper,
                high,
            )
        };
        let mut sums = _mm256_setzero_si256();
        for ((&packed, &low), &high) in wide.iter().zip(wide_low).zip(wide_high) {
            let (low, high): ([i8; 32], [i8; 32]) = (low, high);
            sums = _mm256_add_epi32(
                sums,
                weigh(transmute!(packed), transmute!(low), transmute!(high)),
            );
        }
        let rests =
            (rest.first_chunk::<16>(), rest_low.first_chunk::<16>(), rest_high.first_chunk::<16>());
        if let (Some(&packed), Some(&low), Some(&high)) = rests {
            let [packed, low, high] = [transmute!(packed), transmute!(low), transmute!(high)];
            let widen = |half| _mm256_zextsi128_si256(half);
            sums = _mm256_add_epi32(sums, weigh(widen(packed), widen(low), widen(high)));
        }
        let sums = _mm_add_epi32(_mm256_castsi256_si128(sums), _mm256_extracti128_si256::<1>(sums));
        let sums = _mm_add_epi32(sums, _mm_unpackhi_epi64(sums, sums));
        _mm_cvtsi128_si32(_mm_add_epi32(sums, _mm_shuffle_epi32::<1>(sums)))
    }

    #[target_feature(enable = "avx512vl,avx512vnni")]
    pub fn weigh_rows_vnni(rows: &[u8], row_bytes: usize, weights: &[i8], sums: &mut [i32]) {
        for (row, sum) in rows.chunks_exact(row_bytes).zip(sums) {
            // The hardware's own prefetcher stops at each page boundary.
            _mm_prefetch::<_MM_HINT_T1>(row.as_ptr().wrapping_add(2048).cast());
            *sum = weigh_vnni(&row[row_bytes - weights.len() / 2..], weights);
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
        fn every_kernel_agrees_with_the_portable_one(
            (levels, weights) in (1..20usize).prop_flat_map(|registers| {
                (vec(any::<u8>(), 16 * registers), vec(any::<i8>(), 32 * registers))
            })
        ) {
            let expected = weigh_portable(&levels, &weights);
            let row = [&[0xff; 16], &levels[..]].concat();
            for kernel in Kernel::available() {
                prop_assert_eq!(kernel.weigh(&levels, &weights), expected);
                let mut sums = [0; 2];
                kernel.weigh_rows(&row.repeat(2), row.len(), &weights, &mut sums);
                prop_assert_eq!(sums, [expected; 2]);
            }
        }
    }
}
