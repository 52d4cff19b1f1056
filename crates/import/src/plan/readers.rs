//! Chooses each server's standing read replicas: the partitions that border most on those that it has.
//!
//! It anneals as [placement](super::place) does, on how much of a query's neighbourhood its best server holds. From
//! that it subtracts a cost for each copy that must be made, and for each peer that must confirm the server's leases.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trellis_types::{PartitionId, ServerId};

use super::coverage::Coverage;
use super::neighbourhood::Neighbourhoods;
use super::place::{BONUS_ADJUSTMENTS, Placement, Schedule};
use super::relocate::{COPY_COST, synthetic_queries};
use super::{Plan, peers};

/// What one server reads without voting.
#[derive(Clone, Debug)]
pub struct Reader {
    pub server: ServerId,
    /// How many read replicas it is to have.
    pub quota: usize,
    /// Positions in the plan's placement.
    pub partitions: Vec<usize>,
}

impl Reader {
    /// The server, with the ids that its partitions have among `all` of the plan's.
    pub fn named(&self, all: &[PartitionId]) -> (ServerId, Vec<PartitionId>) {
        (self.server, self.partitions.iter().map(|&at| all[at]).collect())
    }
}

impl Plan {
    /// Gives each of `readers` its quota of partitions. It keeps those that it has, unless others are much better.
    /// Every server of the plan must be listed.
    pub fn choose_readers(&self, readers: &mut [Reader]) {
        let number = |id: &ServerId| readers.iter().position(|reader| reader.server == *id);
        let numbers = |held: &Vec<_>| held.iter().filter_map(number).map(|at| at as u32).collect();
        let voters: Placement = self.placement.iter().map(numbers).collect();
        let mut rng = SmallRng::seed_from_u64(0);
        let points = synthetic_queries(&self.router, voters.len(), &mut rng);
        let neighbourhoods = Neighbourhoods::of_points(&self.router, &points);
        anneal(readers, &voters, &neighbourhoods, &self.owners, &mut rng);
    }
}

/// Returns all of each partition's servers, as positions in `readers`.
pub(super) fn anneal(
    readers: &mut [Reader],
    voters: &Placement,
    neighbourhoods: &Neighbourhoods,
    owners: &[u32],
    rng: &mut SmallRng,
) -> Placement {
    let votes = |server: usize, partition: usize| voters[partition].contains(&(server as u32));
    let kept = Vec::from_iter(readers.iter().map(|reader| reader.partitions.clone()));
    let mut copies = vec![0; voters.len()];
    for (server, Reader { quota, partitions, .. }) in readers.iter_mut().enumerate() {
        partitions.retain(|&partition| !votes(server, partition));
        partitions.truncate(*quota);
        partitions.iter().for_each(|&partition| copies[partition] += 1);
        while partitions.len() < *quota {
            let free =
                (0..voters.len()).filter(|&at| !votes(server, at) && !partitions.contains(&at));
            let Some(partition) = free.min_by_key(|&at| copies[at]) else { break };
            copies[partition] += 1;
            partitions.push(partition);
        }
    }
    // A partition's leader sends every write to each copy, so none gets many more than the others.
    let all = copies.iter().sum::<usize>();
    let most_copies = all.div_ceil(voters.len()) + 1;

    let (schedule, shares) = Schedule::new(neighbourhoods, owners, voters.len(), all);
    let mut coverage = Coverage::new(schedule.queries, readers.len());
    shares.iter().zip(voters).for_each(|(shares, voters)| _ = coverage.shift(shares, &[], voters));
    for (server, reader) in (0..).zip(&*readers) {
        reader.partitions.iter().for_each(|&at| _ = coverage.shift(&shares[at], &[], &[server]));
    }
    let peer_cost = peers::cost_of_one(&schedule, readers.len());
    let voted = |server| Vec::from_iter((0..voters.len()).filter(|&at| votes(server, at)));
    let voted = Vec::from_iter((0..readers.len()).map(voted));
    let cost = |server: usize, read: &[usize]| {
        let new = read.iter().filter(|partition| !kept[server].contains(partition)).count();
        let peers = peers::asked_by(server as u32, voted[server].iter().chain(read), voters);
        COPY_COST * schedule.unit * new as f32 + peer_cost * peers as f32
    };
    let mut costs =
        Vec::from_iter(readers.iter().enumerate().map(|(at, it)| cost(at, &it.partitions)));

    let slots = readers
        .iter()
        .enumerate()
        .flat_map(|(server, reader)| (0..reader.partitions.len()).map(move |slot| (server, slot)));
    let slots = Vec::from_iter(slots);
    for step in 0..schedule.steps {
        if schedule.adjusts_at(step) {
            coverage.favour_the_idle(BONUS_ADJUSTMENTS);
        }
        let Some(&(server, slot)) = slots.choose(rng) else { break };
        let read = &mut readers[server].partitions;
        let (old, new) = (read[slot], rng.random_range(0..voters.len()));
        if votes(server, new) || read.contains(&new) || copies[new] >= most_copies {
            continue;
        }
        let own = [server as u32];
        let gain = coverage.shift(&shares[old], &own, &[]) + coverage.gain(&shares[new], &[], &own);
        read[slot] = new;
        let new_cost = cost(server, read);
        if gain as f32 + costs[server] - new_cost > schedule.least_gain(step, rng) {
            (costs[server], copies[old], copies[new]) =
                (new_cost, copies[old] - 1, copies[new] + 1);
        } else {
            read[slot] = old;
        }
        coverage.shift(&shares[read[slot]], &[], &own);
    }
    let mut all = voters.clone();
    for (server, reader) in (0..).zip(&*readers) {
        reader.partitions.iter().for_each(|&at| all[at].push(server));
    }
    all
}
