//! Picks the lowest few of many scores. A comparison whose outcome is random costs a mispredicted
//! branch, so nearly all scores are ruled out by comparisons that are vectorised.

use std::hint::black_box;
use std::ops::AddAssign;

use zerocopy::{FromBytes, IntoBytes};

use crate::kernel::{LANES, with_kernel};
use crate::lowest::{PLACES, keep_lowest};
use crate::simd::widest;

const SIGN: u32 = 1 << 31;
/// The longest list whose values are ranked by comparing all pairs.
const MOST_COUNTED: usize = 48;
/// How many groups the scores are split into, to find a cut for up to half as many.
const FEW_GROUPS: usize = 32;

/// A score and a number packed into an integer, which sorts by the score and then by the number.
/// Integers sort several times as fast as floats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, FromBytes, IntoBytes)]
pub struct Ranked(u64);

impl Ranked {
    #[inline]
    pub fn new(score: f32, number: u32) -> Self {
        // Adding zero turns -0 into 0, so that the two tie as they do as floats.
        let bits = (score + 0.0).to_bits();
        let ordered = bits ^ ((bits as i32 >> 31) as u32 | SIGN);
        Self(u64::from(ordered) << 32 | u64::from(number))
    }

    #[inline]
    pub fn score(self) -> f32 {
        let ordered = (self.0 >> 32) as u32;
        f32::from_bits(if ordered & SIGN == 0 { !ordered } else { ordered ^ SIGN })
    }

    #[inline]
    pub fn number(self) -> u32 {
        self.0 as u32
    }
}

/// The `count` lowest scores with their positions, in order. Of equal scores the earlier is first.
pub fn lowest(scores: &[f32], count: usize) -> Vec<Ranked> {
    let mut lowest = Lowest::default();
    if lowest.below(scores, count, f32::INFINITY).len() < count.min(scores.len()) {
        lowest.positions = Vec::from_iter(0..scores.len() as u32);
        lowest.rank(scores, scores.len(), count);
    }
    lowest.ranked
}

/// Buffers for picking the lowest scores again and again.
#[derive(Default)]
pub struct Lowest {
    positions: Vec<u32>,
    ranked: Vec<Ranked>,
    spare: Vec<Ranked>,
}

impl Lowest {
    /// As [`lowest`], among the scores that are under `limit`.
    pub fn below(&mut self, scores: &[f32], count: usize, limit: f32) -> &[Ranked] {
        let cut = if 2 * count <= FEW_GROUPS {
            cut_for_few(scores, count, limit)
        } else if count_under(scores, limit) > MOST_COUNTED.max(2 * count) {
            Some(likely_cut(scores, count).next_up().min(limit))
        } else {
            Some(limit)
        };
        let Some(cut) = cut else { return &[] };
        let listed = positions_below(scores, cut, &mut self.positions);
        self.rank(scores, listed, count)
    }

    /// Merges the `new` scores that are under `limit` into at most `count` that are `sorted`, and keeps so
    /// many. Each is numbered by its position in the two lists together. Returns false, with nothing changed,
    /// if no new one is under the limit.
    #[inline]
    pub fn merge(
        &mut self,
        sorted: &mut Vec<Ranked>,
        new: impl ExactSizeIterator<Item = f32>,
        (count, limit): (usize, f32),
    ) -> bool {
        let (known, mut used, all) = (sorted.len(), sorted.len(), sorted.len() + new.len());
        self.spare.resize(self.spare.len().max(PLACES).max(all), Ranked(0));
        let keys = &mut self.spare[..];
        for (number, score) in (known as u32..).zip(new) {
            keys[used] = Ranked::new(score, number);
            used += usize::from(score < limit);
        }
        if used == known {
            return false;
        }
        for (number, (key, old)) in keys.iter_mut().zip(&*sorted).enumerate() {
            *key = Ranked(old.0 >> 32 << 32 | number as u64);
        }
        if !keep_lowest(keys, (known, used), count, all) {
            self.merge_many(known, used, count);
        }
        self.spare[..count.min(used)].clone_into(sorted);
        true
    }

    /// As [`keep_lowest`], for any number of spare keys.
    fn merge_many(&mut self, known: usize, used: usize, count: usize) {
        let keys = &mut self.spare[..];
        self.ranked.clear();
        self.ranked.extend_from_slice(&keys[known..used]);
        if self.ranked.len() > count {
            self.ranked.select_nth_unstable(count);
            self.ranked.truncate(count);
        }
        sort_ranked(&mut self.ranked);
        // The searches do not depend on each other, so their loads overlap. Those of a merge would not.
        self.positions.clear();
        let place = |new: &Ranked| keys[..known].partition_point(|old| old < new) as u32;
        self.positions.extend(self.ranked.iter().map(place));
        let mut end = known;
        for (ahead, (&new, &place)) in self.ranked.iter().zip(&self.positions).enumerate().rev() {
            let place = place as usize;
            keys.copy_within(place..end, place + ahead + 1);
            (keys[place + ahead], end) = (new, place);
        }
    }

    fn rank(&mut self, scores: &[f32], listed: usize, count: usize) -> &[Ranked] {
        self.ranked.clear();
        self.ranked.extend(
            self.positions[..listed].iter().map(|&at| Ranked::new(scores[at as usize], at)),
        );
        self.ranked.extend_from_slice(&[Ranked(0); PLACES]);
        if !keep_lowest(&mut self.ranked, (0, listed), count, scores.len()) {
            sort_ranked(&mut self.ranked[..listed]);
        }
        self.ranked.truncate(count.min(listed));
        &self.ranked
    }
}

widest! {
    /// Sorts values whose numbers are distinct. A short list is sorted with no branch that depends on
    /// it, by counting how many values are below each.
    pub fn sort_ranked(ranked: &mut [Ranked]) {
        match ranked.len() {
            0..=16 => sort_by_counting::<16>(ranked),
            17..=32 => sort_by_counting::<32>(ranked),
            33..=MOST_COUNTED => sort_by_counting::<MOST_COUNTED>(ranked),
            _ => ranked.sort_unstable(),
        }
    }
}

#[inline(always)]
fn sort_by_counting<const MOST: usize>(ranked: &mut [Ranked]) {
    let mut keys = [u64::MAX; MOST];
    keys.iter_mut().zip(&*ranked).for_each(|(key, ranked)| *key = ranked.0);
    for (&key, below) in keys[..ranked.len()].iter().zip(count_below(&keys, ranked.len())) {
        ranked[below as usize] = Ranked(key);
    }
}

/// For each key, how many of the first `used` are below it.
#[inline(always)]
fn count_below<T, const MOST: usize>(keys: &[T; MOST], used: usize) -> [T; MOST]
where
    T: Copy + Default + Ord + AddAssign + From<bool>,
{
    let mut below = [T::default(); MOST];
    for &other in &keys[..used] {
        // Otherwise the compiler may vectorise the outer loop, which is several times slower.
        let other = black_box(other);
        for at in 0..MOST {
            below[at] += T::from(other < keys[at]);
        }
    }
    black_box(below)
}

widest! {
    /// A cut of at most `limit` that leaves the `count` lowest of the scores under that, and not many more. It is
    /// `None` if it finds that no score is under the limit.
    fn cut_for_few(scores: &[f32], count: usize, limit: f32) -> Option<f32> {
        let ((runs, rest), mut least) = (scores.as_chunks::<FEW_GROUPS>(), [f32::INFINITY; FEW_GROUPS]);
        for run in runs {
            for lane in 0..FEW_GROUPS {
                least[lane] = if run[lane] < least[lane] { run[lane] } else { least[lane] };
            }
        }
        let (least, mut keys) = (black_box(least), [0; FEW_GROUPS]);
        let open = least.iter().map(|&score| u32::from(score < limit)).sum::<u32>() as usize;
        if open <= count {
            return (open > 0 || !rest.is_empty()).then_some(limit);
        }
        for lane in 0..FEW_GROUPS {
            keys[lane] = ((Ranked::new(least[lane], 0).0 >> 32) as u32 ^ SIGN) as i32;
        }
        let (below, mut cut) = (count_below(&keys, FEW_GROUPS), i32::MIN);
        for lane in 0..FEW_GROUPS {
            cut = cut.max(if below[lane] < count.max(1) as i32 { keys[lane] } else { i32::MIN });
        }
        Some(Ranked(u64::from(cut as u32 ^ SIGN) << 32).score().next_up().min(limit))
    }
}

widest! {
    /// A score that more than `count` of `scores` are at or below, and not many more. It is
    /// infinite if there are few scores.
    ///
    /// The scores are split into `2 * count` groups or a few more, and the selection runs on only
    /// the lowest of each.
    fn likely_cut(scores: &[f32], count: usize) -> f32 {
        let groups = (2 * count + 1).next_multiple_of(16);
        if scores.len() < groups {
            return f32::INFINITY;
        }
        let (runs, mut lowest) = (scores.as_chunks::<16>().0, Vec::with_capacity(groups));
        for first in 0..groups / 16 {
            let (mut least, mut next) = (runs[first], first + groups / 16);
            while let Some(run) = runs.get(next) {
                for lane in 0..16 {
                    least[lane] = if run[lane] < least[lane] { run[lane] } else { least[lane] };
                }
                next += groups / 16;
            }
            lowest.extend_from_slice(&least);
        }
        let mut ranked = Vec::from_iter(lowest.into_iter().map(|score| Ranked::new(score, 0)));
        ranked.select_nth_unstable(count).1.score()
    }
}

widest! {
    fn count_under(scores: &[f32], limit: f32) -> usize {
        scores.iter().map(|&score| u32::from(score < limit)).sum::<u32>() as usize
    }
}

/// Writes the positions of the scores that are below `cut`, and returns how many they are.
fn positions_below(scores: &[f32], cut: f32, positions: &mut Vec<u32>) -> usize {
    const WORD: usize = u64::BITS as usize;
    /// So many positions are written for each word whether or not it has them, which takes no branch.
    const USUAL: usize = 4;
    let (words, rest) = scores.as_chunks::<WORD>();
    let mut last = [f32::INFINITY; WORD];
    last[..rest.len()].copy_from_slice(rest);
    positions.resize(positions.len().max(scores.len() + WORD), 0);
    let mut count = 0;
    with_kernel(
        0,
        #[inline(always)]
        |kernel| {
            let (room, mut listed) = (&mut positions[..], 0);
            for nth in 0..scores.len().div_ceil(WORD) {
                let mut bits = 0;
                for (at, &run) in words.get(nth).unwrap_or(&last).as_chunks().0.iter().enumerate() {
                    bits |= u64::from(kernel.below(run, cut)) << (LANES * at);
                }
                let own: &mut [_; WORD] =
                    room[listed..].first_chunk_mut().expect("room for a word");
                listed += bits.count_ones() as usize;
                for some in own.as_chunks_mut::<USUAL>().0 {
                    for position in some {
                        *position = (nth * WORD) as u32 + bits.trailing_zeros();
                        bits &= bits.wrapping_sub(1);
                    }
                    if bits == 0 {
                        break;
                    }
                }
            }
            count = listed;
        },
    );
    count
}

/// The positions of a word's set bits, ascending.
#[inline]
pub fn set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = std::num::NonZero::new(word)?.trailing_zeros();
        word &= word - 1;
        Some(bit as usize)
    })
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn merging_gives_the_lowest_of_both_lists(
            mut old in vec(prop_oneof![-9.0..9f32, Just(0.0), Just(f32::INFINITY)], 0..80),
            new in vec(prop_oneof![-9.0..9f32, Just(0.0), Just(f32::NEG_INFINITY)], 1..99),
            count in 1..80usize,
        ) {
            old.sort_by(f32::total_cmp);
            old.truncate(count);
            let mut found = lowest(&old, count);
            prop_assert!(Lowest::default().merge(&mut found, new.iter().copied(), (count, 10.0)));
            prop_assert_eq!(found, lowest(&[old, new].concat(), count));
        }

        #[test]
        fn a_limit_leaves_the_lowest_of_those_under_it(
            scores in vec(prop_oneof![9 => 0.0..1e3f32, 1 => Just(5.0), 1 => Just(f32::INFINITY)], 0..300),
            count in 0..40usize,
            limit in prop_oneof![0.0..200f32, 0.0..1e3f32, Just(0.0), Just(5.0)],
        ) {
            let mut expected = Vec::from_iter(scores.iter().zip(0..).map(|(&score, at)| Ranked::new(score, at)));
            expected.retain(|ranked| ranked.score() < limit);
            expected.sort();
            expected.truncate(count);
            prop_assert_eq!(Lowest::default().below(&scores, count, limit).to_vec(), expected);
        }

        #[test]
        fn the_lowest_scores_are_those_that_a_stable_sort_puts_first(
            scores in vec(prop_oneof![-1e3..1e3f32, Just(0.0), Just(-0.0), Just(f32::INFINITY)], 0..600),
            count in 0..80usize,
        ) {
            let mut sorted = Vec::from_iter(scores.iter().copied().zip(0..));
            sorted.sort_by(|a, b| a.0.partial_cmp(&b.0).unwrap());
            sorted.truncate(count);
            let found = lowest(&scores, count).into_iter().map(|at| (at.score(), at.number()));
            prop_assert_eq!(Vec::from_iter(found), sorted);
        }
    }
}
