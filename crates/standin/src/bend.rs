//! The small random network that bends the latent space onto the sphere.
//!
//! Every sum runs in a fixed order with no fused multiply-add, so that wider registers change the
//! speed and not the result.

pub const LATENT: usize = 28;
const HIDDEN: usize = 192;
/// How many sums are computed at a time: few enough to stay in registers.
const STRIP: usize = 48;

pub struct Bend {
    spread: Matrix<LATENT>,
    project: Matrix<HIDDEN>,
}

impl Bend {
    /// Draws a network with `dim` outputs from standard normal numbers.
    pub fn new(dim: usize, mut normal: impl FnMut() -> f32) -> Self {
        Self {
            spread: Matrix::new(HIDDEN, |_| normal() / (LATENT as f32).sqrt()),
            project: Matrix::new(dim, |axis| normal() / (1.0 + axis as f32 / 8.0).sqrt()),
        }
    }

    #[allow(unsafe_code)]
    pub fn onto_sphere(&self, latent: &[f32; LATENT], out: &mut [f32]) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has just been seen to support AVX2.
            return unsafe { self.apply_with_avx2(latent, out) };
        }
        self.apply(latent, out);
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn apply_with_avx2(&self, latent: &[f32; LATENT], out: &mut [f32]) {
        self.apply(latent, out);
    }

    #[inline(always)]
    fn apply(&self, latent: &[f32; LATENT], out: &mut [f32]) {
        let mut hidden = [0.0; HIDDEN];
        self.spread.multiply(latent, &mut hidden);
        for value in &mut hidden {
            *value = tanh(*value);
        }
        self.project.multiply(&hidden, out);
        normalise(out);
    }
}

/// A matrix of `IN` rows, in strips of columns. The last strip is padded with zeros.
struct Matrix<const IN: usize>(Vec<[[f32; STRIP]; IN]>);

impl<const IN: usize> Matrix<IN> {
    /// Calls `weight` with each column's number, row after row.
    fn new(columns: usize, mut weight: impl FnMut(usize) -> f32) -> Self {
        let mut strips = vec![[[0.0; STRIP]; IN]; columns.div_ceil(STRIP)];
        for (row, column) in (0..IN * columns).map(|at| (at / columns, at % columns)) {
            strips[column / STRIP][row][column % STRIP] = weight(column);
        }
        Self(strips)
    }

    #[inline(always)]
    fn multiply(&self, vector: &[f32; IN], product: &mut [f32]) {
        for (strip, out) in self.0.iter().zip(product.chunks_mut(STRIP)) {
            let mut sums = [0.0; STRIP];
            for (value, weights) in vector.iter().zip(strip) {
                for (sum, weight) in sums.iter_mut().zip(weights) {
                    *sum += value * weight;
                }
            }
            out.copy_from_slice(&sums[..out.len()]);
        }
    }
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
pub fn normalise(vector: &mut [f32]) {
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
        let mut weights = (0..).map(|at| (at as f32).sin());
        let bend = Bend::new(100, || weights.next().unwrap());
        let (mut wide, mut narrow) = ([0.0; 100], [1.0; 100]);
        bend.onto_sphere(&[0.1; LATENT], &mut wide);
        bend.apply(&[0.1; LATENT], &mut narrow);
        assert_eq!(wide, narrow);
    }

    #[test]
    fn the_fast_tanh_is_close_to_the_true_one() {
        for x in (-1000..1000).map(|step| step as f32 / 100.0) {
            assert!((tanh(x) - x.tanh()).abs() < 2e-4, "at {x}");
        }
    }
}
