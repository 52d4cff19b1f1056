//! A machine goes back to a snapshot that includes its memory. Nothing tells it so: no connection closes, and
//! packets that were on their way to it still arrive. `TRELLIS_SEEDS` is as in `random`.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use trellis_types::ServerId;

use super::cluster::{Cluster, GROUP, Revert, ms};
use super::majorities::{RESUMES_WITHIN, at_rest};
use super::random::{GROUPS, Trial, seeds};
use crate::Urgency;

/// The least time from a snapshot to its return that the guarantees cover.
const SPAN: Duration = ms(3000);

fn wait_until_rebuilt(cluster: &mut Cluster) {
    cluster.wait_until("all answer", |c| {
        c.set_replicas(GROUP, &[0, 1, 2]);
        (0..3).all(|server| c.answers(server))
    });
    cluster.write();
    assert!((0..3).all(|server| cluster.groups(server).forked().next().is_none()));
}

/// Every combination of the cluster's size, whether the victim leads, and what its clock does.
fn cases() -> impl Iterator<Item = (usize, usize, Revert)> + Clone {
    let victims = [3, 4, 5, 9].into_iter().flat_map(|size| [(size, 0), (size, 1)]);
    victims.flat_map(|(size, at)| [Revert::WithClock, Revert::WithoutClock].map(|c| (size, at, c)))
}

/// Server 2 misses a write, and the only other replica that has it is then away.
#[test]
fn it_neither_votes_nor_grants_for_a_replica_that_missed_a_write() {
    for ((size, victim, how), is_restarted) in cases().flat_map(|it| [(it, false), (it, true)]) {
        let [mut cluster, snapshot] = [(); 2].map(|()| at_rest(size, None, 1));
        if is_restarted {
            cluster.kill(2)
        } else {
            cluster.isolate(2)
        }
        cluster.write();
        cluster.run_for(SPAN);
        cluster.kill(1 - victim);
        cluster.revert(victim, snapshot, how);
        cluster.cuts.clear();
        if is_restarted {
            cluster.reboot(2);
        }
        assert_eq!(cluster.try_write(GROUP, ms(8000)), None, "server {victim} of {size}, {how:?}");
        cluster.start(1 - victim);
        wait_until_rebuilt(&mut cluster);
    }
}

/// Until it wakes, it hears the empty directory and may take that for its notary.
#[test]
fn a_server_on_a_bare_mount_point_does_not_vouch_for_it() {
    for (seed, (size, victim, how)) in seeds().zip(cases().cycle()) {
        println!("seed {seed}");
        let [mut cluster, snapshot] = [(); 2].map(|()| at_rest(size, None, seed));
        cluster.isolate(2);
        cluster.write();
        cluster.run_for(SPAN);
        let mate = 1 - victim;
        (0..size).filter(|&server| server != 2).for_each(|server| cluster.kill(server));
        let own = cluster.servers[mate].disk.clone();
        cluster.run_for(ms(100));
        cluster.cuts.clear();
        cluster.revert(victim, snapshot, how);
        cluster.servers[mate].volume = 1;
        cluster.restart_with(mate, Default::default());
        if cluster.rng.random() {
            cluster.reboot(2);
        }
        assert_eq!(cluster.try_write(GROUP, ms(8000)), None, "server {victim} of {size}, {how:?}");
        cluster.servers[mate].volume = 0;
        cluster.restart_with(mate, own);
        (3..size).for_each(|server| cluster.start(server));
        wait_until_rebuilt(&mut cluster);
    }
}

#[test]
#[should_panic(expected = "would answer at")]
fn known_issue_120_a_snapshot_from_a_moment_ago_is_found_out_too() {
    let [mut cluster, snapshot] = [(); 2].map(|()| at_rest(3, None, 1));
    cluster.isolate(2);
    cluster.write();
    cluster.kill(1);
    cluster.revert(0, snapshot, Revert::WithClock);
    cluster.cuts.clear();
    assert_eq!(cluster.try_write(GROUP, ms(8000)), None);
}

/// It is asked to write before it has heard anybody, and its followers have had other entries in that place.
#[test]
fn a_leader_that_has_gone_back_forks_no_log() {
    for (size, _, how) in cases() {
        let [mut cluster, snapshot] = [(); 2].map(|()| at_rest(size, None, 1));
        cluster.write();
        cluster.run_for(SPAN);
        cluster.revert(0, snapshot, how);
        _ = cluster.propose(0, GROUP, Urgency::Prompt);
        assert!(cluster.write() < RESUMES_WITHIN);
        wait_until_rebuilt(&mut cluster);
    }
}

#[test]
fn it_is_found_out_although_its_log_has_grown_longer_than_the_one_that_was_lost() {
    for restarts in [false, true] {
        let [mut cluster, snapshot] = [(); 2].map(|()| at_rest(5, None, 1));
        let incarnation = cluster.groups(0).incarnation();
        cluster.kill(2);
        cluster.write();
        cluster.run_for(SPAN);
        cluster.kill(1);
        cluster.revert(0, snapshot, Revert::WithClock);
        cluster.isolate(0);
        while cluster.propose(0, GROUP, Urgency::Prompt).is_ok() {
            cluster.run_for(ms(3));
        }
        if restarts {
            cluster.kill(0);
            cluster.start(0);
        }
        cluster.cuts.clear();
        (2..5).for_each(|server| cluster.reboot(server));
        assert_eq!(cluster.try_write(GROUP, ms(8000)), None);
        assert_ne!(cluster.groups(0).incarnation(), incarnation);
        cluster.start(1);
        wait_until_rebuilt(&mut cluster);
    }
}

/// The cut-off replica's connection has kept all that it sent meanwhile, and delivers it in order.
#[test]
fn a_backlog_of_heartbeats_does_not_hide_the_time_that_has_passed() {
    let [mut cluster, snapshot] = [(); 2].map(|()| at_rest(3, None, 1));
    cluster.isolate(2);
    cluster.wiretap = Some(Vec::new());
    cluster.write();
    cluster.run_for(SPAN);
    cluster.kill(1);
    cluster.revert(0, snapshot, Revert::WithClock);
    cluster.cuts.clear();
    let sent = cluster.wiretap.take().unwrap();
    for (from, to, bytes) in sent.into_iter().filter(|&(from, to, _)| (from, to) == (2, 0)) {
        cluster.transmit(from, to, bytes);
    }
    assert_eq!(cluster.try_write(GROUP, ms(8000)), None);
    assert_eq!(cluster.groups(0).awaited_witnesses(), [ServerId(1)]);
}

#[test]
fn one_of_two_voters_does_not_answer_by_the_lease_in_its_snapshot() {
    let [mut cluster, snapshot] = [(); 2].map(|()| Cluster::with_group(2, &[0, 1]));
    cluster.write();
    cluster.run_for(SPAN);
    cluster.revert(1, snapshot, Revert::WithClock);
    assert!(cluster.answers(1) && !cluster.would_be_confirmed(1, GROUP));
}

#[test]
fn it_does_not_vouch_for_an_old_disk_as_one_that_takes_part() {
    let [mut cluster, snapshot] = [(); 2].map(|()| at_rest(4, None, 1));
    let old = cluster.servers[0].disk.clone();
    cluster.kill(2);
    cluster.write();
    cluster.run_for(SPAN);
    [0, 1].into_iter().for_each(|server| cluster.kill(server));
    cluster.revert(3, snapshot, Revert::WithClock);
    cluster.servers[0].disk = old;
    [0, 2].into_iter().for_each(|server| cluster.reboot(server));
    cluster.assert_waits(0, &[1]);
}

/// Servers 0 and 3 share no group. Both go back with their clocks, to before a write of which only they and server 1 heard.
/// Server 1 is then dead, and server 2 has yet to start.
fn after_two_go_back(size: usize) -> Cluster {
    let [mut cluster, first, second] = [(); 3].map(|()| at_rest(size, None, 1));
    cluster.kill(2);
    cluster.cut_off(&[0, 1, 3]);
    cluster.write();
    cluster.run_for(SPAN);
    cluster.kill(1);
    cluster.cuts.clear();
    cluster.revert(0, first, Revert::WithClock);
    cluster.revert(3, second, Revert::WithClock);
    cluster
}

#[test]
fn one_clock_that_has_jumped_outweighs_a_peer_that_went_back_too() {
    for (size, hears_the_rest) in [(4, true), (5, true), (4, false), (5, false)] {
        let mut cluster = after_two_go_back(size);
        if !hears_the_rest {
            // Server 3 then never learns that it has gone back.
            cluster.cuts.extend([2, 4].into_iter().flat_map(|other| [(3, other), (other, 3)]));
        }
        cluster.start(2);
        assert_eq!(cluster.try_write(GROUP, ms(8000)), None, "{size}, {hears_the_rest}");
        assert_eq!(cluster.groups(0).awaited_witnesses(), [ServerId(1)]);
        cluster.cuts.clear();
        cluster.start(1);
        wait_until_rebuilt(&mut cluster);
    }
}

#[test]
fn a_new_clock_is_not_trusted_on_the_word_of_one_peer_while_another_is_up() {
    let mut cluster = after_two_go_back(5);
    cluster.servers[4].link_delay = ms(300);
    cluster.reboot(2);
    assert_eq!(cluster.try_write(GROUP, ms(8000)), None);
    cluster.start(1);
    wait_until_rebuilt(&mut cluster);
}

/// No other clock has kept running. To the three this is two deaths and a reboot, after which they must serve.
#[test]
#[should_panic(expected = "would answer at")]
fn known_issue_3601_two_machines_that_go_back_are_found_out_though_all_others_have_rebooted() {
    let mut cluster = after_two_go_back(4);
    cluster.reboot(2);
    assert_eq!(cluster.try_write(GROUP, ms(8000)), None);
}

#[test]
fn two_that_keep_running_serve_with_one_that_reboots_after_two_deaths() {
    let mut cluster = at_rest(4, None, 1);
    [1, 2].into_iter().for_each(|server| cluster.kill(server));
    cluster.reboot(2);
    cluster.assert_all_serve("two deaths and a reboot");
}

#[test]
fn two_servers_that_were_only_paused_with_their_clocks_serve_again() {
    for size in [3, 4, 5, 9] {
        let [mut cluster, first, second] = [(); 3].map(|()| at_rest(size, None, 1));
        [0, size - 1].into_iter().for_each(|server| cluster.freeze(server, 2 * SPAN));
        cluster.run_for(SPAN);
        cluster.revert(0, first, Revert::WithClock);
        cluster.revert(size - 1, second, Revert::WithClock);
        cluster.assert_all_serve(&format!("{size} servers"));
        assert_eq!(cluster.counts.snapshots, 0);
    }
}

#[test]
fn a_server_that_was_only_paused_keeps_its_replicas() {
    let mut cluster = at_rest(3, None, 1);
    let (incarnation, boot_id) = (cluster.groups(0).incarnation(), cluster.groups(0).boot_id());
    cluster.freeze(0, SPAN);
    cluster.write();
    cluster.run_for(SPAN);
    assert!(cluster.answers(0));
    assert_eq!((cluster.groups(0).incarnation(), cluster.counts.snapshots), (incarnation, 0));
    assert_ne!(cluster.groups(0).boot_id(), boot_id);
}

#[test]
fn neither_a_cut_nor_a_peers_reboot_wakes_a_server() {
    let mut cluster = at_rest(3, None, 1);
    let boot_id = cluster.groups(0).boot_id();
    cluster.isolate(0);
    cluster.run_for(ms(30_000));
    cluster.cuts.clear();
    for peer in [1, 2] {
        cluster.run_for(ms(1000));
        cluster.reboot(peer);
    }
    wait_until_rebuilt(&mut cluster);
    assert_eq!(cluster.groups(0).boot_id(), boot_id);
}

#[test]
fn a_link_on_which_every_pass_is_stale_still_carries_entries() {
    let mut cluster = at_rest(3, None, 1);
    cluster.servers[2].link_delay = ms(600);
    cluster.run_for(SPAN);
    cluster.write();
    cluster.wait_until("it has the write", |c| c.state(2, GROUP) == c.state(0, GROUP));
}

/// Cuts links, restarts servers and loses packets at random, under load.
fn stir(trial: &mut Trial) {
    let cluster = &mut trial.cluster;
    let (size, share) = (cluster.servers.len(), cluster.rng.random());
    let inside = Vec::from_iter((0..size).filter(|_| cluster.rng.random_bool(share)));
    cluster.cuts.clear();
    cluster.cut_off(&inside);
    cluster.mishaps = [0.0, 0.0, 0.1][cluster.rng.random_range(0..3)];
    for server in 0..size {
        if cluster.rng.random_bool(0.15) {
            cluster.kill(server);
            if cluster.rng.random() { cluster.reboot(server) } else { cluster.start(server) }
        }
    }
    let steps = [1, 10, 40, 100][cluster.rng.random_range(0..4)];
    trial.load(steps);
}

#[test]
fn a_machine_that_goes_back_amid_random_faults_never_loses_a_write() {
    for seed in seeds() {
        println!("seed {seed}");
        let victim = seed as usize % 3;
        let [mut trial, snapshot] = [(); 2].map(|()| {
            let mut cluster = Cluster::new([3, 4, 5, 6, 9][seed as usize % 5], seed);
            cluster.create(GROUPS[0], &[0, 1, 2]);
            let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2])]);
            let mut trial = Trial { cluster, placement, has_read_replicas: false };
            trial.recover();
            (0..seed % 4).for_each(|_| stir(&mut trial));
            trial
        });
        let mut others = Vec::from_iter((0..3).filter(|&server| server != victim));
        others.shuffle(&mut trial.cluster.rng);
        trial.cluster.cuts.clear();
        trial.cluster.isolate(others[0]);
        trial.load(60);
        while trial.cluster.now < snapshot.cluster.now + SPAN {
            stir(&mut trial);
        }
        let how =
            [Revert::WithClock, Revert::WithClock, Revert::WithoutClock][seed as usize / 3 % 3];
        trial.cluster.revert(victim, snapshot.cluster, how);
        trial.cluster.cuts.clear();
        trial.cluster.isolate(others[1]);
        trial.load(60);
        (0..4).for_each(|_| stir(&mut trial));
        trial.recover();
    }
}

/// Its peers have heard a later boot since, so no echo gives it away. The host draws its numbers for requests from this id.
#[test]
fn two_runs_from_a_snapshot_of_a_server_that_had_heard_nobody_differ() {
    let [mut cluster, snapshot] = [(); 2].map(|()| {
        let mut cluster = at_rest(5, None, 1);
        cluster.kill(0);
        cluster.start(0);
        cluster
    });
    let name = |cluster: &Cluster| {
        let pass = cluster.groups(0).pass_for(ServerId(1)).unwrap();
        (cluster.groups(0).run_id(), pass.sender)
    };
    let unheard = name(&cluster);
    cluster.run_for(SPAN);
    let first = name(&cluster);
    cluster.kill(0);
    cluster.start(0);
    cluster.run_for(SPAN);
    cluster.revert(0, snapshot, Revert::WithClock);
    cluster.wait_until("it trusts a clock", |c| {
        c.groups(0).pass_for(ServerId(1)).unwrap().reading.is_some()
    });
    let second = name(&cluster);
    for (a, b) in [(unheard, first), (unheard, second), (first, second)] {
        assert!(a.0 != b.0 && a.1 != b.1, "{a:?} and {b:?}");
    }
    wait_until_rebuilt(&mut cluster);
}
