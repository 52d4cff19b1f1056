//! Reassigns a live collection's cells among partitions whose servers are fixed.
//!
//! It anneals on the objective that an import uses, which is how much of a query's neighbourhood
//! its best server holds. From that it subtracts penalties for uneven servers and for the vectors
//! that would have to move.

use rand::RngExt;
use rand::rngs::SmallRng;

use super::coverage::Coverage;
use super::cut::draw;
use super::neighbourhood::{Neighbourhoods, WHOLE};
use super::place::{Placement, REPLICAS};

const SWEEPS: usize = 40;
const QUERIES: usize = 500_000;
/// Besides the partitions of adjacent cells, a cell considers moving to this many partitions drawn
/// at random.
const RANDOM_CHOICES: usize = 8;
// Temperatures and penalties are in units of a cell's own share of all neighbourhoods.
const FIRST_TEMPERATURE: f32 = 0.08;
const LAST_TEMPERATURE: f32 = 0.004;
/// The weights of the penalties for uneven servers and uneven partitions. Joining one that is a
/// tenth fuller than the others costs a cell a tenth of the weight.
const SERVER_STIFFNESS: f32 = 1.5;
const PARTITION_STIFFNESS: f32 = 0.08;

/// Adds partitions until there are `wanted`, each on the servers that have the fewest. Only servers
/// `0..zones.len()` are eligible, and `zones` numbers their zones. Ties go to servers that share
/// few partitions so far.
pub fn add_partitions(placement: &mut Placement, wanted: usize, zones: &[u32], rng: &mut SmallRng) {
    while placement.len() < wanted && zones.len() >= REPLICAS.min(placement[0].len()) {
        let mut chosen: Vec<u32> = Vec::new();
        for _ in 0..REPLICAS.min(zones.len()) {
            let free = (0..zones.len() as u32).filter(|server| !chosen.contains(server));
            let best = free.min_by_key(|server| {
                let same_zone = |&other: &u32| zones[other as usize] == zones[*server as usize];
                let held = || placement.iter().filter(|servers| servers.contains(server));
                let shared = held().flatten().filter(|other| chosen.contains(other)).count();
                (chosen.iter().any(same_zone), held().count(), shared, rng.random::<u32>())
            });
            chosen.extend(best);
        }
        placement.push(chosen);
    }
}

/// Reassigns cells by changing `owners`, and returns the resulting coverage. The first `existing`
/// cells already hold their vectors, so each moves only if that gains more than `moving_cost`.
pub fn rebalance(
    owners: &mut [u32],
    existing: usize,
    moving_cost: f32,
    neighbourhoods: &Neighbourhoods,
    placement: &Placement,
    rng: &mut SmallRng,
) -> f32 {
    let (shares, queries) = neighbourhoods.by_cell(QUERIES);
    let size = |cell: usize| neighbourhoods.sizes[cell] as f32 / neighbourhoods.cells.len() as f32;
    let mut fills = Fills::new(placement);
    let mut coverage = Coverage::new(queries, fills.of_servers.len());
    for (cell, &owner) in owners.iter().enumerate() {
        coverage.shift(&shares[cell], &[], &placement[owner as usize]);
        fills.add(owner, size(cell));
    }
    let adjacent = neighbourhoods.adjacent();
    let origins = owners[..existing].to_vec();

    for sweep in 0..SWEEPS {
        let cooled = sweep as f32 / (SWEEPS - 1) as f32;
        let temperature = FIRST_TEMPERATURE * (LAST_TEMPERATURE / FIRST_TEMPERATURE).powf(cooled);
        coverage.favour_the_idle(SWEEPS);
        for cell in (0..owners.len()).filter(|&cell| size(cell) > 0.0) {
            let from = &placement[owners[cell] as usize];
            let origin = origins.get(cell).copied();
            fills.add(owners[cell], -size(cell));
            let random = (0..RANDOM_CHOICES).map(|_| rng.random_range(0..placement.len() as u32));
            let neighbours = adjacent[cell].iter().map(|&(other, _)| owners[other as usize]);
            let mut choices: Vec<u32> = neighbours.chain(origin).chain(random).collect();
            choices.sort_unstable();
            choices.dedup();
            let gains = coverage.gains(&shares[cell], placement, owners[cell], &choices);
            let affinity = |(&to, gain): (&u32, u32)| {
                let staying = if origin == Some(to) { moving_cost } else { 0.0 };
                gain as f32 / (WHOLE * queries as f32 * size(cell)) + staying - fills.repulsion(to)
            };
            let mut affinities: Vec<f32> = choices.iter().zip(gains).map(affinity).collect();
            owners[cell] = choices[draw(&mut affinities, temperature, rng) as usize];
            coverage.shift(&shares[cell], from, &placement[owners[cell] as usize]);
            fills.add(owners[cell], size(cell));
        }
    }
    coverage.mean()
}

/// How full each partition and server is, where the mean is one.
struct Fills<'a> {
    placement: &'a Placement,
    of_partitions: Vec<f32>,
    of_servers: Vec<f32>,
}

impl<'a> Fills<'a> {
    fn new(placement: &'a Placement) -> Self {
        let servers = placement.iter().flatten().max().map_or(0, |&last| last as usize + 1);
        let (of_partitions, of_servers) = (vec![0.0; placement.len()], vec![0.0; servers]);
        Self { placement, of_partitions, of_servers }
    }

    /// Adds rows to a partition and its servers. `share` is their fraction of all the rows.
    fn add(&mut self, partition: u32, share: f32) {
        let servers = &self.placement[partition as usize];
        self.of_partitions[partition as usize] += share * self.placement.len() as f32;
        for &server in servers {
            self.of_servers[server as usize] +=
                share * self.of_servers.len() as f32 / servers.len() as f32;
        }
    }

    fn repulsion(&self, partition: u32) -> f32 {
        let servers = &self.placement[partition as usize];
        let held: f32 = servers.iter().map(|&server| self.of_servers[server as usize]).sum();
        SERVER_STIFFNESS * held / servers.len() as f32
            + PARTITION_STIFFNESS * self.of_partitions[partition as usize]
    }
}
