//! The measure that placement improves: how much of each neighbourhood its best server holds.

use super::neighbourhood::{Share, WHOLE};

const MAX_BONUS: f32 = u8::MAX as f32 - WHOLE;
/// How far one adjustment moves the bonus of a server that is the best for no query.
const BONUS_STEP: f32 = 6.0;

/// Sixteen servers' worth of one query, which the compiler keeps in one register.
type Lanes = [u8; 16];

/// For each sampled query, how much of its neighbourhood each server holds.
pub struct Coverage {
    held: Vec<Lanes>,
    stride: usize,
    best: Vec<u8>,
    /// For each server, 1 if it gains the shares being moved, and -1 (wrapped) if it loses them.
    signs: Vec<Lanes>,
    /// What is added to each server's holdings. See [`Self::favour_the_idle`].
    bonuses: Vec<u8>,
}

impl Coverage {
    pub fn new(queries: usize, servers: usize) -> Self {
        let stride = servers.div_ceil(16);
        Self {
            held: vec![[0; 16]; queries * stride],
            stride,
            best: vec![0; queries],
            signs: vec![[0; 16]; stride],
            bonuses: vec![0; servers],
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

    /// Counts the servers that are the best for few queries as holding more of every one.
    ///
    /// Otherwise some servers get the dense cores of the data and all of its searches, and others
    /// only fringes. With a bonus, a server is worth improving for queries that it does not yet win.
    pub fn favour_the_idle(&mut self) {
        let servers = self.bonuses.len();
        let mut loads = vec![0.0; servers];
        for query in 0..self.best.len() {
            let best = self.holdings(query).max();
            let winners =
                || self.holdings(query).enumerate().filter(|&(_, held)| Some(held) == best);
            let share = servers as f32 / (winners().count() * self.best.len()) as f32;
            winners().for_each(|(server, _)| loads[server] += share);
        }
        let wish = |(&bonus, load): (&u8, &f32)| f32::from(bonus) + BONUS_STEP * (1.0 - load);
        let wishes: Vec<f32> = self.bonuses.iter().zip(&loads).map(wish).collect();
        let least = wishes.iter().copied().fold(f32::MAX, f32::min);
        let bonuses: Vec<u8> =
            wishes.iter().map(|wish| (wish - least).round().min(MAX_BONUS) as u8).collect();
        for (held, best) in self.held.chunks_exact_mut(self.stride).zip(&mut self.best) {
            let held = held.as_flattened_mut();
            for (held, (old, new)) in held.iter_mut().zip(self.bonuses.iter().zip(&bonuses)) {
                *held = *held - old + new;
            }
            *best = held.iter().copied().fold(0, u8::max);
        }
        self.bonuses = bonuses;
    }

    /// The part of a neighbourhood that its best server holds, on average.
    pub fn mean(&self) -> f32 {
        let best = |query| u64::from(self.holdings(query).fold(0, u8::max));
        (0..self.best.len()).map(best).sum::<u64>() as f32 / WHOLE / self.best.len() as f32
    }

    /// What each server really holds of a query's neighbourhood.
    fn holdings(&self, query: usize) -> impl Iterator<Item = u8> {
        let held = self.held[query * self.stride..][..self.stride].as_flattened();
        held.iter().zip(&self.bonuses).map(|(held, bonus)| held - bonus)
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
