//! Deciding where back-edges go. An insert offers 21, and each has to be measured against the edges
//! that are already there. The leader does that once, while searches run, and replicas only splice.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;

use super::proposals::Proposals;
use crate::context::WriteContext;
use crate::state::{PartitionCommand, PartitionState};

/// Planning this many takes about a millisecond, in which no write is attended to.
const MAX_BATCH: usize = 256;
const MIN_BATCH: usize = 48;
/// With one batch for each round of the log, a partition could link only a dozen vertices a round.
const MAX_UNDER_WAY: usize = 6;
/// How long fewer than that wait for company.
const LINGER: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct BackEdgePlanner {
    /// A command names no offers but takes the first few. These are how many each will take that
    /// has not been applied yet.
    under_way: VecDeque<usize>,
    due: Option<Moment>,
}

impl BackEdgePlanner {
    pub fn handle_placed(&mut self) {
        self.under_way.pop_front();
    }

    pub fn poll(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        proposals: &mut Proposals,
    ) {
        self.plan(cx, state, proposals);
        // A plan rides in some write's entry, unless it holds many offers up.
        if state.protocol.offers.len() >= MAX_BATCH {
            proposals.hurry();
        }
    }

    fn plan(&mut self, cx: &mut WriteContext, state: &PartitionState, proposals: &mut Proposals) {
        let offers = state.protocol.offers.iter().skip(self.under_way.iter().sum());
        // A plan cannot see those ahead of it, so only a full one goes before they are applied.
        let fewest = if self.under_way.is_empty() { 1 } else { MAX_BATCH };
        if offers.len() < fewest || self.under_way.len() >= MAX_UNDER_WAY {
            return;
        }
        if offers.len() < MIN_BATCH && !cx.due(*self.due.get_or_insert(cx.now + LINGER)) {
            return;
        }
        let index = state.index.read();
        let batch = offers.take(MAX_BATCH);
        self.under_way.push_back(batch.len());
        batch.clone().flatten().for_each(|offer| index.graph.prefetch_back_edge(offer.from));
        let plan = batch
            .map(|offer| offer.and_then(|offer| index.graph.plan_back_edge(offer.from, offer.to)));
        proposals.push_lazily(PartitionCommand::PlaceBackEdges(plan.collect()), cx.now);
        self.due = None;
        cx.resume_soon();
    }
}
