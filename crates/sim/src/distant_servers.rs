//! What confirming leases adds to a search's time, when every message takes equally long.

use std::time::Duration;

use rayon::prelude::*;
use trellis_node::Growth;

use crate::history::{ClientCall, Operation, Response};
use crate::rng::SeededRng;
use crate::run::wait_until_whole;
use crate::scenario::Scenario;
use crate::world::World;

/// How long a message takes. Beside that, walks and reads take no time.
const ONE_WAY: Duration = Duration::from_millis(4);

/// Runs a cluster with no faults, whose vectors keep being reassigned. Returns for each search its
/// hand-offs, and how much longer it took than its baton's and its result's messages did.
fn waits(seed: u64) -> Vec<(usize, Duration)> {
    let mut rng = SeededRng::new(seed);
    let scenario = Scenario {
        servers: 6,
        partitions: 6,
        imported: 150,
        request_gap: Duration::from_millis(20),
        network_delay: Duration::from_micros(10),
        disk_delay: Duration::from_micros(100),
        growth: Some(Growth { min_writes: 10, reassignments_per_s: 100, magnification: 8 }),
        upgrades: false,
        read_replicas: false,
        slice_edges: None,
        life_cycle_gap: None,
        ..Scenario::draw(seed, &mut rng)
    };
    let mut world = World::of(scenario, rng);
    (0..6).try_for_each(|server| world.start(server)).unwrap();
    wait_until_whole(&mut world).unwrap();
    world.create_lasting_collection().unwrap();
    wait_until_whole(&mut world).unwrap();

    // A hedge that wins would hide a slow baton, and its late start would pass for a wait.
    for machine in &mut world.machines {
        machine.process.as_mut().unwrap().searcher.as_mut().unwrap().engine.stop_hedging();
    }
    world.network.distance = ONE_WAY;
    // Clients derive their deadline from this, and it comes to 210 ms.
    world.scenario.network_delay = 2 * ONE_WAY;
    world.start_clients();
    world.run_for(Duration::from_secs(20));
    world.workload.is_running = false;
    world.run_for(Duration::from_secs(4));
    assert!(world.reshaping.splits > 0, "the cells never changed");

    let wait_of = |search: &Operation| {
        let Some((answered, Response::Hits(answer))) = search.response() else {
            panic!("it failed: {search:?}");
        };
        assert!(!answer.partial, "{search:?}");
        let process = world.machines[search.server].process.as_ref().unwrap();
        let coordinator = process.searcher.as_ref().unwrap().server;
        let route = [&[coordinator], &answer.trace.servers[..], &[coordinator]].concat();
        let messages = route.windows(2).filter(|pair| pair[0] != pair[1]).count() as u32;
        let wait = (answered - search.sent).saturating_sub(messages * ONE_WAY);
        if wait >= 3 * ONE_WAY {
            println!("in seed {seed}, a search waited {wait:?}: {search:?}");
        }
        (answer.trace.handoffs(), wait)
    };
    let operations = world.history.operations.iter();
    operations.filter(|o| matches!(o.call, ClientCall::Search { .. })).map(wait_of).collect()
}

#[test]
fn a_search_waits_for_one_round_trip_of_probes_however_many_servers_it_visits() {
    let searches = (0..8).into_par_iter().flat_map(waits);
    let waits: Vec<_> = searches.filter(|search| search.0 >= 2).map(|search| search.1).collect();
    assert!(waits.len() > 100, "only {} searches made three visits", waits.len());
    let longest = waits.into_iter().max().unwrap();
    assert!(longest < 3 * ONE_WAY, "a search waited for {longest:?}");
}
