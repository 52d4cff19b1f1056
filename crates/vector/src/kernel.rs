//! The integer dot product of a code's levels with a query's weights, for each kind of CPU.
//!
//! At a hundred dimensions the product itself is a few instructions, and a call, a loop or a
//! horizontal sum would each cost as much. So the caller's own loop is compiled once for each kind
//! of CPU and for each short length, and eight products share their horizontal sums.

#![allow(unsafe_code)]

mod cross;

use zerocopy::{FromBytes, Immutable, IntoBytes};

/// How many dot products are computed in one call.
pub(crate) const TOGETHER: usize = 8;

/// How many heads are transposed in one call. A head is four 32-bit words.
pub(crate) const LANES: usize = 2 * TOGETHER;
pub(crate) const HEAD_BYTES: usize = 16;
type Heads = [[u8; HEAD_BYTES]; LANES];

/// Four bytes of each of sixteen codes, in one cache line.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
pub(crate) struct Words(pub [[u8; 4]; LANES]);

/// Packed 4-bit levels, and their 8-bit weights: one for each low half, then one for each high half.
type Pair<'a> = (&'a [u8], &'a [i8]);

/// Computes dot products of one length. A `Kernel` is constructed only if the CPU has its
/// instructions.
#[derive(Clone, Copy)]
pub(crate) struct Kernel {
    instructions: Instructions,
    bytes: usize,
}

#[derive(Clone, Copy)]
enum Instructions {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "aarch64")]
    Neon,
}

/// Runs `work`, which should be `#[inline(always)]`, with the best kernel for `bytes` of levels.
#[inline(always)]
pub(crate) fn with_kernel(bytes: usize, work: impl FnOnce(Kernel)) {
    assert!(bytes.is_multiple_of(16));
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512bw,avx512vnni,popcnt,bmi1,bmi2")]
        fn avx512(bytes: usize, work: impl FnOnce(Kernel)) {
            with_known_length(Instructions::Avx512, bytes, work);
        }
        #[target_feature(enable = "avx2,popcnt,bmi1,bmi2")]
        fn avx2(bytes: usize, work: impl FnOnce(Kernel)) {
            with_known_length(Instructions::Avx2, bytes, work);
        }

        let has_bmi = is_x86_feature_detected!("bmi1") && is_x86_feature_detected!("bmi2");
        if has_bmi && is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vnni")
        {
            // SAFETY: the CPU has the features, and every such CPU has POPCNT.
            return unsafe { avx512(bytes, work) };
        }
        if has_bmi && is_x86_feature_detected!("avx2") {
            // SAFETY: as above.
            return unsafe { avx2(bytes, work) };
        }
    }
    #[cfg(target_arch = "aarch64")]
    if cfg!(target_feature = "neon") {
        return with_known_length(Instructions::Neon, bytes, work);
    }
    work(Kernel { instructions: Instructions::Portable, bytes });
}

/// Calls `work` with the length as a constant, for up to 128 dimensions, so that the compiler can
/// unroll its loops.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
#[inline(always)]
fn with_known_length(instructions: Instructions, bytes: usize, work: impl FnOnce(Kernel)) {
    match bytes {
        16 => work(Kernel { instructions, bytes: 16 }),
        32 => work(Kernel { instructions, bytes: 32 }),
        48 => work(Kernel { instructions, bytes: 48 }),
        64 => work(Kernel { instructions, bytes: 64 }),
        _ => work(Kernel { instructions, bytes }),
    }
}

impl Kernel {
    /// How many bytes of levels a product has.
    #[inline(always)]
    pub fn bytes(self) -> usize {
        self.bytes
    }

    /// The first word of every head, then the second of each, and so on.
    #[inline(always)]
    pub fn transpose(self, heads: &Heads) -> [[u32; LANES]; 4] {
        #[cfg(target_arch = "x86_64")]
        match self.instructions {
            // SAFETY: the CPU has the instructions.
            Instructions::Avx512 => return unsafe { x86::transpose_avx512(heads) },
            // SAFETY: the CPU has the instructions.
            Instructions::Avx2 => return unsafe { x86::transpose_avx2(heads) },
            Instructions::Portable => {}
        }
        let heads: [[u32; 4]; LANES] = zerocopy::transmute!(*heads);
        let mut words = [[0; LANES]; 4];
        for (lane, head) in heads.into_iter().enumerate() {
            [words[0][lane], words[1][lane], words[2][lane], words[3][lane]] = head;
        }
        words
    }

    /// A bit for each of the values that is under `cut`.
    #[inline(always)]
    pub fn below(self, values: [f32; LANES], cut: f32) -> u16 {
        match self.instructions {
            // SAFETY: the CPU has the instructions.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::below_avx2(values, cut) },
            // SAFETY: the CPU has the instructions.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::below_avx512(values, cut) },
            _ => (0..LANES).fold(0, |bits, at| bits | u16::from(values[at] < cut) << at),
        }
    }

    /// The products of sixteen codes, whose levels are interleaved in `lines`, with the same weights.
    #[inline(always)]
    pub fn weigh_lanes(self, lines: &[Words], weights: &[i8]) -> [i32; LANES] {
        assert!(4 * lines.len() == self.bytes && weights.len() == 2 * self.bytes);
        let (low, high) = weights.as_chunks::<4>().0.split_at(lines.len());
        match self.instructions {
            Instructions::Portable => std::array::from_fn(|lane| {
                let part = |at: usize| {
                    weigh_portable((&lines[at].0[lane], [low[at], high[at]].as_flattened()))
                };
                (0..lines.len()).map(part).sum()
            }),
            // SAFETY: the CPU has the instructions.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::weigh_lanes_avx2(lines, low, high) },
            // SAFETY: the CPU has the instructions.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::weigh_lanes_avx512(lines, low, high) },
            // SAFETY: the CPU has the instructions.
            #[cfg(target_arch = "aarch64")]
            Instructions::Neon => unsafe { weigh_lanes_neon(lines, low, high) },
        }
    }

    #[inline(always)]
    pub fn weigh(self, pairs: [Pair; TOGETHER]) -> [i32; TOGETHER] {
        for (levels, weights) in pairs {
            assert!(levels.len() == self.bytes && weights.len() == 2 * self.bytes);
        }
        match self.instructions {
            Instructions::Portable => pairs.map(weigh_portable),
            // SAFETY: the CPU has the instructions, and the lengths have been checked.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::weigh_avx2(pairs, self.bytes) },
            // SAFETY: the CPU has the instructions, and the lengths have been checked.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::weigh_avx512(pairs, self.bytes) },
            // SAFETY: the CPU has the instructions.
            #[cfg(target_arch = "aarch64")]
            Instructions::Neon => unsafe { weigh_neon(pairs) },
        }
    }
}

/// As `array::from_fn`, whose loop the compiler may keep, and with it the array in memory.
#[inline(always)]
pub(crate) fn unrolled<T>(mut make: impl FnMut(usize) -> T) -> [T; TOGETHER] {
    [make(0), make(1), make(2), make(3), make(4), make(5), make(6), make(7)]
}

fn weigh_portable((levels, weights): Pair) -> i32 {
    let (low, high) = weights.split_at(levels.len());
    let term = |((&byte, &low), &high): ((&u8, &i8), &i8)| {
        i32::from(i16::from(byte & 15) * i16::from(low) + i16::from(byte >> 4) * i16::from(high))
    };
    levels.iter().zip(low).zip(high).map(term).sum()
}

#[cfg(target_arch = "aarch64")]
#[target_feature(enable = "neon")]
#[inline]
fn weigh_neon(pairs: [Pair; TOGETHER]) -> [i32; TOGETHER] {
    use std::arch::aarch64::*;

    use zerocopy::transmute;

    let mut totals = [vdupq_n_s32(0); TOGETHER];
    for (total, (levels, weights)) in totals.iter_mut().zip(pairs) {
        let (low, high) = weights.split_at(levels.len());
        let weights = low.as_chunks::<16>().0.iter().zip(high.as_chunks::<16>().0);
        for (&packed, (&low, &high)) in levels.as_chunks::<16>().0.iter().zip(weights) {
            let packed: uint8x16_t = transmute!(packed);
            // A 16-bit lane receives four products, each of at most 15 × 128.
            let mut sum = vdupq_n_s16(0);
            for (levels, weights) in
                [(vandq_u8(packed, vdupq_n_u8(15)), low), (vshrq_n_u8::<4>(packed), high)]
            {
                let (levels, weights) = (vreinterpretq_s8_u8(levels), transmute!(weights));
                sum = vmlal_s8(sum, vget_low_s8(levels), vget_low_s8(weights));
                sum = vmlal_high_s8(sum, levels, weights);
            }
            *total = vpadalq_s16(*total, sum);
        }
    }
    let [a, b, c, d, e, f, g, h] = totals;
    let first = vpaddq_s32(vpaddq_s32(a, b), vpaddq_s32(c, d));
    transmute!([first, vpaddq_s32(vpaddq_s32(e, f), vpaddq_s32(g, h))])
}

#[cfg(target_arch = "aarch64")]
#[target_feature(enable = "neon")]
#[inline]
fn weigh_lanes_neon(lines: &[Words], low: &[[i8; 4]], high: &[[i8; 4]]) -> [i32; LANES] {
    use std::arch::aarch64::*;

    use zerocopy::transmute;

    let mut totals = [vdupq_n_s32(0); 4];
    for (at, &line) in lines.iter().enumerate() {
        let (low, high): (int8x16_t, int8x16_t) =
            (transmute!([low[at]; 4]), transmute!([high[at]; 4]));
        let quarters: [uint8x16_t; 4] = transmute!(line);
        for (total, packed) in totals.iter_mut().zip(quarters) {
            let lows = vreinterpretq_s8_u8(vandq_u8(packed, vdupq_n_u8(15)));
            let highs = vreinterpretq_s8_u8(vshrq_n_u8::<4>(packed));
            let first = vmull_s8(vget_low_s8(lows), vget_low_s8(low));
            let first = vmlal_s8(first, vget_low_s8(highs), vget_low_s8(high));
            let second = vmlal_high_s8(vmull_high_s8(lows, low), highs, high);
            *total = vpadalq_s16(*total, vpaddq_s16(first, second));
        }
    }
    transmute!(totals)
}

/// # Safety
/// For each function, the CPU has its instructions, `bytes` is a multiple of 16, and each pair
/// has that many bytes of levels and twice as many weights.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    #[cfg(miri)]
    use crate::missing_in_miri::_mm512_cmplt_ps_mask;

    use zerocopy::transmute;

    use super::{Heads, LANES, Pair, TOGETHER, Words};

    /// How many bytes of levels can be summed in 16-bit lanes. A level times a weight is at most 15
    /// × 128, and each lane receives four such terms for every 16 bytes of levels.
    const BYTES_BEFORE_OVERFLOW: usize = 64;

    #[inline(always)]
    pub unsafe fn weigh_avx512(pairs: [Pair; TOGETHER], bytes: usize) -> [i32; TOGETHER] {
        // SAFETY: a load covers the 64 bytes before offset `end`, and the mask leaves out any of
        // them that lie before the start of the slice.
        unsafe {
            let nibble = _mm512_set1_epi8(15);
            let mut totals = [_mm512_setzero_si512(); TOGETHER];
            // The loads work back from the end of the levels, because a row ends where a cache line
            // ends. A load that reached into the next line would wait for that line, even with
            // those bytes masked off.
            let mut end = bytes;
            while end > 0 {
                let mask = u64::MAX << (64 - end.min(64));
                let load =
                    |from: *const i8| _mm512_maskz_loadu_epi8(mask, from.add(end).wrapping_sub(64));
                for (i, total) in totals.iter_mut().enumerate() {
                    let (packed, weights) = (load(pairs[i].0.as_ptr().cast()), pairs[i].1.as_ptr());
                    let low = _mm512_and_si512(packed, nibble);
                    let high = _mm512_and_si512(_mm512_srli_epi16::<4>(packed), nibble);
                    *total = _mm512_dpbusd_epi32(*total, low, load(weights));
                    *total = _mm512_dpbusd_epi32(*total, high, load(weights.add(bytes)));
                }
                end = end.saturating_sub(64);
            }
            transmute!(sum_each_avx512(totals))
        }
    }

    /// Sums each register's lanes. Each round halves the number of registers, and the number of lanes
    /// that hold each sum.
    #[inline(always)]
    pub unsafe fn sum_each_avx512(mut totals: [__m512i; TOGETHER]) -> __m256i {
        // SAFETY: nothing is loaded through a pointer.
        unsafe {
            for i in 0..4 {
                let (a, b) = (totals[2 * i], totals[2 * i + 1]);
                totals[i] =
                    _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
            }
            for i in 0..2 {
                let (a, b) = (totals[2 * i], totals[2 * i + 1]);
                totals[i] =
                    _mm512_add_epi32(_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
            }
            let [a, b, ..] = totals;
            let halves = _mm512_add_epi32(
                _mm512_shuffle_i32x4::<0x88>(a, b),
                _mm512_shuffle_i32x4::<0xdd>(a, b),
            );
            let sums = _mm512_add_epi32(
                _mm512_shuffle_i32x4::<0x88>(halves, halves),
                _mm512_shuffle_i32x4::<0xdd>(halves, halves),
            );
            _mm512_castsi512_si256(sums)
        }
    }

    /// The high halves are weighed where they lie, which makes their sum sixteen times too large.
    #[inline(always)]
    pub unsafe fn weigh_lanes_avx512(
        lines: &[Words],
        low: &[[i8; 4]],
        high: &[[i8; 4]],
    ) -> [i32; LANES] {
        // SAFETY: nothing is loaded through a pointer.
        unsafe {
            let nibble = _mm512_set1_epi8(15);
            let (mut lows, mut highs) = (_mm512_setzero_si512(), _mm512_setzero_si512());
            for (at, &line) in lines.iter().enumerate() {
                let packed: __m512i = transmute!(line);
                let low = _mm512_set1_epi32(transmute!(low[at]));
                let high = _mm512_set1_epi32(transmute!(high[at]));
                lows = _mm512_dpbusd_epi32(lows, _mm512_and_si512(nibble, packed), low);
                highs = _mm512_dpbusd_epi32(highs, _mm512_andnot_si512(nibble, packed), high);
            }
            transmute!(_mm512_add_epi32(lows, _mm512_srai_epi32::<4>(highs)))
        }
    }

    #[inline(always)]
    pub unsafe fn weigh_lanes_avx2(
        lines: &[Words],
        low: &[[i8; 4]],
        high: &[[i8; 4]],
    ) -> [i32; LANES] {
        // SAFETY: nothing is loaded through a pointer.
        unsafe {
            let (nibble, one) = (_mm256_set1_epi8(15), _mm256_set1_epi16(1));
            let (mut totals, mut at) = ([_mm256_setzero_si256(); 2], 0);
            while at < lines.len() {
                // Each line adds four terms to a 16-bit lane, as 16 bytes of a row do.
                let end = lines.len().min(at + BYTES_BEFORE_OVERFLOW / 16);
                let mut sums = [_mm256_setzero_si256(); 2];
                while at < end {
                    let halves: [__m256i; 2] = transmute!(lines[at]);
                    let low = _mm256_set1_epi32(transmute!(low[at]));
                    let high = _mm256_set1_epi32(transmute!(high[at]));
                    for (sum, packed) in sums.iter_mut().zip(halves) {
                        let lows = _mm256_maddubs_epi16(_mm256_and_si256(packed, nibble), low);
                        let highs = _mm256_and_si256(_mm256_srli_epi16::<4>(packed), nibble);
                        let both = _mm256_add_epi16(lows, _mm256_maddubs_epi16(highs, high));
                        *sum = _mm256_add_epi16(*sum, both);
                    }
                    at += 1;
                }
                for (total, sum) in totals.iter_mut().zip(sums) {
                    *total = _mm256_add_epi32(*total, _mm256_madd_epi16(sum, one));
                }
            }
            transmute!(totals)
        }
    }

    #[inline(always)]
    pub unsafe fn below_avx512(values: [f32; LANES], cut: f32) -> u16 {
        // SAFETY: nothing is loaded through a pointer.
        unsafe { _mm512_cmplt_ps_mask(transmute!(values), _mm512_set1_ps(cut)) }
    }

    #[inline(always)]
    pub unsafe fn below_avx2(values: [f32; LANES], cut: f32) -> u16 {
        let [low, high]: [__m256; 2] = transmute!(values);
        // SAFETY: nothing is loaded through a pointer.
        unsafe {
            let low = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LT_OQ>(low, _mm256_set1_ps(cut)));
            let high = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LT_OQ>(high, _mm256_set1_ps(cut)));
            (low | high << 8) as u16
        }
    }

    #[inline(always)]
    pub unsafe fn transpose_avx512(heads: &Heads) -> [[u32; LANES]; 4] {
        let [a, b, c, d]: [__m512i; 4] = transmute!(*heads);
        // SAFETY: nothing is loaded through a pointer.
        unsafe {
            let (e, f) = (_mm512_unpacklo_epi32(a, b), _mm512_unpacklo_epi32(c, d));
            let (g, h) = (_mm512_unpackhi_epi32(a, b), _mm512_unpackhi_epi32(c, d));
            let order = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
            transmute!([
                _mm512_permutexvar_epi32(order, _mm512_unpacklo_epi64(e, f)),
                _mm512_permutexvar_epi32(order, _mm512_unpackhi_epi64(e, f)),
                _mm512_permutexvar_epi32(order, _mm512_unpacklo_epi64(g, h)),
                _mm512_permutexvar_epi32(order, _mm512_unpackhi_epi64(g, h)),
            ])
        }
    }

    #[inline(always)]
    pub unsafe fn transpose_avx2(heads: &Heads) -> [[u32; LANES]; 4] {
        let halves: [[__m128i; 8]; 2] = transmute!(*heads);
        // SAFETY: nothing is loaded through a pointer.
        unsafe {
            let mut words = [[_mm256_setzero_si256(); 2]; 4];
            for (half, heads) in halves.into_iter().enumerate() {
                let (a, b) =
                    (_mm256_set_m128i(heads[4], heads[0]), _mm256_set_m128i(heads[5], heads[1]));
                let (c, d) =
                    (_mm256_set_m128i(heads[6], heads[2]), _mm256_set_m128i(heads[7], heads[3]));
                let (e, f) = (_mm256_unpacklo_epi32(a, b), _mm256_unpacklo_epi32(c, d));
                let (g, h) = (_mm256_unpackhi_epi32(a, b), _mm256_unpackhi_epi32(c, d));
                words[0][half] = _mm256_unpacklo_epi64(e, f);
                words[1][half] = _mm256_unpackhi_epi64(e, f);
                words[2][half] = _mm256_unpacklo_epi64(g, h);
                words[3][half] = _mm256_unpackhi_epi64(g, h);
            }
            transmute!(words)
        }
    }

    /// Each register works on two products, one in either half.
    #[inline(always)]
    pub unsafe fn weigh_avx2(pairs: [Pair; TOGETHER], bytes: usize) -> [i32; TOGETHER] {
        // SAFETY: every load is of 16 bytes, from a multiple of 16 that is below `bytes`.
        unsafe {
            let (nibble, one) = (_mm256_set1_epi8(15), _mm256_set1_epi16(1));
            let mut totals = [_mm256_setzero_si256(); 4];
            for (i, total) in totals.iter_mut().enumerate() {
                let ((levels, weights), (more_levels, more_weights)) = (pairs[i], pairs[i + 4]);
                let mut at = 0;
                while at < bytes {
                    let end = bytes.min(at + BYTES_BEFORE_OVERFLOW);
                    let mut sum = _mm256_setzero_si256();
                    while at < end {
                        let (first, second) =
                            (weights.as_ptr().add(at), more_weights.as_ptr().add(at));
                        let low_weights = _mm256_loadu2_m128i(second.cast(), first.cast());
                        let high_weights =
                            _mm256_loadu2_m128i(second.add(bytes).cast(), first.add(bytes).cast());
                        let packed = _mm256_loadu2_m128i(
                            more_levels.as_ptr().add(at).cast(),
                            levels.as_ptr().add(at).cast(),
                        );
                        let low = _mm256_and_si256(packed, nibble);
                        let high = _mm256_and_si256(_mm256_srli_epi16::<4>(packed), nibble);
                        sum = _mm256_add_epi16(sum, _mm256_maddubs_epi16(low, low_weights));
                        sum = _mm256_add_epi16(sum, _mm256_maddubs_epi16(high, high_weights));
                        at += 16;
                    }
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

    /// The products by each kernel that this CPU can run, the portable one first.
    fn by_each_kernel(pairs: &[(Vec<u8>, Vec<i8>)]) -> Vec<[i32; TOGETHER]> {
        let bytes = pairs[0].0.len();
        let pairs = std::array::from_fn(|i| (&pairs[i].0[..], &pairs[i].1[..]));
        let mut sums = vec![Kernel { instructions: Instructions::Portable, bytes }.weigh(pairs)];
        with_kernel(bytes, |best| sums.push(best.weigh(pairs)));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            sums.push(Kernel { instructions: Instructions::Avx2, bytes }.weigh(pairs));
        }
        sums
    }

    proptest! {
        #[test]
        fn the_kernels_agree_with_the_portable_one(
            pairs in (1..20usize).prop_flat_map(|registers| {
                let level = prop_oneof![any::<u8>(), Just(0xff)];
                let weight = prop_oneof![any::<i8>(), Just(-128)];
                vec((vec(level, 16 * registers), vec(weight, 32 * registers)), TOGETHER)
            })
        ) {
            let sums = by_each_kernel(&pairs);
            prop_assert!(sums.iter().all(|other| *other == sums[0]), "{sums:?}");
        }
    }

    /// This test is small enough for Miri. Each length takes a different path through the kernels'
    /// loops.
    #[test]
    fn every_kernel_stays_within_slices_of_each_length() {
        for bytes in [16, 32, 48, 64, 80, 144] {
            let pair = |seed: usize| {
                let levels = (0..bytes).map(|at| (37 * at + seed) as u8).collect();
                (levels, (0..2 * bytes).map(|at| (91 * at + seed) as i8).collect())
            };
            let sums = by_each_kernel(&Vec::from_iter((0..TOGETHER).map(pair)));
            assert!(sums.iter().all(|other| *other == sums[0]), "{sums:?}");
        }
    }

    #[test]
    fn every_kernel_weighs_lanes_alike() {
        let line = |seed: usize| -> Words {
            zerocopy::transmute!(std::array::from_fn::<u8, 64, _>(|at| (37 * at + 5 * seed) as u8))
        };
        let lines = Vec::from_iter((0..12).map(line));
        let weights = Vec::from_iter((0..96).map(|at| (91 * at + 128) as i8));
        let by = |instructions| Kernel { instructions, bytes: 48 }.weigh_lanes(&lines, &weights);
        with_kernel(48, |best| assert_eq!(by(best.instructions), by(Instructions::Portable)));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            assert_eq!(by(Instructions::Avx2), by(Instructions::Portable));
        }
    }

    #[test]
    fn every_kernel_transposes_alike() {
        let heads: Heads = zerocopy::transmute!(std::array::from_fn::<u32, 64, _>(|at| at as u32));
        let words = [0, 1, 2, 3].map(|word| std::array::from_fn(|lane| 4 * lane as u32 + word));
        let portable = Kernel { instructions: Instructions::Portable, bytes: 16 };
        assert_eq!(portable.transpose(&heads), words);
        with_kernel(16, |best| assert_eq!(best.transpose(&heads), words));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            assert_eq!(
                Kernel { instructions: Instructions::Avx2, bytes: 16 }.transpose(&heads),
                words
            );
        }
    }

    #[test]
    fn every_kernel_compares_alike() {
        let mut values = std::array::from_fn(|at| (at * 7 % 16) as f32);
        values[0] = f32::NAN;
        let by = |instructions| Kernel { instructions, bytes: 16 }.below(values, 3.0);
        assert_eq!(by(Instructions::Portable), 1 << 7 | 1 << 14);
        with_kernel(16, |best| assert_eq!(by(best.instructions), by(Instructions::Portable)));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            assert_eq!(by(Instructions::Avx2), by(Instructions::Portable));
        }
    }

    #[test]
    fn the_largest_products_do_not_overflow() {
        let sums = by_each_kernel(&vec![(vec![0xff; 2048], vec![-128; 4096]); TOGETHER]);
        assert!(sums.as_flattened().iter().all(|&sum| sum == -128 * 15 * 4096), "{sums:?}");
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            let kernel = Kernel { instructions: Instructions::Avx2, bytes: 2048 };
            let lines = vec![Words([[0xff; 4]; LANES]); 512];
            assert_eq!(kernel.weigh_lanes(&lines, &[-128; 4096]), [-128 * 15 * 4096; LANES]);
        }
    }
}
