//! Estimates a query's score against codes, with one integer dot product for each.
//!
//! With `q` the query, `a` the anchor and `r` a residual, the squared distance is
//! `|q - a|² + |r|² - 2 <q - a, r>` and the negated dot product is `-<q, a> - <q, r>`. Only the last
//! term of each is estimated, from the code's levels and the query rounded to 8-bit weights.

use std::array::from_fn;

use crate::code::{MIDDLE, SCALAR_BYTES, Scalars, code_bytes};
use crate::distance::{Scoring, sum};
use crate::simd::{TOGETHER, weigh, weigh_rows, widest};

/// A query prepared for the codes of one anchor. Prepare it again to reuse its buffer.
#[derive(Clone, Debug, Default)]
pub struct Scorer {
    scoring: Scoring,
    weights: Vec<i8>,
    /// The score of the anchor itself.
    base: f32,
    /// How much of a residual's squared length counts: all under L2, none under dot.
    length_share: f32,
    /// What one unit of weight adds to the score.
    unit: f32,
    /// The weighted sum that a residual of zero would have.
    middle_sum: f32,
    query_length: f32,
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
        self.inverse_root_dim = (query.len() as f32).sqrt().recip();
        if scoring == Scoring::Dot {
            self.query_length = sum(query, query, |a, b| a * b).sqrt();
        }
    }

    /// The exact score of the anchor.
    pub fn anchor_score(&self) -> f32 {
        self.base
    }

    /// The estimated score of a code's point. Under L2 it may fall a little below zero.
    #[inline]
    pub fn score(&self, code: &[u8]) -> f32 {
        Self::score_together(&[(self, code)])[0]
    }

    /// Scores up to [`TOGETHER`] codes, each with its own scorer, for the price of one.
    #[inline]
    pub fn score_together(codes: &[(&Self, &[u8])]) -> [f32; TOGETHER] {
        let codes: [_; TOGETHER] = from_fn(|i| codes[i.min(codes.len() - 1)]);
        let levels = from_fn(|i| &codes[i].1[SCALAR_BYTES..]);
        let sums = weigh(levels, from_fn(|i| &codes[i].0.weights[..]));
        from_fn(|i| codes[i].0.finish(codes[i].1, sums[i]))
    }

    /// Appends the estimate of each code in `rows`. A row is `row_bytes` long and ends with its code.
    pub fn scan(&self, rows: &[u8], row_bytes: usize, scores: &mut Vec<f32>) {
        let code_start = row_bytes - SCALAR_BYTES - self.weights.len() / 2;
        scores.reserve(rows.len() / row_bytes);
        let rest = weigh_rows(rows, row_bytes, &self.weights, |rows, sums| {
            let mut batch = [0.0; TOGETHER];
            for (i, score) in batch.iter_mut().enumerate() {
                *score = self.finish(&rows[i * row_bytes + code_start..], sums[i]);
            }
            scores.extend(batch);
        });
        if !rest.is_empty() {
            let count = rest.len() / row_bytes;
            let code = |i: usize| &rest[i.min(count - 1) * row_bytes..][code_start..row_bytes];
            let codes: [_; TOGETHER] = from_fn(|i| (self, code(i)));
            scores.extend(&Self::score_together(&codes)[..count]);
        }
    }

    /// One standard deviation of the error in `estimate`, which is this scorer's for `code`.
    #[inline]
    pub fn sigma(&self, code: &[u8], estimate: f32) -> f32 {
        let Scalars { squared_length, error, .. } = Scalars::of(code);
        // The code's error points in a random direction, so it meets 1/√dim of this length.
        let lever = match self.scoring {
            Scoring::L2 => 2.0 * estimate.max(error * error * self.inverse_root_dim).sqrt(),
            Scoring::Dot => self.query_length,
        };
        let from_code = f64::from(lever * self.inverse_root_dim * error);
        let from_weights = f64::from(self.unit).powi(2) * f64::from(squared_length) / 12.0;
        (from_code * from_code + from_weights).sqrt() as f32
    }

    #[inline(always)]
    fn finish(&self, code: &[u8], weighted_sum: i32) -> f32 {
        let Scalars { step, squared_length, .. } = Scalars::of(code);
        let cross = self.unit * step * (weighted_sum as f32 - self.middle_sum);
        self.base + self.length_share * squared_length + cross
    }
}

widest! {
    /// Rounds `query - share * anchor` to weights. Returns the size of a unit, and their total.
    fn round_to_weights(query: &[f32], anchor: &[f32], share: f32, weights: &mut [i8]) -> (f32, i32) {
        /// Adding this leaves a small number, rounded to an integer, in the low bits of the sum.
        const ROUNDER: f32 = 12_582_912.0;
        const LANES: usize = 32;
        // Whole registers and then a tail, or the compiler leaves much of a short vector to the tail.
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
