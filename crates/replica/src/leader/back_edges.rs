//! Plans where back-edges go. An insert offers 21, and each has to be compared with the edges that
//! its source vertex already has. The leader does that once, without keeping searches out, and
//! replicas only splice in the result.

use std::collections::VecDeque;
use std::time::Duration;

use trellis_types::Moment;

use super::LeaderTurn;
use crate::state::PartitionCommand;

/// The most back-edges in one plan. Planning them takes about a millisecond, during which the
/// control thread handles no writes.
const MAX_BATCH: usize = 256;
const MIN_BATCH: usize = 48;
/// How many plans may be proposed and not yet applied. With only one for each round trip of the
/// log, a partition could link only a dozen vertices in that time.
const MAX_UNDER_WAY: usize = 6;
/// How long a batch of fewer than [`MIN_BATCH`] back-edges waits for more before it is planned.
const LINGER: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct BackEdgePlanner {
    /// How many offers each unapplied plan covers, oldest first. A plan does not name its offers,
    /// but consumes that many from the front of the queue, so the next plan must skip them.
    under_way: VecDeque<usize>,
    due: Option<Moment>,
}

impl BackEdgePlanner {
    pub fn handle_placed(&mut self) {
        self.under_way.pop_front();
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        self.plan(turn);
        // A plan normally waits to share a log entry with a write. With many offers waiting, it is
        // proposed at once.
        if turn.state.protocol.offers.len() >= MAX_BATCH {
            turn.proposals.hurry();
        }
    }

    fn plan(&mut self, turn: &mut LeaderTurn) {
        let (state, now) = (turn.state, turn.cx.now);
        let offers = state.protocol.offers.iter().skip(self.under_way.iter().sum());
        // A plan does not take account of earlier plans that have not been applied. So while there
        // are any, only a full batch is planned.
        let fewest = if self.under_way.is_empty() { 1 } else { MAX_BATCH };
        if offers.len() < fewest || self.under_way.len() >= MAX_UNDER_WAY {
            return;
        }
        if offers.len() < MIN_BATCH && !turn.cx.due(*self.due.get_or_insert(now + LINGER)) {
            return;
        }
        let index = state.index.read();
        let batch = offers.take(MAX_BATCH);
        self.under_way.push_back(batch.len());
        index.graph.prefetch_back_edges(batch.clone().flatten().map(|offer| offer.from));
        let plan = batch
            .map(|offer| offer.and_then(|offer| index.graph.plan_back_edge(offer.from, offer.to)));
        turn.propose_lazily(PartitionCommand::PlaceBackEdges(plan.collect()));
        self.due = None;
        turn.cx.resume_soon();
    }
}
