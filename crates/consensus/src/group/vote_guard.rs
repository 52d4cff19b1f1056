//! The first election after a restart, in which the longest log must win.
//!
//! Witnesses vouch only for what has settled. A disk may have gone back by just an entry that was
//! committed, and that others have already acted on. Raft would let it elect a replica that never
//! had that entry, while the one that does looks on. So a restarted voter first hears from every
//! voter that is up, and backs no candidate whose log is behind any of theirs.

use std::collections::BTreeSet;

use trellis_types::ServerId;

use super::Group;
use crate::membership::MemberId;
use crate::witness::Incarnation;

/// The replica with the longest log may be unable to stand, so it is waited for only this long.
const VOTE_GUARD_TICKS: u32 = 10;

/// The term and index of a log's last entry, which compare as logs do in an election.
type LogEnd = (u64, u64);

#[derive(Default)]
pub(super) struct VoteGuard {
    /// The members that have been heard, or found to be down. Which of them vote can still change.
    accounted: BTreeSet<MemberId>,
    longest: LogEnd,
    ticks: u32,
}

impl Group {
    /// `incarnation_of` knows the servers that are up.
    pub fn tick_vote_guard(&mut self, incarnation_of: impl Fn(ServerId) -> Option<Incarnation>) {
        let Some(vote_guard) = &mut self.vote_guard else { return };
        let incarnation = |id| self.membership.get(id).map(|member| member.incarnation);
        vote_guard.accounted.extend(
            self.membership.ids().filter(|&id| incarnation_of(id.server) != incarnation(id)),
        );
        vote_guard.ticks += 1;
        if vote_guard.ticks > VOTE_GUARD_TICKS || self.node.raft.leader_id != raft::INVALID_ID {
            self.vote_guard = None;
        }
    }

    pub(super) fn hear_log_end(&mut self, from: MemberId, end: LogEnd) {
        if let Some(vote_guard) =
            self.vote_guard.as_mut().filter(|_| self.membership.is_voter(from))
        {
            vote_guard.accounted.insert(from);
            vote_guard.longest = vote_guard.longest.max(end);
        }
    }

    pub(super) fn log_end(&self) -> LogEnd {
        (self.node.raft.raft_log.last_term(), self.last_index())
    }

    /// Whether to vote for a candidate with this log, or to stand with it.
    pub(super) fn may_back(&self, end: LogEnd) -> bool {
        self.vote_guard.as_ref().is_none_or(|VoteGuard { accounted, longest, .. }| {
            let mut others = self.membership.voters().filter(|&id| id != self.me);
            end >= *longest && others.all(|id| accounted.contains(&id))
        })
    }
}
