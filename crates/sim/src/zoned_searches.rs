//! Where batons go in a cluster with zones.

use std::time::Duration;

use rayon::prelude::*;

use crate::history::Response;
use crate::rng::SeededRng;
use crate::run::wait_until_whole;
use crate::scenario::Scenario;
use crate::world::{World, machine_at};

const SERVERS: usize = 9;
const ZONES: usize = 3;

/// For each visit that a search has made to a server other than its coordinator, whether that was in its zone.
fn visits(seed: u64) -> Vec<bool> {
    let mut rng = SeededRng::new(seed);
    let scenario = Scenario {
        servers: SERVERS,
        zones: Some(ZONES),
        partitions: 6,
        imported: 150,
        network_delay: Duration::from_micros(200),
        disk_delay: Duration::from_micros(300),
        growth: None,
        upgrades: false,
        life_cycle_gap: None,
        ..Scenario::draw(seed, &mut rng)
    };
    let mut world = World::of(scenario, rng);
    (0..SERVERS).try_for_each(|server| world.start(server)).unwrap();
    wait_until_whole(&mut world).unwrap();
    world.create_lasting_collection().unwrap();
    wait_until_whole(&mut world).unwrap();
    world.start_clients();
    world.run_for(Duration::from_secs(10));

    let servers = &world.api_view(0).unwrap().metadata.servers;
    let mut visits = Vec::new();
    for search in &world.history.operations {
        if let Some((_, Response::Hits(answer))) = search.response() {
            let visited = answer.trace.servers.iter().map(|id| machine_at(&servers[id].endpoint));
            let others = visited.filter(|&machine| machine != search.server);
            visits.extend(others.map(|machine| machine % ZONES == search.server % ZONES));
        }
    }
    visits
}

/// One that meets an overwrite may have to ask a particular replica.
#[test]
fn batons_stay_in_their_coordinators_zone() {
    let visits: Vec<bool> = (0..4).into_par_iter().flat_map(visits).collect();
    let strayed = visits.iter().filter(|&&stayed| !stayed).count();
    assert!(visits.len() > 200 && 20 * strayed < visits.len(), "{strayed} of {}", visits.len());
}
