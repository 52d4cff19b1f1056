//! Replicas that cannot decode a committed entry.

use super::cluster::{Cluster, GROUP, ms};
use crate::Urgency;

const ENTRY: &[u8] = b"from a later build";

/// Has the leader, which is server 0, commit an entry that these servers cannot decode.
fn commit_entry_unknown_to(servers: &[usize]) -> (Cluster, u64) {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    servers.iter().for_each(|&server| cluster.servers[server].cannot_decode = ENTRY);
    let index = cluster.act(0, |p| p.groups.propose(GROUP, ENTRY.into(), Urgency::Prompt));
    (cluster, index.unwrap())
}

#[test]
fn a_group_goes_on_without_one_replica_that_has_halted() {
    for halted in 0..3 {
        let (mut cluster, _) = commit_entry_unknown_to(&[halted]);
        cluster.run_for(ms(500));
        cluster.write();
        cluster.keep("it is silent", ms(3000), |c| !c.answers(halted));
        assert!(cluster.groups(halted).mark(GROUP).is_none());

        cluster.servers[halted].cannot_decode = b"";
        cluster.kill(halted);
        cluster.start(halted);
        cluster.wait_until("it has caught up", |c| c.answers(halted));
    }
}

#[test]
fn a_replica_that_halts_at_an_entry_is_not_told_that_it_has_settled() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.servers[2].cannot_decode = ENTRY;
    // It hears that the others have applied the entry before its own disk lets it try.
    cluster.servers[2].sync_time = ms(300);
    cluster.act(0, |p| p.groups.propose(GROUP, ENTRY.into(), Urgency::Prompt)).unwrap();
    cluster.wait_until("it has halted", |c| c.groups(2).mark(GROUP).is_none());
}

#[test]
fn an_entry_that_most_replicas_cannot_decode_never_settles() {
    for halted in [&[1, 2][..], &[0, 1], &[0, 1, 2]] {
        let (mut cluster, index) = commit_entry_unknown_to(halted);
        cluster.keep("it is unsettled", ms(5000), |c| c.settled(GROUP) < index);
    }
}

#[test]
fn a_change_of_membership_that_cannot_be_decoded_halts_the_replica() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.set_replicas(GROUP, &[0, 1, 2, 3]);
    cluster.wait_until("the newcomer answers", |c| c.answers(3));
    cluster.kill(2);
    for (_, record) in &mut cluster.servers[2].disk {
        *record = crate::log::garble_memberships(record);
    }
    cluster.start(2);
    cluster.wait_until("it halts", |c| c.counts.halts == 1);
    cluster.keep("it is silent", ms(3000), |c| !c.answers(2));
}

#[test]
fn a_replica_that_halts_before_it_has_logged_committed_entries_leaves_a_sound_log() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    let busy = trellis_types::PartitionId(1);
    cluster.create(busy, &[0, 1, 2]);
    cluster.run_for(ms(500));
    cluster.cuts.insert((0, 2));
    cluster.wiretap = Some(Vec::new());
    for _ in 0..3 {
        cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
        cluster.run_for(ms(20));
    }
    cluster.cuts.clear();
    let (packets, now) = (cluster.wiretap.take().unwrap(), cluster.now);
    cluster.act(2, |process| {
        for (_, _, bytes) in packets.iter().filter(|packet| (packet.0, packet.1) == (0, 2)) {
            let packet = postcard::from_bytes(bytes).unwrap();
            process.groups.handle_packet(trellis_types::ServerId(0), packet, now);
        }
        process.groups.halt(GROUP);
    });
    (0..100).for_each(|_| _ = cluster.try_write(busy, ms(5000)).unwrap());
    cluster.kill(2);
    cluster.start(2);
    cluster.wait_until("it has caught up", |c| c.answers(2));
}
