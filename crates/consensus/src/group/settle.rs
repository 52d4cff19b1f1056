//! Takes entries from committed to settled. The leader asks its followers to apply them and report
//! back, and checks the reports against the rules of `lease`.
//!
//! An entry that some voter lacks would be lost if another voter's disk were then rolled back
//! unnoticed. So such an entry also waits for **witnesses**: the leader saves how far its
//! followers' logs have got, and enough followers save how far the leader's has. An **outside
//! witness**, a server outside the group, saves these positions too, since the old disk may come
//! back while the only other server that has the entry is down. `commit` has sought witnesses
//! already, but those did not save that the entry is committed, and included none from outside.
//!
//! Here a *report* is a member's `LeaseReport`, which says how far it and the holders of its grants
//! have applied. A *batch* is one write of the log file that all of a server's groups share, and a
//! *claim* is a server's word on how many batches it has synced, which is what a witness saves. A
//! *tick* is the heartbeat period.

use std::collections::{BTreeMap, VecDeque};

use super::leader::Leadership;
use super::{Group, MAX_HELD_MESSAGES};
use crate::effects::Effects;
use crate::membership::{GroupMember, MemberId, Membership};
use crate::output::GroupEvent;
use crate::wire::{Commit, GroupMessage};

/// The leader's state for settling entries.
#[derive(Default)]
pub(super) struct Settlement {
    pub settled: u64,
    /// The indexes of uncommitted entries that someone is waiting to see settled.
    pub prompt: VecDeque<u64>,
    /// The last index that the followers were asked to apply and report at once.
    hastened: u64,
    /// The last index for which witnesses were sought.
    sought: u64,
    /// Indexes for which this leader is saving its followers' log positions, each with the batch
    /// that must be synced for that.
    saving: VecDeque<(u64, u64)>,
    /// The index up to which each voter, this one included, has saved its record as a witness.
    witnessed: BTreeMap<MemberId, u64>,
    /// The index up to which an outside witness has replied, or has been waited for a whole tick.
    /// The wait is bounded because no write may depend on a server outside the group.
    attested: u64,
    sought_at_last_tick: u64,
}

impl Settlement {
    pub fn awaits_sync(&self) -> bool {
        !self.saving.is_empty()
    }

    pub fn tick(&mut self) {
        let overdue = std::mem::replace(&mut self.sought_at_last_tick, self.sought);
        self.attested = self.attested.max(overdue);
    }

    fn witnessed(&self, leader: MemberId, membership: &Membership) -> u64 {
        let by = |id| self.witnessed.get(&id).copied().unwrap_or(0);
        membership.majority_value(by).min(by(leader)).min(self.attested)
    }
}

/// The replies that a follower owes to its leader.
#[derive(Default)]
pub(super) struct OwedReplies {
    /// A leader that is waiting for a report, and the index that it wants applied.
    report: Option<(MemberId, u64)>,
    reported: u64,
    /// Unanswered witness requests. Each has the batch that must be synced before the reply, the
    /// leader that asked, and the index.
    witness_replies: VecDeque<(u64, MemberId, u64)>,
    /// The commit index is to be saved in the open batch, after any entries that it covers.
    saves_commit: bool,
}

/// The state of `Settled` messages, which tell the other replicas at once that entries have
/// settled. They are sent only when the host asks for them.
#[derive(Default)]
pub(super) struct Announcements {
    /// The host wants every member to hear when this index has settled.
    wanted: u64,
    /// The highest index that this replica has announced (`made`), and that another has announced
    /// to it (`heard`).
    made: u64,
    heard: u64,
}

impl Group {
    /// How much of this leader's log every voter has synced.
    pub fn on_every_disk(&self) -> u64 {
        self.membership.voters().map(|id| self.matched(id)).min().unwrap_or(0)
    }

    pub(super) fn settle(&mut self, effects: &mut Effects) {
        let on_every_disk = self.on_every_disk();
        let committed = self.node.raft.raft_log.committed;
        let (applied, state) = (self.applied(), self.state_record());
        let Some(leadership) = &mut self.leadership else { return };
        let is_degraded =
            self.membership.voters().any(|id| id != self.me && !leadership.is_responsive(id));
        let settlement = &mut leadership.settlement;
        let applied_by_leased = self.leases.settled(&self.membership);

        let newly_committed = settlement.prompt.partition_point(|&index| index <= committed);
        settlement.prompt.drain(..newly_committed);

        // With a voter down, witnesses are sure to be needed. They are then asked as soon as an
        // entry commits, in the same round trip as the reports.
        let wanted = if is_degraded && newly_committed > 0 { applied } else { applied_by_leased };
        let seeks_witnesses = wanted > on_every_disk.max(settlement.sought);
        if seeks_witnesses {
            settlement.sought = wanted;
            if self.outside_witnesses.is_empty() {
                settlement.attested = wanted;
            }
            // A witness saves its commit index too, so that it never takes a settled entry for one
            // that another history may replace.
            settlement.saving.push_back((wanted, effects.log.push(state)));
        }
        let synced = |&mut (_, batch): &mut (u64, u64)| effects.log.is_synced(batch);
        while let Some((index, _)) = settlement.saving.pop_front_if(synced) {
            settlement.witnessed.insert(self.me, index);
        }

        let index = applied_by_leased
            .min(on_every_disk.max(settlement.witnessed(self.me, &self.membership)));
        if index > settlement.settled {
            settlement.settled = index;
            effects.tell(self.id, GroupEvent::Settled { index });
        }
        if newly_committed > 0 {
            settlement.hastened = committed;
            self.broadcast(GroupMessage::Settle(self.commit()), effects);
        }
        if seeks_witnesses {
            self.ask_for_witnesses(effects);
        }
    }

    pub fn settle_promptly(&mut self) {
        let committed = self.node.raft.raft_log.committed;
        let Some(Leadership { settlement, .. }) = &mut self.leadership else { return };
        if settlement.hastened < committed {
            settlement.prompt.push_front(committed);
            self.needs_advance = true;
        }
    }

    pub fn announce_once_settled(&mut self, index: u64) {
        if index > self.announcements.wanted {
            self.announcements.wanted = index;
            self.needs_advance |= self.has_led;
        }
    }

    /// Tells the other members what has settled, if the host wants them to know. A former leader
    /// does this too, because followers send prompt reports only to the replica that asked for
    /// them.
    pub(super) fn announce_settlement(&mut self, effects: &mut Effects) {
        let as_leader = self.leadership.as_ref().map_or(0, |own| own.settlement.settled);
        let settled = as_leader.max(self.seen_settled);
        let Announcements { wanted, made, .. } = self.announcements;
        if self.has_led && made < wanted.min(settled) {
            self.announcements.made = settled;
            self.broadcast(GroupMessage::Settled(settled), effects);
        }
    }

    pub(super) fn handle_settled(&mut self, index: u64) {
        self.announcements.heard = index.max(self.announcements.heard);
    }

    /// At a replica that does not lead, tells the host what has settled, from announcements and
    /// from the members' reports. Reports count only for entries that every voter has applied,
    /// since those are on all of their disks and need no witnesses.
    pub(super) fn observe_settlement(&mut self, effects: &mut Effects) {
        if self.leading_term().is_some() {
            return;
        }
        let applied = self.membership.voters().map(|id| self.leases.applied_by(id));
        let on_every_disk = applied.min().unwrap_or(0);
        let mut index = self.announcements.heard.min(self.applied());
        if on_every_disk > self.seen_settled {
            index = index.max(self.leases.settled(&self.membership).min(on_every_disk));
        }
        if index > self.seen_settled {
            self.seen_settled = index;
            effects.tell(self.id, GroupEvent::SeenSettled { index });
        }
    }

    /// Sends the outstanding witness requests. It is also called at every tick, in case a request
    /// or its reply was lost.
    pub(super) fn ask_for_witnesses(&self, effects: &mut Effects) {
        let Some(Leadership { settlement, .. }) = &self.leadership else { return };
        let Settlement { settled, sought, attested, .. } = settlement;
        if sought > settled {
            self.ask_holders_to_witness(*sought, *sought, effects);
        }
        if sought > settled.max(attested) {
            let followers = self.others().filter_map(|id| self.membership.get(id));
            let claim = |GroupMember { id, incarnation }| {
                Some((id.server, effects.witness.claim_of(id.server, incarnation)?))
            };
            let witness_request =
                GroupMessage::WitnessFromOutside(*sought, followers.filter_map(claim).collect());
            for &server in &self.outside_witnesses {
                self.send(MemberId::outside_witness(server), witness_request.clone(), effects);
            }
        }
    }

    pub(super) fn handle_witnessed(&mut self, from: MemberId, index: u64) {
        let Some(Leadership { settlement, .. }) = &mut self.leadership else { return };
        if self.membership.is_voter(from) {
            let witnessed = settlement.witnessed.entry(from).or_default();
            *witnessed = index.max(*witnessed);
        } else if from == MemberId::outside_witness(from.server) {
            settlement.attested = index.max(settlement.attested);
        }
    }

    pub(super) fn handle_settle(&mut self, leader: MemberId, commit: Commit) {
        self.learn_commit(commit);
        // An earlier request may arrive later, and must not cancel this one.
        let owed = self.owed.report.map_or(0, |(_, index)| index);
        self.owed.report = Some((leader, commit.index.max(owed)));
    }

    pub(super) fn report_if_owed(&mut self, effects: &mut Effects) {
        if std::mem::take(&mut self.owed.saves_commit) {
            effects.log.push(self.state_record());
        }
        let Some((leader, index)) = self.owed.report else { return };
        if self.owed.reported < index.min(self.applied()) {
            self.owed.reported = self.applied();
            self.send(leader, GroupMessage::Report(self.leases.report(&self.membership)), effects);
        }
    }

    pub(super) fn handle_witness(&mut self, leader: MemberId, index: u64, effects: &mut Effects) {
        if self.owed.witness_replies.len() < MAX_HELD_MESSAGES {
            self.owed.witness_replies.push_back((effects.log.await_witness(), leader, index));
            self.owed.saves_commit = true;
        }
    }

    pub(super) fn send_synced_witness_replies(&mut self, effects: &mut Effects) {
        while let Some((_, leader, index)) =
            self.owed.witness_replies.pop_front_if(|(batch, ..)| effects.log.is_synced(*batch))
        {
            self.send(leader, GroupMessage::Witnessed(index), effects);
        }
    }
}
