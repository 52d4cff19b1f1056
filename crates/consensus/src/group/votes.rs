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
use crate::peers::Peers;
use crate::wire::{GroupMessage, Vote};
use crate::witness::BootId;

/// The most that an election is at first prolonged for disks and notaries. Slow ones would otherwise make every one time out.
const PATIENCE_TICKS: u32 = 30;
/// After an election that has used it all up, the next has four times as much, up to this.
const MAX_PATIENCE_TICKS: u32 = 300;

/// For how long one term's election may be prolonged.
#[derive(Default)]
struct Patience {
    term: u64,
    ticks: u32,
    spent_ticks: u32,
    /// How many other voters were heard as it began.
    heard: usize,
}

impl Patience {
    fn next(&self, term: u64, heard: usize, leader_term: u64) -> Self {
        let ticks = match leader_term >= self.term {
            true => PATIENCE_TICKS,
            false if self.spent_ticks > self.ticks => MAX_PATIENCE_TICKS.min(4 * self.ticks),
            false => self.ticks,
        };
        Self { term, ticks, spent_ticks: 0, heard }
    }

    /// Only slow disks justify a long wait. Otherwise a vote may have been lost. A voter that has returned ends it too,
    /// since an election with all voters needs no notary.
    fn spend_tick(&mut self, heard: usize, are_disks_slow: bool) -> bool {
        self.spent_ticks = self.spent_ticks.saturating_add(1);
        let most = match (are_disks_slow, heard > self.heard) {
            (true, false) => self.ticks,
            (true, true) | (false, false) => PATIENCE_TICKS,
            (false, true) => 0,
        };
        self.spent_ticks <= most
    }
}

#[derive(Default)]
pub(super) struct Ballots {
    /// The last term in which this boot voted for another replica, and the boot that asked.
    given: Option<(u64, BootId)>,
    /// The latest term in which each voter has voted for this boot, and whether that is notarised.
    received: BTreeMap<MemberId, (u64, bool)>,
    patience: Patience,
    /// The term whose election was prolonged at the last tick.
    awaited: Option<u64>,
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

    /// Whether this tick is kept off the election time-out, because the election waits only for disks and notaries.
    /// Ask before the tick repeats the vote, since a repeat is always held for a moment.
    pub(super) fn prolongs_election(&mut self, peers: &Peers, effects: &Effects) -> bool {
        let (term, Ballots { given, received, .. }) = (self.node.raft.term, &self.ballots);
        let is_busy = |id: MemberId| !peers.can_save(id.server) && !self.slow.contains(&id.server);
        let is_unsynced = self.vote_batch.is_some_and(|batch| !effects.log.is_synced(batch));
        let may_back_me = |id| {
            let has_voted = received.get(&id).is_some_and(|vote| vote.0 == term);
            let is_undecided = (is_unsynced || is_busy(id)) && !self.is_election_failing();
            id == self.me || self.is_heard(id) && (has_voted || is_undecided)
        };
        let is_waiting = match self.node.raft.state {
            StateRole::Candidate => self.membership.majority_value(may_back_me),
            _ => {
                self.timers.leader_term < term
                    && given.is_some_and(|vote| vote.0 == term)
                    && self.is_heard(MemberId::from_raft(self.node.raft.vote))
                    && (is_unsynced || effects.holds_vote(self.id))
            }
        };
        let heard = self.other_voters().filter(|&id| self.is_heard(id)).count();
        let patience = &mut self.ballots.patience;
        if patience.term < term {
            *patience = patience.next(term, heard, self.timers.leader_term);
        }
        let is_prolonged = is_waiting && patience.spend_tick(heard, peers.is_any_disk_slow());
        self.ballots.awaited = is_prolonged.then_some(term);
        is_prolonged
    }

    /// Whether this replica has voted in an election that only needs time. It then helps no rival to begin another.
    pub(super) fn is_electing(&self) -> bool {
        let term = self.node.raft.term;
        self.ballots.awaited == Some(term) && self.timers.leader_term < term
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
