//! Takes entries from committed to settled. The leader asks its followers to apply them and report
//! back, and checks the reports against the rules of `lease`.
//!
//! Those rules need a majority of voters that remember what they reported. One whose disk is rolled
//! back may forget an entry, and then grant a lease to a replica that has not applied it. So an entry
//! settles by the reports of all voters, or else by those of a majority whose logs are notarised that
//! far (see `commit`). Searches may rely on it from then on. An acknowledgement also waits until that
//! majority has synced the commit index, so that not even a fork loses the write (see `fork`).
//!
//! Here a *report* is a member's `LeaseReport`, which says how far it and the holders of its grants
//! have applied.

use std::collections::VecDeque;

use raft::eraftpb::{Message, MessageType};

use super::Group;
use super::leader::Leadership;
use crate::effects::Effects;
use crate::membership::MemberId;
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
}

/// The replies that a follower owes to its leader.
#[derive(Default)]
pub(super) struct OwedReplies {
    /// A leader that is waiting for a report, and the index that it wants applied.
    report: Option<(MemberId, u64)>,
    reported: u64,
    /// A read replica's ack, which is to leave with its report.
    ack: Option<Message>,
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
        let committed = self.node.raft.raft_log.committed;
        let Some(Leadership { settlement, commitment, .. }) = &mut self.leadership else { return };
        let (index, for_searches, by_any_majority) = if settlement.settled >= self.leases.applied()
        {
            // No voter vouches for more than that.
            (0, 0, 0)
        } else {
            let vouched = self.leases.vouched(&self.membership);
            let by_all = self.membership.voters().map(&vouched).min().unwrap_or(0);
            let for_good = |id| vouched(id).min(commitment.secured_by(id));
            let index = self.membership.majority_value(for_good).max(by_all);
            let notarised = |id| vouched(id).min(commitment.notarised_by(id));
            let for_searches = self.membership.majority_value(notarised);
            (index, for_searches, self.membership.majority_value(vouched))
        };
        if index > settlement.settled {
            settlement.settled = index;
            effects.tell(self.id, GroupEvent::Settled { index });
        }
        if for_searches > settlement.settled.max(self.seen_settled) {
            self.seen_settled = for_searches;
            effects.tell(self.id, GroupEvent::SeenSettled { index: for_searches });
        }
        let needs_notaries = by_any_majority > settlement.settled;
        let newly_committed = settlement.prompt.partition_point(|&index| index <= committed);
        if newly_committed > 0 {
            settlement.prompt.drain(..newly_committed);
            settlement.hastened = committed;
            self.broadcast(GroupMessage::Settle(self.commit()), effects);
        }
        if needs_notaries {
            self.seek_notaries(by_any_majority, effects);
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
    /// from the members' reports. Reports count only for entries that every voter vouches for,
    /// since only the leader knows what is notarised.
    pub(super) fn observe_settlement(&mut self, effects: &mut Effects) {
        if self.leading_term().is_some() {
            return;
        }
        let applied = self.membership.voters().map(|id| self.leases.applied_by(id));
        let mut index = self.announcements.heard.min(self.applied());
        if applied.min() > Some(self.seen_settled) {
            let vouched = self.membership.voters().map(self.leases.vouched(&self.membership));
            index = index.max(vouched.min().unwrap_or(0));
        }
        if index > self.seen_settled {
            self.seen_settled = index;
            effects.tell(self.id, GroupEvent::SeenSettled { index });
        }
    }

    pub(super) fn handle_settle(&mut self, leader: MemberId, commit: Commit) {
        self.learn_commit(commit);
        // An earlier request may arrive later, and must not cancel this one.
        let owed = self.owed.report.map_or(0, |(_, index)| index);
        self.owed.report = Some((leader, commit.index.max(owed)));
    }

    /// Returns a message unless it is an ack that can wait. No commit waits for a read replica, so one that is up
    /// to date answers an entry once, when it has applied it. It never puts off two acks in a row.
    pub(super) fn unless_put_off(&mut self, message: Message) -> Option<Message> {
        let is_ack = message.msg_type == MessageType::MsgAppendResponse && !message.reject;
        if !is_ack || self.owed.ack.take().is_some() || !self.may_put_off(&message) {
            return Some(message);
        }
        self.owed.ack = Some(message);
        None
    }

    /// A leader that wants a report of an entry which this replica lacks may be waiting for the ack to send it.
    fn may_put_off(&self, ack: &Message) -> bool {
        self.membership.is_read_replica(self.me)
            && self.node.raft.raft_log.committed < ack.index
            && self.owed.report.is_none_or(|(_, index)| index <= self.owed.reported)
            && !self.timers.heartbeat_due
    }

    pub(super) fn report_if_owed(&mut self, effects: &mut Effects) {
        if self.owed.ack.as_ref().is_some_and(|ack| !self.may_put_off(ack))
            && let Some(ack) = self.owed.ack.take()
        {
            self.send_raft(ack, effects);
        }
        let Some((leader, index)) = self.owed.report else { return };
        if self.owed.reported < index.min(self.applied()) {
            self.owed.reported = self.applied();
            self.send(leader, GroupMessage::Report(self.leases.report(&self.membership)), effects);
        }
    }
}
