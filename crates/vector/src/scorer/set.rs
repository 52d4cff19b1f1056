//! One query's scorers for many anchors, which score rows of any of them sixteen at a time.
//!
//! A row begins with 16 bytes that hold its code's scalars, and an anchor's block with 16 that hold
//! its terms. Both are transposed in registers, so that each lane finishes one score and its sigma.

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, transmute};

use super::at_once::{Anchor, prepare_l2};
use super::rounded::{RoundedAnchor, widen};
use super::sigma::QuickSigma;
use super::{AnchorTerms, Scorer};
use crate::code::{SCALAR_BYTES, Scalars};
use crate::distance::Scoring;
use crate::kernel::{HEAD_BYTES, LANES, TOGETHER, unrolled, with_kernel};
use crate::select::set_bits;

/// How many bytes of a row come before its code. They are the caller's.
pub const ROW_PREFIX_BYTES: usize = HEAD_BYTES - SCALAR_BYTES;
/// How many come before its levels.
pub const ROW_HEAD_BYTES: usize = HEAD_BYTES;

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

/// Which estimates are wanted: those under `score`, and those whose true scores may be under `floor`,
/// being within so many `sigmas` of it.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub score: f32,
    pub floor: f32,
    pub sigmas: f32,
}

impl Cut {
    /// Lets every estimate pass.
    pub const NONE: Self = Self { score: f32::INFINITY, floor: f32::INFINITY, sigmas: 0.0 };

    pub fn on_floor(floor: f32, sigmas: f32) -> Self {
        Self { score: f32::NEG_INFINITY, floor, sigmas }
    }
}

/// The scores of one run of rows, and their [errors](Scorer::sigma).
#[derive(FromZeros)]
#[repr(C, align(64))]
pub struct Estimates {
    /// The heads of the rows and of their scorers, and their products.
    codes: [[u8; HEAD_BYTES]; Self::RUN],
    anchors: [[u8; HEAD_BYTES]; Self::RUN],
    sums: [i32; Self::RUN],
    scores: [f32; Self::RUN],
    sigmas: [f32; Self::RUN],
    passed: u64,
}

impl Default for Estimates {
    fn default() -> Self {
        Self::new_zeroed()
    }
}

impl Estimates {
    /// The most rows in a run.
    pub const RUN: usize = 4 * LANES;
    /// How many of them are asked for at once.
    pub const GROUP: usize = TOGETHER;

    /// The group of items from `first` on. A short one repeats its last.
    #[inline(always)]
    pub fn padded<T: Copy>(items: &[T], first: usize) -> [T; Self::GROUP] {
        match items[first..].first_chunk() {
            Some(&whole) => whole,
            None => unrolled(|nth| items[(first + nth).min(items.len() - 1)]),
        }
    }

    /// The position, score and sigma of each row that passed the cut.
    #[inline]
    pub fn passed(&self) -> impl Iterator<Item = (usize, f32, f32)> {
        set_bits(self.passed).map(|at| (at, self.scores[at], self.sigmas[at]))
    }
}

/// Its estimates are, to the bit, those of a [`Scorer`] for each anchor.
#[derive(Clone, Debug, Default)]
pub struct ScorerSet {
    /// Has what does not depend on the anchor, which under the dot product includes the weights.
    any: Scorer,
    /// For each anchor, its terms and then its weights.
    blocks: Vec<CacheLine>,
    block_lines: usize,
    sigma: QuickSigma,
    /// The query, with a zero for each spare level of a code.
    padded: Vec<f32>,
    widened: Vec<f32>,
}

impl ScorerSet {
    /// Starts again for another query. Each scorer must be prepared anew.
    pub fn begin(&mut self, scoring: Scoring, query: &[f32]) {
        self.any.prepare(scoring, query, query);
        self.block_lines = (HEAD_BYTES + self.any.weights.len()).div_ceil(size_of::<CacheLine>());
        self.sigma = QuickSigma::new(&self.any);
        query.clone_into(&mut self.padded);
        self.padded.resize(self.any.weights.len(), 0.0);
    }

    /// Prepares the scorer with this number. Numbers should be small.
    pub fn prepare(&mut self, number: u32, anchor: &[f32]) {
        self.prepare_for(number, Anchor::Exact(anchor));
    }

    #[inline]
    pub fn prepare_rounded(&mut self, number: u32, anchor: RoundedAnchor) {
        self.prepare_for(number, Anchor::Rounded(anchor));
    }

    #[inline(always)]
    fn prepare_for(&mut self, number: u32, anchor: Anchor) {
        let (any, start) = (&self.any, number as usize * self.block_lines);
        if self.blocks.len() < start + self.block_lines {
            self.blocks.resize(start + self.block_lines, CacheLine([0; _]));
        }
        let (head, rest) = self.blocks[start..].as_mut_bytes().split_at_mut(HEAD_BYTES);
        let weights = <[i8]>::mut_from_bytes(&mut rest[..any.weights.len()]).expect("any bytes");
        let is_whole = any.dim == weights.len() || matches!(anchor, Anchor::Rounded(_));
        if any.scoring == Scoring::L2
            && is_whole
            && let Some(terms) = prepare_l2(&self.padded, anchor, weights)
        {
            return head.copy_from_slice(terms.as_bytes());
        }
        let anchor = match anchor {
            Anchor::Exact(anchor) => anchor,
            Anchor::Rounded(anchor) => {
                self.widened.resize(weights.len(), 0.0);
                widen(anchor, &mut self.widened);
                &self.widened
            }
        };
        let query = &self.padded[..anchor.len()];
        let terms = match any.scoring {
            Scoring::L2 => any.measure(any.round(query, anchor, weights), query, anchor),
            Scoring::Dot => {
                weights.copy_from_slice(&any.weights);
                let terms = any.measure(any.terms, query, anchor);
                // Only the sigma needs the anchor's length, so its part of that takes its place.
                AnchorTerms { anchor_square: self.sigma.of_points(terms.anchor_square), ..terms }
            }
        };
        head.copy_from_slice(terms.as_bytes());
    }

    /// Scores a run of `count` rows. Given a group's first position and a row's length, `rows` returns
    /// a function that gives each of the group: its scorer's number, and bytes that begin with the
    /// row. The last group must be padded with any rows.
    #[inline(always)]
    pub fn estimate<'a, Group: Fn(usize) -> (u32, &'a [u8])>(
        &self,
        count: usize,
        rows: impl Fn(usize, usize) -> Group,
        cut: Cut,
        Estimates { scores, sigmas, passed, codes, anchors, sums }: &mut Estimates,
    ) {
        assert!((1..=Estimates::RUN).contains(&count));
        // A closure that is not inlined would be compiled without the kernel's CPU features.
        with_kernel(
            self.any.weights.len() / 2,
            #[inline(always)]
            move |kernel| {
                let (bytes, blocks) = (kernel.bytes(), self.blocks.as_bytes());
                let block_bytes = (HEAD_BYTES + 2 * bytes).next_multiple_of(size_of::<CacheLine>());
                for batch in 0..count.min(Estimates::RUN).div_ceil(TOGETHER) {
                    let row = rows(batch * TOGETHER, HEAD_BYTES + bytes);
                    let pairs = unrolled(
                        #[inline(always)]
                        |nth| {
                            let at = batch * TOGETHER + nth;
                            let (number, row) = row(nth);
                            let (code, levels) = row[..HEAD_BYTES + bytes].split_at(HEAD_BYTES);
                            let start = number as usize * block_bytes;
                            let block = &blocks[start..start + HEAD_BYTES + 2 * bytes];
                            let (anchor, weights) = block.split_at(HEAD_BYTES);
                            codes[at].copy_from_slice(code);
                            anchors[at].copy_from_slice(anchor);
                            (levels, <[i8]>::ref_from_bytes(weights).expect("any bytes"))
                        },
                    );
                    sums.as_chunks_mut().0[batch] = kernel.weigh(pairs);
                }
                let mut bits = 0;
                // A group's square roots take a hundred cycles, which overlap only in a loop apart.
                for group in 0..count.div_ceil(LANES) {
                    let codes = kernel.transpose(&codes.as_chunks().0[group]);
                    let anchors = kernel.transpose(&anchors.as_chunks().0[group]);
                    let sums = &sums.as_chunks().0[group];
                    let both = match self.any.scoring {
                        Scoring::L2 => self.finish_lanes(Scoring::L2, &codes, &anchors, sums),
                        Scoring::Dot => self.finish_lanes(Scoring::Dot, &codes, &anchors, sums),
                    };
                    (scores.as_chunks_mut().0[group], sigmas.as_chunks_mut().0[group]) = both;
                    let mut floors = both.0;
                    for (floor, sigma) in floors.iter_mut().zip(both.1) {
                        *floor -= cut.sigmas * sigma;
                    }
                    let own = kernel.below(both.0, cut.score) | kernel.below(floors, cut.floor);
                    bits |= u64::from(own) << (group * LANES);
                }
                *passed = bits & u64::MAX >> (Estimates::RUN - count);
            },
        );
    }

    #[inline(always)]
    fn finish_lanes(
        &self,
        scoring: Scoring,
        codes: &[[u32; LANES]; 4],
        anchors: &[[u32; LANES]; 4],
        sums: &[i32; LANES],
    ) -> ([f32; LANES], [f32; LANES]) {
        let (mut scores, mut sigmas) = ([0.0; LANES], [0.0; LANES]);
        for at in 0..LANES {
            let anchor: AnchorTerms =
                transmute!([anchors[0][at], anchors[1][at], anchors[2][at], anchors[3][at]]);
            let code = Scalars::at_end_of([codes[1][at], codes[2][at], codes[3][at]]);
            scores[at] = self.any.finish(anchor, code, sums[at]);
            sigmas[at] =
                self.sigma.of(scoring, (anchor.unit, anchor.anchor_square), code, scores[at]);
        }
        (scores, sigmas)
    }
}
