//! Shares a busy partition's linking between clients' upserts and reassignments.
//!
//! Without a throttle, whichever has more requests under way starves the other: a bulk load stops
//! its collection from splitting, or a generation stops clients from writing. So while a partition
//! is behind with its linking, a directory sends it one reassignment for each upsert. Otherwise
//! reassignments are not limited.

use std::collections::BTreeMap;

use trellis_types::PartitionId;

use crate::context::WriteContext;
use crate::message::Action;
use crate::state::PartitionState;

/// The most credit, in reassignments to one partition, that all directories together may
/// accumulate. Each upsert earns one reassignment.
const MAX_CREDIT: usize = 256;

#[derive(Default)]
pub(super) struct ReassignThrottle {
    credits: BTreeMap<PartitionId, usize>,
}

impl ReassignThrottle {
    pub fn admits(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        action: &Action,
    ) -> bool {
        if matches!(
            action,
            Action::Upsert(_) | Action::Merge(_) | Action::Guarded(..) | Action::Sync
        ) {
            cx.upkeep.count_upsert();
        }
        let Some(upsert) = action.upsert() else { return true };
        let owner = state.layout.owners.get(upsert.cell.0 as usize);
        let Some(&owner) = owner.filter(|&&owner| cx.topology.is_busy(owner, cx.now)) else {
            return true;
        };
        let credit = self.credits.entry(owner).or_default();
        let before = *credit;
        if matches!(
            action,
            Action::Upsert(_) | Action::Merge(_) | Action::Guarded(..) | Action::Sync
        ) {
            *credit = MAX_CREDIT.div_ceil(state.layout.directory_owners().len()).min(before + 1);
            return true;
        }
        *credit = before.saturating_sub(1);
        before > 0
    }
}
