//! When a vote counts. An election must stand even if one voter's disk then goes back, and that voter
//! forgets its term and its vote.
//!
//! So a candidate wins with the votes of all, or else with a majority of notarised ones, its own among
//! them. In the first case the candidate itself may forget, and stand in the same term again. So a vote
//! is given only once, and only to one boot of the candidate.

use std::collections::BTreeMap;

use raft::StateRole;
use raft::eraftpb::{Message, MessageType};

use super::Group;
use crate::effects::Effects;
use crate::membership::MemberId;
use crate::wire::{GroupMessage, Vote};
use crate::witness::BootId;

/// The most that an election is prolonged for notaries. Slow ones would otherwise make every one time out.
const PATIENCE_TICKS: u32 = 30;

#[derive(Default)]
pub(super) struct Ballots {
    /// The last term in which this boot voted for another replica, and the boot that asked.
    given: Option<(u64, BootId)>,
    /// The latest term in which each voter has voted for this boot, and whether that is notarised.
    received: BTreeMap<MemberId, (u64, bool)>,
    /// The term of the last election that was prolonged, and by how many ticks.
    prolonged: (u64, u32),
}

impl Group {
    pub(super) fn handle_vote_request(&mut self, request: Message, sent_by: BootId) {
        let asked = (request.term, request.from);
        let is_given = |group: &Self| (group.node.raft.term, group.node.raft.vote) == asked;
        if !is_given(self) {
            self.step(request);
            if is_given(self) {
                self.ballots.given = Some((asked.0, sent_by));
            }
        }
    }

    /// Sends a vote that is synced, which may be a candidate's for itself. It is notarised only if some
    /// voter may not join in, or else from the next tick on.
    pub(super) fn send_vote(
        &self,
        to: MemberId,
        term: u64,
        is_overdue: bool,
        effects: &mut Effects,
    ) {
        let own = (to == self.me).then_some((term, self.boot_id));
        let Some((_, candidate)) = own.or(self.ballots.given).filter(|given| given.0 == term)
        else {
            return;
        };
        let vote = |is_notarised| GroupMessage::Vote(Vote { term, candidate, is_notarised });
        if to != self.me && !is_overdue {
            self.send(to, vote(false), effects);
        }
        let joins_in = |id: MemberId| {
            self.is_heard(id) && !self.slow.contains(&id.server) && !self.is_ignoring(id)
        };
        if is_overdue || !self.is_unanimous(joins_in) {
            effects.send_once_notarised(self.envelope(to, vote(true)));
        }
    }

    /// Sends this replica's vote again, if its election has not ended.
    pub(super) fn repeat_vote(&self, effects: &mut Effects) {
        let raft = &self.node.raft;
        let is_open = self.timers.leader_term < raft.term
            && (raft.vote != self.me.to_raft() || raft.state == StateRole::Candidate);
        let is_synced = self.timers.last_vote == (raft.term, raft.vote)
            && self.vote_batch.is_some_and(|batch| effects.log.is_synced(batch));
        if is_open && is_synced {
            self.send_vote(MemberId::from_raft(raft.vote), raft.term, true, effects);
        }
    }

    /// Two voters do not count: the one that forgets could make a majority with a third that is joining.
    fn is_unanimous(&self, agrees: impl Fn(MemberId) -> bool) -> bool {
        self.membership.voters().count() > 2 && self.other_voters().all(agrees)
    }

    /// Whether this tick is kept off the election time-out, because the election waits only for notaries.
    /// Ask before the tick repeats the vote, since a repeat is always held for a moment.
    pub(super) fn prolongs_election(&mut self, effects: &Effects) -> bool {
        let (term, Ballots { given, received, .. }) = (self.node.raft.term, &self.ballots);
        let backs_me = |id| {
            id == self.me
                || self.is_heard(id) && received.get(&id).is_some_and(|vote| vote.0 == term)
        };
        let is_waiting = match self.node.raft.state {
            StateRole::Candidate => self.membership.majority_value(backs_me),
            _ => {
                self.timers.leader_term < term
                    && given.is_some_and(|vote| vote.0 == term)
                    && self.is_heard(MemberId::from_raft(self.node.raft.vote))
                    && effects.holds_vote(self.id)
            }
        };
        let prolonged = &mut self.ballots.prolonged;
        *prolonged = (term, 0).max(*prolonged);
        prolonged.1 = prolonged.1.saturating_add(is_waiting.into());
        is_waiting && prolonged.1 <= PATIENCE_TICKS
    }

    /// Gives Raft the votes that count by now.
    pub(super) fn handle_vote(&mut self, from: MemberId, vote: Vote) {
        let (raft, received) = (&self.node.raft, &mut self.ballots.received);
        let term = raft.term;
        if (raft.state, term, self.boot_id) != (StateRole::Candidate, vote.term, vote.candidate) {
            return;
        }
        let latest = received.entry(from).or_default();
        *latest = (term, vote.is_notarised).max(*latest);
        received.retain(|&id, &mut (of, _)| of == term && self.membership.is_voter(id));

        let received = &self.ballots.received;
        let is_notarised = |id| received.get(&id) == Some(&(term, true));
        let is_unanimous = self.is_unanimous(|id| received.contains_key(&id));
        let counts = |&id: &MemberId| is_unanimous || is_notarised(id) && is_notarised(self.me);
        for voter in Vec::from_iter(self.other_voters().filter(counts)) {
            let msg_type = MessageType::MsgRequestVoteResponse;
            self.step(Message { msg_type, from: voter.to_raft(), term, ..Message::new() });
        }
    }
}
