//! Deciding where back-edges go. An insert offers 21, and each has to be measured against the edges
//! that are already there. The leader does that once, while searches run, and replicas only splice.

use std::time::Duration;

use trellis_types::Moment;

use super::proposals::Proposals;
use crate::context::Context;
use crate::state::{Command, State};

/// Planning this many takes about a millisecond, in which no write is attended to.
const MAX_BATCH: usize = 256;
const MIN_BATCH: usize = 48;
/// How long fewer than that wait for company.
const LINGER: Duration = Duration::from_millis(30);

#[derive(Default)]
pub(super) struct Linking {
    /// A command names no offers but takes the first few, so only one may be under way.
    is_under_way: bool,
    due: Option<Moment>,
}

impl Linking {
    pub fn handle_linked(&mut self) {
        self.is_under_way = false;
    }

    pub fn poll(&mut self, cx: &mut Context, state: &State, proposals: &mut Proposals) {
        self.plan(cx, state, proposals);
        // A plan rides in some write's entry, unless it holds many offers up.
        if state.ledger.offers.len() >= MAX_BATCH {
            proposals.hurry();
        }
    }

    fn plan(&mut self, cx: &mut Context, state: &State, proposals: &mut Proposals) {
        let offers = &state.ledger.offers;
        if self.is_under_way || offers.is_empty() {
            return;
        }
        if offers.len() < MIN_BATCH && !cx.due(*self.due.get_or_insert(cx.now + LINGER)) {
            return;
        }
        let index = state.index.read();
        let batch = offers.iter().take(MAX_BATCH);
        batch.clone().flatten().for_each(|offer| index.graph.prefetch_link(offer.from));
        let plan =
            batch.map(|offer| offer.and_then(|offer| index.graph.plan_link(offer.from, offer.to)));
        proposals.push_lazily(Command::Link(plan.collect()), cx.now);
        (self.is_under_way, self.due) = (true, None);
    }
}
