//! The small random network that bends the latent space onto the sphere.
//!
//! Every sum runs in a fixed order with no fused multiply-add, so that wider registers change the
//! speed and not the result.

use crate::recipe::DIM;

pub const LATENT: usize = 28;
pub const HIDDEN: usize = 192;

pub struct Bend {
    pub spread: [[f32; HIDDEN]; LATENT],
    pub project: [[f32; DIM]; HIDDEN],
}

impl Bend {
    #[allow(unsafe_code)]
    pub fn onto_sphere(&self, latent: &[f32; LATENT]) -> [f32; DIM] {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has just been seen to support AVX2.
            return unsafe { self.apply_with_avx2(latent) };
        }
        self.apply(latent)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn apply_with_avx2(&self, latent: &[f32; LATENT]) -> [f32; DIM] {
        self.apply(latent)
    }

    #[inline(always)]
    fn apply(&self, latent: &[f32; LATENT]) -> [f32; DIM] {
        let mut hidden = multiply(latent, &self.spread);
        for value in &mut hidden {
            *value = tanh(*value);
        }
        let mut vector = multiply(&hidden, &self.project);
        normalise(&mut vector);
        vector
    }
}

#[inline(always)]
fn multiply<const IN: usize, const OUT: usize>(
    vector: &[f32; IN],
    matrix: &[[f32; OUT]; IN],
) -> [f32; OUT] {
    // How many sums are computed at a time: few enough to stay in registers.
    const STRIP: usize = 48;
    const { assert!(OUT.is_multiple_of(STRIP)) };
    let mut product = [0.0; OUT];
    for (strip, out) in product.as_chunks_mut::<STRIP>().0.iter_mut().enumerate() {
        let mut sums = [0.0; STRIP];
        for (value, row) in vector.iter().zip(matrix) {
            let weights = &row.as_chunks::<STRIP>().0[strip];
            for (sum, weight) in sums.iter_mut().zip(weights) {
                *sum += value * weight;
            }
        }
        *out = sums;
    }
    product
}

/// An approximation of `tanh` by Lambert's continued fraction. Unlike the library's `tanh`, it
/// vectorises.
#[inline(always)]
fn tanh(x: f32) -> f32 {
    let x = x.clamp(-4.97, 4.97);
    let square = x * x;
    x * (135_135.0 + square * (17_325.0 + square * (378.0 + square)))
        / (135_135.0 + square * (62_370.0 + square * (3150.0 + square * 28.0)))
}

#[inline(always)]
pub fn normalise(vector: &mut [f32; DIM]) {
    let scale = vector.iter().map(|value| value * value).sum::<f32>().sqrt().recip();
    for value in vector {
        *value *= scale;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_widest_registers_give_the_same_vector_as_the_narrowest() {
        let spread = [std::array::from_fn(|at| at as f32 / 500.0); LATENT];
        let project = [std::array::from_fn(|at| at as f32 - 40.0); HIDDEN];
        let (bend, latent) = (Bend { spread, project }, [0.1; LATENT]);
        assert_eq!(bend.onto_sphere(&latent), bend.apply(&latent));
    }

    #[test]
    fn the_fast_tanh_is_close_to_the_true_one() {
        for x in (-1000..1000).map(|step| step as f32 / 100.0) {
            assert!((tanh(x) - x.tanh()).abs() < 2e-4, "at {x}");
        }
    }
}
