//! Codes that are only ever scanned together, stored so that each SIMD lane scores one of them. No
//! horizontal sum is needed, which is most of what a code in a row costs.

use zerocopy::transmute;

use super::Scorer;
use crate::code::{SCALAR_BYTES, Scalars, code_bytes};
use crate::kernel::{LANES, Words, with_kernel};
use crate::simd::prefetch;

/// The lines of a block that come before its levels: the steps, and the squared lengths.
const SCALAR_LINES: usize = 2;

/// The codes of one anchor, in blocks of sixteen. Each line of a block has four bytes of every code.
#[derive(Clone, Debug)]
pub struct CodeTable {
    lines: Vec<Words>,
    block_lines: usize,
    count: usize,
}

impl CodeTable {
    pub fn new(dim: usize) -> Self {
        let block_lines = SCALAR_LINES + (code_bytes(dim) - SCALAR_BYTES) / size_of::<u32>();
        Self { lines: Vec::new(), block_lines, count: 0 }
    }

    pub fn push(&mut self, code: &[u8]) {
        let (start, lane) = (self.count / LANES * self.block_lines, self.count % LANES);
        self.lines.reserve_exact(start + self.block_lines - self.lines.len());
        self.lines.resize(start + self.block_lines, Words::default());
        let Scalars { step, squared_length, .. } = Scalars::of(code);
        let scalars = [step, squared_length].map(f32::to_ne_bytes);
        let words = scalars.iter().chain(code[SCALAR_BYTES..].as_chunks().0);
        self.lines[start..].iter_mut().zip(words).for_each(|(line, &word)| line.0[lane] = word);
        self.count += 1;
    }

    /// Prefetches all but the first `skipped` lines.
    #[inline(always)]
    fn prefetch_from(&self, skipped: usize) {
        self.lines.iter().skip(skipped).for_each(prefetch);
    }

    pub fn prefetch(&self) {
        self.prefetch_from(0);
    }
}

impl Scorer {
    /// Appends the estimates for a table's codes. They are, to the bit, those of [`Self::scan`].
    /// Meanwhile it prefetches a table that is to be scanned `later`.
    pub fn scan_table(&self, table: &CodeTable, later: &CodeTable, scores: &mut Vec<f32>) {
        let end = scores.len() + table.count;
        with_kernel(
            self.weights.len() / 2,
            #[inline(always)]
            |kernel| {
                let block_lines = SCALAR_LINES + kernel.bytes() / size_of::<u32>();
                let mut ahead = later.lines.chunks_exact(block_lines);
                for block in table.lines.chunks_exact(block_lines) {
                    ahead.next().into_iter().flatten().for_each(prefetch);
                    let [steps, lengths]: [[f32; LANES]; 2] = transmute!([block[0], block[1]]);
                    let sums = kernel.weigh_lanes(&block[SCALAR_LINES..], &self.weights);
                    let mut estimates = [0.0; LANES];
                    for lane in 0..LANES {
                        let (step, squared_length) = (steps[lane], lengths[lane]);
                        let code = Scalars { step, squared_length, error: 0.0 };
                        estimates[lane] = self.finish(self.terms, code, sums[lane]);
                    }
                    scores.extend_from_slice(&estimates);
                }
            },
        );
        later.prefetch_from(table.lines.len());
        scores.truncate(end);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Scoring, encode};

    proptest! {
        #[test]
        fn a_table_gives_the_same_bits_as_rows_do(
            points in (1..300usize).prop_flat_map(|dim| vec(vec(-9.0..9.0f32, dim), 2..40)),
            scoring in prop_oneof![Just(Scoring::L2), Just(Scoring::Dot)],
        ) {
            let (query, anchor) = (&points[0], &points[1]);
            let (scorer, mut table) = (Scorer::new(scoring, query, anchor), CodeTable::new(query.len()));
            let (mut code, mut of_rows, mut of_table) = (vec![0; code_bytes(query.len())], vec![], vec![]);
            for point in &points {
                encode(point, anchor, &mut code);
                table.push(&code);
                of_rows.push(scorer.score(&code).to_bits());
            }
            scorer.scan_table(&table, &table, &mut of_table);
            prop_assert_eq!(Vec::from_iter(of_table.into_iter().map(f32::to_bits)), of_rows);
        }
    }
}
