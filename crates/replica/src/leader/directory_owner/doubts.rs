//! Keeps a sibling from showing a point that its head has replaced.
//!
//! The head has each write first. So before one begins, every sibling marks its copy of the point as
//! [doubted](trellis_types::vectors::is_doubted), and a search that meets such a copy reads the head instead. The sync
//! that follows the write replaces the copy. If the write does not begin after all, the mark stays until the id's next.
//!
//! A late sync cannot take the mark away too soon. It reads the head, which holds the id's queue from before it asks for the
//! marks until it has the write.

use std::collections::BTreeMap;

use trellis_types::format::FormatVersion;
use trellis_types::{LayoutVersion, PointKey};

use super::{DirectoryOwner, MAX_WAITING_REQUESTS, QueueStep, has_room};
use crate::leader::LeaderTurn;
use crate::message::{ItemResponse, ItemTicket};
use crate::state::{DirectoryEntry, PartitionCommand};
use crate::{Error, Operation, Refusal, RequestId, Write, WriteOutcome, WritePathReply};

/// In a head: the writes that have been decided on, and wait for the siblings' marks.
#[derive(Default)]
pub(super) struct Doubts {
    due: Vec<(PointKey, Held)>,
    rounds: Vec<Round>,
}

struct Held {
    command: PartitionCommand,
    layout_version: LayoutVersion,
    /// What its clients are told, if some sibling has not made its mark.
    failure: Option<ItemResponse>,
}

struct Round {
    writes: BTreeMap<PointKey, Held>,
    unanswered: Vec<RequestId>,
}

impl Doubts {
    pub fn tickets(&self) -> impl Iterator<Item = ItemTicket> {
        let asked = self.rounds.iter().flat_map(|round| round.writes.values());
        self.due.iter().map(|(_, held)| held).chain(asked).flat_map(|held| held.command.tickets())
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn) {
        if self.due.is_empty() {
            return;
        }
        let writes = BTreeMap::from_iter(self.due.drain(..));
        let doubts = || Operation::Write(writes.keys().map(|&id| Write::Doubt { id }).collect());
        let siblings = turn.state.layout.family.siblings().iter();
        let unanswered = siblings.map(|&(sibling, _)| turn.ask(sibling, doubts())).collect();
        self.rounds.push(Round { writes, unanswered });
    }
}

impl DirectoryOwner {
    /// Proposes a client's write of an id that exists, as soon as any siblings doubt their copies.
    pub(super) fn propose_change(
        &mut self,
        turn: &mut LeaderTurn,
        id: PointKey,
        command: PartitionCommand,
    ) {
        let layout = &turn.state.layout;
        if layout.family.siblings().is_empty() || turn.cx.format < FormatVersion::WHOLE_WRITES {
            return turn.proposals.push(command);
        }
        self.doubts.due.push((id, Held { command, layout_version: layout.version, failure: None }));
        turn.cx.resume_soon();
    }

    /// Does nothing unless this is a sibling's reply to a request for marks.
    pub fn handle_doubted(
        &mut self,
        turn: &mut LeaderTurn,
        request: RequestId,
        reply: &Result<WritePathReply, Error>,
    ) {
        let rounds = &mut self.doubts.rounds;
        let Some(at) = rounds.iter().position(|round| round.unanswered.contains(&request)) else {
            return;
        };
        let Round { writes, unanswered } = &mut rounds[at];
        unanswered.retain(|&other| other != request);
        if let Ok(WritePathReply::Written(all)) = reply {
            for (id, failure) in all.iter().filter_map(|it| Some((it.id, failure_of(it.outcome)?)))
            {
                writes.entry(id).and_modify(|held| held.failure = Some(failure));
            }
        } else {
            writes.values_mut().for_each(|held| held.failure = Some(ItemResponse::NotTaken));
        }
        if unanswered.is_empty() {
            let writes = rounds.swap_remove(at).writes;
            writes.into_iter().for_each(|(id, held)| self.release_held(turn, id, held));
        }
    }

    fn release_held(&mut self, turn: &mut LeaderTurn, id: PointKey, held: Held) {
        // Its vector's home may be of a former generation.
        let is_outdated = held.layout_version != turn.state.layout.version;
        let Some(failure) = held.failure.or(is_outdated.then_some(ItemResponse::NotTaken)) else {
            return turn.proposals.push(held.command);
        };
        held.command.tickets().for_each(|ticket| turn.cx.respond(ticket, failure.clone()));
        let queue = self.queues.get_mut(&id).expect("a queue stays until its write has begun");
        // The writes that were coalesced into it came before it, and so must not be made after it is sent again.
        for ticket in queue.take_coalesced() {
            self.waiting_requests -= 1;
            turn.cx.respond(ticket, failure.clone());
        }
        (queue.step, queue.coalesced_to) = (QueueStep::Free, None);
        self.ready.push(id);
        turn.cx.resume_soon();
    }

    /// In a sibling: marks its copy of `id`, if it has one.
    pub(super) fn doubt(
        &mut self,
        turn: &mut LeaderTurn,
        (ticket, id): (ItemTicket, PointKey),
        old: Option<DirectoryEntry>,
    ) {
        let Some(old) = old else {
            return self.respond_if_leading(ticket, ItemResponse::Saved(turn.state.partition));
        };
        // A mark takes no more room than a delete, which needs it even if the disks are full.
        let needed = [turn.state.owner(old.address.cell), turn.state.partition];
        let room = needed.into_iter().try_for_each(|partition| has_room(turn, partition, true));
        let is_crowded = self.queues.len() > MAX_WAITING_REQUESTS;
        if let Some(why) = room.err().or(is_crowded.then_some(Refusal::Overloaded)) {
            return turn.cx.respond(ticket, ItemResponse::Refused(why));
        }
        let queue = self.queues.entry(id).or_default();
        queue.clear_marks();
        queue.step = QueueStep::Proposed;
        turn.proposals.push(PartitionCommand::Doubt { ticket, id, old });
    }
}

fn failure_of(outcome: WriteOutcome) -> Option<ItemResponse> {
    match outcome {
        WriteOutcome::Saved => None,
        WriteOutcome::Refused(Refusal::Overloaded) | WriteOutcome::Unknown => {
            Some(ItemResponse::NotTaken)
        }
        WriteOutcome::Refused(why) => Some(ItemResponse::Refused(why)),
    }
}
