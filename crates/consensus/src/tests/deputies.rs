//! Half of all servers stand in for a server's notaries, and a restart asks over half.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::cluster::{Cluster, GROUP, ids, ms};
use super::host::Disk;
use super::majorities::{RESUMES_WITHIN, at_rest};
use super::random::seeds;

/// Every way to choose `count` of `size` servers that takes server 2, and spares servers 0 and 1.
fn choices(size: usize, count: usize) -> impl Iterator<Item = Vec<usize>> {
    let masks = (0..1_usize << size).filter(move |m| m & 7 == 4 && m.count_ones() == count as u32);
    masks.map(move |mask| (0..size).filter(|server| mask >> server & 1 == 1).collect())
}

#[test]
fn two_replicas_serve_after_any_minority_dies_and_after_a_power_cut_that_follows() {
    for (size, zones) in [(7, None), (8, Some(3)), (9, None), (9, Some(3)), (11, Some(3))] {
        for (seed, dead) in (3..=(size - 1) / 2).flat_map(|count| choices(size, count)).enumerate()
        {
            let mut cluster = at_rest(size, zones, seed as u64);
            dead.iter().for_each(|&server| cluster.kill(server));
            assert!(cluster.try_write(GROUP, RESUMES_WITHIN).is_some(), "{dead:?} of {size}");
            cluster.run_for(ms(3000));
            cluster.cut_power(|_| false);
            assert!(cluster.try_write(GROUP, RESUMES_WITHIN).is_some(), "{dead:?} of {size}");
        }
    }
}

#[test]
fn two_replicas_serve_while_three_notaries_have_hung_disks() {
    let mut cluster = at_rest(9, None, 1);
    (2..5).for_each(|server| cluster.servers[server].sync_time = ms(1_000_000));
    cluster.write();
}

/// Server 1 saves a write while three of its notaries and one deputy are down. The power then fails, and it
/// goes back to before that, beside those four.
fn roll_back_beside_the_ignorant() -> Cluster {
    let mut cluster = at_rest(9, None, 1);
    assert_eq!(Vec::from_iter(cluster.groups(1).notaries()), ids(&[0, 2, 3, 4, 5, 6]));
    let old = cluster.servers[1].disk.clone();
    [2, 3, 4, 8].into_iter().for_each(|server| cluster.kill(server));
    cluster.write();
    (0..9).for_each(|server| cluster.kill(server));
    cluster.run_for(ms(100));
    cluster.restart_with(1, old);
    [2, 3, 4, 8].into_iter().for_each(|server| cluster.start(server));
    cluster
}

#[test]
fn a_disk_from_before_deputies_stood_in_waits_although_half_of_its_notaries_vouch() {
    let mut cluster = roll_back_beside_the_ignorant();
    let incarnation = cluster.groups(1).incarnation();
    cluster.assert_waits(1, &[0, 5, 6, 7]);
    cluster.start(7);
    cluster.wait_until("it is found old", |c| c.groups(1).incarnation() != incarnation);
    [0, 5, 6].into_iter().for_each(|server| cluster.start(server));
    cluster.write();
}

#[test]
fn a_deputy_without_its_disk_vouches_for_nothing() {
    for (volume, awaited) in [(0, &[0, 5, 6][..]), (1, &[0, 5, 6, 7])] {
        let mut cluster = roll_back_beside_the_ignorant();
        cluster.servers[7].volume = volume;
        cluster.restart_with(7, Disk::new());
        cluster.assert_waits(1, awaited);
    }
}

/// Two replicas work on one side of a split. One of them goes back, and meets the other side, and perhaps a
/// server of its own side that has been emptied.
#[test]
fn a_volume_that_goes_back_and_changes_sides_never_loses_a_write() {
    for seed in seeds() {
        println!("seed {seed}");
        let size = 7 + seed as usize % 5;
        let mut cluster = at_rest(size, [None, Some(3)][seed as usize % 2], seed);
        let mut others = Vec::from_iter(3..size);
        others.shuffle(&mut cluster.rng);
        others.truncate(size / 2 - cluster.rng.random_range(1..3));
        let mut snapshots = vec![cluster.servers[1].disk.clone(); 3];
        cluster.cut_off(&[&others[..], &[0, 1]].concat());
        for _ in 0..4 {
            let patience = ms(cluster.rng.random_range(0..2000));
            cluster.try_write(GROUP, patience);
            snapshots.push(cluster.servers[1].disk.clone());
        }
        cluster.cut_power(|_| true);
        cluster.run_for(ms(100));
        if let Some(emptied) = others.pop_if(|_| cluster.rng.random()) {
            cluster.servers[emptied].disk = Disk::new();
        }
        cluster.servers[1].disk = snapshots.swap_remove(cluster.rng.random_range(0..7));
        cluster.cuts.clear();
        cluster.cut_off(&[&others[..], &[0]].concat());
        (0..size).for_each(|server| cluster.start(server));
        cluster.try_write(GROUP, ms(4000));
        cluster.cuts.clear();
        cluster.write();
    }
}

/// A restart must do without that zone, which is half of server 1's peers.
#[test]
fn one_zone_alone_stands_in_for_no_notaries() {
    let mut cluster = at_rest(7, Some(3), 1);
    [2, 4, 5].into_iter().for_each(|server| cluster.kill(server));
    assert_eq!(cluster.try_write(GROUP, ms(15_000)), None);
    assert_eq!(cluster.groups(1).awaited_witnesses(), ids(&[2, 4, 5]));
}
