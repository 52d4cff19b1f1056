//! Coverage, the objective that placement maximises: how much of each query's neighbourhood its
//! best server holds.

use std::array::from_fn;

use rayon::prelude::*;
use trellis_vector::prefetch;

use super::neighbourhood::{Share, WHOLE};
use super::place::Placement;

const MAX_BONUS: f32 = u8::MAX as f32 - WHOLE;
/// The bonus for a server that is the best for no query has two parts, like a PI controller's
/// output. The first applies at once, and the second accrues over all of the adjustments. With the
/// second alone, the placement overshoots and oscillates.
const PROMPT_BONUS: f32 = 20.0;
const ACCRUING_BONUS: f32 = 150.0;

/// The servers' loads are judged by about this many queries.
const LOAD_QUERIES: usize = 100_000;

/// Rows are padded to a multiple of this many servers, so that a row's maximum is computed in whole
/// SIMD registers.
const LANES: usize = 16;

/// For each sampled query, how much of its neighbourhood each server holds.
pub struct Coverage {
    /// One row of `stride` bytes for each query, with each server's holding plus its bonus.
    held: Vec<u8>,
    stride: usize,
    best: Vec<u8>,
    /// What is added to each server's holdings. See [`Self::favour_the_idle`].
    bonuses: Vec<u8>,
    accrued: Vec<f32>,
}

/// The servers that lose some shares, and those that gain them. No server does both.
struct CoverageChange {
    losers: Vec<usize>,
    gainers: Vec<usize>,
    /// All ones for each loser, and zero for every other server.
    loser_mask: Vec<u8>,
}

impl Coverage {
    pub fn new(queries: usize, servers: usize) -> Self {
        let stride = servers.next_multiple_of(LANES);
        Self {
            held: vec![0; queries * stride],
            stride,
            best: vec![0; queries],
            bonuses: vec![0; servers],
            accrued: vec![0.0; servers],
        }
    }

    /// Moves `shares` off some servers and onto others. Returns the rise in the sum of best holdings.
    pub fn shift(&mut self, shares: &[Share], from: &[u32], to: &[u32]) -> i32 {
        let change = CoverageChange::new(from, to, self.stride);
        let mut gain = 0;
        for (nth, &Share { query, weight }) in shares.iter().enumerate() {
            if let Some(later) = self.prefetch_after(shares, nth) {
                prefetch(&self.best[later]);
            }
            let held = &mut self.held[query as usize * self.stride..][..self.stride];
            let best = &mut self.best[query as usize];
            let before = std::mem::replace(best, change.best_after(held, *best, weight));
            gain += i32::from(*best) - i32::from(before);
            change.losers.iter().for_each(|&server| held[server] -= weight);
            change.gainers.iter().for_each(|&server| held[server] += weight);
        }
        gain
    }

    /// What [`Self::shift`] would return.
    pub fn gain(&self, shares: &[Share], from: &[u32], to: &[u32]) -> i32 {
        let change = CoverageChange::new(from, to, self.stride);
        let gain = |&Share { query, weight }: &Share| {
            let held = &self.held[query as usize * self.stride..][..self.stride];
            let best = self.best[query as usize];
            i32::from(change.best_after(held, best, weight)) - i32::from(best)
        };
        shares.iter().map(gain).sum()
    }

    /// For each of `choices`, the [gain](Self::gain) of moving `shares` there from partition `from`, plus
    /// an amount that is the same for all. It reads each query's row once, however many choices there are.
    pub fn gains(
        &self,
        shares: &[Share],
        placement: &Placement,
        from: u32,
        choices: &[u32],
    ) -> Vec<u32> {
        let mask = CoverageChange::new(&placement[from as usize], &[], self.stride).loser_mask;
        // By how much each server would raise the query's best holding, if it alone had the share.
        let mut rises = vec![[0; LANES]; shares.len() * self.stride / LANES];
        let (all, width) = (self.held.as_chunks::<LANES>().0, self.stride / LANES);
        for (rises, (nth, share)) in rises.chunks_exact_mut(width).zip(shares.iter().enumerate()) {
            self.prefetch_after(shares, nth);
            let (held, mut bests) = (&all[share.query as usize * width..][..width], [0; LANES]);
            for ((without, held), mask) in
                rises.iter_mut().zip(held).zip(mask.as_chunks::<LANES>().0)
            {
                *without = from_fn(|lane| held[lane].wrapping_sub(mask[lane] & share.weight));
                bests = from_fn(|lane| without[lane].max(bests[lane]));
            }
            let best = bests.into_iter().fold(0, u8::max);
            for rises in rises {
                *rises = rises.map(|held| held.wrapping_add(share.weight).saturating_sub(best));
            }
        }
        let mut of_servers = vec![Vec::<u8>::new(); self.bonuses.len()];
        let gain = |&to: &u32| {
            let mut most = vec![0; shares.len()];
            for &server in &placement[to as usize] {
                let own = &mut of_servers[server as usize];
                if own.is_empty() {
                    own.extend(
                        rises
                            .as_flattened()
                            .chunks_exact(self.stride)
                            .map(|row| row[server as usize]),
                    );
                }
                most.iter_mut().zip(&*own).for_each(|(most, &rise)| *most = rise.max(*most));
            }
            most.into_iter().fold(0u32, |sum, rise| sum.wrapping_add(rise.into()))
        };
        choices.iter().map(gain).collect()
    }

    /// Prefetches the row of a query some way after the `nth`, and returns that query.
    #[inline(always)]
    fn prefetch_after(&self, shares: &[Share], nth: usize) -> Option<usize> {
        const AHEAD: usize = 32;
        let query = shares.get(nth + AHEAD)?.query as usize;
        prefetch(&self.held[query * self.stride]);
        Some(query)
    }

    /// Gives each server that is the best for few queries a bonus, which counts as holding more of
    /// every neighbourhood.
    ///
    /// Otherwise some servers get the dense cores of the data and all of its searches, and others
    /// only fringes. With a bonus, the annealing gains by improving a server for queries that it
    /// does not yet win. Call this `adjustments` times in all, spread over the annealing.
    pub fn favour_the_idle(&mut self, adjustments: usize) {
        let servers = self.bonuses.len();
        let mut loads = vec![0.0; servers];
        let queries = (0..self.best.len()).step_by(self.best.len().div_ceil(LOAD_QUERIES).max(1));
        for query in queries.clone() {
            let best = self.holdings(query).max();
            let winners =
                || self.holdings(query).enumerate().filter(|&(_, held)| Some(held) == best);
            let share = servers as f32 / (winners().count() * queries.len()) as f32;
            winners().for_each(|(server, _)| loads[server] += share);
        }
        let wish = |(accrued, load): (&mut f32, &f32)| {
            *accrued += ACCRUING_BONUS / adjustments as f32 * (1.0 - load);
            *accrued + PROMPT_BONUS * (1.0 - load)
        };
        let wishes: Vec<f32> = self.accrued.iter_mut().zip(&loads).map(wish).collect();
        let least = wishes.iter().copied().fold(f32::MAX, f32::min);
        let bonuses: Vec<u8> =
            wishes.iter().map(|wish| (wish - least).round().min(MAX_BONUS) as u8).collect();
        let rows = self.held.par_chunks_exact_mut(self.stride).zip(&mut self.best);
        rows.with_min_len(4096).for_each(|(held, best)| {
            for (held, (old, new)) in held.iter_mut().zip(self.bonuses.iter().zip(&bonuses)) {
                *held = *held - old + new;
            }
            *best = held.iter().copied().fold(0, u8::max);
        });
        self.bonuses = bonuses;
    }

    /// The share of a neighbourhood that its best server holds, on average.
    pub fn mean(&self) -> f32 {
        let best = |query| u64::from(self.holdings(query).fold(0, u8::max));
        (0..self.best.len()).map(best).sum::<u64>() as f32 / WHOLE / self.best.len() as f32
    }

    /// What each server holds of a query's neighbourhood, without the bonuses.
    fn holdings(&self, query: usize) -> impl Iterator<Item = u8> {
        let held = &self.held[query * self.stride..][..self.stride];
        held.iter().zip(&self.bonuses).map(|(held, bonus)| held - bonus)
    }
}

impl CoverageChange {
    fn new(from: &[u32], to: &[u32], stride: usize) -> Self {
        let only = |these: &[u32], those: &[u32]| -> Vec<usize> {
            let rest = these.iter().filter(|server| !those.contains(server));
            rest.map(|&server| server as usize).collect()
        };
        let (losers, gainers, mut loser_mask) = (only(from, to), only(to, from), vec![0; stride]);
        losers.iter().for_each(|&server| loser_mask[server] = u8::MAX);
        Self { losers, gainers, loser_mask }
    }

    /// A query's best holding after this change moves `weight`. All servers are examined only if
    /// the best one is a loser, which is rare in a large cluster.
    #[inline]
    fn best_after(&self, held: &[u8], mut best: u8, weight: u8) -> u8 {
        if self.losers.iter().any(|&server| held[server] == best) {
            let mut bests = [0; LANES];
            let masks = self.loser_mask.as_chunks::<LANES>().0;
            for (held, mask) in held.as_chunks::<LANES>().0.iter().zip(masks) {
                bests = from_fn(|lane| bests[lane].max(held[lane] - (mask[lane] & weight)));
            }
            best = bests.into_iter().fold(0, u8::max);
        }
        self.gainers.iter().map(|&server| held[server] + weight).fold(best, u8::max)
    }
}
