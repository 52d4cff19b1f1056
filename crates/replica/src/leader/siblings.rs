//! A head's part in bringing its [siblings](trellis_types::vectors) up to date.
//!
//! The entry that begins a client's write also marks its id as *unsynced*. Once the head has the write, its leader tells
//! each sibling to sync the id, until all have. Only then is the write saved, and the id's next may begin. The mark is
//! replicated, so any later leader finishes the job.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use trellis_types::timing::LONGEST_ELECTION;
use trellis_types::{Moment, PointKey};

use super::LeaderTurn;
use crate::message::ItemResponse;
use crate::state::{PartitionCommand, PartitionState};
use crate::{Error, Operation, RequestId, Write, WriteOutcome, WritePathReply};

/// With this many ids unsynced, a directory refuses further writes.
pub(super) const MAX_UNSYNCED: usize = 8192;
/// The most ids that are being synced at once, which bounds the memory of the siblings' reads.
const MAX_UNDER_WAY: usize = 512;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// One attempt to sync some ids in every sibling.
struct Round {
    ids: Vec<PointKey>,
    unanswered: Vec<RequestId>,
    failed: BTreeSet<PointKey>,
}

#[derive(Default)]
pub(super) struct Siblings {
    due: VecDeque<PointKey>,
    /// The ids that are to be tried again, and when.
    paused: VecDeque<(Moment, PointKey)>,
    /// When each of those first failed.
    failing_since: BTreeMap<PointKey, Moment>,
    rounds: Vec<Round>,
}

impl Siblings {
    pub fn new(state: &PartitionState) -> Self {
        let protocol = &state.protocol;
        let finished = protocol.unsynced.keys().filter(|id| !protocol.intents.contains_key(id));
        Self { due: finished.copied().collect(), ..Self::default() }
    }

    /// The head has finished a write of `id`.
    pub fn handle_finished(&mut self, state: &PartitionState, id: PointKey) {
        self.due.extend(state.protocol.unsynced.contains_key(&id).then_some(id));
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        while let Some((_, id)) = self.paused.pop_front_if(|&mut (until, _)| turn.cx.due(until)) {
            self.due.push_back(id);
        }
        let under_way: usize = self.rounds.iter().map(|round| round.ids.len()).sum();
        let ids = Vec::from_iter(self.due.drain(..self.due.len().min(MAX_UNDER_WAY - under_way)));
        if ids.is_empty() {
            return;
        }
        let syncs = || Operation::Write(ids.iter().map(|&id| Write::Sync { id }).collect());
        let siblings = turn.state.layout.family.siblings().iter();
        let unanswered = siblings.map(|&(sibling, _)| turn.ask(sibling, syncs())).collect();
        self.rounds.push(Round { ids, unanswered, failed: BTreeSet::new() });
    }

    pub fn handle_reply(
        &mut self,
        turn: &mut LeaderTurn,
        request: RequestId,
        reply: &Result<WritePathReply, Error>,
    ) {
        let Some(at) = self.rounds.iter().position(|round| round.unanswered.contains(&request))
        else {
            return;
        };
        let round = &mut self.rounds[at];
        round.unanswered.retain(|&other| other != request);
        match reply {
            Ok(WritePathReply::Written(all)) => {
                let unsaved = all.iter().filter(|one| one.outcome != WriteOutcome::Saved);
                round.failed.extend(unsaved.map(|one| one.id));
            }
            _ => round.failed.extend(&round.ids),
        }
        if round.unanswered.is_empty() {
            let round = self.rounds.swap_remove(at);
            self.end(turn, round);
        }
    }

    fn end(&mut self, turn: &mut LeaderTurn, Round { mut ids, failed, .. }: Round) {
        let now = turn.cx.now;
        for &id in &ids {
            let write = &turn.state.protocol.unsynced[&id];
            let response = if failed.contains(&id) {
                self.paused.push_back((now + RETRY_PAUSE, id));
                // Its client would otherwise keep a place in its gateway's window.
                let since = self.failing_since.entry(id).or_insert(now);
                if now - *since < LONGEST_ELECTION {
                    continue;
                }
                *since = now;
                ItemResponse::Stalled
            } else {
                self.failing_since.remove(&id);
                ItemResponse::Saved(write.owner)
            };
            write.tickets.iter().for_each(|&ticket| turn.cx.respond(ticket, response.clone()));
        }
        ids.retain(|id| !failed.contains(id));
        if !ids.is_empty() {
            turn.proposals.push(PartitionCommand::Synced(ids));
        }
    }
}
