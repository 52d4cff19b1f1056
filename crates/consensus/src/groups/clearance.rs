//! Letting some groups resume while a restarted server still waits for a witness that is down.
//!
//! A replica is **cleared** once every other voter of its group has vouched for the disk, and has
//! the same membership with no change under way. The group's voters are then the ones that they were
//! when the disk was written. So if the disk lacked a settled entry, either all of them would have
//! it, or one would have been its witness and would not have vouched.
//!
//! The log's position then moves again, although the absent witnesses have yet to judge it. A
//! [`Doubt`] keeps the position at which it stood.

use super::{Admission, Groups};
use crate::GroupId;
use crate::log::LogRecord;
use crate::wire::{Comparison, GroupEnvelope, GroupMessage};
use crate::witness::Doubt;

impl Admission {
    pub(super) fn covers(&self, group: GroupId) -> bool {
        match self {
            Self::Restarted(probation) => probation.cleared.contains(&group),
            other => matches!(other, Self::Admitted),
        }
    }

    /// Whether the server takes part in at least some of its groups.
    pub(super) fn is_active(&self) -> bool {
        match self {
            Self::Restarted(probation) => !probation.cleared.is_empty(),
            other => matches!(other, Self::Admitted),
        }
    }
}

impl Groups {
    /// Asks the other voters of each group that may be cleared whether they have its membership.
    pub(super) fn compare_memberships(&mut self) {
        let Admission::Restarted(probation) = &mut self.admission else { return };
        // A claim has room for one doubt, so a server that restarts with one waits for all.
        let has_earlier_doubt = self.doubt.is_some_and(|doubt| doubt.boot_id != self.boot_id);
        if has_earlier_doubt || !probation.may_clear_groups(&self.peers) {
            return;
        }
        for (&id, group) in &self.groups {
            let others = || group.membership().voters().filter(|&voter| voter != group.me());
            if !probation.cleared.contains(&id)
                && others().all(|voter| probation.has_vouched(voter.server))
                && let Some(membership) = group.steady_membership()
            {
                let comparison = Comparison { boot_id: self.boot_id, membership };
                for to in others() {
                    let message = GroupMessage::Compare(comparison);
                    self.effects.send(GroupEnvelope { group: id, from: group.me(), to, message });
                }
            }
        }
    }

    /// Handles `Compare` or `Same`, which a replica does even if it takes no part in its group yet.
    pub(super) fn handle_comparison(&mut self, envelope: &GroupEnvelope, comparison: Comparison) {
        let GroupEnvelope { group: id, from, to, .. } = *envelope;
        let Some(group) = self.groups.get_mut(&id) else { return };
        if group.me() != to || group.steady_membership() != Some(comparison.membership) {
            return;
        }
        if let GroupMessage::Compare(_) = envelope.message {
            let message = GroupMessage::Same(comparison);
            return self.effects.send(GroupEnvelope { group: id, from: to, to: from, message });
        }
        let Admission::Restarted(probation) = &mut self.admission else { return };
        if comparison.boot_id != self.boot_id {
            return;
        }
        probation.agreeing.insert((id, comparison.membership, from));
        let agrees = |voter| probation.agreeing.contains(&(id, comparison.membership, voter));
        if group.membership().voters().all(|voter| voter == to || agrees(voter))
            && probation.cleared.insert(id)
        {
            tracing::info!(group = %id, "taking part in this group, while others still wait");
            group.heartbeat_soon();
            if self.doubt.is_none() {
                self.doubt = Some(Doubt { boot_id: self.boot_id, position: self.started_at });
                self.effects.log.push(LogRecord::Doubt(self.doubt));
            }
        }
    }
}
