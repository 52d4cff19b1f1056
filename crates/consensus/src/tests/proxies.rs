//! A server that returns after one of its witnesses has died, and the proxy that the witness left.

use std::time::Duration;

use trellis_types::ServerId;

use super::cluster::{Cluster, GROUP, ids, ms};
use super::host::Disk;
use crate::{RequiredWitnesses, Urgency};

/// Longer than a silent witness is kept.
const LONG: Duration = ms(13_000);

impl Cluster {
    /// Server 2 has been away for long enough for the others to have dropped it.
    fn with_one_away(size: usize) -> Self {
        let mut cluster = Self::with_group(size, &[0, 1, 2]);
        cluster.hang_up(2);
        cluster.run_for(LONG);
        cluster
    }

    fn cut(&mut self, one: usize, others: &[usize]) {
        self.cuts.extend(others.iter().flat_map(|&other| [(one, other), (other, one)]));
    }
}

#[test]
fn a_server_that_returns_need_not_wait_for_one_that_died_long_after_it() {
    for size in [4, 5, 9] {
        let mut cluster = Cluster::with_one_away(size);
        cluster.write();
        cluster.hang_up(0);
        cluster.start(2);
        assert!(cluster.write() < ms(2000));

        let incarnation = cluster.groups(2).incarnation();
        cluster.start(0);
        cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
        assert_eq!(cluster.groups(2).incarnation(), incarnation);
    }
}

#[test]
fn a_proxy_does_not_vouch_for_a_disk_that_its_author_knew_to_be_old() {
    let mut cluster = Cluster::with_group(5, &[0, 1, 2]);
    cluster.run_for(LONG);
    cluster.cut(2, &[1, 3, 4]);
    cluster.cut(0, &[1]);
    let old = cluster.servers[2].disk.clone();
    cluster.write();
    cluster.hang_up(2);
    cluster.cuts.clear();
    cluster.run_for(LONG);
    // The leader passed the claim on to its outside witnesses, but they forget it.
    for outsider in [3, 4] {
        cluster.restart_with(outsider, Disk::new());
    }
    cluster.run_for(LONG);
    cluster.hang_up(0);
    cluster.restart_with(2, old);
    cluster.assert_waits(2, &[0]);
}

/// Server 0 takes server 2 back, and only server 3 hears of that, for a moment. Then server 0 saves a
/// write with server 2 alone. Whatever becomes of server 3, and though the heartbeats with the proxy
/// reach it again, the proxy must not count.
#[test]
fn a_proxy_ends_when_its_author_takes_the_server_back() {
    let fates: [fn(&mut Cluster); 5] = [
        |_| {},
        |cluster| cluster.hang_up(3),
        |cluster| {
            cluster.hang_up(3);
            cluster.start(3);
        },
        |cluster| cluster.restart_with(3, Disk::new()),
        |cluster| {
            cluster.hang_up(3);
            for server in [1, 2] {
                cluster.act(server, |process| {
                    process.groups.set_servers(&ids(&[0, 1, 2]));
                    process.groups.require_witnesses(Default::default(), |server| server.0 == 3)
                });
            }
        },
    ];
    for fate in fates {
        let mut cluster = Cluster::with_group(4, &[0, 1, 2]);
        cluster.run_for(LONG);
        cluster.isolate(2);
        cluster.run_for(LONG);
        let old = cluster.servers[2].disk.clone();
        cluster.wiretap = Some(Vec::new());
        cluster.run_for(ms(1000));
        let late =
            cluster.wiretap.take().unwrap().into_iter().filter(|sent| (sent.0, sent.1) == (0, 3));

        cluster.cuts.clear();
        cluster.cut(1, &[0, 2]);
        cluster.cut(2, &[3]);
        cluster.wait_until("it is taken back", |c| c.answers(2));
        cluster.cut(0, &[3]);
        cluster.write();
        cluster.hang_up(0);
        cluster.restart_with(2, old);
        fate(&mut cluster);
        cluster.cuts.clear();
        late.for_each(|(from, to, bytes)| cluster.transmit(from, to, bytes));
        cluster.keep("it waits", LONG, |c| !c.groups(2).is_admitted());
        assert_eq!(cluster.try_write(GROUP, LONG), None);
    }
}

impl Cluster {
    /// Server 2 has long been cut off, and server 0 has 1 and 3 for witnesses.
    fn with_one_cut_off(size: usize) -> Self {
        let mut cluster = Self::with_group(size, &[0, 1, 2]);
        cluster.run_for(LONG);
        cluster.isolate(2);
        cluster.run_for(LONG);
        cluster
    }

    fn tell_of_removal(&mut self, server: usize, removed: usize) {
        let staying = Vec::from_iter((0..self.servers.len()).filter(|&other| other != removed));
        self.act(server, |process| {
            process.groups.set_servers(&ids(&staying));
            process.groups.require_witnesses(Default::default(), |id| id.0 as usize == removed)
        });
    }

    /// Server 0 saves a write with server 2 while nobody else hears either. It then dies, and the
    /// volume of server 2 is rolled back.
    fn save_unheard_and_roll_back(&mut self) {
        let old = self.servers[2].disk.clone();
        self.cuts.clear();
        let others = Vec::from_iter((1..self.servers.len()).filter(|&server| server != 2));
        [0, 2].into_iter().for_each(|server| self.cut(server, &others));
        self.run_for(ms(3000));
        self.write();
        self.hang_up(0);
        self.restart_with(2, old);
        self.cuts.clear();
    }
}

/// A server with a removed witness needs nobody to confirm an addition.
#[test]
fn a_server_leaves_no_proxy_while_it_has_a_witness_that_was_removed() {
    for size in [4, 5, 9] {
        let mut cluster = Cluster::with_one_cut_off(size);
        for server in (0..size).filter(|server| ![2, 3].contains(server)) {
            cluster.tell_of_removal(server, 3);
        }
        cluster.run_for(ms(1000));
        cluster.hang_up(3);
        cluster.save_unheard_and_roll_back();
        cluster.tell_of_removal(2, 3);
        cluster.assert_waits(2, &[0]);
    }
}

/// Server 0 commits the removal, and is cut off before it can say so.
#[test]
fn no_proxy_counts_while_its_author_may_be_alone_in_knowing_of_a_removal() {
    for size in [4, 5, 9] {
        let mut cluster = Cluster::with_one_cut_off(size);
        cluster.isolate(0);
        cluster.tell_of_removal(0, 3);
        cluster.save_unheard_and_roll_back();
        let required = RequiredWitnesses { draining: [ServerId(3)].into(), ..Default::default() };
        cluster.act(2, |process| process.groups.require_witnesses(required, |_| false));
        cluster.assert_waits(2, &[0]);
    }
}

/// The witness that an operator does without was only cut off, and still holds the earlier proxy. The
/// other hears only the first packet of the new boot, or many.
#[test]
fn a_proxy_ends_when_its_author_restarts_to_do_without_a_witness() {
    for heard_for_ms in [0, 3000] {
        let mut cluster = Cluster::with_one_cut_off(4);
        cluster.isolate(3);
        cluster.kill(0);
        cluster.start(0);
        cluster.do_without(0, &[3]);
        cluster.run_for(ms(heard_for_ms));
        cluster.cuts.insert((0, 1));
        cluster.run_for(ms(10));
        cluster.save_unheard_and_roll_back();
        cluster.assert_waits(2, &[0]);
    }
}

/// Server 2 acknowledges an entry, and is then rolled back and goes on by proxy. Server 0 has been
/// paused, and reads the acknowledgement only once it has had the return of server 2 confirmed.
#[test]
fn an_author_does_not_count_what_a_boot_said_that_ended_before_the_proxy_did() {
    let mut cluster = Cluster::with_one_cut_off(4);
    let old = cluster.servers[2].disk.clone();
    cluster.isolate(0);
    cluster.cuts.remove(&(0, 2));
    cluster.wiretap = Some(Vec::new());
    let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
    cluster.run_for(ms(150));
    let sent = cluster.wiretap.take().unwrap();
    let late = Vec::from_iter(sent.into_iter().filter(|sent| (sent.0, sent.1) == (2, 0)));
    cluster.freeze(0, ms(5000));

    cluster.restart_with(2, old);
    cluster.cuts.clear();
    cluster.isolate(0);
    assert!(cluster.write() < ms(4000));
    cluster.wait_until("it wakes", |c| c.is_running(0));
    cluster.cuts.retain(|&link| link != (0, 3) && link != (3, 0));
    for _ in 0..10 {
        cluster.cuts.remove(&(2, 0));
        late.iter().cloned().for_each(|(from, to, bytes)| cluster.transmit(from, to, bytes));
        cluster.cuts.insert((2, 0));
        cluster.run_for(ms(50));
    }
    assert!(cluster.status(0).unwrap().applied < index);
    cluster.cuts.clear();
    cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
}

/// As above, but server 0 then hears from server 2 again: from a later boot, or from the incarnation
/// that it begins when it is found out. The acknowledgement arrives before that one answers, or after.
#[test]
fn an_answer_from_a_later_boot_does_not_make_an_author_count_what_an_earlier_one_said() {
    for (restarts, is_repeated) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut cluster = Cluster::with_one_cut_off(4);
        let old = cluster.servers[2].disk.clone();
        cluster.isolate(0);
        cluster.cuts.remove(&(0, 2));
        cluster.wiretap = Some(Vec::new());
        let index = cluster.propose(0, GROUP, Urgency::Prompt).unwrap();
        cluster.run_for(ms(150));
        let sent = cluster.wiretap.take().unwrap();
        let late = Vec::from_iter(sent.into_iter().filter(|sent| (sent.0, sent.1) == (2, 0)));
        cluster.freeze(0, ms(6000));

        cluster.restart_with(2, old);
        cluster.cuts.clear();
        cluster.isolate(0);
        assert!(cluster.write() < ms(4000));
        if restarts {
            cluster.hang_up(2);
            cluster.start(2);
        }
        cluster.wait_until("it wakes", |c| c.is_running(0));
        cluster.cuts.clear();
        cluster.cut(0, &[1]);
        for _ in 0..if is_repeated { 10 } else { 1 } {
            late.iter().cloned().for_each(|(from, to, bytes)| cluster.transmit(from, to, bytes));
            cluster.run_for(ms(30));
        }
        assert!(cluster.state(0, GROUP).unwrap().last_index != index);
        cluster.cuts.clear();
        cluster.wait_until("all answer", |c| (0..3).all(|server| c.answers(server)));
    }
}

/// Server 0 is emptied, and only server 2 ever hears from it again. That one leads, and makes it a voter
/// with the help of server 1.
#[test]
fn a_proxy_does_not_stand_for_a_later_incarnation_of_its_author() {
    for size in [4, 5] {
        let mut cluster = Cluster::with_one_cut_off(size);
        cluster.hang_up(0);
        cluster.cuts.clear();
        cluster.write();
        cluster.act(1, |process| process.groups.transfer_leadership(GROUP, ServerId(2)));
        cluster.wait_until("it leads", |c| c.leaders(GROUP) == [2]);
        let outsiders = Vec::from_iter(3..size);
        [0, 2].into_iter().for_each(|server| cluster.cut(server, &outsiders));
        cluster.cut(0, &[1]);
        cluster.restart_with(0, Disk::new());
        cluster.wait_until("it votes", |c| {
            c.set_replicas(GROUP, &[0, 1, 2]);
            c.status(0).is_some() && c.groups(0).non_voting().count() == 0
        });
        cluster.run_for(ms(1000));
        cluster.save_unheard_and_roll_back();
        cluster.assert_waits(2, &[0]);
    }
}

/// Only server 2 hears that server 0 was emptied, and a new group is to have them both.
#[test]
fn a_proxy_ends_before_a_new_group_names_a_later_incarnation_of_its_author() {
    let mut cluster = Cluster::with_one_cut_off(4);
    let old = cluster.servers[2].disk.clone();
    cluster.hang_up(0);
    cluster.cuts.retain(|&link| link != (0, 2) && link != (2, 0));
    cluster.cut(0, &[1, 3]);
    cluster.restart_with(0, Disk::new());
    let member = (ServerId(0), cluster.groups(0).incarnation());
    let may_name = |cluster: &mut Cluster, leader, proposer| {
        cluster.act(leader, |process| process.groups.prepare_to_name(member, ServerId(proposer)))
    };
    // If server 2 leads the group that decides this, it must first have saved what it heard.
    assert!(!may_name(&mut cluster, 2, 0));
    while cluster.groups(2).peer(member.0).unwrap().incarnation != member.1 {
        cluster.run_for(ms(1));
    }
    assert!(!may_name(&mut cluster, 2, 2));
    cluster.wait_until("it is saved", |c| may_name(c, 2, 2) && may_name(c, 2, 0));

    // If server 1 does, it learns only from the proposal.
    cluster.wait_until("it is ready", |c| may_name(c, 1, 2));
    cluster.hang_up(0);
    cluster.restart_with(2, old);
    cluster.cuts.clear();
    cluster.assert_waits(2, &[0]);
}

/// The others see just what they would if server 0 had died when it was cut off. This is a limit
/// that docs/guarantees.md states: the operator vouched that servers 1 and 3 were gone.
#[test]
fn a_false_without_witness_can_let_an_old_disk_through() {
    let mut cluster = Cluster::with_one_cut_off(4);
    cluster.isolate(0);
    cluster.kill(0);
    cluster.start(0);
    cluster.do_without(0, &[1, 3]);
    cluster.save_unheard_and_roll_back();
    // In short steps, since a stale replica has its lease a millisecond later.
    let is_admitted = |_| {
        cluster.run_for(ms(1) / 2);
        cluster.groups(2).is_admitted()
    };
    assert!((0..20_000).any(is_admitted));
}
