//! An anchor in one byte a component. Scoring a code from it moves the code's point by the anchor's
//! rounding, so it serves only codes that err by much more than that.

use crate::code::Scalars;
use crate::simd::widest;

/// The rounding may be this share of a code's error, which then grows by a sixth. That is for the
/// finest of a slab's codes, so a usual one's grows by far less.
const MOST_ROUNDING: f32 = 0.6;

#[derive(Clone, Copy)]
pub struct RoundedAnchor<'a> {
    pub unit: f32,
    /// Padded with zeros, to one for each level of a code.
    pub bytes: &'a [i8],
}

impl RoundedAnchor<'_> {
    /// Sets the bytes for `anchor`, and returns their unit.
    pub fn round(anchor: &[f32], bytes: &mut [u8]) -> f32 {
        let largest = anchor.iter().fold(0f32, |largest, x| largest.max(x.abs()));
        let unit = (largest / 127.0).max(f32::MIN_POSITIVE);
        bytes.iter_mut().zip(anchor).for_each(|(byte, x)| *byte = (x / unit).round() as i8 as u8);
        unit
    }

    /// Whether an anchor with this `unit` may stand in for that of `code`.
    #[inline]
    pub fn suits(unit: f32, dim: usize, code: &[u8]) -> bool {
        unit * (dim as f32 / 12.0).sqrt() <= MOST_ROUNDING * Scalars::of(code).error
    }
}

widest! {
    pub(super) fn widen(anchor: RoundedAnchor, point: &mut [f32]) {
        point.iter_mut().zip(anchor.bytes).for_each(|(x, &byte)| *x = anchor.unit * f32::from(byte));
    }
}
