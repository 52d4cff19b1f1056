//! Begins the [watches](crate::state::Watch) that checks ask for, and ends those whose checks have fallen silent.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_types::Moment;

use super::LeaderTurn;
use super::proposals::Proposals;
use crate::check::WATCH_LEASE;
use crate::job::Asker;
use crate::state::{PartitionCommand, WatchStep};

/// How long a new leader waits to hear from a check. It is short, so that watches end although leaders keep changing.
const INHERITED_LEASE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct WatchKeeper {
    lapses: BTreeMap<Asker, Moment>,
}

impl WatchKeeper {
    /// Renews a check's watch, and proposes its next step. Steps may be repeated.
    pub fn renew(
        &mut self,
        proposals: &mut Proposals,
        asker: Asker,
        step: Option<WatchStep>,
        now: Moment,
    ) {
        self.lapses.insert(asker, now + WATCH_LEASE);
        let is_proposed = |it: &_| matches!(*it, PartitionCommand::Watch(of, _) if of == asker);
        if let Some(step) = step.filter(|_| !proposals.has(is_proposed)) {
            proposals.push_lazily(PartitionCommand::Watch(asker, step), now);
        }
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let now = turn.cx.now;
        for &asker in turn.state.protocol.watches.keys() {
            let lapses = self.lapses.entry(asker).or_insert(now + INHERITED_LEASE);
            if turn.cx.due(*lapses) {
                *lapses = now + INHERITED_LEASE;
                turn.propose_lazily(PartitionCommand::Watch(asker, WatchStep::End));
            }
        }
        self.lapses.retain(|_, &mut lapses| now < lapses);
    }
}
