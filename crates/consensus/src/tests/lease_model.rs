//! An exhaustive search for a stale read, driving the production [`Leases`].
//!
//! Raft is taken as given: entries commit in order, and each replica applies them when it likes.
//! Grants and reports may be lost, repeated or late; any replica may restart and forget all that
//! it applied; the reader's clock runs as slow as is allowed.
//!
//! One replica, the *reader*, holds grants, and one, the *judge*, decides what is settled. That
//! loses no generality: other holders could only delay settling, and each judge decides alone.
//!
//! The scenarios of [`pauses`] also stop clocks, and have the reader confirm its lease before it answers.

mod pauses;

use std::time::Duration;

use stateright::{Checker, Model, Property};
use trellis_types::timing::{GRANT, LEASE};
use trellis_types::{Moment, ServerId};

use crate::lease::{Grant, LeaseReport, Leases, Stamp};
use crate::membership::{MemberId, Membership, MembershipChange};
use crate::witness::{BootId, Incarnation};

const JUDGE: usize = 0;
const FRESH: &str = "whoever may answer has applied all that is settled";

/// A lease rule that is deliberately broken. The model does this from outside, without changing the
/// production code.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    GrantCountsFromArrival,
    ClockDriftsTooFar,
    NoFloor,
    HoldersNotReported,
    RestartForgetsHolders,
    RestartForgetsWhatWasApplied,
    ChangesDoNotWaitToSettle,
    ReleaseOutlivesRestart,
}

struct Scenario {
    /// The membership after each entry, from none on. An entry that leaves it alone is a write.
    memberships: Vec<Membership>,
    replicas: usize,
    reader: usize,
    restarts: u8,
    /// How often time moves on, each time by just enough for a grant to lapse.
    lapses: u32,
    /// Whether a message may be late. Without this, each arrives at once or never.
    delays: bool,
    /// Whether the reader may give its grants back, and its requests be late.
    releases: bool,
    /// Whether a grant says when it ends by its grantor's clock.
    grants_have_ends: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    leases: Leases,
    logged: u64,
    boot_id: BootId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Message {
    Request(usize, Stamp),
    Grant(usize, Grant),
    Report(usize, LeaseReport),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    replicas: Vec<Replica>,
    committed: u64,
    settled: u64,
    /// One message that the network may deliver at any later time, and repeatedly.
    delayed: Option<Message>,
    /// The boot in which the reader gave its grants back.
    left: Option<BootId>,
    restarts: u8,
    lapses: u32,
    /// Through how many of those each replica's clock has stood still.
    lapses_missed: [u8; 4],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit,
    Apply(usize),
    Grant {
        by: usize,
        delayed: bool,
    },
    Report {
        by: usize,
        delayed: bool,
    },
    DelayRequest {
        to: usize,
    },
    Leave,
    /// The network delivers a release from a boot that has left, however long ago.
    Release {
        to: usize,
    },
    DeliverDelayed,
    Restart(usize),
    /// Time passes, but for the replicas whose bits are set.
    Lapse {
        paused: u8,
    },
}

fn member(replica: usize) -> MemberId {
    MemberId { serial: replica as u32 + 1, server: ServerId(replica as u32) }
}

impl Scenario {
    /// `voters` lists the voters at first, and then after each entry.
    fn new(voters: &[&[usize]], reader: usize) -> Self {
        let replicas = voters.concat().into_iter().max().unwrap() + 1;
        let everyone = Vec::from_iter((0..replicas).map(|r| (member(r).server, Incarnation(0))));
        let membership = |voters: &&[usize]| {
            let learners = (0..replicas).filter(|replica| !voters.contains(replica));
            learners.fold(Membership::founding(&everyone), |m, r| {
                m.after(MembershipChange::Demote(member(r)))
            })
        };
        let memberships = voters.iter().map(membership).collect();
        Self {
            memberships,
            replicas,
            reader,
            restarts: 0,
            lapses: 1,
            delays: true,
            releases: false,
            grants_have_ends: false,
            flaw: None,
        }
    }

    /// The reader has no vote, but may hold a lease.
    fn without_a_vote(voters: &[&[usize]], reader: usize) -> Self {
        let everyone = Vec::from_iter(0..=reader);
        let mut scenario = Self::new(&[&[&everyone[..]], voters].concat(), reader);
        let memberships = scenario.memberships[1..].iter();
        scenario.memberships =
            memberships.map(|m| m.after(MembershipChange::License(member(reader)))).collect();
        scenario
    }

    fn one_write(reader: usize) -> Self {
        Self { restarts: 1, ..Self::new(&[&[0, 1, 2], &[0, 1, 2]], reader) }
    }

    /// The reader and its grantor are dropped, and the judge is left to decide alone.
    fn shrinking() -> Self {
        Self::new(&[&[0, 1, 2], &[0, 2], &[0]], 2)
    }

    fn releasing() -> Self {
        Self { releases: true, lapses: 0, ..Self::one_write(2) }
    }

    fn replacing() -> Self {
        Self::new(&[&[0, 1, 2], &[0, 1, 2, 3], &[0, 2, 3]], 2)
    }

    /// The voters change through a joint configuration. The newcomers may hold leases already.
    fn swapping(old_voters: &[usize], new_voters: &[usize], reader: usize) -> Self {
        let everyone = Vec::from_iter(0..4);
        let mut scenario = Self::new(&[&everyone, old_voters], reader);
        let unlicensed = &scenario.memberships[1];
        let old = unlicensed
            .learners()
            .fold(unlicensed.clone(), |m, id| m.after(MembershipChange::License(id)));
        let voters = new_voters.iter().map(|&replica| member(replica).server).collect();
        let joint = old.after(MembershipChange::EnterJoint { voters, placement_version: 1 });
        let new = joint.after(MembershipChange::LeaveJoint);
        scenario.memberships = vec![old, joint, new];
        Self { delays: false, ..scenario }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn clock(&self, world: &World, replica: usize) -> Moment {
        let slow = LEASE - Duration::from_millis(self.has(Flaw::ClockDriftsTooFar).into());
        let lapses = world.lapses - u32::from(world.lapses_missed[replica]);
        Moment::ZERO + if replica == self.reader { slow } else { GRANT } * lapses
    }

    fn membership(&self, replica: &Replica) -> &Membership {
        &self.memberships[replica.leases.applied() as usize]
    }

    fn reader_answers(&self, world: &World) -> bool {
        let reader = &world.replicas[self.reader];
        world.left != Some(reader.boot_id)
            && reader.leases.lease_until(self.membership(reader)) > self.clock(world, self.reader)
    }

    fn reader_is_behind(&self, world: &World) -> bool {
        world.replicas[self.reader].leases.applied() < world.settled
    }

    fn all_settled(&self, world: &World) -> bool {
        world.settled as usize == self.memberships.len() - 1
    }

    fn may_commit(&self, world: &World) -> bool {
        let is_change = |index: &usize| self.memberships[*index] != self.memberships[index - 1];
        let next = world.committed as usize + 1;
        next < self.memberships.len()
            && (!is_change(&next)
                || self.has(Flaw::ChangesDoNotWaitToSettle)
                || !(world.settled as usize + 1..next).any(|index| is_change(&index)))
    }

    fn send(&self, world: &mut World, message: Message, delayed: bool) {
        if delayed {
            world.delayed = Some(message);
            return;
        }
        match message {
            Message::Request(to, asked) => {
                let now = self.clock(world, to);
                world.replicas[to].leases.grant(member(self.reader), asked, now);
            }
            Message::Grant(by, mut grant) => {
                let now = self.clock(world, self.reader);
                let boot_id = world.replicas[self.reader].boot_id;
                match self.flaw {
                    Some(Flaw::GrantCountsFromArrival) => grant.asked.at = now,
                    Some(Flaw::NoFloor) => grant.floor = 0,
                    _ => {}
                }
                world.replicas[self.reader].leases.handle_grant(member(by), grant, boot_id);
            }
            Message::Report(by, mut report) => {
                if self.has(Flaw::HoldersNotReported) {
                    report.holders = Some(Vec::new());
                }
                world.replicas[JUDGE].leases.handle_report(member(by), report);
            }
        }
    }

    fn restart(&self, world: &mut World, index: usize) {
        let now = self.clock(world, index);
        let replica = &mut world.replicas[index];
        let logged = if self.has(Flaw::RestartForgetsWhatWasApplied) { 0 } else { replica.logged };
        replica.leases = Leases::after_restart(member(index), 0, logged, now);
        replica.boot_id.0 += 1;
        if self.has(Flaw::RestartForgetsHolders) {
            replica.leases.expire(Moment::NEVER);
        }
        world.restarts += 1;
    }

    fn search(self) -> impl Checker<Self> {
        self.checker().spawn_dfs().join()
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let replica = |index| Replica {
            leases: Leases::new(member(index), 0),
            logged: 0,
            boot_id: BootId(0),
        };
        let replicas = (0..self.replicas).map(replica).collect();
        vec![World {
            replicas,
            committed: 0,
            settled: 0,
            delayed: None,
            left: None,
            restarts: 0,
            lapses: 0,
            lapses_missed: [0; 4],
        }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend(self.may_commit(world).then_some(Action::Commit));
        actions.extend(world.delayed.is_some().then_some(Action::DeliverDelayed));
        actions.extend((world.lapses < self.lapses).then_some(Action::Lapse { paused: 0 }));
        let may_delay = self.delays && world.delayed.is_none();
        actions.extend((self.releases && world.left.is_none()).then_some(Action::Leave));
        for to in (0..self.replicas).filter(|&to| self.releases && to != self.reader) {
            actions.extend(may_delay.then_some(Action::DelayRequest { to }));
            actions.extend(world.left.map(|_| Action::Release { to }));
        }
        for (by, replica) in world.replicas.iter().enumerate() {
            actions
                .extend((replica.leases.applied() < world.committed).then_some(Action::Apply(by)));
            actions.extend((world.restarts < self.restarts).then_some(Action::Restart(by)));
            for delayed in [false, true].into_iter().filter(|&delayed| !delayed || may_delay) {
                actions.extend((by != self.reader).then_some(Action::Grant { by, delayed }));
                actions.extend((by != JUDGE).then_some(Action::Report { by, delayed }));
            }
        }
    }

    fn next_state(&self, world: &World, action: Action) -> Option<World> {
        let mut next = world.clone();
        let asked = Stamp {
            boot_id: world.replicas[self.reader].boot_id,
            at: self.clock(world, self.reader),
        };
        match action {
            Action::Commit => next.committed += 1,
            Action::Apply(index) => {
                let Replica { leases, logged, .. } = &mut next.replicas[index];
                leases.set_applied(leases.applied() + 1);
                *logged = leases.applied().max(*logged);
            }
            Action::Grant { by, delayed } => {
                self.send(&mut next, Message::Request(by, asked), false);
                let Replica { leases, boot_id, .. } = &next.replicas[by];
                let until = leases.granted_until(member(self.reader));
                let ends = until.map(|at| Stamp { boot_id: *boot_id, at });
                let ends = ends.filter(|_| self.grants_have_ends);
                let grant = Grant { ends, ..leases.grant_for(member(self.reader))? };
                self.send(&mut next, Message::Grant(by, grant), delayed);
            }
            Action::Report { by, delayed } => {
                self.send(
                    &mut next,
                    Message::Report(
                        by,
                        world.replicas[by].leases.report(self.membership(&world.replicas[by])),
                    ),
                    delayed,
                );
            }
            Action::DelayRequest { to } => self.send(&mut next, Message::Request(to, asked), true),
            Action::Leave => next.left = Some(asked.boot_id),
            Action::Release { to } => {
                let boot_id = if self.has(Flaw::ReleaseOutlivesRestart) {
                    asked.boot_id
                } else {
                    world.left?
                };
                let now = self.clock(world, to);
                next.replicas[to].leases.handle_release(member(self.reader), boot_id, now);
            }
            Action::DeliverDelayed => self.send(&mut next, world.delayed.clone()?, false),
            Action::Restart(index) => self.restart(&mut next, index),
            Action::Lapse { paused } => {
                next.lapses += 1;
                for index in 0..self.replicas {
                    next.lapses_missed[index] += (paused >> index) & 1;
                    let now = self.clock(&next, index);
                    next.replicas[index].leases.expire(now);
                }
            }
        }
        let judge = &next.replicas[JUDGE];
        let membership = self.membership(judge);
        next.settled =
            next.settled.max(membership.majority_value(judge.leases.vouched(membership)));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let fresh = Property::always(FRESH, |s: &Self, w: &World| {
            !(s.reader_answers(w) && s.reader_is_behind(w))
        });
        if self.flaw.is_some() {
            return vec![fresh];
        }
        // These show that the model makes progress, since one in which nothing happened would be
        // safe too.
        vec![
            fresh,
            Property::sometimes("the reader answers", |s: &Self, w: &World| {
                w.settled > 0 && s.reader_answers(w)
            }),
            Property::sometimes("all settles", |s: &Self, w: &World| s.all_settled(w)),
        ]
    }
}

fn assert_safe(scenario: Scenario) {
    let search = scenario.search();
    println!("{} states", search.unique_state_count());
    search.assert_properties();
}

fn assert_stale_read(scenario: Scenario, flaw: Flaw) {
    let search = Scenario { flaw: Some(flaw), ..scenario }.checker().spawn_bfs().join();
    println!("{flaw:?}: {:?}", search.assert_any_discovery(FRESH).into_actions());
}

#[test]
fn nobody_reads_stale_through_a_restart() {
    assert_safe(Scenario::one_write(2));
    assert_safe(Scenario::one_write(JUDGE));
}

#[test]
fn nobody_reads_stale_while_the_group_shrinks() {
    assert_safe(Scenario::shrinking());
    assert_safe(Scenario { restarts: 1, delays: false, ..Scenario::shrinking() });
}

#[test]
fn nobody_reads_stale_while_a_voter_is_replaced() {
    assert_safe(Scenario { delays: false, ..Scenario::replacing() });
}

#[test]
fn nobody_reads_stale_while_a_voter_is_swapped_through_a_joint_configuration() {
    assert_safe(Scenario::swapping(&[0, 1, 2], &[0, 2, 3], 2));
    assert_safe(Scenario::swapping(&[0, 1, 2], &[0, 1, 3], 2));
    assert_safe(Scenario::swapping(&[0, 1, 2], &[0, 1, 3], 3));
}

#[test]
fn nobody_reads_stale_when_the_judge_of_a_swap_is_itself_leaving_or_arriving() {
    assert_safe(Scenario::swapping(&[0, 1, 2], &[1, 2, 3], 2));
    assert_safe(Scenario::swapping(&[1, 2, 3], &[0, 1, 2], 2));
}

#[test]
fn nobody_reads_stale_while_all_voters_are_swapped_at_once() {
    assert_safe(Scenario::swapping(&[0, 1], &[2, 3], 2));
    assert_safe(Scenario::swapping(&[2, 3], &[0, 1], 2));
}

#[test]
fn leaving_a_joint_configuration_must_wait_for_entering_it_to_settle() {
    let swapping = Scenario::swapping(&[0, 1, 2], &[0, 2, 3], 2);
    assert_stale_read(swapping, Flaw::ChangesDoNotWaitToSettle);
}

#[test]
#[ignore = "takes minutes"]
fn nobody_reads_stale_through_a_restart_or_a_late_message_during_a_swap() {
    let swapping = || Scenario::swapping(&[0, 1, 2], &[0, 2, 3], 2);
    assert_safe(Scenario { restarts: 1, lapses: 0, ..swapping() });
    assert_safe(Scenario { delays: true, lapses: 0, ..swapping() });
}

#[test]
fn a_voter_must_not_be_swapped_without_a_joint_configuration() {
    let mut scenario = Scenario::swapping(&[0, 1, 2], &[0, 2, 3], 2);
    scenario.memberships.remove(1);
    scenario.search().assert_any_discovery(FRESH);
}

#[test]
fn a_read_replica_never_reads_stale() {
    let shrinking = || Scenario::without_a_vote(&[&[0, 1, 2], &[0, 2], &[0]], 3);
    assert_safe(Scenario { delays: false, ..shrinking() });
    assert_stale_read(Scenario { delays: false, ..shrinking() }, Flaw::ChangesDoNotWaitToSettle);
}

#[test]
fn nobody_reads_stale_after_giving_grants_back_and_restarting() {
    assert_safe(Scenario::releasing());
}

#[test]
#[ignore = "takes minutes"]
fn nobody_reads_stale_under_more_faults_at_once() {
    assert_safe(Scenario { restarts: 2, ..Scenario::one_write(2) });
    assert_safe(Scenario { restarts: 2, ..Scenario::one_write(JUDGE) });
    assert_safe(Scenario { restarts: 1, ..Scenario::shrinking() });
    assert_safe(Scenario::replacing());
    let without_a_vote = Scenario::without_a_vote(&[&[0, 1, 2], &[0, 1, 2]], 3);
    assert_safe(Scenario { restarts: 1, delays: false, ..without_a_vote });
    assert_safe(Scenario { restarts: 1, delays: false, ..Scenario::replacing() });
}

#[test]
fn a_grant_must_count_from_the_request() {
    assert_stale_read(Scenario::one_write(2), Flaw::GrantCountsFromArrival);
}

#[test]
fn clocks_must_not_drift_further_than_allowed() {
    assert_stale_read(Scenario::one_write(2), Flaw::ClockDriftsTooFar);
}

#[test]
fn a_grant_needs_its_floor() {
    assert_stale_read(Scenario::one_write(2), Flaw::NoFloor);
}

#[test]
fn a_report_must_name_the_holders() {
    assert_stale_read(Scenario::one_write(2), Flaw::HoldersNotReported);
}

#[test]
fn a_restarted_grantor_must_wait_out_its_grants() {
    assert_stale_read(Scenario::one_write(2), Flaw::RestartForgetsHolders);
}

#[test]
fn a_restarted_replica_must_assume_that_it_had_applied_its_log() {
    assert_stale_read(Scenario::one_write(2), Flaw::RestartForgetsWhatWasApplied);
}

#[test]
fn a_release_must_cover_only_its_own_boot() {
    assert_stale_read(Scenario::releasing(), Flaw::ReleaseOutlivesRestart);
}

#[test]
fn a_membership_change_must_wait_for_the_last_to_settle() {
    assert_stale_read(Scenario::shrinking(), Flaw::ChangesDoNotWaitToSettle);
}

#[test]
fn a_membership_change_must_change_only_one_voter() {
    Scenario::new(&[&[0, 1, 2], &[0]], 2).search().assert_any_discovery(FRESH);
}
