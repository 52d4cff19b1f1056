//! A healthy group: what writes cost, and how its log is kept short.

use trellis_types::{PartitionId, ServerId};

use super::cluster::{Cluster, DELAY, GROUP, SYNC, ms};
use crate::{NotTaken, Urgency};

#[test]
fn the_initial_leader_leads_and_only_it_takes_proposals() {
    let mut cluster = Cluster::with_group(3, &[2, 0, 1]);
    assert_eq!(cluster.leaders(GROUP), [2]);
    assert_eq!(cluster.propose(0, GROUP, Urgency::Prompt), Err(NotTaken::NotLeader));
}

#[test]
fn a_new_group_does_not_wait_for_an_initial_leader_that_is_cut_off() {
    let mut cluster = Cluster::new(3, 1);
    cluster.isolate(0);
    let is_missed_by = |c: &Cluster, server| !c.groups(server).peer(ServerId(0)).unwrap().up;
    cluster.wait_until("it is seen to be down", |c| is_missed_by(c, 1) && is_missed_by(c, 2));
    cluster.create(GROUP, &[0, 1, 2]);
    assert!(cluster.write() < ms(1000));
}

/// The follower holds its answers until its disk is back. An append to it is lost meanwhile, so the
/// first of them are rejections, and after those come hundreds of confirmations of reads.
#[test]
fn a_follower_whose_disk_has_hung_is_sent_what_it_lacks_about_once_and_in_small_packets() {
    const ENTRY_BYTES: usize = 20_000;
    const ENTRIES: usize = 500;
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    (0..3).for_each(|server| cluster.servers[server].tail_bytes = 16 << 20);
    (0..3).for_each(|server| cluster.restart_with(server, cluster.servers[server].disk.clone()));
    cluster.write();
    cluster.run_for(ms(2000));
    let leader = cluster.leaders(GROUP)[0];
    let follower = (leader + 1) % 3;
    cluster.wiretap = Some(Vec::new());
    cluster.servers[follower].sync_time = ms(5100);
    for entry in 0..ENTRIES {
        cluster.cuts.extend((entry == 3).then_some((leader, follower)));
        let data = vec![1; ENTRY_BYTES].into();
        cluster
            .act(leader, |process| process.groups.propose(GROUP, data, Urgency::Prompt))
            .unwrap();
        cluster.cuts.clear();
        cluster.read(leader, GROUP);
        cluster.run_for(ms(10));
    }
    cluster.servers[follower].sync_time = SYNC;
    cluster.wait_until("it has caught up", |c| c.state(follower, GROUP) == c.state(leader, GROUP));

    let packets = cluster.wiretap.iter().flatten().filter(|packet| packet.1 == follower);
    let lengths = Vec::from_iter(packets.map(|packet| packet.2.len()));
    let (total, longest) = (lengths.iter().sum::<usize>(), *lengths.iter().max().unwrap());
    assert!(total < 2 * ENTRIES * ENTRY_BYTES && longest < 256 << 10, "{total}, {longest}");
}

#[test]
fn a_write_settles_one_round_trip_after_it_commits() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    for _ in 0..50 {
        cluster.run_for(ms(7));
        // It may have to wait for one sync that is already under way.
        assert!(cluster.write() <= 4 * DELAY + 2 * SYNC);
    }
}

#[test]
fn with_a_voter_down_a_write_waits_for_two_more_syncs_and_one_more_round_trip() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.kill(2);
    cluster.write();
    let mut times = Vec::from_iter((0..51).map(|_| {
        cluster.run_for(ms(7));
        cluster.write()
    }));
    assert_eq!(*times.select_nth_unstable(25).1, 6 * DELAY + 3 * SYNC);
}

#[test]
fn a_prompt_write_costs_eight_packets_and_a_lazy_one_four() {
    let packets = |urgency: Option<Urgency>| {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        let before = cluster.counts.packets;
        for _ in 0..1000 {
            urgency.map(|urgency| cluster.propose(0, GROUP, urgency).unwrap());
            cluster.run_for(ms(10));
        }
        cluster.counts.packets - before
    };
    let per_write = |urgency| (packets(Some(urgency)) - packets(None) + 500) / 1000;
    assert_eq!((per_write(Urgency::Prompt), per_write(Urgency::Lazy)), (8, 4));
}

#[test]
fn a_lazy_write_settles_with_the_heartbeats() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let index = cluster.propose(0, GROUP, Urgency::Lazy).unwrap();
    cluster.run_for(ms(220));
    assert_eq!(cluster.settled(GROUP), index);
}

#[test]
fn idle_servers_sync_nothing_and_send_no_more_for_more_groups() {
    let idle_cost = |groups| {
        let mut cluster = Cluster::new(3, 1);
        (0..groups).for_each(|group| cluster.create(PartitionId(group), &[0, 1, 2]));
        cluster.run_for(ms(3000));
        let before = (cluster.counts.packets, cluster.counts.syncs);
        cluster.run_for(ms(10_000));
        (cluster.counts.packets - before.0, cluster.counts.syncs - before.1)
    };
    assert_eq!(idle_cost(1), (600, 0));
    assert_eq!(idle_cost(20), (600, 0));
}

#[test]
fn a_sole_voter_writes_reads_and_restarts() {
    let mut cluster = Cluster::with_group(1, &[0]);
    cluster.read(0, GROUP);
    assert_eq!(cluster.counts.reads, 1);

    let before = cluster.state(0, GROUP);
    cluster.kill(0);
    cluster.start(0);
    cluster.wait_until("it answers", |c| c.answers(0));
    assert_eq!(cluster.state(0, GROUP), before);
    cluster.write();
}

#[test]
fn the_log_stays_short_even_if_one_group_is_idle() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let idle = PartitionId(1);
    cluster.create(idle, &[0, 1, 2]);
    cluster.try_write(idle, ms(1000)).unwrap();
    for _ in 0..10_000 {
        cluster.write();
    }
    let log_bytes: usize = cluster.servers[0].disk.iter().map(|(_, record)| record.len()).sum();
    assert!(log_bytes < 128 << 10, "{log_bytes} bytes of log");

    // What was dropped is not missed.
    let before = [GROUP, idle].map(|group| cluster.state(0, group));
    cluster.kill(0);
    cluster.start(0);
    cluster.wait_until("it is back", |c| [GROUP, idle].map(|group| c.state(0, group)) == before);
}

#[test]
fn entries_that_pin_the_log_are_written_again_only_if_the_disk_has_the_room() {
    const ENTRY_BYTES: usize = 24 << 10;
    for (room_bytes, is_relogged) in [(20 << 10, false), (30 << 10, true)] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        let busy = PartitionId(1);
        cluster.create(busy, &[0]);
        cluster.try_write(busy, ms(1000)).unwrap();
        [1, 2].into_iter().for_each(|server| cluster.kill(server));
        cluster.act(0, |process| {
            process.groups.set_relogging_room(room_bytes);
            process.groups.propose(GROUP, vec![7; ENTRY_BYTES].into(), Urgency::Prompt).unwrap()
        });
        let last_copy = |cluster: &Cluster| {
            cluster.servers[0].disk.iter().rfind(|it| it.1.len() > ENTRY_BYTES).map(|it| it.0)
        };
        cluster.run_for(ms(50));
        let first = last_copy(&cluster).unwrap();
        (0..3000).for_each(|_| _ = cluster.try_write(busy, ms(5000)).unwrap());
        assert_eq!(last_copy(&cluster) != Some(first), is_relogged);
    }
}

#[test]
fn a_follower_gets_a_snapshot_only_when_the_tail_has_left_it_behind() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    for (missed_writes, snapshots) in [(50, 0), (1000, 1)] {
        cluster.kill(2);
        for _ in 0..missed_writes {
            cluster.write();
        }
        cluster.start(2);
        cluster.wait_until("it answers", |c| c.answers(2));
        assert_eq!(cluster.counts.snapshots, snapshots);
    }
}

#[test]
fn a_server_outside_the_group_knows_who_leads_and_who_answers() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.act(1, |process| process.groups.set_payload("hello".into()));
    cluster.run_for(ms(600));
    let outsider = cluster.groups(3);
    assert_eq!(outsider.leader(GROUP), Some(ServerId(0)));
    assert!(outsider.holds_lease(ServerId(1), GROUP));
    assert_eq!(outsider.peer(ServerId(1)).unwrap().payload, "hello");

    // The leader outlives its majority, and says so.
    cluster.kill(1);
    cluster.kill(2);
    cluster.run_for(ms(1700));
    let outsider = cluster.groups(3);
    assert_eq!(outsider.leader(GROUP), None);
    assert!((0..3).all(|server| !outsider.holds_lease(ServerId(server), GROUP)));
    assert!(!outsider.peer(ServerId(1)).unwrap().up);
}

#[test]
fn writes_settle_without_waiting_for_a_heartbeat_when_their_packets_arrive_in_reverse() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    for _ in 0..10 {
        cluster.run_for(ms(500));
        cluster.wiretap = Some(Vec::new());
        cluster.cuts.insert((0, 2));
        let [_, last] = [(); 2].map(|()| {
            let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
            cluster.run_for(ms(6));
            index
        });
        cluster.cuts.clear();
        let packets = cluster.wiretap.take().unwrap().into_iter().rev();
        for (from, to, bytes) in packets.filter(|&(from, to, _)| (from, to) == (0, 2)) {
            cluster.transmit(from, to, bytes);
            cluster.run_for(DELAY / 10);
        }
        cluster.run_for(ms(15));
        assert_eq!(cluster.settled(GROUP), last);
    }
}

/// The late rejection has the leader go back to an entry that the follower has, and that the tail then
/// drops. A snapshot does not help, since the follower has all that is committed.
#[test]
fn a_rejection_that_arrives_late_does_not_stop_a_follower_from_being_sent_entries() {
    type Packets = Vec<(usize, usize, Vec<u8>)>;
    /// What `act` makes servers 0 and 2 send to each other. None of it arrives.
    fn intercept(cluster: &mut Cluster, act: impl FnOnce(&mut Cluster)) -> Packets {
        cluster.wiretap = Some(Vec::new());
        act(cluster);
        cluster.cuts.extend([(0, 2), (2, 0)]);
        cluster.run_for(2 * (DELAY + SYNC));
        let packets = cluster.wiretap.take().unwrap().into_iter();
        packets.filter(|&(from, to, _)| cluster.cuts.contains(&(from, to))).collect()
    }
    let deliver = |cluster: &mut Cluster, packets: Packets| {
        cluster.cuts.clear();
        packets.into_iter().for_each(|(from, to, bytes)| cluster.transmit(from, to, bytes));
        intercept(cluster, |_| {})
    };
    let propose = |cluster: &mut Cluster| {
        let data = vec![1; 4000].into();
        cluster.act(0, |process| process.groups.propose(GROUP, data, Urgency::Prompt)).unwrap();
    };

    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(ms(500));
    cluster.cuts.insert((0, 2));
    let first = intercept(&mut cluster, propose);
    cluster.kill(1);
    let [second, third] = [(); 2].map(|()| intercept(&mut cluster, propose));
    let [late_rejection, ack, rejection] =
        [second, first, third].map(|append| deliver(&mut cluster, append));
    for answer in [ack, rejection, late_rejection] {
        deliver(&mut cluster, answer);
    }
    cluster.run_for(ms(110));
    cluster.cuts.clear();
    cluster.write();
}
