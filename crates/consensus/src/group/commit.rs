//! When a leader commits. A committed entry is applied, and so may be seen by a client. It must
//! therefore survive any one disk's going back, which a majority alone does not ensure.
//!
//! So Raft commits only what is on every voter's disk. Any other entry that a majority has is
//! committed here, once a majority that includes the leader has had its logs **notarised** that far
//! (see `notaries`). A disk that then loses the entry is found to be old.

use std::collections::BTreeMap;

use super::Group;
use super::leader::Leadership;
use crate::effects::Effects;
use crate::membership::MemberId;
use crate::wire::{EntryId, GroupMessage};

/// How long a leader's disk may stay behind a majority's, unless it is nearly full.
const STUCK_TICKS: u32 = 30;

/// The leader's state for committing entries that some voter lacks.
#[derive(Default)]
pub(super) struct Commitment {
    /// The last index that the voters were asked to have notarised.
    sought: u64,
    replies: BTreeMap<MemberId, Replies>,
    /// What a majority had at the last tick, of the entries that were a tick old by then. A voter that
    /// lacks some of it is not waited for.
    overdue: u64,
    last_index_at_tick: u64,
    /// What a majority had at the last tick, with or without this leader, and for how many ticks the
    /// leader's own disk has been a tick behind that.
    elsewhere: u64,
    behind_ticks: u32,
}

/// The indexes in a voter's latest `Notarised` and `CommitSaved` of one term.
#[derive(Clone, Copy, Default)]
struct Replies {
    notarised: u64,
    commit_saved: u64,
}

/// What a voter, which may be the leader itself, has been asked to have notarised.
#[derive(Default)]
pub(super) struct Notarising {
    asked: EntryId,
    /// These may still be held back.
    sent: Replies,
    /// The last commit index that was logged for a reply, and its batch.
    logged_commit: (u64, u64),
}

impl Commitment {
    fn replies_of(&self, voter: MemberId) -> Replies {
        self.replies.get(&voter).copied().unwrap_or_default()
    }

    pub fn notarised_by(&self, voter: MemberId) -> u64 {
        self.replies_of(voter).notarised
    }

    /// How far a voter's log is notarised, and known on its disk to be committed.
    pub fn secured_by(&self, voter: MemberId) -> u64 {
        let Replies { notarised, commit_saved } = self.replies_of(voter);
        notarised.min(commit_saved)
    }

    pub fn waits_for_own_disk(&self) -> bool {
        self.behind_ticks > 0
    }
}

impl Group {
    /// How much of the log is synced by a majority that includes this leader.
    fn on_a_majority(&self) -> u64 {
        self.membership.majority_value(|id| self.matched(id)).min(self.node.raft.raft_log.persisted)
    }

    /// Commits what a majority has had notarised.
    pub(super) fn commit_notarised(&mut self) {
        let Some(Leadership { commitment, .. }) = &self.leadership else { return };
        let raft = &mut self.node.raft.r;
        let by = |id| commitment.notarised_by(id);
        if by(self.me) > raft.raft_log.committed {
            let index = self.membership.majority_value(by).min(by(self.me));
            raft.raft_log.maybe_commit(index, raft.term);
        }
    }

    /// The last entry that should not wait to be on every voter's disk, if there is one.
    pub(super) fn needs_notaries_to_commit(&self) -> Option<u64> {
        let leadership = self.leadership.as_ref()?;
        if self.node.raft.raft_log.committed == self.last_index() {
            return None;
        }
        // With a voter down, slow or behind, the request travels with the entries.
        let is_behind = |id: MemberId| {
            self.matched(id) < leadership.commitment.overdue || self.slow.contains(&id.server)
        };
        if self.other_voters().any(|id| leadership.is_silent(id) || is_behind(id)) {
            return Some(self.last_index());
        }
        // A write must wait for a lease holder anyway, and its ack costs less than notaries do.
        let is_awaited = |id| self.is_heard(id) && self.leases.grant_for(id).is_some();
        let wanted = self.on_a_majority();
        self.other_voters().any(|id| self.matched(id) < wanted && !is_awaited(id)).then_some(wanted)
    }

    /// Asks the voters to have their logs notarised up to `index`, unless they have been asked.
    pub(super) fn seek_notaries(&mut self, index: u64, effects: &mut Effects) {
        let Some(Leadership { commitment, began, .. }) = &mut self.leadership else { return };
        // Raft commits an entry of an earlier term only together with one of this term.
        if index > commitment.sought && index >= *began {
            commitment.sought = index;
            self.ask_to_notarise(effects);
        }
    }

    /// Stops waiting for the voters that are behind, and asks again in case a message was lost.
    pub(super) fn tick_commitment(&mut self, effects: &mut Effects) {
        let (on_a_majority, last_index) = (self.on_a_majority(), self.last_index());
        let Some(Leadership { commitment, settlement, .. }) = &mut self.leadership else { return };
        let aged = std::mem::replace(&mut commitment.last_index_at_tick, last_index);
        commitment.overdue = on_a_majority.min(aged);
        if commitment.sought > settlement.settled {
            self.ask_to_notarise(effects);
        }
    }

    /// Hands over if only this leader's disk holds up the group. Its followers usually find it slow
    /// before that, but not if one of them has a nearly full disk, which counts as slow too.
    pub fn hand_over_if_stuck(&mut self, is_disk_full: bool) {
        let elsewhere = self.membership.majority_value(|id| self.matched(id));
        let Some(Leadership { commitment, .. }) = &mut self.leadership else { return };
        let earlier = std::mem::replace(&mut commitment.elsewhere, elsewhere);
        let is_behind = self.node.raft.raft_log.persisted < earlier;
        commitment.behind_ticks = if is_behind { commitment.behind_ticks + 1 } else { 0 };
        if commitment.behind_ticks > if is_disk_full { 0 } else { STUCK_TICKS } {
            self.hand_over(|_| true);
        }
    }

    /// Asks the voters that keep up. One that is behind may be short of room, and every sync takes some.
    fn ask_to_notarise(&mut self, effects: &mut Effects) {
        let Some(Leadership { commitment, term, .. }) = &self.leadership else { return };
        let entry = EntryId { term: *term, index: commitment.sought };
        let owes = |id| commitment.secured_by(id) < entry.index;
        let keeps_up = |id| self.matched(id) >= commitment.overdue.min(entry.index);
        for to in self.other_voters().filter(|&id| owes(id) && keeps_up(id)) {
            self.send(to, GroupMessage::Notarise(entry), effects);
        }
        if owes(self.me) {
            self.handle_notarise(entry);
        }
    }

    pub(super) fn handle_notarise(&mut self, entry: EntryId) {
        let Notarising { asked, sent, .. } = &mut self.notarising;
        // A request is repeated if a reply may have been lost.
        if entry.term > asked.term || entry == *asked {
            *sent = Replies::default();
        }
        *asked = entry.max(*asked);
    }

    /// Replies to the leader's request, for as much of the log as is synced or applied by now.
    pub(super) fn notarise_if_asked(&mut self, effects: &mut Effects) {
        let Notarising { asked, mut sent, mut logged_commit } = self.notarising;
        let (term, log) = (self.node.raft.term, &self.node.raft.raft_log);
        let Some(leader) = self.leader().filter(|_| asked.term == term) else { return };
        let index = log.persisted;
        if sent.notarised < asked.index.min(index) && log.match_term(index, term) {
            sent.notarised = index;
            let reply = GroupMessage::Notarised(EntryId { term, index });
            effects.send_once_notarised(self.envelope(leader, reply));
        }
        // If an operator lets an old disk through, the commit index keeps this replica from taking a
        // settled entry for one that the other history may replace. See `fork`.
        if sent.commit_saved < asked.index.min(self.applied()) && log.commit_info().1 == term {
            sent.commit_saved = self.applied();
            if logged_commit.0 < self.applied() {
                logged_commit = (self.applied(), effects.log.push(self.state_record()));
            }
            let reply = GroupMessage::CommitSaved(self.applied());
            effects.send_once_synced(logged_commit.1, self.envelope(leader, reply));
        }
        self.notarising = Notarising { asked, sent, logged_commit };
    }

    pub(super) fn handle_notarised(&mut self, from: MemberId, entry: EntryId) {
        if let Some(leadership) = self.leadership.as_mut().filter(|own| own.term == entry.term) {
            let replies = leadership.commitment.replies.entry(from).or_default();
            replies.notarised = entry.index.max(replies.notarised);
        }
    }

    pub(super) fn handle_commit_saved(&mut self, from: MemberId, index: u64) {
        if let Some(leadership) = &mut self.leadership {
            let replies = leadership.commitment.replies.entry(from).or_default();
            replies.commit_saved = index.max(replies.commit_saved);
        }
    }

    /// Whether a voter may be about to join one or two. Entries must not follow that change until
    /// it is applied. Raft could commit them with it, as being on every disk, while the new voter
    /// lacks them.
    pub(super) fn may_be_gaining_a_voter(&self) -> bool {
        self.node.raft.pending_conf_index > self.applied()
            && self.others().next().is_some()
            && self.membership.voters().count() <= 2
    }
}
