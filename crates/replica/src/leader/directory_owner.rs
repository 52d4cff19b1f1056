//! The leader's side of the directory. It handles the requests for each id one at a time.
//!
//! A request waits in its id's queue until the previous write has finished. The id's directory
//! entry is then looked up, and a write is either refused or has its intent proposed. Once the
//! intent commits, outbox messages do the rest.
//!
//! Writes that have queued up for one id are coalesced, so that a hot id's queue does not grow. The
//! last is coalesced with those ahead of it: it alone is made, as if it had overwritten them at
//! once, and they share its outcome. The partitions that would have stored the coalesced vectors
//! get a forwarding pointer to the id's new place.

mod admission;
mod conditions;
mod damage;
mod doubts;
mod following;
mod framing;
mod patches;
mod payloads;
mod rewrites;
mod versions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use trellis_consensus::{Groups, ReadId};
use trellis_store::{Result, WholeRecord};
use trellis_types::format::FormatVersion;
use trellis_types::misfit::contain_request;
use trellis_types::{CellId, Moment, PartitionId, PointKey};

use self::admission::{admit_remains, has_memory, has_room, siblings_have_room};
use self::conditions::FilterTests;
use self::doubts::Doubts;
use self::framing::Framing;
use self::patches::patched;
use self::payloads::{places, renews_first};
use self::rewrites::Rewrites;
use self::versions::{Resolved, Versioning};
use super::{LeaderEvent, LeaderTurn};
use crate::context::WriteContext;
use crate::declared_fields::Places;
use crate::edit::replaced;
use crate::job::Product;
use crate::message::{Action, ItemRequest, ItemResponse, ItemTicket, Upsert};
use crate::state::{
    DirectoryEntry, DirectoryLookup, DirectoryTable, Ownership, PartitionCommand, PartitionState,
};
use crate::{Edit, Refusal, RequestId};

const MAX_WAITING_REQUESTS: usize = 8192;
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

struct Waiting {
    request: ItemRequest,
    deadline: Moment,
    /// Whether this is a write that has been coalesced into a later write of the same id.
    is_coalesced: bool,
}

impl Waiting {
    fn is_plain_write(&self) -> bool {
        matches!(self.request.action, Action::Upsert(_) | Action::Delete)
    }
}

/// The requests for one id.
#[derive(Default)]
struct IdQueue {
    waiting: VecDeque<Waiting>,
    step: QueueStep,
    /// The partition that stores the result of a client's write. It is set when that write is
    /// proposed, and is reported to the writes that were coalesced into it, if any, when it
    /// finishes.
    coalesced_to: Option<PartitionId>,
    /// The partition that stores the id, if the first request waits for its disks to resume.
    hung: Option<PartitionId>,
    /// Whether the first request is a change of payload that waits for congestion to end.
    is_throttled: bool,
    /// How many gets were at the front when the present lookup began. It serves them all, or a flood
    /// of gets for one id would hold up its other requests for a lookup each.
    gets_looked_up: usize,
    /// The id's record, if it has been fetched for the first request. It may be out of date.
    record: Option<Box<WholeRecord>>,
}

impl IdQueue {
    fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// If a client's write is first in the queue, brings the last such write to the front, and
    /// marks the others as coalesced.
    fn coalesce(&mut self) {
        let is_write = Waiting::is_plain_write;
        if !is_write(&self.waiting[0]) {
            return;
        }
        let last = self.waiting.iter().rposition(is_write).expect("the first is one");
        for (place, waiting) in self.waiting.iter_mut().enumerate() {
            waiting.is_coalesced = place < last && is_write(waiting);
        }
        self.waiting.make_contiguous()[..=last].rotate_right(1);
    }

    /// Puts the write that [`Self::coalesce`] brought to the front behind the others again.
    fn undo_coalescing(&mut self) {
        if !self.waiting[0].is_plain_write() {
            return self.clear_marks();
        }
        let last = self.waiting.iter().rposition(|waiting| waiting.is_coalesced).unwrap_or(0);
        self.waiting.make_contiguous()[..=last].rotate_left(1);
        self.clear_marks();
    }

    /// A mark is left behind if the write that another was coalesced into has been refused.
    fn clear_marks(&mut self) {
        self.waiting.iter_mut().for_each(|waiting| waiting.is_coalesced = false);
    }

    /// Puts the gets ahead of the other requests, and returns whether there are any.
    fn bring_gets_forward(&mut self) -> bool {
        self.bring_forward(Action::is_get)
    }

    fn bring_forward(&mut self, is_such: impl Fn(&Action) -> bool) -> bool {
        self.waiting.make_contiguous().sort_by_key(|waiting| !is_such(&waiting.request.action));
        self.waiting.front().is_some_and(|first| is_such(&first.request.action))
    }

    /// Refuses the waiting requests for which `why` has a reason, and returns how many those were. It is
    /// also told whether the request has begun, as a coalesced write has once the surviving write does.
    fn refuse(
        &mut self,
        cx: &mut WriteContext,
        why: impl Fn(&Waiting, bool) -> Option<Refusal>,
    ) -> usize {
        let before = self.waiting.len();
        self.waiting.retain(|waiting| {
            let has_begun = waiting.is_coalesced && self.coalesced_to.is_some();
            let Some(why) = why(waiting, has_begun) else { return true };
            let is_stalled = has_begun && matches!(why, Refusal::NoMajority(_));
            let response =
                if is_stalled { ItemResponse::Stalled } else { ItemResponse::Refused(why) };
            cx.respond(waiting.request.ticket, response);
            false
        });
        before - self.waiting.len()
    }

    fn take_coalesced(&mut self) -> Vec<ItemTicket> {
        let coalesced = self.waiting.iter().filter(|waiting| waiting.is_coalesced);
        let tickets = coalesced.map(|waiting| waiting.request.ticket).collect();
        self.waiting.retain(|waiting| !waiting.is_coalesced);
        tickets
    }
}

/// How far the first request in an id's queue has got.
#[derive(Default, PartialEq)]
enum QueueStep {
    #[default]
    Free,
    /// The id's directory entry is being read from disk, or its point from a sibling's head. Or its record
    /// waits for a turn with time to test a filter.
    LookingUp,
    /// The record that this directory entry names is being fetched.
    Fetching(DirectoryEntry),
    /// An intent has been decided on but not applied.
    Proposed,
}

#[derive(Default)]
pub(super) struct DirectoryOwner {
    queues: BTreeMap<PointKey, IdQueue>,
    waiting_requests: usize,
    /// The ids whose queues may be able to make progress.
    ready: Vec<PointKey>,
    /// Responses that bypass the log, and so are valid only if this replica still leads. They go
    /// to `confirming` when a Raft read is started for them, and are sent when it completes.
    unconfirmed: Vec<(ItemTicket, ItemResponse)>,
    confirming: VecDeque<(ReadId, ItemTicket, ItemResponse)>,
    next_expiry: Moment,
    /// The range of ids that is being handed over. Requests for the ids in it that are leaving for
    /// other directories wait.
    held: Option<RangeInclusive<PointKey>>,
    framing: Framing,
    rewrites: Rewrites,
    filter_tests: FilterTests,
    /// When the graves are next to be aged, if there are any.
    grave_tick: Option<Moment>,
    /// In a sibling: the id that each read of the head is for.
    head_reads: BTreeMap<RequestId, PointKey>,
    /// In a head: the unsynced ids that some sibling cannot take for now, and why.
    stuck: BTreeMap<PointKey, Refusal>,
    doubts: Doubts,
}

impl DirectoryOwner {
    pub fn enqueue(&mut self, cx: &mut WriteContext, request: ItemRequest, patience: Duration) {
        // The requests that fill the queues may all be waiting for siblings, whose own windows bound their reads.
        if self.waiting_requests + self.confirming.len() >= MAX_WAITING_REQUESTS
            && !matches!(request.action, Action::Follow)
        {
            return cx.respond(request.ticket, ItemResponse::Refused(Refusal::Overloaded));
        }
        self.waiting_requests += 1;
        self.ready.push(request.id);
        let queue = self.queues.entry(request.id).or_default();
        let deadline = cx.now + patience;
        queue.waiting.push_back(Waiting { request, deadline, is_coalesced: false });
    }

    /// Whether a request waits for `id`'s present write to finish.
    pub fn is_awaited(&self, id: PointKey) -> bool {
        self.queues.get(&id).is_some_and(|queue| !queue.is_empty())
    }

    /// Holds back requests for the ids in this range that are leaving, until
    /// [`release`](Self::release) is called.
    pub fn hold(&mut self, ids: RangeInclusive<PointKey>) {
        self.held = Some(ids);
    }

    pub fn release(&mut self) {
        if let Some(ids) = self.held.take() {
            self.ready.extend(self.queues.range(ids).map(|(&id, _)| id));
        }
    }

    /// Whether any id in this range that is leaving has a write under way, or a request that may
    /// become one.
    pub fn is_writing(&self, state: &PartitionState, ids: &RangeInclusive<PointKey>) -> bool {
        let busy =
            self.queues.range(ids.clone()).filter(|(_, queue)| queue.step != QueueStep::Free);
        let begun = state.protocol.intents.range(ids.clone()).map(|(&id, _)| id);
        let begun = begun.chain(state.protocol.unsynced.range(ids.clone()).map(|(&id, _)| id));
        busy.map(|(&id, _)| id).chain(begun).any(|id| state.is_leaving(id))
    }

    /// Notes that the intent proposed for `id` has been applied.
    pub fn handle_intended(&mut self, id: PointKey) {
        if let Some(queue) = self.queues.get_mut(&id) {
            queue.step = QueueStep::Free;
            self.ready.push(id);
        }
    }

    pub fn handle_finished(&mut self, id: PointKey) {
        self.ready.push(id);
    }

    /// Notes why a sibling cannot take `id`'s write, or with `None` that all have it.
    pub fn set_stuck(&mut self, id: PointKey, why: Option<Refusal>) {
        match why {
            Some(why) => self.stuck.insert(id, why),
            None => self.stuck.remove(&id),
        };
    }

    /// Whether an id in this range that is leaving has a write that cannot end for now.
    pub fn is_stuck(&self, state: &PartitionState, ids: &RangeInclusive<PointKey>) -> bool {
        self.stuck.range(ids.clone()).any(|(&id, _)| state.is_leaving(id))
    }

    pub fn stuck_count(&self) -> usize {
        self.stuck.len()
    }

    pub fn handle_looked_up(
        &mut self,
        turn: &mut LeaderTurn,
        id: PointKey,
        dir_entry: Result<Option<DirectoryEntry>>,
    ) {
        if dir_entry.as_ref().is_ok_and(|&old| self.must_wait(turn, id, old)) {
            return;
        }
        let request = self.take_first(id);
        self.ready.push(id);
        match dir_entry {
            Ok(dir_entry) => {
                self.decide(turn, request, dir_entry);
                for _ in 1..self.queues[&id].gets_looked_up {
                    let get = self.take_first(id);
                    self.decide(turn, get, dir_entry);
                }
            }
            Err(error) => {
                let why = Refusal::Unreadable(turn.state.partition);
                turn.cx.respond(request.ticket, ItemResponse::Refused(why));
                turn.report_damage(error);
            }
        }
    }

    /// Sends a response that bypasses the log, once this replica is confirmed as the leader.
    pub fn respond_if_leading(&mut self, ticket: ItemTicket, response: ItemResponse) {
        self.unconfirmed.push((ticket, response));
    }

    pub fn handle_readable(&mut self, cx: &mut WriteContext, read: ReadId) {
        while let Some((_, ticket, response)) = self.confirming.pop_front_if(|c| c.0 <= read) {
            cx.respond(ticket, response);
        }
    }

    pub fn poll(&mut self, turn: &mut LeaderTurn, groups: &mut Groups) {
        if self.waiting_requests > 0 && turn.cx.due(self.next_expiry) {
            self.expire(turn.cx, turn.state);
        }
        self.resume_tests(turn);
        self.resume_changes(turn);
        self.age_graves(turn);
        self.propose_frame(turn);
        for id in std::mem::take(&mut self.ready) {
            if let Some(table) = self.advance(turn, id) {
                let (partition, epoch) = (turn.state.partition, turn.epoch);
                let found = move || LeaderEvent::LookedUp(id, table.find(id));
                turn.cx.read(partition, move || Product::ForLeader(epoch, found()));
            }
        }
        self.doubts.poll(turn);
        self.confirm_leadership(turn.cx, groups, turn.state.partition);
    }

    /// The requests that this replica holds and has not decided to take.
    pub fn tickets(&self) -> impl Iterator<Item = ItemTicket> {
        let waiting =
            self.queues.values().flat_map(|queue| &queue.waiting).map(|w| w.request.ticket);
        let unconfirmed = self.unconfirmed.iter().map(|&(ticket, _)| ticket);
        let confirming = self.confirming.iter().map(|&(_, ticket, _)| ticket);
        waiting.chain(unconfirmed).chain(confirming).chain(self.doubts.tickets())
    }

    /// Advances `id`'s queue as far as possible. Returns the directory's table if the id must be
    /// looked up on disk.
    fn advance(&mut self, turn: &mut LeaderTurn, id: PointKey) -> Option<Arc<DirectoryTable>> {
        let state = turn.state;
        loop {
            let queue = self.queues.get_mut(&id).filter(|queue| queue.step == QueueStep::Free)?;
            if queue.is_empty() {
                self.queues.remove(&id);
                return None;
            }
            if state.protocol.intents.contains_key(&id) {
                // The id's previous write may be waiting only for an `Acknowledge` command, which
                // is proposed lazily. This request needs it, so propose it now.
                turn.proposals.hurry();
                return None;
            }
            // A write ends once the siblings have it. Until then only their own reads go ahead.
            let (is_unsynced, format) = (state.protocol.unsynced.contains_key(&id), turn.cx.format);
            let may_go = |action: &Action| !is_unsynced || passes_unsynced(action, format);
            if is_unsynced && !queue.bring_forward(may_go) {
                // These would keep their places in their gateways' windows, which other ids need.
                if let Some(&why) = self.stuck.get(&id) {
                    let if_write = |w: &Waiting, _| (!w.request.action.is_get()).then_some(why);
                    self.waiting_requests -= queue.refuse(turn.cx, if_write);
                    if queue.is_empty() {
                        continue;
                    }
                }
                turn.proposals.hurry();
                return None;
            }
            // The surviving write has finished, so the writes that were coalesced into it are saved
            // too.
            if let Some(owner) = queue.coalesced_to.take_if(|_| !is_unsynced) {
                for ticket in queue.take_coalesced() {
                    self.waiting_requests -= 1;
                    turn.cx.respond(ticket, ItemResponse::Saved(owner));
                }
                continue;
            }
            let response = match state.ownership(id) {
                Ownership::Here => None,
                Ownership::Elsewhere(other) => Some(ItemResponse::Elsewhere(other)),
                Ownership::Coming(donor) => match turn.cx.topology.writable(donor) {
                    Ok(()) => Some(ItemResponse::NotTaken),
                    Err(why) => Some(ItemResponse::Refused(why)),
                },
            };
            if let Some(response) = response {
                turn.cx.respond(self.take_first(id).ticket, response);
                continue;
            }
            if !is_unsynced
                && self.held.as_ref().is_some_and(|held| held.contains(&id) && state.is_leaving(id))
            {
                return None;
            }
            if matches!(queue.waiting[0].request.action, Action::Sync) {
                self.read_head(turn, id);
                return None;
            }
            queue.coalesce();
            match turn.state.directory.lookup(id).or_in_copy(id) {
                DirectoryLookup::Known(dir_entry) => {
                    if self.must_wait(turn, id, dir_entry) {
                        return None;
                    }
                    let request = self.take_first(id);
                    self.decide(turn, request, dir_entry);
                }
                DirectoryLookup::OnDisk(table) => {
                    let is_get =
                        |w: &&Waiting| w.request.action.is_get() && may_go(&w.request.action);
                    queue.gets_looked_up = queue.waiting.iter().take_while(is_get).count();
                    queue.step = QueueStep::LookingUp;
                    return Some(table);
                }
            }
        }
    }

    /// Whether the first request for `id` has to wait, now that its entry is known to be `old`.
    fn must_wait(
        &mut self,
        turn: &mut LeaderTurn,
        id: PointKey,
        old: Option<DirectoryEntry>,
    ) -> bool {
        self.pause_for_hung_disk(turn, id, old)
            || old.is_some_and(|old| {
                self.hold_change(turn, id, old)
                    || self.fetch_record(turn, id, old)
                    || self.put_off_test(turn, id, old)
            })
    }

    /// Leaves a write in its queue until the next expiry, if the partition of the `old` vector waits
    /// for a hung disk. A gateway does that for the partitions that it knows to be needed.
    fn pause_for_hung_disk(
        &mut self,
        turn: &LeaderTurn,
        id: PointKey,
        old: Option<DirectoryEntry>,
    ) -> bool {
        let queue = self.queues.get_mut(&id).expect("a queue stays while it has requests");
        let is_write = !queue.waiting[0].request.action.is_get();
        let holder =
            old.and_then(|old| turn.state.layout.owners.get(old.address.cell.0 as usize).copied());
        queue.hung = holder.filter(|&of| is_write && turn.cx.topology.awaits_hung_disk(of));
        queue.step = QueueStep::Free;
        if queue.hung.is_some() {
            queue.undo_coalescing();
        }
        queue.hung.is_some()
    }

    fn take_first(&mut self, id: PointKey) -> ItemRequest {
        let queue = self.queues.get_mut(&id).expect("a queue stays while it has requests");
        queue.step = QueueStep::Free;
        self.waiting_requests -= 1;
        queue.waiting.pop_front().expect("a request stays while it is looked up").request
    }

    /// Answers a request, refuses it, or proposes its intent. `old` is the id's present directory
    /// entry.
    fn decide(&mut self, turn: &mut LeaderTurn, request: ItemRequest, old: Option<DirectoryEntry>) {
        let ItemRequest { mut ticket, id, action } = request;
        let state = turn.state;
        // A delete of an absent id tells no sibling, but a revival may have lost the id's insert.
        if old.is_none()
            && action.is_delete()
            && state.is_unmatched()
            && !state.layout.family.siblings().is_empty()
        {
            return turn.cx.respond(ticket, ItemResponse::NotTaken);
        }
        if let Action::Edit(_, only_if) = &action {
            let queue = self.queues.entry(id).or_default();
            queue.clear_marks();
            let Some(checked) = contain_request(|| queue.check(only_if, old)) else {
                return turn.cx.respond(ticket, ItemResponse::Stalled);
            };
            // This refusal is a read of the id, so it waits for the leadership to be confirmed.
            if let Err(why) = checked {
                return self.unconfirmed.push((ticket, ItemResponse::Refused(why)));
            }
        }
        let is_reassignment = matches!(action, Action::Reassign { .. });
        let record = self.queues.get(&id).and_then(|queue| queue.record.as_ref());
        let record = record.filter(|record| old.is_some_and(|old| old.version == record.revision));
        let old_payload = record.map(|record| record.payload.clone()).unwrap_or_default();
        let is_mixing = record.is_some_and(|it| Versioning::of(&action).mixes(turn, &it.payload));
        let (mut grave, mut remains) = Default::default();
        let mut new = match (action, old) {
            (action @ (Action::Guarded(..) | Action::Versioned(_)), _) => {
                match self.resolve(turn, (ticket, id), action, old) {
                    Some((newest, Resolved::Upsert(upsert))) => {
                        ticket = newest;
                        Some(upsert)
                    }
                    Some((_, Resolved::Delete(left))) => {
                        (grave, remains) = (Some(left.version), left.remains);
                        None
                    }
                    None => return,
                }
            }
            (Action::Locate | Action::Follow, _) => {
                return self.unconfirmed.push((ticket, ItemResponse::Located(old)));
            }
            (Action::List { .. } | Action::BeginFill { .. } | Action::Peek, _) => {
                unreachable!("these wait in no queue")
            }
            (Action::Doubt, _) => return self.doubt(turn, (ticket, id), old),
            (Action::Sync, _) => unreachable!("the write that it needs has taken its place"),
            (Action::Delete, None) if self.unbury(turn, ticket, id) => return,
            (Action::Delete, None) => {
                let coalesced = self.queues.entry(id).or_default().take_coalesced();
                self.waiting_requests -= coalesced.len();
                let saved = |ticket| (ticket, ItemResponse::Saved(state.partition));
                return self.unconfirmed.extend(coalesced.into_iter().chain([ticket]).map(saved));
            }
            (Action::Delete | Action::Edit(Edit::Delete, _), _) => None,
            (Action::SetPayload(json) | Action::Edit(Edit::Merge(json), _), _) => {
                return self.amend(turn, ticket, id, old, |queue, stored| {
                    queue.merge(stored, &json).ok_or(Refusal::PayloadTooLarge)
                });
            }
            (Action::Edit(Edit::Replace(json), _), _) => {
                return self.amend(turn, ticket, id, old, |_, stored| {
                    Ok((replaced(stored, &json).ok_or(Refusal::PayloadTooLarge)?, Vec::new()))
                });
            }
            (Action::Edit(Edit::Patch(changes), _), _) => {
                let (places, format) = (places(turn).0.cloned(), turn.cx.format);
                return self.amend(turn, ticket, id, old, |_, stored| {
                    Ok((patched(stored, &changes, Places(places.as_ref()), format)?, Vec::new()))
                });
            }
            (Action::Reassign { from, has_payload, upsert }, _)
                if old == Some(from) && !has_payload =>
            {
                Some(upsert)
            }
            (Action::Reassign { from, upsert, .. }, _) => match self
                .payload_to_reassign(id, old, from, &upsert)
            {
                Some(payload) if renews_first(turn, id, &payload) => {
                    return turn.cx.respond(ticket, ItemResponse::NotTaken);
                }
                Some(payload) => Some(Upsert { payload, ..upsert }),
                // A client has overwritten or deleted the id since the reassigner read it, so there is
                // nothing left to reassign.
                None => {
                    return self.unconfirmed.push((ticket, ItemResponse::Saved(state.partition)));
                }
            },
            (Action::Upsert(upsert), _) => Some(upsert),
            (Action::Merge(upsert), _) => {
                match self.payload_to_merge(turn, id, old, &upsert.payload) {
                    Ok(payload) => Some(Upsert { payload, ..upsert }),
                    // A refusal is a read of the id, so it waits for the leadership to be confirmed.
                    Err(response) => return self.unconfirmed.push((ticket, response)),
                }
            }
        };
        // The directory's leader decides a vector's home, so that an id never returns to its home
        // in a former generation. If this server's layout is behind the log, it cannot decide.
        let generation = state.layout.version.written_generation();
        if new.is_some() && generation < state.layout_version().written_generation() {
            return turn.cx.respond(ticket, ItemResponse::NotTaken);
        }
        if let Some(upsert) = &mut new {
            if !is_reassignment && self.is_ahead_of_frame(state, upsert) {
                return turn.cx.respond(ticket, ItemResponse::NotTaken);
            }
            upsert.cell = present_home(state, upsert);
            upsert.generation = generation;
        }
        let cells = new.iter().map(|new| new.cell).chain(old.map(|old| old.address.cell));
        let mut needed = cells.map(|cell| state.owner(cell)).chain([state.partition]);
        if let Err(why) = needed.try_for_each(|partition| has_room(turn, partition, new.is_none()))
        {
            return turn.cx.respond(ticket, ItemResponse::Refused(why));
        }
        let from = old.map(|old| state.owner(old.address.cell));
        let admitted = match &new {
            _ if is_reassignment => Ok(()),
            Some(new) => has_memory(turn, from, state.owner(new.cell))
                .and_then(|()| siblings_have_room(turn, id, [&old_payload, &new.payload])),
            None if remains.is_empty() => siblings_have_room(turn, id, [&old_payload, &[]]),
            // This delete frees no memory, since it moves the newer members from the disk into the grave.
            None => admit_remains(turn, remains.len())
                .and_then(|()| siblings_have_room(turn, id, [&old_payload, &[]])),
        };
        if let Err(why) = admitted {
            return turn.cx.respond(ticket, ItemResponse::Refused(why));
        }
        // An id keeps its queue until its intent is applied. So this bounds the intents that wait
        // for the log, which `waiting_requests` no longer counts.
        if self.queues.len() > MAX_WAITING_REQUESTS {
            return turn.cx.respond(ticket, ItemResponse::Refused(Refusal::Overloaded));
        }
        // Only a client's upsert leaves forwarding pointers. After a delete there is nowhere to
        // forward searches to, and nothing is coalesced into a reassignment.
        let is_upsert = new.is_some() && !is_reassignment;
        let coalesced_in = if is_upsert { self.admit_coalesced(turn, id) } else { BTreeSet::new() };
        let queue = self.queues.entry(id).or_default();
        queue.step = QueueStep::Proposed;
        let cell = new.as_ref().map(|new| new.cell).or(old.map(|old| old.address.cell));
        queue.coalesced_to = cell.filter(|_| !is_reassignment).map(|cell| state.owner(cell));
        let intent = PartitionCommand::Intend {
            is_mixing: is_mixing && new.is_some(),
            ticket,
            id,
            old,
            new,
            is_reassignment,
            coalesced_in,
            grave,
            remains,
        };
        match old.is_some() && !is_reassignment {
            true => self.propose_change(turn, id, intent),
            false => turn.proposals.push(intent),
        }
    }

    /// Returns the partitions that would have stored `id`'s coalesced upserts. An upsert whose
    /// partition takes no writes is refused instead, as it would have been if made in turn. Its
    /// forwarding pointer would otherwise hold up the surviving write.
    fn admit_coalesced(&mut self, turn: &mut LeaderTurn, id: PointKey) -> BTreeSet<PartitionId> {
        let mut partitions = BTreeSet::new();
        self.queues.entry(id).or_default().waiting.retain(|waiting| {
            let Waiting { request, is_coalesced: true, .. } = waiting else { return true };
            let (Action::Upsert(upsert) | Action::Guarded(upsert, _)) = &request.action else {
                return true;
            };
            let partition = turn.state.owner(present_home(turn.state, upsert));
            if let Err(why) = has_room(turn, partition, false) {
                self.waiting_requests -= 1;
                turn.cx.respond(request.ticket, ItemResponse::Refused(why));
                return false;
            }
            partitions.insert(partition);
            true
        });
        partitions
    }

    /// Starts a Raft read for the responses that bypass the log, since this leader may have been
    /// deposed without knowing it.
    fn confirm_leadership(&mut self, cx: &mut WriteContext, groups: &mut Groups, of: PartitionId) {
        if self.unconfirmed.is_empty() {
            return;
        }
        let read = groups.read(of);
        for (ticket, response) in self.unconfirmed.drain(..) {
            match read {
                Ok(read) => self.confirming.push_back((read, ticket, response)),
                Err(_) => cx.respond(ticket, ItemResponse::NotTaken),
            }
        }
    }

    /// Refuses the requests that have waited too long, or behind a write that cannot finish.
    fn expire(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        self.next_expiry = cx.now + EXPIRY_INTERVAL;
        cx.wake_at(self.next_expiry);
        for (&id, queue) in self.queues.iter_mut().filter(|(_, q)| q.step != QueueStep::LookingUp) {
            if matches!(queue.step, QueueStep::Fetching(_)) {
                // The request or its answer may have been lost.
                queue.step = QueueStep::Free;
                self.ready.push(id);
            }
            let stuck = self.stuck.get(&id).copied();
            let ahead = state.protocol.intents.get(&id).into_iter();
            let needed = || ahead.clone().flat_map(|intent| intent.needs());
            let obstacle =
                needed().find_map(|partition| cx.topology.accepts(partition, true).err());
            let hung = queue.hung.take().inspect(|_| self.ready.push(id));
            self.ready.extend(std::mem::take(&mut queue.is_throttled).then_some(id));
            let unnotarised =
                needed().chain([state.partition]).find(|&of| cx.topology.awaits_notaries(of));
            let if_late = hung.or(unnotarised).map_or(Refusal::Overloaded, Refusal::NoMajority);
            let (now, format) = (cx.now, cx.format);
            let refused = queue.refuse(cx, |waiting, has_begun| {
                let stuck = stuck.filter(|_| !passes_unsynced(&waiting.request.action, format));
                // A write that has begun cannot be refused as late.
                obstacle.or(stuck).or((waiting.deadline < now && !has_begun).then_some(if_late))
            });
            self.waiting_requests -= refused;
            self.ready.extend((refused > 0).then_some(id));
        }
    }
}

/// The cell that an upsert belongs in. It is computed again if the gateway routed the vector under
/// another generation.
fn present_home(state: &PartitionState, upsert: &Upsert) -> CellId {
    let is_current = upsert.generation == state.layout.version.written_generation();
    if is_current { upsert.cell } else { state.layout.home(&upsert.vector) }
}

/// Whether a request goes ahead of a write that only the siblings lack. Before format 10, their reads look like gets.
fn passes_unsynced(action: &Action, format: FormatVersion) -> bool {
    matches!(action, Action::Follow) || action.is_get() && format < FormatVersion::WHOLE_WRITES
}
