//! One query's scorers for many anchors, which score rows of any of them sixteen at a time.
//!
//! A row begins with 16 bytes that hold its code's scalars, and an anchor's block with 16 that hold
//! its terms. Both are transposed in registers, so that each lane finishes one score and its sigma.

use zerocopy::{FromBytes, Immutable, IntoBytes, transmute};

use super::at_once::prepare_l2;
use super::{AnchorTerms, Scorer};
use crate::code::{SCALAR_BYTES, Scalars};
use crate::distance::Scoring;
use crate::kernel::{HEAD_BYTES, LANES, TOGETHER, unrolled, with_kernel};

/// How many bytes of a row come before its code. They are the caller's.
pub const ROW_PREFIX_BYTES: usize = HEAD_BYTES - SCALAR_BYTES;

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

/// Its estimates and sigmas are, to the bit, those of a [`Scorer`] for each anchor.
#[derive(Clone, Debug, Default)]
pub struct ScorerSet {
    /// Has what does not depend on the anchor, which under the dot product includes the weights.
    any: Scorer,
    /// For each anchor, its terms and then its weights.
    blocks: Vec<CacheLine>,
    block_lines: usize,
    count: u32,
}

impl ScorerSet {
    /// The most rows that one call scores.
    pub const RUN: usize = 4 * LANES;

    /// Starts again for another query, with one scorer, which is for no anchor in particular.
    pub fn begin(&mut self, scoring: Scoring, query: &[f32]) {
        self.any.prepare(scoring, query, query);
        self.block_lines = (HEAD_BYTES + self.any.weights.len()).div_ceil(size_of::<CacheLine>());
        self.count = 0;
        self.add(query, query);
    }

    /// The number that the next scorer will get.
    #[inline]
    pub fn next_number(&self) -> u32 {
        self.count
    }

    /// Prepares a scorer for the same query, and returns its number.
    #[inline]
    pub fn add(&mut self, query: &[f32], anchor: &[f32]) -> u32 {
        let (any, start) = (&self.any, self.count as usize * self.block_lines);
        if self.blocks.len() < start + self.block_lines {
            self.blocks.resize(start + self.block_lines, CacheLine([0; _]));
        }
        let (head, rest) = self.blocks[start..].as_mut_bytes().split_at_mut(HEAD_BYTES);
        let weights = <[i8]>::mut_from_bytes(&mut rest[..any.weights.len()]).expect("any bytes");
        let terms = match any.scoring {
            Scoring::L2 => prepare_l2(query, anchor, weights)
                .unwrap_or_else(|| any.measure(any.round(query, anchor, weights), query, anchor)),
            Scoring::Dot => {
                weights.copy_from_slice(&any.weights);
                any.measure(any.terms, query, anchor)
            }
        };
        head.copy_from_slice(terms.as_bytes());
        self.count += 1;
        self.count - 1
    }

    /// Sets the first `count` of `scores` to estimates, and of `sigmas` to their
    /// [errors](Scorer::sigma). The others may be overwritten. Given a position and a row's length,
    /// `row` returns the number of a scorer and the row. It may be asked for the last many times.
    #[inline(always)]
    pub fn estimate<'a>(
        &self,
        count: usize,
        row: impl Fn(usize, usize) -> (u32, &'a [u8]),
        scores: &mut [f32; Self::RUN],
        sigmas: &mut [f32; Self::RUN],
    ) {
        assert!((1..=Self::RUN).contains(&count));
        // A closure that is not inlined would be compiled without the kernel's CPU features.
        with_kernel(
            self.any.weights.len() / 2,
            #[inline(always)]
            move |kernel| {
                let (bytes, blocks) = (kernel.bytes(), self.blocks.as_bytes());
                let block_bytes = (HEAD_BYTES + 2 * bytes).next_multiple_of(size_of::<CacheLine>());
                let mut codes = [[0; HEAD_BYTES]; Self::RUN];
                let mut anchors = [[0; HEAD_BYTES]; Self::RUN];
                let mut sums = [0; Self::RUN];
                for batch in 0..count.div_ceil(TOGETHER) {
                    let pairs = unrolled(
                        #[inline(always)]
                        |nth| {
                            let at = batch * TOGETHER + nth;
                            let (number, row) = row(at.min(count - 1), HEAD_BYTES + bytes);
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
                }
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
            sigmas[at] = self.any.sigma_from(scoring, anchor, code, scores[at]);
        }
        (scores, sigmas)
    }
}
