//! The leader's side of the mail: sending letters until they are receipted, and receipting others'.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use trellis_types::{Moment, PartitionId, ServerId};

use super::Proposals;
use super::registrar::Registrar;
use crate::context::Context;
use crate::message::{Note, Ticket, Verdict};
use crate::state::{Command, Letter, Outbox, Parcel, Receipt, State};

/// Letters are sent again after this long without a receipt.
const RESEND_AFTER: Duration = Duration::from_millis(500);
/// Sooner if a client waits, since any change of leader can lose a parcel or its receipt.
const RESEND_URGENT_AFTER: Duration = Duration::from_millis(70);
/// How many letters may be on their way to one destination.
const WINDOW: u64 = 1024;
const MAX_PARCEL_BYTES: usize = 64 << 10;

/// How far the letters to one destination have got.
#[derive(Default)]
struct Route {
    /// The letters before this one have been receipted, and those before `sent` are on their way.
    receipted: u64,
    sent: u64,
    /// The clients of the letters before this one have been told that their writes are stalled.
    excused: u64,
    server: Option<ServerId>,
    /// When the wait for the next receipt began.
    waiting_since: Moment,
}

/// A receipt that may be sent once the entry at `index` has settled.
struct Owed {
    index: u64,
    to: PartitionId,
    next: u64,
}

#[derive(Default)]
pub(super) struct Courier {
    routes: BTreeMap<PartitionId, Route>,
    /// The destinations that may have urgent letters to send. Most turns concern very few.
    stirred: Vec<PartitionId>,
    /// Letters that no client waits for leave in rounds, which also notice what has been lost.
    round: Moment,
    /// For each source, the number after the last letter that has been proposed.
    accepted: BTreeMap<PartitionId, u64>,
    owed: VecDeque<Owed>,
    /// Deletes that are saved, and whose clients are told once the receipt has been recorded.
    unrecorded_deletes: BTreeMap<u64, (Ticket, PartitionId)>,
}

impl Courier {
    /// The last receipt of `id`'s write has been recorded.
    pub fn handle_finished(&mut self, cx: &mut Context, id: u64) {
        if let Some((ticket, owner)) = self.unrecorded_deletes.remove(&id) {
            cx.verdict(ticket, Verdict::Saved(owner));
        }
    }

    /// Answers the clients that the next leader may never hear of.
    pub fn abdicate(self, cx: &mut Context) {
        for (ticket, owner) in self.unrecorded_deletes.into_values() {
            cx.verdict(ticket, Verdict::Saved(owner));
        }
    }

    pub fn handle_posted(&mut self, to: PartitionId) {
        self.stirred.push(to);
    }

    /// What was on its way to the former leader is lost, and goes again at once.
    pub fn handle_elected(&mut self, partition: PartitionId) {
        if let Some(route) = self.routes.get_mut(&partition) {
            route.sent = route.receipted;
            self.stirred.push(partition);
        }
    }

    pub fn handle_parcel(
        &mut self,
        cx: &Context,
        state: &State,
        proposals: &mut Proposals,
        from: PartitionId,
        mut parcel: Parcel,
    ) {
        let applied = state.ledger.mail.expected(from);
        if parcel.first < applied {
            // The source has missed a receipt.
            self.owe_receipt(state, from);
        }
        let accepted = self.accepted.entry(from).or_insert(applied);
        parcel.skip_to(*accepted);
        *accepted += parcel.letters.len() as u64;
        if parcel.letters.iter().any(Letter::is_urgent) {
            proposals.push(Command::Deliver { from, parcel });
        } else if !parcel.letters.is_empty() {
            proposals.push_lazily(Command::Deliver { from, parcel }, cx.now);
        }
    }

    /// Arranges a receipt for all that has been applied from `to`.
    pub fn owe_receipt(&mut self, state: &State, to: PartitionId) {
        let next = state.ledger.mail.expected(to);
        if !self.owed.iter().any(|owed| owed.to == to && owed.next == next) {
            self.owed.push_back(Owed { index: state.applied, to, next });
        }
    }

    /// Answers the clients whose writes a receipt completes. They need not wait for it to be
    /// recorded: if this leader dies first, the next will be given the same receipt.
    ///
    /// That takes the receipt's sender, which the id's next write needs anyway, as it holds the
    /// vector. After a delete it holds nothing, so a delete's client does wait for the record.
    pub fn handle_receipt(
        &mut self,
        cx: &mut Context,
        state: &State,
        registrar: &Registrar,
        proposals: &mut Proposals,
        from: PartitionId,
        receipt: Receipt,
    ) {
        let Some(outbox) = state.ledger.mail.outboxes.get(&from) else { return };
        let route = self.routes.entry(from).or_default();
        route.receipted = route.receipted.max(outbox.first());
        // A receipt for letters that this replica has not yet posted was meant for its successor.
        if receipt.next <= route.receipted || receipt.next > outbox.end() {
            return;
        }
        let mut awaited = false;
        let count = (receipt.next - route.receipted) as usize;
        for letter in outbox.letters_from(route.receipted).take(count) {
            let Some(id) = letter.id() else { continue };
            let intent = &state.ledger.intents[&id];
            if intent.is_delete && from != state.partition {
                self.unrecorded_deletes.insert(id, (intent.ticket, intent.owner));
                awaited = true;
            } else if intent.is_last_step(letter) {
                cx.verdict(intent.ticket, Verdict::Saved(intent.owner));
            }
            awaited |= !intent.is_last_step(letter) || registrar.is_awaited(id);
        }
        route.receipted = receipt.next;
        route.waiting_since = cx.now;
        self.stirred.push(from);
        proposals.push_lazily(Command::Record { from, receipt }, cx.now);
        if awaited {
            proposals.hurry();
        }
    }

    pub fn poll(&mut self, cx: &mut Context, state: &State, settled: u64) {
        let from = state.partition;
        while let Some(Owed { to, next, .. }) = self.owed.pop_front_if(|o| o.index <= settled) {
            if let Some(server) = cx.atlas.leader(to) {
                let receipt = state.ledger.mail.inboxes[&to].receipt(next);
                cx.send(server, Note::Receipt { from, to, receipt });
            }
        }
        let outboxes = &state.ledger.mail.outboxes;
        let is_round = cx.is_new_round(&mut self.round);
        if is_round {
            let unreceipted = outboxes.iter().filter(|(_, outbox)| outbox.len() > 0);
            self.stirred.extend(unreceipted.map(|(&to, _)| to));
        }
        for to in self.stirred.drain(..) {
            let outbox = &outboxes[&to];
            let route = self.routes.entry(to).or_default();
            route.receipted = route.receipted.max(outbox.first());
            route.sent = route.sent.max(route.receipted);
            if is_round && !cx.atlas.has_majority(to) {
                route.excuse(cx, state, outbox);
            }
            if route.receipted < outbox.end() && (is_round || outbox.has_urgent_from(route.sent)) {
                route.send(cx, outbox, from, to);
            }
        }
    }
}

impl Route {
    /// Writes that wait for a lost partition would fill their gateways' windows, and so hold up
    /// those that do not need it.
    fn excuse(&mut self, cx: &mut Context, state: &State, outbox: &Outbox) {
        for id in outbox.letters_from(self.excused.max(self.receipted)).filter_map(Letter::id) {
            cx.verdict(state.ledger.intents[&id].ticket, Verdict::Stalled);
        }
        self.excused = outbox.end();
    }

    fn send(&mut self, cx: &mut Context, outbox: &Outbox, from: PartitionId, to: PartitionId) {
        let Some(server) = cx.atlas.leader(to) else { return };
        let has_moved = self.server.replace(server) != Some(server);
        let is_urgent = outbox.has_urgent_from(self.receipted);
        let patience = if is_urgent { RESEND_URGENT_AFTER } else { RESEND_AFTER };
        if has_moved || cx.now >= self.waiting_since + patience {
            self.sent = self.receipted;
        }
        if self.sent == self.receipted {
            self.waiting_since = cx.now;
        }
        let end = outbox.end().min(self.receipted + WINDOW);
        while self.sent < end {
            let mut bytes = 0;
            let fits = |letter: &&Letter| {
                let before = bytes;
                bytes += letter.bytes();
                before < MAX_PARCEL_BYTES
            };
            let unsent = outbox.letters_from(self.sent).take((end - self.sent) as usize);
            let letters: Vec<_> = unsent.take_while(fits).cloned().collect();
            let parcel = Parcel { first: self.sent, recorded: outbox.first(), letters };
            self.sent += parcel.letters.len() as u64;
            cx.send(server, Note::Parcel { from, to, parcel });
        }
    }
}
