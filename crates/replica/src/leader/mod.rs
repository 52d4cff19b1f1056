//! The duties of a partition's leader. It alone decides; all replicas apply what it proposes.
//!
//! Nothing here is replicated or durable. A new leader finds all unfinished work in the replicated
//! state: messages in the outboxes, fresh and under-linked vertices, and open sweeps.
//!
//! - **Writes.** The `directory_owner` takes the requests for its ids, and the `outbox_sender`
//!   sends the outbox messages.
//! - **Edges.** `linking` finds a new vertex's edges, `back_edges` places the edges that lead back
//!   to it, and `orphans` looks for vertices that nothing leads to.
//! - **Deletes.** `reclaim_scheduler` paces the rounds that free the slots of tombstones.
//! - **Growth.** The `donor` hands ids to new partitions, the `mover` sends vectors to new homes,
//!   and `move_throttle` keeps moves and clients from starving each other.
//!
//! All of them add their commands to `proposals`, which proposes at most one log entry in each
//! turn.

mod back_edges;
mod directory_owner;
mod donor;
mod linking;
mod move_throttle;
mod mover;
mod orphans;
mod outbox_sender;
mod proposals;
mod reclaim_scheduler;

use std::time::Duration;

use trellis_consensus::{Groups, ReadId};
use trellis_search::LinkCandidate;
use trellis_store::Result;
use trellis_types::{Moment, PartitionId, Stage};

use self::back_edges::BackEdgePlanner;
use self::directory_owner::DirectoryOwner;
use self::donor::Donor;
use self::linking::Linking;
pub use self::linking::LinkingTicket;
use self::move_throttle::MoveThrottle;
use self::mover::Mover;
pub(crate) use self::mover::{Inspection, Misplaced, MoveBatch};
use self::orphans::Orphans;
use self::outbox_sender::OutboxSender;
use self::proposals::Proposals;
use self::reclaim_scheduler::ReclaimScheduler;
use crate::context::WriteContext;
use crate::job::JobWork;
use crate::message::{Action, ItemRequest, ItemResponse, ItemTicket};
use crate::state::{DirectoryEntry, OutboxAck, OutboxBatch, PartitionState, StateEvent};
use crate::{IdPage, Refusal, RequestId};

pub(crate) struct Leader {
    /// Distinguishes this leader's jobs from those of an earlier leader on the same server.
    pub leader_epoch: u64,
    settled: u64,
    proposals: Proposals,
    move_throttle: MoveThrottle,
    directory_owner: DirectoryOwner,
    outbox_sender: OutboxSender,
    linking: Linking,
    back_edges: BackEdgePlanner,
    reclaim_scheduler: ReclaimScheduler,
    orphans: Orphans,
    mover: Mover,
    donor: Donor,
}

impl Leader {
    /// `state` must hold everything that earlier leaders committed.
    pub fn new(cx: &mut WriteContext, state: &PartitionState) -> Self {
        let mut leader = Self {
            leader_epoch: cx.number(),
            settled: 0,
            proposals: Proposals::default(),
            move_throttle: MoveThrottle::default(),
            directory_owner: DirectoryOwner::default(),
            outbox_sender: OutboxSender::default(),
            linking: Linking::new(state),
            back_edges: BackEdgePlanner::default(),
            reclaim_scheduler: ReclaimScheduler::new(state, cx.now),
            orphans: Orphans::new(state, cx.now),
            mover: Mover::new(state),
            donor: Donor::new(),
        };
        leader.handle_layout(state);
        leader
    }

    /// Steps down, answering `NotTaken` to every request that is certain not to be in the log.
    pub fn abdicate(self, cx: &mut WriteContext) {
        for ticket in self.directory_owner.tickets().chain(self.proposals.tickets()) {
            cx.respond(ticket, ItemResponse::NotTaken);
        }
        self.outbox_sender.abdicate(cx);
    }

    pub fn handle_applied(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        events: &[StateEvent],
    ) {
        self.proposals.handle_applied(state.applied);
        for event in events {
            match *event {
                StateEvent::Intended { id, .. } => self.directory_owner.handle_intended(id),
                StateEvent::Finished { id } => {
                    self.outbox_sender.handle_finished(cx, id);
                    self.directory_owner.handle_finished(id);
                }
                StateEvent::Enqueued { to } => self.outbox_sender.handle_enqueued(to),
                StateEvent::Delivered { from } => self.outbox_sender.owe_ack(state, from),
                StateEvent::Inserted(vertex) => self.linking.handle_inserted(vertex),
                StateEvent::UnderLinked(vertex) => self.linking.handle_under_linked(vertex),
                StateEvent::Linked(vertex) => self.linking.handle_linked(vertex),
                StateEvent::BackEdgesPlaced => self.back_edges.handle_placed(),
            }
        }
    }

    /// Follows up a change of `state.layout`.
    pub fn handle_layout(&mut self, state: &PartitionState) {
        self.mover.follow_layout(state, &mut self.proposals);
    }

    pub fn handle_inspected(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        found: Result<Vec<Misplaced>>,
    ) {
        self.mover.handle_inspected(cx, state, found);
    }

    pub fn handle_range_scan(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        dir_entries: Result<Vec<(u64, DirectoryEntry)>>,
    ) {
        self.donor.handle_read(cx, state, &mut self.proposals, dir_entries);
    }

    pub fn handle_shipped(&mut self, cx: &WriteContext, request: RequestId, unsaved: &[u64]) {
        self.mover.handle_shipped(cx, request, unsaved);
    }

    pub fn finished_stage(&self, state: &PartitionState) -> Option<Stage> {
        self.mover.finished(state, self.settled)
    }

    /// Notes that `partition`, which may be any partition, has a new leader.
    pub fn handle_elected(&mut self, partition: PartitionId) {
        self.outbox_sender.handle_elected(partition);
    }

    pub fn handle_settled(&mut self, index: u64) {
        self.settled = self.settled.max(index);
    }

    pub fn handle_readable(&mut self, cx: &mut WriteContext, read: ReadId) {
        self.directory_owner.handle_readable(cx, read);
    }

    pub fn handle_request(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        request: ItemRequest,
        patience: Duration,
    ) {
        if let Action::List { from, shares } = request.action {
            if !state.has_whole_share(shares) {
                return cx.respond(request.ticket, ItemResponse::NotTaken);
            }
            let writing = state.protocol.intents.range(from..).map(|(&id, i)| (id, !i.is_delete));
            let page = state.directory.page(from, writing);
            let work =
                JobWork::List { leader_epoch: self.leader_epoch, ticket: request.ticket, page };
            return cx.spawn(state.partition, work);
        }
        // Only a move can be refused here. A client's upsert always passes, and earns moves credit.
        if !self.move_throttle.admits(cx, state, &request.action) {
            return cx.respond(request.ticket, ItemResponse::Refused(Refusal::Overloaded));
        }
        self.directory_owner.handle_request(cx, request, patience);
    }

    pub fn handle_page(&mut self, ticket: ItemTicket, page: IdPage) {
        self.directory_owner.answer_once_confirmed(ticket, ItemResponse::Listed(page));
    }

    pub fn handle_looked_up(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        dir_entries: Vec<(u64, Result<Option<DirectoryEntry>>)>,
    ) {
        for (id, dir_entry) in dir_entries {
            self.directory_owner.handle_looked_up(cx, state, &mut self.proposals, id, dir_entry);
        }
    }

    pub fn handle_batch(
        &mut self,
        cx: &WriteContext,
        state: &PartitionState,
        from: PartitionId,
        batch: OutboxBatch,
    ) {
        self.outbox_sender.handle_batch(cx, state, &mut self.proposals, from, batch);
    }

    pub fn handle_ack(
        &mut self,
        cx: &mut WriteContext,
        state: &PartitionState,
        from: PartitionId,
        ack: OutboxAck,
    ) {
        self.outbox_sender.handle_ack(
            cx,
            state,
            &self.directory_owner,
            &mut self.proposals,
            from,
            ack,
        );
    }

    pub fn handle_neighbours(
        &mut self,
        cx: &WriteContext,
        state: &PartitionState,
        ticket: LinkingTicket,
        found: Option<Vec<LinkCandidate>>,
    ) {
        self.linking.handle_neighbours(cx, state, &mut self.proposals, ticket, found);
    }

    pub fn linking_backlog(&self) -> usize {
        self.linking.backlog()
    }

    /// Speeds up all background work for a check, and returns whether none is left.
    pub fn drain(&mut self, state: &PartitionState, now: Moment) -> bool {
        self.reclaim_scheduler.hurry(now);
        self.proposals.is_idle() && state.is_at_rest() && self.orphans.are_none(state)
    }

    /// Does the turn's work. If that proposes a log entry, returns the entry's index and the writes
    /// that it begins.
    pub fn poll(
        &mut self,
        cx: &mut WriteContext,
        groups: &mut Groups,
        state: &PartitionState,
    ) -> Option<(u64, Vec<ItemTicket>)> {
        self.donor.poll(
            cx,
            state,
            &mut self.directory_owner,
            &mut self.proposals,
            self.leader_epoch,
        );
        self.directory_owner.poll(cx, groups, state, &mut self.proposals, self.leader_epoch);
        self.outbox_sender.poll(cx, state, self.settled);
        self.linking.poll(cx, state);
        self.back_edges.poll(cx, state, &mut self.proposals);
        self.reclaim_scheduler.poll(cx, state, &mut self.proposals);
        self.orphans.poll(
            cx,
            state,
            &mut self.proposals,
            self.reclaim_scheduler.is_hurried(cx.now),
        );
        self.mover.poll(cx, state, self.leader_epoch);
        self.proposals.flush(cx, groups, state.partition)
    }
}
