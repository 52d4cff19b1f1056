//! Whom a restarted server waits for, and how that set follows the servers that come and go.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_types::{PartitionId, ServerId};

use super::cluster::{Cluster, DELAY, GROUP, SYNC, ids, ms};
use super::host::Disk;
use crate::wire::{GroupMessage, Packet};
use crate::{RequiredWitnesses, Urgency};

const GRACE: Duration = ms(2000);
/// Longer than a silent witness is kept.
const LONG: Duration = ms(13_000);

impl Cluster {
    /// Kills a server, and closes its connections as an operating system would.
    pub fn hang_up(&mut self, server: usize) {
        self.kill(server);
        for peer in
            (0..self.servers.len()).filter(|&peer| self.is_running(peer)).collect::<Vec<_>>()
        {
            self.act(peer, |process| process.groups.suspect(ServerId(server as u32), true));
        }
    }

    pub fn do_without(&mut self, server: usize, witnesses: &[usize]) {
        let required =
            RequiredWitnesses { waived: BTreeSet::from_iter(ids(witnesses)), ..Default::default() };
        self.act(server, |process| process.groups.require_witnesses(required));
    }

    /// Checks that `server` goes on waiting, for longer than any time-out, for exactly `witnesses`.
    pub fn assert_waits(&mut self, server: usize, witnesses: &[usize]) {
        self.keep("it waits", ms(40_000), |c| {
            !c.groups(server).is_admitted() && !c.answers(server)
        });
        assert_eq!(self.groups(server).awaited_witnesses(), ids(witnesses));
    }

    fn assert_found_out(&mut self, server: usize, witness: usize) {
        let incarnation = self.groups(server).incarnation();
        self.start(witness);
        self.wait_until("it is found out", |c| c.groups(server).incarnation() != incarnation);
    }
}

#[test]
fn a_rolled_back_volume_waits_for_its_only_witness_however_long() {
    for (victim, witness) in [(0, 1), (1, 0)] {
        for is_laggard_cut_off in [false, true] {
            let mut cluster = Cluster::new(3, 1).and_group(&[0, 1, 2]);
            let old = cluster.servers[victim].disk.clone();
            if is_laggard_cut_off {
                cluster.isolate(2)
            } else {
                cluster.kill(2)
            }
            cluster.write();
            cluster.kill(witness);
            cluster.restart_with(victim, old);
            cluster.cuts.clear();
            if !is_laggard_cut_off {
                cluster.start(2);
            }
            cluster.assert_waits(victim, &[witness]);
            cluster.assert_found_out(victim, witness);
            cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
        }
    }
}

#[test]
fn servers_restart_singly_or_together_beside_one_that_has_long_been_dead() {
    for size in [3, 5] {
        for has_hung_up in [false, true] {
            let mut cluster = Cluster::with_group(size, &[0, 1, 2]);
            if has_hung_up {
                cluster.hang_up(2)
            } else {
                cluster.kill(2)
            }
            cluster.run_for(if has_hung_up { ms(700) } else { LONG });
            for restarted in [&[0][..], &[1], &[0, 1]] {
                restarted.iter().for_each(|&server| cluster.kill(server));
                restarted.iter().for_each(|&server| cluster.start(server));
                assert!(cluster.write() < GRACE);
            }
            cluster.start(2);
            cluster.wait_until("it answers", |c| c.answers(2));
            cluster.kill(0);
            assert!(cluster.write() < GRACE);
        }
    }
}

#[test]
fn a_restart_does_not_wait_for_a_server_that_shares_no_group() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.run_for(LONG);
    (0..6).for_each(|server| cluster.kill(server));
    (0..5).for_each(|server| cluster.start(server));
    assert!(cluster.write() < GRACE);
}

#[test]
fn a_server_that_was_cut_off_has_dropped_no_witness() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.isolate(1);
    cluster.isolate(2);
    cluster.run_for(LONG);
    cluster.kill(0);
    cluster.cuts.clear();
    assert!(cluster.write() < GRACE);
}

#[test]
fn a_server_is_taken_back_although_the_one_that_was_cut_off_with_it_has_died() {
    for (size, has_many_partners) in [(4, false), (5, false), (5, true), (9, true)] {
        let mut cluster = Cluster::with_group(size, &[0, 1, 2]);
        if has_many_partners {
            cluster.create(PartitionId(1), &[0, 3, 4]);
        }
        cluster.run_for(LONG);
        let across = (2..size).flat_map(|other| [(0, other), (1, other), (other, 0), (other, 1)]);
        cluster.cuts.extend(across);
        cluster.run_for(2 * LONG);
        cluster.hang_up(1);
        cluster.run_for(GRACE);
        cluster.cuts.clear();
        assert!(cluster.write() < GRACE);
    }
}

#[test]
fn a_restart_waits_for_neither_of_two_servers_in_four_that_died_long_apart() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    for dead in [3, 2] {
        cluster.hang_up(dead);
        cluster.run_for(LONG);
    }
    cluster.kill(1);
    cluster.start(1);
    assert!(cluster.write() < GRACE);
}

#[test]
fn a_server_restarts_beside_one_whose_disk_hangs() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(GRACE);
    cluster.servers[2].sync_time = 100 * LONG;
    cluster.write();
    cluster.run_for(LONG);
    for restarted in [1, 0] {
        cluster.hang_up(restarted);
        cluster.run_for(LONG);
        cluster.start(restarted);
        assert!(cluster.write() < GRACE);
    }
}

/// Were 1 and 2 to save a write, and 1 to be rolled back, 0 and 1 would resume without it.
#[test]
fn a_dropped_server_makes_no_majority_until_a_witness_knows_of_its_return() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.isolate(2);
    cluster.run_for(LONG);
    cluster.kill(0);
    cluster.cuts.clear();
    assert_eq!(cluster.try_write(GROUP, LONG), None);
    assert_eq!(cluster.groups(1).awaited_witnesses(), ids(&[0]));

    cluster.do_without(1, &[0]);
    assert!(cluster.write() < GRACE);
}

#[test]
fn a_disk_that_lacks_a_later_witness_is_found_out_by_an_earlier_one_even_after_a_power_cut() {
    for delay_ms in 0..30 {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.hang_up(2);
        cluster.run_for(ms(2000));
        let old = cluster.servers[1].disk.clone();
        let incarnation = cluster.groups(1).incarnation();
        cluster.start(2);
        cluster.wait_until("it is back", |c| c.groups(2).is_admitted());
        cluster.run_for(ms(delay_ms * 4));
        cluster.kill(0);
        let is_saved = cluster.try_write(GROUP, ms(3000)).is_some();

        cluster.kill(2);
        cluster.restart_with(1, old);
        cluster.start(0);
        cluster.run_for(ms(3000));
        assert!(!is_saved || cluster.groups(1).incarnation() != incarnation);
    }
}

#[test]
fn a_disk_from_before_a_group_was_founded_does_not_found_it_again() {
    let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
    cluster.run_for(LONG);
    let old = cluster.servers[2].disk.clone();
    cluster.isolate(4);
    let group = PartitionId(1);
    cluster.create(group, &[2, 3, 4]);
    cluster.try_write(group, LONG).unwrap();

    (0..4).for_each(|server| cluster.kill(server));
    cluster.restart_with(2, old);
    cluster.cuts.clear();
    cluster.assert_waits(2, &[0, 1, 3]);
    cluster.start(1);
    cluster.start(0);
    cluster.run_for(ms(1000));
    assert_eq!(cluster.try_write(group, LONG), None);
    cluster.start(3);
    cluster.try_write(group, LONG).unwrap();
}

#[test]
fn a_disk_whose_witnesses_were_emptied_or_removed_waits_for_every_server() {
    for is_removed in [false, true] {
        let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
        cluster.run_for(LONG);
        let old = cluster.servers[2].disk.clone();
        cluster.isolate(4);
        cluster.create(PartitionId(1), &[2, 3, 4]);
        cluster.try_write(PartitionId(1), LONG).unwrap();

        (0..4).for_each(|server| cluster.kill(server));
        cluster.restart_with(2, old);
        cluster.cuts.clear();
        match is_removed {
            true => cluster.act(2, |process| {
                process.groups.set_servers(&ids(&[2, 3, 4]));
                process.groups.set_removed_servers(|server| server.0 < 2)
            }),
            false => (0..2).for_each(|server| cluster.restart_with(server, Disk::new())),
        }
        cluster.assert_waits(2, &[3]);
        cluster.assert_found_out(2, 3);
    }
}

/// Servers 0, 1 and 2 are cut off from most of their notaries, so those do not hear of the writes.
#[test]
fn a_disk_that_lacks_only_what_every_voter_had_catches_up_without_a_rebuild() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.run_for(GRACE);
    cluster.cut_off(&[0, 1, 2]);
    let (old, incarnation) = (cluster.servers[2].disk.clone(), cluster.groups(2).incarnation());
    (0..10).for_each(|_| _ = cluster.write());

    cluster.cuts.clear();
    cluster.cut_off(&[0, 1]);
    cluster.restart_with(2, old);
    cluster.run_for(GRACE);
    // The leader knows a later position, and still counts the lost acknowledgements.
    cluster.cuts.clear();
    cluster.wait_until("it answers", |c| c.answers(2));
    assert_eq!((cluster.groups(2).incarnation(), cluster.counts.elections), (incarnation, 1));
}

/// A false `trellis end-wait` is a limit that docs/guarantees.md states.
#[test]
fn a_false_without_witness_can_let_an_old_disk_through() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.run_for(GRACE);
    cluster.cut_off(&[0, 1]);
    let (old, incarnation) = (cluster.servers[0].disk.clone(), cluster.groups(0).incarnation());
    (0..2).for_each(|server| cluster.do_without(server, &[2, 3]));
    cluster.write();

    cluster.cuts.clear();
    cluster.isolate(1);
    cluster.forget_history(GROUP);
    cluster.restart_with(0, old);
    cluster.wait_until("it takes part", |c| c.groups(0).is_admitted());
    assert_eq!(cluster.groups(0).incarnation(), incarnation);
}

/// The list of formats 4 to 6 may have only one server that knows the disk to be old.
#[test]
fn the_first_start_after_a_migration_waits_for_every_former_witness_and_the_next_does_not() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    let witnesses = [1, 2, 3].map(|s| (ServerId(s), cluster.groups(s as usize).incarnation()));
    [0, 3].into_iter().for_each(|server| cluster.kill(server));
    let (number, last) = cluster.servers[0].disk.back().unwrap();
    let added = (number + 1, crate::log::add_former_witnesses(last, witnesses.into()));
    cluster.servers[0].disk.push_back(added);
    cluster.start(0);
    cluster.assert_waits(0, &[3]);
    cluster.start(3);
    cluster.run_for(GRACE);

    [0, 3].into_iter().for_each(|server| cluster.kill(server));
    cluster.start(0);
    cluster.wait_until("it answers", |c| c.answers(0));
}

#[test]
fn a_witness_that_was_away_learns_the_claims_of_a_server_that_is_down() {
    let mut cluster = Cluster::with_group(3, &[1, 2, 0]);
    cluster.kill(0);
    let old = cluster.servers[1].disk.clone();
    cluster.write();
    cluster.kill(1);
    cluster.start(0);
    cluster.run_for(2 * GRACE);

    [0, 2].into_iter().for_each(|server| cluster.kill(server));
    cluster.restart_with(1, old);
    cluster.assert_found_out(1, 0);
}

#[test]
fn a_current_disk_that_went_on_without_a_notary_is_not_taken_for_an_old_one() {
    let mut cluster = Cluster::with_group(6, &[0, 1, 2]);
    cluster.create(PartitionId(1), &[1, 2, 3]);
    cluster.run_for(LONG);
    let incarnation = cluster.groups(1).incarnation();
    cluster.cut_power(|server| server == 3);
    assert!(cluster.write() < GRACE);
    // Server 3 hears the first boot, but its verdict is lost.
    cluster.cuts.insert((3, 1));
    cluster.start(3);
    for _ in 0..3 {
        cluster.write();
        cluster.run_for(GRACE);
        cluster.kill(1);
        cluster.start(1);
        cluster.cuts.clear();
        cluster.wait_until("it is admitted", |c| c.groups(1).is_admitted());
    }
    assert_eq!(cluster.groups(1).incarnation(), incarnation);
}

#[test]
fn a_copy_waits_for_the_partners_in_its_log_and_not_those_of_its_checkpoint() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.set_replicas(GROUP, &[0, 1, 3]);
    cluster.wait_until("the group has moved", |c| c.state(2, GROUP).is_none());
    cluster.write();
    for dead in [2, 3] {
        cluster.kill(dead);
        cluster.run_for(2 * LONG);
    }
    cluster.kill(1);
    cluster.servers[1].directory += 1;
    cluster.start(1);
    cluster.assert_waits(1, &[3]);
}

#[test]
fn a_replica_keeps_its_history_from_a_leader_that_would_replace_it_with_a_snapshot() {
    for (victim, witness) in [(0, 1), (1, 0)] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.isolate(2);
        let old = cluster.servers[victim].disk.clone();
        cluster.write();
        cluster.kill(witness);
        let kept = std::mem::take(&mut cluster.servers[witness].disk);

        cluster.forget_history(GROUP);
        cluster.restart_with(victim, old);
        cluster.do_without(victim, &[witness]);
        cluster.cuts.clear();
        (0..2000).for_each(|_| _ = cluster.write());
        // After this restart the witness can no longer tell that the disk was old.
        cluster.kill(victim);
        cluster.start(victim);
        cluster.do_without(victim, &[witness]);
        cluster.write();

        cluster.ignores = Some(witness);
        cluster.restart_with(witness, kept);
        cluster.run_for(ms(5000));
        assert_eq!(Vec::from_iter(cluster.groups(witness).forked()), [GROUP]);
    }
}

/// A leader that is cut off goes on writing for a while, and no witness hears of that.
#[test]
fn a_volume_that_is_rolled_forward_to_a_longer_log_that_it_had_abandoned_is_found_out() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(GRACE);
    cluster.isolate(0);
    let (common, incarnation) = (cluster.servers[0].disk.clone(), cluster.groups(0).incarnation());
    while cluster.propose(0, GROUP, Urgency::Prompt).is_ok() {
        cluster.run_for(ms(3));
    }
    cluster.kill(0);
    let abandoned = cluster.servers[0].disk.clone();

    cluster.restart_with(0, common);
    cluster.cuts.clear();
    cluster.wait_until("it answers", |c| c.answers(0));
    assert_eq!(cluster.groups(0).incarnation(), incarnation, "it lost nothing that it promised");
    cluster.isolate(2);
    cluster.write();

    cluster.kill(1);
    cluster.restart_with(0, abandoned);
    cluster.cuts.clear();
    cluster.assert_found_out(0, 1);
    cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
}

#[test]
fn a_silent_server_is_dropped_within_the_grace_period_if_two_others_can_take_it_back() {
    let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
    cluster.create(PartitionId(1), &[1, 2, 3]);
    cluster.run_for(GRACE);
    cluster.isolate(2);
    cluster.run_for(GRACE);
    cluster.kill(1);
    cluster.start(1);
    assert!(cluster.write() < GRACE);

    cluster.kill(0);
    cluster.cuts.clear();
    assert!(cluster.write() < GRACE);
}

#[test]
fn a_server_that_stops_in_good_order_will_not_wait_for_one_that_has_just_fallen_silent() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.run_for(GRACE);
    cluster.kill(2);
    cluster.run_for(ms(1000));
    cluster.act(1, |process| process.groups.leave());
    cluster.run_for(ms(10));
    cluster.kill(1);
    cluster.start(1);
    assert!(cluster.write() < GRACE);
}

/// Cuts the leader off at each moment in turn, while an entry is on its way and `setting` keeps server 2
/// from getting it. Then `server` is rolled back, with or without a power cut to the entry's other holder,
/// who may vouch for it and is then away for an election. Returns how often the entry had been applied.
fn roll_back_a_holder(server: usize, setting: fn(&mut Cluster)) -> usize {
    let (holder, mut seen) = (1 - server, 0);
    for loses_power in [false, true] {
        for (delay_ms, urgency) in (0..14).zip([Urgency::Prompt, Urgency::Lazy].into_iter().cycle())
        {
            let mut cluster = Cluster::new(3, delay_ms).and_group(&[0, 1, 2]);
            cluster.run_for(ms(1000));
            setting(&mut cluster);
            let old = cluster.servers[server].disk.clone();
            let index = cluster.propose(0, GROUP, urgency).unwrap();
            if delay_ms > 0 {
                cluster.run_for(ms(delay_ms));
            }
            cluster.cuts.insert((0, 1));
            cluster.run_for(ms(if loses_power { 0 } else { 20 }));
            let is_seen = (0..2).any(|s| cluster.state(s, GROUP).unwrap().last_index == index);
            seen += usize::from(is_seen);

            cluster.kill(server);
            if loses_power {
                // Nothing that it had yet to sync is kept.
                cluster.restart_with(holder, cluster.servers[holder].disk.clone());
            }
            cluster.cuts = [(holder, 2), (2, holder)].into();
            cluster.restart_with(server, old);
            cluster.wait_until("its disk is judged", |c| c.groups(server).is_admitted());
            cluster.isolate(holder);
            cluster.run_for(2 * GRACE);
            cluster.cuts.clear();
            cluster.run_for(2 * GRACE);
            cluster.wait_until("all answer", |c| (0..3).all(|s| c.answers(s)));
            let has_it = |s| cluster.state(s, GROUP).unwrap().last_index == index;
            assert!(!is_seen || (0..3).all(has_it), "what was seen at {delay_ms} ms is gone");
            cluster.write();
        }
    }
    seen
}

const LOSES_THE_ENTRY: fn(&mut Cluster) = |cluster| cluster.cuts.extend([(0, 2)]);
const HAS_NO_LEASE: fn(&mut Cluster) = |cluster| {
    cluster.cuts.insert((0, 2));
    cluster.run_for(GRACE);
};

/// A leader sends an entry before its own log has it, so its follower knows of no position after that.
#[test]
fn what_a_search_has_seen_survives_a_rollback_of_the_leader_although_it_had_not_settled() {
    roll_back_a_holder(0, LOSES_THE_ENTRY);
    assert!(roll_back_a_holder(0, HAS_NO_LEASE) > 0, "the trial did too little");
}

/// The leader has heard the follower's new position, but loses power before it has saved that.
#[test]
fn what_a_search_has_seen_survives_a_rollback_of_a_follower_although_it_had_not_settled() {
    roll_back_a_holder(1, LOSES_THE_ENTRY);
    assert!(roll_back_a_holder(1, HAS_NO_LEASE) > 0, "the trial did too little");
}

/// Were the entry committed with the promotion, the new voter would lack it and nobody would be its witness.
#[test]
fn no_entry_follows_the_promotion_of_a_third_voter_until_that_is_applied() {
    let mut cluster = Cluster::with_group(3, &[0, 1]);
    cluster.set_replicas(GROUP, &[0, 1, 2]);
    cluster.wait_until("the learner has a replica", |c| c.state(2, GROUP).is_some());
    cluster.servers[1].sync_time = ms(50);
    let has_three_voters = |c: &Cluster| c.status(0).unwrap().replicas.iter().all(|r| r.voter);
    let mut was_refused = false;
    while !has_three_voters(&cluster) {
        let taken = cluster.propose(0, GROUP, Urgency::Lazy);
        cluster.run_for(ms(1));
        was_refused = taken.is_err();
    }
    assert!(was_refused, "an entry was taken while the promotion was under way");
    cluster.write();
}

/// After a rollback, one leader may give an index to a second entry. The reply is renumbered to match that.
#[test]
fn a_witness_of_an_earlier_term_commits_nothing() {
    for is_same_term in [true, false] {
        let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
        cluster.kill(2);
        cluster.write();
        cluster.wiretap = Some(Vec::new());
        let first = cluster.propose(0, GROUP, Urgency::Lazy).unwrap();
        cluster.run_for(ms(50));
        let tapped = cluster.wiretap.take().unwrap();

        for leader in [1, 0].into_iter().filter(|_| !is_same_term) {
            let to = ServerId(leader as u32);
            cluster.act(1 - leader, |process| process.groups.transfer_leadership(GROUP, to));
            cluster.wait_until("it leads", |c| c.leaders(GROUP) == [leader]);
            cluster.run_for(GRACE);
        }
        let second = cluster.propose(0, GROUP, Urgency::Lazy).unwrap();
        cluster.run_for(2 * DELAY + SYNC);
        cluster.cuts.insert((0, 1));
        cluster.servers[1].sync_time = LONG;
        cluster.run_for(ms(20));
        let is_applied = |c: &Cluster| c.state(0, GROUP).unwrap().last_index == second;
        assert!(!is_applied(&cluster));

        for (from, to, bytes) in tapped {
            let mut packet: Packet = postcard::from_bytes(&bytes).unwrap();
            for envelope in &mut packet.envelopes {
                if let GroupMessage::Notarised(entry) = &mut envelope.message {
                    entry.index += second - first;
                }
            }
            cluster.transmit(from, to, postcard::to_stdvec(&packet).unwrap());
        }
        cluster.run_for(ms(20));
        assert_eq!(is_applied(&cluster), is_same_term);
    }
}

#[test]
fn an_entry_is_committed_although_the_request_for_its_witness_is_lost_and_no_other_follows() {
    let mut cluster = Cluster::with_group(3, &[0, 1, 2]);
    cluster.kill(2);
    cluster.write();
    let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster.cuts.insert((0, 1));
    cluster.run_for(ms(20));
    assert!(cluster.state(0, GROUP).unwrap().last_index < index);
    cluster.cuts.clear();
    cluster.run_for(ms(120));
    assert!(cluster.acknowledged(GROUP) >= index);
}
