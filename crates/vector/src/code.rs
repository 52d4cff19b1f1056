//! A point's code: its offset from an anchor (the residual), rounded to 16 even levels.
//!
//! The step between levels is set so that the rounding error is at right angles to the residual,
//! as in RaBitQ. Estimated distances are then unbiased, for near and far queries alike.
//!
//! Layout: the step and the residual's squared length as f32, the error's length as bf16, then the
//! levels. Byte `i` of `n` holds component `i` in its low half and component `n + i` in its high.

use half::bf16;

use crate::distance::sum;
use crate::simd::widest;

pub(crate) const SCALAR_BYTES: usize = 10;

/// The level that stands for an offset of zero.
pub(crate) const MIDDLE: f32 = 7.5;

/// Steps to try, in units of the residual's root mean square. The best for a Gaussian is 0.335.
const TRIAL_STEPS: [f32; 6] = [0.26, 0.29, 0.32, 0.35, 0.38, 0.43];

#[derive(Clone, Copy)]
pub(crate) struct Scalars {
    pub step: f32,
    pub squared_length: f32,
    pub error: f32,
}

impl Scalars {
    /// The scalars in the last ten bytes of these little-endian words.
    #[inline(always)]
    pub fn at_end_of([a, b, c]: [u32; 3]) -> Self {
        Self {
            step: f32::from_bits(a >> 16 | b << 16),
            squared_length: f32::from_bits(b >> 16 | c << 16),
            error: f32::from_bits(c >> 16 << 16),
        }
    }

    #[inline(always)]
    pub fn of(code: &[u8]) -> Self {
        let &[a, b, c, d, e, f, g, h, i, j] = code.first_chunk().expect("a whole code");
        Self {
            step: f32::from_le_bytes([a, b, c, d]),
            squared_length: f32::from_le_bytes([e, f, g, h]),
            error: bf16::from_le_bytes([i, j]).to_f32(),
        }
    }
}

/// The size of a code. Its levels are padded to whole 16-byte registers.
#[inline]
pub const fn code_bytes(dim: usize) -> usize {
    SCALAR_BYTES + dim.div_ceil(32) * 16
}

/// The squared distance from a code's anchor to its point.
#[inline]
pub fn squared_offset(code: &[u8]) -> f32 {
    Scalars::of(code).squared_length
}

/// One bit for each of 32 components, which says on which side of the anchor the point lies.
#[inline]
pub fn code_signs(code: &[u8]) -> u32 {
    const HIGH_BITS: u128 = u128::from_ne_bytes([0x88; 16]);
    let levels = code[SCALAR_BYTES..].first_chunk().expect("levels fill whole registers");
    let signs = u128::from_le_bytes(*levels) & HIGH_BITS;
    (0..4).fold(0, |all, word| all | (signs >> (32 * word)) as u32 >> word)
}

widest! {
    /// Writes the code of `point` into `code`, which must be [`code_bytes`] long.
    pub fn encode(point: &[f32], anchor: &[f32], code: &mut [u8]) {
        assert_eq!((point.len(), code.len()), (anchor.len(), code_bytes(anchor.len())));
        code.fill(0);
        let mut residual: Vec<f32> = point.iter().zip(anchor).map(|(p, a)| p - a).collect();
        let squared_length = sum(&residual, &residual, |a, b| a * b);
        let spread = (squared_length / point.len() as f32).sqrt();
        if spread == 0.0 {
            return;
        }
        residual.iter_mut().for_each(|x| *x /= spread);

        let (mut levels, mut trial) = (residual.clone(), residual.clone());
        let (mut step, mut squared_error) = (0.0, f32::INFINITY);
        for trial_step in TRIAL_STEPS {
            for (level, x) in trial.iter_mut().zip(&residual) {
                *level = (x * trial_step.recip()).floor().clamp(-8.0, 7.0) + 0.5;
            }
            let fitted = point.len() as f32 / sum(&residual, &trial, |x, level| x * level);
            let miss = |x: f32, level: f32| x - fitted * level;
            let missed = sum(&residual, &trial, |x, level| miss(x, level) * miss(x, level));
            if missed < squared_error {
                (step, squared_error) = (fitted, missed);
                std::mem::swap(&mut levels, &mut trial);
            }
        }

        let (scalars, packed) = code.split_at_mut(SCALAR_BYTES);
        scalars[..4].copy_from_slice(&(step * spread).to_le_bytes());
        scalars[4..8].copy_from_slice(&squared_length.to_le_bytes());
        scalars[8..].copy_from_slice(&bf16::from_f32(squared_error.sqrt() * spread).to_le_bytes());
        for (levels, shift) in levels.chunks(packed.len()).zip([0, 4]) {
            for (byte, level) in packed.iter_mut().zip(levels) {
                *byte |= ((level + MIDDLE) as u8) << shift;
            }
        }
    }
}

widest! {
    /// Writes the point that `code` stands for.
    pub fn decode(code: &[u8], anchor: &[f32], point: &mut [f32]) {
        assert_eq!((point.len(), code.len()), (anchor.len(), code_bytes(anchor.len())));
        let (step, packed) = (Scalars::of(code).step, &code[SCALAR_BYTES..]);
        let halves = point.chunks_mut(packed.len()).zip(anchor.chunks(packed.len()));
        for ((point, anchor), shift) in halves.zip([0, 4]) {
            for ((x, anchor), byte) in point.iter_mut().zip(anchor).zip(packed) {
                *x = anchor + step * (f32::from(byte >> shift & 15) - MIDDLE);
            }
        }
    }
}
