//! Looks at each vertex that a write may have cut off, and has it adopted if nothing near it leads to it.
//!
//! So an orphan has an edge within a round or two. The [search of the whole partition](super::orphans),
//! which takes minutes if that is large, is left with the rare groups that lead only to each other.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::{Address, Moment};

use super::LeaderTurn;
use crate::state::{PartitionCommand, PartitionState};
use crate::upkeep::{Booking, Chore};

/// Any beyond these are left to the search.
const MAX_SUSPECTS: usize = 1 << 16;
const SUSPECTS_PER_SLICE: usize = 128;
const SUSPECT_COST: Duration = Duration::from_micros(2);

#[derive(Default)]
pub(super) struct PromptAdoption {
    suspects: VecDeque<Address>,
    /// How many of those were there when the round began.
    due: usize,
    visit: Moment,
    booking: Booking,
}

impl PromptAdoption {
    pub fn suspect(&mut self, vertex: Address) {
        if self.suspects.len() < MAX_SUSPECTS {
            self.suspects.push_back(vertex);
        }
    }

    /// A tombstone's edges last only until it is swept.
    pub fn handle_removed(&mut self, state: &PartitionState, tombstone: Address) {
        let graph = &state.index.read().graph;
        let own = graph.neighbours(tombstone).filter(|target| graph.holds(target.cell));
        own.for_each(|target| self.suspect(target));
    }

    pub fn is_at_rest(&self) -> bool {
        self.suspects.is_empty()
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        if turn.cx.is_new_round(&mut self.visit) {
            self.due = self.suspects.len();
        }
        let count = self.due.min(SUSPECTS_PER_SLICE);
        if count == 0
            || turn.proposals.is_backed_up()
            || !turn.cx.may_do(&mut self.booking, Chore::Adopt, SUSPECT_COST * count as u32)
        {
            return;
        }
        let graph = &turn.state.index.read().graph;
        graph.prefetch_again(self.suspects.iter().take(count).copied());
        let suspects = self.suspects.drain(..count);
        let plan = Vec::from_iter(suspects.filter_map(|suspect| graph.adoption_for(suspect)));
        if !plan.is_empty() {
            turn.propose_lazily(PartitionCommand::Adopt(plan));
        }
        self.due -= count;
        if self.due > 0 {
            turn.cx.resume_soon();
        }
    }
}
