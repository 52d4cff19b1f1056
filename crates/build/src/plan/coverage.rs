//! The measure that placement improves: how much of each neighbourhood its best server holds.

use super::neighbourhood::{Share, WHOLE};

/// Sixteen servers' worth of one query, which the compiler keeps in one register.
type Lanes = [u8; 16];

/// For each sampled query, how much of its neighbourhood each server holds.
pub struct Coverage {
    held: Vec<Lanes>,
    stride: usize,
    best: Vec<u8>,
    /// For each server, 1 if it gains the shares being moved, and -1 (wrapped) if it loses them.
    signs: Vec<Lanes>,
}

impl Coverage {
    pub fn new(queries: usize, servers: usize) -> Self {
        let stride = servers.div_ceil(16);
        Self {
            held: vec![[0; 16]; queries * stride],
            stride,
            best: vec![0; queries],
            signs: vec![[0; 16]; stride],
        }
    }

    /// Moves `shares` off some servers and onto others. Returns the rise in the sum of best holdings.
    pub fn shift(&mut self, shares: &[Share], from: &[u32], to: &[u32]) -> i32 {
        self.aim(from, to);
        let mut gain = 0;
        for share in shares {
            let query = share.query as usize;
            let held = &mut self.held[query * self.stride..][..self.stride];
            let best = best_after(held, &self.signs, share.weight);
            for (held, signs) in held.iter_mut().zip(&self.signs) {
                *held = moved(held, signs, share.weight);
            }
            gain += i32::from(best) - i32::from(self.best[query]);
            self.best[query] = best;
        }
        gain
    }

    /// What [`Self::shift`] would return.
    pub fn gain(&mut self, shares: &[Share], from: &[u32], to: &[u32]) -> i32 {
        self.aim(from, to);
        let gain = |share: &Share| {
            let query = share.query as usize;
            let held = &self.held[query * self.stride..][..self.stride];
            i32::from(best_after(held, &self.signs, share.weight)) - i32::from(self.best[query])
        };
        shares.iter().map(gain).sum()
    }

    /// The part of a neighbourhood that its best server holds, on average.
    pub fn mean(&self) -> f32 {
        let total: u64 = self.best.iter().map(|&best| u64::from(best)).sum();
        total as f32 / WHOLE / self.best.len() as f32
    }

    fn aim(&mut self, from: &[u32], to: &[u32]) {
        let signs = self.signs.as_flattened_mut();
        signs.fill(0);
        for &server in from {
            signs[server as usize] = u8::MAX;
        }
        for &server in to {
            signs[server as usize] = signs[server as usize].wrapping_add(1);
        }
    }
}

#[inline(always)]
fn moved(held: &Lanes, signs: &Lanes, weight: u8) -> Lanes {
    std::array::from_fn(|lane| held[lane].wrapping_add(signs[lane].wrapping_mul(weight)))
}

#[inline(always)]
fn best_after(held: &[Lanes], signs: &[Lanes], weight: u8) -> u8 {
    let mut best = [0; 16];
    for (held, signs) in held.iter().zip(signs) {
        let moved = moved(held, signs, weight);
        best = std::array::from_fn(|lane| best[lane].max(moved[lane]));
    }
    best.into_iter().fold(0, u8::max)
}
