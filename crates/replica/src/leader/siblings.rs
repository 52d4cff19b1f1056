//! A head's part in bringing its [siblings](trellis_types::vectors) up to date.
//!
//! The entry that begins a client's write also marks its id as *unsynced*. Once the head has the write, its leader tells
//! each sibling to sync the id, until all have. Only then is the write saved, and the id's next may begin. The mark is
//! replicated, so any later leader finishes the job.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trellis_types::timing::LONGEST_ELECTION;
use trellis_types::{Moment, PointKey};

use super::listing::Ending;
use super::{DirectoryOwner, LeaderTurn};
use crate::message::ItemResponse;
use crate::state::{PartitionCommand, PartitionState};
use crate::{Error, Operation, Refusal, RequestId, Write, WriteOutcome, WritePathReply, Written};

/// With this many ids unsynced, and at most as many more that are stuck, a directory takes only deletes.
pub(super) const MAX_UNSYNCED: usize = 8192;
/// The most ids that are being synced for the first time, which bounds the memory of the siblings' reads.
const MAX_UNDER_WAY: usize = 512;
/// The same for those that are being tried again. They have rounds of their own, so that they hold up no others.
const MAX_RETRIES_UNDER_WAY: usize = 256;
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// One attempt to sync some ids in every sibling.
struct Round {
    ids: Vec<PointKey>,
    is_retry: bool,
    unanswered: Vec<RequestId>,
    failed: BTreeMap<PointKey, Failure>,
}

#[derive(Clone, Copy)]
struct Failure {
    why: Refusal,
    /// Whether a sibling has said so. Otherwise it may only have been slow.
    is_definite: bool,
}

#[derive(Default)]
pub(super) struct Siblings {
    due: VecDeque<PointKey>,
    /// The ids that are to be tried again, and when.
    paused: VecDeque<(Moment, PointKey)>,
    /// When each of those first failed.
    failing_since: BTreeMap<PointKey, Moment>,
    rounds: Vec<Round>,
    /// The unsynced ids whose clients may have been told that their writes are saved, by this leader or an earlier one.
    endings: BTreeMap<PointKey, Ending>,
}

impl Failure {
    const SLOW: Self = Self { why: Refusal::Overloaded, is_definite: false };

    fn of(written: &Written) -> Option<Self> {
        match written.outcome {
            WriteOutcome::Saved => None,
            WriteOutcome::Refused(Refusal::Overloaded) => Some(Self::SLOW),
            WriteOutcome::Refused(why) => Some(Self { why, is_definite: true }),
            WriteOutcome::Unknown => {
                Some(Self { why: Refusal::NoMajority(written.partition), is_definite: false })
            }
        }
    }
}

impl Siblings {
    pub fn new(state: &PartitionState) -> Self {
        let protocol = &state.protocol;
        let finished = protocol.unsynced.keys().filter(|id| !protocol.intents.contains_key(id));
        let endings = finished.clone().map(|&id| (id, Ending::InDoubt)).collect();
        Self { due: finished.copied().collect(), endings, ..Self::default() }
    }

    /// The head has finished a write of `id`.
    pub fn handle_finished(&mut self, state: &PartitionState, id: PointKey) {
        self.due.extend(state.protocol.unsynced.contains_key(&id).then_some(id));
    }

    pub fn handle_synced(&mut self, id: PointKey) {
        self.endings.remove(&id);
    }

    /// For an id that is unsynced.
    pub fn ending(&self, id: PointKey) -> Ending {
        self.endings.get(&id).copied().unwrap_or(Ending::NotYet)
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        let room = MAX_UNDER_WAY - self.under_way(false);
        let ids = Vec::from_iter(self.due.drain(..self.due.len().min(room)));
        self.begin(turn, ids, false);
        let room = MAX_RETRIES_UNDER_WAY - self.under_way(true);
        let next = || Some(self.paused.pop_front_if(|&mut (until, _)| turn.cx.due(until))?.1);
        let ids = Vec::from_iter(std::iter::from_fn(next).take(room));
        self.begin(turn, ids, true);
    }

    fn under_way(&self, is_retry: bool) -> usize {
        let rounds = self.rounds.iter().filter(|round| round.is_retry == is_retry);
        rounds.map(|round| round.ids.len()).sum()
    }

    fn begin(&mut self, turn: &mut LeaderTurn, ids: Vec<PointKey>, is_retry: bool) {
        if ids.is_empty() {
            return;
        }
        let syncs = || Operation::Write(ids.iter().map(|&id| Write::Sync { id }).collect());
        let siblings = turn.state.layout.family.siblings().iter();
        let unanswered = siblings.map(|&(sibling, _)| turn.ask(sibling, syncs())).collect();
        self.rounds.push(Round { ids, is_retry, unanswered, failed: BTreeMap::new() });
    }

    pub fn handle_reply(
        &mut self,
        turn: &mut LeaderTurn,
        owner: &mut DirectoryOwner,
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
                round.failed.extend(all.iter().filter_map(|one| Some((one.id, Failure::of(one)?))));
            }
            _ => round.failed.extend(round.ids.iter().map(|&id| (id, Failure::SLOW))),
        }
        if round.unanswered.is_empty() {
            let round = self.rounds.swap_remove(at);
            self.end(turn, owner, round);
        }
    }

    fn end(&mut self, turn: &mut LeaderTurn, owner: &mut DirectoryOwner, round: Round) {
        let (Round { mut ids, failed, .. }, now) = (round, turn.cx.now);
        for &id in &ids {
            let write = &turn.state.protocol.unsynced[&id];
            let response = if let Some(failure) = failed.get(&id) {
                self.paused.push_back((now + RETRY_PAUSE, id));
                let since = self.failing_since.entry(id).or_insert(now);
                let has_lasted = now - *since >= LONGEST_ELECTION;
                if failure.is_definite || has_lasted {
                    owner.set_stuck(id, Some(failure.why));
                }
                if !has_lasted {
                    continue;
                }
                // Its client would otherwise keep a place in its gateway's window.
                *since = now;
                ItemResponse::Stalled
            } else {
                self.failing_since.remove(&id);
                self.endings.insert(id, Ending::Ended);
                owner.set_stuck(id, None);
                ItemResponse::Saved(write.owner)
            };
            write.tickets.iter().for_each(|&ticket| turn.cx.respond(ticket, response.clone()));
        }
        ids.retain(|id| !failed.contains_key(id));
        if !ids.is_empty() {
            turn.proposals.push(PartitionCommand::Synced(ids));
        }
    }
}
