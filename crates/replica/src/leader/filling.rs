//! The leader's part in [fills](crate::state::Fills): it begins them, and ends those whose rows have stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_types::Moment;

use super::LeaderTurn;
use crate::Guard;
use crate::message::{Action, ItemResponse};
use crate::state::{IdPage, PartitionCommand};

/// Far longer than an import waits for any fault.
const LAPSE: Duration = Duration::from_secs(600);
/// Each one remembers deletes for itself.
const MAX_FILLS: usize = 64;

#[derive(Default)]
pub(super) struct Filling {
    /// When this leader last saw a row of each fill, or else first saw the fill.
    heard_at: BTreeMap<u64, Moment>,
}

impl Filling {
    /// Answers as to a list, and only once the log has the fill. A directory whose share is then whole has
    /// either handed over no id yet, so that the fill goes along with them all, or its recipients are asked too.
    pub fn begin(turn: &mut LeaderTurn, fill: u64, shares: usize) -> ItemResponse {
        let fills = &turn.state.protocol.fills;
        if turn.state.has_whole_share(shares) {
            if fills.has(fill) {
                return ItemResponse::Listed(IdPage::default());
            }
            if fills.len() < MAX_FILLS {
                turn.proposals.push(PartitionCommand::BeginFill(fill));
            }
        }
        ItemResponse::NotTaken
    }

    pub fn note_request(&mut self, action: &Action, now: Moment) {
        if let Action::Guarded(_, guard) = action
            && let Guard::Fill { fill, .. } = **guard
        {
            self.heard_at.entry(fill).and_modify(|heard_at| *heard_at = now);
        }
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let fills = &turn.state.protocol.fills;
        self.heard_at.retain(|&fill, _| fills.has(fill));
        for fill in fills.numbers() {
            let heard_at = self.heard_at.entry(fill).or_insert(turn.cx.now);
            if turn.cx.due(*heard_at + LAPSE) {
                *heard_at = turn.cx.now;
                turn.proposals.push(PartitionCommand::EndFill(fill));
            }
        }
    }
}
