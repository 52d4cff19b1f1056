use std::time::Duration;

use trellis_store::LogPosition;
use trellis_types::{ClockReading, Grantors, PartitionId, Quorum};

use super::*;
use crate::consistency::probes::{GAP, PATIENCE};
use crate::consistency::read_positions::ReplicaRead;

const START: Moment = Moment::from_nanos(1 << 40);
const GOOD_MS: u64 = 1;
const LAPSED_MS: u64 = 5000;

fn reading(server: u32, ms: u64) -> ClockReading {
    ClockReading { server: ServerId(server), boot: 7, at: Moment::from_nanos(ms * 1_000_000) }
}

/// Server 0 of five, with two threads.
struct Server {
    threads: [LeaseChecks; 2],
    view: View,
    now: Moment,
    searches: u64,
}

impl Server {
    fn new() -> Self {
        let probes = Arc::new(Probes::new(100));
        let threads = [0, 1].map(|thread| LeaseChecks {
            probes: probes.clone(),
            ..LeaseChecks::new(ThreadId { server: ServerId(0), thread }, 0)
        });
        let view =
            View { loads: (0..5).map(|id| (ServerId(id), 0.0)).collect(), ..View::default() };
        Self { threads, view, now: START, searches: 0 }
    }

    fn arrive(&mut self) -> Baton {
        self.searches += 1;
        let mut baton = Baton::default();
        (baton.query.ticket, baton.progress.time_left) = (SearchTicket(self.searches), TICK);
        baton.visit.first_round =
            Some(self.threads[0].probes.arrive(baton.query.collection, self.now).0);
        baton
    }

    /// Uses a replica for each pair of grantors, whose grants end at 1,000 ms.
    fn walk(&mut self, thread: usize, mut baton: Baton, pairs: &[[u32; 2]]) -> Baton {
        for (partition, pair) in (0..).map(PartitionId).zip(pairs) {
            let ends = pair.map(|server| reading(server, 1000)).into();
            let grantors = (&Grantors(vec![Quorum { needed: 1, ends }])).into();
            baton.rely_on(ReplicaRead {
                grantors,
                position: LogPosition { partition, index: 1 },
                fence: 0,
            });
        }
        self.threads[thread].add(&mut baton, &self.view, &mut Timers::default(), self.now);
        baton
    }

    fn visit(&mut self, thread: usize, pairs: &[[u32; 2]]) -> Baton {
        let baton = self.arrive();
        self.walk(thread, baton, pairs)
    }

    fn review(&mut self) {
        self.threads.iter_mut().for_each(|checks| _ = checks.review(&self.view, self.now));
    }

    fn probe(&mut self) -> Option<(u64, Vec<u32>)> {
        self.review();
        let (round, servers) =
            self.threads[0].probes.poll_round(ServerId(0), &self.view, self.now)?;
        Some((round, servers.iter().map(|server| server.0).collect()))
    }

    fn probe_after(&mut self, wait: Duration) -> (u64, Vec<u32>) {
        self.now += wait;
        self.probe().expect("a round is due")
    }

    /// Gives the server an answer, and returns the threads that it wakes.
    fn answer(&mut self, round: u64, server: u32, ms: u64) -> Vec<u16> {
        let woken = self.threads[0].probes.handle_reading(round, reading(server, ms), self.now);
        self.review();
        woken
    }
}

#[test]
fn an_answer_to_a_probe_from_before_the_visit_proves_nothing() {
    let mut server = Server::new();
    let first = server.visit(0, &[[1, 2]]);
    let (early, _) = server.probe().unwrap();
    let second = server.visit(0, &[[1, 2]]);
    let (late, _) = server.probe_after(GAP);
    for useless in [late + 1, early] {
        server.answer(useless, 2, GOOD_MS);
    }
    assert_eq!([&first, &second].map(Baton::are_leases_confirmed), [Some(true), None]);

    server.answer(late, 2, LAPSED_MS);
    let (last, servers) = server.probe_after(GAP);
    assert_eq!(servers, [1]);
    server.answer(last, 1, LAPSED_MS);
    assert_eq!(second.are_leases_confirmed(), Some(false));
    assert_eq!(server.walk(0, second, &[[1, 2], [3, 4]]).are_leases_confirmed(), Some(false));
}

#[test]
fn a_machine_that_has_gone_back_takes_no_answer_from_its_lost_future() {
    let [(_, lost, _), (mut server, round, baton)] = [1, 2].map(|nanos| {
        let mut server = Server::new();
        let baton = server.visit(0, &[[1, 2]]);
        let (round, _) = server.probe_after(Duration::from_nanos(nanos));
        (server, round, baton)
    });
    server.answer(lost, 2, GOOD_MS);
    assert_eq!(baton.are_leases_confirmed(), None);
    server.answer(round, 2, GOOD_MS);
    assert_eq!(baton.are_leases_confirmed(), Some(true));
}

/// Bug 5202. Another thread takes a visit while this one is between its clock and its round.
#[test]
fn nor_does_one_that_goes_back_to_just_after_a_thread_has_read_its_clock() {
    let [(_, lost, _), (mut server, round, baton)] = [0, 7].map(|nanos| {
        let mut server = Server::new();
        server.visit(0, &[[1, 2]]);
        let read = server.now;
        server.now += Duration::from_nanos(nanos);
        let baton = server.visit(1, &[[1, 2]]);
        let probes = &server.threads[0].probes;
        let (round, _) = probes.poll_round(ServerId(0), &server.view, read).unwrap();
        (server, round, baton)
    });
    server.answer(lost, 2, GOOD_MS);
    assert_eq!(baton.are_leases_confirmed(), None);
    server.answer(round, 2, GOOD_MS);
    assert_eq!(baton.are_leases_confirmed(), Some(true));
}

#[test]
fn one_small_round_serves_all_threads_and_a_visit_that_was_still_queued() {
    let (mut server, pairs) = (Server::new(), [[1, 2], [1, 3], [1, 4]]);
    let walked = [server.visit(0, &pairs), server.visit(1, &pairs[..1])];
    let queued = server.arrive();
    let (round, servers) = server.probe().unwrap();
    assert_eq!((servers, server.answer(round, 1, GOOD_MS)), (vec![1], vec![0, 1]));
    assert_eq!(walked.each_ref().map(Baton::are_leases_confirmed), [Some(true); 2]);
    assert_eq!(server.walk(1, queued, &pairs).are_leases_confirmed(), Some(true));
    server.now += TICK;
    assert_eq!(server.probe(), None, "an idle server sends none");
}

#[test]
fn a_replica_that_is_first_read_after_a_check_has_passed_gets_a_check_of_its_own() {
    let mut server = Server::new();
    let baton = server.visit(0, &[[1, 2]]);
    let (round, _) = server.probe().unwrap();
    server.answer(round, 2, GOOD_MS);
    let baton = server.walk(0, baton, &[[1, 2]]);
    assert_eq!(baton.are_leases_confirmed(), Some(true));
    assert_eq!(server.walk(0, baton, &[[1, 2], [3, 4]]).are_leases_confirmed(), None);
}

#[test]
fn searches_that_come_one_at_a_time_never_wait_and_those_that_overlap_share_rounds() {
    let rounds_for_1000_searches = |overlaps: bool| {
        let (mut server, mut rounds) = (Server::new(), 0);
        while server.searches < 1000 {
            server.now += GAP / 10;
            server.visit(0, &[[1, 2]]);
            if let Some((round, _)) = server.probe() {
                rounds += 1;
                overlaps.then(|| server.visit(1, &[[1, 2]]));
                server.answer(round, 2, GOOD_MS);
            }
        }
        rounds
    };
    assert_eq!(rounds_for_1000_searches(false), 1000);
    assert!(rounds_for_1000_searches(true) <= 100);
}

#[test]
fn a_silent_grantor_is_replaced_and_then_shunned() {
    let mut server = Server::new();
    server.visit(0, &[[1, 2]]);
    assert_eq!(server.probe().unwrap().1, [2]);
    let (round, servers) = server.probe_after(PATIENCE);
    assert_eq!(servers, [1, 2]);
    server.answer(round, 1, GOOD_MS);
    let unanswered = server.visit(0, &[[1, 2]]);
    assert_eq!(server.probe().unwrap().1, [1]);

    server.now += TICK;
    server.review();
    assert_eq!(unanswered.are_leases_confirmed(), Some(false));
    assert!(server.threads[0].checks.is_empty());
}

#[test]
fn a_grantor_that_is_no_slower_than_usual_is_not_replaced() {
    let (mut server, trip) = (Server::new(), 2 * PATIENCE);
    let mut asks_others = || {
        server.now += TICK;
        server.visit(0, &[[1, 2]]);
        let (round, servers) = server.probe().unwrap();
        server.now += trip;
        let again = server.probe();
        for (round, servers) in [(round, servers)].into_iter().chain(again.clone()) {
            servers.into_iter().for_each(|grantor| _ = server.answer(round, grantor, GOOD_MS));
        }
        again.is_some()
    };
    let asked = Vec::from_iter((0..100).map(|_| asks_others()));
    assert!(asked[0] && !asked[30..].contains(&true), "{asked:?}");
}
