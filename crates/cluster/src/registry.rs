//! The replicated state of the metadata's Raft group.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trellis_types::format::Format;

use crate::{CommandOutcome, Metadata, MetadataCommand, ProposalTicket};

/// How many recent commands are remembered, in order to detect retries. A server retries a command
/// for a few seconds at most, and the cluster makes far fewer changes than this in that time.
const REMEMBERED_TICKETS: usize = 4096;

/// The metadata, and the outcomes of recent commands, so that a retried command is applied only
/// once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Registry {
    metadata: Arc<Metadata>,
    recent: VecDeque<(ProposalTicket, CommandOutcome)>,
}

impl Format for Registry {
    const NAME: &'static str = "metadata checkpoint";
}

impl Registry {
    pub fn new(metadata: Arc<Metadata>) -> Self {
        Self { metadata, recent: VecDeque::new() }
    }

    pub fn metadata(&self) -> &Arc<Metadata> {
        &self.metadata
    }

    /// The outcome of a recent command.
    pub fn outcome(&self, ticket: ProposalTicket) -> Option<CommandOutcome> {
        self.recent.iter().rev().find(|(seen, _)| *seen == ticket).map(|&(_, outcome)| outcome)
    }

    /// Applies a committed command. A repeat changes nothing, and has the outcome of the first.
    pub fn apply(&mut self, ticket: ProposalTicket, command: MetadataCommand) -> CommandOutcome {
        if let Some(outcome) = self.outcome(ticket) {
            return outcome;
        }
        let outcome = Arc::make_mut(&mut self.metadata).apply(ticket, command);
        if self.recent.len() == REMEMBERED_TICKETS {
            self.recent.pop_front();
        }
        self.recent.push_back((ticket, outcome));
        outcome
    }
}
