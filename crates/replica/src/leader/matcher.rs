//! Makes the graphs of a point's vectors agree again, after a partition of one has been revived.
//!
//! A revived partition resumes only if no other partition of its collection acted on an entry that it lost. So the lost
//! writes are of ids in its own directory. But a sibling may have read them from a head, or a head may have taken them for
//! synced. So the leader lists those ids in both graphs, and has each synced again. A new leader starts from the beginning.

use std::collections::BTreeSet;
use std::time::Duration;

use trellis_store::directory_share;
use trellis_types::{CollectionId, Moment, PointKey};

use super::LeaderTurn;
use crate::state::{PartitionCommand, PartitionState};
use crate::{
    Error, Family, IdPage, Operation, Refusal, RequestId, Write, WriteOutcome, WritePathReply,
};

const SYNCS_AT_ONCE: usize = 512;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(super) struct Matcher {
    /// The first id that has yet to be listed, if there is one.
    rest: Option<PointKey>,
    /// The ids that have been listed, and have yet to be synced.
    due: BTreeSet<PointKey>,
    unanswered: Vec<RequestId>,
    /// While lists are awaited: what the others have given, unless one has failed.
    page: Option<IdPage>,
    /// While syncs are awaited: their ids.
    sent: Vec<PointKey>,
    paused_until: Moment,
    is_done: bool,
}

impl Matcher {
    pub fn new() -> Self {
        let (due, unanswered, sent) = Default::default();
        let (rest, paused_until) = (Some(PointKey::FIRST), Moment::ZERO);
        Self { rest, due, unanswered, page: None, sent, paused_until, is_done: false }
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let state = turn.state;
        if !state.is_unmatched()
            || self.is_done
            || !self.unanswered.is_empty()
            || !turn.cx.due(self.paused_until)
        {
            return;
        }
        let (head, siblings) = graphs_to_match(state);
        if !self.due.is_empty() {
            self.sent = std::iter::from_fn(|| self.due.pop_first()).take(SYNCS_AT_ONCE).collect();
            let syncs =
                || Operation::Write(self.sent.iter().map(|&id| Write::Sync { id }).collect());
            self.unanswered = siblings.iter().map(|&sibling| turn.ask(sibling, syncs())).collect();
        } else if let Some(first) = self.rest {
            self.page = Some(IdPage::default());
            let graphs = siblings.into_iter().chain([head]);
            self.unanswered = graphs.map(|graph| turn.ask(graph, Operation::List(first))).collect();
        } else {
            tracing::info!(partition = %state.partition, "the graphs of the revived partition's points agree again");
            self.is_done = true;
            turn.proposals.push(PartitionCommand::SetUnmatched(None));
        }
    }

    pub fn handle_reply(
        &mut self,
        turn: &mut LeaderTurn,
        request: RequestId,
        reply: &Result<WritePathReply, Error>,
    ) {
        let Some(at) = self.unanswered.iter().position(|&own| own == request) else { return };
        self.unanswered.swap_remove(at);
        match reply {
            Ok(WritePathReply::Listed(listed)) => {
                self.page.iter_mut().for_each(|page| page.merge(listed.clone()))
            }
            // A point that the head cannot read has nothing to be matched with, until it is written again.
            Ok(WritePathReply::Written(all)) => {
                let is_open = |outcome| {
                    !matches!(
                        outcome,
                        WriteOutcome::Saved | WriteOutcome::Refused(Refusal::Unreadable(_))
                    )
                };
                for failed in all.iter().filter(|one| is_open(one.outcome)) {
                    self.due.insert(failed.id);
                    self.paused_until = turn.cx.now + RETRY_PAUSE;
                }
            }
            _ => {
                self.due.extend(&self.sent);
                (self.page, self.paused_until) = (None, turn.cx.now + RETRY_PAUSE);
            }
        }
        if self.unanswered.is_empty() {
            self.sent.clear();
            if let Some(IdPage { ids, next, .. }) = self.page.take() {
                self.due.extend(ids.into_iter().filter(|&id| was_own(turn.state, id)));
                self.rest = next;
            }
        }
    }
}

/// The head, and those of its siblings that may differ from it.
fn graphs_to_match(state: &PartitionState) -> (CollectionId, Vec<CollectionId>) {
    let layout = &state.layout;
    match layout.family {
        Family::Sibling(head, _) => (head, vec![layout.collection]),
        _ => (layout.collection, layout.family.relatives()),
    }
}

/// Whether the partition's directory may have had `id` when it was revived.
fn was_own(state: &PartitionState, id: PointKey) -> bool {
    let share = state.layout.partitions.iter().position(|&other| other == state.partition);
    let shares = state.protocol.revivals.unmatched;
    share.zip(shares).is_some_and(|(own, shares)| directory_share(id, shares.max(own + 1)) == own)
}
