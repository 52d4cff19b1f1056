//! A live majority serves by itself: the table of faults in docs/guarantees.md, for every choice of the
//! servers that fail.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_types::{PartitionId, ServerId};

use super::cluster::{Cluster, GROUP, ids, ms};
use crate::RequiredWitnesses;

pub const RESUMES_WITHIN: Duration = ms(3000);
/// Longer than a silent notary is kept in these tests.
pub const LONG: Duration = ms(14_000);

/// A cluster whose first three servers have the group, and in which all have chosen their notaries.
pub fn at_rest(size: usize, zones: Option<usize>, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(size, seed);
    cluster.zones = zones;
    cluster.cut_power(|_| false);
    let mut cluster = cluster.and_group(&[0, 1, 2]);
    cluster.run_for(ms(1000));
    cluster
}

type Fault = fn(&mut Cluster, usize, usize, Duration);

/// Strikes clusters of each size with `fault`, which is given two servers and a pause. If two voters can still
/// save, `check` is then given the cluster and the case's description.
fn strike(sizes: &[usize], fault: Fault, mut check: impl FnMut(&mut Cluster, &str)) {
    for &size in sizes {
        let pairs = (0..size).flat_map(|a| (0..size).map(move |b| (a, b))).filter(|(a, b)| a != b);
        let cases = pairs.flat_map(|pair| [ms(0), ms(600), LONG].map(|pause| (pair, pause)));
        for (seed, ((a, b), pause)) in cases.enumerate() {
            let mut cluster = at_rest(size, Some(3), seed as u64);
            fault(&mut cluster, a, b, pause);
            let can_save =
                |&s: &usize| cluster.is_running(s) && cluster.servers[s].sync_time < LONG;
            if (0..3).filter(can_save).count() >= 2 {
                check(
                    &mut cluster,
                    &format!("servers {a} and {b} of {size}, with a pause of {pause:?}"),
                );
            }
        }
    }
}

fn assert_serves(sizes: &[usize], fault: Fault) {
    strike(sizes, fault, |cluster, case| {
        assert!(cluster.try_write(GROUP, RESUMES_WITHIN).is_some(), "{case}")
    });
}

/// For clusters that are too small to have a witness to spare. Each size comes with how many of its cases wait.
fn assert_some_wait(expected: &[(usize, usize)], fault: Fault) {
    let count_waits = |&(size, _): &(usize, usize)| {
        let mut waits = 0;
        strike(&[size], fault, |cluster, case| {
            waits += usize::from(cluster.serves_or_says_why(case))
        });
        (size, waits)
    };
    assert_eq!(Vec::from_iter(expected.iter().map(count_waits)), expected);
}

impl Cluster {
    /// Checks that a write is saved, or else that some replica waits for servers that are down, and that a write is
    /// saved once those have started. Returns whether any was waited for.
    pub fn serves_or_says_why(&mut self, case: &str) -> bool {
        if self.try_write(GROUP, RESUMES_WITHIN).is_some() {
            return false;
        }
        let waiting = (0..3).filter(|&s| self.is_running(s) && !self.groups(s).is_admitted());
        let awaited = BTreeSet::from_iter(waiting.flat_map(|s| self.groups(s).awaited_witnesses()));
        assert!(!awaited.is_empty(), "{case}");
        for server in awaited.into_iter().map(|id| id.0 as usize) {
            assert!(!self.is_running(server), "{case}");
            self.start(server);
        }
        assert!(self.try_write(GROUP, RESUMES_WITHIN).is_some(), "{case}");
        true
    }

    /// Restarts the running servers together, apart from those that go missing.
    pub fn cut_power(&mut self, is_missing: impl Fn(usize) -> bool) {
        let running = Vec::from_iter((0..self.servers.len()).filter(|&s| self.is_running(s)));
        running.iter().for_each(|&server| self.kill(server));
        running.into_iter().filter(|&server| !is_missing(server)).for_each(|s| self.reboot(s));
    }
}

/// Stops every server, beginning with `first` and ending with `last`, and starts all others again.
fn stop_in_turn(
    cluster: &mut Cluster,
    first: usize,
    last: usize,
    stop: impl Fn(&mut Cluster, usize),
) {
    let size = cluster.servers.len();
    let others = (first..first + size).map(|at| at % size).filter(|&server| server != last);
    others.clone().chain([last]).for_each(|server| stop(cluster, server));
    others.for_each(|server| cluster.start(server));
}

fn end_in_turn(cluster: &mut Cluster, first: usize, last: usize, pause: Duration) {
    stop_in_turn(cluster, first, last, |cluster, server| {
        cluster.hang_up(server);
        cluster.run_for(pause.clamp(ms(300), ms(3000)));
    });
}

#[test]
fn it_serves_without_the_last_of_servers_that_ended_in_turn() {
    assert_serves(&[6, 9], end_in_turn);
    assert_some_wait(&[(4, 36), (5, 60)], end_in_turn);
}

#[test]
fn it_serves_without_the_last_of_servers_that_fell_silent_in_turn() {
    let fault: Fault = |cluster, a, b, pause| {
        stop_in_turn(cluster, a, b, |cluster, server| {
            cluster.kill(server);
            cluster.run_for(ms(400 + 150 * a as u64) + pause.min(ms(1200)));
        });
    };
    assert_serves(&[6, 9], fault);
    assert_some_wait(&[(4, 36), (5, 60)], fault);
}

#[test]
fn it_serves_without_one_after_an_orderly_stop_of_all_beside_a_server_that_was_down() {
    let fault: Fault = |cluster, a, b, pause| {
        stop_in_turn(cluster, a, b, |cluster, server| {
            cluster.act(server, |process| process.groups.leave());
            cluster.run_for(ms(10));
            cluster.hang_up(server);
            cluster.run_for(if server == a { pause.min(ms(3000)) } else { ms(0) });
        });
    };
    assert_serves(&[6], fault);
    assert_some_wait(&[(4, 36), (5, 60)], fault);
}

#[test]
fn it_serves_after_two_are_cut_off_and_one_of_them_dies() {
    assert_serves(&[4, 5, 6, 9], |cluster, a, b, pause| {
        cluster.cut_off(&[a, b]);
        cluster.run_for(pause);
        cluster.hang_up(a);
        cluster.run_for(pause);
        cluster.cuts.clear();
    });
}

#[test]
fn it_serves_after_a_restart_and_a_cut_beside_a_hung_disk() {
    assert_serves(&[3, 4, 5, 6, 9], |cluster, a, b, pause| {
        cluster.servers[a].sync_time = 100 * LONG;
        cluster.write();
        cluster.run_for(pause);
        cluster.hang_up(b);
        cluster.run_for(LONG);
        cluster.start(b);
        assert!(cluster.write() < RESUMES_WITHIN);
        cluster.isolate(b);
        cluster.run_for(LONG);
        cluster.cuts.clear();
    });
}

#[test]
fn it_serves_after_a_disk_hangs_while_another_server_is_down() {
    assert_serves(&[4, 5, 6], |cluster, a, b, pause| {
        cluster.hang_up(b);
        cluster.run_for(pause);
        cluster.servers[a].sync_time = 100 * LONG;
        cluster.start(b);
        cluster.write();
    });
}

#[test]
fn it_serves_after_two_power_cuts_from_which_a_server_does_not_return() {
    let fault: Fault = |cluster, a, _, pause| {
        cluster.cut_power(|server| server == a);
        cluster.run_for(pause);
        cluster.cut_power(|_| false);
    };
    assert_serves(&[6, 9], fault);
    assert_some_wait(&[(4, 36), (5, 60)], fault);
}

fn cut_power_while_one_is_down(cluster: &mut Cluster, down: usize, lost: usize, pause: Duration) {
    cluster.kill(down);
    cluster.run_for(pause.min(ms(2000)));
    cluster.cut_power(|server| server == lost);
    cluster.start(down);
}

#[test]
fn it_serves_after_a_power_cut_that_brings_one_server_back_and_loses_another() {
    assert_serves(&[6, 9], cut_power_while_one_is_down);
    assert_some_wait(&[(4, 36), (5, 60)], cut_power_while_one_is_down);
}

#[test]
fn twelve_or_more_serve_after_two_power_cuts_from_which_a_zone_or_a_server_does_not_return() {
    for (size, lost) in (12..=19).chain([40]).flat_map(|size| (0..3).map(move |lost| (size, lost)))
    {
        for (period, pause) in [(3, ms(0)), (3, ms(600)), (3, RESUMES_WITHIN), (size, ms(600))] {
            let mut cluster = at_rest(size, Some(3), lost as u64);
            cluster.cut_power(|server| server % period == lost);
            cluster.run_for(pause);
            cluster.cut_power(|_| false);
            let is_saved = cluster.try_write(GROUP, RESUMES_WITHIN).is_some();
            let waits = |s| cluster.is_running(s) && !cluster.groups(s).is_admitted();
            assert!(
                is_saved && !(0..size).any(waits),
                "{lost} in {period} of {size}, after {pause:?}"
            );
        }
    }
}

#[test]
fn a_small_cluster_may_wait_after_power_cuts_from_which_a_zone_does_not_return() {
    assert_some_wait(&[(6, 90), (7, 126), (8, 126), (9, 216)], |cluster, a, _, pause| {
        cluster.cut_power(|server| server % 3 == a % 3);
        cluster.run_for(pause);
        cluster.cut_power(|_| false);
    });
}

#[test]
fn it_serves_after_a_power_cut_from_which_two_servers_do_not_return() {
    let fault: Fault = |cluster, a, b, _| cluster.cut_power(|server| [a, b].contains(&server));
    assert_serves(&[8, 9], fault);
    assert_some_wait(&[(6, 72), (7, 108)], fault);
}

#[test]
fn it_serves_after_a_power_cut_from_which_a_server_returns_empty() {
    assert_serves(&[3, 4, 5, 6, 9], |cluster, a, _, _| {
        cluster.cut_power(|server| server == a);
        cluster.restart_with(a, Default::default());
    });
}

#[test]
fn it_serves_after_two_die_together_and_one_returns() {
    assert_serves(&[4, 5, 6, 9], |cluster, a, b, pause| {
        [a, b].into_iter().for_each(|server| cluster.hang_up(server));
        cluster.run_for(pause);
        cluster.start(b);
    });
}

#[test]
fn it_serves_after_one_is_cut_off_for_long_and_then_another_in_its_place() {
    assert_serves(&[4, 5, 6, 9], |cluster, a, b, pause| {
        cluster.isolate(a);
        cluster.run_for(LONG);
        cluster.isolate(b);
        cluster.run_for(pause);
        cluster.cuts.clear();
        cluster.isolate(b);
    });
}

#[test]
fn it_serves_after_restarts_beside_servers_that_died_long_ago_and_long_apart() {
    assert_serves(&[4, 5, 6, 9], |cluster, a, b, _| {
        for dead in [a, b] {
            cluster.kill(dead);
            cluster.run_for(LONG);
            cluster.cut_power(|_| false);
            cluster.run_for(RESUMES_WITHIN);
        }
    });
}

#[test]
fn it_serves_after_two_die_together_for_good() {
    assert_serves(&[5, 6, 9], |cluster, a, b, _| [a, b].into_iter().for_each(|s| cluster.kill(s)));
}

#[test]
#[should_panic(expected = "of 4, with a pause")]
fn known_issue_606_four_serve_after_two_die_together_for_good() {
    assert_serves(&[4], |cluster, a, b, _| [a, b].into_iter().for_each(|s| cluster.kill(s)));
}

#[test]
#[should_panic(expected = "of 3, with a pause")]
fn known_issue_606_three_serve_after_a_power_cut_from_which_a_server_does_not_return() {
    assert_serves(&[3], |cluster, a, _, _| cluster.cut_power(|server| server == a));
}

#[test]
#[should_panic(expected = "of 3, with a pause")]
fn known_issue_606_three_serve_after_one_hangs_up_for_a_moment_and_another_dies() {
    assert_serves(&[3], |cluster, a, b, _| {
        cluster.hang_up(a);
        cluster.run_for(ms(400));
        cluster.kill(b);
        cluster.start(a);
    });
}

#[test]
fn it_serves_after_two_end_and_all_others_restart_a_moment_later() {
    let fault: Fault = |cluster, a, b, _| {
        [a, b].into_iter().for_each(|server| cluster.hang_up(server));
        cluster.run_for(ms(300));
        cluster.cut_power(|_| false);
    };
    assert_serves(&[9], fault);
    assert_some_wait(&[(5, 1), (6, 72)], fault);
}

#[test]
fn it_serves_after_a_zone_dies() {
    assert_serves(&[3, 5, 6, 9], |cluster, a, _, _| {
        (a % 3..cluster.servers.len()).step_by(3).for_each(|server| cluster.kill(server));
    });
}

#[test]
fn it_serves_among_nine_without_any_three_voters_of_the_metadata_even_after_a_restart() {
    let choices = [[2, 3, 4], [2, 5, 6], [3, 4, 5]].into_iter();
    for (dead, pause) in choices.flat_map(|dead| [(dead, ms(0)), (dead, ms(2000))]) {
        let mut cluster = Cluster::with_group(9, &[0, 1, 2]);
        let dispensable = ids(&[2, 3, 4, 5, 6]).into_iter().collect();
        let required = RequiredWitnesses { dispensable, ..Default::default() };
        (0..9).for_each(|at| cluster.act(at, |p| p.groups.require_witnesses(required.clone())));
        cluster.run_for(ms(1000));
        dead.into_iter().for_each(|server| cluster.kill(server));
        assert!(cluster.write() < RESUMES_WITHIN);
        cluster.run_for(pause);
        cluster.cut_power(|_| false);
        // Until the dead deputies have been dropped, there is no witness to spare.
        assert!(!cluster.serves_or_says_why(&format!("{dead:?}")) || pause.is_zero(), "{dead:?}");
    }
}

#[test]
fn it_serves_among_nine_without_the_metadatas_majority_although_its_voters_are_partners() {
    const METADATA: PartitionId = PartitionId(77);
    let zones = [None, Some(3)];
    for (zones, voters) in zones.into_iter().flat_map(|zones| {
        [[0, 1, 2, 3, 4], [0, 2, 3, 4, 5], [0, 2, 5, 6, 7], [2, 3, 4, 5, 6]]
            .map(|voters| (zones, voters))
    }) {
        // Server 2 always dies, so that the other two replicas need their notaries.
        let others = Vec::from_iter(voters.into_iter().filter(|&voter| voter > 2));
        let pairs = others.iter().flat_map(|&a| others.iter().map(move |&b| (a, b)));
        for (a, b) in pairs.filter(|(a, b)| a < b) {
            let mut cluster = Cluster::new(9, 1);
            cluster.zones = zones;
            cluster.cut_power(|_| false);
            let mut cluster = cluster.and_group(&[0, 1, 2]);
            cluster.create(METADATA, &voters);
            let dispensable = ids(&voters).into_iter().collect();
            let required = RequiredWitnesses { dispensable, ..Default::default() };
            (0..9).for_each(|at| cluster.act(at, |p| p.groups.require_witnesses(required.clone())));
            cluster.run_for(ms(1000));
            [2, a, b].into_iter().for_each(|server| cluster.kill(server));
            let is_saved = cluster.try_write(GROUP, RESUMES_WITHIN).is_some();
            assert!(is_saved, "without 2, {a} and {b} of {voters:?}, with zones {zones:?}");
        }
    }
}

#[test]
fn a_group_with_all_of_its_voters_elects_and_saves_without_any_notary() {
    let mut cluster = Cluster::with_group(9, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    (3..9).for_each(|server| cluster.kill(server));
    cluster.write();
    cluster.isolate(0);
    cluster.run_for(LONG);
    cluster.cuts.clear();
    assert!(cluster.write() < RESUMES_WITHIN);
}

#[test]
fn two_replicas_with_too_few_notaries_say_whom_they_wait_for_and_resume_with_any_of_them() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    [2, 3].into_iter().for_each(|server| cluster.kill(server));
    assert_eq!(cluster.try_write(GROUP, LONG), None);
    for server in [0, 1] {
        assert!(cluster.answers(server));
        assert_eq!(cluster.groups(server).awaited_witnesses(), ids(&[2, 3]));
    }
    cluster.start(3);
    assert!(cluster.write() < RESUMES_WITHIN);
    assert_eq!(cluster.groups(0).awaited_witnesses(), []);
}

#[test]
fn it_serves_after_two_of_five_die_while_a_third_is_being_drained() {
    let mut cluster = at_rest(5, None, 1);
    let required = RequiredWitnesses { draining: [ServerId(4)].into(), ..Default::default() };
    (0..5).for_each(|at| cluster.act(at, |p| p.groups.require_witnesses(required.clone())));
    cluster.run_for(ms(1000));
    [2, 3].into_iter().for_each(|server| cluster.hang_up(server));
    assert!(cluster.write() < RESUMES_WITHIN);
    cluster.run_for(RESUMES_WITHIN);
    cluster.cut_power(|_| false);
    assert!(cluster.write() < RESUMES_WITHIN);
}

#[test]
fn a_server_that_could_not_go_on_without_a_draining_notary_drops_it_in_time() {
    let mut cluster = at_rest(4, None, 1);
    let required = RequiredWitnesses { draining: [ServerId(3)].into(), ..Default::default() };
    (0..4).for_each(|at| cluster.act(at, |p| p.groups.require_witnesses(required.clone())));
    for server in [2, 3] {
        cluster.run_for(ms(1000));
        cluster.hang_up(server);
    }
    assert!(cluster.write() < RESUMES_WITHIN);
}

#[test]
fn it_serves_after_two_die_long_apart_although_all_others_restarted_in_between() {
    let mut cluster = at_rest(4, None, 1);
    cluster.kill(3);
    for server in 0..3 {
        cluster.run_for(LONG / 4);
        cluster.hang_up(server);
        cluster.start(server);
    }
    cluster.run_for(LONG / 4);
    cluster.kill(2);
    assert!(cluster.write() < RESUMES_WITHIN);
}

#[test]
fn a_server_that_is_emptied_after_most_have_died_one_by_one_gets_notaries() {
    let mut cluster = at_rest(6, None, 1);
    for server in 3..6 {
        cluster.kill(server);
        cluster.run_for(LONG);
    }
    cluster.restart_with(1, Default::default());
    cluster.run_for(LONG);
    cluster.kill(2);
    assert!(cluster.write() < RESUMES_WITHIN);
}

#[test]
fn an_outage_outlasts_restarts_that_come_quickly_or_before_the_network() {
    for cut in [ms(0), ms(3000)] {
        let mut cluster = at_rest(4, None, 1);
        cluster.hang_up(3);
        cluster.run_for(LONG);
        for server in 0..3 {
            cluster.hang_up(server);
            cluster.isolate(server);
            cluster.start(server);
            cluster.run_for(cut);
            cluster.cuts.clear();
            cluster.run_for(ms(500));
        }
        assert!((0..3).all(|server| cluster.groups(server).down_for(ServerId(3)) >= LONG));
    }
}
