//! Replicas that join, move and leave.

use trellis_types::ServerId;

use super::cluster::{Cluster, GROUP, ms};
use crate::membership::{Membership, MembershipChange};
use crate::witness::Incarnation;
use crate::{NotTaken, Urgency};

/// Whether exactly `servers` hold replicas, and all of them answer.
fn runs_on(cluster: &Cluster, servers: &[usize]) -> bool {
    (0..cluster.servers.len()).filter(|&server| cluster.is_running(server)).all(|server| {
        if servers.contains(&server) {
            cluster.answers(server)
        } else {
            cluster.status(server).is_none()
        }
    })
}

/// Moves the group while writing to it, and returns the slowest write's time in milliseconds.
fn move_to(cluster: &mut Cluster, servers: &[usize]) -> u128 {
    let mut slowest = ms(0);
    cluster.wait_until("the group has moved", |c| {
        c.set_replicas(GROUP, servers);
        slowest = slowest.max(c.write());
        c.run_for(ms(50));
        runs_on(c, servers)
    });
    slowest.as_millis()
}

#[test]
fn a_sole_voter_grows_to_three_and_shrinks_to_another() {
    let mut cluster = Cluster::with_group(3, &[0]);
    move_to(&mut cluster, &[0, 1, 2]);
    move_to(&mut cluster, &[2]);
    assert_eq!(cluster.status(2).unwrap().replicas.len(), 1);
}

#[test]
fn a_whole_group_moves_without_stalling_writes() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.fetch_time = ms(3000);
    assert!(move_to(&mut cluster, &[3, 4, 5]) < 100);
}

#[test]
fn a_dead_replica_is_replaced_and_drops_its_state_when_it_returns() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.kill(2);
    move_to(&mut cluster, &[0, 1, 3]);
    cluster.wait_until("it is removed", |c| c.status(0).unwrap().replicas.len() == 3);

    cluster.start(2);
    cluster.wait_until("it has left", |c| {
        assert!(!c.answers(2));
        c.status(2).is_none()
    });
}

#[test]
fn no_voter_leaves_until_its_successor_votes() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.kill(3);
    cluster.set_replicas(GROUP, &[0, 1, 3]);
    cluster.keep("the old three answer", ms(5000), |c| runs_on(c, &[0, 1, 2]));
}

/// The voters as server 1 knows them.
fn voter_sets(cluster: &Cluster) -> Vec<Vec<u32>> {
    let (.., sets) = cluster.groups(1).voter_sets().next().unwrap();
    sets.iter().map(|set| set.iter().map(|server| server.0).collect()).collect()
}

#[test]
fn a_group_in_the_middle_of_a_swap_survives_losing_both_the_old_and_the_new_voter() {
    // Server 0 leads at first, so replacing it also takes a transfer of leadership.
    for (old, new_voters) in [(2, [0, 1, 3]), (0, [1, 2, 3])] {
        let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
        cluster.set_replicas(GROUP, &new_voters);
        cluster.wait_until("four servers vote", |c| voter_sets(c).concat().contains(&3));
        assert!(voter_sets(&cluster).concat().contains(&(old as u32)));
        cluster.kill(old);
        cluster.kill(3);
        assert!(cluster.try_write(GROUP, ms(5000)).is_some());
    }
}

#[test]
fn a_group_that_restarts_in_the_middle_of_a_swap_finishes_it() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.set_replicas(GROUP, &[1, 2, 3]);
    cluster.wait_until("it is joint", |c| voter_sets(c).len() == 2);
    (0..4).for_each(|server| cluster.kill(server));
    (0..4).for_each(|server| cluster.start(server));
    move_to(&mut cluster, &[1, 2, 3]);
}

#[test]
fn closing_a_group_in_the_middle_of_a_swap_never_lets_raft_count_the_new_voters_alone() {
    let old = Membership::founding(&[0, 1, 2].map(|server| (ServerId(server), Incarnation(0))));
    let voters = [0, 1, 3].map(ServerId).into();
    let joint = (old.after(MembershipChange::AddLearner(ServerId(3), Incarnation(0))))
        .after(MembershipChange::EnterJoint { voters, placement_version: 1 });
    assert_eq!(joint.raft_steps_to(&joint.after(MembershipChange::Close)), []);
}

#[test]
fn a_leader_that_knows_only_an_older_placement_does_not_move_the_group_back() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    let [old, new] = [[0, 1, 2], [1, 2, 3]].map(|servers| servers.map(ServerId));
    cluster.act(0, |process| process.groups.set_replicas(GROUP, 2, &new, &[]));
    cluster.wait_until("it has moved", |c| {
        for server in 1..4 {
            c.act(server, |process| process.groups.set_replicas(GROUP, 1, &old, &new[2..]));
        }
        voter_sets(c) == [[1, 2, 3]]
    });
    cluster.keep("it stays", ms(5000), |c| voter_sets(c) == [[1, 2, 3]]);
}

#[test]
fn a_retired_replica_is_rebuilt_on_the_same_server() {
    for damaged in [0, 1] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.act(damaged, |process| process.groups.retire(GROUP));
        assert!(!cluster.answers(damaged));
        cluster.wait_until("it answers again", |c| c.answers(damaged));
        assert_eq!(cluster.counts.snapshots, 1);
    }
}

/// Three voters, and read replicas on the last two servers.
fn with_read_replicas() -> Cluster {
    let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
    cluster.set_roles(GROUP, &[0, 1, 2], &[3, 4]);
    cluster.wait_until("all five answer", |c| runs_on(c, &[0, 1, 2, 3, 4]));
    cluster
}

#[test]
fn read_replicas_answer_without_a_vote_and_leave_without_stalling_writes() {
    let mut cluster = with_read_replicas();
    let replicas = cluster.status(0).unwrap().replicas;
    assert_eq!(replicas.iter().filter(|replica| replica.voter).count(), 3);
    assert!(move_to(&mut cluster, &[0, 1, 2]) < 100);
}

#[test]
fn a_read_replica_answers_a_prompt_write_once_and_a_voter_twice() {
    let packets = |writes: bool| {
        let mut cluster = with_read_replicas();
        let before = cluster.counts.packets;
        for _ in 0..500 {
            let index = writes.then(|| cluster.propose(0, GROUP, Urgency::Prompt).unwrap());
            cluster.run_for(ms(13));
            assert!(index <= Some(cluster.settled(GROUP)));
        }
        cluster.counts.packets - before
    };
    assert_eq!((packets(true) - packets(false) + 250) / 500, 2 * 4 + 2 * 3);
}

#[test]
fn a_new_leader_waits_for_no_heartbeat_to_hear_from_read_replicas() {
    let mut cluster = with_read_replicas();
    for successor in [1, 2, 0].repeat(5) {
        let leader = cluster.leaders(GROUP)[0];
        cluster.act(leader, |it| it.groups.transfer_leadership(GROUP, ServerId(successor as u32)));
        cluster.wait_until("it leads", |cluster| cluster.leaders(GROUP) == [successor]);
        assert!(cluster.write() < ms(20));
        cluster.run_for(ms(337));
    }
}

#[test]
fn read_replicas_make_no_majority() {
    let mut cluster = with_read_replicas();
    cluster.kill(1);
    cluster.kill(2);
    assert_eq!(cluster.try_write(GROUP, ms(3000)), None);
    assert!([0, 3, 4].iter().all(|&server| !cluster.answers(server)));
}

#[test]
fn a_read_replica_that_is_cut_off_stops_answering_before_a_write_settles_without_it() {
    let mut cluster = with_read_replicas();
    cluster.isolate(3);
    assert!(cluster.write() < ms(1500));
    assert!(!cluster.answers(3) && cluster.answers(4));
}

/// Asks every replica to close the group until one says that it has, as a host does.
fn close(cluster: &mut Cluster) {
    cluster.wait_until("the group is closed", |c| {
        let running: Vec<_> = (0..c.servers.len()).filter(|&s| c.is_running(s)).collect();
        running.into_iter().any(|server| c.act(server, |process| process.groups.close(GROUP)))
    });
}

#[test]
fn once_a_group_is_closed_not_even_a_replica_that_was_cut_off_answers() {
    for cut_off in 0..3 {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.isolate(cut_off);
        let began = cluster.now;
        close(&mut cluster);
        assert!(cluster.now - began < ms(2000));
        cluster.keep("nobody answers", ms(3000), |c| (0..3).all(|server| !c.answers(server)));
    }
}

#[test]
fn a_closed_group_takes_no_write_or_read_and_gives_no_lease_after_a_power_cut() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    close(&mut cluster);
    (0..3).for_each(|server| cluster.kill(server));
    (0..3).for_each(|server| cluster.start(server));
    cluster.keep("nobody answers", ms(3000), |c| (0..3).all(|server| !c.answers(server)));
    assert_eq!(cluster.try_write(GROUP, ms(1000)), None);
    let leader = cluster.leaders(GROUP)[0];
    assert_eq!(cluster.act(leader, |process| process.groups.read(GROUP)), Err(NotTaken::Closed));
}

#[test]
fn a_group_is_closed_even_if_its_leaders_disk_stalls_as_it_proposes_that() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    cluster.servers[0].sync_time = ms(60_000);
    let began = cluster.now;
    close(&mut cluster);
    assert!(cluster.now - began < ms(2000));
}

/// If servers 0 and 1 share a zone, that set is the only one that could lose it.
#[test]
fn a_move_that_loses_a_disk_passes_through_no_voters_that_nobody_chose() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 3]);
    cluster.wait_until("the receiver answers", |c| {
        c.set_roles(GROUP, &[0, 1, 3], &[2]);
        c.answers(2)
    });
    cluster.restart_with(1, Default::default());
    cluster.wait_until("its vote is gone", |c| {
        c.status(0).unwrap().replicas.iter().filter(|replica| replica.voter).count() == 2
    });
    cluster.servers[1].sync_time = ms(300);
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.keep("no voters are such as nobody chose", ms(10_000), |c| {
        let replicas = c.status(0).unwrap().replicas;
        !replicas.iter().filter(|r| r.voter).map(|r| r.server.0).eq([0, 3, 2])
    });
}

fn voters(cluster: &Cluster) -> Vec<u32> {
    let replicas = cluster.status(0).unwrap().replicas;
    let mut voters = Vec::from_iter(replicas.iter().filter(|r| r.voter).map(|r| r.server.0));
    voters.sort_unstable();
    voters
}

#[test]
fn a_replica_that_never_catches_up_does_not_keep_another_from_a_missing_vote() {
    let mut cluster = Cluster::with_group(4, &[0, 3]);
    cluster.servers[1].sync_time = ms(600_000);
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.wait_until("it has three voters", |c| voters(c) == [0, 2, 3]);
}

/// A host chooses that only for a voter that it takes to be dead.
#[test]
fn a_host_has_time_to_think_again_before_a_running_voters_seat_gives_one_zone_the_majority() {
    for first in [&[0, 1, 2][..], &[1, 2]] {
        let mut cluster = Cluster::new(4, 1);
        cluster.zones = Some(3);
        (0..4)
            .for_each(|server| cluster.restart_with(server, cluster.servers[server].disk.clone()));
        cluster.wait_until("all are admitted", |c| (0..4).all(|s| c.groups(s).is_admitted()));
        let mut cluster = cluster.and_group(first);
        cluster.set_replicas(GROUP, &[0, 1, 3]);
        cluster.keep("it has its vote", ms(8000), |c| c.status(2).is_some_and(|own| own.votes));
        assert_eq!(voters(&cluster), [0, 1, 2], "it can lose any one zone meanwhile");
        cluster.wait_until("the host has its way", |c| voters(c) == [0, 1, 3]);
    }
}
