//! The leader's side of the outboxes. It sends this partition's messages until they are acked, and
//! acks the messages of other partitions.
//!
//! Neither a message nor an ack leaves before its entry has settled. Until then an old disk could
//! undo the entry, and a replica that lacks it may still be answering searches.
//!
//! The second reason does not hold for the first message of a write. That follows only from an
//! intent, which no search reads, and every step of the id's previous write had settled before the
//! intent was proposed. So it leaves as soon as its entry is committed and on every voter's disk.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trellis_consensus::Groups;
use trellis_types::{Moment, PartitionId, PointKey, ServerId};

use super::LeaderTurn;
use super::directory_owner::DirectoryOwner;
use super::outbox_flow::OutboxFlow;
use super::peeks::Peeks;
use crate::by_partition::ByPartition;
use crate::context::WriteContext;
use crate::message::{ItemResponse, ItemTicket, ReplicaMessage};
use crate::state::{
    LogPoint, Outbox, OutboxAck, OutboxBatch, OutboxMessage, PartitionCommand, PartitionState,
};

/// Messages are sent again after this long without an ack.
const RESEND_AFTER: Duration = Duration::from_millis(500);
/// The shorter time-out that applies while a client is waiting, since any change of leader can lose
/// a batch or its ack.
const RESEND_URGENT_AFTER: Duration = Duration::from_millis(70);
/// How many messages may be on their way to one destination.
const WINDOW: u64 = 1024;
const MAX_BATCH_BYTES: usize = 64 << 10;
/// The most that a leader keeps of the batches that have overtaken others, from all sources together.
const MAX_EARLY_BATCHES: usize = 64;
const MAX_EARLY_BYTES: usize = 2 * MAX_BATCH_BYTES;
/// How long such a batch is kept. By then its source has sent the missing one again, or is gone.
const KEEP_EARLY_FOR: Duration = RESEND_AFTER;

/// How far the messages to one destination have got.
#[derive(Default)]
struct SendState {
    /// The messages before this one have been acked, and those before `sent` are on their way.
    acked: u64,
    sent: u64,
    /// The messages before this one may be sent.
    released: u64,
    /// An entry by which they were enqueued, unless the destination is this partition itself.
    follows: Option<LogPoint>,
    /// Those before this one are released, or wait for their entries in `held`.
    noted: u64,
    /// The clients of the messages before this one have been told that their writes are stalled.
    stalled_end: u64,
    server: Option<ServerId>,
    /// When the wait for the next ack began.
    waiting_since: Moment,
    flow: OutboxFlow,
}

/// An ack that may be sent once the entry at `index` has settled.
struct Owed {
    index: u64,
    to: PartitionId,
    next: u64,
    there_by: u64,
}

/// The messages to `to` before number `end` may be sent once the entry at `index` has settled.
struct Held {
    index: u64,
    to: PartitionId,
    end: u64,
}

/// A batch that has arrived before one that it follows.
struct Early {
    from: PartitionId,
    batch: OutboxBatch,
    arrived: Moment,
}

#[derive(Default)]
pub(super) struct OutboxSender {
    held: VecDeque<Held>,
    /// A client is waiting for messages that are held, so their entry should settle promptly.
    pub has_urgent_held: bool,
    routes: ByPartition<SendState>,
    /// The destinations to look at in the next poll, because they may have urgent messages to send.
    /// Most turns concern very few.
    to_visit: Vec<PartitionId>,
    /// The last [`ROUND`](crate::context::ROUND) of background work that was seen. Messages that no
    /// client waits for are sent once a round, which is also when lost messages are noticed.
    round: Moment,
    /// For each source, the number after the last message that has been proposed.
    accepted: BTreeMap<PartitionId, u64>,
    /// The same for the messages of writes that have further steps, until those have been acked.
    hurried: BTreeMap<PartitionId, u64>,
    early: Vec<Early>,
    owed: VecDeque<Owed>,
    /// Deletes that are saved, and whose clients are told once the ack has been recorded.
    unrecorded_deletes: BTreeMap<PointKey, (ItemTicket, PartitionId)>,
}

impl OutboxSender {
    /// The last ack of `id`'s write has been recorded.
    pub fn handle_finished(&mut self, cx: &mut WriteContext, id: PointKey) {
        if let Some((ticket, owner)) = self.unrecorded_deletes.remove(&id) {
            cx.respond(ticket, ItemResponse::Saved(owner));
        }
    }

    /// Answers the saved deletes whose acks have not been recorded, since the next leader may never
    /// answer them.
    pub fn abdicate(self, cx: &mut WriteContext) {
        for (ticket, owner) in self.unrecorded_deletes.into_values() {
            cx.respond(ticket, ItemResponse::Saved(owner));
        }
    }

    pub fn handle_enqueued(&mut self, to: PartitionId) {
        self.to_visit.push(to);
    }

    /// Resends at once the unacked messages to a partition that has a new leader, since those sent
    /// to its former leader are probably lost.
    pub fn handle_elected(&mut self, partition: PartitionId) {
        if let Some(route) = self.routes.get_mut(&partition) {
            route.flow.handle_moved(route.sent > route.acked);
            route.sent = route.acked;
            self.to_visit.push(partition);
        }
    }

    pub fn handle_batch(&mut self, turn: &mut LeaderTurn, from: PartitionId, batch: OutboxBatch) {
        let applied = turn.state.protocol.mailboxes.expected(from);
        if batch.first < applied {
            // The source has missed an ack.
            self.owe_ack(turn.state, from);
        }
        let now = turn.cx.now;
        self.early.retain(|early| now - early.arrived < KEEP_EARLY_FOR);
        let accepted = self.accepted.entry(from).or_insert(applied);
        if batch.first > *accepted {
            return self.keep_early(Early { from, batch, arrived: now });
        }
        let mut next = Some(batch);
        while let Some(batch) = next {
            let batch = batch.skip_to(*accepted);
            *accepted += batch.messages.len() as u64;
            if batch.messages.iter().any(OutboxMessage::continues_write) {
                turn.proposals.keep_short_beat(turn.cx);
            }
            if batch.messages.iter().any(OutboxMessage::is_one_of_several_steps) {
                self.hurried.insert(from, *accepted);
            }
            turn.proposals.push_delivery(turn.cx, turn.state, from, batch);
            let is_due = |early: &Early| early.from == from && early.batch.first <= *accepted;
            next = self.early.iter().position(is_due).map(|at| self.early.remove(at).batch);
        }
    }

    /// Keeps a batch until the gap before it is filled, as if it had been that long on its way. One
    /// that there is no room for is sent again.
    fn keep_early(&mut self, early: Early) {
        let messages = self.early.iter().chain([&early]).flat_map(|early| &early.batch.messages);
        let bytes: usize = messages.map(OutboxMessage::bytes).sum();
        if self.early.len() < MAX_EARLY_BATCHES && bytes <= MAX_EARLY_BYTES {
            self.early.push(early);
        }
    }

    /// Arranges to send `to` an ack for all of its messages that this partition has applied.
    pub fn owe_ack(&mut self, state: &PartitionState, to: PartitionId) {
        let next = state.protocol.mailboxes.expected(to);
        if !self.owed.iter().any(|owed| owed.to == to && owed.next == next) {
            let there_by = state.log_position().index;
            self.owed.push_back(Owed { index: state.applied, to, next, there_by });
        }
    }

    /// Handles an ack, and answers the clients whose writes it completes. They need not wait for
    /// the ack to be recorded in the log: if this leader dies first, the next resends the messages
    /// and gets the same ack.
    ///
    /// Getting the ack again needs its sender to be up. After an upsert that costs nothing, since
    /// the sender holds the vector and the id's next write needs it anyway. After a delete the next
    /// write should not depend on that partition, so a delete's client does wait until the ack is
    /// recorded.
    pub fn handle_ack(
        &mut self,
        turn: &mut LeaderTurn,
        directory_owner: &mut DirectoryOwner,
        peeks: &mut Peeks,
        from: PartitionId,
        ack: OutboxAck,
    ) {
        let (cx, state) = (&mut *turn.cx, turn.state);
        let Some(outbox) = state.protocol.mailboxes.outboxes.get(&from) else { return };
        let route = self.routes.of(from);
        route.acked = route.acked.max(outbox.first());
        // Ignore a repeated ack, and one for messages that this replica has not enqueued yet, which
        // was meant for a later leader.
        if ack.next <= route.acked || ack.next > outbox.end() {
            return;
        }
        // Whether a client is waiting for this ack to be recorded.
        let mut awaited = false;
        let count = (ack.next - route.acked) as usize;
        for (number, message) in (route.acked..).zip(outbox.messages_from(route.acked)).take(count)
        {
            let Some(id) = message.id() else { continue };
            let intent = &state.protocol.intents[&id];
            peeks.handle_acked(directory_owner, (id, intent), message, ack.answer(number));
            if state.protocol.unsynced.contains_key(&id) {
                // It is saved only once the siblings have it, and they are told once this is recorded.
                awaited = true;
            } else if intent.is_delete && from != state.partition {
                self.unrecorded_deletes.insert(id, (intent.ticket, intent.owner));
                awaited = true;
            } else if intent.is_last_step(message) {
                let is_hurried =
                    message.is_one_of_several_steps() || directory_owner.is_awaited(id);
                intent.tickets().for_each(|it| cx.respond_to_acked(it, intent.owner, is_hurried));
            }
            if !intent.is_last_step(message) || directory_owner.is_awaited(id) {
                turn.proposals.keep_short_beat(cx);
                awaited = true;
            }
        }
        route.sent = route.flow.handle_ack(ack.next, route.sent);
        route.acked = ack.next;
        route.waiting_since = cx.now;
        self.to_visit.push(from);
        match awaited {
            true => turn.proposals.push_step(PartitionCommand::Acknowledge { from, ack }, turn.cx),
            false => turn.propose_lazily(PartitionCommand::Acknowledge { from, ack }),
        }
    }

    /// Sends the acks that are owed for entries up to `settled`.
    pub fn send_acks(&mut self, cx: &mut WriteContext, state: &PartitionState, settled: u64) {
        let from = state.partition;
        while let Some(Owed { index, to, next, there_by }) =
            self.owed.pop_front_if(|o| o.index <= settled)
        {
            let hurried = self.hurried.remove(&to);
            self.hurried.extend(hurried.filter(|&end| end > next).map(|end| (to, end)));
            if let Some(server) = cx.topology.leader(to) {
                let follows = state.protocol.epochs.point_at(index).filter(|_| to != from);
                let ack = state.protocol.mailboxes.inboxes[&to].ack(next);
                let ack = OutboxAck { follows, there_by, ..ack };
                cx.send_step(server, ReplicaMessage::Ack { from, to, ack }, hurried.is_some());
            }
        }
    }

    pub fn poll(
        &mut self,
        cx: &mut WriteContext,
        groups: &Groups,
        state: &PartitionState,
        settled: u64,
    ) {
        let (from, outboxes) = (state.partition, &state.protocol.mailboxes.outboxes);
        let is_round = cx.is_new_round(&mut self.round);
        if is_round {
            let unacked = outboxes.iter().filter(|(_, outbox)| outbox.len() > 0);
            self.to_visit.extend(unacked.map(|(&to, _)| to));
        }
        for &to in &self.to_visit {
            let (outbox, route) = (&outboxes[&to], self.routes.of(to));
            let noted = std::mem::replace(&mut route.noted, outbox.end());
            if to == from {
                // These go into the same log, after their entry.
                route.released = outbox.end();
            } else if noted >= outbox.end() {
                continue;
            } else if route.released == noted
                && outbox.messages_from(noted).all(OutboxMessage::begins_write)
                && groups.is_on_every_disk(from, state.applied)
            {
                route.released = outbox.end();
                route.follows = state.protocol.epochs.point_at(state.applied);
            } else {
                self.held.push_back(Held { index: state.applied, to, end: outbox.end() });
                self.has_urgent_held |= outbox.has_urgent_from(noted.max(outbox.first()));
            }
        }
        while let Some(Held { index, to, end }) =
            self.held.pop_front_if(|held| held.index <= settled)
        {
            let route = self.routes.of(to);
            (route.released, route.follows) = (end, state.protocol.epochs.point_at(index));
            self.to_visit.push(to);
        }
        for to in self.to_visit.drain(..) {
            let outbox = &outboxes[&to];
            let route = self.routes.of(to);
            route.acked = route.acked.max(outbox.first());
            route.sent = route.sent.max(route.acked);
            if is_round && !cx.topology.has_majority(to) {
                route.report_stalled(cx, state, outbox);
            }
            // An urgent message that is still held is no reason to send the ones before it again.
            let is_urgent = route.sent < route.released && outbox.has_urgent_from(route.sent);
            if route.acked < route.released && (is_round || is_urgent) {
                route.send(cx, outbox, from, to);
            }
        }
    }
}

impl SendState {
    /// Tells the gateways that their writes are stalled, because the destination has no majority.
    /// Those writes would otherwise fill the gateways' windows, and hold up writes that do not need
    /// that partition.
    fn report_stalled(&mut self, cx: &mut WriteContext, state: &PartitionState, outbox: &Outbox) {
        let unreported = outbox.messages_from(self.stalled_end.max(self.acked));
        for id in unreported.filter_map(OutboxMessage::id) {
            let tickets = state.protocol.intents[&id].tickets();
            tickets.for_each(|ticket| cx.respond(ticket, ItemResponse::Stalled));
        }
        self.stalled_end = outbox.end();
    }

    fn send(&mut self, cx: &mut WriteContext, outbox: &Outbox, from: PartitionId, to: PartitionId) {
        let Some(server) = cx.topology.leader(to) else { return };
        let has_moved = self.server.replace(server) != Some(server);
        let is_urgent = outbox.has_urgent_from(self.acked);
        let patience = if is_urgent { RESEND_URGENT_AFTER } else { RESEND_AFTER };
        let patience = patience + cx.entry_pace.round_trip();
        if has_moved {
            self.flow.handle_moved(self.sent > self.acked);
            self.sent = self.acked;
        } else if self.sent > self.acked
            && cx.now >= self.waiting_since + self.flow.patience(patience)
        {
            self.flow.handle_timeout(self.sent);
            self.sent = self.acked;
        }
        if self.sent == self.acked {
            self.waiting_since = cx.now;
        }
        let numbers = [self.acked, self.sent, self.released.min(self.acked + WINDOW)];
        let end = self.flow.admit(&mut cx.outbox_windows, server, outbox, numbers);
        while self.sent < end {
            let mut bytes = 0;
            let fits = |message: &&OutboxMessage| {
                let before = bytes;
                bytes += message.bytes();
                before < MAX_BATCH_BYTES
            };
            let unsent = outbox.messages_from(self.sent).take((end - self.sent) as usize);
            let messages: Vec<_> = unsent.take_while(fits).cloned().collect();
            let (first, recorded, follows) = (self.sent, outbox.first(), self.follows);
            let batch = OutboxBatch { first, messages, recorded, follows };
            self.sent += batch.messages.len() as u64;
            let keeps_short_beat = batch.messages.iter().any(OutboxMessage::continues_write);
            cx.send_step(server, ReplicaMessage::Batch { from, to, batch }, keeps_short_beat);
        }
    }
}
