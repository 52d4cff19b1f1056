//! The whole write path of one server: its replicas, its gateway, and the checks that it runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trellis_consensus::{Groups, ReadId};
use trellis_search::Neighbour;
use trellis_store::{Gate, SharedIndex};
use trellis_types::{CollectionId, Moment, PartitionId, ServerId};

use crate::check::Check;
use crate::context::Context;
use crate::gateway::Gateway;
use crate::job::Asker;
use crate::leader::Leader;
use crate::message::{Note, Ticket, Verdict};
use crate::replica::Replica;
use crate::state::State;
use crate::{
    Capture, Checkpoint, Done, Error, Figures, Layout, Message, Output, Progress, Reply, RequestId,
    Stored, Topology, WiringTicket, Write,
};

/// However slow the pace is meant to be, a generation must end.
const MIN_MOVES_PER_S: u32 = 20;
const MAX_CHECKS: usize = 16;

/// A state machine with no I/O of its own. Give it a turn's events, and then [`poll`](Self::poll).
pub struct Partitions {
    cx: Context,
    layouts: BTreeMap<CollectionId, Arc<Layout>>,
    replicas: BTreeMap<PartitionId, Replica>,
    gateway: Gateway,
    checks: Vec<Check>,
}

/// What the server holds and believes.
impl Partitions {
    /// `seed` must differ from run to run, so that no answer to an earlier run is mistaken.
    pub fn new(me: ServerId, seed: u64) -> Self {
        Self {
            cx: Context::new(me, seed),
            layouts: BTreeMap::new(),
            replicas: BTreeMap::new(),
            gateway: Gateway::default(),
            checks: Vec::new(),
        }
    }

    /// Limits how fast this server's leaders, together, move vectors to new homes.
    pub fn pace_moves(&mut self, moves_per_s: u32) {
        self.cx.move_interval = Duration::from_secs(1) / moves_per_s.max(MIN_MOVES_PER_S);
    }

    /// Adds a collection, or takes it to a later stage. Every server needs every collection,
    /// whether or not it holds a replica.
    pub fn add_collection(&mut self, layout: Arc<Layout>) {
        let is_same = |other: &Layout| other.collection == layout.collection;
        for replica in self.replicas.values_mut().filter(|replica| is_same(&replica.state.layout)) {
            replica.set_layout(layout.clone());
        }
        for check in self.checks.iter_mut().filter(|check| is_same(&check.layout)) {
            check.set_layout(&mut self.cx, layout.clone());
        }
        self.gateway.set_layout(&layout);
        self.cx.resume_soon();
        self.layouts.insert(layout.collection, layout);
    }

    /// Drops the collection's replicas, and ends the requests that wait for it.
    pub fn remove_collection(&mut self, collection: CollectionId) {
        let Some(layout) = self.layouts.remove(&collection) else { return };
        let own = self.replicas.iter().filter(|(_, r)| r.state.layout.collection == collection);
        for partition in own.map(|(&partition, _)| partition).collect::<Vec<_>>() {
            self.remove(partition);
        }
        self.gateway.forget(&mut self.cx, &layout);
        for check in self.checks.extract_if(.., |check| check.layout.collection == collection) {
            self.cx.reply(check.request, Reply::Failed(Error::NoSuchCollection));
        }
    }

    pub fn set_topology(&mut self, topology: Topology) {
        for partition in self.cx.atlas.elected_in(&topology) {
            let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
            leaders.for_each(|leader| leader.handle_elected(partition));
        }
        let failed = self.cx.atlas.failed_in(&topology);
        self.cx.atlas.set_topology(topology, self.cx.now);
        self.gateway.abandon(&mut self.cx, &failed);
        self.cx.resume_soon();
    }

    /// Starts or replaces a replica, from a checkpoint of the log up to `index`.
    pub fn start(
        &mut self,
        collection: CollectionId,
        partition: PartitionId,
        index: u64,
        stored: Stored,
    ) {
        self.remove(partition);
        if let Some(layout) = self.layouts.get(&collection) {
            let replica = Replica::new(&mut self.cx, partition, layout.clone(), index, stored);
            self.replicas.insert(partition, replica);
        }
    }

    pub fn remove(&mut self, partition: PartitionId) {
        if let Some(mut replica) = self.replicas.remove(&partition) {
            // Search threads may hold on to the index, which no write will reach any more.
            replica.state.index.set_lease_until(Moment::ZERO);
            replica.step_down(&mut self.cx);
        }
    }

    /// What searches read. It is a new one after each [`start`](Self::start).
    pub fn index(&self, partition: PartitionId) -> Option<&Arc<SharedIndex>> {
        self.replicas.get(&partition).map(|replica| &replica.state.index)
    }

    /// Any call that changes an index closes this. The host opens it again, once for many calls.
    pub fn gate(&self) -> &Arc<Gate> {
        &self.cx.gate
    }

    pub fn figures(&self, partition: PartitionId) -> Option<Figures> {
        self.replicas.get(&partition).map(Replica::figures)
    }

    /// `None` unless the replica leads.
    pub fn progress(&self, partition: PartitionId) -> Option<Progress> {
        self.replicas.get(&partition)?.progress()
    }

    /// Whether enough has changed for a checkpoint to be worth its cost.
    pub fn checkpoint_due(&self, partition: PartitionId) -> bool {
        self.replicas.get(&partition).is_some_and(|replica| replica.saver.is_due(&replica.state))
    }

    /// A measure of the RAM that a checkpoint would free, and of the replaying that it would save.
    pub fn unsaved_bytes(&self, partition: PartitionId) -> u64 {
        let replica = self.replicas.get(&partition);
        replica.map_or(0, |replica| replica.saver.unsaved_bytes(&replica.state))
    }

    /// Begins a checkpoint, unless one is under way. `afresh`, it needs no earlier layer of the graph.
    pub fn capture(&mut self, partition: PartitionId, afresh: bool) -> Option<Capture> {
        let replica = self.replicas.get_mut(&partition)?;
        replica.saver.capture(&replica.state, afresh)
    }

    /// Begins to switch to the checkpoint's files, and free what it saved. `None` if it failed.
    pub fn finish_checkpoint(&mut self, partition: PartitionId, checkpoint: Option<Checkpoint>) {
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.saver.finish(&mut replica.state, checkpoint);
        }
    }
}

/// Requests. Each gets exactly one [`Output::Reply`], by the end of its time-out.
impl Partitions {
    pub fn write(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        writes: Vec<Write>,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            this.gateway.write(&mut this.cx, request, &layout, writes, now + timeout)
        });
    }

    /// Each id is read linearizably.
    pub fn get(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        ids: Vec<u64>,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            this.gateway.get(&mut this.cx, request, &layout, ids, now + timeout)
        });
    }

    /// The page has every id in its range that lives from the request until the reply.
    pub fn list(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        from: u64,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            this.gateway.list(&mut this.cx, request, &layout, from, now + timeout);
            Ok(())
        });
    }

    /// Waits for the collection's backlogs to drain, and audits its graph.
    pub fn check(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        timeout: Duration,
        now: Moment,
    ) {
        self.take(request, collection, now, |this, layout| {
            if this.checks.len() >= MAX_CHECKS {
                return Err(Error::Overloaded);
            }
            this.checks.push(Check::new(&mut this.cx, request, layout, now + timeout));
            Ok(())
        });
    }

    /// Whether a client's write or get has yet to be answered.
    pub fn has_requests(&self) -> bool {
        self.gateway.has_requests()
    }

    fn take(
        &mut self,
        request: RequestId,
        collection: CollectionId,
        now: Moment,
        begin: impl FnOnce(&mut Self, Arc<Layout>) -> Result<(), Error>,
    ) {
        self.cx.note_event(now);
        let layout = self.layouts.get(&collection).cloned().ok_or(Error::NoSuchCollection);
        if let Err(error) = layout.and_then(|layout| begin(self, layout)) {
            self.cx.reply(request, Reply::Failed(error));
        }
    }
}

/// What the partitions' Raft groups report, in their order.
impl Partitions {
    /// Applies a committed entry. Searches see it on return.
    pub fn apply(&mut self, partition: PartitionId, index: u64, entry: &[u8], now: Moment) {
        self.cx.note_event(now);
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.apply(&mut self.cx, index, entry);
        }
    }

    /// The replica leads, and has applied all that earlier leaders committed.
    pub fn handle_leading(&mut self, partition: PartitionId, now: Moment) {
        self.cx.note_event(now);
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.step_down(&mut self.cx);
            replica.leader = Some(Leader::new(&mut self.cx, &replica.state));
            self.cx.atlas.learn_leader(partition, self.cx.me);
        }
    }

    pub fn handle_deposed(&mut self, partition: PartitionId) {
        self.cx.resume_soon();
        if let Some(replica) = self.replicas.get_mut(&partition) {
            replica.step_down(&mut self.cx);
        }
    }

    /// No replica will ever again answer a search without the entries up to `index`.
    pub fn handle_settled(&mut self, partition: PartitionId, index: u64) {
        self.cx.resume_soon();
        if let Some((leader, state, _)) = self.leading(partition) {
            state.index.raise_settled(index);
            leader.handle_settled(index);
        }
    }

    pub fn handle_readable(&mut self, partition: PartitionId, read: ReadId) {
        self.cx.resume_soon();
        if let Some((leader, _, cx)) = self.leading(partition) {
            leader.handle_readable(cx, read);
        }
    }
}

/// The other events, and the end of a turn.
impl Partitions {
    pub fn handle_message(&mut self, from: ServerId, message: Message, now: Moment) {
        self.cx.note_event(now);
        for note in message.0 {
            self.handle_note(from, note);
        }
    }

    pub fn handle_done(&mut self, done: Done, now: Moment) {
        self.cx.note_event(now);
        if let Some(replica) = self.replicas.get_mut(&done.partition) {
            replica.handle_done(&mut self.cx, done.product);
        }
    }

    /// Every wiring search must end here, with no neighbours if it failed.
    pub fn handle_neighbours(&mut self, ticket: WiringTicket, found: Vec<Neighbour>, now: Moment) {
        self.cx.note_event(now);
        if let Some((leader, state, cx)) = self.leading(ticket.partition) {
            leader.handle_neighbours(cx, state, ticket, &found);
        }
    }

    /// Proposes and sends what the turn's events call for. Drain `groups` afterwards.
    pub fn poll(&mut self, groups: &mut Groups, now: Moment) -> Vec<Output> {
        self.cx.begin_poll(now);
        for shipment in std::mem::take(&mut self.cx.shipments) {
            self.gateway.ship(&mut self.cx, shipment);
        }
        self.gateway.poll(&mut self.cx);
        self.checks.retain_mut(|check| {
            let reply = check.poll(&mut self.cx);
            reply.map(|reply| self.cx.reply(check.request, reply)).is_none()
        });
        self.handle_loopback();
        for (request, unsaved) in self.gateway.take_shipped() {
            let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
            leaders.for_each(|leader| leader.handle_shipped(&self.cx, request, &unsaved));
        }
        let leaders = self.replicas.values().filter_map(|replica| replica.leader.as_ref());
        self.cx.wiring_backlog = leaders.map(|leader| leader.wiring_backlog()).sum();
        for replica in self.replicas.values_mut() {
            replica.poll(&mut self.cx, groups);
        }
        self.handle_loopback();
        self.cx.end_poll()
    }

    /// When to poll again if nothing happens first.
    pub fn next_timeout(&self) -> Moment {
        self.cx.wake()
    }

    fn handle_loopback(&mut self) {
        while let Some(note) = self.cx.loopback.pop_front() {
            self.cx.resume_soon();
            self.handle_note(self.cx.me, note);
        }
    }

    fn handle_note(&mut self, sender: ServerId, note: Note) {
        match note {
            Note::Order { partition, order, patience } => match self.leading(partition) {
                Some((leader, state, cx)) => leader.handle_order(cx, state, order, patience),
                None => {
                    self.redirect(sender, partition);
                    self.cx.verdict(order.ticket, Verdict::NotTaken);
                }
            },
            Note::Fetch { partition, number, id, listing } => {
                let ticket = Ticket { gateway: sender, number };
                match self.replicas.get_mut(&partition) {
                    Some(replica) => replica.handle_fetch(&mut self.cx, ticket, id, listing),
                    None => {
                        self.redirect(sender, partition);
                        self.cx.verdict(ticket, Verdict::Fetched(None));
                    }
                }
            }
            Note::Verdict { number, verdict } => {
                self.gateway.handle_verdict(&mut self.cx, number, verdict)
            }
            Note::Parcel { from, to, parcel } => {
                self.cx.atlas.hear_from_leader(from, sender);
                match self.leading(to) {
                    Some((leader, state, cx)) => leader.handle_parcel(cx, state, from, parcel),
                    None => self.redirect(sender, to),
                }
            }
            Note::Receipt { from, to, receipt } => {
                if let Some((leader, state, cx)) = self.leading(to) {
                    leader.handle_receipt(cx, state, from, receipt);
                }
            }
            Note::Redirect { partition, leader } => {
                self.cx.atlas.redirect(partition, sender, leader);
            }
            Note::Congestion { partition, backlog } => {
                self.gateway.handle_congestion(&mut self.cx, partition, backlog);
            }
            Note::Question { partition, attempt, question } => {
                if question.is_for_leader() && self.leading(partition).is_none() {
                    self.redirect(sender, partition);
                }
                if let Some(replica) = self.replicas.get_mut(&partition) {
                    replica.handle_question(
                        &mut self.cx,
                        Asker { server: sender, attempt },
                        question,
                    );
                }
            }
            Note::Finding { partition, attempt, finding } => {
                if let Some(check) = self.checks.iter_mut().find(|check| check.attempt == attempt) {
                    check.handle_finding(&mut self.cx, sender, partition, finding);
                }
            }
        }
    }

    fn leading(&mut self, partition: PartitionId) -> Option<(&mut Leader, &State, &mut Context)> {
        let replica = self.replicas.get_mut(&partition)?;
        Some((replica.leader.as_mut()?, &replica.state, &mut self.cx))
    }

    fn redirect(&mut self, sender: ServerId, partition: PartitionId) {
        let leader = self.cx.atlas.reported_leader(partition);
        self.cx.send(sender, Note::Redirect { partition, leader });
    }
}
