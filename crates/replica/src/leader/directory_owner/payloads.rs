//! The writes that build on an id's stored payload: a change of it, a merge, a write by filter, and a reassignment.
//!
//! The directory fetches the record while it holds the id's queue, so no other write can come between
//! the read and the write, and nothing has to be tried again. The changes that have queued up for one
//! id are merged in order and made as one write, so a hot id's queue does not grow.

use bytes::Bytes;
use trellis_store::WholeRecord;
use trellis_types::misfit::contain_request;
use trellis_types::stamps::{self, Form};
use trellis_types::{PointKey, payload};

use super::admission::{doubts_siblings, siblings_have_room};
use super::versions::Versioning;
use super::{DirectoryOwner, IdQueue, MAX_WAITING_REQUESTS, QueueStep, has_room};
use crate::declared_fields::Places;
use crate::edit::overlaid;
use crate::leader::LeaderTurn;
use crate::message::{Action, ItemResponse, ItemTicket, Reader, ReplicaMessage, Upsert};
use crate::state::{DirectoryEntry, PartitionCommand};
use crate::{Edit, Family, Operation, Precondition, Refusal, Versioned, Write};

/// Further changes join a write until they have this many bytes, which bounds the time of one merge.
const MAX_MERGED_BYTES: usize = payload::MAX_JSON_BYTES;

impl DirectoryOwner {
    /// Leaves a change of payload in its queue while there is no room to write its record again.
    pub(super) fn hold_change(
        &mut self,
        turn: &mut LeaderTurn,
        id: PointKey,
        old: DirectoryEntry,
    ) -> bool {
        let queue = self.queues.get_mut(&id).expect("a queue stays while it has requests");
        let change: &[u8] = match &queue.waiting[0].request.action {
            Action::Versioned(Versioned::Renew) => &[],
            Action::Guarded(Upsert { payload, .. }, guard) if guard.needs_record() => payload,
            Action::SetPayload(change)
            | Action::Merge(Upsert { payload: change, .. })
            | Action::Versioned(Versioned::Change(change))
            | Action::Edit(Edit::Merge(change) | Edit::Replace(change) | Edit::Patch(change), _) => {
                change
            }
            _ => return false,
        };
        let needed = [turn.state.owner(old.address.cell), turn.state.partition];
        if needed.iter().any(|&partition| has_room(turn, partition, false).is_err()) {
            return false;
        }
        let record = queue.record.as_ref().filter(|record| record.revision == old.version);
        let bytes = record.map(|record| record.vector.len() + record.payload.len() + change.len());
        let is_congested = |&partition: &_| turn.cx.topology.is_congested(partition, turn.cx.now);
        // An unmatched sibling is not searched, so its linking waits for these very writes.
        let may_throttle = record.is_none() && !turn.state.is_unmatched();
        queue.is_throttled = may_throttle && needed.iter().any(is_congested);
        let is_first_to_wait = !queue.is_throttled && !self.rewrites.has_waiting();
        if !queue.is_throttled && self.rewrites.admit(id, bytes) {
            return false;
        }
        queue.record = None;
        // Gets need not wait for a change that has not begun.
        let has_gets = queue.bring_gets_forward();
        self.ready.extend(has_gets.then_some(id));
        if has_gets || is_first_to_wait {
            turn.cx.resume_soon();
        }
        true
    }

    /// Puts the changes that have waited for room, and now have it, ahead of new requests.
    pub(super) fn resume_changes(&mut self, turn: &mut LeaderTurn) {
        let is_under_way = |id| {
            turn.state.protocol.intents.contains_key(&id)
                || self.queues.get(&id).is_some_and(|queue| queue.step != QueueStep::Free)
        };
        self.ready.splice(..0, self.rewrites.release(is_under_way));
        if self.rewrites.has_waiting() {
            turn.proposals.hurry();
        }
    }

    /// Asks for the record that `old` names, if the id's first request needs it and it is not here.
    /// Returns whether that request cannot be decided now.
    pub(super) fn fetch_record(
        &mut self,
        turn: &mut LeaderTurn,
        id: PointKey,
        old: DirectoryEntry,
    ) -> bool {
        let queue = self.queues.get_mut(&id).expect("a queue stays while it has requests");
        let action = &queue.waiting[0].request.action;
        let is_delete = action.is_delete();
        let is_needed = match *action {
            Action::Edit(_, Precondition::Exists) => !is_delete,
            Action::SetPayload(_) | Action::Edit(..) | Action::Merge(_) => true,
            Action::Versioned(ref write) => {
                !matches!(write, Versioned::Deleted(_) | Versioned::Buried(..))
            }
            Action::Guarded(_, ref guard) => guard.needs_record(),
            Action::Reassign { from, has_payload, .. } => {
                from.address == old.address && (has_payload || from != old)
            }
            _ => false,
        };
        let is_by_client = !action.is_get() && !matches!(action, Action::Reassign { .. });
        let is_needed = is_needed || is_by_client && doubts_siblings(turn);
        if !is_needed || queue.record.as_ref().is_some_and(|record| record.revision == old.version)
        {
            return false;
        }
        let partition = turn.state.owner(old.address.cell);
        if let Err(why) = has_room(turn, partition, is_delete) {
            turn.cx.respond(self.take_first(id).ticket, ItemResponse::Refused(why));
            self.ready.push(id);
            turn.cx.resume_soon();
            return true;
        }
        // More writes may queue up meanwhile, or the fetch may have to be repeated.
        queue.undo_coalescing();
        queue.step = QueueStep::Fetching(old);
        if let Some(server) = turn.cx.topology.leader(partition) {
            let reader = Reader::Directory(turn.state.partition);
            turn.cx.send(server, ReplicaMessage::Fetch { partition, reader, id, dir_entry: old });
        }
        true
    }

    pub fn handle_fetched(&mut self, turn: &mut LeaderTurn, record: WholeRecord) {
        let WholeRecord { id, revision, .. } = record;
        let Some(queue) = self.queues.get_mut(&id) else { return };
        queue.record = Some(Box::new(record));
        if let QueueStep::Fetching(old) = queue.step
            && old.version == revision
        {
            queue.gets_looked_up = 0;
            queue.coalesce();
            self.handle_looked_up(turn, id, Ok(Some(old)));
        }
    }

    /// The payload that a reassigned vector has now, or `None` if the id no longer has that vector.
    pub(super) fn payload_to_reassign(
        &mut self,
        id: PointKey,
        old: Option<DirectoryEntry>,
        from: DirectoryEntry,
        upsert: &Upsert,
    ) -> Option<Bytes> {
        let old = old.filter(|old| old.address == from.address)?;
        let record = self.queues.get_mut(&id)?.take_record(old);
        (record.vector == upsert.vector).then_some(record.payload)
    }

    /// The payload that a merge writes, which is `given` over any that the id has.
    pub(super) fn payload_to_merge(
        &mut self,
        turn: &LeaderTurn,
        id: PointKey,
        old: Option<DirectoryEntry>,
        given: &Bytes,
    ) -> Result<Bytes, ItemResponse> {
        let queue = self.queues.entry(id).or_default();
        // A merge depends on the writes before it, so none is coalesced into it.
        queue.clear_marks();
        let stored = old.map(|old| queue.take_record(old).payload);
        let merge = || {
            let merged = match &stored {
                Some(stored) => overlaid(stored, given).map(Bytes::from),
                None => Some(given.clone()),
            };
            let merged = merged.ok_or(Refusal::PayloadTooLarge)?;
            places(turn).check_result(stored.as_deref().unwrap_or_default(), &merged)?;
            Ok(merged)
        };
        contain_request(merge).ok_or(ItemResponse::Stalled)?.map_err(ItemResponse::Refused)
    }

    /// Refuses a change of payload, or proposes it along with the others that wait for the same id.
    /// `change` is given the stored payload, and returns what [`IdQueue::merge`] does.
    pub(super) fn amend(
        &mut self,
        turn: &mut LeaderTurn,
        ticket: ItemTicket,
        id: PointKey,
        old: Option<DirectoryEntry>,
        change: impl FnOnce(&IdQueue, &[u8]) -> Result<(Vec<u8>, Vec<ItemTicket>), Refusal>,
    ) {
        // These refusals are reads of the id, so they wait for the leadership to be confirmed.
        let Some(old) = old else {
            return self.unconfirmed.push((ticket, ItemResponse::Refused(Refusal::NoSuchPoint)));
        };
        let queue = self.queues.get_mut(&id).expect("its first request has just been taken");
        let stored = &queue.record_of(old).payload;
        let changed = contain_request(|| {
            let (new, merged) = change(queue, stored)?;
            let new = payload::keep_beside(&renewed(turn, stored), new);
            let new = new.ok_or(Refusal::PayloadTooLarge)?;
            places(turn).check_result(stored, &new).map(|()| (new, merged))
        });
        match changed {
            Some(Ok(changed)) => {
                return self.propose_amendment(
                    turn,
                    (ticket, id),
                    old,
                    changed,
                    Versioning::Without,
                );
            }
            Some(Err(why)) => self.unconfirmed.push((ticket, ItemResponse::Refused(why))),
            None => turn.cx.respond(ticket, ItemResponse::Stalled),
        }
        queue.record = None;
    }

    /// Proposes a whole stored payload for an id, if there is room. The waiting changes in `merged` end as it does.
    pub(super) fn propose_amendment(
        &mut self,
        turn: &mut LeaderTurn,
        (ticket, id): (ItemTicket, PointKey),
        old: DirectoryEntry,
        (payload, merged): (Vec<u8>, Vec<ItemTicket>),
        versioning: Versioning,
    ) {
        let is_crowded = self.queues.len() > MAX_WAITING_REQUESTS;
        let queue = self.queues.get_mut(&id).expect("its first request has just been taken");
        let record = queue.take_record(old);
        let owner = turn.state.owner(old.address.cell);
        let needed = [owner, turn.state.partition].into_iter();
        let mut obstacles = needed.filter_map(|partition| has_room(turn, partition, false).err());
        let of_siblings = || siblings_have_room(turn, id, [&record.payload, &payload]).err();
        // What stands for a lost record has no vector to keep.
        let lost = record.vector.is_empty().then_some(Refusal::Unreadable(owner));
        let obstacle = lost.or_else(|| obstacles.next()).or_else(of_siblings);
        if let Some(why) = obstacle.or(is_crowded.then_some(Refusal::Overloaded)) {
            return turn.cx.respond(ticket, ItemResponse::Refused(why));
        }
        // The merged changes are the first that wait, so one pass finds them.
        let mut rest = merged.iter().peekable();
        queue.waiting.retain(|waiting| rest.next_if_eq(&&waiting.request.ticket).is_none());
        queue.clear_marks();
        queue.step = QueueStep::Proposed;
        self.waiting_requests -= merged.len();
        let is_mixing = versioning.mixes(turn, &record.payload);
        let record = WholeRecord { payload: payload.into(), ..record };
        self.propose_change(
            turn,
            id,
            PartitionCommand::Amend { ticket, merged, old, record, is_mixing },
        );
    }
}

pub(super) fn places<'t>(turn: &'t LeaderTurn) -> Places<'t> {
    turn.cx.declared_fields.places(turn.state.layout.collection)
}

/// A stored payload whose stamps are in the cluster's form, so that they keep no name that a change removes.
fn renewed(turn: &LeaderTurn, stored: &Bytes) -> Bytes {
    let hashes = Form::in_format(turn.cx.format) == Form::Hashed;
    hashes
        .then(|| stamps::with_hashes(stored))
        .flatten()
        .map_or_else(|| stored.clone(), Bytes::from)
}

/// Has the point's stamps hashed if they are still spelt out, and returns whether they are. It must not move until then: it
/// could pass the partitions' renewers by, and only a write of its own reaches the siblings.
pub(super) fn renews_first(turn: &mut LeaderTurn, id: PointKey, stored: &Bytes) -> bool {
    let is_due = !matches!(turn.state.layout.family, Family::Sibling(..))
        && stamps::are_spelt(stored)
        && renewed(turn, stored) != *stored;
    if is_due {
        let write = Write::Versioned { id, write: Versioned::Renew };
        turn.ask(turn.state.layout.collection, Operation::Write(vec![write]));
    }
    is_due
}

impl IdQueue {
    /// Checks a precondition against the id's present entry, `old`.
    pub(super) fn check(
        &self,
        only_if: &Precondition,
        old: Option<DirectoryEntry>,
    ) -> Result<(), Refusal> {
        let Some(old) = old else {
            let holds = matches!(only_if, Precondition::Absent | Precondition::AbsentOr(_));
            return holds.then_some(()).ok_or(Refusal::NoSuchPoint);
        };
        let holds = match only_if {
            Precondition::Exists => true,
            Precondition::Absent => false,
            Precondition::Matches(filter) | Precondition::AbsentOr(filter) => {
                filter.matches(self.record_of(old).id, &self.record_of(old).payload)
            }
            Precondition::HasPayload(payload) => self.record_of(old).payload == *payload,
        };
        holds.then_some(()).ok_or(Refusal::PreconditionFailed)
    }

    pub(super) fn record_of(&self, old: DirectoryEntry) -> &WholeRecord {
        let record = self.record.as_ref().filter(|record| record.revision == old.version);
        record.expect("the request has waited for its record")
    }

    fn take_record(&mut self, old: DirectoryEntry) -> WholeRecord {
        let record = self.record.take().filter(|record| record.revision == old.version);
        *record.expect("the request has waited for its record")
    }

    /// Merges `first` into a stored payload, and then the waiting changes unless the result would be too
    /// large. Returns the new payload, and the tickets of the waiting changes that it includes.
    pub(super) fn merge(&self, stored: &[u8], first: &[u8]) -> Option<(Vec<u8>, Vec<ItemTicket>)> {
        let (mut changes, mut tickets, mut bytes) = (vec![first], Vec::new(), 0);
        for waiting in &self.waiting {
            if let Action::SetPayload(change) = &waiting.request.action
                && bytes < MAX_MERGED_BYTES
            {
                bytes += change.len();
                changes.push(change);
                tickets.push(waiting.request.ticket);
            }
        }
        let all = payload::merge(stored, changes).map(|payload| (payload, tickets));
        all.or_else(|| Some((payload::merge(stored, [first])?, Vec::new())))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use trellis_store::NoGate;
    use trellis_types::format::FormatVersion;
    use trellis_types::{Address, CellId, Moment, PartitionId, ServerId};

    use super::*;
    use crate::context::WriteContext;
    use crate::leader::Proposals;
    use crate::message::ItemRequest;
    use crate::state::PartitionState;
    use crate::{KnownPlacement, Topology};

    /// The payload with which a vector of 1.0 is reassigned, or else how many requests the leader makes instead. The reassigner
    /// read it at revision 1, with no payload, and its address now has `stored` and `payload` at revision 2.
    fn reassigned_with(
        stored: f32,
        payload: &Bytes,
        format: FormatVersion,
    ) -> Result<Bytes, usize> {
        let (me, partition) = (ServerId(1), PartitionState::empty(PartitionId(0)).layout.owners[0]);
        let mut state = PartitionState::empty(partition);
        let id = (0..100)
            .map(PointKey::integer)
            .find(|&id| state.layout.directory_owner(id) == partition)
            .unwrap();
        let from = DirectoryEntry { address: Address { cell: CellId(0), slot: 0 }, version: 1 };
        state.directory.replace(id, None, Some(DirectoryEntry { version: 2, ..from }));
        let cx = &mut WriteContext::new(me, 1, Arc::new(NoGate));
        cx.format = format;
        let partitions =
            [(partition, KnownPlacement { replicas: vec![me], leader: Some(me) })].into();
        cx.topology.set_topology(
            Topology { partitions, up: [me].into(), ..Topology::default() },
            Moment::ZERO,
        );

        let vector = |x: f32| Bytes::copy_from_slice(&x.to_le_bytes());
        let upsert =
            Upsert { cell: CellId(0), generation: 0, vector: vector(1.0), payload: Bytes::new() };
        let action = Action::Reassign { from, has_payload: false, upsert };
        let request = ItemRequest { ticket: ItemTicket { gateway: me, number: 1 }, id, action };
        let (mut owner, proposals) = (DirectoryOwner::default(), &mut Proposals::default());
        owner.enqueue(cx, request, Duration::from_secs(1));
        let turn = &mut LeaderTurn { cx, state: &state, proposals, epoch: 1 };
        owner.advance(turn, id);
        owner.handle_fetched(
            turn,
            WholeRecord {
                id,
                version: 1,
                revision: 2,
                vector: vector(stored),
                payload: payload.clone(),
            },
        );
        let PartitionCommand::Intend { new, .. } =
            turn.proposals.pop().ok_or(turn.cx.own_requests.len())?
        else {
            panic!("it is no write")
        };
        Ok(new.unwrap().payload)
    }

    #[test]
    fn a_reassignment_takes_along_a_change_of_payload_but_gives_way_to_another_vector() {
        let ends = [1.0, 2.0].map(|it| reassigned_with(it, &"new".into(), FormatVersion::FLOOR));
        assert_eq!(ends, [Ok("new".into()), Err(0)]);
    }

    #[test]
    fn in_format_10_a_point_is_reassigned_only_once_its_stamps_are_hashed() {
        let spelt = payload::Payload::default().encode_with(r#"[1,[[["jane"],2]]]"#).unwrap();
        let (hashed, spelt) = (Bytes::from(stamps::with_hashes(&spelt).unwrap()), spelt.into());
        assert_eq!(reassigned_with(1.0, &spelt, FormatVersion::WHOLE_WRITES), Err(1));
        assert_eq!(reassigned_with(1.0, &hashed, FormatVersion::WHOLE_WRITES), Ok(hashed));
        assert_eq!(reassigned_with(1.0, &spelt, FormatVersion::EVIDENCE), Ok(spelt));
    }
}
