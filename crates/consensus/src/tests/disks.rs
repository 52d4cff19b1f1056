//! Servers that come back with an empty or an old disk.

use trellis_types::timing::GRANT;
use trellis_types::{Moment, PartitionId, ServerId};

use super::cluster::{Cluster, GROUP, ms};
use super::host::{Disk, State};
use crate::Urgency;
use crate::lease::Leases;
use crate::membership::{Membership, MembershipChange};

/// Servers 0 and 1 settle a write that server 2 misses. Returns server 1's disk from before it.
fn write_on_a_bare_majority(cluster: &mut Cluster) -> Disk {
    cluster.kill(2);
    cluster.write();
    cluster.run_for(ms(2000));
    cluster.start(2);
    cluster.isolate(2);
    let old = cluster.servers[1].disk.clone();
    cluster.write();
    old
}

fn nobody_serves(cluster: &mut Cluster) -> bool {
    cluster.leaders(GROUP).is_empty() && (0..3).all(|server| !cluster.answers(server))
}

#[test]
fn an_empty_or_old_disk_is_rebuilt_under_a_new_incarnation() {
    for (server, empty) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        let incarnation = cluster.groups(server).incarnation();
        let disk = if empty { Disk::new() } else { cluster.servers[server].disk.clone() };
        cluster.write();
        cluster.run_for(ms(200));

        cluster.restart_with(server, disk);
        assert!(cluster.write() < ms(2000));
        cluster.wait_until("it answers", |c| c.answers(server));
        assert_ne!(cluster.groups(server).incarnation(), incarnation);
    }
}

#[test]
fn a_plain_restart_keeps_the_incarnation_and_needs_no_snapshot() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let incarnation = cluster.groups(1).incarnation();
    cluster.kill(1);
    cluster.start(1);
    assert!(!cluster.groups(1).is_admitted());
    cluster.wait_until("it answers", |c| c.answers(1));
    assert_eq!((cluster.groups(1).incarnation(), cluster.counts.snapshots), (incarnation, 0));
}

#[test]
fn a_wiped_initial_member_cannot_be_created_again() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let initial_members =
        [0, 1, 2].map(|s| (ServerId(s), cluster.groups(s as usize).incarnation()));
    cluster.restart_with(1, Disk::new());
    let manifest = State::default().to_manifest();
    assert!(!cluster.act(1, |process| process.groups.create(GROUP, &initial_members, manifest)));
}

#[test]
fn a_wiped_server_does_not_make_a_majority_with_one_that_missed_a_write() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    write_on_a_bare_majority(&mut cluster);
    cluster.kill(0);
    cluster.restart_with(1, Disk::new());
    cluster.cuts.clear();
    cluster.keep("nobody serves", ms(5000), nobody_serves);

    cluster.start(0);
    cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
}

#[test]
fn a_server_outside_the_group_is_witness_enough() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.run_for(ms(600));
    cluster.kill(0);
    cluster.restart_with(1, old);
    cluster.cuts.clear();
    cluster.keep("nobody serves", ms(5000), nobody_serves);
}

#[test]
fn a_server_that_keeps_pausing_is_asked_to_be_a_witness_if_no_other_is_outside_the_group() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    // The fourth server is a neighbour of the others, so they notice its pauses.
    cluster.create(PartitionId(9), &[3, 0, 1]);
    for _ in 0..2 {
        cluster.run_for(ms(1000));
        cluster.freeze(3, ms(1000));
        cluster.run_for(ms(1500));
    }
    cluster.isolate(2);
    cluster.write();
    cluster.run_for(ms(2000));
    let old = cluster.servers[1].disk.clone();
    let incarnation = cluster.groups(1).incarnation();
    cluster.write();
    (0..4).for_each(|server| cluster.kill(server));

    cluster.cuts.clear();
    cluster.restart_with(1, old);
    (2..4).for_each(|server| cluster.start(server));
    cluster.keep("nobody serves", ms(5000), nobody_serves);
    assert_ne!(cluster.groups(1).incarnation(), incarnation);
}

#[test]
fn the_leader_is_a_witness_even_after_a_power_cut_straight_after_the_write() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let old = write_on_a_bare_majority(&mut cluster);
    let incarnation = cluster.groups(1).incarnation();
    (0..3).for_each(|server| cluster.kill(server));

    // The two that lack the write come back first, but wait for the third.
    cluster.cuts.clear();
    cluster.restart_with(1, old);
    cluster.start(2);
    cluster.keep("nobody serves", ms(600), nobody_serves);
    cluster.start(0);
    cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
    assert_ne!(cluster.groups(1).incarnation(), incarnation);
}

#[test]
fn a_follower_is_a_witness_for_its_leader_even_after_a_power_cut_straight_after_the_write() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.isolate(2);
    cluster.write();
    let old = cluster.servers[0].disk.clone();
    let incarnation = cluster.groups(0).incarnation();
    cluster.write();
    (0..3).for_each(|server| cluster.kill(server));

    cluster.cuts.clear();
    cluster.restart_with(0, old);
    (1..3).for_each(|server| cluster.start(server));
    cluster.wait_until("it is found out", |c| c.groups(0).incarnation() != incarnation);
    cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
}

#[test]
fn a_copied_directory_waits_for_its_only_witness_however_long_and_across_restarts() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let old = write_on_a_bare_majority(&mut cluster);
    cluster.kill(0);
    cluster.servers[1].directory += 1;
    cluster.restart_with(1, old);
    cluster.cuts.clear();
    for _ in 0..2 {
        cluster.keep("nobody serves", ms(5000), nobody_serves);
        cluster.kill(1);
        cluster.start(1);
    }

    cluster.start(0);
    cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
}

#[test]
fn an_old_disk_is_still_recognised_after_it_has_been_written_to_while_it_waited() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let old = write_on_a_bare_majority(&mut cluster);
    let incarnation = cluster.groups(1).incarnation();
    cluster.kill(0);
    cluster.servers[1].directory += 1;
    cluster.restart_with(1, old);
    cluster.cuts.clear();
    // Creating a replica writes to the log, as a checkpoint does.
    for group in 1..20 {
        cluster.create(PartitionId(group), &[1]);
        cluster.run_for(ms(100));
    }

    cluster.kill(1);
    cluster.start(1);
    cluster.start(0);
    cluster.wait_until("it is found out", |c| c.groups(1).incarnation() != incarnation);
}

#[test]
fn a_moved_directory_needs_all_its_partners_only_once() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let incarnation = cluster.groups(1).incarnation();
    cluster.kill(1);
    cluster.servers[1].directory += 1;
    cluster.start(1);
    cluster.wait_until("it answers", |c| c.answers(1));
    cluster.write();

    cluster.hang_up(0);
    cluster.run_for(ms(700));
    cluster.kill(1);
    cluster.start(1);
    cluster.write();
    assert_eq!(cluster.groups(1).incarnation(), incarnation);
}

#[test]
fn a_witness_that_comes_late_is_still_believed() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let old = write_on_a_bare_majority(&mut cluster);
    let incarnation = cluster.groups(1).incarnation();
    cluster.kill(0);
    cluster.restart_with(1, old);
    cluster.cuts.clear();
    cluster.do_without(1, &[0]);
    cluster.wait_until("it stops waiting", |c| c.groups(1).is_admitted());

    cluster.start(0);
    cluster.wait_until("it is found out", |c| c.groups(1).incarnation() != incarnation);
}

#[test]
fn an_outside_witness_counts_even_after_a_power_cut_straight_after_the_write() {
    for (victim, partner) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
        cluster.isolate(2);
        cluster.write();
        cluster.run_for(ms(2000));
        let old = cluster.servers[victim].disk.clone();
        let incarnation = cluster.groups(victim).incarnation();
        assert!(cluster.write() < ms(20));
        (0..4).for_each(|server| cluster.kill(server));

        cluster.cuts.clear();
        cluster.restart_with(victim, old);
        (2..4).for_each(|server| cluster.start(server));
        cluster.keep("nobody serves", ms(5000), nobody_serves);
        assert_ne!(cluster.groups(victim).incarnation(), incarnation);
        cluster.start(partner);
        cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
    }
}

#[test]
fn a_committed_entry_survives_an_old_disk_that_no_witness_had_time_to_note() {
    for phase_ms in (0..100).step_by(10) {
        let mut cluster = Cluster::with_group(3, &[2, 1, 0]);
        cluster.act(2, |process| process.groups.transfer_leadership(GROUP, ServerId(0)));
        cluster.run_for(ms(1000 + phase_ms));
        cluster.isolate(2);
        let old = cluster.servers[1].disk.clone();
        let index = cluster.propose(0, GROUP, Urgency::Lazy).unwrap();
        while cluster.state(0, GROUP).unwrap().last_index < index {
            cluster.run_for(ms(1));
        }
        (0..3).for_each(|server| cluster.kill(server));

        cluster.cuts.clear();
        cluster.restart_with(1, old);
        [0, 2].into_iter().for_each(|server| cluster.start(server));
        assert!(cluster.write() < ms(2000));
        cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
    }
}

#[test]
fn with_a_voter_down_a_write_among_five_servers_depends_on_no_one_outside_its_group() {
    for outsider in [3, 4] {
        let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
        cluster.kill(2);
        cluster.write();
        cluster.kill(outsider);
        assert!(cluster.write() < ms(250));
    }
}

#[test]
fn a_restarted_majority_waits_for_enough_notaries_and_not_for_the_third_replica() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.run_for(ms(13_000));
    (0..6).for_each(|server| cluster.kill(server));
    (1..5).for_each(|server| cluster.start(server));
    cluster.keep("nobody serves", ms(40_000), nobody_serves);
    cluster.start(5);
    assert!(cluster.write() < ms(2000));
}

#[test]
fn a_group_is_revived_only_when_asked_and_only_once_every_other_voter_has_lost_its_disk() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.act(2, |process| process.groups.allow_revival());
    cluster.kill(1);
    cluster.restart_with(0, Disk::new());
    cluster.run_for(ms(1200));
    cluster.keep("nobody serves", ms(5000), nobody_serves);

    cluster.kill(2);
    cluster.start(2);
    cluster.restart_with(1, Disk::new());
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.keep("nobody serves", ms(5000), nobody_serves);

    cluster.act(2, |process| process.groups.allow_revival());
    cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
    cluster.kill(2);
    cluster.write();
}

#[test]
fn a_voter_whose_disk_has_come_back_is_not_rebuilt_then_or_when_it_is_next_down() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    let votes = |c: &mut Cluster| {
        let replicas = c.status(0).unwrap().replicas;
        replicas.iter().any(|replica| replica.server == ServerId(1) && replica.voter)
    };

    // A change of membership that cannot commit keeps the leader from acting on the empty disk.
    let sync_time = std::mem::replace(&mut cluster.servers[2].sync_time, ms(1500));
    cluster.kill(1);
    cluster.set_roles(GROUP, &[0, 1, 2], &[3]);
    cluster.run_for(ms(200));
    let original = cluster.servers[1].disk.clone();
    cluster.restart_with(1, Disk::new());
    cluster.run_for(ms(300));
    cluster.restart_with(1, original);
    cluster.servers[2].sync_time = sync_time;
    cluster.keep("the voter stays", ms(3000), votes);

    cluster.kill(1);
    cluster.keep("the voter stays while it is down", ms(3000), votes);
}

#[test]
fn a_group_is_not_revived_without_a_voter_whose_disk_has_come_back() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.act(2, |process| process.groups.allow_revival());
    (0..2).for_each(|server| cluster.kill(server));
    let original = cluster.servers[0].disk.clone();
    cluster.restart_with(0, Disk::new());
    cluster.run_for(ms(2000));
    cluster.restart_with(0, original);
    cluster.do_without(0, &[1]);
    cluster.write();

    cluster.kill(0);
    cluster.restart_with(1, Disk::new());
    cluster.run_for(ms(1200));
    cluster.keep("nobody serves", ms(5000), nobody_serves);
}

/// The member's removal is in the leader's log when its disk comes back. It gets a grant from a voter
/// that has just restarted, and that then applies the removal.
#[test]
fn a_lost_disk_that_comes_back_as_its_member_is_removed_gives_no_stale_answer() {
    // The logs end in a change of membership, so a restart needs no leader to apply all of them.
    let mut cluster = Cluster::with_group(3, &[0, 1]);
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.run_for(ms(5000));
    cluster.kill(2);
    cluster.run_for(ms(1500));
    cluster.kill(1);
    let original = cluster.servers[2].disk.clone();
    cluster.restart_with(2, Disk::new());
    // The leader hears of the loss after one tick, and proposes the removal at the next.
    cluster.run_for(ms(100));
    cluster.set_replicas(GROUP, &[0, 1]);
    cluster.run_for(ms(100));
    cluster.propose(0, GROUP, Urgency::Prompt).unwrap();

    cluster.restart_with(2, original);
    cluster.wait_until("0 has vouched", |c| c.groups(2).awaited_witnesses().len() == 1);
    cluster.cuts.insert((0, 1));
    cluster.start(1);
    let trusts = |c: &Cluster| c.groups(2).pass_for(ServerId(1)).unwrap().reading.is_some();
    cluster.wait_until("it can trust 1 without 0", |c| trusts(c));
    cluster.cuts = [(0, 2), (2, 0)].into();
    // This keeps the removal from committing until the grant has been given.
    cluster.servers[0].link_delay = ms(60);
    cluster.wait_until("it answers", |c| c.answers(2));
    cluster.isolate(2);
    cluster.servers[0].link_delay = ms(0);
    cluster.write();
    assert!(!cluster.answers(2));
}

/// The same, but the voter restarts again, and so forgets that grant too.
#[test]
fn a_restarted_voter_vouches_for_nothing_while_a_removed_member_may_hold_its_grant() {
    let founded = Membership::founding(&[0, 1, 2].map(|id| (ServerId(id), Default::default())));
    let [leader, me, lost] = [0, 1, 2].map(|id| founded.on(ServerId(id)).unwrap().id);
    let membership = founded.after(MembershipChange::Remove(lost));
    let mut leases = Leases::after_restart(me, 5, 5, Moment::ZERO);
    leases.handle_report(leader, Leases::new(leader, 5).report(&membership));
    assert_eq!(leases.vouched(&membership)(me), 0);
    leases.expire(Moment::ZERO + GRANT);
    assert_eq!(leases.vouched(&membership)(me), 5);
}
