//! Estimates a query's score against codes, with one integer dot product for each.
//!
//! With `q` the query, `a` the anchor and `r` a residual, the squared distance is
//! `|q - a|² + |r|² - 2 <q - a, r>` and the negated dot product is `-<q, a> - <q, r>`. Only the last
//! term of each is estimated, from the code's levels and the query rounded to 8-bit weights.

use std::array::from_fn;

use crate::code::{MIDDLE, SCALAR_BYTES, Scalars, code_bytes};
use crate::distance::{Scoring, precise_dot, sum};
use crate::kernel::{Kernel, TOGETHER, with_kernel};
use crate::simd::{prefetch_beyond, widest};

/// How far ahead a scan prefetches its rows. The hardware's own prefetcher stops at each page
/// boundary.
const SCAN_AHEAD_BYTES: usize = 2048;
/// A code whose squared error is over this share of its residual's has clipped one large component,
/// as happens on an axis that a frame leaves out of the rotation. Such an error does not point in a
/// random direction, and counts this many times.
const CLIPPED: f32 = 0.05;
const CLIPPED_FACTOR: f32 = 3.0;
/// Rounding changes the dot product of two points by about this share of their lengths multiplied.
const DOT_ROUNDING: f64 = 1e-7;
/// That is ignored if it is under this share of the score, so that equal vectors tie.
const DOT_TIE: f64 = 2e-6;
/// For the same reason, rounding is ignored between points that are this many times as far apart as
/// it moves them. What it hides there is lost in the rounding of their distance too.
const BLURS_AWAY: f64 = 3000.0;
/// A residual that is shorter than this may have a code of zeros, because its square underflows.
const LOST_RESIDUAL: f64 = 1e-22;
/// The error of a score that has underflowed.
const LEAST: f64 = 1e-44;
/// In a dot product this small, the worth of one step of a code may have underflowed. The weights
/// multiply that error, to this much for each axis.
const TINY_PRODUCT: f32 = 1e-34;
const LEAST_PER_AXIS: f32 = 1e-43;

/// A query, prepared for scoring the codes of one anchor. [`Scorer::prepare`] reuses the buffer for
/// another query or anchor.
#[derive(Clone, Debug, Default)]
pub struct Scorer {
    scoring: Scoring,
    weights: Vec<i8>,
    /// The score of the anchor itself.
    base: f32,
    /// The coefficient of a residual's squared length in the score: 1 under L2, and 0 under dot.
    length_share: f32,
    /// What one unit of weight adds to the score.
    unit: f32,
    /// The weighted sum that a residual of zero would have.
    middle_sum: f32,
    query_length: f32,
    /// Under the dot product, the anchor's squared length.
    anchor_square: f32,
    dim: usize,
    inverse_root_dim: f32,
}

impl Scorer {
    pub fn new(scoring: Scoring, query: &[f32], anchor: &[f32]) -> Self {
        let mut scorer = Self::default();
        scorer.prepare(scoring, query, anchor);
        scorer
    }

    pub fn prepare(&mut self, scoring: Scoring, query: &[f32], anchor: &[f32]) {
        let (share, factor) = match scoring {
            Scoring::L2 => (1.0, -2.0),
            Scoring::Dot => (0.0, -1.0),
        };
        self.weights.resize(2 * (code_bytes(query.len()) - SCALAR_BYTES), 0);
        self.weights[query.len()..].fill(0);
        let (unit, total) = round_to_weights(query, anchor, share, &mut self.weights);
        self.scoring = scoring;
        self.base = scoring.score(query, anchor);
        self.length_share = share;
        self.unit = factor * unit;
        self.middle_sum = MIDDLE * total as f32;
        self.dim = query.len();
        self.inverse_root_dim = (query.len() as f32).sqrt().recip();
        if scoring == Scoring::Dot {
            self.query_length = precise_dot(query, query).sqrt() as f32;
            self.anchor_square = sum(anchor, anchor, |a, b| a * b);
        }
    }

    /// The exact score of the anchor.
    pub fn anchor_score(&self) -> f32 {
        self.base
    }

    /// The estimated score of a code's point. Under L2 it may fall a little below zero.
    pub fn score(&self, code: &[u8]) -> f32 {
        let mut score = [0.0];
        Self::score_all(|_| (self, code), &mut score);
        score[0]
    }

    /// Sets `scores` to the estimates for `codes`. Each code is paired with the index of its scorer
    /// in `scorers`.
    pub fn score_each(scorers: &[Self], codes: &[(usize, &[u8])], scores: &mut Vec<f32>) {
        scores.resize(codes.len(), 0.0);
        Self::score_all(|at| (&scorers[codes[at].0], codes[at].1), scores);
    }

    /// Appends to `scores` the estimates for `rows`. A row is `row_bytes` long and ends with its code.
    pub fn scan(&self, rows: &[u8], row_bytes: usize, scores: &mut Vec<f32>) {
        self.scan_with(|_| self, rows, row_bytes, scores);
    }

    /// As [`Self::scan`], if the byte of each row at `anchor_at` is the index of its scorer.
    pub fn scan_each(
        scorers: &[Self],
        anchor_at: usize,
        rows: &[u8],
        row_bytes: usize,
        scores: &mut Vec<f32>,
    ) {
        let scorer = |start: usize| &scorers[usize::from(rows[start + anchor_at])];
        scorers[0].scan_with(scorer, rows, row_bytes, scores);
    }

    /// `scorer` gives the scorer for the row that starts at a byte. It must be as long as this one.
    #[inline(always)]
    fn scan_with<'a>(
        &self,
        scorer: impl Fn(usize) -> &'a Self,
        rows: &'a [u8],
        row_bytes: usize,
        scores: &mut Vec<f32>,
    ) {
        let code_bytes = SCALAR_BYTES + self.weights.len() / 2;
        let coded = |at: usize| {
            let end = (at + 1) * row_bytes;
            prefetch_beyond(rows, end + SCAN_AHEAD_BYTES);
            (scorer(end - row_bytes), &rows[end - code_bytes..end])
        };
        let known = scores.len();
        scores.resize(known + rows.len() / row_bytes, 0.0);
        Self::score_all(coded, &mut scores[known..]);
    }

    /// Fills `scores` with estimates. `coded` gives the scorer and the code for each position.
    #[inline(always)]
    fn score_all<'a>(coded: impl Fn(usize) -> (&'a Self, &'a [u8]), scores: &mut [f32]) {
        let Some(last) = scores.len().checked_sub(1) else { return };
        with_kernel(
            coded(0).0.weights.len() / 2,
            #[inline(always)]
            |kernel| {
                let (whole, rest) = scores.as_chunks_mut::<TOGETHER>();
                for (batch, scores) in whole.iter_mut().enumerate() {
                    *scores = Self::score_batch(kernel, |i| coded(TOGETHER * batch + i));
                }
                if !rest.is_empty() {
                    let first = last + 1 - rest.len();
                    let padded = Self::score_batch(kernel, |i| coded(last.min(first + i)));
                    rest.copy_from_slice(&padded[..rest.len()]);
                }
            },
        );
    }

    /// Scores one batch of codes. It uses plain loops, because a closure that is not inlined would
    /// be compiled without the kernel's CPU features.
    #[inline(always)]
    fn score_batch<'a>(
        kernel: Kernel,
        coded: impl Fn(usize) -> (&'a Self, &'a [u8]),
    ) -> [f32; TOGETHER] {
        let mut batch = [coded(0); TOGETHER];
        let mut pairs = [(&[][..], &[][..]); TOGETHER];
        for i in 0..TOGETHER {
            batch[i] = coded(i);
            pairs[i] = (&batch[i].1[SCALAR_BYTES..], &batch[i].0.weights[..]);
        }
        let (sums, mut scores) = (kernel.weigh(pairs), [0.0; TOGETHER]);
        for i in 0..TOGETHER {
            scores[i] = batch[i].0.finish(batch[i].1, sums[i]);
        }
        scores
    }

    /// One standard deviation of the error in `estimate`, which must be this scorer's estimate for
    /// `code`.
    #[inline]
    pub fn sigma(&self, code: &[u8], estimate: f32) -> f32 {
        let Scalars { squared_length, error, .. } = Scalars::of(code);
        // The score's error is the dot product of the code's error with a vector of length `lever`.
        // The code's error points in a random direction, so the product is about 1/√dim of the two
        // lengths multiplied.
        let lever = match self.scoring {
            Scoring::L2 => 2.0 * estimate.max(error * error * self.inverse_root_dim).sqrt(),
            Scoring::Dot => self.query_length,
        };
        let is_clipped = error * error > CLIPPED * squared_length;
        let error = if is_clipped { CLIPPED_FACTOR * error } else { error };
        let from_code = f64::from(lever * self.inverse_root_dim * error);
        let from_weights = f64::from(self.unit).powi(2) * f64::from(squared_length) / 12.0;
        let from_points = match self.scoring {
            Scoring::L2 => 0.0,
            Scoring::Dot => {
                let square = f64::from(self.anchor_square) + f64::from(squared_length);
                let variance = f64::from(lever).powi(2)
                    * (DOT_ROUNDING.powi(2) * square + LOST_RESIDUAL.powi(2));
                if variance < (DOT_TIE * f64::from(estimate)).powi(2) { 0.0 } else { variance }
            }
        };
        (from_code * from_code + from_weights + from_points).sqrt() as f32
    }

    /// As [`Self::sigma`], but under L2 it includes the rounding of points by `blur`, which must be
    /// the [blur](crate::Space::blur) of the query's. Only points near that one are affected.
    #[inline]
    pub fn blurred_sigma(&self, code: &[u8], estimate: f32, blur: f64) -> f32 {
        let from_points = match self.scoring {
            Scoring::L2 => blur_sigma(blur, estimate, self.dim),
            Scoring::Dot if estimate.abs() > TINY_PRODUCT => 0.0,
            Scoring::Dot => LEAST_PER_AXIS * self.dim as f32,
        };
        self.sigma(code, estimate) + from_points
    }

    #[inline(always)]
    fn finish(&self, code: &[u8], weighted_sum: i32) -> f32 {
        let Scalars { step, squared_length, .. } = Scalars::of(code);
        let cross = self.unit * step * (weighted_sum as f32 - self.middle_sum);
        self.base + self.length_share * squared_length + cross
    }
}

/// About how much the squared distance of two points differs from that of their vectors, if rounding
/// has moved each by `blur`. It is zero if that is too little to matter.
#[inline]
pub fn blur_sigma(blur: f64, squared_distance: f32, dim: usize) -> f32 {
    if f64::from(squared_distance) > (BLURS_AWAY * blur).powi(2) {
        return 0.0;
    }
    (blur * (2.0 * f64::from((squared_distance.max(0.0) / dim as f32).sqrt()) + blur)).max(LEAST)
        as f32
}

widest! {
    /// Rounds `query - share * anchor` to 8-bit weights. Returns the value of one unit of weight,
    /// and the sum of the weights.
    fn round_to_weights(query: &[f32], anchor: &[f32], share: f32, weights: &mut [i8]) -> (f32, i32) {
        /// Adding this constant (1.5 × 2²³) to a small float leaves the float, rounded to an
        /// integer, in the low bits of the sum.
        const ROUNDER: f32 = 12_582_912.0;
        const LANES: usize = 32;
        // The vectors are split into whole registers and a tail by hand. Otherwise the compiler
        // leaves much of a short vector to its scalar tail loop.
        let ((query, query_tail), (anchor, anchor_tail)) = (query.as_chunks::<LANES>(), anchor.as_chunks::<LANES>());
        let (weights, weights_tail) = weights.split_at_mut(query.len() * LANES);
        // Non-negative floats order as their bits do, and an integer maximum vectorises.
        let size = |q: f32, a: f32| (q - share * a).abs().to_bits();
        let mut sizes = [0; LANES];
        for (q, a) in query.iter().zip(anchor) {
            sizes = from_fn(|lane| sizes[lane].max(size(q[lane], a[lane])));
        }
        let tail = query_tail.iter().zip(anchor_tail);
        let largest = tail.clone().map(|(&q, &a)| size(q, a)).fold(sizes.into_iter().fold(0, u32::max), u32::max);
        let unit = (f32::from_bits(largest) / 127.0).max(f32::MIN_POSITIVE);

        let scale = unit.recip();
        let round = |q: f32, a: f32| ((q - share * a) * scale + ROUNDER).to_bits() as i8;
        let mut total = 0;
        for ((weights, q), a) in weights.as_chunks_mut::<LANES>().0.iter_mut().zip(query).zip(anchor) {
            *weights = from_fn(|lane| round(q[lane], a[lane]));
            total += i32::from(weights.iter().map(|&weight| i16::from(weight)).sum::<i16>());
        }
        for (weight, (&q, &a)) in weights_tail.iter_mut().zip(tail) {
            *weight = round(q, a);
            total += i32::from(*weight);
        }
        (unit, total)
    }
}
