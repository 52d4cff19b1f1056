//! Finds the codes that may beat a bound, for a whole batch of queries in one pass.
//!
//! The batch lies in the lanes of the [block kernel](crate::block), so a code is unpacked once for all
//! queries. The kernel allows each code the largest error of its anchor. The few that pass are then
//! scored alone, with their own errors.

use std::ops::Range;

use super::Scorer;
use super::sigma::WorstCode;
use crate::block::{BLOCK, Factors, Quads, Scan};
use crate::code::{SCALAR_BYTES, Scalars};
use crate::distance::Scoring;
use crate::select::set_bits;
use crate::simd::widest;

/// A code is ruled out if it scores this many standard deviations worse than the bound. So one in
/// 30,000 of those that only just beat the bound is overlooked.
const SIGMAS: f32 = 4.0;
/// The share of a score's terms that rounding may have changed.
const ROUNDED: f32 = 8e-6;
/// How many codes are unpacked at a time. They stay in the fastest cache.
const RUN: usize = 128;
/// The kernel is trusted only with terms of these sizes, whose products neither overflow nor underflow.
const ORDINARY: Range<f32> = 1e-15..1e15;

pub struct BatchQuery {
    pub point: Vec<f32>,
    /// The point's [blur](crate::Space::blur).
    pub blur: f64,
    /// The score to beat or tie. It may be infinite.
    pub bound: f32,
}

/// Buffers that are reused from one anchor to the next.
#[derive(Default)]
pub struct BatchScorer {
    scorers: Vec<Scorer>,
    quads: Vec<Quads>,
    factors: Vec<Factors>,
    levels: Vec<[u8; 4]>,
}

impl BatchScorer {
    /// Calls `pass` with the positions of each query and code that may beat the query's bound, and
    /// with the least score that the code's vector is likely to have. All codes are of this `anchor`.
    /// A pair is skipped unless it `is_wanted`.
    pub fn sieve(
        &mut self,
        (scoring, queries): (Scoring, &[BatchQuery]),
        (anchor, codes): (&[f32], &[&[u8]]),
        is_wanted: impl Fn(usize, usize) -> bool,
        mut pass: impl FnMut(usize, usize, f32),
    ) {
        let Some(first) = codes.first() else { return };
        let depth = (first.len() - SCALAR_BYTES) / 2;
        let mut worst = WorstCode::NONE;
        codes.iter().for_each(|code| worst.include(Scalars::of(code)));
        self.prepare((scoring, queries), (anchor, worst), depth);
        self.levels.resize(RUN * depth, [0; 4]);
        let everyone: [u16; RUN] = std::array::from_fn(|at| at as u16);
        let length_share = f32::from(scoring == Scoring::L2);
        for (first, run) in (0..).step_by(RUN).zip(codes.chunks(RUN)) {
            let (mut steps, mut limits) = ([0.0; RUN], [0.0; RUN]);
            unpack(run, self.levels.as_flattened_mut());
            for (at, code) in run.iter().map(|code| Scalars::of(code)).enumerate() {
                (steps[at], limits[at]) = (code.step, -length_share * code.squared_length);
            }
            for (block, factors) in self.factors.iter().enumerate() {
                let scan = Scan {
                    quads: &self.quads[block * depth..][..depth],
                    factors,
                    levels: &self.levels,
                    weights: &steps,
                    visitors: &everyone[..run.len()],
                    limits: &limits,
                };
                let (scorers, mut unsure) = (&self.scorers, 0);
                for (lane, norm) in factors.norm.iter().enumerate() {
                    unsure |= u32::from(*norm == f32::NEG_INFINITY) << lane;
                }
                let mut look_closely = |at: usize, lanes: u32| {
                    let numbers = set_bits(lanes.into()).map(|lane| block * BLOCK + lane);
                    for number in numbers.filter(|&number| is_wanted(number, first + at)) {
                        let least = scorers[number].least_score(&queries[number], run[at]);
                        if least <= queries[number].bound {
                            pass(number, first + at, least);
                        }
                    }
                };
                scan.run(|at, lanes, _: &_| look_closely(at.into(), lanes & !unsure));
                if unsure != 0 {
                    (0..run.len()).for_each(|at| look_closely(at, unsure));
                }
            }
        }
    }

    /// Rounds each query for the anchor, and puts it in its lane.
    fn prepare(
        &mut self,
        (scoring, queries): (Scoring, &[BatchQuery]),
        (anchor, worst): (&[f32], WorstCode),
        depth: usize,
    ) {
        let blocks = queries.len().div_ceil(BLOCK);
        let empty = Factors { bias: [0; BLOCK], scale: [0.0; BLOCK], norm: [f32::INFINITY; BLOCK] };
        self.scorers.resize_with(queries.len(), Scorer::default);
        self.quads.resize(blocks * depth, Quads([[0; 4]; BLOCK]));
        self.factors.clear();
        self.factors.resize(blocks, empty);
        for (number, (scorer, query)) in self.scorers.iter_mut().zip(queries).enumerate() {
            let (block, lane) = (number / BLOCK, number % BLOCK);
            scorer.prepare(scoring, &query.point, anchor);
            let weights = scorer.weights.as_chunks().0;
            for (quads, &own) in self.quads[block * depth..].iter_mut().zip(weights) {
                quads.0[lane] = own;
            }
            // The levels are doubled, which makes the middle one a whole number.
            self.factors[block].bias[lane] = (-2.0 * scorer.terms.middle_sum) as i32;
            self.factors[block].scale[lane] = scorer.terms.unit / 2.0;
            self.factors[block].norm[lane] = scorer.head_start(query, worst);
        }
    }
}

impl Scorer {
    /// The anchor's score less the most that a code may score and still beat the bound. It is minus
    /// infinity if the kernel cannot tell.
    fn head_start(&self, query: &BatchQuery, worst: WorstCode) -> f32 {
        let Scalars { squared_length, .. } = worst.0;
        let is_ordinary = |x: f32| x == 0.0 || ORDINARY.contains(&x.abs());
        let margin = SIGMAS * self.sigma_of_worst(worst, query.bound)
            + self.rounding(query, squared_length, query.bound);
        match [self.terms.unit, squared_length, margin].map(is_ordinary) {
            [true, true, true] if margin > 0.0 => self.terms.base - query.bound - margin,
            _ => f32::NEG_INFINITY,
        }
    }

    fn least_score(&self, query: &BatchQuery, code: &[u8]) -> f32 {
        let score = self.score(code);
        let least = score
            - SIGMAS * self.blurred_sigma(code, score, query.blur)
            - self.rounding(query, Scalars::of(code).squared_length, score);
        if least.is_nan() { f32::NEG_INFINITY } else { least }
    }

    /// How much of a score may be lost in the rounding of its terms and of its points.
    fn rounding(&self, query: &BatchQuery, squared_length: f32, score: f32) -> f32 {
        let terms = self.terms.base.abs() + self.length_share * squared_length + score.abs();
        let blur = 4.0 * self.length_share * query.blur as f32;
        ROUNDED * terms + blur * (score.abs().sqrt() + blur)
    }
}

widest! {
    /// Writes each code's levels, doubled and a byte each.
    fn unpack(codes: &[&[u8]], levels: &mut [u8]) {
        let bytes = codes[0].len() - SCALAR_BYTES;
        for (code, levels) in codes.iter().zip(levels.chunks_exact_mut(2 * bytes)) {
            let (low, high) = levels.split_at_mut(bytes);
            let halves = low.as_chunks_mut().0.iter_mut().zip(high.as_chunks_mut().0);
            for (packed, (low, high)) in code[SCALAR_BYTES..].as_chunks::<16>().0.iter().zip(halves) {
                (*low, *high) = (packed.map(|byte| byte << 1 & 30), packed.map(|byte| byte >> 3 & 30));
            }
        }
    }
}
