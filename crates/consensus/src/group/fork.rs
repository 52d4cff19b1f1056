//! What a replica does when more has been lost than its group can bear.
//!
//! An old disk that nobody recognised in time can make a majority that lacks committed entries, and
//! that goes on to commit others. The group then has two histories, each of which may hold saved
//! writes. A replica that finds this out falls silent and keeps its own, for an operator to choose.
//! Once the other disks have been emptied, the one that is left can be told to **revive** the group.

use raft::eraftpb::{Entry, Message};
use trellis_types::Moment;

use super::Group;
use super::tail::checksum;
use crate::effects::Effects;
use crate::membership::MemberId;
use crate::output::Output;
use crate::witness::Incarnation;

impl Group {
    /// Whether an append shows that its leader's log is not of this replica's history. `previous`
    /// is the checksum of the entry that it follows.
    pub(super) fn is_contradicted_by(&self, append: &Message, previous: Option<u32>) -> bool {
        let log = &self.node.raft.raft_log;
        let tail = self.node.store();
        let (committed, committed_term) = log.commit_info();
        // A disk that has forgotten its vote can give one term two leaders, so terms do not tell all.
        let differs = |index, term, checksum: &dyn Fn() -> Option<u32>| {
            let has_other_term = log.term(index).is_ok_and(|own| own != 0 && own != term);
            let undoes_a_commit = index <= committed && (has_other_term || term > committed_term);
            let has_other_data = |own| checksum().is_some_and(|theirs| theirs != own);
            undoes_a_commit || tail.checksum_of(index, term).is_some_and(has_other_data)
        };
        let entry_differs = |e: &Entry| differs(e.index, e.term, &|| Some(checksum(&e.data)));
        append.term >= self.node.raft.term
            && (differs(append.index, append.log_term, &|| previous)
                || append.entries.iter().any(entry_differs))
    }

    /// Takes no more part in this boot. Even its grants would vouch for the wrong history.
    pub(super) fn secede(&mut self, leader: MemberId, effects: &mut Effects) {
        tracing::error!(
            group = %self.id,
            leader = %leader.server,
            "saved writes are at stake: an old disk has given this group two histories; \
             see \"Two histories\" in docs/operations.md"
        );
        self.is_forked = true;
        self.published_lease = Moment::ZERO;
        effects.emit(Output::Lease { group: self.id, until: self.published_lease });
        self.node.raft.become_follower(self.node.raft.term, raft::INVALID_ID);
    }

    /// Notes a member that will never run again, if that is because its server has a new
    /// incarnation.
    pub(super) fn note_lost(&mut self, member: MemberId, incarnation: Incarnation) {
        if self.membership.get(member).is_some_and(|seated| seated.incarnation != incarnation) {
            self.wiped.insert(member);
        }
    }

    /// Becomes the only voter, if all the others have lost their disks. None of those can ever be
    /// part of a majority again, so no other leader is possible. But whatever they had committed
    /// without this replica is given up. The first change that it makes as leader saves the rest.
    pub fn revive(&mut self, effects: &mut Effects) {
        let others: Vec<_> = self.membership.voters().filter(|&id| id != self.me).collect();
        // A replica that missed its own removal knows only the members of long ago.
        let is_wanted =
            |id: MemberId| self.desired.as_ref().is_some_and(|d| d.contains(&id.server));
        if others.is_empty()
            || !self.membership.is_voter(self.me)
            || !self.membership.voters().all(is_wanted)
            || !others.iter().all(|id| self.wiped.contains(id))
        {
            return;
        }
        tracing::warn!(group = %self.id, "reviving the group from this replica alone");
        self.adopt_membership(self.membership.with_sole_voter(self.me), effects);
        self.expect_leader_soon();
    }
}
