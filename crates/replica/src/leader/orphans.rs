//! Schedules a leader's searches for *orphans*: live vertices that no walk within the partition
//! leads to.
//!
//! The search runs on the live graph, a slice at a time. A background job would need a clone, and
//! writes would then have to copy each slab that they changed, while searches waited.

use std::time::Duration;

use trellis_graph::OrphanSearch;
use trellis_types::Moment;

use super::LeaderTurn;
use crate::state::{PartitionCommand, PartitionState};
use crate::upkeep::{Booking, Chore};

/// A search begins after this many edits for each live vertex. An insert makes about twenty.
const EDITS_PER_SEARCH: u64 = 2;
/// After fewer edits than that, a search still begins after this long, plus a time for each vertex,
/// since a larger graph costs more to search.
const MOP_UP_AFTER: Duration = Duration::from_secs(120);
const MOP_UP_AFTER_PER_VERTEX: Duration = Duration::from_millis(1);
/// The length of a slice, during which writes wait.
const SLICE_STEPS: usize = 512;
const SLICE_COST: Duration = Duration::from_micros(250);
/// When `check` is waiting, a slice is this many times as long, and has a larger budget.
const HURRIED_SLICES: u32 = 4;
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// A replica keeps this between its terms, since a search can take longer than a leader lasts.
#[derive(Default)]
pub(crate) struct Orphans {
    search: Option<OrphanSearch>,
    booking: Booking,
    hurried_booking: Booking,
    /// When to see again whether a search is due.
    next_visit: Moment,
    /// When the last search began, and the count of edits then.
    began: Moment,
    edits: u64,
    found_none: bool,
}

impl Orphans {
    pub fn new(state: &PartitionState, now: Moment) -> Self {
        let edits = state.protocol.totals.edits;
        Self { next_visit: now, began: now, edits, ..Self::default() }
    }

    /// Whether the last search finished without finding an orphan, and the graph has not changed
    /// since it began.
    pub fn are_none(&self, state: &PartitionState) -> bool {
        self.search.is_none() && self.found_none && self.edits == state.protocol.totals.edits
    }

    pub(super) fn poll(&mut self, turn: &mut LeaderTurn, is_hurried: bool) {
        let LeaderTurn { cx, state, proposals, .. } = turn;
        let is_ready = || proposals.is_idle() && state.is_at_rest() && !self.are_none(state);
        let is_awaited =
            is_hurried && !proposals.is_backed_up() && (self.search.is_some() || is_ready());
        let has_its_turn = match self.search {
            _ if is_awaited => {
                cx.may_do(&mut self.hurried_booking, Chore::Check, SLICE_COST * HURRIED_SLICES)
            }
            Some(_) => cx.may_do(&mut self.booking, Chore::Orphans, SLICE_COST),
            None => cx.due(self.next_visit),
        };
        if !has_its_turn {
            return;
        }
        let graph = &state.index.read().graph;
        let edits = state.protocol.totals.edits;
        let is_due = || self.is_due(cx.now, edits, graph.counts().live());
        if self.search.is_none() && (is_awaited || is_due()) {
            self.search = Some(OrphanSearch::new(graph));
            self.began = cx.now;
            self.edits = edits;
            self.found_none = true;
        }
        if let Some(search) = self.search.as_mut().filter(|_| !proposals.is_backed_up()) {
            let steps = SLICE_STEPS * if is_awaited { HURRIED_SLICES as usize } else { 1 };
            let plan = search.advance(graph, steps);
            if !plan.is_empty() {
                self.found_none = false;
                proposals.push_lazily(PartitionCommand::Adopt(plan), cx.now);
            }
            self.search.take_if(|search| search.is_over());
        }
        self.next_visit = cx.now + IDLE_INTERVAL;
        cx.wake_at(self.next_visit);
        if is_awaited || self.search.is_some() {
            cx.resume_soon();
        }
    }

    fn is_due(&self, now: Moment, edits: u64, live: usize) -> bool {
        let mop_up_at = self.began + MOP_UP_AFTER + MOP_UP_AFTER_PER_VERTEX * live as u32;
        edits - self.edits > EDITS_PER_SEARCH * live as u64
            || edits > self.edits && now >= mop_up_at
    }
}
