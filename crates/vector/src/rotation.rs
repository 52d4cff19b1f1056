//! A fixed pseudo-random rotation. It spreads a vector's energy evenly over its components, so one
//! uniform quantiser suits any data, and it costs O(dim log dim) for any dim, with no padding.
//!
//! Saved codes and routers are in the rotated space: a change here is a change of file format.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::simd::widest;

const ROUNDS: u64 = 3;
const LANES: usize = 16;

#[derive(Clone, Debug)]
pub(crate) struct Rotation {
    rounds: Vec<RotationRound>,
}

/// A shuffle, then a Hadamard transform of the first and of the last 2^n components, each after
/// its own random change of signs.
#[derive(Clone, Debug)]
struct RotationRound {
    order: Vec<u16>,
    /// The random signs, multiplied by the factor that makes the transform preserve lengths.
    factors: [Vec<f32>; 2],
}

impl Rotation {
    pub fn new(dim: usize) -> Self {
        let block = 1 << dim.ilog2();
        let scale = (block as f32).sqrt().recip();
        let rounds = (0..ROUNDS).map(|round| {
            let random =
                |stream: u64, i: u16| xxh3_64_with_seed(&i.to_le_bytes(), 3 * round + stream);
            let mut order: Vec<u16> = (0..dim as u16).collect();
            order.sort_by_cached_key(|&i| random(2, i));
            let factor = |stream, i| if random(stream, i) & 1 == 0 { scale } else { -scale };
            let factors = [0, 1].map(|stream| (0..block).map(|i| factor(stream, i)).collect());
            RotationRound { order, factors }
        });
        Self { rounds: rounds.collect() }
    }

    pub fn dim(&self) -> usize {
        self.rounds[0].order.len()
    }

    pub fn apply(&self, mut vector: Vec<f32>) -> Vec<f32> {
        let mut next = vec![0.0; vector.len()];
        for RotationRound { order, factors: [head, tail] } in &self.rounds {
            assert_eq!(order.len(), vector.len());
            for (to, &from) in next.iter_mut().zip(order) {
                *to = vector[usize::from(from)];
            }
            hadamard(&mut next[..head.len()], head);
            hadamard(&mut next[vector.len() - tail.len()..], tail);
            std::mem::swap(&mut vector, &mut next);
        }
        vector
    }

    /// Undoes [`Self::apply`], but for rounding.
    pub fn undo(&self, mut vector: Vec<f32>) -> Vec<f32> {
        let mut next = vec![0.0; vector.len()];
        let ones = vec![1.0; 1 << vector.len().ilog2()];
        for RotationRound { order, factors: [head, tail] } in self.rounds.iter().rev() {
            for (start, factors) in [(vector.len() - tail.len(), tail), (0, head)] {
                let block = &mut vector[start..][..factors.len()];
                hadamard(block, &ones);
                block.iter_mut().zip(factors).for_each(|(x, factor)| *x *= factor);
            }
            order.iter().zip(&vector).for_each(|(&to, &x)| next[usize::from(to)] = x);
            std::mem::swap(&mut vector, &mut next);
        }
        vector
    }
}

widest! {
    fn hadamard(block: &mut [f32], factors: &[f32]) {
        block.iter_mut().zip(factors).for_each(|(x, factor)| *x *= factor);
        // The narrow passes stay within a register.
        for lanes in block.as_chunks_mut().0 {
            *lanes = within::<8>(within::<4>(within::<2>(within::<1>(*lanes))));
        }
        let done = if block.len() >= LANES { LANES.ilog2() } else { 0 };
        for level in done..block.len().ilog2() {
            butterflies(block, 1 << level);
        }
    }
}

/// As [`butterflies`], to the bit.
#[inline(always)]
fn within<const WIDTH: usize>(lanes: [f32; LANES]) -> [f32; LANES] {
    let mut next = lanes;
    for at in 0..LANES {
        let sign = u32::from(at & WIDTH != 0) << 31;
        next[at] = lanes[at ^ WIDTH] + f32::from_bits(lanes[at].to_bits() ^ sign);
    }
    // Otherwise the compiler may vectorise across registers, with gathers.
    std::hint::black_box(next)
}

#[inline(always)]
fn butterflies(block: &mut [f32], width: usize) {
    for pair in block.chunks_exact_mut(2 * width) {
        let (left, right) = pair.split_at_mut(width);
        for (a, b) in left.iter_mut().zip(right) {
            (*a, *b) = (*a + *b, *a - *b);
        }
    }
}
