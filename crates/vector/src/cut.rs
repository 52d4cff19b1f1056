//! Picks the lowest few dozen of a thousand scores without ordering them. It bisects for a cut that
//! exactly so many are below, since counting the scores below a cut is vectorised.

use std::hint::{black_box, select_unpredictable};

use crate::select::Ranked;
use crate::simd::widest;

const LANES: usize = 16;
/// Scores are compared in runs, each of which gives a word of bits.
const RUN: usize = 64;
/// So many positions are written whether or not as many are left, since a branch for each would be
/// mispredicted.
const LISTED_AT_ONCE: usize = 6;
/// Equal scores may leave no exact cut, so the bisection ends after this many counts.
const MOST_COUNTS: usize = 16;

/// Sets `positions` to those of the `count` lowest scores, in ascending order of position. Of equal
/// scores the earlier is taken. Infinite ones are never taken, and some may be appended as padding.
pub fn lowest_positions(blocks: &mut Vec<[f32; LANES]>, count: usize, positions: &mut Vec<u32>) {
    blocks.resize(blocks.len().next_multiple_of(RUN / LANES), [f32::INFINITY; LANES]);
    let scores = blocks.as_flattened();
    let (cut, below) = cut_above(scores, count);
    positions.resize(below + LISTED_AT_ONCE, 0);
    list_below(scores, cut, positions);
    positions.truncate(below);
    if below > count {
        positions.select_nth_unstable_by_key(count, |&at| Ranked::new(scores[at as usize], at));
        positions.truncate(count);
        positions.sort_unstable();
    }
}

widest! {
    /// A cut that `count` scores are below, or failing that a higher one, and how many are.
    fn cut_above(scores: &[f32], count: usize) -> (f32, usize) {
        let mut lanes = [f32::INFINITY; LANES];
        for run in scores.as_chunks::<LANES>().0 {
            for lane in 0..LANES {
                lanes[lane] = if run[lane] < lanes[lane] { run[lane] } else { lanes[lane] };
            }
        }
        // The later lanes may hold nothing but padding.
        let lanes = &black_box(lanes)[..LANES / 2];
        let least = lanes.iter().fold(f32::INFINITY, |a, &b| if b < a { b } else { a });
        // About as many scores as there are lanes lie below the mean of the lanes' least.
        let mut cut = lanes.iter().sum::<f32>() / lanes.len() as f32;
        let (mut low, mut high) = (least, f32::INFINITY);
        for _ in 0..if count < scores.len() { MOST_COUNTS } else { 0 } {
            let below = count_below(scores, cut);
            if below == count {
                return (cut, count);
            }
            [low, high] = select_unpredictable(below < count, [cut, high], [low, cut]);
            cut = (0.5 * (low + high)).min(if low > least { 2.0 * low - least } else { high });
        }
        (high, count_below(scores, high))
    }
}

#[inline(always)]
fn count_below(scores: &[f32], cut: f32) -> usize {
    let mut below = 0u32;
    for &score in scores.as_chunks::<RUN>().0.as_flattened() {
        below = below.wrapping_add(u32::from(score < cut));
    }
    below as usize
}

widest! {
    /// Writes the positions of the scores below `cut`, followed by some that mean nothing.
    fn list_below(scores: &[f32], cut: f32, positions: &mut [u32]) {
        /// Multiplying by this gathers the lowest bit of each byte in the highest byte.
        const GATHER: u64 = 0x0102_0408_1020_4080;
        let mut listed = 0;
        for (first, run) in (0..).step_by(RUN).zip(scores.as_chunks::<RUN>().0) {
            let (mut flags, mut bits) = ([0; RUN], 0);
            for at in 0..RUN {
                flags[at] = u8::from(run[at] < cut);
            }
            for (nth, &bytes) in black_box(&flags).as_chunks().0.iter().enumerate() {
                bits |= u64::from_le_bytes(bytes).wrapping_mul(GATHER) >> 56 << (8 * nth);
            }
            let end = listed + bits.count_ones() as usize;
            loop {
                for position in &mut positions[listed..][..LISTED_AT_ONCE] {
                    *position = first + bits.trailing_zeros();
                    bits &= bits.wrapping_sub(1);
                }
                listed += LISTED_AT_ONCE;
                if bits == 0 {
                    break;
                }
            }
            listed = end;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_lowest_positions_are_those_that_a_stable_sort_puts_first(
            scores in vec(prop_oneof![8 => -1e3..1e3f32, 1 => Just(0.0), 1 => Just(f32::INFINITY)], 0..900),
            outlier in prop_oneof![Just(0.0), Just(-1e30), Just(f32::NEG_INFINITY)],
            count in 0..200usize,
        ) {
            let scores = [vec![outlier], scores].concat();
            let mut blocks = scores.as_chunks().0.to_vec();
            let mut expected = Vec::from_iter(0..(LANES * blocks.len()) as u32);
            expected.retain(|&at| scores[at as usize] < f32::INFINITY);
            expected.sort_by(|&a, &b| scores[a as usize].partial_cmp(&scores[b as usize]).unwrap());
            expected.truncate(count);
            expected.sort();
            let mut found = Vec::new();
            lowest_positions(&mut blocks, count, &mut found);
            prop_assert_eq!(found, expected);
        }
    }
}
