//! Whether a group's present history has everything that a discarded replica may have saved.
//!
//! Raft promises that it has, but only while no majority forgets. A revival forgets on purpose, and two
//! bad disks do so unnoticed. So the host keeps a replica's files when it is told to discard them, and
//! deletes them once a working replica has found the old one's [`LogTip`] in its own history.

use serde::{Deserialize, Serialize};

use super::Group;
use crate::effects::Effects;
use crate::groups::FIRST_ENTRY;
use crate::output::GroupEvent;
use crate::wire::EntryId;

/// The low bits of a term count elections. Each revival raises the others, which are the term's *era*.
/// So a revived log shares no later term with the log that was given up.
const ELECTION_BITS: u32 = 20;

/// Where a replica's log had got to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTip {
    /// How often the group had been founded again. Indexes and terms begin anew each time.
    founding: u32,
    committed: EntryId,
    last: EntryId,
}

fn era(term: u64) -> u64 {
    term >> ELECTION_BITS
}

pub(super) fn first_term_of_next_era(term: u64) -> u64 {
    (era(term) + 1) << ELECTION_BITS
}

impl Group {
    /// Tells the host to keep this replica's files, unless its own log shows that they hold nothing
    /// that the group lacks: the log is empty, or has followed the group up to its member's removal.
    pub fn announce_discarding(&self, effects: &mut Effects) {
        let has_seen_removal =
            !self.membership.is_voter(self.me) && self.latest_membership().has_removed(self.me);
        if self.last_index() < FIRST_ENTRY || has_seen_removal {
            return;
        }
        let (commit, (term, index)) = (self.commit(), self.log_end());
        let tip = LogTip {
            founding: self.membership.founding_number(),
            committed: EntryId { term: commit.term, index: commit.index },
            last: EntryId { term, index },
        };
        effects.tell(self.id, GroupEvent::Discarding { tip });
    }

    /// Whether this replica has applied every write that one which ended at `tip` may have saved. It is
    /// `None` if that may yet be found out, and `false` if it is too long ago to tell.
    pub fn holds(&self, tip: LogTip) -> Option<bool> {
        let has = |entry: EntryId| {
            entry.index <= self.applied() && self.terms.at(entry.index) == Some(entry.term)
        };
        if self.is_forked || self.is_halted || self.leader().is_none() {
            None
        } else if tip.founding != self.membership.founding_number() {
            Some(false)
        } else if self.applied() < tip.committed.index {
            (self.leading_term()? >= tip.last.term).then_some(false)
        } else if !has(tip.committed) || has(tip.last) {
            Some(has(tip.committed))
        } else {
            // An election leaves out only entries that were never committed. A revival may leave out any.
            self.terms.after(tip.last.term).map(|next| era(next) == era(tip.last.term))
        }
    }
}
