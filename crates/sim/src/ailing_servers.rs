//! Drains, added servers and new generations, beside a server that is up but whose disk is slow, hung or full.

use std::time::Duration;

use rayon::prelude::*;
use trellis_cluster::{Metadata, MetadataCommand};
use trellis_node::{Growth, Request};
use trellis_types::ServerId;

use crate::checks;
use crate::paused_machines::busy_world_like;
use crate::scenario::Scenario;
use crate::world::{Stall, World, machine_at};

/// The machine that ails. Machine 0 is well.
const AILING: usize = 2;
const SEEDS: [u64; 2] = [1, 5];
/// An ailing server would only be replaced after five minutes.
const PATIENCE: Duration = Duration::from_secs(90);
/// What a change may take beside one bad disk, however long it takes beside a dead server.
const LONGEST: Duration = Duration::from_secs(15);
/// The `--rebuild-after-s` of the run with a dead server.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
enum Disk {
    Slow,
    /// With so many, the cluster finds them all fit.
    HalfAreSlow,
    Hung,
    Full,
}

const DISKS: [Disk; 3] = [Disk::Slow, Disk::Hung, Disk::Full];

/// How many servers there are, and how their collections grow.
type Shape = (usize, Option<Growth>);

/// How long `act` takes beside this disk, or else beside a dead server. It returns what must come true of the metadata.
fn time<Goal: Fn(&Metadata) -> bool>(
    (disk, seed): (Option<Disk>, u64),
    (servers, growth): Shape,
    act: impl Fn(&mut World) -> Goal,
) -> Duration {
    // A slow disk cannot load a checkpoint before a short log has left that behind (bug 841).
    let request_gap = Duration::from_millis(20);
    let vary = |usual: Scenario| {
        let rebuild_after = if disk.is_some() { usual.rebuild_after } else { GIVEN_UP_AFTER };
        Scenario { growth, request_gap, rebuild_after, short_log: false, zones: None, ..usual }
    };
    let mut world = busy_world_like(seed, servers, vary);
    match disk {
        None => world.crash(AILING),
        Some(Disk::Slow) => slow_down(&mut world, 1),
        Some(Disk::HalfAreSlow) => slow_down(&mut world, servers / 2),
        Some(Disk::Hung) => world.set_stall(AILING, Some(Stall::Disk)),
        Some(Disk::Full) => {
            let disk = &world.machines[AILING].disk;
            disk.set_capacity(disk.used_bytes() + (24 << 20));
        }
    }
    world.run_for(Duration::from_secs(6));
    let began = world.now();
    let is_reached = act(&mut world);
    let reached = |world: &mut World| is_reached(&world.api_view(0)?.metadata).then_some(());
    let outcome = world.wait_for("the change", PATIENCE, reached).and_then(|()| {
        checks::safety(&world.history, world.workload.collection, world.scenario.schema.metric)
    });
    assert!(outcome.is_ok(), "{disk:?}, seed {seed}: {:?}", outcome.err());
    world.now() - began
}

/// Asserts that `act` takes no longer beside any bad disk than it takes to give up a dead server and then act.
fn no_worse_than_dead<Goal: Fn(&Metadata) -> bool>(
    shape: Shape,
    act: impl Fn(&mut World) -> Goal + Sync,
) {
    SEEDS.into_par_iter().for_each(|seed| {
        let limit = LONGEST.min(GIVEN_UP_AFTER + time((None, seed), shape, &act));
        DISKS.into_par_iter().for_each(|disk| {
            let taken = time((Some(disk), seed), shape, &act);
            assert!(taken <= limit, "{disk:?}, seed {seed}: {taken:?} is over {limit:?}");
        });
    });
}

/// For drains that could not end at all if the slow servers were dead.
fn is_drained_within(limit: Duration, disk: Disk, servers: usize) {
    SEEDS.into_par_iter().for_each(|seed| {
        let taken = time((Some(disk), seed), (servers, None), |world| drain(world, 1));
        assert!(taken <= limit, "seed {seed}: {taken:?}");
    });
}

fn slow_down(world: &mut World, count: usize) {
    for machine in &mut world.machines[AILING..][..count] {
        (machine.disk_delay, machine.is_steady) = (Duration::from_millis(300), true);
    }
}

fn id_of(world: &World, machine: usize) -> ServerId {
    let servers = &world.api_view(0).expect("the server runs").metadata.servers;
    *servers.iter().find(|(_, server)| machine_at(&server.endpoint) == machine).unwrap().0
}

fn drain(world: &mut World, machine: usize) -> impl Fn(&Metadata) -> bool + use<> {
    let id = id_of(world, machine);
    world.ask(0, Request::Change(MetadataCommand::Drain(id))).unwrap();
    move |metadata| metadata.has_removed(id)
}

#[test]
fn another_server_is_drained() {
    no_worse_than_dead((5, None), |world| drain(world, 1));
}

#[test]
fn a_server_is_drained_while_half_of_all_are_slow() {
    // The cluster finds none of them slow, so waits for their leases run out, at 10 s each.
    is_drained_within(2 * LONGEST, Disk::HalfAreSlow, 6);
}

#[test]
fn the_ailing_server_is_drained() {
    no_worse_than_dead((5, None), |world| drain(world, AILING));
}

#[test]
fn a_slow_server_takes_the_replicas_that_no_other_can() {
    is_drained_within(LONGEST, Disk::Slow, 4);
}

#[test]
fn an_added_server_gets_a_share() {
    no_worse_than_dead((3, None), |world| {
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
    no_worse_than_dead((5, Some(growth)), |world| {
        let id = world.workload.collection;
        let generation = move |metadata: &Metadata| {
            metadata.collections[&id].layout.as_ref().expect("it is visible").version.generation
        };
        let first = generation(&world.api_view(0).expect("the server runs").metadata);
        move |metadata: &Metadata| generation(metadata) >= first + 2
    });
}
