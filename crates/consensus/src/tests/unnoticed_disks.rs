//! Old disks that their own notaries cannot tell from current ones.

use trellis_types::ServerId;

use super::cluster::{Cluster, GROUP, ids, ms};
use super::host::Disk;
use crate::Urgency;

/// Server 0 goes back to a log that is longer than the one that it had acknowledged, and differs from it.
#[test]
fn a_follower_that_goes_back_to_uncommitted_entries_commits_none_of_them() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    cluster.isolate(0);
    (0..20).for_each(|_| _ = cluster.propose(0, GROUP, Urgency::Prompt).unwrap());
    cluster.run_for(ms(3000));
    let (old, incarnation) = (cluster.servers[0].disk.clone(), cluster.groups(0).incarnation());
    cluster.cuts.clear();
    cluster.cut_off(&[0, 1, 2]);
    cluster.write();

    cluster.cuts.clear();
    cluster.cut_off(&[1, 2]);
    cluster.restart_with(0, old);
    cluster.run_for(ms(2000));
    cluster.cuts.clear();
    let leader = cluster.leaders(GROUP)[0];
    cluster.wait_until("it answers", |c| {
        c.read(leader, GROUP);
        c.answers(0)
    });
    cluster.write();
    assert_eq!(cluster.state(0, GROUP), cluster.state(leader, GROUP));
    assert_eq!(cluster.groups(0).incarnation(), incarnation);
}

pub fn wait_for_three_voters(cluster: &mut Cluster) {
    cluster.wait_until("three vote", |c| {
        c.set_replicas(GROUP, &[0, 1, 2]);
        (0..3).all(|server| c.answers(server))
    });
    cluster.write();
}

#[test]
fn a_disk_from_when_it_had_the_only_vote_waits_for_every_server() {
    let mut cluster = Cluster::with_group(6, &[0]);
    cluster.run_for(ms(2000));
    (3..6).for_each(|server| cluster.kill(server));
    let old = cluster.servers[0].disk.clone();
    wait_for_three_voters(&mut cluster);

    (0..3).for_each(|server| cluster.kill(server));
    cluster.restart_with(0, old);
    (3..6).for_each(|server| cluster.start(server));
    cluster.assert_waits(0, &[1, 2]);
    (1..3).for_each(|server| cluster.start(server));
    wait_for_three_voters(&mut cluster);
}

#[test]
fn a_disk_that_no_witness_remembers_is_rebuilt() {
    for replaced in [&[0, 1, 2][..], &[0; 9]] {
        let mut cluster = Cluster::with_group(3, &[0]);
        cluster.run_for(ms(2000));
        let (old, incarnation) = (cluster.servers[0].disk.clone(), cluster.groups(0).incarnation());
        wait_for_three_voters(&mut cluster);
        for &server in replaced {
            cluster.restart_with(server, Disk::new());
            wait_for_three_voters(&mut cluster);
        }
        cluster.restart_with(0, old);
        wait_for_three_voters(&mut cluster);
        assert_ne!(cluster.groups(0).incarnation(), incarnation);
    }
}

/// Servers 0 and 3 go back to `snapshots`, and meet only server 2, which has missed a write. They share no
/// group, and server 1 starts last.
fn roll_two_back(cluster: &mut Cluster, snapshots: [Disk; 2]) {
    cluster.write();
    [0, 1, 3].into_iter().for_each(|server| cluster.kill(server));
    cluster.run_for(ms(100));
    [0, 3].into_iter().zip(snapshots).for_each(|(at, disk)| cluster.restart_with(at, disk));
    cluster.start(2);
    cluster.assert_waits(0, &[1]);
    cluster.kill(0);
    cluster.start(0);
    cluster.assert_waits(0, &[1]);
    cluster.start(1);
    wait_for_three_voters(cluster);
}

fn four_at_rest() -> Cluster {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.run_for(ms(3000));
    cluster
}

#[test]
fn two_old_disks_that_knew_a_notary_to_be_away_do_not_vouch_for_each_other() {
    let mut cluster = four_at_rest();
    cluster.hang_up(2);
    cluster.run_for(ms(1000));
    let snapshots = [0, 3].map(|server| cluster.servers[server].disk.clone());
    roll_two_back(&mut cluster, snapshots);
}

#[test]
fn two_old_disks_that_knew_a_notarys_disk_to_hang_do_not_vouch_for_each_other() {
    let mut cluster = four_at_rest();
    let hung = cluster.servers[2].disk.clone();
    let quick = std::mem::replace(&mut cluster.servers[2].sync_time, ms(1_000_000));
    cluster.write();
    cluster.run_for(ms(4000));
    let snapshots = [0, 3].map(|server| cluster.servers[server].disk.clone());
    cluster.kill(2);
    (cluster.servers[2].disk, cluster.servers[2].sync_time) = (hung, quick);
    roll_two_back(&mut cluster, snapshots);
}

#[test]
fn a_volume_that_came_back_empty_and_then_as_itself_is_remembered_as_itself() {
    let mut cluster = four_at_rest();
    let incarnation = cluster.groups(3).incarnation();
    cluster.kill(3);
    for disk in [Disk::new(), cluster.servers[3].disk.clone()] {
        cluster.restart_with(3, disk);
        cluster.run_for(ms(3000));
    }
    cluster.cut_power(|server| server == 3);
    assert_eq!(cluster.groups(0).last_incarnation_of(ServerId(3)), Some(incarnation));
}

/// The three disks are just what a power cut would leave, from which server 1 does not return.
#[test]
fn two_old_disks_from_the_moment_that_a_third_server_stopped_do_not_vouch_for_each_other() {
    let mut cluster = four_at_rest();
    let snapshots = [0, 3].map(|server| cluster.servers[server].disk.clone());
    cluster.hang_up(2);
    roll_two_back(&mut cluster, snapshots);
}

#[test]
fn notaries_that_have_run_all_along_need_no_spare() {
    let mut cluster = four_at_rest();
    [0, 1].into_iter().for_each(|server| cluster.kill(server));
    cluster.reboot(0);
    assert!(cluster.write() < ms(3000));
}

/// Server 3 is admitted although it has forgotten server 0's position, as it is if its own has not moved.
#[test]
fn an_old_disk_that_takes_part_again_is_no_better_a_witness() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.run_for(ms(3000));
    let snapshots = [0, 3].map(|server| cluster.servers[server].disk.clone());
    cluster.cut_off(&[2, 5]);
    cluster.write();
    (0..6).for_each(|server| cluster.kill(server));
    cluster.run_for(ms(100));
    cluster.cuts.clear();
    [0, 3].into_iter().zip(snapshots).for_each(|(at, disk)| cluster.restart_with(at, disk));
    [2, 5].into_iter().for_each(|server| cluster.start(server));
    cluster.do_without(3, &[1, 4]);
    cluster.wait_until("it takes part", |c| c.groups(3).is_admitted());
    cluster.assert_waits(0, &[1, 4]);
}

/// Server 1's volume fails to mount, and what is under its mount point is empty, an earlier copy of its
/// directory, or a directory of its own from an earlier such failure.
#[test]
fn a_server_on_another_volume_vouches_for_no_old_disk() {
    for under_mount_point in 0..3 {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        let start_on = |cluster: &mut Cluster, volume, disk| {
            cluster.servers[1].volume = volume;
            cluster.restart_with(1, disk);
        };
        let mut directories = vec![Disk::new()];
        for volume in [1, 0] {
            start_on(&mut cluster, volume, Disk::new());
            wait_for_three_voters(&mut cluster);
            directories.push(cluster.servers[1].disk.clone());
            cluster.write();
            cluster.run_for(ms(3000));
        }
        let old = cluster.servers[0].disk.clone();
        cluster.kill(2);
        cluster.write();
        (0..2).for_each(|server| cluster.kill(server));
        cluster.run_for(ms(100));

        let intact = cluster.servers[1].disk.clone();
        start_on(&mut cluster, 1, directories.remove(under_mount_point));
        cluster.restart_with(0, old);
        cluster.start(2);
        cluster.assert_waits(0, &[1]);
        cluster.kill(0);
        cluster.start(0);
        cluster.assert_waits(0, &[1]);
        start_on(&mut cluster, 0, intact);
        wait_for_three_voters(&mut cluster);
    }
}

/// The others log the stand-in as their notary, and lose power before any group has rebuilt it.
/// Server 1 has run on a bare mount point, and is back on its own volume after a power cut.
fn mounted_again(is_rebuilt: bool) -> Cluster {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(3000));
    cluster.kill(1);
    let own = cluster.servers[1].disk.clone();
    cluster.servers[1].volume = 1;
    cluster.restart_with(1, Disk::new());
    cluster.run_for(ms(150));
    if is_rebuilt {
        wait_for_three_voters(&mut cluster);
        cluster.write();
        cluster.run_for(ms(3000));
    }
    (0..3).for_each(|server| cluster.kill(server));
    cluster.run_for(ms(100));
    cluster.servers[1].volume = 0;
    cluster.restart_with(1, own);
    [0, 2].into_iter().for_each(|server| cluster.start(server));
    cluster
}

#[test]
fn a_volume_that_is_mounted_again_vouches_unless_its_stand_in_has_been_rebuilt() {
    mounted_again(false).write();
    mounted_again(true).assert_waits(0, &[1]);
}

#[test]
#[should_panic(expected = "known issue 655")]
fn known_issue_655_two_sound_servers_serve_although_a_rebuilt_stand_in_is_gone() {
    assert!(mounted_again(true).try_write(GROUP, ms(8000)).is_some(), "known issue 655");
}

#[test]
fn servers_that_were_rebuilt_on_new_volumes_vouch_for_one_that_was_away() {
    let mut cluster = four_at_rest();
    cluster.kill(3);
    for server in 0..2 {
        cluster.servers[server].volume = 1;
        cluster.restart_with(server, Disk::new());
        wait_for_three_voters(&mut cluster);
    }
    cluster.start(3);
    cluster.wait_until("it takes part", |c| c.groups(3).is_admitted());
}

/// The last replica starts from the first checkpoint, so it greets members that its leader has replaced. The
/// seeds vary when in the leader's tick that happens.
#[test]
fn a_replica_that_knows_only_its_leaders_predecessor_catches_up() {
    for seed in 0..100 {
        let mut cluster = Cluster::new(3, seed).and_group(&[0, 1, 2]);
        cluster.servers.iter_mut().for_each(|server| server.link_delay = ms(10));
        for server in 0..3 {
            cluster.restart_with(server, Disk::new());
            wait_for_three_voters(&mut cluster);
        }
    }
}

/// Servers 3 and up are removed while they are cut off, so they never hear of it. Returns server 1's disk from before.
fn remove_most_while_cut_off(cluster: &mut Cluster) -> Disk {
    cluster.run_for(ms(3000));
    let old = cluster.servers[1].disk.clone();
    cluster.cut_off(&[0, 1, 2]);
    for server in 0..3 {
        cluster.act(server, |process| process.groups.set_removed_servers(|id| id.0 >= 3));
    }
    cluster.run_for(ms(14_000));
    old
}

#[test]
fn notaries_that_do_not_know_of_their_removal_let_no_old_disk_back_into_the_cluster() {
    for is_third_away in [true, false] {
        let mut cluster = Cluster::with_group(7, &[0, 1, 2]);
        if is_third_away {
            cluster.isolate(2);
        }
        let old = remove_most_while_cut_off(&mut cluster);
        cluster.cut_off(&[0, 1]);
        assert_eq!(cluster.try_write(GROUP, ms(5000)), None);
        assert!(cluster.groups(1).awaited_witnesses().ends_with(&ids(&[3, 4, 5, 6])));

        cluster.kill(1);
        cluster.run_for(ms(100));
        cluster.cuts.clear();
        cluster.cut_off(&[0, 2]);
        cluster.isolate(0);
        cluster.restart_with(1, old);
        cluster.run_for(ms(3000));
        cluster.cuts.clear();
        cluster.isolate(0);
        cluster.run_for(ms(5000));
        cluster.cuts.clear();
        wait_for_three_voters(&mut cluster);
    }
}

/// The old disk and the removed servers see only a cluster whose other servers are down, and go on.
#[test]
fn nothing_is_saved_that_an_old_disk_among_removed_servers_would_lack() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 3]);
    let old = remove_most_while_cut_off(&mut cluster);
    assert_eq!(cluster.try_write(GROUP, ms(10_000)), None);

    cluster.kill(1);
    cluster.run_for(ms(100));
    cluster.cuts.clear();
    cluster.cut_off(&[0, 2]);
    cluster.restart_with(1, old);
    cluster.write();
}

#[test]
fn only_an_operator_retires_a_committee_that_has_lost_its_quorum_to_removals() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 3]);
    remove_most_while_cut_off(&mut cluster);
    assert_eq!(Vec::from_iter(cluster.groups(1).notaries()), ids(&[0, 2, 3, 4, 5]));
    (0..2).for_each(|server| cluster.do_without(server, &[3, 4, 5]));
    cluster.write();
    assert_eq!(Vec::from_iter(cluster.groups(1).notaries()), ids(&[0, 2]));
}

/// Server 1 has only two notaries left, and either is a quorum. Whether or not server 0 returns and saves a write with it,
/// servers 1 and 3 start from the same disks, and server 2 has heard nothing.
fn restart_two_of_three_that_are_left(is_written: bool) -> Cluster {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.isolate(0);
    cluster.run_for(ms(14_000));
    let snapshots = [1, 3].map(|server| (server, cluster.servers[server].disk.clone()));
    cluster.cuts.clear();
    cluster.isolate(2);
    if is_written {
        cluster.write();
    }
    [0, 1, 3].into_iter().for_each(|server| cluster.kill(server));
    cluster.run_for(ms(100));
    cluster.cuts.clear();
    snapshots.into_iter().for_each(|(server, disk)| cluster.restart_with(server, disk));
    cluster
}

#[test]
#[should_panic(expected = "would answer")]
fn known_issue_3602_two_old_disks_lose_no_write_in_a_cluster_that_has_given_servers_up() {
    assert_eq!(restart_two_of_three_that_are_left(true).try_write(GROUP, ms(8000)), None);
}

#[test]
fn the_same_disks_serve_if_the_server_that_was_given_up_saved_nothing() {
    restart_two_of_three_that_are_left(false).assert_all_serve("two restarts");
}
