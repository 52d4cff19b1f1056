//! Getting errands to the leaders of their directories: a window at a time, held back while the
//! partition that would store them is congested, and again if they were not taken.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use trellis_types::{Moment, PartitionId, ServerId};

use super::Gateway;
use super::errand::{Class, Errand};
use crate::Outcome;
use crate::context::Context;
use crate::message::{Backlog, Note, Order, Ticket};
use crate::state::Listing;

/// How many orders one directory's leader may hold from this gateway.
const WINDOW: usize = 128;
/// Routing a vector takes some microseconds, and other work waits for the turn to end.
const ERRANDS_PER_TURN: usize = 256;
/// The pause before trying again a partition that is between leaders.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A get that has had no answer for this long starts again.
const GET_PATIENCE: Duration = Duration::from_millis(500);
/// Word of congestion lapses unless it is repeated, in case word of its end is lost.
const CONGESTION_LAPSES: Duration = Duration::from_secs(1);

/// The errands for one directory.
#[derive(Default)]
pub(super) struct Lane {
    /// By [`Class`]. The queues take turns.
    waiting: [VecDeque<u64>; Class::ALL.len()],
    last_turn: usize,
    /// The page of ids that was asked for last. A page costs the leader as much as thousands of
    /// gets, on the thread that looks up the ids of writes, so it is asked for one at a time.
    last_list: u64,
    /// The errands that the present leader holds.
    pub window: BTreeSet<u64>,
    leader: Option<ServerId>,
    paused_until: Moment,
}

impl Lane {
    pub fn queue(&mut self, class: Class) -> &mut VecDeque<u64> {
        &mut self.waiting[class as usize]
    }

    fn is_busy(&self) -> bool {
        !self.window.is_empty() || self.waiting.iter().any(|queue| !queue.is_empty())
    }

    /// Takes the errand whose turn it is.
    fn pop(&mut self) -> Option<u64> {
        Class::ALL.iter().find_map(|_| {
            self.last_turn = (self.last_turn + 1) % Class::ALL.len();
            if Class::ALL[self.last_turn] != Class::List {
                return self.waiting[self.last_turn].pop_front();
            }
            let is_listing = self.window.contains(&self.last_list);
            self.last_list = self.queue(Class::List).pop_front_if(|_| !is_listing)?;
            Some(self.last_list)
        })
    }

    /// Whether an order has just come back untaken.
    pub fn is_between_leaders(&self, now: Moment) -> bool {
        now < self.paused_until + RETRY_PAUSE
    }
}

/// The upserts that wait for one partition's wiring to catch up.
#[derive(Default)]
pub(super) struct Congestion {
    until: Moment,
    held: Vec<u64>,
}

impl Gateway {
    pub fn handle_congestion(
        &mut self,
        cx: &mut Context,
        partition: PartitionId,
        backlog: Backlog,
    ) {
        let now = cx.now;
        let until = |level| if backlog >= level { now + CONGESTION_LAPSES } else { now };
        self.congestion.entry(partition).or_default().until = until(Backlog::Congested);
        cx.atlas.set_busy(partition, until(Backlog::Busy));
    }

    pub(super) fn send_errands(&mut self, cx: &mut Context) {
        while let Some((_, number)) = self.repeats.pop_front_if(|(at, _)| cx.due(*at)) {
            self.retry(cx, number);
        }
        for (_, ended) in self.congestion.extract_if(.., |_, congestion| cx.due(congestion.until)) {
            for number in ended.held.into_iter().rev() {
                if let Some(errand) = self.errands.get(&number) {
                    let lane = self.lanes.entry(errand.registrar).or_default();
                    lane.queue(errand.class()).push_front(number);
                }
            }
        }
        let busy = self.lanes.iter().filter(|(_, lane)| lane.is_busy());
        let busy: Vec<_> = busy.map(|(&partition, _)| partition).collect();
        let share = ERRANDS_PER_TURN.div_ceil(busy.len().max(1));
        for partition in busy {
            self.follow_leader(cx, partition);
            self.drain_lane(cx, partition, share);
        }
    }

    /// What an earlier leader holds must not keep orders from its successor.
    fn follow_leader(&mut self, cx: &mut Context, partition: PartitionId) {
        let lane = self.lanes.entry(partition).or_default();
        let leader = cx.atlas.leader(partition);
        if std::mem::replace(&mut lane.leader, leader) != leader {
            lane.window.clear();
        }
    }

    fn drain_lane(&mut self, cx: &mut Context, partition: PartitionId, most: usize) {
        for _ in 0..most {
            let lane = self.lanes.entry(partition).or_default();
            if lane.window.len() >= WINDOW || !cx.due(lane.paused_until) {
                return;
            }
            let Some(number) = lane.pop() else { return };
            self.dispatch(cx, number);
        }
        cx.resume_soon();
    }

    /// Sends an errand, unless it must be refused or held back.
    fn dispatch(&mut self, cx: &mut Context, number: u64) {
        let Some(errand) = self.errands.get_mut(&number) else { return };
        let (partition, owner) = (errand.registrar, errand.owner());
        if !errand.is_read() {
            let mut needed = owner.into_iter().chain([partition]);
            let writable = needed.try_for_each(|partition| cx.atlas.writable(partition));
            if let Err(why) = writable.and(owner.map_or(Ok(()), |owner| cx.atlas.growable(owner))) {
                return self.end_write(cx, number, Outcome::Refused(why), None);
            }
            if cx.now >= errand.take_by {
                return self.refuse_late(cx, number);
            }
        }
        // Directories ration the moves.
        let held_for = owner.filter(|_| !errand.is_move());
        if let Some(congestion) = held_for.and_then(|owner| self.congestion.get_mut(&owner)) {
            return congestion.held.push(number);
        }
        let lane = self.lanes.entry(partition).or_default();
        // With no server to ask, a get waits here until it is repeated.
        errand.holder = Some(lane.leader.unwrap_or(cx.me));
        errand.awaited = partition;
        if errand.is_read() {
            self.repeats.push_back((cx.now + GET_PATIENCE, number));
            cx.wake_at(cx.now + GET_PATIENCE);
        }
        let Some(leader) = lane.leader else { return };
        lane.window.insert(number);
        let ticket = Ticket { gateway: cx.me, number };
        let order = Order { ticket, id: errand.id, action: errand.action() };
        cx.send(leader, Note::Order { partition, order, patience: errand.take_by - cx.now });
    }

    /// Takes an errand back from a server that has not acted on it, to be sent again.
    pub(super) fn retry(&mut self, cx: &Context, number: u64) {
        let Some(errand) = self.errands.get_mut(&number).filter(|e| e.holder.is_some()) else {
            return;
        };
        let lane = self.lanes.entry(errand.registrar).or_default();
        errand.holder = None;
        lane.window.remove(&number);
        lane.queue(errand.class()).push_front(number);
        lane.paused_until = cx.now + RETRY_PAUSE;
    }

    /// Likewise, and to another directory.
    pub(super) fn redirect(&mut self, cx: &Context, number: u64, to: PartitionId) {
        let Some(errand) = self.errands.get_mut(&number).filter(|e| e.holder.is_some()) else {
            return;
        };
        let from = std::mem::replace(&mut errand.registrar, to);
        errand.holder = None;
        self.lanes.entry(from).or_default().window.remove(&number);
        let lane = self.lanes.entry(to).or_default();
        lane.queue(errand.class()).push_back(number);
        // Ids move only to later partitions. A leader that says otherwise may be out of date.
        if to <= from {
            lane.paused_until = cx.now + RETRY_PAUSE;
        }
    }
}

/// Asks for the vector that a get has located. A version never changes, so no lease is needed.
pub(super) fn fetch(cx: &mut Context, number: u64, errand: &mut Errand, listing: Listing) {
    // A server that is a generation behind may not know the cell. The get is soon repeated.
    let Some(&partition) = errand.layout.owners.get(listing.address.cell.0 as usize) else {
        return;
    };
    errand.awaited = partition;
    if let Some(server) = cx.atlas.leader(partition) {
        cx.send(server, Note::Fetch { partition, number, id: errand.id, listing });
    }
}
