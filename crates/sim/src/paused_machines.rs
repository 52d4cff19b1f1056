//! Machines that are paused together with their clocks, and wake with leases that look good.
//!
//! Random runs have such pauses too. Here the machines wake while they are cut off from the others,
//! so that nothing tells them what has happened.

use std::collections::BTreeSet;
use std::time::Duration;

use rayon::prelude::*;
use trellis_cluster::MetadataCommand;
use trellis_node::{Growth, Reply, Request, Write, WriteOutcome, WritePathReply};

use crate::checks;
use crate::history::{ClientCall, Operation, Response, Time};
use crate::nemesis::GRACE;
use crate::rng::SeededRng;
use crate::run::wait_until_whole;
use crate::scenario::Scenario;
use crate::world::{Stall, World};

const SEEDS: u64 = 8;
const PAUSE: Duration = Duration::from_secs(4);

pub fn busy_world(seed: u64, servers: usize) -> World {
    growing_world(seed, servers, None)
}

fn growing_world(seed: u64, servers: usize, growth: Option<Growth>) -> World {
    busy_world_like(seed, servers, |usual| Scenario { growth, ..usual })
}

pub fn busy_world_like(seed: u64, servers: usize, vary: impl Fn(Scenario) -> Scenario) -> World {
    let mut rng = SeededRng::new(seed);
    let scenario = Scenario {
        servers,
        partitions: 4,
        imported: 150,
        request_gap: Duration::from_millis(5),
        network_delay: Duration::from_micros(200),
        disk_delay: Duration::from_millis(1),
        rebuild_after: Duration::from_secs(300),
        stalls_stop_clocks: true,
        upgrades: false,
        growth: None,
        life_cycle_gap: None,
        ..Scenario::draw(seed, &mut rng)
    };
    let mut world = World::of(vary(scenario), rng);
    (0..servers).try_for_each(|server| world.start(server)).unwrap();
    wait_until_whole(&mut world).unwrap();
    world.create_lasting_collection().unwrap();
    wait_until_whole(&mut world).unwrap();
    world.start_clients();
    world.run_for(Duration::from_secs(1));
    world
}

/// Pauses machines, and cuts them off from the others but not from each other.
fn pause(world: &mut World, paused: &[usize]) {
    for other in (0..world.scenario.servers).filter(|other| !paused.contains(other)) {
        world.network.cuts.extend(paused.iter().flat_map(|&one| [(one, other), (other, one)]));
    }
    paused.iter().for_each(|&server| world.set_stall(server, Some(Stall::Everything)));
}

fn wake(world: &mut World, paused: &[usize]) {
    paused.iter().for_each(|&server| world.set_stall(server, None));
}

fn assert_safe(mut world: World) {
    world.run_for(Duration::from_secs(2));
    checks::safety(&world.history, world.workload.collection, world.scenario.schema.metric)
        .unwrap();
}

fn pause_and_check(mut world: World, paused: &[usize]) {
    pause(&mut world, paused);
    world.run_for(PAUSE);
    wake(&mut world, paused);
    assert_safe(world);
}

#[test]
fn a_machine_that_wakes_cut_off_gives_no_stale_hit() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        pause_and_check(busy_world(seed, 3), &[seed as usize % 3]);
    });
}

#[test]
fn two_machines_that_were_paused_together_do_not_vouch_for_each_other() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        pause_and_check(busy_world(seed, 7), &[seed as usize % 7, (seed as usize + 3) % 7]);
    });
}

#[test]
fn a_read_replica_and_a_voter_that_were_paused_together_give_no_stale_hit() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        let mut world = busy_world(seed, 4);
        let known = world.api_view(0).unwrap();
        let (reader, metadata) = (known.server, known.metadata.clone());
        for (&id, _) in metadata.partitions.iter().filter(|(_, p)| !p.placement.contains(&reader)) {
            world.ask(0, Request::Change(MetadataCommand::AddReadReplica(id, reader))).unwrap();
        }
        world.run_for(Duration::from_secs(3));
        assert!(world.read_replicas_seen > 0);
        pause_and_check(world, &[0, 1 + seed as usize % 3]);
    });
}

#[test]
fn a_machine_that_wakes_cut_off_calls_no_count_current() {
    let mut world = busy_world(1, 3);
    let are_current = |world: &mut World| match world.ask(0, Request::Status).unwrap() {
        Reply::Status(status) => {
            Vec::from_iter(status.partitions.iter().map(|p| p.count_is_current))
        }
        other => panic!("{other:?}"),
    };
    assert_eq!(are_current(&mut world), [true; 4]);
    pause(&mut world, &[0]);
    world.run_for(PAUSE);
    wake(&mut world, &[0]);
    assert_eq!(are_current(&mut world), [false; 4]);
}

#[test]
fn a_machine_that_wakes_cut_off_does_not_describe_a_dropped_collection() {
    let mut world = busy_world(1, 3);
    world.workload.is_running = false;
    world.run_for(Duration::from_secs(4));
    let id = world.workload.collection;
    let name = world.api_view(0).unwrap().metadata.collections[&id].name.to_string();
    let lookup = || Request::Lookup { name: Some(name.clone()), timeout: PAUSE };
    assert!(matches!(world.ask(0, lookup()), Ok(Reply::Metadata(_))));

    pause(&mut world, &[0]);
    world.run_for(PAUSE);
    world.tell(1, Request::Change(MetadataCommand::Drop(id)));
    world.run_for(PAUSE);
    assert!(world.api_view(1).unwrap().metadata.collection_named(&name).is_none());
    wake(&mut world, &[0]);
    assert!(matches!(world.ask(0, lookup()), Ok(Reply::Failed(_))));
}

/// Its copy of the metadata stays as it was, since a version is used only once it is saved.
#[test]
fn a_machine_whose_disk_has_stalled_does_not_use_an_alias_that_has_been_removed() {
    let mut world = busy_world(1, 4);
    let is_found = |world: &mut World| {
        let reply = world.ask(0, Request::Lookup { name: Some("live".into()), timeout: PAUSE });
        matches!(reply, Ok(Reply::Metadata(copy)) if copy.meaning_of("live").is_some())
    };
    let collection = world.workload.collection;
    switch(&mut world, Some(collection));
    assert!(is_found(&mut world));
    world.set_stall(0, Some(Stall::Disk));
    world.run_for(PAUSE);
    assert!(is_found(&mut world));
    switch(&mut world, None);
    assert!(!is_found(&mut world));
}

#[test]
fn a_lookup_of_an_alias_that_has_just_changed_waits_for_no_disk() {
    let mut world = busy_world(1, 4);
    let collection = world.workload.collection;
    world.set_stall(0, Some(Stall::Disk));
    world.run_for(PAUSE);
    switch(&mut world, Some(collection));
    let timeout = Duration::from_millis(50);
    let reply = world.ask(0, Request::Lookup { name: Some("live".into()), timeout });
    assert!(matches!(reply, Ok(Reply::Metadata(copy)) if copy.meaning_of("live").is_some()));
}

/// A search has 50 ms by default, and may wait for two lookups. Here a sync takes longer than that.
#[test]
fn no_lookup_of_an_alias_waits_for_a_disk_or_a_timer_at_any_moment_of_its_switch() {
    for (seed, servers) in (1..=6).zip([3, 4, 7].into_iter().cycle()) {
        let mut world = busy_world(seed, servers);
        let collection = world.workload.collection;
        let set = |alias: &str, target| {
            Request::Change(MetadataCommand::SwitchAliases([(alias.into(), target)].into()))
        };
        switch(&mut world, Some(collection));
        let settings = world.settings("next");
        let Ok(Reply::Changed { collection: next, .. }) = world.ask(1, Request::Create(settings))
        else {
            panic!("no second collection");
        };
        world.run_for(PAUSE);
        for machine in &mut world.machines {
            (machine.disk_delay, machine.is_steady) = (Duration::from_millis(60), true);
        }
        world.tell(1, set("live", next));
        let has_switched = |world: &World, server| {
            world.api_view(server).unwrap().metadata.aliases.targets.get("live") == next.as_ref()
        };
        let mut last = Some(collection);
        while !(0..servers).all(|server| has_switched(&world, server)) {
            for server in 0..servers {
                let timeout = Duration::from_millis(15);
                let reply =
                    world.ask(server, Request::Lookup { name: Some("live".into()), timeout });
                let Ok(Reply::Metadata(metadata)) = reply else {
                    panic!("{server} of {servers}: {reply:?}");
                };
                let target = metadata.aliases.targets.get("live").copied();
                assert!(target == next || target == last, "{target:?} after {last:?}");
                last = target;
            }
        }
    }
}

#[test]
fn no_search_vouches_for_a_stalled_machines_copy_of_an_alias_that_has_been_removed() {
    let mut world = busy_world(1, 4);
    let collection = world.workload.collection;
    let verdicts = |world: &mut World| {
        let first = world.history.operations.len();
        for _ in 0..20 {
            let vector = vec![1.0; world.scenario.schema.dim];
            world.call_about(collection, ClientCall::Search { vector, k: 1 });
        }
        world.run_for(Duration::from_millis(200));
        let copy = &world.api_view(0).unwrap().metadata;
        let fences =
            world.history.operations[first..].iter().filter_map(|it| match it.response() {
                Some((_, Response::Hits(answer))) => answer.fence,
                _ => None,
            });
        BTreeSet::from_iter(fences.map(|fence| copy.is_vouched_for("live", fence)))
    };
    switch(&mut world, Some(collection));
    world.set_stall(0, Some(Stall::Disk));
    world.run_for(PAUSE);
    assert_eq!(verdicts(&mut world), [true].into());
    switch(&mut world, None);
    assert_eq!(verdicts(&mut world), [false].into());
}

#[test]
fn a_server_that_is_stopped_finishes_a_write_that_takes_long() {
    stop_during_upserts_to_slow_disks(6000);
}

#[test]
fn a_larger_write_to_slow_disks_is_not_refused_before_its_deadline() {
    stop_during_upserts_to_slow_disks(8000);
}

fn stop_during_upserts_to_slow_disks(count: usize) {
    let mut world = busy_world(1, 4);
    world.machines.iter_mut().for_each(|it| it.disk_delay = Duration::from_millis(200));
    let dim = world.scenario.schema.dim;
    let upsert = |id: u64| Write::Upsert {
        id: id.into(),
        vector: vec![1.0 + (id % 100) as f32; dim],
        payload: Default::default(),
    };
    let writes = trellis_node::Operation::Write((1_000_000..).take(count).map(upsert).collect());
    let request = Request::Operate(world.workload.collection, writes, Duration::from_secs(25));
    let (began, id) = (world.now(), world.tell(0, request));
    world.shut_down(0);
    let reply = world.reply_to(id, "the write's reply");
    let Ok(Reply::Operated(WritePathReply::Written(items))) = reply else { panic!("{reply:?}") };
    let unsaved = Vec::from_iter(items.iter().filter(|item| item.outcome != WriteOutcome::Saved));
    let took = world.now() - began;
    assert!(unsaved.is_empty(), "after {took:?}, {} are like {:?}", unsaved.len(), unsaved[0]);
    assert!(took > Duration::from_secs(6), "{took:?} is too quick to show anything");
    let has_exited = |world: &mut World| world.machines[0].process.is_none().then_some(());
    world.wait_for("the server to exit", GRACE, has_exited).unwrap();
}

fn switch(world: &mut World, target: Option<trellis_types::CollectionId>) {
    let command = MetadataCommand::SwitchAliases([("live".into(), target)].into());
    assert!(matches!(world.ask(1, Request::Change(command)), Ok(Reply::Changed { .. })));
}

/// A full reply is checked as that of a search which was sent after the pause.
#[test]
fn a_search_that_is_paused_with_its_coordinator_and_then_handed_off_starts_over_or_is_partial() {
    pause_searches_after(Duration::from_millis(4), |search, woke| search.sent = woke);
}

#[test]
fn a_search_that_is_paused_with_its_coordinator_too_late_to_start_over_is_partial() {
    pause_searches_after(Duration::from_millis(20), |search, _| panic!("{search:?} is full"));
}

/// Ids are overwritten in every partition during the pause, and their pointers expire. `if_full` gets
/// each search that is then handed off and yet is full, and the time at which the pause ended.
fn pause_searches_after(age: Duration, if_full: fn(&mut Operation, Time)) {
    // A search is seldom handed off unless it wakes before the control thread.
    let runs = (0..SEEDS).into_par_iter().flat_map(|seed| [(seed, false), (seed, true)]);
    let handed_off = runs.map(|(seed, searches_first)| {
        let mut world = busy_world(seed, 7);
        let search = |world: &mut World| {
            let first = world.history.operations.len();
            for _ in 0..100 {
                let vector = vec![1.0; world.scenario.schema.dim];
                world.call_about(world.workload.collection, ClientCall::Search { vector, k: 100 });
            }
            first..world.history.operations.len()
        };
        // The paused machine is one that is the first holder of the searches that it coordinates.
        let trials = search(&mut world);
        world.run_for(Duration::from_millis(200));
        let begins_at_home = |trial: &&Operation| {
            let first = world.api_view(trial.server).unwrap().server;
            matches!(trial.response(), Some((_, Response::Hits(hits))) if hits.trace.servers.starts_with(&[first]))
        };
        let paused = world.history.operations[trials].iter().find(begins_at_home).unwrap().server;
        let (searches, coordinator) = (search(&mut world), world.api_view(paused).unwrap().server);
        // The coordinator has had its leases confirmed, and is still reading its visit's records.
        let disk_delay = std::mem::replace(&mut world.machines[paused].disk_delay, PAUSE / 25);
        world.run_for(age);
        world.machines[paused].disk_delay = disk_delay;
        world.set_stall(paused, Some(Stall::Everything));
        world.run_for(2 * PAUSE);
        world.set_stall_in_order(paused, None, Some(searches_first));
        // A baton that left before the pause has finished, and is answered as its coordinator wakes.
        let woke = world.now();
        world.run_for(Duration::from_secs(1));
        let mut handed_off = 0;
        for search in world.history.operations[searches].iter_mut().filter(|s| s.server == paused) {
            if let Some((answered, Response::Hits(answer))) = search.response()
                && answered > woke
                && matches!(answer.trace.servers[..], [holder, _, ..] if holder == coordinator)
            {
                if !answer.partial {
                    if_full(search, woke);
                }
                handed_off += 1;
            }
        }
        assert_safe(world);
        handed_off
    });
    assert!(handed_off.sum::<usize>() > 10);
}

/// Every server has every partition, so no baton need go to the frozen one.
#[test]
fn searches_stay_full_from_the_moment_that_a_grantor_freezes() {
    for frozen in [1, 2] {
        let mut world = busy_world(2, 3);
        // A search may have to wait for an overwrite that the frozen server holds up.
        world.workload.is_running = false;
        world.run_for(Duration::from_secs(4));
        world.set_stall(frozen, Some(Stall::Everything));
        let first = world.history.operations.len();
        for _ in 0..400 {
            let vector = vec![1.0; world.scenario.schema.dim];
            world.call_about(world.workload.collection, ClientCall::Search { vector, k: 5 });
            world.run_for(Duration::from_millis(5));
        }
        world.run_for(Duration::from_millis(100));
        let searches = world.history.operations[first..].iter().filter(|search| search.server == 0);
        let responses = Vec::from_iter(searches.map(|search| search.response().unwrap().1));
        assert!(responses.len() > 10);
        for response in responses {
            assert!(matches!(response, Response::Hits(hits) if !hits.partial), "{response:?}");
        }
    }
}

/// Too few random searches race a reassignment. Here the cells keep changing under many slow searches.
#[test]
fn no_search_misses_a_reassigned_vector_though_batons_are_slow_and_clocks_stop() {
    let stopped_amid_changes = (0..4).into_par_iter().map(|seed| {
        let growth = Growth { min_writes: 10, reassignments_per_s: 100, magnification: 12 };
        let mut world = growing_world(seed, 7, Some(growth));
        world.network.baton_delay = Duration::from_millis(30);
        // Clients derive their deadline from this, and it comes to a second.
        world.scenario.network_delay = Duration::from_millis(50);
        for paused in 0..4 {
            for _ in 0..1000 {
                let vector = vec![1.0; world.scenario.schema.dim];
                world.call_about(world.workload.collection, ClientCall::Search { vector, k: 100 });
                world.run_for(Duration::from_millis(2));
            }
            world.set_stall(paused, Some(Stall::Everything));
            world.run_for(PAUSE);
            wake(&mut world, &[paused]);
        }
        let stopped = world.reshaping.stopped_clocks;
        assert_safe(world);
        stopped
    });
    assert!(stopped_amid_changes.sum::<u64>() > 0);
}
