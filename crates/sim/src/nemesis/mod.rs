//! Injects faults, in episodes. Within an episode, faults overlap freely and may hit every server
//! at once.
//!
//! Only faults that lose data are limited, to what the promises cover: they hit one disk in an
//! episode, and no other until the cluster has fully recovered.

mod fault;
mod liveness;
mod memory;
mod rollback;
mod volumes;

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_cluster::MetadataCommand;
use trellis_node::Request;
use trellis_store::MemoryDisk;
use trellis_types::{PartitionId, ServerId};

pub use self::fault::Fault;
pub(crate) use self::fault::relieve;
#[cfg(test)]
pub(crate) use self::liveness::expect_service;
use crate::checks::Breach;
use crate::history::Calm;
use crate::run::wait_until_whole;
use crate::scenario::Scenario;
use crate::world::{World, machine_at};

/// How long after a fault or its repair the service may be slow or partial.
pub const GRACE: Duration = Duration::from_secs(2);
const CALM_FOR: Duration = Duration::from_millis(1500);

/// How often a disk has silently lost what it had synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskLosses {
    /// Whole volumes that were rolled back.
    pub rollbacks: u64,
    /// Those of them that were started while every witness was down.
    pub unwitnessed_rollbacks: u64,
    /// Those that went back to when the cluster was founded or grew.
    pub early_rollbacks: u64,
    /// Those that went back to when their server was cut off.
    pub rollbacks_into_splits: u64,
    /// Machines that went back with their memory.
    pub reverted_memories: u64,
    /// Starts in an empty directory, after which the data came back.
    pub unmounted_volumes: u64,
    pub blob_writes: u64,
    pub log_writes: u64,
}

#[derive(Default)]
pub struct Nemesis {
    /// Copies of each disk from the start of every episode so far, and in some runs from amid faults.
    backups: Vec<Vec<MemoryDisk>>,
    /// The server whose disk has bit rot. Rot can lie unnoticed, so once a disk has some, no other
    /// disk may lose data.
    pub rotten: Option<usize>,
    pub faults: u64,
    pub losses: DiskLosses,
}

impl Nemesis {
    pub fn episode(&mut self, world: &mut World) -> Result<(), Breach> {
        self.take_snapshots(world);
        move_read_replicas(world);
        match world.scenario.gentle {
            true => self.one_fault(world),
            false => self.many_faults(world),
        }
    }

    /// Holds one fault and then repairs it, each for long enough to check that the service stays
    /// available.
    fn one_fault(&mut self, world: &mut World) -> Result<(), Breach> {
        let fault = world.rng.pick(&world.scenario.fault_kinds);
        let server = world.rng.below(world.scenario.servers);
        let placements = placements(world);
        self.inflict(world, fault, server);
        let is_troubled =
            |&other: &usize| other == server || world.machines[other].process.is_none();
        let troubled: Vec<usize> = (0..world.scenario.servers).filter(is_troubled).collect();
        let (mut lost, mut waiting) = (Vec::new(), Vec::new());
        for (id, machines) in placements {
            let up = Vec::from_iter(machines.iter().filter(|m| !troubled.contains(m)));
            if 2 * up.len() < machines.len() {
                lost.push(id);
            } else if up.len() < machines.len()
                && up.iter().any(|&&machine| may_lack_notaries(world, machine, &troubled))
            {
                waiting.push(id);
            }
        }
        expect_calm(world, Calm { troubled: troubled.clone(), lost, waiting, ..Calm::default() });
        relieve(world, fault, server)?;
        expect_calm(world, Calm { troubled, ..Calm::default() });
        wait_until_whole(world)
    }

    fn many_faults(&mut self, world: &mut World) -> Result<(), Breach> {
        let kinds = world.scenario.fault_kinds.clone();
        self.overlap(world, &kinds, |_| {})
    }

    /// Overlaps a few faults of these `kinds`, and calls `after_step` as each begins and ends.
    fn overlap(
        &mut self,
        world: &mut World,
        kinds: &[Fault],
        mut after_step: impl FnMut(&mut World),
    ) -> Result<(), Breach> {
        let (mut steps, mut loser) = (Vec::new(), None);
        for _ in 0..world.rng.between(1..=5) {
            let fault = world.rng.pick(kinds);
            let mut server = world.rng.below(world.scenario.servers);
            if fault.loses_data() {
                server = *loser.get_or_insert(self.rotten.unwrap_or(server));
            }
            let begins = world.rng.up_to(Duration::from_secs(2));
            let longest = Duration::from_millis(world.rng.pick(&[50, 1500, 4000]));
            let ends = begins + world.rng.up_to(longest);
            steps.extend([(begins, false, fault, server), (ends, true, fault, server)]);
        }
        steps.sort_by_key(|&(at, ends, ..)| (at, ends));
        let start = world.now();
        for (at, ends, fault, server) in steps {
            world.run_for((start + at).saturating_sub(world.now()));
            move_read_replicas(world);
            if ends && world.scenario.awkward_snapshots {
                self.take_snapshots(world);
            }
            match ends {
                false => self.inflict(world, fault, server),
                true => relieve(world, fault, server)?,
            }
            after_step(world);
        }
        if loser.is_some() {
            wait_until_whole(world)?;
        }
        Ok(())
    }
}

/// Adds a read replica to some partitions and retires one from others, without waiting for either.
fn move_read_replicas(world: &mut World) {
    if !world.scenario.read_replicas {
        return;
    }
    let server = world.rng.below(world.scenario.servers);
    let Some(metadata) = world.api_view(server).map(|api_view| api_view.metadata.clone()) else {
        return;
    };
    let servers: Vec<_> = metadata.staying_servers().collect();
    for (&id, partition) in &metadata.partitions {
        let chosen = world.rng.pick(&servers);
        if partition.read_replicas.contains(&chosen) {
            world.tell(server, Request::Change(MetadataCommand::RetireReadReplica(id, chosen)));
        } else if !partition.placement.contains(&chosen) {
            world.tell(server, Request::Change(MetadataCommand::AddReadReplica(id, chosen)));
        }
    }
}

/// The machines of each partition, in a cluster that is whole.
fn placements(world: &World) -> Vec<(PartitionId, Vec<usize>)> {
    let metadata = &world.api_view(0).expect("the cluster is whole").metadata;
    let machine = |server| machine_at(&metadata.servers[server].endpoint);
    let partitions = metadata.partitions.iter();
    partitions.map(|(&id, p)| (id, p.placement.iter().map(machine).collect())).collect()
}

/// Whether more servers are down than the guarantees cover, and over half of a machine's notaries are
/// among them.
fn may_lack_notaries(world: &World, machine: usize, down: &[usize]) -> bool {
    let Scenario { servers, zones, upgrades, .. } = world.scenario;
    let live_peers = (0..servers).filter(|peer| *peer != machine && !down.contains(peer));
    let share_a_zone = zones
        .is_some_and(|zones| BTreeSet::from_iter(live_peers.map(|peer| peer % zones)).len() == 1);
    let minority = (servers - 1) / 2;
    let covered = if upgrades || share_a_zone { minority.min(2) } else { minority };
    let node = world.machines[machine].process.as_ref().and_then(|process| process.node.inspect());
    let (Some((groups, _)), Some(view)) = (node, world.api_view(machine)) else { return false };
    let is_down = |id: &&ServerId| {
        view.metadata.servers.get(id).is_none_or(|at| down.contains(&machine_at(&at.endpoint)))
    };
    let notaries = groups.notaries();
    down.len() > covered && 2 * notaries.iter().filter(is_down).count() > notaries.len()
}

fn expect_calm(world: &mut World, calm: Calm) {
    let from = world.now() + GRACE;
    world.run_for(GRACE + CALM_FOR);
    world.history.calm.push(Calm { from, to: world.now(), ..calm });
}
