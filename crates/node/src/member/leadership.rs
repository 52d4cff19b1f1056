//! Keeps leaders where the placement wants them, and away from servers that cannot do the job.

use std::time::Duration;

use trellis_cluster::METADATA_GROUP;
use trellis_cluster::planner::Health;
use trellis_types::{PartitionId, ServerId};

use super::Member;

/// A hand-over delays the writes that are under way, so a server that has just come back must
/// first show that it will stay.
const STEADY_AFTER: Duration = Duration::from_secs(3);

impl Member {
    /// Passes on every lead that this server is unfit for. Returns whether any is still to go.
    pub(super) fn give_up_unfit_leads(&mut self) -> bool {
        let mut any = false;
        for group in self.led_groups() {
            let mut voters = self.cx.metadata.voters(group).iter().copied();
            if !self.is_fit_to_lead(self.cx.me, group)
                && let Some(heir) = voters.find(|&server| self.is_fit_to_lead(server, group))
            {
                self.cx.groups.transfer_leadership(group, heir);
                any = true;
            }
        }
        any
    }

    /// Gives leads back to the servers that the placement names first, which spreads them evenly.
    pub(super) fn return_leads(&mut self) {
        // They would soon be lost again.
        if self.cx.groups.is_unsteady() {
            return;
        }
        for group in self.led_groups().into_iter().filter(|&group| group != METADATA_GROUP) {
            if let Some(&first) = self.cx.metadata.placement(group).first()
                && first != self.cx.me
                && self.is_fit_to_lead(first, group)
                && self.cx.now >= self.cx.roster.up_since(first) + STEADY_AFTER
            {
                self.cx.groups.transfer_leadership(group, first);
            }
        }
    }

    fn led_groups(&self) -> Vec<PartitionId> {
        self.cx.metadata.groups().filter(|&group| self.cx.leads(group)).collect()
    }

    fn is_fit_to_lead(&self, server: ServerId, group: PartitionId) -> bool {
        let is_fit = self.cx.roster.condition(server).is_some_and(|condition| {
            let troubled =
                condition.unloaded.contains(&group) || condition.damaged.contains(&group);
            !(troubled || condition.leaving || condition.disk_full)
        });
        // A new leader gets its own lease a moment after its election.
        is_fit && (server == self.cx.me || self.cx.serves(server, group))
    }
}
