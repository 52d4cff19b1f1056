//! The 8-bit codes in which builders exchange points: a scale, then a signed byte for each
//! component of the offset from the cell's centroid. Encoding the offset, and not the point, makes
//! the precision follow the size of the cell. Last comes the number of the cell's block in which the
//! point is compared, which is zero until sealing sets it.

const SCALE_BYTES: usize = 4;
const BLOCK_BYTES: usize = 2;

pub fn code_bytes(dim: usize) -> usize {
    SCALE_BYTES + dim + BLOCK_BYTES
}

/// Appends the code of `point` to `codes`.
pub fn encode(point: &[f32], centroid: &[f32], codes: &mut Vec<u8>) {
    let offsets = || point.iter().zip(centroid).map(|(x, c)| x - c);
    let scale = scale_for(offsets(), 127.0);
    codes.extend(scale.to_le_bytes());
    codes.extend(offsets().map(|offset| round(offset / scale)));
    codes.extend([0; BLOCK_BYTES]);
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
    let (scale, levels) = code.split_first_chunk().expect("a code begins with its scale");
    (f32::from_le_bytes(*scale), &levels[..levels.len() - BLOCK_BYTES])
}

pub fn block(code: &[u8]) -> u16 {
    u16::from_le_bytes(*code.last_chunk().expect("a code ends with its block"))
}

pub fn set_block(code: &mut [u8], block: u16) {
    *code.last_chunk_mut().expect("a code ends with its block") = block.to_le_bytes();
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
