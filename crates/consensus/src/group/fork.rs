//! Detecting a forked history, and noting which members have lost their disks.
//!
//! An old disk that nobody recognised in time can make a majority that lacks committed entries, and
//! that goes on to commit others. The group then has two histories, each of which may hold saved
//! writes. A replica that finds this out stops taking part and keeps its own log, so that an
//! operator can choose between them. Once the other disks have been emptied, the remaining replica
//! can be told to revive the group (see `revival`).

use raft::eraftpb::{Entry, Message};
use trellis_types::Moment;

use super::tail::checksum;
use super::{Group, LiveIncarnation};
use crate::effects::Effects;
use crate::membership::MemberId;
use crate::output::Checkpoint;
use crate::wire::LogEntry;
use crate::witness::Incarnation;

/// A group begins in term 1, with no leader.
const FIRST_LEADERS_TERM: u64 = 2;

impl Group {
    /// Whether an append shows that the leader's log and this replica's have different histories.
    /// `previous` is the checksum of the entry just before the appended ones.
    pub(super) fn is_contradicted_by(&self, append: &Message, previous: Option<u32>) -> bool {
        let log = &self.node.raft.raft_log;
        let tail = self.node.store();
        let (committed, committed_term) = log.commit_info();
        // Checksums are compared as well as terms, because an old disk that has lost its vote can
        // give one term two leaders.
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

    /// Whether a snapshot that would replace this replica's log has another history than that log.
    pub(super) fn is_contradicted_by_snapshot(&self, checkpoint: &Checkpoint) -> bool {
        let (committed, term) = self.node.raft.raft_log.commit_info();
        committed < checkpoint.index && checkpoint.terms.at(committed).is_some_and(|t| t != term)
    }

    /// Whether the log may have an entry that `counts` from after the term of the group's first leader.
    pub fn may_have_entry_of_a_later_leader(&self, counts: impl Fn(&[u8]) -> bool) -> bool {
        let tail = self.node.store();
        let is_later = |entry: &LogEntry| entry.term > FIRST_LEADERS_TERM && !entry.data.is_empty();
        tail.before().1 > FIRST_LEADERS_TERM
            || tail.after(0).any(|e| is_later(e) && counts(&e.data))
    }

    /// Marks the replica as forked, so that it takes no part in the group until its server
    /// restarts. It gives no grants either, since those would let others answer from a conflicting
    /// history.
    pub(super) fn mark_forked(&mut self, other: MemberId, effects: &mut Effects) {
        tracing::error!(
            group = %self.id,
            other = %other.server,
            "saved writes are at stake: an old disk has given this group two histories; \
             see \"Two histories\" in docs/recovery.md"
        );
        self.is_forked = true;
        self.publish_lease(Moment::ZERO, effects);
        self.step_down();
    }

    /// Records that `member` has lost its disk, if its server now has another incarnation than the
    /// one in the membership.
    pub(super) fn note_lost(&mut self, member: MemberId, incarnation: Incarnation) {
        if self.membership.get(member).is_some_and(|known| known.incarnation != incarnation) {
            self.wiped.insert(member);
        }
    }

    /// Forgets the loss of each disk that has come back. Its member is running again, so rebuilding
    /// it would weaken the group.
    pub fn forget_returned(&mut self, incarnation_of: LiveIncarnation) {
        let own = |id| self.membership.get(id).map(|member| member.incarnation);
        for id in self.wiped.extract_if(.., |&id| own(id) == incarnation_of(id.server)) {
            if let Some(leadership) = &mut self.leadership {
                leadership.lost.remove(&id);
            }
        }
    }
}
