//! One query's scorers for many anchors, which score rows of any of them sixteen at a time.
//!
//! A row begins with 16 bytes that hold its code's scalars, and an anchor's block with 16 that hold
//! its terms. Both are transposed in registers, so that each lane finishes one score and its sigma.

use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, transmute};

use super::at_once::prepare_l2;
use super::sigma::QuickSigma;
use super::{AnchorTerms, SCAN_AHEAD_BYTES, Scorer};
use crate::code::{SCALAR_BYTES, Scalars};
use crate::distance::Scoring;
use crate::kernel::{HEAD_BYTES, Kernel, LANES, TOGETHER, unrolled, with_kernel};
use crate::select::set_bits;
use crate::simd::prefetch_beyond;

/// How many bytes of a row come before its code. They are the caller's.
pub const ROW_PREFIX_BYTES: usize = HEAD_BYTES - SCALAR_BYTES;

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
pub(super) struct CacheLine([u8; 64]);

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
    /// The heads of the rows and of their anchors, and their products.
    pub(super) codes: [[u8; HEAD_BYTES]; Self::RUN],
    pub(super) anchors: [[u8; HEAD_BYTES]; Self::RUN],
    pub(super) sums: [[i32; Self::RUN]; 2],
    pub scores: [f32; Self::RUN],
    pub sigmas: [f32; Self::RUN],
    /// A bit for each row that has passed the cut.
    pub passed: u64,
    /// Rows that score under this are *within reach*, whether or not they pass the cut.
    pub reach: f32,
    pub reached: u64,
    /// The rows that are not live: the low two bits of their fifth byte are alike.
    pub dead: u64,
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

    #[inline(always)]
    pub(super) fn begin_run(&mut self) {
        (self.passed, self.reached, self.dead) = (0, 0, 0);
    }

    /// Stores a group's scores and sigmas, and the bits of those that are `valid`. `codes` are its heads.
    #[inline(always)]
    pub(super) fn set_group(
        &mut self,
        kernel: Kernel,
        (group, codes, valid): (usize, &[[u32; LANES]; 4], u16),
        (scores, sigmas): ([f32; LANES], [f32; LANES]),
        cut: Cut,
    ) {
        self.scores.as_chunks_mut().0[group] = scores;
        self.sigmas.as_chunks_mut().0[group] = sigmas;
        let (mut floors, mut lives) = (scores, [0.0; LANES]);
        for at in 0..LANES {
            floors[at] -= cut.sigmas * sigmas[at];
            lives[at] = (codes[1][at].wrapping_add(1) & 2) as i32 as f32;
        }
        let placed = |bits: u16| u64::from(bits & valid) << (group * LANES);
        self.passed |= placed(kernel.below(scores, cut.score) | kernel.below(floors, cut.floor));
        self.reached |= placed(kernel.below(scores, self.reach));
        self.dead |= placed(kernel.below(lives, 1.0));
    }

    /// The lanes of a group that a run of `count` rows fills.
    #[inline(always)]
    pub(super) fn used(count: usize, group: usize) -> u16 {
        (u64::MAX >> (Self::RUN - count) >> (group * LANES)) as u16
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
    query: Vec<f32>,
}

impl ScorerSet {
    /// Starts again for another query. Each scorer must be prepared anew.
    pub fn begin(&mut self, scoring: Scoring, query: &[f32]) {
        self.any.prepare(scoring, query, query);
        self.block_lines = (HEAD_BYTES + self.any.weights.len()).div_ceil(size_of::<CacheLine>());
        self.sigma = QuickSigma::new(scoring, query.len(), self.any.query_length);
        query.clone_into(&mut self.query);
    }

    /// Prepares the scorer with this number. Numbers should be small.
    pub fn prepare(&mut self, number: u32, anchor: &[f32]) {
        let (any, start) = (&self.any, number as usize * self.block_lines);
        if self.blocks.len() < start + self.block_lines {
            self.blocks.resize(start + self.block_lines, CacheLine([0; _]));
        }
        let (head, rest) = self.blocks[start..].as_mut_bytes().split_at_mut(HEAD_BYTES);
        let weights = <[i8]>::mut_from_bytes(&mut rest[..any.weights.len()]).expect("any bytes");
        let query = &self.query[..];
        if any.scoring == Scoring::L2
            && any.dim == weights.len()
            && let Some(terms) = prepare_l2(query, anchor, weights)
        {
            return head.copy_from_slice(terms.as_bytes());
        }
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
        out: &mut Estimates,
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
                            out.codes[at].copy_from_slice(code);
                            out.anchors[at].copy_from_slice(anchor);
                            (levels, <[i8]>::ref_from_bytes(weights).expect("any bytes"))
                        },
                    );
                    out.sums[0].as_chunks_mut().0[batch] = kernel.weigh(pairs);
                }
                out.begin_run();
                // A group's square roots take a hundred cycles, which overlap only in a loop apart.
                for group in 0..count.div_ceil(LANES) {
                    let codes = kernel.transpose(&out.codes.as_chunks().0[group]);
                    let anchors = kernel.transpose(&out.anchors.as_chunks().0[group]);
                    let sums = &out.sums[0].as_chunks().0[group];
                    let both = match self.any.scoring {
                        Scoring::L2 => self.finish_lanes(Scoring::L2, &codes, &anchors, sums),
                        Scoring::Dot => self.finish_lanes(Scoring::Dot, &codes, &anchors, sums),
                    };
                    out.set_group(
                        kernel,
                        (group, &codes, Estimates::used(count, group)),
                        both,
                        cut,
                    );
                }
            },
        );
    }

    /// As [`Self::estimate`], for a whole run of rows that lie end to end and have one scorer. Its weights and
    /// terms then stay in registers.
    pub fn estimate_in_order(&self, number: u32, rows: &[u8], cut: Cut, out: &mut Estimates) {
        let block = self.blocks[number as usize * self.block_lines..].as_bytes();
        let (terms, weights) = block.split_first_chunk::<HEAD_BYTES>().expect("a scorer");
        let weights = <[i8]>::ref_from_bytes(weights).expect("any bytes");
        let (terms, scoring): ([u32; 4], _) = (transmute!(*terms), self.any.scoring);
        with_kernel(
            self.any.weights.len() / 2,
            #[inline(always)]
            move |kernel| {
                let (bytes, weights) =
                    (HEAD_BYTES + kernel.bytes(), &weights[..2 * kernel.bytes()]);
                let (rows, mut sums) = (&rows[..Estimates::RUN * bytes], [0; Estimates::RUN]);
                for (sums, rows) in
                    sums.as_chunks_mut().0.iter_mut().zip(rows.chunks_exact(TOGETHER * bytes))
                {
                    for line in 0..TOGETHER * bytes / size_of::<CacheLine>() {
                        prefetch_beyond(rows, SCAN_AHEAD_BYTES + line * size_of::<CacheLine>());
                    }
                    *sums = kernel.weigh(unrolled(
                        #[inline(always)]
                        |nth| (&rows[nth * bytes..][HEAD_BYTES..bytes], weights),
                    ));
                }
                let anchors =
                    [[terms[0]; LANES], [terms[1]; LANES], [terms[2]; LANES], [terms[3]; LANES]];
                out.begin_run();
                for (group, rows) in rows.chunks_exact(LANES * bytes).enumerate() {
                    let mut heads = [[0; HEAD_BYTES]; LANES];
                    for (nth, head) in heads.iter_mut().enumerate() {
                        head.copy_from_slice(&rows[nth * bytes..][..HEAD_BYTES]);
                    }
                    let (codes, sums) = (kernel.transpose(&heads), &sums.as_chunks().0[group]);
                    let both = match scoring {
                        Scoring::L2 => self.finish_lanes(Scoring::L2, &codes, &anchors, sums),
                        Scoring::Dot => self.finish_lanes(Scoring::Dot, &codes, &anchors, sums),
                    };
                    out.set_group(kernel, (group, &codes, u16::MAX), both, cut);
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
            sigmas[at] =
                self.sigma.of(scoring, (anchor.unit, anchor.anchor_square), code, scores[at]);
        }
        (scores, sigmas)
    }
}
