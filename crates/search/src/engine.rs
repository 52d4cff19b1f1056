//! One search thread's state machine: it coordinates the searches that the thread receives, and
//! works on each baton that visits it.
//!
//! Start at [`Engine::search`]. From there a baton goes round one loop: `pass` chooses its next
//! holder, `hold` and `walk_slice` walk that holder's part of the graph, `rerank` reads
//! the best vertices' records, `leave` waits until the leases that were used are confirmed, and
//! `pass` chooses again. When no server is worth a hand-off, `answer` replies on the coordinator's
//! thread.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use trellis_routing::{OWN_PAUSE, RoutingLayout};
use trellis_store::BlockCache;
use trellis_types::{ClockReading, Moment, ServerId};

use crate::baton::{Baton, Purpose};
use crate::coordinator::{Coordinator, MIN_HEDGE_DELAY, Overdue};
use crate::gain;
use crate::io::{Output, Read, RecordReadId, WorkCounts};
use crate::lease_checks::{Checked, LeaseChecks};
use crate::local_graph::Scratch;
use crate::message::{MessageBody, News, SearchMessage, SearchTicket, ThreadId};
use crate::provisional::{self, BatonStep};
use crate::request::{EngineRequest, LinkingRequest, Reason, SearchError};
use crate::rerank::Reranking;
use crate::result_set::ResultSet;
use crate::route::{divert, next_stop};
use crate::shares::{KeyTag, KeyTags, Place, Rota, has_room};
use crate::shedding::Shedder;
use crate::shortlist::{MAX_LISTED, Shortlist};
use crate::sifting;
use crate::slices::{SLICE_EDGES, SavedWalk, SlicedWalk, Suspended};
use crate::stopping::Recorder;
use crate::view::{CollectionView, View};
use crate::walk::{Tools, Walked, walk};

/// The most searches that a thread coordinates, and the most batons that it holds, at once.
const MAX_SEARCHES: usize = 8192;
/// A key that has few of this many oldest rerankings is not the cause of the disk's queue.
const OLDEST_RERANKINGS: usize = 256;
/// How long a thread counts as behind after it was paused or a read was slow. The state has to
/// last, because a lightly loaded thread may have no read in flight to show that its disk is still
/// slow.
const BEHIND_FOR: Duration = MIN_HEDGE_DELAY;
/// How long a baton waits before it asks again about an overwrite that it could not resolve.
const PAUSE: Duration = Duration::from_millis(1);
/// How many vertices a thread's long shortlists may hold together. They then take 8 MiB.
const SHORTLIST_ROOM: usize = 8 * MAX_LISTED;
/// This is added to the number of a reranking when it becomes long. Its age says nothing about the
/// disk's queue, so it must not be among the oldest.
const LONG: u64 = 1 << 63;
/// While searches are queued, a shadow search has a slice only this often. While a client's walk is
/// suspended, the same goes for its batches of records.
const SHADOW_PAUSE: Duration = Duration::from_millis(20);
/// A shadow search's slices are this many times shorter, since new searches wait for each.
const SHADOW_SLICES: usize = 4;
/// A thread with more walks waiting passes no visit on. In an overload it would only wait twice.
const MOST_WAITING_TO_DIVERT: usize = 3;
/// Nor is a baton passed on that has less time left. It could expire behind a slice at the other
/// replica, and here it has one slice at once.
const LEAST_TIME_TO_DIVERT: Duration = Duration::from_millis(10);
/// For this long after a batch, a search that sifts is expected to come back for another.
const SIFTS_FOR: Duration = Duration::from_millis(5);

/// One search thread's state. The host passes events in with `handle_*`, and then drains
/// [`Self::poll_output`].
pub struct Engine {
    me: ThreadId,
    next_ticket: u64,
    coordinator: Coordinator,
    /// The batons that are waiting for records, oldest first, and after those the [`LONG`] ones.
    rerankings: BTreeMap<u64, Reranking>,
    next_reranking: u64,
    /// The long rerankings that wait for their turn to ask for more records, by when they must end.
    resting: Rota<()>,
    /// The rerankings that have an alarm.
    alarms: BTreeSet<(Moment, u64)>,
    /// What is left of [`SHORTLIST_ROOM`].
    shortlist_room: usize,
    /// The batons that are waiting to ask again about an overwrite, each with the time when it
    /// began to wait, oldest first.
    paused: VecDeque<(Moment, Box<Baton>)>,
    suspended: Suspended,
    lease_checks: LeaseChecks,
    next_walk: u64,
    next_shadow_slice: Moment,
    /// Until when the thread counts as taken by a search that sifts with a tight deadline.
    sifts_until: Moment,
    slice_edges: usize,
    keys: KeyTags,
    shedders: BTreeMap<KeyTag, Shedder>,
    queue_wait: Duration,
    behind_until: Moment,
    queue_len: usize,
    work: WorkCounts,
    scratch: Scratch,
    cache: Option<Arc<BlockCache>>,
    outputs: VecDeque<Output>,
    /// Set this to record what the stopping rule sees, for fitting its model.
    pub recorder: Option<Recorder>,
}

/// When the baton's next visit begins, if its best next holder is this server.
#[derive(PartialEq)]
enum LocalVisit {
    AtOnce,
    /// After the baton has been through the host's queue, as a message to this thread. That lets
    /// the host schedule each walk, so thousands of searches that restart together do not keep the
    /// thread from its other messages.
    Queued,
}

impl Engine {
    /// `first_ticket` should be random, so that a baton from before a restart matches no search.
    pub fn new(me: ThreadId, first_ticket: u64) -> Self {
        Self {
            me,
            next_ticket: first_ticket,
            coordinator: Coordinator::new(me.server),
            rerankings: BTreeMap::new(),
            next_reranking: 0,
            resting: Rota::default(),
            alarms: BTreeSet::new(),
            shortlist_room: SHORTLIST_ROOM,
            paused: VecDeque::new(),
            suspended: Suspended::default(),
            lease_checks: LeaseChecks::new(me.server, first_ticket),
            next_walk: 0,
            next_shadow_slice: Moment::ZERO,
            sifts_until: Moment::ZERO,
            slice_edges: SLICE_EDGES,
            keys: KeyTags::default(),
            shedders: BTreeMap::new(),
            queue_wait: Duration::ZERO,
            behind_until: Moment::ZERO,
            queue_len: 0,
            work: WorkCounts::default(),
            scratch: Scratch::default(),
            cache: None,
            outputs: VecDeque::new(),
            recorder: None,
        }
    }

    /// Lets a search that sifts measure records where they lie in the host's cache.
    pub fn with_cache(self, cache: Arc<BlockCache>) -> Self {
        Self { cache: Some(cache), ..self }
    }

    /// Shares the thread out between these keys.
    pub fn with_keys(self, keys: KeyTags) -> Self {
        Self { keys, ..self }
    }

    /// Sets how many edges a walk follows before it is suspended. Tests use very small slices.
    pub fn with_slice(self, edges: usize) -> Self {
        Self { slice_edges: edges.max(1), ..self }
    }

    /// Begins a search, with this thread as its coordinator. Exactly one [`Output::Answer`] with
    /// the returned ticket will follow.
    pub fn search(&mut self, view: &View, mut request: EngineRequest, now: Moment) -> SearchTicket {
        let ticket = self.issue_ticket(request.key);
        let key = self.keys.of(ticket);
        // Finish a fortieth early, because timers fire a little late. The caller must allow for the
        // time that the reply takes to reach the client.
        request.deadline -= request.deadline / 40;
        // Admission is decided before the router is consulted, so that shedding costs almost
        // nothing.
        let mut own = self.coordinator.tickets().filter(|&other| self.keys.of(other) == key);
        let has_room =
            has_room(self.coordinator.len(), MAX_SEARCHES, move |n| own.nth(n).is_some())
                && self.admits(key, request.deadline, now);
        let collection = view.collections.get(&request.collection);
        let result = match collection.filter(|c| c.layout.router.dim() == request.vector.len()) {
            None => Err(SearchError::UnknownCollection),
            Some(_) if !has_room => Err(SearchError::Overloaded),
            Some(collection) => Ok(Baton::for_hits(ticket, self.me, request, collection)),
        };
        match result {
            Ok(baton) => self.start(view, baton, now),
            Err(error) => {
                self.shedder(key).record(error == SearchError::Overloaded, now);
                self.outputs.push_back(Output::Answer { ticket, result: Err(error) });
            }
        }
        ticket
    }

    /// Like [`Self::search`], but neither its wait nor a refusal at once counts as overload.
    pub fn search_uncounted(
        &mut self,
        view: &View,
        request: EngineRequest,
        now: Moment,
    ) -> SearchTicket {
        let key = self.keys.known(request.key);
        let shedder = *self.shedder(key);
        let ticket = self.search(view, request, now);
        *self.shedder(key) = shedder;
        ticket
    }

    /// Begins a linking search. Exactly one [`Output::Neighbours`] with the returned ticket will
    /// follow.
    pub fn link(&mut self, view: &View, request: LinkingRequest, now: Moment) -> SearchTicket {
        let ticket = self.issue_ticket(KeyTag::default());
        match view.collections.get(&request.collection) {
            Some(collection) => {
                self.start(view, Baton::for_linking(ticket, self.me, request, collection), now);
            }
            None => self.outputs.push_back(Output::Neighbours { ticket, neighbours: None }),
        }
        ticket
    }

    pub fn handle_message(&mut self, view: &View, mut message: SearchMessage, now: Moment) {
        if let Some(to) = message.forward_to.take() {
            return self.outputs.push_back(Output::Send { to, message });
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
            MessageBody::Baton(baton) => self.hold(view, baton, now),
            MessageBody::News { ticket, news: News::HandedOff(to) } if to == message.sender => {
                self.coordinator.record_progress(ticket, to, now)
            }
            MessageBody::News { ticket, news } => self.handle_news(ticket, news, now),
            MessageBody::Probe { from, round } => {
                let reading = ClockReading { server: self.me.server, boot: view.boot_id, at: now };
                self.send(view, from, MessageBody::Reading { round, reading });
            }
            MessageBody::Reading { round, reading } => {
                self.lease_checks.handle_reading(round, reading, now);
                self.leave_if_decided(view, now);
            }
        }
    }

    pub fn handle_record(&mut self, view: &View, id: RecordReadId, read: Read, now: Moment) {
        self.work.reads += u64::from(matches!(read, Read::Fetched(_)));
        self.work.cache_hits += u64::from(matches!(read, Read::Cached(_)));
        // The reranking may have run out of time.
        let Some(reranking) = self.rerankings.get_mut(&id.reranking) else { return };
        if !reranking.handle_read(read) {
            return;
        }
        if !reranking.is_long() {
            return self.rerank(view, id.reranking, now);
        }
        // Cached records come back at once, so going straight on would keep the thread for good.
        let (number, ends_at) = (id.reranking | LONG, reranking.ends_at());
        let must_rest = reranking.must_rest() || id.reranking < LONG;
        let reranking = self.take_reranking(id.reranking);
        self.report_progress(view, reranking.baton(), now);
        self.keep_reranking(number, reranking);
        if must_rest {
            self.resting.waiting.insert((self.keys.of(id.ticket), ends_at, number), ());
        } else {
            self.rerank(view, number, now);
        }
    }

    /// Whether the host should call [`Self::resume_walk`], once it has served what else is waiting.
    pub fn has_suspended_walk(&self) -> bool {
        self.suspended.len() + self.resting.waiting.len() > 0
    }

    /// Whether a client waits for the next slice, or for the reads of a costly search. Background work
    /// should then give way.
    pub fn is_walking_for_client(&self) -> bool {
        self.suspended.next_for_client().is_some() || !self.alarms.is_empty()
    }

    /// Runs one more slice of the most urgent suspended walk. `guard` is the host's guard against
    /// changes to the replicas, and `now` must have been read after it was taken. The guard is
    /// dropped before the walk's results are ranked, because that takes long if there are many.
    /// The most urgent long reranking also asks for another batch of records.
    pub fn resume_walk<P>(&mut self, view: &View, guard: P, now: Moment) {
        self.suspended.begin_turn(now);
        let must_wait =
            self.suspended.is_shadow_next() && self.queue_len > 0 && now < self.next_shadow_slice;
        let walk = if must_wait { None } else { self.suspended.pop(now) };
        match walk.filter(|walk| self.is_wanted(&walk.original)) {
            Some(walk) => self.walk_slice(view, walk, Some(guard), now),
            None => drop(guard),
        }
        self.suspended.end_turn();
        self.resting.begin_turn();
        let is_walking = self.suspended.next_for_client().is_some();
        let gives_way = |number| is_walking && self.rerankings[&number].baton().query.is_shadow;
        let may_read = |&(.., number): &Place| now >= self.next_shadow_slice || !gives_way(number);
        if let Some(((.., number), ())) = self.resting.pop_first_that(may_read) {
            if gives_way(number) {
                self.next_shadow_slice = now + SHADOW_PAUSE;
            }
            if self.is_wanted(self.rerankings[&number].baton()) {
                self.rerank(view, number, now);
            } else {
                self.take_reranking(number);
            }
        }
    }

    /// The connection to `server` has broken, so batons that it held are unlikely to come back.
    pub fn handle_peer_lost(&mut self, view: &View, server: ServerId, now: Moment) {
        self.coordinator.record_lost(server, now);
        self.lease_checks.handle_peer_lost(server, now);
        self.handle_timeout(view, now);
    }

    pub fn handle_timeout(&mut self, view: &View, now: Moment) {
        while let Some((since, mut baton)) = self.paused.pop_front_if(|p| p.0 + PAUSE <= now) {
            baton.progress.time_left = baton.progress.time_left.saturating_sub(now - since);
            self.pass(view, baton, LocalVisit::Queued, now);
        }
        while let Some(&(_, number)) = self.alarms.first().filter(|&&(alarm, _)| alarm <= now) {
            self.rerank(view, number, now);
        }
        // Probes wait until now, so that all the walks of the host's turn share them.
        let (round, servers) = self.lease_checks.poll_round(view, self.queue_len > 0, now);
        for server in servers {
            let to = ThreadId { server, thread: self.me.thread };
            self.send(view, to, MessageBody::Probe { from: self.me, round });
        }
        self.leave_if_decided(view, now);
        if now - self.coordinator.next_alarm() > OWN_PAUSE {
            self.behind_until = now + BEHIND_FOR;
        }
        let is_behind = self.is_behind(now);
        while let Some(overdue) = self.coordinator.poll_overdue(view, is_behind, now) {
            match overdue {
                Overdue::Restart(baton) => {
                    self.pass(view, Box::new(baton), LocalVisit::Queued, now)
                }
                Overdue::Expired(baton, found) => {
                    let mut outcome = found.map(|found| *found);
                    outcome.iter_mut().for_each(|found| found.mark_partial(Reason::Deadline));
                    self.answer(&baton, outcome.ok_or(SearchError::DeadlineExceeded), now);
                }
            }
        }
    }

    /// Tells the engine how long new searches have lately waited in the host's queue.
    pub fn set_queue_wait(&mut self, wait: Duration) {
        self.queue_wait = wait;
    }

    /// Tells the engine how many walks are waiting in the host's queue.
    pub fn set_queue_len(&mut self, walks: usize) {
        self.queue_len = walks;
    }

    /// How many searches are waiting for this thread, or for its disk. A costly one counts as many,
    /// so that others choose another replica.
    pub fn backlog(&self) -> u32 {
        let costly = self.suspended.next_for_client().map_or(0, Baton::extra_backlog);
        (self.queue_len + self.suspended.len() + self.rerankings.len()) as u32 + costly
    }

    /// How long a new search would wait for the thread and then for the disk.
    pub fn wait(&self, now: Moment) -> Duration {
        self.wait_behind(|_| true, now)
    }

    /// The same, if at the disk it waits only behind the searches for which `is_ahead` holds.
    fn wait_behind(&self, is_ahead: impl Fn(SearchTicket) -> bool, now: Moment) -> Duration {
        // Measure the fifth oldest reranking, because a few slow reads do not mean that the disk
        // has a queue.
        let oldest = self.rerankings.range(..LONG).take(OLDEST_RERANKINGS);
        let waiting = oldest.filter(|(_, other)| is_ahead(other.baton().query.ticket)).nth(4);
        self.queue_wait + waiting.map_or(Duration::ZERO, |(_, waiting)| now - waiting.arrived)
    }

    /// Whether a new search can afford its wait. The host queues each key's walks and reads apart.
    fn admits(&mut self, key: KeyTag, time_left: Duration, now: Moment) -> bool {
        let wait = self.wait_behind(|other| self.keys.of(other) == key, now);
        self.shedder(key).admits(wait, time_left, now)
    }

    fn shedder(&mut self, key: KeyTag) -> &mut Shedder {
        self.shedders.entry(key).or_default()
    }

    /// Whether this thread is behind: its searches are waiting, or have just waited, for so long
    /// that their coordinators will soon count them as overdue.
    fn is_behind(&self, now: Moment) -> bool {
        let oldest = self.rerankings.range(..LONG).next();
        let wait =
            self.queue_wait + oldest.map_or(Duration::ZERO, |(_, oldest)| now - oldest.arrived);
        now < self.behind_until || self.coordinator.is_long(wait)
    }

    pub fn endpoint(&self) -> ThreadId {
        self.me
    }

    /// The keys whose writes are being shed, and their shedders.
    pub fn overloading_keys(&self, now: Moment) -> impl Iterator<Item = (KeyTag, Shedder)> {
        let shedders = self.shedders.iter().map(|(&key, &shedder)| (key, shedder));
        shedders.filter(move |(_, shedder)| shedder.share_of_writes_to_shed(now) > 0.0)
    }

    pub fn work(&self) -> WorkCounts {
        self.work
    }

    /// When to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Moment {
        let resume = self.paused.front().map_or(Moment::NEVER, |&(since, _)| since + PAUSE);
        let end_reads = self.alarms.first().map_or(Moment::NEVER, |&(alarm, _)| alarm);
        self.coordinator.next_alarm().min(self.lease_checks.next_alarm()).min(resume).min(end_reads)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn issue_ticket(&mut self, key: KeyTag) -> SearchTicket {
        self.next_ticket = self.next_ticket.wrapping_add(1);
        self.keys.ticket(self.next_ticket, key)
    }

    fn start(&mut self, view: &View, mut baton: Baton, now: Moment) {
        self.coordinator.admit(&mut baton, view, now);
        self.pass(view, Box::new(baton), LocalVisit::AtOnce, now);
    }

    /// Sends the baton to where it has the most to gain, or ends the search.
    fn pass(&mut self, view: &View, mut baton: Box<Baton>, local: LocalVisit, now: Moment) {
        let Some(collection) = view.collections.get(&baton.query.collection) else {
            return self.reject(view, &baton, SearchError::UnknownCollection, now);
        };
        if baton.visit.finest.is_some() {
            sifting::begin_if_dwarfed(&mut baton, &collection.in_frame().layout);
        }
        let is_here = |partition| collection.local.contains_key(&partition);
        if baton.progress.walk.sifting.is_some() {
            sifting::narrow(&mut baton, &collection.in_frame().layout, is_here);
        }
        let turn = self.suspended.turn(now);
        match self.next_step(view, &collection.layout, &mut baton, now) {
            Some(BatonStep::Stay) => self.hold(view, baton, now),
            Some(BatonStep::Pause) => self.paused.push_back((now, baton)),
            Some(BatonStep::Go(server))
                if baton.progress.time_left > baton.reserve_before_visit(turn) =>
            {
                if server == self.me.server && local == LocalVisit::AtOnce {
                    self.hold(view, baton, now);
                } else {
                    self.hand_off(view, baton, server, now);
                }
            }
            // The search is over, or has a step left and no time to take it.
            step_left => {
                let mut result_set = take(&mut baton.progress.results);
                if step_left.is_some() {
                    result_set.mark_partial(Reason::Deadline);
                }
                self.tell_coordinator(view, &baton, News::Finished(Ok(result_set)), now);
            }
        }
    }

    /// Decides where the baton goes next, or returns `None` if the search is over. A search walks
    /// on while there is enough to gain. It then resolves any overwrites that it has met, and
    /// begins again if those have left it with too few hits.
    fn next_step(
        &self,
        view: &View,
        layout: &RoutingLayout,
        baton: &mut Baton,
        now: Moment,
    ) -> Option<BatonStep> {
        for server in self.coordinator.detector.ejected(now) {
            baton.progress.detours.avoid_server(server);
        }
        let me = self.me.server;
        let detector = &self.coordinator.detector;
        let load_score = |server| Some(detector.load_score(server, *view.loads.get(&server)?, now));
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
            && baton.is_short_of_hits();
        if !begins_again_first && let Some(step) = provisional::next_step(baton, layout, view, me) {
            return Some(step);
        }
        if baton.is_short_of_hits() && baton.begin_again(layout) {
            return next_stop(baton, layout, load_score, me).map(BatonStep::Go);
        }
        None
    }

    /// Sends the baton to `server`, and lets its coordinator know if the coordinator is tracking
    /// it.
    fn hand_off(&mut self, view: &View, mut baton: Box<Baton>, server: ServerId, now: Moment) {
        if server != self.me.server {
            baton.progress.read.leave_server();
        }
        if baton.query.coordinator == self.me {
            self.coordinator.record_departure(&baton, server);
        } else if baton.progress.report_hand_offs && server != self.me.server {
            self.tell_coordinator(view, &baton, News::HandedOff(server), now);
        }
        // A baton's waits in sockets can only be guessed, so a later holder may end too late.
        if baton.query.coordinator != self.me
            && server != self.me.server
            && baton.has_hits_at_risk()
        {
            let found = Box::new(baton.progress.results.clone());
            self.tell_coordinator(view, &baton, News::FoundSoFar(found), now);
        }
        self.send(view, ThreadId { server, thread: self.me.thread }, MessageBody::Baton(baton));
    }

    /// Begins a baton's visit to this server: walks the graph, and then reads the records of the
    /// best vertices. If the search's walk is already over, the visit only resolves overwrites.
    fn hold(&mut self, view: &View, mut baton: Box<Baton>, now: Moment) {
        // The baton's time ran out on its way here or in the queue, and its coordinator has given
        // up on it. Under overload, walking such batons would make the next ones expire too.
        if baton.progress.time_left.is_zero() {
            return;
        }
        if let Some(server) = self.diversion(view, &baton, now) {
            baton.progress.detours.diverted_by.push(self.me.server);
            return self.hand_off(view, baton, server, now);
        }
        let collection = match self.accept(view, &baton, now) {
            Ok(collection) => collection.in_frame(),
            Err(error) => return self.reject(view, &baton, error, now),
        };
        let collection = &*collection;
        baton.progress.detours.diverted_by.clear();
        // A hedge that has been accepted is an ordinary baton from now on.
        baton.progress.is_spare = false;
        // This server cannot walk cells of a generation that it has yet to load.
        if baton.progress.walk.generation > collection.layout.version.generation {
            return self.tell_coordinator(view, &baton, News::Abandoned(self.me.server), now);
        }
        if baton.progress.resolution.is_some() {
            let point = baton.point(&collection.layout);
            let shortlist = provisional::resolve(&mut baton, collection, self.me.server, now);
            return self.begin_rerank(view, baton, &point, shortlist, collection, now);
        }
        if baton.progress.walk.sifting.is_some() {
            let point = baton.point(&collection.layout);
            let holder = (self.me.server, self.shortlist_room, self.cache.as_deref());
            let shortlist = sifting::sift(&mut baton, collection, &point, holder, now);
            if baton.has_tight_deadline() {
                self.sifts_until = now + SIFTS_FOR;
            }
            self.report_progress(view, &baton, now);
            return self.begin_rerank(view, baton, &point, shortlist, collection, now);
        }
        baton.score_newly_listed(collection);
        if baton.is_for_client() {
            // The visit counts towards the heat of the local partition with the most gain, which
            // decides where read replicas are added.
            if let Some(sought) =
                baton.progress.walk.gains.iter().find_map(|(id, _)| collection.local.get(id))
            {
                sought.count_visit();
            }
            self.work.visits += 1;
        }
        self.next_walk += 1;
        let (key, number) = (self.keys.of(baton.query.ticket), self.next_walk);
        let walk = SlicedWalk { key, arrived: now, number, original: baton, saved: None };
        self.walk_slice(view, walk, None::<()>, now);
    }

    /// The server to which a baton should go instead, because another search is taking up this thread
    /// and neither has time to wait for the other. The sender could not know that, since a thread tells
    /// its backlog only to those that it sends to.
    fn diversion(&self, view: &View, baton: &Baton, now: Moment) -> Option<ServerId> {
        let is_taken = now < self.sifts_until
            || self.suspended.next_for_client().is_some_and(Baton::has_tight_deadline);
        let is_overloaded = self.queue_len + self.suspended.len() > MOST_WAITING_TO_DIVERT;
        let will_walk = baton.progress.resolution.is_none()
            && baton.progress.walk.sifting.is_none()
            && !baton.progress.is_spare;
        let gains_by_it =
            baton.has_tight_deadline() && baton.progress.time_left >= LEAST_TIME_TO_DIVERT;
        if !is_taken || is_overloaded || !will_walk || !gains_by_it {
            return None;
        }
        let detector = &self.coordinator.detector;
        let load_score = |server| {
            let load = *view.loads.get(&server)?;
            let is_ejected = detector.ejected(now).any(|ejected| ejected == server);
            (!is_ejected).then(|| detector.load_score(server, load, now))
        };
        divert(
            baton,
            &view.collections.get(&baton.query.collection)?.layout,
            load_score,
            self.me.server,
        )
    }

    /// Runs one slice of a walk. Most walks end in their first slice, and go on to read their
    /// records. `guard` is `None` in the first slice, because the host then holds the gate itself.
    fn walk_slice<P>(
        &mut self,
        view: &View,
        mut sliced: SlicedWalk,
        guard: Option<P>,
        now: Moment,
    ) {
        let (mut baton, collection, progress) = match sliced.saved.take() {
            Some(saved) => {
                self.scratch = saved.scratch;
                (saved.baton, Cow::Owned(saved.collection), Some(*saved.progress))
            }
            None => match view.collections.get(&sliced.original.query.collection) {
                Some(collection) => (sliced.original.clone(), collection.in_frame(), None),
                None => {
                    return self.reject(
                        view,
                        &sliced.original,
                        SearchError::UnknownCollection,
                        now,
                    );
                }
            },
        };
        let (point, steps) = (baton.point(&collection.layout), baton.progress.results.trace.steps);
        let (scratch, recorder) = (&mut self.scratch, self.recorder.as_mut());
        let mut slice_edges = self.slice_edges;
        if baton.query.is_shadow {
            slice_edges = slice_edges.div_ceil(SHADOW_SLICES);
            self.next_shadow_slice = now + SHADOW_PAUSE;
        }
        let (time_left, shortlist_room) = (sliced.deadline() - now, self.shortlist_room);
        let is_last = baton.must_end_walk(time_left, self.suspended.time_to_go_on(&sliced, now));
        let tools = Tools { scratch, slice_edges, time_left, is_last, shortlist_room, recorder };
        let walked = walk(&mut baton, &point, &collection, progress, tools, now);
        let is_first_slice = guard.is_none();
        drop(guard);
        let WorkCounts { steps: for_clients, background_steps, .. } = &mut self.work;
        let total = if baton.is_for_client() { for_clients } else { background_steps };
        *total += u64::from(baton.progress.results.trace.steps - steps);

        match walked {
            Walked::Done(shortlist, evidence) => {
                // If the walk made no progress, never send the baton here for the same partitions
                // again. That guarantees that every search ends. The server is not ruled out
                // altogether, because it may be the only way to some other partition.
                if baton.milestone() == sliced.original.milestone() {
                    let sought = sliced.original.progress.walk.gains.iter();
                    baton
                        .progress
                        .detours
                        .fruitless
                        .extend(sought.map(|&(id, _)| (self.me.server, id)));
                }
                let recorder = self.recorder.as_mut();
                gain::estimate(&mut baton, &collection.layout, &point, &evidence, recorder);
                baton.progress.time_left =
                    baton.progress.time_left.saturating_sub(now - sliced.arrived);
                self.begin_rerank(view, baton, &point, shortlist, &collection, now);
            }
            Walked::Suspended(progress) => {
                let is_new = is_first_slice && sliced.original.is_new_search();
                let shedder = self.shedders.entry(sliced.key).or_default();
                if is_new && !self.suspended.admits(&sliced, shedder, now) {
                    return self.reject(view, &baton, SearchError::Overloaded, now);
                }
                self.report_progress(view, &baton, now);
                self.lease_checks.add(&mut baton, sliced.deadline(), now);
                let (collection, scratch) = (collection.into_owned(), take(&mut self.scratch));
                sliced.saved = Some(Box::new(SavedWalk { baton, collection, scratch, progress }));
                self.suspended.push(sliced);
            }
            Walked::Invalidated => self.suspended.push(sliced),
        }
    }

    /// Begins to read the records on a visit's shortlist.
    fn begin_rerank(
        &mut self,
        view: &View,
        mut baton: Box<Baton>,
        point: &[f32],
        shortlist: Shortlist,
        collection: &CollectionView,
        now: Moment,
    ) {
        let servers = &mut baton.progress.results.trace.servers;
        if !baton.progress.walk.searched.is_empty() && servers.last() != Some(&self.me.server) {
            servers.push(self.me.server);
        }
        let deadline = now + baton.progress.time_left;
        self.lease_checks.add(&mut baton, deadline, now);
        self.next_reranking += 1;
        let reranking = Reranking::new(baton, point, shortlist, collection, now);
        let number = self.next_reranking | if reranking.is_long() { LONG } else { 0 };
        self.keep_reranking(number, reranking);
        self.rerank(view, number, now);
    }

    /// Keeps a reranking until [`Self::take_reranking`]. A costly search gets an alarm, so that it
    /// replies with the hits that it has even if a batch of reads is slow.
    fn keep_reranking(&mut self, number: u64, mut reranking: Reranking) {
        self.shortlist_room = self.shortlist_room.saturating_sub(reranking.room);
        let is_costly = reranking.baton().is_costly() && reranking.ends_at() > reranking.arrived;
        reranking.alarm = if is_costly { reranking.ends_at() } else { Moment::NEVER };
        self.alarms.extend(is_costly.then_some((reranking.alarm, number)));
        self.rerankings.insert(number, reranking);
    }

    fn take_reranking(&mut self, number: u64) -> Reranking {
        let reranking = self.rerankings.remove(&number).expect("the reranking is under way");
        self.shortlist_room = (self.shortlist_room + reranking.room).min(SHORTLIST_ROOM);
        self.alarms.remove(&(reranking.alarm, number));
        if number >= LONG {
            let key = self.keys.of(reranking.baton().query.ticket);
            self.resting.waiting.remove(&(key, reranking.ends_at(), number));
        }
        reranking
    }

    /// Whether a baton's search may still be waiting for it. Only its coordinator can know.
    fn is_wanted(&self, baton: &Baton) -> bool {
        baton.query.coordinator != self.me || self.coordinator.is_waiting_for(baton.query.ticket)
    }

    /// Tells the coordinator of a client's search that a long visit has got further.
    fn report_progress(&mut self, view: &View, baton: &Baton, now: Moment) {
        if baton.is_for_client() && baton.query.coordinator == self.me {
            self.coordinator.record_progress(baton.query.ticket, self.me.server, now);
        } else if baton.is_for_client() {
            self.tell_coordinator(view, baton, News::HandedOff(self.me.server), now);
        }
    }

    /// Decides whether to accept a baton, and returns its collection if so. Under
    /// overload, hedges are rejected first and then new searches. A search that has begun elsewhere
    /// is kept, because work has been spent on it already.
    fn accept<'v>(
        &mut self,
        view: &'v View,
        baton: &Baton,
        now: Moment,
    ) -> Result<&'v CollectionView, SearchError> {
        let key = self.keys.of(baton.query.ticket);
        let held = self.rerankings.len()
            + self.paused.len()
            + self.suspended.len()
            + self.lease_checks.waiting().len();
        if !has_room(held, MAX_SEARCHES, |count| self.held_for(key).nth(count).is_some())
            || baton.progress.is_spare && self.is_behind(now)
            || baton.is_new_search() && !self.admits(key, baton.progress.time_left, now)
        {
            return Err(SearchError::Overloaded);
        }
        let collection = view.collections.get(&baton.query.collection);
        let collection = collection.filter(|c| baton.is_well_formed(c.layout.router.dim()));
        collection.ok_or(SearchError::UnknownCollection)
    }

    /// The batons of a key's searches that wait here for a slice, for records, for probes, or to ask
    /// again.
    fn held_for(&self, key: KeyTag) -> impl Iterator<Item = &Baton> {
        let paused = self.paused.iter().map(|(_, baton)| &**baton);
        let others = self.rerankings.values().map(Reranking::baton).chain(paused);
        let others = others.chain(self.lease_checks.waiting());
        let suspended = self.suspended.of(key).map(|walk| &*walk.original);
        suspended.chain(others.filter(move |baton| self.keys.of(baton.query.ticket) == key))
    }

    /// Tells the coordinator that this thread will not work on the baton. A server that is starting
    /// or stopping has no collections in its view, so only the coordinator may conclude that the
    /// collection does not exist. Any other holder reports the baton as abandoned, and the search
    /// restarts elsewhere.
    fn reject(&mut self, view: &View, baton: &Baton, error: SearchError, now: Moment) {
        let is_lost = error == SearchError::UnknownCollection && baton.query.coordinator != self.me;
        let news =
            if is_lost { News::Abandoned(self.me.server) } else { News::Finished(Err(error)) };
        self.tell_coordinator(view, baton, news, now);
    }

    /// Asks for a reranking's next batch of records, or passes its baton on if it needs no more.
    fn rerank(&mut self, view: &View, number: u64, now: Moment) {
        let reranking = self.rerankings.get_mut(&number).expect("the reranking is under way");
        let (began, ticket) = (reranking.began(), reranking.baton().query.ticket);
        let batch = reranking.next_batch(now);
        if !batch.is_empty() {
            self.outputs.extend(batch.into_iter().map(|(partition, record)| Output::Read {
                id: RecordReadId { reranking: number, partition, began, ticket },
                record,
            }));
            return;
        }
        let reranking = self.take_reranking(number);
        if number < LONG && self.coordinator.is_long(now - reranking.arrived) {
            self.behind_until = now + BEHIND_FOR;
        }
        let has_failed_read = reranking.has_failed_read;
        let baton = reranking.end(now);
        if has_failed_read {
            self.tell_coordinator(view, &baton, News::Abandoned(self.me.server), now);
        } else if let Some(checked) = self.lease_checks.end_visit(baton, now) {
            self.leave(view, checked, now);
        }
    }

    /// Ends a visit. This is the only way by which its hits leave this server.
    fn leave(&mut self, view: &View, checked: Checked, now: Moment) {
        match checked {
            Checked::Confirmed(baton) => self.pass(view, baton, LocalVisit::Queued, now),
            Checked::Unconfirmed(baton) => {
                self.tell_coordinator(view, &baton, News::Abandoned(self.me.server), now)
            }
        }
    }

    fn leave_if_decided(&mut self, view: &View, now: Moment) {
        while let Some(checked) = self.lease_checks.poll_decided() {
            self.leave(view, checked, now);
        }
    }

    fn tell_coordinator(&mut self, view: &View, baton: &Baton, news: News, now: Moment) {
        if baton.query.coordinator == self.me {
            self.handle_news(baton.query.ticket, news, now);
        } else {
            self.send(
                view,
                baton.query.coordinator,
                MessageBody::News { ticket: baton.query.ticket, news },
            );
        }
    }

    /// Handles a holder's report about a search that this thread coordinates.
    fn handle_news(&mut self, ticket: SearchTicket, news: News, now: Moment) {
        match news {
            News::HandedOff(server) => self.coordinator.record_hand_off(ticket, server),
            News::FoundSoFar(found) => self.coordinator.record_found(ticket, found),
            News::Abandoned(server) => self.coordinator.record_abandoned(ticket, server, now),
            News::Finished(outcome) => {
                if let Some(baton) = self.coordinator.finish(ticket, &outcome, now) {
                    self.answer(&baton, outcome, now);
                }
            }
        }
    }

    fn answer(&mut self, baton: &Baton, outcome: Result<ResultSet, SearchError>, now: Moment) {
        let ticket = baton.query.ticket;
        if baton.is_for_client() {
            let was_shed = matches!(outcome, Err(SearchError::Overloaded));
            self.shedder(self.keys.of(ticket)).record(was_shed, now);
        }
        self.outputs.push_back(match baton.query.purpose {
            Purpose::Hits => Output::Answer {
                ticket,
                result: outcome.map(|found| found.into_answer(baton.query.k)),
            },
            Purpose::Linking => {
                let neighbours =
                    outcome.ok().and_then(|found| found.into_neighbours(&baton.query.vector));
                Output::Neighbours { ticket, neighbours }
            }
        });
    }

    /// Sends a message, by way of a third server if the link to its receiver is broken.
    fn send(&mut self, view: &View, to: ThreadId, body: MessageBody) {
        let (to, forward_to) = match view.relays.get(&to.server) {
            Some(&server) => (ThreadId { server, thread: self.me.thread }, Some(to)),
            None => (to, None),
        };
        let message =
            SearchMessage { body, sender: self.me.server, backlog: self.backlog(), forward_to };
        self.outputs.push_back(Output::Send { to, message });
    }
}
