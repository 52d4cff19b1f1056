//! When a leader commits. A committed entry is applied, and so may be seen by a client. It must
//! therefore survive any one disk's going back, which a majority alone does not ensure.
//!
//! So Raft commits only what is on every voter's disk. Any other entry that a majority has is
//! committed here, once it has **witnesses**: the leader has saved how far its followers' logs have
//! got, and enough followers have saved how far the leader's has. A disk that then loses the entry
//! is found to be old.

use std::collections::{BTreeMap, VecDeque};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Group;
use super::leader::Leadership;
use crate::effects::Effects;
use crate::membership::MemberId;
use crate::wire::{GroupMessage, MAX_COUNTER};

/// How long a leader's disk may stay behind a majority's, unless it is nearly full.
const STUCK_TICKS: u32 = 30;

/// The leader's state for committing entries that some voter lacks.
#[derive(Default)]
pub(super) struct Commitment {
    /// The last index for which witnesses were sought.
    sought: u64,
    /// Indexes for which this leader is saving its followers' log positions, each with the batch
    /// that must be synced for that.
    saving: VecDeque<(u64, u64)>,
    /// The index up to which each voter, this one included, is a witness.
    witnessed: BTreeMap<MemberId, u64>,
    /// What a majority had at the last tick. A voter that lacks some of it is not waited for.
    overdue: u64,
    /// What a majority had at the last tick, with or without this leader, and for how many ticks the
    /// leader's own disk has been a tick behind that.
    elsewhere: u64,
    behind_ticks: u32,
}

impl Commitment {
    pub fn awaits_sync(&self) -> bool {
        !self.saving.is_empty()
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

    /// What is added to an index in a request for witnesses, which the reply repeats. An entry that
    /// is not committed may be replaced, so a reply must not count in another term or boot. Nor may
    /// it count towards settling, so the sum is larger than any index.
    fn token_base(&self) -> u64 {
        MAX_COUNTER + (xxh3_64_with_seed(&self.node.raft.term.to_le_bytes(), self.boot_id.0) >> 1)
    }

    /// Seeks witnesses for what some voter is slow to take, and commits what has them.
    pub(super) fn commit_witnessed(&mut self, effects: &mut Effects) {
        let Some(leadership) = &self.leadership else { return };
        let committed = self.node.raft.raft_log.committed;
        let wanted = self.on_a_majority();
        // A write must wait for a lease holder anyway, and its ack costs less than witnesses do.
        let is_awaited = |id| {
            leadership.is_responsive(id)
                && self.leases.grant_for(id).is_some()
                && self.matched(id) >= leadership.commitment.overdue
        };
        // Raft commits an entry of an earlier term only together with one of this term.
        let seeks_witnesses = wanted > committed.max(leadership.commitment.sought)
            && wanted >= leadership.began
            && self.other_voters().any(|id| self.matched(id) < wanted && !is_awaited(id));

        let Some(Leadership { commitment, .. }) = &mut self.leadership else { return };
        if seeks_witnesses {
            commitment.sought = wanted;
            commitment.saving.push_back((wanted, effects.log.await_witness()));
        }
        let synced = |&mut (_, batch): &mut (u64, u64)| effects.log.is_synced(batch);
        while let Some((index, _)) = commitment.saving.pop_front_if(synced) {
            commitment.witnessed.insert(self.me, index);
        }
        let by = |id| commitment.witnessed.get(&id).copied().unwrap_or(0);
        // The voters may have changed since the witnesses were sought.
        let index = self.membership.majority_value(by).min(by(self.me)).min(wanted);
        let raft = &mut self.node.raft;
        raft.r.raft_log.maybe_commit(index, raft.r.term);
        if seeks_witnesses {
            self.ask_for_commit_witnesses(effects);
        }
    }

    /// Stops waiting for the voters that are behind, and asks again in case a message was lost.
    pub(super) fn tick_commitment(&mut self, effects: &mut Effects) {
        let overdue = self.on_a_majority();
        let Some(leadership) = &mut self.leadership else { return };
        leadership.commitment.overdue = overdue;
        self.ask_for_commit_witnesses(effects);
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

    fn ask_for_commit_witnesses(&self, effects: &mut Effects) {
        let Some(Leadership { commitment, .. }) = &self.leadership else { return };
        if commitment.sought > self.node.raft.raft_log.committed {
            let token = self.token_base() + commitment.sought;
            self.ask_holders_to_witness(commitment.sought, token, effects);
        }
    }

    /// Asks the followers that have `index`. One that is behind may be short of room, and every sync
    /// takes some.
    pub(super) fn ask_holders_to_witness(&self, index: u64, token: u64, effects: &mut Effects) {
        let holders = self.others().filter(|&id| self.matched(id) >= index);
        holders.for_each(|to| self.send(to, GroupMessage::Witness(token), effects));
    }

    pub(super) fn handle_commit_witness(&mut self, from: MemberId, token: u64) {
        let index = token.wrapping_sub(self.token_base());
        let Some(Leadership { commitment, .. }) = &mut self.leadership else { return };
        if index <= commitment.sought && self.membership.is_voter(from) {
            let witnessed = commitment.witnessed.entry(from).or_default();
            *witnessed = index.max(*witnessed);
        }
    }

    /// Whether a third voter may be about to join two. Entries must not follow that change until
    /// it is applied. Raft could commit them with it, as being on every disk, while the new voter
    /// lacks them.
    pub(super) fn may_be_gaining_a_third_voter(&self) -> bool {
        self.node.raft.pending_conf_index > self.applied() && self.membership.voters().count() == 2
    }
}
