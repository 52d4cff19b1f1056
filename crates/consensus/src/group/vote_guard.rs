//! The first election after a restart, in which the longest log must win.
//!
//! A leader of an older build commits entries that have no witnesses. A rolled-back disk may lack
//! just one such entry, which others have already acted on. Raft would let its server elect a
//! replica that never had that entry, even while a replica that has the entry is up. So a restarted
//! voter first hears from every voter that is up, and votes for no candidate whose log is behind
//! any of theirs.

use std::collections::BTreeSet;

use super::{Group, LiveIncarnation};
use crate::membership::MemberId;

/// How long the guard lasts at most. The replica with the longest log may be unable to stand for
/// election.
const VOTE_GUARD_TICKS: u32 = 10;

/// The term and index of a log's last entry, which compare as logs do in an election.
pub(super) type LogEnd = (u64, u64);

#[derive(Default)]
pub(super) struct VoteGuard {
    /// The members that have been heard, or found to be down. Non-voters that are down are
    /// included, since the set of voters can still change.
    accounted: BTreeSet<MemberId>,
    longest: LogEnd,
    ticks: u32,
}

impl Group {
    /// Counts members that are down as accounted for, and ends the guard once there is a leader or
    /// its time is up.
    pub fn tick_vote_guard(&mut self, incarnation_of: LiveIncarnation) {
        let Some(vote_guard) = &mut self.vote_guard else { return };
        let incarnation = |id| self.membership.get(id).map(|member| member.incarnation);
        let down = self.membership.ids().filter(|&id| incarnation_of(id.server) != incarnation(id));
        vote_guard.accounted.extend(down);
        vote_guard.ticks += 1;
        if vote_guard.ticks > VOTE_GUARD_TICKS || self.node.raft.leader_id != raft::INVALID_ID {
            self.vote_guard = None;
        }
    }

    pub(super) fn hear_log_end(&mut self, from: MemberId, end: LogEnd) {
        if let Some(guard) = self.vote_guard.as_mut().filter(|_| self.membership.is_voter(from)) {
            guard.accounted.insert(from);
            guard.longest = guard.longest.max(end);
        }
    }

    pub(super) fn log_end(&self) -> LogEnd {
        (self.node.raft.raft_log.last_term(), self.last_index())
    }

    /// Whether the guard lets this replica vote for a candidate whose log ends at `end`, or stand
    /// itself with such a log.
    pub(super) fn guard_allows(&self, end: LogEnd) -> bool {
        self.vote_guard.as_ref().is_none_or(|VoteGuard { accounted, longest, .. }| {
            end >= *longest && self.other_voters().all(|id| accounted.contains(&id))
        })
    }
}
