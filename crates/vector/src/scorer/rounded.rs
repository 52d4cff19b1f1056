//! Scores codes of any anchors with a query that is prepared once.
//!
//! The query and the anchors are rounded to a byte a component, each with its own unit. A code then
//! takes two integer products instead of one, but an anchor needs only one more, and no weights. That suits
//! a walk, which meets hundreds of anchors, most for a code or two.
//!
//! The rounding moves a code's point, so it serves only codes that err by much more than that. The
//! others are left to a [`ScorerSet`](super::ScorerSet).

use std::iter::zip;

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, transmute};

use super::set::{CacheLine, Cut, Estimates};
use super::sigma::QuickSigma;
use crate::code::{MIDDLE, SCALAR_BYTES, Scalars, code_bytes};
use crate::distance::Scoring;
use crate::kernel::{HEAD_BYTES, LANES, TOGETHER, with_kernel};
use crate::table::round_to_weights;

/// The rounding may be this share of a code's error, which then grows by a sixth.
const MOST_ROUNDING: f32 = 0.6;
/// A point is not rounded unless its squared length is within these, so that no term of a score
/// overflows or underflows.
const SQUARES: std::ops::Range<f32> = 1e-12..1e16;

/// How many bytes a rounded point begins with that describe it. The rest of its two heads is the caller's.
pub const ROUNDED_TERMS_BYTES: usize = size_of::<Terms>();

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Terms {
    /// What a byte of 1 stands for, or NaN if the point could not be rounded.
    unit: f32,
    /// The squared length of the rounded point.
    square: f32,
    /// Its bytes' product with the levels of a residual of zero.
    middle_sum: f32,
}

/// What scoring a code needs of its rounded anchor besides the bytes, for one query.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct ScoredAnchor {
    terms: Terms,
    score: f32,
}

impl ScoredAnchor {
    pub const NONE: Self = transmute!([0u32; 4]);
}

/// Writes a rounded point, which is as long as two rows. Each half has a head, and then the
/// components that go with one half of the levels' bytes.
pub fn round_point(point: &[f32], rounded: &mut [u8]) {
    round_with(point, &mut Vec::new(), rounded);
}

fn round_with(point: &[f32], bytes: &mut Vec<i8>, rounded: &mut [u8]) -> Terms {
    bytes.clear();
    bytes.resize(rounded.len() - 2 * HEAD_BYTES, 0);
    let (unit, sum) = round_to_weights(point, point, 0.0, bytes);
    let squares: i32 = bytes.iter().map(|&byte| i32::from(i16::from(byte).pow(2))).sum();
    let square = unit * unit * squares as f32;
    let unit = match squares {
        0 => 0.0,
        _ if SQUARES.contains(&square) => unit,
        _ => f32::NAN,
    };
    let terms = Terms { unit, square, middle_sum: MIDDLE * sum as f32 };
    rounded[..ROUNDED_TERMS_BYTES].copy_from_slice(terms.as_bytes());
    for (half, bytes) in rounded.chunks_mut(rounded.len() / 2).zip(bytes.chunks(bytes.len() / 2)) {
        half[HEAD_BYTES..].copy_from_slice(bytes.as_bytes());
    }
    terms
}

#[derive(Clone, Debug, Default)]
pub struct RoundedQuery {
    scoring: Scoring,
    lines: Vec<CacheLine>,
    bytes: Vec<i8>,
    terms: Terms,
    /// Turns a squared unit into the squared length of the rounding.
    rounding: f32,
    /// The query's squared rounding over its squared length.
    relative_rounding: f32,
    sigma: QuickSigma,
}

impl RoundedQuery {
    pub fn prepare(&mut self, scoring: Scoring, query: &[f32]) {
        let length = 2 * (HEAD_BYTES + code_bytes(query.len()) - SCALAR_BYTES);
        self.lines.resize(length.div_ceil(size_of::<CacheLine>()), CacheLine::new_zeroed());
        self.terms = round_with(query, &mut self.bytes, &mut self.lines.as_mut_bytes()[..length]);
        if self.terms.unit == 0.0 {
            self.terms.unit = f32::NAN;
        }
        (self.scoring, self.rounding) = (scoring, query.len() as f32 / 12.0);
        self.relative_rounding = self.rounding * self.terms.unit.powi(2) / self.terms.square;
        self.sigma = QuickSigma::new(scoring, query.len(), self.terms.square.sqrt());
    }

    /// Scores each rounded anchor, into the place that comes with it.
    #[inline(always)]
    pub fn score_anchors<'a>(&self, each: impl Iterator<Item = (&'a [u8], &'a mut ScoredAnchor)>) {
        with_kernel(
            self.bytes.len() / 2,
            #[inline(always)]
            |kernel| {
                let (query, bytes) = (self.terms, HEAD_BYTES + kernel.bytes());
                let own = &self.lines.as_bytes()[..2 * bytes];
                for (anchor, scored) in each {
                    let (terms, _) = Terms::read_from_prefix(anchor).expect("a rounded point");
                    let mut sum = 0;
                    for half in [HEAD_BYTES..bytes, HEAD_BYTES + bytes..2 * bytes] {
                        for (&q, &a) in zip(&own[half.clone()], &anchor[half]) {
                            sum += i32::from(q as i8) * i32::from(a as i8);
                        }
                    }
                    let product = query.unit * terms.unit * sum as f32;
                    let score = match self.scoring {
                        Scoring::L2 => query.square + terms.square - 2.0 * product,
                        Scoring::Dot => -product,
                    };
                    *scored = ScoredAnchor { terms, score };
                }
            },
        );
    }

    /// Scores a run of `count` rows. Given a group's first position and a row's length, `rows` returns a function
    /// that gives each row of the group, with its anchor both rounded and scored. The last group must be padded.
    ///
    /// Returns a bit for each row that it could not score. Either its code is too fine, or the last
    /// byte before the code is not zero, which says that the code has another anchor.
    #[inline(always)]
    pub fn estimate<'a, Group: Fn(usize) -> (&'a [u8], &'a [u8], &'a ScoredAnchor)>(
        &self,
        count: usize,
        rows: impl Fn(usize, usize) -> Group,
        cut: Cut,
        out: &mut Estimates,
    ) -> u64 {
        assert!((1..=Estimates::RUN).contains(&count));
        let mut unscored = 0;
        out.begin_run();
        // A closure that is not inlined would be compiled without the kernel's CPU features.
        with_kernel(
            self.bytes.len() / 2,
            #[inline(always)]
            |kernel| {
                let bytes = HEAD_BYTES + kernel.bytes();
                let (query, count) =
                    (&self.lines.as_bytes()[..2 * bytes], count.min(Estimates::RUN));
                for batch in 0..count.div_ceil(TOGETHER) {
                    let row = rows(batch * TOGETHER, bytes);
                    let (codes, anchors): (&mut [_; TOGETHER], &mut [_; TOGETHER]) = (
                        &mut out.codes.as_chunks_mut().0[batch],
                        &mut out.anchors.as_chunks_mut().0[batch],
                    );
                    let products = kernel.cross(
                        query,
                        #[inline(always)]
                        |nth| {
                            let (row, anchor, scored) = row(nth);
                            codes[nth].copy_from_slice(&row[..HEAD_BYTES]);
                            anchors[nth] = transmute!(*scored);
                            (&row[..bytes], &anchor[..2 * bytes])
                        },
                    );
                    for (sums, own) in out.sums.iter_mut().zip(products) {
                        sums.as_chunks_mut().0[batch] = own;
                    }
                }
                // A group's square roots take a hundred cycles, which overlap only in a loop apart.
                for group in 0..count.div_ceil(LANES) {
                    let codes = kernel.transpose(&out.codes.as_chunks().0[group]);
                    let anchors = kernel.transpose(&out.anchors.as_chunks().0[group]);
                    let [a, b] = &out.sums;
                    let sums = [a.as_chunks().0[group], b.as_chunks().0[group]];
                    let [scores, sigmas, excess] = match self.scoring {
                        Scoring::L2 => self.finish_lanes(Scoring::L2, &codes, &anchors, &sums),
                        Scoring::Dot => self.finish_lanes(Scoring::Dot, &codes, &anchors, &sums),
                    };
                    let (used, scored) = (Estimates::used(count, group), kernel.below(excess, 0.0));
                    out.set_group(kernel, (group, &codes, used & scored), (scores, sigmas), cut);
                    unscored |= u64::from(used & !scored) << (group * LANES);
                }
            },
        );
        unscored
    }

    /// The scores, their sigmas, and a number for each that is negative if the score is valid.
    #[inline(always)]
    fn finish_lanes(
        &self,
        scoring: Scoring,
        codes: &[[u32; LANES]; 4],
        anchors: &[[u32; LANES]; 4],
        [by_query, by_anchor]: &[[i32; LANES]; 2],
    ) -> [[f32; LANES]; 3] {
        let (query, [mut scores, mut sigmas, mut excess]) = (self.terms, [[0.0; LANES]; 3]);
        for at in 0..LANES {
            let ScoredAnchor { terms: anchor, score: base } =
                transmute!([anchors[0][at], anchors[1][at], anchors[2][at], anchors[3][at]]);
            let code = Scalars::at_end_of([codes[1][at], codes[2][at], codes[3][at]]);
            let of_query = query.unit * (by_query[at] as f32 - query.middle_sum);
            let of_anchor = anchor.unit * (by_anchor[at] as f32 - anchor.middle_sum);
            let (score, from_query) = match scoring {
                Scoring::L2 => (
                    base + (code.squared_length - 2.0 * code.step * (of_query - of_anchor)),
                    self.rounding * query.unit * query.unit,
                ),
                Scoring::Dot => (
                    base - code.step * of_query,
                    self.relative_rounding * (anchor.square + code.squared_length),
                ),
            };
            let moved = from_query + self.rounding * anchor.unit * anchor.unit;
            let is_usual = (codes[1][at] & 0xff00 == 0) & (code.squared_length < SQUARES.end);
            let allowed = if is_usual { MOST_ROUNDING * code.error } else { 0.0 };
            (scores[at], excess[at]) = (score, moved - allowed * allowed);
            sigmas[at] = self.sigma.of_moved(scoring, code, moved, score);
        }
        [scores, sigmas, excess]
    }
}
