//! Estimates a query's score against codes, with one integer dot product for each.
//!
//! With `q` the query, `a` the anchor and `r` a residual, the squared distance is
//! `|q - a|² + |r|² - 2 <q - a, r>` and the negated dot product is `-<q, a> - <q, r>`. Only the last
//! term of each is estimated, from the code's levels and the query rounded to 8-bit weights.

mod at_once;
mod batch;
mod rounded;
mod set;
mod sigma;

use zerocopy::{FromBytes, Immutable, IntoBytes};

pub use self::batch::{BatchQuery, BatchScorer};
pub use self::rounded::{ROUNDED_TERMS_BYTES, RoundedQuery, ScoredAnchor, round_point};
pub use self::set::{Cut, Estimates, ROW_PREFIX_BYTES, ScorerSet};
pub use self::sigma::blur_sigma;
use crate::code::{MIDDLE, SCALAR_BYTES, Scalars, code_bytes};
use crate::distance::{Scoring, dot, precise_dot};
use crate::kernel::{Kernel, TOGETHER, with_kernel};
use crate::simd::prefetch_beyond;
use crate::table::round_to_weights;

/// How far ahead a scan prefetches its rows. The hardware's own prefetcher stops at each page
/// boundary.
const SCAN_AHEAD_BYTES: usize = 4096;

/// A query, prepared for scoring the codes of one anchor. [`Scorer::prepare`] reuses the buffer for
/// another query or anchor.
#[derive(Clone, Debug, Default)]
pub struct Scorer {
    scoring: Scoring,
    weights: Vec<i8>,
    terms: AnchorTerms,
    /// The coefficient of a residual's squared length in the score: 1 under L2, and 0 under dot.
    length_share: f32,
    query_length: f32,
    dim: usize,
    inverse_root_dim: f32,
}

/// All that a scorer knows of its anchor, but for the weights.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct AnchorTerms {
    /// The score of the anchor itself.
    base: f32,
    /// What one unit of weight adds to the score.
    unit: f32,
    /// The weighted sum that a residual of zero would have.
    middle_sum: f32,
    /// Under the dot product, the anchor's squared length.
    anchor_square: f32,
}

impl Scorer {
    pub fn new(scoring: Scoring, query: &[f32], anchor: &[f32]) -> Self {
        let mut scorer = Self::default();
        scorer.prepare(scoring, query, anchor);
        scorer
    }

    pub fn prepare(&mut self, scoring: Scoring, query: &[f32], anchor: &[f32]) {
        self.scoring = scoring;
        self.dim = query.len();
        self.inverse_root_dim = (query.len() as f32).sqrt().recip();
        self.length_share = f32::from(scoring == Scoring::L2);
        let mut weights = std::mem::take(&mut self.weights);
        weights.resize(2 * (code_bytes(query.len()) - SCALAR_BYTES), 0);
        if scoring == Scoring::Dot {
            self.query_length = precise_dot(query, query).sqrt() as f32;
        }
        self.terms = self.round(query, anchor, &mut weights);
        self.terms = self.measure(self.terms, query, anchor);
        self.weights = weights;
    }

    /// Sets the weights for an anchor, and returns the terms that describe them.
    #[inline]
    fn round(&self, query: &[f32], anchor: &[f32], weights: &mut [i8]) -> AnchorTerms {
        if query.len() < weights.len() {
            weights[query.len()..].fill(0);
        }
        let (unit, total) = round_to_weights(query, anchor, self.length_share, weights);
        let unit = unit * if self.scoring == Scoring::L2 { -2.0 } else { -1.0 };
        AnchorTerms { unit, middle_sum: MIDDLE * total as f32, ..AnchorTerms::default() }
    }

    /// Completes the terms that [`Self::round`] began.
    #[inline]
    fn measure(&self, terms: AnchorTerms, query: &[f32], anchor: &[f32]) -> AnchorTerms {
        let anchor_square = if self.scoring == Scoring::Dot { dot(anchor, anchor) } else { 0.0 };
        AnchorTerms { base: self.scoring.score(query, anchor), anchor_square, ..terms }
    }

    /// The exact score of the anchor.
    pub fn anchor_score(&self) -> f32 {
        self.terms.base
    }

    /// The estimated score of a code's point. Under L2 it may fall a little below zero.
    pub fn score(&self, code: &[u8]) -> f32 {
        let mut score = [0.0];
        Self::score_all(|_| (self, code), &mut score);
        score[0]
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
            scores[i] = batch[i].0.finish(batch[i].0.terms, Scalars::of(batch[i].1), sums[i]);
        }
        scores
    }

    #[inline(always)]
    fn finish(&self, anchor: AnchorTerms, code: Scalars, weighted_sum: i32) -> f32 {
        let cross = anchor.unit * code.step * (weighted_sum as f32 - anchor.middle_sum);
        anchor.base + self.length_share * code.squared_length + cross
    }
}
