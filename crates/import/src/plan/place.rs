//! Places replicas so that one server holds as much as possible of each query's neighbourhood.
//!
//! Keeping adjacent partitions together is not enough. That alone yields triples of servers with
//! identical contents, whereas more neighbourhoods are covered if each of a partition's three
//! replicas shares a server with different neighbours.

use rand::RngExt;
use rand::rngs::SmallRng;
use trellis_types::ServerId;

use super::coverage::Coverage;
use super::neighbourhood::{Neighbourhoods, Share, WHOLE};
use super::pairs::Pairs;
use super::peers;

/// How many servers keep each partition, if there are that many.
pub const REPLICAS: usize = 3;
pub const QUERIES_PER_PARTITION: usize = 150;
const SWAPS_PER_REPLICA: usize = 400;
/// A limit on the number of swaps times the shares of a partition, which bounds the running time. A
/// cluster of forty servers stays under it.
const MAX_EFFORT: usize = 250_000_000;
pub const BONUS_ADJUSTMENTS: usize = 50;
/// Temperatures are in units of a partition's share of all neighbourhoods.
const FIRST_TEMPERATURE: f32 = 0.02;
const LAST_TEMPERATURE: f32 = 0.002;

/// The servers of each partition, as positions in `zones`, which numbers each server's zone.
pub type Placement = Vec<Vec<u32>>;

/// The placement with each server's id in place of its position.
pub fn named(placement: Placement, id_of: impl Fn(u32) -> ServerId) -> Vec<Vec<ServerId>> {
    placement.into_iter().map(|servers| servers.into_iter().map(&id_of).collect()).collect()
}

/// The initial placement. It deals replicas out evenly, and spreads each partition's over as many
/// zones as possible.
pub fn deal(partitions: usize, zones: &[u32]) -> Placement {
    let mut counts = vec![0; zones.len()];
    let mut placement = vec![Vec::new(); partitions];
    for servers in &mut placement {
        for _ in 0..REPLICAS.min(zones.len()) {
            let shares_zone = |new: u32| servers.iter().any(|&old| same_zone(zones, old, new));
            let free = (0..zones.len() as u32).filter(|server| !servers.contains(server));
            let server = free.min_by_key(|&server| (shares_zone(server), counts[server as usize]));
            let server = server.expect("there are at least as many servers as replicas");
            counts[server as usize] += 1;
            servers.push(server);
        }
    }
    placement
}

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

/// How long an annealing of replicas runs, and how it cools.
pub struct Schedule {
    pub queries: usize,
    /// A partition's share of all neighbourhoods, in the units of coverage.
    pub unit: f32,
    pub steps: usize,
}

impl Schedule {
    /// For so many `replicas` that may move. Also returns each partition's shares of the queries.
    pub fn new(
        neighbourhoods: &Neighbourhoods,
        owners: &[u32],
        partitions: usize,
        replicas: usize,
    ) -> (Self, Vec<Vec<Share>>) {
        let limit = QUERIES_PER_PARTITION * partitions;
        let (shares, queries) =
            neighbourhoods.by_group(limit, partitions, |cell| owners[cell as usize]);
        let mean_shares = shares.iter().map(Vec::len).sum::<usize>().div_ceil(partitions).max(1);
        let steps = (SWAPS_PER_REPLICA * replicas).min(MAX_EFFORT / mean_shares);
        (Self { queries, unit: WHOLE * queries as f32 / partitions as f32, steps }, shares)
    }

    pub fn adjusts_at(&self, step: usize) -> bool {
        step.is_multiple_of(self.steps / BONUS_ADJUSTMENTS)
    }

    /// Draws what a change must gain to be made. It is a loss, and a smaller one as the steps go by.
    pub fn least_gain(&self, step: usize, rng: &mut SmallRng) -> f32 {
        let cooled = step as f32 / self.steps as f32;
        let temperature =
            self.unit * FIRST_TEMPERATURE * (LAST_TEMPERATURE / FIRST_TEMPERATURE).powf(cooled);
        temperature * rng.random::<f32>().ln()
    }
}

/// Anneals by swapping pairs of replicas, which keeps each server's count. `cost` is the penalty
/// for putting a partition on a server, in the units of temperature.
pub fn anneal(
    placement: &mut Placement,
    neighbourhoods: &Neighbourhoods,
    owners: &[u32],
    zones: &[u32],
    cost: impl Fn(usize, u32) -> f32,
    rng: &mut SmallRng,
) {
    let partitions = placement.len();
    let replicas = placement[0].len();
    let (schedule, shares) =
        Schedule::new(neighbourhoods, owners, partitions, replicas * partitions);
    let mut coverage = Coverage::new(schedule.queries, zones.len());
    for (shares, servers) in shares.iter().zip(&*placement) {
        coverage.shift(shares, &[], servers);
    }

    let peer_cost = peers::cost_of_one(&schedule, zones.len());
    let mut pairs = Pairs::of(placement, zones.len());
    for swap in 0..schedule.steps {
        if schedule.adjusts_at(swap) {
            coverage.favour_the_idle(BONUS_ADJUSTMENTS);
        }
        let [a, b] = [(); 2].map(|()| rng.random_range(0..partitions));
        let [i, j] = [(); 2].map(|()| rng.random_range(0..replicas));
        let (from, to) = (placement[a][i], placement[b][j]);
        if !may_move(&placement[a], from, to, zones) || !may_move(&placement[b], to, from, zones) {
            continue;
        }
        let gain =
            coverage.shift(&shares[a], &[from], &[to]) + coverage.gain(&shares[b], &[to], &[from]);
        let for_pairs = pairs.shift(&placement[a], from, to) + pairs.shift(&placement[b], to, from);
        let added_cost = cost(a, to) - cost(a, from) + cost(b, from) - cost(b, to) + for_pairs;
        let mut margin = gain as f32 - schedule.unit * added_cost - schedule.least_gain(swap, rng);
        // Counting peers is slow, and a swap seldom spares more than two.
        if margin > -2.0 * peer_cost {
            let mut affected = [&placement[a][..], &placement[b]].concat();
            affected.sort_unstable();
            affected.dedup();
            margin += peer_cost * peers::asked_by_all(&affected, placement) as f32;
            (placement[a][i], placement[b][j]) = (to, from);
            margin -= peer_cost * peers::asked_by_all(&affected, placement) as f32;
        }
        if margin > 0.0 {
            coverage.shift(&shares[b], &[to], &[from]);
        } else {
            (placement[a][i], placement[b][j]) = (from, to);
            coverage.shift(&shares[a], &[to], &[from]);
            pairs.shift(&placement[b], from, to);
            pairs.shift(&placement[a], to, from);
        }
    }
}

/// Chooses each partition's builder, by moving it to the front of the partition's servers. Every
/// server gets about the same number to build.
pub fn choose_builders(placement: &mut Placement, servers: usize) {
    let mut counts = vec![0; servers];
    for replicas in placement.iter() {
        counts[replicas[0] as usize] += 1;
    }
    // A partition is also handed to a server that builds only one fewer. That evens out nothing by
    // itself, but lets a surplus travel to a server that shares no partition with the busiest.
    for round in 0..1000 {
        let (least, most) = (counts.iter().min(), counts.iter().max());
        if most.zip(least).is_none_or(|(most, least)| most - least <= 1) {
            break;
        }
        for replicas in placement.iter_mut() {
            let other = round % replicas.len();
            if counts[replicas[other] as usize] < counts[replicas[0] as usize] {
                counts[replicas[0] as usize] -= 1;
                counts[replicas[other] as usize] += 1;
                replicas.swap(0, other);
            }
        }
    }
}

/// Whether a replica of a partition on `servers` may move: only within its zone, or to a zone that
/// the partition lacks. The cluster's move planner follows the same rule, so it can reach any
/// placement that is chosen here.
fn may_move(servers: &[u32], from: u32, to: u32, zones: &[u32]) -> bool {
    let is_new_zone = || !servers.iter().any(|&other| same_zone(zones, other, to));
    !servers.contains(&to) && (same_zone(zones, from, to) || is_new_zone())
}

fn same_zone(zones: &[u32], a: u32, b: u32) -> bool {
    zones[a as usize] == zones[b as usize]
}
