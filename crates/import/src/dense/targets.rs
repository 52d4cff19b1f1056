//! A cell's codes in the form that the kernels take as targets: in blocks, component by component.

use trellis_vector::block::{BLOCK, Factors, Quads};
use trellis_vector::{prefetch, widest};

use super::queries::QUERY_OFFSET;
use crate::codes::{self, code_bytes};

pub struct Targets<'a> {
    pub centroid: &'a [f32],
    /// Lists know a target by this number plus its slot, which is its position among the codes.
    pub(super) first: u64,
    pub(super) slots: Vec<u32>,
    quads: Vec<Quads>,
    factors: Vec<Factors>,
}

impl<'a> Targets<'a> {
    /// The targets are numbered from `first`. Those whose codes name one block are kept together.
    pub fn new(codes: &[u8], centroid: &'a [f32], first: u64) -> Self {
        Self::one_in(1, codes, centroid, first)
    }

    /// Takes every `step`th code as a target. Each keeps the number that it has among all of the
    /// codes.
    pub fn one_in(step: u32, codes: &[u8], centroid: &'a [f32], first: u64) -> Self {
        let (depth, size) = (centroid.len().div_ceil(4), code_bytes(centroid.len()));
        let key =
            |(number, code): (u32, _)| u64::from(codes::block(code)) << 32 | u64::from(number);
        let numbered = (0..).zip(codes.chunks_exact(size)).step_by(step as usize);
        let mut keys = Vec::from_iter(numbered.map(key));
        keys.sort_unstable();
        let slots = Vec::from_iter(keys.iter().map(|&key| key as u32));

        let blocks = slots.len().div_ceil(BLOCK);
        let mut quads = vec![Quads([[0; 4]; BLOCK]); blocks * depth];
        let absent =
            Factors { bias: [0; BLOCK], scale: [0.0; BLOCK], norm: [f32::INFINITY; BLOCK] };
        let mut factors = vec![absent; blocks];
        for (at, &slot) in slots.iter().enumerate() {
            let (block, code) = (at / BLOCK, &codes[slot as usize * size..][..size]);
            place(code, at % BLOCK, &mut quads[block * depth..][..depth], &mut factors[block]);
        }
        Self { centroid, first, slots, quads, factors }
    }

    /// One target for each block, made from the same `codes`. A point's distance to a
    /// block's *guide* is its squared distance to the centroid, plus how much farther the block's
    /// targets are from it, on average, than all of the cell's.
    pub fn guides(&self, codes: &[u8]) -> Self {
        let (dim, size) = (self.centroid.len(), code_bytes(self.centroid.len()));
        let (origin, mut means, mut norms) = (vec![0.0; dim], Vec::new(), Vec::new());
        for (slots, factors) in self.slots.chunks(BLOCK).zip(&self.factors) {
            let (share, mut mean) = ((slots.len() as f32).recip(), origin.clone());
            for &slot in slots {
                add(&codes[slot as usize * size..][..size], share, &mut mean);
            }
            codes::encode(&mean, &origin, &mut means);
            norms.push(factors.norm[..slots.len()].iter().map(|norm| norm * share).sum::<f32>());
        }
        let usual: f32 = norms.iter().map(|norm| norm / norms.len() as f32).sum();
        let mut guides = Self::new(&means, self.centroid, 0);
        for (at, norm) in norms.into_iter().enumerate() {
            guides.factors[at / BLOCK].norm[at % BLOCK] = norm - usual;
        }
        guides
    }

    pub(super) fn blocks(&self) -> usize {
        self.factors.len()
    }

    pub(super) fn prefetch(&self, block: usize) {
        if block < self.blocks() {
            let (quads, factors) = self.block(block);
            prefetch(factors);
            quads.iter().take(32).for_each(prefetch);
        }
    }

    pub(super) fn block(&self, block: usize) -> (&[Quads], &Factors) {
        let depth = self.centroid.len().div_ceil(4);
        (&self.quads[block * depth..][..depth], &self.factors[block])
    }
}

widest! {
    fn place(code: &[u8], lane: usize, quads: &mut [Quads], factors: &mut Factors) {
        let (scale, levels) = codes::split(code);
        let (whole, rest) = levels.as_chunks::<4>();
        for (quads, levels) in quads.iter_mut().zip(whole) {
            quads.0[lane] = levels.map(|level| level as i8);
        }
        for (at, &level) in rest.iter().enumerate() {
            quads[whole.len()].0[lane][at] = level as i8;
        }
        let (mut sum, mut squares) = (0i32, 0i32);
        for level in levels.iter().map(|&level| i32::from(level as i8)) {
            (sum, squares) = (sum.wrapping_add(level), squares.wrapping_add(level * level));
        }
        factors.bias[lane] = -QUERY_OFFSET * sum;
        factors.scale[lane] = scale;
        factors.norm[lane] = squares as f32 * scale * scale;
    }
}

widest! {
    fn add(code: &[u8], share: f32, sum: &mut [f32]) {
        let (scale, levels) = codes::split(code);
        for (sum, &level) in sum.iter_mut().zip(levels) {
            *sum += share * scale * f32::from(level as i8);
        }
    }
}
