//! The leader's side of the outboxes: sending messages until they are acked, and acking others'.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trellis_types::{Moment, PartitionId, ServerId};

use super::Proposals;
use super::directory_owner::DirectoryOwner;
use crate::context::WriteContext;
use crate::message::{ItemResponse, ItemTicket, ReplicaMessage};
use crate::state::{
    Outbox, OutboxAck, OutboxBatch, OutboxMessage, PartitionCommand, PartitionState,
};

/// Messages are sent again after this long without an ack.
const RESEND_AFTER: Duration = Duration::from_millis(500);
/// Sooner if a client waits, since any change of leader can lose a batch or its ack.
const RESEND_URGENT_AFTER: Duration = Duration::from_millis(70);
/// How many messages may be on their way to one destination.
const WINDOW: u64 = 1024;
const MAX_BATCH_BYTES: usize = 64 << 10;

/// How far the messages to one destination have got.
#[derive(Default)]
struct SendState {
    /// The messages before this one have been acked, and those before `sent` are on their way.
    acked: u64,
    sent: u64,
    /// The clients of the messages before this one have been told that their writes are stalled.
    excused: u64,
    server: Option<ServerId>,
    /// When the wait for the next ack began.
    waiting_since: Moment,
}

/// An ack that may be sent once the entry at `index` has settled.
struct Owed {
    index: u64,
    to: PartitionId,
    next: u64,
}

#[derive(Default)]
pub(super) struct OutboxSender {
    routes: BTreeMap<PartitionId, SendState>,
    /// The destinations that may have urgent messages to send. Most turns concern very few.
    stirred: Vec<PartitionId>,
    /// Messages that no client waits for leave in rounds, which also notice what has been lost.
    round: Moment,
    /// For each source, the number after the last message that has been proposed.
    accepted: BTreeMap<PartitionId, u64>,
    owed: VecDeque<Owed>,
    /// Deletes that are saved, and whose clients are told once the ack has been recorded.
    unrecorded_deletes: BTreeMap<u64, (ItemTicket, PartitionId)>,
}

impl OutboxSender {
    /// The last ack of `id`'s write has been recorded.
    pub fn handle_finished(&mut self, cx: &mut WriteContext, id: u64) {
        if let Some((ticket, owner)) = self.unrecorded_deletes.remove(&id) {
            cx.respond(ticket, ItemResponse::Saved(owner));
        }
    }

    /// Answers the clients that the next leader may never hear of.
    pub fn abdicate(self, cx: &mut WriteContext) {
        for (ticket, owner) in self.unrecorded_deletes.into_values() {
            cx.respond(ticket, ItemResponse::Saved(owner));
        }
    }

    pub fn handle_enqueued(&mut self, to: PartitionId) {
        self.stirred.push(to);
    }

    /// What was on its way to the former leader is lost, and goes again at once.
    pub fn handle_elected(&mut self, partition: PartitionId) {
        if let Some(route) = self.routes.get_mut(&partition) {
            route.sent = route.acked;
            self.stirred.push(partition);
        }
    }

    pub fn handle_batch(
        &mut self,
        cx: &WriteContext,
        state: &PartitionState,
        proposals: &mut Proposals,
        from: PartitionId,
        mut batch: OutboxBatch,
    ) {
        let applied = state.protocol.mailboxes.expected(from);
        if batch.first < applied {
            // The source has missed an ack.
            self.owe_ack(state, from);
        }
        let accepted = self.accepted.entry(from).or_insert(applied);
        batch.skip_to(*accepted);
        *accepted += batch.messages.len() as u64;
        if batch.messages.iter().any(OutboxMessage::is_urgent) {
            proposals.push(PartitionCommand::Deliver { from, batch });
        } else if !batch.messages.is_empty() {
            proposals.push_lazily(PartitionCommand::Deliver { from, batch }, cx.now);
        }
    }

    /// Arranges an ack for all that has been applied from `to`.
    pub fn owe_ack(&mut self, state: &PartitionState, to: PartitionId) {
        let next = state.protocol.mailboxes.expected(to);
        if !self.owed.iter().any(|owed| owed.to == to && owed.next == next) {
            self.owed.push_back(Owed { index: state.applied, to, next });
        }
    }

    /// Answers the clients whose writes an ack completes. They need not wait for it to be
    /// recorded: if this leader dies first, the next will be given the same ack.
    ///
    /// That takes the ack's sender, which the id's next write needs anyway, as it holds the
    /// vector. After a delete it holds nothing, so a delete's client does wait for the record.
    pub fn handle_ack(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        directory_owner: &DirectoryOwner,
        proposals: &mut Proposals,
        from: PartitionId,
        ack: OutboxAck,
    ) {
        let Some(outbox) = state.protocol.mailboxes.outboxes.get(&from) else { return };
        let route = self.routes.entry(from).or_default();
        route.acked = route.acked.max(outbox.first());
        // An ack for messages that this replica has not yet enqueued was meant for its successor.
        if ack.next <= route.acked || ack.next > outbox.end() {
            return;
        }
        let mut awaited = false;
        let count = (ack.next - route.acked) as usize;
        for message in outbox.messages_from(route.acked).take(count) {
            let Some(id) = message.id() else { continue };
            let intent = &state.protocol.intents[&id];
            if intent.is_delete && from != state.partition {
                self.unrecorded_deletes.insert(id, (intent.ticket, intent.owner));
                awaited = true;
            } else if intent.is_last_step(message) {
                cx.respond(intent.ticket, ItemResponse::Saved(intent.owner));
            }
            awaited |= !intent.is_last_step(message) || directory_owner.is_awaited(id);
        }
        route.acked = ack.next;
        route.waiting_since = cx.now;
        self.stirred.push(from);
        proposals.push_lazily(PartitionCommand::Record { from, ack }, cx.now);
        if awaited {
            proposals.hurry();
        }
    }

    pub fn poll(&mut self, cx: &mut WriteContext, state: &PartitionState, settled: u64) {
        let from = state.partition;
        while let Some(Owed { to, next, .. }) = self.owed.pop_front_if(|o| o.index <= settled) {
            if let Some(server) = cx.topology_cache.leader(to) {
                let ack = state.protocol.mailboxes.inboxes[&to].ack(next);
                cx.send(server, ReplicaMessage::Ack { from, to, ack });
            }
        }
        let outboxes = &state.protocol.mailboxes.outboxes;
        let is_round = cx.is_new_round(&mut self.round);
        if is_round {
            let unacked = outboxes.iter().filter(|(_, outbox)| outbox.len() > 0);
            self.stirred.extend(unacked.map(|(&to, _)| to));
        }
        for to in self.stirred.drain(..) {
            let outbox = &outboxes[&to];
            let route = self.routes.entry(to).or_default();
            route.acked = route.acked.max(outbox.first());
            route.sent = route.sent.max(route.acked);
            if is_round && !cx.topology_cache.has_majority(to) {
                route.excuse(cx, state, outbox);
            }
            if route.acked < outbox.end() && (is_round || outbox.has_urgent_from(route.sent)) {
                route.send(cx, outbox, from, to);
            }
        }
    }
}

impl SendState {
    /// Writes that wait for a lost partition would fill their gateways' windows, and so hold up
    /// those that do not need it.
    fn excuse(&mut self, cx: &mut WriteContext, state: &PartitionState, outbox: &Outbox) {
        for id in outbox.messages_from(self.excused.max(self.acked)).filter_map(OutboxMessage::id) {
            cx.respond(state.protocol.intents[&id].ticket, ItemResponse::Stalled);
        }
        self.excused = outbox.end();
    }

    fn send(&mut self, cx: &mut WriteContext, outbox: &Outbox, from: PartitionId, to: PartitionId) {
        let Some(server) = cx.topology_cache.leader(to) else { return };
        let has_moved = self.server.replace(server) != Some(server);
        let is_urgent = outbox.has_urgent_from(self.acked);
        let patience = if is_urgent { RESEND_URGENT_AFTER } else { RESEND_AFTER };
        if has_moved || cx.now >= self.waiting_since + patience {
            self.sent = self.acked;
        }
        if self.sent == self.acked {
            self.waiting_since = cx.now;
        }
        let end = outbox.end().min(self.acked + WINDOW);
        while self.sent < end {
            let mut bytes = 0;
            let fits = |message: &&OutboxMessage| {
                let before = bytes;
                bytes += message.bytes();
                before < MAX_BATCH_BYTES
            };
            let unsent = outbox.messages_from(self.sent).take((end - self.sent) as usize);
            let messages: Vec<_> = unsent.take_while(fits).cloned().collect();
            let batch = OutboxBatch { first: self.sent, recorded: outbox.first(), messages };
            self.sent += batch.messages.len() as u64;
            cx.send(server, ReplicaMessage::Batch { from, to, batch });
        }
    }
}
