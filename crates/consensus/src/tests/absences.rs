//! Committees that follow deaths: fast enough for a pause soon after, and not too fast for a slow power cut.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::cluster::{Cluster, GROUP, Revert, ms};
use super::majorities::{LONG, RESUMES_WITHIN, at_rest};
use super::random::seeds;

impl Cluster {
    /// Checks that every running server takes part, and that a write is saved if two replicas run.
    pub fn assert_all_serve(&mut self, case: &str) {
        self.run_for(RESUMES_WITHIN);
        let running = Vec::from_iter((0..self.servers.len()).filter(|&s| self.is_running(s)));
        for &server in &running {
            let groups = self.groups(server);
            let is_stuck = !groups.is_admitted() || groups.lacks_notaries();
            assert!(!is_stuck, "{case}: {server} waits for {:?}", groups.awaited_witnesses());
        }
        if running.iter().filter(|&&server| server < 3).count() >= 2 {
            assert!(self.try_write(GROUP, RESUMES_WITHIN).is_some(), "{case}");
        }
    }
}

#[test]
fn it_serves_after_a_power_cut_that_takes_seconds_to_reach_every_server() {
    for (size, seed) in
        [6, 7, 8, 9, 11, 12, 13, 15].into_iter().flat_map(|n| (0..12).map(move |s| (n, s)))
    {
        let mut cluster = at_rest(size, Some(3), seed);
        let mut order = Vec::from_iter(0..size);
        order.shuffle(&mut cluster.rng);
        let last = order[size - 1];
        let lost = match size {
            ..8 => vec![last],
            12.. if seed % 2 == 0 => Vec::from_iter((last % 3..size).step_by(3)),
            _ => order[size - 2..].to_vec(),
        };
        if seed % 4 == 0 {
            order.sort_by_key(|server| lost.contains(server));
        }
        let gap = ms(cluster.rng.random_range(300..1000));
        for &server in &order {
            if seed % 3 == 0 {
                cluster.act(server, |process| process.groups.leave());
                cluster.run_for(ms(10));
            }
            if seed % 3 == 2 {
                cluster.kill(server)
            } else {
                cluster.hang_up(server)
            }
            cluster.run_for(gap);
        }
        (0..size).filter(|server| !lost.contains(server)).for_each(|s| cluster.reboot(s));
        cluster.assert_all_serve(&format!("{order:?}, {gap:?} apart, without {lost:?}"));
    }
}

#[test]
fn it_serves_after_a_zone_dies_and_servers_of_another_are_paused() {
    for (size, dead, paused) in
        (6..=12).flat_map(|n| (0..6).map(move |at| (n, at % 3, (at + 1 + at / 3) % 3)))
    {
        let mut cluster = at_rest(size, Some(3), 1);
        (dead..size).step_by(3).for_each(|server| cluster.kill(server));
        cluster.run_for(ms(3000));
        (paused..size).step_by(3).take(2).for_each(|server| cluster.freeze(server, ms(2000)));
        cluster.run_for(ms(2000));
        cluster.assert_all_serve(&format!("zones {dead} and {paused} of {size} servers"));
    }
}

#[test]
fn it_serves_after_a_restart_long_after_a_death_beside_a_slow_or_full_disk() {
    for (size, is_full) in [3, 4, 5].into_iter().flat_map(|size| [(size, false), (size, true)]) {
        let mut cluster = at_rest(size, Some(3), 1);
        match is_full {
            true => cluster.act(1, |process| process.groups.set_disk_full(true)),
            false => cluster.servers[1].sync_time = ms(300),
        }
        cluster.kill(2);
        cluster.run_for(LONG);
        cluster.act(1, |process| process.groups.set_disk_full(false));
        cluster.cut_power(|_| false);
        cluster.assert_all_serve(&format!("{size} servers, {is_full}"));
    }
}

#[test]
fn dead_notaries_are_replaced_though_every_disk_is_slow() {
    for (size, sync_ms) in [12, 18].into_iter().flat_map(|n| [150, 300, 600].map(|it| (n, it))) {
        let mut cluster = at_rest(size, Some(3), 1);
        cluster.servers.iter_mut().for_each(|server| server.sync_time = ms(sync_ms));
        cluster.kill(2);
        cluster.run_for(ms(3000 + 10 * sync_ms));
        for server in (0..size).filter(|&server| server != 2) {
            let is_replaced = cluster.groups(server).notaries().iter().all(|id| id.0 != 2);
            assert!(is_replaced, "at {server} of {size}, with syncs of {sync_ms} ms");
        }
    }
}

/// A zone is cut off, and then reaches only two servers of another. Both of those go back, with their memory or without,
/// and meet only the third zone.
fn roll_two_back_after_an_absence(seed: u64, ways: [Option<Revert>; 2]) {
    let size = 5 + seed as usize % 5;
    let zone = |first: usize| Vec::from_iter((first..size).step_by(3));
    let [mut cluster, first, second] = [(); 3].map(|()| {
        let mut cluster = at_rest(size, Some(3), seed);
        cluster.cut_off(&zone(0));
        let span = ms(cluster.rng.random_range(0..4000));
        cluster.run_for(span);
        cluster
    });
    cluster.cuts.clear();
    cluster.cut_off(&[zone(0), vec![1, 4]].concat());
    cluster.try_write(GROUP, ms(4000));
    cluster.run_for(ms(3000));
    cluster.cuts.clear();
    cluster.cut_off(&zone(0));
    for (server, snapshot, way) in [(1, first, ways[0]), (4, second, ways[1])] {
        match way {
            None => cluster.restart_with(server, snapshot.servers[server].disk.clone()),
            Some(how) => cluster.revert(server, snapshot, how),
        }
    }
    cluster.run_for(ms(4000));
    cluster.try_write(GROUP, ms(2000));
    cluster.cuts.clear();
    cluster.write();
}

#[test]
fn two_machines_that_go_back_after_a_zone_was_absent_never_lose_a_write() {
    let (with, without) = (Some(Revert::WithClock), Some(Revert::WithoutClock));
    let ways = [
        [None, None],
        [None, with],
        [with, None],
        [without, without],
        [with, without],
        [without, with],
    ];
    for seed in seeds() {
        println!("seed {seed}");
        roll_two_back_after_an_absence(seed, ways[seed as usize % ways.len()]);
    }
}

/// Neither may take the other's clock for proof that it has not gone back itself.
#[test]
fn two_machines_that_go_back_with_their_clocks_lose_no_write() {
    for seed in seeds().chain([22]) {
        println!("seed {seed}");
        roll_two_back_after_an_absence(seed, [Some(Revert::WithClock); 2]);
    }
}

/// Server 3 shares no group, so its heartbeats are rare, and its silence is noticed late.
#[test]
fn it_serves_after_restarts_11_s_after_a_server_that_shares_no_group_fell_silent() {
    for (size, phase_ms) in [4, 5].into_iter().flat_map(|n| (0..5).map(move |at| (n, 100 * at))) {
        let mut cluster = at_rest(size, Some(3), 1);
        cluster.run_for(ms(2000 + phase_ms));
        cluster.kill(3);
        cluster.run_for(ms(10_000));
        assert!(cluster.groups(0).notaries().iter().any(|id| id.0 == 3), "it may yet return");
        cluster.run_for(ms(1000));
        cluster.cut_power(|_| false);
        cluster.assert_all_serve(&format!("{size} servers, {phase_ms} ms later"));
    }
}
