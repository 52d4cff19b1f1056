//! How well a cluster serves while one server loses packets, or one link is broken.
//!
//! Random runs check that no answer is wrong under these faults. The runs here hold one fault for
//! long enough to count the requests that fail after the grace period.

use std::time::Duration;

use rayon::prelude::*;
use trellis_node::WriteOutcome;

use crate::checks;
use crate::history::{ClientCall, Operation, Response};
use crate::nemesis::GRACE;
use crate::rng::SeededRng;
use crate::run::wait_until_whole;
use crate::scenario::Scenario;
use crate::world::World;

const SERVERS: usize = 5;
const SEEDS: u64 = 20;
const FAULT_LASTS: Duration = Duration::from_secs(20);
/// Longer than any client's deadline.
const LAST_REPLIES: Duration = Duration::from_secs(4);

/// How many requests of one kind were sent, and how many of them failed.
#[derive(Debug, Default)]
struct Tally {
    sent: usize,
    failed: usize,
}

impl Tally {
    fn count(&mut self, is_served: bool) {
        self.sent += 1;
        self.failed += usize::from(!is_served);
    }

    /// Whether at most one request in a thousand failed, which is the limit promised for searches.
    fn is_within_a_thousandth(&self) -> bool {
        self.sent > 10_000 && 1000 * self.failed <= self.sent
    }
}

/// Holds a fault, and returns the requests that were sent after its grace period. `fault` is given
/// a server to harm. It may return a server whose own clients' requests are left out.
fn hold(seed: u64, fault: fn(&mut World, usize) -> Option<usize>) -> Vec<Operation> {
    let mut rng = SeededRng::new(seed);
    let scenario = Scenario {
        servers: SERVERS,
        partitions: 6,
        imported: 150,
        request_gap: Duration::from_millis(10),
        network_delay: Duration::from_micros(200),
        disk_delay: Duration::from_millis(1),
        rebuild_after: Duration::from_secs(300),
        short_log: false,
        growth: None,
        slice_edges: None,
        life_cycle_gap: None,
        ..Scenario::draw(seed, &mut rng)
    };
    let mut world = World::of(scenario, rng);
    (0..SERVERS).try_for_each(|server| world.start(server)).unwrap();
    wait_until_whole(&mut world).unwrap();
    world.create_lasting_collection().unwrap();
    wait_until_whole(&mut world).unwrap();

    world.start_clients();
    world.run_for(Duration::from_secs(3));
    let excused = fault(&mut world, seed as usize % SERVERS);
    let counted_from = world.now() + GRACE;
    world.run_for(FAULT_LASTS);
    world.workload.is_running = false;
    world.run_for(LAST_REPLIES);
    checks::safety(&world.history, world.workload.collection, world.scenario.schema.metric)
        .unwrap();

    world.network.packet_loss.clear();
    world.network.cuts.clear();
    wait_until_whole(&mut world).unwrap();
    let operations = world.history.operations.into_iter();
    operations.filter(|o| o.sent >= counted_from && Some(o.server) != excused).collect()
}

/// The searches and the written items of all seeds.
fn tally(fault: fn(&mut World, usize) -> Option<usize>) -> (Tally, Tally) {
    let operations: Vec<_> = (0..SEEDS).into_par_iter().flat_map(|s| hold(s, fault)).collect();
    let (mut searches, mut writes) = (Tally::default(), Tally::default());
    for operation in &operations {
        let (_, response) = operation.response().expect("every request is answered");
        match (&operation.call, response) {
            (ClientCall::Search { .. }, _) => {
                searches.count(matches!(response, Response::Hits(answer) if !answer.partial));
            }
            (ClientCall::Write(_), Response::Written(outcomes)) => {
                outcomes.iter().for_each(|outcome| writes.count(*outcome == WriteOutcome::Saved));
            }
            (ClientCall::Write(items), _) => items.iter().for_each(|_| writes.count(false)),
            (ClientCall::Get(_), _) => {}
        }
    }
    println!("searches: {searches:?}, written items: {writes:?}");
    (searches, writes)
}

#[test]
fn the_other_servers_clients_are_served_while_one_server_loses_15_percent_of_its_packets() {
    let (searches, writes) = tally(|world, victim| {
        world.network.packet_loss.insert(victim, 0.15);
        Some(victim)
    });
    assert!(searches.is_within_a_thousandth() && writes.is_within_a_thousandth());
}

#[test]
fn one_broken_link_fails_no_search_and_no_write() {
    let (searches, writes) = tally(|world, victim| {
        let other = (victim + 1) % SERVERS;
        world.network.cuts.extend([(victim, other), (other, victim)]);
        None
    });
    assert!(searches.sent > 10_000 && writes.sent > 10_000);
    assert_eq!((searches.failed, writes.failed), (0, 0));
}
