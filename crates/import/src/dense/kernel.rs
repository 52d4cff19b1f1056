//! The inner loop of the build: integer dot products of a few queries with many targets.
//!
//! Every version computes the same integers, and turns them into distances by the same steps, so
//! the graph does not depend on the CPU that built it.
#![allow(unsafe_code)]

use trellis_vector::dot;

use crate::codes;

/// How many targets are scored at once.
pub const LANES: usize = 16;
/// How many queries share each load of the targets.
pub const QUERIES: usize = 8;
/// A query's components are stored with this added, because the instructions want one side unsigned.
pub const QUERY_OFFSET: i32 = 64;
/// The largest level of a query's component. It is small enough that two products with a target's
/// components fit the 16 bits in which AVX2 sums them.
const QUERY_MAX: f32 = 63.0;

/// Four consecutive components of each of [`LANES`] targets.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Quads(pub [[i8; 4]; LANES]);

/// The per-target terms that turn the dot products of [`LANES`] targets into distances.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Factors {
    /// Cancels [`QUERY_OFFSET`].
    pub bias: [i32; LANES],
    pub scale: [f32; LANES],
    /// The squared length, or infinity for a lane with no target.
    pub norm: [f32; LANES],
}

/// Targets in the form that the kernels take, in groups of [`LANES`].
pub struct PackedTargets {
    /// Each group's components, group after group.
    pub quads: Vec<Quads>,
    pub factors: Vec<Factors>,
}

impl PackedTargets {
    /// Each group's `depth` quads and its factors.
    fn groups(&self, depth: usize) -> impl Iterator<Item = (&[Quads], &Factors)> {
        self.quads.chunks_exact(depth).zip(&self.factors)
    }
}

/// Takes a query, a target and their score. Returns the query's new limit, which must be no higher
/// than the old.
pub trait OnHit: FnMut(usize, usize, f32) -> f32 {}

impl<F: FnMut(usize, usize, f32) -> f32> OnHit for F {}

/// Queries in the form that the kernels take.
pub struct PackedQueries {
    /// The queries' levels, interleaved: each element holds the same four components of every
    /// query.
    quads: Vec<[[u8; 4]; QUERIES]>,
    /// Each query's scale, times minus two.
    weight: [f32; QUERIES],
    /// Only scores below this are reported. A score is a squared distance less the query's own norm.
    pub limit: [f32; QUERIES],
    /// Scratch space for one query's components, padded to a multiple of four.
    offset: Vec<f32>,
    levels: Vec<[u8; 4]>,
}

impl PackedQueries {
    pub fn new(dim: usize) -> Self {
        let depth = dim.div_ceil(4);
        Self {
            quads: vec![[[0; 4]; QUERIES]; depth],
            weight: [0.0; QUERIES],
            limit: [0.0; QUERIES],
            offset: vec![0.0; 4 * depth],
            levels: vec![[0; 4]; depth],
        }
    }

    /// Sets query number `query` to the offset that `code` stands for, plus `shift`. Returns the
    /// query's squared length.
    pub fn set(&mut self, query: usize, code: &[u8], shift: &[f32]) -> f32 {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has the feature.
            return unsafe { self.set_avx2(query, code, shift) };
        }
        self.set_portable(query, code, shift)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn set_avx2(&mut self, query: usize, code: &[u8], shift: &[f32]) -> f32 {
        self.set_portable(query, code, shift)
    }

    #[inline(always)]
    fn set_portable(&mut self, query: usize, code: &[u8], shift: &[f32]) -> f32 {
        codes::decode(code, shift, &mut self.offset);
        let scale = codes::scale_for(self.offset.iter().copied(), QUERY_MAX);
        let inverse = scale.recip();
        for (level, offset) in self.levels.as_flattened_mut().iter_mut().zip(&self.offset) {
            *level = codes::round(offset * inverse + QUERY_OFFSET as f32);
        }
        for (quads, &levels) in self.quads.iter_mut().zip(&self.levels) {
            quads[query] = levels;
        }
        self.weight[query] = -2.0 * scale;
        dot(&self.offset, &self.offset)
    }
}

/// Calls `hit` for each score below its query's limit.
pub fn scan(queries: &mut PackedQueries, packed: &PackedTargets, hit: impl OnHit) {
    assert_eq!(packed.quads.len(), queries.quads.len() * packed.factors.len());
    #[cfg(target_arch = "x86_64")]
    if x86::has_vnni() {
        // SAFETY: the CPU has the features that the function was compiled for.
        return unsafe { x86::scan_vnni(queries, packed, hit) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: as above.
        return unsafe { x86::scan_avx2(queries, packed, hit) };
    }
    scan_portable(queries, packed, hit);
}

fn scan_portable(queries: &mut PackedQueries, packed: &PackedTargets, mut hit: impl OnHit) {
    for (group, (quads, factors)) in packed.groups(queries.quads.len()).enumerate() {
        for query in 0..QUERIES {
            let mut dots = factors.bias;
            for (targets, own) in quads.iter().zip(&queries.quads) {
                for (dot, target) in dots.iter_mut().zip(&targets.0) {
                    let products = target.iter().zip(own[query]);
                    *dot += products.map(|(&t, q)| i32::from(t) * i32::from(q)).sum::<i32>();
                }
            }
            for (lane, dot) in dots.into_iter().enumerate() {
                let score =
                    dot as f32 * factors.scale[lane] * queries.weight[query] + factors.norm[lane];
                if score < queries.limit[query] {
                    queries.limit[query] = hit(query, group * LANES + lane, score);
                }
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use zerocopy::transmute;

    use super::{LANES, OnHit, PackedQueries, PackedTargets, QUERIES};

    pub fn has_vnni() -> bool {
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vnni")
    }

    #[target_feature(enable = "avx512f,avx512vnni")]
    pub fn scan_vnni(queries: &mut PackedQueries, packed: &PackedTargets, mut hit: impl OnHit) {
        for (group, (quads, factors)) in packed.groups(queries.quads.len()).enumerate() {
            let mut dots: [__m512i; QUERIES] = [transmute!(factors.bias); QUERIES];
            for (targets, own) in quads.iter().zip(&queries.quads) {
                let targets: __m512i = transmute!(targets.0);
                for query in 0..QUERIES {
                    let own = _mm512_set1_epi32(i32::from_le_bytes(own[query]));
                    dots[query] = _mm512_dpbusd_epi32(dots[query], own, targets);
                }
            }
            let mut scores = [_mm512_setzero_ps(); QUERIES];
            let mut below = 0u128;
            for query in 0..QUERIES {
                let dot = _mm512_mul_ps(_mm512_cvtepi32_ps(dots[query]), transmute!(factors.scale));
                let dot = _mm512_mul_ps(dot, _mm512_set1_ps(queries.weight[query]));
                scores[query] = _mm512_add_ps(dot, transmute!(factors.norm));
                let limit = _mm512_set1_ps(queries.limit[query]);
                let lanes = _mm512_cmp_ps_mask::<_CMP_LT_OQ>(scores[query], limit);
                below |= u128::from(lanes) << (query * LANES);
            }
            if below != 0 {
                report(below, &transmute!(scores), group, &mut queries.limit, &mut hit);
            }
        }
    }

    #[target_feature(enable = "avx2")]
    pub fn scan_avx2(queries: &mut PackedQueries, packed: &PackedTargets, mut hit: impl OnHit) {
        for (group, (quads, factors)) in packed.groups(queries.quads.len()).enumerate() {
            let bias: [__m256i; 2] = transmute!(factors.bias);
            let scale: [__m256; 2] = transmute!(factors.scale);
            let norm: [__m256; 2] = transmute!(factors.norm);
            let mut scores = [[_mm256_setzero_ps(); 2]; QUERIES];
            let mut below = 0u128;
            for half in 0..2 {
                let mut dots = [bias[half]; QUERIES];
                for (targets, own) in quads.iter().zip(&queries.quads) {
                    let targets: [__m256i; 2] = transmute!(targets.0);
                    for query in 0..QUERIES {
                        let own = _mm256_set1_epi32(i32::from_le_bytes(own[query]));
                        let pairs = _mm256_maddubs_epi16(own, targets[half]);
                        let sums = _mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
                        dots[query] = _mm256_add_epi32(dots[query], sums);
                    }
                }
                for query in 0..QUERIES {
                    let dot = _mm256_mul_ps(_mm256_cvtepi32_ps(dots[query]), scale[half]);
                    let dot = _mm256_mul_ps(dot, _mm256_set1_ps(queries.weight[query]));
                    scores[query][half] = _mm256_add_ps(dot, norm[half]);
                    let limit = _mm256_set1_ps(queries.limit[query]);
                    let lanes = _mm256_cmp_ps::<_CMP_LT_OQ>(scores[query][half], limit);
                    below |= (_mm256_movemask_ps(lanes) as u128) << (query * LANES + half * 8);
                }
            }
            if below != 0 {
                report(below, &transmute!(scores), group, &mut queries.limit, &mut hit);
            }
        }
    }

    #[inline]
    fn report(
        mut below: u128,
        scores: &[f32; QUERIES * LANES],
        group: usize,
        limits: &mut [f32; QUERIES],
        hit: &mut impl OnHit,
    ) {
        while below != 0 {
            let at = below.trailing_zeros() as usize;
            below &= below - 1;
            let query = at / LANES;
            // An earlier lane may have lowered the limit since the comparison.
            if scores[at] < limits[query] {
                limits[query] = hit(query, group * LANES + at % LANES, scores[at]);
            }
        }
    }
}

#[cfg(all(test, target_arch = "x86_64"))]
mod tests {
    use std::array::from_fn;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    type Hit<'a> = &'a mut dyn FnMut(usize, usize, f32) -> f32;

    fn hits(kernel: impl Fn(&mut PackedQueries, &PackedTargets, Hit)) -> Vec<(usize, usize, u32)> {
        let mut rng = SmallRng::seed_from_u64(1);
        // The extremes, at which a narrow sum would overflow, come up often.
        let mut draw =
            |low: i32, high: i32| rng.random_range(2 * low - 60..2 * high).clamp(low, high);
        let quads: Vec<_> =
            (0..5 * 7).map(|_| Quads(from_fn(|_| from_fn(|_| draw(-127, 127) as i8)))).collect();
        let own = (0..7).map(|_| from_fn(|_| from_fn(|_| draw(1, 127) as u8))).collect();
        let factors: Vec<_> = (0..5)
            .map(|_| Factors {
                bias: from_fn(|_| draw(-999, 999)),
                scale: from_fn(|_| draw(1, 99) as f32 / 7.0),
                norm: from_fn(|_| draw(1, 9999) as f32 / 3.0),
            })
            .collect();
        let mut queries =
            PackedQueries { quads: own, weight: [-0.3; QUERIES], ..PackedQueries::new(28) };
        let mut hits = Vec::new();
        kernel(&mut queries, &PackedTargets { quads, factors }, &mut |query, target, score| {
            hits.push((query, target, score.to_bits()));
            -500.0 * hits.len() as f32
        });
        hits
    }

    #[test]
    fn the_widest_registers_make_the_same_query_as_the_narrowest() {
        let code = vec![0x3c; size_of::<f32>() + 6];
        let (mut widest, mut narrowest, shift) =
            (PackedQueries::new(6), PackedQueries::new(6), [0.5; 6]);
        assert_eq!(widest.set(1, &code, &shift), narrowest.set_portable(1, &code, &shift));
        assert_eq!(widest.quads, narrowest.quads);
    }

    #[test]
    fn every_kernel_that_the_cpu_can_run_reports_the_same_hits() {
        let expected = hits(|queries, packed, hit| scan_portable(queries, packed, hit));
        assert!(expected.len() > 4 * QUERIES);
        assert_eq!(hits(|queries, packed, hit| scan(queries, packed, hit)), expected);
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has AVX2.
            let avx2 = hits(|q, packed, hit| unsafe { x86::scan_avx2(q, packed, hit) });
            assert_eq!(avx2, expected);
        }
    }
}
