//! Random rollbacks that are aimed at the notaries' weak spots. `TRELLIS_SEEDS` is as in `random`.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::SliceRandom;
use trellis_types::ServerId;

use super::cluster::{Cluster, SYNC, ms};
use super::random::{GROUPS, SERVERS, Trial, seeds};
use crate::{RequiredWitnesses, Urgency};

/// Gives each server other notaries, by telling it that random servers are being drained.
fn shuffle_notaries(cluster: &mut Cluster) {
    let size = cluster.servers.len();
    for server in Vec::from_iter((0..size).filter(|&server| cluster.is_running(server))) {
        let draining = (0..size as u32).map(ServerId).filter(|_| cluster.rng.random()).collect();
        let required = RequiredWitnesses { draining, ..Default::default() };
        cluster.act(server, |process| process.groups.require_witnesses(required));
    }
}

/// Splits the network in two at random, but with `together` on one side and `apart` on the other.
fn split(cluster: &mut Cluster, together: &[usize], apart: &[usize]) {
    let (size, share) = (cluster.servers.len(), cluster.rng.random());
    let is_inside =
        |s: &usize| together.contains(s) || !apart.contains(s) && cluster.rng.random_bool(share);
    let inside = Vec::from_iter((0..size).filter(is_inside));
    cluster.cuts.clear();
    cluster.cut_off(&inside);
}

/// A voter works beside one other, or both. Its volume then goes back, often amid a power cut that leaves
/// its peers with only what they had synced, and it meets only the third.
fn ambush(trial: &mut Trial) {
    let size = trial.cluster.servers.len();
    let mut voters = trial.placement[&GROUPS[0]].clone();
    voters.shuffle(&mut trial.cluster.rng);
    let [victim, mate, third] = voters[..] else { panic!("a group has three voters") };
    let mut snapshots = Vec::new();
    for _ in 0..trial.cluster.rng.random_range(1..4) {
        let cluster = &mut trial.cluster;
        match cluster.rng.random_bool(0.7) {
            true => split(cluster, &[victim, mate], &[third]),
            false => split(cluster, &voters, &[]),
        }
        cluster.mishaps = [0.0, 0.0, 0.1][cluster.rng.random_range(0..3)];
        match cluster.rng.random_range(0..6) {
            0 | 1 => shuffle_notaries(cluster),
            2 => {
                let mut servers = Vec::from_iter(0..size);
                servers.shuffle(&mut cluster.rng);
                trial.placement.insert(GROUPS[0], servers[..3].into());
            }
            3 => cluster.leaders(GROUPS[0]).into_iter().for_each(|leader| {
                let to = ServerId(voters[cluster.rng.random_range(0..3)] as u32);
                cluster.act(leader, |process| process.groups.transfer_leadership(GROUPS[0], to))
            }),
            _ => {}
        }
        for _ in 0..3 {
            snapshots.push(trial.cluster.servers[victim].disk.clone());
            let steps = [1, 2, 10, 40, 60][trial.cluster.rng.random_range(0..5)];
            trial.load(steps);
        }
    }
    let cluster = &mut trial.cluster;
    if cluster.rng.random() {
        (0..size).for_each(|server| cluster.kill(server));
    }
    split(cluster, &[victim, third], &[mate]);
    let old = snapshots.swap_remove(cluster.rng.random_range(0..snapshots.len()));
    cluster.restart_with(victim, old);
    for server in Vec::from_iter((0..size).filter(|&server| !cluster.is_running(server))) {
        cluster.start(server);
    }
    trial.load(180);
    if trial.cluster.rng.random_bool(0.3) {
        trial.cluster.kill(victim);
    }
}

#[test]
fn a_volume_that_goes_back_and_meets_only_the_third_replica_never_loses_a_write() {
    ambush_clusters_of(&[3, 4, 5, 6, 9]);
}

#[test]
fn a_volume_that_goes_back_among_deputies_never_loses_a_write() {
    ambush_clusters_of(&[7, 8, 9, 11]);
}

fn ambush_clusters_of(sizes: &[usize]) {
    for seed in seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::new(sizes[seed as usize % sizes.len()], seed);
        cluster.create(GROUPS[0], &[0, 1, 2]);
        let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2])]);
        let has_read_replicas = cluster.servers.len() == SERVERS && seed % 2 == 0;
        let mut trial = Trial { cluster, placement, has_read_replicas };
        for _ in 0..6 {
            trial.recover();
            ambush(&mut trial);
        }
        trial.recover();
    }
}

/// Upsets one of three voters, or a link between two, and then lets a moment or a while pass.
fn upset(trial: &mut Trial) {
    let cluster = &mut trial.cluster;
    let [one, other] = [(); 2].map(|()| cluster.rng.random_range(0..3));
    let (span, wants_lease) = (ms(cluster.rng.random_range(0..1500)), cluster.rng.random());
    match cluster.rng.random_range(0..12) {
        0..3 => _ = cluster.cuts.insert((one, other)),
        3..6 => cluster.cuts.retain(|&(from, to)| from != one || to > 2),
        6 => cluster.freeze(one, span),
        7 => cluster.servers[one].sync_time = if wants_lease { SYNC } else { span / 2 },
        8 if cluster.is_running(one) => {
            cluster.act(one, |process| process.groups.set_wants_lease(GROUPS[0], wants_lease))
        }
        9 if cluster.is_running(one) => cluster.act(one, |process| {
            process.groups.transfer_leadership(GROUPS[0], ServerId(other as u32))
        }),
        _ => {}
    }
    for leader in cluster.leaders(GROUPS[0]).into_iter().filter(|_| wants_lease) {
        _ = cluster.propose(leader, GROUPS[0], Urgency::Prompt);
    }
    let pause = [1, 1, 2, 3, 5, 50, 300, 1200][cluster.rng.random_range(0..8)];
    cluster.run_for(ms(pause));
}

/// The three voters work where no notary hears them, so one's rollback often goes unnoticed. The others
/// then still remember what it said before.
#[test]
fn a_rollback_that_no_notary_notices_loses_nothing_and_allows_no_stale_answer() {
    let mut unnoticed = 0;
    for seed in seeds() {
        println!("seed {seed}");
        let mut cluster = Cluster::new(6, seed);
        cluster.create(GROUPS[0], &[0, 1, 2]);
        let placement = BTreeMap::from([(GROUPS[0], vec![0, 1, 2])]);
        let mut trial = Trial { cluster, placement, has_read_replicas: false };
        trial.recover();
        for _ in 0..8 {
            // This leaves the others' logs committed to their ends, so a restart can answer at once.
            let laggard = trial.cluster.rng.random_range(0..3);
            trial.cluster.freeze(laggard, ms(400));
            trial.cluster.write();
            trial.cluster.cut_off(&[0, 1, 2]);
            let victim = trial.cluster.rng.random_range(0..3);
            let old = trial.cluster.servers[victim].disk.clone();
            let incarnation = trial.cluster.groups(victim).incarnation();
            (0..trial.cluster.rng.random_range(1..12)).for_each(|_| upset(&mut trial));

            let cluster = &mut trial.cluster;
            cluster.cuts.retain(|&(from, to)| from < 3 && to < 3);
            cluster.cuts.extend((0..3).map(|other| (other, victim)));
            cluster.restart_with(victim, old);
            cluster.run_for(ms(900));
            (0..25).for_each(|_| upset(&mut trial));
            for server in 0..3 {
                trial.cluster.wait_until("it wakes", |c| c.is_running(server));
                trial
                    .cluster
                    .act(server, |process| process.groups.set_wants_lease(GROUPS[0], true));
            }
            trial.recover();
            unnoticed += usize::from(trial.cluster.groups(victim).incarnation() == incarnation);
        }
    }
    assert!(unnoticed > 0, "the trial did too little");
}
