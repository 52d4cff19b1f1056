//! How far an estimated score may be from the true one.

use super::{AnchorTerms, Scorer};
use crate::code::{Scalars, code_bytes};
use crate::distance::Scoring;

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

/// The longest residual and the largest error among some codes.
#[derive(Clone, Copy)]
pub(super) struct WorstCode(pub Scalars);

impl WorstCode {
    pub const NONE: Self = Self(Scalars { step: 0.0, squared_length: 0.0, error: 0.0 });

    #[inline(always)]
    pub fn include(&mut self, Scalars { squared_length, error, .. }: Scalars) {
        let is_clipped = error * error > CLIPPED * squared_length;
        self.0.error = self.0.error.max(if is_clipped { CLIPPED_FACTOR * error } else { error });
        self.0.squared_length = self.0.squared_length.max(squared_length);
    }
}

impl Scorer {
    /// One standard deviation of the error in `estimate`, which must be this scorer's estimate for
    /// `code`.
    #[inline]
    pub fn sigma(&self, code: &[u8], estimate: f32) -> f32 {
        self.sigma_from(self.scoring, self.terms, Scalars::of(code), estimate)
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

    /// The position of each of these codes that may score under `limit`, with the best score that is within
    /// `sigmas` standard deviations of its estimate.
    pub fn better_than(&self, codes: &[u8], (limit, sigmas): (f32, f32)) -> Vec<(usize, f32)> {
        let (each, mut scores) = (codes.chunks_exact(code_bytes(self.dim)), Vec::new());
        self.scan(codes, code_bytes(self.dim), &mut scores);
        let mut worst = WorstCode::NONE;
        each.clone().for_each(|code| worst.include(Scalars::of(code)));
        // No sigma is larger, and it rules most codes out for far less than their own would cost.
        let largest = match self.scoring {
            Scoring::L2 => self.sigma_of_worst(worst, scores.iter().copied().fold(0.0, f32::max)),
            Scoring::Dot => self.sigma_of_worst(worst, 0.0),
        };
        let is_hopeless = |score: f32| score - sigmas * largest >= limit;
        let open = each.zip(scores).enumerate().filter(|&(_, (_, score))| !is_hopeless(score));
        let best = open.map(|(at, (code, score))| (at, score - sigmas * self.sigma(code, score)));
        best.filter(|&(_, best)| best < limit).collect()
    }

    /// The most that the sigma of any of these codes can be, at this score.
    pub(super) fn sigma_of_worst(&self, worst: WorstCode, score: f32) -> f32 {
        self.sigma_from(self.scoring, self.terms, worst.0, score)
    }

    /// The sigma of a code of any anchor.
    #[inline(always)]
    fn sigma_from(
        &self,
        scoring: Scoring,
        anchor: AnchorTerms,
        code: Scalars,
        estimate: f32,
    ) -> f32 {
        let (AnchorTerms { unit, anchor_square, .. }, Scalars { squared_length, error, .. }) =
            (anchor, code);
        // The score's error is the dot product of the code's error with a vector of length `lever`.
        // The code's error points in a random direction, so the product is about 1/√dim of the two
        // lengths multiplied.
        let lever = match scoring {
            Scoring::L2 => 2.0 * estimate.max(error * error * self.inverse_root_dim).sqrt(),
            Scoring::Dot => self.query_length,
        };
        let is_clipped = error * error > CLIPPED * squared_length;
        let error = if is_clipped { CLIPPED_FACTOR * error } else { error };
        let from_code = f64::from(lever * self.inverse_root_dim * error);
        let from_weights = f64::from(unit).powi(2) * f64::from(squared_length) * (1.0 / 12.0);
        let from_points = match scoring {
            Scoring::L2 => 0.0,
            Scoring::Dot => {
                let square = f64::from(anchor_square) + f64::from(squared_length);
                let variance = f64::from(lever).powi(2)
                    * (DOT_ROUNDING.powi(2) * square + LOST_RESIDUAL.powi(2));
                if variance < (DOT_TIE * f64::from(estimate)).powi(2) { 0.0 } else { variance }
            }
        };
        (from_code * from_code + from_weights + from_points).sqrt() as f32
    }
}

/// [`Scorer::sigma`] for one query, in single precision and with one square root. In double precision
/// it is a third of the time that a code takes.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct QuickSigma {
    /// The query's share of the lever, over the root of the dimension.
    factor: f32,
    inverse_root_dim: f32,
    /// Turns a unit of weight into its error, over that factor.
    per_unit: f32,
    query_length: f32,
}

impl QuickSigma {
    pub fn new(scoring: Scoring, dim: usize, query_length: f32) -> Self {
        let inverse_root_dim = (dim as f32).sqrt().recip();
        let factor = inverse_root_dim * if scoring == Scoring::L2 { 2.0 } else { query_length };
        let per_unit = (12f32.sqrt() * factor).max(f32::MIN_POSITIVE).recip();
        Self { factor, inverse_root_dim, per_unit, query_length }
    }

    /// Under the dot product, the error that the rounding of points adds to an anchor's codes.
    #[inline]
    pub fn of_points(&self, anchor_square: f32) -> f32 {
        self.query_length * (DOT_ROUNDING as f32 * anchor_square.sqrt()).max(LOST_RESIDUAL as f32)
    }

    /// For a code of ordinary size, whose point has also been moved by the root of `moved`.
    #[inline(always)]
    pub fn of_moved(&self, scoring: Scoring, code: Scalars, moved: f32, estimate: f32) -> f32 {
        let missed = code.error * code.error;
        let least = missed * self.inverse_root_dim;
        let is_clipped = missed > CLIPPED * code.squared_length;
        let missed = moved + if is_clipped { CLIPPED_FACTOR.powi(2) * missed } else { missed };
        let lever = if estimate > least { estimate } else { least };
        self.factor * if scoring == Scoring::L2 { missed * lever } else { missed }.sqrt()
    }

    #[inline(always)]
    pub fn of(
        &self,
        scoring: Scoring,
        (unit, of_points): (f32, f32),
        code: Scalars,
        estimate: f32,
    ) -> f32 {
        let Scalars { squared_length, error, .. } = code;
        // Lengths are taken over a power of two near the residual's, so that no square overflows.
        let half_exponent = squared_length.to_bits() >> 24 << 23;
        let size = f32::from_bits(half_exponent + (64 << 23));
        let shrink = f32::from_bits((190u32 << 23).wrapping_sub(half_exponent));
        let (length, missed) = (squared_length * shrink * shrink, (error * shrink).powi(2));
        let missed =
            if missed > CLIPPED * length { CLIPPED_FACTOR.powi(2) * missed } else { missed };
        let least = error * error * self.inverse_root_dim;
        let from_code = match scoring {
            Scoring::L2 => missed * if estimate > least { estimate } else { least },
            Scoring::Dot => missed,
        };
        let sigma =
            size * (from_code + (unit * self.per_unit).powi(2) * length).sqrt() * self.factor;
        let counts = scoring == Scoring::Dot && of_points >= DOT_TIE as f32 * estimate.abs();
        if counts { sigma + of_points } else { sigma }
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
