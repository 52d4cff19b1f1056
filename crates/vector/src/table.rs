//! Codes that are only ever scanned in blocks, stored so that each SIMD lane scores one of them. No
//! horizontal sum is needed, which is most of what a code in a row costs.
//!
//! The router chooses homes by these estimates, so a change to any bit of one is a change of format.

use std::array::from_fn;

use zerocopy::transmute;

use crate::code::{MIDDLE, SCALAR_BYTES, Scalars, code_bytes};
use crate::distance::Scoring;
use crate::kernel::{LANES, Words, with_kernel};
use crate::simd::{prefetch, widest};

/// The lines of a block that come before its levels: the steps, and the biases.
const SCALAR_LINES: usize = 2;
/// How many cache lines ahead a scan prefetches.
const LINES_AHEAD: usize = 80;

/// Adding this constant (1.5 × 2²³) to a small float leaves the float, rounded to an
/// integer, in the low bits of the sum.
const ROUNDER: f32 = 12_582_912.0;

/// Codes in blocks of [`Self::BLOCK`] slots. Each line of a block has four bytes of every code.
#[derive(Clone, Debug)]
pub struct CodeTable {
    lines: Vec<Words>,
    block_lines: usize,
}

/// A query's offset from an origin, rounded to eight bits a component.
#[derive(Clone, Debug, Default)]
pub struct TableQuery {
    weights: Vec<i8>,
    /// What one unit of weight adds to a score.
    unit: f32,
    /// The weighted sum that a residual of zero would have.
    middle_sum: f32,
    /// The coefficient of a code's bias in its score: 1 under L2, and 0 under dot.
    bias_share: f32,
}

/// A block to scan, and the score of its codes' anchor.
#[derive(Clone, Copy, Debug, Default)]
pub struct TableBlock {
    pub number: u32,
    pub base: f32,
}

impl TableQuery {
    pub fn prepare(&mut self, scoring: Scoring, query: &[f32], origin: &[f32]) {
        self.bias_share = f32::from(scoring == Scoring::L2);
        self.weights.resize(2 * (code_bytes(query.len()) - SCALAR_BYTES), 0);
        self.weights[query.len()..].fill(0);
        let (unit, total) = round_to_weights(query, origin, self.bias_share, &mut self.weights);
        (self.unit, self.middle_sum) = (unit * (-1.0 - self.bias_share), MIDDLE * total as f32);
    }
}

impl CodeTable {
    /// The number of slots in a block.
    pub const BLOCK: usize = LANES;

    pub fn new(dim: usize, slots: usize) -> Self {
        let block_lines = SCALAR_LINES + (code_bytes(dim) - SCALAR_BYTES) / size_of::<u32>();
        let mut empty = vec![Words::default(); block_lines];
        empty[1] = transmute!([f32::INFINITY; LANES]);
        Self { lines: empty.repeat(slots.div_ceil(LANES)), block_lines }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.lines[..])
    }

    /// Stores a code. Under L2, `bias` is added to its score. For a residual `r` that decodes to `d`,
    /// that should be `|r|² + 2 <anchor - origin, d>`, where `origin` is that of the queries.
    pub fn set(&mut self, slot: usize, code: &[u8], bias: f32) {
        let scalars = [Scalars::of(code).step, bias.min(f32::MAX)].map(f32::to_ne_bytes);
        let words = scalars.iter().chain(code[SCALAR_BYTES..].as_chunks().0);
        let block = &mut self.lines[slot / LANES * self.block_lines..][..self.block_lines];
        block.iter_mut().zip(words).for_each(|(line, &word)| line.0[slot % LANES] = word);
    }

    /// Extends `scores`, which are those of the first few `blocks`, up to block `end`. Meanwhile it
    /// prefetches those after that. Only an empty slot's estimate is infinite.
    pub fn scan(
        &self,
        query: &TableQuery,
        blocks: &[TableBlock],
        end: usize,
        scores: &mut Vec<[f32; LANES]>,
    ) {
        let TableQuery { ref weights, unit, middle_sum, bias_share } = *query;
        with_kernel(
            weights.len() / 2,
            #[inline(always)]
            move |kernel| {
                let block_lines = SCALAR_LINES + kernel.bytes() / size_of::<u32>();
                let lines = |block: &TableBlock| {
                    &self.lines[block.number as usize * block_lines..][..block_lines]
                };
                let (first, later) =
                    blocks.split_at(blocks.len().min(LINES_AHEAD.div_ceil(block_lines)));
                if scores.is_empty() {
                    first.iter().for_each(|block| lines(block).iter().for_each(prefetch));
                }
                for (nth, block) in (scores.len()..).zip(&blocks[scores.len()..end]) {
                    if let Some(later) = later.get(nth) {
                        lines(later).iter().for_each(prefetch);
                    }
                    let (base, lines) = (block.base, lines(block));
                    let [steps, biases]: [[f32; LANES]; 2] = transmute!([lines[0], lines[1]]);
                    let sums = kernel.weigh_lanes(&lines[SCALAR_LINES..], weights);
                    let mut estimates = [0.0; LANES];
                    for lane in 0..LANES {
                        let cross = unit * steps[lane] * (sums[lane] as f32 - middle_sum);
                        let estimate = base + bias_share * biases[lane] + cross;
                        let most = if biases[lane] > f32::MAX { biases[lane] } else { f32::MAX };
                        estimates[lane] = if estimate < most { estimate } else { most };
                    }
                    scores.push(estimates);
                }
            },
        );
    }
}

widest! {
    /// Rounds `query - share * anchor` to 8-bit weights. Returns the value of one unit of weight,
    /// and the sum of the weights.
    pub(crate) fn round_to_weights(query: &[f32], anchor: &[f32], share: f32, weights: &mut [i8]) -> (f32, i32) {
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

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{decode, encode, squared_distance};

    proptest! {
        #[test]
        fn a_table_scores_the_points_that_its_codes_stand_for(
            points in (1..300usize).prop_flat_map(|dim| vec(vec(-9.0..9.0f32, dim), 3..40)),
            scoring in prop_oneof![Just(Scoring::L2), Just(Scoring::Dot)],
        ) {
            let [point, anchor, origin] = [&points[0], &points[1], &points[2]];
            let (mut table, mut query) = (CodeTable::new(point.len(), 64), TableQuery::default());
            let (mut code, mut decoded) = (vec![0; code_bytes(point.len())], points.clone());
            for (slot, decoded) in (LANES..).zip(&mut decoded) {
                encode(decoded, anchor, &mut code);
                decode(&code, anchor, decoded);
                table.set(slot, &code, squared_distance(decoded, origin) - squared_distance(anchor, origin));
            }
            let (base, mut scores) = (scoring.score(point, anchor), Vec::new());
            query.prepare(scoring, point, origin);
            table.scan(&query, &[1, 2, 3].map(|number| TableBlock { number, base }), 3, &mut scores);
            let scores = scores.into_flattened();
            prop_assert!(scores[points.len()..].iter().all(|&empty| empty == f32::INFINITY));
            for (decoded, score) in decoded.iter().zip(scores) {
                // Each weight is within half a unit of the query's component.
                let offsets: f32 = decoded.iter().zip(anchor).map(|(d, a)| (d - a).abs()).sum();
                let bound = 0.51 * query.unit.abs() * offsets + 0.01;
                prop_assert!((score - scoring.score(point, decoded)).abs() <= bound);
            }
        }
    }
}
