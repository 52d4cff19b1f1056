//! The 8-bit codes in which builders exchange points: a [`Header`], then a signed byte for each
//! component of the offset from the cell's centroid. Encoding the offset, and not the point, makes
//! the precision follow the size of the cell.

use zerocopy::{F32, FromBytes, Immutable, IntoBytes, KnownLayout, LE, Unaligned};

#[derive(Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Header {
    scale: F32<LE>,
    /// The vertex's radius within its own cell, by which hubs are demoted. Sealing sets it.
    pub radius: F32<LE>,
}

pub fn code_bytes(dim: usize) -> usize {
    size_of::<Header>() + dim
}

/// Appends the code of `point` to `codes`.
pub fn encode(point: &[f32], centroid: &[f32], codes: &mut Vec<u8>) {
    let offsets = || point.iter().zip(centroid).map(|(x, c)| x - c);
    let scale = scale_for(offsets(), 127.0);
    codes.extend(Header { scale: scale.into(), ..Header::default() }.as_bytes());
    codes.extend(offsets().map(|offset| round(offset / scale)));
}

#[inline(always)]
pub fn decode(code: &[u8], centroid: &[f32], point: &mut [f32]) {
    let (scale, levels) = split(code);
    for ((x, &level), c) in point.iter_mut().zip(levels).zip(centroid) {
        *x = c + scale * f32::from(level as i8);
    }
}

/// A code's scale and levels.
#[inline(always)]
pub fn split(code: &[u8]) -> (f32, &[u8]) {
    (header(code).scale.get(), &code[size_of::<Header>()..])
}

#[inline(always)]
pub fn header(code: &[u8]) -> &Header {
    Header::ref_from_prefix(code).expect("a code begins with its header").0
}

pub fn header_mut(code: &mut [u8]) -> &mut Header {
    Header::mut_from_prefix(code).expect("a code begins with its header").0
}

/// The quantisation step that maps the largest magnitude in `values` to `max_level`.
#[inline(always)]
pub fn scale_for(values: impl Iterator<Item = f32>, max_level: f32) -> f32 {
    // Magnitudes order as their bits do, and a maximum of integers vectorises.
    let largest = values.map(|value| value.abs().to_bits() as i32).fold(0, i32::max);
    (f32::from_bits(largest as u32) / max_level).max(f32::MIN_POSITIVE)
}

/// The low byte of the nearest integer. Unlike `f32::round`, this vectorises on any CPU.
#[inline]
pub fn round(value: f32) -> u8 {
    const ONE_AND_A_HALF_TIMES_TWO_TO_THE_23: f32 = 12_582_912.0;
    (value + ONE_AND_A_HALF_TIMES_TWO_TO_THE_23).to_bits() as u8
}
