//! Cuts the graph of cells into partitions of even size with little weight between them.
//!
//! The graph is small, so it is simply annealed: each cell in turn joins a partition at random,
//! with higher odds for partitions that it has heavy edges to, and lower odds for large ones. The
//! weighted edges between cells are called *ties* here.

use rand::RngExt;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::neighbourhood::Neighbourhoods;

const SWEEPS: usize = 60;
/// Temperatures are in units of the total weight of a typical cell's ties.
const FIRST_TEMPERATURE: f32 = 0.12;
const LAST_TEMPERATURE: f32 = 0.004;
/// The weight of the penalty for uneven partitions. Joining a partition that is a tenth too large
/// costs a cell a tenth of this, in the units of temperature.
const STIFFNESS: f32 = 2.0;

/// The partition of each cell.
pub fn cut(neighbourhoods: &Neighbourhoods, partitions: usize, rng: &mut SmallRng) -> Vec<u32> {
    let ties = ties(neighbourhoods);
    let sample = neighbourhoods.cells.len() as f32;
    let size = |cell: usize| neighbourhoods.sizes[cell] as f32 * partitions as f32 / sample;
    let tied: Vec<f32> = ties.iter().map(|ties| ties.iter().map(|tie| tie.1).sum()).collect();
    let total_tied = tied.iter().sum::<f32>().max(1.0);
    let typical = total_tied / ties.len() as f32;

    let mut owners: Vec<u32> = (0..ties.len()).map(|cell| (cell % partitions) as u32).collect();
    let mut fills = vec![0.0; partitions];
    for (cell, &owner) in owners.iter().enumerate() {
        fills[owner as usize] += size(cell);
    }
    let mut affinity = vec![0.0; partitions];
    for sweep in 0..SWEEPS {
        let cooled = sweep as f32 / (SWEEPS - 1) as f32;
        let temperature =
            typical * FIRST_TEMPERATURE * (LAST_TEMPERATURE / FIRST_TEMPERATURE).powf(cooled);
        for (cell, ties) in ties.iter().enumerate() {
            fills[owners[cell] as usize] -= size(cell);
            let repulsion = STIFFNESS * size(cell) * total_tied / partitions as f32;
            for (affinity, fill) in affinity.iter_mut().zip(&fills) {
                *affinity = -repulsion * fill;
            }
            for &(other, weight) in ties {
                affinity[owners[other as usize] as usize] += weight;
            }
            owners[cell] = draw(&mut affinity, temperature, rng);
            fills[owners[cell] as usize] += size(cell);
        }
    }
    owners
}

/// For each cell, its ties to other cells. A tie's weight is the share that each of the two cells
/// has in the neighbourhoods of queries whose home is the other.
fn ties(neighbourhoods: &Neighbourhoods) -> Vec<Vec<(u32, f32)>> {
    let mut ties = vec![FxHashMap::<u32, f32>::default(); neighbourhoods.sizes.len()];
    for near in &neighbourhoods.cells {
        let home = near[0].0;
        for &(cell, weight) in &near[1..] {
            *ties[home as usize].entry(cell).or_default() += f32::from(weight);
            *ties[cell as usize].entry(home).or_default() += f32::from(weight);
        }
    }
    ties.into_iter().map(|ties| ties.into_iter().collect()).collect()
}

/// Picks an index with odds of `exp(affinity / temperature)`.
pub fn draw(affinity: &mut [f32], temperature: f32, rng: &mut SmallRng) -> u32 {
    const NEGLIGIBLE: f32 = -10.0;
    let best = affinity.iter().copied().fold(f32::MIN, f32::max);
    let mut total = 0.0;
    for affinity in affinity.iter_mut() {
        let exponent = (*affinity - best) / temperature;
        if exponent > NEGLIGIBLE {
            total += exponent.exp();
        }
        *affinity = total;
    }
    let ticket = rng.random::<f32>() * total;
    affinity.partition_point(|&below| below <= ticket).min(affinity.len() - 1) as u32
}
