//! The control thread: it sleeps until there is something to do, gives the [`Node`] all that has
//! arrived, and carries out what the node asks.
//!
//! One pass of that loop is a turn. The thread competes with searches for CPU, and spends most of
//! its time on wake-ups and system calls, which cost the same for one write as for fifty. So under a
//! stream of writes all servers take their turns together, on a beat that is set by the date.

pub mod inbox;
mod jobs;
mod pacer;
pub mod strain;
mod tick_slots;
pub mod vitals;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use mio::{Events, Poll};
use rustix::event::{PollFd, PollFlags, Timespec};
use trellis_node::{Beat, Error, Input, MAX_PROMPT_SERVERS, Node, Output, Reply, RequestId};
use trellis_search::WorkCounts;
use trellis_types::Moment;
use trellis_types::timing::{TICK, ticks};

use self::inbox::{Caller, InboxEvent, Need};
use self::jobs::Jobs;
use self::pacer::Pacer;
use self::tick_slots::TickSlots;
use crate::Handle;
use crate::host::clock::now;
use crate::host::priority::Priority;
use crate::peers::PeerConnections;

/// The mean time between turns never falls below this. One write passes through about a dozen turns
/// in sequence.
const TURN_SPACING: Duration = Duration::from_micros(500);
/// The burst allowance: after an idle period, turns run without pauses until they are this far
/// ahead of their even spacing. So a lone write is not slowed at all.
const TURN_CREDIT: Duration = Duration::from_millis(16);
const MEASURE_LOAD_EVERY: Duration = ticks(9).checked_div(10).unwrap();
const REVIEW_LINKS_EVERY: Duration = Duration::from_secs(1);

pub struct Control {
    node: Node,
    poll: Poll,
    peers: PeerConnections,
    jobs: Jobs,
    handle: Arc<Handle>,
    callers: HashMap<RequestId, Caller>,
    last_request: u64,
    measure_load_at: Moment,
    review_links_at: Moment,
    /// What the search threads had done when their load was last measured.
    work: WorkCounts,
    /// When the turns so far would have ended, had they all been evenly spaced.
    paced_until: Moment,
    search_load: f32,
    pacer: Pacer,
    /// When the pacer's window began, the node's count of writes then, and when the window ends.
    window: (Moment, u64, Moment),
    /// The beat of the log's entries, while writes are paced.
    beat: Option<Beat>,
    woken_at: Moment,
    /// Only a large cluster has them.
    tick_slots: Option<TickSlots>,
}

impl Control {
    pub fn new(node: Node, poll: Poll, handle: Arc<Handle>) -> io::Result<Self> {
        let (inbox, transport) = (handle.inbox.clone(), handle.transport.clone());
        let nonce = getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?;
        Ok(Self {
            peers: PeerConnections::new(poll.registry().try_clone()?, inbox, transport, nonce),
            jobs: Jobs::spawn(&handle.inbox, handle.threads())?,
            callers: HashMap::new(),
            last_request: 0,
            measure_load_at: Moment::ZERO,
            review_links_at: Moment::ZERO,
            work: WorkCounts::default(),
            paced_until: Moment::ZERO,
            search_load: 0.0,
            pacer: Pacer::default(),
            window: Default::default(),
            beat: None,
            woken_at: Moment::ZERO,
            tick_slots: None,
            node,
            poll,
            handle,
        })
    }

    pub fn run(mut self) -> io::Result<()> {
        Priority::Prompt.assume();
        crate::host::cores::keep_to_own();
        trellis_allocator::keep_spares();
        let mut ready = Events::with_capacity(1024);
        loop {
            self.wait(&mut ready)?;
            // Read the sockets first and the clock second. In the other order, a pause of the
            // process between the two would make the node date a lease from before the request for
            // it was sent.
            let mut messages = Vec::new();
            self.read_sockets(&ready, &mut messages);
            if let Some(pause) = self.pause_for_heartbeats(now()) {
                std::thread::sleep(pause);
                self.poll_sockets(&mut ready, Duration::ZERO)?;
                self.read_sockets(&ready, &mut messages);
            }
            let (events, turn) = (self.handle.inbox.take(), now());
            for message in messages {
                self.node.handle(Input::Message(message), turn);
            }
            events.into_iter().for_each(|event| self.handle_event(event, turn));
            if turn >= self.review_links_at {
                self.review_links_at = turn + REVIEW_LINKS_EVERY;
                self.peers.close_silent_strangers(Instant::now());
                self.peers.check_routes(Instant::now());
            }
            if turn >= self.measure_load_at {
                self.measure_load_at = turn + MEASURE_LOAD_EVERY;
                let load = self.handle.searchers().load();
                self.node.handle(Input::Load(load), turn);
                self.search_load = load * self.clients_share();
                self.node.handle(Input::SearchLoad(self.search_load), turn);
                self.handle.import_pace.follow_searches(self.search_load, self.handle.threads());
            }
            self.revise_pace(turn);
            let goes_on = self.finish_turn();
            self.peers.flush();
            if !goes_on {
                return self.node.failure().cloned().map(io::Error::other).map_or(Ok(()), Err);
            }
        }
    }

    /// The share of the search threads' steps since the last call that were for clients, and not
    /// for shadow searches.
    fn clients_share(&mut self) -> f32 {
        let work = self.handle.searchers().work();
        let before = std::mem::replace(&mut self.work, work);
        let (steps, background) =
            (work.steps - before.steps, work.background_steps - before.background_steps);
        steps as f32 / (steps + background).max(1) as f32
    }

    fn revise_pace(&mut self, turn: Moment) {
        let (began, writes_before, ends) = self.window;
        if turn < ends {
            return;
        }
        let offset = UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(now() - Moment::ZERO);
        let (beat, writes) = (|period| Beat { period, offset }, self.node.writes_seen());
        // Windows keep to the date too, so that all servers try the beat at the same time.
        self.window = (turn, writes, beat(pacer::WINDOW).after(turn + pacer::WINDOW / 2));
        let rate = writes.saturating_sub(writes_before) as f32 / (turn - began).as_secs_f32();
        let is_paced = self.pacer.observe(rate, self.search_load);
        let last = self.beat.map_or(Duration::ZERO, |beat| beat.period);
        let period = pacer::period_after(last, rate, self.cluster_load(), self.handle.threads());
        self.beat = is_paced.then(|| beat(period));
        self.node.handle(Input::Beat(self.beat), turn);
        self.node.handle(Input::LikelyPeriod(period), turn);

        let servers = self.handle.metadata().map_or(0, |metadata| metadata.servers.len());
        self.tick_slots = (servers > MAX_PROMPT_SERVERS).then_some(TickSlots { offset });
        if let Some((slots, (_, me))) = self.tick_slots.zip(self.handle.identity()) {
            self.node.handle(Input::AlignTicks(slots.ticks_of(me)), turn);
        } else if is_paced {
            // Heartbeats then share an exchange's packets and turns.
            let ticks = Beat { period: TICK, ..beat(period).exchanges() };
            self.node.handle(Input::AlignTicks(ticks), turn);
        }
    }

    /// The mean load of the servers that are up.
    fn cluster_load(&self) -> f32 {
        let loads = &self.handle.view.load().loads;
        loads.values().sum::<f32>() / loads.len().max(1) as f32
    }

    /// Sleeps until the next turn.
    fn wait(&mut self, ready: &mut Events) -> io::Result<()> {
        if let Some(beat) = self.beat {
            return self.wait_on_beat(beat, ready);
        }
        let start = now();
        self.paced_until = self.paced_until.max(start) + TURN_SPACING;
        let pause = self.paced_until - (start + TURN_CREDIT);
        if !pause.is_zero() {
            std::thread::sleep(pause);
        }
        let is_idle = self.handle.inbox.doze(Need::ForExchange);
        let timeout =
            if is_idle { self.node.next_timeout() - (start + pause) } else { Duration::ZERO };
        self.poll_sockets(ready, timeout)
    }

    /// Sleeps until one of the beat's turns has work. While they follow each other nobody has to wake this
    /// thread, which would cost the waker more than its message. Once one has had none, it sleeps until woken.
    fn wait_on_beat(&mut self, beat: Beat, ready: &mut Events) -> io::Result<()> {
        let (turns, timeout) = (beat.turns(), self.node.next_timeout());
        loop {
            let exchange = beat.exchanges().after(self.woken_at);
            // After a turn that has overrun, the next begins at once.
            std::thread::sleep(turns.after(self.woken_at) - now());
            self.woken_at = now();
            self.poll_sockets(ready, Duration::ZERO)?;
            let is_early = beat.is_long() && self.woken_at < exchange;
            let least = if is_early { Need::Now } else { Need::ForExchange };
            if timeout <= now() || !ready.is_empty() || self.handle.inbox.has(least) {
                return Ok(());
            }
            let until = timeout.min(beat.exchanges().after(self.woken_at));
            if until > turns.after(self.woken_at)
                && self.handle.inbox.doze(least)
                && self.is_woken_before(until)?
            {
                // The rest of what peers send in this turn is still on its way.
                self.woken_at = now();
            }
        }
    }

    /// Sleeps until a socket or the inbox has news, and leaves that for the next poll.
    fn is_woken_before(&self, until: Moment) -> io::Result<bool> {
        let timeout = Timespec::try_from(until - now()).map_err(io::Error::other)?;
        let sockets = PollFd::new(self.poll.registry(), PollFlags::IN);
        match rustix::event::poll(&mut [sockets], Some(&timeout)) {
            Ok(ready) => Ok(ready > 0),
            Err(rustix::io::Errno::INTR) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// How long to wait for the rest of a slot's heartbeats. This server's own tick does not wait.
    fn pause_for_heartbeats(&self, now: Moment) -> Option<Duration> {
        let slots = self.tick_slots.filter(|_| self.beat.is_none())?;
        Some(slots.pause(now).min(self.node.next_timeout() - now)).filter(|pause| !pause.is_zero())
    }

    fn poll_sockets(&mut self, ready: &mut Events, timeout: Duration) -> io::Result<()> {
        match self.poll.poll(ready, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    fn read_sockets(&mut self, ready: &Events, messages: &mut Vec<Bytes>) {
        for socket in ready {
            self.peers.handle_ready(socket, |message| messages.push(message));
        }
    }

    fn handle_event(&mut self, event: InboxEvent, turn: Moment) {
        match event {
            InboxEvent::Input(input) => self.node.handle(input, turn),
            InboxEvent::Visited(done) => self.node.handle(Input::Done(done), turn),
            InboxEvent::Request(request, caller) if caller.is_too_late_for(&request, turn) => {
                let reason = "this server has been paused, or the write has waited behind other requests \
                              for over a second, so it may no longer be wanted; send it again";
                let _ = caller.reply.send(Reply::Failed(Error::Unavailable(reason.into())));
            }
            InboxEvent::Request(request, caller) => {
                self.last_request += 1;
                let id = RequestId::new(caller.permit.key, self.last_request);
                self.callers.insert(id, caller);
                self.node.handle(Input::Request(id, request), turn);
            }
            InboxEvent::Accepted(stream, _permit) => self.peers.accept(stream),
            InboxEvent::Dialed(token, stream) => self.peers.handle_dialed(token, stream),
        }
    }

    /// Polls the node, and carries out its outputs. Returns `false` once the node has stopped.
    fn finish_turn(&mut self) -> bool {
        // A message that the node sends to itself is handled by its next poll. Polling up to three
        // times saves such messages from waiting for the next turn.
        for _ in 0..3 {
            let turn = now();
            for output in self.node.poll(turn) {
                if matches!(output, Output::Stopped) {
                    return false;
                }
                self.carry_out(output);
            }
            if self.node.next_timeout() > turn {
                break;
            }
        }
        true
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Send { to, channel, message, is_urgent } => {
                self.peers.send(to, channel, message, is_urgent)
            }
            Output::Reached(addresses) => self.peers.set_reached(addresses),
            Output::Job(job) => self.jobs.run(job),
            Output::Reply(id, reply) => {
                let caller = self.callers.remove(&id).expect("a request is answered once");
                // The caller may have stopped waiting.
                let _ = caller.reply.send(reply);
            }
            Output::View(view) => {
                self.handle.recall.keeper.furnish(&view);
                self.handle.view.store(view);
            }
            Output::ApiView(api_view) => self.handle.set_api_view(api_view),
            Output::Stopped => {}
        }
    }
}
