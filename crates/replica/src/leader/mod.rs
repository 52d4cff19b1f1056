//! The duties of a partition's leader. It alone decides; all replicas apply what it proposes.
//!
//! Nothing here is replicated or durable. A new leader finds all unfinished work in the replicated
//! state: messages in the outboxes, fresh and under-linked vertices, and open sweeps.
//!
//! - **Writes.** The `directory_owner` takes the requests for its ids, and the `outbox_sender`
//!   sends the outbox messages. `siblings` passes a write on to the graphs of the point's other vectors.
//! - **Edges.** `linking` finds a new vertex's edges, `back_edges` passes on the edges that lead back
//!   to it, and `prompt_adoption` and `orphans` look for vertices that nothing leads to.
//! - **Deletes.** `reclaim_scheduler` paces the rounds that free the slots of tombstones, and
//!   `anchor_eraser` replaces the anchors that were made from their points.
//! - **Growth.** The `donor` hands ids to new partitions, the `reassigner` sends vectors to new
//!   homes, and `reassign_throttle` keeps reassignments and clients from starving each other.
//! - **Checks.** The `watch_keeper` begins and ends their watches.
//!
//! After a revival, a `custodian` takes the leader's place for as long as no write is safe. If the
//! partition resumes, the `matcher` makes the graphs of its points' vectors agree. After an upgrade, the
//! `renewer` hashes the stamps that format 9 stored.
//!
//! All of them add their commands to `proposals`, which proposes at most one log entry in each
//! turn.

mod anchor_eraser;
mod back_edges;
mod custodian;
mod directory_owner;
mod donor;
mod filling;
mod held_records;
mod linking;
mod listing;
mod matcher;
mod orphans;
mod outbox_flow;
mod outbox_sender;
mod peeks;
mod prompt_adoption;
mod proposals;
mod reassign_throttle;
mod reassigner;
mod reclaim_scheduler;
mod relisting;
mod renewer;
mod siblings;
mod watch_keeper;

use std::time::Duration;

use trellis_consensus::{Groups, ReadId};
use trellis_graph::LinkCandidate;
use trellis_store::{Error, Result, WholeRecord};
use trellis_types::{CollectionId, LayoutVersion, Moment, PartitionId, PointKey};

use self::anchor_eraser::AnchorEraser;
pub(crate) use self::custodian::{Custodian, RevivalMessage};
use self::directory_owner::DirectoryOwner;
use self::donor::Donor;
use self::filling::Filling;
use self::linking::Linking;
use self::matcher::Matcher;
pub(crate) use self::orphans::Orphans;
use self::outbox_sender::OutboxSender;
use self::peeks::{Peeked, Peeks};
use self::prompt_adoption::PromptAdoption;
use self::proposals::Proposals;
use self::reassign_throttle::ReassignThrottle;
use self::reassigner::Reassigner;
pub(crate) use self::reassigner::{Misplaced, ReassignBatch};
use self::reclaim_scheduler::ReclaimScheduler;
pub(crate) use self::relisting::Holdings;
use self::renewer::Renewer;
use self::siblings::{MAX_UNSYNCED, Siblings};
use self::watch_keeper::WatchKeeper;
use crate::context::{OwnRequest, WriteContext};
use crate::job::{Asker, Lane, Product};
use crate::linker::LinkingTicket;
use crate::message::{Action, ItemRequest, ItemResponse, ItemTicket, Unfetched};
use crate::state::{
    BackEdge, DirectoryEntry, OutboxAck, OutboxBatch, PartitionCommand, PartitionState, StateEvent,
    WatchStep,
};
use crate::{Operation, Output, Refusal, RequestId, WritePathReply};

/// The memory for a server's background work is shared out as if it led this many partitions.
const LEADERS: usize = 12;

pub(crate) struct Leader {
    /// Distinguishes this leader's jobs from those of an earlier leader on the same server.
    pub epoch: u64,
    settled: u64,
    /// The partition's fence, or the highest there is until the first turn has shown it.
    fence: u64,
    proposals: Proposals,
    reassign_throttle: ReassignThrottle,
    directory_owner: DirectoryOwner,
    peeks: Peeks,
    filling: Filling,
    outbox_sender: OutboxSender,
    linking: Linking,
    reclaim_scheduler: ReclaimScheduler,
    anchor_eraser: AnchorEraser,
    orphans: Orphans,
    prompt_adoption: PromptAdoption,
    reassigner: Reassigner,
    donor: Donor,
    siblings: Siblings,
    matcher: Matcher,
    renewer: Renewer,
    watch_keeper: WatchKeeper,
}

/// A message for a leader, or the result of something that it began.
pub(crate) enum LeaderEvent {
    /// A gateway's request, and how long it may wait to begin.
    Request(ItemRequest, Duration),
    Batch(PartitionId, OutboxBatch),
    Ack(PartitionId, OutboxAck),
    Readable(ReadId),
    Neighbours(LinkingTicket, Option<Vec<LinkCandidate>>),
    BackEdge(BackEdge),
    /// An id, and what the directory's table on disk has for it.
    LookedUp(PointKey, Result<Option<DirectoryEntry>>),
    Fetched(WholeRecord),
    Unfetched(Unfetched),
    /// A gateway wants the record that this entry of an id names, if it is still in place.
    Vouch(ItemTicket, PointKey, DirectoryEntry),
    /// The answer to a peek or a list, if there is one.
    Peeked(ItemTicket, Option<ItemResponse>),
    RangeRead(Result<Vec<(PointKey, DirectoryEntry)>>),
    Inspected(Result<Vec<Misplaced>>),
    Unrenewed(Result<Vec<PointKey>>),
    /// The next step in replacing a slab's anchors.
    Reanchoring(Result<PartitionCommand>),
    Overdue,
    /// The reply to a request that a leader of this partition has made of another collection.
    Replied(RequestId, std::result::Result<WritePathReply, crate::Error>),
}

/// What all of a leader's duties work with during a turn.
struct LeaderTurn<'a> {
    cx: &'a mut WriteContext,
    state: &'a PartitionState,
    proposals: &'a mut Proposals,
    epoch: u64,
}

impl LeaderTurn<'_> {
    /// Starts a job whose result comes back only to this leader.
    fn spawn(&mut self, lane: Lane, work: impl FnOnce() -> LeaderEvent + Send + 'static) {
        let epoch = self.epoch;
        self.cx.spawn(self.state.partition, lane, move || Product::ForLeader(epoch, work()));
    }

    /// Makes a request of another collection, as a client would.
    fn ask(&mut self, collection: CollectionId, operation: Operation) -> RequestId {
        let id = RequestId::own(self.cx.number());
        self.cx.askers.insert(id, self.state.partition);
        self.cx.own_requests.push(OwnRequest { id, collection, operation });
        self.cx.resume_soon();
        id
    }

    fn propose_lazily(&mut self, command: PartitionCommand) {
        self.proposals.push_lazily(command, self.cx.now);
    }

    fn report_damage(&mut self, error: Error) {
        self.cx.output(Output::Damaged { partition: self.state.partition, error });
    }
}

impl Leader {
    /// `state` must hold everything that earlier leaders committed.
    pub fn new(cx: &mut WriteContext, state: &PartitionState, orphans: Orphans) -> Self {
        let mut leader = Self {
            epoch: cx.number(),
            settled: 0,
            fence: u64::MAX,
            proposals: Proposals::default(),
            reassign_throttle: ReassignThrottle::default(),
            directory_owner: DirectoryOwner::default(),
            peeks: Peeks::default(),
            filling: Filling::default(),
            outbox_sender: OutboxSender::default(),
            linking: Linking::new(state),
            reclaim_scheduler: ReclaimScheduler::new(state, cx.now),
            anchor_eraser: AnchorEraser::new(cx.now),
            orphans,
            prompt_adoption: PromptAdoption::default(),
            reassigner: Reassigner::new(state),
            donor: Donor::new(),
            siblings: Siblings::new(state),
            matcher: Matcher::new(),
            renewer: Renewer::default(),
            watch_keeper: WatchKeeper::default(),
        };
        leader.handle_layout(state);
        leader
    }

    /// Steps down, answering `NotTaken` to every request that is certain not to be in the log.
    pub fn abdicate(self, cx: &mut WriteContext) -> Orphans {
        let requests = self.directory_owner.tickets().chain(self.peeks.tickets());
        for ticket in requests.chain(self.proposals.tickets()) {
            cx.respond(ticket, ItemResponse::NotTaken);
        }
        self.outbox_sender.abdicate(cx);
        self.orphans
    }

    /// Follows up the entry that has just been applied, whose events are in `state`.
    pub fn handle_applied(&mut self, cx: &mut WriteContext, state: &PartitionState) {
        self.proposals.handle_applied(state.applied);
        for event in &state.events {
            match *event {
                StateEvent::Intended { id, .. } => {
                    self.peeks.handle_intended(id);
                    self.directory_owner.handle_intended(id);
                }
                StateEvent::Buried { ticket, id } => {
                    cx.respond(ticket, ItemResponse::Saved(state.partition));
                    self.directory_owner.handle_intended(id);
                }
                StateEvent::Finished { id } => {
                    self.peeks.handle_finished(cx, id);
                    self.outbox_sender.handle_finished(cx, id);
                    self.directory_owner.handle_finished(id);
                    self.siblings.handle_finished(state, id);
                }
                StateEvent::Synced { id } => {
                    self.directory_owner.handle_finished(id);
                    self.siblings.handle_synced(id);
                }
                StateEvent::Enqueued { to } => self.outbox_sender.handle_enqueued(to),
                StateEvent::Delivered { from } => self.outbox_sender.owe_ack(state, from),
                StateEvent::Inserted(vertex) => self.linking.handle_inserted(vertex),
                StateEvent::UnderLinked(vertex) => self.linking.handle_under_linked(vertex),
                StateEvent::Linked(vertex) => {
                    self.linking.handle_linked(vertex);
                    self.prompt_adoption.suspect(vertex);
                }
                StateEvent::LostEdge(vertex) => self.prompt_adoption.suspect(vertex),
                StateEvent::Removed(vertex) => self.prompt_adoption.handle_removed(state, vertex),
                StateEvent::Reanchoring => self.anchor_eraser.handle_applied(),
                StateEvent::Compared { .. } | StateEvent::Relisted { .. } => {}
                StateEvent::Reanchored(slab) => self.linking.handle_reanchored(slab),
            }
        }
    }

    pub fn give_up_frame(&mut self) {
        self.directory_owner.give_up_frame();
    }

    /// Follows up a change of `state.layout`.
    pub fn handle_layout(&mut self, state: &PartitionState) {
        self.reassigner.follow_layout(state, &mut self.proposals);
    }

    pub fn handle_batch_ended(
        &mut self,
        cx: &WriteContext,
        request: RequestId,
        unsaved: &[PointKey],
    ) {
        self.reassigner.handle_batch_ended(cx, request, unsaved);
    }

    pub fn finished_version(&self, state: &PartitionState) -> Option<LayoutVersion> {
        self.reassigner.finished(state, self.settled)
    }

    /// Notes that `partition`, which may be any partition, has a new leader.
    pub fn handle_elected(&mut self, partition: PartitionId) {
        self.outbox_sender.handle_elected(partition);
    }

    /// Arranges to tell a revived partition how far this one has got with it.
    pub fn handle_compare(&mut self, with: PartitionId, revivals: u32) {
        self.proposals.push(PartitionCommand::Compare { with, revivals });
    }

    pub fn handle_settled(&mut self, index: u64) {
        self.settled = self.settled.max(index);
    }

    pub fn handle(&mut self, cx: &mut WriteContext, state: &PartitionState, event: LeaderEvent) {
        let turn = &mut LeaderTurn { cx, state, proposals: &mut self.proposals, epoch: self.epoch };
        let owner = &mut self.directory_owner;
        match event {
            LeaderEvent::Request(request, patience) => match request.action {
                Action::List { from, shares } => {
                    listing::list(turn, (&self.peeks, &self.siblings), request.ticket, from, shares)
                }
                Action::BeginFill { fill, shares } => {
                    let response = Filling::begin(turn, fill, shares);
                    turn.cx.respond(request.ticket, response)
                }
                Action::Peek => match self.peeks.peek(turn, request.ticket, request.id) {
                    Peeked::Now(response) => owner.respond_if_leading(request.ticket, response),
                    Peeked::Reading => {}
                    Peeked::MustQueue => {
                        let request = ItemRequest { action: Action::Locate, ..request };
                        owner.enqueue(turn.cx, request, patience)
                    }
                },
                _ if let Some(objection) = turn.cx.declared_fields.objection(
                    state.layout.collection,
                    self.fence,
                    &request.action,
                ) =>
                {
                    turn.cx.respond(request.ticket, objection)
                }
                ref action
                    if state.protocol.unsynced.len()
                        >= MAX_UNSYNCED + owner.stuck_count().min(MAX_UNSYNCED)
                        && !action.is_get()
                        && !action.is_delete() =>
                {
                    turn.cx.respond(request.ticket, ItemResponse::Refused(Refusal::Overloaded))
                }
                // Only a reassignment can be refused here. A client's upsert always passes, and
                // earns credit for reassignments.
                _ if !self.reassign_throttle.admits(turn.cx, state, &request.action) => {
                    turn.cx.respond(request.ticket, ItemResponse::Refused(Refusal::Overloaded))
                }
                _ => {
                    self.filling.note_request(&request.action, turn.cx.now);
                    owner.enqueue(turn.cx, request, patience)
                }
            },
            LeaderEvent::Batch(from, batch) => self.outbox_sender.handle_batch(turn, from, batch),
            LeaderEvent::Ack(from, ack) => {
                self.outbox_sender.handle_ack(turn, owner, &mut self.peeks, from, ack)
            }
            LeaderEvent::Readable(read) => owner.handle_readable(turn.cx, read),
            LeaderEvent::Neighbours(ticket, found) => {
                self.linking.handle_neighbours(turn, ticket, found)
            }
            LeaderEvent::BackEdge(back_edge) => back_edges::receive(turn, back_edge),
            LeaderEvent::LookedUp(id, found) => owner.handle_looked_up(turn, id, found),
            LeaderEvent::Fetched(record) => owner.handle_fetched(turn, record),
            LeaderEvent::Unfetched(record) => owner.handle_unfetched(turn, record),
            LeaderEvent::Vouch(ticket, id, dir_entry) => {
                if let Some(response) = peeks::vouch(turn, ticket, id, dir_entry) {
                    owner.respond_if_leading(ticket, response);
                }
            }
            LeaderEvent::Peeked(ticket, Some(response)) => {
                owner.respond_if_leading(ticket, response)
            }
            LeaderEvent::Peeked(_, None) => {}
            LeaderEvent::RangeRead(dir_entries) => self.donor.handle_read(turn, dir_entries),
            LeaderEvent::Inspected(found) => self.reassigner.handle_inspected(turn, found),
            LeaderEvent::Unrenewed(found) => self.renewer.handle_read(turn, found),
            LeaderEvent::Reanchoring(command) => self.anchor_eraser.handle_read(turn, command),
            LeaderEvent::Replied(request, reply) => {
                owner.handle_head_read(turn, request, &reply);
                owner.handle_doubted(turn, request, &reply);
                self.renewer.handle_reply(turn, request, &reply);
                self.matcher.handle_reply(turn, request, &reply);
                self.siblings.handle_reply(turn, owner, request, &reply);
            }
            LeaderEvent::Overdue => self.reclaim_scheduler.handle_overdue(turn.cx.now),
        }
    }

    pub fn linking_backlog(&self) -> usize {
        self.linking.backlog()
    }

    /// Notes that a check still wants its watch, and proposes the step that it lacks.
    pub fn keep_watching(&mut self, asker: Asker, step: Option<WatchStep>, now: Moment) {
        self.watch_keeper.renew(&mut self.proposals, asker, step, now);
    }

    /// Speeds up all background work for a check, and returns whether none is left.
    pub fn drain(&mut self, state: &PartitionState, now: Moment) -> bool {
        self.reclaim_scheduler.hurry(now);
        self.proposals.is_idle()
            && state.is_at_rest()
            && self.prompt_adoption.is_at_rest()
            && self.orphans.are_none(state)
            && self.anchor_eraser.is_at_rest()
    }

    /// Does the turn's work. If that proposes a log entry, returns the entry's index and the writes
    /// that it begins. No entry after `released_to` is acked.
    pub fn poll(
        &mut self,
        cx: &mut WriteContext,
        groups: &mut Groups,
        state: &PartitionState,
        released_to: u64,
    ) -> Option<(u64, Vec<ItemTicket>)> {
        self.fence = groups.fence(state.partition).unwrap_or(self.fence);
        let turn = &mut LeaderTurn { cx, state, proposals: &mut self.proposals, epoch: self.epoch };
        self.donor.poll(turn, &mut self.directory_owner);
        self.directory_owner.poll(turn, groups);
        self.filling.poll(turn);
        self.siblings.poll(turn);
        self.matcher.poll(turn);
        self.renewer.poll(turn);
        self.watch_keeper.poll(turn);
        self.outbox_sender.send_acks(turn.cx, state, self.settled.min(released_to));
        self.outbox_sender.poll(turn.cx, groups, state, self.settled);
        if std::mem::take(&mut self.outbox_sender.has_urgent_held) {
            groups.settle_promptly(state.partition);
        }
        self.linking.poll(turn.cx, state);
        back_edges::decline_old_offers(turn);
        self.reclaim_scheduler.poll(turn);
        let is_hurried = self.reclaim_scheduler.is_hurried(turn.cx.now);
        self.anchor_eraser.poll(turn, is_hurried);
        self.prompt_adoption.poll(turn);
        self.orphans.poll(turn, is_hurried);
        self.reassigner.poll(turn);
        self.proposals.flush(cx, groups, state.partition)
    }
}
