//! The products of a code's levels with a rounded query and with a rounded anchor, in one pass.
//!
//! A rounded point has two halves, each laid out as a row is: a head, and a byte for each byte of
//! levels. So all five loads of a step are at one offset, and are aligned if the row is.

#![allow(unsafe_code)]

use super::{HEAD_BYTES, Instructions, Kernel, TOGETHER, unrolled};

/// A row, and its rounded anchor.
type Anchored<'a> = (&'a [u8], &'a [u8]);

/// The levels times the query, and the levels times the anchor.
pub(crate) type Products = [[i32; TOGETHER]; 2];

impl Kernel {
    /// `row` is asked once for each of [`TOGETHER`] rows. No byte of a rounded point may be -128.
    #[inline(always)]
    pub fn cross<'a>(self, query: &[u8], mut row: impl FnMut(usize) -> Anchored<'a>) -> Products {
        let row_bytes = HEAD_BYTES + self.bytes;
        assert!(query.len() == 2 * row_bytes);
        let rows = std::convert::identity(
            #[inline(always)]
            move |nth| {
                let (row, anchor) = row(nth);
                assert!(row.len() == row_bytes && anchor.len() == 2 * row_bytes);
                (row, anchor)
            },
        );
        match self.instructions {
            // SAFETY: the CPU has the instructions, and the lengths have been checked.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => unsafe { x86::avx2(query, rows, row_bytes) },
            // SAFETY: the CPU has the instructions, and the lengths have been checked.
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx512 => unsafe { x86::avx512(query, unrolled(rows), row_bytes) },
            #[cfg(target_arch = "aarch64")]
            Instructions::Neon => portable(query, unrolled(rows)),
            Instructions::Portable => portable(query, unrolled(rows)),
        }
    }
}

fn portable(query: &[u8], rows: [Anchored; TOGETHER]) -> Products {
    let mut products = Products::default();
    for (nth, (row, anchor)) in rows.into_iter().enumerate() {
        let mut sums = [0; 2];
        for (start, shift) in [(HEAD_BYTES, 0), (HEAD_BYTES + row.len(), 4)] {
            let points = query[start..].iter().zip(&anchor[start..]);
            for (&byte, (&q, &a)) in row[HEAD_BYTES..].iter().zip(points) {
                let [level, q, a] = [byte >> shift & 15, q, a].map(|x| i16::from(x as i8));
                sums[0] += i32::from(level * q);
                sums[1] += i32::from(level * a);
            }
        }
        [products[0][nth], products[1][nth]] = sums;
    }
    products
}

/// # Safety
/// For each function, the CPU has its instructions, and `row_bytes` is a multiple of 16. Each row has
/// that many bytes, and each rounded point twice as many.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::{Anchored, HEAD_BYTES, Products, TOGETHER};
    use crate::kernel::unrolled;
    use crate::kernel::x86::sum_each_avx512;

    /// Each register adds four terms of at most 15 × 127 to a 16-bit lane, and the odd bytes add two.
    const BYTES_BEFORE_OVERFLOW: usize = 3 * 32;

    #[inline(always)]
    pub unsafe fn avx512(query: &[u8], rows: [Anchored; TOGETHER], row_bytes: usize) -> Products {
        // SAFETY: a load covers the 64 bytes before offset `end` of a row or a half. If those begin before
        // it does, the mask leaves out all up to the end of its head.
        unsafe {
            let (nibble, zero) = (_mm512_set1_epi8(15), _mm512_setzero_si512());
            let (mut totals, mut end) = ([[zero; TOGETHER]; 2], row_bytes);
            while end > HEAD_BYTES {
                let mask = u64::MAX << (64 - (end - HEAD_BYTES).min(64));
                let load = |from: &[u8], half: usize, mask| {
                    let start = from.as_ptr().add(half * row_bytes + end).wrapping_sub(64);
                    _mm512_maskz_loadu_epi8(mask, start.cast())
                };
                // A head meets levels of zero, so a point's need not be masked, which saves an instruction.
                let (nibble, within) =
                    (_mm512_maskz_mov_epi8(mask, nibble), if end >= 64 { u64::MAX } else { mask });
                let halves = [load(query, 0, within), load(query, 1, within)];
                unrolled(
                    #[inline(always)]
                    |nth| {
                        let packed = load(rows[nth].0, 0, within);
                        for (half, levels) in [(0, packed), (1, _mm512_srli_epi16::<4>(packed))] {
                            let (levels, q) = (_mm512_and_si512(levels, nibble), halves[half]);
                            let a = load(rows[nth].1, half, within);
                            totals[0][nth] = _mm512_dpbusd_epi32(totals[0][nth], levels, q);
                            totals[1][nth] = _mm512_dpbusd_epi32(totals[1][nth], levels, a);
                        }
                    },
                );
                end = end.saturating_sub(64);
            }
            transmute!([sum_each_avx512(totals[0]), sum_each_avx512(totals[1])])
        }
    }

    #[inline(always)]
    pub unsafe fn avx2<'a>(
        query: &[u8],
        mut row: impl FnMut(usize) -> Anchored<'a>,
        row_bytes: usize,
    ) -> Products {
        // SAFETY: nothing is loaded through a pointer, except by the function that has the same conditions.
        unsafe {
            // Each round halves the number of registers, and the number of lanes that hold each sum.
            let mut fours = [[_mm256_setzero_si256(); 2]; 2];
            for (half, four) in fours.iter_mut().enumerate() {
                let mut twos = [*four; 2];
                for (pair, two) in twos.iter_mut().enumerate() {
                    let a = one_avx2(query, row(4 * half + 2 * pair), row_bytes);
                    let b = one_avx2(query, row(4 * half + 2 * pair + 1), row_bytes);
                    for (sum, (a, b)) in two.iter_mut().zip(a.into_iter().zip(b)) {
                        *sum = _mm256_add_epi32(
                            _mm256_unpacklo_epi32(a, b),
                            _mm256_unpackhi_epi32(a, b),
                        );
                    }
                }
                for (sum, (a, b)) in four.iter_mut().zip(twos[0].into_iter().zip(twos[1])) {
                    *sum =
                        _mm256_add_epi32(_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
                }
            }
            let [mut sums, more] = fours;
            for (a, b) in sums.iter_mut().zip(more) {
                let crossed = _mm256_permute2x128_si256::<0x21>(*a, b);
                *a = _mm256_add_epi32(_mm256_blend_epi32::<0xf0>(*a, b), crossed);
            }
            transmute!(sums)
        }
    }

    /// One row's products, each spread over the lanes of a register.
    #[inline(always)]
    unsafe fn one_avx2(query: &[u8], (row, anchor): Anchored, row_bytes: usize) -> [__m256i; 2] {
        // SAFETY: each load is of bytes that the loops have checked to be within a row or a half.
        unsafe {
            let (zero, mut at) = (_mm256_setzero_si256(), HEAD_BYTES);
            let (mut totals, mut short) = ([zero; 2], [zero; 2]);
            let (row, query, anchor) = (row.as_ptr(), query.as_ptr(), anchor.as_ptr());
            if row_bytes.is_multiple_of(32) {
                // The odd 16 bytes take one register for both of their halves.
                let packed = _mm256_broadcastsi128_si256(_mm_loadu_si128(row.add(at).cast()));
                let levels = _mm256_srlv_epi64(packed, _mm256_setr_epi64x(0, 0, 4, 4));
                let q = _mm256_loadu2_m128i(query.add(row_bytes + at).cast(), query.add(at).cast());
                let a =
                    _mm256_loadu2_m128i(anchor.add(row_bytes + at).cast(), anchor.add(at).cast());
                add_avx2([levels, q, a], &mut short);
                at += 16;
            }
            loop {
                let end = row_bytes.min(at + BYTES_BEFORE_OVERFLOW);
                while at < end {
                    let packed = _mm256_loadu_si256(row.add(at).cast());
                    for (at, levels) in
                        [(at, packed), (row_bytes + at, _mm256_srli_epi16::<4>(packed))]
                    {
                        let q = _mm256_loadu_si256(query.add(at).cast());
                        let a = _mm256_loadu_si256(anchor.add(at).cast());
                        add_avx2([levels, q, a], &mut short);
                    }
                    at += 32;
                }
                for (total, short) in totals.iter_mut().zip(&mut short) {
                    let long =
                        _mm256_madd_epi16(std::mem::replace(short, zero), _mm256_set1_epi16(1));
                    *total = _mm256_add_epi32(*total, long);
                }
                if at == row_bytes {
                    return totals;
                }
            }
        }
    }

    /// Adds the levels' two products in lanes of 16 bits.
    #[inline(always)]
    unsafe fn add_avx2([levels, q, a]: [__m256i; 3], short: &mut [__m256i; 2]) {
        // SAFETY: nothing is loaded through a pointer.
        unsafe {
            let levels = _mm256_and_si256(levels, _mm256_set1_epi8(15));
            short[0] = _mm256_add_epi16(short[0], _mm256_maddubs_epi16(levels, q));
            short[1] = _mm256_add_epi16(short[1], _mm256_maddubs_epi16(levels, a));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use super::*;
    use crate::kernel::with_kernel;

    #[track_caller]
    fn check(bytes: usize, byte: impl Fn(usize, usize) -> u8, level: impl Fn(usize) -> u8) {
        let row_bytes = HEAD_BYTES + bytes;
        let point = |seed| Vec::from_iter((0..2 * row_bytes).map(|at| byte(at, seed)));
        let row = |seed| Vec::from_iter((seed..seed + row_bytes).map(&level));
        let all: [_; TOGETHER] = from_fn(|seed| (row(seed), point(seed)));
        let (query, rows) = (point(99), from_fn(|nth| (&all[nth].0[..], &all[nth].1[..])));
        let expected = portable(&query, rows);
        with_kernel(bytes, |best| assert_eq!(best.cross(&query, |nth| rows[nth]), expected));
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            let kernel = Kernel { instructions: Instructions::Avx2, bytes };
            assert_eq!(kernel.cross(&query, |nth| rows[nth]), expected);
        }
    }

    #[test]
    fn every_kernel_crosses_alike() {
        for bytes in [16, 32, 48, 64, 80, 128, 144, 160] {
            let byte = |at: usize, seed: usize| ((91 * at + 53 * seed) as i8).max(-127) as u8;
            check(bytes, byte, |at| (37 * at) as u8);
        }
    }

    #[test]
    fn the_largest_crosses_do_not_overflow() {
        [127, -127i8].into_iter().for_each(|byte| check(2048, |_, _| byte as u8, |_| 0xff));
    }
}
