//! Moves cells between partitions once their servers are known, because a cut between two partitions
//! on the same server costs nothing.

use rand::rngs::SmallRng;
use rayon::prelude::*;

use super::coverage::Coverage;
use super::cut::draw;
use super::neighbourhood::{Neighbourhoods, WHOLE, totals};
use super::place::Placement;

const QUERIES: usize = 2_000_000;
const PASSES: usize = 24;
/// A pass has this many batches. The moves of one batch's cells are weighed in parallel.
const BATCHES: usize = 31;
// Temperatures and penalties are in units of a cell's own share of all neighbourhoods.
const FIRST_TEMPERATURE: f32 = 0.04;
const LAST_TEMPERATURE: f32 = 0.001;
/// The weight of the penalty for uneven partitions. Joining one that is a tenth fuller than another
/// costs a cell a tenth of this.
const STIFFNESS: f32 = 0.5;
/// What it is worth to be in the same partition as all adjacent cells. Writes pay for edges between
/// partitions, even on one server.
const COHESION: f32 = 0.05;

/// Changes `owners`, and returns the coverage that results.
pub fn regroup(
    owners: &mut [u32],
    neighbourhoods: &Neighbourhoods,
    placement: &Placement,
    servers: usize,
    rng: &mut SmallRng,
) -> f32 {
    let (cells, (shares, queries)) = (owners.len(), neighbourhoods.by_cell(QUERIES));
    let mut coverage = Coverage::new(queries, servers);
    let scale = placement.len() as f32 / neighbourhoods.cells.len() as f32;
    // A cell that the sample missed is small, but not empty.
    let size = |cell: usize| (neighbourhoods.sizes[cell] as f32).max(0.5) * scale;
    let mut fills = vec![0.0; placement.len()];
    for (cell, &owner) in owners.iter().enumerate() {
        coverage.shift(&shares[cell], &[], &placement[owner as usize]);
        fills[owner as usize] += size(cell);
    }

    let (adjacent, unit) =
        (neighbourhoods.adjacent(), WHOLE * queries as f32 / placement.len() as f32);
    for pass in 0..PASSES {
        let cooled = pass as f32 / (PASSES - 1) as f32;
        let temperature = FIRST_TEMPERATURE + cooled * (LAST_TEMPERATURE - FIRST_TEMPERATURE);
        coverage.favour_the_idle(PASSES);
        for batch in 0..BATCHES {
            // The partitions that a cell may join, and what each is worth.
            let weigh = |cell: usize| {
                let pulls =
                    adjacent[cell].iter().map(|&(other, pull)| (owners[other as usize], pull));
                let (choices, pulls): (Vec<_>, Vec<_>) =
                    totals(pulls.collect()).into_iter().unzip();
                (choices.len() > 1).then(|| {
                    let gains = coverage.gains(&shares[cell], placement, owners[cell], &choices);
                    let worth = |(gain, pull): (u32, f32)| {
                        gain as f32 / (unit * size(cell)) + COHESION * pull
                    };
                    (cell, choices, Vec::from_iter(gains.into_iter().zip(pulls).map(worth)))
                })
            };
            let weighed: Vec<_> = (batch..cells)
                .into_par_iter()
                .step_by(BATCHES)
                .with_min_len(16)
                .filter_map(weigh)
                .collect();
            for (cell, choices, mut worths) in weighed {
                let from = owners[cell] as usize;
                fills[from] -= size(cell);
                worths
                    .iter_mut()
                    .zip(&choices)
                    .for_each(|(worth, &to)| *worth -= STIFFNESS * fills[to as usize]);
                let to = choices[draw(&mut worths, temperature, rng) as usize] as usize;
                if to != from {
                    coverage.shift(&shares[cell], &placement[from], &placement[to]);
                }
                owners[cell] = to as u32;
                fills[to] += size(cell);
            }
        }
    }
    coverage.mean()
}
