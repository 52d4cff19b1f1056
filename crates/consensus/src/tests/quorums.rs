//! What takes all voters or a notarised majority, and what takes both committees.

use trellis_types::ServerId;

use super::cluster::{Cluster, DELAY, GROUP, ids, ms};
use super::host::Disk;
use crate::wire::{GroupMessage, Packet, Vote};
use crate::{RequiredWitnesses, Urgency};

/// Six servers, of which the group's three are cut off from most of their notaries.
fn without_notaries() -> Cluster {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.run_for(ms(1000));
    cluster.cut_off(&[0, 1, 2]);
    cluster
}

#[test]
fn without_notaries_three_voters_elect_a_leader_and_two_do_not() {
    let mut cluster = without_notaries();
    cluster.act(0, |process| process.groups.transfer_leadership(GROUP, ServerId(1)));
    cluster.run_for(ms(20));
    assert_eq!(cluster.leaders(GROUP), [1]);

    cluster.kill(1);
    cluster.run_for(ms(900));
    let has_none = |c: &mut Cluster| [0, 2].iter().all(|&s| c.status(s).unwrap().leader.is_none());
    cluster.keep("nobody is elected", ms(10_000), has_none);
}

/// A commit by all voters asks no notary, so it rests on their acknowledgements alone.
#[test]
fn an_entry_that_only_the_leader_has_synced_is_not_committed() {
    let mut cluster = without_notaries();
    (1..3).for_each(|follower| cluster.servers[follower].sync_time = ms(200));
    let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    let is_applied = |c: &mut Cluster| c.status(0).unwrap().applied >= index;
    cluster.keep("it is not applied", ms(190), |c| !is_applied(c));
    cluster.wait_until("it is applied", is_applied);
}

/// The second request may be from a candidate that has forgotten what it did in that term.
#[test]
fn a_vote_is_not_given_again_to_the_same_candidate() {
    let mut cluster = without_notaries();
    cluster.cuts.insert((2, 1));
    cluster.wiretap = Some(Vec::new());
    cluster.act(0, |process| process.groups.transfer_leadership(GROUP, ServerId(1)));
    cluster.run_for(ms(20));
    for (from, to, bytes) in cluster.wiretap.clone().unwrap() {
        if (from, to) == (1, 2) {
            cluster.transmit(from, to, bytes);
        }
    }
    cluster.run_for(ms(20));

    let sent = cluster.wiretap.iter().flatten().filter(|(from, ..)| *from == 2);
    let sent =
        sent.flat_map(|(.., bytes)| postcard::from_bytes::<Packet>(bytes).unwrap().envelopes);
    let is_vote = |message| matches!(message, GroupMessage::Vote(Vote { is_notarised: false, .. }));
    assert_eq!(sent.map(|envelope| usize::from(is_vote(envelope.message))).sum::<usize>(), 1);
}

/// Commits an entry that server 2 has on its disk, but does not apply. Returns server 1's disk from before.
fn commit_unknown_to_the_third(cluster: &mut Cluster) -> Disk {
    cluster.act(2, |process| process.groups.set_wants_lease(GROUP, false));
    cluster.run_for(ms(2000));
    cluster.cuts.insert((1, 2));
    let old = cluster.servers[1].disk.clone();
    let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster.run_for(DELAY);
    cluster.cuts.insert((0, 2));
    cluster.run_for(ms(50));
    assert_eq!(cluster.status(1).unwrap().applied, index);
    old
}

/// Were the entry settled, server 1 could forget it and grant server 2 a lease.
#[test]
fn a_voter_that_forgets_an_entry_gives_no_stale_lease_to_one_that_has_not_applied_it() {
    let mut cluster = without_notaries();
    let old = commit_unknown_to_the_third(&mut cluster);
    cluster.kill(0);
    cluster.cuts.clear();
    cluster.restart_with(1, old);
    cluster.act(2, |process| process.groups.set_wants_lease(GROUP, true));
    cluster.wait_until("it answers", |c| c.answers(2));
    cluster.write();
}

/// Server 1 would swap its three outside notaries for three others, but is cut off from the former.
#[test]
fn a_new_committee_counts_only_once_the_old_one_knows_of_it() {
    let drain = |cluster: &mut Cluster, servers: &[usize]| {
        let draining = ids(servers).into_iter().collect();
        let required = RequiredWitnesses { draining, ..Default::default() };
        (0..2).for_each(|at| cluster.act(at, |p| p.groups.require_witnesses(required.clone())));
        cluster.run_for(ms(300));
    };
    // Five of nine would be a quorum with deputies, and would need no word of the old committee.
    let mut cluster = Cluster::with_group(10, &[0, 1, 2]);
    drain(&mut cluster, &[6, 7, 8]);
    cluster.run_for(ms(2000));
    let old = cluster.servers[1].disk.clone();
    cluster.cut_off(&[0, 1, 6, 7, 8]);
    drain(&mut cluster, &[3, 4, 5]);
    cluster.try_write(GROUP, ms(5000));

    cluster.cuts.clear();
    cluster.cut_off(&[0, 6, 7, 8]);
    cluster.restart_with(1, old);
    cluster.run_for(ms(3000));
    cluster.write();
}

/// Server 1 tells the leader that it has applied an entry, forgets it, and gets a lease from server 2.
#[test]
fn what_a_lease_holder_applied_before_its_restart_does_not_settle_an_entry() {
    // The logs end in a change of membership, so a restart needs no leader to apply all of them.
    let mut cluster = Cluster::with_group(6, &[0, 1]);
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.run_for(ms(5000));
    cluster.cut_off(&[0, 1, 2]);
    let old = commit_unknown_to_the_third(&mut cluster);
    cluster.freeze(0, ms(1200));
    cluster.cuts = [(0, 1), (1, 0)].into();
    cluster.restart_with(1, old);
    // This keeps the two from electing a leader meanwhile.
    cluster.servers[1].sync_time = ms(5000);
    cluster.wait_until("it answers", |c| c.answers(1));
    cluster.isolate(1);
    cluster.write();
}
