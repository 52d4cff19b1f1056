//! Moves cells between partitions once their servers are known, because a cut between two partitions
//! on the same server costs a search nothing.
//!
//! It anneals on how much of a query's neighbourhood its best server holds. From that it subtracts
//! penalties for uneven sizes, and in a live collection for the vectors that would have to move.

use rand::RngExt;
use rand::rngs::SmallRng;
use rayon::prelude::*;

use super::coverage::Coverage;
use super::cut::draw;
use super::neighbourhood::{Neighbourhoods, WHOLE, totals};
use super::place::Placement;

/// A pass has this many batches. The moves of one batch's cells are weighed in parallel.
const BATCHES: usize = 31;
/// However many cells there are, it uses this many of the sample's queries for each.
const MIN_QUERIES_PER_CELL: usize = 16;
// Temperatures and penalties are in units of a cell's own share of all neighbourhoods.
const LAST_TEMPERATURE: f32 = 0.004;

/// How many rows each server should have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Due {
    Equal,
    /// In proportion to its replicas.
    ByReplicas,
}

pub struct Regrouping {
    queries: usize,
    passes: usize,
    first_temperature: f32,
    /// Besides the partitions of adjacent cells, a cell considers this many that are drawn at random.
    random_choices: usize,
    /// The weights of the penalties for uneven servers and uneven partitions. Joining one that is a
    /// tenth fuller than the others costs a cell a tenth of the weight.
    server_stiffness: f32,
    partition_stiffness: f32,
    /// What it is worth to be in the same partition as all adjacent cells. Writes pay for edges between
    /// partitions, even on one server.
    cohesion: f32,
    /// The first so many cells hold their vectors already, and move only for a gain above `moving_cost`.
    existing: usize,
    moving_cost: f32,
    due: Due,
}

impl Regrouping {
    pub const OF_IMPORT: Self = Self {
        queries: 2_000_000,
        passes: 24,
        first_temperature: 0.06,
        random_choices: 0,
        server_stiffness: 0.0,
        partition_stiffness: 0.5,
        cohesion: 0.05,
        existing: 0,
        moving_cost: 0.0,
        due: Due::Equal,
    };

    /// New partitions begin empty, so only a random choice leads to them, and cohesion would keep them so.
    pub fn of_revision(existing: usize, moving_cost: f32, due: Due) -> Self {
        Self {
            queries: 500_000,
            passes: 40,
            first_temperature: 0.08,
            random_choices: 8,
            server_stiffness: 1.5,
            partition_stiffness: 0.08,
            cohesion: 0.0,
            existing,
            moving_cost,
            due,
        }
    }

    /// Changes `owners`, and returns the coverage that results.
    pub fn run(
        &self,
        owners: &mut [u32],
        neighbourhoods: &Neighbourhoods,
        placement: &Placement,
        rng: &mut SmallRng,
    ) -> f32 {
        let (cells, limit) = (owners.len(), self.queries.max(MIN_QUERIES_PER_CELL * owners.len()));
        let (shares, queries) = neighbourhoods.by_group(limit, cells, |cell| cell);
        let size =
            |cell: usize| neighbourhoods.sizes[cell] as f32 / neighbourhoods.cells.len() as f32;
        let mut fills = Fills::new(placement, self.due);
        let mut coverage = Coverage::new(queries, fills.of_servers.len());
        for (cell, &owner) in owners.iter().enumerate() {
            coverage.shift(&shares[cell], &[], &placement[owner as usize]);
            fills.add(owner, size(cell));
        }
        let (adjacent, origins) = (neighbourhoods.adjacent(), owners[..self.existing].to_vec());

        for (pass, batch) in (0..self.passes * BATCHES).map(|nth| (nth / BATCHES, nth % BATCHES)) {
            if batch == 0 {
                coverage.favour_the_idle(self.passes);
            }
            let (cooled, first) = (pass as f32 / (self.passes - 1) as f32, self.first_temperature);
            let temperature = first * (LAST_TEMPERATURE / first).powf(cooled);
            // Each cell, with partitions that it may join and what pulls it to each.
            let batch =
                (batch..cells).step_by(BATCHES).filter(|&cell| size(cell) > 0.0).map(|cell| {
                    let random = |_| (rng.random_range(0..placement.len() as u32), 0.0);
                    let origin = origins.get(cell).map(|&origin| (origin, self.moving_cost));
                    (cell, Vec::from_iter((0..self.random_choices).map(random).chain(origin)))
                });
            let weigh = |(cell, mut pulls): (usize, Vec<(u32, f32)>)| {
                let pull = |&(other, weight): &(u32, f32)| {
                    (owners[other as usize], self.cohesion * weight)
                };
                pulls.extend(adjacent[cell].iter().map(pull));
                let (choices, mut worths): (Vec<_>, Vec<_>) = totals(pulls).into_iter().unzip();
                (choices.len() > 1).then(|| {
                    let gains = coverage.gains(&shares[cell], placement, owners[cell], &choices);
                    let unit = WHOLE * queries as f32 * size(cell);
                    worths
                        .iter_mut()
                        .zip(gains)
                        .for_each(|(worth, gain)| *worth += gain as f32 / unit);
                    (cell, choices, worths)
                })
            };
            let weighed = Vec::from_iter(batch).into_par_iter().with_min_len(16).filter_map(weigh);
            for (cell, choices, mut worths) in weighed.collect::<Vec<_>>() {
                let from = owners[cell];
                fills.add(from, -size(cell));
                worths
                    .iter_mut()
                    .zip(&choices)
                    .for_each(|(worth, &to)| *worth -= fills.repulsion(to, self));
                let to = choices[draw(&mut worths, temperature, rng) as usize];
                if to != from {
                    coverage.shift(
                        &shares[cell],
                        &placement[from as usize],
                        &placement[to as usize],
                    );
                }
                owners[cell] = to;
                fills.add(to, size(cell));
            }
        }
        coverage.mean()
    }
}

/// How full each partition and server is, where the mean is one.
struct Fills<'a> {
    placement: &'a Placement,
    of_partitions: Vec<f32>,
    of_servers: Vec<f32>,
    /// The mean number of replicas over each server's own, if its due goes by them, and otherwise one.
    weights: Vec<f32>,
}

impl<'a> Fills<'a> {
    fn new(placement: &'a Placement, due: Due) -> Self {
        let servers = placement.iter().flatten().max().map_or(0, |&last| last as usize + 1);
        let (of_partitions, of_servers) = (vec![0.0; placement.len()], vec![0.0; servers]);
        let replicas = || placement.iter().flatten();
        let mean = replicas().count() as f32 / servers as f32;
        let weight = |server| match due {
            Due::Equal => 1.0,
            Due::ByReplicas => mean / replicas().filter(|&&at| at == server).count() as f32,
        };
        let weights = (0..servers as u32).map(weight).collect();
        Self { placement, of_partitions, of_servers, weights }
    }

    /// Adds rows to a partition and its servers. `share` is their fraction of all the rows.
    fn add(&mut self, partition: u32, share: f32) {
        let servers = &self.placement[partition as usize];
        self.of_partitions[partition as usize] += share * self.placement.len() as f32;
        for &server in servers {
            self.of_servers[server as usize] += share * self.of_servers.len() as f32
                / servers.len() as f32
                * self.weights[server as usize];
        }
    }

    fn repulsion(&self, partition: u32, rules: &Regrouping) -> f32 {
        let servers = &self.placement[partition as usize];
        let held: f32 = servers.iter().map(|&server| self.of_servers[server as usize]).sum();
        rules.server_stiffness * held / servers.len() as f32
            + rules.partition_stiffness * self.of_partitions[partition as usize]
    }
}
