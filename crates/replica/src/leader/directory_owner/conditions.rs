//! Spreads the tests of writes' filters over turns.
//!
//! A filter of a few bytes may cost milliseconds for each large payload, and a whole window of records can
//! arrive at once. So a leader tests only so much in a turn, and the other ids keep their queues until a later one.

use std::collections::VecDeque;

use trellis_filter::COST_PER_TURN;
use trellis_types::PointKey;

use super::{DirectoryOwner, QueueStep};
use crate::leader::LeaderTurn;
use crate::message::Action;
use crate::state::DirectoryEntry;
use crate::{Guard, Precondition};

/// One server's leaders share a thread.
const COST_PER_LEADER: usize = COST_PER_TURN / 4;

#[derive(Default)]
pub(super) struct FilterTests {
    /// The [cost](trellis_filter::Filter::cost) of this turn's tests.
    spent: usize,
    /// The ids that have their records, and the entries that name those, oldest first.
    waiting: VecDeque<(PointKey, DirectoryEntry)>,
}

impl DirectoryOwner {
    /// Returns whether the id's first request has a filter that must wait for a later turn. Otherwise it is charged for.
    pub(super) fn put_off_test(
        &mut self,
        turn: &mut LeaderTurn,
        id: PointKey,
        old: DirectoryEntry,
    ) -> bool {
        let queue = self.queues.get_mut(&id).expect("a queue stays while it has requests");
        let only_if = match &queue.waiting[0].request.action {
            Action::Edit(_, only_if) => only_if,
            Action::Guarded(_, guard) if let Guard::Holds(only_if) = &**guard => only_if,
            _ => return false,
        };
        let (Precondition::Matches(filter) | Precondition::AbsentOr(filter)) = only_if else {
            return false;
        };
        if self.filter_tests.spent < COST_PER_LEADER {
            self.filter_tests.spent += filter.cost(&queue.record_of(old).payload);
            return false;
        }
        (queue.step, queue.gets_looked_up) = (QueueStep::LookingUp, 0);
        self.filter_tests.waiting.push_back((id, old));
        turn.cx.resume_soon();
        true
    }

    /// Begins a turn with the tests that have been put off.
    pub(super) fn resume_tests(&mut self, turn: &mut LeaderTurn) {
        self.filter_tests.spent = 0;
        while self.filter_tests.spent < COST_PER_LEADER
            && let Some((id, old)) = self.filter_tests.waiting.pop_front()
        {
            self.handle_looked_up(turn, id, Ok(Some(old)));
        }
        if !self.filter_tests.waiting.is_empty() {
            turn.cx.resume_soon();
        }
    }
}
