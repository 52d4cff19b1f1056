//! Groups that lose a majority of their disks at an awkward moment, and are revived.

use std::collections::BTreeSet;

use trellis_types::ServerId;

use super::cluster::{Cluster, GROUP, ids, ms};
use super::host::Disk;
use crate::Urgency;

fn voter_sets(cluster: &Cluster, server: usize) -> Vec<BTreeSet<ServerId>> {
    cluster.groups(server).voter_sets().next().map(|(.., sets)| sets).unwrap_or_default()
}

/// Empties the `lost` disks, and asks the `asked` servers to revive the group onto `placement`.
fn revive(cluster: &mut Cluster, lost: &[usize], asked: &[usize], placement: &[usize]) {
    lost.iter().for_each(|&server| cluster.restart_with(server, Disk::new()));
    cluster.set_replicas(GROUP, placement);
    for &server in asked {
        cluster.act(server, |process| process.groups.allow_revival());
    }
}

/// The harness itself checks that no settled entry is missing.
fn wait_until_whole(cluster: &mut Cluster, placement: &[usize]) {
    cluster.wait_until("the group is as placed", |c| {
        c.set_replicas(GROUP, placement);
        let is_whole = |&s: &usize| voter_sets(c, s) == [BTreeSet::from_iter(ids(placement))];
        placement.iter().all(|server| is_whole(server) && c.answers(*server))
    });
    cluster.write();
    assert!(placement.iter().all(|&server| cluster.groups(server).revivals(GROUP) == 1));
}

#[test]
fn a_group_is_revived_while_its_first_lost_replica_is_being_rebuilt_elsewhere() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.fetch_time = ms(3000);
    cluster.kill(2);
    cluster.set_replicas(GROUP, &[0, 1, 3]);
    cluster.run_for(ms(1500));
    cluster.write();
    revive(&mut cluster, &[1, 2], &[0], &[0, 1, 3]);
    wait_until_whole(&mut cluster, &[0, 1, 3]);
}

#[test]
fn a_group_is_revived_at_every_step_of_a_swap_whichever_two_disks_are_lost() {
    let mut joint_revivals = 0;
    for lost in [[0, 1], [0, 2], [1, 2], [0, 3], [1, 3], [2, 3]] {
        for millis in (0..24).map(|step| 4 * step).chain((1..12).map(|step| 100 * step)) {
            let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
            cluster.set_roles(GROUP, &[0, 1, 2], &[3]);
            cluster.wait_until("the receiver answers", |c| c.answers(3));
            cluster.set_replicas(GROUP, &[0, 1, 3]);
            cluster.run_for(ms(millis));
            let survivors = Vec::from_iter((0..4).filter(|server| !lost.contains(server)));
            let is_joint = survivors.iter().any(|&server| voter_sets(&cluster, server).len() == 2);
            revive(&mut cluster, &lost, &survivors, &[0, 1, 3]);
            cluster.wait_until("all answer", |c| {
                c.set_replicas(GROUP, &[0, 1, 3]);
                [0, 1, 3].iter().all(|&s| c.answers(s) && c.status(s).is_some_and(|s| s.votes))
            });
            cluster.write();
            joint_revivals += usize::from(is_joint && cluster.groups(0).revivals(GROUP) > 0);
        }
    }
    assert!(joint_revivals > 0);
}

#[test]
fn the_survivor_with_the_latest_log_revives_the_group_whichever_is_asked() {
    for asked in [&[3][..], &[4], &[3, 4]] {
        let all = [0, 1, 2, 3, 4];
        let mut cluster = Cluster::with_group(5, &all);
        cluster.kill(3);
        cluster.write();
        cluster.run_for(ms(500));
        (0..3).for_each(|server| cluster.kill(server));
        cluster.start(3);
        revive(&mut cluster, &[0, 1, 2], asked, &all);
        wait_until_whole(&mut cluster, &all);
    }
}

#[test]
fn a_read_replica_that_is_ahead_of_the_last_voter_saves_what_that_missed() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.kill(2);
    cluster.set_roles(GROUP, &[0, 1, 2], &[3]);
    cluster.wait_until("the read replica answers", |c| c.answers(3));
    cluster.write();
    (0..2).for_each(|server| cluster.kill(server));
    cluster.start(2);
    revive(&mut cluster, &[0, 1], &[2], &[0, 1, 2]);
    wait_until_whole(&mut cluster, &[0, 1, 2]);
}

#[test]
fn a_new_replica_and_a_voter_that_missed_its_arrival_never_wait_for_each_other() {
    for has_checkpoint in [false, true] {
        let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
        cluster.kill(2);
        if has_checkpoint {
            (0..2000).for_each(|_| _ = cluster.propose(0, GROUP, Urgency::Lazy));
            cluster.run_for(ms(3000));
        }
        cluster.set_roles(GROUP, &[0, 1, 2], &[3]);
        // The new replica has only a snapshot, from before it was added.
        cluster.wait_until("the snapshot is installed", |c| c.status(3).is_some());
        (0..2).for_each(|server| cluster.kill(server));
        cluster.start(2);
        cluster.forget_after(GROUP, [2, 3]);
        revive(&mut cluster, &[0, 1], &[2, 3], &[0, 1, 3]);
        wait_until_whole(&mut cluster, &[0, 1, 3]);
    }
}

#[test]
fn a_replica_that_missed_its_own_removal_revives_nothing() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.kill(2);
    cluster.wait_until("the group has moved", |c| {
        c.set_replicas(GROUP, &[3, 4, 5]);
        (0..2).all(|server| c.status(server).is_none())
    });
    cluster.write();

    // The group has no leader, and at first none of its servers is up.
    (3..6).for_each(|server| cluster.kill(server));
    cluster.start(2);
    revive(&mut cluster, &[0, 1], &[2], &[3, 4, 5]);
    let is_idle = |c: &mut Cluster| c.leaders(GROUP).is_empty() && !c.answers(2);
    cluster.keep("nobody serves", ms(6000), is_idle);
    // The three failed together, so each would otherwise wait for the others, and say nothing.
    cluster.start(3);
    cluster.do_without(3, &[4, 5]);
    cluster.keep("nobody serves", ms(6000), is_idle);
    assert!(cluster.groups(3).is_admitted());
    cluster.start(4);
    cluster.do_without(4, &[5]);
    cluster.write();
    assert_eq!(cluster.groups(3).revivals(GROUP), 0);
}

#[test]
fn a_revival_does_not_wait_for_a_server_that_has_left_the_cluster() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.kill(2);
    revive(&mut cluster, &[1], &[0], &[0, 1, 3]);
    cluster.run_for(ms(5000));
    assert!(cluster.leaders(GROUP).is_empty());
    cluster.act(0, |process| process.groups.set_removed_servers(|server| server == ServerId(2)));
    wait_until_whole(&mut cluster, &[0, 1, 3]);
}

#[test]
fn a_disk_that_returns_does_not_help_to_remove_itself_from_beside_a_lost_one() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.write();
    assert_eq!(cluster.leaders(GROUP), [0]);
    cluster.kill(1);
    cluster.kill(2);
    let sound = cluster.servers[1].disk.clone();
    cluster.restart_with(1, Disk::new());
    cluster.run_for(ms(3000));
    cluster.restart_with(1, sound);
    cluster.restart_with(2, Disk::new());
    cluster.wait_until("the group is whole", |c| {
        c.set_replicas(GROUP, &[0, 1, 2]);
        (0..3).all(|server| c.answers(server))
    });
    cluster.write();
}

#[test]
fn a_replica_that_the_placement_has_given_up_is_used_if_it_is_the_latest() {
    wait_until_whole(&mut revive_beside_a_later_replica(&[2]), &[0, 1, 2]);
}

#[test]
fn a_revival_waits_for_a_server_outside_the_placement_that_has_the_latest_replica() {
    let mut cluster = revive_beside_a_later_replica(&[]);
    cluster.wait_until("it takes part", |c| c.groups(2).is_admitted());
    (3..5).for_each(|server| cluster.kill(server));
    cluster.act(2, |process| process.groups.allow_revival());
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.groups(2).revivals(GROUP), 0);
    (3..5).for_each(|server| cluster.start(server));
    wait_until_whole(&mut cluster, &[0, 1, 2]);
}

/// The group's latest replica has moved to server 3, which server 2 does not know.
fn revive_beside_a_later_replica(asked: &[usize]) -> Cluster {
    let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
    cluster.kill(2);
    for placement in [[0, 1, 4], [0, 1, 3]] {
        cluster.wait_until("the replica has moved", |c| {
            c.set_replicas(GROUP, &placement);
            voter_sets(c, placement[2]) == [BTreeSet::from_iter(ids(&placement))]
        });
    }
    cluster.write();
    cluster.run_for(ms(500));
    (0..2).for_each(|server| cluster.kill(server));
    cluster.start(2);
    revive(&mut cluster, &[0, 1], asked, &[0, 1, 2]);
    cluster
}
