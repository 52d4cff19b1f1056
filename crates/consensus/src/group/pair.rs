//! A group of two voters, one of which loses its disk.
//!
//! A quorum of two is both, so the survivor has every committed entry, and [reviving](super::revival)
//! the group from it loses nothing. That needs no operator, and is not counted. But the survivor must
//! know that it has them all. It may lack what was committed under earlier voters, or its own disk may
//! be old. So it must have seen in this boot, with these two voters, that it was level with the other.
//!
//! It then takes no proposals until it has a second voter again, since they would be on one disk only.

use super::{Group, LiveIncarnation};
use crate::wire::Commit;

impl Group {
    /// Notes a heartbeat of the leader, which had applied `applied`. A leader that has applied all that
    /// this replica has commits nothing more without it.
    pub(super) fn hear_partner(&mut self, commit: Commit, applied: u64) {
        let is_level =
            applied >= self.applied() && self.node.raft.raft_log.committed >= commit.index;
        self.has_all_of_pair |= is_level && self.is_in_pair();
    }

    /// Notes that this replica leads, and that its last change of membership has settled.
    pub(super) fn note_steady_leadership(&mut self) {
        self.has_all_of_pair |= self.is_in_pair();
    }

    /// Whether this replica has all that its group has committed, and the other voter's server is up with
    /// another disk.
    pub(super) fn has_outlived_partner(&self, incarnation_of: LiveIncarnation) -> bool {
        let mut others = self.other_voters().filter_map(|id| self.membership.get(id));
        self.has_all_of_pair
            && self.is_leaderless()
            && self.membership.revivals() == 0
            && others.all(|other| {
                incarnation_of(other.id.server).is_some_and(|now| now != other.incarnation)
            })
            && self.latest_membership().voter_sets() == self.membership.voter_sets()
    }

    pub(super) fn awaits_second_voter(&self) -> bool {
        self.membership.has_gone_on_alone()
            && self.desired.as_ref().is_none_or(|placed| placed.len() > 1)
    }

    fn is_in_pair(&self) -> bool {
        let membership = &self.membership;
        membership.is_voter(self.me) && membership.voters().count() == 2 && !membership.is_joint()
    }
}
