//! Outboxes: the only way in which one partition changes another.
//!
//! A message is enqueued by applying a command, so it is as durable as the change that called for
//! it. Messages from one partition to another are numbered, and the destination applies each
//! exactly once and in order, however often it is resent and however often either side changes its
//! leader.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trellis_graph::Neighbour;
use trellis_store::WholeRecord;
use trellis_types::format::Since;
use trellis_types::{Address, CellId, PartitionId, PointKey};

use super::{DirectoryEntry, IdRange, LogPoint};
use crate::by_partition::ByPartition;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum OutboxMessage {
    /// Store this vector, and answer with its address.
    Put(Put),
    /// Make a tombstone of this id's vertex.
    Remove { id: PointKey, address: Address },
    /// No search can return this id's old vector any more, so searches may return the new one
    /// without asking. This is also the last step of an insert that sent `ForwardingPointer`s,
    /// where it changes nothing.
    Confirm { id: PointKey },
    /// The destination now owns its share of this range of ids. No write of any of them has had a
    /// version above `last_version`.
    TakeOver { id_range: IdRange, last_version: u64 },
    /// Offers each of the destination's vertices `from` a back-edge to the sender's vertex `to`. Only
    /// older logs enqueue this.
    OfferBackEdges { from: Vec<Neighbour>, to: Address },
    /// The sender wants to free these slots, which are ascending. The destination must remove its
    /// edges to them, and add no more.
    Condemn { epoch: u64, slots: Arc<[Address]> },
    /// The sender has no edges left to the slots that the destination condemned in this epoch.
    Swept { epoch: u64 },
    /// As `Remove`, for an overwrite or a reassignment. It also leaves a forwarding pointer, which
    /// tells searches that are under way where the id has gone. `there_by` is from the ack of the
    /// `Put`. Before format 7, a reassignment's `vector` was empty.
    Supersede {
        id: PointKey,
        address: Address,
        new: DirectoryEntry,
        vector: Bytes,
        #[serde(with = "Since::<7>")]
        there_by: u64,
    },
    /// An upsert of this id into the destination's cells was coalesced, and so never stored. Leave
    /// the forwarding pointer that superseding its vector would have left.
    ForwardingPointer {
        id: PointKey,
        new: DirectoryEntry,
        vector: Bytes,
        #[serde(with = "Since::<7>")]
        there_by: u64,
    },
    /// Give this vertex a record with the same vector and another payload. The message has the whole
    /// record, so that no replica need read its disk to apply it.
    Amend { address: Address, record: WholeRecord },
    /// The sender has condemned slots in these cells, which are ascending. The destination must add no
    /// edge to a vertex that it last saw before this epoch, and answer with `RefersTo`.
    Reclaiming { epoch: u64, cells: Arc<[CellId]> },
    /// Of the cells in the destination's `Reclaiming`, the sender may have edges into these.
    RefersTo { epoch: u64, cells: Arc<[CellId]> },
    /// Mark this vertex's record as doubted, which gives it this revision. Since format 10.
    Doubt { id: PointKey, address: Address, revision: u64 },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Put {
    pub id: PointKey,
    pub version: u64,
    pub cell: CellId,
    pub vector: Bytes,
    /// The id's old vertex, if it has one. If it is in the same partition as the new vertex, it is
    /// removed at once.
    pub replaces: Option<Address>,
    /// Until the vector is confirmed, a search may return it only after seeing that the removal of
    /// the old one has settled.
    pub is_provisional: bool,
    #[serde(with = "Since::<7>")]
    pub payload: Bytes,
}

impl OutboxMessage {
    /// The id that is being written, if the message is a step of a write.
    pub fn id(&self) -> Option<PointKey> {
        match *self {
            Self::Put(Put { id, .. })
            | Self::Amend { record: WholeRecord { id, .. }, .. }
            | Self::Remove { id, .. }
            | Self::Doubt { id, .. }
            | Self::Supersede { id, .. }
            | Self::ForwardingPointer { id, .. }
            | Self::Confirm { id } => Some(id),
            _ => None,
        }
    }

    /// The vertex that the message removes, or gives another payload. A `Put` may name one of another partition.
    pub fn replaced_vertex(&self) -> Option<Address> {
        match *self {
            Self::Put(Put { replaces, .. }) => replaces,
            Self::Amend { address, .. }
            | Self::Remove { address, .. }
            | Self::Supersede { address, .. } => Some(address),
            _ => None,
        }
    }

    /// Whether the message is the first step of a write, which its intent enqueues.
    pub fn begins_write(&self) -> bool {
        matches!(self, Self::Put(_) | Self::Remove { .. } | Self::Amend { .. } | Self::Doubt { .. })
    }

    pub fn continues_write(&self) -> bool {
        self.id().is_some() && !self.begins_write()
    }

    /// Whether the message is part of an overwrite or a reassignment.
    pub fn is_one_of_several_steps(&self) -> bool {
        self.continues_write() || matches!(self, Self::Put(Put { replaces: Some(_), .. }))
    }

    /// Whether a client may be waiting for the message.
    pub fn is_urgent(&self) -> bool {
        self.id().is_some() || matches!(self, Self::TakeOver { .. })
    }

    /// About how large the message is once encoded.
    pub fn bytes(&self) -> usize {
        24 + match self {
            Self::Put(Put { vector, payload, .. })
            | Self::Amend { record: WholeRecord { vector, payload, .. }, .. } => {
                vector.len() + payload.len()
            }
            Self::Supersede { vector, .. } | Self::ForwardingPointer { vector, .. } => vector.len(),
            Self::TakeOver { id_range, .. } => {
                size_of_val(id_range.dir_entries.as_slice())
                    + size_of_val(id_range.graves.as_slice())
                    + id_range.fills.memory_bytes()
                    + id_range.remains.iter().map(|(_, it)| it.len()).sum::<usize>()
            }
            Self::OfferBackEdges { from, .. } => size_of_val(from.as_slice()),
            Self::Condemn { slots, .. } => size_of_val::<[Address]>(slots),
            Self::Reclaiming { cells, .. } | Self::RefersTo { cells, .. } => size_of_val(&**cells),
            Self::Remove { .. }
            | Self::Confirm { .. }
            | Self::Swept { .. }
            | Self::Doubt { .. } => 0,
        }
    }
}

/// Consecutive messages from one outbox.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OutboxBatch {
    /// The number of the first message.
    pub first: u64,
    pub messages: Vec<OutboxMessage>,
    /// The source has recorded the acks of all messages before this number, so the destination may
    /// forget their answers.
    pub recorded: u64,
    /// An entry of the source's log by which it had enqueued all of the messages.
    #[serde(with = "Since::<4>")]
    pub follows: Option<LogPoint>,
}

impl OutboxBatch {
    /// Discards the messages before number `next`. If the batch begins after `next`, there is a
    /// gap, and all of its messages are discarded.
    pub fn skip_to(mut self, next: u64) -> Self {
        let known = next.checked_sub(self.first).map_or(usize::MAX, |known| known as usize);
        self.messages.drain(..known.min(self.messages.len()));
        Self { first: next, ..self }
    }

    /// Keeps the first `count` messages, and returns the others if there are any.
    pub fn split_off(&mut self, count: usize) -> Option<Self> {
        let messages = (count < self.messages.len()).then(|| self.messages.split_off(count))?;
        Some(Self { first: self.first + count as u64, messages, ..*self })
    }
}

/// Says that every message before number `next` has settled at its destination.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OutboxAck {
    pub next: u64,
    /// The address at which each `Put` was stored, by the number of its message, ascending.
    pub answers: Vec<(u64, Address)>,
    /// An entry of the destination's log by which it had applied those messages.
    #[serde(with = "Since::<4>")]
    pub follows: Option<LogPoint>,
    /// The same as the index of a [`LogPosition`](trellis_store::LogPosition). It is zero in an ack
    /// that was logged before format 7.
    #[serde(with = "Since::<7>")]
    pub there_by: u64,
}

impl OutboxAck {
    pub fn answer(&self, number: u64) -> Option<Address> {
        let found = self.answers.binary_search_by_key(&number, |&(number, _)| number);
        found.ok().map(|at| self.answers[at].1)
    }
}

/// The messages to one destination whose ack has not been recorded.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    first: u64,
    messages: VecDeque<OutboxMessage>,
    /// One past the number of the last urgent message.
    urgent_end: u64,
    urgent_count: usize,
}

impl Outbox {
    pub fn first(&self) -> u64 {
        self.first
    }

    /// The number that the next message will get.
    pub fn end(&self) -> u64 {
        self.first + self.messages.len() as u64
    }

    pub fn len(&self) -> usize {
        self.messages.len()
    }

    pub fn urgent_count(&self) -> usize {
        self.urgent_count
    }

    pub fn has_urgent_from(&self, number: u64) -> bool {
        number < self.urgent_end
    }

    pub fn messages_from(&self, number: u64) -> impl Iterator<Item = &OutboxMessage> {
        let skipped = number.saturating_sub(self.first) as usize;
        self.messages.range(skipped.min(self.messages.len())..)
    }

    /// The number of the first message whose ack must come with an answer.
    pub fn first_to_answer(&self) -> Option<u64> {
        let is_put = |message| matches!(message, &OutboxMessage::Put(_));
        Some(self.first + self.messages.iter().position(is_put)? as u64)
    }

    pub fn enqueue(&mut self, message: OutboxMessage) {
        if message.is_urgent() {
            self.urgent_end = self.end() + 1;
            self.urgent_count += 1;
        }
        self.messages.push_back(message);
    }

    /// Removes the first message if `ack` covers it, and returns it with its answer.
    pub fn take_acked(&mut self, ack: &OutboxAck) -> Option<(OutboxMessage, Option<Address>)> {
        if self.first >= ack.next {
            return None;
        }
        let message = self.messages.pop_front()?;
        let answer = ack.answer(self.first);
        self.first += 1;
        self.urgent_count -= usize::from(message.is_urgent());
        Some((message, answer))
    }
}

/// How far one source's messages have been applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inbox {
    next: u64,
    /// The address at which each `Put` was stored. An answer is kept until the source has recorded
    /// it, since any ack may be lost.
    answers: VecDeque<(u64, Address)>,
}

impl Inbox {
    pub fn next(&self) -> u64 {
        self.next
    }

    /// Counts the new messages of `batch` as applied, and returns them with their numbers.
    pub fn open(
        &mut self,
        batch: OutboxBatch,
    ) -> impl Iterator<Item = (u64, OutboxMessage)> + use<> {
        let recorded = self.answers.partition_point(|&(number, _)| number < batch.recorded);
        self.answers.drain(..recorded);
        let batch = batch.skip_to(self.next);
        self.next += batch.messages.len() as u64;
        (batch.first..).zip(batch.messages)
    }

    /// The answers to the messages before this number have been forgotten.
    pub fn forgotten(&self) -> u64 {
        self.answers.front().map_or(self.next, |&(number, _)| number)
    }

    pub fn keep_answer(&mut self, number: u64, address: Address) {
        self.answers.push_back((number, address));
    }

    pub fn ack(&self, next: u64) -> OutboxAck {
        assert!(next <= self.next, "an ack is only for messages that have been applied");
        let answers = self.answers.iter().copied().take_while(|&(number, _)| number < next);
        OutboxAck { next, answers: answers.collect(), follows: None, there_by: 0 }
    }
}

/// One partition's outboxes and inboxes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Mailboxes {
    pub outboxes: ByPartition<Outbox>,
    pub inboxes: ByPartition<Inbox>,
}

impl Mailboxes {
    pub fn outbox(&mut self, to: PartitionId) -> &mut Outbox {
        self.outboxes.of(to)
    }

    pub fn inbox(&mut self, from: PartitionId) -> &mut Inbox {
        self.inboxes.of(from)
    }

    /// The number of the next message that is expected from `from`.
    pub fn expected(&self, from: PartitionId) -> u64 {
        self.inboxes.get(&from).map_or(0, Inbox::next)
    }

    /// How many messages wait for an ack.
    pub fn backlog(&self) -> usize {
        self.outboxes.values().map(Outbox::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch(numbers: std::ops::Range<u64>, recorded: u64) -> OutboxBatch {
        let first = numbers.start;
        OutboxBatch {
            first,
            messages: numbers.map(|epoch| OutboxMessage::Swept { epoch }).collect(),
            recorded,
            follows: None,
        }
    }

    fn opened(inbox: &mut Inbox, batch: OutboxBatch) -> Vec<u64> {
        let checked = |(number, message)| {
            assert_eq!(message, OutboxMessage::Swept { epoch: number });
            number
        };
        inbox.open(batch).map(checked).collect()
    }

    #[test]
    fn messages_are_opened_once_and_in_order() {
        let mut inbox = Inbox::default();
        assert_eq!(opened(&mut inbox, batch(0..2, 0)), [0, 1]);
        assert!(opened(&mut inbox, batch(0..2, 0)).is_empty(), "a repeat");
        assert!(opened(&mut inbox, batch(3..5, 0)).is_empty(), "a gap");
        assert_eq!(opened(&mut inbox, batch(1..5, 0)), [2, 3, 4]);
    }

    #[test]
    fn an_answer_is_repeated_until_the_source_has_recorded_it() {
        let address = Address { cell: CellId(1), slot: 7 };
        let mut inbox = Inbox::default();
        opened(&mut inbox, batch(0..1, 0));
        inbox.keep_answer(0, address);
        opened(&mut inbox, batch(1..2, 0));
        assert_eq!((inbox.ack(2).answer(0), inbox.forgotten()), (Some(address), 0));
        opened(&mut inbox, batch(2..3, 1));
        assert_eq!((inbox.ack(3).answer(0), inbox.forgotten()), (None, 3));
    }
}
