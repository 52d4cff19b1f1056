//! Sends items to the leaders of their directories. Each leader has a bounded window of outstanding
//! items, and the leaders on one server share a window of bytes. An upsert is held back while the
//! partition that would store it is congested or its collection awaits a frame, and an item that was not taken is sent again.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use trellis_search::has_room;
use trellis_types::timing::TICK;
use trellis_types::{Moment, PartitionId, ServerId};
use trellis_vector::Frame;

use super::Gateway;
use super::item::{Flow, PendingItem};
use crate::context::WriteContext;
use crate::message::{BacklogLevel, ItemTicket};
use crate::window::{Charge, SERVER_WINDOW_BYTES, SharedWindows};
use crate::{Refusal, WriteLayout};

/// How many requests one directory's leader may hold from this gateway, on the shortest beat.
const WINDOW: usize = 128;
/// The same where its disks are slow. One sync saves the whole window, so a wider one makes up for the wait.
const WINDOW_ON_SLOW_DISKS: usize = 2 * WINDOW;
/// How many bytes of vectors it may hold. This is a part of its server's window, so that one
/// directory that is held up leaves room for the others.
const WINDOW_BYTES: usize = 256 << 10;
/// The most that a long beat makes of that.
const MAX_WINDOW_BYTES: usize = SERVER_WINDOW_BYTES - WINDOW_BYTES;
/// How many items one turn may send. Routing a vector takes some microseconds, and other work waits
/// for the turn to end.
const ITEMS_PER_TURN: usize = 256;
/// The pause before trying again a partition that is between leaders.
const RETRY_PAUSE: Duration = Duration::from_millis(10);
/// A read that has had no answer for this long is retried. The wait doubles each time, up to
/// `MAX_GET_PATIENCE`.
const GET_PATIENCE: Duration = Duration::from_millis(500);
const MAX_GET_PATIENCE: Duration = Duration::from_secs(2);
/// How long a report of congestion lasts unless it is repeated. Reports expire because the one that
/// ends the congestion may be lost.
const CONGESTION_LAPSES: Duration = Duration::from_secs(1);

/// The items for one directory.
#[derive(Default)]
pub(super) struct DirectoryQueue {
    /// One queue for each flow that has items. They are served round-robin.
    waiting: BTreeMap<Flow, VecDeque<u64>>,
    last_served: Flow,
    /// The items that the present leader holds.
    pub window: BTreeMap<u64, (Flow, Charge)>,
    leader: Option<ServerId>,
    paused_until: Moment,
    /// When a write that needed this partition was last saved.
    pub saved_at: Moment,
}

impl DirectoryQueue {
    /// The queue to which to add an item of this flow.
    pub fn of(&mut self, flow: Flow) -> &mut VecDeque<u64> {
        self.waiting.entry(flow).or_default()
    }

    /// Empties the window when the partition's leader changes, so that items held by the former
    /// leader do not block those for the new one.
    pub fn follow_leader(&mut self, leader: Option<ServerId>) {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.window.clear();
        }
    }

    /// The flow whose turn it is, of those that may send another item.
    ///
    /// A key with nothing in the window always may, however full the windows are, so that no
    /// directory starves. But it has only one list outstanding, because a page costs the leader as
    /// much as thousands of gets, on the thread that also looks up the ids of writes.
    fn next_flow(
        &self,
        (window, window_bytes): (usize, usize),
        windows: &SharedWindows,
    ) -> Option<Flow> {
        if self.waiting.is_empty() {
            return None;
        }
        let bytes_of = |(_, charge): &(Flow, Charge)| charge.bytes();
        let bytes = self.window.values().map(bytes_of).sum();
        let may_send = |&flow: &Flow| {
            let own = || self.window.values().filter(|(other, _)| other.key() == flow.key());
            let is_listing = matches!(flow, Flow::Lists(_)) && own().any(|held| held.0 == flow);
            own().next().is_none()
                || !is_listing
                    && has_room(self.window.len(), window, |much| own().count() >= much)
                    && has_room(bytes, window_bytes, |much| much <= own().map(bytes_of).sum())
                    && self.leader.is_some_and(|leader| windows.has_room(leader, flow.key()))
        };
        let later = self.waiting.range((Excluded(self.last_served), Unbounded));
        later.chain(self.waiting.range(..=self.last_served)).map(|(&flow, _)| flow).find(may_send)
    }

    fn pop(&mut self, flow: Flow) -> u64 {
        self.last_served = flow;
        let number = self.of(flow).pop_front().expect("no empty queue is kept");
        if self.waiting[&flow].is_empty() {
            self.waiting.remove(&flow);
        }
        number
    }

    /// Whether an item has just been retried, which suggests that the partition is between leaders.
    pub fn is_between_leaders(&self, now: Moment) -> bool {
        now < self.paused_until + RETRY_PAUSE
    }
}

/// The writes that wait for one partition's linking to catch up, or for its disks to resume.
#[derive(Default)]
pub(super) struct Congestion {
    until: Moment,
    held: Vec<u64>,
}

impl Gateway {
    pub fn handle_backlog(&mut self, cx: &mut WriteContext, of: PartitionId, level: BacklogLevel) {
        let now = cx.now;
        let until = |at_least| if level >= at_least { now + CONGESTION_LAPSES } else { now };
        self.congestion.entry(of).or_default().until = until(BacklogLevel::Congested);
        cx.topology.set_congested(of, until(BacklogLevel::Congested));
        cx.topology.set_busy(of, until(BacklogLevel::Busy));
    }

    /// Ends a congestion that a former leader reported. It may have handed over for that very reason.
    pub fn handle_elected(&mut self, partition: PartitionId) {
        self.congestion.entry(partition).and_modify(|congestion| congestion.until = Moment::ZERO);
    }

    /// The frame that suits the upserts which wait for this collection's, if there are any. A directory would see
    /// too few of a batch to judge by.
    pub fn frame_for_held_upserts(&self, layout: &WriteLayout) -> Option<Frame> {
        let own = self.items.values().filter(|item| item.layout.collection == layout.collection);
        layout.frame_for(own.filter_map(PendingItem::new_record))
    }

    pub(super) fn send_items(&mut self, cx: &mut WriteContext) {
        while let Some(&(_, number)) = self.repeats.first().filter(|(at, _)| cx.due(*at)) {
            self.repeats.pop_first();
            self.items.entry(number).and_modify(|item| item.timeouts += 1);
            self.retry(cx, number);
        }
        let unframed = self.unframed.take_if(|wait| cx.due(wait.until));
        let ended = self.congestion.extract_if(.., |_, congestion| cx.due(congestion.until));
        for ended in ended.map(|(_, ended)| ended).chain(unframed) {
            for number in ended.held.into_iter().rev() {
                if let Some(item) = self.items.get(&number) {
                    let queue = self.queues.of(item.directory_owner);
                    queue.of(item.flow()).push_front(number);
                }
            }
        }
        let has_reads =
            self.waiting_bytes.iter().any(|(&flow, &bytes)| !flow.is_of_writes() && bytes > 0);
        if self.items.is_empty() || !has_reads && !cx.due(cx.entry_pace.time_for_writes(cx.now)) {
            return;
        }
        let busy = self.queues.iter().filter(|(_, queue)| !queue.waiting.is_empty());
        let busy: Vec<_> = busy.map(|(&partition, _)| partition).collect();
        let share = ITEMS_PER_TURN.div_ceil(busy.len().max(1));
        for partition in busy {
            self.drain_queue(cx, partition, share);
        }
    }

    fn drain_queue(&mut self, cx: &mut WriteContext, partition: PartitionId, most: usize) {
        self.queues.of(partition).follow_leader(cx.topology.leader(partition));
        let least =
            if cx.topology.has_slow_disks(partition) { WINDOW_ON_SLOW_DISKS } else { WINDOW };
        let stretch = cx.entry_pace.stretch();
        let window = (least.max(stretch * WINDOW), MAX_WINDOW_BYTES.min(stretch * WINDOW_BYTES));
        for _ in 0..most {
            let queue = self.queues.of(partition);
            let Some(flow) = queue.next_flow(window, &self.windows) else { return };
            if !cx.due(queue.paused_until) {
                return;
            }
            let number = queue.pop(flow);
            self.dispatch(cx, number);
        }
        cx.resume_soon();
    }

    /// Sends an item, unless it must be refused or held back.
    fn dispatch(&mut self, cx: &mut WriteContext, number: u64) {
        let Some(item) = self.items.get_mut(&number) else { return };
        let (partition, home) = (item.directory_owner, item.home_partition());
        let in_siblings = match item.layout.family.siblings() {
            [] => Vec::new(),
            _ => item.needs_in(&self.batches[&item.request].request.siblings),
        };
        if !item.is_read() {
            let needed = || home.into_iter().chain([partition]).chain(in_siblings.iter().copied());
            let writable =
                needed().try_for_each(|partition| cx.topology.accepts(partition, home.is_none()));
            let from = item.reassigned_from();
            let has_memory = home.map_or(Ok(()), |to| match item.is_reassignment() {
                true => cx.topology.has_memory_to_move(from, to),
                false => cx.topology.has_memory_to_overwrite(to),
            });
            let of_siblings = in_siblings.iter().filter(|_| home.is_some());
            let has_memory = has_memory.and(
                of_siblings.copied().try_for_each(|to| cx.topology.has_memory_to_overwrite(to)),
            );
            if let Err(why) = writable.and(has_memory) {
                return self.refuse(cx, number, why);
            }
            if cx.now >= item.take_by {
                return self.refuse_late(cx, number);
            }
            let for_a_tick = Congestion { until: cx.now + TICK, held: Vec::new() };
            let wait = match needed().find(|&needed| cx.topology.awaits_hung_disk(needed)) {
                Some(hung) => {
                    item.setback = Some(Refusal::NoMajority(hung));
                    Some(self.congestion.entry(hung).or_insert(for_a_tick))
                }
                None => item.awaits_frame().then(|| self.unframed.get_or_insert(for_a_tick)),
            };
            if let Some(wait) = wait {
                cx.wake_at(wait.until);
                return wait.held.push(number);
            }
        }
        // Reassignments are not held back here, since the directory's leader throttles them.
        let held_for = home.filter(|_| !item.is_reassignment());
        let mut homes =
            held_for.into_iter().chain(in_siblings.into_iter().filter(|_| held_for.is_some()));
        let congested = homes.find(|home| self.congestion.contains_key(home));
        if let Some(congestion) = congested.and_then(|home| self.congestion.get_mut(&home)) {
            return congestion.held.push(number);
        }
        let queue = self.queues.of(partition);
        // If there is no server to ask, a read counts as held by this server until it is retried.
        item.held_by = Some(queue.leader.unwrap_or(cx.me));
        item.awaited = partition;
        if item.is_read() {
            let patience = (GET_PATIENCE * (1 << item.timeouts.min(8))).min(MAX_GET_PATIENCE);
            self.repeats.insert((cx.now + patience, number));
            cx.wake_at(cx.now + patience);
        }
        let Some(leader) = queue.leader else { return };
        let payload_bytes = self.payload_bytes.get(&item.layout.collection).copied().unwrap_or(0);
        let charge =
            self.windows.charge(leader, item.flow().key(), item.traffic_bytes(payload_bytes));
        queue.window.insert(number, (item.flow(), charge));
        cx.send(leader, item.message(ItemTicket { gateway: cx.me, number }, cx));
    }

    /// Takes an item back from a server that has not acted on it, to be sent again.
    pub(super) fn retry(&mut self, cx: &WriteContext, number: u64) {
        if let Some(item) = self.items.get(&number) {
            self.redirect(cx, number, item.directory_owner);
        }
    }

    /// Takes an item back, and queues it for the directory `to`. If it was queued there before, it
    /// goes first.
    pub(super) fn redirect(&mut self, cx: &WriteContext, number: u64, to: PartitionId) {
        let Some(item) = self.items.get_mut(&number).filter(|item| item.held_by.is_some()) else {
            return;
        };
        let from = std::mem::replace(&mut item.directory_owner, to);
        item.held_by = None;
        self.queues.of(from).window.remove(&number);
        let queue = self.queues.of(to);
        let waiting = queue.of(item.flow());
        if to == from {
            waiting.push_front(number)
        } else {
            waiting.push_back(number)
        }
        // Pause before asking the same directory again, or an older one: ids are handed over only
        // to newer partitions, so a leader that points to an older one may be out of date.
        if to <= from {
            queue.paused_until = cx.now + RETRY_PAUSE;
        }
    }
}
