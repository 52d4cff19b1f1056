//! The steps of a write, at its id's directory owner and at the partitions that store its vectors.
//!
//! The directory commits an intent, has the new vector stored, and only then has the old one
//! removed, so an overwritten id is never absent. Until the old vector is gone from every replica
//! the new one is *provisional*, so no search returns the old after another has returned the new.
//! Each step is enqueued by applying the ack for the one before, so a write finishes under any
//! leader.
//!
//! An upsert into which others were coalesced in the directory's queue also leaves a forwarding
//! pointer in each partition that would have stored one of them. Searches then find the id just as
//! if those upserts had been stored and overwritten.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_store::{
    Arrival, FinishedWrite, ForwardingPointer, LogPosition, LogPositions, Provisional,
    Reassignment, Record, WholeRecord,
};
use trellis_types::format::Since;
use trellis_types::{Address, LayoutVersion, PartitionId, PointKey};
use trellis_vector::fingerprint;

use super::{DirectoryEntry, OutboxAck, OutboxMessage, PartitionState, Put, StateEvent};
use crate::message::{ItemTicket, Upsert};

/// A write that has begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Intent {
    /// The gateway's item to respond to. It is replicated so that a new leader can respond.
    pub ticket: ItemTicket,
    /// The partition of the new vector or, for a delete, of the old one. Here and below, an *owner*
    /// is the partition that stores a cell, and not the directory owner.
    pub owner: PartitionId,
    /// The partition's layout version when the write began.
    pub layout_version: LayoutVersion,
    /// The id's directory entry before the write. `new` is its entry afterwards, and is set once
    /// the ack of the `Put` has been recorded.
    pub old: Option<DirectoryEntry>,
    new: Option<DirectoryEntry>,
    /// The old vertex's partition, if it differs from the new vertex's and so needs a message of
    /// its own. This and `coalesced_in` are cleared when only the `Confirm` is left.
    removes_in: Option<PartitionId>,
    /// The partitions that are sent a `ForwardingPointer`, in the same step as the old vertex's
    /// `Supersede`.
    coalesced_in: BTreeSet<PartitionId>,
    /// How many messages of the present step still lack a recorded ack.
    unacked: u32,
    /// Whether the write ends with a `Confirm`, which it does if it overwrites a stored or an
    /// coalesced vector. A reassignment does not: whichever copy a search returns, the vector is
    /// the same.
    confirms: bool,
    pub is_delete: bool,
    /// The changes of payload that were merged into this one.
    #[serde(with = "Since::<7>")]
    merged: Vec<ItemTicket>,
}

/// A head's write that waits for its [siblings](crate::leader).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Unsynced {
    pub tickets: Vec<ItemTicket>,
    pub owner: PartitionId,
}

impl Intent {
    /// Every item that ends as the write does.
    pub fn tickets(&self) -> impl Iterator<Item = ItemTicket> {
        std::iter::once(self.ticket).chain(self.merged.iter().copied())
    }

    /// The partitions that the write may still need in order to finish.
    pub fn needs(&self) -> impl Iterator<Item = PartitionId> {
        self.removes_in.into_iter().chain([self.owner]).chain(self.coalesced_in.iter().copied())
    }

    /// Whether the write is saved once `message`, which is one of its own, has been acked.
    pub fn is_last_step(&self, message: &OutboxMessage) -> bool {
        match message {
            OutboxMessage::Put(_) => self.removes_in.is_none() && !self.confirms,
            OutboxMessage::Confirm { .. } => true,
            _ => !self.confirms,
        }
    }

    /// The id's entry, if reads show the write once `message` has been acked with this answer.
    pub fn entry_in_effect(
        &self,
        message: &OutboxMessage,
        stored_at: Option<Address>,
    ) -> Option<Option<DirectoryEntry>> {
        match *message {
            OutboxMessage::Put(Put { version, .. }) if self.removes_in.is_none() => {
                Some(Some(DirectoryEntry { address: stored_at?, version }))
            }
            OutboxMessage::Put(_) | OutboxMessage::ForwardingPointer { .. } => None,
            _ => Some(self.new),
        }
    }

    /// The messages of the write's next step, with their destinations. `message` belongs to the
    /// step that `ack` has just completed.
    fn step_after(
        &mut self,
        id: PointKey,
        message: OutboxMessage,
        ack: &OutboxAck,
    ) -> Vec<(PartitionId, OutboxMessage)> {
        let mut step = Vec::new();
        if let (OutboxMessage::Put(Put { vector, .. }), Some(new)) = (message, self.new) {
            let there_by = ack.there_by;
            let forwarding_pointer = |&to| {
                (to, OutboxMessage::ForwardingPointer { id, new, vector: vector.clone(), there_by })
            };
            step.extend(self.coalesced_in.iter().map(forwarding_pointer));
            if let Some((to, DirectoryEntry { address, .. })) = self.removes_in.zip(self.old) {
                // An ack from before format 7 must have the effect that it had then.
                let vector = if self.confirms || there_by > 0 { vector } else { Bytes::new() };
                step.push((to, OutboxMessage::Supersede { id, address, new, vector, there_by }));
            }
        }
        if step.is_empty() {
            (self.removes_in, self.coalesced_in) = Default::default();
            step.push((self.owner, OutboxMessage::Confirm { id }));
        }
        step
    }
}

impl PartitionState {
    /// At the directory: the version of an unfinished write that inserts `id`, which was absent.
    pub fn version_being_inserted(&self, id: PointKey) -> Option<u64> {
        let intent = self.protocol.intents.get(&id).filter(|intent| intent.old.is_none())?;
        let mut unacked = self.protocol.mailboxes.outboxes.get(&intent.owner)?.messages_from(0);
        intent.new.map(|new| new.version).or_else(|| {
            unacked.find_map(|message| match message {
                OutboxMessage::Put(put) if put.id == id => Some(put.version),
                _ => None,
            })
        })
    }

    /// How many ids the directory will list once its unfinished writes, which may have been saved, are recorded.
    pub fn count_ids(&self) -> u64 {
        let intents = || self.protocol.intents.values();
        let inserts = intents().filter(|intent| intent.old.is_none()).count() as u64;
        let deletes = intents().filter(|intent| intent.is_delete).count() as u64;
        (self.directory.summary().count + inserts).saturating_sub(deletes)
    }

    /// At the directory: begins a write, by enqueuing its first message.
    pub(super) fn intend(
        &mut self,
        ticket: ItemTicket,
        id: PointKey,
        old: Option<DirectoryEntry>,
        new: Option<Upsert>,
        is_reassignment: bool,
        mut coalesced_in: BTreeSet<PartitionId>,
    ) {
        let replaces = old.map(|old| old.address);
        let is_provisional = old.is_some() && new.is_some() && !is_reassignment;
        let is_delete = new.is_none();
        let (owner, message) = match (new, replaces) {
            (Some(Upsert { cell, vector, payload, .. }), _) => {
                self.protocol.last_version += 1;
                let version = self.protocol.last_version;
                let put = Put { id, version, cell, vector, replaces, is_provisional, payload };
                (self.owner(cell), OutboxMessage::Put(put))
            }
            (None, Some(address)) => {
                (self.owner(address.cell), OutboxMessage::Remove { id, address })
            }
            (None, None) => unreachable!("deleting an absent id needs no intent"),
        };
        let old_owner = replaces.map(|old| self.owner(old.cell));
        // Removing the old vertex leaves a forwarding pointer in its partition anyway.
        coalesced_in.retain(|&partition| Some(partition) != old_owner);
        let intent = Intent {
            ticket,
            owner,
            layout_version: self.layout_version(),
            old,
            new: None,
            removes_in: old_owner.filter(|&old_owner| old_owner != owner),
            confirms: is_provisional || !coalesced_in.is_empty(),
            coalesced_in,
            unacked: 1,
            is_delete,
            merged: Vec::new(),
        };
        self.begin(id, intent, message);
    }

    /// At the directory: begins a change of payload, which is one message. The vertex stays, and so does
    /// the version by which searches know its vector. The directory lists the new revision.
    pub(super) fn intend_amendment(
        &mut self,
        ticket: ItemTicket,
        merged: Vec<ItemTicket>,
        old: DirectoryEntry,
        record: WholeRecord,
    ) {
        let (id, address) = (record.id, old.address);
        let amend =
            |revision| OutboxMessage::Amend { address, record: WholeRecord { revision, ..record } };
        self.intend_revision((ticket, merged), id, old, amend);
    }

    /// The same for a mark, which changes one bit of the payload.
    pub(super) fn intend_doubt(&mut self, ticket: ItemTicket, id: PointKey, old: DirectoryEntry) {
        let doubt = |revision| OutboxMessage::Doubt { id, address: old.address, revision };
        self.intend_revision((ticket, Vec::new()), id, old, doubt);
    }

    fn intend_revision(
        &mut self,
        (ticket, merged): (ItemTicket, Vec<ItemTicket>),
        id: PointKey,
        old: DirectoryEntry,
        message: impl FnOnce(u64) -> OutboxMessage,
    ) {
        self.protocol.last_version += 1;
        let (revision, owner) = (self.protocol.last_version, self.owner(old.address.cell));
        let intent = Intent {
            ticket,
            owner,
            layout_version: self.layout_version(),
            old: Some(old),
            new: Some(DirectoryEntry { version: revision, ..old }),
            removes_in: None,
            confirms: false,
            coalesced_in: BTreeSet::new(),
            unacked: 1,
            is_delete: false,
            merged,
        };
        self.begin(id, intent, message(revision));
    }

    /// At the directory: has the write that has just begun wait for the siblings, if there are any.
    pub(super) fn mark_unsynced(&mut self, id: PointKey) {
        if !self.layout.family.siblings().is_empty() {
            let intent = &self.protocol.intents[&id];
            let write = Unsynced { tickets: intent.tickets().collect(), owner: intent.owner };
            self.protocol.unsynced.insert(id, write);
        }
    }

    fn begin(&mut self, id: PointKey, intent: Intent, message: OutboxMessage) {
        self.index.directory_writes.begin(id, intent.old.map(|old| old.address));
        self.index.directory_writes.set_last_version(self.protocol.last_version);
        self.enqueue(intent.owner, message);
        self.events.extend(intent.tickets().map(|ticket| StateEvent::Intended { ticket, id }));
        let earlier = self.protocol.intents.insert(id, intent);
        assert!(earlier.is_none(), "an id has one write at a time");
    }

    /// At the directory: records an ack, and advances or finishes each write whose message it
    /// covers.
    pub(super) fn acknowledge(&mut self, from: PartitionId, ack: &OutboxAck) {
        while let Some((message, answer)) = self.protocol.mailboxes.outbox(from).take_acked(ack) {
            self.protocol.handover.unacked -=
                usize::from(matches!(message, OutboxMessage::TakeOver { .. }));
            let Some(id) = message.id() else { continue };
            let intent =
                self.protocol.intents.get_mut(&id).expect("a write's message has an intent");
            if let OutboxMessage::Put(Put { version, .. }) = message {
                let address = answer.expect("an answer is kept until it has been recorded");
                intent.new = Some(DirectoryEntry { address, version });
            }
            intent.unacked -= 1;
            if intent.is_last_step(&message) {
                self.directory.replace(id, intent.old, intent.new);
                self.events.push(StateEvent::Relisted { id, old: intent.old, new: intent.new });
                let [old, new] = [intent.old, intent.new].map(|entry| Some(entry?.address));
                self.index.directory_writes.finish(FinishedWrite { id, old, new });
                self.protocol.intents.remove(&id);
                self.events.push(StateEvent::Finished { id });
            } else if intent.unacked == 0 {
                let step = intent.step_after(id, message, ack);
                intent.unacked = step.len() as u32;
                step.into_iter().for_each(|(to, message)| self.enqueue(to, message));
            }
        }
    }

    /// At the home cell's partition: stores the vector, as a fresh vertex.
    pub(super) fn put(&mut self, directory: PartitionId, put: Put) -> Address {
        let Put { id, version, cell, vector, replaces, is_provisional, payload } = put;
        assert_eq!(self.owner(cell), self.partition);
        let point = self.space().point_of_stored(&vector);
        if let Some(replaces) = replaces.filter(|_| is_provisional) {
            let mark = Provisional { version, fingerprint: fingerprint(&point), replaces };
            self.protocol.provisional.insert(id, mark);
            self.index.set_provisional(id, Some(mark));
        }
        let address = {
            let mut index = self.index.write();
            let place = index.records.push(Record::new(id, version, &vector, &payload));
            let address = index.graph.insert(cell, &point, place);
            index.records.set_last_address(address);
            index.note_payload(address, &payload);
            let reassigned = replaces.filter(|_| !is_provisional);
            let reassignment =
                reassigned.map(|old| Reassignment { moved: (id, old), directory, version });
            self.index.arrivals.note(Arrival { id, address, replaces, payload }, reassignment);
            address
        };
        if let Some(reanchoring) = &mut self.protocol.reanchoring {
            reanchoring.handle_inserted(address, &point);
        }
        self.protocol.totals.inserts += 1;
        self.events.push(StateEvent::Inserted(address));
        if let Some(old) = replaces.filter(|old| self.owner(old.cell) == self.partition) {
            let (point, left_at) = (point.into(), self.entry_position());
            let pointer =
                ForwardingPointer { id, version, point, to: address, there_by: left_at, left_at };
            self.index.forwarding_pointers.leave(pointer);
            self.remove_vertex(old);
        }
        address
    }

    /// Leaves a forwarding pointer to a vertex that has been stored. Call this before removing the old
    /// vertex, so that a search which meets the tombstone is sure to find the pointer.
    pub(super) fn forward(
        &mut self,
        id: PointKey,
        new: DirectoryEntry,
        vector: &[u8],
        there_by: u64,
    ) {
        let DirectoryEntry { address: to, version } = new;
        let there_by = LogPosition { partition: self.owner(to.cell), index: there_by };
        // A message from before format 7 lacks the index, and for a reassignment the vector too. Its
        // vertex had settled when all servers were restarted, so every search finds it in place.
        if there_by.index > 0 {
            self.protocol.forwarded_to.raise(there_by);
        }
        if !vector.is_empty() {
            let (point, left_at) =
                (self.space().point_of_stored(vector).into(), self.entry_position());
            let pointer = ForwardingPointer { id, version, point, to, there_by, left_at };
            self.index.forwarding_pointers.leave(pointer);
        }
    }

    /// Positions that no forwarding pointer that this partition has ever left is past.
    pub fn pointers_left(&self) -> LogPositions {
        let mut positions = self.protocol.forwarded_to.clone();
        if self.protocol.totals.deletes > 0 || !positions.is_empty() {
            positions.raise(self.log_position());
        }
        positions
    }

    pub(super) fn confirm(&mut self, id: PointKey) {
        self.protocol.provisional.remove(&id);
        self.index.set_provisional(id, None);
    }

    pub(super) fn doubt(&mut self, address: Address, revision: u64) {
        self.protocol.doubted.insert(address, revision);
        self.index.write().set_doubted(address, Some(revision));
    }

    /// Call this once the marked record has been replaced or removed, so that no search finds it unmarked.
    pub(super) fn forget_doubt(&mut self, address: Address) {
        if self.protocol.doubted.remove(&address).is_some() {
            self.index.write().set_doubted(address, None);
        }
    }

    pub(super) fn remove_vertex(&mut self, address: Address) {
        let mut index = self.index.write();
        index.note_removal(address);
        assert!(index.graph.tombstone(address), "the directory lists only live vertices");
        index.note_payload(address, &[]);
        index.last_removal = self.applied;
        self.events.push(StateEvent::Removed(address));
        drop(index);
        self.forget_doubt(address);
        self.protocol.under_linked.remove(&address);
        self.protocol.totals.deletes += 1;
        self.protocol.totals.edits += 1;
    }
}

#[cfg(test)]
mod tests {
    use trellis_types::{CellId, ServerId};

    use super::*;
    use crate::state::OutboxBatch;

    const DIRECTORY: PartitionId = PartitionId(1);
    const OLD: PartitionId = PartitionId(2);

    /// The old partition of a reassignment whose `Put` was acked with `there_by`.
    fn after_reassignment(there_by: u64) -> PartitionState {
        let mut old = PartitionState::empty(OLD);
        let vector = Bytes::copy_from_slice(&old.space().store(&[1.0]).unwrap());
        let (id, cell) = (PointKey::from(7), CellId(0));
        let put = Put {
            id,
            version: 1,
            cell,
            vector,
            replaces: None,
            is_provisional: false,
            payload: Default::default(),
        };
        let mut intent = Intent {
            ticket: ItemTicket { gateway: ServerId(1), number: 1 },
            owner: DIRECTORY,
            layout_version: LayoutVersion::default(),
            old: Some(DirectoryEntry { address: old.put(DIRECTORY, put.clone()), version: 1 }),
            new: Some(DirectoryEntry { address: Address { cell, slot: 9 }, version: 2 }),
            removes_in: Some(OLD),
            coalesced_in: BTreeSet::new(),
            unacked: 0,
            confirms: false,
            is_delete: false,
            merged: Vec::new(),
        };
        let ack = OutboxAck { next: 1, answers: Vec::new(), follows: None, there_by };
        let step = intent.step_after(id, OutboxMessage::Put(put), &ack);
        let messages = step.into_iter().map(|(_, message)| message).collect();
        old.deliver(DIRECTORY, OutboxBatch { first: 0, messages, recorded: 0, follows: None });
        assert_eq!(old.index.read().graph.counts().live(), 0);
        old
    }

    #[test]
    fn a_reassignment_leaves_a_pointer_with_its_point() {
        let (old, mut left) = (after_reassignment(5), Vec::new());
        let pointers = &old.index.forwarding_pointers;
        pointers.for_each(|pointer| left.push((pointer.point.to_vec(), pointer.there_by.index)));
        assert_eq!(left, [(old.space().point(&[1.0]), 5)]);
    }

    #[test]
    fn a_reassignment_that_was_acked_before_format_7_finishes_and_adds_nothing_to_the_state() {
        let old = after_reassignment(0);
        assert!(old.index.forwarding_pointers.is_empty() && old.protocol.forwarded_to.is_empty());
    }
}
