//! The duties of a partition's leader. It alone decides; all replicas apply what it proposes.
//!
//! Nothing here is replicated or durable. A new leader finds all unfinished work in the state:
//! letters in the outboxes, fresh and frayed vertices, open sweeps.
//!
//! - **Writes.** The `registrar` takes the orders for its ids, and the `courier` carries the mail.
//! - **Edges.** `wiring` finds a new vertex's, `linking` places those that lead back to it, and
//!   `strays` looks for vertices that nothing leads to.
//! - **Deletes.** `upkeep` paces the rounds that free their slots.
//! - **Growth.** The `giver` hands ids to new partitions, the `mover` sends vectors to new homes,
//!   and `ration` keeps moves and clients from starving each other.
//!
//! All of them put their commands in `proposals`, which ends each turn with at most one entry.

mod courier;
mod giver;
mod linking;
mod mover;
mod proposals;
mod ration;
mod registrar;
mod strays;
mod upkeep;
mod wiring;

use std::time::Duration;

use trellis_consensus::{Groups, ReadId};
use trellis_search::Neighbour;
use trellis_store::Result;
use trellis_types::{Moment, PartitionId, Stage};

use self::courier::Courier;
use self::giver::Giver;
use self::linking::Linking;
use self::mover::Mover;
pub(crate) use self::mover::{Inspection, Misplaced, Shipment};
use self::proposals::Proposals;
use self::ration::Ration;
use self::registrar::Registrar;
use self::strays::Strays;
use self::upkeep::Upkeep;
use self::wiring::Wiring;
pub use self::wiring::WiringTicket;
use crate::context::Context;
use crate::job::Work;
use crate::message::{Action, Order, Ticket, Verdict};
use crate::state::{Event, Listing, Parcel, Receipt, State};
use crate::{IdPage, Refusal, RequestId};

pub(crate) struct Leader {
    /// Tells this leader's jobs from those of an earlier one on the same server.
    pub reign: u64,
    settled: u64,
    proposals: Proposals,
    ration: Ration,
    registrar: Registrar,
    courier: Courier,
    wiring: Wiring,
    linking: Linking,
    upkeep: Upkeep,
    strays: Strays,
    mover: Mover,
    giver: Giver,
}

impl Leader {
    /// `state` must hold everything that earlier leaders committed.
    pub fn new(cx: &mut Context, state: &State) -> Self {
        let mut leader = Self {
            reign: cx.number(),
            settled: 0,
            proposals: Proposals::default(),
            ration: Ration::default(),
            registrar: Registrar::default(),
            courier: Courier::default(),
            wiring: Wiring::new(state),
            linking: Linking::default(),
            upkeep: Upkeep::new(state, cx.now),
            strays: Strays::new(state, cx.now),
            mover: Mover::new(state),
            giver: Giver::new(),
        };
        leader.handle_layout(state);
        leader
    }

    /// Hands back every order that is certain not to be in the log.
    pub fn abdicate(self, cx: &mut Context) {
        for ticket in self.registrar.tickets().chain(self.proposals.tickets()) {
            cx.verdict(ticket, Verdict::NotTaken);
        }
        self.courier.abdicate(cx);
    }

    pub fn handle_applied(&mut self, cx: &mut Context, state: &State, events: &[Event]) {
        self.proposals.handle_applied(state.applied);
        for event in events {
            match *event {
                Event::Intended { id, .. } => self.registrar.handle_intended(id),
                Event::Finished { id } => {
                    self.courier.handle_finished(cx, id);
                    self.registrar.handle_finished(id);
                }
                Event::Posted { to } => self.courier.handle_posted(to),
                Event::Delivered { from } => self.courier.owe_receipt(state, from),
                Event::Inserted(vertex) => self.wiring.handle_inserted(vertex),
                Event::Frayed(vertex) => self.wiring.handle_frayed(vertex),
                Event::Wired(vertex) => self.wiring.handle_wired(vertex),
                Event::Linked => self.linking.handle_linked(),
            }
        }
    }

    /// The state has a new layout.
    pub fn handle_layout(&mut self, state: &State) {
        self.mover.follow_layout(state, &mut self.proposals);
    }

    pub fn handle_inspected(
        &mut self,
        cx: &mut Context,
        state: &State,
        found: Result<Vec<Misplaced>>,
    ) {
        self.mover.handle_inspected(cx, state, found);
    }

    pub fn handle_excerpt(
        &mut self,
        cx: &mut Context,
        state: &State,
        listings: Result<Vec<(u64, Listing)>>,
    ) {
        self.giver.handle_read(cx, state, &mut self.proposals, listings);
    }

    pub fn handle_shipped(&mut self, cx: &Context, request: RequestId, unsaved: &[u64]) {
        self.mover.handle_shipped(cx, request, unsaved);
    }

    pub fn finished_stage(&self, state: &State) -> Option<Stage> {
        self.mover.finished(state, self.settled)
    }

    /// Some partition has a new leader.
    pub fn handle_elected(&mut self, partition: PartitionId) {
        self.courier.handle_elected(partition);
    }

    pub fn handle_settled(&mut self, index: u64) {
        self.settled = self.settled.max(index);
    }

    pub fn handle_readable(&mut self, cx: &mut Context, read: ReadId) {
        self.registrar.handle_readable(cx, read);
    }

    pub fn handle_order(
        &mut self,
        cx: &mut Context,
        state: &State,
        order: Order,
        patience: Duration,
    ) {
        if let Action::List { from, shares } = order.action {
            if !state.has_whole_share(shares) {
                return cx.verdict(order.ticket, Verdict::NotTaken);
            }
            let writing = state.ledger.intents.range(from..).map(|(&id, i)| (id, !i.is_delete));
            let page = state.directory.page(from, writing);
            let work = Work::List { reign: self.reign, ticket: order.ticket, page };
            return cx.spawn(state.partition, work);
        }
        if !self.ration.admits(cx, state, &order.action) {
            return cx.verdict(order.ticket, Verdict::Refused(Refusal::Overloaded));
        }
        self.registrar.handle_order(cx, order, patience);
    }

    pub fn handle_page(&mut self, ticket: Ticket, page: IdPage) {
        self.registrar.answer_once_confirmed(ticket, Verdict::Listed(page));
    }

    pub fn handle_looked_up(
        &mut self,
        cx: &mut Context,
        state: &State,
        listings: Vec<(u64, Result<Option<Listing>>)>,
    ) {
        for (id, listing) in listings {
            self.registrar.handle_looked_up(cx, state, &mut self.proposals, id, listing);
        }
    }

    pub fn handle_parcel(
        &mut self,
        cx: &Context,
        state: &State,
        from: PartitionId,
        parcel: Parcel,
    ) {
        self.courier.handle_parcel(cx, state, &mut self.proposals, from, parcel);
    }

    pub fn handle_receipt(
        &mut self,
        cx: &mut Context,
        state: &State,
        from: PartitionId,
        receipt: Receipt,
    ) {
        self.courier.handle_receipt(cx, state, &self.registrar, &mut self.proposals, from, receipt);
    }

    pub fn handle_neighbours(
        &mut self,
        cx: &Context,
        state: &State,
        ticket: WiringTicket,
        found: Option<Vec<Neighbour>>,
    ) {
        self.wiring.handle_neighbours(cx, state, &mut self.proposals, ticket, found);
    }

    pub fn wiring_backlog(&self) -> usize {
        self.wiring.backlog()
    }

    /// Hurries all background work, and says whether none is left.
    pub fn drain(&mut self, state: &State, now: Moment) -> bool {
        self.upkeep.hurry(now);
        self.proposals.is_idle() && state.is_at_rest() && self.strays.are_none(state)
    }

    /// If it proposed an entry, returns its index and the writes that it begins.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        groups: &mut Groups,
        state: &State,
    ) -> Option<(u64, Vec<Ticket>)> {
        self.giver.poll(cx, state, &mut self.registrar, &mut self.proposals, self.reign);
        self.registrar.poll(cx, groups, state, &mut self.proposals, self.reign);
        self.courier.poll(cx, state, self.settled);
        self.wiring.poll(cx, state);
        self.linking.poll(cx, state, &mut self.proposals);
        self.upkeep.poll(cx, state, &mut self.proposals);
        self.strays.poll(cx, state, &mut self.proposals, self.upkeep.is_hurried(cx.now));
        self.mover.poll(cx, state, self.reign);
        self.proposals.flush(cx, groups, state.partition)
    }
}
