//! A search from top to bottom, as one search thread's state machine.
//!
//! A thread coordinates the searches that it receives, and works on each baton that visits it.
//! Whatever must wait does so in the [scheduler](crate::schedule::scheduler). The functions below are in the
//! order in which a search meets them. From `pass`, a baton goes round to `visit` again, here or on
//! another server, until no server is worth a hand-off.
//!
//! `load` has what a busy thread does, `reports` what threads tell each other, and `host` the rest
//! of the calls by which a host runs the engine.

mod host;
mod load;
mod reports;

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use trellis_types::misfit::contain_request;
use trellis_types::{Moment, ServerId};

use self::load::Load;
use crate::baton::message::{MessageBody, News, SearchTicket, ThreadId};
use crate::baton::wire::WireBaton;
use crate::baton::{Baton, Visit};
use crate::consistency::lease_checks::{LeaseChecks, Waiter};
use crate::consistency::provisional::{self, BatonStep};
use crate::handoff::route::next_stop;
use crate::io::{Output, Read, RecordReadId, WorkCounts};
use crate::request::{EngineRequest, Reason, SearchError};
use crate::rerank::{Need, Reranking};
use crate::schedule::coordinator::{Coordinator, Ended};
use crate::schedule::job::{FinishedJob, Job, Outcome, Task};
use crate::schedule::scheduler::{Scheduler, State, Waiting};
use crate::schedule::slices::{self, SlicedWalk, Walker};
use crate::view::{CollectionView, View};

/// One search thread's state. The host passes events in, calls [`Self::run_next`] while it has work,
/// and after each call drains [`Self::poll_output`].
pub struct Engine {
    me: ThreadId,
    next_ticket: u64,
    scheduler: Scheduler,
    coordinator: Coordinator,
    walker: Walker,
    /// The jobs for the host to take, unless the engine runs them itself.
    jobs: Option<VecDeque<Job>>,
    /// How many other threads run them, for each of the server's engines.
    workers: usize,
    work: WorkCounts,
    lease_checks: LeaseChecks,
    load: Load,
    outputs: VecDeque<Output>,
}

impl Engine {
    /// Queues a search that arrived at `now`, with this thread as its coordinator. Exactly one
    /// [`Output::Answer`] with the returned ticket will follow.
    pub fn search(&mut self, request: EngineRequest, now: Moment) -> SearchTicket {
        let ticket = self.issue_ticket(request.key);
        if self.lets_in(self.key_of(ticket), &request, now) {
            let first_round =
                self.lease_checks.arrive(request.collection, &mut self.scheduler.timers, now);
            self.scheduler.add(State::Requested(ticket, request, first_round), now);
        } else {
            self.outputs.push_back(Output::Answer { ticket, result: Err(SearchError::Overloaded) });
        }
        ticket
    }

    /// Takes up the next piece of work, which makes at most one [job](Job), and returns whose it was.
    pub fn run_next(&mut self, view: &View, now: Moment) -> Option<SearchTicket> {
        let number = self.scheduler.choose()?;
        Some(self.advance(view, number, now))
    }

    /// Takes a visit on from its state, because its turn has come or its timer has run out.
    fn advance(&mut self, view: &View, number: u64, now: Moment) -> SearchTicket {
        let Waiting { state, since, .. } = self.scheduler.take(number);
        let (ticket, waited) = (state.ticket(), now - since);
        match state {
            _ if state.baton().is_some_and(|baton| !self.is_wanted(baton)) => {}
            State::Requested(_, request, first_round) => {
                self.begin_search(view, ticket, request, (waited, first_round), now)
            }
            State::Arrived(baton, _) => self.receive(view, baton, waited, now),
            State::Walking(walk) => {
                if walk.baton().is_for_client() {
                    self.load.pace.begin_slice(since, now);
                }
                self.resume(view, number, walk, now);
            }
            State::Reading(reranking) => self.rerank(view, number, reranking, now),
            State::Resting(reranking) => self.work_on(view, number, Task::Rerank(reranking), now),
            State::Paused(mut baton) => {
                baton.spend(waited);
                self.pass_or_queue(view, baton, now);
            }
            State::Confirming(baton) => self.finish(view, baton, now),
        }
        ticket
    }

    /// Makes a search's baton, unless the search is shed. That is decided before the router is
    /// consulted, so it costs almost nothing.
    fn begin_search(
        &mut self,
        view: &View,
        ticket: SearchTicket,
        mut request: EngineRequest,
        (waited, first_round): (Duration, u64),
        now: Moment,
    ) {
        let is_admitted = self.admit_search(self.key_of(ticket), &mut request, waited, now);
        let collection = view.collections.get(&request.collection);
        let error = match collection.filter(|c| c.layout.router.dim() == request.vector.len()) {
            None => SearchError::UnknownCollection,
            Some(_) if !is_admitted => SearchError::Overloaded,
            Some(collection) => {
                let mut baton = Baton::for_hits(ticket, self.me, request, collection);
                baton.visit.first_round = Some(first_round);
                return self.start(view, baton, now);
            }
        };
        self.outputs.push_back(Output::Answer { ticket, result: Err(error) });
    }

    /// Sends a new baton to its first holder. That is usually this server, since clients route.
    fn start(&mut self, view: &View, mut baton: Baton, now: Moment) {
        self.coordinator.admit(&mut baton, view, &mut self.scheduler.timers, now);
        if let Some(baton) = self.pass(view, Box::new(baton), now) {
            self.visit(view, baton, now);
        }
    }

    /// Takes up a baton that has waited in the queue.
    fn receive(&mut self, view: &View, mut baton: Box<Baton>, waited: Duration, now: Moment) {
        baton.spend(waited);
        // If its time has run out, its coordinator has given up on it. Under overload, walking such
        // batons would make the next ones expire too.
        if baton.progress.time_left.is_zero() {
            return;
        }
        match self.admit_baton(&baton, waited, now) {
            true => self.visit(view, baton, now),
            false => self.reject(view, &baton, SearchError::Overloaded, now),
        }
    }

    /// Begins a baton's visit to this server, with the first slice of its walk.
    fn visit(&mut self, view: &View, mut baton: Box<Baton>, now: Moment) {
        let collection = view.collections.get(&baton.query.collection);
        let Some(collection) = collection.filter(|c| baton.is_well_formed(c.layout.router.dim()))
        else {
            return self.reject(view, &baton, SearchError::UnknownCollection, now);
        };
        if let Some(server) = self.diversion(view, collection, &baton, now) {
            baton.progress.detours.diverted_by.push(self.me.server);
            return self.hand_off(view, baton, server, now);
        }
        // This server cannot walk cells of a generation that it has yet to load.
        if baton.progress.walk.generation > collection.layout.version.generation {
            return self.abandon(view, &baton, now);
        }
        baton.progress.detours.diverted_by.clear();
        // A hedge that has been accepted is an ordinary baton from now on.
        baton.progress.is_spare = false;

        let allowance = self.allowance(view, &baton, now + baton.progress.time_left, now);
        let number = self.scheduler.new_number();
        self.work_on(view, number, Task::Begin(baton, allowance), now);
    }

    /// Runs another slice of a long walk. A client's walk ends by itself a little before its
    /// deadline. One that had no turn even then is dropped, because its coordinator has answered.
    fn resume(&mut self, view: &View, number: u64, walk: SlicedWalk, now: Moment) {
        if now < walk.deadline() {
            let allowance = self.allowance(view, walk.baton(), walk.deadline(), now);
            self.work_on(view, number, Task::Resume(walk, allowance), now);
        }
    }

    fn work_on(&mut self, view: &View, number: u64, task: Task, now: Moment) {
        let job = self.scheduler.begin_job(number, task, now);
        match &mut self.jobs {
            Some(jobs) => jobs.push_back(job),
            None => {
                let finished = job.run(&mut self.walker, view, now);
                self.finish_job(view, finished, now);
            }
        }
    }

    /// Begins to confirm the leases that a job has used. The visit goes on meanwhile.
    pub fn finish_job(&mut self, view: &View, finished: FinishedJob, now: Moment) {
        let FinishedJob { label, outcome, work, began, took, .. } = finished;
        self.work += work;
        self.scheduler.end_job(label, took);
        self.load.busy.add(took, now);
        match outcome {
            Outcome::Reranked(mut reranking, need) => {
                let baton = reranking.baton_mut();
                self.lease_checks.add(baton, view, &mut self.scheduler.timers, now);
                if baton.is_sifting() {
                    self.note_sifting(baton, began);
                    self.report_progress(view, baton, now);
                }
                self.supply(view, label.number, reranking, need, now);
            }
            Outcome::Suspended(walk) if label.is_new && !self.admit_long_walk(&walk, now) => {
                self.reject(view, walk.baton(), SearchError::Overloaded, now)
            }
            Outcome::Suspended(mut walk) => {
                if let Some(saved) = &mut walk.saved {
                    self.lease_checks.add(&mut saved.baton, view, &mut self.scheduler.timers, now);
                    self.report_progress(view, &saved.baton, now);
                }
                self.scheduler.put(label.number, State::Walking(walk), began);
            }
            Outcome::Lost(coordinator) => {
                self.tell(view, coordinator, label.ticket, News::Abandoned(self.me.server), now)
            }
            Outcome::Orphaned(baton) => {
                self.reject(view, &baton, SearchError::UnknownCollection, now)
            }
        }
    }

    /// Goes on with a reranking whose reads have ended, or are too late.
    fn rerank(&mut self, view: &View, number: u64, mut reranking: Box<Reranking>, now: Moment) {
        let Some(need) = contain_request(|| reranking.advance(&mut self.walker, now)) else {
            self.walker.reset();
            return self.abandon(view, reranking.baton(), now);
        };
        self.work += take(&mut self.walker.work);
        self.supply(view, number, reranking, need, now);
    }

    /// Gets a reranking what it needs, or ends the visit if that is nothing.
    fn supply(
        &mut self,
        view: &View,
        number: u64,
        reranking: Box<Reranking>,
        need: Need,
        now: Moment,
    ) {
        match need {
            Need::Reads(batch) => {
                let (began, ticket) = (reranking.began(), reranking.baton().query.ticket);
                self.outputs.extend(batch.into_iter().map(|(partition, record)| Output::Read {
                    id: RecordReadId { visit: number, partition, began, ticket },
                    record,
                }));
                return self.scheduler.put(number, State::Reading(reranking), now);
            }
            Need::Turn => {
                self.report_progress(view, reranking.baton(), now);
                return self.scheduler.put(number, State::Resting(reranking), now);
            }
            Need::Nothing => {}
        }
        self.note_reranked(&reranking, now);
        let has_failed_read = reranking.has_failed_read;
        let baton = reranking.end(now);
        if has_failed_read || baton.are_leases_confirmed() == Some(false) {
            self.abandon(view, &baton, now);
        } else {
            self.pass_or_queue(view, baton, now);
        }
    }

    pub fn handle_record(&mut self, view: &View, id: RecordReadId, read: Read, now: Moment) {
        self.work.reads += u64::from(matches!(read, Read::Fetched(_)));
        self.work.cache_hits += u64::from(matches!(read, Read::Cached(_)));
        // The reranking may have run out of time.
        let Some(State::Reading(reranking)) = self.scheduler.get_mut(id.visit) else { return };
        let is_last = contain_request(|| reranking.handle_read(read));
        if is_last != Some(false)
            && let State::Reading(mut reranking) = self.scheduler.take(id.visit).state
        {
            if is_last.is_none() {
                return self.abandon(view, reranking.baton(), now);
            }
            if reranking.is_long() {
                self.report_progress(view, reranking.baton(), now);
            }
            match reranking.is_long() && reranking.must_rest() {
                true => self.scheduler.put(id.visit, State::Resting(reranking), now),
                false => self.rerank(view, id.visit, reranking, now),
            }
        }
    }

    /// As [`Self::pass`], but another visit to this server waits for its turn. So thousands of
    /// searches that restart together do not keep the thread from its other work.
    fn pass_or_queue(&mut self, view: &View, baton: Box<Baton>, now: Moment) {
        if let Some(baton) = self.pass(view, baton, now) {
            self.report_hand_off(view, &baton, self.me.server, now);
            self.scheduler.add(State::Arrived(baton, 0), now);
        }
    }

    /// Sends the baton to where it has the most to gain, or ends the search. Returns the baton if
    /// its next walk is on this server.
    fn pass(&mut self, view: &View, mut baton: Box<Baton>, now: Moment) -> Option<Box<Baton>> {
        let Some(collection) = view.collections.get(&baton.query.collection) else {
            self.reject(view, &baton, SearchError::UnknownCollection, now);
            return None;
        };
        let turn = self.load.pace.turn(now);
        match self.next_step(view, collection, &mut baton, now) {
            None => self.finish(view, baton, now),
            Some(BatonStep::Go(_))
                if baton.progress.time_left <= baton.reserve_before_visit(turn) =>
            {
                baton.mark_partial(Reason::Deadline);
                self.finish(view, baton, now);
            }
            Some(BatonStep::Go(server)) if server == self.me.server => return Some(baton),
            Some(BatonStep::Go(server)) => self.hand_off(view, baton, server, now),
            Some(BatonStep::Stay) => self.visit(view, baton, now),
            Some(BatonStep::Pause) => self.scheduler.add(State::Paused(baton), now),
        }
        None
    }

    /// Decides where the baton goes next, or returns `None` if the search is over. A search walks
    /// on while there is enough to gain. It then resolves any overwrites that it has met, and
    /// begins again if those have left it with too few hits.
    fn next_step(
        &self,
        view: &View,
        collection: &CollectionView,
        baton: &mut Baton,
        now: Moment,
    ) -> Option<BatonStep> {
        slices::revise_plan(baton, collection);
        let (me, layout) = (self.me.server, &collection.layout);
        baton.extend_scan_if_crowded(layout);
        let detector = &self.coordinator.detector;
        let shunned = detector.ejected(now).chain(view.avoided());
        shunned.for_each(|server| baton.progress.detours.avoid_server(server));
        let load_score = |server| {
            let score = detector.load_score(server, *view.loads.get(&server)?, now);
            Some(trellis_routing::favour_own_zone(score, view.own_zone.contains(&server)))
        };
        if let Some(server) = next_stop(baton, layout, load_score, me) {
            // The next visit is a walk, even if the search had begun to resolve overwrites. That
            // can happen when a partition that was out of reach has come back.
            baton.progress.resolution = None;
            return Some(BatonStep::Go(server));
        }
        // With no pending hit to fill it, a short reply would be padded with far forwarded hits.
        let begins_again_first = !baton.progress.is_second_try
            && baton.progress.resolution.is_none()
            && baton.progress.pending_hits.is_empty()
            && baton.is_short_of_hits(layout);
        if !begins_again_first && let Some(step) = provisional::next_step(baton, layout, view, me) {
            return Some(step);
        }
        if baton.start_over_if_outrun(collection)
            || baton.is_short_of_hits(layout) && baton.begin_again(layout)
        {
            return next_stop(baton, layout, load_score, me).map(BatonStep::Go);
        }
        None
    }

    /// Sends the baton to another server, which queues it for a visit. If the check of its leases here
    /// is undecided, the coordinator will wait for that.
    fn hand_off(&mut self, view: &View, mut baton: Box<Baton>, server: ServerId, now: Moment) {
        if baton.are_leases_confirmed() == Some(false) {
            return self.abandon(view, &baton, now);
        }
        let check = self.lease_checks.await_check(&baton, Waiter::Coordinator);
        baton.progress.results.unconfirmed.extend(check);
        baton.progress.read.leave_server();
        baton.visit = Visit::default();
        self.report_hand_off(view, &baton, server, now);
        let body = MessageBody::Baton(Box::new(WireBaton::pack(*baton, view.format)));
        self.send(view, ThreadId { server, thread: self.me.thread }, body);
    }

    /// Sends the results to the coordinator, once this server's leases are confirmed.
    fn finish(&mut self, view: &View, mut baton: Box<Baton>, now: Moment) {
        match baton.are_leases_confirmed() {
            Some(true) => {
                let results = take(&mut baton.progress.results);
                self.tell_coordinator(view, &baton, News::Finished(Ok(results)), now);
            }
            Some(false) => self.abandon(view, &baton, now),
            None => {
                let number = self.scheduler.new_number();
                self.lease_checks.await_check(&baton, Waiter::Baton(number));
                self.outputs.push_back(Output::Confirming(baton.query.ticket));
                self.scheduler.put(number, State::Confirming(baton), now);
            }
        }
    }

    /// Replies, on the coordinator's thread.
    fn answer(&mut self, (baton, outcome): Ended, now: Moment) {
        let (query, ticket) = (&baton.query, baton.query.ticket);
        if baton.is_for_client() {
            let was_shed = matches!(outcome, Err(SearchError::Overloaded));
            self.shedder(self.key_of(ticket)).record(was_shed, now);
        }
        self.outputs.push_back(Output::Answer {
            ticket,
            result: outcome.map(|found| found.into_answer(query.k)),
        });
    }
}
