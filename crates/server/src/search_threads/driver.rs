//! One driver's loop: it feeds events to the engine, and carries out what the engine asks.
//!
//! A turn that has run jobs is followed by one that runs none. So what the jobs have made, and the
//! answers to what arrived meanwhile, leave together and before any more jobs.

mod jobs;
mod waiting;

use std::cell::LazyCell;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::sleep;
use trellis_node::Input;
use trellis_search::{
    Answer, Engine, Output, Part, Read, RecordReadId, SearchError, SearchTicket, ThreadId, View,
};
use trellis_store::Reader;
use trellis_types::Moment;

pub(super) use self::waiting::Polling;
use self::waiting::take_events;
use super::date_watch::Reading;
use super::disk_shares::DiskShares;
use super::links::{self, Links};
use super::spans::Spans;
use super::stalls::StallWatch;
use super::workers::Lent;
use super::{Callback, DriverReport, Searcher, SearcherEvent, Shared, drivers_among, random_seed};
use crate::gateway::connections::Turnstiles;
use crate::host::clock::now;
use crate::host::cores::Seat;
use crate::recall::RecallMonitor;

/// How long the driver works before it lets the thread's sockets be served.
const TURN: Duration = Duration::from_micros(400);
/// The batons that wait for all threads together may take the server's memory divided by this.
const QUEUE_MEMORY_DIVISOR: u64 = 16;
const LEAST_QUEUE_BYTES: usize = 4 << 20;
/// A baton is charged no more than this for its time in a socket. After a pause, that is only a guess.
const MOST_UNREAD: Duration = Duration::from_millis(3);
/// A timer that would fire this much too early is set again.
const STALE_TIMER: Duration = Duration::from_millis(20);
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
    /// `None` until the server has joined a cluster.
    joined: Option<(Engine, Links, Spans)>,
    stalls: StallWatch,
    turn_ended: Moment,
    /// When the sockets were last served before that.
    turn_began: Moment,
    /// Whether the last turn ran jobs, and whether the pool may have more for a driver.
    has_worked: bool,
    may_have_jobs: bool,
    /// How many of the engine's jobs have yet to come back.
    lent: usize,
    /// A running mean of how long a job takes.
    usual_job: Duration,
    answers: FxHashMap<SearchTicket, Callback<Result<Answer, SearchError>>>,
}

impl Driver {
    pub fn new(
        thread: u16,
        shared: Arc<Shared>,
        searcher: Searcher,
        reader: Reader<ReadTag>,
    ) -> Self {
        Self {
            thread,
            turnstiles: Turnstiles::new(shared.api.keys.count.clone()),
            stalls: StallWatch::new(shared.handle.slow_log.clone()),
            shared,
            searcher,
            reader,
            disk_shares: DiskShares::default(),
            joined: None,
            turn_ended: Moment::ZERO,
            turn_began: Moment::ZERO,
            has_worked: false,
            may_have_jobs: false,
            lent: 0,
            usual_job: *jobs::USUAL_JOBS.start(),
            answers: FxHashMap::default(),
        }
    }

    pub async fn run(mut self, mut inbox: UnboundedReceiver<(SearcherEvent, Moment)>) {
        let reads = register_reader(&self.reader).expect("a reader can be polled");
        let (mut timer, mut timer_at) = (pin!(sleep(MAX_SLEEP)), Moment::NEVER);
        let (mut events, mut due) = (Vec::new(), Moment::NEVER);
        let mut seat = Seat::of(self.thread.into());
        loop {
            seat.follow(self.shared.polling.is_on());
            let is_idle = !self.has_worked
                && !self.may_have_jobs
                && self.shared.polling.poll(&inbox, due).await;
            // Only an idle thread needs its timer. One that fires a little early is left alone, since
            // another event usually comes first. One that nothing waits for would wake it in vain.
            if is_idle && (due < timer_at || due - timer_at > STALE_TIMER || timer.is_elapsed()) {
                timer_at = due;
                timer.set(sleep((due - now()).min(MAX_SLEEP)));
            }
            let alarm = async {
                tokio::select! {
                    biased;
                    Ok(mut ready) = reads.readable() => ready.clear_ready(),
                    () = &mut timer => timer_at = Moment::NEVER,
                }
            };
            take_events(&mut inbox, &mut events, is_idle.then_some(alarm)).await;
            self.searcher.has_laggard.store(false, Relaxed);
            self.outwait_date_jump().await;
            due = self.turn(events.drain(..), due);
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
    fn turn(
        &mut self,
        events: impl Iterator<Item = (SearcherEvent, Moment)>,
        due: Moment,
    ) -> Moment {
        let unserved = self.turn_ended - std::mem::replace(&mut self.turn_began, now());
        self.join();
        let view = self.shared.handle.view.load();
        let began = self.turn_began;
        for (mut event, arrived) in events {
            if let SearcherEvent::Message(message) = &mut event {
                message.spend(time_unread(arrived, self.turn_ended, unserved));
            }
            self.handle(&view, event, arrived);
        }
        self.complete_reads(&view, began);
        self.joined.iter_mut().for_each(|(engine, ..)| engine.handle_timeout(&view, began));
        self.carry_out(&view);
        if self.has_worked {
            self.lend(&view, now());
        }
        self.joined.iter().for_each(|(_, links, _)| links.flush());
        self.has_worked = !self.has_worked && self.work(&view);
        self.end_turn(due, now())
    }

    fn end_turn(&mut self, due: Moment, time: Moment) -> Moment {
        self.turn_ended = time;
        let Some((engine, _, spans)) = &mut self.joined else { return Moment::NEVER };
        self.searcher.backlog.store(engine.backlog(), Relaxed);
        self.shared.gate.rush.note(engine.queue_wait(time), time);
        let (work, wait) = (engine.work(), engine.wait(time));
        let mut report = self.searcher.report.lock();
        let delays = report.delays.plus(std::mem::take(&mut spans.delays));
        *report = DriverReport { work, wait, delays, times: spans.totals };
        drop(report);
        engine.poll_timeout().min(self.stalls.poll(engine.endpoint(), due, time))
    }

    /// Makes the engine once the server has an id, and again if it has rejoined under another. The
    /// former engine first ends its searches.
    fn join(&mut self) {
        let Some((cluster, server)) = self.shared.handle.identity() else { return };
        if let Some((_, links, _)) = &self.joined
            && !links.are_of(cluster, server)
        {
            links.close();
            if self.answers.is_empty() && self.lent == 0 {
                self.joined = None;
            }
        }
        if self.joined.is_none() {
            let handle = &self.shared.handle;
            let queue_bytes = (handle.server.memory_bytes / QUEUE_MEMORY_DIVISOR) as usize
                / drivers_among(handle.threads());
            let engine = Engine::new(ThreadId { server, thread: self.thread }, random_seed())
                .lending(self.shared.pool.workers.div_ceil(drivers_among(handle.threads())))
                .with_probes(self.shared.probes.clone())
                .with_queue_bytes(queue_bytes.max(LEAST_QUEUE_BYTES))
                .with_keys(self.shared.keys.clone())
                .with_cache(self.shared.handle.memory.cache.clone());
            let (handle, searcher) = (self.shared.handle.clone(), self.searcher.clone());
            let links = Links::new(cluster, engine.endpoint(), handle, searcher);
            let spans = Spans::new(engine.endpoint(), self.shared.handle.slow_log.clone());
            self.joined = Some((engine, links, spans));
        }
    }

    /// Gives an event to the engine, which queues whatever needs a walk.
    fn handle(&mut self, view: &View, event: SearcherEvent, arrived: Moment) {
        if matches!(event, SearcherEvent::Search(..) | SearcherEvent::Message(_)) {
            self.stalls.record_search(arrived);
        }
        let (now, mark) = (self.turn_began, self.stalls.mark(arrived));
        let joined = self.joined.as_mut().filter(|(_, links, _)| !links.are_closed());
        match (event, joined.map(|(engine, _, spans)| (engine, spans))) {
            (SearcherEvent::Search(request, reply), Some((engine, spans))) => {
                let asked = (!request.is_shadow).then(|| (&request).into());
                let reply = RecallMonitor::observe(&self.shared.handle, view, &request, reply);
                let ticket = engine.search(request, arrived);
                self.answers.insert(ticket, reply);
                if let Some(asked) = asked {
                    spans.begin_search(ticket, asked, mark);
                }
            }
            (SearcherEvent::Confirm(collection, leases, reply), Some((engine, _))) => {
                self.answers.insert(engine.confirm_leases(view, collection, leases, now), reply);
            }
            (SearcherEvent::Message(message), Some((engine, spans))) => {
                let visit = message.begins_visit();
                if engine.handle_message(view, message, if visit.is_some() { arrived } else { now })
                    && let Some((ticket, coordinator)) = visit
                {
                    spans.begin_visit(ticket, coordinator, mark);
                }
            }
            (SearcherEvent::PeerLost(server), Some((engine, _))) => {
                engine.handle_peer_lost(view, server, now)
            }
            (SearcherEvent::Returned(returned), _) => self.take_back(view, returned, now),
            (SearcherEvent::Search(_, reply) | SearcherEvent::Confirm(.., reply), None) => {
                reply(Err(SearchError::UnknownCollection))
            }
            (SearcherEvent::Message(..) | SearcherEvent::PeerLost(_), None) => {}
            // Every turn looks for the answers.
            (SearcherEvent::Probed, _) => {}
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
    }

    fn complete_reads(&mut self, view: &View, now: Moment) {
        let Some((engine, ..)) = &mut self.joined else { return };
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
    }

    /// Carries out the engine's outputs, and puts its jobs in the pool.
    fn carry_out(&mut self, view: &Arc<View>) {
        let Some((engine, links, spans)) = &mut self.joined else { return };
        while let Some(job) = engine.poll_job() {
            let urgency = job.urgency();
            let lent = Lent { job, view: view.clone(), driver: self.thread };
            self.shared.pool.push(lent, urgency, self.usual_job);
            (self.lent, self.may_have_jobs) = (self.lent + 1, true);
        }
        let time = LazyCell::new(now);
        let mark = || self.stalls.mark(*time);
        while let Some(output) = engine.poll_output() {
            match output {
                Output::Send { to, message } => {
                    if let Some(ticket) = message.ends_visit() {
                        spans.depart(ticket, mark());
                    }
                    links.send(to, &message);
                }
                Output::Wake { thread } => self.shared.handle.searchers().drivers
                    [usize::from(thread)]
                .send(SearcherEvent::Probed),
                Output::Confirming(ticket) => spans.switch(ticket, Part::Lease, mark),
                Output::Read { id, record } => {
                    spans.switch(id.ticket(), Part::Disk, mark);
                    let first = !self.reader.is_reading(&record);
                    let goes_first = self.disk_shares.begin(self.shared.keys.of(id.ticket()));
                    let since = if goes_first { Moment::ZERO } else { id.began() };
                    self.reader.request(record, since, (id, first));
                }
                Output::Answer { ticket, mut result } => {
                    let name_of = |id| {
                        Some(self.shared.handle.metadata().ok()?.collections.get(&id)?.name.clone())
                    };
                    let name_of_key = |tag| self.shared.api.keys.name_of(tag);
                    spans.answer(ticket, &mut result, mark(), name_of, name_of_key);
                    self.answers.remove(&ticket).expect("one answer for each search")(result);
                }
            }
        }
        self.reader.submit();
    }
}

/// About how long a message lay in its socket before it was `read`, if the sockets had gone `unserved`
/// until a turn `ended`. Only a long wait counts.
fn time_unread(read: Moment, ended: Moment, unserved: Duration) -> Duration {
    let has_waited = unserved > 2 * TURN && (ended..ended + TURN).contains(&read);
    if has_waited { (unserved / 2).min(MOST_UNREAD) } else { Duration::ZERO }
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
    use super::*;

    #[test]
    fn a_baton_that_is_read_just_after_a_long_turn_is_charged_for_half_of_it() {
        let (us, ended) = (Duration::from_micros, Moment::ZERO + Duration::from_secs(1));
        let charge = |(after, unserved)| time_unread(ended + us(after), ended, us(unserved));
        let charges = [(50, 4000), (50, 500), (5000, 4000), (50, 900_000)].map(charge);
        assert_eq!(charges, [2000, 0, 0, 3000].map(us));
    }
}
