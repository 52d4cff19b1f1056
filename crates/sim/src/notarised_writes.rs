//! How a cluster serves while a server is dead and syncs take milliseconds. Each step of a write then
//! waits for notaries.

use std::time::Duration;

use trellis_node::Write;

use crate::checks;
use crate::history::{Calm, ClientCall, Time};
use crate::nemesis::GRACE;
use crate::paused_machines::busy_world;
use crate::world::World;

const DISK_DELAY: Duration = Duration::from_millis(16);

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
    println!("{partial} of {sent}");
    assert!(sent > 2000);
    assert!(1000 * partial <= sent, "over 0.1% of searches are partial: {partial} of {sent}");
}

#[test]
fn searches_amid_overwrites_are_full_on_slow_disks() {
    expect_full_searches(slow_world(&[]));
}

#[test]
#[should_panic(expected = "over 0.1% of searches are partial")]
fn known_issue_229_searches_amid_overwrites_are_full_on_slow_disks_beside_a_dead_server() {
    expect_full_searches(slow_world(&[0]));
}

/// Seed 9106942 showed that a deadline must allow for the writes that are ahead.
#[test]
fn a_queue_of_writes_to_one_id_is_saved_within_the_clients_deadlines() {
    let mut world = slow_world(&[0]);
    let (collection, dim) = (world.workload.collection, world.scenario.schema.dim);
    world.workload.is_running = false;
    world.run_for(2 * GRACE);
    world.history.calm.push(Calm { from: world.now(), to: Time::MAX, ..Calm::default() });
    for number in 1_000_000..1_000_020 {
        let vector = (0..dim).map(|_| world.rng.between(1..=8) as f32).collect();
        world.call_about(collection, ClientCall::Write(vec![Write::upsert(7.into(), vector)]));
        world.run_for(Duration::from_millis(2));
        world.call_about(collection, ClientCall::SetPayload(7.into(), number));
        world.run_for(Duration::from_millis(2));
    }
    world.run_for(Duration::from_secs(25));
    checks::timeliness(&world.history, collection).unwrap();
}
