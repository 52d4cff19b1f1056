//! The table of all that waits on one search thread.
//!
//! Each visit is in one [`State`], which says what it waits for. The engine takes it out of the
//! table, works on it, and puts it back in another state unless it has left. The state alone decides
//! whether it is in the [queue](crate::schedule::fair_queue) for the thread, and whether it has a timer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use trellis_types::Moment;

use crate::baton::Baton;
use crate::baton::message::SearchTicket;
use crate::request::EngineRequest;
use crate::rerank::Reranking;
use crate::rerank::shortlist::MAX_LISTED;
use crate::schedule::fair_queue::{Class, FairQueue, Flow, Piece};
use crate::schedule::job::{Job, Label, Task};
use crate::schedule::shares::{KeyTag, KeyTags, has_room};
use crate::schedule::shedding::affordable_wait;
use crate::schedule::slices::SlicedWalk;
use crate::schedule::timers::{Timer, Timers};

/// The most visits that wait to begin, and the most that have begun.
const MAX_NEW: usize = 16_384;
const MAX_BEGUN: usize = 8192;
/// How many suspended walks keep their progress, which can take megabytes each. Each flow keeps one
/// in any case.
const MAX_SAVED: usize = 8;
/// How many vertices a thread's long shortlists may hold together. They then take 8 MiB.
const SHORTLIST_ROOM: usize = 8 * MAX_LISTED;
/// A key that has few of this many oldest rerankings is not the cause of the disk's queue.
const OLDEST_RERANKINGS: usize = 256;
/// How long a baton waits before it asks again about an overwrite that it could not resolve.
const PAUSE: Duration = Duration::from_millis(1);

pub(crate) enum State {
    /// A search that this thread is to coordinate waits for the thread. It has the number of the
    /// first round of [probes](crate::consistency::probes) since it arrived.
    Requested(SearchTicket, EngineRequest, u64),
    /// A baton waits for the thread to begin its visit. It took so many bytes to send.
    Arrived(Box<Baton>, usize),
    /// A long walk waits for the thread to run its next slice.
    Walking(SlicedWalk),
    /// Its records are being read.
    Reading(Box<Reranking>),
    /// A long reranking waits for the thread, to ask for more records.
    Resting(Box<Reranking>),
    /// It waits a moment, to ask again about an overwrite.
    Paused(Box<Baton>),
    /// The search is over, but for the check of its last leases.
    Confirming(Box<Baton>),
}

impl State {
    pub fn ticket(&self) -> SearchTicket {
        match self {
            Self::Requested(ticket, ..) => *ticket,
            _ => self.baton().expect("only a request has no baton").query.ticket,
        }
    }

    pub fn baton(&self) -> Option<&Baton> {
        match self {
            Self::Requested(..) => None,
            Self::Arrived(baton, _) | Self::Paused(baton) | Self::Confirming(baton) => Some(baton),
            Self::Walking(walk) => Some(walk.baton()),
            Self::Reading(reranking) | Self::Resting(reranking) => Some(reranking.baton()),
        }
    }

    fn class(&self) -> Class {
        match self {
            Self::Requested(_, request, _) if request.is_shadow => Class::Shadow,
            Self::Requested(..) => Class::Quick,
            Self::Walking(walk) => class_of(walk.baton(), Class::LongWalk),
            Self::Arrived(baton, _) => reading_class(baton, baton.is_sifting()),
            Self::Reading(it) | Self::Resting(it) => reading_class(it.baton(), it.is_long()),
            Self::Paused(baton) | Self::Confirming(baton) => class_of(baton, Class::Quick),
        }
    }

    /// By when it should have the thread, or `None` if it waits for something else.
    fn due(&self, now: Moment) -> Option<Moment> {
        match self {
            Self::Requested(_, request, _) => Some(now + affordable_wait(request.deadline)),
            // A search that is under way is more urgent than a new one, which may yet be shed.
            Self::Arrived(baton, _) => {
                let wait = affordable_wait(baton.progress.time_left);
                Some(now + if baton.is_new_search() { wait } else { wait / 8 })
            }
            Self::Walking(walk) => Some(walk.deadline()),
            Self::Resting(reranking) => Some(reranking.ends_at()),
            Self::Reading(_) | Self::Paused(_) | Self::Confirming(..) => None,
        }
    }

    /// When it stops waiting. A costly search replies with the hits that it has, even if a batch of
    /// reads is slow. A request that has had no turn is taken up when it is sure to be
    /// [shed](crate::schedule::shedding), so that its refusal comes in time.
    fn alarm(&self, now: Moment) -> Option<Moment> {
        match self {
            Self::Reading(it) | Self::Resting(it) if it.baton().is_costly() => {
                Some(it.ends_at()).filter(|&end| end > it.arrived)
            }
            Self::Paused(_) => Some(now + PAUSE),
            Self::Requested(_, request, _) => Some(now + request.deadline * 3 / 4),
            _ => None,
        }
    }

    fn usage(&self) -> Usage {
        let none = Usage::default();
        match self {
            Self::Requested(..) => Usage { new: 1, ..none },
            &Self::Arrived(_, bytes) => Usage { new: 1, bytes, ..none },
            Self::Reading(it) | Self::Resting(it) => Usage { begun: 1, listed: it.room, ..none },
            Self::Confirming(_) => Usage { confirming: 1, ..none },
            _ => Usage { begun: 1, ..none },
        }
    }
}

/// The class of work that would be of the class `for_client`, if a client waited for it.
fn class_of(baton: &Baton, for_client: Class) -> Class {
    if baton.query.is_shadow { Class::Shadow } else { for_client }
}

fn reading_class(baton: &Baton, is_long: bool) -> Class {
    class_of(baton, if is_long { Class::LongRead } else { Class::Quick })
}

/// How much of each bounded thing some visits take.
#[derive(Clone, Copy, Default)]
struct Usage {
    new: usize,
    begun: usize,
    confirming: usize,
    bytes: usize,
    listed: usize,
}

impl Usage {
    fn combine(&mut self, other: Self, op: fn(usize, usize) -> usize) {
        *self = Self {
            new: op(self.new, other.new),
            begun: op(self.begun, other.begun),
            confirming: op(self.confirming, other.confirming),
            bytes: op(self.bytes, other.bytes),
            listed: op(self.listed, other.listed),
        };
    }
}

pub(crate) struct Waiting {
    pub state: State,
    pub since: Moment,
    flow: Flow,
    due: Option<Moment>,
    has_alarm: bool,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    pub keys: KeyTags,
    pub timers: Timers,
    pub queue: FairQueue,
    /// The most bytes of batons that may wait to begin. Each coordinator bounds only its own
    /// searches, and all of a cluster's may be sent to one server.
    pub max_bytes: Option<usize>,
    visits: FxHashMap<u64, Waiting>,
    last_number: u64,
    usage: Usage,
    /// Work for which no client waits counts as a key of its own, so that it leaves clients room.
    usage_by_key: BTreeMap<Option<KeyTag>, Usage>,
    /// The quick visits that wait for the disk, oldest first. A long one's age says nothing about it.
    reading: BTreeSet<u64>,
    /// The suspended walks that keep their progress.
    saved: Vec<(Flow, Piece)>,
}

impl Scheduler {
    pub fn new_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn add(&mut self, state: State, now: Moment) {
        let number = self.new_number();
        self.put(number, state, now);
    }

    /// Lets a visit wait. Its number breaks ties, so long work keeps its place by keeping that.
    pub fn put(&mut self, number: u64, state: State, now: Moment) {
        let flow = (state.class(), self.keys.of(state.ticket()));
        let (due, alarm) = (state.due(now), state.alarm(now));
        let is_saved = matches!(&state, State::Walking(walk) if walk.saved.is_some());
        self.count(flow, state.usage(), |used, more| used + more);
        if matches!(state, State::Reading(_)) && flow.0 == Class::Quick {
            self.reading.insert(number);
        }
        self.visits
            .insert(number, Waiting { state, since: now, flow, due, has_alarm: alarm.is_some() });
        if let Some(alarm) = alarm {
            self.timers.set(Timer::Visit(number), alarm);
        }
        if let Some(due) = due {
            self.queue.push(flow, (due, number));
            if is_saved {
                self.keep_progress(flow, (due, number));
            }
        }
    }

    pub fn take(&mut self, number: u64) -> Waiting {
        let visit = self.visits.remove(&number).expect("the visit is waiting");
        self.count(visit.flow, visit.state.usage(), |used, less| used - less);
        match visit.due {
            Some(due) => self.queue.remove(visit.flow, (due, number)),
            None => _ = self.reading.remove(&number),
        }
        self.saved.retain(|&(_, (_, other))| other != number);
        if visit.has_alarm {
            self.timers.stop(Timer::Visit(number));
        }
        visit
    }

    /// The number of the visit that should have the thread next.
    pub fn choose(&mut self) -> Option<u64> {
        self.queue.choose().map(|(_, number)| number)
    }

    /// Makes a job. Its visit is out of the table, but counts as begun, until [`Self::end_job`].
    pub fn begin_job(&mut self, number: u64, task: Task, now: Moment) -> Job {
        let (baton, class) = match &task {
            Task::Begin(baton, _) => (&**baton, reading_class(baton, baton.is_sifting())),
            Task::Resume(walk, _) => (walk.baton(), class_of(walk.baton(), Class::LongWalk)),
            Task::Rerank(reranking) => (reranking.baton(), reading_class(reranking.baton(), true)),
        };
        let is_new = matches!(task, Task::Begin(..)) && baton.is_new_search();
        let ticket = baton.query.ticket;
        let label = Label { ticket, number, flow: (class, self.keys.of(ticket)), is_new };
        self.count(label.flow, Usage { begun: 1, ..Usage::default() }, |used, more| used + more);
        self.queue.long_running += usize::from(class.is_long());
        Job { label, task, made: now }
    }

    /// Charges a job's time to its flow.
    pub fn end_job(&mut self, label: Label, took: Duration) {
        self.count(label.flow, Usage { begun: 1, ..Usage::default() }, |used, less| used - less);
        self.queue.long_running -= usize::from(label.flow.0.is_long());
        self.queue.charge(label.flow, took);
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut State> {
        self.visits.get_mut(&number).map(|visit| &mut visit.state)
    }

    fn count(&mut self, (class, key): Flow, usage: Usage, op: fn(usize, usize) -> usize) {
        let key = (class < Class::Shadow).then_some(key);
        self.usage.combine(usage, op);
        self.usage_by_key.entry(key).or_default().combine(usage, op);
    }

    /// If too many walks would keep their progress, the flow with the most loses its least urgent.
    fn keep_progress(&mut self, flow: Flow, piece: Piece) {
        self.saved.push((flow, piece));
        let count = |flow| self.saved.iter().filter(|other| other.0 == flow).count();
        let worst = self.saved.iter().map(|&(flow, piece)| (count(flow), piece)).max();
        if let Some((2.., piece)) = worst.filter(|_| self.saved.len() > MAX_SAVED) {
            self.saved.retain(|other| other.1 != piece);
            if let Some(State::Walking(walk)) = self.get_mut(piece.1) {
                walk.saved = None;
            }
        }
    }

    pub fn has_room_for_request(&self, key: Option<KeyTag>) -> bool {
        self.has_room(key, MAX_NEW, |usage| usage.new)
    }

    /// Requests leave room for batons, on which work has been spent. The last may overfill the
    /// queue's bytes, so that none is too large for an empty queue.
    pub fn has_room_for_baton(&self, key: Option<KeyTag>) -> bool {
        self.has_room(key, 2 * MAX_NEW, |usage| usage.new)
            && self.max_bytes.is_none_or(|max| self.has_room(key, max, |usage| usage.bytes))
    }

    pub fn has_room_to_begin(&self, key: Option<KeyTag>) -> bool {
        self.has_room(key, MAX_BEGUN, |usage| usage.begun + usage.confirming)
    }

    fn has_room(&self, key: Option<KeyTag>, limit: usize, used: fn(&Usage) -> usize) -> bool {
        has_room(used(&self.usage), limit, |much| {
            self.usage_by_key.get(&key).map_or(0, used) >= much
        })
    }

    /// How many vertices the thread has room for on a long shortlist.
    pub fn shortlist_room(&self) -> usize {
        SHORTLIST_ROOM.saturating_sub(self.usage.listed)
    }

    /// How many visits for clients wait for the thread or for its disk.
    pub fn backlog(&self) -> usize {
        let background = self.usage_by_key.get(&None).copied().unwrap_or_default();
        self.usage.new + self.usage.begun - background.new - background.begun
    }

    /// The longest that the next visit of any key has waited for the thread.
    pub fn queue_wait(&self, now: Moment) -> Duration {
        let heads = self.queue.heads(Class::Quick);
        heads.map(|(_, (_, number))| now - self.visits[&number].since).max().unwrap_or_default()
    }

    /// How long the oldest rerankings have waited for the disk, oldest first, with their keys.
    pub fn disk_waits(&self, now: Moment) -> impl Iterator<Item = (KeyTag, Duration)> {
        let oldest = self.reading.iter().take(OLDEST_RERANKINGS).map(|number| &self.visits[number]);
        oldest.filter_map(move |visit| match &visit.state {
            State::Reading(reranking) => Some((visit.flow.1, now - reranking.arrived)),
            _ => None,
        })
    }

    /// A key's suspended walks for clients, the most urgent first.
    pub fn long_walks(&self, key: KeyTag) -> impl Iterator<Item = &SlicedWalk> {
        self.queue.of((Class::LongWalk, key)).filter_map(|(_, n)| match &self.visits[&n].state {
            State::Walking(walk) => Some(walk),
            _ => None,
        })
    }

    /// The most urgent of those for each key that has any.
    pub fn next_long_walks(&self) -> impl Iterator<Item = (KeyTag, &SlicedWalk)> {
        let keys = self.queue.heads(Class::LongWalk);
        keys.filter_map(|(key, _)| Some((key, self.long_walks(key).next()?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_fills_the_queue_with_large_batons_leaves_room_for_another_until_one_leaves() {
        let [flood, modest] = [1, 2].map(KeyTag);
        let keys = KeyTags::new([flood, modest]);
        let mut baton = Box::<Baton>::default();
        baton.query.ticket = keys.ticket(1, flood);
        let mut scheduler = Scheduler { keys, max_bytes: Some(4 << 20), ..Scheduler::default() };
        while scheduler.has_room_for_baton(Some(flood)) {
            scheduler.add(State::Arrived(baton.clone(), 16 << 10), Moment::ZERO);
        }
        assert_eq!(scheduler.backlog(), 256);
        assert!(
            scheduler.has_room_for_baton(Some(modest))
                && scheduler.has_room_for_request(Some(flood))
        );
        scheduler.take(1);
        assert!(scheduler.has_room_for_baton(Some(flood)));
    }
}
