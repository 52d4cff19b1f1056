//! The calls by which a host sets an engine up, and tells it of messages and the time.

use std::collections::VecDeque;
use std::sync::Arc;

use trellis_store::{BlockCache, InlineGrantors};
use trellis_types::timing::LEASE;
use trellis_types::{ClockReading, CollectionId, Moment, ServerId};

use super::Engine;
use super::load::Load;
use crate::baton::Baton;
use crate::baton::message::{MessageBody, News, SearchMessage, SearchTicket, ThreadId};
use crate::consistency::lease_checks::{Decided, LeaseChecks, Waiter};
use crate::consistency::probes::Probes;
use crate::io::{Output, WorkCounts};
use crate::request::{Answer, SearchError};
use crate::schedule::coordinator::{Coordinator, Overdue};
use crate::schedule::job::Job;
use crate::schedule::scheduler::{Scheduler, State};
use crate::schedule::shares::{KeyTag, KeyTags};
use crate::schedule::slices::Walker;
use crate::schedule::timers::Timer;
use crate::view::View;

impl Engine {
    /// `first_ticket` should be random, so that a baton from before a restart matches no search.
    pub fn new(me: ThreadId, first_ticket: u64) -> Self {
        Self {
            me,
            next_ticket: first_ticket,
            scheduler: Scheduler::default(),
            coordinator: Coordinator::new(me.server),
            walker: Walker::new(me.server, None),
            jobs: None,
            workers: 0,
            work: WorkCounts::default(),
            lease_checks: LeaseChecks::new(me, first_ticket),
            load: Load::default(),
            outputs: VecDeque::new(),
        }
    }

    /// Leaves the engine's jobs to the host, which [takes](Self::poll_job) each and gives it back to
    /// [`Self::finish_job`]. The host has so many `workers` for them, besides the engine's thread.
    pub fn lending(mut self, workers: usize) -> Self {
        self.scheduler.queue.max_long = Some(workers.max(1));
        (self.jobs, self.workers) = (Some(VecDeque::new()), workers);
        self
    }

    /// Measures the records that are in the host's cache without asking for them.
    pub fn with_cache(mut self, cache: Arc<BlockCache>) -> Self {
        self.walker.cache = Some(cache);
        self
    }

    /// Shares rounds of probes with the server's other threads.
    pub fn with_probes(mut self, probes: Arc<Probes>) -> Self {
        self.lease_checks.probes = probes;
        self
    }

    /// Shares the thread out between these keys.
    pub fn with_keys(mut self, keys: KeyTags) -> Self {
        self.scheduler.keys = keys;
        self
    }

    /// Drops the batons that arrive while about this many bytes of them are queued.
    pub fn with_queue_bytes(mut self, bytes: usize) -> Self {
        self.scheduler.max_bytes = Some(bytes);
        self
    }

    /// Sets how many edges a walk follows before it is suspended. Tests use very small slices.
    pub fn with_slice(mut self, edges: usize) -> Self {
        self.walker.slice_edges = Some(edges.max(1));
        self
    }

    /// Starts no second baton for a search that is only slow. That is for tests which time a search by its
    /// trace, since a trace does not say when its baton began.
    pub fn stop_hedging(&mut self) {
        self.coordinator.may_hedge = false;
    }

    /// Queues a baton, or deals with any other message at once. Returns false if there is no room
    /// for the baton. Its coordinator will then send another.
    pub fn handle_message(&mut self, view: &View, mut message: SearchMessage, now: Moment) -> bool {
        if let Some(to) = message.forward_to.take() {
            self.outputs.push_back(Output::Send { to, message });
            return true;
        }
        // A server that answers probes may still be unable to finish a visit.
        let is_of_search = matches!(message.body, MessageBody::Baton(_) | MessageBody::News { .. });
        if is_of_search
            && message.sender != self.me.server
            && view.loads.contains_key(&message.sender)
        {
            self.coordinator.detector.hear(message.sender, message.backlog, now);
        }
        match message.body {
            MessageBody::Baton(sent) => {
                let mut baton = Box::new(sent.unpack());
                if !self.scheduler.has_room_for_baton(self.client_of(&baton)) {
                    return false;
                }
                let timers = &mut self.scheduler.timers;
                baton.visit.first_round =
                    Some(self.lease_checks.arrive(baton.query.collection, timers, now));
                self.scheduler.add(State::Arrived(baton, message.bytes), now);
            }
            MessageBody::News { ticket, news: News::HandedOff(to) } if to == message.sender => {
                self.coordinator.record_progress(ticket, to, &mut self.scheduler.timers, now)
            }
            MessageBody::News { ticket, news } => self.handle_news(ticket, news, now),
            MessageBody::Probe { from, round } => {
                let reading = ClockReading { server: self.me.server, boot: view.boot_id, at: now };
                self.send(view, from, MessageBody::Reading { round, reading });
            }
            MessageBody::Reading { round, reading } => {
                let sleepers = self.lease_checks.probes.handle_reading(round, reading, now);
                let others = sleepers.into_iter().filter(|&thread| thread != self.me.thread);
                self.outputs.extend(others.map(|thread| Output::Wake { thread }));
                self.scheduler.timers.hasten(Timer::Leases, now);
            }
            MessageBody::ProbeKey(_) => {}
        }
        true
    }

    /// Confirms the leases of replicas that the host reads by itself, in the same rounds of probes as visits do.
    /// Exactly one [`Output::Answer`] with the returned ticket will follow, which is an error unless they were good.
    pub fn confirm_leases(
        &mut self,
        view: &View,
        collection: CollectionId,
        leases: Vec<InlineGrantors>,
        now: Moment,
    ) -> SearchTicket {
        let (mut baton, ticket) = (Baton::default(), self.issue_ticket(KeyTag::default()));
        (baton.query.ticket, baton.query.collection) = (ticket, collection);
        (baton.visit.leases_used, baton.progress.time_left) = (leases, LEASE);
        self.lease_checks.add(&mut baton, view, &mut self.scheduler.timers, now);
        if self.lease_checks.await_check(&baton, Waiter::Host).is_none() {
            self.tell_host(ticket, true);
        }
        ticket
    }

    fn tell_host(&mut self, ticket: SearchTicket, has_passed: bool) {
        let result = has_passed.then(Answer::default).ok_or(SearchError::DeadlineExceeded);
        self.outputs.push_back(Output::Answer { ticket, result });
    }

    /// The connection to `server` has broken, so batons that it held are unlikely to come back.
    pub fn handle_peer_lost(&mut self, view: &View, server: ServerId, now: Moment) {
        self.coordinator.record_lost(server, &mut self.scheduler.timers, now);
        self.lease_checks.handle_peer_lost(server, &mut self.scheduler.timers, now);
        self.handle_timeout(view, now);
    }

    pub fn handle_timeout(&mut self, view: &View, now: Moment) {
        if self.lease_checks.has_news() {
            self.review_leases(view, now);
        }
        self.note_lateness(now - self.scheduler.timers.next(), now);
        while let Some(timer) = self.scheduler.timers.pop_due(now) {
            match timer {
                Timer::Visit(number) => _ = self.advance(view, number, now),
                Timer::Leases => self.review_leases(view, now),
                Timer::Search(ticket) => self.handle_overdue(view, ticket, now),
            }
        }
    }

    /// Releases what has waited for checks that are now decided, and sends a round if one is due.
    fn review_leases(&mut self, view: &View, now: Moment) {
        for Decided { id, search, waiters, has_passed } in self.lease_checks.review(view, now) {
            if waiters.host {
                self.tell_host(search, has_passed);
            }
            if let Some(coordinator) = waiters.coordinator {
                let news =
                    if has_passed { News::Confirmed(id) } else { News::Abandoned(self.me.server) };
                self.tell(view, coordinator, search, news, now);
            }
            if let Some(visit) = waiters.baton.filter(|&n| self.scheduler.get_mut(n).is_some()) {
                self.advance(view, visit, now);
            }
        }
        if let Some((round, servers)) =
            self.lease_checks.probes.poll_round(self.me.server, view, now)
        {
            for server in servers {
                let to = ThreadId { server, thread: self.me.thread };
                self.send(view, to, MessageBody::Probe { from: self.me, round });
            }
        }
        self.lease_checks.set_timer(&mut self.scheduler.timers, now);
    }

    fn handle_overdue(&mut self, view: &View, ticket: SearchTicket, now: Moment) {
        let is_behind = self.is_behind(self.scheduler.queue_wait(now), now);
        match self.coordinator.overdue(ticket, view, is_behind, &mut self.scheduler.timers, now) {
            None => {}
            Some(Overdue::Restart(baton)) => self.pass_or_queue(view, baton, now),
            Some(Overdue::Expired(ended)) => self.answer(ended, now),
        }
    }

    /// Whether [`Self::run_next`] has anything to do.
    pub fn has_work(&self) -> bool {
        self.scheduler.queue.next_flow().is_some()
    }

    /// Whether the next piece may take milliseconds.
    pub fn is_next_long(&self) -> bool {
        self.scheduler.queue.next_flow().is_some_and(|(class, _)| class.is_long())
    }

    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.as_mut()?.pop_front()
    }

    /// What the engine's own thread runs jobs with.
    pub fn walker(&mut self) -> &mut Walker {
        &mut self.walker
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Moment {
        self.scheduler.timers.next()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn endpoint(&self) -> ThreadId {
        self.me
    }

    pub fn work(&self) -> WorkCounts {
        self.work
    }

    pub(super) fn issue_ticket(&mut self, key: KeyTag) -> SearchTicket {
        self.next_ticket = self.next_ticket.wrapping_add(1);
        self.scheduler.keys.ticket(self.next_ticket, key)
    }

    pub(super) fn client_of(&self, baton: &Baton) -> Option<KeyTag> {
        baton.is_for_client().then(|| self.key_of(baton.query.ticket))
    }

    pub(super) fn key_of(&self, ticket: SearchTicket) -> KeyTag {
        self.scheduler.keys.of(ticket)
    }
}
