//! The writes that depend on what their id has: those with a [version](trellis_types::stamps), and upserts with
//! a precondition. Each is decided while the directory holds the id's queue, and is logged as an ordinary write.

use bytes::Bytes;
use trellis_filter::Json;
use trellis_store::WholeRecord;
use trellis_types::PointKey;
use trellis_types::misfit::contain_request;
use trellis_types::payload::{Payload, with_vectors_of};
use trellis_types::stamps::{Age, Draft, Stamps};
use trellis_types::vectors::section;

use super::{DirectoryOwner, IdQueue, MAX_WAITING_REQUESTS, QueueStep, has_room};
use crate::leader::LeaderTurn;
use crate::message::{Action, ItemResponse, ItemTicket, Upsert};
use crate::state::{DirectoryEntry, GRAVE_TICK, PartitionCommand};
use crate::{Guard, Refusal, Versioned};

/// The intent that such a write comes to.
pub(super) enum Resolved {
    Upsert(Upsert),
    Delete(u64),
}

enum Verdict {
    Intend(Resolved),
    /// Only the payload changes, to this.
    Amend(Vec<u8>),
    /// The id is absent already, but its grave is to have this version.
    Bury(u64),
    /// The write has been made before.
    Repeat,
}

impl DirectoryOwner {
    /// Returns the intent to propose, or else deals with the request.
    pub(super) fn resolve(
        &mut self,
        turn: &mut LeaderTurn,
        (ticket, id): (ItemTicket, PointKey),
        action: Action,
        old: Option<DirectoryEntry>,
    ) -> Option<Resolved> {
        let (queue, partition) = (self.queues.entry(id).or_default(), turn.state.partition);
        // It depends on the writes before it, so none is coalesced into it.
        queue.clear_marks();
        let grave = turn.state.protocol.graves.version_of(id);
        match contain_request(|| judge(queue, action, old, grave)) {
            None => turn.cx.respond(ticket, ItemResponse::Stalled),
            Some(Ok(Verdict::Intend(resolved))) => return Some(resolved),
            Some(Ok(Verdict::Amend(payload))) => {
                self.amend(turn, ticket, id, old, |_, _| Ok((payload, Vec::new())))
            }
            Some(Ok(Verdict::Bury(version))) => self.bury(turn, (ticket, id), version),
            // These answers are reads of the id, so they wait for the leadership to be confirmed.
            Some(Ok(Verdict::Repeat)) => {
                let owner = old.map_or(partition, |old| turn.state.owner(old.address.cell));
                self.respond_if_leading(ticket, ItemResponse::Saved(owner))
            }
            Some(Err(why)) => self.respond_if_leading(ticket, ItemResponse::Refused(why)),
        }
        None
    }

    fn bury(&mut self, turn: &mut LeaderTurn, (ticket, id): (ItemTicket, PointKey), version: u64) {
        let partition = turn.state.partition;
        let is_crowded = self.queues.len() > MAX_WAITING_REQUESTS;
        let room = has_room(turn, partition, false)
            .and(turn.cx.topology.has_memory_to_move(None, partition));
        if let Some(why) = room.err().or(is_crowded.then_some(Refusal::Overloaded)) {
            return turn.cx.respond(ticket, ItemResponse::Refused(why));
        }
        self.queues.entry(id).or_default().step = QueueStep::Proposed;
        turn.proposals.push(PartitionCommand::Bury { ticket, id, version });
    }

    pub(super) fn age_graves(&mut self, turn: &mut LeaderTurn) {
        if turn.state.protocol.graves.is_empty() {
            self.grave_tick = None;
        } else if turn.cx.due(*self.grave_tick.get_or_insert(turn.cx.now + GRAVE_TICK)) {
            turn.proposals.push(PartitionCommand::AgeGraves);
            turn.cx.wake_at(*self.grave_tick.insert(turn.cx.now + GRAVE_TICK));
        }
    }
}

/// `old` is the id's entry, and `grave` the version with which it was deleted.
fn judge(
    queue: &IdQueue,
    action: Action,
    old: Option<DirectoryEntry>,
    grave: Option<u64>,
) -> Result<Verdict, Refusal> {
    let record = || old.map(|old| queue.record_of(old));
    match action {
        Action::Guarded(upsert, guard) => match *guard {
            Guard::Holds(only_if) => {
                queue.check(&only_if, old).map(|()| Verdict::Intend(Resolved::Upsert(upsert)))
            }
            Guard::Differs => Ok(match record().filter(|record| record.vector == upsert.vector) {
                Some(record) if record.payload == upsert.payload => Verdict::Repeat,
                Some(_) => Verdict::Amend(upsert.payload.into()),
                None => Verdict::Intend(Resolved::Upsert(upsert)),
            }),
            Guard::Version(version) => judge_upsert(upsert, version, false, record(), grave),
            Guard::MergeVersion(version) => judge_upsert(upsert, version, true, record(), grave),
        },
        Action::Versioned(Versioned::Deleted(_)) if old.is_some() => Err(Refusal::Stale),
        Action::Versioned(Versioned::Delete(version) | Versioned::Deleted(version)) => {
            judge_delete(version, record(), grave)
        }
        Action::Versioned(Versioned::Change(changes)) => judge_change(&changes, record(), grave),
        _ => unreachable!("no other action is resolved"),
    }
}

fn judge_upsert(
    upsert: Upsert,
    version: u64,
    merges: bool,
    record: Option<&WholeRecord>,
    grave: Option<u64>,
) -> Result<Verdict, Refusal> {
    let mut draft = match record {
        Some(record) => Draft::of(&record.payload)?,
        None if grave >= Some(version) => return Err(Refusal::Stale),
        None => Draft::absent(grave),
    };
    let (given, stamps) =
        Payload::decode_with_stamps(&upsert.payload).ok_or(Refusal::PayloadTooLarge)?;
    match stamps {
        "" if merges => draft.merge(version, given)?,
        "" => draft.upsert(version, given)?,
        // A copy that meets nothing keeps its very bytes.
        _ if record.is_none() && grave.is_none() => {
            return Ok(Verdict::Intend(Resolved::Upsert(upsert)));
        }
        _ => {
            draft.restore(&Stamps::parse(stamps).ok_or(Refusal::PayloadTooLarge)?, given, merges)?
        }
    }
    match (draft.age, draft.takes_vector, record) {
        (Age::Newer, true, _) => {
            let payload = with_vectors_of(&upsert.payload, draft.finish()?);
            let payload = Bytes::from(payload.ok_or(Refusal::PayloadTooLarge)?);
            Ok(Verdict::Intend(Resolved::Upsert(Upsert { payload, ..upsert })))
        }
        (_, true, Some(record))
            if record.vector != upsert.vector
                || section(&record.payload) != section(&upsert.payload) =>
        {
            Err(Refusal::Stale)
        }
        (.., record) => amendment(draft, record.ok_or(Refusal::Stale)?),
    }
}

/// Of a delete and another write with one version, the delete stands.
fn judge_delete(
    version: u64,
    record: Option<&WholeRecord>,
    grave: Option<u64>,
) -> Result<Verdict, Refusal> {
    let Some(record) = record else {
        return match Some(version).cmp(&grave) {
            std::cmp::Ordering::Less => Err(Refusal::Stale),
            std::cmp::Ordering::Equal => Ok(Verdict::Repeat),
            std::cmp::Ordering::Greater => Ok(Verdict::Bury(version)),
        };
    };
    let mut draft = Draft::of(&record.payload)?;
    if draft.newest() <= Some(version) {
        return Ok(Verdict::Intend(Resolved::Delete(version)));
    }
    draft.delete_late(version)?;
    amendment(draft, record)
}

fn judge_change(
    changes: &[u8],
    record: Option<&WholeRecord>,
    grave: Option<u64>,
) -> Result<Verdict, Refusal> {
    let mut draft = record.map_or(Ok(Draft::absent(grave)), |record| Draft::of(&record.payload))?;
    draft.change(changes)?;
    match record {
        Some(record) => amendment(draft, record),
        // Whatever is newer than the delete needs an upsert that has yet to come.
        None if grave.is_some() && draft.newest() == grave => Err(Refusal::Stale),
        None => Err(Refusal::NoSuchPoint),
    }
}

/// A write with a version that has been used is a repeat only if it would change nothing.
fn amendment(draft: Draft, record: &WholeRecord) -> Result<Verdict, Refusal> {
    let value = |stored: &[u8]| Some(Json::parse(Payload::decode(stored)?.json).ok()?.value);
    match (draft.age, draft.finish()) {
        (Age::Newer, new) => Ok(Verdict::Amend(new?)),
        (Age::Same, Ok(new)) if value(&new) == value(&record.payload) => Ok(Verdict::Repeat),
        _ => Err(Refusal::Stale),
    }
}
