//! How well a cluster serves while servers or links lose packets, a link is broken, or a server
//! keeps pausing or is short of CPU.
//!
//! Random runs check that no answer is wrong under these faults. The runs here hold one fault for
//! long enough to count the requests that fail after the grace period.

use std::time::Duration;

use rayon::prelude::*;
use trellis_node::WriteOutcome;
use trellis_types::Metric;
use trellis_types::timing::SUMMARY_GRANT;

use crate::checks;
use crate::history::{ClientCall, Operation, Response, Time};
use crate::nemesis::GRACE;
use crate::rng::SeededRng;
use crate::run::wait_until_whole;
use crate::scenario::Scenario;
use crate::world::{Stall, Starvation, World};

const SERVERS: usize = 5;
const SEEDS: u64 = 20;
const FAULT_LASTS: Duration = Duration::from_secs(20);
/// Longer than any client's deadline.
const LAST_REPLIES: Duration = Duration::from_secs(4);

/// A write that takes longer than this has stalled.
const STALL: Duration = Duration::from_millis(500);

/// A fault, and the cluster that it is tried on.
#[derive(Clone, Copy)]
struct Trial {
    servers: usize,
    zones: Option<usize>,
    /// If it is set, only the seeds that draw this metric are run.
    metric: Option<Metric>,
    /// Whether some seeds run builds from before the last format version.
    has_old_builds: bool,
    seeds: u64,
    /// Is given a server to harm. Returns the servers whose own clients' requests are left out.
    fault: fn(&mut World, usize) -> Vec<usize>,
    /// Runs the world while the fault lasts.
    run: fn(&mut World, usize),
}

impl Trial {
    fn of(fault: fn(&mut World, usize) -> Vec<usize>) -> Self {
        let run = |world: &mut World, _| world.run_for(FAULT_LASTS);
        Self {
            servers: SERVERS,
            zones: None,
            metric: None,
            has_old_builds: true,
            seeds: SEEDS,
            fault,
            run,
        }
    }

    fn seeds(&self) -> Vec<u64> {
        let metric_of = |seed| Scenario::draw(seed, &mut SeededRng::new(seed)).schema.metric;
        let seeds =
            (0..).filter(|&seed| self.metric.is_none_or(|wanted| wanted == metric_of(seed)));
        seeds.take(self.seeds as usize).collect()
    }
}

/// How many requests of one kind were sent, and how many of them failed.
#[derive(Debug, Default)]
struct Tally {
    sent: usize,
    failed: usize,
    stalled: usize,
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

/// Holds a fault, and returns the requests that were sent after its grace period.
fn hold(seed: u64, trial: Trial) -> Vec<Operation> {
    let (began, mut operations) = record(seed, trial);
    operations.retain(|operation| operation.sent >= began + GRACE);
    operations
}

/// Holds a fault, and returns when it began, and all requests to the servers that it left unharmed.
fn record(
    seed: u64,
    Trial { servers, zones, has_old_builds, fault, run, .. }: Trial,
) -> (Time, Vec<Operation>) {
    let mut rng = SeededRng::new(seed);
    let drawn = Scenario::draw(seed, &mut rng);
    let scenario = Scenario {
        servers,
        zones: zones.or(drawn.zones),
        upgrades: has_old_builds && drawn.upgrades,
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
        stalls_stop_clocks: false,
        ..drawn
    };
    let mut world = World::of(scenario, rng);
    (0..servers).try_for_each(|server| world.start(server)).unwrap();
    wait_until_whole(&mut world).unwrap();
    world.create_lasting_collection().unwrap();
    wait_until_whole(&mut world).unwrap();

    world.start_clients();
    world.run_for(Duration::from_secs(3));
    let victim = seed as usize % servers;
    let excused = fault(&mut world, victim);
    let began = world.now();
    run(&mut world, victim);
    world.workload.is_running = false;
    world.run_for(LAST_REPLIES);
    checks::safety(&world.history, world.workload.collection, world.scenario.schema.metric)
        .unwrap();

    world.network.packet_loss.clear();
    world.network.link_loss.clear();
    world.network.cuts.clear();
    world.network.slow = None;
    world.machines.iter_mut().for_each(|machine| machine.starvation = None);
    wait_until_whole(&mut world).unwrap();
    let operations = world.history.operations.into_iter();
    (began, operations.filter(|o| !excused.contains(&o.server)).collect())
}

/// The searches and the written items of all seeds.
fn tally(trial: Trial) -> (Tally, Tally) {
    let operations: Vec<_> = trial.seeds().into_par_iter().flat_map(|s| hold(s, trial)).collect();
    let (mut searches, mut writes) = (Tally::default(), Tally::default());
    for operation in &operations {
        let (answered, response) = operation.response().expect("every request is answered");
        match (&operation.call, response) {
            (ClientCall::Search { .. } | ClientCall::Filtered { .. }, _) => {
                searches.count(matches!(response, Response::Hits(answer) if !answer.partial));
            }
            (ClientCall::Write(_), Response::Written(outcomes)) => {
                writes.stalled += outcomes.len() * usize::from(answered - operation.sent > STALL);
                outcomes.iter().for_each(|outcome| writes.count(*outcome == WriteOutcome::Saved));
            }
            (ClientCall::Write(items), _) => items.iter().for_each(|_| writes.count(false)),
            (ClientCall::Get(_) | ClientCall::SetPayload(..), _) => {}
        }
    }
    println!("searches: {searches:?}, written items: {writes:?}");
    (searches, writes)
}

fn lossy_server() -> Trial {
    Trial::of(|world, victim| {
        world.network.packet_loss.insert(victim, 0.15);
        vec![victim]
    })
}

#[test]
fn the_other_servers_clients_are_served_while_one_server_loses_15_percent_of_its_packets() {
    let (searches, writes) = tally(lossy_server());
    assert!(searches.is_within_a_thousandth() && writes.is_within_a_thousandth());
}

#[test]
fn one_broken_link_fails_no_search_and_no_write() {
    let (searches, writes) = tally(Trial::of(|world, victim| {
        let other = (victim + 1) % SERVERS;
        world.network.cuts.extend([(victim, other), (other, victim)]);
        Vec::new()
    }));
    assert!(searches.sent > 10_000 && writes.sent > 10_000);
    assert_eq!((searches.failed, writes.failed), (0, 0));
}

#[test]
fn the_other_servers_searches_are_full_while_one_server_is_a_few_milliseconds_away() {
    let trial = Trial::of(|world, victim| {
        world.network.slow = Some((victim, Duration::from_millis([12, 8, 15, 12, 5][victim])));
        vec![victim]
    });
    let (searches, _) = tally(Trial { seeds: SEEDS / 2, ..trial });
    assert!(searches.is_within_a_thousandth());
}

/// Bug 1501.
#[test]
fn a_server_that_is_short_of_cpu_slows_other_clients_no_more_than_a_dead_one() {
    let starve = |world: &mut World, victim| {
        world.starve(victim, Starvation { period: Duration::from_millis(100), withheld: 0.9 });
        vec![victim]
    };
    let kill = |world: &mut World, victim| {
        world.crash(victim);
        vec![victim]
    };
    let run = |world: &mut World, victim| {
        world.run_for(3 * GRACE);
        world.workload.is_running = false;
        world.start(victim).unwrap();
    };
    // The time within which 19 of 20 searches ended, and the same for writes.
    let times = |fault| {
        let trial = Trial { has_old_builds: false, run, ..Trial::of(fault) };
        let operations: Vec<_> = (0..3).into_par_iter().flat_map(|s| hold(s, trial)).collect();
        [false, true].map(|is_write| {
            let of_kind = operations.iter().filter(|operation| match operation.call {
                ClientCall::Search { .. } => !is_write,
                ClientCall::Write(_) => is_write,
                _ => false,
            });
            let mut times = Vec::from_iter(of_kind.map(|it| it.response().unwrap().0 - it.sent));
            times.sort_unstable();
            times[times.len() * 19 / 20]
        })
    };
    let (starved, dead) = (times(starve), times(kill));
    println!("{starved:?} beside a starved server, and {dead:?} beside a dead one");
    assert!(starved.iter().zip(dead).all(|(&starved, dead)| starved < dead * 3 / 2));
}

/// Asserts that at most one request in a thousand fails or stalls.
fn assert_served(trial: Trial) {
    let (searches, writes) = tally(Trial { seeds: SEEDS / 2 + 1, ..trial });
    assert!(searches.is_within_a_thousandth() && writes.is_within_a_thousandth());
    assert!(1000 * writes.stalled <= writes.sent);
}

fn lose_between(world: &mut World, one: usize, other: usize) {
    world.network.link_loss.extend([((one, other), 0.15), ((other, one), 0.15)]);
}

#[test]
fn every_servers_clients_are_served_while_one_link_loses_15_percent_of_its_packets() {
    assert_served(Trial::of(|world, victim| {
        lose_between(world, victim, (victim + 1) % SERVERS);
        Vec::new()
    }));
}

#[test]
fn a_link_that_stalls_once_is_gone_round_before_its_ends_give_each_other_up() {
    let run = |world: &mut World, victim: usize| {
        let mut others = (0..SERVERS).filter(|&other| other != victim);
        let goes_round = |other| {
            world.network.cuts.insert((victim, other));
            world.run_for(Duration::from_millis(650));
            world.network.cuts.clear();
            !world.machines[victim].process.as_ref().unwrap().view.relays.is_empty()
        };
        // A server that shares no group with the victim gets too few heartbeats to show it.
        assert!(others.any(goes_round));
    };
    (0..2).for_each(|seed| drop(hold(seed, Trial { run, ..Trial::of(|_, _| Vec::new()) })));
}

/// Each way round the link that breaks has one that was cut a moment ago, and is still gone round.
fn break_a_link_after_others(world: &mut World, victim: usize) -> Vec<usize> {
    let servers = world.scenario.servers;
    let both_ways = |(one, other)| {
        let (one, other) = ((victim + one) % servers, (victim + other) % servers);
        [(one, other), (other, one)]
    };
    world.network.cuts.extend((2..servers).flat_map(|relay| both_ways((relay % 2, relay))));
    world.run_for(Duration::from_millis(1500));
    world.network.cuts.clear();
    world.run_for(GRACE);
    world.network.cuts.extend(both_ways((0, 1)));
    Vec::new()
}

#[test]
fn a_broken_link_is_gone_round_over_links_that_have_just_healed() {
    assert_served(Trial::of(break_a_link_after_others));
}

#[test]
fn a_link_that_breaks_just_after_others_have_healed_fails_no_write() {
    let run = |world: &mut World, _| world.run_for(3 * GRACE);
    let trial = Trial { servers: 4, run, ..Trial::of(break_a_link_after_others) };
    let has_failed = |operation: &Operation| match operation.response() {
        Some((_, Response::Written(all))) => all.iter().any(|o| *o != WriteOutcome::Saved),
        _ => false,
    };
    let fails = |&seed: &u64| hold(seed, trial).iter().any(has_failed);
    assert_eq!((0..72).into_par_iter().filter(fails).collect::<Vec<_>>(), [0; 0]);
}

fn lossy_zone() -> Trial {
    let trial = Trial::of(|world, victim| {
        let (inside, outside): (Vec<_>, Vec<_>) = (0..6).partition(|s| s % 3 == victim % 3);
        for &one in &inside {
            outside.iter().for_each(|&other| lose_between(world, one, other));
        }
        inside
    });
    Trial { servers: 6, zones: Some(3), ..trial }
}

#[test]
fn the_other_zones_clients_are_served_while_one_zone_loses_15_percent_of_its_packets() {
    assert_served(lossy_zone());
}

/// A leader that takes over from that zone first waits out the summaries that its predecessor leased.
#[test]
fn a_lossy_zone_holds_up_no_long_vector_once_its_leases_have_run_out() {
    let fault = |world: &mut World, victim| {
        let inside = (lossy_zone().fault)(world, victim);
        world.run_for(SUMMARY_GRANT);
        inside
    };
    let run = |world: &mut World, _| world.run_for(3 * GRACE);
    let (searches, writes) =
        tally(Trial { metric: Some(Metric::Dot), seeds: 4, fault, run, ..lossy_zone() });
    assert!(writes.sent > 500);
    assert_eq!((searches.failed, writes.failed, writes.stalled), (0, 0, 0));
}

/// The same, counted from the end of the grace period, as is promised.
#[test]
#[should_panic(expected = "known issue A1")]
fn known_issue_a1_a_lossy_zone_holds_up_no_long_vector_after_the_grace_period() {
    let mut spans = disturbances(Trial { metric: Some(Metric::Dot), ..lossy_zone() });
    spans.retain(|&span| span > GRACE);
    assert_eq!(spans, [], "known issue A1");
}

/// For how long a fault disturbs writes in each seed. As in the audit, a write shows
/// that until it is saved if it stalls, and when it is sent if it fails.
fn disturbances(trial: Trial) -> Vec<Duration> {
    let disturbed_until = |write: &Operation| match write.response()? {
        (at, Response::Written(all)) if all.iter().all(|o| *o == WriteOutcome::Saved) => {
            (at - write.sent > STALL).then_some(at)
        }
        _ => matches!(write.call, ClientCall::Write(_)).then_some(write.sent),
    };
    let of_seed = |seed| {
        let run = |world: &mut World, _| world.run_for(2 * GRACE);
        let (began, operations) = record(seed, Trial { run, has_old_builds: false, ..trial });
        operations.iter().filter_map(disturbed_until).fold(began, Time::max) - began
    };
    trial.seeds().into_par_iter().map(of_seed).collect()
}

#[test]
fn writes_usually_resume_well_within_the_grace_period_when_packets_begin_to_be_lost() {
    let mut spans =
        Vec::from_iter([lossy_server(), lossy_zone()].into_iter().flat_map(disturbances));
    spans.sort();
    let late = spans.iter().filter(|&&span| span > GRACE).count();
    assert!(spans[spans.len() / 2] < GRACE * 9 / 10 && 5 * late <= spans.len(), "{spans:?}");
}

/// Cuts the victim off from one server for a moment, and then slows the relay between them.
fn slow_the_relay(world: &mut World, victim: usize) -> Vec<usize> {
    let other = (victim + 1) % world.scenario.servers;
    world.network.cuts.extend([(victim, other), (other, victim)]);
    world.run_for(Duration::from_millis(1500));
    world.network.cuts.clear();
    world.run_for(2 * GRACE);
    let relays = &world.machines[victim].process.as_ref().unwrap().view.relays;
    let is_relay = |&server: &usize| {
        relays.values().any(|&relay| relay == world.api_view(server).unwrap().server)
    };
    let relay = (0..world.scenario.servers).find(is_relay).unwrap_or(other);
    world.network.slow = Some((relay, Duration::from_millis(100 + 50 * victim as u64)));
    vec![relay]
}

#[test]
fn writes_resume_within_the_grace_period_when_the_relay_round_a_healed_link_turns_slow() {
    let spans = disturbances(Trial { seeds: SEEDS / 2, ..Trial::of(slow_the_relay) });
    assert!(spans.iter().filter(|&&span| span > GRACE).count() <= 1, "{spans:?}");
}

#[test]
fn a_link_that_is_broken_in_one_direction_is_gone_round_though_the_only_relay_is_far_away() {
    let fault = |world: &mut World, victim: usize| {
        world.network.slow = Some(((victim + 2) % 3, Duration::from_millis(20)));
        world.run_for(GRACE);
        world.network.cuts.insert((victim, (victim + 1) % 3));
        Vec::new()
    };
    let run = |world: &mut World, victim: usize| {
        world.run_for(GRACE);
        for _ in 0..50 {
            assert_eq!(world.machines[victim].process.as_ref().unwrap().view.relays.len(), 1);
            world.run_for(Duration::from_millis(100));
        }
    };
    let trial = Trial { servers: 3, has_old_builds: false, run, ..Trial::of(fault) };
    (0..3).into_par_iter().for_each(|seed| drop(hold(seed, trial)));
}

/// Moves the third of three servers 20 ms away from the victim and the next, and returns it.
fn move_the_relay_away(world: &mut World, victim: usize) -> Vec<usize> {
    let relay = (victim + 2) % 3;
    world.network.slow = Some((relay, Duration::from_millis(20)));
    world.run_for(GRACE);
    vec![relay]
}

/// A round trip to the relay takes most of the deadline, so only the searches that meet no overwrite can
/// be full. They all wait long for their probes, which must not make their server hand them off.
#[test]
fn most_searches_are_full_though_the_only_way_round_a_broken_link_is_far_away() {
    let run = |world: &mut World, victim: usize| {
        world.network.cuts.extend([(victim, (victim + 1) % 3), ((victim + 1) % 3, victim)]);
        world.run_for(3 * GRACE);
    };
    let trial = Trial { servers: 3, seeds: 4, run, ..Trial::of(move_the_relay_away) };
    let (searches, _) = tally(Trial { has_old_builds: false, ..trial });
    assert!(searches.sent > 1000 && 5 * searches.failed < searches.sent, "{searches:?}");
}

/// Many writes miss their deadlines through such a relay too, so a broken link is the measure.
#[test]
#[should_panic(expected = "known issue A1")]
fn known_issue_a1_a_lossy_link_is_no_worse_than_a_broken_one_if_the_only_relay_is_far_away() {
    let percent_failed = |run| {
        let trial = Trial::of(move_the_relay_away);
        let (_, writes) =
            tally(Trial { servers: 3, has_old_builds: false, seeds: 4, run, ..trial });
        100 * writes.failed / writes.sent
    };
    let lossy = percent_failed(|world, victim| {
        lose_between(world, victim, (victim + 1) % 3);
        world.run_for(FAULT_LASTS);
    });
    let broken = percent_failed(|world, victim| {
        world.network.cuts.extend([(victim, (victim + 1) % 3), ((victim + 1) % 3, victim)]);
        world.run_for(FAULT_LASTS);
    });
    assert!(lossy <= broken, "known issue A1: {lossy}% of written items failed, not {broken}%");
}

#[test]
#[should_panic(expected = "known issue A1")]
fn known_issue_a1_writes_that_a_lossy_zone_stalls_end_within_the_grace_period() {
    let run = |world: &mut World, victim: usize| {
        let grace_ends = world.now() + GRACE;
        world.run_for(GRACE + LAST_REPLIES);
        let is_stalled_past_grace = |write: &&Operation| {
            let is_counted = write.sent < grace_ends && write.server % 3 != victim % 3;
            let is_late = |at| at > grace_ends && at - write.sent > STALL;
            is_counted && write.response().is_some_and(|(at, _)| is_late(at))
        };
        let operations = world.history.operations.iter();
        let writes = operations.filter(|operation| matches!(operation.call, ClientCall::Write(_)));
        assert_eq!(writes.filter(is_stalled_past_grace).count(), 0, "known issue A1");
    };
    // About one seed in eight shows it, and the first to do so ends the test.
    (0..10 * SEEDS).for_each(|seed| drop(hold(seed, Trial { run, ..lossy_zone() })));
}

#[test]
fn the_other_servers_clients_are_served_while_one_server_keeps_pausing() {
    let run = |world: &mut World, victim| {
        for _ in 0..FAULT_LASTS.as_secs() / 3 {
            world.set_stall(victim, Some(Stall::Everything));
            world.run_for(Duration::from_millis(850));
            world.set_stall(victim, None);
            world.run_for(Duration::from_millis(2150));
        }
    };
    assert_served(Trial { run, ..Trial::of(|_, victim| vec![victim]) });
}

#[test]
fn no_link_is_gone_round_on_a_network_that_only_jitters() {
    let detours = |seed| {
        let mut rng = SeededRng::new(seed);
        let drawn = Scenario::draw(seed, &mut rng);
        let network_delay = Duration::from_millis(8);
        let scenario = Scenario { servers: 7, partitions: 6, network_delay, ..drawn };
        let mut world = World::of(scenario, rng);
        (0..7).try_for_each(|server| world.start(server)).unwrap();
        wait_until_whole(&mut world).unwrap();
        world.create_lasting_collection().unwrap();
        let has_detour = |_: &_| {
            world.run_for(Duration::from_secs(1));
            let mut processes = world.machines.iter().flat_map(|machine| &machine.process);
            processes.any(|process| !process.view.relays.is_empty())
        };
        (0..60).filter(has_detour).count()
    };
    let seconds: Vec<_> = (0..16).into_par_iter().map(detours).collect();
    assert_eq!(seconds, [0; 16]);
}
