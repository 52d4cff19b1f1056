//! Shares a busy partition's wiring between clients' upserts and moves.
//!
//! Left alone, whichever has more under way starves the other: a bulk load stops its collection
//! from splitting, or a generation stops its clients from writing. So while a partition is behind
//! with its wiring, a directory sends it one move for each upsert, and otherwise as many as come.

use std::collections::BTreeMap;

use trellis_types::PartitionId;

use crate::context::Context;
use crate::message::Action;
use crate::state::State;

/// How many moves to one partition all directories together may save up for.
const MAX_CREDIT: usize = 256;

#[derive(Default)]
pub(super) struct Ration {
    credits: BTreeMap<PartitionId, usize>,
}

impl Ration {
    pub fn admits(&mut self, cx: &Context, state: &State, action: &Action) -> bool {
        let (Action::Upsert(upsert) | Action::Move(_, upsert)) = action else { return true };
        let owner = state.layout.owners.get(upsert.cell.0 as usize);
        let Some(&owner) = owner.filter(|&&owner| cx.atlas.is_busy(owner, cx.now)) else {
            return true;
        };
        let credit = self.credits.entry(owner).or_default();
        let before = *credit;
        if matches!(action, Action::Upsert(_)) {
            *credit = MAX_CREDIT.div_ceil(state.layout.registrars().len()).min(before + 1);
            return true;
        }
        *credit = before.saturating_sub(1);
        before > 0
    }
}
