//! How busy a search thread is, and what it then sheds, passes on or cuts short.

use std::collections::BTreeMap;
use std::time::Duration;

use trellis_routing::MIN_HEDGE_DELAY;
use trellis_routing::OWN_PAUSE;
use trellis_types::{Moment, ServerId};

use super::Engine;
use crate::baton::Baton;
use crate::handoff::route::divert;
use crate::request::EngineRequest;
use crate::rerank::Reranking;
use crate::schedule::fair_queue::Class;
use crate::schedule::shares::{KeyTag, has_room};
use crate::schedule::shedding::Shedder;
use crate::schedule::slices::{Allowance, SlicedWalk};
use crate::view::{CollectionView, View};

/// The most searches that a thread coordinates at once.
const MAX_SEARCHES: usize = 8192;
/// A search that arrives with less time can afford hardly any wait, so shedding it is no sign of
/// overload. This is half of the shortest deadline that a client can set.
const LEAST_TIME: Duration = Duration::from_micros(500);
/// How long a thread counts as behind after it was paused or a read was slow. The state has to
/// last, because a lightly loaded thread may have no read in flight to show that its disk is still
/// slow.
const BEHIND_FOR: Duration = MIN_HEDGE_DELAY;
/// This many slow reads do not mean that the disk has a queue.
const STRAGGLERS: usize = 4;
/// A thread with a larger backlog passes no visit on. In an overload it would only wait twice.
const MOST_WAITING_TO_DIVERT: usize = 3;
/// Nor is a baton passed on that has less time left. It could expire behind a slice at the other
/// replica, and here it has one slice at once.
const LEAST_TIME_TO_DIVERT: Duration = Duration::from_millis(10);
/// For this long after a batch, a search that sifts is expected to come back for another.
const SIFTS_FOR: Duration = Duration::from_millis(5);
/// How long a measure of the turns counts. Short walks make no new one.
const TURNS_COUNT_FOR: Duration = Duration::from_millis(250);
/// A walk leaves time for the last slices of at most this many others.
const MOST_RIVALS: usize = 8;
/// A thread is idle while its jobs take less than this share of its time, over about this span. Work that
/// searches do only because it is idle counts too, so that work never takes more.
const IDLE_SHARE: f32 = 0.2;
const BUSY_SPAN: Duration = Duration::from_millis(100);
/// And only while its server's load is under this. That includes messages, which are most of what a hand-off costs.
const IDLE_LOAD: f32 = 0.1;

#[derive(Default)]
pub(super) struct Load {
    pub pace: Pace,
    pub busy: BusyShare,
    shedders: BTreeMap<KeyTag, Shedder>,
    behind_until: Moment,
    /// Until when the thread counts as taken by a search that sifts with a tight deadline.
    sifts_until: Moment,
}

/// A moving mean of how many jobs are running.
#[derive(Default)]
pub(super) struct BusyShare {
    mean: f32,
    at: Moment,
}

impl BusyShare {
    pub fn add(&mut self, worked: Duration, now: Moment) {
        (self.mean, self.at) = (self.get(now) + worked.div_duration_f32(BUSY_SPAN), now);
    }

    fn get(&self, now: Moment) -> f32 {
        self.mean * (-(now - self.at).div_duration_f32(BUSY_SPAN)).exp()
    }
}

/// Measures *turns*. A turn is a slice of a long walk, and whatever else is served before the next.
#[derive(Default)]
pub(super) struct Pace {
    last_slice: Moment,
    turns: [Duration; 2],
}

impl Pace {
    /// A walk that has waited `since` then gets its slice `now`.
    pub fn begin_slice(&mut self, since: Moment, now: Moment) {
        let began = since.max(self.last_slice);
        let is_recent = began < self.last_slice + TURNS_COUNT_FOR;
        self.turns = [if is_recent { self.turns[1] } else { Duration::ZERO }, now - began];
        self.last_slice = now;
    }

    /// How long a turn takes now. One slow turn is taken for a pause, and ignored.
    pub fn turn(&self, now: Moment) -> Duration {
        let is_recent = now < self.last_slice + TURNS_COUNT_FOR;
        if is_recent { self.turns[0].min(self.turns[1]) } else { Duration::ZERO }
    }
}

impl Engine {
    /// How many searches are waiting for each thread, or for the disk. A costly one counts as many,
    /// so that others choose another replica.
    pub fn backlog(&self) -> u32 {
        let costly = self.scheduler.next_long_walks().map(|(_, walk)| walk.baton().extra_backlog());
        (self.scheduler.backlog() as u32 + costly.max().unwrap_or(0)) / (1 + self.workers as u32)
    }

    /// How long a new search would wait for the thread.
    pub fn queue_wait(&self, now: Moment) -> Duration {
        self.scheduler.queue_wait(now)
    }

    /// How long a new search would wait for the thread and then for the disk.
    pub fn wait(&self, now: Moment) -> Duration {
        let (_, disk) = self.scheduler.disk_waits(now).nth(STRAGGLERS).unwrap_or_default();
        self.queue_wait(now) + disk
    }

    /// How many keys have visits that wait to begin.
    pub fn waiting_keys(&self) -> usize {
        self.scheduler.queue.heads(Class::Quick).count()
    }

    /// The keys whose searches overload the thread.
    pub fn overloading_keys(&self, now: Moment) -> impl Iterator<Item = KeyTag> {
        self.load.shedders.iter().filter(move |(_, it)| it.is_overloaded(now)).map(|(&key, _)| key)
    }

    /// Whether a new search may be queued.
    pub(super) fn lets_in(&mut self, key: KeyTag, request: &EngineRequest, now: Moment) -> bool {
        let queued = self.scheduler.queue.len_of((Class::Quick, key));
        let shedder = self.shedder(key);
        let is_let_in = request.is_shadow || shedder.lets_in(queued, request.deadline, now);
        if !is_let_in && request.deadline >= LEAST_TIME {
            shedder.record(true, now);
        }
        is_let_in && self.scheduler.has_room_for_request(Some(key))
    }

    /// Charges a new search for its wait, and decides whether to begin it.
    pub(super) fn admit_search(
        &mut self,
        key: KeyTag,
        request: &mut EngineRequest,
        waited: Duration,
        now: Moment,
    ) -> bool {
        // Shadow searches are delayed on purpose, so their wait is no sign of overload either.
        let counts = request.deadline >= LEAST_TIME && !request.is_shadow;
        // Finish a fortieth early, because timers fire a little late. The caller must allow for the
        // time that the reply takes to reach the client.
        request.deadline = request.deadline.saturating_sub(waited);
        request.deadline -= request.deadline / 40;
        let mut shedder = *self.shedder(key);
        let mut own = self.coordinator.tickets().filter(|&other| self.key_of(other) == key);
        let is_admitted =
            has_room(self.coordinator.len(), MAX_SEARCHES, move |n| own.nth(n).is_some())
                && shedder.admits(waited + self.disk_wait(key, now), request.deadline, now);
        if !is_admitted {
            shedder.record(true, now);
        }
        if counts {
            *self.shedder(key) = shedder;
        }
        is_admitted
    }

    /// Under overload, hedges are rejected first and then new searches. A search that has begun
    /// elsewhere is kept, because work has been spent on it already.
    pub(super) fn admit_baton(&mut self, baton: &Baton, waited: Duration, now: Moment) -> bool {
        let key = self.key_of(baton.query.ticket);
        if !self.scheduler.has_room_to_begin(self.client_of(baton))
            || baton.progress.is_spare && self.is_behind(waited, now)
        {
            return false;
        }
        if !baton.is_new_search() || baton.query.is_shadow {
            return true;
        }
        let wait = waited + self.disk_wait(key, now);
        self.shedder(key).admits(wait, baton.progress.time_left, now)
    }

    /// Whether a new search that has turned out to be long can afford to wait behind the others.
    pub(super) fn admit_long_walk(&mut self, walk: &SlicedWalk, now: Moment) -> bool {
        let key = self.key_of(walk.baton().query.ticket);
        let first = self.scheduler.long_walks(key).next();
        let ahead = first.filter(|first| first.deadline() <= walk.deadline());
        let wait = ahead.map_or(Duration::ZERO, |first| now - first.arrived);
        self.shedder(key).admits(wait, walk.deadline() - now, now)
    }

    /// The host queues each key's reads apart, so a search waits only behind those of its own.
    fn disk_wait(&self, key: KeyTag, now: Moment) -> Duration {
        let mut own = self.scheduler.disk_waits(now).filter(|&(other, _)| other == key);
        own.nth(STRAGGLERS).unwrap_or_default().1
    }

    pub(super) fn shedder(&mut self, key: KeyTag) -> &mut Shedder {
        self.load.shedders.entry(key).or_default()
    }

    /// Whether this thread is behind: its searches are waiting, or have just waited, for so long
    /// that their coordinators will soon count them as overdue.
    pub(super) fn is_behind(&self, queue_wait: Duration, now: Moment) -> bool {
        let (_, disk_wait) = self.scheduler.disk_waits(now).next().unwrap_or_default();
        now < self.load.behind_until || self.coordinator.is_long(queue_wait + disk_wait)
    }

    /// A timer that fires so `late` shows that the thread was paused.
    pub(super) fn note_lateness(&mut self, late: Duration, now: Moment) {
        if late > OWN_PAUSE {
            self.load.behind_until = now + BEHIND_FOR;
        }
    }

    pub(super) fn note_reranked(&mut self, reranking: &Reranking, now: Moment) {
        if !reranking.is_long() && self.coordinator.is_long(now - reranking.arrived) {
            self.load.behind_until = now + BEHIND_FOR;
        }
    }

    pub(super) fn note_sifting(&mut self, baton: &Baton, began: Moment) {
        if baton.has_tight_deadline() {
            self.load.sifts_until = began + SIFTS_FOR;
        }
    }

    /// The server to which a baton should go instead, because another search is taking up this thread
    /// and neither has time to wait for the other. The sender could not know that, since a thread tells
    /// its backlog only to those that it sends to. No search takes up a thread that has workers.
    pub(super) fn diversion(
        &self,
        view: &View,
        collection: &CollectionView,
        baton: &Baton,
        now: Moment,
    ) -> Option<ServerId> {
        let is_taken = now < self.load.sifts_until
            || self.scheduler.next_long_walks().any(|(_, walk)| walk.baton().has_tight_deadline());
        let progress = &baton.progress;
        let will_walk = progress.resolution.is_none() && !baton.is_sifting() && !progress.is_spare;
        let gains_by_it =
            || baton.has_tight_deadline() && progress.time_left >= LEAST_TIME_TO_DIVERT;
        if !is_taken
            || self.workers > 0
            || self.scheduler.backlog() > MOST_WAITING_TO_DIVERT
            || !will_walk
            || !gains_by_it()
        {
            return None;
        }
        let detector = &self.coordinator.detector;
        let load_score = |server| {
            let load = *view.loads.get(&server)?;
            let is_ejected = detector.ejected(now).any(|ejected| ejected == server);
            (!is_ejected).then(|| detector.load_score(server, load, now))
        };
        divert(baton, &collection.layout, load_score, self.me.server)
    }

    fn is_idle(&self, view: &View, now: Moment) -> bool {
        self.load.busy.get(now) < IDLE_SHARE * (1 + self.workers) as f32
            && self.backlog() == 0
            && view.loads.get(&self.me.server).is_none_or(|&load| load < IDLE_LOAD)
    }

    /// What the next slice of a walk that must end by `deadline` may do. It is the last unless there
    /// is time for it, and then for the last one of this walk and of each that ends at about that time.
    pub(super) fn allowance(
        &self,
        view: &View,
        baton: &Baton,
        deadline: Moment,
        now: Moment,
    ) -> Allowance {
        let key = self.key_of(baton.query.ticket);
        let other_keys = self.scheduler.next_long_walks().filter(|&(other, _)| other != key);
        let turn = self.load.pace.turn(now) * (1 + other_keys.count() as u32);
        let walks = (1..).zip(self.scheduler.long_walks(key).take(MOST_RIVALS));
        let rivals =
            walks.take_while(|(place, other)| other.deadline() <= deadline + turn * *place);
        let is_last = baton.must_end_walk(deadline - now, turn * (2 + rivals.count() as u32));
        let (shortlist_room, is_idle) = (self.scheduler.shortlist_room(), self.is_idle(view, now));
        Allowance { is_last, shortlist_room, is_idle }
    }
}
