//! Points in the form that the kernels take as queries: 7-bit offsets from the targets' centroid.

use trellis_vector::widest;

use crate::codes;

/// A query's levels are stored with this added, because the instructions want one side unsigned.
pub const QUERY_OFFSET: i32 = 64;
/// The largest level. It is small enough that two products with a target's components fit the 16
/// bits in which AVX2 sums them.
const QUERY_MAX: f32 = 63.0;
const LANES: usize = 16;

pub struct Queries {
    /// Each query's levels, padded to a multiple of four.
    pub levels: Vec<[u8; 4]>,
    /// Each query's scale, times minus two.
    pub weights: Vec<f32>,
    pub norms: Vec<f32>,
    /// Scratch space for one query's components, padded with zeros.
    offset: Vec<[f32; LANES]>,
}

impl Queries {
    pub fn new(dim: usize, count: usize) -> Self {
        Self {
            levels: vec![[0; 4]; count * dim.div_ceil(4)],
            weights: vec![0.0; count],
            norms: vec![0.0; count],
            offset: vec![[0.0; LANES]; dim.div_ceil(LANES)],
        }
    }

    /// Sets a query to the offset that `code` stands for, plus `shift`.
    #[inline]
    pub fn set(&mut self, query: usize, code: &[u8], shift: &[f32]) {
        let depth = shift.len().div_ceil(4);
        let levels = self.levels[query * depth..][..depth].as_flattened_mut();
        (self.weights[query], self.norms[query]) = quantise(code, shift, &mut self.offset, levels);
    }
}

widest! {
    /// Returns the query's weight and its squared length.
    fn quantise(code: &[u8], shift: &[f32], offset: &mut [[f32; LANES]], levels: &mut [u8]) -> (f32, f32) {
        codes::decode(code, shift, offset.as_flattened_mut());
        let scale = codes::scale_for(offset.as_flattened().iter().copied(), QUERY_MAX);
        let (inverse, mut squares) = (scale.recip(), [0.0; LANES]);
        for (level, offset) in levels.iter_mut().zip(offset.as_flattened()) {
            *level = codes::round(offset * inverse + QUERY_OFFSET as f32);
        }
        for run in offset {
            squares.iter_mut().zip(*run).for_each(|(sum, x)| *sum += x * x);
        }
        (-2.0 * scale, squares.iter().sum())
    }
}
