//! Drains, added servers and new generations, beside a server that is up but whose disk is slow, hung or full.

use std::time::Duration;

use rayon::prelude::*;
use trellis_cluster::{Metadata, MetadataCommand};
use trellis_node::{Growth, Request};
use trellis_types::ServerId;

use crate::checks;
use crate::paused_machines::busy_world_like;
use crate::scenario::Scenario;
use crate::world::{Stall, World};

/// The machine that ails. Machine 0 is well.
const AILING: usize = 2;
const SEEDS: [u64; 2] = [1, 5];
/// A dead server would only be replaced after five minutes.
const PATIENCE: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug)]
enum Disk {
    Slow,
    /// With so many, the cluster finds them all fit.
    HalfAreSlow,
    Hung,
    Full,
}

const DISKS: [Disk; 3] = [Disk::Slow, Disk::Hung, Disk::Full];

/// Runs `act` in a cluster with each of these bad disks. It returns what must then come true of the metadata.
fn beside<Goal: Fn(&Metadata) -> bool>(
    disks: &[Disk],
    (servers, growth): (usize, Option<Growth>),
    act: impl Fn(&mut World) -> Goal + Sync,
) {
    let runs = Vec::from_iter(disks.iter().flat_map(|&disk| SEEDS.map(|seed| (disk, seed))));
    runs.into_par_iter().for_each(|(disk, seed)| {
        // A slow disk cannot load a checkpoint before a short log has left that behind.
        let request_gap = Duration::from_millis(20);
        let vary = |usual| Scenario { growth, request_gap, short_log: false, zones: None, ..usual };
        let mut world = busy_world_like(seed, servers, vary);
        match disk {
            Disk::Slow => slow_down(&mut world, 1),
            Disk::HalfAreSlow => slow_down(&mut world, servers / 2),
            Disk::Hung => world.set_stall(AILING, Some(Stall::Disk)),
            Disk::Full => {
                let disk = &world.machines[AILING].disk;
                disk.set_capacity(disk.used_bytes() + (24 << 20));
            }
        }
        world.run_for(Duration::from_secs(6));
        let is_reached = act(&mut world);
        let reached = |world: &mut World| is_reached(&world.api_view(0)?.metadata).then_some(());
        let outcome = world.wait_for("the change", PATIENCE, reached).and_then(|()| {
            checks::safety(&world.history, world.workload.collection, world.scenario.schema.metric)
        });
        assert!(outcome.is_ok(), "{disk:?}, seed {seed}: {:?}", outcome.err());
    });
}

fn slow_down(world: &mut World, count: usize) {
    for machine in &mut world.machines[AILING..][..count] {
        (machine.disk_delay, machine.is_steady) = (Duration::from_millis(300), true);
    }
}

fn id_of(world: &World, machine: usize) -> ServerId {
    world.api_view(machine).expect("the server runs").server
}

fn drain(world: &mut World, machine: usize) -> impl Fn(&Metadata) -> bool + use<> {
    let id = id_of(world, machine);
    world.ask(0, Request::Change(MetadataCommand::Drain(id))).unwrap();
    move |metadata| metadata.has_removed(id)
}

#[test]
fn another_server_is_drained() {
    beside(&DISKS, (5, None), |world| drain(world, 1));
}

#[test]
fn a_server_is_drained_while_half_of_all_are_slow() {
    beside(&[Disk::HalfAreSlow], (6, None), |world| drain(world, 1));
}

#[test]
fn the_ailing_server_is_drained() {
    beside(&DISKS, (5, None), |world| drain(world, AILING));
}

#[test]
fn a_slow_server_takes_the_replicas_that_no_other_can() {
    beside(&[Disk::Slow], (4, None), |world| drain(world, 1));
}

#[test]
fn an_added_server_gets_a_share() {
    beside(&DISKS, (3, None), |world| {
        world.add_machine();
        world.start(3).unwrap();
        |metadata: &Metadata| {
            metadata.replicas_on(ServerId(3)) >= 2 && metadata.target_placement.is_none()
        }
    });
}

#[test]
fn generations_follow_one_another() {
    let growth = Growth { min_writes: 10, reassignments_per_s: 2000, magnification: 12 };
    beside(&DISKS, (5, Some(growth)), |world| {
        let id = world.workload.collection;
        let generation = move |metadata: &Metadata| {
            metadata.collections[&id].layout.as_ref().expect("it is visible").version.generation
        };
        let first = generation(&world.api_view(0).expect("the server runs").metadata);
        move |metadata: &Metadata| generation(metadata) >= first + 2
    });
}
