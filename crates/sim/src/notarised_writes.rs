//! How a cluster serves while servers are dead, so that each step of a write waits for notaries.

use std::time::Duration;

use trellis_node::{Operation, Refusal, Reply, Request, Write, WriteOutcome};

use crate::checks;
use crate::history::{Calm, ClientCall, Response, Time};
use crate::nemesis::GRACE;
use crate::paused_machines::busy_world;
use crate::world::World;

const DISK_DELAY: Duration = Duration::from_millis(16);
const PATIENCE: Duration = Duration::from_secs(25);
const BUSY_ID: u64 = 7;

fn slow_world(dead: &[usize]) -> World {
    let mut world = busy_world(0, 4);
    world.scenario.disk_delay = DISK_DELAY;
    world.machines.iter_mut().for_each(|machine| machine.disk_delay = DISK_DELAY);
    dead.iter().for_each(|&machine| world.cut_power(machine));
    world.run_for(GRACE);
    world
}

fn expect_full_searches(mut world: World) {
    let from = world.now();
    world.run_for(Duration::from_secs(20));
    let searches = || world.history.searches().filter(|(search, ..)| search.sent >= from);
    let (partial, sent) =
        (searches().filter(|(.., answer)| answer.partial).count(), searches().count());
    assert!(sent > 2000);
    assert!(1000 * partial <= sent, "over 0.1% of searches are partial: {partial} of {sent}");
}

#[test]
fn searches_amid_overwrites_are_full_on_slow_disks() {
    expect_full_searches(slow_world(&[]));
}

#[test]
fn searches_amid_overwrites_are_full_on_slow_disks_beside_a_dead_server() {
    expect_full_searches(slow_world(&[0]));
}

/// Upserts and changes one id for a while, faster than those writes are saved.
fn queue_writes(world: &mut World, span: Duration) {
    let (collection, dim) = (world.workload.collection, world.scenario.schema.dim);
    let end = world.now() + span;
    while world.now() < end {
        let vector = (0..dim).map(|_| world.rng.between(1..=8) as f32 - 4.5).collect();
        world
            .call_about(collection, ClientCall::Write(vec![Write::upsert(BUSY_ID.into(), vector)]));
        world.call_about(collection, ClientCall::SetPayload(BUSY_ID.into(), world.events));
        world.run_for(Duration::from_millis(50));
    }
}

fn idle_slow_world() -> World {
    let mut world = slow_world(&[0]);
    world.workload.is_running = false;
    world.run_for(2 * GRACE);
    world
}

/// Seed 9106942 showed that a deadline must allow for the writes that are ahead.
#[test]
fn a_queue_of_writes_to_one_id_is_saved_within_the_clients_deadlines() {
    let mut world = busy_world(0, 4);
    world.scenario.network_delay = Duration::from_millis(8);
    world.network.delay = world.scenario.network_delay;
    world.cut_power(0);
    world.run_for(GRACE);
    world.history.calm.push(Calm { from: world.now(), to: Time::MAX, ..Calm::default() });
    queue_writes(&mut world, PATIENCE);
    world.workload.is_running = false;
    world.run_for(PATIENCE);
    checks::timeliness(&world.history, world.workload.collection).unwrap();
}

#[test]
fn a_get_keeps_its_place_among_writes_until_its_deadline() {
    let time_get = |deadline| {
        let mut world = idle_slow_world();
        queue_writes(&mut world, GRACE);
        let get = Request::Operate(
            world.workload.collection,
            Operation::Get(vec![BUSY_ID.into()]),
            deadline,
        );
        let (sent, get) = (world.now(), world.tell(1, get));
        let reply = loop {
            match world.take_reply(get) {
                Some(reply) => break reply,
                None => queue_writes(&mut world, Duration::from_millis(1)),
            }
        };
        assert!(matches!(reply, Reply::Operated(_)), "{reply:?}");
        world.now() - sent
    };
    time_get(time_get(PATIENCE).mul_f64(1.15));
}

#[test]
fn no_write_is_refused_as_overload_while_its_partition_waits_for_notaries() {
    let mut world = busy_world(0, 4);
    [0, 1].into_iter().for_each(|machine| world.cut_power(machine));
    let from = world.now() + GRACE;
    world.run_for(4 * GRACE);
    let sent = world.history.operations.iter().filter(|operation| operation.sent >= from);
    let outcomes = Vec::from_iter(sent.flat_map(|operation| match operation.response() {
        Some((_, Response::Written(outcomes))) => outcomes.clone(),
        _ => Vec::new(),
    }));
    assert!(outcomes.contains(&WriteOutcome::Unknown), "no partition waits");
    assert!(!outcomes.contains(&WriteOutcome::Refused(Refusal::Overloaded)));
}
