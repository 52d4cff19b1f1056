//! One search thread's loop: it feeds events to the engine, and carries out what the engine asks.

use std::collections::VecDeque;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep};
use trellis_node::Input;
use trellis_search::{
    Answer, Engine, KeyTag, LinkCandidate, Output, Read, RecordReadId, SearchError, SearchTicket,
    ThreadId, View, affordable_wait,
};
use trellis_store::{Reader, RecordHandle};
use trellis_types::Moment;

use super::date_watch::Reading;
use super::links::{self, Links};
use super::queue::{DiskShares, Queued, WalkQueue};
use super::quota::QueueQuota;
use super::spans::{Mark, Part, Spans};
use super::stalls::StallWatch;
use super::{Callback, DriverReport, Searcher, SearcherEvent, Shared};
use crate::clock::{self, now};
use crate::connections::Turnstiles;

/// How long the driver works before it lets the thread's sockets be served.
const TURN: Duration = Duration::from_micros(400);
const MAX_QUEUED: usize = 16_384;
/// A search that arrives with less time can afford hardly any wait, so shedding it is no sign of
/// overload. This is half of the shortest deadline that a client can set.
const LEAST_TIME: Duration = Duration::from_micros(500);
/// Linking and shadow searches give way to clients' searches for this long, and then get at least
/// one walk in each turn.
const BACKGROUND_WAIT: Duration = Duration::from_millis(20);
/// They give way for this long to a client's long walk, which has little time to lose. That is most
/// of the default deadline.
const BACKGROUND_WAIT_FOR_WALK: Duration = Duration::from_millis(40);
/// A baton is charged no more than this for its time in a socket. After a pause, that is only a guess.
const MOST_UNREAD: Duration = Duration::from_millis(3);
const MAX_SLEEP: Duration = Duration::from_secs(60);

/// A read's id, and whether it was the first to request its block from the disk. Later reads of the
/// block share that I/O.
pub(super) type ReadTag = (RecordReadId, bool);

pub(super) struct Driver {
    thread: u16,
    shared: Arc<Shared>,
    searcher: Searcher,
    reader: Reader<ReadTag>,
    disk_shares: DiskShares,
    turnstiles: Turnstiles,
    /// One round of records, which are looked up together so that their cache misses overlap.
    wanted: Vec<(RecordReadId, RecordHandle)>,
    record_buffer: Vec<u8>,
    /// `None` until the server has joined a cluster.
    joined: Option<(Engine, Links, Spans)>,
    stalls: StallWatch,
    turn_ended: Moment,
    /// How long the sockets have taken in the midst of the last turn.
    flushing: Duration,
    /// When the sockets were last served before the end of that turn.
    sockets_served: Moment,
    /// Whether replies or messages wait for the sockets to be served.
    has_unsent: bool,
    /// The events that start a walk, each with its arrival time.
    queue: WalkQueue<(SearcherEvent, Mark)>,
    /// A separate queue for the walks of linking and of shadow searches. A bulk load sends as many
    /// as the thread can run, so in one queue they would delay clients' searches or get them shed.
    background_queue: VecDeque<(SearcherEvent, Mark)>,
    background_quota: QueueQuota,
    answers: FxHashMap<SearchTicket, Callback<Result<Answer, SearchError>>>,
    linkings: FxHashMap<SearchTicket, Callback<Option<Vec<LinkCandidate>>>>,
}

impl Driver {
    pub fn new(
        thread: u16,
        shared: Arc<Shared>,
        searcher: Searcher,
        reader: Reader<ReadTag>,
    ) -> Self {
        let quota = || QueueQuota::new(shared.handle.server.memory_bytes, shared.handle.threads());
        Self {
            thread,
            queue: WalkQueue::new(quota()),
            background_quota: quota(),
            turnstiles: Turnstiles::new(shared.api.key_count()),
            stalls: StallWatch::new(shared.handle.slow_log.clone()),
            shared,
            searcher,
            reader,
            disk_shares: DiskShares::default(),
            wanted: Vec::new(),
            record_buffer: Vec::new(),
            joined: None,
            turn_ended: Moment::ZERO,
            flushing: Duration::ZERO,
            sockets_served: Moment::ZERO,
            has_unsent: false,
            background_queue: VecDeque::new(),
            answers: FxHashMap::default(),
            linkings: FxHashMap::default(),
        }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<(SearcherEvent, Moment)>) {
        let reads = register_reader(&self.reader).expect("a reader can be polled");
        let (mut timer, mut timer_at) = (pin!(sleep(MAX_SLEEP)), Moment::NEVER);
        let mut events = Vec::new();
        loop {
            let due = timer_at;
            let is_idle = self.queue.is_empty()
                && self.background_queue.is_empty()
                && !self.has_suspended_walk();
            let alarm = async {
                tokio::select! {
                    biased;
                    Ok(mut ready) = reads.readable() => ready.clear_ready(),
                    () = &mut timer => timer_at = Moment::NEVER,
                }
            };
            take_events(&mut inbox, &mut events, is_idle.then_some(alarm)).await;
            self.outwait_date_jump().await;
            let wake = self.turn(events.drain(..), due).await;
            // Reset the timer only if it has fired or must fire sooner. Waking too early is
            // harmless.
            if wake < timer_at || timer.is_elapsed() {
                timer_at = wake;
                timer.as_mut().reset(Instant::now() + (wake - now()).min(MAX_SLEEP));
            }
        }
    }

    /// After a jump of the date, waits a moment for new leases, and keeps searches out of the
    /// replicas that have got none. Call this after taking a turn's events, and before handling any.
    async fn outwait_date_jump(&self) {
        let Shared { handle, date, .. } = &*self.shared;
        let renew = || handle.inbox.input(Input::DateJumped);
        while let Some(jump) = date.recent_jump(Reading::now(), renew) {
            let view = handle.view.load_full();
            if jump.is_dealt_with(view.collections.values().flat_map(|c| c.local.values()), now()) {
                return;
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Does one turn's work, and returns when the next is due if nothing else happens. `due` is
    /// when the timer was to fire.
    async fn turn(
        &mut self,
        events: impl Iterator<Item = (SearcherEvent, Moment)>,
        due: Moment,
    ) -> Moment {
        let unserved = self.turn_ended - std::mem::replace(&mut self.sockets_served, now());
        self.has_unsent = false;
        let busy = self.serve(events, unserved);
        // Long walks get one slice in each turn, so they neither starve nor hold up the others.
        let is_sliced = self.has_suspended_walk();
        if is_sliced {
            self.flush().await;
            self.reader.submit_ahead();
            self.resume_walk();
        }
        if self.is_background_due(now()) {
            self.flush().await;
            self.serve_background(if is_sliced {
                Duration::ZERO
            } else {
                TURN.saturating_sub(busy)
            });
        }
        self.end_turn(due)
    }

    /// Lets what is ready leave before work that may take milliseconds. No search is charged for the
    /// time that its baton waits here.
    async fn flush(&mut self) {
        if std::mem::take(&mut self.has_unsent) {
            let began = now();
            tokio::task::yield_now().await;
            self.sockets_served = now();
            self.flushing += self.sockets_served - began;
        }
    }

    /// Takes in a turn's events and finished reads, and starts clients' walks. Returns how long
    /// those took. The sockets went `unserved` for so long at the end of the last turn.
    fn serve(
        &mut self,
        events: impl Iterator<Item = (SearcherEvent, Moment)>,
        unserved: Duration,
    ) -> Duration {
        self.join();
        let view = self.shared.handle.view.load();
        for (mut event, arrived) in events {
            if let SearcherEvent::Message(message, 1..) = &mut event {
                message.spend(time_unread(arrived, self.turn_ended, unserved));
            }
            let arrived = self.stalls.mark(arrived);
            let (is_background, affordable) = match &event {
                SearcherEvent::Search(request, _) => {
                    (request.is_shadow, Some(affordable_wait(request.deadline)))
                }
                SearcherEvent::Message(message, _) => {
                    (message.is_background(), message.affordable_wait())
                }
                event => (matches!(event, SearcherEvent::Link(..)), None),
            };
            let key = self.key_of(&event);
            match (event, affordable) {
                (SearcherEvent::Message(_, bytes), _)
                    if is_background
                        && (self.background_queue.len() >= MAX_QUEUED
                            || !self.background_quota.admit(bytes)) => {}
                (event, _) if is_background => self.background_queue.push_back((event, arrived)),
                (event, None) => self.handle(&view, event, None),
                (SearcherEvent::Search(_, reply), _) if !self.queue.has_room(key, MAX_QUEUED) => {
                    reply(Err(SearchError::Overloaded));
                }
                // Drop the message. If it is a baton, its coordinator will send another copy.
                (SearcherEvent::Message(..), _) if !self.queue.has_room(key, 2 * MAX_QUEUED) => {}
                (event, Some(affordable)) => {
                    self.stalls.record_search(arrived.at);
                    let (bytes, sifts) = (event.message_bytes(), event.is_sifting());
                    let walk = Queued { event: (event, arrived), bytes, sifts };
                    self.queue.push(key, arrived.at + affordable, walk);
                }
            }
        }
        self.complete_reads(&view);

        let began = now();
        let (mut time, away) =
            (began, began - self.turn_ended + std::mem::take(&mut self.flushing));
        while time - began < self.queue.turn(TURN, away)
            && let Some((key, (event, arrived))) = self.queue.pop()
        {
            self.handle(&view, event, Some(arrived));
            self.reader.submit();
            let walk_began = std::mem::replace(&mut time, now());
            self.queue.charge(key, time - walk_began);
        }
        self.reader.submit();
        time - began
    }

    fn is_background_due(&self, now: Moment) -> bool {
        let is_walking =
            self.joined.as_ref().is_some_and(|(engine, ..)| engine.is_walking_for_client());
        self.background_queue.front().is_some_and(|(_, arrived)| match self.queue.is_empty() {
            true => !is_walking || now - arrived.at > BACKGROUND_WAIT_FOR_WALK,
            false => now - arrived.at > BACKGROUND_WAIT,
        })
    }

    /// Starts one background walk, and more while they are due and `time` lasts.
    fn serve_background(&mut self, time: Duration) {
        let (view, end) = (self.shared.handle.view.load(), now() + time);
        while let Some((event, arrived)) = self.background_queue.pop_front() {
            self.background_quota.release(event.message_bytes());
            self.handle(&view, event, Some(arrived));
            let now = now();
            if now >= end || !self.is_background_due(now) {
                break;
            }
        }
    }

    fn end_turn(&mut self, due: Moment) -> Moment {
        let (view, time) = (self.shared.handle.view.load(), now());
        if let Some((engine, ..)) = &mut self.joined {
            engine.handle_timeout(&view, time);
        }
        self.carry_out(&view, time);
        self.reader.submit();
        self.turn_ended = time;
        let Some((engine, _, spans)) = &mut self.joined else { return Moment::NEVER };
        let waits = self.queue.heads().map(|(_, since)| time - since.at);
        engine.set_queue_wait(waits.max().unwrap_or_default());
        engine.set_queue_len(self.queue.len());
        self.searcher.backlog.store(engine.backlog(), Relaxed);
        let (work, wait) = (engine.work(), engine.wait(time));
        let shedders = engine.overloading_keys(time).collect();
        *self.searcher.report.lock() = DriverReport { work, wait, shedders, times: spans.totals };
        engine.poll_timeout().min(self.stalls.poll(engine.endpoint(), due, time))
    }

    fn key_of(&self, event: &SearcherEvent) -> KeyTag {
        match event {
            SearcherEvent::Search(request, _) => request.key,
            SearcherEvent::Message(message, _) => self.shared.keys.of(message.ticket()),
            _ => KeyTag::default(),
        }
    }

    fn has_suspended_walk(&self) -> bool {
        self.joined.as_ref().is_some_and(|(engine, ..)| engine.has_suspended_walk())
    }

    fn resume_walk(&mut self) {
        let view = &self.shared.handle.view.load();
        let Some((engine, ..)) = &mut self.joined else { return };
        let gate_guard = self.shared.gate.enter();
        self.stalls.record_pass(&gate_guard);
        let now = now();
        engine.set_queue_len(self.queue.len());
        engine.resume_walk(view, gate_guard, now);
        self.carry_out(view, now);
    }

    fn join(&mut self) {
        if self.joined.is_none()
            && let Some((cluster, server)) = self.shared.handle.identity()
        {
            let first_ticket = std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0);
            let engine = Engine::new(ThreadId { server, thread: self.thread }, first_ticket)
                .with_keys(self.shared.keys.clone())
                .with_cache(self.shared.handle.memory.cache.clone());
            let (handle, searcher) = (self.shared.handle.clone(), self.searcher.clone());
            let links = Links::new(cluster, engine.endpoint(), handle, searcher);
            let spans = Spans::new(engine.endpoint(), self.shared.handle.slow_log.clone());
            self.joined = Some((engine, links, spans));
        }
    }

    /// Handles one event. `queued` is the arrival time of an event that has waited in a queue. Only
    /// those events can start a walk, so only they enter the gate.
    fn handle(&mut self, view: &View, event: SearcherEvent, queued: Option<Mark>) {
        let gate_guard = queued.map(|_| self.shared.gate.enter());
        gate_guard.iter().for_each(|pass| self.stalls.record_pass(pass));
        // Read the clock afresh for each event, because a lease must be checked against a time
        // after the search arrived.
        let now = now();
        let started = self.stalls.mark(now);
        let arrived = queued.unwrap_or(started);
        let waited = now - arrived.at;
        if let Some((engine, ..)) = &mut self.joined {
            engine.set_queue_len(self.queue.len());
        }
        match (event, self.joined.as_mut().map(|(engine, _, spans)| (engine, spans))) {
            (SearcherEvent::Search(mut request, reply), Some((engine, spans))) => {
                let is_for_client = !request.is_shadow;
                // Shadow searches are delayed on purpose, so their wait is no sign of overload.
                if is_for_client {
                    engine.set_queue_wait(waited);
                }
                let came_with_time = request.deadline >= LEAST_TIME;
                request.deadline = request.deadline.saturating_sub(waited);
                let (handle, me) = (&self.shared.handle, engine.endpoint().server);
                let reply =
                    handle.observe_recall(&mut request, reply, (view, me, now), &self.searcher);
                let ticket = if came_with_time {
                    engine.search(view, request, now)
                } else {
                    engine.search_uncounted(view, request, now)
                };
                self.answers.insert(ticket, reply);
                if is_for_client {
                    spans.begin_search(ticket, arrived, started);
                }
            }
            (SearcherEvent::Link(request, reply), Some((engine, _))) => {
                self.linkings.insert(engine.link(view, request, now), reply);
            }
            (SearcherEvent::Message(mut message, _), Some((engine, spans))) => {
                message.spend(waited);
                if !message.is_background() {
                    engine.set_queue_wait(waited);
                }
                if let Some((ticket, coordinator)) = message.begins_visit() {
                    spans.begin_visit(ticket, coordinator, arrived, started);
                }
                engine.handle_message(view, message, now);
            }
            (SearcherEvent::PeerLost(server), Some((engine, _))) => {
                engine.handle_peer_lost(view, server, now)
            }
            (SearcherEvent::Search(_, reply), None) => reply(Err(SearchError::UnknownCollection)),
            (SearcherEvent::Link(_, reply), None) => reply(None),
            (SearcherEvent::Message(..) | SearcherEvent::PeerLost(_), None) => {}
            (SearcherEvent::ApiConnection(client), _) => {
                let (searcher, turnstiles) = (self.searcher.clone(), self.turnstiles.clone());
                tokio::spawn(
                    self.shared.api.clone().serve_connection(client, searcher, turnstiles),
                );
            }
            (SearcherEvent::BatonConnection(stream, from), _) => {
                if let Some((_, links, _)) = &self.joined {
                    links.accept(stream, from);
                }
            }
            (SearcherEvent::Ungreeted(stream, permit), _) => {
                let greet = links::greet(stream, self.shared.handle.clone());
                tokio::spawn(async move { permit.connection.unless_closed(greet).await });
            }
        }
        drop(gate_guard);
        self.carry_out(view, now);
    }

    fn complete_reads(&mut self, view: &View) {
        let Some((engine, ..)) = &mut self.joined else { return };
        let now = now();
        self.reader.complete(|(id, first), record| {
            self.disk_shares.end(self.shared.keys.of(id.ticket()));
            let read = match record {
                Ok(record) if first => Read::Fetched(record),
                Ok(record) => Read::Shared(record),
                Err(error) => {
                    if let trellis_store::Error::BadBlob { blob, .. } = error {
                        self.shared.handle.inbox.input(Input::Damaged(blob));
                    }
                    Read::Failed
                }
            };
            engine.handle_record(view, id, read, now);
        });
        self.carry_out(view, now);
    }

    /// `told` is the time that the engine was last given.
    fn carry_out(&mut self, view: &View, told: Moment) {
        self.take_outputs(told);
        while !self.wanted.is_empty() {
            // The walk that wants the records has taken time, which counts against its deadline.
            let now = now();
            self.look_up(view, now);
            self.take_outputs(now);
        }
    }

    /// Gives the engine the wanted records that are cached, and asks the disk for the rest.
    fn look_up(&mut self, view: &View, now: Moment) {
        let (engine, _, spans) = self.joined.as_mut().expect("an engine wanted them");
        for (id, record) in self.wanted.drain(..) {
            if let Some(cached) =
                self.shared.handle.memory.cache.get(&record, &mut self.record_buffer)
            {
                engine.handle_record(view, id, Read::Cached(cached), now);
            } else {
                spans.switch(id.ticket(), Part::Disk, || self.stalls.mark(clock::now()));
                let first = !self.reader.is_reading(&record);
                let goes_first = self.disk_shares.begin(self.shared.keys.of(id.ticket()));
                let since = if goes_first { Moment::ZERO } else { id.began() };
                self.reader.request(record, since, (id, first));
            }
        }
    }

    fn take_outputs(&mut self, told: Moment) {
        let Some((engine, links, spans)) = &mut self.joined else { return };
        let mark = || self.stalls.mark(now());
        while let Some(mut output) = engine.poll_output() {
            // A walk that has nothing to read hands on its baton without another look at the clock.
            // A search that sifts makes its own estimate of that time.
            if let Output::Send { message, .. } = &mut output
                && message.begins_visit().is_some()
                && !message.is_sifting()
            {
                message.spend(now() - told);
            }
            match output {
                Output::Send { to, message } if to == engine.endpoint() => {
                    if let Some(ticket) = message.ends_visit() {
                        spans.switch(ticket, Part::Queue, mark);
                    }
                    self.searcher.send(SearcherEvent::Message(message, 0));
                }
                Output::Send { to, message } => {
                    if let Some(ticket) = message.ends_visit() {
                        spans.depart(ticket, mark());
                    }
                    links.send(to, &message);
                    self.has_unsent = true;
                }
                Output::Read { id, record } => {
                    self.shared.handle.memory.cache.prefetch(&record);
                    self.wanted.push((id, record));
                }
                Output::Answer { ticket, result } => {
                    spans.answer(ticket, &result, mark());
                    self.has_unsent = true;
                    self.answers.remove(&ticket).expect("one answer for each search")(result);
                }
                Output::Neighbours { ticket, neighbours } => {
                    self.linkings.remove(&ticket).expect("one answer for each search")(neighbours);
                }
            }
        }
    }
}

/// About how long a message lay in its socket before it was `read`, if the sockets had gone `unserved`
/// until a turn `ended`. Only a long wait counts.
fn time_unread(read: Moment, ended: Moment, unserved: Duration) -> Duration {
    let has_waited = unserved > 2 * TURN && (ended..ended + TURN).contains(&read);
    if has_waited { (unserved / 2).min(MOST_UNREAD) } else { Duration::ZERO }
}

/// Lets the thread's sockets be served, and takes the next turn's events. An idle driver gives an
/// `alarm`, and waits for that or for an event.
async fn take_events<T>(
    inbox: &mut UnboundedReceiver<T>,
    events: &mut Vec<T>,
    alarm: Option<impl Future<Output = ()>>,
) {
    // Waiting for an event that is already there would not yield, and a search that sifts sends
    // its baton to this thread in every turn.
    if let Some(alarm) = alarm.filter(|_| inbox.is_empty()) {
        tokio::select! {
            biased;
            _ = inbox.recv_many(events, usize::MAX) => {}
            () = alarm => {}
        }
    } else {
        tokio::task::yield_now().await;
        events.extend(std::iter::from_fn(|| inbox.try_recv().ok()));
    }
}

/// Registers a copy of the reader's descriptor with this thread's runtime.
#[allow(unsafe_code)]
fn register_reader(reader: &impl AsFd) -> std::io::Result<AsyncFd<OwnedFd>> {
    let descriptor = reader.as_fd().try_clone_to_owned()?;
    // SAFETY: an `OwnedFd` stays open, and stays the same, for as long as the `AsyncFd` owns it.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::io::Write;

    use tokio::io::AsyncReadExt;

    use super::*;

    #[test]
    fn a_baton_that_is_read_just_after_a_long_turn_is_charged_for_half_of_it() {
        let (us, ended) = (Duration::from_micros, Moment::ZERO + Duration::from_secs(1));
        let charge = |(after, unserved)| time_unread(ended + us(after), ended, us(unserved));
        let charges = [(50, 4000), (50, 500), (5000, 4000), (50, 900_000)].map(charge);
        assert_eq!(charges, [2000, 0, 0, 3000].map(us));
    }

    #[tokio::test]
    async fn sockets_are_served_while_a_driver_keeps_sending_itself_events() {
        let (mut client, socket) = std::os::unix::net::UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut socket = tokio::net::UnixStream::from_std(socket).unwrap();
        let server = tokio::spawn(async move { socket.read_u8().await });
        let driver = tokio::spawn(async move {
            let (to_self, mut inbox) = tokio::sync::mpsc::unbounded_channel();
            let mut events = Vec::new();
            client.write_all(b"?").unwrap();
            for turn in 0..4 {
                to_self.send(turn).unwrap();
                take_events(&mut inbox, &mut events, Some(pending())).await;
            }
            assert_eq!(events, [0, 1, 2, 3]);
            assert!(server.is_finished(), "a request has waited for four turns");
        });
        driver.await.unwrap();
    }
}
