//! Integer dot products of many *queries* with a block of *targets*, which lie in the lanes of a register.
//! The import links with it, and the [`BatchScorer`](crate::BatchScorer) scans with it.
//!
//! Every version computes the same integers, and turns them into scores by the same steps, so the
//! results do not depend on the CPU.
#![allow(unsafe_code)]

/// How many targets are scored at once.
pub const BLOCK: usize = 32;

/// Four consecutive components of each of a block's targets.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Quads(pub [[i8; 4]; BLOCK]);

/// The terms that turn the dot products of a block's targets into distances.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Factors {
    /// Cancels the offset that a query's levels have.
    pub bias: [i32; BLOCK],
    pub scale: [f32; BLOCK],
    /// The squared length, or infinity for a lane with no target.
    pub norm: [f32; BLOCK],
}

/// One block of targets, and the queries to score against it.
#[derive(Clone, Copy)]
pub struct Scan<'a> {
    pub quads: &'a [Quads],
    pub factors: &'a Factors,
    /// Each query's components, as many as a target has. None may be over 127.
    pub levels: &'a [[u8; 4]],
    /// Each query's factor on its dot products.
    pub weights: &'a [f32],
    /// Positions among the queries.
    pub visitors: &'a [u16],
    /// For each query, the score that a hit is below. A score is
    /// `(bias + dot product) * scale * weight + norm`.
    pub limits: &'a [f32],
}

/// Takes a query that has hits, a bit for each of those, and the scores of the whole block.
pub trait OnHits: FnMut(u16, u32, &[f32; BLOCK]) {}

impl<F: FnMut(u16, u32, &[f32; BLOCK])> OnHits for F {}

impl Scan<'_> {
    pub fn run(self, on_hits: impl OnHits) {
        #[cfg(target_arch = "x86_64")]
        if x86::has_vnni() {
            // SAFETY: the CPU has the features that the function was compiled for.
            return unsafe { x86::scan_vnni(self, on_hits) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: as above.
            return unsafe { x86::scan_avx2(self, on_hits) };
        }
        self.run_portable(on_hits);
    }

    fn run_portable(self, mut on_hits: impl OnHits) {
        let Self { quads, factors, weights, visitors, limits, .. } = self;
        for &query in visitors {
            let mut dots = factors.bias;
            for (targets, own) in quads.iter().zip(self.levels_of(query)) {
                for (dot, target) in dots.iter_mut().zip(&targets.0) {
                    let products = target.iter().zip(own);
                    *dot += products.map(|(&t, &q)| i32::from(t) * i32::from(q)).sum::<i32>();
                }
            }
            let (weight, limit) = (weights[query as usize], limits[query as usize]);
            let (mut scores, mut hits) = ([0.0; BLOCK], 0);
            for (lane, dot) in dots.into_iter().enumerate() {
                scores[lane] = dot as f32 * factors.scale[lane] * weight + factors.norm[lane];
                hits |= u32::from(scores[lane] < limit) << lane;
            }
            if hits != 0 {
                on_hits(query, hits, &scores);
            }
        }
    }

    #[inline(always)]
    fn levels_of(&self, query: u16) -> &[[u8; 4]] {
        &self.levels[query as usize * self.quads.len()..][..self.quads.len()]
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    #[cfg(miri)]
    use crate::missing_in_miri::_mm512_cmplt_ps_mask;

    use zerocopy::transmute;

    use super::{OnHits, Scan};
    use crate::set_bits;

    pub fn has_vnni() -> bool {
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vnni")
    }

    /// A *tile* is the `N` queries that share each load of the targets. This pads one that is short
    /// with its last query, and returns the queries and their levels.
    #[inline(always)]
    fn pad<'a, const N: usize>(scan: &'a Scan, tile: &[u16]) -> ([usize; N], [&'a [[u8; 4]]; N]) {
        let (mut queries, mut levels) = ([0; N], [&[][..]; N]);
        for at in 0..N {
            let query = tile[at.min(tile.len() - 1)];
            (queries[at], levels[at]) = (query as usize, scan.levels_of(query));
        }
        (queries, levels)
    }

    #[target_feature(enable = "avx512f,avx512vnni")]
    pub fn scan_vnni(scan: Scan, mut on_hits: impl OnHits) {
        let (tiles, rest) = scan.visitors.as_chunks::<8>();
        for tile in tiles {
            tile_vnni::<8>(&scan, tile, &mut on_hits);
        }
        for tile in rest.chunks(4) {
            tile_vnni::<4>(&scan, tile, &mut on_hits);
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512vnni")]
    fn tile_vnni<const N: usize>(scan: &Scan, tile: &[u16], on_hits: &mut impl OnHits) {
        let (queries, levels) = pad::<N>(scan, tile);
        let mut dots: [[__m512i; 2]; N] = [transmute!(scan.factors.bias); N];
        for (depth, targets) in scan.quads.iter().enumerate() {
            let targets: [__m512i; 2] = transmute!(targets.0);
            for at in 0..N {
                let own = _mm512_set1_epi32(i32::from_le_bytes(levels[at][depth]));
                dots[at][0] = _mm512_dpbusd_epi32(dots[at][0], own, targets[0]);
                dots[at][1] = _mm512_dpbusd_epi32(dots[at][1], own, targets[1]);
            }
        }
        let scale: [__m512; 2] = transmute!(scan.factors.scale);
        let norm: [__m512; 2] = transmute!(scan.factors.norm);
        let (mut scores, mut hits, mut hitting) = ([norm; N], [0; N], 0u32);
        for at in 0..N {
            let weight = _mm512_set1_ps(scan.weights[queries[at]]);
            let limit = _mm512_set1_ps(scan.limits[queries[at]]);
            for half in 0..2 {
                let dot = _mm512_mul_ps(_mm512_cvtepi32_ps(dots[at][half]), scale[half]);
                scores[at][half] = _mm512_add_ps(_mm512_mul_ps(dot, weight), norm[half]);
                let below = _mm512_cmplt_ps_mask(scores[at][half], limit);
                hits[at] |= u32::from(below) << (16 * half);
            }
            hitting |= u32::from(hits[at] != 0) << at;
        }
        // One branch for the tile is mispredicted less often than one for each query.
        for at in set_bits(u64::from(hitting & ((1 << tile.len()) - 1))) {
            on_hits(tile[at], hits[at], zerocopy::transmute_ref!(&scores[at]));
        }
    }

    #[target_feature(enable = "avx2")]
    pub fn scan_avx2(scan: Scan, mut on_hits: impl OnHits) {
        const N: usize = 2;
        let scale: [__m256; 4] = transmute!(scan.factors.scale);
        let norm: [__m256; 4] = transmute!(scan.factors.norm);
        for tile in scan.visitors.chunks(N) {
            let (queries, levels) = pad::<N>(&scan, tile);
            let mut dots: [[__m256i; 4]; N] = [transmute!(scan.factors.bias); N];
            for (depth, targets) in scan.quads.iter().enumerate() {
                let targets: [__m256i; 4] = transmute!(targets.0);
                for at in 0..N {
                    let own = _mm256_set1_epi32(i32::from_le_bytes(levels[at][depth]));
                    for part in 0..4 {
                        let pairs = _mm256_maddubs_epi16(own, targets[part]);
                        let sums = _mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
                        dots[at][part] = _mm256_add_epi32(dots[at][part], sums);
                    }
                }
            }
            for at in 0..N {
                let weight = _mm256_set1_ps(scan.weights[queries[at]]);
                let limit = _mm256_set1_ps(scan.limits[queries[at]]);
                let (mut scores, mut hits) = (norm, 0);
                for part in 0..4 {
                    let dot = _mm256_mul_ps(_mm256_cvtepi32_ps(dots[at][part]), scale[part]);
                    scores[part] = _mm256_add_ps(_mm256_mul_ps(dot, weight), norm[part]);
                    let below = _mm256_cmp_ps::<_CMP_LT_OQ>(scores[part], limit);
                    hits |= (_mm256_movemask_ps(below) as u32) << (8 * part);
                }
                if hits != 0 && at < tile.len() {
                    on_hits(tile[at], hits, &transmute!(scores));
                }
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

    /// Not `dyn OnHits`, on which the nightly compiler crashes.
    type Report<'a> = &'a mut dyn FnMut(u16, u32, &[f32; BLOCK]);

    fn hits(kernel: impl Fn(Scan, Report)) -> Vec<(u16, u32, [u32; BLOCK])> {
        let mut rng = SmallRng::seed_from_u64(1);
        // The extremes, at which a narrow sum would overflow, come up often.
        let mut draw =
            |low: i32, high: i32| rng.random_range(2 * low - 60..2 * high).clamp(low, high);
        let quads: [_; 7] = from_fn(|_| Quads(from_fn(|_| from_fn(|_| draw(-127, 127) as i8))));
        let factors = Factors {
            bias: from_fn(|_| draw(-999, 999)),
            scale: from_fn(|_| draw(1, 99) as f32 / 7.0),
            norm: from_fn(|_| draw(1, 9999) as f32 / 3.0),
        };
        let levels: &[[u8; 4]; 7 * 16] = &from_fn(|_| from_fn(|_| draw(1, 127) as u8));
        let weights: &[f32; 16] = &from_fn(|_| draw(1, 99) as f32 / -90.0);
        let limits: [f32; 16] = from_fn(|query| -(query.pow(5) as f32));
        let visitors = &[0, 1, 2, 4, 5, 7, 8, 9, 10, 12, 13, 15, 3];
        let mut hits = Vec::new();
        let scan =
            Scan { quads: &quads, factors: &factors, levels, weights, visitors, limits: &limits };
        kernel(scan, &mut |query, lanes, scores: &[f32; BLOCK]| {
            hits.push((query, lanes, scores.map(f32::to_bits)));
        });
        hits
    }

    #[test]
    fn every_kernel_that_the_cpu_can_run_compares_alike() {
        let expected = hits(|scan, on_hits| scan.run_portable(on_hits));
        assert!((5..13).contains(&expected.len()));
        assert_eq!(hits(|scan, on_hits| scan.run(on_hits)), expected);
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has AVX2.
            assert_eq!(hits(|scan, on_hits| unsafe { x86::scan_avx2(scan, on_hits) }), expected);
        }
    }
}
